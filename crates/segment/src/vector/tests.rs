//! Whole searches against a scan of the true vectors.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, FixedSizeListArray, Int32Array, LargeListArray, ListArray};
use arrow::datatypes::{Float32Type, Float64Type};
use bytes::Bytes;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{
    Error, NoCache, ObjectId, ObjectWriter, Reads, all, from_bytes, run_in_memory, to_bytes,
};

use rayon::prelude::*;

use super::search::Budget;
use super::*;
use crate::{Address, Numbering, RowSet};

/// With this, a small table is searched as one that is far too large to scan.
const NO_BUDGET: Budget = Budget { quick: 0, weak: 0 };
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

/// A request, and how it is carried out.
struct Ask<'a> {
    request: Request,
    group_of: Option<&'a dyn Fn(usize, u32) -> u64>,
    budget: Budget,
    /// The segments are dealt out to so many.
    holders: usize,
    /// What ranks cells in the segments' stead, with its object.
    overview: Option<(&'a Overview, ObjectId)>,
}

#[derive(Debug)]
struct Outcome {
    candidates: Vec<Candidate>,
    cells: u64,
}

impl Ask<'_> {
    fn run(
        &self,
        reads: &Reads,
        scopes: &[Scope],
        will_need: &dyn Fn(usize, Range<u32>),
    ) -> lakepin_blocks::Result<Outcome> {
        let rows = scopes.iter().map(|scope| u64::from(scope.part.rankable_rows())).sum();
        let mut search = Search::within(self.budget, self.request.clone(), rows);
        while let Some(round) = search.round() {
            if let (Some((overview, object)), &Round::Rank { cells, by_entries: false, .. }) =
                (self.overview, round)
            {
                let indexes =
                    scopes.iter().map(|scope| (!scope.rows.is_empty()).then_some(scope.segment));
                let (entries, indexes) = (RowSet::all(overview.len()), indexes.collect_vec());
                search.advance([overview.rank(
                    reads,
                    object,
                    search.request(),
                    cells,
                    &entries,
                    &indexes,
                )?]);
                continue;
            }
            let is_asked = |scope: &&Scope| {
                search.segments().is_none_or(|asked| asked.contains(&scope.segment))
            };
            let replies = all((0..self.holders).map(|holder| {
                let held = scopes.iter().skip(holder).step_by(self.holders);
                let held = held.filter(is_asked).copied().collect_vec();
                let segment = |scope: usize| held[scope].segment as usize;
                let group_of = self.group_of.map(|of| move |scope, row| of(segment(scope), row));
                let address = |scope, row: &u32| Address {
                    file: segment(scope).to_string().into(),
                    position: (*row).into(),
                };
                let segments = Segments {
                    scopes: &held,
                    group_of: group_of.as_ref().map(|group_of| group_of as _),
                    addresses_of: &|scope, rows| {
                        Ok(rows.iter().map(|row| address(scope, row)).collect())
                    },
                    will_need: &|scope, rows| will_need(segment(scope), rows),
                };
                let round =
                    round.for_segments(&held.iter().map(|scope| scope.segment).collect_vec());
                segments.run(reads, search.request(), &round)
            }))?;
            search.advance(replies);
        }
        Ok(Outcome { cells: search.scanned_cells(), candidates: search.finish() })
    }
}

fn row_of(candidate: &Candidate) -> (usize, u32) {
    (candidate.cell.segment as usize, candidate.row)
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

    fn ask<'a>(&self, query: &[f32], limit: usize) -> Ask<'a> {
        let (query, metric) = (Approximate { values: query.to_vec(), error: 0.0 }, self.metric);
        let request = Request { query, metric, limit, ceiling: f64::INFINITY, exhaustive: false };
        Ask { request, group_of: None, budget: NO_BUDGET, holders: 1, overview: None }
    }

    fn scopes<'a>(&'a self, rows: &'a [RowSet]) -> Vec<Scope<'a>> {
        let all = (0..).zip(&self.segments).zip(rows);
        all.map(|((segment, Segment { object, part, .. }), rows)| Scope {
            segment,
            object: *object,
            part,
            rows,
        })
        .collect()
    }

    fn search(&self, ask: &Ask, rows: &[RowSet]) -> Outcome {
        ask.run(&Reads::of_objects(self.objects()), &self.scopes(rows), &|_, _| {}).unwrap()
    }

    fn score(&self, query: &[f32], scope: usize, row: u32) -> f64 {
        self.metric.distance(query, &self.segments[scope].vectors[row as usize])
    }

    /// The best scores of `rows` for the true `query`, with one for each group.
    fn best(
        &self,
        query: &[f32],
        request: &Ask,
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
        sorted.map(|(score, _)| score).take(request.request.limit).collect()
    }

    /// The best scores among the candidates, and among all matches.
    fn compare(
        &self,
        query: &[f32],
        request: &Ask,
        rows: &[RowSet],
        found: &Outcome,
    ) -> [Vec<f64>; 2] {
        let candidates = found.candidates.iter().map(row_of);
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

    fn recall(&self, query: &[f32], request: &Ask, rows: &[RowSet]) -> f64 {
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
            let mut request = table.ask(query, *rng.choice(&[1, 10, 2000]).unwrap());
            request.request.exhaustive = true;
            request.group_of = (round % 3 == 0).then_some(&group_of);
            if round % 2 == 0 && metric.can_rank(&code.values) {
                request.request.query = code;
            }
            let share = *rng.choice(&[1.0, 0.3, 0.01]).unwrap();
            let matches = table.filter(|_| rng.f32() < share);
            let found = table.search(&request, &matches);
            let case = format!("shape {shape}, {metric}, {dimensions} dimensions, round {round}");
            for candidate in &found.candidates {
                let score = table.score(query, row_of(candidate).0, candidate.row);
                assert!(
                    (candidate.bounds().0..=candidate.bounds().1).contains(&score),
                    "{case}: {score} {candidate:?}"
                );
            }
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}");

            request.request.ceiling = best.last().copied().unwrap_or(f64::INFINITY);
            let found = table.search(&request, &matches);
            let [hits, best] = table.compare(query, &request, &matches, &found);
            assert_eq!(hits, best, "{case}, under the last score");
        }
    }
}

#[test]
fn recall_holds_on_awkward_data() {
    let cases = (0..SHAPES).cartesian_product(METRICS).cartesian_product([1, 3, 48]).collect_vec();
    cases.into_par_iter().enumerate().for_each(|(seed, ((shape, metric), dimensions))| {
        let mut rng = Rng::with_seed(seed as u64);
        let mut rows = awkward(&mut rng, shape, 48_000, dimensions);
        let queries = (0..30).map(|_| rows.swap_remove(rng.usize(..rows.len()))).collect_vec();
        let table = Table::new(metric, &rows, 32_000);
        let recall_of = |query: &Vec<f32>| {
            let share = *rng.choice(&[1.0, 0.05]).unwrap();
            table.recall(query, &table.ask(query, 10), &table.filter(|_| rng.f32() < share))
        };
        let recalls =
            queries.iter().filter(|query| metric.can_rank(query)).map(recall_of).collect_vec();
        let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
        assert!(recall >= 0.95, "shape {shape}, {metric}, {dimensions} dimensions: {recall}");
    });
}

#[test]
fn recall_holds_for_each_kind_of_query_with_few_cells_and_candidates() {
    let mut rng = Rng::with_seed(3);
    let mut rows = walks(&mut rng, 600_000, 96);
    rng.shuffle(&mut rows[570_000..]);
    let table = Table::new(Metric::L2, &rows, 150_000);
    let cells: usize = table.segments.iter().map(|segment| segment.part.cells()).sum();
    for kind in ["near", "like", "far", "rare", "anti-correlated", "distinct"] {
        let (mut recall, mut scanned, mut candidates) = (0.0, 0, 0);
        for _ in 0..25 {
            let (scope, row) = (rng.usize(..4), rng.u32(..150_000));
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
            let mut request = table.ask(&query, 10);
            request.group_of = (kind == "distinct").then_some(&group_of);
            if kind == "like" {
                request.request.query = code;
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
        // That filter removes the near rows of the best cells, so their centroids mislead.
        let most_cells = cells / if kind == "anti-correlated" { 2 } else { 4 };
        assert!(scanned / 25 < most_cells, "{kind}: {} of {cells} cells", scanned / 25);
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
            .map(|query| table.recall(&query, &table.ask(&query, limit), &matches))
            .sum::<f64>()
            / 40.0;
        assert!(recall >= 0.95, "limit {limit}: {recall}");
    }
}

/// Still episodes of 150 rows, in a few of which each of some `events` shows for so many `frames`.
fn stills_with(rng: &mut Rng, events: &[Vec<f32>], frames: usize, noise: f32) -> Vec<Vec<f32>> {
    let dimensions = events[0].len();
    let scenes = (0..1500).map(|_| bell(rng, dimensions, 1.0)).collect_vec();
    let frames_of = scenes.iter().flat_map(|scene| std::iter::repeat_n(scene, 150));
    let mut rows = frames_of.map(|scene| plus(scene, &bell(rng, dimensions, noise))).collect_vec();
    for event in events.iter().flat_map(|event| [event; 12]) {
        let start = rng.usize(..rows.len() - frames);
        rows[start..start + frames].iter_mut().for_each(|row| *row = plus(row, event));
    }
    rows
}

#[test]
fn rows_that_stick_out_are_found_in_few_cells() {
    let mut rng = Rng::with_seed(11);
    for (metric, frames, strength) in
        [(Metric::Cosine, 1, 0.5), (Metric::L2, 6, 0.7), (Metric::Dot, 40, 2.0)]
    {
        let events = (0..20).map(|_| bell(&mut rng, 128, strength)).collect_vec();
        let table = Table::new(metric, &stills_with(&mut rng, &events, frames, 0.3), 80_000);
        let matches = table.filter(|_| true);
        let (mut recall, mut cells) = (0.0, 0);
        for event in &events {
            let prompt = event.iter().map(|value| value * 10.0).collect_vec();
            let ask = table.ask(&prompt, 10);
            recall += table.recall(&prompt, &ask, &matches) / 20.0;
            cells += table.search(&ask, &matches).cells / 20;
        }
        assert!(recall >= 0.97 && cells < 400, "{metric}: {recall} in {cells} cells");
    }
}

#[test]
fn rows_that_hide_in_the_noise_are_found_because_the_best_rows_are_weak() {
    let mut rng = Rng::with_seed(12);
    let events = (0..10).map(|_| bell(&mut rng, 256, 0.35)).collect_vec();
    let rows = stills_with(&mut rng, &events, 1, 0.7);
    let rows = rows.iter().map(|row| plus(row, &[1.5; 256])).collect_vec();
    for metric in [Metric::Cosine, Metric::Dot] {
        let table = Table::new(metric, &rows, 80_000);
        let (matches, budget) = (table.filter(|_| true), Budget { quick: 0, weak: u64::MAX });
        let ask = |query| Ask { budget, ..table.ask(query, 10) };
        let recall: f64 =
            events.iter().map(|event| table.recall(event, &ask(event), &matches)).sum();
        assert!(recall / 10.0 >= 0.97, "{metric}: {recall}");
        assert!(table.search(&ask(&rows[5]), &matches).cells <= 256, "{metric}");
    }
}

#[test]
fn the_candidates_do_not_depend_on_how_the_segments_are_dealt_out() {
    let mut rng = Rng::with_seed(13);
    for metric in METRICS {
        let mut rows = walks(&mut rng, 200_000, 40);
        rng.shuffle(&mut rows[150_000..]);
        let table = Table::new(metric, &rows, 17_000);
        for round in 0..40 {
            let noise = *rng.choice(&[0.05, 0.5, 3.0]).unwrap();
            let query = plus(&rows[rng.usize(..rows.len())], &bell(&mut rng, 40, noise));
            let group_of = |scope: usize, row: u32| (u64::from(row) / 500 + scope as u64) % 50;
            let mut ask = table.ask(&query, *rng.choice(&[1, 10, 300]).unwrap());
            ask.group_of = (round % 4 == 0).then_some(&group_of);
            ask.budget = Budget { quick: rng.u64(..400_000), weak: rng.u64(..2) << 40 };
            let share = *rng.choice(&[1.0, 0.05, 0.005]).unwrap();
            let matches = table.filter(|_| rng.f32() < share);
            let alone = table.search(&ask, &matches).candidates;
            ask.holders = rng.usize(2..=12);
            assert_eq!(table.search(&ask, &matches).candidates, alone, "{metric}, round {round}");
        }
    }
}

#[test]
fn an_overview_leads_to_the_best_rows_of_the_segments_that_are_asked() {
    let mut rng = Rng::with_seed(15);
    for metric in METRICS {
        let events = (0..10).map(|_| bell(&mut rng, 48, 1.0)).collect_vec();
        let rows = stills_with(&mut rng, &events, 1, 0.3);
        let table = Table::new(metric, &rows, 2_500);
        let (mut builder, mut out) = (OverviewBuilder::default(), ObjectWriter::default());
        assert!(table.segments.iter().all(|segment| builder.push(Some(&segment.part)).unwrap()));
        let other = Table::new(metric, &[vec![1.0; 5]], 1);
        assert!(
            !builder.push(Some(&other.segments[0].part)).unwrap() && !builder.push(None).unwrap()
        );
        let (overview, _) = builder.finish(&mut out).unwrap();
        let (object, bytes) = out.finish(&overview);
        let reads = Reads::of_objects(table.objects().into_iter().chain([(object.id, bytes)]));
        let overview: Overview = reads.header(object).unwrap();

        let near = (0..10).map(|_| plus(&rows[rng.usize(..rows.len())], &bell(&mut rng, 48, 0.5)));
        let (mut missed, mut cells) = (0, 0);
        for query in near.collect_vec().iter().chain(&events) {
            let share = *rng.choice(&[1.0, 0.1]).unwrap();
            let mut matches = table.filter(|_| rng.f32() < share);
            matches.iter_mut().step_by(rng.usize(2..50)).for_each(|rows| *rows = RowSet::empty());
            let ask = Ask { overview: Some((&overview, object.id)), ..table.ask(query, 10) };
            let found = ask.run(&reads, &table.scopes(&matches), &|_, _| {}).unwrap();
            let [hits, best] = table.compare(query, &ask, &matches, &found);
            missed += hits.iter().filter(|&hit| Some(hit) > best.last()).count();
            cells += found.cells / 20;
        }
        assert!(
            missed <= 6 && cells < u64::from(overview.len()) / 2,
            "{metric}: {missed} in {cells}"
        );
    }
}

#[test]
fn vectors_too_tiny_for_their_codes_are_not_taken_for_copies() {
    let mut rng = Rng::with_seed(14);
    for (metric, size) in
        [Metric::L2, Metric::Dot].into_iter().cartesian_product([1e-39, 1e-41, 1e-43])
    {
        let rows = (0..5000).map(|_| bell(&mut rng, 64, size)).collect_vec();
        let table = Table::new(metric, &rows, 5000);
        for query in [bell(&mut rng, 64, size), bell(&mut rng, 64, 1.0)] {
            let recall = table.recall(&query, &table.ask(&query, 10), &table.filter(|_| true));
            assert_eq!(recall, 1.0, "{metric}, {size}");
        }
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
        assert_eq!(table.search(&table.ask(vector, 1), &matches).candidates[0].row, row as u32);
    }
}

#[test]
fn a_cold_scan_takes_one_wave_that_names_its_rows_and_agrees_with_a_warm_one() {
    let mut rng = Rng::with_seed(4);
    let table = Table::new(Metric::Cosine, &walks(&mut rng, 40_000, 64), 10_000);
    for share in [1.0, 0.1, 0.002].repeat(10) {
        let (query, matches) = (bell(&mut rng, 64, 1.0), table.filter(|_| rng.f32() < share));
        let named = RefCell::new(Vec::new());
        let will_need = |scope, rows| named.borrow_mut().push((scope, rows));
        let request = Ask { budget: Budget { quick: u64::MAX, weak: 0 }, ..table.ask(&query, 10) };
        let search = |reads: &Reads| request.run(reads, &table.scopes(&matches), &will_need);
        let (cold, waves) = run_in_memory(&table.objects(), search).unwrap();
        // The first wave is that of the permutations, which `hint` puts with the postings.
        assert_eq!(waves, 2);
        assert_eq!(cold.candidates, table.search(&request, &matches).candidates);
        for found in cold.candidates {
            assert!(
                named
                    .borrow()
                    .iter()
                    .any(|(scope, rows)| *scope == row_of(&found).0 && rows.contains(&found.row))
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
    assert_eq!(table.recall(&rows[1], &table.ask(&rows[1], 10), &matches), 1.0);
    assert_eq!(table.search(&table.ask(&rows[1], 20), &matches).candidates.len(), 12);
    assert_eq!(table.search(&table.ask(&rows[1], 20), &table.filter(|_| false)).candidates, []);
    assert_eq!(
        table.search(&table.ask(&rows[1], 10_000), &table.filter(|_| true)).candidates.len(),
        10_000
    );
}

#[test]
fn of_identical_vectors_the_first_come_back_or_all_if_exhaustive() {
    let mut rng = Rng::with_seed(6);
    let mut rows = walks(&mut rng, 20_000, 40);
    let twin = bell(&mut rng, 40, 1.0);
    rows.iter_mut().step_by(4).for_each(|row| row.clone_from(&twin));
    for metric in [Metric::Cosine, Metric::L2] {
        let table = Table::new(metric, &rows, 20_000);
        for query in [twin.clone(), plus(&twin, &bell(&mut rng, 40, 0.1))] {
            let (mut ask, twins) = (table.ask(&query, 10), table.filter(|row| row == twin));
            let found = table.search(&ask, &table.filter(|_| true)).candidates;
            assert_eq!(
                found.iter().map(|row| row.row).collect_vec(),
                twins[0].iter().take(10).collect_vec()
            );
            ask.request.exhaustive = true;
            let found = table.search(&ask, &table.filter(|_| true)).candidates;
            assert_eq!(found.len(), 5_000);
            assert!(found.iter().map(Candidate::score).all_equal());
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
        let request = Table { metric, segments: vec![] }.ask(&[1.0, 1.0], 5000);
        let scope = Scope { segment: 0, object, part: &part, rows: &RowSet::all(1000) };
        let found = request.run(&reads, &[scope], &|_, _| {});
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
    assert_eq!(table.search(&table.ask(&[1.0; 4], 3), &table.filter(|_| true)).candidates, []);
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
        let request = table.ask(&[0.5; 8], 1200);
        let found = run_in_memory(&table.objects(), |reads| {
            request.run(reads, &table.scopes(&matches), &|_, _| {})
        });
        corrupt += usize::from(matches!(found, Err(Error::Corrupt(_))));
    }
    assert!(refused > 0 && corrupt > 0);
}
