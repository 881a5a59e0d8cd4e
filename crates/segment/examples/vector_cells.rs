//! Measures the cells that the sandbox's frames get, in each order of arrival.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{FixedSizeListArray, Float32Array};
use arrow::datatypes::{DataType, Field};
use clap::Parser;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads};
use lakepin_sandbox::world::{VectorModel, World};
use lakepin_segment::vector::{Metric, VectorBuilder};
use rayon::prelude::*;

/// The segment starts this far into the table, where every stream is under way.
const FIRST_PLACE: u64 = 10_000_000;
const TINY_CELL_ROWS: usize = 16;
/// Events are told apart by whether their strength is below the first, the second or neither.
const STRENGTHS: [f32; 2] = [0.35, 0.6];

#[derive(Parser)]
struct Options {
    /// `episodes`, `shuffled`, a number of streams, or `bursts`, in which 6,667 streams send 30
    /// frames at a time.
    #[arg(default_values = ["episodes", "6667", "bursts", "shuffled"])]
    orders: Vec<String>,
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 256)]
    dimensions: usize,
    #[arg(long, value_enum, default_value_t = VectorModel::Gaussian)]
    vectors: VectorModel,
}

fn frames_in(order: &str, world: &World, rows: u64) -> Vec<u64> {
    let streams = order.parse().unwrap_or(if order == "bursts" { 6667 } else { 1 });
    let streams = NonZeroU64::new(streams).expect("there is a stream");
    let mut frames = world.arrivals(streams, FIRST_PLACE..FIRST_PLACE + rows);
    match order {
        "shuffled" => fastrand::Rng::with_seed(1).shuffle(&mut frames),
        "bursts" => frames.chunks_mut(30 * 6667).for_each(<[u64]>::sort_unstable),
        _ => {}
    }
    frames
}

/// The frames of each cell, and the seconds that one thread took to build them.
fn build(world: &World, frames: &[u64]) -> (Vec<Vec<u64>>, f64) {
    let batch = |frames: &[u64]| {
        let values = Float32Array::from_iter_values(frames.iter().flat_map(|id| world.vector(*id)));
        let field = Arc::new(Field::new("element", DataType::Float32, false));
        FixedSizeListArray::new(field, world.dimensions() as i32, Arc::new(values), None)
    };
    let batches: Vec<_> = frames.par_chunks(1024).map(batch).collect();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts");
    let start = Instant::now();
    let (part, numbering) = pool.install(|| {
        let mut builder = VectorBuilder::new(Metric::Cosine);
        batches.iter().for_each(|batch| builder.push(batch).expect("the rows are of one length"));
        builder.finish_first(&mut ObjectWriter::default()).expect("the disk has room")
    });
    let (seconds, reads) = (start.elapsed().as_secs_f64(), Reads::of_objects([]));
    let cell_of = part.cell_finder(&reads, ObjectId::random()).expect("it reads nothing");
    let mut cells = vec![Vec::new(); part.cells()];
    for (frame, number) in frames.iter().zip(numbering.number_of) {
        cells[cell_of(number).expect("every frame has a score") as usize].push(*frame);
    }
    (cells, seconds)
}

/// The sum of the squared distances of a cell's rows from their mean. Each has the length 1.
fn squares(world: &World, cell: &[u64]) -> f64 {
    let mut sum = vec![0.0; world.dimensions()];
    for frame in cell {
        sum.iter_mut().zip(world.vector(*frame)).for_each(|(sum, value)| *sum += f64::from(value));
    }
    cell.len() as f64 - sum.iter().map(|sum| sum * sum).sum::<f64>() / cell.len() as f64
}

/// For each frame that shows an event, its strength, and whether its kind has half of the cell.
fn events(world: &World, cell: &[u64]) -> Vec<(f32, bool)> {
    let event = |frame: &u64| world.episode_of(*frame).event.filter(|it| it.frames.contains(frame));
    let events = cell.iter().filter_map(event).collect_vec();
    let frames = events.iter().counts_by(|event| event.kind);
    events.iter().map(|event| (event.strength, 2 * frames[&event.kind] >= cell.len())).collect()
}

fn main() {
    let options = Options::parse();
    let (world, rows) = (World::new(1, options.dimensions, options.vectors), options.rows as f64);
    println!(
        "order     us a row  cells  rows a cell  tiny  radius^2  faint, middling, strong events apart"
    );
    for order in &options.orders {
        let (cells, seconds) = build(&world, &frames_in(order, &world, options.rows));
        let tiny = cells.iter().filter(|cell| cell.len() <= TINY_CELL_ROWS).count();
        let squares: f64 = cells.par_iter().map(|cell| squares(&world, cell)).sum();
        let events: Vec<_> = cells.par_iter().flat_map(|cell| events(&world, cell)).collect();
        let [faint, middling, strong] = [0, 1, 2].map(|class| {
            let is_of_class =
                |strength: &f32| STRENGTHS.partition_point(|it| it < strength) == class;
            let of_class = || events.iter().filter(|(strength, _)| is_of_class(strength));
            of_class().filter(|(_, is_apart)| *is_apart).count() as f64 / of_class().count() as f64
        });
        println!(
            "{order:9} {:8.2} {:6} {:12.0} {tiny:5} {:9.4}  {faint:.3} {middling:.3} {strong:.3}",
            seconds * 1e6 / rows,
            cells.len(),
            rows / cells.len() as f64,
            squares / rows,
        );
    }
}
