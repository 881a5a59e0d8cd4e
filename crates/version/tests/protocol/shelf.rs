//! A catalog of several tables, which are all copies of one.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_lake::{Backend, Catalog, Error, ListedTable, LoadedTable, Result, TableName};
use parking_lot::Mutex;

use crate::faults::Process;
use crate::world::World;

#[derive(Clone, Default)]
pub struct Shelf {
    pub tables: Arc<Mutex<BTreeMap<TableName, World>>>,
}

impl Shelf {
    pub fn catalog(&self) -> Catalog {
        Catalog::over(self.clone())
    }

    fn link(&self, name: &TableName) -> Result<impl Backend + use<>> {
        let world = self.tables.lock().get(name).cloned();
        let mut process =
            Process::flawless(&world.ok_or_else(|| Error::NoSuchTable(name.clone()))?);
        process.table = name.clone();
        Ok(process.link())
    }
}

#[async_trait]
impl Backend for Shelf {
    async fn list(&self) -> Result<Vec<ListedTable>> {
        Ok(self
            .tables
            .lock()
            .keys()
            .map(|it| ListedTable { name: it.clone(), location: None })
            .collect())
    }

    async fn load(&self, name: &TableName, known: Option<LoadedTable>) -> Result<LoadedTable> {
        self.link(name)?.load(name, known).await
    }

    async fn commit(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<LoadedTable> {
        self.link(name)?.commit(name, known, requirements, updates).await
    }

    async fn create(&self, name: &TableName, _: TableCreation) -> Result<LoadedTable> {
        Err(Error::TableExists(name.clone()))
    }

    async fn drop_table(&self, _: &TableName) -> Result<()> {
        unreachable!("an index never drops its table")
    }
}
