//! Vectors at one byte a value, as clustering works on them, and top-down k-means over those.

use itertools::Itertools;
use rayon::prelude::*;

use super::codes;
use super::floats::{add_bytes, quantise};
use super::panel::{PANEL_ROWS, Panel};
use super::simd::{FlatRows, byte_product, byte_products, vectorised};
use crate::prefetch_line;

/// Points are measured in a typical length, and held this near to it so that squares stay finite.
const STEP_RANGE: (f32, f32) = (1e-15, 1e12);
const BRANCHES: usize = 16;
const TRAINING_ROWS_A_BRANCH: usize = 24;
const TRAINING_PASSES: usize = 2;
/// Points that this many splits could not part are cut as they come.
const MAX_DEPTH: usize = 16;
/// Fewer points than this are not worth handing to another thread.
pub(super) const POINTS_A_TASK: usize = 8192;

pub(super) struct Points {
    width: usize,
    bytes: Vec<i8>,
    steps: Vec<f32>,
    squared_norms: Vec<f32>,
    /// All of them once more, if they are [targets](Points::into_targets).
    panels: Vec<Panel>,
}

/// Room for [`Points::distances`] to work in.
#[derive(Default)]
pub(super) struct Scratch {
    products: Vec<i32>,
    distances: Vec<f32>,
}

impl Points {
    pub fn with_capacity(width: usize, points: usize) -> Self {
        let numbers = || Vec::with_capacity(points);
        let bytes = Vec::with_capacity(points * width);
        Self { width, bytes, steps: numbers(), squared_norms: numbers(), panels: Vec::new() }
    }

    /// The same points, to which very many others will be measured. No more may be added.
    pub fn into_targets(self) -> Self {
        Self { panels: Panel::all_of(&self.bytes, self.width), ..self }
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    #[inline]
    pub fn get(&self, point: u32) -> (&[i8], f32) {
        (&self.bytes[point as usize * self.width..][..self.width], self.steps[point as usize])
    }

    pub fn squared_norm(&self, point: u32) -> f32 {
        self.squared_norms[point as usize]
    }

    /// Adds `values` divided by `unit`.
    pub fn push(&mut self, values: &[f32], unit: f32) {
        let start = self.bytes.len();
        self.bytes.resize(start + self.width, 0);
        let quantised = quantise(values, &mut self.bytes[start..]);
        let step = (quantised.step / unit).clamp(STEP_RANGE.0, STEP_RANGE.1);
        self.steps.push(step);
        self.squared_norms.push(quantised.sum_of_squares as f32 * step * step);
    }

    /// Adds the residual that has these two layers, divided by `unit`.
    pub fn push_code(&mut self, coarse: &[u8], fine: &[u8], unit: f32) {
        let start = self.bytes.len();
        self.bytes.resize(start + self.width, 0);
        let (step, sum_of_squares) = codes::decode_to_bytes(coarse, fine, &mut self.bytes[start..]);
        let step = (step / unit).clamp(STEP_RANGE.0, STEP_RANGE.1);
        self.steps.push(step);
        self.squared_norms.push(sum_of_squares * step * step);
    }

    pub fn push_from(&mut self, other: &Self, point: u32) {
        let (bytes, step) = other.get(point);
        self.bytes.extend_from_slice(bytes);
        self.steps.push(step);
        self.squared_norms.push(other.squared_norms[point as usize]);
    }

    /// The mean of each group of points. An empty group has the origin.
    pub fn means<G: AsRef<[u32]>>(&self, groups: &[G]) -> Self {
        let (mut means, mut sum) = (Self::with_capacity(self.width, groups.len()), Vec::new());
        groups.iter().for_each(|group| means.push_mean(self, group.as_ref(), &mut sum));
        means
    }

    /// Adds the mean of a small `group` of `other`'s points. `sum` is room to work in.
    pub fn push_mean(&mut self, other: &Self, group: &[u32], sum: &mut Vec<f32>) {
        other.prefetch(group);
        // Copies get one centroid, and so one code, in whatever cells they lie.
        if !group.is_empty() && group.iter().map(|&point| other.get(point)).all_equal() {
            return self.push_from(other, group[0]);
        }
        sum.clear();
        sum.resize(self.width, 0.0);
        for (bytes, step) in group.iter().map(|&point| other.get(point)) {
            add_bytes(sum, bytes, step);
        }
        self.push(sum, group.len().max(1) as f32);
    }

    /// Asks for the memory of a few `points`. Where streams are interleaved, those of one cell lie
    /// megabytes apart, and would be waited for one after another.
    #[inline]
    pub fn prefetch(&self, points: &[u32]) {
        for point in points.iter().map(|point| *point as usize) {
            let bytes = self.bytes.as_ptr().wrapping_add(point.wrapping_mul(self.width));
            (0..self.width).step_by(64).for_each(|at| prefetch_line(bytes.wrapping_add(at)));
            prefetch_line(self.steps.as_ptr().wrapping_add(point));
            prefetch_line(self.squared_norms.as_ptr().wrapping_add(point));
        }
    }

    /// Yields `points`, each some time after asking for its memory.
    pub fn prefetching<'a>(&'a self, points: &'a [u32]) -> impl Iterator<Item = u32> + 'a {
        const AHEAD: usize = 8;
        self.prefetch(&points[..AHEAD.min(points.len())]);
        points.iter().enumerate().map(move |(index, &point)| {
            self.prefetch(points.get(index + AHEAD).copied().as_slice());
            point
        })
    }

    /// The squared distances from one point to all of `others`.
    pub fn distances<'a>(&self, point: u32, others: &Self, scratch: &'a mut Scratch) -> &'a [f32] {
        const TOGETHER: usize = PANEL_ROWS;
        static PICKS: [u32; TOGETHER] = {
            let (mut picks, mut index) = ([0; TOGETHER], 0);
            while index < TOGETHER {
                picks[index] = index as u32;
                index += 1;
            }
            picks
        };
        let (bytes, step) = self.get(point);
        scratch.products.resize(others.len(), 0);
        scratch.distances.resize(others.len(), 0.0);
        let blocks = bytemuck::cast_slice(&others.bytes).chunks(TOGETHER * self.width);
        let mut panels = others.panels.iter();
        for (block, products) in blocks.zip(scratch.products.chunks_mut(TOGETHER)) {
            let rows = FlatRows { bytes: block, stride: self.width };
            match panels.next() {
                Some(panel) => panel.products(bytes, products),
                None => byte_products(bytes, rows, &PICKS[..products.len()], products),
            }
        }
        finish_distances(step, self.squared_norms[point as usize], others, scratch);
        &scratch.distances
    }

    /// The squared distance from one point to one of `others`.
    #[inline]
    pub fn distance(&self, point: u32, others: &Self, other: u32) -> f32 {
        let ((bytes, step), (other_bytes, other_step)) = (self.get(point), others.get(other));
        let norms = self.squared_norm(point) + others.squared_norm(other);
        (norms - 2.0 * step * other_step * byte_product(bytes, other_bytes) as f32).abs()
    }

    /// The index of the nearest of `others` to one point, and its squared distance.
    pub fn nearest(&self, point: u32, others: &Self, scratch: &mut Scratch) -> (usize, f32) {
        least(self.distances(point, others, scratch))
    }

    /// Splits `points` into groups of near points: about `aim` in each and at most `most`. Groups
    /// that are near each other mostly come together.
    pub fn split(&self, points: Vec<u32>, aim: usize, most: usize) -> Vec<Vec<u32>> {
        self.split_below(points, aim, most, MAX_DEPTH)
    }

    fn split_below(
        &self,
        points: Vec<u32>,
        aim: usize,
        most: usize,
        depth: usize,
    ) -> Vec<Vec<u32>> {
        if points.len() <= most {
            return vec![points];
        }
        let branches = self.k_means(&points, (points.len() / aim).clamp(2, BRANCHES));
        if branches.len() == 1 || depth == 0 {
            return cut_evenly(&points, most).collect();
        }
        let split = |branch| self.split_below(branch, aim, most, depth - 1);
        if points.len() < POINTS_A_TASK {
            branches.into_iter().flat_map(split).collect()
        } else {
            branches.into_par_iter().flat_map_iter(split).collect()
        }
    }

    /// At most `count` groups, none of them empty.
    fn k_means(&self, points: &[u32], count: usize) -> Vec<Vec<u32>> {
        let mut rng = fastrand::Rng::with_seed(points[0].into());
        let mut spread = |count: usize| -> Vec<u32> {
            let stretch = |index: usize| index * points.len() / count;
            (0..count).map(|index| points[rng.usize(stretch(index)..stretch(index + 1))]).collect()
        };
        let sample = spread(points.len().min(count * TRAINING_ROWS_A_BRANCH));
        let mut centres = Self::with_capacity(self.width, count);
        spread(count).into_iter().for_each(|point| centres.push_from(self, point));
        for _ in 0..TRAINING_PASSES {
            centres = self.means(&self.assign(&sample, &centres));
        }
        self.assign(points, &centres)
    }

    fn assign(&self, points: &[u32], centres: &Self) -> Vec<Vec<u32>> {
        let room = || Vec::with_capacity(2 * points.len() / centres.len());
        let mut groups: Vec<Vec<u32>> = std::iter::repeat_with(room).take(centres.len()).collect();
        let mut scratch = Scratch::default();
        for point in self.prefetching(points) {
            groups[self.nearest(point, centres, &mut scratch).0].push(point);
        }
        groups.retain(|group| !group.is_empty());
        groups
    }

    /// A copy of some of the points.
    pub fn select(&self, points: impl ExactSizeIterator<Item = u32>) -> Self {
        let mut selected = Self::with_capacity(self.width, points.len());
        points.for_each(|point| selected.push_from(self, point));
        selected
    }
}

/// The fewest pieces of `points` that have at most `most` each.
fn cut_evenly(points: &[u32], most: usize) -> impl Iterator<Item = Vec<u32>> {
    points.chunks(points.len().div_ceil(points.len().div_ceil(most))).map(<[u32]>::to_vec)
}

vectorised! {
    fn finish_distances(step: f32, squared_norm: f32, others: &Points, scratch: &mut Scratch) {
        let factors = others.steps.iter().zip(&others.squared_norms);
        let pairs = scratch.distances.iter_mut().zip(&scratch.products);
        for ((distance, &product), (other_step, other_norm)) in pairs.zip(factors) {
            *distance = (squared_norm + other_norm - 2.0 * step * other_step * product as f32).abs();
        }
    }
}

vectorised! {
    /// The first least of `distances`, and its index.
    pub(super) fn least(distances: &[f32]) -> (usize, f32) {
        let mut least = u64::MAX;
        for (index, distance) in distances.iter().enumerate() {
            least = least.min(u64::from(distance.to_bits()) << 32 | index as u64);
        }
        (least as u32 as usize, f32::from_bits((least >> 32) as u32))
    }
}
