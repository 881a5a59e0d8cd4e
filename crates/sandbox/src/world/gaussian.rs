//! Unit vectors that are as hard to tell apart as the frames of real robot clips.
//!
//! A frame is a sum of random directions: one that all frames share, its site's, scene's and
//! episode's, motion at three time scales, and its own noise. Variance falls off over the principal
//! axes like that of image features, and a rotation hides those axes.

use std::sync::Arc;

use super::directions::{DirectionKind, Directions, add, dot, multiply, normalize};
use super::embedder::Embedder;
use super::labels::Episode;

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

pub struct Gaussian {
    directions: Arc<Directions>,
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

impl Gaussian {
    pub fn new(directions: Arc<Directions>, dimensions: usize) -> Self {
        let shared = directions.get(DirectionKind::Shared, 0, 0);
        Self {
            signal_scale: spectrum(dimensions, SIGNAL_KNEE),
            noise_scale: spectrum(dimensions, NOISE_KNEE),
            shared_weight: (SHARED_VARIANCE / dot(shared, shared)).sqrt(),
            directions,
        }
    }

    fn zeros(&self) -> Vec<f32> {
        vec![0.0; self.signal_scale.len()]
    }

    fn start_with_scene(&self, episode: &Episode, out: &mut [f32]) {
        out.fill(0.0);
        add(out, SITE_VARIANCE.sqrt(), self.directions.get(DirectionKind::Site, episode.site, 0));
        add(
            out,
            SCENE_VARIANCE.sqrt(),
            self.directions.get(DirectionKind::Scene, episode.scene, 0),
        );
    }

    fn add_noise(&self, out: &mut [f32], weight: f32, direction: &[f32]) {
        for ((value, noise), scale) in out.iter_mut().zip(direction).zip(&self.noise_scale) {
            *value += weight * noise * scale;
        }
    }

    fn finish_text(&self, mut out: Vec<f32>) -> Vec<f32> {
        add(&mut out, self.shared_weight, self.directions.get(DirectionKind::Language, 0, 0));
        add(&mut out, 0.25 * self.shared_weight, self.directions.get(DirectionKind::Shared, 0, 0));
        self.finish(&mut out);
        out
    }

    fn finish(&self, out: &mut [f32]) {
        self.directions.rotate(out);
        normalize(out);
    }
}

impl Embedder for Gaussian {
    fn frame(&self, episode: &Episode, frame_id: u64, out: &mut [f32]) {
        let directions = &self.directions;
        self.start_with_scene(episode, out);
        add(
            out,
            EPISODE_VARIANCE.sqrt(),
            directions.get(DirectionKind::Episode, episode.number, 0),
        );
        let frame = frame_id - episode.frames.start;
        for (spacing, variance) in MOTION {
            let (key, along) = (frame / spacing, (frame % spacing) as f32 / spacing as f32);
            let weight = (variance / (along * along + (1.0 - along) * (1.0 - along))).sqrt();
            let direction =
                |key| directions.get(DirectionKind::Motion, episode.number, spacing << 32 | key);
            add(out, weight * (1.0 - along), direction(key));
            add(out, weight * along, direction(key + 1));
        }
        multiply(out, &self.signal_scale);
        self.add_noise(
            out,
            NOISE_VARIANCE.sqrt(),
            directions.get(DirectionKind::Noise, frame_id, 0),
        );
        add(out, self.shared_weight, directions.get(DirectionKind::Shared, 0, 0));
        self.finish(out);
    }

    fn prompt(&self, episode: &Episode) -> Vec<f32> {
        let mut out = self.zeros();
        self.start_with_scene(episode, &mut out);
        multiply(&mut out, &self.signal_scale);
        self.add_noise(
            &mut out,
            0.5,
            self.directions.get(DirectionKind::Wording, episode.number, 0),
        );
        self.finish_text(out)
    }

    fn language(&self) -> Vec<f32> {
        self.finish_text(self.zeros())
    }

    fn site(&self, site: u64) -> Vec<f32> {
        let mut centre = self.directions.get(DirectionKind::Site, site, 0).to_vec();
        multiply(&mut centre, &self.signal_scale);
        self.finish(&mut centre);
        centre
    }
}
