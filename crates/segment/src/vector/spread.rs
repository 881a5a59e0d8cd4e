//! How far residuals lean towards the query: the spread of their cosines with the arm.

use super::codes::SIGN_NOISE;
use super::floats::{LANES, Quantised, add_lanes};
use super::simd::vectorised;

/// Beyond this many deviations, the chance of a cosine counts as none.
const NEGLIGIBLE_DEVIATIONS: f64 = 7.0;

/// Sums of high powers of positive cosines. Those weigh the tail that good rows lie in, and grow
/// too when a filter picks rows that lean towards the query.
#[derive(Debug, Clone, Copy)]
pub(super) struct Spread {
    width: f64,
    /// The fourth and eighth powers.
    powers: [f64; 2],
    weight: f64,
}

impl Spread {
    pub fn new(width: usize) -> Self {
        Self { width: width as f64, powers: [0.0; 2], weight: 0.0 }
    }

    /// Takes in the masked `sums` of some rows' signs with an `arm`, as if they were `weight` rows.
    pub fn observe(&mut self, arm: Quantised, sums: &[i32], weight: usize) {
        if sums.is_empty() || arm.sum_of_squares == 0 {
            return;
        }
        let scale = ((1.0 + SIGN_NOISE) / self.width / f64::from(arm.sum_of_squares)).sqrt();
        for (total, sum) in self.powers.iter_mut().zip(positive_powers(sums, arm.sum, scale as f32))
        {
            *total += f64::from(sum) * weight as f64 / sums.len() as f64;
        }
        self.weight += weight as f64;
    }

    /// The same, as if it were of at most `weight` rows.
    pub fn at_most(self, weight: f64) -> Self {
        self.scaled((weight / self.weight).min(1.0))
    }

    /// The same, as if it were of `share` times as many rows.
    pub fn scaled(self, share: f64) -> Self {
        Self { powers: self.powers.map(|sum| sum * share), weight: self.weight * share, ..self }
    }

    /// The standard deviation of a bell curve whose tail is as heavy. It is never less than that of
    /// residuals that point in all directions alike.
    pub fn deviation(self) -> f64 {
        let [fourth, eighth] = self.powers.map(|sum| sum / self.weight.max(1.0));
        // The positive half of a bell curve has the moments 3/2 and 105/2.
        let variance = (fourth / 1.5).sqrt().max((eighth / 52.5).sqrt().sqrt());
        (variance - SIGN_NOISE / self.width).max(1.0 / self.width).sqrt()
    }
}

vectorised! {
    fn positive_powers(sums: &[i32], arm_sum: i32, scale: f32) -> [f32; 2] {
        let fourth_power = |sum: i32| {
            let cosine = sum.wrapping_mul(2).wrapping_sub(arm_sum).max(0) as f32 * scale;
            (cosine * cosine) * (cosine * cosine)
        };
        let (chunks, rest) = sums.as_chunks::<LANES>();
        let (mut fourths, mut eighths) = ([0.0; LANES], [0.0; LANES]);
        for chunk in chunks {
            for lane in 0..LANES {
                let power = fourth_power(chunk[lane]);
                fourths[lane] += power;
                eighths[lane] += power * power;
            }
        }
        let add = |[fourth, eighth]: [f32; 2], power: f32| [fourth + power, eighth + power * power];
        rest.iter().map(|&sum| fourth_power(sum)).fold([add_lanes(fourths), add_lanes(eighths)], add)
    }
}

/// About the chance that a draw from a bell curve lies more than `deviations` above its mean.
#[inline(always)]
pub(super) fn tail(deviations: f64) -> f64 {
    let distance = deviations.abs().min(NEGLIGIBLE_DEVIATIONS);
    // The exponential of a fitted parabola, as a power, which is the same on every platform.
    let mut power = 1.0 - distance * (0.717 + 0.416 * distance) / 256.0;
    for _ in 0..8 {
        power *= power;
    }
    let beyond = if distance < NEGLIGIBLE_DEVIATIONS { 0.5 * power } else { 0.0 };
    if deviations > 0.0 { beyond } else { 1.0 - beyond }
}
