//! Takes a column's rows, and sorts those that have a score from those that have none.

use arrow::array::Array;
use lakepin_blocks::ObjectWriter;

use super::encoder::PointEncoder;
use super::metric::{Metric, NumberLists};
use super::order;
use super::part::{MAX_DIMENSIONS, VectorHeader, VectorPart};
use crate::{BuildError, Numbering};

/// Builds the vector part of a segment from one column.
pub struct VectorBuilder {
    metric: Metric,
    rows: u32,
    /// The rows that have no score, by arrival.
    unrankable: Vec<u32>,
    /// Absent until a vector shows the dimensions.
    encoder: Option<PointEncoder>,
    offered_centre: Vec<f32>,
}

impl VectorBuilder {
    /// A builder with no rows.
    pub fn new(metric: Metric) -> Self {
        Self { metric, rows: 0, unrankable: Vec::new(), encoder: None, offered_centre: Vec::new() }
    }

    pub(crate) fn offer_centre(&mut self, centre: &[f32]) {
        self.offered_centre = centre.to_vec();
    }

    /// The length of each row's vector, if that has a score. A builder takes only one length.
    pub fn lengths(metric: Metric, array: &dyn Array) -> Vec<Option<usize>> {
        let (lists, mut converted) = (NumberLists::of(array), Vec::new());
        let length = |row| {
            let vector = lists.as_ref()?.get(row, &mut converted)?;
            metric.can_rank(vector).then_some(vector.len())
        };
        (0..array.len()).map(length).collect()
    }

    /// Adds the next rows, from a list of floats or doubles.
    pub fn push(&mut self, array: &dyn Array) -> Result<(), BuildError> {
        let lists = NumberLists::of(array).ok_or_else(|| {
            BuildError::Values(format!(
                "vectors are lists of floats or doubles, not {}",
                array.data_type()
            ))
        })?;
        let mut converted = Vec::new();
        for row in 0..array.len() {
            let vector = lists.get(row, &mut converted).unwrap_or_default();
            match self.metric.scale_of(vector) {
                Some(scale) => self.push_rankable(vector, scale)?,
                None => self.unrankable.push(self.rows),
            }
            self.rows += 1;
        }
        Ok(())
    }

    fn push_rankable(&mut self, vector: &[f32], scale: f64) -> Result<(), BuildError> {
        let found = vector.len();
        if found > MAX_DIMENSIONS {
            let message = format!("a vector has {found} dimensions: the most is {MAX_DIMENSIONS}");
            return Err(BuildError::Values(message));
        }
        let encoder = self.encoder.get_or_insert_with(|| {
            PointEncoder::new(found, std::mem::take(&mut self.offered_centre))
        });
        let expected = encoder.dimensions();
        if found != expected {
            let message = format!("a vector has {found} dimensions, and earlier ones {expected}");
            return Err(BuildError::Values(message));
        }
        encoder.push(vector, scale, self.rows).map_err(BuildError::of_scratch)
    }

    /// Whether adding so many `rows` may make it cluster.
    pub(crate) fn may_cluster(&self, rows: usize) -> bool {
        PointEncoder::may_end_batch(self.encoder.as_ref(), rows)
    }

    /// Writes the start of the part. No other block may follow until the part is finished.
    pub(crate) fn write_finished(&mut self, out: &mut ObjectWriter) {
        self.encoder.iter_mut().for_each(|encoder| encoder.write_finished(out));
    }

    /// Writes the part, and numbers the segment's rows in the order of its cells.
    pub fn finish_first(
        self,
        out: &mut ObjectWriter,
    ) -> Result<(VectorPart, Numbering), BuildError> {
        let (header, arrivals) = self.write_cells(out)?;
        Ok((VectorPart::new(header), Numbering::new(arrivals)))
    }

    /// Writes the part of a segment whose rows are already numbered.
    pub fn finish(
        self,
        numbering: &Numbering,
        out: &mut ObjectWriter,
    ) -> Result<VectorPart, BuildError> {
        let (mut header, arrivals) = self.write_cells(out)?;
        let numbers = arrivals.iter().map(|&arrival| numbering.number_of[arrival as usize]);
        header.order = Some(order::write(numbers, out));
        Ok(VectorPart::new(header))
    }

    /// Also returns every row's arrival, in the order of the cells. Unrankable rows come last.
    fn write_cells(self, out: &mut ObjectWriter) -> Result<(VectorHeader, Vec<u32>), BuildError> {
        let (header, mut arrivals) = match self.encoder {
            Some(encoder) => encoder.finish(out).map_err(BuildError::of_scratch)?,
            None => Default::default(),
        };
        arrivals.extend(self.unrankable);
        Ok((header, arrivals))
    }
}
