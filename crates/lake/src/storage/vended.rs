//! Credentials that a catalog hands out for one table, renewed before they expire.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use futures::future::BoxFuture;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Properties, s3};
use crate::{Error, Result};

/// The longest that keys are taken to last, since their stated expiry rests on our wall clock.
const LONGEST_LIFE: Duration = Duration::from_secs(600);
const SHORTEST_RENEWAL: Duration = Duration::from_secs(1);

/// Sets of keys, each with the prefix of the locations that it is for. The empty prefix fits all.
pub(crate) type Grants = Vec<(String, Properties)>;

/// Asks the catalog for new grants.
pub(crate) type Renew = Arc<dyn Fn() -> BoxFuture<'static, Result<Grants>> + Send + Sync>;

/// The keys for one prefix.
#[derive(Clone)]
pub(super) struct Vended {
    pub prefix: Arc<str>,
    lease: Arc<Mutex<Lease>>,
    renewing: Arc<tokio::sync::Mutex<()>>,
    renew: Renew,
}

struct Lease {
    keys: Arc<AwsCredential>,
    renew_at: Instant,
    expires_at: Option<Instant>,
}

impl Lease {
    fn of(grant: &Properties) -> Option<Self> {
        let expiry_ms = grant.get("s3.session-token-expires-at-ms").and_then(|ms| ms.parse().ok());
        let life = expiry_ms.map(|ms| {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            Duration::from_millis(ms).saturating_sub(now)
        });
        let renew_in = (life.unwrap_or(LONGEST_LIFE).min(LONGEST_LIFE) / 2).max(SHORTEST_RENEWAL);
        Some(Self {
            keys: Arc::new(s3::keys(grant)?),
            renew_at: Instant::now() + renew_in,
            expires_at: life.and_then(|life| Instant::now().checked_add(life)),
        })
    }
}

impl Vended {
    /// None if the grant holds no S3 keys.
    pub fn new(prefix: &str, grant: &Properties, renew: Renew) -> Option<Self> {
        let lease = Arc::new(Mutex::new(Lease::of(grant)?));
        Some(Self { prefix: prefix.into(), lease, renewing: Arc::default(), renew })
    }

    /// Whether these keys are for `location`, whichever S3 scheme each is spelled with.
    pub fn covers(&self, location: &str) -> bool {
        let key = |spelled| str::split_once(spelled, "://").map_or("", |(_, key)| key);
        key(location).starts_with(key(&self.prefix))
    }

    async fn renew_if_due(self) {
        let _alone = self.renewing.lock().await;
        if Instant::now() < self.lease.lock().renew_at {
            return;
        }
        let renewed = (self.renew)().await.and_then(|grants| {
            let grant = grants.iter().find(|(prefix, _)| **prefix == *self.prefix);
            let lease = grant.and_then(|(_, grant)| Lease::of(grant));
            lease.ok_or_else(|| Error::Catalog("it no longer vends credentials".to_owned()))
        });
        match renewed {
            Ok(lease) => *self.lease.lock() = lease,
            Err(error) => {
                tracing::warn!(%error, "cannot renew storage credentials");
                self.lease.lock().renew_at = Instant::now() + SHORTEST_RENEWAL;
            }
        }
    }
}

#[async_trait]
impl CredentialProvider for Vended {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let now = Instant::now();
        let (due, expired) = {
            let lease = self.lease.lock();
            (now >= lease.renew_at, lease.expires_at.is_some_and(|at| now >= at))
        };
        if due && expired {
            self.clone().renew_if_due().await;
        } else if due && self.renewing.try_lock().is_ok() {
            tokio::spawn(self.clone().renew_if_due());
        }
        Ok(self.lease.lock().keys.clone())
    }
}

impl std::fmt::Debug for Vended {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "credentials vended for {:?}", self.prefix)
    }
}
