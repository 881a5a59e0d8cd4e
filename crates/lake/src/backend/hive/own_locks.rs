//! The locks that this process holds or waits for. The metastore would keep them after its end.

use tokio::sync::watch;
use tokio::time::timeout;

use crate::backend::pointer::UNLOCK_PATIENCE;
use crate::{Error, Result};

/// Clones count together.
#[derive(Clone, Default)]
pub struct OwnLocks(watch::Sender<LockState>);

#[derive(Default)]
struct LockState {
    count: usize,
    is_closed: bool,
}

impl OwnLocks {
    /// Counts a lock that is about to be asked for, unless the process is ending.
    pub(super) fn add(&self) -> Result<()> {
        let is_added = self.0.send_if_modified(|state| {
            state.count += usize::from(!state.is_closed);
            !state.is_closed
        });
        is_added.then_some(()).ok_or_else(|| Error::Catalog("this process is stopping".into()))
    }

    /// One was given up, or was never granted.
    pub(super) fn remove(&self) {
        self.0.send_modify(|state| state.count -= 1);
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.borrow().is_closed
    }

    /// Lets no more be asked for, and waits up to [`UNLOCK_PATIENCE`] until there are none.
    pub async fn close(&self) {
        self.0.send_modify(|state| state.is_closed = true);
        let mut changes = self.0.subscribe();
        if timeout(UNLOCK_PATIENCE, changes.wait_for(|state| state.count == 0)).await.is_err() {
            tracing::warn!("cannot give up a table's lock, so its writers wait");
        }
    }
}
