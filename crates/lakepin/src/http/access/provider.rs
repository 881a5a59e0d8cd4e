//! An OpenID Connect provider: its published keys, and whether a token is one of its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Header, Validation, get_current_timestamp};
use lakepin_query::api::{ErrorCode, QueryError};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use reqwest::Url;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::OidcSettings;
use crate::exit::usage;

const REQUEST_LIMIT: Duration = Duration::from_secs(5);
/// A key that the provider withdraws is trusted for this much longer.
const KEYS_LIFE: Duration = Duration::from_secs(300);
/// Anyone can send a token with an unknown key, so such tokens cause one fetch in this time.
const FETCH_GAP: Duration = Duration::from_secs(5);
/// How far our clock and the provider's may differ.
const LEEWAY_S: u64 = 30;
const REMEMBERED_TOKENS: usize = 4096;

pub struct Provider {
    issuer: String,
    audiences: Vec<String>,
    /// The web page's client, if there is one.
    pub client: Option<Client>,
    pub http: reqwest::Client,
    state: Mutex<State>,
    fetching: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct State {
    /// When a fetch last ended.
    fetched_at: Option<Instant>,
    /// What the last one that succeeded gave.
    known: Result<Arc<Published>, QueryError>,
}

pub struct Client {
    pub id: String,
    pub secret: Option<String>,
    pub scope: String,
}

/// What the provider publishes.
pub struct Published {
    pub discovery: Discovery,
    keys: Vec<(Option<String>, DecodingKey)>,
    /// The claims of tokens that these keys have verified, since that costs about as much as a query.
    verified: Cache<String, Arc<Value>>,
}

#[derive(Deserialize)]
pub struct Discovery {
    issuer: String,
    jwks_uri: String,
    pub authorization_endpoint: Option<String>,
    pub token_endpoint: Option<String>,
}

impl Provider {
    pub fn new(issuer: &str, settings: &OidcSettings) -> anyhow::Result<Arc<Self>> {
        secure_url(issuer).map_err(|cause| usage(format!("--oidc-issuer: {cause}")))?;
        let client = settings.oidc_client_id.clone().map(|id| Client {
            id,
            secret: settings.oidc_client_secret.clone(),
            scope: settings.oidc_scope.clone(),
        });
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        Ok(Arc::new(Self {
            issuer: issuer.trim_end_matches('/').to_owned(),
            audiences: settings.audiences().map(str::to_owned).collect(),
            client,
            http: http.timeout(REQUEST_LIMIT).build()?,
            state: Mutex::new(State {
                fetched_at: None,
                known: Err(unavailable("it has not been asked yet")),
            }),
            fetching: Default::default(),
        }))
    }

    /// The claims of `token`, if the provider signed it for us and it has not expired.
    pub async fn verify(self: &Arc<Self>, token: &str) -> Result<Arc<Value>, QueryError> {
        let refuse = |cause: &str| ErrorCode::Unauthorized.because(cause);
        let header = jsonwebtoken::decode_header(token);
        let header =
            header.map_err(|_| refuse("the bearer token is wrong, or is not a signed JWT"))?;
        let mut published = self.published().await?;
        let is_valid = |claims: &Arc<Value>| {
            claims["exp"].as_u64().is_some_and(|end| get_current_timestamp() <= end + LEEWAY_S)
        };
        if let Some(claims) = published.verified.get(token).filter(is_valid) {
            return Ok(claims);
        }
        if published.keys_for(&header).next().is_none() {
            published = self.clone().fetch_unless_recent().await?;
        }
        let mut validation = Validation::new(header.alg);
        (validation.leeway, validation.validate_nbf) = (LEEWAY_S, true);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        validation.set_issuer(&[&published.discovery.issuer]);
        validation.set_audience(&self.audiences);
        let mut cause = ErrorKind::InvalidSignature;
        for key in published.keys_for(&header) {
            match jsonwebtoken::decode::<Value>(token, key, &validation).map_err(|e| e.into_kind())
            {
                Ok(decoded) => {
                    let claims = Arc::new(decoded.claims);
                    published.verified.insert(token.to_owned(), claims.clone());
                    return Ok(claims);
                }
                Err(ErrorKind::InvalidSignature) => {}
                Err(other) => cause = other,
            }
        }
        Err(refuse(&self.explain(cause)))
    }

    fn explain(&self, cause: ErrorKind) -> String {
        match cause {
            ErrorKind::ExpiredSignature => "the token has expired".into(),
            ErrorKind::ImmatureSignature => "the token is not valid yet".into(),
            ErrorKind::InvalidAudience => {
                format!("the token is not for {}", self.audiences.join(" or "))
            }
            ErrorKind::MissingRequiredClaim(name) => format!("the token lacks the claim {name}"),
            _ => format!("the token was not issued by {}", self.issuer),
        }
    }

    /// Waits for the provider only if it has never answered. While it is down, its last keys serve.
    pub async fn published(self: &Arc<Self>) -> Result<Arc<Published>, QueryError> {
        let State { fetched_at, known } = self.state.lock().clone();
        if known.is_err() {
            return self.clone().fetch_unless_recent().await;
        }
        if fetched_at.is_some_and(|at| at.elapsed() > KEYS_LIFE) && self.fetching.try_lock().is_ok()
        {
            tokio::spawn(self.clone().fetch_unless_recent());
        }
        known
    }

    async fn fetch_unless_recent(self: Arc<Self>) -> Result<Arc<Published>, QueryError> {
        let _alone = self.fetching.lock().await;
        if self.state.lock().fetched_at.is_none_or(|at| at.elapsed() > FETCH_GAP) {
            let fetched = self.fetch().await.map_err(|cause| unavailable(format!("{cause:#}")));
            if let Err(error) = &fetched {
                tracing::warn!(%error, "cannot fetch the identity provider's keys");
            }
            let mut state = self.state.lock();
            state.fetched_at = Some(Instant::now());
            if fetched.is_ok() || state.known.is_err() {
                state.known = fetched;
            }
        }
        self.state.lock().known.clone()
    }

    async fn fetch(&self) -> anyhow::Result<Arc<Published>> {
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }
        let discovery: Discovery =
            self.get(&format!("{}/.well-known/openid-configuration", self.issuer)).await?;
        let named = &discovery.issuer;
        ensure!(named.trim_end_matches('/') == self.issuer, "it calls itself {named}");
        let KeySet { keys } = self.get(&discovery.jwks_uri).await?;
        let keys = keys.into_iter().filter_map(signing_key).collect();
        Ok(Arc::new(Published { discovery, keys, verified: Cache::new(REMEMBERED_TOKENS) }))
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> anyhow::Result<T> {
        let reply = self.http.get(secure_url(url)?).send().await?.error_for_status()?;
        reply.json().await.with_context(|| format!("cannot read {url}"))
    }
}

impl Published {
    fn keys_for(&self, header: &Header) -> impl Iterator<Item = &DecodingKey> {
        let named = self.keys.iter().filter(|(id, _)| header.kid.is_none() || *id == header.kid);
        named.map(|(_, key)| key).filter(|key| key.family() == header.alg.family())
    }
}

/// None for a key of an unknown kind, for encryption, or that would be a secret if it were one.
fn signing_key(json: Value) -> Option<(Option<String>, DecodingKey)> {
    let jwk: Jwk = serde_json::from_value(json).ok()?;
    let key =
        DecodingKey::from_jwk(&jwk).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
    let signs = jwk.common.public_key_use.is_none_or(|used| used == PublicKeyUse::Signature);
    signs.then_some((jwk.common.key_id, key))
}

/// Whoever could change what comes from a provider could pose as anyone.
pub fn secure_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text).with_context(|| format!("{text:?} is not a URL"))?;
    let is_loopback = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
    ensure!(url.scheme() == "https" || is_loopback, "{text} does not use HTTPS");
    Ok(url)
}

pub fn unavailable(cause: impl std::fmt::Display) -> QueryError {
    ErrorCode::IdentityUnavailable.because(format!("the identity provider: {cause}"))
}
