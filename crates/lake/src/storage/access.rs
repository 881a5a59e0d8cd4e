//! One set of S3 settings and credentials, with the clients that use it.

use std::collections::HashMap;
use std::sync::Arc;

use object_store::ObjectStore;
use parking_lot::Mutex;

use super::http::Transport;
use super::vended::{Grants, Renew, Vended};
use super::{Properties, s3};
use crate::error::with_causes;
use crate::{Error, Result};

#[derive(Clone, Default)]
pub(super) struct Access {
    properties: Arc<Properties>,
    /// Longest prefix first.
    vended: Arc<[Vended]>,
    transport: Arc<Mutex<Option<Transport>>>,
    clients: Arc<Mutex<Clients>>,
}

/// By bucket, and by the place in `vended` of the credentials that each uses.
type Clients = HashMap<(String, Option<usize>), Arc<dyn ObjectStore>>;

impl Access {
    pub fn with_bucket(bucket: &str, store: Arc<dyn ObjectStore>) -> Self {
        let access = Self::default();
        access.clients.lock().insert((bucket.to_owned(), None), store);
        access
    }

    pub fn with_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        let mut merged = Properties::clone(&self.properties);
        let settings = properties.into_iter().filter(|(key, _)| s3::is_setting(key));
        merged.extend(settings.map(|(key, value)| (key.clone(), value.clone())));
        if merged == *self.properties {
            return self.clone();
        }
        Self { properties: Arc::new(merged), clients: Arc::default(), ..self.clone() }
    }

    pub fn with_grants(&self, grants: &Grants, renew: &Renew) -> Self {
        let vend = |(prefix, grant): &(String, _)| Vended::new(prefix, grant, renew.clone());
        let mut vended: Vec<_> = grants.iter().filter_map(vend).collect();
        vended.sort_by_key(|vended| std::cmp::Reverse(vended.prefix.len()));
        Self { vended: vended.into(), clients: Arc::default(), ..self.clone() }
    }

    /// Vended keys do not count, since they renew themselves.
    pub fn has_the_settings_of(&self, other: &Self) -> bool {
        let prefix = |vended: &Vended| vended.prefix.clone();
        self.properties == other.properties
            && self.vended.iter().map(prefix).eq(other.vended.iter().map(prefix))
    }

    /// The client for `location`, which lies in `bucket`.
    pub fn client(
        &self,
        bucket: &str,
        location: &str,
        prefers_own_credentials: bool,
    ) -> Result<Arc<dyn ObjectStore>> {
        let gives_way = |grant: usize| {
            prefers_own_credentials
                && !self.vended[grant].prefix.contains("://")
                && s3::has_own_credentials(&self.properties)
        };
        let grant = self.vended.iter().position(|vended| vended.covers(location));
        let grant = grant.filter(|grant| !gives_way(*grant));
        let key = (bucket.to_owned(), grant);
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&key) {
            return Ok(client.clone());
        }
        let vended = grant.map(|grant| Arc::new(self.vended[grant].clone()) as _);
        let client = s3::connect(bucket, &self.properties, vended, self.transport()?)
            .map_err(|cause| Error::Config(format!("cannot reach bucket {bucket}: {cause}")))?;
        Ok(clients.entry(key).or_insert(client).clone())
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
