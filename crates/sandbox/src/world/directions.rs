//! Random directions that cost nothing to draw, and the arithmetic that turns them into vectors.

use super::random::{RandomStream, normal};

/// A direction is a slice of one pool of normal numbers, and starts at one of this many offsets.
const POOL_OFFSETS: usize = 1 << 20;

/// What a direction stands for. The order is part of every generated table.
#[derive(Clone, Copy)]
pub enum DirectionKind {
    Shared,
    Site,
    Scene,
    Episode,
    Motion,
    Noise,
    Signs,
    Language,
    Wording,
    Event,
    Bend,
    Subject,
}

pub struct Directions {
    seed: u64,
    length: usize,
    pool: Vec<f32>,
}

impl Directions {
    pub fn new(seed: u64, length: usize) -> Self {
        let mut rng = RandomStream::Pool.rng(seed, []);
        Self { seed, length, pool: (0..POOL_OFFSETS + length).map(|_| normal(&mut rng)).collect() }
    }

    /// Standard normal values, which are the same whenever they are asked for by the same name.
    pub fn get(&self, part: DirectionKind, owner: u64, index: u64) -> &[f32] {
        let mut rng = RandomStream::Direction.rng(self.seed, [part as u64, owner, index]);
        &self.pool[rng.u32(..POOL_OFFSETS as u32) as usize..][..self.length]
    }

    /// A direction of length 1. It is the sum of two, so that no other owner is likely to share it.
    pub fn unit(&self, part: DirectionKind, owner: u64) -> Vec<f32> {
        let mut direction = self.get(part, owner, 0).to_vec();
        add(&mut direction, 1.0, self.get(part, owner, 1));
        normalize(&mut direction);
        direction
    }

    /// Hides a vector's principal axes. Two overlapping Hadamard transforms cover any length.
    pub fn rotate(&self, out: &mut [f32]) {
        let (length, block) = (out.len(), 1 << out.len().ilog2());
        for (round, start) in [0, length - block].into_iter().enumerate() {
            let signs = self.get(DirectionKind::Signs, round as u64, 0);
            for (value, sign) in out[start..start + block].iter_mut().zip(signs) {
                *value *= (block as f32).recip().sqrt().copysign(*sign);
            }
            hadamard(&mut out[start..start + block]);
        }
    }
}

pub fn add(out: &mut [f32], weight: f32, direction: &[f32]) {
    out.iter_mut().zip(direction).for_each(|(value, step)| *value += weight * step);
}

pub fn multiply(out: &mut [f32], scale: &[f32]) {
    out.iter_mut().zip(scale).for_each(|(value, scale)| *value *= scale);
}

pub fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

pub fn normalize(vector: &mut [f32]) {
    let scale = dot(vector, vector).sqrt().recip();
    vector.iter_mut().for_each(|value| *value *= scale);
}

fn hadamard(values: &mut [f32]) {
    // The short steps are only fast where the compiler knows the length.
    const SHORT_LEVELS: u32 = 4;
    let blocks = values.as_chunks_mut::<{ 1 << SHORT_LEVELS }>().0;
    let done = if blocks.is_empty() { 0 } else { SHORT_LEVELS };
    for block in blocks {
        butterflies(block, 0);
        butterflies(block, 1);
        butterflies(block, 2);
        butterflies(block, 3);
    }
    (done..values.len().ilog2()).for_each(|level| butterflies(values, level));
}

#[inline(always)]
fn butterflies(values: &mut [f32], level: u32) {
    for block in values.chunks_exact_mut(2 << level) {
        let (low, high) = block.split_at_mut(1 << level);
        for (a, b) in low.iter_mut().zip(high) {
            (*a, *b) = (*a + *b, *a - *b);
        }
    }
}
