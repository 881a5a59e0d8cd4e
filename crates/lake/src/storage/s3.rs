//! An S3 client from Iceberg's properties and the standard `AWS_*` variables.

use std::sync::Arc;
use std::time::Duration;

use hyper::Uri;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::{BackoffConfig, ObjectStore, RetryConfig, StaticCredentialProvider};

use super::Properties;
use super::direct::{Direct, Signer};
use super::http::Transport;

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

/// Variables that give the process credentials of its own.
const CREDENTIAL_VARIABLES: [&str; 4] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
];

/// Whether a property says how to reach S3.
pub(super) fn is_setting(key: &str) -> bool {
    key.starts_with("s3.") || key.starts_with("client.")
}

fn setting<'a>(properties: &'a Properties, name: &str) -> Option<&'a String> {
    properties.get(&format!("s3.{name}")).or_else(|| properties.get(&format!("client.{name}")))
}

/// Whether a property is part of a set of keys.
pub(crate) fn is_credential(key: &str) -> bool {
    ["access-key-id", "secret-access-key", "session-token"].iter().any(|name| key.contains(name))
}

/// Whether a property asks for server-side encryption.
pub(crate) fn is_encryption(key: &str) -> bool {
    key.starts_with("s3.sse") || key == "s3.server-side-encryption"
}

/// The keys in `properties`. They come as a whole: a token never joins keys from elsewhere.
pub(super) fn keys(properties: &Properties) -> Option<AwsCredential> {
    Some(AwsCredential {
        key_id: setting(properties, "access-key-id")?.clone(),
        secret_key: setting(properties, "secret-access-key")?.clone(),
        token: setting(properties, "session-token").cloned(),
    })
}

pub(super) fn has_own_credentials(properties: &Properties) -> bool {
    keys(properties).is_some()
        || CREDENTIAL_VARIABLES.iter().any(|name| std::env::var_os(name).is_some())
}

/// A client for `bucket`. `vended` credentials go before `properties`, and those before variables.
pub(super) fn connect(
    bucket: &str,
    properties: &Properties,
    vended: Option<AwsCredentialProvider>,
    transport: Transport,
) -> Result<Arc<dyn ObjectStore>, String> {
    let is_true = |value: &String| value.eq_ignore_ascii_case("true");
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_retry(RETRIES)
        .with_http_connector(transport.clone());
    if let Some(endpoint) = properties.get("s3.endpoint") {
        builder = builder.with_endpoint(endpoint).with_config(Key::S3Endpoint, endpoint);
    }
    builder = with_encryption(builder, properties)?;
    if let Some(region) = setting(properties, "region") {
        builder = builder.with_region(region);
    }
    if let Some(credentials) = vended {
        builder = builder.with_credentials(credentials);
    } else if let Some(keys) = keys(properties) {
        builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(keys)));
    } else if properties.get("s3.anonymous").is_some_and(is_true) {
        builder = builder.with_skip_signature(true);
    } else if !has_own_credentials(properties)
        && std::env::var("AWS_EC2_METADATA_DISABLED").is_ok_and(|value| is_true(&value))
    {
        // `object_store` does not know this variable, and would ask the instance all the same.
        return Err("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".to_owned());
    }
    let plain = plain_bucket(&builder, bucket);
    let client = builder.build().map_err(|error| error.to_string())?;
    let Some((connections, (url, region))) =
        plain.and_then(|plain| Some((transport.direct(&plain.0)?, plain)))
    else {
        return Ok(Arc::new(client));
    };
    Ok(Arc::new(Direct { client, signer: Signer::new(url, region), connections }))
}

/// The URL and region of a bucket whose reads take a signature and nothing else.
fn plain_bucket(builder: &AmazonS3Builder, bucket: &str) -> Option<(Uri, String)> {
    let value = |name: &str| builder.get_config_value(&name.parse().ok()?);
    let is_set = |name| value(name).is_some_and(|value| !value.eq_ignore_ascii_case("false"));
    let extras = ["skip_signature", "s3_express", "request_payer", "sse_customer_key_base64"];
    if extras.into_iter().any(is_set) {
        return None;
    }
    let region = value("region").unwrap_or_else(|| "us-east-1".to_owned());
    let endpoint = builder.get_config_value(&Key::S3Endpoint).or_else(|| value("endpoint"));
    let url = match (endpoint, is_set("virtual_hosted_style_request")) {
        (Some(endpoint), true) => endpoint,
        (Some(endpoint), false) => format!("{}/{bucket}", endpoint.trim_end_matches('/')),
        (None, true) => format!("https://{bucket}.s3.{region}.amazonaws.com"),
        (None, false) => format!("https://s3.{region}.amazonaws.com/{bucket}"),
    };
    Some((url.parse().ok()?, region))
}

/// Server-side encryption, by Java's names or PyIceberg's. Without either, the bucket's default holds.
fn with_encryption(
    builder: AmazonS3Builder,
    properties: &Properties,
) -> Result<AmazonS3Builder, String> {
    let either = |java, python| properties.get(java).or_else(|| properties.get(python));
    let Some(kind) = either("s3.sse.type", "s3.server-side-encryption") else { return Ok(builder) };
    let (kind, key_name) = match &*kind.to_ascii_lowercase() {
        "none" => return Ok(builder),
        "s3" | "aes256" => ("AES256", None),
        "kms" | "aws:kms" => ("aws:kms", Some("sse_kms_key_id")),
        "dsse-kms" | "aws:kms:dsse" => ("aws:kms:dsse", Some("sse_kms_key_id")),
        "custom" => ("sse-c", Some("sse_customer_key_base64")),
        _ => return Err(format!("s3.sse.type is none, s3, kms, dsse-kms or custom, not {kind:?}")),
    };
    // `object_store` gives these settings only by name.
    let named = |name: &str| name.parse::<Key>().expect("the crate documents this name");
    let builder = builder.with_config(named("server_side_encryption"), kind);
    Ok(match key_name.zip(either("s3.sse.key", "s3.sse-kms-key-id")) {
        Some((name, key)) => builder.with_config(named(name), key),
        None => builder,
    })
}
