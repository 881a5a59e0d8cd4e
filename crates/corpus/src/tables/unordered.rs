//! Rows without near-duplicates beside them, which form no stretches.

use super::events::{Plant, any_direction, stand_at};
use crate::math::{add, multiply, plus, spectrum};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, FRAMES, TableSize};

fn rows(size: TableSize, fill: impl Fn(&mut Rng, &mut [f32]) + Sync + 'static) -> CorpusTable {
    CorpusTable::new(size, FRAMES, move |_, rng, rows| {
        rows.chunks_mut(size.dimensions).for_each(|row| fill(rng, row));
    })
}

/// No structure at all.
pub fn noise(size: TableSize) -> CorpusTable {
    rows(size, |rng, row| row.copy_from_slice(&rng.direction(row.len())))
}

/// Tight clusters of 40 rows.
pub fn mixture(size: TableSize) -> CorpusTable {
    rows(size, move |rng, row| {
        stand_at(&size.thing("cluster", rng.below(size.rows / 40)), 0.4, rng, row);
    })
}

/// W19: texts on topics of Zipf sizes.
pub fn documents(size: TableSize) -> CorpusTable {
    const TOPICS: usize = 100_000;
    let shared = size.thing("shared", 0);
    let table = rows(size, move |rng, row| {
        add(row, 0.5, &shared);
        add(row, 0.4, &rng.direction(size.dimensions));
        for weight in [0.7, 0.4] {
            add(row, weight, &size.thing("topic", rng.rank(TOPICS)));
        }
    });
    table
        .planted(Plant::new("rare phrase", vec![0.7]), any_direction)
        .kind("rare topic: prompt", move |_, rng| {
            CorpusQuery::values(size.thing("topic", TOPICS - 1 - rng.below(1000)))
        })
}

/// One frame of each episode.
pub fn snapshots(size: TableSize) -> CorpusTable {
    let axes = spectrum(size.dimensions, 4.0, -0.5);
    let near_a_scene = move |rng: &mut Rng, deviation| {
        let mut values =
            size.seed.of("scene", rng.below(size.rows / 100)).normals(axes.len(), 0.36);
        rng.add_normals(&mut values, deviation);
        multiply(&mut values, &axes);
        values
    };
    let (frame, shared) = (near_a_scene.clone(), size.thing("shared", 0));
    let language = plus(size.thing("language", 0), 0.25, &shared);
    rows(size, move |rng, row| row.copy_from_slice(&plus(frame(rng, 0.4), 0.84, &shared))).kind(
        "scene: prompt",
        move |table, rng| {
            let about = plus(near_a_scene(rng, 0.0), 0.84, &language);
            CorpusQuery::values(plus(about, 0.5, &any_direction(table, rng)))
        },
    )
}
