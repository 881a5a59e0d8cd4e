//! Estimates the scores of a cell's matching rows from their signs. Long searches spend their time here.

use std::f64::consts::SQRT_2;

use super::clustering::MAX_CELL_ROWS;
use super::codes::Coarse;
use super::floats::quantise_combination;
use super::query::{Lever, ROUNDING, SegmentsQuery, Visit};
use super::simd::{FlatRows, masked_sums, sign_bits, vectorised};
use crate::prefetch;

/// A row's floor lies this many deviations of its signs' error below its estimate.
const SIGN_DEVIATIONS: f64 = 2.3;
/// A whole scan and a closer look can afford more, since they are small or spend their time elsewhere.
/// Far queries need it: they share their errors, so one unlucky row is lost to all of them. So do the
/// rows of one clip in a cell that spans much of its segment, since their residuals are nearly the same.
/// Under dot all queries are far, and mostly point one way.
pub(super) const WIDE_SIGN_DEVIATIONS: f64 = 3.3;
/// The length of the signs' error, beside that of the residual.
const SIGN_ERROR: f32 = 0.755;
/// Single precision moves a gain by less than this.
const SLACK: f32 = 1e-5;
/// After about so many bytes of rows, as many of the next cell are asked of the memory. A longer burst would make the
/// core wait.
const BURST_BYTES: usize = 1024;

/// Room to work in, with one value for each matching row.
pub(super) struct SignsScratch {
    arm: Vec<f32>,
    arm_bytes: Vec<i8>,
    picks: [u32; MAX_CELL_ROWS],
    sums: [i32; MAX_CELL_ROWS],
    /// First the radius, and then what the residual adds to the cell's base.
    gains: [f32; MAX_CELL_ROWS],
    /// First the scale, and then the length of the signs' error.
    errors: [f32; MAX_CELL_ROWS],
}

/// The factors of one cell. Lengths are measured in its radius, so that single precision holds them.
#[derive(Clone, Copy)]
struct CellFactors {
    per_unit: f32,
    width: f32,
    of_squared_radius: f32,
    of_product: f32,
    of_error: f32,
    arm_sum: i32,
}

impl SignsScratch {
    pub fn new(width: usize) -> Self {
        let (arm, arm_bytes) = (vec![0.0; width], vec![0; width]);
        Self { arm, arm_bytes, picks: [0; _], sums: [0; _], gains: [0.0; _], errors: [0.0; _] }
    }

    /// Shows `survive` the index, the estimate and the floor of each matching row whose floor may be
    /// within `cut`. Returns the best estimate of all, and a score that no floor is below. Then comes the
    /// [noise](super::Yield::noise) of that estimate.
    /// Meanwhile the bytes that come `next` are brought into the processor's cache.
    #[inline(always)]
    pub fn scan(
        &mut self,
        query: &SegmentsQuery,
        visit: &Visit,
        [layer, mut next]: [&[u8]; 2],
        cut: f64,
        mut survive: impl FnMut(u32, f64, f64),
    ) -> ([f64; 2], f32) {
        let &Visit { target, cell, outer, drift, bound, .. } = visit;
        let rows = target.part.coarse_rows(layer);
        let Lever { arm, pivot, of_squared_radius, rounding } = query.shortest_arm(visit);
        let (step, arm_sum) = quantise_combination(arm, &mut self.arm, &mut self.arm_bytes);
        let count = self.pick(visit, rows);
        let (picks, sums) = (&self.picks[..count], &mut self.sums[..count]);
        let (gains, errors) = (&mut self.gains[..count], &mut self.errors[..count]);
        let at_once = (BURST_BYTES / rows.stride / 8).max(1) * 8;
        for (picks, sums) in picks.chunks(at_once).zip(sums.chunks_mut(at_once)) {
            let burst = next.len().min(at_once * rows.stride);
            prefetch(next.split_off(..burst).unwrap_or_default());
            masked_sums(&self.arm_bytes, rows, picks, sums);
        }
        prefetch(next);

        let (width, step, leverage) = (query.width as f64, f64::from(step), query.leverage());
        let unit = outer.max(1e-35);
        let lever = (leverage * pivot.arm_length + if query.is_dot { 0.0 } else { unit }).max(step);
        let is_spanning = outer * SQRT_2 > f64::from(target.part.typical_length);
        let is_far = query.is_dot || visit.pivot.arm_length > f64::from(target.part.typical_length);
        let is_early = query.key(visit.hope) <= query.late_key;
        // The arm's bytes are each up to half a step off, and a scale is at most the radius.
        let (deviations, rounded) = match visit.is_certain || visit.is_blurred {
            true => (1.0, 0.51 * step * width * outer),
            false if is_spanning || is_early && (query.has_wide_margin || is_far) => {
                (WIDE_SIGN_DEVIATIONS / width.sqrt(), step * outer)
            }
            false => (SIGN_DEVIATIONS / width.sqrt(), step * outer),
        };
        let base = pivot.base - rounding - leverage * rounded - 10.0 * ROUNDING * lever * outer;
        let reach = leverage * deviations * pivot.arm_length;
        let terms = CellFactors {
            per_unit: (1.0 / unit) as f32,
            width: width as f32,
            of_squared_radius: (of_squared_radius * unit / lever) as f32,
            of_product: (leverage * step / lever) as f32,
            of_error: (reach / lever) as f32,
            arm_sum,
        };
        let [best, lowest] = estimate(terms, sums, gains, errors);
        let bar = ((cut + drift - base) / (lever * unit)) as f32 + SLACK;
        if lowest <= bar {
            let (gains, errors) = (&self.gains, &self.errors);
            for at in ones(within([gains, errors], count, terms.of_error, bar)) {
                let score = base + f64::from(gains[at]) * lever * unit;
                let error = f64::from(errors[at]) * unit * deviations;
                let floor = match rounding > 0.0 {
                    true => score - leverage * pivot.arm_length * error,
                    false => query.floor(pivot, score, error),
                };
                survive(picks[at], score.max(bound), (floor - drift).max(bound));
            }
        }
        let floor = base + f64::from(lowest - SLACK) * lever * unit - drift;
        let exposed = (pivot.arm_length / visit.pivot.arm_length.max(f64::MIN_POSITIVE)) as f32;
        // The best of many draws varies less than one does.
        let draws = terms.width * (1.0 + 0.6 * count.max(1).ilog2() as f32);
        let noise =
            exposed * SIGN_ERROR * target.part.facts[cell as usize].stored.typical / draws.sqrt();
        ([pivot.base + f64::from(best) * lever * unit, floor.max(bound)], noise)
    }

    /// Lists the matching rows with their factors, and tells how many they are.
    #[inline(always)]
    fn pick(&mut self, visit: &Visit, rows: FlatRows) -> usize {
        if rows.bytes.len() == visit.matches as usize * rows.stride {
            let all = rows.bytes.chunks_exact(rows.stride);
            self.picks.iter_mut().zip(0..visit.matches).for_each(|(pick, index)| *pick = index);
            for (row, gain, error) in itertools::izip!(all, &mut self.gains, &mut self.errors) {
                Coarse { radius: *gain, scale: *error } = Coarse::of(row);
            }
            return visit.matches as usize;
        }
        visit.rows.iter().fold(0, |count, pick| {
            let at = count % MAX_CELL_ROWS;
            self.picks[at] = pick;
            Coarse { radius: self.gains[at], scale: self.errors[at] } = Coarse::of(rows.get(pick));
            count + 1
        })
    }
}

/// The places of the set bits of some `words`, ascending.
#[inline(always)]
fn ones(words: [u64; MAX_CELL_ROWS / 64]) -> impl Iterator<Item = usize> {
    let (mut place, mut word) = (0, words[0]);
    std::iter::from_fn(move || {
        while word == 0 {
            place += 1;
            word = *words.get(place)?;
        }
        let bit = word.trailing_zeros() as usize;
        word &= word - 1;
        Some(64 * place + bit)
    })
}

vectorised! {
    /// A bit for each of the first `count` rows whose gain may be within the `bar`. Whole words take no branch.
    fn within(
        [gains, errors]: [&[f32; MAX_CELL_ROWS]; 2],
        count: usize,
        of_error: f32,
        bar: f32,
    ) -> [u64; MAX_CELL_ROWS / 64] {
        let mut words = [0; MAX_CELL_ROWS / 64];
        let rows = gains.as_chunks::<32>().0.iter().zip(errors.as_chunks::<32>().0);
        for (half, (gains, errors)) in rows.take(count.div_ceil(32)).enumerate() {
            let mut signs = [0.0; 32];
            for row in 0..32 {
                signs[row] = if gains[row] - of_error * errors[row] <= bar { -0.0 } else { 0.0 };
            }
            let own = u32::MAX >> (32 * (half + 1)).saturating_sub(count);
            words[half / 2] |= u64::from(sign_bits(&signs) & own) << (half % 2 * 32);
        }
        words
    }
}

vectorised! {
    /// Returns the least gain, and the least that a gain may be within its error.
    fn estimate(terms: CellFactors, sums: &[i32], gains: &mut [f32], errors: &mut [f32]) -> [f32; 2] {
        // Floats in an order that integers keep, since the least of those takes no branch.
        let ordered = |value: f32| {
            let bits = value.to_bits() as i32;
            bits ^ ((bits >> 31) as u32 >> 1) as i32
        };
        let (mut best, mut lowest) = (i32::MAX, i32::MAX);
        for (&sum, gain, error) in itertools::izip!(sums, gains, errors) {
            let (radius, scale) = (*gain * terms.per_unit, *error * terms.per_unit);
            let signed_sum = sum.wrapping_mul(2).wrapping_sub(terms.arm_sum) as f32;
            *gain = radius * radius * terms.of_squared_radius - signed_sum * scale * terms.of_product;
            *error = (terms.width * scale * scale - radius * radius).abs().sqrt();
            best = best.min(ordered(*gain));
            lowest = lowest.min(ordered(*gain - terms.of_error * *error));
        }
        [best, lowest].map(|bits| f32::from_bits(ordered(f32::from_bits(bits as u32)) as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_within_a_bar_are_those_of_a_plain_test() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in 0..=MAX_CELL_ROWS {
            let mut value = |_| if rng.u8(..20) == 0 { f32::NAN } else { f32::from(rng.i8(-4..4)) };
            let (gains, errors) =
                (std::array::from_fn(&mut value), std::array::from_fn(&mut value));
            let bar = value(0);
            let plain = (0..count).filter(|&row| gains[row] - 0.5 * errors[row] <= bar);
            assert!(ones(within([&gains, &errors], count, 0.5, bar)).eq(plain));
        }
    }
}
