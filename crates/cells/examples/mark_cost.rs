//! Measures the marks of the sandbox's frames: what they cost to make, to hold and to probe, and how many of the
//! cells that show a rare event a probe finds.

use std::num::NonZeroU64;
use std::sync::Arc;

use arrow::array::{FixedSizeListArray, Float32Array};
use arrow::datatypes::{DataType, Field};
use clap::Parser;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads};
use lakepin_cells::{IncomingEntries, Matches, Member, Shard, Stripe, Trainer, Tree, write_shards};
use lakepin_nearest::{Census, MarkProbe, Rule, Tier};
use lakepin_sandbox::world::{VectorModel, World};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Approximate, CellId, Metric, Request, VectorBuilder, VectorPart};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A node has huge pages too.
// SAFETY: jemalloc declares this symbol weak, as a pointer to a C string, for programs to define.
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 21] = b"narenas:4,thp:always\0";

/// The rows start this far into the table, where every stream is under way.
const FIRST_PLACE: u64 = 10_000_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 8_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 2_000_000)]
    segment_rows: u64,
    #[arg(long, default_value_t = 256)]
    dimensions: usize,
    #[arg(long, default_value = "gaussian")]
    vectors: VectorModel,
    /// So many robots send their frames in turn
    #[arg(long, default_value = "1")]
    streams: NonZeroU64,
    /// Shuffles the rows of each segment
    #[arg(long)]
    shuffle: bool,
    /// Probes the shard as one of so many equal ones, each in memory of its own
    #[arg(long, value_delimiter = ',', default_value = "1")]
    times: Vec<usize>,
    /// Then joins those shards' marks, up to each of so many MiB together, and probes again
    #[arg(long, value_delimiter = ',')]
    joined_mib: Vec<usize>,
    #[arg(long, default_value_t = 200)]
    probes: usize,
}

struct Built {
    object: ObjectId,
    part: VectorPart,
    /// The kind, the cell and a frame of each event.
    events: Vec<(u64, u32, u64)>,
}

/// What `work` gives, and its CPU seconds.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let start = now();
    (work(), now() - start)
}

fn build(options: &Options, world: &World, number: u64, reads: &Reads) -> Built {
    let first = FIRST_PLACE + number * options.segment_rows;
    let mut frames = world.arrivals(options.streams, first..first + options.segment_rows);
    if options.shuffle {
        fastrand::Rng::with_seed(number).shuffle(&mut frames);
    }
    let (mut builder, mut out) = (VectorBuilder::new(Metric::Cosine), ObjectWriter::default());
    for some in frames.chunks(1024) {
        let values = Float32Array::from(some.iter().map(|id| world.vector(*id)).concat());
        let field = Arc::new(Field::new("element", DataType::Float32, false));
        let lists =
            FixedSizeListArray::new(field, world.dimensions() as i32, Arc::new(values), None);
        builder.push(&lists).unwrap();
    }
    let (part, numbering) = builder.finish_first(&mut out).unwrap();
    let (object, bytes) = out.finish(&());
    reads.supply(object.id, 0, bytes);
    let cell_of = part.cell_finder(reads, object.id).unwrap();
    let events = frames.into_iter().zip(numbering.number_of).filter_map(move |(frame, row)| {
        let event = world.episode_of(frame).event.filter(|it| it.frames.contains(&frame))?;
        Some((event.kind, cell_of(row)?, frame))
    });
    let events = events.unique_by(|event| (event.0, event.1)).collect();
    Built { object: object.id, part, events }
}

fn request(values: Vec<f32>) -> Request {
    let (query, metric) = (Approximate { values, error: 0.0 }, Metric::Cosine);
    Request {
        query,
        from_examples: None,
        metric,
        limit: 10,
        ceiling: f64::INFINITY,
        exhaustive: false,
    }
}

/// The rotated vector of a frame next to the event that a `frame` shows.
fn beside(world: &World, frame: u64) -> Vec<f32> {
    let episode = world.episode_of(frame);
    let event = episode.event.unwrap().frames;
    let next = if episode.frames.contains(&event.end) { event.end } else { event.start - 1 };
    request(world.vector(next)).rotated()
}

/// Probes with the residuals of frames that show an event.
fn probe(options: &Options, world: &World, segments: &[Built], tree: &Tree, shards: &[Shard]) {
    let index_of = |id: &ObjectId| Some(segments.iter().position(|it| it.object == *id)? as u32);
    let indexes = shards[0].segments().iter().map(index_of).collect_vec();
    let members = shards.iter().map(|shard| Member::new(shard, &indexes)).collect();
    let stripe = Stripe { tree, number: 0, members };
    let all = |shard: &Shard| Matches::new(shard, &RowSet::all(shard.entries()), 1.0);
    let matches = shards.iter().map(all).collect_vec();
    let events = (0..).zip(segments).flat_map(|(segment, built)| {
        built.events.iter().map(move |&(kind, cell, frame)| (kind, CellId { segment, cell }, frame))
    });
    let events = events.collect_vec();
    for depth in [0.001, 0.25, 1.0, 4.0, f32::INFINITY] {
        let mut sums = [0.0; 7];
        let count =
            if depth.is_finite() { options.probes } else { options.probes.div_ceil(shards.len()) };
        for (kind, cell, frame) in (0..count).map(|it| events[it * events.len() / count]) {
            let request = request(world.vector(frame));
            let (_, bearing) = timed(|| stripe.bearings(&request.rotated(), None, &matches));
            let bearings =
                stripe.bearings(&request.rotated(), Some(&beside(world, frame)), &matches);
            let direction = bearings.unwrap().from_cell.direction;
            let shares = stripe.census().first_shares(&Rule::USUAL).map(|share| depth * share);
            let Rule { least_agreement, margin, .. } = Rule::USUAL;
            let probes = [MarkProbe {
                direction,
                shares,
                least_agreement,
                echo: 0.0,
                most: usize::MAX,
                margin,
            }];
            let (probed, seconds) =
                timed(|| stripe.probe(&request, &matches, &probes).unwrap().remove(0));
            let alike = events.iter().filter(|it| it.0 == kind && it.1 != cell).collect_vec();
            let found =
                alike.iter().filter(|it| probed.sightings.iter().any(|mark| mark.cell == it.1));
            let counts = [probed.sightings.len(), found.count(), alike.len()].map(|it| it as f64);
            let figures = [bearing, seconds, probed.marks_read as f64, probed.lists_read as f64];
            sums.iter_mut()
                .zip([&figures[..], &counts].concat())
                .for_each(|(sum, more)| *sum += more);
        }
        let [bearing, seconds, marks, lists, candidates, found, alike] =
            sums.map(|sum| sum / count as f64);
        println!(
            "{:6} {:12.0} {depth:6} {:8.0} {marks:10.0} {lists:8.0} {:10.2} {candidates:11.0} {:13.3}",
            shards.len(),
            bearing * 1e6,
            seconds * 1e6,
            seconds * 1e9 / marks,
            found / alike,
        );
    }
}

fn print_sizes(census: &Census, stored_bytes: u64, rows: f64) {
    let marks = census.marks.iter().sum::<u64>() as f64;
    println!(
        "{:.2} rows a mark. Bytes a row: {:.2} of marks in memory, and {:.2} of the stored shard",
        rows / marks,
        census.bytes as f64 / rows,
        stored_bytes as f64 / rows,
    );
    for tier in Tier::ALL {
        let (marks, recurrence) = (census.marks[tier as usize], census.recurrence(tier));
        println!("{:12} {marks:9} marks, of which {recurrence:.3} recur", format!("{tier:?}"));
    }
}

fn main() {
    let (options, reads) = (Options::parse(), Reads::of_objects([]));
    let world = World::new(1, options.dimensions, options.vectors);
    let numbers = (0..options.rows.div_ceil(options.segment_rows)).into_par_iter();
    let segments: Vec<_> = numbers.map(|number| build(&options, &world, number, &reads)).collect();
    let rows = segments.len() as u64 * options.segment_rows;
    let (tree, training) = timed(|| {
        let mut trainer = Trainer::new(0, Metric::Cosine, options.dimensions);
        let share = Trainer::wanted_cells(rows / 64) as f64 / (rows / 64) as f64;
        for Built { object, part, .. } in &segments {
            trainer.add(&reads, (*object, part), share, segments.len()).unwrap();
        }
        trainer.finish(rows, 1).unwrap()
    });
    let enter = |it: &Built| IncomingEntries::of_part(&tree, it.object, &it.part);
    let (sources, entering) = timed(|| segments.iter().map(enter).collect_vec());
    let mark = |(source, it): (IncomingEntries, &Built)| {
        source.with_marks(&reads, &tree, &it.part).unwrap()
    };
    let (sources, marking) = timed(|| sources.into_iter().zip(&segments).map(mark).collect_vec());
    let write =
        |sources: &[IncomingEntries]| write_shards(&tree, sources, 1, 0..1).unwrap().remove(0);
    let ((object, bytes), writing) = timed(move || write(&sources));
    reads.supply(object.id, 0, bytes);
    let (_, merging) =
        timed(|| write(&[IncomingEntries::of_shard(&reads, object, |_| true).unwrap()]));
    let [training, entering, marking, writing, merging] =
        [training, entering, marking, writing, merging].map(|seconds| seconds * 1e9 / rows as f64);
    println!(
        "CPU ns a row: training {training:.0}, entries {entering:.0}, marks {marking:.0}, \
         writing {writing:.0}, each merge {merging:.0}"
    );
    let mut shards = vec![Shard::open(&reads, object).unwrap()];
    let members = vec![Member::new(&shards[0], &[])];
    print_sizes(&Stripe { tree: &tree, number: 0, members }.census(), object.size(), rows as f64);
    println!(
        "shards  bearings µs  depth probe µs      marks    lists  ns a mark  candidates  events found"
    );
    for times in &options.times {
        shards.resize_with(*times, || Shard::open(&reads, object).unwrap());
        probe(&options, &world, &segments, &tree, &shards);
    }
    for mib in &options.joined_mib {
        shards.fill_with(|| Shard::open(&reads, object).unwrap());
        let (count, seconds) = timed(|| Shard::join_marks(&shards, mib << 20));
        println!("Joining {count} shards, up to {mib} MiB together, took {seconds:.2} CPU s");
        probe(&options, &world, &segments, &tree, &shards);
    }
}
