//! Bounds every row's score in one pass over the terms' rows.
//!
//! This is the way for queries of many optional terms, whose regions multiply faster than their
//! bounds fall, and for queries of several columns.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::bm25::{Bm25, weight};
use super::region::RankedColumn;
use crate::RowSet;

/// Lifts a bound clear of the rounding of a few hundred `f32` operations.
const BOUND_MARGIN: f64 = 1.0 + 1e-4;

/// The steps that a sweep over `rows` takes: two for each of them and for each row of the segment,
/// and one for each row of each term.
pub fn steps(source: &RankedColumn, rows: &RowSet) -> u64 {
    let of_terms: u64 = source.terms.iter().map(|term| u64::from(term.rows.len())).sum();
    of_terms + 2 * (u64::from(rows.len()) + u64::from(source.lengths.rows()))
}

/// At least `count` of `rows`, or all, and a bound on the scores of the others.
pub fn most_promising<'a>(
    columns: impl Iterator<Item = (&'a RankedColumn<'a>, &'a Bm25)>,
    rows: &RowSet,
    count: usize,
) -> (RowSet, f64) {
    let add = |mut sums: Vec<f32>, more: Vec<f32>| {
        sums.iter_mut().zip(more).for_each(|(sum, bound)| *sum += bound);
        sums
    };
    let Some(bounds) = columns.map(|(source, bm25)| bounds(source, bm25)).reduce(add) else {
        return (rows.clone(), 0.0);
    };
    // Floats that are not negative sort as their bits do.
    let key = |row: u32| bounds[row as usize].to_bits();
    let mut best = BinaryHeap::new();
    rows.iter().for_each(|row| {
        if best.len() < count {
            best.push(Reverse(key(row)));
        } else if let Some(mut least) = best.peek_mut().filter(|least| least.0 < key(row)) {
            least.0 = key(row);
        }
    });
    let least = best.peek().map_or(0, |least| least.0);
    let promising = RowSet::from_sorted(rows.iter().filter(|&row| key(row) >= least));
    (promising, f64::from(f32::from_bits(least.saturating_sub(1))) * BOUND_MARGIN)
}

/// Each row's score if it were the shortest of its class.
fn bounds(source: &RankedColumn, bm25: &Bm25) -> Vec<f32> {
    let RankedColumn { lengths, terms, .. } = source;
    let (mut norms, mut once) = ([0.0; 256], [0.0; 256]);
    for class in lengths.classes() {
        norms[class.index()] = bm25.norm(class.shortest());
        once[class.index()] = weight(1.0, 1, norms[class.index()]) as f32;
    }
    // Terms that occur once share a factor, so only their idf is added for each of their rows.
    let mut bounds = vec![0.0f32; lengths.rows() as usize];
    for (term, &idf) in terms.iter().zip(&bm25.idf) {
        term.rows.iter().for_each(|row| bounds[row as usize] += idf as f32);
    }
    for (row, bound) in (0..).zip(&mut bounds) {
        *bound *= once[lengths.class_of(row).index()];
    }
    for (term, &idf) in terms.iter().zip(&bm25.idf) {
        for (row, count) in term.repeats.iter() {
            let class = lengths.class_of(row).index();
            bounds[row as usize] +=
                weight(idf, count, norms[class]) as f32 - idf as f32 * once[class];
        }
    }
    bounds
}
