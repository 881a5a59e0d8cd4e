//! Finds the tables that have a property, at a bounded cost however many the catalog holds.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{Catalog, Listed, limited};
use crate::{Error, Result, TableName};

/// How many tables that were seen before one call looks at again. The others wait their turn.
const REVISITS_PER_CALL: usize = 32;
const PARALLEL_VISITS: usize = 32;
/// A call returns once no visit has ended for this long. The slow ones go on for a later call.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Discovery {
    tables: Mutex<BTreeMap<TableName, Seen>>,
    visits: Semaphore,
}

#[derive(Default)]
struct Seen {
    /// The metadata file that `properties` come from.
    location: Option<String>,
    properties: Vec<String>,
    visited_at: Option<Instant>,
    visiting: bool,
    failing: bool,
}

impl Default for Discovery {
    fn default() -> Self {
        Self { tables: Mutex::default(), visits: Semaphore::new(PARALLEL_VISITS) }
    }
}

impl Discovery {
    pub async fn refresh(
        self: &Arc<Self>,
        catalog: &Catalog,
        listed: Vec<Listed>,
        property: &str,
    ) -> Vec<TableName> {
        let visit = |name| tokio::spawn(self.clone().visit(catalog.clone(), name));
        let mut visits = FuturesUnordered::new();
        for (name, failing) in self.due(listed) {
            let visit = visit(name);
            if !failing {
                visits.push(visit);
            }
        }
        while let Ok(Some(_)) = timeout(PATIENCE, visits.next()).await {}
        let tables = self.tables.lock();
        let found = tables.iter().filter(|(_, seen)| seen.properties.iter().any(|p| p == property));
        found.map(|(name, _)| name.clone()).collect()
    }

    /// The new tables, and those that may have changed and have waited longest, each with whether
    /// its last visit failed.
    fn due(&self, listed: Vec<Listed>) -> Vec<(TableName, bool)> {
        let mut tables = self.tables.lock();
        let mut before = std::mem::take(&mut *tables);
        let mut stale = Vec::new();
        for Listed { name, location } in listed {
            let seen = before.remove(&name).unwrap_or_default();
            if !seen.visiting && (location.is_none() || location != seen.location) {
                stale.push((seen.visited_at, name.clone(), seen.failing));
            }
            tables.insert(name, seen);
        }
        stale.sort_unstable();
        stale.truncate(stale.partition_point(|(at, ..)| at.is_none()) + REVISITS_PER_CALL);
        for (_, name, _) in &stale {
            tables.entry(name.clone()).and_modify(|seen| seen.visiting = true);
        }
        stale.into_iter().map(|(_, name, failing)| (name, failing)).collect()
    }

    async fn visit(self: Arc<Self>, catalog: Catalog, name: TableName) {
        let _turn = self.visits.acquire().await;
        let found = property_names(&catalog, &name).await;
        let mut tables = self.tables.lock();
        let Some(seen) = tables.get_mut(&name) else { return };
        let was_failing = std::mem::replace(&mut seen.failing, found.is_err());
        (seen.visiting, seen.visited_at) = (false, Some(Instant::now()));
        match found {
            Ok((location, names)) => (seen.location, seen.properties) = (Some(location), names),
            Err(error) if !was_failing => tracing::warn!(table = %name, %error, "cannot load"),
            Err(_) => {}
        }
    }
}

/// The table's metadata file and the names of its properties. Nothing else is parsed or kept.
async fn property_names(catalog: &Catalog, name: &TableName) -> Result<(String, Vec<String>)> {
    #[derive(Deserialize)]
    struct Metadata {
        properties: Option<HashMap<String, IgnoredAny>>,
    }
    let loaded = limited(catalog.backend.load(name, catalog.known(name)), Error::Catalog).await?;
    let Metadata { properties } = serde_json::from_slice(&loaded.json)
        .map_err(|cause| Error::unreadable(&loaded.location, cause))?;
    Ok((loaded.location, properties.unwrap_or_default().into_keys().collect()))
}
