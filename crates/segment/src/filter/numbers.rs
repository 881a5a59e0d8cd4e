//! The number or time that an expression has in each row, for sums and extremes. They are made from the
//! column's index in one wave, and are kept in memory.
//!
//! Adding them takes as long as reading them does. So they are as narrow as they can be, and a word of
//! rows that is taken whole has its outcome kept.

use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, Weight, heap};

use super::alike::Sought;
use super::by_row::{WORD_ROWS, Word, bits_of};
use super::expression::Expression;
use super::float_sum::FloatSum;
use super::key::{Key, float_of_rank};
use super::part::FilterPart;
use super::totals::{Fold, Total};
use crate::prefetch;

/// Up to so many rows of a word are sooner added one by one than all its rows are at once.
const FEW_ROWS: u32 = 4;

pub(super) struct Numbers {
    by_row: ByRow,
    /// For each [`Fold`] that has been asked for, the key that it makes of each word of rows.
    by_word: [OnceLock<Vec<i128>>; 4],
    float_sum_bytes: OnceLock<usize>,
}

/// The key of each row, or 0 for null, up to the end of the last word.
enum ByRow {
    Short(Vec<i32>),
    Long(Vec<i64>),
    /// Even two of these can overflow, so each is added alone.
    Huge(Vec<i128>),
}

/// Applies one fold to some numbers.
pub(super) struct NumberFold<'a> {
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
            let rows = part.rows.next_multiple_of(WORD_ROWS) as usize;
            let mut by_row = ByRow::Short(heap::filled(0, rows)?);
            part.for_each_alike(reads, object, (expression, &Sought::All), |key, alike| {
                let Key::Number(number) = expression.value(key) else { return Ok(true) };
                by_row.widen_for(number)?;
                alike.for_each(part.rows, |row| by_row.set(row as usize, number)).map(|()| true)
            })?;
            Ok(Numbers::new(by_row))
        })
    }
}

impl ByRow {
    /// Makes them wide enough for `number`.
    #[inline]
    fn widen_for(&mut self, number: i128) -> Result<()> {
        #[cold]
        fn widened<N: Copy, Wide: From<N>>(all: &[N]) -> Result<Vec<Wide>> {
            heap::make_room(all.len() * size_of::<Wide>())?;
            Ok(all.iter().copied().map_into().collect())
        }
        if let (Self::Short(all), Err(_)) = (&self, i32::try_from(number)) {
            *self = Self::Long(widened(all)?);
        }
        if let (Self::Long(all), Err(_)) = (&self, i64::try_from(number)) {
            *self = Self::Huge(widened(all)?);
        }
        Ok(())
    }

    /// They must be wide enough.
    #[inline]
    fn set(&mut self, row: usize, number: i128) {
        match self {
            Self::Short(all) => all[row] = number as i32,
            Self::Long(all) => all[row] = number as i64,
            Self::Huge(all) => all[row] = number,
        }
    }
}

impl Numbers {
    fn new(by_row: ByRow) -> Self {
        Self { by_row, by_word: Default::default(), float_sum_bytes: OnceLock::new() }
    }

    /// That of a `row` that is not null.
    #[inline]
    pub fn of_row(&self, row: u32) -> i128 {
        match &self.by_row {
            ByRow::Short(all) => all[row as usize].into(),
            ByRow::Long(all) => all[row as usize].into(),
            ByRow::Huge(all) => all[row as usize],
        }
    }

    /// The most memory that a sum of some of them takes beside its own size, if they are floats.
    pub fn float_sum_bytes(&self) -> usize {
        fn of<N: Into<i128> + Copy>(ranks: &[N]) -> usize {
            FloatSum::most_bytes(ranks.iter().map(|&rank| float_of_rank(rank.into())))
        }
        *self.float_sum_bytes.get_or_init(|| match &self.by_row {
            ByRow::Short(all) => of(all),
            ByRow::Long(all) => of(all),
            ByRow::Huge(all) => of(all),
        })
    }

    pub fn folder(&self, fold: Fold) -> NumberFold<'_> {
        let by_word = self.by_word[fold as usize].get_or_init(|| match &self.by_row {
            _ if fold == Fold::SumOfFloats => Vec::new(),
            ByRow::Short(all) => of_each_word(fold, all),
            ByRow::Long(all) => of_each_word(fold, all),
            ByRow::Huge(_) => Vec::new(),
        });
        NumberFold { fold, by_row: &self.by_row, by_word }
    }
}

impl NumberFold<'_> {
    /// Adds the rows that `bits` choose of the word at `place` to a `total`.
    #[inline(always)]
    pub fn add(&self, place: u32, bits: u64, total: &mut Total) {
        let (fold, first) = (self.fold, (place * WORD_ROWS) as usize);
        let key = match self.by_row {
            _ if bits == 0 => return,
            ByRow::Huge(all) => return add_singly(fold, &all[first..], bits, total),
            // No key could hold their exact sum.
            ByRow::Short(all) if fold == Fold::SumOfFloats => {
                return add_singly(fold, &all[first..], bits, total);
            }
            ByRow::Long(all) if fold == Fold::SumOfFloats => {
                return add_singly(fold, &all[first..], bits, total);
            }
            _ if bits == u64::MAX => self.by_word[place as usize],
            ByRow::Short(all) => of_chosen(fold, &all.as_chunks().0[place as usize], bits),
            ByRow::Long(all) => of_chosen(fold, &all.as_chunks().0[place as usize], bits),
        };
        add(fold, key, total);
    }

    /// The same, but each row goes to that of the `totals` which its one of the `codes` numbers.
    #[inline(always)]
    pub fn add_each(&self, place: u32, bits: u64, codes: &Word<u32>, totals: &mut [Total]) {
        let (fold, place) = (self.fold, place as usize);
        match self.by_row {
            ByRow::Short(all) => add_each(fold, &all.as_chunks().0[place], bits, codes, totals),
            ByRow::Long(all) => add_each(fold, &all.as_chunks().0[place], bits, codes, totals),
            ByRow::Huge(all) => add_each(fold, &all.as_chunks().0[place], bits, codes, totals),
        }
    }

    /// Starts to bring what [`Self::add`] will read into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, place: u32, bits: u64) {
        // A whole word needs no row, but asking for the first again costs less than a branch.
        let first = if bits == u64::MAX { 0 } else { (place * WORD_ROWS) as usize };
        match self.by_row {
            ByRow::Short(all) => prefetch(&all[first..][..WORD_ROWS as usize]),
            ByRow::Long(all) => prefetch(&all[first..][..WORD_ROWS as usize]),
            ByRow::Huge(_) => {}
        }
    }
}

#[inline(always)]
fn add(fold: Fold, key: i128, total: &mut Total) {
    match fold {
        Fold::Sum => *total += Total::Sum(Some(key)),
        Fold::SumOfFloats => {
            if let Total::SumOfFloats(sum) = total {
                sum.add(float_of_rank(key));
            }
        }
        Fold::Least => *total += Total::Least(Some(Key::Number(key))),
        Fold::Greatest => *total += Total::Greatest(Some(Key::Number(key))),
    }
}

#[inline(always)]
fn add_singly<N: Into<i128> + Copy>(fold: Fold, keys: &[N], bits: u64, total: &mut Total) {
    bits_of(bits).for_each(|bit| add(fold, keys[bit as usize].into(), total));
}

#[inline(always)]
fn add_each<N: Into<i128> + Copy>(
    fold: Fold,
    keys: &Word<N>,
    bits: u64,
    codes: &Word<u32>,
    totals: &mut [Total],
) {
    for row in bits_of(bits).map(|bit| bit as usize) {
        add(fold, keys[row].into(), &mut totals[codes[row] as usize]);
    }
}

fn of_each_word<N: Into<i64> + Copy>(fold: Fold, keys: &[N]) -> Vec<i128> {
    keys.as_chunks().0.iter().map(|word| of_chosen(fold, word, u64::MAX)).collect()
}

/// The key that a `fold` makes of those of a word's `keys` that `bits` choose. Unless those are few, it
/// goes through all, with a neutral key for the others, which takes no branch.
#[inline(always)]
fn of_chosen<N: Into<i64> + Copy>(fold: Fold, keys: &Word<N>, bits: u64) -> i128 {
    let is_short = size_of::<N>() < size_of::<i64>();
    let key_or = |neutral: i64, row: usize| {
        let key = keys[row].into();
        if bits >> row & 1 == 1 { key } else { neutral }
    };
    let keys_or = |neutral| (0..keys.len()).map(move |row| key_or(neutral, row));
    match fold {
        _ if bits.count_ones() <= FEW_ROWS => {
            folded(fold, bits_of(bits).map(|bit| keys[bit as usize].into()), is_short)
        }
        Fold::Sum => folded(Fold::Sum, keys_or(0), is_short),
        Fold::Least => folded(Fold::Least, keys_or(i64::MAX), is_short),
        Fold::Greatest => folded(Fold::Greatest, keys_or(i64::MIN), is_short),
        Fold::SumOfFloats => unreachable!("floats are added singly"),
    }
}

/// The same of any few `keys`, which fit 32 bits if they `are_short`.
#[inline(always)]
fn folded(fold: Fold, keys: impl Iterator<Item = i64>, are_short: bool) -> i128 {
    match fold {
        Fold::Sum if are_short => keys.sum::<i64>().into(),
        Fold::Sum => {
            let add_halves =
                |(high, low): (i64, i64), key: i64| (high + (key >> 32), low + (key & 0xFFFF_FFFF));
            let (high, low) = keys.fold((0, 0), add_halves);
            (i128::from(high) << 32) + i128::from(low)
        }
        Fold::SumOfFloats => unreachable!("floats are added singly"),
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
    use crate::filter::key::float_rank;

    #[test]
    fn any_rows_of_a_word_fold_as_they_do_one_by_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for digits in [1, 31, 32, 33, 63, 64, 65, 120] {
            let keys = (0..1000).map(|_| rng.i128(..) >> (128 - digits)).collect_vec();
            let floats = (0..1000).map(|_| float_rank(rng.i32(..).into()).into()).collect_vec();
            for fold in [Fold::Sum, Fold::SumOfFloats, Fold::Least, Fold::Greatest] {
                let keys = if fold == Fold::SumOfFloats { &floats } else { &keys };
                let mut by_row = ByRow::Short(vec![0; 1024]);
                keys.iter().try_for_each(|key| by_row.widen_for(*key)).unwrap();
                keys.iter().enumerate().for_each(|(row, key)| by_row.set(row, *key));
                let numbers = Numbers::new(by_row);
                for (place, word) in (0..).zip(keys.chunks(WORD_ROWS as usize)) {
                    let all = u64::MAX >> (WORD_ROWS as usize - word.len());
                    for bits in [0, 0b1010, all, rng.u64(..), all >> rng.u32(..64) << rng.u32(..64)]
                    {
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
            Fold::SumOfFloats => Total::SumOfFloats(keys.map(float_of_rank).collect()),
            Fold::Least => Total::Least(keys.min().map(Key::Number)),
            Fold::Greatest => Total::Greatest(keys.max().map(Key::Number)),
        }
    }
}
