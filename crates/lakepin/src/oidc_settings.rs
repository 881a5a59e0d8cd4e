//! The flags for OpenID Connect.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use lakepin_lake::{Readers, TableName};

use crate::exit::{CodedFailure, usage};
use crate::policy::PolicyFile;

/// It has no `Debug`, since it holds a secret.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct OidcSettings {
    /// Accept the tokens of this OpenID Connect provider, beside --token
    #[arg(long, value_name = "URL")]
    pub oidc_issuer: Option<String>,
    /// The audiences for which such a token may have been issued, beside --oidc-client-id
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    pub oidc_audience: Vec<String>,
    /// The provider's client with which the web page signs people in
    #[arg(long, value_name = "ID")]
    pub oidc_client_id: Option<String>,
    /// That client's secret, if the provider asks for one
    #[arg(long, value_name = "SECRET")]
    pub oidc_client_secret: Option<String>,
    /// The scopes that the web page asks for
    #[arg(long, value_name = "SCOPES", default_value = "openid email profile")]
    pub oidc_scope: String,
    /// A TOML file that says who may search which tables. Changes apply within seconds
    #[arg(long, value_name = "FILE")]
    pub access_policy: Option<PathBuf>,
    #[arg(skip)]
    followed: OnceLock<Arc<PolicyFile>>,
}

impl OidcSettings {
    /// The issuer and the policy's file, or none if OIDC is off. Half of the settings is an error,
    /// since a node would then be more open than its operator thinks.
    pub fn checked(&self) -> Result<Option<(&str, &Path)>, CodedFailure> {
        let has_audience = self.audiences().next().is_some();
        match (&self.oidc_issuer, &self.access_policy) {
            (Some(issuer), Some(policy)) if has_audience => Ok(Some((issuer, policy))),
            (None, None) if !has_audience => Ok(None),
            _ => Err(usage(
                "OIDC needs --oidc-issuer, --access-policy, and --oidc-audience or --oidc-client-id",
            )),
        }
    }

    /// The policy in `file`, which one process follows once.
    pub fn policy(&self, file: &Path) -> anyhow::Result<Arc<PolicyFile>> {
        if let Some(followed) = self.followed.get() {
            return Ok(followed.clone());
        }
        let followed = PolicyFile::follow(file)?;
        Ok(self.followed.get_or_init(|| followed).clone())
    }

    /// Which tables the policy gives the same readers, if there is one. To an indexer or a command
    /// that cannot read it, none have.
    pub fn readers(&self) -> Option<Readers> {
        Some(match self.policy(self.access_policy.as_ref()?) {
            Ok(policy) => policy,
            Err(_) => Arc::new(|_: &TableName, _: &TableName| false),
        })
    }

    pub fn audiences(&self) -> impl Iterator<Item = &str> {
        let all = self.oidc_audience.iter().chain(&self.oidc_client_id);
        all.map(|audience| audience.trim()).filter(|audience| !audience.is_empty())
    }
}
