//! The kinds of query, and their exact answers.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::Metric;
use rayon::prelude::*;

use crate::data::{Data, bell};

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// A row of an episode that is not indexed.
    HeldOut,
    /// An indexed row, known by its code and left out of the hits.
    Like,
    /// Mostly a direction that no row has, like a text prompt's among images.
    Far,
}

#[derive(Clone, Copy)]
enum Filter {
    /// This share of the rows, at random.
    Rows(f64),
    /// This share of the episodes, at random.
    Episodes(f64),
    /// One in four of the rows whose distance lies between these quantiles.
    Distant(f64, f64),
}

pub struct Kind {
    pub name: &'static str,
    source: Source,
    filter: Filter,
    /// Only the best row counts of the episodes that are equal modulo this.
    groups: Option<u32>,
}

const fn kind(name: &'static str, source: Source, filter: Filter) -> Kind {
    Kind { name, source, filter, groups: None }
}

pub const KINDS: &[Kind] = {
    use {Filter::*, Source::*};
    &[
        kind("no filter", HeldOut, Rows(1.0)),
        kind("rows 50%", HeldOut, Rows(0.5)),
        kind("rows 10%", HeldOut, Rows(0.1)),
        kind("rows 1%", HeldOut, Rows(0.01)),
        kind("rows 0.01%", HeldOut, Rows(0.0001)),
        kind("episodes 2%", HeldOut, Episodes(0.02)),
        kind("correlated", HeldOut, Distant(0.0, 0.04)),
        kind("anti-correlated", HeldOut, Distant(0.75, 1.0)),
        Kind { groups: Some(u32::MAX), ..kind("distinct episodes", HeldOut, Rows(1.0)) },
        Kind { groups: Some(4), ..kind("distinct of 4", HeldOut, Rows(0.1)) },
        kind("like", Like, Rows(1.0)),
        kind("like, rows 1%", Like, Rows(0.01)),
        kind("like, episodes 2%", Like, Episodes(0.02)),
        kind("far", Far, Rows(1.0)),
        kind("far, rows 1%", Far, Rows(0.01)),
    ]
};

pub struct Case {
    pub query: Vec<f32>,
    pub like: Option<usize>,
    /// By arrival.
    pub matches: RowSet,
    pub groups: Option<u32>,
    /// The right scores, each with its group.
    pub best: Vec<(f64, u64)>,
}

impl Case {
    pub fn group(&self, data: &Data, row: usize) -> u64 {
        self.groups.map_or(row as u64, |groups| (data.episodes[row] % groups).into())
    }

    pub fn best_of(
        &self,
        data: &Data,
        scored: impl Iterator<Item = (f64, usize)>,
        limit: usize,
    ) -> Vec<(f64, u64)> {
        let enough = if self.groups.is_some() { 1000 * limit } else { limit };
        let sorted = scored.k_smallest_relaxed_by(enough, |a, b| a.0.total_cmp(&b.0));
        let grouped = sorted.map(|(score, row)| (score, self.group(data, row)));
        grouped.unique_by(|(_, group)| *group).take(limit).collect()
    }
}

/// For each kind, a case for each held-out row. Kinds with one source share their exact scan.
pub fn cases(data: &Data, metric: Metric, limit: usize, kinds: &[&Kind]) -> Vec<Vec<Case>> {
    let of_query = |index: usize| -> Vec<Case> {
        let mut scanned = None;
        let case = |kind: &&Kind| {
            let (query, like) = query_of(data, kind.source, index);
            scanned.take_if(|(source, _)| *source != kind.source);
            let scan =
                || (0..data.rows()).map(|row| metric.distance(&query, data.row(row))).collect_vec();
            let (_, scores) = scanned.get_or_insert_with(|| (kind.source, scan()));
            let matches = matches(data, kind.filter, scores, index as u64, like);
            let mut case = Case { query, like, matches, groups: kind.groups, best: Vec::new() };
            let scored = case.matches.iter().map(|row| (scores[row as usize], row as usize));
            case.best = case.best_of(data, scored, limit);
            case
        };
        kinds.iter().map(case).collect()
    };
    let by_query: Vec<_> = (0..data.held_out.len()).into_par_iter().map(of_query).collect();
    let mut by_query = by_query.into_iter().map(Vec::into_iter).collect_vec();
    kinds.iter().map(|_| by_query.iter_mut().filter_map(Iterator::next).collect()).collect()
}

fn query_of(data: &Data, source: Source, index: usize) -> (Vec<f32>, Option<usize>) {
    let (mut rng, held_out) = (Rng::with_seed(!(index as u64) << 8), &data.held_out[index]);
    match source {
        Source::HeldOut => (held_out.clone(), None),
        Source::Like => {
            let row = rng.usize(..data.rows());
            (data.row(row).to_vec(), Some(row))
        }
        Source::Far => {
            let size =
                (-Metric::Dot.distance(held_out, held_out) as f32 / data.dimensions as f32).sqrt();
            (
                held_out.iter().map(|value| 0.3 * value + 0.95 * size * bell(&mut rng)).collect(),
                None,
            )
        }
    }
}

fn matches(
    data: &Data,
    filter: Filter,
    scores: &[f64],
    seed: u64,
    left_out: Option<usize>,
) -> RowSet {
    let chance = |of: usize| Rng::with_seed(seed << 32 | of as u64).f64();
    let sample = scores
        .iter()
        .step_by(scores.len().div_ceil(4096))
        .copied()
        .sorted_by(f64::total_cmp)
        .collect_vec();
    let quantile = |share: f64| match share {
        0.0 => f64::MIN,
        _ => sample.get((share * sample.len() as f64) as usize).copied().unwrap_or(f64::MAX),
    };
    let is_match = |&row: &usize| match filter {
        _ if Some(row) == left_out => false,
        Filter::Rows(share) => chance(row) < share,
        Filter::Episodes(share) => chance(data.episodes[row] as usize) < share,
        Filter::Distant(from, to) => {
            chance(row) < 0.25 && (quantile(from)..quantile(to)).contains(&scores[row])
        }
    };
    RowSet::from_sorted((0..data.rows()).filter(is_match).map(|row| row as u32))
}
