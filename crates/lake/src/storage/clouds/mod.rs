//! The seam between us and the object stores. Each gives an [`ObjectStore`], and nothing above this
//! module knows which it has.

mod azure;
mod azure_deletes;
mod gcs;
mod s3;
mod s3_quirks;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::{BackoffConfig, CredentialProvider, ObjectStore, RetryConfig};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

pub(super) use self::s3_quirks::OnMove;
use super::Properties;
use super::grant::Grant;
use super::http::Transport;
use super::location::{Bucket, Service};
use crate::aws::Sessions;
use crate::renewing::{Lease, Renewing};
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
pub(super) struct Target<'a> {
    pub bucket: &'a Bucket,
    /// The start of all keys, if they hold `//`.
    pub stem: Option<&'a str>,
    pub settings: &'a Properties,
    /// The catalog's grants that cover the location, the most specific first.
    pub grants: Vec<&'a Grant>,
    /// Whether a grant that names no location gives way to the process's own credentials.
    pub prefers_own_credentials: bool,
    /// The region that S3 has said the bucket is in.
    pub region: Option<String>,
    pub on_move: OnMove,
    pub transport: Transport,
    pub aws: &'a Sessions,
}

/// One kind of store, set up for one bucket.
trait Cloud: Sized {
    type Credential: Send + Sync + 'static;

    fn new(target: &Target) -> Result<Self>;

    /// The credentials for `bucket` in what a catalog vends.
    fn vended(grant: &Properties, bucket: &Bucket) -> Result<Option<Lease<Self::Credential>>>;

    /// The credentials in the settings, or else those of the cloud's standard chain.
    fn own_credentials(&self) -> Result<Provider<Self::Credential>>;

    /// A client with `credentials`, or else with its own.
    fn client(
        self,
        target: &Target,
        credentials: Option<Provider<Self::Credential>>,
    ) -> Result<Arc<dyn ObjectStore>>;
}

impl Target<'_> {
    pub fn connect(&self) -> Result<Arc<dyn ObjectStore>> {
        match self.bucket.service {
            Service::S3 => self.connect_to::<s3::S3>(),
            Service::Gcs => self.connect_to::<gcs::Gcs>(),
            Service::Azure => self.connect_to::<azure::Azure>(),
        }
    }

    fn connect_to<C: Cloud>(&self) -> Result<Arc<dyn ObjectStore>> {
        let cloud = C::new(self)?;
        for grant in &self.grants {
            let bucket = self.bucket.clone();
            let read: fn(&Properties, &Bucket) -> _ = C::vended;
            let Some(vended) = grant.credentials(move |grant| read(grant, &bucket))? else {
                continue;
            };
            let credentials: Provider<_> = if self.prefers_own_credentials && !grant.is_scoped() {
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

/// The process's own credentials if it has any. Only asking tells, since they may be the machine's.
struct OwnOrVended<C> {
    own: Provider<C>,
    has_own: Renewing<bool>,
    vended: Renewing<C>,
}

impl<C: Send + Sync + 'static> OwnOrVended<C> {
    fn new(own: Provider<C>, vended: Renewing<C>) -> Self {
        let asked = own.clone();
        let has_own = Renewing::new(None, move || {
            let own = asked.clone();
            async move { Ok(Lease { value: own.get_credential().await.is_ok(), expires_at: None }) }
        });
        Self { own, has_own, vended }
    }
}

#[async_trait]
impl<C: Send + Sync + 'static> CredentialProvider for OwnOrVended<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        match self.has_own.get().await.as_deref() {
            Ok(true) => self.own.get_credential().await,
            _ => self.vended.get_credential().await,
        }
    }
}

impl<C> std::fmt::Debug for OwnOrVended<C> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("OwnOrVended").finish_non_exhaustive()
    }
}
