//! A whole segment with its row map and mask: how many waves a search takes, and what damage does.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{ArrayRef, Int64Array, ListArray, StringArray};
use arrow::datatypes::Float32Type;
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{
    Block, Cache, CacheKey, ObjectId, ObjectRef, ObjectWriter, Reads, Result, all, run_in_memory,
};
use lakepin_segment::filter::Expression;
use lakepin_segment::text::{self, Analyzer, Bm25Ranking, TextQuery};
use lakepin_segment::vector::{self, Metric};
use lakepin_segment::{
    Address, Columns, Mask, RowMap, RowSet, Segment, SegmentBuilder, TextColumn, VectorColumn,
};

const ID: i32 = 1;
const NOTES: i32 = 2;
const MODEL: i32 = 3;
const EMBEDDING: i32 = 4;
const DIMENSIONS: usize = 16;

fn schema() -> Schema {
    let element = NestedField::list_element(5, PrimitiveType::Float.into(), false);
    let fields = [
        NestedField::required(ID, "id", PrimitiveType::Long.into()),
        NestedField::optional(NOTES, "notes", PrimitiveType::String.into()),
        NestedField::optional(MODEL, "model", PrimitiveType::String.into()),
        NestedField::optional(EMBEDDING, "embedding", Type::List(ListType::new(element.into()))),
    ];
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

fn columns() -> Columns {
    Columns {
        vectors: vec![VectorColumn { field: EMBEDDING, metric: Metric::L2 }],
        texts: vec![TextColumn { field: NOTES, analyzer: Analyzer::default() }],
        filters: vec![ID, MODEL, NOTES],
    }
}

/// A segment, its row map and its mask. Row `i` lies at position `i`, and every seventh is dead.
struct Stored {
    refs: [ObjectRef; 3],
    objects: Vec<(ObjectId, Bytes)>,
    vectors: Vec<Vec<f32>>,
    notes: Vec<Option<String>>,
}

fn build(rows: u32) -> Stored {
    let rng = &mut Rng::with_seed(1);
    let vectors = (0..rows).map(|_| (0..DIMENSIONS).map(|_| rng.f32()).collect_vec()).collect_vec();
    let words = ["cup", "slipped", "the", "the", "grip", "lost"];
    let mut note = || (0..rng.u32(..40)).map(|_| words[rng.usize(..words.len())]).join(" ");
    let notes = (0..rows).map(|row| (row % 11 > 0).then(&mut note)).collect_vec();
    let lists = vectors.iter().map(|values| Some(values.iter().copied().map(Some)));
    let batch: [ArrayRef; 4] = [
        Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(lists)),
        Arc::new(StringArray::from(notes.clone())),
        Arc::new(Int64Array::from_iter_values(0..rows.into())),
        Arc::new(StringArray::from_iter_values((0..rows).map(|row| format!("v{}", row % 3)))),
    ];
    let mut builder = SegmentBuilder::new(&columns(), &schema()).unwrap();
    builder.push(&batch).unwrap();
    let built = builder.finish().unwrap();
    let places = built.numbering.arrival_of.iter().map(|&at| Some((0, at.into()))).collect_vec();
    let dead: RowSet = built.numbering.number_of.iter().copied().step_by(7).collect();
    let written =
        [(built.object, built.bytes), RowMap::write(&["file".into()], &places), Mask::write(&dead)];
    let refs = written.each_ref().map(|(object, _)| *object);
    Stored { refs, objects: written.map(|(at, bytes)| (at.id, bytes)).into(), vectors, notes }
}

struct Mounted {
    segment: Segment,
    map: RowMap,
    mask: Mask,
}

fn mount(reads: &Reads, [segment, map, mask]: [ObjectRef; 3]) -> Result<Mounted> {
    let (segment, map, mask) =
        (Segment::open(reads, segment), RowMap::open(reads, map), Mask::open(reads, mask));
    Ok(Mounted { segment: segment?, map: map?, mask: mask? })
}

fn text_query(query: &str) -> TextQuery {
    TextQuery::parse(query, &columns().texts).unwrap()
}

impl Mounted {
    fn filter(&self, reads: &Reads, sql: &str) -> Result<RowSet> {
        let predicate = lakepin_sql::predicate(sql, &schema(), &columns().filters).unwrap();
        let Self { segment, .. } = self;
        predicate.evaluate(reads, segment.id(), segment.rows(), &|field| segment.filter(field))
    }

    /// The addresses of the candidates of the typical query.
    fn nearest(&self, reads: &Reads, query: &[f32]) -> Result<Vec<Address>> {
        let (object, segment) = (self.segment.id(), &self.segment);
        let Some(part) = segment.vector(EMBEDDING) else {
            return Ok(Vec::new());
        };
        part.hint(reads, object);
        let words = segment.texts().matches(reads, &text_query("\"cup slipped\" -lost"));
        let sets = all([words, self.filter(reads, "model = 'v1' AND id >= 100")])?;
        let rows = &RowSet::intersection(&sets).and_not(self.mask.dead());
        let query = vector::Approximate { values: query.to_vec(), error: 0.0 };
        let (metric, ceiling) = (Metric::L2, f64::INFINITY);
        let request = vector::Request {
            query,
            from_examples: None,
            metric,
            limit: 10,
            ceiling,
            exhaustive: false,
        };
        let segments = vector::Segments {
            scopes: &[vector::VectorScope { segment: 0, object, part, rows }],
            group_of: None,
            addresses_of: &|_, rows| self.map.addresses(reads, rows),
            will_need: &|_, rows| self.map.hint(reads, rows),
        };
        let found = segments.run(reads, &request, &vector::ScanRound::ScanAll)?;
        Ok(found.candidates.into_iter().map(|candidate| candidate.address).collect())
    }

    /// The lowest addresses of each of the best `ties` ties by BM25.
    fn best(&self, reads: &Reads, query: &str, ties: usize) -> Result<Vec<Vec<(u32, Address)>>> {
        let (texts, query) = (self.segment.texts(), text_query(query));
        texts.hint(reads, &query);
        let statistics = texts.statistics(reads, &query, Some(&self.mask))?;
        let rows = &texts.matches(reads, &query)?.and_not(self.mask.dead());
        let scopes = [text::TextScope { texts, rows }];
        let ranking = Bm25Ranking::new(reads, &query, &statistics, &scopes, None)?;
        all(ranking.take(ties).map(|tie| self.map.first(reads, &tie?.rows[0].1, None, 10)))
    }

    /// Reads every part in every way. Returns how many of the ways failed.
    fn failures(&self, reads: &Reads) -> usize {
        let object = self.segment.id();
        let rows = RowSet::all(self.segment.rows());
        let mut failed = vec![
            self.nearest(reads, &[0.5; DIMENSIONS]).is_err(),
            self.best(reads, "cup the OR \"the grip\" OR -lost", usize::MAX).is_err(),
            self.filter(reads, "notes LIKE 'the%' OR model IS NULL OR id IN (3, 500)").is_err(),
            self.map.spans(reads).is_err(),
        ];
        for part in columns().filters.into_iter().flat_map(|field| self.segment.filter(field)) {
            failed.push(
                part.facets(reads, object, &rows, (&Expression::column(0), usize::MAX), None)
                    .is_err(),
            );
            failed.push(part.in_order(reads, object, &rows, true, None, 50).is_err());
            failed.push(part.column(reads, object).map(|column| column.group(9)).is_err());
        }
        if let Some(part) = self.segment.vector(EMBEDDING) {
            failed.push(part.rankable(reads, object).is_err());
            failed.push(part.approximate(reads, object, 9).is_err());
        }
        failed.into_iter().filter(|&failed| failed).count()
    }
}

#[test]
fn a_cold_search_takes_two_waves_before_the_rows() {
    let Stored { refs, objects, vectors, notes } = build(60_000);
    let (mounted, waves) = run_in_memory(&objects, |reads| mount(reads, refs)).unwrap();
    assert_eq!((mounted.segment.rows(), waves), (60_000, 1));
    let matches = |row: usize| {
        let says = |words| notes[row].as_ref().is_some_and(|note| note.contains(words));
        says("cup slipped") && !says("lost") && row % 3 == 1 && row >= 100 && !row.is_multiple_of(7)
    };
    let example = (0..60_000).find(|&row| matches(row)).unwrap();
    let (found, waves) =
        run_in_memory(&objects, |reads| mounted.nearest(reads, &vectors[example])).unwrap();
    assert!(waves <= 2 && found.len() >= 10, "{waves} waves");
    assert_eq!(found[0].position, example as u64);
    assert!(found.iter().all(|address| matches(address.position as usize)));
    let (ties, waves) =
        run_in_memory(&objects, |reads| mounted.best(reads, "\"the cup\" OR grip", 5)).unwrap();
    assert!(waves <= 2 && ties.len() == 5, "{waves} waves");
}

#[test]
fn a_segment_without_rows_has_no_hits() {
    let Stored { refs, objects, .. } = build(0);
    let reads = Reads::of_objects(objects);
    let mounted = mount(&reads, refs).unwrap();
    assert_eq!(mounted.nearest(&reads, &[0.5; DIMENSIONS]), Ok(vec![]));
    assert_eq!(mounted.best(&reads, "cup OR -lost", 1), Ok(vec![]));
}

#[test]
fn a_wrong_batch_is_refused_by_its_column() {
    let texts_only = Columns { texts: columns().texts, ..Columns::default() };
    let mut builder = SegmentBuilder::new(&texts_only, &schema()).unwrap();
    assert_eq!(
        builder.push(&[]).unwrap_err().to_string(),
        "a batch needs columns of one length, 1 in all"
    );
    let refusal = builder.push(&[Arc::new(Int64Array::from(vec![1]))]).unwrap_err();
    assert!(refusal.to_string().starts_with("column notes: "), "{refusal}");
    let unknown = Columns { filters: vec![99], ..Columns::default() };
    assert!(SegmentBuilder::new(&unknown, &schema()).is_err());
}

/// A disk that damages some of the blocks that it is asked for, and gives every range that it
/// returns a right checksum, as a faulty writer would.
struct Damaging {
    objects: Vec<(ObjectId, Bytes)>,
    seed: u64,
    damaged: AtomicUsize,
}

impl Cache for Damaging {
    fn value(&self, _: CacheKey) -> Option<Arc<dyn Any + Send + Sync>> {
        None
    }

    fn keep_value(&self, _: CacheKey, _: Arc<dyn Any + Send + Sync>, _: usize) {}

    fn stored(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let index = self.objects.iter().position(|(id, _)| *id == object)?;
        let (start, end) = (range.start as usize, range.end as usize);
        let overhead = Block::OVERHEAD as usize;
        let mut payload = self.objects[index].1.get(start..end.checked_sub(overhead)?)?.to_vec();
        let rng = &mut Rng::with_seed(self.seed << 32 | (index as u64) << 30 | range.start);
        if rng.u8(..5) == 0 && !payload.is_empty() {
            self.damaged.fetch_add(1, Ordering::Relaxed);
            // Counts and widths come first in a block, so early bytes are hit most.
            let at = (payload.len() as f64 * rng.f64().powi(rng.i32(1..=3))) as usize;
            let (random, flipped) = (rng.u8(..), payload[at] ^ 1 << rng.u8(..8));
            let byte = rng.choice([0, 0xFF, random, flipped]).unwrap();
            let len = rng.choice([1, 1, 1, 4, 9]).unwrap();
            payload.iter_mut().skip(at).take(len).for_each(|place| *place = byte);
        }
        let mut writer = ObjectWriter::named(object);
        if start > 0 {
            writer.block(&vec![0; start.checked_sub(overhead)?]);
        }
        writer.block(&payload);
        Some(writer.finish(&()).1.slice(start..end))
    }

    fn keep_stored(&self, _: ObjectId, _: u64, _: Bytes) {}

    fn forget_stored(&self, _: ObjectId, _: Range<u64>) {}
}

/// `LAKEPIN_FUZZ_SEEDS` lengthens the run.
#[test]
fn damage_behind_a_right_checksum_never_panics() {
    let Stored { refs, objects, .. } = build(1_200);
    let seeds = std::env::var("LAKEPIN_FUZZ_SEEDS").map_or(1_000, |seeds| seeds.parse().unwrap());
    let (mut noticed, mut panicked) = (0, Vec::new());
    for seed in 0..seeds {
        let disk = Arc::new(Damaging { objects: objects.clone(), seed, damaged: 0.into() });
        let reads = Reads::new(disk.clone());
        let search = || mount(&reads, refs).map_or(1, |mounted| mounted.failures(&reads));
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(search)) {
            Ok(0) => {}
            Ok(_) if disk.damaged.load(Ordering::Relaxed) > 0 => noticed += 1,
            Ok(_) => panic!("seed {seed} failed without damage"),
            Err(_) => panicked.push(seed),
        }
    }
    assert!(panicked.is_empty(), "these seeds panicked: {panicked:?}");
    assert!(noticed > seeds / 4);
}

#[test]
fn a_segment_whose_start_was_taken_out_while_it_was_built_is_whole() {
    let (mut builder, mut pieces) = (SegmentBuilder::new(&columns(), &schema()).unwrap(), vec![]);
    let frame = |row: i64| {
        let mut episode = Rng::with_seed(row as u64 / 100).fork();
        [(); DIMENSIONS].map(|()| episode.f32() + episode.f32() * (row % 100) as f32 / 1e3)
    };
    for ids in (0..7).map(|batch| batch * 10_000..(batch + 1) * 10_000) {
        let lists = ids.clone().map(|row| Some(frame(row).map(Some)));
        let vectors = Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(lists));
        let texts = Arc::new(StringArray::from_iter_values(ids.clone().map(|_| "cup")));
        builder
            .push(&[vectors, texts.clone(), Arc::new(Int64Array::from_iter_values(ids)), texts])
            .unwrap();
        pieces.extend(builder.take_start(1));
    }
    let built = builder.finish().unwrap();
    assert_eq!(pieces.len(), 2);
    let whole = Bytes::from([pieces.concat(), built.bytes.into()].concat());
    assert_eq!(built.object.verify_whole(&whole), Ok(()));
    let reads = Reads::of_objects([(built.object.id, whole)]);
    let segment = Segment::open(&reads, built.object).unwrap();
    for (row, number) in (0..).zip(built.numbering.number_of).step_by(97) {
        let found = segment.vector(EMBEDDING).unwrap().approximate(&reads, segment.id(), number);
        let found = found.unwrap().unwrap();
        assert!(Metric::L2.distance(&found.values, &frame(row)).sqrt() <= found.error.into());
    }
}
