//! Bounds on the scores of some rows for each of many queries, from the rows' codes alone.
//!
//! A row's *gap* from a query is their distance as a length, or under dot their inner product for each unit of
//! the query's length. A code's error moves either by no more than its own length, so a row has one *slack* for
//! all of its gaps.

use itertools::{Itertools, izip};
use lakepin_blocks::{Error, ObjectId, Reads, Result, all, go_on};
use serde::{Deserialize, Serialize};

use super::codes;
use super::floats::{LANES, add_bytes};
use super::metric::{Metric, norm};
use super::part::{FINE_BLOCK_ROWS, VectorPart};
use super::query::ROUNDING;
use super::rotation::{Rotation, SHRINK, width_for};
use super::simd::vectorised;
use crate::RowSet;

/// A slack that need not hold for certain covers this many deviations of a gap's error.
const DEVIATIONS: f64 = 2.0;
/// So many rows share one pass over the queries.
const TILE_ROWS: usize = 4;

/// Asks for the gaps of rows from each of some queries.
#[derive(Debug, Serialize, Deserialize)]
pub struct GapSearch {
    /// Rankable vectors of one length.
    pub queries: Vec<Vec<f32>>,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// Whether the slacks must hold for certain, and not only mostly.
    pub is_certain: bool,
}

/// The gaps of some rows of one segment.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Gaps {
    /// Each row's number and slack.
    pub rows: Vec<(u32, f32)>,
    /// For each of those rows in turn, its gap from each query.
    pub gaps: Vec<f32>,
}

/// A [`GapSearch`] that is ready for any segment.
pub struct GapFinder<'a> {
    search: &'a GapSearch,
    width: usize,
    /// The length of the longest rotated query. Values are divided by it before they are squared.
    unit: f64,
    /// For each [`LANES`] rotated queries and each of their axes, their values in that unit.
    columns: Vec<[f32; LANES]>,
}

impl GapSearch {
    /// Gives the least and the greatest score of a row, for the index of a query, the gap from it and the slack.
    pub fn bounds(&self) -> impl Fn(usize, f32, f32) -> (f64, f64) + use<> {
        let (metric, lengths) = (self.metric, self.queries.iter().map(|it| norm(it)).collect_vec());
        move |query, gap, slack| {
            let [gap, slack] = [gap, slack].map(|it| f64::from(it) / SHRINK);
            let (least, most) = (gap - slack, gap + slack);
            match metric {
                Metric::Cosine => (least.max(0.0).powi(2) / 2.0, most * most / 2.0),
                Metric::L2 => (least.max(0.0).powi(2), most * most),
                Metric::Dot if lengths[query] == 0.0 => (0.0, 0.0),
                Metric::Dot => (-most * lengths[query], -least * lengths[query]),
            }
        }
    }

    /// Rotates the queries.
    pub fn finder(&self) -> Result<GapFinder<'_>> {
        let dimensions = self.queries.first().map_or(0, Vec::len);
        let is_rankable = |it: &Vec<f32>| it.len() == dimensions && self.metric.can_rank(it);
        if dimensions == 0 || !self.queries.iter().all(is_rankable) {
            return Err(Error::corrupt("a query vector has no score"));
        }
        let (width, rotation) = (width_for(dimensions), Rotation::new(dimensions));
        let rotate = |query: &Vec<f32>| {
            let scale = if self.metric == Metric::L2 { 1.0 } else { 1.0 / norm(query).max(1e-300) };
            let mut rotated = vec![0.0; width];
            rotation.apply(query, scale, &mut rotated);
            rotated
        };
        let rotated = self.queries.iter().map(rotate).collect_vec();
        let unit = rotated.iter().map(|it| norm(it)).fold(1e-35, f64::max);
        let mut columns = vec![[0.0; LANES]; rotated.len().div_ceil(LANES) * width];
        for (index, query) in rotated.iter().enumerate() {
            for (column, value) in columns[index / LANES * width..].iter_mut().zip(query) {
                column[index % LANES] = (f64::from(*value) / unit) as f32;
            }
        }
        Ok(GapFinder { search: self, width, unit, columns })
    }
}

impl GapFinder<'_> {
    /// The gaps of those `rows` of a `part` that have a score. Takes one wave, once the part's order is known.
    pub fn gaps(
        &self,
        reads: &Reads,
        object: ObjectId,
        part: &VectorPart,
        rows: &RowSet,
    ) -> Result<Gaps> {
        self.gaps_by_cell(reads, object, part, rows, |_| ())
    }

    pub(super) fn metric(&self) -> Metric {
        self.search.metric
    }

    /// The same, of which `take` may take what has been found after each cell.
    pub(super) fn gaps_by_cell(
        &self,
        reads: &Reads,
        object: ObjectId,
        part: &VectorPart,
        rows: &RowSet,
        mut take: impl FnMut(&mut Gaps),
    ) -> Result<Gaps> {
        if part.dimensions() != self.search.queries.first().map(Vec::len) {
            return Ok(Gaps::default());
        }
        let order = part.order(reads, object)?;
        let places = order.places_of(rows);
        let cells = all(part.partition.touched_by(&places).into_iter().map(|cell| {
            let of_cell = part.places(cell);
            let indexes = places.iter_range(of_cell.clone()).map(|it| it - of_cell.start);
            let indexes = indexes.collect_vec();
            let blocks = indexes.iter().map(|index| index / FINE_BLOCK_ROWS).dedup();
            let blocks = blocks.map(|block| part.fine_place(cell, block)).collect_vec();
            let coarse = part.coarse_block(reads, object, cell);
            let fine = all(VectorPart::fine_blocks(reads, object, &blocks));
            Ok((cell, indexes, coarse?, fine?))
        }))?;
        let (mut found, mut tile) = (Gaps::default(), Tile::new(self.width));
        for (cell, indexes, coarse, fine) in cells {
            go_on(indexes.len() * self.columns.len())?;
            let centroid = part.centroid(cell);
            let blocks = indexes.chunk_by(|a, b| a / FINE_BLOCK_ROWS == b / FINE_BLOCK_ROWS);
            for (indexes, fine) in blocks.zip(&fine) {
                for &index in indexes {
                    let row = &mut tile.values[tile.rows.len() * self.width..][..self.width];
                    let fine = part.fine_rows(fine).get(index % FINE_BLOCK_ROWS);
                    let error = codes::decode(part.coarse_rows(&coarse).get(index), fine, row);
                    add_bytes(row, centroid.0, centroid.1);
                    add_and_scale(row, &part.header.centre, self.unit.recip() as f32);
                    let number = order.number_at(part.places(cell).start + index);
                    tile.rows.push((number, error.into(), part.reach(cell)));
                    if tile.rows.len() == TILE_ROWS {
                        self.finish(&mut tile, &mut found);
                    }
                }
            }
            take(&mut found);
        }
        self.finish(&mut tile, &mut found);
        take(&mut found);
        Ok(found)
    }

    /// Moves the rows of a `tile` to those that were `found`.
    fn finish(&self, tile: &mut Tile, found: &mut Gaps) {
        let GapSearch { ref queries, metric, is_certain } = *self.search;
        let (is_dot, unit) = (metric == Metric::Dot, self.unit);
        tile.sums.clear();
        let of_lanes = |columns| sums_of_tile(columns, &tile.values, is_dot);
        tile.sums.extend(self.columns.chunks(self.width).map(of_lanes));
        let share = if is_certain { 1.0 } else { DEVIATIONS / (self.width as f64).sqrt() };
        for (at, (number, error, reach)) in tile.rows.drain(..).enumerate() {
            // A code's error is at right angles to most things, so its square adds to a squared distance.
            let excess = if is_certain { 0.0 } else { (error / unit).powi(2) as f32 };
            let start = found.gaps.len();
            let is_finite =
                push_gaps(&tile.sums, at, (excess, unit as f32), is_dot, &mut found.gaps);
            found.gaps.truncate(start + queries.len());
            let longest = if is_dot { reach } else { reach + unit };
            let rounding = (3.0 * ROUNDING + self.width as f64 * 1e-7) * longest + 1e-40;
            let mut slack = (share * error + rounding) as f32;
            // The row is so much longer than the queries that a sum has overflowed.
            if !is_finite {
                found.gaps[start..].fill(0.0);
                slack = f32::INFINITY;
            }
            found.rows.push((number, slack));
        }
    }
}

/// Up to [`TILE_ROWS`] decoded rows.
struct Tile {
    /// Each one's number, its code's error, and the reach of its cell.
    rows: Vec<(u32, f64, f64)>,
    values: Vec<f32>,
    sums: Vec<[[f32; LANES]; TILE_ROWS]>,
}

impl Tile {
    fn new(width: usize) -> Self {
        Self { rows: Vec::new(), values: vec![0.0; TILE_ROWS * width], sums: Vec::new() }
    }
}

vectorised! {
    fn add_and_scale(values: &mut [f32], other: &[f32], scale: f32) {
        for (value, other) in values.iter_mut().zip(other) {
            *value = (*value + other) * scale;
        }
    }
}

vectorised! {
    /// Adds the gaps that follow from the `sums` of the row `at` some place of a tile, and tells whether all are finite.
    fn push_gaps(
        sums: &[[[f32; LANES]; TILE_ROWS]],
        at: usize,
        (excess, unit): (f32, f32),
        is_dot: bool,
        gaps: &mut Vec<f32>,
    ) -> bool {
        let mut overflows = 0;
        for sums in sums {
            let mut lanes = sums[at];
            for sum in &mut lanes {
                overflows |= u32::from(!sum.is_finite());
                *sum = unit * if is_dot { *sum } else { (*sum - excess).max(0.0).sqrt() };
            }
            gaps.extend_from_slice(&lanes);
        }
        overflows == 0
    }
}

vectorised! {
    /// The inner product or else the squared distance of each row of a `tile` and each lane of the `columns`.
    fn sums_of_tile(columns: &[[f32; LANES]], tile: &[f32], is_dot: bool) -> [[f32; LANES]; TILE_ROWS] {
        match is_dot {
            true => sums_by(columns, tile, |query, row| query * row),
            false => sums_by(columns, tile, |query, row| (query - row) * (query - row)),
        }
    }
}

#[inline(always)]
fn sums_by(
    columns: &[[f32; LANES]],
    tile: &[f32],
    term: impl Fn(f32, f32) -> f32,
) -> [[f32; LANES]; TILE_ROWS] {
    let [a, b, c, d] = [0, 1, 2, 3].map(|row| &tile[row * columns.len()..][..columns.len()]);
    let [mut of_a, mut of_b, mut of_c, mut of_d] = [[0.0; LANES]; TILE_ROWS];
    for (column, &a, &b, &c, &d) in izip!(columns, a, b, c, d) {
        for lane in 0..LANES {
            of_a[lane] += term(column[lane], a);
            of_b[lane] += term(column[lane], b);
            of_c[lane] += term(column[lane], c);
            of_d[lane] += term(column[lane], d);
        }
    }
    [of_a, of_b, of_c, of_d]
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use lakepin_blocks::ObjectWriter;

    use super::*;
    use crate::vector::VectorBuilder;
    use crate::vector::tests::{array, bell, plus};

    /// The share of scores that lie within their bounds, and the mean width of those for each unit of the scores.
    fn held_and_width(search: &GapSearch, rows: &[Vec<f32>]) -> (f64, f64) {
        let (mut builder, mut out) = (VectorBuilder::new(search.metric), ObjectWriter::default());
        builder.push(&array(rows)).unwrap();
        let (part, numbering) = builder.finish_first(&mut out).unwrap();
        let (object, bytes) = out.finish(&());
        let reads = Reads::of_objects([(object.id, bytes)]);
        let asked: RowSet = (0..rows.len() as u32).filter(|row| row % 7 != 3).collect();
        let found = search.finder().unwrap().gaps(&reads, object.id, &part, &asked).unwrap();
        let row_at = |number: u32| &rows[numbering.arrival_of[number as usize] as usize];
        let rankable = asked.iter().filter(|number| search.metric.can_rank(row_at(*number)));
        assert!(found.rows.iter().map(|(number, _)| *number).eq(rankable));
        let (bounds, mut held, mut widths, mut sizes) = (search.bounds(), 0.0, 0.0, 0.0);
        for (&(number, slack), gaps) in izip!(&found.rows, found.gaps.chunks(search.queries.len()))
        {
            for (index, query, &gap) in izip!(0.., &search.queries, gaps) {
                let score = search.metric.distance(query, row_at(number));
                let (least, most) = bounds(index, gap, slack);
                held += f64::from((least..=most).contains(&score));
                (widths, sizes) = (widths + most - least, sizes + score.abs());
            }
        }
        (held / found.gaps.len() as f64, widths / sizes)
    }

    #[test]
    fn certain_bounds_always_hold_and_likely_ones_are_narrow() {
        let mut rng = Rng::with_seed(1);
        let sizes = [(1.0, 1.0), (1e30, 1e30), (1e-30, 1e-30), (1e30, 1e-20), (1e-20, 1e30)];
        let metrics = [Metric::Cosine, Metric::L2, Metric::Dot];
        for (metric, dimensions, (of_rows, of_queries)) in
            itertools::iproduct!(metrics, [3, 200], sizes)
        {
            let mut walk = |count, size: f32| {
                let start = bell(&mut rng, dimensions, size);
                let step =
                    |last: &Vec<f32>| Some(plus(last, &bell(&mut rng, dimensions, size / 10.0)));
                std::iter::successors(Some(start), step).take(count).collect_vec()
            };
            let (mut rows, mut queries) = (walk(300, of_rows), walk(18, of_queries));
            (rows[5][0], rows[9]) = (f32::NAN, vec![0.0; dimensions]);
            queries.extend([rows[20].clone(), rows[9].clone()]);
            queries.retain(|query| metric.can_rank(query));
            let search = GapSearch { queries, metric, is_certain: true };
            assert_eq!(held_and_width(&search, &rows).0, 1.0, "{metric} {of_rows} {of_queries}");
            if of_rows == of_queries && dimensions == 200 {
                let (held, width) =
                    held_and_width(&GapSearch { is_certain: false, ..search }, &rows);
                assert!(held > 0.9 && width < 0.1, "{metric} {of_rows}: {held} {width}");
            }
        }
    }
}
