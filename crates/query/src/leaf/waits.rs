//! Whether the searches that a node runs for one query are waiting for the store.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::admission::meter::{self, Meter};
use crate::protocol::StoreWait;

/// The meters of the searches under way, by session.
#[derive(Default)]
pub struct SearchWaits(Mutex<HashMap<u64, Vec<Arc<Meter>>>>);

impl SearchWaits {
    /// Lists the running call as a search of `session`, until the result is dropped.
    pub fn list(&self, session: u64) -> Option<impl Sized + Send> {
        let meter = meter::current()?;
        self.0.lock().entry(session).or_default().push(meter.clone());
        Some(scopeguard::guard(meter, move |meter| {
            let mut sessions = self.0.lock();
            let mut others = sessions.remove(&session).unwrap_or_default();
            others.retain(|other| !Arc::ptr_eq(other, &meter));
            sessions.extend((!others.is_empty()).then_some((session, others)));
        }))
    }

    /// A `session` that has no search here may be that of other calls, of whose reads nothing is known.
    pub fn of(&self, session: u64) -> StoreWait {
        let searches = self.0.lock().get(&session).cloned().unwrap_or_default();
        let waits = searches.iter().map(|it| it.read().reading_since.map(|since| since.elapsed()));
        let oldest_read = match waits.clone().max() {
            Some(None) => Duration::ZERO,
            _ => lakepin_lake::longest_store_wait(),
        };
        StoreWait { oldest_read, idle: waits.min().flatten().unwrap_or_default() }
    }
}
