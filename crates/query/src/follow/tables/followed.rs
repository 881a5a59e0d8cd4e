//! The tables that are open, by name. One that is gone no longer counts, from the moment that a read
//! shows it.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakepin_lake::TableName;
use parking_lot::RwLock;

use super::spellings::Spellings;
use crate::follow::table::FollowedTable;

#[derive(Default)]
pub struct Followed {
    by_name: RwLock<BTreeMap<Arc<str>, Arc<FollowedTable>>>,
    spellings: Spellings,
}

impl Followed {
    pub fn get(&self, name: &str) -> Option<Arc<FollowedTable>> {
        let table = self.by_name.read().get(name).cloned();
        table.filter(|table| !table.is_gone())
    }

    /// The table that has been reached by this other spelling of its name.
    pub fn spelled(&self, spelling: &TableName) -> Option<Arc<FollowedTable>> {
        self.get(&self.spellings.own_name(spelling)?)
    }

    pub fn all(&self) -> Vec<Arc<FollowedTable>> {
        self.by_name.read().values().filter(|table| !table.is_gone()).cloned().collect()
    }

    pub fn names(&self) -> Vec<Arc<str>> {
        self.all().iter().map(|table| table.name.clone()).collect()
    }

    /// Follows a `table` that was opened as `spelling`, unless one of its name is followed already.
    /// Returns the one that is.
    pub fn add(
        self: &Arc<Self>,
        spelling: TableName,
        table: Arc<FollowedTable>,
    ) -> Arc<FollowedTable> {
        if *table.name != spelling.to_string() {
            self.spellings.note(spelling, table.name.clone());
        }
        let mut tables = self.by_name.write();
        if let Some(followed) = tables.get(&table.name).filter(|table| !table.is_gone()) {
            return followed.clone();
        }
        tables.insert(table.name.clone(), table.clone());
        tokio::spawn(self.clone().follow(table.clone()));
        table
    }

    async fn follow(self: Arc<Self>, table: Arc<FollowedTable>) {
        table.follow().await;
        self.by_name.write().retain(|_, other| !Arc::ptr_eq(other, &table));
        self.spellings.forget(&table.name);
    }
}
