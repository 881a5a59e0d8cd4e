//! Goes on with the rounds of training in many tasks, for a tree whose sample fits no one's memory.
//!
//! In each round, [`Gatherer`]s find the groups of some cells, each for a few segments. The groups are dealt to *parts*,
//! and each part moves and founds its own from what all have gathered. Those then become the tree's groups. Since every
//! point chooses among all groups, no cluster is torn apart, as it would be between regions that were trained alone.

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectRef, ObjectWriter, Result, from_bytes, to_bytes};
use lakepin_segment::vector::VectorPart;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::codes::{First, end_of};
use crate::training::{
    ENTRIES_A_GROUP, INERTIA, POINTS_A_GROUP, ROUNDS, Trainer, next_means, usual_and_outlying,
};
use crate::tree::{Coded, Mean, Points, RegionGroups, Tree};

/// Each part reports about so many of its points' offsets.
const REPORTED_OFFSETS: usize = 4096;
/// The means have settled by the last round, whose few points would otherwise leave them noisy.
const LAST_INERTIA: f32 = 6.0;

/// How a tree is to grow.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Growth {
    /// The groups that it should have.
    pub groups: usize,
    /// To how many parts they are dealt.
    pub parts: usize,
}

/// The points that one gatherer has for one part, each with its group and its squared offset from that.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Gathered {
    points: Points,
    groups: Vec<u32>,
    offsets: Vec<f32>,
}

/// One part's groups after a round, and some of its points' squared offsets from the old ones.
#[derive(Serialize, Deserialize)]
struct Moved {
    coded: Coded,
    offsets: Vec<f32>,
}

/// Gathers one round's points of some segments.
pub struct Gatherer<'a> {
    tree: &'a Tree,
    /// How many cells it passes over before the next point.
    skipped: usize,
    by_part: Vec<Gathered>,
}

impl Gatherer<'_> {
    /// Adds those of a segment's vectors, which are as long as the tree's.
    pub fn add(&mut self, vectors: &VectorPart) {
        let Tree { space, groups, habits, .. } = self.tree;
        let place = |cell: usize| {
            let point = space.point(vectors.rotated_centroid(cell as u32));
            (groups.nearest(&point, habits.usual_offset), point)
        };
        let cells = (self.skipped..vectors.cells()).step_by(Growth::CELLS_A_POINT).collect_vec();
        self.skipped = self.skipped + cells.len() * Growth::CELLS_A_POINT - vectors.cells();
        for ((offset, group), point) in cells.into_par_iter().map(place).collect::<Vec<_>>() {
            let part = group as usize % self.by_part.len();
            let Gathered { points, groups, offsets } = &mut self.by_part[part];
            points.push(&point);
            groups.push(group);
            offsets.push(offset.max(0.0));
        }
    }

    /// A new object, and its block for each part.
    pub fn finish(self) -> ((ObjectRef, Bytes), Vec<Block>) {
        let mut out = ObjectWriter::default();
        let blocks = self.by_part.into_iter().map(|part| out.block(&to_bytes(&part))).collect();
        (out.finish(&()), blocks)
    }
}

impl Trainer {
    /// How its tree must grow, if the sample is too small for it. A part's points take about so many `bytes`.
    pub fn growth(&self, rows: u64, bytes: u64) -> Option<Growth> {
        let (groups, width) = (self.wanted_groups(rows), self.width()?);
        let parts = (groups * POINTS_A_GROUP * width).div_ceil(bytes.max(1) as usize);
        (groups > self.most_groups())
            .then(|| Growth { groups, parts: parts.min(self.most_groups()) })
    }
}

impl Growth {
    /// Four rounds can found all groups, and the others replace those that draw nothing.
    pub const ROUNDS: usize = ROUNDS + 2;
    /// A round looks at one in so many cells.
    pub const CELLS_A_POINT: usize = ENTRIES_A_GROUP as usize / POINTS_A_GROUP;

    /// A gatherer for the `round` that starts with this `tree`.
    pub fn gatherer(self, tree: &Tree, round: usize) -> Gatherer<'_> {
        let by_part = vec![Gathered::default(); self.parts];
        Gatherer { tree, skipped: round % Self::CELLS_A_POINT, by_part }
    }

    /// Moves the groups of one `part`, given its block of each gatherer. Returns a new object and its only block.
    pub fn move_part(
        self,
        tree: &Tree,
        round: usize,
        part: usize,
        blocks: Vec<Bytes>,
    ) -> Result<((ObjectRef, Bytes), Block)> {
        let lots: Vec<Gathered> = blocks.into_iter().map(|it| from_bytes(&it)).try_collect()?;
        let places = lots.iter().flat_map(|lot| (0..lot.groups.len()).map(move |at| (lot, at)));
        let places = places.collect_vec();
        let point = |index: usize| places[index].0.points.get(places[index].1);
        let homes = places.iter().map(|(lot, at)| lot.groups[*at] as usize / self.parts);
        let offsets = places.iter().map(|(lot, at)| lot.offsets[*at]).collect_vec();

        let Tree { space, groups, .. } = tree;
        let decoded = |group: u32| Mean {
            point: groups.anchor(group, space).point,
            radius: end_of::<First>(groups.layers(false)[0].rows.get(group)).radius(),
        };
        let mut means = (part as u32..groups.len()).step_by(self.parts).map(decoded).collect_vec();
        if !places.is_empty() {
            let pace = match round + 1 < Self::ROUNDS {
                true => (self.groups.div_ceil(self.parts), INERTIA),
                false => (0, LAST_INERTIA),
            };
            means = next_means(&means, &point, &homes.collect_vec(), &offsets, pace);
        }
        let moved = Moved {
            coded: Coded::new(&groups.regions, &means, space.head(), space.axis()),
            offsets: offsets.into_iter().step_by(places.len() / REPORTED_OFFSETS + 1).collect(),
        };
        let mut out = ObjectWriter::default();
        let block = out.block(&to_bytes(&moved));
        Ok((out.finish(&()), block))
    }
}

impl Tree {
    /// The tree after a round, given the block of each part that was moved.
    pub fn regrouped(mut self, blocks: Vec<Bytes>) -> Result<Self> {
        let parts: Vec<Moved> = blocks.into_iter().map(|it| from_bytes(&it)).try_collect()?;
        let mut offsets = parts.iter().flat_map(|part| &part.offsets).copied().collect_vec();
        let lots = parts.into_iter().map(|part| part.coded).collect_vec();
        self.groups = RegionGroups::new(self.groups.regions, &lots, self.stripes).0;
        if !offsets.is_empty() {
            let [usual, outlying] = usual_and_outlying(&mut offsets);
            let factor = (usual / self.habits.usual_offset.max(f32::MIN_POSITIVE)).sqrt();
            self.marking.iter_mut().for_each(|marking| marking.scale_offsets(factor));
            (self.habits.usual_offset, self.habits.outlying_offset) = (usual, outlying);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{FixedSizeListArray, Float32Array};
    use arrow::datatypes::{DataType, Field};
    use fastrand::Rng;
    use lakepin_blocks::Reads;
    use lakepin_segment::vector::{Metric, VectorBuilder};

    use super::*;

    const DIMENSIONS: usize = 64;
    const SCENES: u64 = 100;
    const SEGMENTS: usize = 4;
    const CELLS_A_SEGMENT: usize = 4_000;
    const CELL_ROWS: usize = 16;
    const ROWS: u64 = (SEGMENTS * CELLS_A_SEGMENT * CELL_ROWS) as u64;

    fn segment(rng: &mut Rng) -> VectorPart {
        let episode = |_| {
            let mut scene = Rng::with_seed(rng.u64(..SCENES)).fork();
            [(); DIMENSIONS].map(|()| scene.f32() + 0.7 * rng.f32()).repeat(CELL_ROWS)
        };
        let values = Arc::new(Float32Array::from((0..CELLS_A_SEGMENT).map(episode).concat()));
        let field = Arc::new(Field::new("element", DataType::Float32, false));
        let mut builder = VectorBuilder::new(Metric::L2);
        builder.push(&FixedSizeListArray::new(field, DIMENSIONS as i32, values, None)).unwrap();
        builder.finish_first(&mut ObjectWriter::default()).unwrap().0
    }

    fn grown(mut tree: Tree, growth: Growth, segments: &[VectorPart]) -> Tree {
        let reads = Reads::of_objects([]);
        let store = |(object, bytes): (ObjectRef, _)| (reads.supply(object.id, 0, bytes), object).1;
        for round in 0..Growth::ROUNDS {
            let gather = |some: &[VectorPart]| {
                let mut gatherer = growth.gatherer(&tree, round);
                some.iter().for_each(|segment| gatherer.add(segment));
                let (object, blocks) = gatherer.finish();
                (store(object).id, blocks)
            };
            let gathered = segments.chunks(2).map(gather).collect_vec();
            let moved = (0..growth.parts).map(|part| {
                let own =
                    gathered.iter().map(|(id, blocks)| reads.bytes(*id, blocks[part]).unwrap());
                let (object, block) = growth.move_part(&tree, round, part, own.collect()).unwrap();
                reads.bytes(store(object).id, block).unwrap()
            });
            let moved = moved.collect();
            tree = Tree::open(&reads, store(tree.regrouped(moved).unwrap().write())).unwrap();
        }
        tree
    }

    #[test]
    fn a_tree_that_grew_in_parts_fits_about_as_well_as_one_that_was_trained_whole() {
        let rng = &mut Rng::with_seed(1);
        let segments = (0..SEGMENTS).map(|_| segment(rng)).collect_vec();
        let misfit = |tree: &Tree| -> f64 {
            let centroids =
                (0..segments[0].cells()).map(|it| segments[0].rotated_centroid(it as u32));
            centroids.map(|it| Metric::L2.distance(&it, &tree.nearest_centre(&it))).sum()
        };
        for metric in [Metric::L2, Metric::Dot] {
            let [(none, whole), (growth, starved)] = [1.0, 0.02].map(|share| {
                let mut trainer = Trainer::new(0, metric, DIMENSIONS);
                segments.iter().for_each(|segment| trainer.add_with(segment, Vec::new(), share));
                (trainer.growth(ROWS, 50_000), trainer.finish(ROWS, 3).unwrap())
            });
            assert!(none.is_none() && growth.unwrap().parts == 3);
            let before = misfit(&starved) / misfit(&whole);
            let after = misfit(&grown(starved, growth.unwrap(), &segments)) / misfit(&whole);
            println!(
                "{metric}: squared offsets are {before:.3} and then {after:.3} times the whole tree's"
            );
            assert!(before > 1.8 && after < 1.05);
        }
    }
}
