//! Where a table's rows lie on the whole, and how far they lie from each other.

use serde::{Deserialize, Serialize};

use super::part::BLUR_REACH;
use super::part::VectorPart;

/// One byte a value moves a centroid by about this share of its distance from its segment's centre.
const CENTROID_ROUNDING: f64 = 0.007;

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

    fn add(&mut self, rows: f64, sum: impl ExactSizeIterator<Item = f64>, sum_of_squares: f64) {
        self.sum.resize(self.sum.len().max(sum.len()), 0.0);
        self.sum.iter_mut().zip(sum).for_each(|(total, more)| *total += more);
        self.rows += rows;
        self.sum_of_squares += sum_of_squares;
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
}
