//! The marks whose rows lie furthest towards the table's centre from their cells, as blurred or dim frames do.
//!
//! Such rows are nearer to all queries, but each cell has its own way to the centre, so no direction finds them.
//! A mounted shard therefore copies their marks side by side, and a probe reads them from the start.

use itertools::Itertools;

use super::lists::MarkLists;
use super::mark::{Half, Tail};

/// One in so many of a shard's marks is copied.
const ONE_IN: usize = 64;

/// The inward marks of one shard's `lists`, those that go furthest first.
///
/// A mark is of its stretch's mean, which blur that comes and goes moves half as far as the row at its height.
/// So each copy goes twice as far beyond the last as its mark does.
pub(super) fn of(lists: &MarkLists) -> MarkLists {
    let tails = lists.tails();
    let ways = (0..).zip(tails).filter_map(|(number, tail)| Some((tail.way_inwards()?, number)));
    let further = |a: &(f32, u32), b: &(f32, u32)| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1));
    let furthest = ways.k_smallest_relaxed_by(tails.len().div_ceil(ONE_IN), further).collect_vec();
    let last = furthest.last().map_or(0.0, |(way, _)| *way);
    lists.copy_of(furthest.iter().map(|&(way, number)| {
        let tail = tails[number as usize];
        (number, Tail { bias: Half::of(tail.bias.get() - (way - last)), ..tail })
    }))
}
