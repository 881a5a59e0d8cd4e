//! Work that goes on beside the fresh work, with the objects that it keeps to itself meanwhile.

use std::collections::HashSet;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::{Error, Result};

/// How long the inputs of a chore that failed are left alone.
const RETRY_PAUSE: Duration = Duration::from_secs(15);

/// Chores of one kind that are under way. Each has a plan `P`, and makes a `T`.
pub struct Chores<P, T> {
    running: JoinSet<Ended<P, T>>,
    busy: HashSet<ObjectId>,
}

/// A chore that has ended.
pub struct Ended<P, T> {
    /// What it kept to itself.
    pub inputs: Vec<ObjectId>,
    /// What it was started with.
    pub plan: P,
    /// What it made, unless it failed.
    pub made: Option<T>,
}

impl<P, T> Default for Chores<P, T> {
    fn default() -> Self {
        Self { running: JoinSet::new(), busy: HashSet::new() }
    }
}

impl<P: Send + 'static, T: Send + 'static> Chores<P, T> {
    /// How many are under way.
    pub fn count(&self) -> usize {
        self.running.len()
    }

    /// The inputs of those.
    pub fn busy(&self) -> &HashSet<ObjectId> {
        &self.busy
    }

    /// Starts `work` on `inputs`. If it fails, the log says that the planner cannot do `what`.
    pub fn start(
        &mut self,
        what: &'static str,
        inputs: Vec<ObjectId>,
        plan: P,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        self.busy.extend(&inputs);
        let run = async move {
            let made = work.await.inspect_err(|error| tracing::warn!(%error, "cannot {what}")).ok();
            if made.is_none() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Ended { inputs, plan, made }
        };
        self.running.spawn(run.in_current_span());
    }

    /// The next to end, or `None` if none is under way. Its inputs are free again.
    pub async fn next(&mut self) -> Option<Result<Ended<P, T>>> {
        let ended = self.running.join_next().await?.map_err(Error::from);
        ended.iter().flat_map(|ended| &ended.inputs).for_each(|id| _ = self.busy.remove(id));
        Some(ended)
    }
}
