//! What a mark says of the scores of its rows.
//!
//! Let a stretch's mean be `(1 + t) c + r` for its centroid `c`, and let its rows lie at `R` from `c`. With
//! `z` for the table's centre, their mean squared distance from a query `q` is
//!
//! ```text
//! (1 + t) |q - c|² - t (|q|² - |z|²) - 2 (q - z)·r + [t (|c|² - |z|²) + 2 (c - z)·r + R²]
//! ```
//!
//! The bracket is the mark's bias, and its signs estimate `(q - z)·r`. Under dot, the bias is the part of `r`
//! along `z`, and the signs estimate the product with the rest of the query.

use std::f32::consts::FRAC_2_PI;

use lakepin_segment::vector::MarkedPiece;
use lakepin_segment::vector::kernels::{FlatRows, dot};

use super::aim::Rounded;
use super::mark::AgreeingMark;
use super::marking::Marking;
use crate::axes::add;
use crate::direction::direction;
use crate::space::Space;

/// A query that is ready to score marks. Scores are those of the tree's entries.
pub struct Gains {
    coloured: Rounded,
    of_product: f32,
    of_along: f32,
    of_bias: f32,
    /// The deviation of a score, for each unit of a mark's step.
    error: f32,
}

impl Gains {
    pub(crate) fn new(space: &Space, marking: &Marking, rotated: &[f32]) -> Self {
        let (coloured, of_product, of_along, of_bias) = match space.axis() {
            Some(axis) => {
                let mut arm = direction(rotated);
                let (along, origin) = (dot(&arm, axis) as f32, -dot(&arm, &space.centre));
                add(&mut arm, -along, axis);
                (marking.whitening.colour(&arm, 1.0), -1f32, origin / space.unit, along)
            }
            None => {
                let mut arm = rotated.to_vec();
                add(&mut arm, -1.0, &space.centre);
                let beyond_centre = dot(&arm, &arm) + 2.0 * dot(&arm, &space.centre);
                let coloured = marking.whitening.colour(&arm, space.unit);
                (coloured, -2.0, -beyond_centre / space.unit.powi(2), 1.0)
            }
        };
        let unexplained = 1.0 - FRAC_2_PI * marking.whitening.kept;
        Self {
            error: of_product.abs() * (unexplained * dot(&coloured, &coloured) as f32).sqrt(),
            coloured: Rounded::new(&coloured),
            of_along: of_along.clamp(-1e30, 1e30) as f32,
            of_product,
            of_bias,
        }
    }

    /// The query's products with the `picks` of some marks' `signs`.
    pub fn products(&self, signs: FlatRows, picks: &[u32]) -> impl Iterator<Item = f32> + use<> {
        self.coloured.products(signs, picks)
    }

    /// The mean score of the rows of a `mark` with such a `product`, whose cell's centroid has the score `of_centroid`.
    pub fn score(&self, mark: &AgreeingMark, product: f32, of_centroid: f32) -> f32 {
        of_centroid
            + mark.tail.along.get() * (of_centroid + self.of_along)
            + mark.tail.bias.get() * self.of_bias
            + step_of(mark) * product * self.of_product
    }

    /// One deviation of the error that the signs add to that.
    pub fn error(&self, mark: &AgreeingMark) -> f32 {
        step_of(mark) * self.error
    }
}

/// The residual of a whole cell is already in its centroid's score.
fn step_of(mark: &AgreeingMark) -> f32 {
    if matches!(mark.piece, MarkedPiece::Stretch(_)) { mark.tail.step.get().abs() } else { 0.0 }
}
