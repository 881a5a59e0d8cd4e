//! How many hits the entries that were found are expected to hold, before any row is seen.
//!
//! A row's score lies about its cell's key on a bell curve. That gives each cell its chance of rows
//! that beat a cut, and the cut is where the cells together are expected to hold the wanted hits.

use itertools::Itertools;
use lakepin_segment::vector::chance_below;

/// Bins for each deviation.
const FINENESS: usize = 8;
/// The deviations on each side of the cut within which a cell's chance is neither nil nor certain.
const REACH: usize = 6;
/// The bins reach from twice that before the key of the last wanted hit to twice that behind it.
const BINS: usize = 4 * REACH * FINENESS;
/// Near rows move together, so a cell has no more chances than this many unrelated rows would.
const INDEPENDENT_ROWS: f32 = 16.0;

/// The hits to expect of a cell, by its distance from the cut.
pub struct Odds {
    hits: [f32; 2 * REACH * FINENESS],
    wanted: f32,
}

/// Some cells, counted by their keys.
pub struct Tally {
    origin: f32,
    bin_width: f32,
    /// All of them, and those that came late. The last bin has the ones that are out of reach.
    counts: [[u32; 2]; BINS + 1],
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

    /// Counts `cells`, each a key and whether it came late, about which rows have this `deviation`.
    /// There is no tally while they are too few to hold the wanted hits.
    pub fn tally(
        &self,
        cells: impl Iterator<Item = (f32, bool)> + Clone,
        deviation: f32,
    ) -> Option<Tally> {
        let fewest = (self.wanted / self.hits[0]).ceil() as usize + 1;
        let keys = cells.clone().map(|(key, _)| key);
        let middle = keys.k_smallest_relaxed_by(fewest, f32::total_cmp).nth(fewest - 1)?;
        let bin_width = (deviation / FINENESS as f32).max(1e-6 * middle.abs()).max(1e-20);
        let (origin, mut counts) = (middle - bin_width * (BINS / 2) as f32, [[0; 2]; BINS + 1]);
        let per_width = bin_width.recip();
        for (key, is_late) in cells {
            let [all, late] = &mut counts[(((key - origin) * per_width) as usize).min(BINS)];
            (*all, *late) = (*all + 1, *late + u32::from(is_late));
        }
        let hits_at = |cut: usize, bin: usize| {
            let distance = (bin + REACH * FINENESS).saturating_sub(cut);
            self.hits.get(distance).copied().filter(|_| bin < BINS).unwrap_or(0.0)
        };
        let total =
            |cut| (0..BINS).map(|bin| counts[bin][0] as f32 * hits_at(cut, bin)).sum::<f32>();
        let cuts: [usize; BINS] = std::array::from_fn(|cut| cut);
        let cut = cuts.partition_point(|cut| total(*cut) < self.wanted);
        let hits = std::array::from_fn(|bin| hits_at(cut, bin));
        Some(Tally { origin, bin_width, counts, hits, cut: origin + bin_width * cut as f32 })
    }
}

impl Tally {
    fn hits(&self, which: usize) -> impl DoubleEndedIterator<Item = f32> + ExactSizeIterator {
        self.counts.iter().zip(&self.hits).map(move |(counts, hits)| counts[which] as f32 * hits)
    }

    /// The share of the expected hits that lies in the late cells.
    pub fn late_hits(&self) -> f32 {
        self.hits(1).sum::<f32>() / self.hits(0).sum::<f32>()
    }

    /// The share of the late ones among the best `count` cells, as far as those are within reach.
    pub fn late_among(&self, count: f32) -> f32 {
        let (mut left, mut found) = (count, 0.0);
        for [all, late] in self.counts[..BINS].iter().filter(|counts| counts[0] > 0) {
            found += *late as f32 * (left / *all as f32).clamp(0.0, 1.0);
            left -= *all as f32;
        }
        found / count
    }

    /// A key that the best `count` cells are within, if they are within reach.
    pub fn end_of_best(&self, count: usize) -> Option<f32> {
        let mut seen = 0;
        let last = self.counts[..BINS].iter().position(|[all, _]| {
            seen += *all as usize;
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

    /// Cells whose keys lie on a bell curve, each with one row.
    #[test]
    fn the_cells_before_the_end_hold_as_many_hits_as_it_promises() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut bell = move || (0..12).map(|_| rng.f32() - 0.5).sum::<f32>();
        let (odds, mut missed) = (Odds::new(10.0, 1.0, 2.0), 0);
        for _ in 0..200 {
            let cells = (0..20_000).map(|_| bell()).collect_vec();
            let tally = odds.tally(cells.iter().map(|key| (*key, false)), 0.4).unwrap();
            let end = tally.end(0.05);
            assert!(cells.iter().filter(|key| **key < end).count() < 500);
            let rows = cells.iter().map(|key| (key + 0.4 * bell(), *key));
            missed +=
                rows.k_smallest_by(10, |a, b| a.0.total_cmp(&b.0)).filter(|it| it.1 > end).count();
        }
        assert!((40..130).contains(&missed), "{missed}");
        assert!(odds.tally([(0.0, false); 9].into_iter(), 0.4).is_none());
    }
}
