//! Where a table's rows lie on the whole, and how far they lie from each other.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Metric;
use super::part::VectorPart;
use super::ranking::BLUR_REACH;

/// One byte a value moves a centroid by about this share of its distance from its segment's centre.
const CENTROID_ROUNDING: f64 = 0.007;
/// The best rows are weak if their squared distance from the query is over a share of that between two
/// rows. What a row gains from its own residual can then outweigh all that sets the centroids apart.
const WEAK_SHARE: f64 = 0.5;
/// The same if each hit stands alone, since only one row of a group counts or rows have no near-duplicates.
/// The neighbours of a good row then fill no other places, so every cell that is missed costs a hit.
const WEAK_SHARE_OF_LONE: f64 = 1.0 / 3.0;

/// The rows near a query are taken to be at least this share of the table. Fewer may be just its own scene.
const NEAR_SHARE: f64 = 0.02;
/// The weight of any other row falls with this power of its squared distance.
const FADING: i32 = 6;

/// The key of a row that is taken at random, and how many rows it stands for.
pub type Sample = (f64, u32);

/// How a query stands to the table's rows, whether or not they match. Only the directory can tell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It may be unlike all of them.
    #[default]
    MaybeOdd,
    /// It is like some of them.
    Ordinary,
}

/// Sums over rows, in which each row stands at its segment's typical distance from that segment's
/// centre. A few wild rows therefore change nothing.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Moments {
    rows: f64,
    sum: Vec<f64>,
    sum_of_squares: f64,
}

impl Moments {
    /// Adds the rows of `part`.
    pub fn add_part(&mut self, part: &VectorPart) {
        let rows = f64::from(part.rankable_rows());
        let squares = part.centre_length.powi(2) + f64::from(part.typical_length).powi(2);
        let sum = part.header.centre.iter().map(|&value| rows * f64::from(value));
        self.add(rows, sum, rows * squares);
    }

    pub(super) fn add_all(&mut self, other: Self) {
        self.add(other.rows, other.sum.into_iter(), other.sum_of_squares);
    }

    fn add(&mut self, rows: f64, sum: impl ExactSizeIterator<Item = f64>, sum_of_squares: f64) {
        self.sum.resize(self.sum.len().max(sum.len()), 0.0);
        self.sum.iter_mut().zip(sum).for_each(|(total, more)| *total += more);
        self.rows += rows;
        self.sum_of_squares += sum_of_squares;
    }

    /// How far a `point` lies from the mean of those rows.
    pub(super) fn distance_to(&self, point: &[f32]) -> f64 {
        let gaps =
            self.sum.iter().zip(point).map(|(sum, value)| sum / self.rows - f64::from(*value));
        gaps.map(|gap| gap * gap).sum::<f64>().sqrt()
    }

    /// How those rows lie.
    pub fn spread(&self) -> Spread {
        let squared_length = self.sum_of_squares / self.rows;
        let of_mean: f64 = self.sum.iter().map(|sum| (sum / self.rows).powi(2)).sum();
        Spread { squared_length, squared_distance: 2.0 * (squared_length - of_mean) }
    }
}

/// The mean squared length of a row, and the mean squared distance between two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    squared_length: f64,
    squared_distance: f64,
}

impl Spread {
    /// About how far rows lie from their mean.
    pub fn from_centre(self) -> f64 {
        (self.squared_distance / 2.0).max(0.0).sqrt()
    }

    /// The distance within which rounding blurs the centroids near a query that lies so far `from_centre`.
    /// A segment's own centre may be as far from the query as another row.
    pub fn blur(self, from_centre: f64) -> f64 {
        BLUR_REACH * CENTROID_ROUNDING * from_centre.max(self.squared_distance.sqrt())
    }

    /// The spread as a query sees it that lies so far `from_centre`. From the middle of the table, where the
    /// mean of unrelated rows lies, all rows are near, and being near then sets none of them apart.
    pub fn seen_from(self, from_centre: f64) -> Self {
        let squared_distance = self.squared_distance.min((2.0 * from_centre).powi(2));
        Self { squared_distance, ..self }
    }

    /// The spread of the query's own part of the table: a mean over `samples`, in which far rows count for
    /// almost nothing. Being nearer than another camera's frames sets no row apart.
    pub fn without_far_rows(self, metric: Metric, samples: impl Iterator<Item = Sample>) -> Self {
        let samples = samples.map(|(key, rows)| (self.squared_distance_at(metric, key), rows));
        let samples = samples.sorted_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let samples = samples.map(|(distance, rows)| (distance, f64::from(rows))).collect_vec();
        let all: f64 = samples.iter().map(|(_, rows)| rows).sum();
        let (share, mut nearer) = (NEAR_SHARE * all, 0.0);
        let last = samples.iter().find(|(_, rows)| {
            nearer += rows;
            nearer >= share
        });
        let Some(&(reach, _)) = last.filter(|(distance, _)| *distance > 0.0) else { return self };
        let (mut sum, mut weights) = (0.0, 0.0);
        for (distance, rows) in samples {
            let distance = distance.max(reach);
            let weight = rows * (reach / distance).powi(FADING);
            sum += weight * distance;
            weights += weight;
        }
        Self { squared_distance: self.squared_distance.min(sum / weights), ..self }
    }

    /// That of a row which has this `key`.
    fn squared_distance_at(self, metric: Metric, key: f64) -> f64 {
        match metric {
            Metric::L2 | Metric::Cosine => key * key.abs(),
            // Only the query's direction matters, so it is taken to be as long as a row.
            Metric::Dot => 2.0 * (self.squared_length + self.squared_length.sqrt() * key),
        }
    }

    /// Whether best rows whose last has the key `cut` are weak.
    pub fn is_weak(self, metric: Metric, cut: f64, are_lone: bool) -> bool {
        let share = if are_lone { WEAK_SHARE_OF_LONE } else { WEAK_SHARE };
        self.squared_distance_at(metric, cut) > share * self.squared_distance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether hits at 0.6 of the squared distance within the query's camera are weak, if the frames of
    /// so many `others` lie so many `times` as far.
    fn are_weak_beside(others: u32, times: f64) -> bool {
        let squared_distance = (1.0 + f64::from(others) * times) / f64::from(1 + others);
        let samples = [(1.0, 1000), (times.sqrt(), 1000 * others)].into_iter();
        let spread = Spread { squared_length: squared_distance, squared_distance };
        spread.without_far_rows(Metric::L2, samples).is_weak(Metric::L2, 0.6_f64.sqrt(), false)
    }

    #[test]
    fn other_cameras_do_not_make_weak_hits_strong() {
        for (others, times) in [(1, 1.3), (1, 1.7), (1, 2.1), (1, 100.0), (12, 4.0), (40, 4.0)] {
            assert!(are_weak_beside(others, times), "{others} at {times}");
        }
    }

    #[test]
    #[should_panic(expected = "known bug W67")]
    fn nor_do_a_hundred_cameras() {
        assert!(are_weak_beside(99, 4.0), "known bug W67");
    }
}
