//! W601: a few frames of any table lose some of what sets them apart from all others.

use std::ops::Range;

use itertools::Itertools;

use crate::math::{add, mean, scale};
use crate::query::{CorpusQuery, Distinct};
use crate::random::Rng;
use crate::table::CorpusTable;

/// Blur comes and goes over about twice so many frames.
const WIDTH: f32 = 6.0;

/// In some `share` of a table's episodes, blur takes a dozen frames some `part` of the way to the table's mean.
pub fn blurred(table: CorpusTable, share: f32, part: Range<f32>) -> CorpusTable {
    let Range { start: least, end: most } = part;
    let (seed, dimensions) = (table.size.seed, table.size.dimensions);
    let some = (0..1000).map(|it| table.any_row(&mut seed.of("centre", it))).collect_vec();
    let centre = mean(&table.vectors(&some), dimensions);
    let blur_of = move |episode: usize, frames: usize| {
        let mut rng = seed.of("blur", episode);
        (rng.share() < share).then(|| (rng.below(frames), least + (most - least) * rng.share()))
    };
    let example = move |table: &CorpusTable, rng: &mut Rng| loop {
        let episode = table.episode_of(table.any_row(rng));
        let rows = table.rows_of(episode);
        if let Some((when, _)) = blur_of(episode, rows.len()) {
            break (rows.start + when, (table.class)(episode));
        }
    };
    let table = table.changed("blurs", move |episode, _, rows| {
        let Some((when, part)) = blur_of(episode, rows.len() / dimensions) else { return };
        for (frame, row) in rows.chunks_mut(dimensions).enumerate() {
            let lost = part * (-(frame.abs_diff(when).min(30) as f32 / WIDTH).powi(2)).exp();
            scale(row, 1.0 - lost);
            add(row, lost, &centre);
        }
    });
    let has_classes = (0..100).any(|episode| (table.class)(episode) > 0);
    let table = table
        .kind("blurred, elsewhere", move |table, rng| table.like_elsewhere(example(table, rng).0))
        .kind("blurred, one an episode", move |table, rng| {
            table.like(example(table, rng).0).one_an_episode()
        });
    if !has_classes {
        return table;
    }
    table
        .kind("blurred, other stations", move |table, rng| {
            let (row, station) = example(table, rng);
            table.like(row).filter(format!("class <> {station}"))
        })
        .kind("blurred, one a station", move |table, rng| CorpusQuery {
            distinct: Some(Distinct::Class),
            ..table.like(example(table, rng).0)
        })
}
