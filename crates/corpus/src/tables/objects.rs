//! Frames that share an object with frames of other scenes, which are weak hits by their centroids.

use lakepin_sandbox::world::VectorModel;

use super::reference;
use super::video::Walk;
use crate::math::{add, plus, spectrum};
use crate::table::{CorpusTable, FRAMES, TableSize};

/// Scenes in the views of some `cameras`, which lie so far `apart`.
fn views(size: TableSize, scenes: usize, cameras: usize, apart: f32) -> CorpusTable {
    let walk = Walk { scenes, scene: 1.0, offset: 0.6, step: 0.05, noise: 0.0 };
    let table = walk.along(size, spectrum(size.dimensions, 4.0, -0.25));
    table.changed("camera of", move |_, rng, rows| {
        let camera = size.thing("camera", rng.below(cameras));
        rows.chunks_mut(size.dimensions).for_each(|row| add(row, apart, &camera));
    })
}

/// Each `run` of frames shows one of so many `objects`.
fn showing(table: CorpusTable, objects: usize, strength: f32, run: usize) -> CorpusTable {
    let size = table.size;
    table.changed("objects of", move |_, rng, rows| {
        for run in rows.chunks_mut(run * size.dimensions) {
            let object = size.thing("object", rng.below(objects));
            run.chunks_mut(size.dimensions).for_each(|row| add(row, strength, &object));
        }
    })
}

/// W73: the example's own scene has hits that are nearly as good as its object's.
pub fn scenes(size: TableSize, objects: usize) -> CorpusTable {
    showing(views(size, size.episodes() / 8, 1, 1.0), objects, 1.2, 10)
}

/// W74: no scene is seen twice, and objects are small.
pub fn labels(size: TableSize) -> CorpusTable {
    showing(views(size, size.episodes() * 40, 1, 1.0), size.rows / 96, 0.8, 4)
}

/// W67: each camera's frames are a part of the table, far from the other parts.
pub fn cameras(size: TableSize, cameras: usize) -> CorpusTable {
    showing(views(size, size.episodes() / 15, cameras, 1.5), size.rows / 120 / cameras, 1.2, 10)
}

/// W67: each frame of a conveyor shows a part, and a third of the table is a far camera's.
pub fn far_camera(size: TableSize) -> CorpusTable {
    const STRENGTHS: [f32; 4] = [0.46, 0.57, 0.69, 0.92];
    let is_far = |episode: usize| episode % 3 == 2;
    let cameras = [0, 1].map(|number| size.thing("camera", number));
    Walk { noise: 0.0, ..Walk::of_video(size) }
        .along(size, spectrum(size.dimensions, 4.0, -0.5))
        .each_row("parts of", move |episode, rng, row| {
            add(row, 4.0, &cameras[usize::from(is_far(episode))]);
            if !is_far(episode) {
                let part = size.thing("part", 4 * rng.below(size.rows / 72) + episode % 4);
                add(row, STRENGTHS[episode % 4], &part);
            }
        })
        .kind("small part: like", move |table, rng| {
            let is_small = |episode: usize| !is_far(episode) && episode % 4 < 2;
            let mut rows = std::iter::repeat_with(|| table.any_row(rng));
            let row = rows.find(|row| is_small(table.episode_of(*row)));
            table.like_elsewhere(row.expect("the rows never end"))
        })
}

/// One episode in a hundred of the reference table is from a quiet camera, whose objects recur but are
/// shorter than the other cameras' motion.
pub fn quiet(size: TableSize) -> CorpusTable {
    let episodes = size.episodes() / 100;
    reference::frames(size, VectorModel::Gaussian)
        .changed("quiet", move |episode, rng, rows| {
            if episode % 100 > 0 {
                return;
            }
            let place = size.thing("place", rng.below(episodes / 8));
            let scene = plus(size.thing("camera", 0), 0.1, &place);
            let start = plus(scene, 0.06, &rng.direction(size.dimensions));
            for run in rows.chunks_mut(10 * size.dimensions) {
                let object = size.thing("object", rng.below(episodes * FRAMES / 120));
                for row in run.chunks_mut(size.dimensions) {
                    row.copy_from_slice(&start);
                    add(row, 0.12, &object);
                    rng.add_normals(row, 0.001);
                }
            }
        })
        .kind("quiet row: like", move |table, rng| {
            let rows = table.rows_of(100 * rng.below(episodes));
            table.like_elsewhere(rows.start + rng.below(rows.len()))
        })
}
