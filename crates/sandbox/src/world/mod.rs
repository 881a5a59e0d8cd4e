//! The reference table's rows: frames of robot-arm episodes.
//!
//! Every frame is a pure function of the seed and its id, so any part of the table can be made in
//! any order, on any number of threads, and again later.

mod embedding;
mod labels;
mod picture;
mod random;
mod rows;
pub mod words;

use std::ops::Range;

use embedding::Embedder;
pub use labels::{Episode, ROBOTS, captured_at_micros, draw_model, site_name};
pub use random::{Stream, weighted, zipf};
pub use rows::{FRAME_ID, schema};

/// The mean length of an episode.
pub const EPISODE_FRAMES: u64 = 200;
/// How far an episode's start may lie from its even place, so lengths run from 100 to 300.
const START_JITTER_FRAMES: u64 = 50;

/// All the frames that one seed gives.
pub struct World {
    seed: u64,
    embedder: Embedder,
}

impl World {
    /// A world whose vectors have `dimensions` values, at least one.
    pub fn new(seed: u64, dimensions: usize) -> Self {
        Self { seed, embedder: Embedder::new(seed, dimensions) }
    }

    /// The length of a vector.
    pub fn dimensions(&self) -> usize {
        self.embedder.dimensions()
    }

    /// The episode that holds a frame.
    pub fn episode_of(&self, frame_id: u64) -> Episode {
        let nearest = (frame_id + START_JITTER_FRAMES) / EPISODE_FRAMES;
        let number = if self.first_frame(nearest) <= frame_id { nearest } else { nearest - 1 };
        Episode::new(self.seed, number, self.frames_of(number))
    }

    fn frames_of(&self, episode: u64) -> Range<u64> {
        self.first_frame(episode)..self.first_frame(episode + 1)
    }

    fn first_frame(&self, episode: u64) -> u64 {
        if episode == 0 {
            return 0;
        }
        let jitter = Stream::Start.rng(self.seed, [episode]).u64(..=2 * START_JITTER_FRAMES);
        episode * EPISODE_FRAMES + jitter - START_JITTER_FRAMES
    }

    /// A frame's embedding, of length 1.
    pub fn vector(&self, frame_id: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.dimensions()];
        self.embedder.frame(&self.episode_of(frame_id), frame_id, &mut vector);
        vector
    }

    /// The embedding of a text prompt about an episode: far from every frame.
    pub fn prompt_vector(&self, episode: &Episode) -> Vec<f32> {
        self.embedder.prompt(episode)
    }

    /// The site whose frames look least like this one.
    pub fn farthest_site(&self, frame_id: u64) -> u64 {
        self.embedder.farthest_site(&self.vector(frame_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn episodes_tile_the_frame_ids() {
        let world = World::new(3, 4);
        let mut next = 0;
        for number in 0..500 {
            let frames = world.frames_of(number);
            assert_eq!(frames.start, next);
            assert!((100..=300).contains(&(frames.end - frames.start)));
            assert!(frames.clone().all(|frame| world.episode_of(frame).number == number));
            next = frames.end;
        }
    }

    fn median_distance(world: &World, pairs: impl Iterator<Item = (u64, u64)>) -> f32 {
        let distance = |(a, b)| {
            let differences = world.vector(a).into_iter().zip(world.vector(b));
            differences.map(|(a, b)| (a - b) * (a - b)).sum::<f32>().sqrt()
        };
        let mut distances: Vec<_> = pairs.map(distance).collect();
        distances.sort_by(f32::total_cmp);
        distances[distances.len() / 2]
    }

    /// The targets were measured on ResNet-18 embeddings of real robot clips.
    #[test]
    fn distances_match_real_frames() {
        for dimensions in [100, 256, 768] {
            let world = World::new(7, dimensions);
            let episodes = (0..3000).map(|number| world.episode_of(number * EPISODE_FRAMES + 70));
            let mut frames: Vec<_> = episodes
                .map(|episode| (episode.scene, episode.frames.start + episode.number % 64))
                .collect();
            frames.sort();
            let later = |step| frames.iter().map(move |&(_, frame)| (frame, frame + step));
            let same_scene = frames.windows(2).filter(|pair| pair[0].0 == pair[1].0);
            let measured = [
                median_distance(&world, later(1)),
                median_distance(&world, later(30)),
                median_distance(&world, same_scene.map(|pair| (pair[0].1, pair[1].1))),
                median_distance(&world, later(1_000_000)),
            ];
            for (found, real) in measured.iter().zip([0.115, 0.354, 0.561, 0.752]) {
                assert!((found / real - 1.0).abs() < 0.04, "{dimensions}: {measured:?}");
            }
        }
    }
}
