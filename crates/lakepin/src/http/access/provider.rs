//! An OpenID Connect provider: its published keys, and whether a token is one of its own.

use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use jsonwebtoken::get_current_timestamp;
use lakepin_query::api::{ErrorCode, QueryError};
use quick_cache::sync::Cache;
use reqwest::Url;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::token::{self, ProviderKey, Token};
use crate::exit::usage;
use crate::oidc_settings::OidcSettings;

const REQUEST_LIMIT: Duration = Duration::from_secs(5);
/// A key that the provider withdraws is trusted for at most this much longer, if the provider answers.
const KEYS_LIFE: Duration = Duration::from_secs(300);
/// For how long keys serve while the provider is down.
const OUTAGE_LIFE: Duration = Duration::from_secs(3600);
/// Anyone can send a token with an unknown key, so fetches are at least this far apart.
const FETCH_GAP: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(4);
/// A failure shows that the provider is down until the next fetch, of two requests, must have ended.
const FAILURE_LIFE: Duration = Duration::from_secs(20);
const REMEMBERED_TOKENS: usize = 4096;

pub struct Provider {
    issuer: String,
    audiences: Vec<String>,
    /// The web page's client, if there is one.
    pub client: Option<OidcClient>,
    pub http: reqwest::Client,
    /// None until a fetch has ended.
    state: watch::Sender<Option<ProviderState>>,
    /// Ends the pause before the next fetch.
    wanted: Notify,
    following: Once,
}

#[derive(Clone)]
struct ProviderState {
    /// When the last fetch began.
    tried_at: Instant,
    /// When and why it failed, if it did.
    failure: Option<(Instant, QueryError)>,
    /// What the last one that succeeded gave.
    known: Option<Arc<Published>>,
}

impl ProviderState {
    /// The keys, or why there are none. It is none if only another fetch can tell.
    fn verdict(&self) -> Option<Result<Arc<Published>, QueryError>> {
        let within = |life| self.known.clone().filter(|known| known.fetched_at.elapsed() < life);
        within(KEYS_LIFE).map(Ok).or_else(|| {
            let (_, error) = self.failure.as_ref().filter(|(at, _)| at.elapsed() < FAILURE_LIFE)?;
            Some(within(OUTAGE_LIFE).ok_or_else(|| error.clone()))
        })
    }
}

pub struct OidcClient {
    pub id: String,
    pub secret: Option<String>,
    pub scope: String,
}

/// What the provider publishes.
pub struct Published {
    pub discovery: Discovery,
    keys: Vec<ProviderKey>,
    fetched_at: Instant,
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
        let client = settings.oidc_client_id.clone().map(|id| OidcClient {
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
            state: watch::Sender::new(None),
            wanted: Notify::new(),
            following: Once::new(),
        }))
    }

    /// The claims of `token`, if the provider signed it for us and it has not expired.
    pub async fn verify(self: &Arc<Self>, text: &str) -> Result<Arc<Value>, QueryError> {
        let refuse = |cause: String| ErrorCode::Unauthorized.because(cause);
        let token = Token::parse(text)
            .ok_or_else(|| refuse("the bearer token is wrong, or is not a signed JWT".into()))?;
        let (arrived, mut published) = (Instant::now(), self.published().await?);
        let claims_by = |published: &Published| {
            published.verified.get_or_insert_with(text, || {
                let mut keys = published.keys.iter().filter(|key| token.names(key));
                let claims = keys.find_map(|key| token.verified_by(key)).map(Arc::new);
                claims.ok_or_else(|| refuse(format!("the token was not issued by {}", self.issuer)))
            })
        };
        let mut claims = claims_by(&published);
        // A provider may also put a new key under an old id.
        if claims.is_err() {
            let ProviderState { failure, known, .. } = self.state_since(arrived).await;
            published = known.unwrap_or(published);
            if let Some((_, error)) = failure
                && !published.keys.iter().any(|key| token.names_only(key))
            {
                return Err(error);
            }
            claims = claims_by(&published);
        }
        let claims = claims?;
        let now_s = get_current_timestamp() as f64;
        token::check(&claims, &published.discovery.issuer, &self.audiences, now_s)
            .map_err(refuse)?;
        Ok(claims)
    }

    /// A caller waits for the provider only at the start, and after the process was paused.
    pub async fn published(self: &Arc<Self>) -> Result<Arc<Published>, QueryError> {
        loop {
            let (now, verdict) =
                (Instant::now(), self.state.borrow().as_ref().and_then(ProviderState::verdict));
            match verdict {
                Some(verdict) => return verdict,
                None => drop(self.state_since(now).await),
            }
        }
    }

    /// The state after a fetch that began no earlier than `since`.
    async fn state_since(self: &Arc<Self>, since: Instant) -> ProviderState {
        let mut states = self.state.subscribe();
        loop {
            if let Some(state) =
                states.borrow_and_update().clone().filter(|it| it.tried_at >= since)
            {
                return state;
            }
            self.following.call_once(|| drop(tokio::spawn(self.clone().follow())));
            self.wanted.notify_one();
            states.changed().await.expect("the provider holds the sender");
        }
    }

    /// Fetches the keys halfway through their life, whether or not tokens come. So they outlive it
    /// only if the provider has been down for minutes.
    async fn follow(self: Arc<Self>) {
        loop {
            let (tried_at, fetched) = (Instant::now(), self.fetch().await);
            let earlier = self.state.borrow().clone();
            let (known, failure) = match fetched {
                Ok(published) => (Some(published), None),
                Err(cause) => {
                    let error = unavailable(format!("{cause:#}"));
                    if earlier.as_ref().is_none_or(|state| state.failure.is_none()) {
                        tracing::warn!(%error, "cannot fetch the identity provider's keys");
                    }
                    (earlier.and_then(|state| state.known), Some((Instant::now(), error)))
                }
            };
            let pause = if failure.is_some() { RETRY_PAUSE } else { KEYS_LIFE / 2 };
            // Those whom this fetch has not answered will ask again.
            let _stale_wish = self.wanted.notified().now_or_never();
            self.state.send_replace(Some(ProviderState { tried_at, failure, known }));
            sleep(FETCH_GAP).await;
            let _either_way = timeout(pause, self.wanted.notified()).await;
        }
    }

    async fn fetch(&self) -> anyhow::Result<Arc<Published>> {
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }
        let fetched_at = Instant::now();
        let discovery: Discovery =
            self.get(&format!("{}/.well-known/openid-configuration", self.issuer)).await?;
        let named = &discovery.issuer;
        ensure!(named.trim_end_matches('/') == self.issuer, "it calls itself {named}");
        let KeySet { keys } = self.get(&discovery.jwks_uri).await?;
        let keys = keys.into_iter().filter_map(ProviderKey::of).collect();
        let verified = Cache::new(REMEMBERED_TOKENS);
        Ok(Arc::new(Published { discovery, keys, fetched_at, verified }))
    }

    async fn get<T: DeserializeOwned>(&self, url: &str) -> anyhow::Result<T> {
        let reply = self.http.get(secure_url(url)?).send().await?.error_for_status()?;
        reply.json().await.with_context(|| format!("cannot read {url}"))
    }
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

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::routing::get;
    use axum::{Json, Router};
    use base64::Engine;
    use base64::prelude::BASE64_URL_SAFE_NO_PAD;
    use clap::{Args, FromArgMatches};
    use p521::ecdsa::signature::Signer;
    use p521::ecdsa::{Signature, SigningKey};
    use parking_lot::Mutex;
    use serde_json::json;

    use super::*;

    /// A provider that publishes the key `first`, and a node's view of it.
    struct Rig {
        provider: Arc<Provider>,
        server: Arc<Mutex<Server>>,
    }

    #[derive(Default)]
    struct Server {
        key_id: &'static str,
        /// Another key that it publishes under that id.
        replacement: Option<&'static str>,
        /// How many of the next requests get 503.
        failures: usize,
        is_hung: bool,
    }

    fn encode(bytes: impl AsRef<[u8]>) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    fn key(id: &str) -> SigningKey {
        let mut secret = [1; 66];
        secret[65] = id.as_bytes()[0];
        SigningKey::from_slice(&secret).unwrap()
    }

    impl Rig {
        async fn start() -> Self {
            let server = Arc::new(Mutex::new(Server { key_id: "first", ..Server::default() }));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let issuer = format!("http://{}", listener.local_addr().unwrap());
            let (shown, url) = (server.clone(), issuer.clone());
            let publish = async move || {
                if shown.lock().is_hung {
                    std::future::pending::<()>().await;
                }
                let mut server = shown.lock();
                let published = key(server.replacement.unwrap_or(server.key_id));
                let point = published.verifying_key().to_sec1_point(false);
                if server.failures > 0 {
                    server.failures -= 1;
                    return Err(StatusCode::SERVICE_UNAVAILABLE);
                }
                let (x, y) = point.as_bytes()[1..].split_at(66);
                let key =
                    json!({"kid": server.key_id, "crv": "P-521", "x": encode(x), "y": encode(y)});
                Ok(Json(json!({"issuer": url, "jwks_uri": url, "keys": [key]})))
            };
            tokio::spawn(axum::serve(listener, Router::new().fallback(get(publish))).into_future());
            let flags = OidcSettings::augment_args(clap::Command::new("serve"));
            let flags = flags.get_matches_from(["serve", "--oidc-audience=search"]);
            let settings = OidcSettings::from_arg_matches(&flags).unwrap();
            let rig = Self { provider: Provider::new(&issuer, &settings).unwrap(), server };
            assert_eq!(rig.verify("first").await, Ok(()));
            rig
        }

        async fn verify(&self, key_id: &str) -> Result<(), ErrorCode> {
            self.verify_with(key_id, json!({"alg": "ES512", "kid": key_id})).await
        }

        async fn verify_with(&self, key_id: &str, header: Value) -> Result<(), ErrorCode> {
            let (issuer, expiry) = (&self.provider.issuer, get_current_timestamp() + 3600);
            let claims = json!({"iss": issuer, "aud": "search", "exp": expiry});
            let parts = [header, claims];
            let signed = parts.map(|part| encode(part.to_string())).join(".");
            let signature: Signature = key(key_id).sign(signed.as_bytes());
            let token = format!("{signed}.{}", encode(signature.to_bytes()));
            self.provider.verify(&token).await.map(drop).map_err(|error| error.code)
        }

        /// Moves the clock on, and waits for the fetch that this makes due.
        async fn skip(&self, time: Duration) {
            let mut states = self.provider.state.subscribe();
            tokio::time::pause();
            tokio::time::advance(time).await;
            tokio::time::resume();
            self.provider.wanted.notify_one();
            states.changed().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_key_that_was_withdrawn_during_a_pause_passes_no_token() {
        let rig = Rig::start().await;
        rig.server.lock().key_id = "second";
        tokio::time::pause();
        tokio::time::advance(KEYS_LIFE).await;
        tokio::time::resume();
        assert_eq!(rig.verify("first").await, Err(ErrorCode::Unauthorized));
    }

    #[tokio::test]
    async fn a_token_that_names_no_key_passes_at_once_after_a_rotation() {
        let rig = Rig::start().await;
        rig.server.lock().key_id = "second";
        assert_eq!(rig.verify_with("second", json!({"alg": "ES512"})).await, Ok(()));
        let withdrawn = rig.verify_with("first", json!({"alg": "ES512"})).await;
        assert_eq!(withdrawn, Err(ErrorCode::Unauthorized));
    }

    #[tokio::test]
    async fn a_new_key_under_an_old_id_passes_at_once() {
        let (rig, header) = (Rig::start().await, json!({"alg": "ES512", "kid": "first"}));
        rig.server.lock().replacement = Some("second");
        assert_eq!(rig.verify_with("second", header.clone()).await, Ok(()));
        assert_eq!(rig.verify("first").await, Err(ErrorCode::Unauthorized));
        rig.server.lock().failures = usize::MAX;
        assert_eq!(rig.verify("first").await, Err(ErrorCode::Unauthorized));
        assert_eq!(rig.verify_with("second", header).await, Ok(()));
    }

    #[tokio::test]
    async fn a_failed_fetch_does_not_prolong_a_withdrawn_key() {
        let rig = Rig::start().await;
        *rig.server.lock() = Server { key_id: "second", failures: 1, ..Server::default() };
        rig.skip(KEYS_LIFE * 3 / 5).await;
        tokio::time::pause();
        tokio::time::advance(KEYS_LIFE * 2 / 5).await;
        tokio::time::resume();
        assert_eq!(rig.verify("first").await, Err(ErrorCode::Unauthorized));
    }

    #[tokio::test]
    async fn keys_serve_without_a_wait_while_the_provider_is_down_but_only_for_an_hour() {
        let rig = Rig::start().await;
        rig.server.lock().failures = usize::MAX;
        rig.skip(KEYS_LIFE * 2).await;
        rig.server.lock().is_hung = true;
        assert_eq!(rig.verify("first").now_or_never(), Some(Ok(())));
        rig.server.lock().is_hung = false;
        rig.skip(OUTAGE_LIFE).await;
        assert_eq!(rig.verify("first").await, Err(ErrorCode::IdentityUnavailable));
    }

    #[tokio::test]
    async fn a_new_key_passes_at_once_and_is_not_called_wrong_while_the_provider_is_down() {
        let rig = Rig::start().await;
        rig.server.lock().key_id = "second";
        assert_eq!(rig.verify("second").await, Ok(()));
        rig.server.lock().failures = usize::MAX;
        assert_eq!(rig.verify("third").await, Err(ErrorCode::IdentityUnavailable));
    }
}
