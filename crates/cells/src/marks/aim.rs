//! A direction that is ready to probe with, and the loop that compares marks with it.
//!
//! Nearly all marks are turned away by a count of bits: how many of their signs differ from the direction's,
//! on the axes where that is large. Only the rest have their agreement worked out.

use std::f32::consts::FRAC_2_PI;
use std::ops::Range;

use itertools::{Itertools, izip};
use lakepin_segment::vector::kernels::{Rows, masked_sums, prefetch, quantise};

use super::keys::BestKeys;
use super::mark::MOST_AXES;

/// The count covers the values beyond this many deviations. On a bell curve, that says most of the agreement.
const COUNTED_FROM: f32 = 0.6;
/// A mark that only just agrees enough passes the count unless that errs by so many of its deviations.
const COUNT_MARGIN: f32 = 2.5;
/// A list is asked of the memory so many lists before it is read.
const LISTS_AHEAD: usize = 8;
/// Of a longer list, only so many marks are asked for. The processor fetches the rest by itself.
const MARKS_AHEAD: u32 = 48;

/// A vector at one byte a value, for products with signs.
pub(super) struct Rounded {
    bytes: Vec<i8>,
    step: f32,
    sum: i32,
}

impl Rounded {
    pub fn new(values: &[f32]) -> Self {
        let mut bytes = vec![0; values.len()];
        let rounded = quantise(values, &mut bytes);
        Self { bytes, step: rounded.step, sum: rounded.sum }
    }

    /// Its products with the `picks` of some `signs`, each of which counts as 1 or -1.
    pub fn products(&self, signs: Rows, picks: &[u32]) -> impl Iterator<Item = f32> + use<> {
        let (mut sums, Self { step, sum, .. }) = (vec![0; picks.len()], self);
        masked_sums(&self.bytes, signs, picks, &mut sums);
        let (step, all) = (*step, *sum);
        sums.into_iter().map(move |set| (2 * set - all) as f32 * step)
    }
}

/// A direction that is ready to probe the shards of one stripe.
pub struct Aim {
    pub(super) keys: BestKeys,
    pub(super) sieve: Sieve,
}

/// What tells the marks that agree with a direction.
pub(super) struct Sieve {
    direction: Rounded,
    /// The deviation of its product with a random mark's signs.
    chance: f32,
    signs: [u64; MOST_AXES / 64],
    counted: [u64; MOST_AXES / 64],
    /// The cosine between the direction and its counted signs.
    likeness: f32,
}

impl Aim {
    /// The aim of a `direction` of length 1, which has these `turned` values. `sample` has random marks' signs.
    pub(super) fn new(direction: &[f32], turned: Vec<f32>, sample: Rows) -> Self {
        let (mut signs, mut counted) = ([0; MOST_AXES / 64], [0; MOST_AXES / 64]);
        let (least, mut sum) = (COUNTED_FROM / (direction.len() as f32).sqrt(), 0.0);
        for (axis, value) in direction.iter().enumerate() {
            signs[axis / 64] |= u64::from(*value > 0.0) << (axis % 64);
            counted[axis / 64] |= u64::from(value.abs() > least) << (axis % 64);
            sum += if value.abs() > least { value.abs() } else { 0.0 };
        }
        let likeness = (sum / count_of(&counted).sqrt().max(1.0)).min(1.0);
        let direction = Rounded::new(direction);
        let picks = (0..(sample.bytes.len() / sample.stride) as u32).collect_vec();
        // Unlike the mean square, the mean size is hardly moved by the marks that truly agree.
        let sizes: f32 = direction.products(sample, &picks).map(f32::abs).sum();
        let chance = (sizes / picks.len() as f32 / FRAC_2_PI.sqrt()).max(1.0);
        let sieve = Sieve { direction, chance, signs, counted, likeness };
        Self { keys: BestKeys::new(turned), sieve }
    }

    /// The agreement of a mark whose residual has just this direction. Any other's is about that times
    /// its cosine. It is low where residuals span few axes, since chance then goes further.
    pub fn full_agreement(&self) -> f32 {
        (FRAC_2_PI * self.sieve.axes() as f32).sqrt() / self.sieve.chance
    }
}

fn count_of(bits: &[u64]) -> f32 {
    bits.iter().map(|word| word.count_ones()).sum::<u32>() as f32
}

impl Sieve {
    pub fn axes(&self) -> usize {
        self.direction.bytes.len()
    }

    /// Shows `found` the number and the agreement of each mark of some `lists` that has the `least` one.
    pub fn sift(
        &self,
        signs: Rows,
        lists: &[Range<u32>],
        least: f32,
        mut found: impl FnMut(u32, f32),
    ) {
        let (count, error) = (count_of(&self.counted), (1.0 - self.likeness.powi(2)).sqrt());
        let least_counted = (self.likeness * least - COUNT_MARGIN * error) * self.chance;
        let most = ((count - least_counted * count.sqrt()) / 2.0).min(count) as u32;
        let mut passed = Vec::new();
        count_differences(self, signs, lists, most, &mut passed);
        for (mark, product) in passed.iter().zip(self.direction.products(signs, &passed)) {
            if product / self.chance >= least {
                found(*mark, product / self.chance);
            }
        }
    }

    /// Adds the marks that differ in at most so many of the counted signs to those that have `passed`.
    #[inline(always)]
    fn count<const WORDS: usize>(
        &self,
        signs: &[u8],
        lists: &[Range<u32>],
        most: u32,
        passed: &mut Vec<u32>,
    ) {
        let marks = signs.as_chunks::<8>().0.as_chunks::<WORDS>().0;
        let ask = |list: &Range<u32>| {
            prefetch(&marks[list.start as usize..list.end.min(list.start + MARKS_AHEAD) as usize]);
        };
        lists.iter().take(LISTS_AHEAD).for_each(ask);
        for (index, list) in lists.iter().enumerate() {
            lists.get(index + LISTS_AHEAD).map(ask);
            for (number, mark) in list.clone().zip(&marks[list.start as usize..list.end as usize]) {
                let mut differences = 0;
                for (word, own, counted) in izip!(mark, self.signs, self.counted) {
                    differences += ((u64::from_le_bytes(*word) ^ own) & counted).count_ones();
                }
                if differences <= most {
                    passed.push(number);
                }
            }
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+popcnt"))]
fn count_differences(
    sieve: &Sieve,
    signs: Rows,
    lists: &[Range<u32>],
    most: u32,
    passed: &mut Vec<u32>,
) {
    match signs.stride / 8 {
        1 => sieve.count::<1>(signs.bytes, lists, most, passed),
        2 => sieve.count::<2>(signs.bytes, lists, most, passed),
        _ => sieve.count::<4>(signs.bytes, lists, most, passed),
    }
}
