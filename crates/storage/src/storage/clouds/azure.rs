//! Azure Blob Storage and Data Lake Storage, through the Blob API.

use std::sync::Arc;

use object_store::azure::{AzureAccessKey, AzureConfigKey as Key};
use object_store::azure::{AzureCredential, MicrosoftAzureBuilder};
use object_store::{ObjectStore, StaticCredentialProvider};
use percent_encoding::percent_decode_str;

use super::azure_deletes::SingleDeletes;
use super::{BucketSettings, Cloud, Provider, RETRIES, bad_settings, plain_endpoint};
use crate::renewing::{Lease, Renewing};
use crate::settings::{first, overlay};
use crate::storage::location::Bucket;
use crate::{Error, Properties, Result};

const PUBLIC_DOMAIN: &str = "core.windows.net";
const ACCOUNT_NAMES: [&str; 2] = ["adls.account-name", "adls.auth.shared-key.account.name"];
/// The parts of a connection string, and the properties that mean the same.
const CONNECTION_STRING: [(&str, &str); 4] = [
    ("AccountName", "adls.account-name"),
    ("AccountKey", "adls.account-key"),
    ("SharedAccessSignature", "adls.sas-token"),
    ("BlobEndpoint", "adls.endpoint"),
];
const SERVICE_PRINCIPAL: [(&str, Key); 3] = [
    ("adls.tenant-id", Key::AuthorityId),
    ("adls.client-id", Key::ClientId),
    ("adls.client-secret", Key::ClientSecret),
];

pub(super) struct Azure {
    builder: MicrosoftAzureBuilder,
    account: String,
    endpoint: String,
    /// Why the process's own credentials must not be sent to this account.
    mismatch: Option<Error>,
}

impl Cloud for Azure {
    type Credential = AzureCredential;

    fn new(target: &BucketSettings) -> Result<Self> {
        let settings = with_connection_string(target.settings);
        let variables = MicrosoftAzureBuilder::from_env();
        let ours = first(&settings, &ACCOUNT_NAMES).map(str::to_owned);
        let ours = ours.or_else(|| variables.get_config_value(&Key::AccountName));
        let named =
            target.bucket.account.clone().or(ours.clone().map(|ours| (ours, PUBLIC_DOMAIN)));
        let (account, domain) = named.ok_or_else(|| {
            Error::Config("the location names no Azure account: set adls.account-name".into())
        })?;
        let mismatch = ours.filter(|ours| *ours != account).map(|ours| {
            Error::Config(format!("the settings are for the Azure account {ours}, not {account}"))
        });
        // A connection string or a variable gives the endpoint of its own account, and of no other.
        let of_ours = settings.get("adls.endpoint").cloned();
        let of_ours = of_ours.or_else(|| variables.get_config_value(&Key::Endpoint));
        let endpoint = endpoint(target.settings, &account, domain)
            .or(of_ours.filter(|_| mismatch.is_none()))
            .unwrap_or_else(|| format!("https://{account}.blob.{domain}"));
        let endpoint = plain_endpoint(endpoint.trim_end_matches('/'))?;

        let mut builder = variables;
        if let Some(Lease { value, .. }) = Self::vended(&settings, target.bucket)? {
            builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(value)));
        } else if settings.contains_key("adls.client-secret") {
            builder = service_principal(&settings, builder.get_config_value(&Key::AuthorityHost))?;
        }
        let builder = builder
            .with_account(&account)
            .with_container_name(&target.bucket.name)
            .with_endpoint(endpoint.clone())
            .with_retry(RETRIES)
            .with_http_connector(target.transport.clone());
        Ok(Self { builder, account, endpoint, mismatch })
    }

    fn vended(grant: &Properties, bucket: &Bucket) -> Result<Option<Lease<AzureCredential>>> {
        let for_account = |name| of_account(grant, name, bucket).or(first(grant, &[name]));
        let key = first(grant, &["adls.account-key", "adls.auth.shared-key.account.key"]);
        let credential = if let Some(signature) = for_account("adls.sas-token") {
            AzureCredential::SASToken(query_pairs(signature))
        } else if let Some(key) = key {
            AzureCredential::AccessKey(
                AzureAccessKey::try_new(key)
                    .map_err(|_| Error::Config("the Azure account key is not base64".into()))?,
            )
        } else if let Some(token) = grant.get("adls.token") {
            AzureCredential::BearerToken(token.trim().to_owned())
        } else {
            return Ok(None);
        };
        Ok(Some(Lease::until_ms(credential, for_account("adls.sas-token-expires-at-ms"))))
    }

    fn own_credentials(&self) -> Result<Provider<AzureCredential>> {
        if let Some(mismatch) = self.mismatch.clone() {
            let refuse = move || std::future::ready(Err(mismatch.clone()));
            return Ok(Arc::new(Renewing::new(None, refuse)));
        }
        Ok(self.builder.clone().build().map_err(bad_settings)?.credentials().clone())
    }

    fn client(
        self,
        target: &BucketSettings,
        vended: Option<Provider<AzureCredential>>,
    ) -> Result<Arc<dyn ObjectStore>> {
        let credentials = vended.map_or_else(|| self.own_credentials(), Ok)?;
        let client = self.builder.with_credentials(credentials).build().map_err(bad_settings)?;
        Ok(Arc::new(SingleDeletes {
            client: Arc::new(client),
            transport: target.transport.clone(),
            account: self.account.into(),
            container_url: format!("{}/{}", self.endpoint, target.bucket.name).into(),
        }))
    }
}

/// The settings, on top of what their connection string or the standard variable's says.
fn with_connection_string(settings: &Properties) -> Properties {
    let given = settings.get("adls.connection-string").cloned();
    let text = given.or_else(|| std::env::var("AZURE_STORAGE_CONNECTION_STRING").ok());
    let mut all = Properties::new();
    for (name, value) in
        text.iter().flat_map(|text| text.split(';')).filter_map(|p| p.split_once('='))
    {
        let known =
            CONNECTION_STRING.iter().find(|(part, _)| part.eq_ignore_ascii_case(name.trim()));
        all.extend(known.map(|(_, key)| ((*key).to_owned(), value.trim().to_owned())));
    }
    overlay(&mut all, settings.clone());
    all
}

/// The URL of the account's Blob service, by Java's name for it or PyIceberg's.
fn endpoint(settings: &Properties, account: &str, domain: &str) -> Option<String> {
    let java = format!("adls.connection-string.{account}.dfs.{domain}");
    if let Some(url) = first(settings, &["adls.endpoint", &java]) {
        return Some(url.replace(".dfs.", ".blob."));
    }
    let scheme = first(settings, &["adls.blob-storage-scheme"]).unwrap_or("https");
    Some(match first(settings, &["adls.blob-storage-authority"]) {
        Some(suffix) if suffix.starts_with('.') => format!("{scheme}://{account}{suffix}"),
        Some(host) => format!("{scheme}://{host}/{account}"),
        None => format!("{scheme}://{}", settings.get("adls.account-host")?),
    })
}

/// The setting `NAME.ACCOUNT`, or `NAME.` and the account's host, as catalogs vend them.
fn of_account<'a>(settings: &'a Properties, name: &str, bucket: &Bucket) -> Option<&'a str> {
    let (account, domain) = bucket.account.as_ref()?;
    let hosts = [format!(".dfs.{domain}"), format!(".blob.{domain}"), String::new()];
    hosts.iter().find_map(|host| first(settings, &[&format!("{name}.{account}{host}")]))
}

/// Unlike in a form, a `+` stands for itself.
fn query_pairs(signature: &str) -> Vec<(String, String)> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let pairs = signature.trim().trim_start_matches('?').split('&');
    pairs.filter_map(|pair| pair.split_once('=')).map(|(k, v)| (decoded(k), decoded(v))).collect()
}

/// It starts afresh, so that no part of the identity comes from a variable.
fn service_principal(
    settings: &Properties,
    authority_host: Option<String>,
) -> Result<MicrosoftAzureBuilder> {
    let mut builder = MicrosoftAzureBuilder::new();
    for (name, key) in SERVICE_PRINCIPAL {
        let missing = || Error::Config(format!("adls.client-secret needs {name}"));
        builder = builder.with_config(key, settings.get(name).ok_or_else(missing)?);
    }
    let authority_host = settings.get("adls.authority-host").cloned().or(authority_host);
    let authority_host = authority_host.as_deref().map(plain_endpoint).transpose()?;
    Ok(authority_host.into_iter().fold(builder, MicrosoftAzureBuilder::with_authority_host))
}
