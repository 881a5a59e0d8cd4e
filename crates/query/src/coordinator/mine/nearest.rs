//! Goes down a vector ranking, to any depth.
//!
//! The codes tell which `unread` rows come next. A *slice* of those has its true vectors read, in the order of
//! the table, since near-duplicates lie side by side there. The rows that then score below all unread ones
//! have their place in the ranking, and are kept or passed over.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashSet;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_segment::Address;
use lakepin_segment::vector::values;
use lakepin_separation::{Crew, RankedVector, Separation, Slot, VectorSlots};

use super::MinedRow;
use super::quota::{Quota, too_deep};
use super::repeating::Among;
use super::steps::Steps;
use super::unread::Unread;
use crate::admission::{Reservation, Use, cores};
use crate::api::{ErrorCode, QueryError};
use crate::coordinator::aim::Aim;
use crate::failure::Result;
use crate::limits::{MINED_DEPTH, MINED_TIES};
use crate::protocol::RowId;
use crate::protocol::mining::RowWithFile;

/// Each slice reads pages all over the table, so it is better too large than too small.
const SLICE_MARGIN: f64 = 1.25;
/// A slice goes at most this many times as deep as the rows that its size was guessed from.
const MOST_GROWTH: usize = 16;
/// A slice has at most so many rows, and vectors of so many bytes.
const LARGEST_SLICE: (usize, usize) = (1 << 20, 512 << 20);
/// A sweep costs much the same however many rows it lists. So the first lists this many for each hit, if
/// rows may be passed over.
const FIRST_LISTED: usize = 20;
/// The vectors of a slice are fetched in parts of this size, so many at a time.
const FETCHES: (usize, usize) = (8 << 20, 10);
const OFFERS_AT_ONCE: usize = 4096;
/// A list has room to grow.
const BYTES_A_ROW: usize = 3 * size_of::<RowWithFile>() / 2;

/// A row whose true vector has been read.
struct RescoredRow {
    score: f64,
    address: Address,
    row: RowId,
    /// Its value of `distinct_by`, or the number that the quota has given its value.
    group: Option<u64>,
    /// Where the vector waits, if it is needed again.
    slot: Slot,
}

/// How far it has come.
struct Descent<'a> {
    steps: &'a Steps<'a>,
    aim: &'a Aim,
    limit: usize,
    unread: Unread,
    /// Rows that one of those may still beat.
    waiting: Vec<RescoredRow>,
    /// The values of `distinct_by` whose best row has been ranked.
    groups: HashSet<u64>,
    separation: Option<Separation>,
    quota: Option<Quota>,
    among: Option<&'a Among>,
    hits: Vec<RescoredRow>,
    /// After each few thousand rows, how many had been ranked and how many of them were kept.
    history: Vec<(usize, usize)>,
    memory: Vec<Reservation>,
}

/// The first `limit` hits that lie at least `separation` apart, keep to a `quota`, and are `among` some rows.
/// `note` hears how many there are so far.
pub async fn first(
    steps: &Steps<'_>,
    aim: &Aim,
    limit: usize,
    (separation, quota): (Option<f64>, Option<Quota>),
    among: Option<&Among>,
    note: impl Fn(usize),
) -> Result<Vec<MinedRow>> {
    let separation = separation.map(|least| {
        let (admission, mut granted) = (steps.query.dispatch.node.admission.clone(), Vec::new());
        let crew = Crew { threads: admission.cores.count, run: cores::on_threads };
        let may_grow =
            move |bytes| admission.reserve_spare(bytes).map(|it| granted.push(it)).is_some();
        Separation::new(
            VectorSlots::new(aim.query.values.len(), may_grow),
            aim.column.metric,
            least,
            crew,
        )
    });
    let (unread, waiting, groups, hits, memory) = Default::default();
    let history = vec![(0, 0)];
    let mut descent = Descent {
        steps,
        aim,
        limit,
        unread,
        waiting,
        groups,
        separation,
        quota,
        among,
        hits,
        history,
        memory,
    };
    while descent.hits.len() < limit && descent.unread.frontier() < f64::INFINITY {
        let mut slice = descent.next_slice().await?;
        descent.drop_full_values(&mut slice).await?;
        steps.run("vectors", descent.score(slice)).await?;
        steps.run("separation", descent.settle(&note)).await?;
    }
    // Without certain bounds, a row can come late.
    descent.hits.sort_by(nearer);
    let found = |RescoredRow { score, address, row, group, .. }| MinedRow {
        row,
        address,
        score: Some(score),
        group,
    };
    Ok(descent.hits.into_iter().map(found).collect())
}

impl Descent<'_> {
    fn ranked(&self) -> usize {
        self.history.last().map_or(0, |(ranked, _)| *ranked)
    }

    fn passes_over_rows(&self) -> bool {
        self.separation.is_some()
            || self.quota.is_some()
            || self.steps.query.plan.distinct_by.is_some()
    }

    /// How many more rows of the ranking will hold the missing hits, if they go on as its later half so far did.
    fn rows_needed(&self) -> usize {
        let (ranked, missing) = (self.ranked(), self.limit - self.hits.len());
        let half = self.history.partition_point(|(earlier, _)| *earlier <= ranked / 2) - 1;
        let (rows_before, hits_before) = self.history[half];
        let rows_a_hit =
            (ranked - rows_before + 1) as f64 / (self.hits.len() - hits_before + 1) as f64;
        let margin = if self.passes_over_rows() { SLICE_MARGIN } else { 1.02 };
        let rows = (margin * rows_a_hit * missing as f64) as usize;
        rows.min(MOST_GROWTH * ranked.max(missing)) + 64
    }

    async fn next_slice(&mut self) -> Result<Vec<RowWithFile>> {
        if self.ranked() >= MINED_DEPTH {
            return Err(too_deep(self.hits.len()).into());
        }
        let (steps, needed) = (self.steps, self.rows_needed());
        let largest =
            LARGEST_SLICE.0.min(LARGEST_SLICE.1 / size_of_val(&self.aim.query.values[..]));
        self.drop_beaten();
        if self.unread.listed.len() <= needed.min(largest) * 3 / 4 && !self.unread.is_all_listed() {
            let is_blind = self.ranked() == 0 && self.passes_over_rows() || self.among.is_some();
            let rows = if is_blind { FIRST_LISTED * self.limit } else { 2 * needed };
            self.cover(Unread::most_held(rows)).await?;
            steps
                .run("within", self.unread.sweep(steps, self.aim, self.quota.as_ref(), rows))
                .await?;
            self.drop_beaten();
        }
        // The slice takes each row that may score below the likely score of the last that is needed.
        let Unread { listed, .. } = &mut self.unread;
        let likely = listed.iter().map(|(_, near)| near.bounds.0.midpoint(near.bounds.1));
        let mut scores = likely.chain(self.waiting.iter().map(|row| row.score)).collect_vec();
        let cut = match needed < scores.len() {
            true => *scores.select_nth_unstable_by(needed, f64::total_cmp).1,
            false => f64::INFINITY,
        };
        let rows = listed.partition_point(|(_, near)| near.bounds.0 <= cut).clamp(1, largest);
        Ok(listed.drain(..rows.min(listed.len())).collect())
    }

    fn drop_beaten(&mut self) {
        let may_lead = |group: Option<u64>| group.is_none_or(|it| !self.groups.contains(&it));
        let is_among = |(file, near): &RowWithFile| {
            self.among
                .is_none_or(|rows| rows.get(&**file).is_some_and(|it| it.contains(&near.position)))
        };
        self.unread.listed.retain(|row| may_lead(row.1.group) && is_among(row));
    }

    /// Gives the rows of a `slice` their values under the quota, and spares the reads of those whose values are full.
    async fn drop_full_values(&mut self, slice: &mut Vec<RowWithFile>) -> Result<()> {
        let ranked = self.ranked() + slice.len();
        let Some(quota) = &mut self.quota else { return Ok(()) };
        let rows = slice.iter().map(|(_, near)| near.row).collect();
        let mut values = quota.values_of(self.steps, rows).await?.into_iter();
        slice.retain_mut(|(_, near)| {
            near.group = values.next();
            !near.group.is_some_and(|value| quota.passes_over(value))
        });
        self.history.push((ranked - slice.len(), self.hits.len()));
        Ok(())
    }

    /// Reads the true vectors of a `slice`.
    async fn score(&mut self, mut slice: Vec<RowWithFile>) -> Result<()> {
        self.cover(2 * slice.len()).await?;
        slice.sort_unstable_by_key(|(file, near)| {
            (near.row.segment, Arc::as_ptr(file).addr(), near.position)
        });
        let (steps, aim, field) = (self.steps, self.aim, self.aim.column.field);
        let address =
            |(file, near): &RowWithFile| Address { file: file.clone(), position: near.position };
        let parts =
            slice.chunks(FETCHES.0.div_ceil(size_of_val(&aim.query.values[..]))).map(|part| {
                let located =
                    move || part.iter().map(|row| (address(row), row.1.row.segment)).collect();
                let fetch = move || steps.query.fetcher().fetch(located(), vec![field]);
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
                    self.waiting.push(RescoredRow {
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
        let frontier = self.unread.frontier();
        self.waiting.sort_unstable_by(nearer);
        let later =
            self.waiting.split_off(self.waiting.partition_point(|row| row.score < frontier));
        let mut ranked = std::mem::replace(&mut self.waiting, later).into_iter();
        while self.hits.len() < self.limit && ranked.len() > 0 {
            let all_ranked = self.ranked() + ranked.len().min(OFFERS_AT_ONCE);
            let kept = self.kept_of(ranked.by_ref().take(OFFERS_AT_ONCE)).map_err(no_disk)?;
            self.hits.extend(kept.into_iter().take(self.limit - self.hits.len()));
            self.history.push((all_ranked, self.hits.len()));
            note(self.hits.len());
            self.steps.pause().await;
        }
        if !self.passes_over_rows() {
            self.waiting.truncate(self.limit - self.hits.len());
        }
        if self.waiting.len() > MINED_TIES && self.hits.len() < self.limit {
            let cause = format!(
                "more than {MINED_TIES} rows have nearly the same score: narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        Ok(())
    }

    /// Those of the ranking's next `rows` that their groups have room for, and that lie apart from all earlier hits.
    fn kept_of(
        &mut self,
        rows: impl Iterator<Item = RescoredRow>,
    ) -> std::io::Result<Vec<RescoredRow>> {
        let (mut kept, mut offered, mut open_values) = (Vec::new(), Vec::new(), HashSet::default());
        for row in rows {
            // Whether a value is full may depend on which of its offered rows lie apart.
            if let (Some(quota), Some(value)) = (&self.quota, row.group)
                && quota.is_full(value)
                && open_values.contains(&value)
            {
                kept.extend(self.apart(std::mem::take(&mut offered))?);
                open_values.clear();
            }
            let has_room = row.group.is_none_or(|group| match &mut self.quota {
                Some(quota) => quota.takes(group),
                None => self.groups.insert(group),
            });
            if has_room {
                open_values.extend(row.group);
                offered.push(row);
            } else if let Some(separation) = &mut self.separation {
                separation.shelf().free(row.slot);
            }
        }
        kept.extend(self.apart(offered)?);
        Ok(kept)
    }

    /// Those of `rows` that lie apart from all earlier hits. The others leave the quota again.
    fn apart(&mut self, mut rows: Vec<RescoredRow>) -> std::io::Result<Vec<RescoredRow>> {
        let Some(separation) = &mut self.separation else { return Ok(rows) };
        let offers = rows.iter().map(|it| RankedVector { slot: it.slot, place: it.row.into() });
        let mut verdicts = separation.keep(&offers.collect_vec())?.into_iter();
        for near in rows.extract_if(.., |_| verdicts.next() != Some(true)) {
            if let (Some(quota), Some(value)) = (&mut self.quota, near.group) {
                quota.give_back(value);
            }
        }
        Ok(rows)
    }

    /// Makes sure of the memory for its lists, and for so many `more` rows.
    async fn cover(&mut self, more: usize) -> Result<()> {
        let rows = self.unread.listed.len() + self.waiting.len() + more;
        let bytes = rows * BYTES_A_ROW + self.groups.capacity() * size_of::<u64>();
        let lacking = bytes.saturating_sub(self.memory.iter().map(|it| it.bytes() as usize).sum());
        let admission = &self.steps.query.dispatch.node.admission;
        let reserve = || async { Ok(admission.reserve(Use::Mined, lacking)?) };
        self.memory.push(self.steps.patiently(reserve).await?);
        Ok(())
    }
}

fn nearer(a: &RescoredRow, b: &RescoredRow) -> Ordering {
    a.score.total_cmp(&b.score).then_with(|| a.address.cmp(&b.address))
}

fn no_disk(cause: std::io::Error) -> QueryError {
    ErrorCode::Overloaded.because(format!(
        "the vectors do not fit in the node's memory, and its TMPDIR cannot hold the rest \
         ({cause}): retry, or lower `limit`"
    ))
}
