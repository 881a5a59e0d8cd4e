//! Reciprocal rank fusion of the vector ranking and the BM25 ranking.
//!
//! A row scores `weight / (60 + rank)` for each ranking whose window holds it, and at least what its
//! best ranking would give it alone. A rank that was not read then gives less than any row that is
//! returned has, so the fused order is the same however deep the two rankings are read, and can be paged.

use std::collections::BTreeMap;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_segment::Address;

use super::aim::Aim;
use super::cursor::{PagingProgress, hit_id};
use super::fetched::Located;
use super::nearest;
use super::nearest::NearestRanking;
use super::ordered::ExactRanking;
use super::page::{HitPage, Rest, hit};
use super::plan::Plan;
use super::rows::RowFetcher;
use crate::api::{Hit, Note, SearchRequest};
use crate::failure::Result;
use crate::limits;
use crate::protocol::{Matching, RankedRow, Window};

const RANK_OFFSET: f64 = 60.0;
const LEAST_WINDOW: usize = 100;

/// A row of one ranking, and what identifies it among the hits: itself, or its group.
struct RankedMember {
    id: u64,
    address: Address,
    score: Option<f64>,
}

/// Ranks by a vector and by BM25 together.
#[derive(Clone, Copy)]
pub struct FusedRanking<'a> {
    pub nearest: NearestRanking<'a>,
    pub exact: ExactRanking<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub progress: &'a PagingProgress,
    /// The [`fusion_window`].
    pub window: usize,
    /// Those of the vector and of the text.
    pub weights: [f64; 2],
}

impl FusedRanking<'_> {
    pub async fn fused_page(self, aim: &Aim) -> Result<HitPage> {
        let returned = self.progress.hits.min(limits::HITS);
        let limit = self.plan.limit.min(limits::HITS - returned);
        let window = self.window;
        let depth = window.max(returned + limit + 1);
        let distinct_by = self.plan.distinct_by;

        let worded = ranked_by_words(self.plan, aim);
        let (candidates, by_text) = tokio::try_join!(
            self.nearest.candidates(aim, depth, distinct_by),
            self.exact.first(worded, None, Window { depth, distinct_by, ..Window::default() })
        )?;
        let candidates = self.nearest.contenders(aim, candidates, depth).await?;
        let ranked = (candidates.iter().map(|row| (row.address.clone(), row.cell.segment)))
            .chain(by_text.iter().map(|it| (it.place.address.clone(), it.row.segment)))
            .collect_vec();
        // A first page saves a wave if it reads all rows that may hit, and those fit. Later ones rank too many.
        let read_ahead = async {
            match returned {
                0 => self.fetcher.fetch(ranked.clone(), self.plan.select.clone()).await.map(Some),
                _ => Ok(None),
            }
            .or_else(|failure| if failure.is_too_large() { Ok(None) } else { Err(failure) })
        };
        let (vectors, rows) = tokio::try_join!(
            self.fetcher.fetch(aim.reads(&candidates), vec![aim.column.field]),
            read_ahead
        )?;

        let by_vector = (aim.rerank(candidates, &vectors)?.into_iter()).map(|(distance, row)| {
            RankedMember { id: nearest::id(&row), address: row.address, score: Some(distance) }
        });
        let by_text = by_text.into_iter().map(|RankedRow { place, group, .. }| RankedMember {
            id: hit_id(group, &place.address.file, place.address.position),
            score: place.key.score(),
            address: place.address,
        });
        let mut fused = fuse(
            [by_vector.unique_by(|entry| entry.id).take(depth).collect(), by_text.collect()],
            self.weights,
            window,
        );
        fused.retain(|(id, _)| !self.progress.has_seen(*id));
        let more = fused.len() > limit;
        let (ids, hits): (Vec<_>, Vec<_>) = fused.into_iter().take(limit).unzip();
        let next = PagingProgress { window: Some(window), ..self.progress.seeing(ids) };
        let rows = match rows {
            Some(rows) => rows,
            None => self.fetcher.fetch(of_hits(ranked, &hits), self.plan.select.clone()).await?,
        };
        rows.page(hits, &self.plan.select, Rest::up_to_limit(more, next))
    }
}

/// How deep each ranking counts. The first page's size fixes it, for later pages and for repeats.
pub fn fusion_window(request: &SearchRequest, plan: &Plan, progress: &PagingProgress) -> usize {
    let noted = || request.reading.as_ref()?.note(Note::Window)?.parse().ok();
    let earlier = progress.window.or_else(noted);
    earlier.unwrap_or(plan.limit).clamp(LEAST_WINDOW, limits::HITS)
}

/// The rows that BM25 ranks.
pub fn ranked_by_words(plan: &Plan, aim: &Aim) -> Matching {
    Matching { vector: None, either: false, except: aim.examples.clone(), ..plan.matching.clone() }
}

/// Those of the `ranked` rows that are `hits`.
fn of_hits(mut ranked: Vec<Located>, hits: &[Hit]) -> Vec<Located> {
    let wanted: HashSet<_> = hits.iter().map(|hit| (&hit.file, hit.position)).collect();
    ranked.retain(|(address, _)| wanted.contains(&(&address.file, address.position)));
    ranked
}

/// The score of a row that has these `ranks` by vector and by text, and the ranking that gives it more.
pub fn fused_score(
    ranks: [Option<usize>; 2],
    weights: [f64; 2],
    window: usize,
) -> Option<(f64, usize)> {
    let shares = (0..2).filter_map(|side| {
        let rank = ranks[side]?;
        Some((weights[side] / (RANK_OFFSET + rank as f64), rank <= window, side))
    });
    let (largest, _, side) = shares.clone().min_by(|a, b| b.0.total_cmp(&a.0))?;
    let in_window = shares.filter(|(_, counts, _)| *counts).map(|(share, ..)| share);
    Some((in_window.sum::<f64>().max(largest), side))
}

/// The entries of the vector ranking and the text ranking as one, best first. A group is shown by
/// the row that gains more.
fn fuse(rankings: [Vec<RankedMember>; 2], weights: [f64; 2], window: usize) -> Vec<(u64, Hit)> {
    let mut places: BTreeMap<u64, [Option<(usize, RankedMember)>; 2]> = BTreeMap::new();
    for (side, ranking) in rankings.into_iter().enumerate() {
        for (rank, entry) in (1..).zip(ranking) {
            let place = &mut places.entry(entry.id).or_default()[side];
            *place = Some((rank, entry));
        }
    }
    let fused = places.into_iter().filter_map(|(id, sides)| {
        let ranks = sides.each_ref().map(|side| side.as_ref().map(|(rank, _)| *rank));
        let (score, side) = fused_score(ranks, weights, window)?;
        let (_, best) = sides[side].as_ref()?;
        let [vector_score, text_score] = sides
            .each_ref()
            .map(|side| side.as_ref().filter(|(_, entry)| entry.address == best.address)?.1.score);
        Some((
            id,
            score,
            Hit { vector_score, text_score, ..hit(best.address.clone(), Some(score)) },
        ))
    });
    fused
        .sorted_by(|(_, a, x), (_, b, y)| {
            b.total_cmp(a).then_with(|| (&x.file, x.position).cmp(&(&y.file, y.position)))
        })
        .map(|(id, _, hit)| (id, hit))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fused_order_does_not_depend_on_the_depth() {
        let mut rng = fastrand::Rng::with_seed(3);
        let orders: [Vec<u64>; 2] = [(); 2].map(|()| {
            let mut ids = (0..300).collect_vec();
            rng.shuffle(&mut ids);
            ids
        });
        let fused = |depth: usize, weights| {
            let entry = |&id: &u64| RankedMember {
                id,
                address: Address { file: "f".into(), position: id },
                score: None,
            };
            let rankings = orders.each_ref().map(|ids| ids[..depth].iter().map(entry).collect());
            fuse(rankings, weights, 20).into_iter().map(|(id, hit)| (id, hit.score)).collect_vec()
        };
        let weights = [[1.0, 1.0], [1.0, 0.8], [0.05, 1.0], [3.0, 1.0]];
        for (depth, weights) in [20, 21, 57, 200].into_iter().cartesian_product(weights) {
            assert_eq!(fused(depth, weights)[..depth], fused(300, weights)[..depth]);
        }
    }
}
