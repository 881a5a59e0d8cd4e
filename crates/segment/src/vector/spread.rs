//! How far residuals lean towards the query: the spread of their cosines with the arm.

use super::codes::SIGN_NOISE;
use super::floats::Quantised;
use super::simd::vectorised;

/// Beyond this many deviations, the chance of a cosine counts as none.
const NEGLIGIBLE_DEVIATIONS: f64 = 7.0;

/// Sums of the fourth powers of positive cosines. Those weigh the tail that good rows lie in, and
/// grow too when a filter picks rows that lean towards the query.
#[derive(Debug, Clone, Copy)]
pub(super) struct Spread {
    width: f64,
    fourth_powers: f64,
    weight: f64,
}

impl Spread {
    pub fn new(width: usize) -> Self {
        Self { width: width as f64, fourth_powers: 0.0, weight: 0.0 }
    }

    /// Takes in the masked `sums` of some rows' signs with an `arm`, as if they were `weight` rows.
    pub fn observe(&mut self, arm: Quantised, sums: &[i32], weight: usize) {
        if sums.is_empty() || arm.sum_of_squares == 0 {
            return;
        }
        let squared_scale = (1.0 + SIGN_NOISE) / self.width / f64::from(arm.sum_of_squares);
        let mean = positive_fourth_powers(sums, arm.sum) / sums.len() as f64;
        self.fourth_powers += mean * squared_scale * squared_scale * weight as f64;
        self.weight += weight as f64;
    }

    /// This, with `other` taken in as if it were `weight` rows.
    pub fn with(mut self, other: Self, weight: f64) -> Self {
        if other.weight > 0.0 {
            self.fourth_powers += other.fourth_powers / other.weight * weight;
            self.weight += weight;
        }
        self
    }

    /// The standard deviation of the bell curve with the same tail. It is never less than that of
    /// residuals that point in all directions alike.
    pub fn deviation(self) -> f64 {
        let variance = (self.fourth_powers / self.weight.max(1.0) / 1.5).sqrt();
        (variance - SIGN_NOISE / self.width).max(1.0 / self.width).sqrt()
    }
}

vectorised! {
    fn positive_fourth_powers(sums: &[i32], arm_sum: i32) -> f64 {
        let power = |&sum: &i32| (sum.wrapping_mul(2).wrapping_sub(arm_sum).max(0) as f32).powi(2).powi(2);
        let (chunks, rest) = sums.as_chunks::<16>();
        let mut totals = [0.0; 16];
        for chunk in chunks {
            for lane in 0..16 {
                totals[lane] += power(&chunk[lane]);
            }
        }
        f64::from(super::floats::add_lanes(totals) + rest.iter().map(power).sum::<f32>())
    }
}

/// About the chance that a draw from a bell curve lies more than `deviations` above its mean.
#[inline]
pub(super) fn tail(deviations: f64) -> f64 {
    let distance = deviations.abs();
    let mut beyond = 0.0;
    if distance < NEGLIGIBLE_DEVIATIONS {
        // The exponential as a power, which is the same on every platform.
        let exponent = distance * (0.717 + 0.416 * distance);
        beyond = 0.5 * (0..8).fold(1.0 - exponent / 256.0, |power, _| power * power);
    }
    if deviations > 0.0 { beyond } else { 1.0 - beyond }
}
