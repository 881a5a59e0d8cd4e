//! Unit vectors that are as hard to tell apart as the frames of real robot clips.
//!
//! A frame is a sum of random directions: one that all frames share, its site's, scene's and
//! episode's, motion at three time scales, and its own noise. Variance falls off over the principal
//! axes like that of image features, and a rotation hides those axes.

use super::labels::{Episode, SITES};
use super::random::{Stream, normal};

/// Squared lengths of the parts, fitted to the median distances of real frames.
const SHARED_VARIANCE: f32 = 0.705;
const SITE_VARIANCE: f32 = 0.035;
const SCENE_VARIANCE: f32 = 0.098;
const EPISODE_VARIANCE: f32 = 0.056;
const NOISE_VARIANCE: f32 = 0.0047;
/// Frames between the key directions of each time scale, and that scale's variance.
const MOTION: [(u64, f32); 3] = [(4, 0.022), (16, 0.021), (64, 0.06)];

/// Axis `i` has variance `1 / (i + knee)`: the higher the knee, the flatter the spectrum.
const SIGNAL_KNEE: f32 = 4.0;
const NOISE_KNEE: f32 = 24.0;

/// A direction is a slice of one pool of normal numbers, which costs nothing to draw.
const POOL_OFFSETS: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Part {
    Shared,
    Site,
    Scene,
    Episode,
    Motion,
    Noise,
    Signs,
    Language,
    Wording,
}

pub struct Embedder {
    seed: u64,
    pool: Vec<f32>,
    signal_scale: Vec<f32>,
    noise_scale: Vec<f32>,
    /// The weight that gives the shared direction its variance exactly.
    shared_weight: f32,
}

fn spectrum(dimensions: usize, knee: f32) -> Vec<f32> {
    let mut scale: Vec<_> =
        (0..dimensions).map(|axis| (axis as f32 + knee).recip().sqrt()).collect();
    normalize(&mut scale);
    scale
}

impl Embedder {
    pub fn new(seed: u64, dimensions: usize) -> Self {
        let mut rng = Stream::Pool.rng(seed, []);
        let mut embedder = Self {
            seed,
            pool: (0..POOL_OFFSETS + dimensions).map(|_| normal(&mut rng)).collect(),
            signal_scale: spectrum(dimensions, SIGNAL_KNEE),
            noise_scale: spectrum(dimensions, NOISE_KNEE),
            shared_weight: 0.0,
        };
        let shared = embedder.direction(Part::Shared, 0, 0);
        embedder.shared_weight = (SHARED_VARIANCE / dot(shared, shared)).sqrt();
        embedder
    }

    pub fn dimensions(&self) -> usize {
        self.signal_scale.len()
    }

    fn direction(&self, part: Part, owner: u64, index: u64) -> &[f32] {
        let mut rng = Stream::Direction.rng(self.seed, [part as u64, owner, index]);
        &self.pool[rng.u32(..POOL_OFFSETS as u32) as usize..][..self.dimensions()]
    }

    /// Overwrites `out` with a frame's vector.
    pub fn frame(&self, episode: &Episode, frame_id: u64, out: &mut [f32]) {
        self.start_with_place(episode, out);
        add(out, EPISODE_VARIANCE.sqrt(), self.direction(Part::Episode, episode.number, 0));
        let frame = frame_id - episode.frames.start;
        for (spacing, variance) in MOTION {
            let (key, along) = (frame / spacing, (frame % spacing) as f32 / spacing as f32);
            let weight = (variance / (along * along + (1.0 - along) * (1.0 - along))).sqrt();
            let direction = |key| self.direction(Part::Motion, episode.number, spacing << 32 | key);
            add(out, weight * (1.0 - along), direction(key));
            add(out, weight * along, direction(key + 1));
        }
        multiply(out, &self.signal_scale);
        self.add_noise(out, NOISE_VARIANCE.sqrt(), self.direction(Part::Noise, frame_id, 0));
        add(out, self.shared_weight, self.direction(Part::Shared, 0, 0));
        self.finish(out);
    }

    /// In a joint text and image model, texts lie in a cone of their own, with a cosine of about
    /// 0.3 to the images that they describe.
    pub fn prompt(&self, episode: &Episode) -> Vec<f32> {
        let mut out = vec![0.0; self.dimensions()];
        self.start_with_place(episode, &mut out);
        multiply(&mut out, &self.signal_scale);
        self.add_noise(&mut out, 0.5, self.direction(Part::Wording, episode.number, 0));
        add(&mut out, self.shared_weight, self.direction(Part::Language, 0, 0));
        add(&mut out, 0.25 * self.shared_weight, self.direction(Part::Shared, 0, 0));
        self.finish(&mut out);
        out
    }

    pub fn farthest_site(&self, vector: &[f32]) -> u64 {
        let similarity = |site| {
            let mut centre = self.direction(Part::Site, site, 0).to_vec();
            multiply(&mut centre, &self.signal_scale);
            self.finish(&mut centre);
            (dot(&centre, vector), site)
        };
        (0..SITES).map(similarity).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are sites").1
    }

    fn start_with_place(&self, episode: &Episode, out: &mut [f32]) {
        out.fill(0.0);
        add(out, SITE_VARIANCE.sqrt(), self.direction(Part::Site, episode.site, 0));
        add(out, SCENE_VARIANCE.sqrt(), self.direction(Part::Scene, episode.scene, 0));
    }

    fn add_noise(&self, out: &mut [f32], weight: f32, direction: &[f32]) {
        for ((value, noise), scale) in out.iter_mut().zip(direction).zip(&self.noise_scale) {
            *value += weight * noise * scale;
        }
    }

    /// Rotates and normalizes. Two overlapping Hadamard transforms cover any length.
    fn finish(&self, out: &mut [f32]) {
        let (length, block) = (out.len(), 1 << out.len().ilog2());
        for (round, start) in [0, length - block].into_iter().enumerate() {
            let signs = self.direction(Part::Signs, round as u64, 0);
            for (value, sign) in out[start..start + block].iter_mut().zip(signs) {
                *value *= (block as f32).recip().sqrt().copysign(*sign);
            }
            hadamard(&mut out[start..start + block]);
        }
        normalize(out);
    }
}

fn add(out: &mut [f32], weight: f32, direction: &[f32]) {
    out.iter_mut().zip(direction).for_each(|(value, step)| *value += weight * step);
}

fn multiply(out: &mut [f32], scale: &[f32]) {
    out.iter_mut().zip(scale).for_each(|(value, scale)| *value *= scale);
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn normalize(vector: &mut [f32]) {
    let scale = dot(vector, vector).sqrt().recip();
    vector.iter_mut().for_each(|value| *value *= scale);
}

fn hadamard(values: &mut [f32]) {
    for level in 0..values.len().ilog2() {
        for block in values.chunks_exact_mut(2 << level) {
            let (low, high) = block.split_at_mut(1 << level);
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = (*a + *b, *a - *b);
            }
        }
    }
}
