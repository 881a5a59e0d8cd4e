//! Measures the vector index alone, against exact search: recall and cost for each kind of query.

mod data;
mod directory;
mod kinds;

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{FixedSizeListArray, Float32Array};
use arrow::datatypes::{DataType, Field};
use bytes::Bytes;
use clap::Parser;
use itertools::Itertools;
use lakepin_blocks::{Cache, NoCache, ObjectId, ObjectWriter, Reads, UnboundedCache};
use lakepin_cells::Matches;
use lakepin_sandbox::world::Vectors;
use lakepin_segment::vector::{
    Approximate, Candidate, Coverage, Found, Metric, Request, Scope, Search, Segments,
    VectorBuilder, VectorPart,
};
use lakepin_segment::{Address, Numbering, RowBits, RowSet};
use parking_lot::RwLock;
use rayon::prelude::*;

use data::Data;
use directory::Directory;
use kinds::{Case, KINDS, Kind, Source};

#[derive(Parser)]
struct Options {
    /// `reference`, `curved`, `episodes`, `fleet`, `stills`, `gaussian`, `mixture`, or the path of a `.npy` file.
    data: String,
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 256)]
    dimensions: usize,
    /// How fast the variance of episodes falls from one dimension to the next. 0 is hardest.
    #[arg(long, default_value_t = 0.8)]
    decay: f32,
    /// Of the episodes.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Ranks cells in a directory of so many stripes.
    #[arg(long)]
    stripes: Option<u32>,
    /// The noise of stills, beside the length 1 of their scene.
    #[arg(long, default_value_t = 0.3)]
    noise: f32,
    /// Adds rare events that last so many frames, and the queries that seek them.
    #[arg(long)]
    event_frames: Option<usize>,
    /// The rows of each cluster of a mixture.
    #[arg(long, default_value_t = 40)]
    cluster_rows: usize,
    #[arg(long, default_value_t = 1_000_000)]
    segment_rows: usize,
    #[arg(long, default_value = "cosine")]
    metric: Metric,
    #[arg(long)]
    shuffle: bool,
    /// Takes the sandbox's held-out rows from scenes that the table lacks.
    #[arg(long)]
    unseen: bool,
    /// So many streams send their rows in turn.
    #[arg(long)]
    streams: Option<usize>,
    /// The frames of each episode of a fleet.
    #[arg(long, default_value_t = 100)]
    frames: usize,
    /// The scenes of a fleet.
    #[arg(long, default_value_t = 2)]
    scenes: usize,
    /// Adds this to every value, as real embeddings have a common mean.
    #[arg(long, default_value_t = 0.0)]
    mean: f32,
    /// Commits of so many relabelled rows become segments of their own, and queries aim at each.
    #[arg(long, value_delimiter = ',')]
    commits: Vec<usize>,
    /// So many consecutive frames are relabelled together.
    #[arg(long, default_value_t = 1)]
    clip_rows: usize,
    #[arg(long, default_value_t = 10)]
    limit: usize,
    #[arg(long, default_value_t = 100)]
    queries: usize,
    /// Counts what the searches read when nothing is cached.
    #[arg(long)]
    cold: bool,
    /// Only these kinds of query. May repeat.
    #[arg(long)]
    only: Vec<String>,
}

struct Built {
    object: ObjectId,
    bytes: Bytes,
    part: VectorPart,
    numbering: Numbering,
    rows: Range<usize>,
    seconds: f64,
}

fn build(data: &Data, rows: Range<usize>, metric: Metric) -> Built {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts");
    pool.install(|| {
        let (mut builder, mut seconds) = (VectorBuilder::new(metric), 0.0);
        let values = &data.values[rows.start * data.dimensions..rows.end * data.dimensions];
        for batch in values.chunks(1024 * data.dimensions) {
            let field = Arc::new(Field::new("element", DataType::Float32, false));
            let batch = Arc::new(Float32Array::from(batch.to_vec()));
            let batch = FixedSizeListArray::new(field, data.dimensions as i32, batch, None);
            let start = Instant::now();
            builder.push(&batch).expect("the rows are of one length");
            seconds += start.elapsed().as_secs_f64();
        }
        let (start, mut out) = (Instant::now(), ObjectWriter::default());
        let (part, numbering) = builder.finish_first(&mut out).expect("the disk has room");
        seconds += start.elapsed().as_secs_f64();
        out.block(&lakepin_blocks::to_bytes(&part));
        let (object, bytes) = out.finish(&());
        Built { object: object.id, bytes, part, numbering, rows, seconds }
    })
}

struct Index {
    data: Data,
    segments: Vec<Built>,
    directory: Option<Directory>,
    cache: Arc<UnboundedCache>,
    metric: Metric,
    limit: usize,
}

/// A case that is ready to run.
struct Prepared {
    case: Case,
    rows: Vec<RowSet>,
    /// The entries of the directory whose cells hold those.
    entries: Vec<Matches>,
    /// The case's query, or the example's code.
    query: Approximate,
    from_examples: Option<f64>,
}

impl Index {
    /// A metric that ranks the rows as the index's does, and is quicker to compute.
    fn exact_metric(&self) -> Metric {
        if self.metric == Metric::Cosine { Metric::Dot } else { self.metric }
    }
    fn prepare(&self, case: Case) -> Prepared {
        let matches = |segment: &Built| {
            let mut rows = RowBits::new(segment.rows.len() as u32);
            let numbers = segment.rows.clone().zip(&segment.numbering.number_of);
            numbers
                .filter(|(row, _)| case.matches.contains(*row as u32))
                .for_each(|(_, &number)| rows.insert(number));
            rows.finish()
        };
        let lone = case.like.first().copied().filter(|row| self.data.row(*row) == case.query);
        let query = lone.map_or(Approximate { values: case.query.clone(), error: 0.0 }, |row| {
            let segment = self.segments.iter().find(|segment| segment.rows.contains(&row)).unwrap();
            let number = segment.numbering.number_of[row - segment.rows.start];
            let decoded =
                segment.part.approximate(&Reads::new(self.cache.clone()), segment.object, number);
            decoded.unwrap().unwrap()
        });
        let rows = self.segments.iter().map(matches).collect_vec();
        let entries = self.directory.iter().flat_map(|it| it.matches(&self.segments, &rows));
        let gap = |row: &usize| self.metric.gap(&case.query, self.data.row(*row));
        let from_examples = case.like.iter().map(gap).reduce(f64::max);
        Prepared { entries: entries.collect(), rows, query, from_examples, case }
    }

    fn arrival(&self, scope: usize, number: u32) -> usize {
        let segment = &self.segments[scope];
        segment.rows.start + segment.numbering.arrival_of[number as usize] as usize
    }

    /// The candidates and the cells scanned. Then the waves, requests and megabytes that `cache` left
    /// to the store, the rounds, and the directory's entries and milliseconds.
    fn search(
        &self,
        cache: Arc<dyn Cache>,
        prepared: &Prepared,
    ) -> (Vec<Candidate>, u64, [f64; 6]) {
        let scopes = (0..).zip(&self.segments).zip(&prepared.rows);
        let scopes = scopes.map(|((segment, built), rows)| Scope {
            segment,
            object: built.object,
            part: &built.part,
            rows,
        });
        let group_of = |scope, number| prepared.case.group(&self.data, self.arrival(scope, number));
        let file: Arc<str> = "".into();
        let address = |scope, number| Address {
            file: file.clone(),
            position: self.arrival(scope, number) as u64,
        };
        let segments = Segments {
            scopes: &scopes.collect_vec(),
            group_of: prepared.case.groups.map(|_| &group_of as _),
            addresses_of: &|scope, rows| Ok(rows.iter().map(|&row| address(scope, row)).collect()),
            will_need: &|_, _| {},
        };
        let (query, metric, limit) = (prepared.query.clone(), self.metric, self.limit);
        let from_examples = prepared.from_examples;
        let request = Request {
            query,
            from_examples,
            metric,
            limit,
            ceiling: f64::INFINITY,
            exhaustive: false,
        };
        let covered = if self.directory.is_some() { 1_000 } else { 0 };
        let coverage = Coverage { segments: covered, rows: 1_000_000, directory_rows: 0 };
        let mut search = Search::new(request, self.data.rows() as u64, coverage);
        let (reads, mut cold) = (Reads::new(cache), [0.0; 6]);
        while let Some(round) = search.round() {
            if let Some((directory, cells)) =
                self.directory.as_ref().zip(search.cells_from_directory())
            {
                let (start, is_distinct) = (Instant::now(), prepared.case.groups.is_some());
                let listings =
                    directory.list(search.request(), cells, is_distinct, &prepared.entries);
                cold[3] += 1.0;
                cold[4] += listings.iter().map(|listing| listing.scanned as f64).sum::<f64>();
                cold[5] += start.elapsed().as_secs_f64() * 1e3;
                search.advance(listings.into_iter().map(Found::from));
                continue;
            }
            if let Ok(found) = segments.run(&reads, search.request(), round) {
                cold[3] += 1.0;
                search.advance([found]);
                continue;
            }
            cold[0] += 1.0;
            for (object, range) in reads.take_wave() {
                let bytes =
                    self.cache.disk.read()[&object].slice(range.start as usize..range.end as usize);
                (cold[1], cold[2]) = (cold[1] + 1.0, cold[2] + bytes.len() as f64 / 1e6);
                reads.supply(object, range.start, bytes);
            }
        }
        let cells = search.scanned_cells();
        (search.finish(), cells, cold)
    }

    /// Recall and candidates, and then all that [`Index::search`] counts.
    fn measure(&self, prepared: &Prepared, cold: bool) -> [f64; 9] {
        let cache: Arc<dyn Cache> = if cold { Arc::new(NoCache) } else { self.cache.clone() };
        let (candidates, cells, [waves, requests, megabytes, rounds, entries, ms]) =
            self.search(cache, prepared);
        let rows = candidates.iter().map(|row| row.address.position as usize);
        let scored = rows.map(|row| {
            (self.exact_metric().distance(&prepared.case.query, self.data.row(row)), row)
        });
        let (hits, best) =
            (prepared.case.best_of(&self.data, scored, self.limit), &prepared.case.best);
        assert_eq!(hits.len(), best.len());
        // A hit is right if it is the best of its group and at least ties with the last right one.
        let is_right = |hit: &&(f64, u64)| {
            hit.0 <= best[best.len() - 1].0
                && (prepared.case.groups.is_none()
                    || !best.iter().any(|right| right.1 == hit.1 && right.0 < hit.0))
        };
        let recall = if best.is_empty() {
            1.0
        } else {
            hits.iter().filter(is_right).count() as f64 / best.len() as f64
        };
        [
            recall,
            candidates.len() as f64,
            cells as f64,
            waves,
            requests,
            megabytes,
            rounds,
            entries,
            ms,
        ]
    }
}

fn main() {
    let options = Options::parse();
    let mut data = match options.data.as_str() {
        "episodes" => Data::episodes(
            options.rows,
            options.dimensions,
            options.decay,
            options.queries,
            options.seed,
        ),
        name @ ("reference" | "curved") => {
            let vectors = if name == "curved" { Vectors::Curved } else { Vectors::Gaussian };
            let times = if options.unseen { 100 } else { 1 };
            Data::sandbox(vectors, options.rows, options.dimensions, options.queries, times)
        }
        "fleet" => {
            let shape = [options.frames, options.scenes];
            Data::fleet(options.rows, options.dimensions, shape, options.queries, options.seed)
        }
        "stills" => Data::stills(options.rows, options.dimensions, options.noise, options.queries),
        "gaussian" => Data::gaussian(options.rows, options.dimensions, options.queries),
        "mixture" => {
            Data::mixture(options.rows, options.cluster_rows, options.dimensions, options.queries)
        }
        path => Data::npy(path, options.queries),
    };
    data.shift(options.mean);
    if let Some(frames) = options.event_frames {
        data.add_events(frames);
    }
    if options.shuffle {
        data.shuffle();
    }
    if let Some(streams) = options.streams {
        data.interleave(streams);
    }
    let relabelled = options.commits.iter().sum();
    if relabelled > 0 {
        data.relabel(relabelled, options.clip_rows, options.seed);
    }
    match options.metric {
        Metric::Cosine => data.normalise(),
        Metric::Dot => data.vary_lengths(),
        Metric::L2 => {}
    }
    let (rows, old) = (data.rows(), data.rows() - relabelled);
    let count = (old as f64 / options.segment_rows as f64).round().max(1.0) as usize;
    let mut ends = (0..=count).map(|index| index * old / count).collect_vec();
    options.commits.iter().for_each(|rows| ends.push(ends[ends.len() - 1] + rows));
    let range = |index: usize| ends[index]..ends[index + 1];
    // A worker that waited for the build's own pool would start further builds meanwhile.
    let build_aside = |index| {
        let (data, rows, metric) = (&data, range(index), options.metric);
        std::thread::scope(|scope| scope.spawn(move || build(data, rows, metric)).join().unwrap())
    };
    let segments: Vec<_> = (0..ends.len() - 1).into_par_iter().map(build_aside).collect();
    let a_row = |of: fn(&Built) -> f64| segments.iter().map(of).sum::<f64>() / rows as f64;
    println!(
        "{rows} rows in {} segments: {:.2} us and {:.0} bytes a row, {:.0} rows a cell\n",
        segments.len(),
        a_row(|built| built.seconds * 1e6),
        a_row(|built| built.bytes.len() as f64),
        1.0 / a_row(|built| built.part.cells() as f64),
    );
    let objects = segments.iter().map(|built| (built.object, built.bytes.clone())).collect();
    let cache =
        Arc::new(UnboundedCache { disk: RwLock::new(objects), ..UnboundedCache::default() });
    let directory = options
        .stripes
        .map(|stripes| Directory::new(&segments, options.metric, data.dimensions, stripes));
    let index =
        Index { data, segments, directory, cache, metric: options.metric, limit: options.limit };

    println!(
        "{:24} recall candidates   cells rounds warm ms | entries     ms | waves requests      MB",
        "kind"
    );
    let is_wanted = |kind: &&Kind| {
        let needs_events = matches!(kind.source, Source::Event(_) | Source::LikeEvent(_));
        (options.event_frames.is_some() || !needs_events)
            && (options.only.is_empty() || options.only.iter().any(|name| name == kind.name))
    };
    report_all(&index, KINDS.iter().filter(is_wanted), 0..rows, options.cold);
    for commit in (count..ends.len() - 1).map(range) {
        println!("\nat the rows of a commit of {}", commit.len());
        let is_aimed = |kind: &&Kind| kind.source.is_aimed();
        report_all(&index, KINDS.iter().filter(is_wanted).filter(is_aimed), commit, options.cold);
    }
}

/// Examples are rows of `aimed`.
fn report_all<'a>(
    index: &Index,
    kinds: impl Iterator<Item = &'a Kind>,
    aimed: Range<usize>,
    cold: bool,
) {
    for kinds in kinds.collect_vec().chunk_by(|a, b| a.source == b.source) {
        let cases = kinds::cases(&index.data, &aimed, index.exact_metric(), index.limit, kinds);
        for (kind, cases) in kinds.iter().zip(cases) {
            let prepared: Vec<_> = cases.into_par_iter().map(|case| index.prepare(case)).collect();
            report(index, kind.name, &prepared, cold);
        }
    }
}

fn report(index: &Index, name: &str, cases: &[Prepared], cold: bool) {
    let measured: Vec<_> = cases.par_iter().map(|case| index.measure(case, cold)).collect();
    let search_all = || cases.iter().for_each(|case| _ = index.search(index.cache.clone(), case));
    if cold {
        search_all();
    }
    let start = Instant::now();
    search_all();
    let warm_ms = start.elapsed().as_secs_f64() * 1e3 / cases.len() as f64;
    let mean = |column| measured.iter().map(|row| row[column]).sum::<f64>() / cases.len() as f64;
    let [recall, candidates, cells, waves, requests, megabytes, rounds, entries, ms] =
        std::array::from_fn(mean);
    println!(
        "{name:24} {recall:6.3} {candidates:10.1} {cells:7.0} {rounds:6.2} {warm_ms:7.3} | {entries:7.0} {ms:6.2} | {waves:5.1} {requests:8.0} {megabytes:7.1}"
    );
}
