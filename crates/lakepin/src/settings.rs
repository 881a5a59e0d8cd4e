//! The flags that every command takes, before or after its name.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::ensure;
use clap::ValueEnum;
use lakepin_lake::{Catalog, CatalogConfig};
use reqwest::header::HeaderValue;
use tracing_subscriber::filter::Targets;

use crate::oidc_settings::OidcSettings;

/// It has no `Debug`, since it holds secrets.
#[derive(clap::Args)]
pub struct Settings {
    #[command(flatten)]
    pub catalog: CatalogConfig,
    /// Whether `--index-location` is on the command line. Its variable is only a default for new indexes.
    #[arg(skip)]
    pub names_index_location: bool,

    /// The bearer token that clients send to query nodes
    #[arg(long, value_name = "SECRET")]
    token: Option<String>,
    /// The name by which query nodes count this client's share, unless its token names a person
    #[arg(long, value_name = "NAME", value_parser = parse_client)]
    pub client: Option<HeaderValue>,
    /// The secret with which query nodes prove themselves to each other
    #[arg(long, value_name = "SECRET")]
    cluster_key: Option<String>,
    /// A second cluster key to accept, while the nodes change from one to the next
    #[arg(long, value_name = "SECRET")]
    other_cluster_key: Option<String>,
    #[command(flatten)]
    pub oidc: OidcSettings,
    /// Serve HTTPS with this PEM certificate chain. `search` trusts it
    #[arg(long, value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE")]
    pub tls_key: Option<PathBuf>,

    /// Worker threads [default: one a core]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// What to log, such as `debug` or `warn,lakepin_query=debug`
    #[arg(long, value_name = "LEVELS", default_value = "warn,lakepin=info")]
    pub log: Targets,
    /// How logs are written to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    /// Set variables from this file of NAME=value lines
    #[arg(long, value_name = "FILE")]
    pub env_file: Option<PathBuf>,
    /// Run in this directory
    #[arg(long, value_name = "DIR")]
    pub working_dir: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl Settings {
    pub async fn connect(&self) -> anyhow::Result<Catalog> {
        ensure!(
            !self.catalog.uri.is_empty(),
            crate::exit::usage("name a catalog with --catalog or LAKEPIN_CATALOG")
        );
        let mut catalog = self.catalog.clone();
        // Where tables have different readers, one table's writer must not add another's files.
        catalog.readers = self.oidc.readers();
        if catalog.readers.is_some() {
            catalog.allowed_locations.push("none".to_owned());
        }
        Ok(Catalog::connect(&catalog).await?)
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref().map(str::trim).filter(|token| !token.is_empty())
    }

    /// On loopback the token may stand in for the key, so that posing as a peer is no way round it.
    pub fn cluster_key(&self) -> Option<&str> {
        self.own_cluster_key().or(self.token())
    }

    pub fn other_cluster_key(&self) -> Option<&str> {
        self.other_cluster_key.as_deref().filter(|key| !key.is_empty())
    }

    fn own_cluster_key(&self) -> Option<&str> {
        self.cluster_key.as_deref().filter(|key| !key.is_empty())
    }

    /// Refuses an address that other machines can reach, unless clients and peers must prove themselves.
    pub fn check_exposure(&self, listen: SocketAddr) -> anyhow::Result<()> {
        for (name, secret) in [
            ("TOKEN", &self.token),
            ("CLUSTER_KEY", &self.cluster_key),
            ("OTHER_CLUSTER_KEY", &self.other_cluster_key),
        ] {
            ensure!(
                secret.as_ref().is_none_or(|it| it.is_empty() || !it.trim().is_empty()),
                crate::exit::usage(format!("LAKEPIN_{name} holds only white space"))
            );
        }
        let has_oidc = self.oidc.checked()?.is_some();
        ensure!(
            !has_oidc || self.cluster_key().is_some(),
            crate::exit::usage(
                "set LAKEPIN_CLUSTER_KEY, so that nobody passes the policy by posing as a node"
            )
        );
        let has_secrets = (has_oidc || self.token().is_some()) && self.own_cluster_key().is_some();
        ensure!(
            has_secrets || listen.ip().to_canonical().is_loopback(),
            crate::exit::usage(format!(
                "{listen} is not a loopback address, so set both LAKEPIN_TOKEN and LAKEPIN_CLUSTER_KEY. \
                 --oidc-issuer may take the place of the token"
            ))
        );
        Ok(())
    }

    /// The variables that give another process these settings.
    pub fn variables(&self) -> anyhow::Result<Vec<(String, String)>> {
        let text = |path: &Option<PathBuf>| path.as_ref().map(|path| path.display().to_string());
        let (catalog, oidc) = (&self.catalog, &self.oidc);
        let properties = catalog.properties.iter().map(|(key, value)| format!("{key}={value}"));
        let values = [
            ("catalog", Some(catalog.uri.clone())),
            ("catalog-name", Some(catalog.name.clone())),
            ("catalog-token", catalog.token.clone()),
            ("catalog-credential", catalog.credential.clone()),
            ("catalog-property", properties.reduce(|all, one| all + "," + &one)),
            ("warehouse", catalog.warehouse.clone()),
            ("index-location", catalog.index_location.clone()),
            ("allow-location", Some(catalog.allowed_locations.join(","))),
            ("token", self.token.clone()),
            ("cluster-key", self.cluster_key.clone()),
            ("other-cluster-key", self.other_cluster_key.clone()),
            ("oidc-issuer", oidc.oidc_issuer.clone()),
            ("oidc-audience", Some(oidc.oidc_audience.join(","))),
            ("oidc-client-id", oidc.oidc_client_id.clone()),
            ("oidc-client-secret", oidc.oidc_client_secret.clone()),
            ("oidc-scope", Some(oidc.oidc_scope.clone())),
            ("access-policy", text(&oidc.access_policy)),
            ("tls-cert", text(&self.tls_cert)),
            ("tls-key", text(&self.tls_key)),
            ("threads", self.threads.map(|threads| threads.to_string())),
            ("log", Some(self.log.to_string())),
            (
                "log-format",
                self.log_format.to_possible_value().map(|value| value.get_name().into()),
            ),
            ("working-dir", text(&Some(std::env::current_dir()?))),
        ];
        Ok(values
            .into_iter()
            .filter_map(|(flag, value)| Some((variable_for(flag), value?)))
            .collect())
    }
}

/// In an `--env-file`, it says that the file holds every setting, so that no other counts.
pub const COMPLETE_VARIABLE: &str = "LAKEPIN_SETTINGS_ARE_COMPLETE";

/// The variables of this process that tell it, or a library of its, where to go or who to be.
pub fn setting_variables() -> Vec<(String, String)> {
    const STARTS: [&str; 8] =
        ["LAKEPIN_", "AWS_", "AZURE_", "GOOGLE_", "GCE_", "IDENTITY_", "PG", "SSL_CERT_"];
    let is_setting = |name: &str| {
        STARTS.iter().any(|start| name.starts_with(start))
            || name.to_uppercase().ends_with("_PROXY")
    };
    std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
        .filter(|(name, _)| is_setting(name) && name != crate::process::LIFELINE_VARIABLE)
        .collect()
}

/// Reads `host:port`. Of several addresses it prefers IPv4.
pub fn parse_address(text: &str) -> std::io::Result<SocketAddr> {
    let found = std::net::ToSocketAddrs::to_socket_addrs(text)?;
    found
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| std::io::Error::other("the name has no address"))
}

fn parse_client(name: &str) -> Result<HeaderValue, &'static str> {
    let header =
        HeaderValue::from_bytes(name.trim().as_bytes()).ok().filter(|name| !name.is_empty());
    header.ok_or("a name must not be blank, or hold a control character")
}

/// The variable that stands for `--flag`.
pub fn variable_for(flag: &str) -> String {
    format!("LAKEPIN_{}", flag.to_uppercase().replace('-', "_"))
}
