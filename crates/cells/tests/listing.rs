//! Compares what a directory lists with what the segments themselves hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, ListArray, StringArray};
use arrow::datatypes::{Float32Type, Int64Type};
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads, UnboundedCache, all, run_in_memory};
use lakepin_cells::{
    CellSearch, IncomingEntries, Member, Shard, Stripe, Trainer, Tree, write_shards,
};
use lakepin_nearest::{Coverage, Inquiry, Search, SearchStep, StripeReport};
use lakepin_segment::text::{Analyzer, TextQuery};
use lakepin_segment::vector::{Approximate, CellId, Metric, Request, Segments, VectorScope};
use lakepin_segment::{
    Address, Columns, RowSet, Segment, SegmentBuilder, TextColumn, VectorColumn,
};

const VECTOR: i32 = 1;
const FILTERS: [i32; 3] = [3, 4, 5];
const DIMENSIONS: usize = 48;
const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];

fn schema() -> Schema {
    use PrimitiveType::{Double, Float, Long, String};
    let list = |id, kind: PrimitiveType| {
        Type::List(ListType::new(NestedField::list_element(id, kind.into(), false).into()))
    };
    let kinds = [
        ("embedding", list(20, Float)),
        ("notes", String.into()),
        ("site", String.into()),
        ("tags", list(21, Long)),
        ("force", Double.into()),
    ];
    let fields = (1..).zip(kinds).map(|(id, (name, kind))| NestedField::optional(id, name, kind));
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

fn columns(metric: Metric) -> Columns {
    let texts = vec![TextColumn { field: 2, analyzer: Analyzer::default() }];
    Columns {
        vectors: vec![VectorColumn { field: VECTOR, metric }],
        texts,
        filters: FILTERS.into(),
    }
}

fn near(rng: &mut Rng, point: &[f32], size: f32) -> Vec<f32> {
    point.iter().map(|value| value + size * (0..12).map(|_| rng.f32() - 0.5).sum::<f32>()).collect()
}

fn word(rng: &mut Rng) -> String {
    format!("w{}", 3_000f64.powf(rng.f64()) as u32)
}

/// Episodes of 100 frames in 60 scenes.
fn frames(rng: &mut Rng, rows: usize) -> Vec<Vec<f32>> {
    let episode = |_| {
        let scene = near(&mut Rng::with_seed(rng.u64(..60)), &[0.5; DIMENSIONS], 1.0);
        let start = near(rng, &scene, 0.6);
        (0..100).map(|_| near(rng, &start, 0.3)).collect_vec()
    };
    (0..rows / 100).flat_map(episode).collect()
}

/// Segments, and a directory whose levels were entered, merged, and outlived a segment.
struct Fixture {
    metric: Metric,
    reads: Reads,
    /// Each with its vectors, by number.
    segments: Vec<(Segment, Vec<Vec<f32>>)>,
    tree: Tree,
    /// Each with its stripe.
    shards: Vec<(u32, Shard)>,
    objects: Vec<(ObjectId, Bytes)>,
    /// How many of its searches took the closer look.
    looks: std::cell::Cell<u32>,
}

/// Some segments have nulls, and some have too many sites to list.
fn segment(
    rng: &mut Rng,
    metric: Metric,
    vectors: &[Vec<f32>],
    reads: &Reads,
) -> (Segment, Vec<Vec<f32>>) {
    let (sites, nulls, seed) =
        (*rng.choice(&[8, 8, 2000]).unwrap(), rng.bool(), rng.u64(..1 << 60));
    let rows = || 0..vectors.len();
    let label = |row: usize, kinds| {
        let kinds_apart = if kinds > 100 { row } else { row / 100 };
        Some(Rng::with_seed(seed + kinds_apart as u64).i64(0..kinds))
            .filter(|it| !nulls || *it != 5)
    };
    let lists = vectors.iter().map(|row| Some(row.iter().copied().map(Some)));
    let tags = rows().map(|row| label(row, 9).map(|tag| (tag..tag + tag % 3).map(Some)));
    let batch: [ArrayRef; 5] = [
        Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(lists)),
        Arc::new(StringArray::from_iter_values(rows().map(|_| word(rng) + " " + &word(rng)))),
        Arc::new(
            rows().map(|row| Some(format!("s{}", label(row, sites)?))).collect::<StringArray>(),
        ),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(tags)),
        Arc::new(Float64Array::from_iter_values(rows().map(|_| rng.f64()))),
    ];
    let mut builder = SegmentBuilder::new(&columns(metric), &schema()).unwrap();
    builder.push(&batch).unwrap();
    let built = builder.finish().unwrap();
    reads.supply(built.object.id, 0, built.bytes);
    let by_number = built.numbering.arrival_of.iter().map(|row| vectors[*row as usize].clone());
    (Segment::open(reads, built.object).unwrap(), by_number.collect())
}

impl Fixture {
    fn new(rng: &mut Rng, metric: Metric, rows: &[Vec<f32>]) -> Self {
        let (reads, stripes) = (Reads::of_objects([]), rng.u32(1..4));
        let chunks = rows.chunks(rows.len() / 8);
        let mut segments = chunks.map(|rows| segment(rng, metric, rows, &reads)).collect_vec();
        let mut trainer = Trainer::new(VECTOR, metric, DIMENSIONS);
        for (segment, _) in &segments[..6] {
            trainer.add(&reads, (segment.id(), segment.vector(VECTOR).unwrap()), 1.0, 6).unwrap();
        }
        let (object, bytes) = trainer.finish(rows.len() as u64, stripes).unwrap().write();
        let tree = Tree::open(&Reads::of_objects([(object.id, bytes)]), object).unwrap();

        let mut objects = Vec::new();
        let mut write = |sources: Vec<IncomingEntries>, parts: u32| -> Vec<ObjectRef> {
            let written = write_shards(&tree, &sources, parts, 0..stripes * parts).unwrap();
            objects.extend(written.iter().map(|(object, bytes)| (object.id, bytes.clone())));
            written
                .into_iter()
                .map(|(object, bytes)| (reads.supply(object.id, 0, bytes), object).1)
                .collect()
        };
        let enter = |(segment, _): &(Segment, _)| {
            let source = IncomingEntries::of_segment(&reads, &tree, segment).unwrap();
            source.with_marks(&reads, &tree, segment.vector(VECTOR).unwrap()).unwrap()
        };
        let mut levels =
            segments.chunks(3).map(|some| write(some.iter().map(enter).collect(), 1)).collect_vec();
        let gone = segments.remove(rng.usize(..6)).0.id();
        let kept =
            |shard| IncomingEntries::of_shard(&reads, shard, |segment| segment != gone).unwrap();
        let merged = write(levels.drain(..2).flatten().map(kept).collect(), 2);
        segments.remove(rng.usize(..segments.len()));
        rng.shuffle(&mut segments);
        let shards = [merged, levels.remove(0)].into_iter().flat_map(|level| {
            let each = level.len() as u32 / stripes;
            (0..).zip(level).map(move |(number, object)| (number / each, object))
        });
        let shards =
            shards.map(|(stripe, object)| (stripe, Shard::open(&reads, object).unwrap())).collect();
        Self { metric, reads, segments, tree, shards, objects, looks: 0.into() }
    }

    fn request(&self, query: &[f32]) -> Request {
        let query = Approximate { values: query.to_vec(), error: 0.0 };
        Request {
            query,
            from_examples: None,
            metric: self.metric,
            limit: 10,
            ceiling: f64::INFINITY,
            exhaustive: false,
        }
    }

    /// Each stripe's listing of the segments that are `asked`, with nothing cached.
    fn answer(&self, search: &CellSearch, asked: &RowSet) -> Vec<StripeReport> {
        let index_of = |id: &ObjectId| self.segments.iter().position(|it| it.0.id() == *id);
        let indexes = |shard: &Shard| {
            let indexes = shard.segments().iter().map(index_of);
            indexes.map(|index| Some(index? as u32).filter(|it| asked.contains(*it))).collect_vec()
        };
        let indexes = self.shards.iter().map(|(_, shard)| indexes(shard)).collect_vec();
        let list = |reads: &Reads| {
            all((0..self.tree.stripes()).map(|number| {
                let own =
                    self.shards.iter().zip(&indexes).filter(|((stripe, _), _)| *stripe == number);
                let members =
                    own.map(|((_, shard), indexes)| Member::new(shard, indexes)).collect();
                Stripe { tree: &self.tree, number, members }.answer(reads, search)
            }))
        };
        let (reports, waves) = run_in_memory(&self.objects, list).unwrap();
        assert!(waves <= usize::from(search.filter.is_some() || search.text.is_some()));
        reports
    }

    /// The rows of each segment that match.
    fn rows(&self, search: &CellSearch) -> Vec<RowSet> {
        let of_segment = |(it, _): &(Segment, _)| {
            let filter = search.filter.iter();
            let filtered = filter.map(|filter| {
                filter.evaluate(&self.reads, it.id(), it.rows(), &|field| it.filter(field))
            });
            let worded = search.text.iter().map(|text| it.texts().matches(&self.reads, text));
            filtered
                .chain(worded)
                .fold(RowSet::all(it.rows()), |rows, more| rows.and(&more.unwrap()))
        };
        self.segments.iter().map(of_segment).collect()
    }

    /// The recall of a search for `query` among all rows.
    fn unfiltered_recall(&self, query: &[f32]) -> f64 {
        let request = self.request(query);
        self.recall(CellSearch {
            filter: None,
            text: None,
            request,
            is_distinct: false,
            inquiry: Inquiry::of_cells(0),
        })
        .0
    }

    /// The share of the best rows that a search through the directory finds, and the cells that it scans.
    fn recall(&self, cell_search: CellSearch) -> (f64, u64) {
        let rows = self.rows(&cell_search);
        let scopes = (0..).zip(&self.segments).zip(&rows).map(|((segment, (it, _)), rows)| {
            VectorScope { segment, object: it.id(), part: it.vector(VECTOR).unwrap(), rows }
        });
        let address = |row: &u32| Address { file: "".into(), position: (*row).into() };
        let segments = Segments {
            scopes: &scopes.collect_vec(),
            group_of: None,
            addresses_of: &|_, rows| Ok(rows.iter().map(address).collect()),
            will_need: &|_, _| {},
        };
        // Segments of so many rows would take longer to rank their cells than any list does.
        let all = RowSet::all(rows.len() as u32);
        let coverage =
            Coverage::new(all.clone(), Some((&all, 0)), |_| 199_000_000 / rows.len() as u64);
        let mut search = Search::new(cell_search.request.clone(), None, coverage);
        while let Some(SearchStep { round, inquiry }) = search.step().cloned() {
            let request = search.request().clone();
            let found =
                round.map(|(round, _)| segments.run(&self.reads, &request, &round).unwrap());
            let list = |inquiry| {
                self.answer(&CellSearch { request, inquiry, ..cell_search.clone() }, &all)
            };
            search.advance(found, inquiry.map(list).unwrap_or_default());
        }
        self.looks.set(self.looks.get() + u32::from(search.work().has_looked));
        let (query, cells) = (&cell_search.request.query.values, search.work().cells);
        let score = |segment: usize, row: u32| {
            self.metric.distance(query, &self.segments[segment].1[row as usize])
        };
        let matches = rows
            .iter()
            .enumerate()
            .flat_map(|(segment, rows)| rows.iter().map(move |row| score(segment, row)));
        let best = matches.k_smallest_by(10, f64::total_cmp).collect_vec();
        let found = search
            .finish()
            .into_iter()
            .map(|it| score(it.cell.segment as usize, it.row))
            .collect_vec();
        assert!(found.len() >= best.len());
        let right =
            found.iter().filter(|score| Some(*score) <= best.last()).count().min(best.len());
        (if best.is_empty() { 1.0 } else { right as f64 / best.len() as f64 }, cells)
    }
}

fn random_filter(rng: &mut Rng, depth: u32) -> String {
    let (label, kind) = (rng.u8(..9), rng.u8(if depth == 0 { 3 } else { 0 }..9));
    let sign = rng.choice(["=", "=", "<", ">=", "<>"]).unwrap();
    let mut inner = || random_filter(rng, depth - 1);
    match kind {
        0 => format!("NOT ({})", inner()),
        1 => format!("({} AND {})", inner(), inner()),
        2 => format!("({} OR {})", inner(), inner()),
        3 | 4 => format!("site {sign} 's{label}'"),
        5 => format!("list_contains(tags, {label})"),
        6 => format!("force > 0.99{label}"),
        7 => "site IS NULL".to_owned(),
        _ => format!("site LIKE '%{label}'"),
    }
}

fn random_search(rng: &mut Rng, request: Request, cells: usize) -> CellSearch {
    let sql = rng.bool().then(|| random_filter(rng, 2));
    let [a, b] = [word(rng), word(rng)];
    let words = [
        a.clone(),
        format!("{a} OR {b}"),
        format!("{a} -{b}"),
        format!("{a}*"),
        format!("\"{a} w1\""),
    ];
    let words = rng.choice(words).filter(|_| rng.bool());
    CellSearch {
        filter: sql.map(|sql| lakepin_sql::predicate(&sql, &schema(), &FILTERS).unwrap()),
        text: words.map(|words| TextQuery::parse(&words, &columns(request.metric).texts).unwrap()),
        request,
        is_distinct: false,
        inquiry: Inquiry::of_cells(cells),
    }
}

#[test]
fn a_whole_listing_has_each_cell_with_a_match_once_and_rules_out_many() {
    let (mut listed_cells, mut all_cells) = (0, 0);
    for (seed, metric) in (0..).zip(METRICS) {
        let rng = &mut Rng::with_seed(seed);
        let rows = frames(rng, 24_000);
        let fixture = Fixture::new(rng, metric, &rows);
        for _ in 0..300 {
            let search = random_search(rng, fixture.request(&rows[0]), 1 << 20);
            let share = *rng.choice(&[1.0, 1.0, 0.7, 0.3]).unwrap();
            let asked: RowSet =
                (0..fixture.segments.len() as u32).filter(|_| rng.f32() < share).collect();
            let reports = fixture.answer(&search, &asked);
            let listings = reports.into_iter().map(|it| it.listing.unwrap()).collect_vec();
            let listed = listings.iter().flat_map(|it| &it.cells).map(|it| it.cell).collect_vec();
            assert!(
                listings.iter().all(|listing| listing.is_complete) && listed.iter().all_unique()
            );
            assert!(listed.iter().all(|cell| asked.contains(cell.segment)));
            let (listed, matching) = (BTreeSet::from_iter(listed), fixture.rows(&search));
            for segment in asked.iter() {
                let (it, _) = &fixture.segments[segment as usize];
                let part = it.vector(VECTOR).unwrap();
                let cell_of = part.cell_finder(&fixture.reads, it.id()).unwrap();
                let mut cells = matching[segment as usize].iter().filter_map(cell_of);
                assert!(cells.all(|cell| listed.contains(&CellId { segment, cell })), "{search:?}");
                all_cells += part.cells();
            }
            listed_cells += listed.len();
        }
    }
    assert!(listed_cells < all_cells * 3 / 4, "{listed_cells} of {all_cells}");
}

#[test]
fn a_level_keeps_its_shards_sets_together_and_lists_what_each_does_alone() {
    let rng = &mut Rng::with_seed(7);
    let rows = frames(rng, 24_000);
    let fixture = Fixture::new(rng, Metric::L2, &rows);
    let new_cache = || {
        let disk = fixture.objects.iter().cloned().collect::<foldhash::HashMap<_, _>>().into();
        Arc::new(UnboundedCache { disk, ..UnboundedCache::default() })
    };
    let level = [&fixture.shards[0].1, &fixture.shards[1].1];
    let indexes = (0..level[0].segments().len() as u32).map(Some).collect_vec();
    let listed = |shards: &[&Shard], cache: &Arc<UnboundedCache>, search: &CellSearch| {
        let members = shards.iter().map(|shard| Member::new(shard, &indexes)).collect();
        let stripe = Stripe { tree: &fixture.tree, number: 0, members };
        let listing = stripe.list(&Reads::new(cache.clone()), search).unwrap();
        listing.cells.into_iter().map(|it| it.cell).collect::<BTreeSet<_>>()
    };
    let shared = new_cache();
    for _ in 0..300 {
        let search = random_search(rng, fixture.request(&rows[0]), 1 << 20);
        let [first, second] = level.map(|shard| listed(&[shard], &new_cache(), &search));
        assert_eq!(listed(&level, &shared, &search), &first | &second, "{search:?}");
        let (of_word, cache) = (CellSearch { filter: None, ..search }, new_cache());
        listed(&level, &cache, &of_word);
        let of_one = new_cache();
        listed(&level[..1], &of_one, &of_word);
        assert_eq!(cache.memory.read().len(), of_one.memory.read().len());
    }
}

#[test]
fn searches_find_the_best_rows_in_a_small_part_of_the_cells() {
    for (seed, metric) in (10..).zip(METRICS) {
        let rng = &mut Rng::with_seed(seed);
        let rows = frames(rng, 480_000);
        let fixture = Fixture::new(rng, metric, &rows);
        let (mut recall, mut cells) = (0.0, 0);
        for query in frames(rng, 6_000).iter().step_by(100) {
            let (own, scanned) = fixture.recall(random_search(rng, fixture.request(query), 0));
            (recall, cells) = (recall + own / 60.0, cells + scanned / 60);
        }
        assert!(recall >= 0.97 && cells < 900, "{metric}: {recall} in {cells} cells");
    }
}

#[test]
fn rare_rows_that_their_groups_hide_are_found() {
    for (seed, metric) in (20..).zip(METRICS) {
        let rng = &mut Rng::with_seed(seed);
        let mut rows = frames(rng, 320_000);
        let events = (0..20).map(|_| near(rng, &[0.0; DIMENSIONS], 1.5)).collect_vec();
        for event in events.iter().flat_map(|event| [event; 16]) {
            let row = rng.usize(..rows.len());
            rows[row].iter_mut().zip(event).for_each(|(value, step)| *value += step);
        }
        let fixture = Fixture::new(rng, metric, &rows);
        let search = |query: &Vec<f32>| fixture.unfiltered_recall(query);
        let recall = events.iter().map(search).sum::<f64>() / events.len() as f64;
        assert!(
            recall >= 0.95 && fixture.looks.get() == 0,
            "{metric}: {recall}, {:?}",
            fixture.looks
        );
    }
}

#[test]
fn recall_holds_whatever_the_scales_of_dimensions_and_rows() {
    type Reshape = fn(&mut Rng, &mut [f32]);
    fn scale(row: &mut [f32], factor: f32) {
        row.iter_mut().for_each(|value| *value *= factor);
    }
    let shapes: [(&str, Reshape); 8] = [
        ("one long axis", |_, row| row[0] *= 1_000.0),
        ("one noisy long axis", |rng, row| row[0] = 1_000.0 * rng.f32()),
        ("some long rows", |rng, row| scale(row, if rng.u8(..20) == 0 { 2.0 } else { 1.0 })),
        ("far from zero", |_, row| row.iter_mut().for_each(|value| *value += 3_000.0)),
        ("huge", |_, row| scale(row, 1e36)),
        ("tiny", |_, row| scale(row, 1e-30)),
        ("a few wild rows", |rng, row| scale(row, if rng.u16(..3_000) == 0 { 1e30 } else { 1.0 })),
        ("all the same", |_, row| row.fill(1.0)),
    ];
    for ((name, reshape), metric) in shapes.into_iter().cartesian_product([Metric::L2, Metric::Dot])
    {
        let rng = &mut Rng::with_seed(30);
        let mut rows = frames(rng, 202_400);
        // Under dot, queries that are far from zero would all have the same hits.
        let reshaped =
            if (name, metric) == ("far from zero", Metric::Dot) { 200_000 } else { rows.len() };
        rows[..reshaped].iter_mut().for_each(|row| reshape(rng, row));
        let (rows, queries) = rows.split_at(200_000);
        let fixture = Fixture::new(rng, metric, rows);
        let search = |query: &Vec<f32>| fixture.unfiltered_recall(query);
        let recall = queries.iter().step_by(100).map(search).sum::<f64>() / 24.0;
        assert!(recall >= 0.95, "{name} under {metric}: {recall}");
    }
}
