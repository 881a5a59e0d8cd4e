//! The kinds of query, and their exact answers.

use std::ops::Range;

use fastrand::Rng;
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::Metric;
use rayon::prelude::*;

use crate::data::{Data, bell};

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// A row of an episode that is not indexed.
    HeldOut,
    /// An indexed row, known by its code and left out of the hits.
    Like,
    /// An indexed row with noise, whose length is so many hundredths of the row's.
    Noisy(u8),
    /// Like one row, and unlike so many others.
    Unlike(usize),
    /// The same, where each of those is the nearest of a hundred, and so of the same scene if scenes are few.
    UnlikeNear(usize),
    /// Like so many rows.
    Likes(usize),
    /// The values of a row that was moved to so many hundredths of its distance from the mean.
    Outwards(u16),
    /// Mostly a direction that no row has, like a text prompt's among images.
    Far,
    /// A held-out row, moved across a gap that is the same for all queries, as between modalities.
    Prompt,
    /// An indexed row less the mean of its episode: what sets that row apart.
    Difference,
    /// The direction of a kind of event, by the index of its strength.
    Event(usize),
    /// A row that shows such an event.
    LikeEvent(usize),
}

impl Source {
    /// Whether its queries can be aimed at the rows of a commit.
    pub fn is_aimed(self) -> bool {
        use Source::*;
        matches!(self, Like | Noisy(_) | Unlike(_) | UnlikeNear(_) | Likes(_) | Outwards(_))
    }
}

#[derive(Clone, Copy)]
enum Filter {
    /// This share of the rows, at random.
    Rows(f64),
    /// This share of the episodes, at random.
    Episodes(f64),
    /// The episodes whose first row's distance lies between these quantiles.
    Distant(f64, f64),
    /// The rows whose own distance is beyond this quantile, so that thousands nearly tie.
    Beyond(f64),
    /// All but the example's episode.
    OtherEpisodes,
}

pub struct Kind {
    pub name: &'static str,
    pub source: Source,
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
        kind("beyond a distance", HeldOut, Beyond(0.99)),
        Kind { groups: Some(u32::MAX), ..kind("distinct episodes", HeldOut, Rows(1.0)) },
        Kind { groups: Some(4), ..kind("distinct of 4", HeldOut, Rows(0.1)) },
        kind("like", Like, Rows(1.0)),
        kind("like, rows 1%", Like, Rows(0.01)),
        kind("like, episodes 2%", Like, Episodes(0.02)),
        kind("like, rows 30%", Like, Rows(0.3)),
        Kind { groups: Some(u32::MAX), ..kind("like, distinct", Like, Rows(1.0)) },
        kind("own", Noisy(0), Rows(1.0)),
        kind("own, noise 0.2", Noisy(20), Rows(1.0)),
        kind("own, noise 0.4", Noisy(40), Rows(1.0)),
        kind("unlike 1", Unlike(1), Rows(1.0)),
        kind("unlike 3", Unlike(3), Rows(1.0)),
        kind("unlike 10", Unlike(10), Rows(1.0)),
        kind("unlike 1 near", UnlikeNear(1), Rows(1.0)),
        kind("unlike 3 near", UnlikeNear(3), Rows(1.0)),
        kind("like 2", Likes(2), Rows(1.0)),
        kind("like 3", Likes(3), Rows(1.0)),
        kind("like 4", Likes(4), Rows(1.0)),
        kind("outwards 1.2", Outwards(120), Rows(1.0)),
        kind("outwards 1.5", Outwards(150), Rows(1.0)),
        kind("outwards 2", Outwards(200), Rows(1.0)),
        kind("far", Far, Rows(1.0)),
        kind("far, rows 1%", Far, Rows(0.01)),
        kind("prompt", Prompt, Rows(1.0)),
        kind("prompt, rows 1%", Prompt, Rows(0.01)),
        kind("prompt, episodes 2%", Prompt, Episodes(0.02)),
        kind("difference", Difference, Rows(1.0)),
        kind("difference, rows 10%", Difference, Rows(0.1)),
        kind("event 0.15", Event(0), Rows(1.0)),
        kind("event 0.3", Event(1), Rows(1.0)),
        kind("event 0.6", Event(2), Rows(1.0)),
        kind("event 1.2", Event(3), Rows(1.0)),
        kind("like event 0.15", LikeEvent(0), OtherEpisodes),
        kind("like event 0.3", LikeEvent(1), OtherEpisodes),
        kind("like event 0.6", LikeEvent(2), OtherEpisodes),
        kind("like event 1.2", LikeEvent(3), OtherEpisodes),
    ]
};

pub struct Case {
    pub query: Vec<f32>,
    pub like: Vec<usize>,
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

/// For each of `kinds`, which have one source, a case for each held-out row. Examples are rows of `aimed`.
pub fn cases(
    data: &Data,
    aimed: &Range<usize>,
    metric: Metric,
    limit: usize,
    kinds: &[&Kind],
) -> Vec<Vec<Case>> {
    const QUERIES_A_SCAN: usize = 5;
    let of_queries = |seeds: Vec<usize>| {
        let queries = seeds
            .iter()
            .map(|&seed| query_of(data, aimed.clone(), kinds[0].source, seed))
            .collect_vec();
        let mut scores = vec![Vec::new(); queries.len()];
        for row in 0..data.rows() {
            for (scores, (query, _)) in scores.iter_mut().zip(&queries) {
                scores.push(metric.distance(query, data.row(row)));
            }
        }
        let of_query =
            |(seed, (query, like), scores): (usize, (Vec<f32>, Vec<usize>), Vec<f64>)| {
                let case = |kind: &&Kind| {
                    let matches = matches(data, kind.filter, &scores, seed as u64, &like);
                    let (query, like, groups) = (query.clone(), like.clone(), kind.groups);
                    let mut case = Case { query, like, matches, groups, best: Vec::new() };
                    let scored =
                        case.matches.iter().map(|row| (scores[row as usize], row as usize));
                    case.best = case.best_of(data, scored, limit);
                    case
                };
                kinds.iter().map(case).collect_vec().into_iter()
            };
        itertools::izip!(seeds, queries, scores).map(of_query).collect_vec()
    };
    let seeds = (0..data.held_out.len()).into_par_iter().chunks(QUERIES_A_SCAN);
    let mut by_query: Vec<_> = seeds.flat_map_iter(of_queries).collect();
    kinds.iter().map(|_| by_query.iter_mut().filter_map(Iterator::next).collect()).collect()
}

fn query_of(
    data: &Data,
    aimed: Range<usize>,
    source: Source,
    index: usize,
) -> (Vec<f32>, Vec<usize>) {
    let (mut rng, held_out) = (Rng::with_seed(!(index as u64) << 8), &data.held_out[index]);
    let size = (-Metric::Dot.distance(held_out, held_out) as f32 / data.dimensions as f32).sqrt();
    let moved = |row: usize, from: &[usize], times: f32| {
        let pairs = data.row(row).iter().zip(data.mean(from));
        pairs.map(|(value, mean)| mean + times * (value - mean)).collect()
    };
    match source {
        Source::HeldOut => (held_out.clone(), vec![]),
        Source::Like => {
            let row = rng.usize(aimed);
            (data.row(row).to_vec(), vec![row])
        }
        Source::Noisy(hundredths) => {
            let (row, noise) = (data.row(rng.usize(aimed)), size * f32::from(hundredths) / 100.0);
            (row.iter().map(|value| value + noise * bell(&mut rng)).collect(), vec![])
        }
        Source::Unlike(count) | Source::UnlikeNear(count) => {
            let (row, tries) =
                (rng.usize(aimed), if source == Source::Unlike(count) { 1 } else { 100 });
            let distance = |other: &usize| Metric::L2.distance(data.row(row), data.row(*other));
            let nearest = |_| {
                let others = (0..tries).map(|_| rng.usize(..data.rows()));
                others.min_by(|a, b| distance(a).total_cmp(&distance(b)))
            };
            (moved(row, &(0..count).filter_map(nearest).collect_vec(), 2.0), vec![row])
        }
        Source::Likes(count) => {
            let rows = (0..count).map(|_| rng.usize(aimed.clone())).collect_vec();
            (data.mean(&rows), rows)
        }
        Source::Outwards(hundredths) => {
            let sample = (0..1000).map(|_| rng.usize(..data.rows())).collect_vec();
            (moved(rng.usize(aimed), &sample, f32::from(hundredths) / 100.0), vec![])
        }
        Source::Difference => {
            let row = rng.usize(..data.rows());
            let of_episode = data.episodes.iter().positions(|&other| other == data.episodes[row]);
            let (of_episode, mut query) = (of_episode.collect_vec(), data.row(row).to_vec());
            for &other in &of_episode {
                let pairs = query.iter_mut().zip(data.row(other));
                pairs.for_each(|(value, other)| *value -= other / of_episode.len() as f32);
            }
            (query, vec![])
        }
        Source::Event(strength) => (data.events[strength][index].direction.clone(), vec![]),
        Source::LikeEvent(strength) => {
            let row = data.events[strength][index].row;
            (data.row(row).to_vec(), vec![row])
        }
        Source::Far => (
            held_out.iter().map(|value| 0.3 * value + 0.95 * size * bell(&mut rng)).collect(),
            vec![],
        ),
        Source::Prompt => {
            let mut gap = Rng::with_seed(data.values[0].to_bits().into());
            let moved = held_out.iter().enumerate().map(|(axis, value)| {
                let mean = data.held_out.iter().map(|row| row[axis]).sum::<f32>()
                    / data.held_out.len() as f32;
                value - 0.75 * mean + size * (0.85 * bell(&mut gap) + 0.5 * bell(&mut rng))
            });
            (moved.collect(), vec![])
        }
    }
}

fn matches(data: &Data, filter: Filter, scores: &[f64], seed: u64, left_out: &[usize]) -> RowSet {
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
    let (from, to) = match filter {
        Filter::Distant(from, to) => (quantile(from), quantile(to)),
        Filter::Beyond(from) => (quantile(from), f64::MAX),
        _ => (f64::MIN, f64::MAX),
    };
    let mut first_scores =
        vec![None; data.episodes.iter().max().map_or(0, |&last| last as usize + 1)];
    let is_match = |&row: &usize| match filter {
        _ if left_out.contains(&row) => false,
        Filter::Rows(share) => chance(row) < share,
        Filter::Episodes(share) => chance(data.episodes[row] as usize) < share,
        Filter::Distant(..) => (from..to)
            .contains(first_scores[data.episodes[row] as usize].get_or_insert(scores[row])),
        Filter::Beyond(_) => scores[row] >= from,
        Filter::OtherEpisodes => {
            left_out.iter().all(|&own| data.episodes[own] != data.episodes[row])
        }
    };
    RowSet::from_sorted((0..data.rows()).filter(is_match).map(|row| row as u32))
}
