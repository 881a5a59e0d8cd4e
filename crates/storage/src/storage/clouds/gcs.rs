//! Google Cloud Storage, through its XML API.

use std::sync::Arc;

use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ObjectStore, StaticCredentialProvider};

use super::{BucketSettings, Cloud, Provider, RETRIES, bad_settings, plain_endpoint};
use crate::renewing::Lease;
use crate::settings::{first, flag};
use crate::storage::location::Bucket;
use crate::{Properties, Result};

pub(super) struct Gcs(GoogleCloudStorageBuilder);

impl Cloud for Gcs {
    type Credential = GcpCredential;

    fn new(target: &BucketSettings) -> Result<Self> {
        let mut builder = GoogleCloudStorageBuilder::from_env()
            .with_bucket_name(&target.bucket.name)
            .with_retry(RETRIES)
            .with_http_connector(target.transport.clone());
        if let Some(host) = target.settings.get("gcs.service.host") {
            let host = plain_endpoint(host.trim_end_matches('/'))?;
            builder = builder.with_config(GoogleConfigKey::BaseUrl, host);
        }
        if let Some(Lease { value, .. }) = Self::vended(target.settings, target.bucket)? {
            builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(value)));
        }
        Ok(Self(builder))
    }

    fn vended(grant: &Properties, _: &Bucket) -> Result<Option<Lease<GcpCredential>>> {
        let expiry_ms = first(grant, &["gcs.oauth2.token-expires-at"]);
        let token = grant.get("gcs.oauth2.token").map(|token| token.trim().to_owned());
        Ok(token.map(|bearer| Lease::until_ms(GcpCredential { bearer }, expiry_ms)))
    }

    fn own_credentials(&self) -> Result<Provider<GcpCredential>> {
        Ok(self.0.clone().build().map_err(bad_settings)?.credentials().clone())
    }

    fn client(
        self,
        target: &BucketSettings,
        vended: Option<Provider<GcpCredential>>,
    ) -> Result<Arc<dyn ObjectStore>> {
        let builder = match vended {
            Some(credentials) => self.0.with_credentials(credentials),
            None if flag(target.settings, "gcs.no-auth") == Some(true) => {
                self.0.with_skip_signature(true)
            }
            None => self.0,
        };
        Ok(Arc::new(builder.build().map_err(bad_settings)?))
    }
}
