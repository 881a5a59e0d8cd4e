//! Catalogs that answer to several spellings of one name.

use lakepin_storage::fold;

use super::Catalog;
use crate::TableName;

impl Catalog {
    /// `name` as the catalog keeps it, as far as is known without a request.
    pub fn spelled(&self, name: &TableName) -> TableName {
        if !self.loader.backend.folds_names() {
            return name.clone();
        }
        let namespace = name.namespace.iter().map(|level| fold(level)).collect();
        TableName { namespace, name: fold(&name.name) }
    }

    /// The name under which the catalog lists the table that it has loaded as `name`. That is `name`
    /// itself unless a listing shows otherwise.
    pub async fn listed_name(&self, name: &TableName) -> TableName {
        if let Some(namespaces) = self.loader.backend.namespaces()
            && let Ok(neighbours) = namespaces.tables_in(&name.namespace).await
            && neighbours.iter().any(|listed| listed.name == *name)
        {
            return name.clone();
        }
        let mut alike = self.list_tables().await.unwrap_or_default();
        alike.retain(|listed| listed.resembles(name));
        if alike.len() == 1 { alike.remove(0) } else { name.clone() }
    }

    /// Whether the access policy lets all who may search `spelling` search the table's `own` name.
    pub fn may_stand_for(&self, spelling: &TableName, own: &TableName) -> bool {
        self.loader.storages.opens_to_readers_of(spelling, own)
    }
}
