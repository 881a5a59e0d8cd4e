//! Estimates the scores of a cell's matching rows from their signs. Long searches spend their time here.

use std::f64::consts::SQRT_2;

use super::clustering::MAX_CELL_ROWS;
use super::codes::Coarse;
use super::floats::quantise;
use super::query::{Query, ROUNDING, Visit};
use super::simd::{Rows, masked_sums, vectorised};

/// A row's floor lies this many deviations of its signs' error below its estimate.
const SIGN_DEVIATIONS: f64 = 2.3;
/// A whole scan and a closer look can afford more, since they are small or spend their time elsewhere.
/// Far queries need it: they share their errors, so one unlucky row is lost to all of them. So do the
/// rows of one clip in a cell that spans much of its segment, since their residuals are nearly the same.
/// Under dot all queries are far, and mostly point one way.
pub(super) const WIDE_SIGN_DEVIATIONS: f64 = 3.3;
/// Single precision moves a gain by less than this.
const SLACK: f32 = 1e-5;

/// Room to work in, with one value for each matching row.
pub(super) struct Signs {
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
struct Terms {
    per_unit: f32,
    width: f32,
    of_squared_radius: f32,
    of_product: f32,
    of_error: f32,
    arm_sum: i32,
}

impl Signs {
    pub fn new(width: usize) -> Self {
        let (arm, arm_bytes) = (vec![0.0; width], vec![0; width]);
        Self { arm, arm_bytes, picks: [0; _], sums: [0; _], gains: [0.0; _], errors: [0.0; _] }
    }

    /// Shows `survive` the index, the estimate and the floor of each matching row whose floor may be
    /// within `cut`. Returns the best estimate of all, and a score that no floor is below.
    pub fn scan(
        &mut self,
        query: &Query,
        visit: &Visit,
        layer: &[u8],
        cut: f64,
        mut survive: impl FnMut(u32, f64, f64),
    ) -> [f64; 2] {
        let &Visit { target, cell, pivot, outer, drift, bound, .. } = visit;
        let rows = target.part.coarse_rows(layer);
        query.arm(target, cell, &mut self.arm);
        let arm = quantise(&self.arm, &mut self.arm_bytes);
        let count = self.pick(visit, rows);
        let (picks, sums) = (&self.picks[..count], &mut self.sums[..count]);
        let (gains, errors) = (&mut self.gains[..count], &mut self.errors[..count]);
        masked_sums(&self.arm_bytes, rows, picks, sums);

        let (width, step, leverage) = (query.width as f64, f64::from(arm.step), query.leverage());
        let unit = outer.max(1e-35);
        let lever = (leverage * pivot.arm_length + if query.is_dot { 0.0 } else { unit }).max(step);
        let is_spanning = outer * SQRT_2 > f64::from(target.part.typical_length);
        let is_far = query.is_dot || pivot.arm_length > f64::from(target.part.typical_length);
        // The arm's bytes are each up to half a step off, and a scale is at most the radius.
        let (deviations, rounded) = match visit.is_certain || visit.is_blurred {
            true => (1.0, 0.51 * step * width * outer),
            false if query.has_wide_margin || is_spanning || is_far => {
                (WIDE_SIGN_DEVIATIONS / width.sqrt(), step * outer)
            }
            false => (SIGN_DEVIATIONS / width.sqrt(), step * outer),
        };
        let base = pivot.base - leverage * rounded - 10.0 * ROUNDING * lever * outer;
        let reach = leverage * deviations * pivot.arm_length;
        let terms = Terms {
            per_unit: (1.0 / unit) as f32,
            width: width as f32,
            of_squared_radius: if query.is_dot { 0.0 } else { (unit / lever) as f32 },
            of_product: (leverage * step / lever) as f32,
            of_error: (reach / lever) as f32,
            arm_sum: arm.sum,
        };
        let [best, lowest] = estimate(terms, sums, gains, errors);
        let bar = ((cut + drift - base) / (lever * unit)) as f32 + SLACK;
        if lowest <= bar {
            for (&index, &gain, &error) in itertools::izip!(picks, &*gains, &*errors) {
                if gain - terms.of_error * error <= bar {
                    let score = base + f64::from(gain) * lever * unit;
                    let floor = query.floor(pivot, score, f64::from(error) * unit * deviations);
                    survive(index, score.max(bound), (floor - drift).max(bound));
                }
            }
        }
        let floor = base + f64::from(lowest - SLACK) * lever * unit - drift;
        [pivot.base + f64::from(best) * lever * unit, floor.max(bound)]
    }

    /// Lists the matching rows with their factors, and tells how many they are.
    fn pick(&mut self, visit: &Visit, rows: Rows) -> usize {
        visit.rows.iter().fold(0, |count, pick| {
            let at = count % MAX_CELL_ROWS;
            self.picks[at] = pick;
            Coarse { radius: self.gains[at], scale: self.errors[at] } = Coarse::of(rows.get(pick));
            count + 1
        })
    }
}

vectorised! {
    /// Returns the least gain, and the least that a gain may be within its error.
    fn estimate(terms: Terms, sums: &[i32], gains: &mut [f32], errors: &mut [f32]) -> [f32; 2] {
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
