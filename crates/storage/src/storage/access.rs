//! One set of settings and credentials, with the clients that use it.

use std::collections::HashMap;
use std::sync::Arc;

use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::accepted::TableFolders;
use super::clouds::{BucketSettings, OnMove};
use super::grant::{Grant, Grants, Renew};
use super::http::Transport;
use super::location::{Bucket, Location, Service};
use super::scope::{AllowedFolders, Purpose, Surroundings};
use crate::aws::Sessions;
use crate::error::with_causes;
use crate::{Error, Properties, Result, TableName, settings};

#[derive(Clone, Default)]
pub(super) struct StoreAccess {
    settings: Arc<Properties>,
    /// Longest prefix first.
    grants: Arc<[Grant]>,
    /// None for a storage that is no table's.
    pub scope: Option<Arc<AllowedFolders>>,
    /// Until when the scope is taken to know of every other table.
    pub assured_until: Option<Instant>,
    /// The table's name and the other tables, with which another scope is made.
    pub among: Option<(TableName, Arc<Surroundings>)>,
    transport: Arc<Mutex<Option<Transport>>>,
    aws: Arc<Sessions>,
    clients: Arc<Mutex<HashMap<Bucket, Clients>>>,
}

/// The clients of one bucket.
#[derive(Default)]
struct Clients {
    by_use: HashMap<Use, Arc<dyn ObjectStore>>,
    /// The region that S3 has said the bucket is in.
    region: Option<String>,
    /// A store that stands in for the bucket.
    given: Option<Arc<dyn ObjectStore>>,
}

/// What sets one client of a bucket apart from another.
#[derive(PartialEq, Eq, Hash)]
struct Use {
    /// The position in `grants` of the first that covers the location, and whether it is expressly for that.
    grant: Option<(usize, bool)>,
    prefers_own_credentials: bool,
    stem: Option<String>,
}

impl StoreAccess {
    pub fn with_bucket(name: &str, store: Arc<dyn ObjectStore>) -> Self {
        let bucket = Bucket { service: Service::S3, name: name.to_owned(), account: None };
        let clients = [(bucket, Clients { given: Some(store), ..Clients::default() })];
        Self { clients: Arc::new(Mutex::new(clients.into())), ..Self::default() }
    }

    pub fn with_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        let layer = properties.into_iter().filter(|(key, _)| settings::is_setting(key));
        let mut merged = Properties::clone(&self.settings);
        settings::overlay(&mut merged, layer.map(|(k, v)| (k.clone(), v.clone())).collect());
        if merged == *self.settings {
            return self.clone();
        }
        Self { settings: Arc::new(merged), clients: Arc::default(), ..self.clone() }
    }

    /// This, with those of a table's own `properties` that are followed. Its writers may ask for
    /// encryption only where the operator and the catalog have not.
    pub fn with_table_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        let is_encrypted = self.settings.keys().any(|key| settings::is_encryption(key));
        self.with_properties(properties.into_iter().filter(|(key, _)| {
            settings::is_for_tables(key) && !(is_encrypted && settings::is_encryption(key))
        }))
    }

    pub fn with_grants(&self, grants: &Grants, renew: &Renew) -> Self {
        let mut grants: Vec<_> =
            grants.iter().map(|(prefix, grant)| Grant::new(prefix, grant, renew)).collect();
        grants.sort_by_key(|grant| std::cmp::Reverse(grant.prefix.len()));
        Self { grants: grants.into(), clients: Arc::default(), ..self.clone() }
    }

    pub fn confined(self, scope: Arc<AllowedFolders>) -> Self {
        Self { scope: Some(scope), ..self }
    }

    /// Gives its scope other accepted folders.
    pub fn accept(&mut self, accepted: Option<TableFolders>) {
        let (Some(old), Some((name, surroundings))) = (&self.scope, &self.among) else { return };
        let (new, assured_until) = surroundings.scope(old.folders.accepting(accepted), name);
        (self.scope, self.assured_until) = (Some(Arc::new(new)), assured_until);
    }

    /// The locations that the catalog vends credentials for.
    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        self.grants.iter().map(|grant| &*grant.prefix)
    }

    /// Takes the temporary credentials of `grants`, which are for the same prefixes.
    pub fn refresh(&self, grants: &Grants) {
        for grant in &*self.grants {
            let vended = grants.iter().find(|(prefix, _)| *prefix == grant.prefix);
            vended.inspect(|(_, settings)| grant.refresh(settings));
        }
    }

    /// The same with those that a `newer` access has, unless it shares them.
    pub fn refresh_from(&self, newer: &Self) {
        if !Arc::ptr_eq(&self.grants, &newer.grants) {
            self.refresh(
                &newer.grants.iter().map(|it| (it.prefix.clone(), it.settings())).collect(),
            );
        }
    }

    /// Temporary vended credentials do not count, since they renew themselves.
    pub fn has_the_settings_of(&self, other: &Self) -> bool {
        (&self.settings, &self.scope) == (&other.settings, &other.scope)
            && self.grants.len() == other.grants.len()
            && self.grants.iter().zip(&*other.grants).all(|(ours, theirs)| ours.is_like(theirs))
    }

    /// Where `spelled` points, if that may be reached.
    pub fn locate(&self, spelled: &str, purpose: Purpose) -> Result<Location> {
        let location = Location::parse(spelled)?;
        self.scope.iter().try_for_each(|scope| scope.check(&location, spelled, purpose))?;
        Ok(location)
    }

    /// The client for the location `spelled`, which lies in `bucket` under `stem`.
    pub fn client(
        &self,
        bucket: &Bucket,
        stem: Option<&str>,
        spelled: &str,
        prefers_own_credentials: bool,
    ) -> Result<Arc<dyn ObjectStore>> {
        let covering = || self.grants.iter().enumerate().filter(|(_, it)| it.covers(spelled));
        let express = || covering().filter(|(_, it)| it.is_expressly_for(spelled));
        let others = || covering().filter(|(_, it)| !it.is_expressly_for(spelled));
        let grant = express()
            .next()
            .map(|it| (it.0, true))
            .or_else(|| others().next().map(|it| (it.0, false)));
        let prefers_own_credentials = prefers_own_credentials && grant.is_some();
        let key = Use { grant, prefers_own_credentials, stem: stem.map(str::to_owned) };
        let mut clients = self.clients.lock();
        let known = clients.get(bucket);
        if let Some(client) =
            known.and_then(|known| known.given.as_ref().or(known.by_use.get(&key)))
        {
            return Ok(client.clone());
        }
        let target = BucketSettings {
            bucket,
            stem,
            settings: &self.settings,
            grants: (express().map(|it| (it.1, false)))
                .chain(others().map(|it| (it.1, prefers_own_credentials || it.1.is_scoped())))
                .collect(),
            region: known.and_then(|known| known.region.clone()),
            on_move: self.on_move(bucket.clone()),
            transport: self.transport()?.for_bucket(bucket),
            aws: &self.aws,
        };
        let client = target
            .connect()
            .map_err(|cause| Error::Config(format!("cannot reach {}: {cause}", bucket.name)))?;
        clients.entry(bucket.clone()).or_default().by_use.insert(key, client.clone());
        Ok(client)
    }

    fn on_move(&self, bucket: Bucket) -> OnMove {
        let clients = Arc::downgrade(&self.clients);
        Arc::new(move |region| {
            let Some(clients) = clients.upgrade() else { return };
            if let Some(known) = clients.lock().get_mut(&bucket)
                && known.region.as_deref() != Some(region)
            {
                tracing::debug!(bucket = bucket.name, region, "the bucket is in another region");
                *known = Clients { region: Some(region.to_owned()), ..Clients::default() };
            }
        })
    }

    fn transport(&self) -> Result<Transport> {
        let mut shared = self.transport.lock();
        if let Some(transport) = &*shared {
            return Ok(transport.clone());
        }
        let transport = Transport::new().map_err(|error| Error::Config(with_causes(&error)))?;
        Ok(shared.insert(transport).clone())
    }
}
