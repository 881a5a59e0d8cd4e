//! The reference table's rows: frames of robot-arm episodes.
//!
//! Every frame is a pure function of the seed and its id, so any part of the table can be made in
//! any order, on any number of threads, and again later.

mod arrivals;
mod curved;
mod directions;
mod embedder;
mod events;
mod gaussian;
mod labels;
mod mp4;
mod picture;
mod random;
mod rows;
pub(crate) mod words;

use std::ops::Range;
use std::sync::Arc;

use curved::Curved;
pub(crate) use directions::add;
use directions::{DirectionKind, Directions, dot, normalize};
use embedder::Embedder;
pub use embedder::VectorModel;
pub use events::Event;
use gaussian::Gaussian;
pub use labels::{Episode, captured_at_micros, site_name};
pub(crate) use labels::{ROBOTS, SITES, draw_model};
pub(crate) use random::{RandomStream, weighted, zipf};
pub(crate) use rows::FRAME_ID;
pub use rows::schema;

/// The mean length of an episode.
pub const EPISODE_FRAMES: u64 = 200;
/// How far an episode's start may lie from its even place, so lengths run from 100 to 300.
const START_JITTER_FRAMES: u64 = 50;
const FIRST_SCENES: u64 = 5000;
/// Once the first scenes have this many episodes each, a new scene opens after every this many.
const EPISODES_PER_SCENE: u64 = 100;
/// Beside the length 1 of what all texts share, the lengths of an event and of its wording.
const PROMPTED_EVENT_LENGTH: f32 = 0.8;
const EVENT_WORDING_LENGTH: f32 = 0.4;

/// All the frames that one seed gives.
pub struct World {
    seed: u64,
    dimensions: usize,
    vectors: VectorModel,
    directions: Arc<Directions>,
    embedder: Box<dyn Embedder>,
}

impl World {
    /// A world whose vectors have `dimensions` values, at least one.
    pub fn new(seed: u64, dimensions: usize, vectors: VectorModel) -> Self {
        let directions = Arc::new(Directions::new(seed, dimensions));
        let embedder: Box<dyn Embedder> = match vectors {
            VectorModel::Gaussian | VectorModel::Plain => {
                Box::new(Gaussian::new(directions.clone(), dimensions))
            }
            VectorModel::Curved => Box::new(Curved::new(seed, directions.clone(), dimensions)),
        };
        Self { seed, dimensions, vectors, directions, embedder }
    }

    /// The length of a vector.
    pub fn dimensions(&self) -> usize {
        self.dimensions
    }

    /// Whether some of the episodes hold a rare event.
    pub fn has_events(&self) -> bool {
        self.vectors != VectorModel::Plain
    }

    /// The episode that holds a frame.
    pub fn episode_of(&self, frame_id: u64) -> Episode {
        let number = self.episode_number(frame_id);
        self.episode(number, self.scenes_until(number))
    }

    /// The same for a frame far past the end of a table of `frames` frames, as if it had been
    /// recorded next: it shows one of that table's scenes.
    pub fn unseen_episode_of(&self, frame_id: u64, frames: u64) -> Episode {
        self.episode(self.episode_number(frame_id), self.scenes_until(frames / EPISODE_FRAMES))
    }

    /// The first event that starts in the episode of `frame_id` or later, in a table of `frames`
    /// frames. After the table's last event comes its first.
    pub fn next_event(&self, frame_id: u64, frames: u64) -> Option<Event> {
        let (first, last) = (self.episode_number(frame_id), self.episode_number(frames));
        let mut episodes = (first..last).chain(0..first).take_while(|_| self.has_events());
        episodes.find_map(|number| self.event_of(number))
    }

    fn episode(&self, number: u64, scenes: u64) -> Episode {
        Episode::new(self.seed, number, self.frames_of(number), scenes, self.event_of(number))
    }

    fn event_of(&self, episode: u64) -> Option<Event> {
        Event::of(self.seed, episode, &self.frames_of(episode)).filter(|_| self.has_events())
    }

    fn scenes_until(&self, episode: u64) -> u64 {
        match self.vectors {
            VectorModel::Plain => FIRST_SCENES,
            VectorModel::Gaussian | VectorModel::Curved => {
                FIRST_SCENES.max(episode / EPISODES_PER_SCENE)
            }
        }
    }

    fn episode_number(&self, frame_id: u64) -> u64 {
        let nearest = (frame_id + START_JITTER_FRAMES) / EPISODE_FRAMES;
        if self.first_frame(nearest) <= frame_id { nearest } else { nearest - 1 }
    }

    fn frames_of(&self, episode: u64) -> Range<u64> {
        self.first_frame(episode)..self.first_frame(episode + 1)
    }

    fn first_frame(&self, episode: u64) -> u64 {
        if episode == 0 {
            return 0;
        }
        let jitter = RandomStream::Start.rng(self.seed, [episode]).u64(..=2 * START_JITTER_FRAMES);
        episode * EPISODE_FRAMES + jitter - START_JITTER_FRAMES
    }

    /// An episode's thumbnails as an MP4 video.
    pub fn video(&self, episode: u64) -> Vec<u8> {
        picture::film(&self.episode_of(self.first_frame(episode)))
    }

    /// A frame's embedding, of length 1.
    pub fn vector(&self, frame_id: u64) -> Vec<f32> {
        self.vector_in(&self.episode_of(frame_id), frame_id)
    }

    /// The same, and faster, when the frame's episode is at hand.
    pub fn vector_in(&self, episode: &Episode, frame_id: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.dimensions];
        self.embed(episode, frame_id, &mut vector);
        vector
    }

    /// Overwrites `out` with the embedding of one of an episode's frames.
    pub fn embed(&self, episode: &Episode, frame_id: u64, out: &mut [f32]) {
        self.embedder.frame(episode, frame_id, out);
        if let Some(event) = episode.event.as_ref().filter(|e| e.frames.contains(&frame_id)) {
            add(out, event.strength, &self.directions.unit(DirectionKind::Event, event.kind));
            normalize(out);
        }
    }

    /// The embedding of a text prompt about an episode: far from every frame.
    pub fn prompt_vector(&self, episode: &Episode) -> Vec<f32> {
        self.embedder.prompt(episode)
    }

    /// The embedding of a text prompt that asks for a kind of event, in one of many wordings.
    pub fn event_prompt_vector(&self, kind: u64, wording: u64) -> Vec<f32> {
        let mut vector = self.embedder.language();
        add(&mut vector, PROMPTED_EVENT_LENGTH, &self.directions.unit(DirectionKind::Event, kind));
        add(
            &mut vector,
            EVENT_WORDING_LENGTH,
            &self.directions.unit(DirectionKind::Wording, wording),
        );
        normalize(&mut vector);
        vector
    }

    /// The site whose frames look least like this vector.
    pub fn farthest_site(&self, vector: &[f32]) -> u64 {
        let similarity = |site| (dot(&self.embedder.site(site), vector), site);
        (0..SITES).map(similarity).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are sites").1
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn episodes_tile_the_frame_ids() {
        let world = World::new(3, 4, VectorModel::Gaussian);
        let mut next = 0;
        for number in 0..500 {
            let frames = world.frames_of(number);
            assert_eq!(frames.start, next);
            assert!((100..=300).contains(&(frames.end - frames.start)));
            assert!(frames.clone().all(|frame| world.episode_of(frame).number == number));
            next = frames.end;
        }
    }

    #[test]
    fn scenes_grow_with_the_table_and_unseen_episodes_show_known_ones() {
        let (frames, unseen) = (1_000_000_000, 1 << 40);
        for (vectors, scenes) in [(VectorModel::Plain, 5000), (VectorModel::Curved, 50_000)] {
            let world = World::new(1, 4, vectors);
            let late = (1..1000).map(|n| world.episode_of(frames - n * 300).scene);
            let new = (1..1000).map(|n| world.unseen_episode_of(unseen + n * 300, frames).scene);
            for highest in [late.max().unwrap(), new.max().unwrap()] {
                assert!((scenes * 9 / 10..scenes).contains(&highest), "{highest}");
            }
        }
    }

    #[test]
    fn one_frame_in_a_thousand_holds_an_event_and_each_kind_is_rare() {
        let world = World::new(1, 4, VectorModel::Gaussian);
        let events = Vec::from_iter((0..1_000_000).filter_map(|number| world.event_of(number)));
        let frames: u64 = events.iter().map(|event| event.frames.end - event.frames.start).sum();
        assert!((170_000..230_000).contains(&frames), "{frames}");
        assert!((2000..3000).contains(&events.iter().map(|event| event.kind).unique().count()));
        assert!(World::new(1, 4, VectorModel::Plain).next_event(0, 1_000_000).is_none());
    }

    #[test]
    fn a_prompt_for_a_strong_event_finds_its_frames() {
        for vectors in [VectorModel::Gaussian, VectorModel::Curved] {
            let world = World::new(1, 256, vectors);
            let mut events = (0..).filter_map(|number| world.event_of(number));
            let event = events.find(|event| event.strength > 0.7).unwrap();
            let prompt = world.event_prompt_vector(event.kind, 0);
            let similarity = |frame| dot(&prompt, &world.vector(frame));
            let shows_event = |frame| world.episode_of(frame).event.is_some();
            let mut ordinary = (0..5000).map(|n| n * 211).filter(|frame| !shows_event(*frame));
            let of_event = similarity(event.frames.start);
            assert!(ordinary.all(|frame| similarity(frame) < of_event));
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
            let world = World::new(7, dimensions, VectorModel::Gaussian);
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
