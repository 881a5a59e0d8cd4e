//! The number or time that an expression has in each row, for sums and extremes. They are made from the
//! column's index in one wave, and are kept in memory.
//!
//! Adding them takes as long as reading them does. So they are as narrow as they can be, and a word of
//! rows that is taken whole has its outcome kept.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, Weight};

use super::by_row::{WORD_ROWS, bits_of};
use super::expression::Expression;
use super::key::{Key, float_of_rank, float_rank};
use super::part::FilterPart;
use super::totals::{Fold, Total};
use crate::prefetch;

pub(super) struct Numbers {
    by_row: ByRow,
    /// For each [`Fold`] that has been asked for, the key that it makes of each word of rows.
    by_word: [OnceLock<Vec<i128>>; 4],
}

/// The key of each row, or 0 for null.
enum ByRow {
    Short(Vec<i32>),
    Long(Vec<i64>),
    /// Even two of these can overflow, so each is added alone.
    Huge(Vec<i128>),
}

/// Applies one fold to some numbers.
pub(super) struct Folder<'a> {
    fold: Fold,
    by_row: &'a ByRow,
    by_word: &'a [i128],
}

impl FilterPart {
    /// For an `expression` whose values are numbers or times.
    pub(super) fn numbers_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
    ) -> Result<Arc<Numbers>> {
        reads.memo((object, self, expression), |reads, (object, part, expression)| {
            let mut by_row = ByRow::Short(vec![0; part.rows as usize]);
            part.for_each_alike(reads, object, expression, |key, alike| {
                let Key::Number(number) = expression.value(key) else { return Ok(true) };
                alike.for_each(part.rows, |row| by_row.set(row as usize, number)).map(|()| true)
            })?;
            Ok(Numbers { by_row, by_word: Default::default() })
        })
    }
}

impl ByRow {
    #[inline]
    fn set(&mut self, row: usize, number: i128) {
        match self {
            Self::Short(all) if let Ok(short) = number.try_into() => all[row] = short,
            Self::Long(all) if let Ok(long) = number.try_into() => all[row] = long,
            Self::Huge(all) => all[row] = number,
            _ => self.widen_and_set(row, number),
        }
    }

    #[cold]
    fn widen_and_set(&mut self, row: usize, number: i128) {
        match self {
            Self::Short(all) => *self = Self::Long(all.iter().copied().map_into().collect()),
            Self::Long(all) => *self = Self::Huge(all.iter().copied().map_into().collect()),
            Self::Huge(_) => {}
        }
        self.set(row, number);
    }
}

impl Numbers {
    pub fn folder(&self, fold: Fold) -> Folder<'_> {
        let by_word = self.by_word[fold as usize].get_or_init(|| match &self.by_row {
            ByRow::Short(all) => of_each_word(fold, all),
            ByRow::Long(all) => of_each_word(fold, all),
            ByRow::Huge(_) => Vec::new(),
        });
        Folder { fold, by_row: &self.by_row, by_word }
    }
}

impl Folder<'_> {
    /// Adds the rows that `bits` choose of the word at `place` to a `total`.
    #[inline(always)]
    pub fn add(&self, place: u32, bits: u64, total: &mut Total) {
        let (fold, first) = (self.fold, (place * WORD_ROWS) as usize);
        let key = match self.by_row {
            _ if bits == 0 => return,
            ByRow::Huge(all) => {
                return bits_of(bits).for_each(|bit| add(fold, all[first + bit as usize], total));
            }
            _ if bits == u64::MAX => self.by_word[place as usize],
            ByRow::Short(all) => of_chosen(fold, &all[first..], bits),
            ByRow::Long(all) => of_chosen(fold, &all[first..], bits),
        };
        add(fold, key, total);
    }

    /// Starts to bring what [`Self::add`] reads of some rows into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, place: u32, bits: u64) {
        let first = (place * WORD_ROWS) as usize;
        match self.by_row {
            _ if bits == 0 || bits == u64::MAX => {}
            ByRow::Short(all) => prefetch(&all[first..][span_of(bits)]),
            ByRow::Long(all) => prefetch(&all[first..][span_of(bits)]),
            ByRow::Huge(_) => {}
        }
    }
}

#[inline(always)]
fn add(fold: Fold, key: i128, total: &mut Total) {
    match fold {
        Fold::Sum => *total += Total::Sum(Some(key)),
        Fold::SumOfFloats => *total += Total::SumOfFloats(float_of_rank(key)),
        Fold::Least => *total += Total::Least(Some(Key::Number(key))),
        Fold::Greatest => *total += Total::Greatest(Some(Key::Number(key))),
    }
}

/// From the first of some `bits` to the last.
#[inline(always)]
fn span_of(bits: u64) -> Range<usize> {
    bits.trailing_zeros() as usize..(WORD_ROWS - bits.leading_zeros()) as usize
}

fn of_each_word<N: Into<i64> + Copy>(fold: Fold, keys: &[N]) -> Vec<i128> {
    keys.chunks(WORD_ROWS as usize).map(|word| folded(fold, word.iter().copied())).collect()
}

/// What a `fold` makes of those of a word's `keys` that `bits` choose.
#[inline(always)]
fn of_chosen<N: Into<i64> + Copy>(fold: Fold, keys: &[N], bits: u64) -> i128 {
    // Neighbours need no look at their bits, and are added several at once.
    match span_of(bits).len() == bits.count_ones() as usize {
        true => folded(fold, keys[span_of(bits)].iter().copied()),
        false => folded(fold, bits_of(bits).map(|bit| keys[bit as usize])),
    }
}

/// The key that a `fold` makes of some `keys`.
#[inline(always)]
fn folded<N: Into<i64>>(fold: Fold, keys: impl Iterator<Item = N>) -> i128 {
    let keys = keys.map(N::into);
    match fold {
        Fold::Sum if size_of::<N>() < size_of::<i64>() => keys.sum::<i64>().into(),
        Fold::Sum => keys.map(i128::from).sum(),
        Fold::SumOfFloats => float_rank(keys.map(|it| float_of_rank(it.into())).sum()).into(),
        Fold::Least => keys.fold(i64::MAX, i64::min).into(),
        Fold::Greatest => keys.fold(i64::MIN, i64::max).into(),
    }
}

impl Weight for Numbers {
    /// With the words' keys for a sum and both extremes.
    fn weight(&self) -> usize {
        let of_words = |rows: usize| 3 * size_of::<i128>() * rows.div_ceil(WORD_ROWS as usize);
        match &self.by_row {
            ByRow::Short(all) => size_of_val(&all[..]) + of_words(all.len()),
            ByRow::Long(all) => size_of_val(&all[..]) + of_words(all.len()),
            ByRow::Huge(all) => size_of_val(&all[..]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_rows_of_a_word_fold_as_they_do_one_by_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for digits in [1, 31, 32, 33, 63, 64, 65, 120] {
            let keys = (0..1000).map(|_| rng.i128(..) >> (128 - digits)).collect_vec();
            let floats = (0..1000).map(|_| float_rank(rng.i32(..).into()).into()).collect_vec();
            for fold in [Fold::Sum, Fold::SumOfFloats, Fold::Least, Fold::Greatest] {
                let keys = if fold == Fold::SumOfFloats { &floats } else { &keys };
                let mut by_row = ByRow::Short(vec![0; keys.len()]);
                keys.iter().enumerate().for_each(|(row, key)| by_row.set(row, *key));
                let numbers = Numbers { by_row, by_word: Default::default() };
                for (place, word) in (0..).zip(keys.chunks(WORD_ROWS as usize)) {
                    let all = u64::MAX >> (WORD_ROWS as usize - word.len());
                    for bits in [0, all, rng.u64(..), all >> rng.u32(..64) << rng.u32(..64)] {
                        let mut total = plainly(fold, std::iter::empty());
                        numbers.folder(fold).add(place, bits & all, &mut total);
                        let chosen = bits_of(bits & all).map(|bit| word[bit as usize]);
                        assert_eq!(total, plainly(fold, chosen));
                    }
                }
            }
        }
    }

    fn plainly(fold: Fold, keys: impl Iterator<Item = i128>) -> Total {
        match fold {
            Fold::Sum => Total::Sum(Some(keys.sum())),
            Fold::SumOfFloats => Total::SumOfFloats(keys.map(float_of_rank).sum()),
            Fold::Least => Total::Least(keys.min().map(Key::Number)),
            Fold::Greatest => Total::Greatest(keys.max().map(Key::Number)),
        }
    }
}
