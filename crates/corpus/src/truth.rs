//! The right hits of many queries, from one pass over all rows.

use itertools::{Itertools, izip};
use lakepin_blocks::Result;
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Candidate, Metric};
use rayon::prelude::*;

use crate::index::{CorpusIndex, Prepared};
use crate::math::{length, products};
use crate::query::CorpusQuery;
use crate::table::CorpusTable;

const BLOCK_ROWS: usize = 2000;
/// A score in single precision errs by less than this share of its terms.
const ROUNDING: f32 = 1e-5;

/// The best scores so far, in ascending order, each with its row or group.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct BestScores {
    limit: usize,
    hits: Vec<(f64, u64)>,
}

impl BestScores {
    fn new(query: &CorpusQuery) -> Self {
        Self { limit: query.limit, hits: Vec::new() }
    }

    /// The score that any row must beat.
    fn cut(&self) -> f64 {
        self.hits.get(self.limit - 1).map_or(f64::INFINITY, |hit| hit.0)
    }

    fn cut_for(&self, id: u64) -> f64 {
        self.hits.iter().find(|hit| hit.1 == id).map_or_else(|| self.cut(), |hit| hit.0)
    }

    fn add(&mut self, (score, id): (f64, u64)) {
        if score < self.cut_for(id) {
            self.hits.retain(|hit| hit.1 != id);
            self.hits.insert(self.hits.partition_point(|hit| hit.0 <= score), (score, id));
            self.hits.truncate(self.limit);
        }
    }

    /// The share of these hits that the `candidates` of a `query` give. A hit is right if it is the best
    /// of its group, and at least ties with the last right one.
    pub fn recall(
        &self,
        table: &CorpusTable,
        metric: Metric,
        query: &CorpusQuery,
        found: &[Candidate],
    ) -> f64 {
        let Some(&(last, _)) = self.hits.last() else { return f64::from(found.is_empty()) };
        let found = found.iter().sorted_by_key(|it| it.address.position).collect_vec();
        let rows = found.iter().map(|it| it.address.position as usize).collect_vec();
        let mut best = Self::new(query);
        for (row, vector) in found.iter().zip(table.vectors(&rows).chunks(table.size.dimensions)) {
            let id = row.group.unwrap_or(row.address.position);
            best.add((metric.distance(&query.values, vector), id));
        }
        let right = best.hits.iter().filter(|(score, id)| *score <= last.min(self.cut_for(*id)));
        right.count() as f64 / self.hits.len() as f64
    }
}

/// A query, with the rows that it matches in each segment.
struct TruthSeeker<'a> {
    values: &'a [f32],
    length: f32,
    prepared: &'a Prepared,
    matches: Vec<RowSet>,
}

/// Filters and words are the index's own, since other tests compare those with a full scan.
pub fn right_hits(
    table: &CorpusTable,
    index: &CorpusIndex,
    queries: &[&(CorpusQuery, Prepared)],
) -> Result<Vec<BestScores>> {
    let seekers = queries.par_iter().map(|(CorpusQuery { values, .. }, prepared)| {
        let (reads, segments) = (index.reads(), 0..index.segments.len() as u32);
        let matches = segments.map(|it| index.matches(&reads, prepared, it, None)).try_collect()?;
        Ok(TruthSeeker { values, length: length(values), prepared, matches })
    });
    let (seekers, dimensions) = (seekers.collect::<Result<Vec<_>>>()?, table.size.dimensions);
    let all_values = seekers.iter().flat_map(|it| it.values).copied().collect_vec();
    let none = || queries.iter().map(|(query, _)| BestScores::new(query)).collect_vec();
    let scan = |starts: &[usize]| {
        let mut bests = none();
        for &start in starts {
            let vectors = table.vectors(&(start..table.rows()).take(BLOCK_ROWS).collect_vec());
            let lengths = vectors.chunks(dimensions).map(length).collect_vec();
            let mut scores = products(&all_values, &vectors, dimensions);
            for (seeker, best, mut scores) in izip!(&seekers, &mut bests, scores.rows_mut()) {
                let floors = scores.as_slice_mut().expect("a row is contiguous");
                to_floors(index.metric, seeker.length, &lengths, floors);
                seeker.take_best(index, start, &vectors, floors, best);
            }
        }
        bests
    };
    let merge = |mut bests: Vec<BestScores>, others: Vec<BestScores>| {
        for (best, other) in bests.iter_mut().zip(others) {
            other.hits.into_iter().for_each(|hit| best.add(hit));
        }
        bests
    };
    let starts = (0..table.rows()).step_by(BLOCK_ROWS).collect_vec();
    let each = starts.len().div_ceil(2 * rayon::current_num_threads());
    Ok(starts.par_chunks(each).map(scan).reduce(none, merge))
}

/// Turns a query's `products` with rows of these `lengths` into scores that are not too high.
fn to_floors(metric: Metric, query: f32, lengths: &[f32], products: &mut [f32]) {
    for (product, row) in products.iter_mut().zip(lengths) {
        *product = match metric {
            Metric::Cosine => 1.0 - ROUNDING - *product / (query * row),
            Metric::L2 => (1.0 - ROUNDING) * (query * query + row * row) - 2.0 * *product,
            Metric::Dot => -ROUNDING * query * row - *product,
        };
    }
}

impl TruthSeeker<'_> {
    /// Scores those rows from `start` on whose `floors` do not rule them out.
    fn take_best(
        &self,
        index: &CorpusIndex,
        start: usize,
        rows: &[f32],
        floors: &[f32],
        best: &mut BestScores,
    ) {
        let (mut cut, dimensions) = (best.cut() as f32, self.values.len());
        for (at, &floor) in floors.iter().enumerate() {
            if floor > cut {
                continue;
            }
            let (segment, number) = index.places[start + at];
            if !self.matches[segment as usize].contains(number) {
                continue;
            }
            let groups = self.prepared.groups.as_ref();
            let id = groups.map_or((start + at) as u64, |it| it[segment as usize].group(number));
            if f64::from(floor) < best.cut_for(id) {
                let vector = &rows[at * dimensions..][..dimensions];
                best.add((index.metric.distance(self.values, vector), id));
                cut = best.cut() as f32;
            }
        }
    }
}
