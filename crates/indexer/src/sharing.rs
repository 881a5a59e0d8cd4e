//! How tables share the room that a machine has for the tasks of one urgency.
//!
//! Nobody knows how long a task takes before it has run. So it is not enough to hand out the room
//! that comes free: a table with less than an equal share starts its tasks beside those of a table
//! with more, and if memory is short it has that table's youngest task stopped.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::demand::{Demand, SHARES_PER_CORE, Urgency};

/// A table counts as waiting for this long after one of its tasks found no room.
pub const WAITING_TIME: Duration = Duration::from_secs(1);
/// Ordinary tasks end within about this time, so none is stopped for a table that has waited less.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// What a machine has for the tasks of one urgency.
pub struct Room {
    pub most_shares: u64,
    pub free_bytes: u64,
}

/// The running tasks of one urgency, by table.
#[derive(Default)]
pub struct RunningTasks(HashMap<ObjectId, TableLoad>);

#[derive(Default)]
struct TableLoad {
    /// Oldest first, each with the means to stop it.
    tasks: Vec<(Demand, Arc<CancellationToken>)>,
    /// The first and the last of an unbroken series of refusals.
    refused: Option<(Instant, Instant)>,
}

impl TableLoad {
    fn shares(&self) -> u64 {
        self.tasks.iter().map(|(demand, _)| demand.shares()).sum()
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.refused.filter(|(_, last)| last.elapsed() < WAITING_TIME).map(|(first, _)| first)
    }

    /// Stops the task that has done the least, if that is a step towards freeing so many `bytes`. The
    /// oldest task always goes on, so every table makes progress.
    fn give_way(&self, bytes: u64) {
        let younger = self.tasks.get(1..).unwrap_or_default();
        let can_free = younger.iter().map(|(demand, _)| demand.memory_bytes).sum::<u64>() >= bytes;
        if let Some((_, recall)) = younger.last().filter(|it| can_free && !it.1.is_cancelled()) {
            tracing::info!("a task of another table gives way, since memory is short");
            recall.cancel();
        }
    }
}

impl RunningTasks {
    pub fn shares(&self) -> u64 {
        self.0.values().map(TableLoad::shares).sum()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.0.values().flat_map(|table| &table.tasks).map(|(demand, _)| demand.memory_bytes).sum()
    }

    /// Takes on a task of `table` if it may start now, and returns what tells it to stop. A task that is
    /// alone always may. Room that comes free goes to the waiting table that has the least.
    pub fn admit(
        &mut self,
        table: ObjectId,
        demand: Demand,
        Room { most_shares, free_bytes }: Room,
    ) -> Option<Arc<CancellationToken>> {
        self.0.retain(|_, one| !one.tasks.is_empty() || one.waiting_since().is_some());
        let own = self.0.entry(table).or_default();
        let (own_shares, waiting_since) = (own.shares(), own.waiting_since());
        let waiting = self.0.values().filter(|one| one.waiting_since().is_some());
        let is_next = waiting.map(TableLoad::shares).all(|shares| shares >= own_shares);

        let equal_share = (most_shares / self.0.len() as u64).max(SHARES_PER_CORE);
        let (shares, wanted) = (self.shares(), own_shares + demand.shares());
        let greatest = self.0.values().max_by_key(|one| one.shares());
        let debtor = greatest.filter(|one| wanted <= equal_share && wanted < one.shares());
        let most_shares = if debtor.is_some() { 2 * most_shares } else { most_shares };
        let has_cores = is_next && shares + demand.shares() <= most_shares;
        let lacking_bytes = demand.memory_bytes.saturating_sub(free_bytes);
        // A task that no commit waits for is not worth the loss of another's work.
        let is_overdue = demand.urgency == Urgency::Fresh
            && waiting_since.is_some_and(|since| since.elapsed() >= PATIENCE);
        if has_cores && lacking_bytes > 0 && is_overdue {
            debtor.inspect(|debtor| debtor.give_way(lacking_bytes));
        }

        let (own, now) = (self.0.entry(table).or_default(), Instant::now());
        if shares > 0 && (!has_cores || lacking_bytes > 0) {
            own.refused = Some((waiting_since.unwrap_or(now), now));
            return None;
        }
        let recall = Arc::<CancellationToken>::default();
        own.refused = None;
        own.tasks.push((demand, recall.clone()));
        Some(recall)
    }

    /// Takes in that the task which was given `recall` has ended.
    pub fn end(&mut self, table: ObjectId, recall: &Arc<CancellationToken>) {
        let end = |own: &mut TableLoad| own.tasks.retain(|(_, other)| !Arc::ptr_eq(other, recall));
        self.0.entry(table).and_modify(end);
    }
}
