//! Turns what a catalog gives into tables, and parses each state only once.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_storage::{TableStorages, indexes_beside};
use parking_lot::Mutex;

use crate::backend::{Backend, limited};
use crate::metadata::parsed;
use crate::parsed::ParsedFiles;
use crate::relay::Relay;
use crate::{
    Error, LoadedTable, Patch, PatchRequest, Properties, Result, Risk, Storage, Table,
    TableMetadata, TableName,
};

/// With fewer snapshots, all of a table's metadata costs less than a further request.
const LONG_HISTORY: usize = 128;

/// A catalog's backend, with the last known state of each table and the means to reach its files.
pub(crate) struct Loader {
    pub backend: Arc<dyn Backend>,
    pub storages: Arc<TableStorages>,
    /// Reaches files with the operator's own settings.
    pub plain: Storage,
    index_location: Option<String>,
    /// What commits to this catalog risk, unless the operator has accepted that.
    open_risk: Option<Risk>,
    known: Mutex<HashMap<TableName, (LoadedTable, Table)>>,
    parsed: Arc<ParsedFiles>,
    pub relay: Relay,
    /// Whether the catalog's brief answers have been found to name no file, or to be neither brief nor true.
    shuns_briefs: AtomicBool,
}

/// A table's state as it has come.
pub(crate) struct Fetched {
    /// It has no JSON if there is `metadata`, so that no commit can ever build on less than the file.
    loaded: LoadedTable,
    metadata: Option<Arc<TableMetadata>>,
}

impl From<LoadedTable> for Fetched {
    fn from(loaded: LoadedTable) -> Self {
        Self { loaded, metadata: None }
    }
}

impl Fetched {
    fn relayed(location: String, storage: Storage, metadata: Arc<TableMetadata>) -> Self {
        let loaded = LoadedTable { location, json: Bytes::new(), storage, etag: None };
        Self { loaded, metadata: Some(metadata) }
    }

    /// For one who only wants to know the table's properties, and where it lies or has lain.
    pub fn sketched(self) -> LoadedTable {
        let json = self.metadata.map_or(self.loaded.json, |metadata| metadata.sketch());
        LoadedTable { json, ..self.loaded }
    }
}

/// A table's state, and whether the loader has not had it before.
pub(crate) struct Remembered {
    pub table: Table,
    pub is_new: bool,
}

impl Loader {
    pub fn new(
        backend: Arc<dyn Backend>,
        storages: TableStorages,
        plain: Storage,
        index_location: Option<&str>,
        settings: &Properties,
    ) -> Self {
        let index_location = index_location.map(|folder| folder.trim_end_matches('/').into());
        let (known, parsed, relay, shuns_briefs) = Default::default();
        let open_risk = backend.risk_of_commits().filter(|risk| !risk.is_accepted_by(settings));
        Self {
            backend,
            storages: storages.into(),
            plain,
            index_location,
            open_risk,
            known,
            parsed,
            relay,
            shuns_briefs,
        }
    }

    pub fn has_quota(&self) -> bool {
        self.backend.namespaces().is_some()
    }

    pub fn index_location_of(&self, location: &str) -> Option<String> {
        self.index_location.clone().or_else(|| indexes_beside(location))
    }

    pub fn marker_of(&self, table: uuid::Uuid, location: &str) -> Option<String> {
        Some(marker_in(&self.index_location_of(location)?, table))
    }

    pub fn markers_of(
        &self,
        table: uuid::Uuid,
        homes: &[String],
        storage: &Storage,
    ) -> Vec<String> {
        let own = homes.iter().filter_map(|home| self.marker_of(table, home));
        let usual = homes.iter().filter_map(|home| self.usual_marker_of(table, home, storage));
        own.chain(usual).unique().collect()
    }

    /// Vended credentials seldom reach that place, and the process may have no others.
    pub fn usual_marker_of(
        &self,
        table: uuid::Uuid,
        home: &str,
        storage: &Storage,
    ) -> Option<String> {
        Some(marker_in(&indexes_beside(home).filter(|_| !storage.has_scoped_grants())?, table))
    }

    pub fn has_index_location(&self) -> bool {
        self.index_location.is_some()
    }

    /// The table's last state, if its JSON was kept.
    pub fn known(&self, name: &TableName) -> Option<LoadedTable> {
        self.last(name).map(|(loaded, _)| loaded).filter(|loaded| !loaded.json.is_empty())
    }

    fn last(&self, name: &TableName) -> Option<(LoadedTable, Table)> {
        self.known.lock().get(name).cloned()
    }

    pub fn knows(&self, name: &TableName) -> bool {
        self.known.lock().contains_key(name)
    }

    /// Forgets all tables but these, which are sorted.
    pub fn keep_only(&self, tables: &[TableName]) {
        self.known.lock().retain(|name, _| tables.binary_search(name).is_ok());
        self.relay.retain(|name| tables.binary_search(name).is_ok());
    }

    /// The table's present state, which is not kept.
    pub async fn fetch(&self, name: &TableName) -> Result<Fetched> {
        let load = async {
            let Some((known, table)) = self.relay.peers.get().and_then(|_| self.last(name)) else {
                return self.load_whole(name).await;
            };
            if let Some(location) = self.backend.pointer(name).await? {
                let metadata = self.relay.read(&table, &known.storage, &location).await?;
                return Ok(Fetched::relayed(location, known.storage, metadata));
            }
            if table.metadata.snapshots().len() >= LONG_HISTORY
                && !self.shuns_briefs.load(Relaxed)
                && let Some(brief) = self.backend.load_briefly(name).await?
            {
                return self.complete(brief, &table).await;
            }
            self.load_whole(name).await
        };
        limited(load, Error::Catalog).await
    }

    async fn load_whole(&self, name: &TableName) -> Result<Fetched> {
        self.backend.load(name, self.known(name)).await.map(Fetched::from)
    }

    /// The state of a `known` table that the catalog has given in `brief`. The file that it names counts only
    /// if that says the same, since a catalog may keep the truth elsewhere.
    async fn complete(&self, brief: LoadedTable, known: &Table) -> Result<Fetched> {
        let LoadedTable { location, json, storage, .. } = brief;
        let is_brief = |told: &Arc<TableMetadata>| told.snapshots().len() <= told.refs.len() + 1;
        let told = parsed(&location, json, None).await.ok().filter(is_brief);
        let Some(told) = told.filter(|_| location.contains('/')) else {
            self.shuns_briefs.store(true, Relaxed);
            return self.load_whole(&known.name).await;
        };
        let read = self.relay.read(known, &storage, &location).await;
        if let Some(metadata) = read.ok().filter(|it| it.agrees_with(&told)) {
            return Ok(Fetched::relayed(location, storage, metadata));
        }
        let whole = self.backend.load(&known.name, None).await?;
        let metadata = parsed(&whole.location, whole.json, Some(known.metadata.clone())).await?;
        if whole.location == location && !metadata.agrees_with(&told) {
            self.shuns_briefs.store(true, Relaxed);
        }
        Ok(Fetched::relayed(whole.location, whole.storage, metadata))
    }

    /// See [`Catalog::patch_for`](crate::Catalog::patch_for).
    pub async fn patch_for(&self, request: &PatchRequest) -> Option<Patch> {
        let (known, table) = self.last(&request.table)?;
        self.relay.patch_for(request, &table, &known.storage).await
    }

    pub async fn remember(&self, name: &TableName, fetched: Fetched) -> Result<Remembered> {
        let Fetched { loaded, metadata } = fetched;
        if let Some((known, table)) = self.known.lock().get_mut(name)
            && known.location == loaded.location
            && match &metadata {
                Some(metadata) => Arc::ptr_eq(metadata, &table.metadata),
                None => known.json.as_ptr() == loaded.json.as_ptr() || known.json == loaded.json,
            }
        {
            self.storages.update(name, &table.metadata.outline, &loaded);
            *known = loaded;
            return Ok(Remembered { table: table.clone(), is_new: false });
        }
        let earlier = self.last(name).map(|(_, table)| table.metadata);
        let metadata = match metadata {
            Some(metadata) => metadata,
            None => parsed(&loaded.location, loaded.json.clone(), earlier).await?,
        };
        let (parsed, storages) = (self.parsed.clone(), &self.storages);
        let table = Table::new(name.clone(), &loaded, metadata, parsed, storages, self.open_risk);
        // A damaged file may be restored.
        let table = table.inspect_err(|_| self.relay.retain(|other| other != name))?;
        self.known.lock().insert(name.clone(), (loaded, table.clone()));
        Ok(Remembered { table, is_new: true })
    }
}

fn marker_in(folder: &str, table: uuid::Uuid) -> String {
    format!("{folder}/{table}.json")
}
