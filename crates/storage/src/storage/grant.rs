//! Credentials that a catalog hands out for one table.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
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

/// The credentials for one prefix. Each load of the table brings newer ones.
pub(super) struct Grant {
    pub prefix: String,
    latest: Mutex<Latest>,
    renew: Renew,
}

struct Latest {
    settings: Properties,
    received_at: Instant,
    /// Each hands them to a client, and tells whether that is still in use.
    clients: Vec<Box<Inlet>>,
}

type Inlet = dyn Fn(&Properties) -> bool + Send;

impl Grant {
    pub fn new(prefix: &str, settings: &Properties, renew: &Renew) -> Self {
        let (settings, received_at) = (settings.clone(), Instant::now());
        let latest = Mutex::new(Latest { settings, received_at, clients: Vec::new() });
        Self { prefix: prefix.to_owned(), latest, renew: renew.clone() }
    }

    pub fn settings(&self) -> Properties {
        self.latest.lock().settings.clone()
    }

    /// Has its clients go on with the credentials that the catalog has just vended.
    pub fn refresh(&self, settings: &Properties) {
        let mut latest = self.latest.lock();
        latest.clients.retain(|hand_over| hand_over(settings));
        (latest.settings, latest.received_at) = (settings.clone(), Instant::now());
    }

    /// Whether it stands for `other`, if it takes that one's temporary credentials.
    pub fn is_like(&self, other: &Self) -> bool {
        self.prefix == other.prefix
            && lasting_keys(&self.settings()) == lasting_keys(&other.settings())
    }

    /// Whether the catalog said which locations these credentials are for.
    pub fn is_scoped(&self) -> bool {
        self.prefix.contains("://")
    }

    /// Whether its prefix is a folder that holds `location`, which it covers. `t` also covers `t_index`.
    pub fn is_expressly_for(&self, location: &str) -> bool {
        let rest = key(location).strip_prefix(key(&self.prefix).trim_end_matches('/'));
        self.is_scoped()
            && (key(&self.prefix).is_empty()
                || rest.is_some_and(|it| it.is_empty() || it.starts_with('/')))
    }

    /// Whether this is for `location`, whichever of a service's schemes each is spelled with.
    pub fn covers(&self, location: &str) -> bool {
        self.prefix.is_empty()
            || (Service::of(&self.prefix) == Service::of(location)
                && key(location).starts_with(key(&self.prefix)))
    }

    /// The credentials that `read` finds in this grant, and from then on in its renewals.
    pub fn credentials<C: Send + Sync + 'static>(
        &self,
        read: impl Fn(&Properties) -> Result<Option<Lease<C>>> + Clone + Send + Sync + 'static,
    ) -> Result<Option<Renewing<C>>> {
        let mut latest = self.latest.lock();
        let Some(first) = read(&latest.settings)? else { return Ok(None) };
        let is_fresh = first.expires_at.is_some() || latest.received_at.elapsed() < LONGEST_LIFE;
        let (prefix, renew, read_vended) = (self.prefix.clone(), self.renew.clone(), read.clone());
        let credentials = Renewing::new(is_fresh.then_some(first), move || {
            let (prefix, grants, read) = (prefix.clone(), renew(), read.clone());
            async move {
                let grant = grants.await?.into_iter().find(|(found, _)| *found == prefix);
                read(&grant.unwrap_or_default().1)?
                    .ok_or_else(|| Error::Catalog("it no longer vends credentials".to_owned()))
            }
        });
        let inlet = credentials.inlet();
        latest.clients.push(Box::new(move |vended| inlet(read_vended(vended).ok().flatten())));
        Ok(Some(credentials))
    }
}

fn key(spelled: &str) -> &str {
    spelled.split_once("://").map_or("", |(_, key)| key)
}
