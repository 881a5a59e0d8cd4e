//! Whole searches against a scan of the true vectors.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{Array, FixedSizeListArray, Int32Array, LargeListArray, ListArray};
use arrow::datatypes::{Float32Type, Float64Type};
use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{
    Error, NoCache, ObjectId, ObjectWriter, Reads, from_bytes, run_in_memory, to_bytes,
};

use super::*;
use crate::{Numbering, RowSet};

const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];

fn bell(rng: &mut Rng, dimensions: usize, size: f32) -> Vec<f32> {
    (0..dimensions).map(|_| (0..12).map(|_| rng.f32() - 0.5).sum::<f32>() * size).collect()
}

fn plus(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a + b).collect()
}

/// Random walks of up to 200 steps, each from a random start.
fn walks(rng: &mut Rng, rows: usize, dimensions: usize) -> Vec<Vec<f32>> {
    let step = |last: &Vec<f32>| match rng.usize(..200) {
        0 => Some(bell(rng, dimensions, 1.0)),
        _ => Some(plus(last, &bell(rng, dimensions, 0.05))),
    };
    std::iter::successors(Some(vec![1.0; dimensions]), step).take(rows).collect()
}

/// Data that is awkward in one way or another.
fn awkward(rng: &mut Rng, shape: usize, rows: usize, dimensions: usize) -> Vec<Vec<f32>> {
    let plain = walks(rng, rows, dimensions);
    let scaled = |row: &[f32], size: f32| row.iter().map(|value| value * size).collect_vec();
    let reshape = |row: &Vec<f32>| match shape {
        0 => row.clone(),
        1 => bell(rng, dimensions, 1.0),
        2 => row.iter().map(|value| value + 3000.0).collect(),
        3 => scaled(row, 1e37),
        4 => scaled(row, 1e-30),
        5 => scaled(row, 1e-41),
        6 => scaled(row, 10f32.powi(rng.i32(-30..30))),
        7 => scaled(row, if rng.usize(..300) == 0 { 1e30 } else { 1.0 }),
        8 => plain[rng.usize(..rows.min(7))].clone(),
        9 => row.iter().map(|value| value.round()).collect(),
        _ => scaled(row, 0.2 + 3.0 * rng.f32()),
    };
    plain.iter().map(reshape).collect()
}
const SHAPES: usize = 11;

fn array(rows: &[Vec<f32>]) -> ListArray {
    let lists = rows.iter().map(|row| Some(row.iter().map(|&value| Some(value))));
    ListArray::from_iter_primitive::<Float32Type, _, _>(lists)
}

struct Segment {
    object: ObjectId,
    bytes: Bytes,
    part: VectorPart,
    /// By number.
    vectors: Vec<Vec<f32>>,
}

struct Table {
    metric: Metric,
    segments: Vec<Segment>,
}

impl Table {
    /// Every second segment is numbered by some other column.
    fn new(metric: Metric, rows: &[Vec<f32>], segment_rows: usize) -> Self {
        let build = |(index, rows): (usize, &[Vec<f32>])| {
            let (mut builder, mut out) = (VectorBuilder::new(metric), ObjectWriter::default());
            rows.chunks(700).for_each(|batch| builder.push(&array(batch)).unwrap());
            let (part, numbering) = if index % 2 == 0 {
                builder.finish_first(&mut out).unwrap()
            } else {
                let numbering = Numbering::new((0..rows.len() as u32).rev().collect());
                (builder.finish(&numbering, &mut out).unwrap(), numbering)
            };
            let (object, bytes) = out.finish(&part);
            let part = Reads::of_objects([(object.id, bytes.clone())]).header(object).unwrap();
            let vectors =
                numbering.arrival_of.iter().map(|&row| rows[row as usize].clone()).collect();
            Segment { object: object.id, bytes, part, vectors }
        };
        Self { metric, segments: rows.chunks(segment_rows).enumerate().map(build).collect() }
    }

    fn objects(&self) -> Vec<(ObjectId, Bytes)> {
        self.segments.iter().map(|segment| (segment.object, segment.bytes.clone())).collect()
    }

    fn filter(&self, mut keep: impl FnMut(&[f32]) -> bool) -> Vec<RowSet> {
        let rows = |segment: &Segment| {
            (0..)
                .zip(&segment.vectors)
                .filter(|(_, vector)| keep(vector))
                .map(|(row, _)| row)
                .collect()
        };
        self.segments.iter().map(rows).collect()
    }

    fn request<'a>(&self, query: &'a [f32], limit: usize) -> Search<'a> {
        let metric = self.metric;
        Search {
            query,
            query_error: 0.0,
            ceiling: f64::INFINITY,
            metric,
            limit,
            exhaustive: false,
            hubs: Hubs::NONE,
            group_of: None,
            will_need: &|_, _| {},
        }
    }

    fn scopes<'a>(&'a self, rows: &'a [RowSet]) -> Vec<Scope<'a>> {
        let pairs = self.segments.iter().zip(rows);
        pairs
            .map(|(segment, rows)| Scope { object: segment.object, part: &segment.part, rows })
            .collect()
    }

    fn search(&self, request: &Search, rows: &[RowSet]) -> Found {
        search(&Reads::of_objects(self.objects()), request, &self.scopes(rows)).unwrap()
    }

    fn score(&self, query: &[f32], scope: usize, row: u32) -> f64 {
        self.metric.distance(query, &self.segments[scope].vectors[row as usize])
    }

    /// The best scores of `rows` for the true `query`, with one for each group.
    fn best(
        &self,
        query: &[f32],
        request: &Search,
        rows: impl Iterator<Item = (usize, u32)>,
    ) -> Vec<f64> {
        let rankable = rows.filter(|&(scope, row)| {
            self.metric.can_rank(&self.segments[scope].vectors[row as usize])
        });
        let group =
            |scope, row| request.group_of.map_or((scope, row as u64), |of| (0, of(scope, row)));
        let scored =
            rankable.map(|(scope, row)| (self.score(query, scope, row), group(scope, row)));
        let sorted = scored.sorted_by(|a, b| a.0.total_cmp(&b.0)).unique_by(|(_, group)| *group);
        sorted.map(|(score, _)| score).take(request.limit).collect()
    }

    /// The best scores among the candidates, and among all matches.
    fn compare(
        &self,
        query: &[f32],
        request: &Search,
        rows: &[RowSet],
        found: &Found,
    ) -> [Vec<f64>; 2] {
        let candidates = found.candidates.iter().map(|found| (found.scope, found.row));
        assert!(candidates.clone().all_unique());
        assert!(candidates.clone().all(|(scope, row)| rows[scope].contains(row)));
        let matches = rows
            .iter()
            .enumerate()
            .flat_map(|(scope, rows)| rows.iter().map(move |row| (scope, row)));
        let both = [self.best(query, request, candidates), self.best(query, request, matches)];
        assert_eq!(both[0].len(), both[1].len());
        both
    }

    fn recall(&self, query: &[f32], request: &Search, rows: &[RowSet]) -> f64 {
        let [hits, best] = self.compare(query, request, rows, &self.search(request, rows));
        let missed = hits.iter().filter(|&hit| Some(hit) > best.last()).count();
        1.0 - missed as f64 / best.len().max(1) as f64
    }

    fn approximate(&self, scope: usize, row: u32) -> Option<Approximate> {
        let Segment { object, part, .. } = &self.segments[scope];
        part.approximate(&Reads::of_objects(self.objects()), *object, row).unwrap()
    }
}

#[test]
fn an_exhaustive_search_equals_a_scan_and_its_bounds_hold() {
    let mut rng = Rng::with_seed(1);
    let dimensions = [1, 2, 5, 64, 100, 300];
    for ((shape, metric), dimensions) in
        (0..SHAPES).cartesian_product(METRICS).cartesian_product(dimensions)
    {
        let rows = awkward(&mut rng, shape, 1500, dimensions);
        let table = Table::new(metric, &rows, 800);
        for round in 0..6 {
            let (scope, row) = (rng.usize(..2), rng.u32(..700));
            let Some(code) = table.approximate(scope, row) else { continue };
            let query = &table.segments[scope].vectors[row as usize];
            let group_of = |scope: usize, row: u32| (row as u64 / 9 + scope as u64) % 23;
            let mut request = table.request(query, *rng.choice(&[1, 10, 2000]).unwrap());
            request.exhaustive = true;
            request.group_of = (round % 3 == 0).then_some(&group_of);
            if round % 2 == 0 && metric.can_rank(&code.values) {
                (request.query, request.query_error) = (&code.values, code.error);
            }
            let share = *rng.choice(&[1.0, 0.3, 0.01]).unwrap();
            let matches = table.filter(|_| rng.f32() < share);
            let found = table.search(&request, &matches);
            let case = format!("shape {shape}, {metric}, {dimensions} dimensions, round {round}");
            for candidate in &found.candidates {
                let score = table.score(query, candidate.scope, candidate.row);
                assert!(
                    (candidate.lower..=candidate.upper).contains(&score),
                    "{case}: {score} {candidate:?}"
                );
            }
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}");

            request.ceiling = best.last().copied().unwrap_or(f64::INFINITY);
            let found = table.search(&request, &matches);
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}, under the last score");
        }
    }
}

#[test]
fn recall_holds_on_awkward_data() {
    let mut rng = Rng::with_seed(2);
    for ((shape, metric), dimensions) in
        (0..SHAPES).cartesian_product(METRICS).cartesian_product([1, 3, 48])
    {
        let mut rows = awkward(&mut rng, shape, 12_000, dimensions);
        let queries = (0..30).map(|_| rows.swap_remove(rng.usize(..rows.len()))).collect_vec();
        let table = Table::new(metric, &rows, 8000);
        let recall_of = |query: &Vec<f32>| {
            let share = *rng.choice(&[1.0, 0.05]).unwrap();
            table.recall(query, &table.request(query, 10), &table.filter(|_| rng.f32() < share))
        };
        let recalls =
            queries.iter().filter(|query| metric.can_rank(query)).map(recall_of).collect_vec();
        let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
        assert!(recall >= 0.95, "shape {shape}, {metric}, {dimensions} dimensions: {recall}");
    }
}

#[test]
fn recall_holds_for_each_kind_of_query_with_few_cells_and_candidates() {
    let mut rng = Rng::with_seed(3);
    let mut rows = walks(&mut rng, 60_000, 96);
    rng.shuffle(&mut rows[30_000..]);
    let table = Table::new(Metric::L2, &rows, 15_000);
    let cells: usize = table.segments.iter().map(|segment| segment.part.cells()).sum();
    for kind in ["near", "like", "far", "rare", "anti-correlated", "distinct"] {
        let (mut recall, mut scanned, mut candidates) = (0.0, 0, 0);
        for _ in 0..25 {
            let (scope, row) = (rng.usize(..4), rng.u32(..15_000));
            let (example, code) = (
                &table.segments[scope].vectors[row as usize],
                table.approximate(scope, row).unwrap(),
            );
            let noise = match kind {
                "like" => 0.0,
                "far" => 5.0,
                _ => 0.3,
            };
            let query = plus(example, &bell(&mut rng, 96, noise));
            let group_of = |scope: usize, row: u32| {
                table.segments[scope].vectors[row as usize][0].mul_add(9.0, 99.0) as u64
            };
            let mut request = table.request(&query, 10);
            request.group_of = (kind == "distinct").then_some(&group_of);
            if kind == "like" {
                (request.query, request.query_error) = (&code.values, code.error);
            }
            let matches = table.filter(|vector| match kind {
                "rare" => rng.f32() < 0.005,
                "anti-correlated" => Metric::Dot.distance(vector, &query) > 5.0,
                _ => true,
            });
            let found = table.search(&request, &matches);
            recall += table.recall(&query, &request, &matches) / 25.0;
            (scanned, candidates) =
                (scanned + found.cells as usize, candidates + found.candidates.len());
        }
        assert!(recall >= 0.96, "{kind}: recall {recall}");
        assert!(scanned / 25 < cells / 4, "{kind}: {} of {cells} cells", scanned / 25);
        assert!(candidates / 25 <= 17, "{kind}: {} candidates", candidates / 25);
    }
}

#[test]
fn a_cluster_that_is_scattered_over_many_segments_is_found_whole() {
    let mut rng = Rng::with_seed(9);
    let centres = (0..1000).map(|_| bell(&mut rng, 128, 1.0)).collect_vec();
    let mut member = || plus(&centres[rng.usize(..1000)], &bell(&mut rng, 128, 0.4));
    let table = Table::new(Metric::Cosine, &(0..40_000).map(|_| member()).collect_vec(), 2000);
    let matches = table.filter(|_| true);
    for limit in [1, 10] {
        let queries = (0..40).map(|_| member());
        let recall = queries
            .map(|query| table.recall(&query, &table.request(&query, limit), &matches))
            .sum::<f64>()
            / 40.0;
        assert!(recall >= 0.95, "limit {limit}: {recall}");
    }
}

#[test]
fn rows_that_lean_towards_all_prompts_are_found_once_any_search_has() {
    const DIMENSIONS: usize = 256;
    for metric in METRICS {
        let mut rng = Rng::with_seed(11);
        let (mut rows, gap) =
            (walks(&mut rng, 30_000, DIMENSIONS), bell(&mut rng, DIMENSIONS, 6.0));
        let lean = gap.iter().map(|value| value / 18.0).collect_vec();
        rows.iter_mut().skip(700).step_by(8_000).for_each(|row| *row = plus(row, &lean));
        rows.iter_mut().flatten().for_each(|value| *value += 2.0);
        let table = Table::new(metric, &rows, 10_000);
        let matches = table.filter(|_| true);
        let prompts = (0..21).map(|_| plus(&gap, &bell(&mut rng, DIMENSIONS, 0.3))).collect_vec();
        let recall = |hubs: &Hubs| {
            let of = |query: &Vec<f32>| {
                table.recall(query, &Search { hubs, ..table.request(query, 10) }, &matches)
            };
            prompts[1..].iter().map(of).sum::<f64>() / 20.0
        };
        let mut hubs = Hubs::default();
        while hubs.is_time_to_explore() {
            hubs.learn(&[]);
        }
        assert!(recall(&hubs) < 0.9, "{metric}: the headers alone lead to the hubs");

        let exact = Search { exhaustive: true, ..table.request(&prompts[0], 10) };
        hubs.learn(&table.search(&exact, &matches).hubs.expect("a prompt is far"));
        assert!(!hubs.is_time_to_explore());
        assert!(recall(&hubs) >= 0.95, "{metric}: {}", recall(&hubs));
        let near = Search { hubs: &hubs, ..table.request(&rows[5], 10) };
        assert_eq!(
            table.search(&near, &matches),
            table.search(&table.request(&rows[5], 10), &matches)
        );
    }
}

#[test]
fn frames_in_order_are_encoded_in_several_batches() {
    let mut rng = Rng::with_seed(10);
    let rows = walks(&mut rng, 70_000, 24);
    let table = Table::new(Metric::L2, &rows, 70_000);
    let matches = table.filter(|_| true);
    for row in (0..70_000).step_by(2_333) {
        let (vector, code) =
            (&table.segments[0].vectors[row], table.approximate(0, row as u32).unwrap());
        assert!(Metric::L2.distance(vector, &code.values).sqrt() <= f64::from(code.error));
        assert_eq!(table.search(&table.request(vector, 1), &matches).candidates[0].row, row as u32);
    }
}

#[test]
fn a_cold_search_takes_one_wave_that_names_its_rows_and_agrees_with_a_warm_one() {
    let mut rng = Rng::with_seed(4);
    let table = Table::new(Metric::Cosine, &walks(&mut rng, 40_000, 64), 10_000);
    for share in [1.0, 0.1, 0.002].repeat(10) {
        let (query, matches) = (bell(&mut rng, 64, 1.0), table.filter(|_| rng.f32() < share));
        let named = RefCell::new(Vec::new());
        let will_need = |scope, rows| named.borrow_mut().push((scope, rows));
        let request = Search { will_need: &will_need, ..table.request(&query, 10) };
        let (cold, waves) = run_in_memory(&table.objects(), |reads| {
            search(reads, &request, &table.scopes(&matches))
        })
        .unwrap();
        // The first wave is that of the permutations, which `hint` puts with the postings.
        assert_eq!(waves, 2);
        assert_eq!(cold, table.search(&request, &matches));
        for found in cold.candidates {
            assert!(
                named
                    .borrow()
                    .iter()
                    .any(|(scope, rows)| *scope == found.scope && rows.contains(&found.row))
            );
        }
    }
    let reads = Reads::new(Arc::new(NoCache));
    table.segments.iter().for_each(|segment| segment.part.hint(&reads, segment.object));
    assert_eq!(reads.take_wave().len(), 2);
}

#[test]
fn a_handful_of_far_matches_are_all_found() {
    let mut rng = Rng::with_seed(5);
    let mut rows = walks(&mut rng, 10_000, 32);
    rows.iter_mut().step_by(850).for_each(|row| row[0] = 100.0);
    let table = Table::new(Metric::L2, &rows, 10_000);
    let matches = table.filter(|vector| vector[0] == 100.0);
    assert_eq!(table.recall(&rows[1], &table.request(&rows[1], 10), &matches), 1.0);
    assert_eq!(table.search(&table.request(&rows[1], 20), &matches).candidates.len(), 12);
    assert_eq!(
        table.search(&table.request(&rows[1], 20), &table.filter(|_| false)),
        Found::default()
    );
    assert_eq!(
        table.search(&table.request(&rows[1], 10_000), &table.filter(|_| true)).candidates.len(),
        10_000
    );
}

#[test]
fn identical_vectors_all_come_back_with_one_estimate() {
    let mut rng = Rng::with_seed(6);
    let mut rows = walks(&mut rng, 20_000, 40);
    let twin = bell(&mut rng, 40, 1.0);
    rows.iter_mut().step_by(4).for_each(|row| row.clone_from(&twin));
    for metric in [Metric::Cosine, Metric::L2] {
        let table = Table::new(metric, &rows, 20_000);
        for query in [twin.clone(), plus(&twin, &bell(&mut rng, 40, 0.1))] {
            let found = table.search(&table.request(&query, 10), &table.filter(|_| true));
            assert_eq!(found.candidates.len(), 5_000);
            assert!(found.candidates.iter().map(|row| row.estimate).all_equal());
        }
    }
}

#[test]
fn vectors_without_a_score_keep_a_number_and_never_hit() {
    let row = |index: usize| match index % 10 {
        0..=3 => None,
        4 => Some(vec![Some(1.0), Some(f64::NAN)]),
        5 => Some(vec![Some(1.0), None]),
        6 => Some(vec![Some(0.0), Some(-0.0)]),
        7 => Some(if index % 20 == 7 { vec![] } else { vec![Some(f64::INFINITY); 3] }),
        _ => Some(vec![Some(1.0), Some(index as f64)]),
    };
    let lists = LargeListArray::from_iter_primitive::<Float64Type, _, _>((0..1010).map(row))
        .slice(10, 1000);
    for (metric, rankable) in [(Metric::Cosine, vec![8, 9]), (Metric::L2, vec![6, 8, 9])] {
        let (mut builder, mut out) = (VectorBuilder::new(metric), ObjectWriter::default());
        builder.push(&lists).unwrap();
        let (part, numbering) = builder.finish_first(&mut out).unwrap();
        let (object, bytes) = out.finish(&());
        let (reads, object) = (Reads::of_objects([(object.id, bytes)]), object.id);
        let expected = (0..1000).filter(|row| rankable.contains(&(row % 10)));
        let expected: RowSet = expected.map(|row| numbering.number_of[row]).collect();
        assert_eq!(part.rankable(&reads, object).unwrap(), expected);
        assert_eq!(part.approximate(&reads, object, numbering.number_of[4]), Ok(None));
        let request = Table { metric, segments: vec![] }.request(&[1.0, 1.0], 5000);
        let found =
            search(&reads, &request, &[Scope { object, part: &part, rows: &RowSet::all(1000) }]);
        assert_eq!(
            found.unwrap().candidates.iter().map(|found| found.row).collect::<RowSet>(),
            expected
        );
    }
    assert_eq!(values(&lists, 8), Some(vec![1.0, 18.0]));
    assert_eq!((values(&lists, 0), values(&lists, 5)), (None, None));
}

#[test]
fn a_column_without_vectors_finds_nothing() {
    let table = Table::new(Metric::Cosine, &vec![vec![0.0; 4]; 10], 5);
    assert_eq!(table.segments[0].part.dimensions(), None);
    assert_eq!(
        table.search(&table.request(&[1.0; 4], 3), &table.filter(|_| true)),
        Found::default()
    );
}

#[test]
fn wrong_columns_are_refused_with_the_cause() {
    let mut builder = VectorBuilder::new(Metric::L2);
    let pairs =
        FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>([Some([Some(1.0); 2])], 2);
    builder.push(&pairs).unwrap();
    let mut cause = |array: &dyn Array| builder.push(array).unwrap_err().0;
    assert_eq!(cause(&array(&[vec![1.0; 3]])), "a vector has 3 dimensions, and earlier ones 2");
    assert_eq!(
        cause(&Int32Array::from(vec![1])),
        "vectors are lists of floats or doubles, not Int32"
    );
    assert!(cause(&array(&[vec![1.0; 70_000]])).contains("the most is 65536"));
}

#[test]
fn a_damaged_header_never_panics() {
    let mut rng = Rng::with_seed(7);
    let mut table = Table::new(Metric::L2, &walks(&mut rng, 1200, 8), 1200);
    let (header, matches) = (to_bytes(&table.segments[0].part), table.filter(|_| true));
    let (mut refused, mut corrupt) = (0, 0);
    for _ in 0..3000 {
        let mut damaged = header.clone();
        damaged[rng.usize(..header.len())] = rng.u8(..);
        let Ok(part) = from_bytes(&damaged) else {
            refused += 1;
            continue;
        };
        table.segments[0].part = part;
        let request = table.request(&[0.5; 8], 1200);
        let found = run_in_memory(&table.objects(), |reads| {
            search(reads, &request, &table.scopes(&matches))
        });
        corrupt += usize::from(matches!(found, Err(Error::Corrupt(_))));
    }
    assert!(refused > 0 && corrupt > 0);
}

#[test]
fn slices_hold_each_row_once_and_keep_to_their_size() {
    let mut rng = Rng::with_seed(1);
    let table = Table::new(Metric::L2, &walks(&mut rng, 6000, 32), 3000);
    let reads = Reads::of_objects(table.objects());
    for (Segment { object, part, .. }, rows) in
        table.segments.iter().zip(table.filter(|_| rng.bool()))
    {
        let slices = part.slices(&reads, *object, &rows, 30_000).unwrap();
        assert!(slices.len() > 1 && slices.iter().all(|(_, bytes)| *bytes <= 30_000));
        let sliced = slices.iter().flat_map(|(rows, _)| rows.iter()).sorted();
        assert_eq!(sliced.collect_vec(), rows.iter().collect_vec());
    }
}
