//! The seam between us and the object stores. Each gives an [`ObjectStore`], and nothing above this
//! module knows which it has.

mod azure;
mod azure_deletes;
mod gcs;
mod own_or_vended;
mod s3;
mod s3_quirks;

use std::sync::Arc;
use std::time::Duration;

use object_store::client::{HttpError, HttpResponse};
use object_store::{BackoffConfig, CredentialProvider, ObjectStore, RetryConfig};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use self::own_or_vended::OwnOrVended;
pub(super) use self::s3_quirks::OnMove;
use super::Properties;
use super::grant::Grant;
use super::http::{Transport, is_throttle};
use super::location::{Bucket, Service};
use crate::aws::Sessions;
use crate::renewing::Lease;
use crate::{Error, Result};

/// A store that refuses connections or answers 503 fails a call after about a second. One that is
/// silent gets one or two more tries.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(20),
        max_backoff: Duration::from_millis(500),
        base: 3.0,
    },
    max_retries: 7,
    retry_timeout: Duration::from_secs(15),
};

/// For a store that takes one request for each.
const PARALLEL_DELETES: usize = 32;
const ESCAPED_IN_KEYS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

type Provider<C> = Arc<dyn CredentialProvider<Credential = C>>;

/// All that goes into the client for one bucket.
pub(super) struct BucketSettings<'a> {
    pub bucket: &'a Bucket,
    /// The start of all keys, if they hold `//`.
    pub stem: Option<&'a str>,
    pub settings: &'a Properties,
    /// The catalog's grants that cover the location, the most specific first.
    /// Each comes with whether it gives way to the process's own credentials.
    pub grants: Vec<(&'a Grant, bool)>,
    /// The region that S3 has said the bucket is in.
    pub region: Option<String>,
    pub on_move: OnMove,
    pub transport: Transport,
    pub aws: &'a Sessions,
}

/// One kind of store, set up for one bucket.
trait Cloud: Sized {
    type Credential: Send + Sync + 'static;

    fn new(target: &BucketSettings) -> Result<Self>;

    /// The credentials for `bucket` in what a catalog vends.
    fn vended(grant: &Properties, bucket: &Bucket) -> Result<Option<Lease<Self::Credential>>>;

    /// The credentials in the settings, or else those of the cloud's standard chain.
    fn own_credentials(&self) -> Result<Provider<Self::Credential>>;

    /// A client with `credentials`, or else with its own.
    fn client(
        self,
        target: &BucketSettings,
        credentials: Option<Provider<Self::Credential>>,
    ) -> Result<Arc<dyn ObjectStore>>;
}

impl BucketSettings<'_> {
    pub fn connect(&self) -> Result<Arc<dyn ObjectStore>> {
        match self.bucket.service {
            Service::S3 => self.connect_to::<s3::S3>(),
            Service::Gcs => self.connect_to::<gcs::Gcs>(),
            Service::Azure => self.connect_to::<azure::Azure>(),
        }
    }

    fn connect_to<C: Cloud>(&self) -> Result<Arc<dyn ObjectStore>> {
        let cloud = C::new(self)?;
        for (grant, prefers_own) in &self.grants {
            let bucket = self.bucket.clone();
            let read: fn(&Properties, &Bucket) -> _ = C::vended;
            let Some(vended) = grant.credentials(move |grant| read(grant, &bucket))? else {
                continue;
            };
            let credentials: Provider<_> = if *prefers_own {
                Arc::new(OwnOrVended::new(cloud.own_credentials()?, vended))
            } else {
                Arc::new(vended)
            };
            return cloud.client(self, Some(credentials));
        }
        cloud.client(self, None)
    }
}

/// A key as part of a URL.
pub(super) fn escaped(key: &str) -> percent_encoding::PercentEncode<'_> {
    utf8_percent_encode(key, ESCAPED_IN_KEYS)
}

/// The error for settings that a client's builder refuses.
fn bad_settings(cause: object_store::Error) -> Error {
    Error::Config(cause.to_string())
}

/// An endpoint without the `user:password@` that errors would show. No store's client sends those.
fn plain_endpoint(url: &str) -> Result<String> {
    let (scheme, rest) = url.split_at(url.find("://").map_or(0, |at| at + "://".len()));
    let rest = rest.rsplit('@').next().unwrap_or_default();
    if rest.contains('?') {
        return Err(Error::Config("a store's endpoint may hold no ? and no parameters".into()));
    }
    Ok(format!("{scheme}{rest}"))
}

/// Sends a request of our own making as often as `object_store` would send one of its own.
async fn with_retries<F: Future<Output = Result<HttpResponse, HttpError>>>(
    send: impl Fn() -> F,
) -> Result<HttpResponse, HttpError> {
    let RetryConfig { backoff, max_retries, retry_timeout } = RETRIES;
    let (began, mut pause) = (tokio::time::Instant::now(), backoff.init_backoff);
    for _ in 0..max_retries {
        let outcome = send().await;
        let status = outcome.as_ref().map(HttpResponse::status);
        let is_final =
            status.is_ok_and(|it| !it.is_server_error() && !is_throttle(it.as_u16()) && it != 408);
        if is_final || began.elapsed() > retry_timeout {
            return outcome;
        }
        tokio::time::sleep(pause).await;
        pause = pause.mul_f64(backoff.base).min(backoff.max_backoff);
    }
    send().await
}
