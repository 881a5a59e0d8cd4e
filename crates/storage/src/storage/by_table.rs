//! One storage for all states of a table, so that new settings reach whoever holds an older state.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use iceberg::spec::TableMetadata;
use parking_lot::{Mutex, RwLock};
use uuid::Uuid;

use super::Storage;
use super::access::StoreAccess;
use super::homes::{Doubt, Home, Neighbourhood, Neighbours};
use super::readers::Readers;
use super::scope::{Allowed, AllowedFolders, Folders, Surroundings};
use crate::TableName;

/// A table's state as a catalog gives it.
#[derive(Clone)]
pub struct LoadedTable {
    /// The metadata file.
    pub location: String,
    /// What it holds.
    pub json: Bytes,
    /// Reaches the table's files.
    pub storage: Storage,
    /// The catalog's token for this state.
    pub etag: Option<String>,
}

impl LoadedTable {
    /// A REST catalog need not name a metadata file, and then vouches for the table's `folder`.
    pub fn metadata_file(&self, folder: &str) -> String {
        match &self.location {
            named if named.contains('/') => named.clone(),
            _ => format!("{folder}/metadata/"),
        }
    }
}

type InUse = HashMap<(TableName, Uuid), Weak<RwLock<StoreAccess>>>;

/// The storages of one catalog's tables, for as long as anything uses them.
#[derive(Default)]
pub struct TableStorages {
    in_use: Mutex<InUse>,
    allowed: Allowed,
    others: Arc<Surroundings>,
}

impl TableStorages {
    /// Those of tables that may also use what is `allowed`.
    pub fn new(allowed: Allowed, readers: Option<Readers>) -> Self {
        let others = Arc::new(Surroundings { readers, ..Surroundings::default() });
        Self { allowed, others, ..Self::default() }
    }

    /// Whether tables have different readers, so that each must know where the others lie.
    pub fn needs_homes(&self) -> bool {
        self.others.readers.is_some()
    }

    /// Whether all who may search `table` may search `other`.
    pub fn opens_to_readers_of(&self, table: &TableName, other: &TableName) -> bool {
        self.others.readers.as_ref().is_none_or(|readers| readers.opens_to_readers_of(table, other))
    }

    /// The doubts about `homes` that matter to the tables in use.
    pub fn doubts(&self, homes: &[Home]) -> BTreeSet<Doubt> {
        let in_use = self.in_use.lock().clone();
        let doubts = in_use.into_iter().filter_map(|((name, _), access)| {
            let folder = access.upgrade()?.read().scope.as_ref()?.folders.place();
            Some(Neighbourhood::doubts(&name, &folder, homes, self.others.readers.as_ref()?))
        });
        doubts.flatten().collect()
    }

    /// Confines every table anew, by `neighbours`.
    pub fn set_neighbours(&self, neighbours: Neighbours) {
        *self.others.neighbours.lock() = Arc::new(neighbours);
        let in_use = self.in_use.lock().clone();
        for ((name, _), access) in in_use {
            let Some(access) = access.upgrade() else { continue };
            let Some(old) = access.read().scope.clone() else { continue };
            let (new, assured_until) = self.others.scope(old.folders.clone(), &name);
            let mut access = access.write();
            // A load may have shown other folders meanwhile.
            if access.scope.as_ref() == Some(&old) {
                let scope = if new == *old { old } else { Arc::new(new) };
                (access.scope, access.assured_until) = (Some(scope), assured_until);
            }
        }
    }

    /// The folders of the `table` that was `loaded`, whose metadata gives that UUID and `location`.
    fn folders(
        &self,
        table: (&TableName, Option<Uuid>),
        location: &str,
        loaded: &LoadedTable,
    ) -> Folders {
        let access = loaded.storage.access.read();
        let metadata_file = loaded.metadata_file(location);
        Folders::new(table, &metadata_file, location, access.prefixes(), &self.allowed)
    }

    /// The storage that came with `loaded`, for the marker of the `table` at `location`.
    pub fn for_marker(
        &self,
        table: (&TableName, Option<Uuid>),
        location: &str,
        loaded: &LoadedTable,
    ) -> Storage {
        let scope =
            AllowedFolders { folders: self.folders(table, location, loaded), neighbourhood: None };
        let access = loaded.storage.access.read().clone().confined(Arc::new(scope));
        loaded.storage.with_access(access).preferring_own_credentials()
    }

    /// The table's storage. From now on it has the settings that came with `loaded`, and on top of
    /// them those that a table may have.
    pub fn update(&self, name: &TableName, table: &TableMetadata, loaded: &LoadedTable) -> Storage {
        let folders = self.folders((name, Some(table.uuid())), table.location(), loaded);
        let mut newest = loaded.storage.access.read().with_table_properties(table.properties());
        let (mut in_use, key) = (self.in_use.lock(), (name.clone(), table.uuid()));
        let access = in_use.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let access = Arc::default();
            in_use.retain(|_, access| access.strong_count() > 0);
            in_use.insert(key, Arc::downgrade(&access));
            access
        });
        let mut known = access.write();
        let folders = folders.accepting(known.scope.as_ref().and_then(|it| it.folders.accepted()));
        newest.among = Some((name.clone(), self.others.clone()));
        (newest.scope, newest.assured_until) = match &known.scope {
            Some(scope) if scope.folders == folders => (known.scope.clone(), known.assured_until),
            _ => {
                let (scope, assured_until) = self.others.scope(folders, name);
                (Some(Arc::new(scope)), assured_until)
            }
        };
        if known.has_the_settings_of(&newest) {
            known.refresh_from(&newest);
        } else {
            if known.scope.is_some() {
                tracing::info!(table = %name, "the table's storage settings have changed");
            }
            *known = newest;
        }
        drop(known);
        Storage { access, ..loaded.storage.clone() }
    }
}
