//! Stretches: the runs of a cell's rows that lie close together, such as a few frames.
//!
//! The builder cuts them from the rows themselves. The directory of cells cuts them again from the rows'
//! codes, so a segment stores nothing for its marks.

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};
use serde::{Deserialize, Serialize};

use super::floats::{add_bytes, distance_to_bytes, median, subtract};
use super::metric::dot;
use super::part::{FINE_BLOCK_ROWS, VectorPart};
use super::points::Points;
use super::tours::tour;

/// A stretch ends at a step that is this many times its cell's usual one, in squares.
const JUMP: f32 = 1.8;
/// It also ends at this many times its own cell's mean squared radius from its first row.
const FAR: f32 = 1.5;
/// Neither ends it within this share of an ordinary row's squared radius.
const NEGLIGIBLE: f32 = 0.2;
/// Cells of whole episodes have at least so many rows. Those of shorter clips are cut as if they drifted on for
/// that long, or for so many times their length.
const FULL_CELL: (f32, f32) = (100.0, 3.0);
/// So much of a usual step's square is the noise of one row, which does not add up.
const NOISE: f32 = 0.6;
/// An outlier's cell follows the cell that it left within so many.
const HOST_REACH: u32 = 8;

/// What the directory of cells makes a cell's marks of. All its vectors are rotated.
pub struct CellOutline {
    /// The cell's centroid.
    pub centroid: Vec<f32>,
    /// The median distance of its rows from that.
    pub radius: f32,
    /// Its stretches, if it has more than one.
    pub stretches: Vec<Stretch>,
    /// The centroid of the cell that its rows left, if they are outliers.
    pub host: Option<Vec<f32>>,
}

/// Some rows of one cell. Their mean is the centroid, a further multiple of it, and a residual.
pub struct Stretch {
    /// That multiple.
    pub along: f32,
    /// That residual.
    pub residual: Vec<f32>,
    /// The root of their mean squared distance from the centroid.
    pub radius: f32,
}

/// What of a cell a mark records.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MarkedPiece {
    /// The stretch of this number, beside the centroid.
    Stretch(u8),
    /// The centroid of a cell of outliers, beside that of the cell that they left. It counts as a stretch.
    Departure,
    /// The centroid, beside its group.
    Offset,
}

/// What a `vector` has beside any multiple of its `background`. Under cosine, a thing that comes into
/// view makes the scene fainter, so the plain difference would still hold some of the scene.
pub fn residual(vector: &[f32], background: &[f32]) -> Vec<f32> {
    let mut offset = vector.to_vec();
    subtract(&mut offset, background);
    split(&mut offset, background, dot(background, background));
    offset
}

/// Makes a residual of an `offset` from a `background` of this `squared_length`, and returns the multiple
/// that it took away. That is at most 1, since it also multiplies the error of the background's score.
fn split(offset: &mut [f32], background: &[f32], squared_length: f64) -> f32 {
    let along = dot(offset, background) / squared_length.max(f64::MIN_POSITIVE);
    let along = along.clamp(-1.0, 1.0) as f32;
    offset.iter_mut().zip(background).for_each(|(value, background)| *value -= along * background);
    along
}

/// Cuts a cell's `rows` where they jump, and where they get further from the first of their stretch
/// than the root of `far`, of which the drift counts so many `times`. Most rows are within the root of
/// `ordinary` from their centroids.
pub(super) fn cut<'a>(
    points: &Points,
    rows: &'a [u32],
    (far, times): (f32, f32),
    ordinary: f32,
) -> Vec<&'a [u32]> {
    let distance = |from: usize, to: usize| points.distance(rows[from], points, rows[to]);
    let steps = (1..rows.len()).map(|index| distance(index - 1, index)).collect_vec();
    let usual = if steps.is_empty() { 0.0 } else { median(steps.clone()) };
    let jump = (JUMP * usual).max(NEGLIGIBLE * ordinary);
    let far = far + (times - 1.0) * (far - NOISE * usual).max(0.0);
    let (mut stretches, mut first) = (Vec::new(), 0);
    for (index, step) in (1..).zip(steps) {
        if step > jump || distance(first, index) > far {
            stretches.push(&rows[first..index]);
            first = index;
        }
    }
    stretches.push(&rows[first..]);
    stretches
}

fn mean_square(points: &Points, rows: &[u32]) -> f32 {
    rows.iter().map(|row| points.squared_norm(*row)).sum::<f32>() / rows.len() as f32
}

impl VectorPart {
    /// The outline of a cell, from both layers of its rows. Takes one wave.
    pub fn outline(&self, reads: &Reads, object: ObjectId, cell: u32) -> Result<CellOutline> {
        let (points, unit) = (self.residuals(reads, object, cell)?, self.typical_length);
        let centroid = self.rotated_centroid(cell);
        let squared_length = dot(&centroid, &centroid);
        let rows = tour(&points, (0..points.len() as u32).collect());
        let ordinary = (self.ordinary_radius / unit).powi(2);
        let far = (FAR * mean_square(&points, &rows)).max(NEGLIGIBLE * ordinary).min(ordinary);
        let times = (FULL_CELL.0 / self.usual_cell_rows as f32).clamp(1.0, FULL_CELL.1);
        let stretch = |rows: &[u32]| {
            let mut residual = vec![0.0; self.width];
            for (bytes, step) in rows.iter().map(|row| points.get(*row)) {
                add_bytes(&mut residual, bytes, step / rows.len() as f32 * unit);
            }
            let along = split(&mut residual, &centroid, squared_length);
            Stretch { along, residual, radius: mean_square(&points, rows).sqrt() * unit }
        };
        // The mean of a cell's only stretch is the centroid.
        let stretches = cut(&points, &rows, (far, times), ordinary)
            .into_iter()
            .filter(|it| it.len() < rows.len());
        let stretches = stretches.map(stretch).collect();
        let host = self.host(cell).map(|host| self.rotated_centroid(host));
        Ok(CellOutline { centroid, radius: self.radii(cell)[0], stretches, host })
    }

    /// What a cell's rows would be without the things in them: its centroid, or that of the cell that they left.
    pub fn background(&self, cell: u32) -> Vec<f32> {
        self.rotated_centroid(self.host(cell).unwrap_or(cell))
    }

    /// The background of the cell that holds a `row`, unless it has no score. Takes one wave at most.
    pub fn background_of_row(
        &self,
        reads: &Reads,
        object: ObjectId,
        row: u32,
    ) -> Result<Option<Vec<f32>>> {
        Ok(self.cell_finder(reads, object)?(row).map(|cell| self.background(cell)))
    }

    /// The residuals of a cell's rows, in the part's typical length.
    fn residuals(&self, reads: &Reads, object: ObjectId, cell: u32) -> Result<Points> {
        let rows = self.cell_rows(cell);
        let places = (0..rows.div_ceil(FINE_BLOCK_ROWS)).map(|block| self.fine_place(cell, block));
        let coarse = self.coarse_block(reads, object, cell);
        let (fine, coarse) =
            (all(Self::fine_blocks(reads, object, &places.collect_vec()))?, coarse?);
        let mut points = Points::with_capacity(self.width, rows as usize);
        for row in 0..rows {
            let block = self.fine_rows(&fine[(row / FINE_BLOCK_ROWS) as usize]);
            let coarse = self.coarse_rows(&coarse).get(row);
            points.push_code(coarse, block.get(row % FINE_BLOCK_ROWS), self.typical_length);
        }
        Ok(points)
    }

    /// The cell that the rows of `cell` seem to have left as outliers. It is the nearest of the much larger
    /// ones just before it, provided that it is nearer than the part's centre.
    fn host(&self, cell: u32) -> Option<u32> {
        let is_larger = |other: &u32| self.cell_rows(*other) >= 2 * self.cell_rows(cell);
        let (mut own, (bytes, step)) = (vec![0.0; self.width], self.centroid(cell));
        add_bytes(&mut own, bytes, step);
        let from_centre = self.sketch.lengths[cell as usize];
        let measured = |other: u32| {
            let (bytes, step) = self.centroid(other);
            (distance_to_bytes(&own, bytes, step, from_centre), other)
        };
        let larger = (cell.saturating_sub(HOST_REACH)..cell).filter(is_larger).map(measured);
        let near = larger.filter(|(distance, _)| *distance < from_centre.into());
        near.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, host)| host)
    }
}
