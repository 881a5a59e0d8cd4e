//! One storage for all states of a table, so that new settings reach whoever holds an older state.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use iceberg::spec::TableMetadata;
use parking_lot::{Mutex, RwLock};
use uuid::Uuid;

use super::Storage;
use super::access::Access;
use crate::TableName;

type InUse = HashMap<(TableName, Uuid), Weak<RwLock<Access>>>;

/// The storages of one catalog's tables, for as long as anything uses them.
#[derive(Default)]
pub(crate) struct TableStorages(Mutex<InUse>);

impl TableStorages {
    /// The table's storage. From now on it has the settings of `given`, and the table's own on top.
    pub fn update(&self, name: &TableName, table: &TableMetadata, given: &Storage) -> Storage {
        let newest = given.with_properties(table.properties());
        let (mut in_use, key) = (self.0.lock(), (name.clone(), table.uuid()));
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
