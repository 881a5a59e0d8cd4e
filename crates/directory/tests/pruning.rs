//! Compares what a directory says with what the segments themselves answer.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, StringArray};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, run_in_memory};
use lakepin_directory::{Directory, Effort, Run, RunBuilder, SegmentSummary};
use lakepin_segment::text::{Analyzer, Bm25Ranking, Statistics, Term, TextQuery, TextScope};
use lakepin_segment::{Columns, RowSet, Segment, SegmentBuilder, TextColumn};

const FILTERS: [i32; 7] = [3, 4, 5, 6, 7, 8, 9];
const ROWS: i64 = 200;

fn schema() -> Schema {
    use PrimitiveType::{Boolean, Double, Long, String};
    let tags = ListType::new(NestedField::list_element(20, Long.into(), false).into());
    let kinds: [(_, Type); _] = [
        ("notes", String.into()),
        ("task", String.into()),
        ("id", Long.into()),
        ("uuid", String.into()),
        ("site", String.into()),
        ("tags", Type::List(tags)),
        ("score", Double.into()),
        ("reviewed", Boolean.into()),
        ("late", Long.into()),
    ];
    let fields = (1..).zip(kinds).map(|(id, (name, kind))| NestedField::optional(id, name, kind));
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

fn texts(fields: &[i32]) -> Vec<TextColumn> {
    fields.iter().map(|&field| TextColumn { field, analyzer: Analyzer::default() }).collect()
}

fn uuid(id: i64) -> String {
    format!("{:016x}", Rng::with_seed(id as u64).u64(..))
}

fn word(rng: &mut Rng) -> String {
    format!("w{}", 3_000f64.powf(rng.f64()) as u32)
}

/// Some of its columns are null throughout, and the first segments lack two.
fn segment(rng: &mut Rng, number: i64, reads: &Reads) -> Segment {
    let (ids, null_share) = (number * ROWS..(number + 1) * ROWS, rng.choice([0.0, 0.0, 0.1, 1.0]));
    let (sites, is_reviewed) = ([rng.u8(..30), rng.u8(..30), rng.u8(..30)], rng.bool());
    let mut nulls = rng.fork();
    let mut present =
        || ids.clone().map(|id| (Some(nulls.f64()) >= null_share).then_some(id)).collect_vec();
    let mut sentences = |most: usize| {
        let sentence = |_| (0..rng.usize(..most)).map(|_| word(rng)).join(" ");
        Arc::new(ids.clone().map(sentence).map(Some).collect::<StringArray>()) as ArrayRef
    };
    let (notes, task) = (sentences(12), sentences(3));
    let site = |id: i64| format!("site{}", sites[id as usize % 3]);
    let tags = |id: i64| (0..id % 3).map(move |tag| Some(7 * (number + tag)));
    let mut batch: Vec<ArrayRef> = vec![
        notes,
        task,
        Arc::new(Int64Array::from_iter_values(ids.clone())),
        Arc::new(StringArray::from_iter_values(ids.clone().map(uuid))),
        Arc::new(present().into_iter().map(|id| id.map(site)).collect::<StringArray>()),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
            present().into_iter().map(|id| id.map(tags)),
        )),
        Arc::new(present().into_iter().map(|id| Some(id? as f64 / 3.0)).collect::<Float64Array>()),
        Arc::new(present().into_iter().map(|id| id.map(|_| is_reviewed)).collect::<BooleanArray>()),
        Arc::new(present().into_iter().map(|id| Some(id? * 5)).collect::<Int64Array>()),
    ];
    let mut columns = Columns { vectors: vec![], texts: texts(&[1, 2]), filters: FILTERS.into() };
    if number < 5 {
        _ = (columns.filters.pop(), batch.pop(), columns.texts.pop(), batch.remove(1));
    }
    let mut builder = SegmentBuilder::new(&columns, &schema()).unwrap();
    builder.push(&batch).unwrap();
    let built = builder.finish().unwrap();
    reads.supply(built.object.id, 0, built.bytes);
    Segment::open(reads, built.object).unwrap()
}

/// A version whose runs were built, merged, and outlived some of their segments.
struct Fixture {
    reads: Arc<Reads>,
    segments: Vec<Segment>,
    directory: Directory,
    bodies: Vec<(ObjectId, Bytes)>,
}

impl Fixture {
    fn new(rng: &mut Rng, count: i64, uncovered: usize) -> Self {
        let (reads, mut bodies) = (Arc::new(Reads::of_objects([])), Vec::new());
        let mut segments = (0..count).map(|number| segment(rng, number, &reads)).collect_vec();
        let mut finish = |builder: RunBuilder| {
            let built = builder.finish().unwrap();
            reads.supply(built.outline.0.id, 0, built.outline.1);
            reads.supply(built.body.0.id, 0, built.body.1.clone());
            bodies.push((built.body.0.id, built.body.1));
            Arc::new(Run::open(&reads, built.outline.0).unwrap())
        };
        let build = |segments: &[Segment]| {
            let mut builder = RunBuilder::default();
            for segment in segments {
                builder.add_segment(SegmentSummary::of(&reads, segment, &schema()).unwrap());
            }
            finish(builder)
        };
        let covered = &segments[..segments.len() - uncovered];
        let mut runs = covered.chunks(rng.usize(2..12)).map(build).collect_vec();
        let gone = segments.remove(rng.usize(..covered.len())).id();
        let mut merged = RunBuilder::default();
        for run in runs.drain(..runs.len() - 1) {
            merged.add_run(&reads, &run, |segment| segment != gone).unwrap();
        }
        runs.push(finish(merged));
        segments.remove(rng.usize(..segments.len() - uncovered));
        rng.shuffle(&mut segments);
        let directory = Directory::new(segments.iter().map(Segment::id), runs);
        Self { reads, segments, directory, bodies }
    }

    fn matching(&self, rows_of: impl Fn(&Segment) -> RowSet) -> RowSet {
        self.segments.iter().positions(|it| !rows_of(it).is_empty()).map(|it| it as u32).collect()
    }

    /// The segments with a row that passes `sql`, and those that the directory names.
    fn filter(&self, sql: &str, effort: Effort) -> (RowSet, RowSet) {
        let filter = lakepin_sql::predicate(sql, &schema(), &FILTERS).unwrap();
        let find = |reads: &Reads| self.directory.may_match(reads, Some(&filter), None, effort);
        let (found, waves) = run_in_memory(&self.bodies, find).unwrap();
        assert!(waves <= usize::from(effort > Effort::Bounds), "{sql} took {waves} waves");
        let passing = |it: &Segment| {
            filter.evaluate(&self.reads, it.id(), it.rows(), &|field| it.filter(field)).unwrap()
        };
        (self.matching(passing), found)
    }
}

fn random_filter(rng: &mut Rng, depth: u32) -> String {
    let (id, site) = (rng.i64(0..40 * ROWS), rng.u8(..30));
    let column = rng.choice(["site", "tags", "score", "reviewed", "late"]).unwrap();
    let sign = rng.choice(["=", "<", "<=", ">", ">=", "<>"]).unwrap();
    let edge = id / ROWS * ROWS - rng.i64(0..2);
    let kind = rng.u8(..15);
    let mut inner = || random_filter(rng, depth.saturating_sub(1));
    match kind {
        0..4 if depth == 0 => format!("id {sign} {edge}"),
        0 | 1 => format!("NOT ({})", inner()),
        2 => format!("({} AND {})", inner(), inner()),
        3 => format!("({} OR {})", inner(), inner()),
        4 => format!("id BETWEEN {id} AND {}", id + 500),
        5 => format!("uuid {sign} '{}'", uuid(id)),
        6 => format!("uuid IN ('{}', '{}')", uuid(id), uuid(id / 2)),
        7 => format!("site {sign} 'site{site}'"),
        8 => format!("site IN ('site{site}', 'site3', 'site17')"),
        9 => format!("list_contains(tags, {})", 7 * (id / ROWS)),
        10 => format!("score {sign} {}", edge / 3),
        11 => format!("{column} IS NULL"),
        12 => format!("late {sign} {}", edge * 5),
        13 => format!("site LIKE '%e{site}'"),
        _ => "reviewed".to_owned(),
    }
}

#[test]
fn no_filter_rules_out_a_segment_that_has_a_match() {
    let mut ruled_out = 0;
    for seed in 0..8 {
        let rng = &mut Rng::with_seed(seed);
        let fixture = Fixture::new(rng, 40, seed as usize % 3);
        for depth in (0..4).cycle().take(600) {
            let sql = random_filter(rng, depth);
            for effort in [Effort::Bounds, Effort::Keys, Effort::Everything] {
                let (expected, found) = fixture.filter(&sql, effort);
                assert!(expected.and_not(&found).is_empty(), "seed {seed}: {sql} with {effort:?}");
                ruled_out += fixture.segments.len() - found.len() as usize;
            }
        }
    }
    assert!(ruled_out > 100_000, "{ruled_out}");
}

#[test]
fn keys_labels_and_windows_name_exactly_their_segments() {
    let fixture = Fixture::new(&mut Rng::with_seed(1), 40, 0);
    for id in (0..40 * ROWS).step_by(97) {
        for (sql, effort) in [
            (format!("id = {id}"), Effort::Bounds),
            (format!("id BETWEEN {id} AND {}", id + 700), Effort::Bounds),
            ("NOT reviewed".to_owned(), Effort::Bounds),
        ] {
            let (expected, found) = fixture.filter(&sql, effort);
            assert_eq!(expected, found, "{sql}");
        }
        // A run does not read to rule out a single segment.
        for (sql, effort) in [
            (format!("uuid = '{}'", uuid(id)), Effort::Keys),
            (format!("site = 'site{}'", id % 30), Effort::Everything),
        ] {
            let (expected, found) = fixture.filter(&sql, effort);
            assert!(found.len() <= expected.len() + 1, "{sql}");
        }
    }
}

#[test]
fn words_counts_and_best_scores_agree_with_the_segments() {
    let shapes = ["_", "_", "_ _", "_ OR _ OR _", "\"_ _\"", "_ -_", "-_", "_*", "(_ OR _*) _"];
    let mut exact_bounds = 0;
    for seed in 0..6 {
        let rng = &mut Rng::with_seed(seed);
        let Fixture { reads, segments, directory, bodies } =
            &Fixture::new(rng, 30, seed as usize % 2);
        for shape in shapes.into_iter().cycle().take(200) {
            let spelled =
                shape.chars().map(|c| if c == '_' { word(rng) } else { c.into() }).join("");
            let fields = rng.choice([&[1][..], &[1], &[2], &[1, 2]]).unwrap();
            let query = TextQuery::parse(&spelled, &texts(fields)).unwrap();
            let of_segments = segments.iter().map(|it| it.texts().statistics(reads, &query, None));
            let of_segments: Vec<_> = of_segments.try_collect().unwrap();
            let mut statistics = Vec::new();
            of_segments.iter().for_each(|more| Statistics::add_columns(&mut statistics, more));

            let masked = (0..segments.len() as u32).filter(|_| rng.u8(..4) == 0).collect();
            for (at, column) in query.columns().iter().enumerate() {
                for (index, term) in column.terms.iter().enumerate() {
                    let rows_in =
                        |all: &[Statistics]| all[at].rows_with.get(index).map_or(0, |it| *it);
                    let count = directory.count(reads, column.field, Some(term), &masked).unwrap();
                    let asked: u64 =
                        count.missing.iter().map(|it| rows_in(&of_segments[it as usize])).sum();
                    assert_eq!(count.rows + asked, rows_in(&statistics), "{spelled}");
                    let needless = count.missing.and_not(&masked).and_not(directory.uncovered());
                    assert!(needless.is_empty() || matches!(term, Term::Prefix { .. }));
                }
                let count = directory.count(reads, column.field, None, &masked).unwrap();
                let asked: u64 =
                    count.missing.iter().map(|it| of_segments[it as usize][at].tokens).sum();
                assert_eq!(count.tokens + asked, statistics[at].tokens);
            }

            let find = |reads: &Reads| {
                let found = directory.may_match(reads, None, Some(&query), Effort::Everything)?;
                let bounds = directory.best_scores(reads, &query, &statistics, &found)?;
                Ok(found.iter().zip(bounds).collect_vec())
            };
            let (bounds, _) = run_in_memory(bodies, find).unwrap();
            for (index, segment) in (0..).zip(segments) {
                let rows = &segment.texts().matches(reads, &query).unwrap();
                let scopes = [TextScope { texts: segment.texts(), rows }];
                let mut ranking =
                    Bm25Ranking::new(reads, &query, &statistics, &scopes, None).unwrap();
                let best = ranking.next().map(|tie| tie.unwrap().score);
                let bound = bounds.iter().find(|it| it.0 == index).map(|it| it.1);
                assert!(best <= bound, "seed {seed}: {spelled} scores {best:?} over {bound:?}");
                if shape == "_*" && !directory.uncovered().contains(index) {
                    assert_eq!(best.is_some(), bound.is_some(), "{spelled}");
                }
                if shape == "_" && fields.len() == 1 && !directory.uncovered().contains(index) {
                    assert_eq!(best, bound, "{spelled}");
                    exact_bounds += usize::from(best.is_some());
                }
            }
        }
    }
    assert!(exact_bounds > 1_000, "{exact_bounds}");
}
