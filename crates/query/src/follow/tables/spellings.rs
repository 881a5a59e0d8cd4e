//! The other spellings by which clients have reached a table, which is followed only under its own.

use std::sync::Arc;

use foldhash::HashMap;
use lakepin_lake::TableName;
use parking_lot::RwLock;

/// Clients can make up any number. One that is forgotten is looked up again.
const MOST: usize = 1024;

#[derive(Default)]
pub struct Spellings(RwLock<HashMap<TableName, Arc<str>>>);

impl Spellings {
    pub fn own_name(&self, spelling: &TableName) -> Option<Arc<str>> {
        self.0.read().get(spelling).cloned()
    }

    pub fn note(&self, spelling: TableName, own_name: Arc<str>) {
        let mut known = self.0.write();
        if known.len() >= MOST {
            known.clear();
        }
        known.insert(spelling, own_name);
    }

    pub fn forget(&self, own_name: &str) {
        self.0.write().retain(|_, known| **known != *own_name);
    }
}
