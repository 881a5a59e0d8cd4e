//! Goes down a vector ranking, to any depth.
//!
//! A sweep of the codes lists the next rows by the least score that each may have. A *slice* of that list has its
//! true vectors read, in the order of the table, since near-duplicates lie side by side there. The rows that then
//! score below all that are still unread have their place in the ranking, and are kept or passed over.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_segment::vector::values;
use lakepin_segment::{Address, RowSet};
use lakepin_separation::{Offer, Separation, Shelf, Slot};

use super::Found;
use super::steps::Steps;
use crate::admission::{Allowance, Use};
use crate::api::{ErrorCode, QueryError};
use crate::coordinator::aim::Aim;
use crate::failure::Result;
use crate::limits::{MINED_DEPTH, MINED_TIES};
use crate::mount::Kind;
use crate::protocol::mining::{
    Listed, Mark, MineTask, SHARES, Shortlist, Shortlisted, Stretch, by_mark,
};
use crate::protocol::{RowId, Task};

/// A sweep costs the same however many rows it lists, so it lists this many times those of the next slice.
const LOOK_AHEAD: usize = 8;
const LISTED_ROWS: Range<usize> = 1 << 16..1 << 20;
/// These shares are swept first, to learn at which score the list should end.
const SAMPLED_SHARES: u32 = SHARES / 64;
/// One call to a node sweeps about so many rows, counted once for each example.
const SWEPT_AT_ONCE: u64 = 1 << 27;
const SWEEPS_AT_ONCE: u32 = 4;
const SLICE_BYTES: usize = 512 << 20;
/// The vectors of a slice are fetched in parts of this size, so many at a time.
const FETCHES: (usize, usize) = (8 << 20, 10);
const OFFERS_AT_ONCE: usize = 4096;

/// A row whose true vector has been read.
struct Scored {
    score: f64,
    address: Address,
    row: RowId,
    group: Option<u64>,
    /// Where the vector waits, if it is needed again.
    slot: Slot,
}

/// How far it has come.
struct Descent<'a> {
    steps: &'a Steps<'a>,
    aim: &'a Aim,
    limit: usize,
    /// Rows that are yet to be read, by their marks.
    listed: VecDeque<Listed>,
    /// Where the last sweep ended, if there was one. It has no mark if it listed all rows.
    swept: Option<Option<Mark>>,
    /// Rows that one of those may still beat.
    waiting: Vec<Scored>,
    /// The values of `distinct_by` whose best row has been ranked.
    groups: HashSet<u64>,
    separation: Option<Separation>,
    hits: Vec<Scored>,
    memory: Allowance,
}

/// The first `limit` hits that lie at least `separation` apart. `note` hears how many there are so far.
pub async fn first(
    steps: &Steps<'_>,
    aim: &Aim,
    limit: usize,
    separation: Option<f64>,
    note: impl Fn(usize),
) -> Result<Vec<Found>> {
    let (admission, dimensions) = (&steps.query.node.admission, aim.query.values.len());
    let (spare, mut granted) = (admission.clone(), Vec::new());
    let shelf = Shelf::new(dimensions, move |bytes| {
        spare.reserve_spare(bytes).map(|it| granted.push(it)).is_some()
    });
    let separation = separation.map(|least| Separation::new(shelf, aim.column.metric, least));
    let ((listed, waiting, groups, hits), memory) =
        (Default::default(), admission.allowance(Use::Mined));
    let mut descent = Descent {
        steps,
        aim,
        limit,
        listed,
        swept: None,
        waiting,
        groups,
        separation,
        hits,
        memory,
    };

    let most_rows = (SLICE_BYTES / size_of_val(&aim.query.values[..])).min(LISTED_ROWS.end / 2);
    let (mut read, mut rows_a_hit) = (0, 1.0);
    while descent.hits.len() < limit && descent.frontier() < f64::INFINITY {
        if read >= MINED_DEPTH {
            return Err(too_deep(descent.hits.len()).into());
        }
        // Each slice reads pages all over the table, so it is better a little too large than too small.
        let needed = 1.15 * rows_a_hit * (limit - descent.hits.len()) as f64 + 64.0;
        let rows = (needed as usize).min(limit.max(4 * read) * 5 / 4 + 64).min(most_rows);
        let slice = descent.next_slice(rows).await?;
        let (rows, hits_before) = (slice.len(), descent.hits.len());
        steps.run("vectors", descent.score(slice)).await?;
        steps.run("separation", descent.settle(&note)).await?;
        rows_a_hit = (rows + 1) as f64 / (descent.hits.len() - hits_before + 1) as f64;
        read += rows;
    }
    // Without certain bounds, a row can come late.
    descent.hits.sort_by(nearer);
    let found = |Scored { score, address, row, group, .. }| Found {
        row,
        address,
        score: Some(score),
        group,
    };
    Ok(descent.hits.into_iter().map(found).collect())
}

impl Descent<'_> {
    /// No row that is yet to be read scores below this.
    fn frontier(&self) -> f64 {
        match (self.listed.front(), self.swept) {
            (Some((_, next)), _) => next.bounds.0.min(f64::MAX),
            (None, Some(until)) => until.map_or(f64::INFINITY, |until| until.lower.min(f64::MAX)),
            (None, None) => f64::NEG_INFINITY,
        }
    }

    /// At most so many `rows`.
    async fn next_slice(&mut self, rows: usize) -> Result<Vec<Listed>> {
        if self.listed.len() < rows / 2 && self.swept != Some(None) {
            let passes_over =
                self.separation.is_some() || self.steps.query.plan.distinct_by.is_some();
            let depth = if passes_over { LOOK_AHEAD * rows } else { rows * 3 / 2 };
            let depth = depth.clamp(LISTED_ROWS.start, LISTED_ROWS.end);
            let steps = self.steps;
            let mut list = steps.run("within", self.sweep(depth)).await?;
            list.rows.sort_unstable_by(by_mark);
            self.listed.extend(list.rows);
            self.swept = Some(list.until);
        }
        if !self.groups.is_empty() {
            self.listed
                .retain(|(_, near)| near.group.is_none_or(|group| !self.groups.contains(&group)));
        }
        Ok(self.listed.drain(..rows.min(self.listed.len())).collect())
    }

    /// About the next `depth` rows beyond the last sweep.
    async fn sweep(&mut self, depth: usize) -> Result<Shortlist> {
        let (steps, aim, query) = (self.steps, self.aim, self.steps.query);
        let (matching, sweep, after) =
            (query.vector_matching(Some(aim)), aim.sweep(), self.swept.flatten());
        let segments: RowSet = query.segments_matching(&matching).await;
        let ask = |shares: Range<u32>, until, most| {
            let (field, stretch) = (aim.column.field, Stretch { shares, after, until, most });
            let task =
                Task::Mine(MineTask::Nearest { field, sweep: sweep.clone(), stretch }.into());
            let (segments, matching) = (&segments, &matching);
            let ask = move || {
                query.ask::<Shortlisted>(
                    fastrand::u64(..),
                    segments,
                    matching.clone(),
                    task.clone(),
                )
            };
            steps.patiently(ask).boxed()
        };
        let rows: u64 = segments
            .iter()
            .map(|it| u64::from(query.version.root.segments[it as usize].live))
            .sum();
        let share_of = |shares: u32| (depth * shares as usize).div_ceil(SHARES as usize);
        let (mut list, mut first) = (Shortlist::default(), 0);
        if rows > depth as u64 {
            first = SAMPLED_SHARES;
            ask(0..first, None, share_of(first))
                .await?
                .into_iter()
                .for_each(|(_, found)| list.add(found));
            list.keep(share_of(first));
        }
        let nodes =
            query.version.placement(Kind::Segment).width().min(segments.len() as usize).max(1);
        let calls = (rows * sweep.queries.len() as u64).div_ceil(SWEPT_AT_ONCE * nodes as u64);
        let shares = (SHARES - first).div_ceil((calls as u32).max(SWEEPS_AT_ONCE));
        let starts = (first..SHARES).step_by(shares as usize);
        let asked =
            starts.map(|start| ask(start..start + shares, list.until, 4 * share_of(shares)));
        let mut replies = stream::iter(asked.collect_vec()).buffered(SWEEPS_AT_ONCE as usize);
        while let Some(replies) = replies.next().await.transpose()? {
            replies.into_iter().for_each(|(_, found)| list.add(found));
            self.cover(list.rows.len())?;
            if list.rows.len() > 2 * depth {
                list.keep(depth * 3 / 2);
            }
        }
        list.keep(depth * 3 / 2);
        Ok(list)
    }

    /// Reads the true vectors of a `slice`.
    async fn score(&mut self, mut slice: Vec<Listed>) -> Result<()> {
        self.cover(slice.len())?;
        slice.sort_unstable_by_key(|(file, near)| {
            (near.row.segment, Arc::as_ptr(file).addr(), near.position)
        });
        let (steps, aim, field) = (self.steps, self.aim, self.aim.column.field);
        let address =
            |(file, near): &Listed| Address { file: file.clone(), position: near.position };
        let parts =
            slice.chunks(FETCHES.0.div_ceil(size_of_val(&aim.query.values[..]))).map(|part| {
                let located =
                    move || part.iter().map(|row| (address(row), row.1.row.segment)).collect();
                let fetch = move || steps.query.fetch(located(), vec![field]);
                steps.patiently(fetch).map(move |rows| rows.map(|rows| (part, rows))).boxed()
            });
        let mut parts = stream::iter(parts.collect_vec()).buffer_unordered(FETCHES.1);
        while let Some((part, rows)) = parts.next().await.transpose()? {
            for listed @ (_, near) in part {
                let address = address(listed);
                let vector =
                    rows.value(&address, field).and_then(|(array, row)| values(array, row));
                let Some(vector) = vector.filter(|it| it.len() == aim.query.values.len()) else {
                    continue;
                };
                let score = aim.distance(&aim.query.values, &vector);
                if score <= aim.ceiling {
                    let slot = self.separation.as_mut().map(|it| it.shelf().put(&vector));
                    let slot = slot.transpose().map_err(no_disk)?.unwrap_or_default();
                    self.waiting.push(Scored {
                        score,
                        address,
                        row: near.row,
                        group: near.group,
                        slot,
                    });
                }
            }
        }
        Ok(())
    }

    /// Keeps or passes over the rows that no unread one can beat.
    async fn settle(&mut self, note: impl Fn(usize)) -> Result<()> {
        let frontier = self.frontier();
        self.waiting.sort_unstable_by(nearer);
        let later =
            self.waiting.split_off(self.waiting.partition_point(|row| row.score < frontier));
        let mut ranked = std::mem::replace(&mut self.waiting, later).into_iter();
        while self.hits.len() < self.limit && ranked.len() > 0 {
            let is_best_of_group =
                |row: &Scored| row.group.is_none_or(|group| self.groups.insert(group));
            let (mut rows, beaten): (Vec<_>, Vec<_>) =
                ranked.by_ref().take(OFFERS_AT_ONCE).partition(is_best_of_group);
            if let Some(separation) = &mut self.separation {
                beaten.iter().for_each(|row| separation.shelf().free(row.slot));
                let offers = rows.iter().map(|it| Offer { slot: it.slot, place: it.row.into() });
                let mut verdicts =
                    separation.keep(&offers.collect_vec()).map_err(no_disk)?.into_iter();
                rows.retain(|_| verdicts.next() == Some(true));
            }
            self.hits.extend(rows.into_iter().take(self.limit - self.hits.len()));
            note(self.hits.len());
            self.steps.pause().await;
        }
        if self.separation.is_none() && self.steps.query.plan.distinct_by.is_none() {
            self.waiting.truncate(self.limit - self.hits.len());
        }
        if self.waiting.len() > MINED_TIES {
            let cause = format!(
                "more than {MINED_TIES} rows have nearly the same score: narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        Ok(())
    }

    /// Makes sure of the memory for its lists, and for `more` rows.
    fn cover(&mut self, more: usize) -> Result<()> {
        let rows = self.listed.len() + self.waiting.len() + more;
        Ok(self
            .memory
            .require(rows * Shortlist::BYTES_A_ROW + 2 * self.groups.len() * size_of::<u64>())?)
    }
}

fn nearer(a: &Scored, b: &Scored) -> Ordering {
    a.score.total_cmp(&b.score).then_with(|| a.address.cmp(&b.address))
}

fn too_deep(hits: usize) -> QueryError {
    ErrorCode::TooLarge.because(format!(
        "the first {MINED_DEPTH} rows of the ranking hold only {hits} hits: lower `limit` or `min_separation`"
    ))
}

fn no_disk(cause: std::io::Error) -> QueryError {
    ErrorCode::Overloaded.because(format!(
        "the vectors do not fit in the node's memory, and its TMPDIR cannot hold the rest ({cause}): retry, or lower `limit`"
    ))
}
