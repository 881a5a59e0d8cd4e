//! A rough order of all cells that may hold a match, from their centroids' signs alone.

use std::ops::Range;

use itertools::Itertools;

use super::codes::SIGN_NOISE;
use super::floats::quantise;
use super::query::{Query, Target};
use super::simd::{Rows, masked_sums, prefetch, vectorised};
use super::spread::Spread;

/// Cells are scored this many at a time, in room that stays in the processor's cache.
const CHUNK: usize = 256;
/// Probes beyond this many add little.
const ENOUGH_PROBES: usize = 512;
/// A cell ranks by the best score that a row would have at this many deviations of its cosine.
const HOPE_DEVIATIONS: f64 = 3.0;
const MAX_HOPED_COSINE: f64 = 0.5;
/// A centroid is taken to be this many deviations of its sketch's error nearer than it seems.
const DOUBT_DEVIATIONS: f64 = 1.0;
const SAMPLED_KEYS: usize = 2048;

/// The cells of one target that have keys.
struct Listed {
    keys: Range<u32>,
    /// Absent if all have.
    cells: Option<Vec<u32>>,
}

pub(super) struct Ranking {
    /// How residuals spread along the query, as far as the headers tell.
    pub spread: Spread,
    listed: Vec<Listed>,
    /// Smaller is better.
    keys: Vec<f32>,
    /// Some of the keys that are beyond `reached`.
    sample: Vec<f32>,
    /// The cells whose keys are within this were handed out.
    reached: f32,
}

impl Ranking {
    pub fn new(query: &Query) -> Self {
        let mut bytes = vec![0; query.width];
        let spread = probe(query, &mut bytes);
        let listed = query.targets.iter().map(cells_with_matches).collect_vec();
        let counts = query.targets.iter().zip(&listed);
        let count =
            counts.map(|(target, cells)| cells.as_ref().map_or(target.part.cells(), Vec::len));
        let mut keys = Vec::with_capacity(count.sum());
        let hoped_cosine = (HOPE_DEVIATIONS * spread.deviation()).min(MAX_HOPED_COSINE) as f32;
        let mut scorer = Scorer::new(query, hoped_cosine);
        let list = |(target, cells): (&Target, Option<Vec<u32>>)| {
            let first = keys.len() as u32;
            scorer.score(target, cells.as_deref(), &mut keys);
            Listed { keys: first..keys.len() as u32, cells }
        };
        let listed = query.targets.iter().zip(listed).map(list).collect();
        let sample = keys.iter().step_by(keys.len() / SAMPLED_KEYS + 1).copied().collect();
        Self { spread, listed, keys, sample, reached: f32::NEG_INFINITY }
    }

    pub fn cells(&self) -> usize {
        self.keys.len()
    }

    pub fn is_used_up(&self) -> bool {
        self.reached == f32::INFINITY
    }

    /// About `count` of the best cells that it has not handed out yet, each after the index of its
    /// target, ascending.
    pub fn take(&mut self, count: usize) -> Vec<(u32, u32)> {
        let rank = count / (self.keys.len() / SAMPLED_KEYS + 1);
        let mut next = f32::INFINITY;
        if rank < self.sample.len() {
            next = *self.sample.select_nth_unstable_by(rank, f32::total_cmp).1;
            self.sample.retain(|&key| key > next);
        }
        let indexes = indexes_between(&self.keys, self.reached, next, 2 * count);
        self.reached = next;
        let mut target = 0;
        let locate = |index: u32| {
            while self.listed[target].keys.end <= index {
                target += 1;
            }
            let Listed { keys, cells } = &self.listed[target];
            let within = index - keys.start;
            (target as u32, cells.as_ref().map_or(within, |cells| cells[within as usize]))
        };
        indexes.into_iter().map(locate).collect()
    }
}

vectorised! {
    fn indexes_between(keys: &[f32], above: f32, within: f32, likely_most: usize) -> Vec<u32> {
        let is_between = |key: f32| (key > above) & (key <= within);
        let (chunks, rest) = keys.as_chunks::<32>();
        let mut indexes = Vec::with_capacity(likely_most.min(keys.len()));
        for (index, chunk) in chunks.iter().enumerate() {
            let mut hits = 0u32;
            for (lane, &key) in chunk.iter().enumerate() {
                hits |= u32::from(is_between(key)) << lane;
            }
            while hits != 0 {
                indexes.push(index as u32 * 32 + hits.trailing_zeros());
                hits &= hits - 1;
            }
        }
        let rest = (chunks.len() as u32 * 32..).zip(rest);
        indexes.extend(rest.filter(|(_, key)| is_between(**key)).map(|(index, _)| index));
        indexes
    }
}

/// Measures the headers' sampled residuals against the query.
fn probe(query: &Query, bytes: &mut [i8]) -> Spread {
    let (mut spread, mut left) = (Spread::new(query.width), ENOUGH_PROBES);
    let (stride, targets) = (query.width / 8, query.targets.len());
    let picks = (0..ENOUGH_PROBES.div_ceil(targets.max(1)).max(8) as u32).collect_vec();
    let mut sums = vec![0; picks.len()];
    for target in query.targets.iter().step_by((targets / 64).max(1)) {
        let probes = &target.part.header.probes;
        let count = picks.len().min(probes.len() / stride).min(left);
        let arm = quantise(&target.arm, bytes);
        masked_sums(bytes, Rows { bytes: probes, stride }, &picks[..count], &mut sums[..count]);
        spread.observe(arm, &sums[..count], count);
        left -= count;
    }
    spread
}

/// The cells that hold a match, unless so many do that it is cheaper to find out later.
fn cells_with_matches(target: &Target) -> Option<Vec<u32>> {
    const SAMPLED_CELLS: usize = 32;
    let Target { part, places, .. } = target;
    let holds_match = |cell: usize| places.count_range(part.places(cell as u32)) > 0;
    let sampled = (0..part.cells()).step_by(part.cells().div_ceil(SAMPLED_CELLS));
    let is_dense = places.len() >= part.rankable_rows() / 2
        || places.len() as usize >= part.cells() / 2
            && part.cells() > 4 * SAMPLED_CELLS
            && sampled.filter(|&cell| holds_match(cell)).count() >= SAMPLED_CELLS / 2;
    (!is_dense).then(|| part.partition.touched_by(places))
}

/// Computes keys. They are scores in single precision, so it measures lengths in a typical one.
struct Scorer {
    bytes: Vec<i8>,
    per_unit: f64,
    /// Under dot, the score whose key is zero.
    origin: f64,
    terms: Terms,
    picks: [u32; CHUNK],
    sums: [i32; CHUNK],
    gathered: [[f32; CHUNK]; 3],
}

#[derive(Clone, Copy, Default)]
struct Terms {
    is_dot: bool,
    hoped_cosine: f32,
    doubt: f32,
    per_unit: f32,
    base: f32,
    arm_length: f32,
    arm_step: f32,
    arm_sum: i32,
}

impl Scorer {
    fn new(query: &Query, hoped_cosine: f32) -> Self {
        let (unit, origin) = query.targets.first().map_or((1.0, 0.0), |first| {
            let typical = f64::from(first.part.typical_length());
            (if query.is_dot { typical } else { typical + first.arm_length }, first.base)
        });
        let doubt = (DOUBT_DEVIATIONS * (SIGN_NOISE / query.width as f64).sqrt()) as f32;
        let per_unit = 1.0 / unit.max(1e-35);
        let terms = Terms {
            is_dot: query.is_dot,
            hoped_cosine,
            doubt,
            per_unit: per_unit as f32,
            ..Terms::default()
        };
        let bytes = vec![0; query.width];
        Self {
            bytes,
            per_unit,
            origin,
            terms,
            picks: [0; _],
            sums: [0; _],
            gathered: [[0.0; _]; _],
        }
    }

    fn score(&mut self, target: &Target, cells: Option<&[u32]>, keys: &mut Vec<f32>) {
        let arm = quantise(&target.arm, &mut self.bytes);
        let (per_arm_unit, base) = match self.terms.is_dot {
            true => (1.0 / target.arm_length.max(1e-35), target.base - self.origin),
            false => (self.per_unit, target.base),
        };
        let terms = Terms {
            base: (base * per_arm_unit * self.per_unit) as f32,
            arm_length: (target.arm_length * per_arm_unit) as f32,
            arm_step: (f64::from(arm.step) * per_arm_unit) as f32,
            arm_sum: arm.sum,
            ..self.terms
        };
        let (sketch, total) =
            (&target.part.sketch, cells.map_or(target.part.cells(), <[u32]>::len));
        let signs = Rows { bytes: &sketch.signs, stride: self.bytes.len() / 8 };
        let columns = [&sketch.lengths, &sketch.scales, &sketch.outer_radii];
        for first in (0..total).step_by(CHUNK) {
            let chunk = first..total.min(first + CHUNK);
            let (picks, columns) = if let Some(cells) = cells {
                cells[chunk.clone()].iter().for_each(|&cell| prefetch(signs.get(cell)));
                for (gathered, column) in self.gathered.iter_mut().zip(columns) {
                    let pairs = gathered.iter_mut().zip(&cells[chunk.clone()]);
                    pairs.for_each(|(gathered, &cell)| *gathered = column[cell as usize]);
                }
                (&cells[chunk], self.gathered.each_ref().map(|column| &column[..]))
            } else {
                self.picks
                    .iter_mut()
                    .zip(chunk.clone())
                    .for_each(|(pick, cell)| *pick = cell as u32);
                (&self.picks[..chunk.len()], columns.map(|column| &column[chunk.clone()]))
            };
            let (sums, start) = (&mut self.sums[..picks.len()], keys.len());
            masked_sums(&self.bytes, signs, picks, sums);
            keys.resize(start + picks.len(), 0.0);
            write_keys(terms, sums, columns, &mut keys[start..]);
        }
    }
}

vectorised! {
    fn write_keys(terms: Terms, sums: &[i32], columns: [&[f32]; 3], keys: &mut [f32]) {
        let Terms { is_dot, hoped_cosine, doubt, per_unit, base, arm_length, arm_step, arm_sum } = terms;
        let [lengths, scales, radii] = columns;
        for (key, &sum, length, scale, radius) in itertools::izip!(keys, sums, lengths, scales, radii) {
            let (length, radius) = (length * per_unit, radius * per_unit);
            let signed_sum = sum.wrapping_mul(2).wrapping_sub(arm_sum) as f32;
            let product = signed_sum * arm_step * (scale * per_unit) + doubt * arm_length * length;
            let score = if is_dot {
                base - product - hoped_cosine * arm_length * radius
            } else {
                let squared = base + length * length - 2.0 * product;
                let pull = hoped_cosine * squared.abs().sqrt();
                let radius = if radius < pull { radius } else { pull };
                squared + radius * (radius - 2.0 * pull)
            };
            // A cell whose score is not a number comes first, and gets a closer look.
            *key = if score > f32::MIN { score } else { f32::MIN };
        }
    }
}
