//! Turns what a catalog gives into tables, and parses each state only once.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_storage::{TableStorages, indexes_beside};
use parking_lot::Mutex;

use crate::backend::{Backend, limited};
use crate::parsed::ParsedFiles;
use crate::relay::Relay;
use crate::{Error, LoadedTable, Properties, Result, Risk, Storage, Table, TableName};

/// Metadata of this size takes milliseconds to parse, so that leaves the async threads.
const LARGE_METADATA_BYTES: usize = 128 << 10;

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
        let (known, parsed, relay) = Default::default();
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

    pub fn known(&self, name: &TableName) -> Option<LoadedTable> {
        self.known.lock().get(name).map(|(loaded, _)| loaded.clone())
    }

    pub fn knows(&self, name: &TableName) -> bool {
        self.known.lock().contains_key(name)
    }

    /// Forgets all tables but these, which are sorted.
    pub fn keep_only(&self, tables: &[TableName]) {
        self.known.lock().retain(|name, _| tables.binary_search(name).is_ok());
        self.relay.retain(|name| tables.binary_search(name).is_ok());
    }

    /// The table's present state, which is neither parsed nor kept.
    pub async fn fetch(&self, name: &TableName) -> Result<LoadedTable> {
        let (known, has_peers) = (self.known(name), self.relay.peers.get().is_some());
        let load = async {
            if let Some(known) = known.as_ref().filter(|_| has_peers)
                && let Some(location) = self.backend.pointer(name).await?
            {
                let json = match location == known.location {
                    true => known.json.clone(),
                    false => self.relay.read(name, known, &location).await?,
                };
                return Ok(LoadedTable { location, json, ..known.clone() });
            }
            self.backend.load(name, known).await
        };
        limited(load, Error::Catalog).await
    }

    pub async fn remember(&self, name: &TableName, loaded: LoadedTable) -> Result<Remembered> {
        if let Some((known, table)) = self.known.lock().get_mut(name)
            && known.location == loaded.location
            && (known.json.as_ptr() == loaded.json.as_ptr() || known.json == loaded.json)
        {
            self.storages.update(name, &table.metadata, &loaded);
            *known = loaded;
            return Ok(Remembered { table: table.clone(), is_new: false });
        }
        let (owned, source, parsed) = (name.clone(), loaded.clone(), self.parsed.clone());
        let (storages, open_risk) = (self.storages.clone(), self.open_risk);
        let parse = move || Table::parse(owned, source, parsed, &storages, open_risk);
        let table = if loaded.json.len() < LARGE_METADATA_BYTES {
            parse()
        } else {
            let parsed = tokio::task::spawn_blocking(parse).await;
            parsed.map_err(|lost| Error::unreadable(&loaded.location, lost))?
        };
        // A damaged file may be restored.
        let table = table.inspect_err(|_| self.relay.retain(|other| other != name))?;
        self.known.lock().insert(name.clone(), (loaded, table.clone()));
        Ok(Remembered { table, is_new: true })
    }
}

fn marker_in(folder: &str, table: uuid::Uuid) -> String {
    format!("{folder}/{table}.json")
}

#[cfg(test)]
mod tests {
    use iceberg::spec::{NestedField, Operation, PrimitiveType, Schema, Snapshot, Summary};
    use iceberg::{TableCreation, TableUpdate};

    use super::*;
    use crate::{Catalog, CatalogConfig};

    /// Known bug H626.
    #[tokio::test]
    #[should_panic(expected = "an old snapshot was parsed again")]
    async fn a_commit_leaves_the_earlier_snapshots_as_they_were_parsed() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, name) = (folder.path().display(), "robots.frames".parse().unwrap());
        let config = CatalogConfig::new(format!("sqlite:///{folder}/catalog.db"));
        let catalog = Catalog::connect(&CatalogConfig { create: true, ..config }).await.unwrap();
        let id = NestedField::optional(1, "id", PrimitiveType::Long.into());
        let creation = TableCreation::builder()
            .name("frames".to_owned())
            .location(format!("file://{folder}/frames"))
            .schema(Schema::builder().with_fields([id.into()]).build().unwrap());
        let mut states = vec![catalog.create_table(&name, creation.build()).await.unwrap()];
        for (last, id) in [(0, 1), (1, 2)] {
            let snapshot = Snapshot::builder()
                .with_snapshot_id(id)
                .with_sequence_number(id)
                .with_timestamp_ms(states[last].metadata.last_updated_ms())
                .with_manifest_list("list")
                .with_summary(Summary {
                    operation: Operation::Append,
                    additional_properties: HashMap::new(),
                });
            let added = vec![TableUpdate::AddSnapshot { snapshot: snapshot.build() }];
            states
                .push(catalog.for_writer().commit(&states[last], Vec::new(), added).await.unwrap());
        }
        let first = |state: usize| states[state].metadata.snapshot_by_id(1).unwrap();
        assert!(Arc::ptr_eq(first(1), first(2)), "an old snapshot was parsed again");
    }
}
