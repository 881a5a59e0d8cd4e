//! What one task of each stage of a tree's training costs, in a table that fits no single machine.

use std::time::Instant;

use clap::Parser;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_cells::{Growth, IncomingEntries, Trainer, Tree};
use lakepin_sandbox::world::{VectorModel, World};
use lakepin_segment::vector::{Metric, VectorPart};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SEGMENT_ROWS: u64 = 4_000_000;
const CELL_ROWS: usize = 84;
const GATHERED_SEGMENTS: usize = 8;

#[derive(Parser)]
struct Options {
    /// The rows of the table
    #[arg(long, default_value_t = 10_000_000_000)]
    rows: u64,
    /// The length of its vectors
    #[arg(long, default_value_t = 64)]
    dimensions: usize,
    /// One segment in so many is made
    #[arg(long, default_value_t = 64)]
    stride: usize,
    /// The share of their cells that the first task takes
    #[arg(long, default_value_t = 0.5)]
    share: f64,
    /// The stripes
    #[arg(long, default_value_t = 17)]
    stripes: u32,
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let cpu_s = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, before, value) = (Instant::now(), cpu_s(), work());
    println!("{what}: {:.2} CPU s in {:.2?}", cpu_s() - before, start.elapsed());
    value
}

fn main() {
    let Options { rows, dimensions, stride, share, stripes } = Options::parse();
    let world = World::new(1, dimensions, VectorModel::Gaussian);
    let segment = |number: u64| {
        let frames = (number * SEGMENT_ROWS..(number + 1) * SEGMENT_ROWS).step_by(CELL_ROWS);
        VectorPart::without_rows(&frames.map(|it| (world.vector(it), 0.2, CELL_ROWS)).collect_vec())
    };
    let numbers = (0..rows / SEGMENT_ROWS).step_by(stride).collect_vec();
    let segments: Vec<_> = numbers.into_par_iter().map(segment).collect();

    let mut trainer = Trainer::new(0, Metric::Cosine, dimensions);
    segments.iter().for_each(|segment| trainer.add_with(segment, Vec::new(), share));
    let growth = trainer.growth(rows, u64::MAX).expect("the sample is too small for all groups");
    let tree = timed("the first tree", || trainer.finish(rows, stripes).unwrap());

    let reads = Reads::of_objects([]);
    let store = |(object, bytes): (ObjectRef, _)| (reads.supply(object.id, 0, bytes), object).1;
    let gather = |tree: &Tree, round, segments: &[VectorPart]| {
        let mut gatherer = growth.gatherer(tree, round);
        segments.iter().for_each(|segment| gatherer.add(segment));
        let (object, blocks) = gatherer.finish();
        reads.bytes(store(object).id, blocks[0]).unwrap()
    };
    // One round over all cells founds as many groups as all rounds should.
    let blocks = (0..Growth::CELLS_A_POINT).map(|round| gather(&tree, round, &segments)).collect();
    let points: usize = segments.iter().map(VectorPart::cells).sum();
    let (object, block) = timed(&format!("moving the groups of {points} points"), || {
        Growth { groups: 4 * growth.groups, ..growth }.move_part(&tree, 0, 0, blocks).unwrap()
    });
    let moved = vec![reads.bytes(store(object).id, block).unwrap()];
    let object = store(timed("joining", || tree.regrouped(moved).unwrap().write()));
    println!("the tree has {} MB", object.size() / 1_000_000);
    let tree = timed("opening it", || Tree::open(&reads, object).unwrap());
    let later = (1..=GATHERED_SEGMENTS as u64).map(|it| segment(rows / SEGMENT_ROWS - it));
    let later = later.collect_vec();
    timed(&format!("gathering from {} segments", later.len()), || gather(&tree, 0, &later));
    timed("entering one", || IncomingEntries::of_part(&tree, ObjectId::random(), &later[0]));
}
