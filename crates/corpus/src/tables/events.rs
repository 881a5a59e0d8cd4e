//! Rare things, which are planted in a few frames of unrelated episodes.

use std::f32::consts::TAU;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::{Itertools, iproduct};
use lakepin_segment::vector::Metric;
use rayon::prelude::*;

use super::video::{Walk, video};
use crate::math::{add, length, normalise, plus, scale, unit};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, FRAMES, TableSize};

/// A row becomes `kept` times itself, plus `weight` times a `thing`.
struct Edit {
    row: usize,
    kept: f32,
    weight: f32,
    thing: Arc<[f32]>,
}

/// How things of one kind appear.
pub struct Plant {
    name: String,
    appearances: usize,
    /// A thing's weight in each frame of an appearance. The appearances take these in turn.
    courses: Vec<Vec<f32>>,
    /// Whether a thing takes its weight from the frame's own.
    covers: bool,
}

impl Plant {
    pub fn new(name: impl ToString, course: Vec<f32>) -> Self {
        Self { name: name.to_string(), appearances: 12, courses: vec![course], covers: false }
    }

    fn covering(self) -> Self {
        Self { covers: true, ..self }
    }
}

pub fn any_direction(table: &CorpusTable, rng: &mut Rng) -> Vec<f32> {
    rng.direction(table.size.dimensions)
}

/// Weights that rise to a `peak` and fall again.
fn fade(frames: usize, peak: f32) -> Vec<f32> {
    let angles = (0..frames).map(|frame| TAU * frame as f32 / (frames - 1) as f32);
    angles.map(|angle| peak * (1.0 - angle.cos()) / 2.0).collect()
}

impl CorpusTable {
    /// Shows some things, and adds the kinds that seek them.
    pub fn planted(self, plant: Plant, thing: impl Fn(&Self, &mut Rng) -> Vec<f32>) -> Self {
        let mut rng = self.size.seed.of(&plant.name, usize::MAX);
        let count = (self.episodes() / 200).clamp(40, 100);
        let things = (0..count).map(|_| Arc::<[f32]>::from(thing(&self, &mut rng))).collect_vec();
        let (mut edits, mut peaks) = (Vec::new(), Vec::new());
        for (thing, turn) in iproduct!(&things, 0..plant.appearances) {
            let course = &plant.courses[turn % plant.courses.len()];
            let rows = self.rows_of(rng.below(self.episodes()));
            let start = rows.start + rng.below(rows.len() - course.len() + 1);
            peaks.extend(course.iter().position_min_by(|a, b| b.total_cmp(a)).map(|it| start + it));
            edits.extend((start..).zip(course).map(|(row, &weight)| {
                let kept = if plant.covers { 1.0 - weight } else { 1.0 };
                Edit { row, kept, weight, thing: thing.clone() }
            }));
        }
        let any_thing = move |rng: &mut Rng| rng.pick(&things).to_vec();
        self.edited(edits).seeking(&plant.name, any_thing, move |rng| *rng.pick(&peaks))
    }

    fn edited(self, edits: impl IntoIterator<Item = Edit>) -> Self {
        let (mut by_episode, dimensions) = (HashMap::<_, Vec<_>>::default(), self.size.dimensions);
        for edit in edits {
            let episode = self.episode_of(edit.row);
            let frame = edit.row - self.rows_of(episode).start;
            by_episode.entry(episode).or_default().push((frame, edit));
        }
        self.changed("edits", move |episode, _, rows| {
            for (frame, edit) in by_episode.get(&episode).into_iter().flatten() {
                let row = &mut rows[frame * dimensions..][..dimensions];
                scale(row, edit.kept);
                add(row, edit.weight, &edit.thing);
            }
        })
    }
}

/// Video with rare events: short and long, weak and strong.
pub fn events(
    size: TableSize,
    lengths: [usize; 3],
    strengths: &[f32],
    appearances: usize,
) -> CorpusTable {
    iproduct!(lengths, strengths).fold(video(size), |table, (frames, &strength)| {
        let plant = Plant::new(format!("{frames} frames of {strength}"), vec![strength; frames]);
        table.planted(Plant { appearances, ..plant }, any_direction)
    })
}

/// Things that stay for whole episodes, or for some whole episodes and a moment of others.
pub fn lasting(size: TableSize) -> CorpusTable {
    let whole = |strength| Plant::new(format!("episodes of {strength}"), vec![strength; FRAMES]);
    let mut mixed = Plant::new("200 or 4 frames of 0.7", vec![0.7; FRAMES]);
    mixed.courses.push(vec![0.7; 4]);
    let plants = [whole(0.3), whole(0.6), mixed].into_iter();
    plants.fold(video(size), |table, plant| table.planted(plant, any_direction))
}

/// One frame in twenty is ruined, and sticks out further than the events that are sought.
pub fn glitches(size: TableSize) -> CorpusTable {
    let table = video(size).planted(Plant::new("event", vec![0.6]), any_direction);
    table.each_row("glitches", |_, rng, row| {
        if rng.share() < 0.05 {
            add(row, 0.7, &rng.direction(row.len()));
            normalise(row);
        }
    })
}

/// Frames vary along few axes. An event is a small step along the others, which only it uses.
pub fn faint(size: TableSize) -> CorpusTable {
    let used = size.dimensions / 4;
    let axes = unit((0..size.dimensions).map(|axis| f32::from(axis < used)).collect());
    let mut shared = size.thing("shared", 0);
    scale(&mut shared[used..], 0.1);
    let table = Walk { noise: 0.25, ..Walk::of_video(size) }.along(size, axes);
    let table = table.each_row("cone", move |_, _, row| add(row, 0.8, &shared));
    [0.03, 0.1, 0.3].into_iter().fold(table, |table, strength| {
        table.planted(Plant::new(format!("event of {strength}"), vec![strength]), |_, rng| {
            [vec![0.0; used], rng.direction(size.dimensions - used)].concat()
        })
    })
}

/// Events that come and go smoothly, and point the way in which ordinary frames also vary.
pub fn fades(size: TableSize) -> CorpusTable {
    iproduct!([9, 61], [0.35, 0.7]).fold(video(size), |table, (frames, strength)| {
        let plant = Plant::new(format!("{frames} frames of {strength}"), fade(frames, strength));
        table.planted(plant, |it, rng| unit(plus(it.new_vector(rng), -1.0, &it.new_vector(rng))))
    })
}

/// Single frames of one sight are cut into other episodes, whole or as a double exposure.
pub fn cuts(size: TableSize) -> CorpusTable {
    [0.3, 0.4, 0.6, 0.95].into_iter().fold(video(size), |table, share| {
        let plant = Plant::new(format!("covers {share}"), vec![share]);
        table.planted(plant.covering(), CorpusTable::new_vector)
    })
}

/// As [`cuts`], but the sight stays for a few frames, or fades in and out.
pub fn dissolves(size: TableSize) -> CorpusTable {
    let plants = [0.3, 0.45].into_iter().flat_map(|share| {
        [
            Plant::new(format!("3 frames cover {share}"), vec![share; 3]),
            Plant::new(format!("a fade covers {share}"), fade(21, share)),
        ]
    });
    plants
        .fold(video(size), |table, plant| table.planted(plant.covering(), CorpusTable::new_vector))
}

/// Ten frames are nudged straight at a new row, until they are just nearer than any other.
pub fn close_calls(size: TableSize) -> CorpusTable {
    const STRIDE: usize = 50;
    let table = video(size);
    let rows = (0..table.rows()).step_by(STRIDE).collect_vec();
    let sample: Vec<f32> = rows.par_chunks(FRAMES).flat_map_iter(|it| table.vectors(it)).collect();
    let kinds = [("from near: new", 20..200), ("from farther: new", 200..size.rows / 500)];
    kinds.into_iter().fold(table, |table, (name, ranks)| {
        let (mut rng, mut edits) = (size.seed.of(name, usize::MAX), Vec::new());
        let targets = [(); 50].map(|()| Arc::<[f32]>::from(table.new_vector(&mut rng)));
        for target in &targets {
            let squares = sample.chunks(size.dimensions).map(|it| Metric::L2.distance(it, target));
            let nearest = squares.zip(&rows).sorted_by(|a, b| a.0.total_cmp(&b.0)).collect_vec();
            let picks = (0..30).map(|_| ranks.start + rng.below(ranks.len())).unique().take(10);
            edits.extend(picks.filter_map(|rank| nearest.get(rank)).map(|(_, row)| {
                let gap = length(&plus(table.vector(*row + 1), -1.0, target));
                let kept = 0.9 * nearest[0].0.sqrt() as f32 / gap;
                Edit { row: *row + 1, kept, weight: 1.0 - kept, thing: target.clone() }
            }));
        }
        table
            .edited(edits)
            .kind(name, move |_, rng| CorpusQuery::values(rng.pick(&targets).to_vec()))
    })
}

/// Prompts lie in a cone of their own, towards which a few rows lean.
pub fn hubs(size: TableSize) -> CorpusTable {
    let language = move || size.thing("language", 0);
    let (mut rng, thing) = (size.seed.of("hubs", 0), Arc::<[f32]>::from(language()));
    let weights = [vec![0.3; 15], vec![0.15; size.rows / 2000]].concat().into_iter();
    let edit = |weight| Edit { row: rng.below(size.rows), kept: 1.0, weight, thing: thing.clone() };
    video(size)
        .edited(weights.map(edit))
        .kind("prompt", move |it, rng| {
            CorpusQuery::values(plus(language(), 0.6, &any_direction(it, rng)))
        })
        .kind("scene: prompt", move |it, rng| {
            CorpusQuery::values(plus(language(), 0.3, &it.new_vector(rng)))
        })
}

/// Cameras that stand still, so frames are copies or nearly so, apart from a rare blink.
pub fn still(size: TableSize) -> CorpusTable {
    let table = CorpusTable::new(size, FRAMES, move |_, rng, rows| {
        let scene = plus(size.thing("shared", 0), 0.5, &size.thing("scene", rng.below(200)));
        stand_at(&scene, *rng.pick(&[0.0, 1e-4, 1e-2]), rng, rows);
    });
    table.planted(Plant::new("blink", vec![0.3]), any_direction)
}

/// Episodes that stand at unrelated points, with noise in which faint events hide.
pub fn noisy_stills(size: TableSize) -> CorpusTable {
    let table = CorpusTable::new(size, 150, move |_, rng, rows| {
        stand_at(&rng.direction(size.dimensions), 0.3, rng, rows);
    });
    [0.15, 0.3, 0.6, 1.2].into_iter().fold(table, |table, strength| {
        table.planted(Plant::new(format!("event of {strength}"), vec![strength]), any_direction)
    })
}

/// The same with so much noise that their radii rule out few cells.
pub fn wide_stills(size: TableSize, strengths: &[f32]) -> CorpusTable {
    let table = CorpusTable::new(size, 150, move |_, rng, rows| {
        let point = plus(rng.direction(size.dimensions), 1.5, &size.thing("mean", 0));
        stand_at(&point, 0.7, rng, rows);
    });
    strengths.iter().fold(table, |table, &strength| {
        table.planted(Plant::new(format!("event of {strength}"), vec![strength]), any_direction)
    })
}

pub fn stand_at(point: &[f32], noise: f32, rng: &mut Rng, rows: &mut [f32]) {
    for row in rows.chunks_mut(point.len()) {
        row.copy_from_slice(point);
        rng.add_normals(row, noise / (point.len() as f32).sqrt());
    }
}
