//! Looks for a rollback of the served snapshot behind a cut in the table's history.

use tokio::time::sleep;

use super::{Observer, RETRY_AFTER};
use crate::follow::knowledge::state::TableState;

impl Observer {
    /// It reads the store beside the catalog, so that neither can hold the other up.
    pub(super) async fn trace_cuts(&self) {
        let mut state = self.state.subscribe();
        let untraced = |it: &TableState| self.rollbacks.lock().untraced(it.served_snapshot()?);
        loop {
            let (served, watched) = {
                let state = state.borrow_and_update();
                (state.served_snapshot(), untraced(&state))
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
                    self.state.send_modify(|state| state.note_doubts(&self.rollbacks.lock()));
                }
                Err(error) => {
                    tracing::debug!(table = %self.name, %error, "cannot read earlier metadata");
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}
