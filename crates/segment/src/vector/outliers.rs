//! Gives the rows that stick out of their cells new cells of their own.
//!
//! A search judges a cell by its centroid, so that must stand for every row in it. A few frames in
//! which something rare happens would hardly move the centroid of their episode.

use itertools::{Either, Itertools};
use rayon::prelude::*;

use super::excursions;
use super::floats::median;
use super::points::{Points, Scratch};
use super::tours::tour;

/// A row sticks out if its squared radius is this many median absolute deviations above the median
/// of its cell. On a bell curve, that is four standard deviations.
const OUTLYING_DEVIATIONS: f32 = 6.0;
/// It also does at this many times the squared radius that nine rows in ten are within, which
/// catches a cell that holds nothing but outliers.
const OUTLYING_FACTOR: f32 = 2.0;
/// Rows have drifted out, and not jumped, if the steps to them are within this share of their radius,
/// in squares.
const SMOOTH_STEP: f32 = 0.25;
/// A row that is no further out than most of its segment's must also be at this many times the median of its
/// cell. Tight cells, such as those of short vectors among long ones, have outliers too.
const TIGHT_FACTOR: f32 = 2.5;
/// At this many times the median of its cell, it drags the centroid away from all the other rows.
const WILD_FACTOR: f32 = 16.0;

/// The `cells` in the order of their tours, each followed by those that were split from it, and the
/// squared radius that an ordinary row is within.
pub(super) fn set_apart(points: &Points, cells: Vec<Vec<u32>>) -> (Vec<Vec<u32>>, f32) {
    let toured = |scratch: &mut Scratch, rows: Vec<u32>| {
        points.prefetch(&rows);
        CellSpread::new(points, tour(points, rows), scratch)
    };
    let cells: Vec<_> = cells.into_par_iter().map_init(Scratch::default, toured).collect();
    let (limits, mut scratch) = (DecidingRadii::of(&cells), Scratch::default());
    let mut excursion_of = vec![None; points.len()];
    for rows in excursions::find(points, cells.iter().map(|cell| &*cell.rows), limits.ordinary) {
        rows.iter().for_each(|&row| excursion_of[row as usize] = Some(rows[0]));
    }
    let mut done = Vec::new();
    for cell in cells {
        let mut pieces = cell.without_excursions(points, &excursion_of, &mut scratch);
        let mut index = 0;
        while index < pieces.len() {
            match pieces[index].split(points, &limits, &mut scratch) {
                Some([rest, outliers]) => {
                    pieces[index] = rest;
                    pieces.push(outliers);
                }
                None => index += 1,
            }
        }
        done.extend(pieces.into_iter().map(|piece| piece.rows));
    }
    (done, limits.ordinary)
}

struct CellSpread {
    rows: Vec<u32>,
    /// Each row's squared distance from their mean.
    squared_radii: Vec<f32>,
}

impl CellSpread {
    fn new(points: &Points, rows: Vec<u32>, scratch: &mut Scratch) -> Self {
        let members = points.select(rows.iter().copied());
        let squared_radii = points.means(&[&rows]).distances(0, &members, scratch).to_vec();
        Self { rows, squared_radii }
    }

    /// The rows that are in no excursion, and then those of each one.
    fn without_excursions(
        self,
        points: &Points,
        excursion_of: &[Option<u32>],
        scratch: &mut Scratch,
    ) -> Vec<Self> {
        let excursion = |row: &u32| excursion_of[*row as usize];
        if self.rows.iter().all(|row| excursion(row).is_none()) {
            return vec![self];
        }
        let rows = self.rows.into_iter().sorted_by_key(excursion).collect_vec();
        let pieces = rows.chunk_by(|a, b| excursion(a) == excursion(b));
        pieces.map(|rows| Self::new(points, rows.to_vec(), scratch)).collect()
    }

    /// If the farthest row sticks out, parts the rows that are nearer to it from the rest.
    fn split(
        &self,
        points: &Points,
        limits: &DecidingRadii,
        scratch: &mut Scratch,
    ) -> Option<[Self; 2]> {
        let farthest = self.squared_radii.iter().position_max_by(|a, b| a.total_cmp(b))?;
        if !limits.are_exceeded(self.squared_radii[farthest], &self.squared_radii) {
            return None;
        }
        points.prefetch(&self.rows);
        let members = points.select(self.rows.iter().copied());
        let from_farthest = members.distances(farthest as u32, &members, scratch);
        let follows =
            |index: usize| index == farthest || from_farthest[index] < self.squared_radii[index];
        let squared_radius = self.squared_radii[farthest];
        let is_smooth = |index: usize| {
            follows(index - 1) == follows(index)
                || members.distance(index as u32 - 1, &members, index as u32)
                    < SMOOTH_STEP * squared_radius
        };
        // The ends of a stream always lie further out than its middle.
        if squared_radius < limits.outlying && (1..self.rows.len()).all(is_smooth) {
            return None;
        }
        let side =
            |(index, &row)| if follows(index) { Either::Right(row) } else { Either::Left(row) };
        let (rest, outliers): (Vec<_>, Vec<_>) = self.rows.iter().enumerate().partition_map(side);
        (!rest.is_empty()).then(|| [rest, outliers].map(|rows| Self::new(points, rows, scratch)))
    }
}

/// Squared radii that decide without a look at the row's own cell.
struct DecidingRadii {
    /// Up to here a row is like most, unless its own cell is much tighter.
    ordinary: f32,
    outlying: f32,
}

impl DecidingRadii {
    fn of(cells: &[CellSpread]) -> Self {
        let mut all = cells.iter().flat_map(|cell| &cell.squared_radii).copied().collect_vec();
        let mut percentile = |percent: usize| {
            let rank = all.len() * percent / 100;
            *all.select_nth_unstable_by(rank, f32::total_cmp).1
        };
        Self { ordinary: percentile(75), outlying: OUTLYING_FACTOR * percentile(90) }
    }

    fn are_exceeded(&self, squared_radius: f32, of_cell: &[f32]) -> bool {
        let middle = median(of_cell.to_vec());
        let deviation = median(of_cell.iter().map(|other| (other - middle).abs()).collect());
        let of_cell = middle + OUTLYING_DEVIATIONS * deviation;
        if squared_radius <= self.ordinary {
            return squared_radius > of_cell.max(TIGHT_FACTOR * middle).min(WILD_FACTOR * middle);
        }
        squared_radius > self.outlying.min(of_cell)
    }
}
