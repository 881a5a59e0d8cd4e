//! `clips` with `steps`: each group's first run of rows that meet some conditions in turn.
//!
//! It lists all rows of the rarest step. The other steps are then asked only for their rows near those, for a
//! lot of groups at a time, in the groups' order and until the page is full.

use std::ops::RangeInclusive;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{from_bytes, to_bytes};
use lakepin_segment::filter::bound::{Condition, KeyRanges};
use lakepin_segment::filter::{Key, ValueReach};

use super::groups::{Addresses, GroupLister, narrowed, text_bytes, too_large};
use super::page::{ClipPage, FoundClip, page_of};
use crate::admission::Use;
use crate::coordinator::cursor::PagingProgress;
use crate::coordinator::facets::Counted;
use crate::coordinator::lots::lots;
use crate::coordinator::page::Rest;
use crate::coordinator::plan::{ClipSteps, Plan};
use crate::coordinator::rows::RowFetcher;
use crate::failure::Result;
use crate::limits::CLIP_ROWS;
use crate::protocol::clips::{Group, ListedRow, bytes_of_group};
use crate::protocol::{Matching, Place, RowId, SortKey};

/// A lot has about so many rows of the rarest step.
const LOT_ROWS: usize = 1 << 15;
/// A group's long texts count as a row for so many bytes.
const BYTES_A_ROW: usize = 256;

/// Finds the clips of one query.
#[derive(Clone, Copy)]
pub struct StepClips<'a> {
    pub lister: GroupLister<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub steps: &'a ClipSteps,
    pub progress: &'a PagingProgress,
    pub counts: bool,
}

struct Clip {
    group: Group,
    bounds: [i128; 2],
    /// The rows of the first step that tie at its start.
    firsts: Vec<RowId>,
}

impl StepClips<'_> {
    /// A page, and the count if it is wanted.
    pub async fn answer(self) -> Result<(ClipPage, Counted)> {
        let after = self.progress.last.as_ref().and_then(|place| match &place.key {
            SortKey::Value(Key::Bytes(group)) => from_bytes::<Group>(group).ok(),
            _ => None,
        });
        let matchings = self.matchings(after.as_ref().filter(|_| !self.counts));
        let rows = try_join_all(matchings.iter().map(|it| self.lister.count(it.clone()))).await?;
        let rarest = rows.iter().position_min().unwrap_or_default();
        let too_common = || too_large("the rarest step matches", "narrow it or the filter");
        if rows[rarest] > CLIP_ROWS as u64 {
            return Err(too_common().into());
        }
        let (rare, _memory) = self
            .lister
            .list(matchings[rarest].clone(), None, CLIP_ROWS)
            .await?
            .ok_or_else(too_common)?;
        let is_ahead = |group: &Group| after.as_ref().is_none_or(|after| group > after);
        let rare = rare.iter().filter(|(group, _)| self.counts || is_ahead(group));
        let mut unread =
            lots(rare, LOT_ROWS, |(group, rows)| rows.len() + text_bytes(group) / BYTES_A_ROW);
        unread.reverse();
        let (mut page, mut count, limit) = (Vec::new(), 0, self.plan.limit);
        let (mut page_memory, mut page_bytes) =
            (self.lister.dispatch.node.admission.allowance(Use::Clips), 0);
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
                page_bytes +=
                    bytes_of_group(&clip.group) + clip.firsts.len() * Addresses::BYTES_A_ROW;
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
        Ok((self.page(&page, more).await?, counted))
    }

    /// The rows of each step, without most of the groups that come before the one `from`.
    fn matchings(self, from: Option<&Group>) -> Vec<Matching> {
        let ahead =
            from.and_then(|group| group.first()).map_or(Condition::Constant(true), |first| {
                Condition::within(
                    self.lister.clips.by[0],
                    false,
                    KeyRanges::new([(first.clone(), None)]),
                )
            });
        let shared = narrowed(self.plan.matching.clone(), ahead);
        self.steps.conditions.iter().map(|step| narrowed(shared.clone(), step.0.clone())).collect()
    }

    /// Those of a `lot` of groups, each of which comes with its rows of the `rarest` step. Absent if
    /// another step has too many rows near those.
    async fn clips_in(
        self,
        lot: &[(&Group, &Vec<ListedRow>)],
        matchings: &[Matching],
        rarest: usize,
    ) -> Result<Option<Vec<Clip>>> {
        let within = self.steps.within;
        let listed = matchings.iter().enumerate().map(async |(step, matching)| {
            if step == rarest {
                return Ok(Some(None));
            }
            let near =
                lot.iter().map(|(group, rows)| (*group, ranges_near(rows, within, step < rarest)));
            let listed = self.lister.list(matching.clone(), Some(near.collect()), CLIP_ROWS).await;
            listed.map(|listed| listed.map(Some))
        });
        let listed = try_join_all(listed.collect_vec()).await?;
        let Some(listed) = listed.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let clip_of = |&(group, rare): &(&Group, &Vec<ListedRow>)| {
            let rows = listed
                .iter()
                .map(|step| step.as_ref().map_or(Some(rare), |(rows, _)| rows.get(group)));
            let rows: Vec<&[ListedRow]> =
                rows.map(|rows| rows.map(Vec::as_slice)).collect::<Option<_>>()?;
            let bounds @ [start, _] = first_clip(&rows, within)?;
            let firsts = rows[0].iter().filter(|(value, _)| *value == start).map(|(_, row)| *row);
            Some(Clip { group: group.clone(), bounds, firsts: firsts.collect() })
        };
        let clips = || lot.iter().filter_map(clip_of).collect();
        Ok(Some(self.lister.dispatch.node.compute(false, clips).await))
    }

    /// Of the rows that tie at a clip's start, the hit is the one with the lowest address.
    async fn page(self, clips: &[Clip], more: bool) -> Result<ClipPage> {
        let firsts = clips.iter().flat_map(|clip| &clip.firsts).copied().collect_vec();
        let addresses = self.lister.addresses(firsts.into_iter()).await?;
        let found = clips.iter().filter_map(|clip| {
            let first = clip.firsts.iter().map(|row| addresses.located(*row)).min()?;
            Some(FoundClip { first, bounds: clip.bounds, score: None })
        });
        let found = found.collect_vec();
        let last = clips.last().zip(found.last()).map(|(clip, found)| Place {
            key: SortKey::Value(Key::Bytes(to_bytes(&clip.group).into())),
            address: found.first.0.clone(),
        });
        let (hits, last) =
            (self.progress.hits.saturating_add(clips.len()), last.or(self.progress.last.clone()));
        let progress = PagingProgress { hits, last, ..self.progress.clone() };
        let rest = if more { Rest::Next(progress.into()) } else { Rest::None };
        page_of(found, self.fetcher, &self.plan.select, &self.lister.clips.kind, rest).await
    }
}

fn around(value: i128, reach: ValueReach) -> RangeInclusive<i128> {
    reach.around(&Key::Number(value)).unwrap_or(value..=value)
}

/// Where a step may lie that `is_earlier` than that of the ascending `rows`, or else later. It reaches back
/// twice as far as `within`, since floats need not round alike both ways.
fn ranges_near(
    rows: &[ListedRow],
    within: ValueReach,
    is_earlier: bool,
) -> Vec<RangeInclusive<i128>> {
    let near = |&(value, _): &ListedRow| match is_earlier {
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
fn first_clip(steps: &[&[ListedRow]], within: ValueReach) -> Option<[i128; 2]> {
    let (last, earlier) = steps.split_last()?;
    last.iter().find_map(|&(end, _)| {
        let start = earlier.iter().try_rfold(end, |next, rows| {
            rows[..rows.partition_point(|(value, _)| *value < next)].last().map(|(value, _)| *value)
        })?;
        within.reaches(start, end).then_some([start, end])
    })
}
