//! The cells of a generated table, made without most of its rows.
//!
//! They are cut as the product's builder cuts the sandbox's episodes: about two to an episode, of
//! which one in twenty has 16 rows or fewer. A centroid is the mean of some of its cell's frames.

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use foldhash::HashMap;
use iceberg::spec::Schema;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_sandbox::world::{self, Episode, World};
use lakepin_segment::RowSet;
use lakepin_segment::filter::Key;
use lakepin_segment::vector::VectorPart;
use lakepin_segment::vector::kernels::dot;
use serde::{Deserialize, Serialize};

/// The builder splits a longer stream.
const MOST_CELL_ROWS: u64 = 160;
/// It sets apart the last few frames of this share of the episodes.
const STRAY_END_SHARE: f32 = 0.07;
/// A centroid is the mean of so many frames, at most.
const SAMPLED_ROWS: usize = 8;
/// The residuals that are kept of each segment.
const RESIDUALS: usize = 16;

/// What the cells of a set have in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    Word(String),
    Label(i32, Key),
}

/// The rows of a cell: those of some frames that show their episode's event, or those that do not.
#[derive(Serialize, Deserialize)]
pub struct Stretch {
    pub frames: Range<u64>,
    is_event: bool,
}

impl Stretch {
    pub fn rows(&self, episode: &Episode) -> impl Iterator<Item = u64> {
        let event = episode.event.as_ref().map_or(0..0, |event| event.frames.clone());
        self.frames.clone().filter(move |frame| event.contains(frame) == self.is_event)
    }
}

/// A segment without its rows.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub id: ObjectId,
    pub part: VectorPart,
    pub stretches: Vec<Stretch>,
    /// The directions of some rows' residuals, rotated.
    pub residuals: Vec<Vec<f32>>,
    /// Each set's encoded cells, and its rows.
    sets: BTreeMap<Mark, (Vec<u8>, u64)>,
}

pub fn field(schema: &Schema, name: &str) -> i32 {
    schema.field_id_by_name(name).expect("a column of the generated table")
}

fn labels(episode: &Episode) -> impl Iterator<Item = (&'static str, Key)> {
    let text = |name, text: &str| (name, Key::Bytes(text.as_bytes().into()));
    let always = [
        text("model", episode.model),
        text("site", &world::site_name(episode.site)),
        ("robot_id", Key::Number(episode.robot.into())),
    ];
    always.into_iter().chain(episode.outcome.map(|it| text("outcome", it)))
}

fn stretches(episode: &Episode, mut frames: Range<u64>) -> Vec<Stretch> {
    let (mut rng, all) = (Rng::with_seed(episode.number), frames.clone());
    let mut ends = vec![frames.start, frames.end];
    if rng.f32() < STRAY_END_SHARE && frames.end - frames.start > 32 {
        frames.end -= rng.u64(2..=16);
        ends.insert(1, frames.end);
    }
    while let Some(at) = ends.windows(2).position(|it| it[1] - it[0] > MOST_CELL_ROWS) {
        ends.insert(at + 1, ends[at] + (ends[at + 1] - ends[at]) * rng.u64(30..70) / 100);
    }
    let ordinary = ends.windows(2).map(|it| Stretch { frames: it[0]..it[1], is_event: false });
    let all = ordinary.chain([Stretch { frames: all, is_event: true }]);
    all.filter(|stretch| stretch.rows(episode).next().is_some()).collect()
}

/// The mean of some of the `rows`, how far they lie from it, and one's residual.
fn centroid(world: &World, episode: &Episode, rows: &[u64]) -> (Vec<f32>, f32, Vec<f32>) {
    let count = rows.len().min(SAMPLED_ROWS);
    let sampled = (0..count).map(|at| rows[(2 * at + 1) * rows.len() / (2 * count)]);
    let mut vectors = sampled.map(|frame| world.vector_in(episode, frame)).collect_vec();
    let mut mean = vec![0.0; world.dimensions()];
    for vector in &vectors {
        mean.iter_mut().zip(vector).for_each(|(mean, value)| *mean += value / count as f32);
    }
    let mut residual = vectors.swap_remove(count / 3);
    residual.iter_mut().zip(&mean).for_each(|(value, mean)| *value -= mean);
    // Rows have length 1.
    let radius = (1.0 - dot(&mean, &mean)).max(0.0).sqrt() as f32;
    (mean, radius, residual)
}

/// The cells that hold something, and its rows.
#[derive(Clone, Default)]
struct Holders(Vec<u32>, u64);

impl Holders {
    fn add(&mut self, cell: u32, rows: usize) {
        self.0.extend(Some(cell).filter(|cell| rows > 0 && self.0.last() != Some(cell)));
        self.1 += rows as u64;
    }
}

impl Outline {
    /// The segment of some `frames`. Of all terms, only `words` get sets.
    pub fn new(world: &World, frames: Range<u64>, words: &[&'static str]) -> Self {
        let mut worded: HashMap<&str, _> =
            words.iter().map(|it| (*it, Holders::default())).collect();
        let mut labelled: HashMap<_, Holders> = HashMap::default();
        let (mut cells, mut all, mut residuals, mut next) = (vec![], vec![], vec![], frames.start);
        while next < frames.end {
            let episode = world.episode_of(next);
            for stretch in stretches(&episode, next..episode.frames.end.min(frames.end)) {
                let (cell, rows) = (cells.len() as u32, stretch.rows(&episode).collect_vec());
                let shared = episode.shared_words().unique().map(|word| (word, rows.len()));
                let own = rows.iter().flat_map(|row| episode.frame_words(*row, 0));
                shared.chain(own.map(|word| (word, 1))).for_each(|(word, rows)| {
                    worded.get_mut(word).into_iter().for_each(|it| it.add(cell, rows));
                });
                labels(&episode)
                    .for_each(|it| labelled.entry(it).or_default().add(cell, rows.len()));
                let reviewed = rows.iter().filter(|row| episode.is_reviewed(**row, 0)).count();
                labelled.entry(("reviewed", Key::Number(1))).or_default().add(cell, reviewed);
                let (mean, radius, residual) = centroid(world, &episode, &rows);
                if residuals.len() < RESIDUALS && rows.len() > SAMPLED_ROWS && cell % 16 == 0 {
                    residuals.push(crate::request(residual).rotated());
                }
                cells.push((mean, radius, rows.len()));
                all.push(stretch);
            }
            next = episode.frames.end;
        }
        let schema = world::schema();
        let worded = worded.into_iter().map(|(word, it)| (Mark::Word(word.into()), it));
        let label = |((name, key), it)| (Mark::Label(field(&schema, name), key), it);
        let encoded = |(mark, it): (_, Holders)| (mark, (RowSet::from_sorted(it.0).encode(), it.1));
        let sets = worded.chain(labelled.into_iter().map(label)).map(encoded).collect();
        let part = VectorPart::without_rows(&cells);
        Self { id: ObjectId::random(), part, stretches: all, residuals, sets }
    }

    /// Each mark with its rows.
    pub fn marks(&self) -> impl Iterator<Item = (&Mark, u64)> {
        self.sets.iter().map(|(mark, (_, rows))| (mark, *rows))
    }

    pub fn cells_with(&self, mark: &Mark) -> RowSet {
        let decoded =
            |set: &(Vec<u8>, _)| RowSet::decode(&set.0, self.part.cells() as u32).unwrap();
        self.sets.get(mark).map(decoded).unwrap_or_default()
    }
}
