//! The data sets: generated ones, and embeddings from a NumPy file.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_sandbox::world::{EPISODE_FRAMES, Vectors, World};
use lakepin_segment::vector::Metric;
use rayon::prelude::*;

const TRAJECTORY_TERMS: usize = 24;
/// How far an event moves a row, as shares of the row's length.
pub const EVENT_STRENGTHS: [f32; 4] = [0.15, 0.3, 0.6, 1.2];
const EVENTS_A_KIND: usize = 12;

/// One kind of event, which was added to a few rows of unrelated episodes.
pub struct Event {
    pub direction: Vec<f32>,
    /// One of the rows.
    pub row: usize,
}

/// Rows in order of arrival, and queries from the same source that are not among them.
pub struct Data {
    pub dimensions: usize,
    pub values: Vec<f32>,
    /// Each row's episode. Rows of one episode share their labels.
    pub episodes: Vec<u32>,
    pub held_out: Vec<Vec<f32>>,
    /// For each strength, as many kinds as there are queries.
    pub events: Vec<Vec<Event>>,
}

pub fn bell(rng: &mut Rng) -> f32 {
    (-2.0 * (1.0 - rng.f32()).ln()).sqrt() * (std::f32::consts::TAU * rng.f32()).cos()
}

impl Data {
    pub fn rows(&self) -> usize {
        self.episodes.len()
    }

    pub fn row(&self, row: usize) -> &[f32] {
        &self.values[row * self.dimensions..][..self.dimensions]
    }

    /// Holds out one row from each of the last `queries` groups, and drops the rest of those.
    fn from_groups(dimensions: usize, mut groups: Vec<Vec<f32>>, queries: usize) -> Self {
        let middle = |group: Vec<f32>| {
            group[group.len() / dimensions / 2 * dimensions..][..dimensions].to_vec()
        };
        let held_out = groups.split_off(groups.len() - queries).into_iter().map(middle).collect();
        let sizes = groups.iter().map(|group| group.len() / dimensions);
        let episodes = (0..)
            .zip(sizes)
            .flat_map(|(episode, rows)| std::iter::repeat_n(episode, rows))
            .collect();
        let mut values = Vec::with_capacity(groups.iter().map(Vec::len).sum());
        groups.into_iter().for_each(|group| values.extend(group));
        Self { dimensions, values, episodes, held_out, events: Vec::new() }
    }

    /// The frames of the sandbox's table. The held-out ones come next, or so many `times` later.
    pub fn sandbox(
        vectors: Vectors,
        rows: usize,
        dimensions: usize,
        queries: usize,
        times: u64,
    ) -> Self {
        let world = World::new(1, dimensions, vectors);
        let episode = |number: u64| {
            let episode = world.episode_of(number * EPISODE_FRAMES + EPISODE_FRAMES / 2);
            episode.frames.clone().flat_map(|frame| world.vector_in(&episode, frame)).collect()
        };
        let end = rows as u64 / EPISODE_FRAMES;
        let episodes = (0..end).chain((times * end..).take(queries)).collect_vec();
        Self::from_groups(dimensions, episodes.into_par_iter().map(episode).collect(), queries)
    }

    /// Episodes of 150 rows that stand still at a random point, with this much `noise`.
    pub fn stills(rows: usize, dimensions: usize, noise: f32, queries: usize) -> Self {
        let episode = |index: usize| {
            let mut rng = Rng::with_seed(index as u64);
            let point: Vec<f32> = (0..dimensions).map(|_| bell(&mut rng)).collect();
            (0..150).flat_map(|_| &point).map(|value| value + noise * bell(&mut rng)).collect()
        };
        let episodes = (0..rows / 150 + queries).into_par_iter().map(episode);
        Self::from_groups(dimensions, episodes.collect(), queries)
    }

    /// Adds events that last so many `frames`.
    pub fn add_events(&mut self, frames: usize) {
        let (mut rng, dimensions) = (Rng::with_seed(4), self.dimensions);
        let length = |vector: &[f32]| (-Metric::Dot.distance(vector, vector)).sqrt() as f32;
        for strength in EVENT_STRENGTHS {
            let mut kinds = Vec::new();
            for _ in 0..self.held_out.len() {
                let direction: Vec<f32> = (0..dimensions).map(|_| bell(&mut rng)).collect();
                let starts = [(); EVENTS_A_KIND].map(|()| rng.usize(..self.rows() - frames));
                for row in starts.into_iter().flat_map(|start| start..start + frames) {
                    let row = &mut self.values[row * dimensions..][..dimensions];
                    let weight = strength * length(row) / length(&direction);
                    row.iter_mut()
                        .zip(&direction)
                        .for_each(|(value, step)| *value += weight * step);
                }
                kinds.push(Event { direction, row: starts[0] });
            }
            self.events.push(kinds);
        }
    }

    /// Episodes of about 200 frames that wander about a point near their scene, with three episodes
    /// a scene. Value `i` has a variance in proportion to `(i + 1)^-decay`. Median distances are
    /// about 0.12 to the next frame, 0.35 to 30 frames on, 0.57 within a scene and 0.75 at random.
    pub fn episodes(rows: usize, dimensions: usize, decay: f32, queries: usize, seed: u64) -> Self {
        let sizes: Vec<f32> =
            (1..=dimensions).map(|rank| (rank as f32).powf(-decay / 2.0)).collect();
        let total = sizes.iter().map(|size| size * size).sum::<f32>().sqrt();
        let draw = |rng: &mut Rng, length: f32| -> Vec<f32> {
            sizes.iter().map(|size| bell(rng) * size / total * length).collect()
        };
        let (count, offset) = (rows.div_ceil(200), 0.85 / (dimensions as f32).sqrt());
        let episode = |index: usize| {
            let mut rng = Rng::with_seed(seed << 32 | index as u64);
            let scene = seed << 32 | rng.u64(..count.div_ceil(3) as u64);
            let scene = draw(&mut Rng::with_seed(!scene), 0.335);
            let (place, frames) = (draw(&mut rng, 0.27), rng.usize(80..=320));
            let terms: Vec<_> = (1..=TRAJECTORY_TERMS)
                .map(|term| draw(&mut rng, 0.25 / (term as f32).powf(0.8)))
                .collect();
            let mut values = Vec::with_capacity(frames * dimensions);
            for frame in 0..frames {
                let mut row: Vec<f32> = (0..dimensions)
                    .map(|i| {
                        offset + scene[i] + place[i] + (rng.f32() - 0.5) * 0.27 * sizes[i] / total
                    })
                    .collect();
                for (term, direction) in (1..).zip(&terms) {
                    let weight =
                        (std::f32::consts::PI * (term * frame) as f32 / frames as f32).cos();
                    row.iter_mut().zip(direction).for_each(|(value, step)| *value += weight * step);
                }
                values.extend(row);
            }
            values
        };
        Self::from_groups(
            dimensions,
            (0..count + queries).into_par_iter().map(episode).collect(),
            queries,
        )
    }

    /// Episodes of so many `frames` in a few `scenes`. Each has an offset from its scene, and walks at random.
    pub fn fleet(
        rows: usize,
        dimensions: usize,
        [frames, scenes]: [usize; 2],
        queries: usize,
        seed: u64,
    ) -> Self {
        let episode = |index: usize| {
            let mut rng = Rng::with_seed(seed << 32 | index as u64);
            let mut scene = Rng::with_seed(!(seed << 32 | rng.u64(..scenes as u64)));
            let start = (0..dimensions).map(|_| bell(&mut scene) + 0.45 * bell(&mut rng)).collect();
            let step =
                |last: &Vec<f32>| Some(last.iter().map(|it| it + 0.04 * bell(&mut rng)).collect());
            std::iter::successors(Some(start), step).take(frames).flatten().collect()
        };
        let episodes = (0..rows / frames + queries).into_par_iter().map(episode);
        Self::from_groups(dimensions, episodes.collect(), queries)
    }

    /// Rows with no structure at all.
    pub fn gaussian(rows: usize, dimensions: usize, queries: usize) -> Self {
        let group = |index: usize| {
            let mut rng = Rng::with_seed(index as u64);
            (0..100 * dimensions).map(|_| bell(&mut rng)).collect()
        };
        Self::from_groups(
            dimensions,
            (0..rows / 100 + queries).into_par_iter().map(group).collect(),
            queries,
        )
    }

    /// Tight clusters whose rows arrive in no order.
    pub fn mixture(rows: usize, cluster_rows: usize, dimensions: usize, queries: usize) -> Self {
        let mut data = Self::gaussian(rows, dimensions, queries);
        let mut rng = Rng::with_seed(3);
        let all = data.values.chunks_mut(dimensions);
        for row in all.chain(data.held_out.iter_mut().map(Vec::as_mut_slice)) {
            let mut cluster = Rng::with_seed(!rng.u64(..(rows / cluster_rows) as u64));
            row.iter_mut().for_each(|value| *value = 0.4 * *value + bell(&mut cluster));
        }
        data
    }

    /// A two-dimensional array of little-endian `float32`. Runs of 25 rows count as episodes.
    pub fn npy(path: &str, queries: usize) -> Self {
        let bytes = std::fs::read(path).expect("the file can be read");
        let start = 10 + usize::from(u16::from_le_bytes([bytes[8], bytes[9]]));
        let header = String::from_utf8_lossy(&bytes[10..start]);
        let last_of_shape = header.split(')').next().and_then(|shape| shape.rsplit(' ').next());
        let dimensions: usize = last_of_shape.and_then(|n| n.parse().ok()).expect("it has a shape");
        let values: Vec<f32> = bytemuck::pod_collect_to_vec(&bytes[start..]);
        let mut groups: Vec<Vec<f32>> =
            values.chunks(25 * dimensions).map(<[f32]>::to_vec).collect();
        let mut rng = Rng::with_seed(0);
        for held_out in (groups.len() - queries..groups.len()).rev() {
            groups.swap(held_out, rng.usize(..=held_out));
        }
        Self::from_groups(dimensions, groups, queries)
    }

    pub fn shift(&mut self, mean: f32) {
        let values = self.values.iter_mut().chain(self.held_out.iter_mut().flatten());
        values.for_each(|value| *value += mean);
    }

    /// The mean of some `rows`.
    pub fn mean(&self, rows: &[usize]) -> Vec<f32> {
        let sum = |axis: usize| rows.iter().map(|row| self.row(*row)[axis]).sum::<f32>();
        (0..self.dimensions).map(|axis| sum(axis) / rows.len() as f32).collect()
    }

    pub fn shuffle(&mut self) {
        let mut order = Vec::from_iter(0..self.rows());
        Rng::with_seed(1).shuffle(&mut order);
        self.reorder(&order);
    }

    /// Has so many `streams` send their rows in turn.
    pub fn interleave(&mut self, streams: usize) {
        let each = self.rows().div_ceil(streams);
        self.reorder(&(0..self.rows()).sorted_by_key(|row| row % each).collect_vec());
    }

    /// Moves so many rows to the end, as updates of them do, in `clips` of so many rows of an episode.
    pub fn relabel(&mut self, rows: usize, clip_rows: usize, seed: u64) {
        let by_episode = (0..self.rows()).sorted_by_key(|row| self.episodes[*row]).collect_vec();
        let mut clips = by_episode.chunks(clip_rows).collect_vec();
        Rng::with_seed(seed).shuffle(&mut clips);
        let mut order = clips.concat();
        order[..self.rows() - rows].sort_unstable();
        self.reorder(&order);
    }

    /// Puts the row `order[place]` at each place.
    fn reorder(&mut self, order: &[usize]) {
        self.values = order.iter().flat_map(|row| self.row(*row)).copied().collect();
        self.episodes = order.iter().map(|row| self.episodes[*row]).collect();
        for event in self.events.iter_mut().flatten() {
            event.row = order.iter().position(|&row| row == event.row).expect("it is there");
        }
    }

    pub fn normalise(&mut self) {
        let rows = self.values.chunks_mut(self.dimensions);
        for row in rows.chain(self.held_out.iter_mut().map(Vec::as_mut_slice)) {
            let length = (-Metric::Dot.distance(row, row)).sqrt() as f32;
            row.iter_mut().for_each(|value| *value /= length);
        }
    }

    /// Gives the rows lengths that differ by a factor of two or so.
    pub fn vary_lengths(&mut self) {
        let mut rng = Rng::with_seed(2);
        for (row, &episode) in self.values.chunks_mut(self.dimensions).zip(&self.episodes) {
            let length =
                (0.25 * bell(&mut Rng::with_seed(episode.into())) + 0.1 * bell(&mut rng)).exp();
            row.iter_mut().for_each(|value| *value *= length);
        }
    }
}
