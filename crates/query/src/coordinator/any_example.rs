//! `"combine": "nearest"`: a row's score is its least distance from any example.
//!
//! A row among the best overall is among the best for its own example too, so each example gets an
//! ordinary search. That goes only as deep as the example turns out to have hits.

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_segment::vector::Candidate;

use super::aim::{Aim, Alternative};
use super::cells::CellSearcher;
use super::plan::Plan;
use crate::failure::Result;

/// An example's first search asks for this many times its share of the hits, and for so many more.
const FIRST_DEPTH: (usize, usize) = (2, 16);
const GROWTH: usize = 4;
/// The searches under way ask for about so many rows together.
const ROWS_AT_ONCE: usize = 40_000;
const MOST_SEARCHES: usize = 32;

/// Every row that may be among the nearest `depth` to any of the `alternatives` of `aim`.
pub async fn candidates(
    cells: CellSearcher<'_>,
    plan: &Plan,
    aim: &Aim,
    alternatives: &[Alternative],
    depth: usize,
    distinct_by: Option<i32>,
) -> Result<Vec<Candidate>> {
    let (mut open, mut best) =
        (alternatives.iter().map(|it| it.aim(aim)).collect_vec(), Vec::new());
    // An exhaustive search reads the same however deep it goes.
    let share = FIRST_DEPTH.0 * depth / open.len() + FIRST_DEPTH.1;
    let mut each = if aim.exhaustive { depth } else { depth.min(share) };
    loop {
        let searches = open.iter().map(|one| {
            let matching = plan.ranked_by_vector().for_aim(Some(one));
            cells.candidates(one, matching, each, distinct_by.as_slice()).boxed()
        });
        let mut searches = stream::iter(searches.collect_vec()).buffered(searches_at_once(each));
        let (mut reaches, mut cut) = (Vec::new(), f64::INFINITY);
        while let Some(found) = searches.next().await.transpose()? {
            reaches.push(reach_of(&found, each));
            best.extend(found);
            cut = keep_best(&mut best, depth);
        }
        drop(searches);
        let may_have_more = |(one, reach): (Aim, Option<f64>)| (reach? <= cut).then_some(one);
        open = open.into_iter().zip(reaches).filter_map(may_have_more).collect();
        if open.is_empty() || each == depth {
            return Ok(best);
        }
        each = depth.min(each * GROWTH);
    }
}

/// How many searches of this `depth` one query runs side by side.
pub fn searches_at_once(depth: usize) -> usize {
    (ROWS_AT_ONCE / depth.max(1)).clamp(1, MOST_SEARCHES)
}

/// The least score of the rows that a search for the best `depth` has left out, unless it left out none.
fn reach_of(found: &[Candidate], depth: usize) -> Option<f64> {
    let by_lower = found.iter().sorted_unstable_by(|a, b| a.bounds().0.total_cmp(&b.bounds().0));
    Some(by_lower.unique_by(|row| row.id()).nth(depth.checked_sub(1)?)?.bounds().0)
}

/// A row that several examples found keeps the bounds that reach lowest, which hold its least score.
fn keep_best(rows: &mut Vec<Candidate>, depth: usize) -> f64 {
    let id = |row: &Candidate| (row.cell.segment, row.row);
    rows.sort_by(|a, b| id(a).cmp(&id(b)).then(a.bounds().0.total_cmp(&b.bounds().0)));
    rows.dedup_by_key(|row| id(row));
    Candidate::keep_best(rows, depth)
}
