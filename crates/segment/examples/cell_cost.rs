//! Times what a node does for one call of a scan, on segments of the sandbox's rows.
//!
//!     cargo run --release -p lakepin-segment --example cell_cost -- --dir DIR
//!
//! The segments are built once and kept in `DIR`. Each call has a new vector and a new word, and
//! takes the best matching cells of each segment, as the directory would choose them.

use std::future::ready;
use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use fastrand::Rng;
use futures::executor::block_on;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectRef, Reads, all, from_bytes, to_bytes};
use lakepin_cluster::NodeCache;
use lakepin_sandbox::mix::{MixArgs, QueryKind};
use lakepin_sandbox::world::{self, VectorModel, World};
use lakepin_segment::filter::Predicate;
use lakepin_segment::text::{Analyzer, TextQuery};
use lakepin_segment::vector::{
    Approximate, CellId, FirstLayer, Metric, Request, RoundFindings, ScanRound, Segments,
    VectorPart, VectorScope,
};
use lakepin_segment::*;
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Huge pages, as a node has them.
// SAFETY: jemalloc declares this symbol weak, as a pointer to a C string, for programs to define.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 11] = b"thp:always\0";

const VECTOR: i32 = 12;
const NOTES: i32 = 9;
const FILTERS: [i32; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

#[derive(Parser)]
struct Args {
    /// Where the segments are kept
    #[arg(long)]
    dir: PathBuf,
    /// A folder on a disk for the cache, to time reads that miss the page cache too
    #[arg(long)]
    cache_dir: Option<PathBuf>,
    #[arg(long, default_value_t = 6)]
    segments: u64,
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 256)]
    dimensions: usize,
    /// The cells of each segment in a call
    #[arg(long, value_delimiter = ',', default_value = "2,16")]
    cells: Vec<usize>,
    #[arg(long, default_value_t = 1000)]
    calls: u64,
    /// Time only the cases whose names hold this
    #[arg(long, default_value = "")]
    only: String,
    /// Leave the signs to the memory cache, as in segments beyond a node's budget for them
    #[arg(long)]
    shelved: bool,
    /// Match whole segments, for comparison
    #[arg(long)]
    whole: bool,
}

struct Mounted {
    segment: Segment,
    row_map: RowMap,
    dead: RowSet,
}

struct Call {
    /// As in a first round, and as in a later one.
    open: Request,
    capped: Request,
    filter: Option<Predicate>,
    text: Option<TextQuery>,
    round: ScanRound,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let world = World::new(1, args.dimensions, VectorModel::Gaussian);
    (0..args.segments).into_par_iter().try_for_each(|index| build(&args, &world, index))?;
    lakepin_cluster::allow_huge_pages(true);
    let cache_dir = args.cache_dir.as_ref().unwrap_or(&args.dir);
    let cache = Arc::new(NodeCache::open(Some(cache_dir), 3 << 30, 16 << 30));
    let mut node = Vec::new();
    for index in 0..args.segments {
        let mut objects = Vec::new();
        for name in ["segment", "map"] {
            let bytes = Bytes::from(std::fs::read(args.dir.join(format!("{index}.{name}")))?);
            let object: ObjectRef =
                from_bytes(&std::fs::read(args.dir.join(format!("{index}.{name}.ref")))?)?;
            block_on(cache.warm(object.id, 0, bytes));
            objects.push(object);
        }
        let (reads, mut rng) = (Reads::new(cache.clone()), Rng::with_seed(index));
        let dead = RowSet::from_sorted((0..args.rows as u32).filter(|_| rng.u8(..100) == 0));
        let (segment, row_map) =
            (Segment::open(&reads, objects[0])?, RowMap::open(&reads, objects[1])?);
        node.push(Mounted { segment, row_map, dead });
    }
    let load = |mounted: &Mounted| {
        let (mut layer, part) = (FirstLayer::new(mounted.part()), mounted.part());
        layer.extend(&Reads::new(cache.clone()), mounted.segment.id(), part, u64::MAX)?;
        anyhow::Ok(layer.share_with(part))
    };
    let _resident: Vec<_> = node.iter().filter(|_| !args.shelved).map(load).try_collect()?;
    let cache_file = std::fs::File::open(cache_dir.join("lakepin.cache"))?;
    std::fs::remove_file(cache_dir.join("lakepin.cache"))?;
    cache_file.sync_all()?;
    let drop_page_cache = || fadvise(&cache_file, 0, None, Advice::DontNeed);
    let empty_memory = || cache.forget_values(node.iter().map(|mounted| mounted.segment.id()));

    println!(
        "CPU µs a call:  cells  first use  matching  under a ceiling  with none  from the disk"
    );
    let cases = [
        ("typical", QueryKind::TypicalValues, None, None),
        ("unfiltered", QueryKind::VectorNew, None, None),
        ("broad filter", QueryKind::BroadFilter, None, None),
        (
            "IN and NOT",
            QueryKind::VectorNew,
            Some("model IN ('v2', 'v7') AND NOT site = 'lab-03'"),
            None,
        ),
        ("range", QueryKind::VectorNew, Some("robot_id BETWEEN 100 AND 200"), None),
        ("LIKE", QueryKind::VectorNew, Some("site LIKE '%-1%'"), None),
        ("phrase", QueryKind::VectorNew, None, Some("\"cup slipped\"")),
        ("prefix and NOT", QueryKind::VectorNew, None, Some("gr* -arm")),
    ];
    for ((name, kind, filter, text), &cells) in cases.into_iter().cartesian_product(&args.cells) {
        if !name.contains(&args.only) {
            continue;
        }
        let mix = MixArgs { kinds: vec![kind], query_seed: 1 };
        let call = |number| {
            let asked = mix.query(&world, args.segments * args.rows, number).1.request();
            let values: Vec<f32> = serde_json::from_value(asked["vector"]["values"].clone())?;
            let filter = filter.or(asked["filter"].as_str());
            let text = text.or(asked["text"]["query"].as_str());
            let reads = Reads::new(cache.clone());
            let mut call = Call::new(values, filter, text)?;
            let cells = drive(&reads, || call.best_cells(&reads, &node, cells))?;
            call.round = ScanRound::Scan {
                cells,
                bar: f64::INFINITY,
                again: Vec::new(),
                earlier_bar: 0.0,
                glances: false,
                is_close: false,
                late_key: f64::INFINITY,
            };
            let found = drive(&reads, || call.scan(&reads, &node, &call.open, false))?;
            // Of the best ten rows of 32 nodes, most nodes hold none or one.
            let mut best = Request { limit: 1, ..call.open.clone() };
            RoundFindings::default().add(found, &mut best);
            call.capped.ceiling = best.ceiling;
            anyhow::Ok(call)
        };
        let calls: Vec<_> = (0..args.calls).into_par_iter().map(call).collect::<Result<_>>()?;
        let time = |work: &dyn Fn(&Call, &Reads) -> lakepin_blocks::Result<()>| {
            let started = cpu_micros();
            for call in &calls {
                let reads = Reads::new(cache.clone());
                drive(&reads, || work(call, &reads)).expect("the disk has everything");
            }
            (cpu_micros() - started) / calls.len() as f64
        };
        let reply = |call: &Call, reads: &Reads, request: &Request| {
            call.scan(reads, &node, request, args.whole).map(|it| drop(black_box(to_bytes(&it))))
        };
        let matching = || time(&|call, reads| call.matching(reads, &node, args.whole).map(drop));
        let capped = || time(&|call, reads| reply(call, reads, &call.capped));
        let open = || time(&|call, reads| reply(call, reads, &call.open));
        empty_memory();
        let first = open();
        let best = |time: &dyn Fn() -> f64| (0..5).map(|_| time()).fold(f64::INFINITY, f64::min);
        let [matched, warm, unbounded] = [best(&matching), best(&capped), best(&open)];
        let cells = cells * node.len();
        print!("{name:15} {cells:5} {first:10.1} {matched:9.1} {warm:16.1} {unbounded:10.1}");
        if args.cache_dir.is_some() {
            drop_page_cache()?;
            print!(" {:14.1} for the second layer,", capped());
            empty_memory();
            matching();
            drop_page_cache()?;
            print!(" {:.1} for both", capped());
        }
        println!();
    }
    Ok(())
}

/// Runs `compute` with the disk's waves.
fn drive<T>(
    reads: &Reads,
    compute: impl Fn() -> lakepin_blocks::Result<T>,
) -> lakepin_blocks::Result<T> {
    block_on(reads.run(|| ready(compute()), |_| ready(Err(Error::Pending))))
}

impl Call {
    fn new(values: Vec<f32>, filter: Option<&str>, text: Option<&str>) -> Result<Self> {
        let (query, metric) = (Approximate { values, error: 0.0 }, Metric::Cosine);
        let open = Request {
            query,
            from_examples: None,
            metric,
            limit: 11,
            ceiling: f64::INFINITY,
            exhaustive: false,
        };
        let filter = filter
            .map(|sql| lakepin_sql::predicate(sql, &world::schema(), &FILTERS))
            .transpose()?;
        let text = text.map(|query| TextQuery::parse(query, &[notes()])).transpose()?;
        Ok(Self { capped: open.clone(), open, filter, text, round: ScanRound::ScanAll })
    }

    /// A directory knows which cells have each label and word, but not in which rows.
    fn best_cells(
        &self,
        reads: &Reads,
        node: &[Mounted],
        cells: usize,
    ) -> lakepin_blocks::Result<Vec<CellId>> {
        let of_segment = |(index, mounted): (u32, &Mounted)| {
            let (Mounted { segment, .. }, part) = (mounted, mounted.part());
            let cell_of = part.cell_finder(reads, segment.id())?;
            let touched = |filter, text| {
                let rows =
                    segment.matches_among(reads, RowSet::all(segment.rows()), filter, text)?;
                Ok::<_, Error>(RowSet::from_sorted(rows.iter().filter_map(&cell_of)))
            };
            let may_match =
                touched(self.filter.as_ref(), None)?.and(&touched(None, self.text.as_ref())?);
            let ids = may_match.iter().map(|cell| CellId { segment: index, cell }).collect_vec();
            let rows = &part.rows_of(reads, segment.id(), &ids)?;
            let segments = Segments {
                scopes: &[VectorScope { segment: index, object: segment.id(), part, rows }],
                group_of: None,
                addresses_of: &|_, _| unreachable!("a ranking finds no rows"),
                will_need: &|_, _| {},
            };
            let rank = ScanRound::Rank { cells, quick_bytes_a_row: 0.0 };
            Ok(segments.begin(reads, &self.open, &rank)?.0.ranked_cells().sorted())
        };
        Ok(all((0..).zip(node).map(of_segment))?.into_iter().flatten().collect())
    }

    fn matching(
        &self,
        reads: &Reads,
        node: &[Mounted],
        whole: bool,
    ) -> lakepin_blocks::Result<Vec<RowSet>> {
        let (filter, text) = (self.filter.as_ref(), self.text.as_ref());
        all((0..).zip(node).map(|(index, mounted @ Mounted { segment, dead, .. })| {
            let rows = match &self.round {
                ScanRound::Scan { cells, .. } if !whole => {
                    let cells = CellId::of_segment(cells, index);
                    let few = mounted.part().rows_of(reads, segment.id(), cells)?;
                    segment.matches_among(reads, few, filter, text)?
                }
                _ => {
                    let (object, rows, part_of) =
                        (segment.id(), segment.rows(), |id| segment.filter(id));
                    let filtered = filter.map(|it| it.evaluate(reads, object, rows, &part_of));
                    let worded = text.map(|it| segment.texts().matches(reads, it));
                    let sets = all(filtered.into_iter().chain(worded))?.into_iter();
                    sets.reduce(|a, b| a.and(&b)).unwrap_or_else(|| RowSet::all(rows))
                }
            };
            Ok(rows.and_not(dead))
        }))
    }

    fn scan(
        &self,
        reads: &Reads,
        node: &[Mounted],
        request: &Request,
        whole: bool,
    ) -> lakepin_blocks::Result<RoundFindings> {
        let rows = self.matching(reads, node, whole)?;
        let scopes = (0..).zip(node).zip(&rows).map(|((segment, mounted), rows)| VectorScope {
            segment,
            object: mounted.segment.id(),
            part: mounted.part(),
            rows,
        });
        let segments = Segments {
            scopes: &scopes.collect_vec(),
            group_of: None,
            addresses_of: &|scope, rows| node[scope].row_map.addresses(reads, rows),
            will_need: &|scope, rows| node[scope].row_map.hint(reads, rows),
        };
        segments.run(reads, request, &self.round)
    }
}

impl Mounted {
    fn part(&self) -> &VectorPart {
        self.segment.vector(VECTOR).expect("every segment has vectors")
    }
}

fn build(args: &Args, world: &World, index: u64) -> Result<()> {
    let path = |name: &str| args.dir.join(format!("{index}.{name}"));
    if path("map.ref").exists() {
        return Ok(());
    }
    let vectors = vec![VectorColumn { field: VECTOR, metric: Metric::Cosine }];
    let columns = Columns { vectors, texts: vec![notes()], filters: FILTERS.into() };
    let mut builder = SegmentBuilder::new(&columns, &world::schema())?;
    for ids in &(index * args.rows..(index + 1) * args.rows).chunks(8192) {
        let batch = world.rows(&ids.collect_vec(), 0);
        builder.push(
            &columns.fields().iter().map(|&id| batch.column(id as usize - 1).clone()).collect_vec(),
        )?;
    }
    let BuiltSegment { object, bytes, numbering } = builder.finish()?;
    let addresses = numbering.arrival_of.iter().map(|&at| Some((0, at.into()))).collect_vec();
    let file = format!("s3://lake/warehouse/frames/data/{}.parquet", uuid::Uuid::new_v4());
    std::fs::create_dir_all(&args.dir)?;
    for (name, (object, bytes)) in
        [("segment", (object, bytes)), ("map", RowMap::write(&[file.into()], &addresses))]
    {
        std::fs::write(path(name), bytes)?;
        std::fs::write(path(&format!("{name}.ref")), to_bytes(&object))?;
    }
    Ok(())
}

fn cpu_micros() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn notes() -> TextColumn {
    TextColumn { field: NOTES, analyzer: Analyzer::default() }
}
