//! Reads the pointers of all tables that are asked for at about the same moment with one statement.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use super::Connections;
use super::dialects::Dialect;
use crate::{Error, Result, TableName};

/// A round waits this long for more tables.
const GATHERING: Duration = Duration::from_millis(2);

/// The metadata files, by the namespace and the name as the rows have them.
type Pointers = Arc<HashMap<(String, String), String>>;

struct SharedRead {
    /// Each table's namespace and name, as a row of SQL constants.
    keys: Vec<String>,
    pointers: Shared<BoxFuture<'static, Result<Pointers>>>,
}

/// The round whose statement has yet to be sent. So each table is read after it was asked for.
#[derive(Default)]
pub(super) struct Rounds(Arc<Mutex<Option<SharedRead>>>);

impl Rounds {
    /// The metadata file of `table`, whose primary `key` is given as SQL constants.
    pub async fn pointer<D: Dialect>(
        &self,
        connections: &Arc<Connections<D>>,
        table: &TableName,
        [catalog, namespace, name]: [String; 3],
    ) -> Result<Option<String>> {
        let (next, connections) = (Arc::downgrade(&self.0), connections.clone());
        let read = async move {
            tokio::time::sleep(GATHERING).await;
            let keys = next.upgrade().and_then(|next| next.lock().take()).map(|round| round.keys);
            let select = format!(
                "{} WHERE catalog_name = {catalog} AND (table_namespace, table_name) IN (VALUES {})",
                super::SELECT,
                keys.unwrap_or_default().join(", ")
            );
            let rows = connections.run(select, Error::Catalog).await?.into_iter();
            let pointers = rows.filter_map(|row| {
                let table = row.table?;
                Some((key_of(&table.name), table.location?))
            });
            Ok(Arc::new(pointers.collect()))
        };
        let pointers = {
            let mut next = self.0.lock();
            let round = next.get_or_insert_with(|| SharedRead {
                keys: Vec::new(),
                pointers: read.boxed().shared(),
            });
            round.keys.push(format!("({namespace}, {name})"));
            round.pointers.clone()
        };
        Ok(pointers.await?.get(&key_of(table)).cloned())
    }
}

fn key_of(table: &TableName) -> (String, String) {
    (table.namespace.join("."), table.name.clone())
}
