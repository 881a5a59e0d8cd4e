//! How requests reach S3: with patience that fits each kind, and without echoed credentials.

pub(super) mod pace;
pub(super) mod waits;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use hyper::{HeaderMap, Method, StatusCode, Uri};
use hyper_util::client::proxy::matcher::Matcher;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_rustls::rustls::ClientConfig;

pub(super) use self::pace::ReplyPace;
use super::direct::{Connections, PacedConnections};
use super::location::Bucket;
use super::window::Timeouts;
use crate::retry_after::retry_after;

pub(super) const USER_AGENT: &str = concat!("lakepin/", env!("CARGO_PKG_VERSION"));
/// A read fails after this long without a byte, and is then retried from where it stopped.
pub(super) const READ_SILENCE: Duration = Duration::from_secs(3);
pub(super) const CONNECT_LIMIT: Duration = Duration::from_secs(2);
/// A write or a listing gets this long, plus the time for its body at the slowest rate.
const WRITE_LIMIT: Duration = Duration::from_secs(10);
const SLOWEST_UPLOAD_BYTES_PER_S: f64 = 500e3;
const TOTAL_WRITE_LIMIT: Duration = Duration::from_secs(120);
/// How S3, Google and Azure say that a whole bucket is missing.
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
const MAX_ERROR_BYTES: usize = 16 << 10;
/// S3 closes idle connections after about 20 s.
pub(super) const IDLE_CONNECTION_LIMIT: Duration = Duration::from_secs(15);

/// In a request's extensions, it asks for the headers of the reply, of which `object_store` keeps few.
#[derive(Clone)]
pub(super) struct ReplyHeaders(pub Arc<Mutex<HeaderMap>>);

/// The connections of a process to its stores. A pool has no bound, since every read of a wave
/// needs a connection of its own.
#[derive(Clone)]
pub(super) struct Transport {
    reads: reqwest::Client,
    writes: reqwest::Client,
    /// By server.
    direct: Arc<Mutex<HashMap<Uri, Arc<Connections>>>>,
    /// That of the bucket for which this value is, and those of all.
    pace: Arc<ReplyPace>,
    paces: Arc<Mutex<HashMap<Bucket, Arc<ReplyPace>>>>,
    tls: ClientConfig,
}

impl Transport {
    pub fn new() -> io::Result<Self> {
        let tls = crate::tls::client_config()?;
        let client = || {
            reqwest::Client::builder()
                .user_agent(USER_AGENT)
                .use_preconfigured_tls(tls.clone())
                .http1_only()
                .no_gzip()
                .connect_timeout(CONNECT_LIMIT)
                .pool_idle_timeout(IDLE_CONNECTION_LIMIT)
        };
        Ok(Self {
            reads: client().read_timeout(READ_SILENCE).build().map_err(io::Error::other)?,
            writes: client().timeout(TOTAL_WRITE_LIMIT).build().map_err(io::Error::other)?,
            direct: Arc::default(),
            pace: Arc::default(),
            paces: Arc::default(),
            tls,
        })
    }

    /// The same connections at the pace of one `bucket`, so that no other's replies hurry or slow it.
    pub fn for_bucket(&self, bucket: &Bucket) -> Self {
        Self { pace: self.paces.lock().entry(bucket.clone()).or_default().clone(), ..self.clone() }
    }

    /// The connections for ranges from the server of `bucket`, unless it is behind a proxy.
    pub fn direct(&self, bucket: &Uri) -> Option<PacedConnections> {
        let (scheme, host) = (bucket.scheme()?, bucket.authority()?);
        if Matcher::from_system().intercept(bucket).is_some() {
            return None;
        }
        let origin: Uri = format!("{scheme}://{host}").parse().ok()?;
        let mut direct = self.direct.lock();
        if !direct.contains_key(&origin) {
            direct.insert(origin.clone(), Connections::new(origin.clone(), self.tls.clone()));
        }
        Some(PacedConnections { pool: direct.get(&origin)?.clone(), pace: self.pace.clone() })
    }

    async fn read(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let reply = self.pace.hedged(|| HttpService::call(&self.reads, request.clone())).await;
        if reply.as_ref().is_err_and(|error| error.kind() == HttpErrorKind::Timeout)
            && let Some(timeouts) = request.extensions().get::<Timeouts>()
        {
            timeouts.tell().await;
        }
        reply
    }

    async fn write(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let upload_s = request.body().content_length() as f64 / SLOWEST_UPLOAD_BYTES_PER_S;
        let limit = WRITE_LIMIT + Duration::from_secs_f64(upload_s);
        // Every write of ours is safe to repeat, and this kind of error is always retried.
        match timeout(limit, HttpService::call(&self.writes, request)).await {
            Ok(reply) => reply.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause)),
            Err(elapsed) => Err(HttpError::new(HttpErrorKind::Request, elapsed)),
        }
    }
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Transport").finish_non_exhaustive()
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Of the safe requests, only listings have parameters, apart from Azure's signed reads.
        let is_plain = |query: &str| query.contains("sig=") && !query.contains("comp=");
        let reads_an_object =
            request.method().is_safe() && request.uri().query().is_none_or(is_plain);
        let is_head = request.method() == Method::HEAD;
        let wanted_headers = request.extensions().get::<ReplyHeaders>().cloned();
        let reply =
            if reads_an_object { self.read(request).await? } else { self.write(request).await? };
        if let Some(ReplyHeaders(wanted)) = wanted_headers {
            *wanted.lock() = reply.headers().clone();
        }
        let is_throttled = is_throttle(reply.status().as_u16());
        if !is_throttled {
            self.pace.note_served();
            if !reply.status().is_client_error() {
                return Ok(reply);
            }
        }
        // Only a connection whose reply has been read to the end is used again.
        let (head, body) = reply.into_parts();
        let (mut pieces, mut start) = (body.bytes_stream(), Vec::new());
        while start.len() < MAX_ERROR_BYTES
            && let Some(piece) = pieces.try_next().await?
        {
            start.extend(piece);
        }
        if is_throttled
            && let Err(hopeless) = self.pace.back_off(retry_after(&head.headers)).await
            && reads_an_object
        {
            // `object_store` does not retry this kind.
            return Err(HttpError::new(HttpErrorKind::Unknown, hopeless));
        }
        let xml = String::from_utf8_lossy(&start);
        // A gateway that has lost its route to the store also answers 404. To a HEAD, nobody says why.
        let is_of_store = xml.contains("<Code>") || head.headers.contains_key("x-ms-error-code");
        if head.status == StatusCode::NOT_FOUND && !is_of_store && !is_head {
            let cause = std::io::Error::other("a 404 that holds no error of an object store");
            return Err(HttpError::new(HttpErrorKind::Request, cause));
        }
        let reason = reason(&xml);
        // That says nothing of the file, since the request may have reached the wrong store.
        if reads_an_object && NO_BUCKET.iter().any(|code| reason.starts_with(code)) {
            let cause = io::Error::other(format!("{}: {reason}", crate::error::BUCKET_IS_MISSING));
            return Err(HttpError::new(HttpErrorKind::Unknown, cause));
        }
        Ok(HttpResponse::from_parts(head, reason.into()))
    }
}

/// Whether a reply asks the client to slow down. S3 and Azure say so with 503, and GCS with 429.
pub(super) fn is_throttle(status: u16) -> bool {
    matches!(status, 429 | 503)
}

/// The code and message of an S3 error. The rest may repeat the request, session token included.
fn reason(xml: &str) -> String {
    let element = |name| {
        let (_, rest) = xml.split_once(&format!("<{name}>"))?;
        rest.split_once('<').map(|(text, _)| text)
    };
    ["Code", "Message"].into_iter().filter_map(element).collect::<Vec<_>>().join(": ")
}
