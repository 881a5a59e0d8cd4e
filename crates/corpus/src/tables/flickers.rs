//! W92 to W94: frames that lie at very different distances from the table's centre, and queries near that centre.

use super::video::Walk;
use crate::math::{add, mean, plus, scale};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, TableSize};

const OBJECTS: usize = 2000;

/// Each frame has another length, in one episode of `every` so many.
pub fn exposure(size: TableSize, frames: usize, every: usize) -> CorpusTable {
    scenes(size, frames).each_row("exposure", move |episode, rng, row| {
        if episode % every == 0 {
            scale(row, (0.3 * rng.normal()).exp());
        }
    })
}

/// One large dimension, which all rows share, differs from frame to frame, in one episode of `every` so many.
pub fn flicker(size: TableSize, frames: usize, every: usize) -> CorpusTable {
    scenes(size, frames).each_row("flicker", move |episode, rng, row| {
        row[0] += 8.0 + if episode % every == 0 { 1.5 * rng.normal() } else { 0.0 };
    })
}

/// Each episode shows two small objects for a moment. One of 100 `frames` has one cell, which its short rows share
/// with its long ones.
fn scenes(size: TableSize, frames: usize) -> CorpusTable {
    let dimensions = size.dimensions;
    let mean_of = move |table: &CorpusTable, rows: &[usize]| mean(&table.vectors(rows), dimensions);
    let object = move |rng: &mut Rng| size.thing("object", rng.below(OBJECTS));
    let walk = Walk { scenes: 200, scene: 1.0, offset: 0.4, step: 0.02, noise: 0.08 };
    let table = CorpusTable::new(size, frames, move |episode, rng, rows| {
        walk.fill(size, walk.scene_of(size, episode), rng, rows);
        scale(rows, (dimensions as f32).sqrt().recip());
    })
    .changed("objects", move |_, rng, rows| {
        for _ in 0..2 {
            let (object, first) = (object(rng), rng.below(frames));
            let shown = rows.chunks_mut(dimensions).skip(first).take(7);
            shown.for_each(|row| add(row, 0.35, &object));
        }
    })
    .kind("mean of 5 rows", move |table, rng| {
        CorpusQuery::values(mean_of(table, &[(); 5].map(|()| table.any_row(rng))))
    })
    .kind("mean and prompt", move |table, rng| {
        let centre = mean_of(table, &[(); 64].map(|()| table.any_row(rng)));
        CorpusQuery::values(plus(centre, 0.6, &object(rng)))
    });
    [0.2, 0.6, 1.2].into_iter().fold(table, |table, weight| {
        table.kind(format!("table's mean and prompt of {weight}"), move |table, rng| {
            let centre = mean_of(table, &[(); 512].map(|()| table.any_row(rng)));
            CorpusQuery::values(plus(centre, weight, &object(rng)))
        })
    })
}
