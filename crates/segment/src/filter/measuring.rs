//! Adds up one measure over the groups of a segment, a word of rows at a time.

use std::sync::Arc;

use multiversion::multiversion;

use super::by_row::{Numbers, Runs, WORD_ROWS, bits_of};
use super::key::{Key, KeyRef, float_of_rank};
use super::totals::{Fold, Total};
use crate::RowSet;

/// Some rows of one word, all in one group.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    pub bits: u64,
    pub place: u32,
    pub group: u32,
}

/// One measure of one segment.
pub(super) struct Gauge {
    /// The only rows that it takes, unless it takes all that match.
    pub among: Option<RowSet>,
    /// The same as words, once they are needed.
    words: Option<Vec<u64>>,
    pub source: Source,
    /// By group.
    pub totals: Vec<Total>,
}

pub(super) enum Source {
    Rows,
    Numbers(Fold, Arc<Numbers>),
    Bytes {
        is_least: bool,
        runs: Arc<Runs>,
    },
    /// A column that the segment lacks.
    Nothing,
}

impl Gauge {
    pub fn new(among: Option<RowSet>, source: Source) -> Self {
        Self { among, words: None, source, totals: Vec::new() }
    }

    /// Adds `pieces` of a segment of so many `rows`.
    pub fn add(&mut self, pieces: &[Piece], rows: u32) {
        if self.words.is_none() {
            self.words = self.among.as_ref().map(|among| among.to_words(rows));
        }
        add_pieces(&self.source, pieces, self.words.as_deref(), &mut self.totals);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn add_pieces(source: &Source, pieces: &[Piece], among: Option<&[u64]>, totals: &mut [Total]) {
    for &Piece { bits, place, group } in pieces {
        let bits = among.map_or(bits, |among| bits & among[place as usize]);
        let total = &mut totals[group as usize];
        match (source, total) {
            (Source::Rows, Total::Sum(Some(count))) => *count += i128::from(bits.count_ones()),
            _ if bits == 0 => {}
            (Source::Numbers(fold, numbers), total) => {
                let first = (place * WORD_ROWS) as usize;
                match &**numbers {
                    Numbers::Narrow(all) => add_numbers(total, *fold, &all[first..], bits),
                    Numbers::Wide(all) => add_numbers(total, *fold, &all[first..], bits),
                }
            }
            (&Source::Bytes { is_least, ref runs }, total) => {
                let ranks = bits_of(bits).map(|bit| runs.rank_at(place, bit));
                *total += match is_least {
                    true => Total::Least(
                        ranks.min().and_then(|rank| runs.value(rank)).map(KeyRef::owned),
                    ),
                    false => Total::Greatest(
                        ranks.max().and_then(|rank| runs.value(rank)).map(KeyRef::owned),
                    ),
                };
            }
            (Source::Rows | Source::Nothing, _) => {}
        }
    }
}

/// Adds those of the `keys` of a word of rows that `bits` choose.
#[inline(always)]
fn add_numbers<N: Into<i128> + Ord + Copy>(total: &mut Total, fold: Fold, keys: &[N], bits: u64) {
    let (first, end) = (bits.trailing_zeros(), WORD_ROWS - bits.leading_zeros());
    // Neighbours need no look at their bits, which takes most of the time.
    *total += match end - first == bits.count_ones() {
        true => folded(fold, keys[first as usize..end as usize].iter().copied()),
        false => folded(fold, bits_of(bits).map(|bit| keys[bit as usize])),
    };
}

#[inline(always)]
fn folded<N: Into<i128> + Ord>(fold: Fold, mut keys: impl Iterator<Item = N>) -> Total {
    let key = |number: N| Key::Number(number.into());
    match fold {
        // A word of such keys cannot overflow.
        Fold::Sum if size_of::<N>() < size_of::<i128>() => {
            Total::Sum(Some(keys.map(N::into).sum()))
        }
        Fold::Sum => Total::Sum(keys.try_fold(0i128, |sum, it| sum.checked_add(it.into()))),
        Fold::SumOfFloats => Total::SumOfFloats(keys.map(|it| float_of_rank(it.into())).sum()),
        Fold::Least => Total::Least(keys.min().map(key)),
        Fold::Greatest => Total::Greatest(keys.max().map(key)),
    }
}
