//! Credentials that a catalog hands out for one table.

use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::time::Instant;

use super::Properties;
use super::location::Service;
use crate::renewing::{LONGEST_LIFE, Lease, Renewing};
use crate::settings::lasting_keys;
use crate::{Error, Result};

/// Sets of credentials, each with the prefix of the locations that it is for. The empty prefix fits
/// all.
pub type Grants = Vec<(String, Properties)>;

/// Asks the catalog for new grants.
pub type Renew = Arc<dyn Fn() -> BoxFuture<'static, Result<Grants>> + Send + Sync>;

/// The credentials for one prefix.
#[derive(Clone)]
pub(super) struct Grant {
    pub prefix: String,
    settings: Properties,
    received_at: Instant,
    renew: Renew,
}

impl Grant {
    pub fn new(prefix: &str, settings: &Properties, renew: &Renew) -> Self {
        let (prefix, settings, renew) = (prefix.to_owned(), settings.clone(), renew.clone());
        Self { prefix, settings, received_at: Instant::now(), renew }
    }

    /// Whether it stands for `other`, if it goes on renewing its temporary credentials.
    pub fn is_like(&self, other: &Self) -> bool {
        self.prefix == other.prefix && lasting_keys(&self.settings) == lasting_keys(&other.settings)
    }

    /// Whether the catalog said which locations these credentials are for.
    pub fn is_scoped(&self) -> bool {
        self.prefix.contains("://")
    }

    /// Whether this is for `location`, whichever of a service's schemes each is spelled with.
    pub fn covers(&self, location: &str) -> bool {
        let key = |spelled| str::split_once(spelled, "://").map_or("", |(_, key)| key);
        self.prefix.is_empty()
            || (Service::of(&self.prefix) == Service::of(location)
                && key(location).starts_with(key(&self.prefix)))
    }

    /// The credentials that `read` finds in this grant, and from then on in its renewals.
    pub fn credentials<C: Send + Sync + 'static>(
        &self,
        read: impl Fn(&Properties) -> Result<Option<Lease<C>>> + Clone + Send + Sync + 'static,
    ) -> Result<Option<Renewing<C>>> {
        let Some(first) = read(&self.settings)? else { return Ok(None) };
        let is_fresh = first.expires_at.is_some() || self.received_at.elapsed() < LONGEST_LIFE;
        let (prefix, renew) = (self.prefix.clone(), self.renew.clone());
        Ok(Some(Renewing::new(is_fresh.then_some(first), move || {
            let (prefix, grants, read) = (prefix.clone(), renew(), read.clone());
            async move {
                let grant = grants.await?.into_iter().find(|(found, _)| *found == prefix);
                read(&grant.unwrap_or_default().1)?
                    .ok_or_else(|| Error::Catalog("it no longer vends credentials".to_owned()))
            }
        })))
    }
}
