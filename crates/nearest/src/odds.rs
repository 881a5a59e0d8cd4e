//! How many hits the entries that were found are expected to hold, before any row is seen.
//!
//! A row's score lies about its cell's key on a bell curve. That gives each cell its chance of rows
//! that beat a cut, and the cut is where the cells together are expected to hold the wanted hits.

use itertools::Itertools;

use crate::stopping::chance_below;

/// Bins for each deviation.
const FINENESS: usize = 8;
/// The deviations on each side of the cut within which a cell's chance is neither nil nor certain.
const REACH: usize = 6;
/// The bins reach from twice that before the key of the last wanted hit to twice that behind it.
const BINS: usize = 4 * REACH * FINENESS;
/// Near rows move together, so a cell has no more chances than this many unrelated rows would.
const INDEPENDENT_ROWS: f32 = 16.0;
/// Cells were found early, in the step before this one, or in this one. The last two are *late*.
pub const AGES: usize = 3;

/// The hits to expect of a cell, by its distance from the cut.
pub struct Odds {
    hits: [f32; 2 * REACH * FINENESS],
    wanted: f32,
}

/// Some cells, counted by their keys.
pub struct KeyHistogram {
    origin: f32,
    bin_width: f32,
    /// Those of each age. The last bin has the ones that are out of reach.
    counts: [[u32; BINS + 1]; AGES],
    /// The hits that are expected of one cell of each bin.
    hits: [f32; BINS + 1],
    /// The key at which the last wanted hit is likely to lie.
    pub cut: f32,
}

impl Odds {
    /// A cell has so many matching `rows`, and is trusted with `most` of the `wanted` hits at most.
    pub fn new(wanted: f32, rows: f32, most: f32) -> Self {
        let rows = rows / (1.0 + rows / INDEPENDENT_ROWS);
        let chance = |bin: usize| chance_below(REACH as f32 - bin as f32 / FINENESS as f32);
        Self {
            hits: std::array::from_fn(|bin| -most * (-rows * chance(bin) / most).exp_m1()),
            wanted,
        }
    }

    /// Counts the `keys` of cells of each age, about which rows have this `deviation`. There is no tally
    /// while they are too few to hold the wanted hits.
    pub fn tally(
        &self,
        keys: [impl Iterator<Item = f32> + Clone; AGES],
        deviation: f32,
    ) -> Option<KeyHistogram> {
        let fewest = (self.wanted / self.hits[0]).ceil() as usize + 1;
        let all = keys.clone().into_iter().flatten();
        let middle = all.k_smallest_relaxed_by(fewest, f32::total_cmp).nth(fewest - 1)?;
        let bin_width = (deviation / FINENESS as f32).max(1e-6 * middle.abs()).max(1e-20);
        let (origin, counts) = (middle - bin_width * (BINS / 2) as f32, [[0; BINS + 1]; AGES]);
        let mut tally =
            KeyHistogram { origin, bin_width, counts, hits: [0.0; BINS + 1], cut: middle };
        keys.into_iter().enumerate().for_each(|(age, keys)| tally.count(age, keys));
        self.weigh(&mut tally);
        Some(tally)
    }

    /// Adds the `keys` of this step to a `tally`, unless they move its cut too far for its bins.
    pub fn extended(
        &self,
        mut tally: KeyHistogram,
        keys: impl Iterator<Item = f32>,
    ) -> Option<KeyHistogram> {
        tally.count(AGES - 1, keys);
        (self.weigh(&mut tally) >= REACH * FINENESS).then_some(tally)
    }

    /// Finds the cut of a `tally` and the hits in its bins. Returns the cut's bin.
    fn weigh(&self, tally: &mut KeyHistogram) -> usize {
        let hits_at = |cut: usize, bin: usize| {
            let distance = (bin + REACH * FINENESS).saturating_sub(cut);
            self.hits.get(distance).copied().filter(|_| bin < BINS).unwrap_or(0.0)
        };
        let counts: [f32; BINS] = std::array::from_fn(|bin| tally.cells(0, bin));
        let first = counts.iter().position(|count| *count > 0.0).unwrap_or(0);
        let total = |cut| {
            let within_reach = first..BINS.min(cut + REACH * FINENESS);
            within_reach.map(|bin| counts[bin] * hits_at(cut, bin)).sum::<f32>()
        };
        let cuts: [usize; BINS] = std::array::from_fn(|cut| cut);
        let cut = cuts.partition_point(|cut| total(*cut) < self.wanted);
        tally.hits = std::array::from_fn(|bin| hits_at(cut, bin));
        tally.cut = tally.origin + tally.bin_width * cut as f32;
        cut
    }
}

impl KeyHistogram {
    fn count(&mut self, age: usize, keys: impl Iterator<Item = f32>) {
        let (origin, per_width) = (self.origin, self.bin_width.recip());
        keys.for_each(|key| {
            self.counts[age][(((key - origin) * per_width) as u32 as usize).min(BINS)] += 1
        });
    }

    /// Makes every cell a step older.
    pub fn end_step(&mut self) {
        let [early, before, last] = &mut self.counts;
        early.iter_mut().zip(&*before).for_each(|(early, more)| *early += more);
        *before = std::mem::replace(last, [0; BINS + 1]);
    }

    /// The cells in a `bin` that have this `age` or a later one.
    fn cells(&self, age: usize, bin: usize) -> f32 {
        self.counts[age..].iter().map(|counts| counts[bin]).sum::<u32>() as f32
    }

    /// Those cells' hits in each bin.
    fn hits(&self, age: usize) -> impl DoubleEndedIterator<Item = f32> + ExactSizeIterator {
        self.hits.iter().enumerate().map(move |(bin, hits)| self.cells(age, bin) * hits)
    }

    /// The share of the expected hits that lies in the late cells.
    pub fn late_hits(&self) -> f32 {
        self.hits(1).sum::<f32>() / self.hits(0).sum::<f32>()
    }

    /// The share of the late ones among the best `count` cells, as far as those are within reach.
    pub fn late_among(&self, count: f32) -> f32 {
        let (mut left, mut found) = (count, 0.0);
        for bin in (0..BINS).filter(|bin| self.cells(0, *bin) > 0.0) {
            found += self.cells(1, bin) * (left / self.cells(0, bin)).clamp(0.0, 1.0);
            left -= self.cells(0, bin);
        }
        found / count
    }

    /// A key that the best `count` cells are within, if they are within reach.
    pub fn end_of_best(&self, count: usize) -> Option<f32> {
        let mut seen = 0;
        let last = (0..BINS).position(|bin| {
            seen += self.cells(0, bin) as usize;
            seen >= count
        });
        // A rounding may have put a key into the bin before its own.
        last.map(|last| self.origin + self.bin_width * (last as f32 + 1.01))
    }

    /// The key beyond which the cells hold at most the share `loss` of the expected hits.
    pub fn end(&self, loss: f32) -> f32 {
        let mut left = loss * self.hits(0).sum::<f32>();
        let last = self.hits(0).rposition(|hits| {
            left -= hits;
            left < 0.0
        });
        self.origin + self.bin_width * last.map_or(0, |last| last + 1) as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn aged(
        keys: &[f32],
        [early, before]: [usize; 2],
    ) -> [impl Iterator<Item = f32> + Clone; AGES] {
        [&keys[..early], &keys[early..before], &keys[before..]].map(|keys| keys.iter().copied())
    }

    #[test]
    fn a_tally_that_is_extended_step_by_step_equals_one_of_all_keys() {
        let mut rng = fastrand::Rng::with_seed(2);
        // The best keys come first, so both have the same bins.
        let keys = (0..4_000).map(|at| if at < 20 { 0.0 } else { rng.f32() }).collect_vec();
        let odds = Odds::new(10.0, 1.0, 2.0);
        let mut tally = odds.tally(aged(&keys[..1_000], [0, 0]), 0.1).unwrap();
        for step in keys[1_000..].chunks(1_000) {
            tally.end_step();
            tally = odds.extended(tally, step.iter().copied()).unwrap();
        }
        let whole = odds.tally(aged(&keys, [2_000, 3_000]), 0.1).unwrap();
        assert_eq!((tally.counts, tally.hits, tally.cut), (whole.counts, whole.hits, whole.cut));
        assert!(odds.extended(tally, [-5.0; 20].into_iter()).is_none());
    }

    /// Cells whose keys lie on a bell curve, each with one row.
    #[test]
    fn the_cells_before_the_end_hold_as_many_hits_as_it_promises() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut bell = move || (0..12).map(|_| rng.f32() - 0.5).sum::<f32>();
        let (odds, mut missed) = (Odds::new(10.0, 1.0, 2.0), 0);
        for _ in 0..200 {
            let cells = (0..20_000).map(|_| bell()).collect_vec();
            let tally = odds.tally(aged(&cells, [500, 1_000]), 0.4).unwrap();
            let end = tally.end(0.05);
            assert!(cells.iter().filter(|key| **key < end).count() < 500);
            let rows = cells.iter().map(|key| (key + 0.4 * bell(), *key));
            missed +=
                rows.k_smallest_by(10, |a, b| a.0.total_cmp(&b.0)).filter(|it| it.1 > end).count();
        }
        assert!((40..130).contains(&missed), "{missed}");
        assert!(odds.tally(aged(&[0.0; 9], [0, 0]), 0.4).is_none());
    }
}
