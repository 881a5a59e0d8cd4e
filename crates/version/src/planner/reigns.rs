//! When each retained snapshot was the head of `main`.
//!
//! Expiry and the deletion of old metadata files take the table's own proof of that away. So the
//! planner writes it into the index's log: with each publication what the table shows plainly, and
//! beside that what takes a look at earlier metadata files, so that no version waits for those.

use std::collections::HashSet;

use futures::future::join_all;
use iceberg::spec::SnapshotLog;
use itertools::Itertools;
use lakepin_lake::Table;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::metadata::heads::{are_neighbours, are_plainly_neighbours, first_state_after};
use crate::planner::ancestry::{cut_links, unrecorded_heads};
use crate::planner::publish::Publisher;
use crate::stored::history::{Reign, ReignStart, SnapshotLink};
use crate::stored::log::versions::Versions;

/// How many reigns are looked up at once, and then written.
const LOOK_UPS_AT_ONCE: usize = 16;

/// The reigns that `log` lacks and that only earlier metadata files may show, newest first, each with
/// the entry that follows it in the table's log of heads, unless expiry has cut it off that.
fn doubts<'a>(index: &'a Index, log: &Versions) -> Vec<(SnapshotLog, Option<&'a SnapshotLog>)> {
    let metadata = &*index.table.metadata;
    let logged = unrecorded_heads(metadata, log)
        .filter(|(before, after)| !are_plainly_neighbours(metadata, before, after))
        .map(|(before, after)| (before.clone(), Some(after)));
    let known: HashSet<_> = log.reigns().map(|reign| reign.snapshot_id).collect();
    let log_begins_ms = metadata.history().first().map_or(i64::MAX, |first| first.timestamp_ms);
    let cut_off = (metadata.snapshots())
        .filter(|it| it.timestamp_ms() < log_begins_ms && !known.contains(&it.snapshot_id()))
        .map(|it| SnapshotLog { snapshot_id: it.snapshot_id(), timestamp_ms: it.timestamp_ms() });
    let is_covered = index.latest().covers(metadata);
    let can_be_searched =
        |id: i64| log.entry(id).is_some() || metadata.snapshot_by_id(id).is_some_and(&is_covered);
    (logged.chain(cut_off.map(|start| (start, None))))
        .filter(|(start, _)| can_be_searched(start.snapshot_id))
        .sorted_by_key(|(start, _)| std::cmp::Reverse((start.timestamp_ms, start.snapshot_id)))
        .collect()
}

/// The first reign of a snapshot from its `start` on, if the table's metadata files show it.
async fn look_up(
    table: &Table,
    start: &SnapshotLog,
    next: Option<&SnapshotLog>,
) -> Result<Option<Reign>> {
    if let Some(next) = next
        && are_neighbours(table, &table.metadata, start, next).await?
    {
        return Ok(Some(Reign::between(start, next)));
    }
    let is_its = |it: &&SnapshotLog| {
        it.snapshot_id == start.snapshot_id && it.timestamp_ms >= start.timestamp_ms
    };
    let mut at_ms = start.timestamp_ms;
    while let Some(state) = first_state_after(table, at_ms).await? {
        let mut heads = state.history().iter();
        match (heads.find(is_its), heads.next()) {
            (Some(before), Some(after)) => {
                let is_shown = are_neighbours(table, &state, before, after).await?;
                return Ok(is_shown.then(|| Reign::between(before, after)));
            }
            // It became the head only after its commit, as by a fast-forward.
            (Some(before), None) if before.timestamp_ms > at_ms => at_ms = before.timestamp_ms,
            _ => break,
        }
    }
    Ok(None)
}

impl Publisher {
    /// Looks up some of the reigns that the table no longer shows by itself, and records them. Says
    /// whether there were any. Those in `tried` are left out, and it makes no request without others.
    ///
    /// It also traces the lines that an expiry has cut. No publication may come in time, or wait for a branch.
    pub async fn look_up_reigns(&self, tried: &mut HashSet<ReignStart>) -> Result<bool> {
        let index = self.follower.latest();
        let log = Versions::load_what_is_left(&mut index.state.clone(), &index.store).await?;
        let start = |it: &SnapshotLog| (it.snapshot_id, it.timestamp_ms);
        tried.retain(|&(id, _)| index.table.metadata.snapshot_by_id(id).is_some());
        let mut doubts = doubts(&index, &log);
        doubts.retain(|(it, _)| !tried.contains(&start(it)) && !index.may_lag());
        doubts.truncate(LOOK_UPS_AT_ONCE);
        let look_ups = doubts.iter().map(|(start, next)| look_up(&index.table, start, *next));
        let outcomes = join_all(look_ups.collect_vec()).await;
        let found = outcomes.iter().flatten().flatten();
        let found = found.map(|it| it.in_history_of(&index.table.metadata)).collect_vec();
        self.record_history(&found, &[]).await?;
        let mut passing = None;
        for ((it, _), outcome) in doubts.iter().zip(outcomes) {
            match outcome {
                Err(Error::Lake(error)) if error.is_transient() => passing = Some(error),
                _ => _ = tried.insert(start(it)),
            }
        }
        if !index.may_lag() {
            self.record_history(&[], &cut_links(&index, &log).await?).await?;
        }
        passing.map_or(Ok(!doubts.is_empty()), |error| Err(error.into()))
    }

    async fn record_history(&self, reigns: &[Reign], links: &[SnapshotLink]) -> Result<()> {
        if reigns.is_empty() && links.is_empty() {
            return Ok(());
        }
        let _turn = self.fence.lock().await;
        loop {
            let base = self.follower.latest();
            let mut next = base.state.clone();
            let log = Versions::load_what_is_left(&mut next, &base.store).await?;
            let links = links.iter().copied().filter(|it| log.any_link(it.id).is_none());
            let reigns = reigns.iter().copied().filter(|it| !log.reigns().contains(it));
            next.log.add_history([], links, reigns);
            log.spill(&mut next, &base.table, &base.store).await?;
            if next == base.state || self.follower.replace(&base, next).await? {
                return Ok(());
            }
        }
    }
}
