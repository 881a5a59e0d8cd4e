//! Where a table's rows lie on the whole, and how far they lie from each other.

use serde::{Deserialize, Serialize};

use super::part::VectorPart;

/// Sums over rows, in which each row stands at its segment's typical distance from that segment's
/// centre. A few wild rows therefore change nothing.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Moments {
    rows: f64,
    sum: Vec<f64>,
    sum_of_squares: f64,
}

impl Moments {
    pub fn add_part(&mut self, part: &VectorPart) {
        let rows = f64::from(part.rankable_rows());
        let squares = part.centre_length.powi(2) + f64::from(part.typical_length).powi(2);
        let sum = part.header.centre.iter().map(|&value| rows * f64::from(value));
        self.add(rows, sum, rows * squares);
    }

    pub fn add_all(&mut self, other: Self) {
        self.add(other.rows, other.sum.into_iter(), other.sum_of_squares);
    }

    fn add(&mut self, rows: f64, sum: impl ExactSizeIterator<Item = f64>, sum_of_squares: f64) {
        self.sum.resize(self.sum.len().max(sum.len()), 0.0);
        self.sum.iter_mut().zip(sum).for_each(|(total, more)| *total += more);
        self.rows += rows;
        self.sum_of_squares += sum_of_squares;
    }

    /// The mean squared length of a row.
    pub fn squared_length(&self) -> f64 {
        self.sum_of_squares / self.rows
    }

    /// The mean squared distance between two rows.
    pub fn squared_distance(&self) -> f64 {
        let of_mean: f64 = self.sum.iter().map(|sum| (sum / self.rows).powi(2)).sum();
        2.0 * (self.squared_length() - of_mean)
    }
}
