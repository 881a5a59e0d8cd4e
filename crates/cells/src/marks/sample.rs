//! A sample of cells, from which a tree's [`Marking`] is found.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_segment::vector::kernels::{add_bytes, dot, quantise};
use lakepin_segment::vector::{CellOutline, VectorPart, residual};
use rayon::prelude::*;

use super::keys::TURNED_AXES;
use super::mark::{TIERS, Tier};
use super::marking::Marking;
use super::whitening::{Whitening, inputs_of, random_signs};
use crate::codes::put_signs;
use crate::space::Space;

/// Cells are read in runs of so many.
const RUN_CELLS: usize = 8;
/// The sampled parts together give at least so many runs. Each also gives one for so many of its cells, up to
/// a limit, so that many small parts do not crowd out a few large ones.
const RUNS: usize = 256;
const CELLS_A_RUN: usize = 512;
const MOST_RUNS_BY_SIZE: usize = 16;
/// So many residuals are kept, and so many values of centroids.
const KEPT_RESIDUALS: usize = 24_576;
const KEPT_CENTROID_VALUES: usize = 1 << 20;
/// A marking has the signs of so many of those residuals.
const KEPT_SIGNS: usize = 1024;
/// Each tier has the marks of its sort up to this share, longest first.
const SHARES: [f32; TIERS] = [1.0 / 256.0, 1.0 / 16.0, 1.0, 1.0 / 16.0, 1.0];
/// This share of the stretches count as long.
const LONG_SHARE: f32 = 0.02;

/// Keeps a fair sample of what it is offered.
struct Reservoir<T> {
    kept: Vec<T>,
    offered: usize,
}

impl<T> Reservoir<T> {
    /// Unless it is full, they end up in a random order.
    fn offer(&mut self, room: usize, rng: &mut Rng, item: impl FnOnce() -> T) {
        let place = rng.usize(..=self.offered);
        if self.offered < room {
            self.kept.push(item());
            self.kept.swap(place, self.offered);
        } else if place < room {
            self.kept[place] = item();
        }
        self.offered += 1;
    }
}

/// As much of a residual as whitening reads, at one byte a value.
struct SampledResidual {
    bytes: Vec<i8>,
    step: f32,
    length: f32,
}

impl SampledResidual {
    fn new(residual: &[f32]) -> Self {
        let mut bytes = vec![0; inputs_of(residual.len())];
        let step = quantise(&residual[..bytes.len()], &mut bytes).step;
        Self { bytes, step, length: dot(residual, residual).sqrt() as f32 }
    }

    fn values(&self) -> Vec<f32> {
        let mut values = vec![0.0; self.bytes.len()];
        add_bytes(&mut values, &self.bytes, self.step);
        values
    }
}

/// What is kept of the sampled cells.
pub struct Outlines {
    residuals: Reservoir<SampledResidual>,
    centroids: Reservoir<Vec<f32>>,
    rng: Rng,
}

impl Default for Outlines {
    fn default() -> Self {
        Self {
            residuals: Reservoir { kept: Vec::new(), offered: 0 },
            centroids: Reservoir { kept: Vec::new(), offered: 0 },
            rng: Rng::with_seed(0),
        }
    }
}

impl Outlines {
    /// The cells that it wants of one of so many `parts`.
    pub fn wanted(part: &VectorPart, parts: usize) -> impl Iterator<Item = u32> + use<> {
        let (cells, all) = (part.cells(), part.cells().div_ceil(RUN_CELLS));
        let runs = (cells / CELLS_A_RUN).min(MOST_RUNS_BY_SIZE).max(RUNS.div_ceil(parts)).min(all);
        let firsts = (0..runs).map(move |run| (2 * run + 1) * all / (2 * runs) * RUN_CELLS);
        firsts.flat_map(move |first| first as u32..cells.min(first + RUN_CELLS) as u32)
    }

    pub fn add(&mut self, CellOutline { centroid, stretches, host, .. }: CellOutline) {
        let of_stretches = stretches.into_iter().map(|stretch| stretch.residual);
        for one in of_stretches.chain(host.map(|host| residual(&centroid, &host))) {
            self.residuals.offer(KEPT_RESIDUALS, &mut self.rng, || SampledResidual::new(&one));
        }
        self.centroids.offer(KEPT_CENTROID_VALUES / centroid.len(), &mut self.rng, || centroid);
    }

    pub fn marks_a_cell(&self) -> f64 {
        1.0 + self.residuals.offered as f64 / self.centroids.offered.max(1) as f64
    }

    /// The marking for a tree of so many `stripes`, unless no cell was added. `group_of` gives the rotated mean of
    /// a centroid's group.
    pub fn finish(
        self,
        space: &Space,
        stripes: u32,
        group_of: &(dyn Fn(&[f32]) -> Vec<f32> + Sync),
    ) -> Option<Marking> {
        let (stretches, centroids, mut rng) = (self.residuals.kept, self.centroids.kept, self.rng);
        centroids.first()?;
        let offsets: Vec<_> = centroids
            .par_iter()
            .map(|it| SampledResidual::new(&residual(it, &group_of(it))))
            .collect();
        let whitening =
            Whitening::of(stretches.iter().map(SampledResidual::values), space.width(), &mut rng);
        let whiten = |residual: &SampledResidual| whitening.whiten(&residual.values(), space.unit);
        let whitened_length = |residual: &SampledResidual| {
            let whitened = whiten(residual);
            dot(&whitened, &whitened).sqrt() as f32
        };
        let mut sorts: [Vec<_>; 2] =
            [&stretches, &offsets].map(|sort| sort.par_iter().map(whitened_length).collect());
        let floor = |tier: Tier| {
            exceeded_by(SHARES[tier as usize], &mut sorts[usize::from(tier.is_of_offsets())])
        };
        let (mut sample, axes) = (Vec::new(), whitening.axes());
        stretches.iter().take(KEPT_SIGNS).for_each(|it| put_signs(&whiten(it), &mut sample));
        let turn = |_| {
            (0..TURNED_AXES.div_ceil(axes)).flat_map(|_| random_signs(&mut rng, axes)).collect()
        };
        Some(Marking {
            turns: (0..stripes).map(turn).collect(),
            floors: Tier::ALL.map(floor),
            long: exceeded_by(LONG_SHARE, &mut stretches.iter().map(|it| it.length).collect_vec()),
            sample: sample.into(),
            whitening,
        })
    }
}

/// The length that a `share` of `lengths` exceed.
fn exceeded_by(share: f32, lengths: &mut [f32]) -> f32 {
    lengths.sort_by(|a, b| b.total_cmp(a));
    lengths.get((share * lengths.len() as f32) as usize).copied().unwrap_or(0.0)
}
