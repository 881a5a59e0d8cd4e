//! Masks the rows that have died, in the segments that hold them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_segment::{Mask, RowSet};

use super::PARALLEL_READS;
use super::tasks::{KILL_TASK_ROWS, Positions, Tasks};
use crate::Result;
use crate::jobs::{Job, Kill, Killed, SegmentLayout};
use crate::ledger_run::FileRecord;
use crate::plan::contents::Holder;
use crate::plan::sizes::groups;

/// Looking one row up costs about as much as going through this many spans of a row map.
const SPANS_PER_LOOKUP: u64 = 256;

impl Tasks {
    /// Masks the rows that `holders` have in their files: all of those that are `gone`, and the `dying`
    /// positions of the others.
    pub async fn kill(
        &self,
        holders: Vec<Holder<'_>>,
        dying: &Positions,
        gone: &BTreeSet<Arc<str>>,
    ) -> Result<Killed> {
        let (cheap, dear): (Vec<_>, Vec<_>) =
            holders.iter().partition(|holder| may_be_cheap(holder, dying, gone));
        let without_tasks = async {
            let tries =
                cheap.iter().map(|holder| self.kill_cheaply(holder, dying, gone)).collect_vec();
            let tries: Vec<_> = stream::iter(tries).buffered(PARALLEL_READS).try_collect().await?;
            let rest = tries.iter().positions(Option::is_none).map(|at| cheap[at]).collect_vec();
            let mut parts = self.kill_in_tasks(&rest, dying, gone).await?;
            parts.extend(tries.into_iter().flatten());
            Ok(parts)
        };
        let (some, others) =
            tokio::try_join!(self.kill_in_tasks(&dear, dying, gone), without_tasks)?;
        let mut killed = Killed::default();
        for part in some.into_iter().chain(others) {
            killed.segments.extend(part.segments);
            killed.deaths.extend(part.deaths);
        }
        Ok(killed)
    }

    async fn kill_in_tasks(
        &self,
        holders: &[&Holder<'_>],
        dying: &Positions,
        gone: &BTreeSet<Arc<str>>,
    ) -> Result<Vec<Killed>> {
        let job = |holders: Vec<&Holder<'_>>| {
            let files = holders.iter().flat_map(|(_, files)| files).map(|record| &record.file);
            Job::Kill(Kill {
                gone: files.clone().filter_map(|it| gone.get(&it.location).cloned()).collect(),
                dying: files
                    .filter_map(|it| {
                        Some((
                            it.location.clone(),
                            (it.weight(1), dying.get(&it.location)?.clone()),
                        ))
                    })
                    .collect(),
                segments: holders.iter().map(|(entry, _)| entry.clone()).collect(),
            })
        };
        let jobs = groups(holders, |(entry, _)| SegmentLayout::cost(entry), KILL_TASK_ROWS)
            .map(job)
            .collect_vec();
        self.run_all(jobs).await
    }

    /// Drops a segment whose files have all gone, or else looks its dying rows up, which reads a block
    /// for each. Gives `None` if its row map allows neither.
    async fn kill_cheaply(
        &self,
        holder: &Holder<'_>,
        dying: &Positions,
        gone: &BTreeSet<Arc<str>>,
    ) -> Result<Option<Killed>> {
        let (mut entry, site) = (holder.0.clone(), &self.site);
        let finder = self.segments.row_finder(entry.row_map).await?;
        if finder.files().iter().all(|file| gone.contains(file)) {
            entry.live = 0;
            return Ok(Some(Killed { segments: vec![entry], deaths: Vec::new() }));
        }
        if !finder.can_find() || holder.1.iter().any(|it| gone.contains(&it.file.location)) {
            return Ok(None);
        }
        let (mut files, mut addresses) = (HashMap::new(), Vec::new());
        for FileRecord { file, .. } in &holder.1 {
            let Ok(index) = finder.files().binary_search(&file.location) else { continue };
            files.insert(index as u32, (&file.location, file.weight(1)));
            addresses.extend(dying[&file.location].iter().map(|position| (index as u32, position)));
        }
        let dead = async {
            let Some(mask) = entry.mask else { return Ok(RowSet::empty()) };
            site.read(mask, |reads| Ok(Mask::open(reads, mask)?.dead().clone())).await
        };
        let rows = site.read(entry.row_map, |reads| finder.rows_at(reads, &addresses));
        let (dead, mut rows) = tokio::try_join!(dead, rows)?;
        rows.retain(|(row, _)| !dead.contains(*row));
        entry.live -= rows.len() as u32;
        if !rows.is_empty() && entry.live > 0 {
            let newly_dead = RowSet::from_sorted(rows.iter().map(|(row, _)| *row).sorted());
            let (mask, bytes) = Mask::write(&dead.or(&newly_dead));
            self.batch.put(vec![(mask, bytes)]).await?;
            entry.mask = Some(mask);
        }
        let mut deaths = Vec::new();
        for (location, weight) in rows.iter().map(|(_, file)| files[file]) {
            entry.weight -= weight;
            deaths.push((location.clone(), 1));
        }
        Ok(Some(Killed { segments: vec![entry], deaths }))
    }
}

/// Whether a segment may lose all its rows, or loses only a few.
fn may_be_cheap((entry, files): &Holder<'_>, dying: &Positions, gone: &BTreeSet<Arc<str>>) -> bool {
    let lost = files.iter().filter(|it| gone.contains(&it.file.location)).map(|it| it.live);
    let dying: Option<u64> = files.iter().map(|it| Some(dying.get(&it.file.location)?.len())).sum();
    lost.sum::<u64>() >= entry.live.into()
        || dying.is_some_and(|rows| rows * SPANS_PER_LOOKUP < SegmentLayout::cost(entry))
}
