//! Independent random streams that are named instead of stepped through.

use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a stream of random numbers is for. The order is part of every generated table.
#[derive(Clone, Copy)]
pub enum RandomStream {
    Pool,
    Start,
    Episode,
    Scene,
    Frame,
    Notes,
    Direction,
    Relabelling,
    Order,
    Query,
    PopularQuery,
    Arrival,
    Deletion,
    Subject,
    Event,
    EventKind,
    RareQuery,
}

impl RandomStream {
    /// The generator for one thing of this kind.
    pub fn rng<const N: usize>(self, seed: u64, name: [u64; N]) -> Rng {
        let stream = xxh3_64_with_seed(&[self as u8], seed);
        Rng::with_seed(xxh3_64_with_seed(name.map(u64::to_le_bytes).as_flattened(), stream))
    }
}

/// A rank in `ranks`, with a chance of about 1 / (rank + 1).
pub fn zipf(rng: &mut Rng, ranks: std::ops::Range<usize>) -> usize {
    let (low, high) = ((ranks.start + 1) as f64, (ranks.end + 1) as f64);
    ((low * (high / low).powf(rng.f64())) as usize).clamp(ranks.start + 1, ranks.end) - 1
}

/// One of `choices`, whose shares are in percent and add up to 100.
pub fn weighted<T: Copy>(rng: &mut Rng, choices: &[(T, u32)]) -> T {
    let mut left = rng.u32(..100);
    for &(choice, percent) in choices {
        match left.checked_sub(percent) {
            Some(rest) => left = rest,
            None => return choice,
        }
    }
    unreachable!("shares add up to 100")
}

/// A standard normal number, by the Box-Muller transform.
pub fn normal(rng: &mut Rng) -> f32 {
    ((-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()) as f32
}
