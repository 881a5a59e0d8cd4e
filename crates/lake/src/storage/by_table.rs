//! One storage for all states of a table, so that new settings reach whoever holds an older state.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use iceberg::spec::TableMetadata;
use parking_lot::{Mutex, RwLock};
use uuid::Uuid;

use super::Storage;
use super::access::Access;
use super::scope::Allowed;
use crate::{Loaded, TableName};

type InUse = HashMap<(TableName, Uuid), Weak<RwLock<Access>>>;

/// The storages of one catalog's tables, for as long as anything uses them.
#[derive(Default)]
pub(crate) struct TableStorages {
    in_use: Mutex<InUse>,
    allowed: Allowed,
}

impl TableStorages {
    pub fn new(allowed: Allowed) -> Self {
        Self { in_use: Mutex::default(), allowed }
    }

    /// The storage that came with `loaded`, confined to where that table's files may lie. `folder`
    /// is the location in its metadata.
    pub fn confine(&self, loaded: &Loaded, folder: &str) -> Storage {
        // A REST catalog need not name a metadata file, and then vouches for the table's location.
        let metadata_file = match &*loaded.location {
            named if named.contains('/') => named.to_owned(),
            _ => format!("{folder}/metadata/"),
        };
        let access = loaded.storage.access.read().clone();
        loaded.storage.with_access(access.confined(&metadata_file, &self.allowed))
    }

    /// The table's storage. From now on it has the settings that came with `loaded`, and on top of
    /// them those that a table may have.
    pub fn update(&self, name: &TableName, table: &TableMetadata, loaded: &Loaded) -> Storage {
        let newest =
            self.confine(loaded, table.location()).with_table_properties(table.properties());
        let (mut in_use, key) = (self.in_use.lock(), (name.clone(), table.uuid()));
        let Some(access) = in_use.get(&key).and_then(Weak::upgrade) else {
            in_use.retain(|_, access| access.strong_count() > 0);
            in_use.insert(key, Arc::downgrade(&newest.access));
            return newest;
        };
        let newest_access = newest.access.read().clone();
        if !access.read().has_the_settings_of(&newest_access) {
            tracing::info!(table = %name, "the table's storage settings have changed");
            *access.write() = newest_access;
        }
        Storage { access, ..newest }
    }
}
