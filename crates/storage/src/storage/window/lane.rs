//! One task's way through a window that many share.
//!
//! To a window, the stalled files of one task look like a silent store. So after its first timeout a task
//! reads through a window of its own, and holds up and fails no other.

use std::sync::Arc;

use object_store::Result;
use tokio::sync::SetOnce;

use super::line::{Timeouts, Window};
use super::steering::Way;

/// The windows of one task on one bucket. Its clones share them.
#[derive(Clone)]
pub struct Lane {
    /// All its writes go through this one.
    pub shared: Window,
    own: Arc<SetOnce<Window>>,
}

impl Lane {
    /// One that begins in a `shared` window.
    pub fn new(shared: Window) -> Self {
        Self { shared, own: Arc::default() }
    }

    /// As [`Window::read`].
    pub async fn read<T, F: Future<Output = Result<(T, u64)>>>(
        &self,
        bytes: u64,
        send: impl Fn(Timeouts) -> F,
    ) -> Result<T> {
        let turn = tokio::select! {
            biased;
            _ = self.own.wait() => None,
            Some(turn) = self.shared.turn(Way::Read, bytes) => Some(turn),
        };
        if let Some(turn) = turn {
            match turn.read(&send).await {
                Ok(outcome) => return outcome,
                Err(timed_out) => _ = self.own.set(timed_out.leave()),
            }
        }
        self.own.wait().await.read(bytes, send).await
    }
}
