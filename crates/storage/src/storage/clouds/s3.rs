//! Amazon S3, and the servers that imitate it.

use std::net::Ipv4Addr;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};

use super::s3_quirks::Quirks;
use super::{BucketSettings, Cloud, Provider, RETRIES, bad_settings, escaped, plain_endpoint};
use crate::aws::{self, Aws};
use crate::renewing::Lease;
use crate::settings::{first, flag};
use crate::storage::direct::{DirectS3, Signer};
use crate::storage::location::Bucket;
use crate::{Error, Properties, Result};

pub(super) struct S3(Aws);

/// How the URL of a bucket is made.
#[derive(Debug)]
pub(super) struct BucketUrl {
    bucket: String,
    /// None for AWS itself.
    endpoint: Option<String>,
    is_virtual_hosted: bool,
    stem: Option<String>,
}

impl BucketUrl {
    /// The URL to which a slash and an object's path are added.
    pub fn url(&self, region: &str) -> String {
        let at_aws = || format!("https://s3.{region}.{}", aws::domain(region));
        let endpoint = self.endpoint.clone().unwrap_or_else(at_aws);
        let (scheme, host) = endpoint.split_once("://").unwrap_or(("https", &endpoint));
        let (host, bucket) = (host.trim_end_matches('/'), &self.bucket);
        let stem = self.stem.as_ref().map(|stem| format!("/{}", escaped(stem))).unwrap_or_default();
        let is_ip_address = host.split(':').next().is_some_and(|ip| ip.parse::<Ipv4Addr>().is_ok());
        if !self.is_virtual_hosted || is_ip_address {
            format!("{scheme}://{host}/{bucket}{stem}")
        } else if host.starts_with(&format!("{bucket}.")) {
            format!("{scheme}://{host}{stem}")
        } else {
            format!("{scheme}://{bucket}.{host}{stem}")
        }
    }

    /// Whether requests to the bucket itself, such as a deletion of many keys, can be sent.
    pub fn is_whole_bucket(&self) -> bool {
        self.stem.is_none()
    }
}

impl Cloud for S3 {
    type Credential = AwsCredential;

    fn new(target: &BucketSettings) -> Result<Self> {
        target.aws.for_s3(target.settings).map(Self)
    }

    fn vended(grant: &Properties, _: &Bucket) -> Result<Option<Lease<AwsCredential>>> {
        aws::keys(grant, "s3")
    }

    fn own_credentials(&self) -> Result<Provider<AwsCredential>> {
        Ok(Arc::new(self.0.credentials()))
    }

    fn client(
        self,
        target: &BucketSettings,
        vended: Option<Provider<AwsCredential>>,
    ) -> Result<Arc<dyn ObjectStore>> {
        let (Self(aws), settings) = (self, target.settings);
        let mut builder = with_encryption(AmazonS3Builder::from_env(), settings)?;
        if vended.is_none() && flag(settings, "s3.anonymous") == Some(true) {
            builder = builder.with_skip_signature(true);
        }
        let is_set = |name: &str| {
            let value = name.parse().ok().and_then(|key| builder.get_config_value(&key));
            value.is_some_and(|value| !value.eq_ignore_ascii_case("false"))
        };
        let endpoint = settings.get("s3.endpoint").cloned().or_else(|| aws.endpoint("S3"));
        let address = BucketUrl {
            bucket: target.bucket.name.clone(),
            endpoint: endpoint
                .or_else(|| builder.get_config_value(&Key::Endpoint))
                .filter(|url| !url.is_empty())
                .map(|url| plain_endpoint(&url))
                .transpose()?,
            is_virtual_hosted: flag(settings, "s3.force-virtual-addressing")
                .or(flag(settings, "s3.path-style-access").map(|path_style| !path_style))
                .unwrap_or_else(|| is_set("virtual_hosted_style_request")),
            stem: target.stem.map(str::to_owned),
        };
        // Reads of such a bucket take a signature and nothing else.
        let extras = ["skip_signature", "s3_express", "request_payer", "sse_customer_key_base64"];
        let is_plain = address.is_whole_bucket() && !extras.into_iter().any(is_set);
        let has_zonal_endpoint = is_set("s3_express") && address.endpoint.is_none();

        let region = target.region.clone().unwrap_or_else(|| aws.region().to_owned());
        let url = address.url(&region);
        let bad_url = |_| Error::Config("the S3 endpoint or region does not make a URL".into());
        let uri = url.parse().map_err(bad_url)?;
        if !has_zonal_endpoint {
            builder =
                builder.with_config(Key::S3Endpoint, url).with_virtual_hosted_style_request(true);
        }
        let credentials = vended.unwrap_or_else(|| Arc::new(aws.credentials()));
        let client = builder
            .with_bucket_name(&target.bucket.name)
            .with_region(&region)
            .with_credentials(credentials.clone())
            .with_retry(RETRIES)
            .with_http_connector(Quirks::new(target, address, &region, credentials))
            .build()
            .map_err(bad_settings)?;
        Ok(match target.transport.direct(&uri).filter(|_| is_plain) {
            Some(connections) => {
                Arc::new(DirectS3 { client, signer: Signer::new(uri, region), connections })
            }
            None => Arc::new(client),
        })
    }
}

/// Server-side encryption, by Java's names or PyIceberg's. Without either, the bucket's default holds.
fn with_encryption(builder: AmazonS3Builder, settings: &Properties) -> Result<AmazonS3Builder> {
    let either = |java, python| first(settings, &[java, python]);
    let Some(kind) = either("s3.sse.type", "s3.server-side-encryption") else { return Ok(builder) };
    let (kind, key_name) = match &*kind.to_ascii_lowercase() {
        "none" => return Ok(builder),
        "s3" | "aes256" => ("AES256", None),
        "kms" | "aws:kms" => ("aws:kms", Some("sse_kms_key_id")),
        "dsse-kms" | "aws:kms:dsse" => ("aws:kms:dsse", Some("sse_kms_key_id")),
        "custom" => ("sse-c", Some("sse_customer_key_base64")),
        _ => {
            let kinds = "none, s3, kms, dsse-kms or custom";
            return Err(Error::Config(format!("s3.sse.type is {kinds}, not {kind:?}")));
        }
    };
    // `object_store` gives these settings only by name.
    let named = |name: &str| name.parse::<Key>().expect("the crate documents this name");
    let builder = builder.with_config(named("server_side_encryption"), kind);
    Ok(match key_name.zip(either("s3.sse.key", "s3.sse-kms-key-id")) {
        Some((name, key)) => builder.with_config(named(name), key),
        None => builder,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bucket_is_in_the_url_once() {
        for (endpoint, is_virtual_hosted, region, url) in [
            (None, false, "eu-west-3", "https://s3.eu-west-3.amazonaws.com/lake"),
            (None, true, "cn-north-1", "https://lake.s3.cn-north-1.amazonaws.com.cn"),
            (Some("http://store.test:9000/"), false, "", "http://store.test:9000/lake"),
            (Some("http://store.test:9000"), true, "", "http://lake.store.test:9000"),
            (Some("https://lake.store.test"), true, "", "https://lake.store.test"),
            (Some("http://127.0.0.1:9000"), true, "", "http://127.0.0.1:9000/lake"),
            (Some("store.test"), false, "", "https://store.test/lake"),
        ] {
            let (bucket, endpoint) = ("lake".to_owned(), endpoint.map(str::to_owned));
            assert_eq!(
                BucketUrl { bucket, endpoint, is_virtual_hosted, stem: None }.url(region),
                url
            );
        }
    }
}
