//! Bounds the clips of every group in one pass over all rows, which serves all rows of the example at once.
//!
//! No clip of a group scores below the mean, over the example's rows, of the least score that each gives any row of
//! that group. This is the proof of the [lists](super::lists), with lists that hold nearly every group.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::{BoundedGroup, GapSearch, GroupGaps};

use super::groups::GroupLister;
use crate::admission::{Reservation, Use};
use crate::failure::Result;
use crate::protocol::clips::{ClipTask, GroupSweep};
use crate::protocol::{Matching, RowId, SegmentTask};

/// All nodes together keep groups of about so many bytes.
const KEPT_BYTES: usize = 128 << 20;
/// A node sweeps its segments in up to so many parts side by side, if each has this many rows.
const PARTS: (u64, u64) = (8, 1 << 21);
/// What a group takes while the bounds are added up and sorted.
const BYTES_A_GROUP: usize = 4 * size_of::<BoundedGroup>();

/// The least scores of all groups' clips.
pub struct SweptGroups {
    /// A row of each group that was kept, after its bound, ascending.
    pub bounded: Vec<(f64, RowId)>,
    /// The bound of any other group.
    pub floor: f64,
    _memory: Reservation,
}

/// Bounds the clips like an `example` that begin at one of the `firsts`, if there are any, and go on in the `others`.
pub async fn sweep(
    lister: GroupLister<'_>,
    (field, example): (i32, &GapSearch),
    firsts: Option<Matching>,
    others: Matching,
) -> Result<SweptGroups> {
    let (node, length) = (lister.dispatch.node, example.queries.len() as f64);
    let of_rows = |matching, queries: &[Vec<f32>]| {
        sums(lister, field, GapSearch { queries: queries.to_vec(), ..*example }, matching)
    };
    let (first, later) = example.queries.split_at(usize::from(firsts.is_some()));
    let of_first = async {
        match firsts {
            Some(firsts) => of_rows(firsts, first).await,
            None => Ok((Vec::new(), 0.0)),
        }
    };
    let ((first, first_floor), (later, later_floor)) =
        tokio::try_join!(of_first, of_rows(others, later))?;
    let memory = node.admission.reserve(Use::Clips, (first.len() + later.len()) * BYTES_A_GROUP)?;
    // Infinities of both signs prove nothing.
    let mean = |first: f64, later: f64| ((first + later) / length).max(f64::NEG_INFINITY);
    let add_up = || {
        let mut first: HashMap<_, _> = first.iter().map(|it| (it.group, it)).collect();
        let with_first = |it: &BoundedGroup| {
            let of_first = first.remove(&it.group).map_or(first_floor, |it| it.least_sum);
            (mean(of_first, it.least_sum), it.row)
        };
        let mut both = later.iter().map(with_first).collect_vec();
        both.extend(first.into_values().map(|it| (mean(it.least_sum, later_floor), it.row)));
        both.retain(|(bound, _)| *bound < f64::INFINITY);
        both.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        both.into_iter()
            .map(|(bound, (segment, number))| (bound, RowId { segment, number }))
            .collect()
    };
    let bounded = node.compute(false, add_up).await;
    Ok(SweptGroups { bounded, floor: mean(first_floor, later_floor), _memory: memory })
}

/// The [bounds](GroupGaps::bounds) of the groups of the `matching` rows.
async fn sums(
    lister: GroupLister<'_>,
    field: i32,
    search: GapSearch,
    matching: Matching,
) -> Result<(Vec<BoundedGroup>, f64)> {
    let (dispatch, queries) = (lister.dispatch, search.queries.len());
    let segments = lister.directory.segments_matching(&matching).await?.iter().collect_vec();
    let rows_of = |segment: &u32| u64::from(dispatch.version.root.segments[*segment as usize].rows);
    let rows: u64 = segments.iter().map(rows_of).sum();
    let groups_a_row = (KEPT_BYTES / GroupGaps::bytes_a_group(queries)) as f64 / rows.max(1) as f64;
    let sweep = Arc::new(GroupSweep { field, by: lister.clips.by.clone(), search, groups_a_row });
    let ask = async |segments: &[u32]| {
        let segments = RowSet::from_sorted(segments.iter().copied());
        let task = SegmentTask::Clips(ClipTask::Sweep(sweep.clone()));
        let replies =
            dispatch.ask::<GroupGaps>(fastrand::u64(..), &segments, matching.clone(), task);
        let replies = replies.await?;
        // Each is held once more in the sum of all.
        let bytes = replies.iter().map(|(_, it)| 2 * it.bytes()).sum();
        Result::Ok((replies, dispatch.node.admission.reserve(Use::Clips, bytes)?))
    };
    let parts = (rows / PARTS.1).clamp(1, PARTS.0) as usize;
    let replies =
        try_join_all(segments.chunks(segments.len().div_ceil(parts).max(1)).map(ask)).await?;
    let add_up = || {
        let mut nearest = GroupGaps::new(queries, usize::MAX);
        replies.iter().flat_map(|it| &it.0).for_each(|(_, more)| nearest.absorb(more));
        nearest.bounds(&sweep.search)
    };
    Ok(dispatch.node.compute(false, add_up).await)
}
