//! The rows of a vector ranking whose true vectors are yet to be read, by the least score that each may have.

use std::collections::VecDeque;
use std::ops::Range;

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;

use super::quota::Quota;
use super::steps::Steps;
use crate::coordinator::aim::Aim;
use crate::failure::Result;
use crate::mount::PartKind;
use crate::protocol::SegmentTask;
use crate::protocol::mining::{
    MineTask, MiningWindow, RowWithFile, SHARES, ScorePlace, Shortlist, Shortlisted, by_place,
};

/// What one sweep of the codes aims to list.
const LISTED_ROWS: Range<usize> = 1 << 16..1 << 20;
/// These shares are swept first, to learn at which score the list should end.
const SAMPLED_SHARES: u32 = SHARES / 64;
/// One call to a node sweeps about so many rows, counted once for each example.
const SWEPT_AT_ONCE: u64 = 1 << 27;
const SWEEPS_AT_ONCE: u32 = 4;

#[derive(Default)]
pub struct Unread {
    /// The first of them.
    pub listed: VecDeque<RowWithFile>,
    end: End,
}

/// Where the sweeps so far have ended.
#[derive(Clone, Copy, Default)]
enum End {
    #[default]
    NotBegun,
    At(ScorePlace),
    AllListed,
}

impl Unread {
    /// None of them scores below this. It is infinite only if there are none.
    pub fn frontier(&self) -> f64 {
        match (self.listed.front(), self.end) {
            (Some((_, next)), _) => next.bounds.0.min(f64::MAX),
            (None, End::NotBegun) => f64::NEG_INFINITY,
            (None, End::At(place)) => place.lower.min(f64::MAX),
            (None, End::AllListed) => f64::INFINITY,
        }
    }

    pub fn is_all_listed(&self) -> bool {
        matches!(self.end, End::AllListed)
    }

    /// The most rows that a sweep for so many `rows` holds at a time.
    pub fn most_held(rows: usize) -> usize {
        2 * rows.clamp(LISTED_ROWS.start, LISTED_ROWS.end)
    }

    /// Lists about so many `rows` more, by one sweep of all codes.
    pub async fn sweep(
        &mut self,
        steps: &Steps<'_>,
        aim: &Aim,
        quota: Option<&Quota>,
        rows: usize,
    ) -> Result<()> {
        let (query, depth) = (steps.query, Self::most_held(rows) / 2);
        let ranked = query.plan.ranked_by_vector().for_aim(Some(aim));
        let matching = &quota.into_iter().fold(ranked, |ranked, quota| quota.narrowing(ranked));
        let sweep = aim.sweep();
        let segments = &steps.patiently(|| query.directory().segments_matching(matching)).await?;
        let after = if let End::At(place) = self.end { Some(place) } else { None };
        let ask = |shares, until, most| {
            let (field, stretch) = (aim.column.field, MiningWindow { shares, after, until, most });
            let task = SegmentTask::Mine(
                MineTask::Nearest { field, sweep: sweep.clone(), stretch }.into(),
            );
            let ask = move || {
                query.dispatch.ask::<Shortlisted>(
                    fastrand::u64(..),
                    segments,
                    matching.clone(),
                    task.clone(),
                )
            };
            steps.patiently(ask).boxed()
        };
        let live_rows =
            |segment: u32| u64::from(query.dispatch.version.root.segments[segment as usize].live);
        let live_rows: u64 = segments.iter().map(live_rows).sum();
        let rows_in = |shares: u32| (depth * shares as usize).div_ceil(SHARES as usize);

        let mut list = Shortlist::default();
        let sampled = if live_rows > depth as u64 { SAMPLED_SHARES } else { 0 };
        if sampled > 0 {
            let replies = ask(0..sampled, None, rows_in(sampled)).await?;
            replies.into_iter().for_each(|(_, found)| list.add(found));
            list.keep(rows_in(sampled));
        }
        let nodes = query
            .dispatch
            .version
            .placement(PartKind::Segment)
            .width()
            .min(segments.len() as usize);
        let calls =
            (live_rows * sweep.queries.len() as u64).div_ceil(SWEPT_AT_ONCE * nodes.max(1) as u64);
        let shares = (SHARES - sampled).div_ceil((calls as u32).max(SWEEPS_AT_ONCE));
        let starts = (sampled..SHARES).step_by(shares as usize);
        let asked = starts.map(|start| ask(start..start + shares, list.until, 4 * rows_in(shares)));
        let mut replies = stream::iter(asked.collect_vec()).buffered(SWEEPS_AT_ONCE as usize);
        while let Some(replies) = replies.next().await.transpose()? {
            replies.into_iter().for_each(|(_, found)| list.add(found));
            if list.rows.len() > 2 * depth {
                list.keep(depth * 3 / 2);
            }
        }
        list.keep(depth * 3 / 2);
        list.rows.sort_unstable_by(by_place);
        self.listed.extend(list.rows);
        self.end = list.until.map_or(End::AllListed, End::At);
        Ok(())
    }
}
