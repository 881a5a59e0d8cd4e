//! A table's rows, and its kinds of query.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use lakepin_sandbox::world::{VectorModel, World};
use rayon::prelude::*;

use crate::query::CorpusQuery;
use crate::random::{Rng, Seed};

/// The frames of an episode, in most tables.
pub const FRAMES: usize = 200;

type Frames = Box<dyn Fn(usize) -> Vec<f32> + Sync>;
type SomeFrames = Box<dyn Fn(usize, &mut dyn Iterator<Item = usize>, &mut Vec<f32>) + Sync>;
type MakeQuery = Box<dyn Fn(&CorpusTable, &mut Rng) -> CorpusQuery + Sync>;

/// What a table is made from.
#[derive(Clone, Copy)]
pub struct TableSize {
    pub rows: usize,
    pub dimensions: usize,
    pub seed: Seed,
}

impl TableSize {
    pub fn episodes(self) -> usize {
        self.rows.div_ceil(FRAMES)
    }

    /// A direction that follows from its name.
    pub fn thing(self, name: &str, number: usize) -> Vec<f32> {
        self.seed.of(name, number).direction(self.dimensions)
    }
}

/// Rows are numbered episode after episode. Episodes past the last serve as new rows.
pub struct CorpusTable {
    pub size: TableSize,
    /// It gives the labels and the words.
    pub world: World,
    /// Each episode's first row, and then the number of rows.
    starts: Vec<usize>,
    frames: Frames,
    /// Appends some rows of an episode, by their places in it, if the table can make those without the others.
    pub some_frames: Option<SomeFrames>,
    /// The episodes, if they are kept.
    kept: Vec<Vec<f32>>,
    /// Each episode's value of the column `class`.
    pub class: Arc<dyn Fn(usize) -> usize + Send + Sync>,
    pub late: Option<Late>,
    pub kinds: Vec<(String, MakeQuery)>,
}

/// The rows that come after the directory was trained.
#[derive(Clone, Copy)]
pub struct Late {
    pub first_row: usize,
    /// Whether all their episodes send their frames in turn.
    pub is_in_turn: bool,
}

impl CorpusTable {
    /// A table whose episodes have `length` frames each. `fill` gets a generator and zeros for each.
    pub fn new(
        size: TableSize,
        length: usize,
        fill: impl Fn(usize, &mut Rng, &mut [f32]) + Sync + 'static,
    ) -> Self {
        Self::uneven(size, |_| length, move |_| vec![0.0; length * size.dimensions])
            .changed("episode", fill)
    }

    pub fn uneven(
        size: TableSize,
        length_of: impl Fn(usize) -> usize,
        frames: impl Fn(usize) -> Vec<f32> + Sync + 'static,
    ) -> Self {
        let (mut starts, mut rows) = (vec![0], 0);
        while rows < size.rows {
            rows += length_of(starts.len() - 1);
            starts.push(rows);
        }
        Self {
            size,
            world: World::new(size.seed.0, 1, VectorModel::Gaussian),
            starts,
            frames: Box::new(frames),
            some_frames: None,
            kept: Vec::new(),
            class: Arc::new(|_| 0),
            late: None,
            kinds: Vec::new(),
        }
    }

    /// Applies a `change` to each episode's rows, with a generator that follows from `name`.
    pub fn changed(
        self,
        name: &'static str,
        change: impl Fn(usize, &mut Rng, &mut [f32]) + Sync + 'static,
    ) -> Self {
        let (before, seed) = (self.frames, self.size.seed);
        let frames = Box::new(move |episode| {
            let mut rows = before(episode);
            change(episode, &mut seed.of(name, episode), &mut rows);
            rows
        });
        Self { frames, some_frames: None, ..self }
    }

    /// The same for each row.
    pub fn each_row(
        self,
        name: &'static str,
        change: impl Fn(usize, &mut Rng, &mut [f32]) + Sync + 'static,
    ) -> Self {
        let dimensions = self.size.dimensions;
        self.changed(name, move |episode, rng, rows| {
            rows.chunks_mut(dimensions).for_each(|row| change(episode, rng, row));
        })
    }

    /// Adds a kind of query. Its queries are made once the rows are final.
    pub fn kind(
        mut self,
        name: impl ToString,
        make: impl Fn(&Self, &mut Rng) -> CorpusQuery + Sync + 'static,
    ) -> Self {
        self.kinds.push((name.to_string(), Box::new(make)));
        self
    }

    /// Keeps all rows in memory, for a reader that jumps between the episodes, unless it can make single ones.
    pub fn keep_rows(&mut self) {
        if self.some_frames.is_none() {
            self.kept = (0..self.episodes()).into_par_iter().map(&self.frames).collect();
        }
    }

    pub fn episodes(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn rows(&self) -> usize {
        self.starts[self.episodes()]
    }

    pub fn rows_of(&self, episode: usize) -> Range<usize> {
        self.starts[episode]..self.starts[episode + 1]
    }

    pub fn episode_of(&self, row: usize) -> usize {
        self.starts.partition_point(|start| *start <= row) - 1
    }

    pub fn frames(&self, episode: usize) -> Cow<'_, [f32]> {
        self.kept.get(episode).map_or_else(|| (self.frames)(episode).into(), Cow::from)
    }

    /// Cuts `rows` into runs of one episode, and gives each with that episode.
    pub fn runs<'a>(&self, mut rows: &'a [usize]) -> impl Iterator<Item = (usize, &'a [usize])> {
        std::iter::from_fn(move || {
            let episode = self.episode_of(*rows.first()?);
            let own = self.rows_of(episode);
            let length = rows.iter().take_while(|row| own.contains(row)).count();
            Some((episode, rows.split_off(..length)?))
        })
    }

    pub fn vectors(&self, rows: &[usize]) -> Vec<f32> {
        let dimensions = self.size.dimensions;
        let mut values = Vec::with_capacity(rows.len() * dimensions);
        for (episode, rows) in self.runs(rows) {
            let first = self.starts[episode];
            if let Some(append) = &self.some_frames {
                append(episode, &mut rows.iter().map(|row| row - first), &mut values);
                continue;
            }
            let frames = self.frames(episode);
            for row in rows {
                values.extend_from_slice(&frames[(row - first) * dimensions..][..dimensions]);
            }
        }
        values
    }

    pub fn vector(&self, row: usize) -> Vec<f32> {
        self.vectors(&[row])
    }

    pub fn any_row(&self, rng: &mut Rng) -> usize {
        rng.below(self.rows())
    }

    /// A frame of an episode that the table lacks.
    pub fn new_vector(&self, rng: &mut Rng) -> Vec<f32> {
        let frames = self.frames(self.episodes() + rng.below(1 << 30));
        rng.pick(&Vec::from_iter(frames.chunks(self.size.dimensions))).to_vec()
    }

    pub fn like(&self, row: usize) -> CorpusQuery {
        CorpusQuery { like: vec![row], ..CorpusQuery::values(self.vector(row)) }
    }

    /// Like a row, in other episodes.
    pub fn like_elsewhere(&self, row: usize) -> CorpusQuery {
        self.like(row).filter(format!("episode_id <> {}", self.episode_of(row)))
    }
}
