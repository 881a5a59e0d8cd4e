//! Looks behind a cut in the table's history for the served snapshot, and for those that wait to be served.

use tokio::time::sleep;

use super::{Observer, RETRY_AFTER};
use crate::follow::knowledge::rollbacks::{Rollbacks, Watched};
use crate::follow::knowledge::state::TableState;

impl Observer {
    /// It reads the store beside the catalog, so that neither can hold the other up.
    pub(super) async fn trace_cuts(&self) {
        let served = self.trace(|state, known| known.untraced(state.served_snapshot()?));
        let waiting = self.trace(|state, known| {
            let checked = state.waiting.iter().rev().filter(|it| state.has_checked(it.since));
            let mut unshown = checked.filter(|it| !state.has_shown(&it.observation));
            unshown.find_map(|it| known.untraced(it.version.snapshot_id()?))
        });
        tokio::join!(served, waiting);
    }

    /// Keeps tracing the snapshot that is `untraced`. It gives one up when the node has moved on.
    async fn trace(&self, untraced: fn(&TableState, &Rollbacks) -> Option<Watched>) {
        let mut state = self.state.subscribe();
        loop {
            let (served, watched) = {
                let state = state.borrow_and_update();
                (state.served_snapshot(), untraced(&state, &self.rollbacks.lock()))
            };
            let Some(watched) = watched else {
                _ = state.changed().await;
                continue;
            };
            let table = self.index().table;
            let moved_on = async { _ = state.wait_for(|it| it.served_snapshot() != served).await };
            let traced = tokio::select! {
                traced = watched.traced(&table) => traced,
                () = moved_on => continue,
            };
            match traced {
                Ok(traced) => {
                    self.rollbacks.lock().note_trace(traced, &self.index());
                    self.state.send_modify(|state| {
                        state.note_reads(&self.source, &self.rollbacks.lock())
                    });
                }
                Err(error) => {
                    tracing::debug!(table = %self.name, %error, "cannot read earlier metadata");
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}
