//! Merges the owners' rankings into one page.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_segment::text::Statistics;
use lakepin_segment::vector::{self, Approximate};
use lakepin_segment::{Address, VectorColumn};

use super::cursor::Progress;
use super::plan::{Ranking, Target, VectorPlan, bad};
use super::query::{Page, Query, hit};
use super::rows::Rows;
use crate::failure::Result;
use crate::limits;
use crate::protocol::{Candidate, Example, Matching, Order, Place, Ranked, RowId, Task};
use crate::shortlist::keep_contenders;

/// The vectors of more candidates than this are not held at once.
const RERANK_BYTES: usize = 32 << 20;
/// Beyond four candidates a hit and this many, their selected fields cost more than another wave.
const SPARE_CONTENDERS: usize = 1024;

/// What a vector search aims at.
pub struct Aim {
    session: u64,
    pub column: VectorColumn,
    /// The given vector, or the example's as its code gives it.
    query: Approximate,
    pub example: Option<(RowId, Address)>,
}

impl Aim {
    pub fn example_row(&self) -> Option<RowId> {
        self.example.as_ref().map(|(row, _)| *row)
    }

    /// The rows whose true vectors are needed to score `candidates`.
    pub fn reads<'a>(&'a self, candidates: &'a [Candidate]) -> impl Iterator<Item = &'a Address> {
        let example = self.example.iter().map(|(_, address)| address);
        candidates.iter().map(|candidate| &candidate.address).chain(example)
    }

    /// The `candidates` by exact distance. One that was skipped keeps a place, at its upper bound,
    /// since the rows that it pushed off the shortlist may be nearer than the candidates after that.
    pub fn rerank(&self, candidates: Vec<Candidate>, rows: &Rows) -> Result<Vec<(f64, Candidate)>> {
        let vector_at = |address| {
            rows.value(address, self.column.field)
                .and_then(|(array, row)| vector::values(array, row))
        };
        let query = match &self.example {
            Some((_, address)) => vector_at(address).ok_or_else(|| rows.unread(address))?,
            None => self.query.values.clone(),
        };
        let distances = candidates.iter().map(|candidate| {
            if !rows.holds(&candidate.address) {
                return Some(candidate.upper);
            }
            let vector =
                vector_at(&candidate.address).filter(|vector| vector.len() == query.len())?;
            Some(self.column.metric.distance(&query, &vector))
        });
        let distances = distances.collect_vec().into_iter().zip(candidates);
        let mut scored = distances
            .filter_map(|(distance, candidate)| Some((distance?, candidate)))
            .collect_vec();
        scored.sort_unstable_by(nearer);
        Ok(scored)
    }
}

fn nearer((a, x): &(f64, Candidate), (b, y): &(f64, Candidate)) -> Ordering {
    a.total_cmp(b).then_with(|| x.address.cmp(&y.address))
}

impl Query<'_> {
    /// Finds the example row, if there is one. Its owners start on the postings meanwhile.
    pub async fn aim(&self, VectorPlan { column, target }: &VectorPlan) -> Result<Aim> {
        let (session, column) = (fastrand::u64(..), *column);
        let like = match target {
            Target::Values(values) => {
                let query = Approximate { values: values.clone(), error: 0.0 };
                return Ok(Aim { session, column, query, example: None });
            }
            Target::Like(like) => like.clone(),
        };
        let task = Task::Example { like, field: column.field };
        let picked =
            self.on_segments::<Vec<Example>>(session, self.vector_matching(None), task).await?;
        let cause = match picked.into_iter().flatten().at_most_one() {
            Ok(Some(Example { row, address, vector: Some(query) })) => {
                return Ok(Aim { session, column, query, example: Some((row, address)) });
            }
            Ok(Some(_)) => "the row that it picks has no vector that can be searched with",
            Ok(None) => "it must pick exactly one row, and picks none",
            Err(_) => "it must pick exactly one row, and picks several",
        };
        Err(bad("vector.like", cause).into())
    }

    pub async fn nearest_page(&self, aim: &Aim) -> Result<Page> {
        let Progress { hits: returned, .. } = *self.progress;
        let limit = self.plan.limit.min(limits::HITS.saturating_sub(returned));
        let id = Candidate::id;
        let mut candidates = self
            .candidates(aim, returned.min(limits::HITS) + limit + 1, self.plan.distinct_by)
            .await?;
        candidates.retain(|candidate| !self.progress.has_seen(id(candidate)));
        let more = returned + limit < limits::HITS
            && candidates.iter().map(id).unique().nth(limit).is_some();
        let candidates = self.contenders(aim, candidates, limit).await?;

        let fields = self.plan.select.iter().copied().chain([aim.column.field]).unique().collect();
        let rows = self.fetch(aim.reads(&candidates), fields).await?;
        let mut ids = HashSet::default();
        let mut best = aim.rerank(candidates, &rows)?;
        best.retain(|(_, candidate)| ids.len() < limit && ids.insert(id(candidate)));
        let hits =
            best.into_iter().map(|(distance, candidate)| hit(candidate.address, Some(distance)));
        rows.page(hits.collect(), &self.plan.select, more.then(|| self.progress.seeing(ids)))
    }

    /// Those of `candidates` that may be among the nearest `depth`. Any number may be too close for
    /// their codes to tell apart, so many are first ranked a part at a time, by their vectors alone.
    pub async fn contenders(
        &self,
        aim: &Aim,
        mut candidates: Vec<Candidate>,
        depth: usize,
    ) -> Result<Vec<Candidate>> {
        keep_contenders(&mut candidates, depth, self.request.exact);
        let at_once = RERANK_BYTES.div_ceil(size_of_val(&aim.query.values[..]).max(1));
        if candidates.len() <= at_once.min(4 * depth + SPARE_CONTENDERS).max(2 * depth) {
            return Ok(candidates);
        }
        let mut best = Vec::new();
        while !candidates.is_empty() {
            let part = candidates.drain(..at_once.min(candidates.len())).collect_vec();
            let rows = self.fetch(aim.reads(&part).collect_vec(), vec![aim.column.field]).await?;
            let both =
                best.into_iter().merge_by(aim.rerank(part, &rows)?, |a, b| nearer(a, b).is_le());
            best = both.unique_by(|(_, candidate)| candidate.id()).take(depth).collect();
            if let Some((cut, _)) = best.get(depth.saturating_sub(1)) {
                candidates.retain(|candidate| candidate.lower <= *cut);
            }
        }
        Ok(best.into_iter().map(|(_, candidate)| candidate).collect())
    }

    /// A page by `order`, or else by BM25.
    pub async fn exact_page(&self, order: Option<&Order>) -> Result<Page> {
        // A group's later rows lie beyond the last hit too, so groups are ranked from the start.
        let (after, passed) = match self.plan.distinct_by {
            Some(_) => (None, self.progress.hits),
            None => (self.progress.last.clone(), 0),
        };
        let end = passed.saturating_add(self.plan.limit);
        let matching = self.plan.matching.clone();
        let mut ranked = self
            .first(matching, order, after, end.saturating_add(1), self.plan.distinct_by)
            .await?;
        let more = ranked.len() > end;
        ranked.truncate(end);
        let ranked = ranked.split_off(passed.min(ranked.len()));
        let next = more.then(|| Progress {
            hits: self.progress.hits.saturating_add(ranked.len()),
            last: ranked.last().map(|row| row.place.clone()).or_else(|| self.progress.last.clone()),
            ..Progress::default()
        });
        let rows = self
            .fetch(ranked.iter().map(|row| &row.place.address), self.plan.select.clone())
            .await?;
        let hits = ranked.into_iter().map(|row| hit(row.place.address, row.place.key.score()));
        rows.page(hits.collect(), &self.plan.select, next)
    }

    /// Every row that may be among the nearest `depth`.
    pub async fn candidates(
        &self,
        aim: &Aim,
        depth: usize,
        distinct_by: Option<i32>,
    ) -> Result<Vec<Candidate>> {
        let (column, query, exhaustive) = (aim.column, aim.query.clone(), self.request.exact);
        let task = Task::Nearest { column, query, exhaustive, depth, distinct_by };
        let found = self
            .on_segments::<Vec<_>>(aim.session, self.vector_matching(aim.example_row()), task)
            .await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// The first `depth` rows beyond `after`, by `order` or else by BM25.
    pub async fn first(
        &self,
        matching: Matching,
        order: Option<&Order>,
        after: Option<Place>,
        depth: usize,
        distinct_by: Option<i32>,
    ) -> Result<Vec<Ranked>> {
        let session = fastrand::u64(..);
        let order = match order {
            Some(order) => order.clone(),
            None => Order::Bm25(self.statistics(session, &matching).await?),
        };
        let task = Task::First { order: order.clone(), after, depth, distinct_by };
        let found = self.on_segments::<Vec<_>>(session, matching, task).await?;
        let mut ranked = found.into_iter().flatten().collect();
        order.keep_first(&mut ranked, depth);
        Ok(ranked)
    }

    /// The statistics of the matching text over all live rows, kept for each version and term.
    async fn statistics(&self, session: u64, matching: &Matching) -> Result<Statistics> {
        let (field, query) = matching.text.as_ref().expect("BM25 ranks only queries with text");
        let cache = &self.node.cache;
        let key =
            |term: Option<&String>| (ObjectId::derived((self.version.name.root, field, term)), 0);
        let kept = |term| cache.value(key(term))?.downcast_ref::<[u64; 2]>().copied();
        let terms = query.scored_terms();
        let rows_with = terms.iter().map(|term| Some(kept(Some(term))?[0])).collect();
        if let (Some([rows, tokens]), Some(rows_with)) = (kept(None), rows_with) {
            return Ok(Statistics { rows, tokens, rows_with });
        }
        let mut sum = Statistics { rows: 0, tokens: 0, rows_with: vec![0; terms.len()] };
        let parts = self
            .on_segments::<Vec<Statistics>>(session, matching.clone(), Task::Statistics)
            .await?;
        parts.into_iter().flatten().for_each(|part| sum += part);
        let keep = |term, counts: [u64; 2]| {
            cache.keep_value(key(term), Arc::new(counts), size_of_val(&counts))
        };
        keep(None, [sum.rows, sum.tokens]);
        terms.iter().zip(&sum.rows_with).for_each(|(term, rows)| keep(Some(term), [*rows, 0]));
        Ok(sum)
    }

    /// The rows that the vector ranks. The search itself passes over those that have no vector.
    fn vector_matching(&self, except: Option<RowId>) -> Matching {
        let Matching { filter, text, .. } = &self.plan.matching;
        let text = text.clone().filter(|_| !matches!(self.plan.ranking, Ranking::Fusion(_)));
        Matching { filter: filter.clone(), text, except, ..Matching::default() }
    }
}
