//! Who we are to AWS and where its services are, from Iceberg's properties and from AWS's own chain
//! of variables, profiles, web identities, container endpoints and instance profiles.

use std::time::SystemTime;

use aws_config::environment::EnvironmentVariableRegionProvider;
use aws_config::meta::region::RegionProviderChain;
use aws_config::profile::{ProfileFileCredentialsProvider, ProfileFileRegionProvider};
use aws_config::provider_config::ProviderConfig;
use aws_config::sts::AssumeRoleProvider;
use aws_config::{BehaviorVersion, Region, SdkConfig};
use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use aws_sigv4::http_request::{
    self, PayloadChecksumKind, SignableBody, SignableRequest, SigningSettings,
};
use aws_sigv4::sign::v4::SigningParams;
use aws_smithy_http_client::tls::Provider;
use aws_smithy_http_client::tls::rustls_provider::CryptoMode;
use aws_types::service_config::ServiceConfigKey;
use object_store::aws::AwsCredential;
use reqwest::header::{AUTHORIZATION, HeaderValue};

use crate::error::with_causes;
use crate::renewing::{Lease, Renewing};
use crate::{Error, Properties, Result};

const DEFAULT_REGION: &str = "us-east-1";
const KEPT_SESSIONS: usize = 64;

/// The settings for one AWS service.
#[derive(Clone)]
pub struct Aws {
    sdk: SdkConfig,
    credentials: Renewing<AwsCredential>,
    /// Whether anything named the region.
    has_region: bool,
}

#[derive(Clone)]
struct AssumedRole {
    arn: String,
    external_id: Option<String>,
    session_name: String,
}

impl Aws {
    /// Reads the properties that start with `service` or with `client`, then the variables and the
    /// files in `~/.aws`. It contacts no server.
    pub fn new(settings: &Properties, service: &str) -> Result<Self> {
        let setting = |name: &str| {
            let own = settings.get(&format!("{service}.{name}"));
            own.or_else(|| settings.get(&format!("client.{name}"))).cloned()
        };
        let role =
            setting("role-arn").or_else(|| setting("assume-role.arn")).map(|arn| AssumedRole {
                arn,
                external_id: setting("assume-role.external-id"),
                session_name: setting("role-session-name")
                    .or_else(|| setting("assume-role.session-name"))
                    .unwrap_or_else(|| "lakepin".to_owned()),
            });
        let keys = keys(settings, service)?;
        let load = load(setting("region"), setting("profile-name"), keys);
        // Loading waits only for two local files. Tokio's budget must not suspend it on this thread.
        let (sdk, has_region) = futures::executor::block_on(tokio::task::unconstrained(load));
        let signing_in = sdk.clone();
        let credentials = Renewing::new(None, move || sign_in(signing_in.clone(), role.clone()));
        Ok(Self { sdk, credentials, has_region })
    }

    /// The region, or the default one if none is named.
    pub fn region(&self) -> &str {
        self.sdk.region().map_or(DEFAULT_REGION, Region::as_ref)
    }

    /// The region, for a `service` that cannot tell us of a wrong one as S3 does.
    pub fn named_region(&self, service: &str) -> Result<&str> {
        let unset = || Error::Config(format!("set AWS_REGION to the region of {service}"));
        self.has_region.then(|| self.region()).ok_or_else(unset)
    }

    /// Signs requests to `service` in `region` with these credentials.
    pub fn signer(&self, service: &str, region: &str) -> RequestSigner {
        let (service, region) = (service.to_owned(), region.to_owned());
        RequestSigner { credentials: self.credentials(), service, region }
    }

    /// The endpoint that a variable or the profile gives the service with this SDK id.
    pub fn endpoint(&self, service_id: &str) -> Option<String> {
        let key = ServiceConfigKey::builder().service_id(service_id);
        let key = key.env("AWS_ENDPOINT_URL").profile("endpoint_url").build().ok()?;
        let own = self.sdk.service_config().and_then(|config| config.load_config(key));
        own.or_else(|| self.sdk.endpoint_url().map(str::to_owned)).filter(|url| !url.is_empty())
    }

    /// The credentials, with the role assumed if there is one.
    pub(crate) fn credentials(&self) -> Renewing<AwsCredential> {
        self.credentials.clone()
    }
}

/// Signs requests with AWS Signature Version 4.
pub struct RequestSigner {
    credentials: Renewing<AwsCredential>,
    service: String,
    region: String,
}

impl RequestSigner {
    /// A bearer token in the request moves to `Original-Authorization`, as Iceberg's clients have it.
    pub async fn sign(&self, request: &mut reqwest::Request) -> Result<()> {
        let keys = self.credentials.get().await?;
        if let Some(token) = request.headers_mut().remove(AUTHORIZATION) {
            request.headers_mut().insert("original-authorization", token);
        }
        // Servers differ on whether a `+` is a space, and must read a query as we signed it.
        let query = request.url().query().map(|query| query.replace('+', "%20"));
        request.url_mut().set_query(query.as_deref());
        let unsigned = |cause| Error::Config(format!("cannot sign a request: {cause}"));
        self.add_signature(request, &keys).map_err(unsigned)
    }

    fn add_signature(
        &self,
        request: &mut reqwest::Request,
        keys: &AwsCredential,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let identity =
            Credentials::new(&keys.key_id, &keys.secret_key, keys.token.clone(), None, "lakepin")
                .into();
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let parameters = SigningParams::builder()
            .identity(&identity)
            .name(&self.service)
            .region(&self.region)
            .time(SystemTime::now())
            .settings(settings)
            .build()?;
        let body = request.body().and_then(reqwest::Body::as_bytes).unwrap_or_default();
        let headers = request.headers().iter();
        let signable = SignableRequest::new(
            request.method().as_str(),
            request.url().as_str(),
            headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?))),
            SignableBody::Bytes(body),
        )?;
        let (additions, _) = http_request::sign(signable, &parameters.into())?.into_parts();
        for header in additions.into_parts().0 {
            let mut value = HeaderValue::from_str(header.value())?;
            value.set_sensitive(true);
            request.headers_mut().insert(header.name(), value);
        }
        Ok(())
    }
}

/// S3's settings and credentials, shared by all tables that have the same properties. Otherwise a
/// catalog of a thousand tables would sign in a thousand times.
pub(crate) struct Sessions(quick_cache::sync::Cache<Properties, Aws>);

impl Default for Sessions {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(KEPT_SESSIONS))
    }
}

impl Sessions {
    pub fn for_s3(&self, settings: &Properties) -> Result<Aws> {
        self.0.get_or_insert_with(settings, || Aws::new(settings, "s3"))
    }
}

/// The domain of the services in `region`.
pub fn domain(region: &str) -> &'static str {
    if region.starts_with("cn-") { "amazonaws.com.cn" } else { "amazonaws.com" }
}

/// The keys among the properties that start with `service`, or else with `client`. The parts of one
/// set never join those of another.
pub(crate) fn keys(settings: &Properties, service: &str) -> Result<Option<Lease<AwsCredential>>> {
    for start in [service, "client"] {
        let part = |name| settings.get(&format!("{start}.{name}")).map(|text| text.trim());
        let (key_id, secret_key) = match (part("access-key-id"), part("secret-access-key")) {
            (Some(id), Some(secret)) => (id.to_owned(), secret.to_owned()),
            (None, None) => continue,
            _ => {
                let both = format!("{start}.access-key-id and {start}.secret-access-key");
                return Err(Error::Config(format!("{both} must be set together")));
            }
        };
        let token = part("session-token").filter(|token| !token.is_empty()).map(str::to_owned);
        if token.iter().chain([&key_id]).flat_map(|text| text.chars()).any(char::is_control) {
            return Err(Error::Config(format!("the keys in {start}.* hold a control character")));
        }
        let keys = AwsCredential { key_id, secret_key, token };
        return Ok(Some(Lease::until_ms(keys, part("session-token-expires-at-ms"))));
    }
    Ok(None)
}

/// The settings, and whether they name a region. Unlike the SDK, this does not ask the instance for
/// its region, which off EC2 would delay every start.
async fn load(
    region: Option<String>,
    profile: Option<String>,
    keys: Option<Lease<AwsCredential>>,
) -> (SdkConfig, bool) {
    let tls = Provider::Rustls(CryptoMode::Ring);
    let http =
        aws_smithy_http_client::Builder::new().build_with_connector_fn(move |settings, parts| {
            let mut builder = aws_smithy_http_client::Connector::builder();
            builder.set_connector_settings(settings.cloned());
            builder.set_sleep_impl(parts.and_then(|parts| parts.sleep_impl()));
            let builder =
                builder.proxy_config(aws_smithy_http_client::proxy::ProxyConfig::from_env());
            builder.tls_provider(tls.clone()).build()
        });
    let providers = ProviderConfig::without_region().with_http_client(http.clone());
    let mut in_profile = ProfileFileRegionProvider::builder().configure(&providers);
    let mut loader = aws_config::defaults(BehaviorVersion::latest()).http_client(http);
    if let Some(name) = &profile {
        (in_profile, loader) = (in_profile.profile_name(name), loader.profile_name(name));
    }
    let named = RegionProviderChain::first_try(region.map(Region::new))
        .or_else(EnvironmentVariableRegionProvider::new())
        .or_else(in_profile.build())
        .region()
        .await;
    let region = named.clone().unwrap_or(Region::from_static(DEFAULT_REGION));
    if let Some(Lease { value: AwsCredential { key_id, secret_key, token }, .. }) = keys {
        let keys = Credentials::new(key_id, secret_key, token, None, "properties");
        loader = loader.credentials_provider(keys);
    } else if let Some(name) = profile {
        // A profile that a property names goes before keys in variables.
        let providers = providers.with_region(Some(region.clone()));
        let only = ProfileFileCredentialsProvider::builder().configure(&providers);
        loader = loader.credentials_provider(only.profile_name(name).build());
    }
    (loader.region(region).load().await, named.is_some())
}

async fn sign_in(sdk: SdkConfig, role: Option<AssumedRole>) -> Result<Lease<AwsCredential>> {
    let provider = match role {
        None => sdk.credentials_provider().expect("loading sets a provider"),
        Some(AssumedRole { arn, external_id, session_name }) => {
            let mut role = AssumeRoleProvider::builder(arn).session_name(session_name);
            if let Some(id) = external_id {
                role = role.external_id(id);
            }
            SharedCredentialsProvider::new(role.configure(&sdk).build().await)
        }
    };
    let keys = provider.provide_credentials().await.map_err(|cause| match cause {
        CredentialsError::CredentialsNotLoaded(_) => Error::Config(
            "no AWS credentials: set AWS_PROFILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
             or give this machine a role"
                .to_owned(),
        ),
        cause => Error::Store(format!("cannot get AWS credentials: {}", with_causes(&cause))),
    })?;
    let value = AwsCredential {
        key_id: keys.access_key_id().to_owned(),
        secret_key: keys.secret_access_key().to_owned(),
        token: keys.session_token().map(str::to_owned),
    };
    Ok(Lease { value, expires_at: keys.expiry() })
}
