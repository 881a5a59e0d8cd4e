//! How many rows of a cell can be expected to beat a score.
//!
//! To beat it, a row's residual must point along the arm with at least some cosine, which the
//! header gives. The spread of cosines turns that into a number of rows: the cell's *risk*.

use itertools::izip;

use super::part::Cell;
use super::query::Pivot;
use super::simd::vectorised;
use super::spread::tail;

/// Near-duplicates rise and fall together, so a cell has no more separate chances than this.
const CHANCES_A_CELL: f64 = 16.0;

/// What the risks of some cells depend on, as columns.
#[derive(Default)]
pub(super) struct Prospects {
    pub is_dot: bool,
    pub bases: Vec<f64>,
    arm_lengths: Vec<f64>,
    inner_radii: Vec<f32>,
    typical_radii: Vec<f32>,
    outer_radii: Vec<f32>,
    pub matches: Vec<u32>,
}

impl Prospects {
    pub fn new(is_dot: bool) -> Self {
        Self { is_dot, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.bases.len()
    }

    pub fn reserve(&mut self, cells: usize) {
        self.bases.reserve(cells);
        self.arm_lengths.reserve(cells);
        self.inner_radii.reserve(cells);
        self.typical_radii.reserve(cells);
        self.outer_radii.reserve(cells);
        self.matches.reserve(cells);
    }

    pub fn push(&mut self, pivot: Pivot, cell: &Cell, matches: u32) {
        self.bases.push(pivot.base);
        self.arm_lengths.push(pivot.arm_length);
        self.inner_radii.push(cell.inner);
        self.typical_radii.push(cell.typical);
        self.outer_radii.push(cell.outer);
        self.matches.push(matches);
    }

    pub fn pivot(&self, index: usize) -> Pivot {
        Pivot { base: self.bases[index], arm_length: self.arm_lengths[index] }
    }

    /// The least cosine with which any row of one cell could score within `cut`.
    pub fn needed_cosine(&self, index: usize, cut: f64) -> f64 {
        let radii = [self.inner_radii[index], self.outer_radii[index]];
        needed_cosine(self.is_dot, self.pivot(index), radii, cut)
    }

    pub fn risk(&self, index: usize, cut: f64, deviation: f64) -> f64 {
        risk(self.needed_cosine(index, cut), self.matches[index], 1.0 / deviation)
    }

    /// Extends `risks` to all cells.
    pub fn extend_risks(&self, cut: f64, deviation: f64, risks: &mut Vec<f64>) {
        let first = risks.len();
        risks.resize(self.len(), 0.0);
        write_risks(self, first, cut, deviation, &mut risks[first..]);
    }

    /// About the score that `wanted` rows will be within, if no cell counts for more than `most`.
    pub fn expected_cut(&self, wanted: f64, most: f64, deviation: f64) -> f64 {
        let rows_within = |index: usize, cut: f64| {
            let radii = [self.typical_radii[index]; 2];
            let chance =
                tail(needed_cosine(self.is_dot, self.pivot(index), radii, cut) / deviation);
            let matches = f64::from(self.matches[index]);
            (matches.min(CHANCES_A_CELL) * chance).max(matches * (2.0 * chance - 1.0)).min(most)
        };
        let typical_scores = |index: usize| {
            let (pivot, radius) = (self.pivot(index), f64::from(self.typical_radii[index]));
            let product = deviation * pivot.arm_length * radius;
            [-3.0, -1.0, 0.0, 0.5, 1.0, 2.0]
                .map(|lean| pivot.score(self.is_dot, radius, lean * product))
        };
        let mut cuts: Vec<f64> = (0..self.len()).flat_map(typical_scores).collect();
        cuts.sort_unstable_by(f64::total_cmp);
        let is_too_tight =
            |&cut: &f64| (0..self.len()).map(|index| rows_within(index, cut)).sum::<f64>() < wanted;
        cuts.get(cuts.partition_point(is_too_tight)).copied().unwrap_or(f64::INFINITY)
    }
}

vectorised! {
    fn write_risks(cells: &Prospects, first: usize, cut: f64, deviation: f64, risks: &mut [f64]) {
        let pivots = izip!(&cells.bases[first..], &cells.arm_lengths[first..]);
        let radii = izip!(&cells.inner_radii[first..], &cells.outer_radii[first..]);
        let (is_dot, per_deviation) = (cells.is_dot, 1.0 / deviation);
        for (rows, (&base, &arm_length), (&inner, &outer), &matches) in izip!(risks, pivots, radii, &cells.matches[first..]) {
            let cosine = needed_cosine(is_dot, Pivot { base, arm_length }, [inner, outer], cut);
            *rows = risk(cosine, matches, per_deviation);
        }
    }
}

#[inline(always)]
fn risk(cosine: f64, matches: u32, per_deviation: f64) -> f64 {
    let rows = f64::from(matches) * tail(cosine * per_deviation);
    if cosine > 1.0 { 0.0 } else { rows }
}

/// The least cosine with which a row scores within `cut`, if its radius is between `radii`.
#[inline(always)]
fn needed_cosine(is_dot: bool, pivot: Pivot, [inner, outer]: [f32; 2], cut: f64) -> f64 {
    let excess = pivot.base - cut;
    let best_radius = if is_dot && excess > 0.0 { f64::INFINITY } else { excess.max(0.0).sqrt() };
    let radius = best_radius.max(inner.into()).min(outer.into());
    let shortfall = pivot.score(is_dot, radius, 0.0) - cut;
    let cosine = shortfall / (if is_dot { 1.0 } else { 2.0 } * pivot.arm_length * radius);
    // Zero over zero is a row that ties whichever way it points.
    if cosine.is_nan() { f64::NEG_INFINITY } else { cosine }
}
