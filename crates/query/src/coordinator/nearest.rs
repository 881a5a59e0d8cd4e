//! A page of the nearest rows: the owners' candidates, ranked by the table's own vectors.

use std::cmp::Ordering;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_segment::Address;
use lakepin_segment::vector::{self, Candidate};

use super::aim::Aim;
use super::any_example;
use super::cells::CellSearcher;
use super::cursor::{PagingProgress, hit_id};
use super::fetched::{FetchedRows, Located};
use super::page::{HitPage, Rest, hit};
use super::plan::Plan;
use super::rows::RowFetcher;
use crate::failure::Result;
use crate::limits;

/// The vectors of more candidates than this are not held at once.
const RERANK_BYTES: usize = 32 << 20;
/// Beyond four candidates a hit and this many, their selected fields cost more than another wave.
const SPARE_CONTENDERS: usize = 1024;

impl Aim {
    /// How many rows' vectors may be held at once.
    pub fn rows_at_once(&self) -> usize {
        RERANK_BYTES.div_ceil(size_of_val(&self.query.values[..]).max(1))
    }

    /// The rows whose true vectors are needed to score `candidates`.
    pub fn reads(&self, candidates: &[Candidate]) -> Vec<Located> {
        let example = self.lone_example.clone().map(|address| (address, self.examples[0].segment));
        candidates
            .iter()
            .map(|row| (row.address.clone(), row.cell.segment))
            .chain(example)
            .collect()
    }

    /// The exact distance from `query` to the vector at `address`, if `rows` hold one of its length.
    pub fn score(&self, query: &[f32], rows: &FetchedRows, address: &Address) -> Option<f64> {
        let (array, row) = rows.value(address, self.column.field)?;
        let vector = vector::values(array, row).filter(|vector| vector.len() == query.len())?;
        Some(self.distance(query, &vector))
    }

    /// The `candidates` by exact distance. One that was skipped keeps a place, at its upper bound,
    /// since the rows that it pushed off the shortlist may be nearer than the candidates after that.
    pub fn rerank(
        &self,
        candidates: Vec<Candidate>,
        rows: &FetchedRows,
    ) -> Result<Vec<(f64, Candidate)>> {
        let query = self.true_vector(rows)?;
        let distances = candidates.iter().map(|candidate| {
            if !rows.holds(&candidate.address) {
                return Some(candidate.bounds().1);
            }
            self.score(&query, rows, &candidate.address)
        });
        let distances = distances.collect_vec().into_iter().zip(candidates);
        let mut scored = distances
            .filter_map(|(distance, candidate)| Some((distance?, candidate)))
            .collect_vec();
        scored.sort_unstable_by(nearer);
        Ok(scored)
    }
}

/// Its [`hit_id`].
pub fn id(Candidate { group, address, .. }: &Candidate) -> u64 {
    hit_id(*group, &address.file, address.position)
}

fn nearer((a, x): &(f64, Candidate), (b, y): &(f64, Candidate)) -> Ordering {
    a.total_cmp(b).then_with(|| x.address.cmp(&y.address))
}

/// Ranks by a vector.
#[derive(Clone, Copy)]
pub struct NearestRanking<'a> {
    pub cells: CellSearcher<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub progress: &'a PagingProgress,
}

impl NearestRanking<'_> {
    pub async fn nearest_page(self, aim: &Aim) -> Result<HitPage> {
        let Self { progress, plan, .. } = self;
        let returned = progress.hits.min(limits::HITS);
        let limit = plan.limit.min(limits::HITS - returned);
        let mut candidates = self.candidates(aim, returned + limit + 1, plan.distinct_by).await?;
        candidates.retain(|candidate| !progress.has_seen(id(candidate)));
        let more = candidates.iter().map(id).unique().nth(limit).is_some();
        // Only its exact score tells whether one more row lies within `max_distance`.
        let depth = limit + usize::from(plan.max_distance.is_some());
        let candidates = self.contenders(aim, candidates, depth).await?;

        let fields = plan.select.iter().copied().chain([aim.column.field]).unique().collect();
        let rows = self.fetcher.fetch(aim.reads(&candidates), fields).await?;
        let mut best = aim.rerank(candidates, &rows)?;
        let mut ids = HashSet::default();
        best.retain(|(score, row)| {
            *score <= aim.ceiling && ids.len() < depth && ids.insert(id(row))
        });
        let has_more_within = best.len() > limit;
        best.truncate(limit);
        let next = progress.seeing(best.iter().map(|(_, row)| id(row)));
        let rest = match plan.max_distance {
            None => Rest::up_to_limit(more, next),
            Some(_) if has_more_within => Rest::Next(next.into()),
            Some(_) => Rest::None,
        };
        let hits = best.into_iter().map(|(score, row)| hit(row.address, Some(score)));
        rows.page(hits.collect(), &plan.select, rest)
    }

    /// Those of `candidates` that may be among the nearest `depth`. Any number may be too close for
    /// their codes to tell apart, so many are first ranked a part at a time, by their vectors alone.
    pub async fn contenders(
        self,
        aim: &Aim,
        mut candidates: Vec<Candidate>,
        depth: usize,
    ) -> Result<Vec<Candidate>> {
        Candidate::keep_best(&mut candidates, depth);
        let at_once = aim.rows_at_once();
        if candidates.len() <= at_once.min(4 * depth + SPARE_CONTENDERS).max(2 * depth) {
            return Ok(candidates);
        }
        let mut best = Vec::new();
        while !candidates.is_empty() {
            let part = candidates.drain(..at_once.min(candidates.len())).collect_vec();
            let rows = self.fetcher.fetch(aim.reads(&part), vec![aim.column.field]).await?;
            let both =
                best.into_iter().merge_by(aim.rerank(part, &rows)?, |a, b| nearer(a, b).is_le());
            best = both.unique_by(|(_, candidate)| candidate.id()).take(depth).collect();
            if let Some((cut, _)) = best.get(depth.saturating_sub(1)) {
                candidates.retain(|candidate| candidate.bounds().0 <= *cut);
            }
        }
        Ok(best.into_iter().map(|(_, candidate)| candidate).collect())
    }

    /// Every row that may be among the nearest `depth`.
    pub async fn candidates(
        self,
        aim: &Aim,
        depth: usize,
        distinct_by: Option<i32>,
    ) -> Result<Vec<Candidate>> {
        match &aim.alternatives {
            Some(all) => {
                Box::pin(any_example::candidates(
                    self.cells,
                    self.plan,
                    aim,
                    all,
                    depth,
                    distinct_by,
                ))
                .await
            }
            None => {
                let matching = self.plan.ranked_by_vector().for_aim(Some(aim));
                self.cells.candidates(aim, matching, depth, distinct_by.as_slice()).await
            }
        }
    }
}
