//! Authenticated requests to a REST catalog.

use std::time::Duration;

use bytes::Bytes;
use lakepin_storage::aws::{Aws, RequestSigner};
use lakepin_storage::retry_after;
use lakepin_storage::settings::{first, flag, overlay};
use lakepin_storage::with_causes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{ETAG, HeaderMap, HeaderName, HeaderValue};
use reqwest::redirect::Policy;
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

use super::CatalogConfig;
use super::http::{Connections, REQUEST_LIMIT, same_method};
use crate::{Error, Properties, Result};

const DEFAULT_SCOPE: &str = "catalog";
/// Polaris refuses the specification's scope. This one gives all the roles of our principal.
const POLARIS_SCOPE: &str = "PRINCIPAL_ROLE:ALL";
const DELEGATION: &str = "x-iceberg-access-delegation";
pub(super) const REDIRECTED: &str =
    "this redirect would turn a change into a read: give lakepin the address that it leads to";
const MAX_MESSAGE_CHARS: usize = 500;
/// How long a token that is still valid serves after a failure to renew it.
const RENEWAL_PAUSE: Duration = Duration::from_secs(30);
/// Java's servers read a `+` in a path as a space, and cut a segment at a `;`.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

pub(super) struct Session {
    config: CatalogConfig,
    uri: Url,
    http: Connections,
    /// It follows every redirect, and so sends only reads.
    reader: Connections,
    signer: Option<RequestSigner>,
    token: Mutex<Option<Token>>,
    server: OnceCell<RestServer>,
    /// No request is sent before this time, which a `Retry-After` gave.
    resume_at: parking_lot::Mutex<Instant>,
}

struct Token {
    secret: String,
    renew_at: Option<Instant>,
    expires_at: Option<Instant>,
}

/// What the catalog says of itself.
pub(super) struct RestServer {
    /// Up to and including the prefix.
    base: Url,
    /// Those that its configuration adds to ours, or overrides.
    headers: HeaderMap,
    /// Ours, between its defaults and its overrides.
    pub properties: Properties,
}

pub(super) struct RestReply {
    pub status: StatusCode,
    pub etag: Option<String>,
    pub body: Bytes,
    /// The status and the server's own words, without our secrets.
    pub complaint: String,
}

impl RestReply {
    pub fn successful(self) -> Result<Self> {
        if self.status.is_success() { Ok(self) } else { Err(Error::Catalog(self.complaint)) }
    }

    /// The body of a successful reply. An error does not quote it, since it may hold credentials.
    pub fn parse<T: DeserializeOwned>(self) -> Result<T> {
        serde_json::from_slice(&self.successful()?.body).map_err(|cause| {
            Error::Catalog(format!("its reply is malformed at column {}", cause.column()))
        })
    }
}

impl Session {
    pub fn new(config: &CatalogConfig) -> Result<Self> {
        let mut headers = headers_in(&config.properties())?;
        let delegation = headers.entry(DELEGATION);
        delegation.or_insert(HeaderValue::from_static("vended-credentials"));
        let lasting = |secret| Token { secret, renew_at: None, expires_at: None };
        let token = config.token.clone().map(lasting);
        Ok(Self {
            config: config.clone(),
            uri: parse_url(&config.uri)?,
            http: Connections::new(headers.clone(), same_method)?,
            reader: Connections::new(headers, Policy::default)?,
            signer: signer(&config.properties())?,
            token: Mutex::new(token),
            server: OnceCell::new(),
            resume_at: Instant::now().into(),
        })
    }

    /// Asks the catalog for its configuration, once.
    pub async fn server(&self) -> Result<&RestServer> {
        #[derive(Deserialize, Default)]
        #[serde(default)]
        struct Config {
            defaults: Properties,
            overrides: Properties,
        }
        let ask = async || {
            let warehouse: Vec<_> =
                self.config.warehouse.iter().map(|w| ("warehouse", w)).collect();
            let request =
                self.http.client().get(below(&self.uri, ["v1", "config"])).query(&warehouse);
            let Config { defaults: mut properties, overrides } =
                self.send(request).await?.parse()?;
            let ours = self.config.properties();
            overlay(&mut properties, ours.clone());
            overlay(&mut properties, overrides.clone());
            let uri = overrides.get("uri").map_or(Ok(self.uri.clone()), |uri| parse_url(uri))?;
            // The prefix comes escaped already, and may have several parts.
            let prefix = properties.get("prefix").map_or("", |prefix| prefix.trim_matches('/'));
            let base = parse_url(&format!("{}/{prefix}", below(&uri, ["v1"])))?;
            let theirs = properties.iter().filter(|(key, value)| ours.get(*key) != Some(value));
            Ok(RestServer { base, headers: headers_in(theirs)?, properties })
        };
        self.server.get_or_try_init(ask).await
    }

    /// A request for the route with these `segments` below the catalog's prefix.
    pub async fn request(&self, method: Method, segments: &[&str]) -> Result<RequestBuilder> {
        let RestServer { base, headers, .. } = self.server().await?;
        Ok(self
            .http
            .client()
            .request(method, below(base, segments.iter().copied()))
            .headers(headers.clone()))
    }

    /// Sends `request`. Polaris refuses a read that asks for credentials which it cannot vend, so
    /// that is repeated without asking.
    pub async fn send(&self, request: RequestBuilder) -> Result<RestReply> {
        let again = request.try_clone();
        let reply = self.send_signed_in(request).await?;
        if reply.status == StatusCode::BAD_REQUEST
            && reply.complaint.to_lowercase().contains("credential")
            && let Some((http, Ok(mut again))) = again.map(RequestBuilder::build_split)
            && again.method() == Method::GET
        {
            again.headers_mut().insert(DELEGATION, HeaderValue::from_static(""));
            return self.send_signed_in(RequestBuilder::from_parts(http, again)).await;
        }
        Ok(reply)
    }

    /// Sends `request`, and once more with a new token if ours is refused.
    async fn send_signed_in(&self, request: RequestBuilder) -> Result<RestReply> {
        let again = request.try_clone().filter(|_| self.config.credential.is_some());
        let token = self.token(None).await?;
        let reply = self.exchange(request, token.as_deref()).await?;
        match again {
            Some(request) if matches!(reply.status.as_u16(), 401 | 419) => {
                self.exchange(request, self.token(token.as_deref()).await?.as_deref()).await
            }
            _ => Ok(reply),
        }
    }

    /// A token other than the `refused` one, if one can be had.
    async fn token(&self, refused: Option<&str>) -> Result<Option<String>> {
        let mut token = self.token.lock().await;
        let is_good = |token: &Token| {
            Some(&*token.secret) != refused && token.renew_at.is_none_or(|at| Instant::now() < at)
        };
        if let Some(credential) = &self.config.credential
            && !token.as_ref().is_some_and(is_good)
        {
            match (self.sign_in(credential).await, &mut *token) {
                (Ok(new), _) => *token = Some(new),
                (Err(error), Some(Token { secret, renew_at, expires_at: Some(end) }))
                    if Some(&**secret) != refused && Instant::now() < *end =>
                {
                    tracing::warn!(%error, "cannot renew the catalog's token");
                    *renew_at = Some((Instant::now() + RENEWAL_PAUSE).min(*end));
                }
                (Err(error), _) => return Err(error),
            }
        }
        Ok(token.as_ref().map(|token| token.secret.clone()))
    }

    /// OAuth2's client credentials flow.
    async fn sign_in(&self, credential: &str) -> Result<Token> {
        #[derive(Deserialize)]
        struct Issued {
            access_token: String,
            expires_in: Option<u32>,
        }
        // Only our own settings, so that a catalog cannot send our secret elsewhere.
        let properties = self.config.properties();
        let property = |name| properties.get(name).map(String::as_str);
        let (id, secret) = credential.split_once(':').unzip();
        let url = match property("oauth2-server-uri") {
            Some(url) => parse_url(url)?,
            None => below(&self.uri, ["v1", "oauth", "tokens"]),
        };
        let ask = |scope| {
            let form = [
                ("grant_type", Some("client_credentials")),
                ("client_id", id),
                ("client_secret", secret.or(Some(credential))),
                ("scope", Some(scope)),
                ("audience", property("audience")),
                ("resource", property("resource")),
            ];
            let form: Vec<_> =
                form.iter().filter_map(|(name, value)| Some((name, (*value)?))).collect();
            self.exchange(self.http.client().post(url.clone()).form(&form), None)
        };
        let asked_at = Instant::now();
        let mut reply = ask(property("scope").unwrap_or(DEFAULT_SCOPE)).await?;
        let refusal: serde_json::Value = serde_json::from_slice(&reply.body).unwrap_or_default();
        if property("scope").is_none() && refusal["error"] == "invalid_scope" {
            reply = ask(POLARIS_SCOPE).await?;
        }
        let issued: Issued = reply.parse()?;
        let life = issued.expires_in.map(|life_s| Duration::from_secs(life_s.into()));
        Ok(Token {
            secret: issued.access_token,
            renew_at: life.map(|life| asked_at + life * 4 / 5),
            expires_at: life.map(|life| asked_at + life),
        })
    }

    /// Sends `request` once, with `token` in place of the session's.
    pub async fn exchange(
        &self,
        mut request: RequestBuilder,
        token: Option<&str>,
    ) -> Result<RestReply> {
        let failed = |cause: reqwest::Error| Error::Catalog(with_causes(&cause.without_url()));
        if let Some(token) = token {
            request = request.bearer_auth(token);
        }
        self.await_resumption().await?;
        let mut request = request.build().map_err(failed)?;
        if let Some(signer) = &self.signer {
            signer.sign(&mut request).await?;
        }
        let http = if request.method() == Method::GET { &self.reader } else { &self.http };
        let response = http.client().execute(request).await.map_err(failed)?;
        let status = response.status();
        if let Some(pause) = retry_after(response.headers()).filter(|_| !status.is_success()) {
            let mut resume_at = self.resume_at.lock();
            *resume_at = (*resume_at).max(Instant::now() + pause);
        }
        let etag = response.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
        let etag = etag.map(str::to_owned);
        let body = response.bytes().await.map_err(failed)?;
        let mut words = match status {
            _ if status.is_success() => String::new(),
            _ if status.is_redirection() => REDIRECTED.to_owned(),
            _ => message_in(&body),
        };
        let client_secret =
            self.config.credential.as_deref().map(|credential| {
                credential.split_once(':').map_or(credential, |(_, secret)| secret)
            });
        for secret in token.into_iter().chain(client_secret).filter(|secret| !secret.is_empty()) {
            words = words.replace(secret, "[secret]");
        }
        let words: String = words.chars().take(MAX_MESSAGE_CHARS).collect();
        Ok(RestReply { status, etag, body, complaint: format!("{status}: {words}") })
    }

    /// Waits out a short pause that the catalog has asked for, and fails during a long one.
    async fn await_resumption(&self) -> Result<()> {
        loop {
            let pause = *self.resume_at.lock() - Instant::now();
            if pause.is_zero() {
                return Ok(());
            }
            if pause > REQUEST_LIMIT {
                let seconds = pause.as_secs();
                return Err(Error::Catalog(format!("it asks for no requests for {seconds} s")));
            }
            tokio::time::sleep(pause).await;
        }
    }
}

/// What signs the requests, if the settings ask for SigV4 by PyIceberg's name or Java's.
fn signer(settings: &Properties) -> Result<Option<RequestSigner>> {
    let by_type =
        settings.get("rest.auth.type").is_some_and(|kind| kind.eq_ignore_ascii_case("sigv4"));
    if !flag(settings, "rest.sigv4-enabled").unwrap_or(by_type) {
        return Ok(None);
    }
    let aws = Aws::new(settings, "rest")?;
    let region = first(settings, &["rest.signing-region"]);
    let region = region.map_or_else(|| aws.named_region("the catalog"), Ok)?;
    Ok(Some(aws.signer(first(settings, &["rest.signing-name"]).unwrap_or("execute-api"), region)))
}

/// The headers that the `header.NAME` among `properties` set.
fn headers_in<'a>(
    properties: impl IntoIterator<Item = (&'a String, &'a String)>,
) -> Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (key, value) in properties {
        let Some(name) = key.strip_prefix("header.") else { continue };
        let header = name.parse::<HeaderName>().ok().zip(value.parse::<HeaderValue>().ok());
        let (name, value) = header.ok_or_else(|| Error::Config(format!("bad {key}")))?;
        headers.insert(name, value);
    }
    Ok(headers)
}

/// The words of an error of Iceberg, OAuth2 or AWS. The later lines of a refused signature would
/// repeat the request, with its session token.
fn message_in(body: &[u8]) -> String {
    let error: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
    let places = ["/error/message", "/error_description", "/error", "/message", "/Message"];
    let words = places.iter().find_map(|place| error.pointer(place)?.as_str());
    words.and_then(|words| words.lines().next()).unwrap_or("no reason given").to_owned()
}

fn parse_url(url: &str) -> Result<Url> {
    Url::parse(url).map_err(|cause| Error::Config(format!("bad catalog URI: {cause}")))
}

fn below<'a>(base: &Url, segments: impl IntoIterator<Item = &'a str>) -> Url {
    let mut path = base.path().trim_end_matches('/').to_owned();
    for segment in segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, ESCAPED));
    }
    let mut url = base.clone();
    url.set_path(&path);
    url
}
