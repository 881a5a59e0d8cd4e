//! The joint states of several kinds of robot in one layout, padded with zeros. A right arm's cells are wide, and so
//! are hoped for most, but do not vary at all along a left arm's state.

use std::sync::Arc;

use crate::math::{add, plus, scale};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, TableSize};

const FRAMES: usize = 40;
const TASKS: usize = 300;
/// The classes.
const LEFT: usize = 0;
const RIGHT: usize = 1;
const RESTING: usize = 2;

/// What a table holds beside its right arms.
#[derive(Clone, Copy)]
pub struct Robots {
    /// The shares of the episodes that are of left arms, and of a robot that has both arms nearly at rest.
    pub left: f32,
    pub resting: f32,
    /// That robot moves so many times as far as the others.
    pub motion: f32,
    /// The deviation of its readings' noise.
    pub noise: f32,
    /// How far the queries lean to its pose.
    pub lean: f32,
    /// The right arms' padding is so many times that pose.
    pub padding: f32,
}

/// W226.
pub const ROBOTS: Robots =
    Robots { left: 0.09, resting: 0.18, motion: 0.05, noise: 0.0, lean: 0.1, padding: 0.0 };

/// Overwrites the `rows` of an episode of some task.
fn moves(size: TableSize, rng: &mut Rng, rows: &mut [f32]) {
    let mut place = size.seed.of("task", rng.below(TASKS)).normals(size.dimensions, 1.0);
    rng.add_normals(&mut place, 0.6);
    for row in rows.chunks_mut(size.dimensions) {
        rng.add_normals(&mut place, 0.06);
        row.copy_from_slice(&place);
    }
}

pub fn arms(size: TableSize, robots: Robots) -> CorpusTable {
    let (episodes, half) = (size.rows.div_ceil(FRAMES), size.dimensions / 2);
    let class = move |episode: usize| match (episode % episodes) as f32 / episodes as f32 {
        share if share < robots.left => LEFT,
        share if share < 1.0 - robots.resting => RIGHT,
        _ => RESTING,
    };
    let pose = size.seed.of("pose", 0).normals(size.dimensions, 1.0);
    let fill = move |class, rng: &mut Rng, rows: &mut [f32]| {
        moves(size, rng, rows);
        for row in rows.chunks_mut(size.dimensions) {
            match class {
                LEFT => {
                    row[half..].fill(0.0);
                    add(&mut row[..half], robots.lean, &pose);
                }
                RIGHT => {
                    row[..half].fill(0.0);
                    add(&mut row[..half], robots.padding, &pose);
                }
                _ => {
                    scale(row, robots.motion);
                    add(row, 1.0, &pose);
                    rng.add_normals(row, robots.noise);
                }
            }
        }
    };
    let fill_query = fill.clone();
    let left_arm = move |rng: &mut Rng| {
        let mut row = vec![0.0; size.dimensions];
        fill_query(LEFT, rng, &mut row);
        row
    };
    let of_others = |values| CorpusQuery::values(values).filter(format!("class <> {LEFT}"));
    let [one, sampled, two] = [(); 3].map(|()| left_arm.clone());
    let mut table =
        CorpusTable::new(size, FRAMES, move |episode, rng, rows| fill(class(episode), rng, rows));
    table.class = Arc::new(class);
    table
        .kind("left arm", move |_, rng| of_others(one(rng)))
        .kind("left arm, 5% of rows", move |_, rng| of_others(sampled(rng)).filter("percent < 5"))
        .kind("left arms, one an episode", move |_, rng| {
            of_others(plus(two(rng), 1.0, &two(rng))).one_an_episode()
        })
}

/// Eight kinds of robot have a block of the layout each, and all share one more. Each kind moves half as far as the last.
pub fn blocks(size: TableSize) -> CorpusTable {
    const KINDS: usize = 8;
    let block = size.dimensions / (KINDS + 1);
    let class = move |episode| size.seed.of("kind", episode).rank(KINDS + 1) - 1;
    let mut table = CorpusTable::new(size, FRAMES, move |episode, rng, rows| {
        let kind = class(episode);
        let pose = size.seed.of("pose", kind).normals(size.dimensions, 1.0);
        moves(size, rng, rows);
        for row in rows.chunks_mut(size.dimensions) {
            scale(row, 0.5f32.powi(kind as i32));
            add(row, 0.5, &pose);
            let shared = if kind == 0 { 0.0 } else { 0.3 };
            for (place, joints) in row.chunks_mut(block).enumerate().filter(|it| it.0 != kind) {
                scale(joints, if place == KINDS { shared } else { 0.0 });
            }
        }
    });
    table.class = Arc::new(class);
    table.kind("like, other robots", move |table, rng| {
        let row = table.any_row(rng);
        table.like(row).filter(format!("class <> {}", class(table.episode_of(row))))
    })
}

/// Each episode swings a quarter of the joints about a nearly common pose. Some swing a hundred times as far as others.
pub fn gaits(size: TableSize) -> CorpusTable {
    let (pose, limb) = (size.seed.of("pose", 0).normals(size.dimensions, 1.0), size.dimensions / 4);
    CorpusTable::new(size, FRAMES, move |_, rng, rows| {
        let (place, swing) = (plus(rng.normals(size.dimensions, 0.1), 1.0, &pose), rng.share());
        // The last limb only ever moves a little.
        let moving = rng.below(if swing < 0.5 { 4 } else { 3 });
        for row in rows.chunks_mut(size.dimensions) {
            row.copy_from_slice(&place);
            rng.add_normals(&mut row[moving * limb..][..limb], 0.02 * 100f32.powf(swing));
        }
    })
    .kind("last limb", move |_, rng| {
        let mut values = vec![0.0; size.dimensions];
        rng.add_normals(&mut values[3 * limb..], 1.0);
        CorpusQuery::values(values)
    })
}
