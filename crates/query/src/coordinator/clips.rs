//! `clips` with `steps`: each group's first run of rows that meet some conditions in turn.
//!
//! It lists all rows of the rarest step. The other steps are then asked only for their rows near those, for a
//! lot of groups at a time, in the groups' order and until the page is full.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use arrow::error::ArrowError;
use foldhash::HashMap;
use futures::future::try_join_all;
use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::Type;
use itertools::{Itertools, izip};
use lakepin_blocks::{from_bytes, to_bytes};
use lakepin_segment::filter::bound::{
    Condition, KeyRanges, NANOS_PER_DAY, NANOS_PER_MICRO, float_of_rank,
};
use lakepin_segment::filter::{Key, Predicate, ValueReach};

use super::cursor::PagingProgress;
use super::facets::Counted;
use super::lots::lots;
use super::ordered::ExactRanking;
use super::page::{HitPage, Rest, hit};
use super::plan::{ClipPlan, Plan};
use super::rows::RowFetcher;
use super::tallies::TallyCollector;
use crate::admission::{Reservation, Use};
use crate::api::{ClipBounds, ErrorCode, Hit, QueryError};
use crate::failure::Result;
use crate::limits::STEP_ROWS;
use crate::protocol::steps::{
    BYTES_A_STEP_ROW, Group, StepRow, StepRows, StepSearch, bytes_of_group,
};
use crate::protocol::{
    Counting, Matching, Order, Place, RowId, SegmentTask, SortKey, Tally, Window,
};

/// A lot has about so many rows of the rarest step.
const LOT_ROWS: usize = 1 << 15;

/// One step's rows by group, each by ascending `order`.
type Listed = BTreeMap<Group, Vec<StepRow>>;

/// Finds the clips of one query.
#[derive(Clone, Copy)]
pub struct ClipFinder<'a> {
    pub exact: ExactRanking<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub clips: &'a ClipPlan,
    pub progress: &'a PagingProgress,
    pub counts: bool,
}

struct Clip {
    group: Group,
    bounds: [i128; 2],
    /// The rows of the first step that tie at its start.
    firsts: Vec<RowId>,
}

impl ClipFinder<'_> {
    /// A page, the count if it is wanted, and the page's bounds as a column.
    pub async fn answer(self) -> Result<(HitPage, Counted, ArrayRef)> {
        let after = self.progress.last.as_ref().and_then(|place| match &place.key {
            SortKey::Value(Key::Bytes(group)) => from_bytes::<Group>(group).ok(),
            _ => None,
        });
        let matchings = self.matchings(after.as_ref().filter(|_| !self.counts));
        let rows = try_join_all(matchings.iter().map(|it| self.count(it))).await?;
        let rarest = rows.iter().position_min().unwrap_or_default();
        let too_common = || too_large("the rarest step matches", "narrow it or the filter");
        if rows[rarest] > STEP_ROWS as u64 {
            return Err(too_common().into());
        }
        let (rare, _memory) =
            self.list(matchings[rarest].clone(), None).await?.ok_or_else(too_common)?;
        let is_ahead = |group: &Group| after.as_ref().is_none_or(|after| group > after);
        let rare = rare.iter().filter(|(group, _)| self.counts || is_ahead(group));
        let mut unread = lots(rare, LOT_ROWS, |(_, rows)| rows.len());
        unread.reverse();
        let (mut page, mut count, limit) = (Vec::new(), 0, self.plan.limit);
        let (mut page_memory, mut page_bytes) =
            (self.exact.dispatch.node.admission.allowance(Use::Clips), 0);
        while let Some(mut lot) = unread.pop().filter(|_| self.counts || page.len() <= limit) {
            let Some(clips) = self.clips_in(&lot, &matchings, rarest).await? else {
                if lot.len() == 1 {
                    return Err(
                        too_large("in one group, a step matches", "narrow it or `within`").into()
                    );
                }
                unread.extend([lot.split_off(lot.len() / 2), lot]);
                continue;
            };
            count += clips.len() as u64;
            let room = limit + 1 - page.len();
            for clip in clips.into_iter().filter(|clip| is_ahead(&clip.group)).take(room) {
                page_bytes += bytes_of_group(&clip.group) + clip.firsts.len() * BYTES_A_STEP_ROW;
                page.push(clip);
            }
            if !page_memory.covers(page_bytes) {
                break;
            }
        }
        let _page_memory = page_memory.finish()?;
        let more = page.len() > limit;
        page.truncate(limit);
        let counted = Counted { rows: self.counts.then_some(count), ..Counted::default() };
        Ok((self.page(&page, more).await?, counted, bounds_as_arrow(&page, &self.clips.kind)?))
    }

    /// The rows of each step, without most of the groups that come before the one `from`.
    fn matchings(self, from: Option<&Group>) -> Vec<Matching> {
        let ahead =
            from.and_then(|group| group.first()).map_or(Condition::Constant(true), |first| {
                Condition::within(self.clips.by[0], false, KeyRanges::new([(first.clone(), None)]))
            });
        let shared = narrowed(self.plan.matching.clone(), ahead);
        self.clips.steps.iter().map(|step| narrowed(shared.clone(), step.0.clone())).collect()
    }

    async fn count(self, matching: &Matching) -> Result<u64> {
        let ExactRanking { dispatch, directory } = self.exact;
        let shares = TallyCollector { dispatch, directory }
            .shares(matching.clone(), Counting::default())
            .await?;
        shares.iter().map(|share| Ok(from_bytes::<Tally>(&share.tally)?.all.rows)).sum()
    }

    /// The `matching` rows, if they lie `near`. Absent if they are more than the limit.
    async fn list(
        self,
        matching: Matching,
        near: Option<Vec<(Group, Vec<RangeInclusive<i128>>)>>,
    ) -> Result<Option<(Listed, Reservation)>> {
        let (ExactRanking { dispatch, directory }, ClipPlan { by, order, .. }) =
            (self.exact, self.clips);
        let segments = directory.segments_matching(&matching).await;
        let task = SegmentTask::Step(StepSearch { by: by.clone(), order: *order, near }.into());
        let replies =
            dispatch.ask::<Option<StepRows>>(fastrand::u64(..), &segments, matching, task).await?;
        let Some(replies) = replies.into_iter().map(|(_, rows)| rows).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let rows: usize = replies.iter().flatten().map(|(_, rows)| rows.len()).sum();
        if rows > STEP_ROWS {
            return Ok(None);
        }
        let group_bytes: usize =
            replies.iter().flatten().map(|(group, _)| bytes_of_group(group)).sum();
        let memory =
            dispatch.node.admission.reserve(Use::Clips, group_bytes + rows * BYTES_A_STEP_ROW)?;
        let sort = || {
            let mut listed = Listed::new();
            for (group, rows) in replies.into_iter().flatten() {
                listed.entry(group).or_default().extend(rows);
            }
            listed.values_mut().for_each(|rows| rows.sort_unstable());
            listed
        };
        Ok(Some((dispatch.node.compute(rows <= LOT_ROWS, sort).await, memory)))
    }

    /// Those of a `lot` of groups, each of which comes with its rows of the `rarest` step. Absent if
    /// another step has too many rows near those.
    async fn clips_in(
        self,
        lot: &[(&Group, &Vec<StepRow>)],
        matchings: &[Matching],
        rarest: usize,
    ) -> Result<Option<Vec<Clip>>> {
        let ClipPlan { by, within, .. } = self.clips;
        let listed = matchings.iter().enumerate().map(async |(step, matching)| {
            if step == rarest {
                return Ok(Some(None));
            }
            let matching = by.iter().enumerate().fold(matching.clone(), |matching, (at, field)| {
                narrowed(
                    matching,
                    Predicate::one_of(*field, lot.iter().map(|(group, _)| &group[at])).0,
                )
            });
            let near = lot.iter().map(|(group, rows)| {
                (Group::clone(group), ranges_near(rows, *within, step < rarest))
            });
            self.list(matching, Some(near.collect())).await.map(|listed| listed.map(Some))
        });
        let listed = try_join_all(listed.collect_vec()).await?;
        let Some(listed) = listed.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let clip_of = |&(group, rare): &(&Group, &Vec<StepRow>)| {
            let rows = listed
                .iter()
                .map(|step| step.as_ref().map_or(Some(rare), |(rows, _)| rows.get(group)));
            let rows: Vec<&[StepRow]> =
                rows.map(|rows| rows.map(Vec::as_slice)).collect::<Option<_>>()?;
            let bounds @ [start, _] = first_clip(&rows, *within)?;
            let firsts = rows[0].iter().filter(|(value, _)| *value == start).map(|(_, row)| *row);
            Some(Clip { group: group.clone(), bounds, firsts: firsts.collect() })
        };
        let clips = || lot.iter().filter_map(clip_of).collect();
        Ok(Some(self.exact.dispatch.node.compute(false, clips).await))
    }

    /// Of the rows that tie at a clip's start, the hit is the one with the lowest address.
    async fn page(self, clips: &[Clip], more: bool) -> Result<HitPage> {
        let among =
            clips.iter().flat_map(|clip| &clip.firsts).copied().sorted_unstable().collect_vec();
        let window = Window { depth: among.len(), ..Window::default() };
        let matching = Matching { among: Some(among), ..Matching::default() };
        let ranked = self.exact.first(matching, Some(&Order::Address), window).await?;
        let addresses: HashMap<_, _> =
            ranked.into_iter().map(|it| (it.row, it.place.address)).collect();
        let first_of = |clip: &Clip| {
            let located =
                clip.firsts.iter().filter_map(|row| Some((addresses.get(row)?, row.segment)));
            let lost = || ErrorCode::Internal.because("a clip's first row has no address");
            located.min().map(|(address, segment)| (address.clone(), segment)).ok_or_else(lost)
        };
        let firsts: Vec<_> = clips.iter().map(first_of).try_collect()?;
        let last = clips.last().zip(firsts.last()).map(|(clip, (address, _))| Place {
            key: SortKey::Value(Key::Bytes(to_bytes(&clip.group).into())),
            address: address.clone(),
        });
        let (hits, last) =
            (self.progress.hits.saturating_add(clips.len()), last.or(self.progress.last.clone()));
        let progress = PagingProgress { hits, last, ..self.progress.clone() };
        let hits = izip!(clips, &firsts).map(|(clip, (address, _))| {
            let [start, end] =
                clip.bounds.map(|value| Key::Number(value).to_json(&self.clips.kind));
            Hit { clip: Some(ClipBounds { start, end }.into()), ..hit(address.clone(), None) }
        });
        let (hits, select) = (hits.collect(), &self.plan.select);
        let rest = if more { Rest::Next(progress.into()) } else { Rest::None };
        self.fetcher.fetch(firsts, select.clone()).await?.page(hits, select, rest)
    }
}

fn narrowed(matching: Matching, condition: Condition) -> Matching {
    Matching { filter: Some(Predicate::both(matching.filter, condition)), ..matching }
}

fn too_large(what: &str, remedy: &str) -> QueryError {
    ErrorCode::TooLarge.because(format!("clips: {what} more than {STEP_ROWS} rows: {remedy}"))
}

fn around(value: i128, reach: ValueReach) -> RangeInclusive<i128> {
    reach.around(&Key::Number(value)).unwrap_or(value..=value)
}

/// Where a step may lie that `is_earlier` than that of the ascending `rows`, or else later. It reaches back
/// twice as far as `within`, since floats need not round alike both ways.
fn ranges_near(
    rows: &[StepRow],
    within: ValueReach,
    is_earlier: bool,
) -> Vec<RangeInclusive<i128>> {
    let near = |&(value, _): &StepRow| match is_earlier {
        true => *around(*around(value, within).start(), within).start()..=value,
        false => value..=*around(value, within).end(),
    };
    let joined =
        |one: RangeInclusive<i128>, next: RangeInclusive<i128>| match next.start() <= one.end() {
            true => Ok(*one.start()..=*one.end().max(next.end())),
            false => Err((one, next)),
        };
    rows.iter().map(near).coalesce(joined).collect()
}

/// The start and the end of the run through the ascending rows of all `steps` that ends first, and of those
/// starts last.
fn first_clip(steps: &[&[StepRow]], within: ValueReach) -> Option<[i128; 2]> {
    let (last, earlier) = steps.split_last()?;
    last.iter().find_map(|&(end, _)| {
        let start = earlier.iter().try_rfold(end, |next, rows| {
            rows[..rows.partition_point(|(value, _)| *value < next)].last().map(|(value, _)| *value)
        })?;
        around(start, within).contains(&end).then_some([start, end])
    })
}

/// A struct of `start` and `end`, which have the `kind` of the column `order`.
fn bounds_as_arrow(clips: &[Clip], kind: &Type) -> std::result::Result<ArrayRef, ArrowError> {
    let kind =
        type_to_arrow_type(kind).map_err(|cause| ArrowError::CastError(cause.to_string()))?;
    let side = |at: usize| {
        let keys = clips.iter().map(|clip| clip.bounds[at]);
        let unit = match kind {
            DataType::Float32 | DataType::Float64 => {
                return cast(&Float64Array::from_iter_values(keys.map(float_of_rank)), &kind);
            }
            DataType::Decimal128(..) => {
                return Ok(Arc::new(
                    Decimal128Array::from_iter_values(keys).with_data_type(kind.clone()),
                ) as _);
            }
            DataType::Date32 => NANOS_PER_DAY,
            DataType::Time64(_) | DataType::Timestamp(TimeUnit::Microsecond, _) => NANOS_PER_MICRO,
            _ => 1,
        };
        cast(&Int64Array::from_iter_values(keys.map(|key| (key / unit) as i64)), &kind)
    };
    Ok(Arc::new(StructArray::try_from(vec![("start", side(0)?), ("end", side(1)?)])?))
}
