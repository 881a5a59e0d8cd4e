//! Measures the directory of cells alone, at any size: its CPU time by stage, and the true hits that it lists.
//!
//! The table and the queries are the sandbox's, but only the rows that may be hits are ever made.

mod directory;
mod report;
mod table;
mod truth;

use std::cell::LazyCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, UnboundedCache, from_bytes, to_bytes};
use lakepin_cells::{CellSearch, Member, Shard, Stripe, Tree};
use lakepin_nearest::{Inquiry, SearchedSize};
use lakepin_sandbox::mix::{FilterClause, LIMIT, MixArgs, MixQuery, QueryKind};
use lakepin_sandbox::world::{self, VectorModel, World};
use lakepin_segment::TextColumn;
use lakepin_segment::text::{Analyzer, TextQuery};
use lakepin_segment::vector::{Approximate, CellId, Metric, Request};
use parking_lot::RwLock;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use directory::{Built, FILTERS, Shape};
use report::{Laps, Outcome};
use table::{Outline, field};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// As a node has them.
// SAFETY: jemalloc declares this symbol weak, as a pointer to a C string, for programs to define.
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 85] =
    b"narenas:4,oversize_threshold:134217728,calloc_madvise_threshold:134217728,thp:always\0";

#[derive(Parser)]
struct Options {
    /// Where the cells and the directory are kept between runs. Each table needs its own
    folder: PathBuf,
    #[arg(long, default_value_t = 40_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 256)]
    dimensions: usize,
    #[arg(long, default_value = "gaussian")]
    vectors: VectorModel,
    #[arg(long, default_value_t = 2_000_000)]
    segment_rows: u64,
    /// Takes the stripes for some of those of a table that is so many times as large, and multiplies their costs
    #[arg(long, default_value_t = 1)]
    times: u32,
    /// Draws the queries from scenes that the table lacks
    #[arg(long)]
    unseen: bool,
    /// The queries of each kind
    #[arg(long, default_value_t = 200)]
    queries: u64,
    /// A true hit is missed if its residual leans to the query by more than so many deviations
    #[arg(long, default_value_t = 5.0)]
    deviations: f32,
    #[command(flatten)]
    shape: Shape,
    /// Builds the directory again, and keeps the cells
    #[arg(long)]
    rebuild: bool,
    /// Only these kinds of query
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<QueryKind>,
    /// Runs the first or the second half of the queries, so that one can be kept for checking
    #[arg(long)]
    half: Option<u64>,
    /// The cells that a search asks for
    #[arg(long, default_value_t = 1024)]
    cells: usize,
    /// The queries that run at once
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

/// What `make` gives, which is kept at `path`.
fn kept<T: Serialize + DeserializeOwned>(path: &Path, make: impl FnOnce() -> T) -> T {
    if let Ok(bytes) = std::fs::read(path) {
        return from_bytes(&bytes).expect("a file that this version wrote");
    }
    let (value, unfinished) = (make(), path.with_extension("part"));
    std::fs::write(&unfinished, to_bytes(&value)).expect("the folder has room");
    std::fs::rename(unfinished, path).expect("the folder stays");
    value
}

fn request(values: Vec<f32>) -> Request {
    let (query, metric) = (Approximate { values, error: 0.0 }, Metric::Cosine);
    Request {
        query,
        from_examples: None,
        metric,
        limit: LIMIT,
        ceiling: f64::INFINITY,
        exhaustive: false,
    }
}

impl Options {
    fn frames_of(&self, segment: u64) -> std::ops::Range<u64> {
        segment * self.segment_rows..self.rows.min((segment + 1) * self.segment_rows)
    }

    /// Queries of all kinds of the mix that have a vector, in turns.
    fn queries(&self, world: &World) -> Vec<(QueryKind, MixQuery)> {
        let mix = MixArgs { kinds: Vec::new(), query_seed: 0 };
        let kinds =
            QueryKind::value_variants().iter().filter(|kind| mix.share(world, **kind) > 0.0);
        let rows = self.rows * u64::from(self.times) * if self.unseen { 100 } else { 1 };
        let all = (0..self.queries).cartesian_product(kinds).map(|(number, kind)| {
            let mix = MixArgs { kinds: vec![*kind], query_seed: 1 + *kind as u64 };
            mix.query(world, rows, number)
        });
        all.filter(|(_, query)| query.vector.is_some()).collect()
    }

    fn outlines(&self, world: &World, queries: &[(QueryKind, MixQuery)]) -> Vec<Outline> {
        let words = queries.iter().flat_map(|it| truth::words_of(&it.1)).unique().collect_vec();
        let outline = |segment: usize| {
            let path = self.folder.join(format!("segment-{segment}"));
            kept(&path, || Outline::new(world, self.frames_of(segment as u64), &words))
        };
        let segments = self.rows.div_ceil(self.segment_rows) as usize;
        (0..segments).into_par_iter().with_max_len(1).map(outline).collect()
    }

    /// The directory, and the cells of each query's true hits.
    fn prepare(
        &self,
        world: &World,
        queries: &[(QueryKind, MixQuery)],
    ) -> (Built, Vec<Vec<CellId>>) {
        std::fs::create_dir_all(&self.folder).expect("the folder can be made");
        let (start, outlines) = (Instant::now(), LazyCell::new(|| self.outlines(world, queries)));
        let tell = |what| eprintln!("{what} after {:.0?}", start.elapsed());
        let path = self.folder.join(format!("directory-{}", ObjectId::derived(&self.shape)));
        if self.rebuild {
            _ = std::fs::remove_file(&path);
        }
        let built = kept(&path, || {
            let cells: usize = outlines.iter().map(|it| it.part.cells()).sum();
            tell(format!("Building the directory of {cells} cells"));
            directory::build(&outlines, self.rows, &self.shape)
        });
        let truth = kept(&self.folder.join("truth"), || {
            tell("Finding the true hits".into());
            let queries = queries.iter().map(|it| &it.1).collect_vec();
            truth::hits(world, &outlines, &queries, self.deviations)
        });
        tell("Searching".into());
        (built, truth)
    }

    /// Which segments the runs leave to a `query`, unless asking those costs less than the directory.
    fn asked(&self, query: &MixQuery, segments: usize) -> Option<Vec<bool>> {
        let may_pass = |segment: u64, condition: &FilterClause| match condition {
            FilterClause::Captured(first, last) => {
                let frames = self.frames_of(segment);
                world::captured_at_micros(frames.start) <= *last
                    && *first < world::captured_at_micros(frames.end)
            }
            FilterClause::Equals("episode_id", _) => false,
            FilterClause::Is("model", model) => model != "v0",
            _ => true,
        };
        let is_asked = |segment| query.filter.iter().all(|it| may_pass(segment, it));
        let asked = (0..segments as u64).map(is_asked).collect_vec();
        let segments = asked.iter().filter(|it| **it).count() as u32;
        let rows = u64::from(segments) * self.segment_rows;
        SearchedSize { segments, rows }.favours_directory(self.rows).then_some(asked)
    }

    fn search(&self, query: &MixQuery) -> CellSearch {
        let (schema, body) = (world::schema(), query.request());
        let others = ["episode_id", "captured_at"];
        let filters = FILTERS.iter().chain(&others).map(|it| field(&schema, it)).collect_vec();
        let notes = [TextColumn { field: field(&schema, "notes"), analyzer: Analyzer::default() }];
        let (filter, text) = (body["filter"].as_str(), body["text"]["query"].as_str());
        CellSearch {
            filter: filter.map(|sql| lakepin_sql::predicate(sql, &schema, &filters).unwrap()),
            text: text.map(|words| TextQuery::parse(words, &notes).unwrap()),
            request: request(truth::vector_of(query).to_vec()),
            is_distinct: false,
            inquiry: Inquiry::of_cells(self.cells),
        }
    }
}

fn main() {
    let options = Options::parse();
    let world = World::new(1, options.dimensions, options.vectors);
    let queries = options.queries(&world);
    let (Built { tree, shards, segments }, truth) = options.prepare(&world, &queries);
    let objects = shards.iter().map(|(_, object, bytes)| (object.id, bytes.clone()));
    let disk = RwLock::new(objects.chain([(tree.0.id, tree.1)]).collect());
    let cache = Arc::new(UnboundedCache { disk, ..UnboundedCache::default() });
    let reads = || Reads::new(cache.clone());
    let tree = Tree::open(&reads(), tree.0).unwrap().into_sample(options.times);
    let index_of: foldhash::HashMap<_, u32> = segments.iter().zip(0..).collect();
    let open = |(stripe, object, _): (u32, _, _)| (stripe, Shard::open(&reads(), object).unwrap());
    let shards: Vec<_> = shards.into_par_iter().map(open).collect();

    let run = |number: usize| {
        let (kind, query) = &queries[number];
        let Some(asked) = options.asked(query, segments.len()) else { return (*kind, None) };
        let index = |id: &ObjectId| Some(index_of[id]).filter(|index| asked[*index as usize]);
        let indexes = |(_, shard): &(u32, Shard)| shard.segments().iter().map(index).collect_vec();
        let (indexes, search) = (shards.iter().map(indexes).collect_vec(), options.search(query));
        let mut laps = Laps::start();
        let list = |number| {
            let own = shards.iter().zip(&indexes).filter(|((stripe, _), _)| *stripe == number);
            let members = own.map(|((_, shard), indexes)| Member::new(shard, indexes)).collect();
            Stripe { tree: &tree, number, members }
                .list_metered(&reads(), &search, &mut laps)
                .unwrap()
        };
        let listings = (0..options.shape.stripes).map(list).collect_vec();
        (
            *kind,
            Some(Outcome::of(
                laps,
                &listings,
                options.cells,
                &truth[number],
                options.times as usize,
            )),
        )
    };
    let is_wanted = |number: &usize| {
        (options.kinds.is_empty() || options.kinds.contains(&queries[*number].0))
            && options.half.is_none_or(|half| half as usize == 1 + 2 * number / queries.len())
    };
    let numbers = (0..queries.len()).filter(is_wanted).collect_vec();
    // This brings the sets into memory.
    let has_sets = |number: &&usize| {
        !queries[**number].1.filter.is_empty() || !queries[**number].1.text.is_empty()
    };
    numbers.par_iter().filter(has_sets).for_each(|number| _ = run(*number));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build().unwrap();
    let outcomes: Vec<_> = pool.install(|| numbers.into_par_iter().map(run).collect());
    report::print(&world, &outcomes);
}
