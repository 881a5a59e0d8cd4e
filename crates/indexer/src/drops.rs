//! Looks after the dropped indexes of a table, for as long as they have their files.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, TableName};
use lakepin_version::{Error, Remains, tend_drops, withdraw_objections};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

/// A drop removes the stamp just after it has written the registry, so the first looks are early.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// An objection counts for as long as a lease.
const OBJECTING_PAUSE: Duration = Duration::from_secs(15);
const WAITING_PAUSE: Duration = Duration::from_secs(3600);

/// One indexer's care for dropped indexes.
pub struct Drops {
    catalog: Catalog,
    me: ObjectId,
    tasks: Mutex<HashMap<TableName, AbortOnDropHandle<()>>>,
}

impl Drops {
    /// It looks after none yet.
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, me: ObjectId::random(), tasks: Mutex::default() }
    }

    /// Tends those of the table `name` now, and then in the background. Says whether the first try
    /// has worked, so that any objection stands.
    pub async fn look_after(&self, name: &TableName) -> bool {
        let (catalog, table, me) = (self.catalog.clone(), name.clone(), self.me);
        let mut remains = tend(&catalog, name, me).await;
        if remains == Some(Remains::Nothing) {
            self.tasks.lock().remove(name);
            return true;
        }
        let has_worked = remains.is_some();
        let go_on = async move {
            let mut pause = FIRST_PAUSE;
            while remains != Some(Remains::Nothing) {
                sleep(if remains == Some(Remains::Waiting) { WAITING_PAUSE } else { pause }).await;
                (remains, pause) =
                    (tend(&catalog, &table, me).await, (pause * 2).min(OBJECTING_PAUSE));
            }
        };
        let mut tasks = self.tasks.lock();
        tasks.retain(|_, task| !task.is_finished());
        tasks.insert(name.clone(), AbortOnDropHandle::new(tokio::spawn(go_on.in_current_span())));
        has_worked
    }

    /// Stops looking after them, so that a purge need not wait for this indexer.
    pub async fn leave(&self) {
        let names: Vec<_> = std::mem::take(&mut *self.tasks.lock()).into_keys().collect();
        let withdrawals =
            names.iter().map(|name| withdraw_objections(&self.catalog, name, self.me));
        for error in join_all(withdrawals).await.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot withdraw an objection to a purge");
        }
    }
}

async fn tend(catalog: &Catalog, name: &TableName, me: ObjectId) -> Option<Remains> {
    match tend_drops(catalog, name, me).await {
        Ok(remains) => Some(remains),
        Err(Error::Lake(LakeError::NoSuchTable(_))) => Some(Remains::Nothing),
        Err(error) => {
            tracing::warn!(%error, "cannot look after the table's dropped indexes");
            None
        }
    }
}
