//! Whole searches against a scan of the true vectors. This file makes the data and runs the searches.

mod glances;
mod guarantees;
mod recall;
mod unlike_cells;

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
use lakepin_segment::vector::*;
use lakepin_segment::{Address, Numbering, RowSet};
use rayon::prelude::*;

use crate::search::Budget;
use crate::{CellListing, Coverage, ListedCell, Rule, Search, SearchStep, StripeReport};

/// With this, a small table is searched as one that is far too large to scan, and by its centroids alone.
const NO_BUDGET: Budget = Budget { quick: 0, glanced_rows: 0, looks: false };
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
    /// Each of them scans at most so many cells in one pass.
    pass_cells: usize,
    /// If set, a directory ranks the cells, and expects the last hit to have this score.
    guess: Option<f64>,
    /// The rows that the directory takes to match, if it cannot judge the filter.
    listed: Option<&'a [RowSet]>,
}

#[derive(Debug)]
struct Outcome {
    candidates: Vec<Candidate>,
    cells: u64,
    /// The rows that holders have refined and sent.
    sent: usize,
    rounds: Vec<ScanRound>,
}

impl Ask<'_> {
    fn run(
        &self,
        reads: &Reads,
        scopes: &[VectorScope],
        will_need: &dyn Fn(usize, Range<u32>),
    ) -> lakepin_blocks::Result<Outcome> {
        let segments: RowSet = scopes.iter().map(|scope| scope.segment).collect();
        let coverage = match self.guess {
            Some(_) => Coverage::new(segments.clone(), Some((&segments, 1 << 30)), |_| {
                (1 << 30) / scopes.len() as u64
            }),
            None => {
                Coverage::new(segments, None, |it| scopes[it as usize].part.rankable_rows().into())
            }
        };
        let mut search =
            Search::within(self.budget, Rule::USUAL, self.request.clone(), None, coverage);
        let (mut sent, mut rounds) = (0, Vec::new());
        while let Some(SearchStep { round, inquiry }) = search.step() {
            if let Some((cells, guess)) = inquiry.as_ref().map(|it| it.cells).zip(self.guess) {
                let listed = scopes.iter().map(|scope| VectorScope {
                    rows: self.listed.map_or(scope.rows, |all| &all[scope.segment as usize]),
                    ..*scope
                });
                let listed = listed.collect_vec();
                let listing = glances::listing(reads, &listed, search.request(), cells, guess)?;
                search.advance(
                    [],
                    vec![StripeReport { listing: Some(listing), ..StripeReport::default() }],
                );
                continue;
            }
            let (round, asked) = round.as_ref().unwrap();
            rounds.push(round.clone());
            let is_asked = |scope: &&VectorScope| asked.contains(scope.segment);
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
                let mut request = search.request().clone();
                let (mut found, passes) = segments.begin(reads, &request, &round)?;
                for cells in passes.iter().flat_map(|pass| pass.cells().chunks(self.pass_cells)) {
                    let mut pass = Pass::of(cells.to_vec());
                    found.add(segments.scan(reads, &request, &round, &mut pass)?, &mut request);
                }
                Ok(found)
            }))?;
            sent += replies.iter().map(|found| found.candidates.len()).sum::<usize>();
            search.advance(replies, Vec::new());
        }
        Ok(Outcome { cells: search.work().cells, candidates: search.finish(), sent, rounds })
    }
}

/// Segments that are only asked to rank their cells.
fn without_rows<'a>(scopes: &'a [VectorScope]) -> Segments<'a> {
    Segments { scopes, group_of: None, addresses_of: &|_, _| Ok(vec![]), will_need: &|_, _| {} }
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
            let (object, bytes) = out.finish(&());
            let part = lakepin_blocks::from_bytes(&lakepin_blocks::to_bytes(&part)).unwrap();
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
        let request = Request {
            query,
            from_examples: None,
            metric,
            limit,
            ceiling: f64::INFINITY,
            exhaustive: false,
        };
        Ask {
            request,
            group_of: None,
            budget: NO_BUDGET,
            holders: 1,
            pass_cells: usize::MAX,
            guess: None,
            listed: None,
        }
    }

    fn scopes<'a>(&'a self, rows: &'a [RowSet]) -> Vec<VectorScope<'a>> {
        let all = (0..).zip(&self.segments).zip(rows);
        all.map(|((segment, Segment { object, part, .. }), rows)| VectorScope {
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
