//! What the directory of cells takes from a vector part.

use lakepin_blocks::{Error, ObjectId, Reads, Result};

use super::floats::{quantise, subtract};
use super::part::{Cell, VectorHeader};
use super::rotation::{Rotation, SHRINK, width_for};
use super::rounds::Request;
use super::{Metric, VectorPart};

impl Request {
    /// The query in the space of the cells' centroids.
    pub fn rotated(&self) -> Vec<f32> {
        let values = &self.query.values;
        let mut rotated = vec![0.0; width_for(values.len())];
        let scale = self.metric.scale_of(values).unwrap_or(0.0);
        Rotation::new(values.len()).apply(values, scale, &mut rotated);
        rotated
    }

    /// Turns scores into lengths in that space, which is what cells' keys are.
    pub fn keys(&self) -> impl Fn(f64) -> f64 + use<> {
        let (metric, length) = (self.metric, super::metric::norm(&self.query.values).max(1e-300));
        move |score| match metric {
            Metric::L2 => SHRINK * score.abs().sqrt().copysign(score),
            Metric::Cosine => SHRINK * (2.0 * score).abs().sqrt().copysign(score),
            Metric::Dot => SHRINK * score / length,
        }
    }

    /// The inverse of that.
    pub fn score_at(&self, key: f64) -> f64 {
        let length = key / SHRINK;
        match self.metric {
            Metric::L2 => length * length.abs(),
            Metric::Cosine => length * length.abs() / 2.0,
            Metric::Dot => length * super::metric::norm(&self.query.values),
        }
    }
}

impl VectorPart {
    /// A part that has only the outlines of some `cells`: each one's centroid, radius and number of rows.
    /// A directory can be made of it, so that one can be measured at a size whose rows would not fit.
    pub fn without_rows(cells: &[(Vec<f32>, f32, usize)]) -> Self {
        let dimensions = cells.first().map_or(0, |cell| cell.0.len());
        let (rotation, width) = (Rotation::new(dimensions), width_for(dimensions));
        let mut centroids = vec![0.0; width * cells.len()];
        let mut header =
            VectorHeader { dimensions, centre: vec![0.0; width], ..VectorHeader::default() };
        for (cell, rotated) in cells.iter().zip(centroids.chunks_mut(width)) {
            rotation.apply(&cell.0, 1.0, rotated);
            let pairs = header.centre.iter_mut().zip(rotated);
            pairs.for_each(|(centre, value)| *centre += *value / cells.len() as f32);
        }
        let mut bytes = vec![0; width];
        for ((_, radius, rows), rotated) in cells.iter().zip(centroids.chunks_mut(width)) {
            subtract(rotated, &header.centre);
            let step = quantise(rotated, &mut bytes).step;
            header.cells.push(Cell::new(step, vec![radius * SHRINK as f32; *rows]));
            header.centroids.extend(&bytes);
        }
        Self::new(header)
    }

    /// What its centroids are stored relative to.
    pub fn centre(&self) -> &[f32] {
        &self.header.centre
    }

    /// About how far its rows lie from that.
    pub fn typical_length(&self) -> f32 {
        self.typical_length
    }

    /// How many rows a cell has.
    pub fn cell_rows(&self, cell: u32) -> u32 {
        self.places(cell).len() as u32
    }

    /// The median and the greatest distance of a cell's rows from its centroid.
    pub fn radii(&self, cell: u32) -> [f32; 2] {
        let cell = &self.header.cells[cell as usize];
        [cell.typical, cell.outer]
    }

    /// The rotated residual of the row that stands at this `share` of all. Takes two waves at most.
    pub fn residual(&self, reads: &Reads, object: ObjectId, share: f64) -> Result<Vec<f32>> {
        let place = (share * f64::from(self.rankable_rows())) as u32;
        let row = self.order(reads, object)?.number_at(place);
        let vector = self.approximate(reads, object, row)?;
        let values =
            vector.ok_or_else(|| Error::corrupt("a cell holds a row without a vector"))?.values;
        let mut rotated = vec![0.0; self.width];
        Rotation::new(values.len()).apply(&values, 1.0, &mut rotated);
        subtract(&mut rotated, &self.rotated_centroid(self.partition.part_of(place)));
        Ok(rotated)
    }
}
