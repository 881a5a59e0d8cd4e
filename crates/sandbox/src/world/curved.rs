//! Frames as smooth paths in a few latent dimensions, which sines bend into a curved sheet.
//!
//! Unlike the Gaussian model's scenes, these overlap, and nothing in an episode is bell-curved.

use std::f32::consts::{FRAC_1_SQRT_2, TAU};
use std::sync::Arc;

use super::EPISODE_FRAMES;
use super::directions::{DirectionKind, Directions, add, multiply, normalize};
use super::embedder::Embedder;
use super::labels::Episode;
use super::random::RandomStream;

const LATENT_DIMENSIONS: usize = 32;
/// An episode is about one of 30 things and one of 8 actions. Each count comes with its weight.
const SUBJECTS: [(u64, f32); 2] = [(30, 0.45), (8, 0.35)];
/// A path is a sum of waves, with this many half periods in an episode of the mean length.
const HALF_PERIODS: [u64; 3] = [1, 2, 5];
/// The length of the direction that all frames share. The rest of a frame is about as long.
const SHARED_LENGTH: f32 = 0.7;

type Latent = [f32; LATENT_DIMENSIONS];

pub struct Curved {
    seed: u64,
    directions: Arc<Directions>,
    latent_directions: Directions,
    /// For each latent dimension, the turns by which a unit step advances each axis's sine.
    bend: Vec<Vec<f32>>,
    spectrum: Vec<f32>,
    shared: Vec<f32>,
    language: Vec<f32>,
}

/// Within 0.002 of the sine of this many turns, and many times faster.
fn sine(turns: f32) -> f32 {
    let x = turns - turns.round_ties_even();
    let parabola = 8.0 * x - 16.0 * x * x.abs();
    parabola + 0.225 * (parabola * parabola.abs() - parabola)
}

impl Curved {
    pub fn new(seed: u64, directions: Arc<Directions>, dimensions: usize) -> Self {
        let bend = |latent: usize| {
            let turns = (latent as f32 + 1.0).powf(-0.35) * 0.5 / TAU;
            directions
                .get(DirectionKind::Bend, latent as u64, 0)
                .iter()
                .map(|x| x * turns)
                .collect()
        };
        let mut spectrum = Vec::from_iter((1..=dimensions).map(|axis| (axis as f32).powf(-0.3)));
        normalize(&mut spectrum);
        Self {
            seed,
            latent_directions: Directions::new(seed, LATENT_DIMENSIONS),
            bend: (0..LATENT_DIMENSIONS).map(bend).collect(),
            spectrum,
            shared: directions.unit(DirectionKind::Shared, 0),
            language: directions.unit(DirectionKind::Language, 0),
            directions,
        }
    }

    /// Adds a direction whose values have this deviation. It is the sum of two, so that even
    /// millions of episodes each have their own.
    fn step(
        &self,
        latent: &mut Latent,
        deviation: f32,
        part: DirectionKind,
        owner: u64,
        index: u64,
    ) {
        for half in [2 * index, 2 * index + 1] {
            add(latent, deviation * FRAC_1_SQRT_2, self.latent_directions.get(part, owner, half));
        }
    }

    fn subject(&self, episode: &Episode) -> Latent {
        let mut rng = RandomStream::Subject.rng(self.seed, [episode.number]);
        let mut latent = Latent::default();
        for (index, (count, deviation)) in (0..).zip(SUBJECTS) {
            self.step(&mut latent, deviation, DirectionKind::Subject, rng.u64(..count), index);
        }
        latent
    }

    /// Overwrites `out` with the point of the sheet that a latent point stands for.
    fn lift(&self, latent: &Latent, out: &mut [f32]) {
        out.fill(0.0);
        latent.iter().zip(&self.bend).for_each(|(value, turns)| add(out, *value, turns));
        out.iter_mut().for_each(|value| *value = sine(*value));
        multiply(out, &self.spectrum);
        self.directions.rotate(out);
    }

    fn finish_text(&self, mut out: Vec<f32>) -> Vec<f32> {
        add(&mut out, 1.0, &self.language);
        add(&mut out, 0.2 * SHARED_LENGTH, &self.shared);
        normalize(&mut out);
        out
    }

    fn zeros(&self) -> Vec<f32> {
        vec![0.0; self.spectrum.len()]
    }
}

impl Embedder for Curved {
    fn frame(&self, episode: &Episode, frame_id: u64, out: &mut [f32]) {
        let mut latent = self.subject(episode);
        self.step(&mut latent, 0.45, DirectionKind::Site, episode.site, 0);
        self.step(&mut latent, 0.5, DirectionKind::Scene, episode.scene, 0);
        self.step(&mut latent, 0.5, DirectionKind::Episode, episode.number, 0);
        let time = (frame_id - episode.frames.start) as f32 / EPISODE_FRAMES as f32;
        for wave in HALF_PERIODS {
            let deviation = 0.45 / wave as f32 * sine(wave as f32 * time / 2.0 + 0.25);
            self.step(&mut latent, deviation, DirectionKind::Motion, episode.number, wave);
        }
        self.lift(&latent, out);
        add(out, SHARED_LENGTH, &self.shared);
        normalize(out);
    }

    fn prompt(&self, episode: &Episode) -> Vec<f32> {
        let (mut latent, mut out) = (self.subject(episode), self.zeros());
        self.step(&mut latent, 0.3, DirectionKind::Wording, episode.number, 0);
        self.lift(&latent, &mut out);
        self.finish_text(out)
    }

    fn language(&self) -> Vec<f32> {
        self.finish_text(self.zeros())
    }

    fn site(&self, site: u64) -> Vec<f32> {
        let (mut latent, mut out) = (Latent::default(), self.zeros());
        self.step(&mut latent, 0.45, DirectionKind::Site, site, 0);
        self.lift(&latent, &mut out);
        normalize(&mut out);
        out
    }
}
