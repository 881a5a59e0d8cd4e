//! Many short episodes in a few scenes, whose cells mix unrelated rows.

use std::sync::Arc;

use super::video::Walk;
use crate::table::{CorpusTable, Late, TableSize};

const WALK: Walk = Walk { scenes: 4, scene: 1.0, offset: 0.45, step: 0.04, noise: 0.0 };

/// Episodes of so many `frames`. Their class is their scene.
fn episodes(size: TableSize, frames: usize, walk: Walk) -> CorpusTable {
    let mut table = CorpusTable::new(size, frames, move |episode, rng, rows| {
        walk.fill(size, walk.scene_of(size, episode), rng, rows);
    });
    table.class = Arc::new(move |episode| walk.scene_of(size, episode));
    table
}

/// W1, with small commits.
pub fn clips(size: TableSize) -> CorpusTable {
    episodes(size, 20, WALK)
}

/// W2, as many streams.
pub fn fleet(size: TableSize) -> CorpusTable {
    episodes(size, 100, Walk { scenes: 2, ..WALK })
}

/// W37 with small commits, and W50 and W60 under dot. Real embeddings have a common mean too.
pub fn common_mean(size: TableSize) -> CorpusTable {
    episodes(size, 20, Walk { offset: 0.25, ..WALK })
        .changed("mean", |_, _, rows| rows.iter_mut().for_each(|value| *value += 3.0))
}

/// W41, when shuffled. The scenes lie so far apart that no hit seems weak.
pub fn tight_clips(size: TableSize) -> CorpusTable {
    episodes(size, 20, Walk { scenes: 2, offset: 0.25, step: 0.02, ..WALK })
}

/// W61: a filter leaves out the example's whole scene.
pub fn sites(size: TableSize) -> CorpusTable {
    // The directory cannot judge a test for nulls.
    let filters = [("judged", ""), ("unjudged", " OR class IS NULL")];
    filters.into_iter().fold(episodes(size, 100, Walk { scenes: 5, ..WALK }), |table, filter| {
        table.kind(format!("other sites, {}: like", filter.0), move |table, rng| {
            let row = table.any_row(rng);
            let own = (table.class)(table.episode_of(row));
            table.like(row).filter(format!("(class <> {own}{})", filter.1))
        })
    })
}

/// The last `share` of the rows are of one new scene, in clips of so many `frames`.
fn with_a_late_scene(
    table: CorpusTable,
    share: f32,
    frames: usize,
    walk: Walk,
    is_in_turn: bool,
) -> CorpusTable {
    let (size, first) = (table.size, ((1.0 - share) * table.episodes() as f32) as usize);
    let mut table = table.changed("late", move |episode, rng, rows| {
        for clip in rows.chunks_mut(frames * size.dimensions).filter(|_| episode >= first) {
            walk.fill(size, usize::MAX, rng, clip);
        }
    });
    table.late = Some(Late { first_row: table.rows_of(first).start, is_in_turn });
    table
}

/// W43: its cells are mixed, and yet narrow beside the distances between the scenes.
pub fn busy_scene(size: TableSize) -> CorpusTable {
    let walk = Walk { scenes: 200, offset: 0.15, step: 0.0135, ..WALK };
    with_a_late_scene(episodes(size, 100, walk), 0.3, 100, walk, true)
}

/// W54: its centroids are coded against far groups, with errors that outweigh their differences.
pub fn tight_scene(size: TableSize) -> CorpusTable {
    let old = episodes(size, 120, Walk { scenes: 200, ..WALK });
    with_a_late_scene(old, 0.45, 40, Walk { offset: 0.1, step: 0.009, ..WALK }, false)
}
