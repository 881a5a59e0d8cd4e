//! A sum of doubles that is rounded only when it is read, so that no order of its terms changes it.

use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
/// Every double is a whole multiple of two to this power.
const LEAST_EXPONENT: i32 = -1074;
/// A term adds at most 85 bits to its bin, which so has room for 2^42 of them.
const BIN_BITS: u32 = u32::BITS;

/// The exact sum of some doubles.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FloatSum {
    /// Each adds up the terms of [`BIN_BITS`] exponents, in units of the least of those.
    bins: Box<[i128]>,
    /// The place of the first among all that there could be.
    first: usize,
    /// The sum of the infinities and NaNs.
    unbounded: f64,
}

/// The place of the bin of a `value`, and what it adds there, unless it is zero or not finite.
#[inline(always)]
fn term(value: f64) -> Option<(usize, i128)> {
    let bits = value.abs().to_bits();
    let shift = (bits >> FRACTION_BITS).saturating_sub(1);
    let digits = i128::from(bits - (shift << FRACTION_BITS)) << (shift as u32 % BIN_BITS);
    let place = (shift as u32 / BIN_BITS) as usize;
    (value.is_finite() && bits != 0).then_some((place, if value < 0.0 { -digits } else { digits }))
}

impl FloatSum {
    /// The most [`Self::bytes`] of a sum of any of these `values`.
    pub(super) fn most_bytes(values: impl Iterator<Item = f64>) -> usize {
        let places = values.filter_map(|value| Some(term(value)?.0)).minmax().into_option();
        places.map_or(0, |(first, last)| (last + 1 - first) * size_of::<i128>())
    }

    /// The memory that it takes beside its own size.
    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.bins[..])
    }

    #[inline(always)]
    pub(super) fn add(&mut self, value: f64) {
        match term(value) {
            Some((place, digits)) => *self.bin(place) += digits,
            None => self.unbounded += value,
        }
    }

    /// Adds `value` so many `times`, of which there is at least one.
    pub(super) fn add_times(&mut self, value: f64, times: i128) {
        match term(value) {
            Some((place, digits)) => *self.bin(place) += digits * times,
            None => self.unbounded += value,
        }
    }

    pub(super) fn take_in(&mut self, more: &Self) {
        izip!(more.first.., &more.bins).for_each(|(place, digits)| *self.bin(place) += digits);
        self.unbounded += more.unbounded;
    }

    /// The nearest double.
    pub(super) fn rounded(&self) -> f64 {
        if !self.unbounded.is_finite() {
            return self.unbounded;
        }
        let (sign, digits) = match self.digits(1) {
            Some(digits) => (1.0, digits),
            None => (-1.0, self.digits(-1).unwrap_or_default()),
        };
        let Some(top) = digits.iter().rposition(|digit| *digit != 0) else { return 0.0 };
        // Three digits have more bits than a double, so the others can only break a tie.
        let (lower, upper) = digits[..=top].split_at(top.saturating_sub(2));
        let upper = upper.iter().rfold(0, |all, digit| all << BIN_BITS | u128::from(*digit));
        let upper = upper | u128::from(lower.iter().any(|digit| *digit != 0));
        let exponent = (self.first + lower.len()) as i32 * BIN_BITS as i32 + LEAST_EXPONENT;
        let power = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << FRACTION_BITS);
        sign * upper as f64 * power(exponent / 2) * power(exponent - exponent / 2)
    }

    /// Those of the sum times `sign` from the lowest up, unless that is negative.
    fn digits(&self, sign: i128) -> Option<Vec<u32>> {
        let mut carry = 0;
        let digit = |bin: &i128| {
            let sum = carry + sign * bin;
            carry = sum >> BIN_BITS;
            sum as u32
        };
        let digits = self.bins.iter().chain(&[0; 3]).map(digit).collect();
        (carry == 0).then_some(digits)
    }

    #[inline(always)]
    fn bin(&mut self, place: usize) -> &mut i128 {
        if place.wrapping_sub(self.first) >= self.bins.len() {
            self.widen(place);
        }
        &mut self.bins[place - self.first]
    }

    #[cold]
    fn widen(&mut self, place: usize) {
        let old = if self.bins.is_empty() { place } else { self.first };
        let (first, end) = (old.min(place), (old + self.bins.len()).max(place + 1));
        let mut bins = vec![0; end - first];
        bins[old - first..][..self.bins.len()].copy_from_slice(&self.bins);
        (self.first, self.bins) = (first, bins.into());
    }
}

#[cfg(test)]
impl FromIterator<f64> for FloatSum {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut sum = Self::default();
        values.into_iter().for_each(|value| sum.add(value));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_terms_round_as_the_processor_does_among_any_that_cancel() {
        let mut rng = fastrand::Rng::with_seed(1);
        let edges = [0.0, 5e-324, -f64::MIN_POSITIVE, f64::MAX, f64::MIN, f64::INFINITY, f64::NAN];
        for _ in 0..50_000 {
            let any = f64::from_bits(rng.u64(..));
            let a = if rng.bool() { any } else { edges[rng.usize(..edges.len())] };
            let b = f64::from_bits(a.to_bits() ^ rng.u64(..) >> rng.u32(..9) ^ rng.u64(..2) << 63);
            let noise = f64::from_bits(rng.u64(..f64::MAX.to_bits()));
            let mut terms = [a, b, noise, -noise];
            rng.shuffle(&mut terms);
            let (some, others) = terms.split_at(rng.usize(..=terms.len()));
            let mut sum = FloatSum::from_iter(some.iter().copied());
            sum.take_in(&others.iter().copied().collect());
            assert!(sum.bytes() <= FloatSum::most_bytes(terms.into_iter()));
            let sum = sum.rounded();
            assert!(sum == a + b || sum.is_nan() && (a + b).is_nan(), "{terms:?} gave {sum}");
        }
    }

    #[test]
    fn the_least_term_breaks_a_tie() {
        let sum = |last| FloatSum::from_iter([1.0, f64::EPSILON / 2.0, last]).rounded();
        assert_eq!([-5e-324, 0.0, 5e-324].map(sum), [1.0, 1.0, 1.0 + f64::EPSILON]);
    }
}
