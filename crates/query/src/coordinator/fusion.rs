//! Reciprocal rank fusion of the vector ranking and the BM25 ranking.
//!
//! A row scores `1 / (60 + rank)` for each ranking whose window holds it. A row in neither window
//! scores for its better rank alone, which puts it after all the others. The fused order is then the
//! same however deep the two rankings are read, so it can be paged.

use std::collections::BTreeMap;

use itertools::Itertools;
use lakepin_segment::Address;

use super::aim::Aim;
use super::cursor::Progress;
use super::query::{Page, Query, Rest, hit};
use crate::api::Hit;
use crate::failure::Result;
use crate::limits;
use crate::protocol::{Matching, Ranked, Window};

const RANK_OFFSET: f64 = 60.0;
const LEAST_WINDOW: usize = 100;

/// A row of one ranking, and what identifies it among the hits: itself, or its group.
struct Entry {
    id: u64,
    address: Address,
    score: Option<f64>,
}

impl Query<'_> {
    pub async fn fused_page(&self, aim: &Aim) -> Result<Page> {
        let returned = self.progress.hits.min(limits::HITS);
        let limit = self.plan.limit.min(limits::HITS - returned);
        let window = self.progress.window.unwrap_or(limit).clamp(LEAST_WINDOW, limits::HITS);
        let depth = window.max(returned + limit + 1);
        let distinct_by = self.plan.distinct_by;

        let worded = Matching {
            vector: None,
            either: false,
            except: aim.examples.clone(),
            ..self.plan.matching.clone()
        };
        let (candidates, by_text) = tokio::try_join!(
            self.candidates(aim, depth, distinct_by),
            self.first(worded, None, Window { depth, distinct_by, ..Window::default() })
        )?;
        let candidates = self.contenders(aim, candidates, depth).await?;
        let addresses = candidates
            .iter()
            .map(|row| &row.address)
            .chain(by_text.iter().map(|row| &row.place.address));
        let (vectors, rows) = tokio::try_join!(
            self.fetch(aim.reads(&candidates).collect_vec(), vec![aim.column.field]),
            self.fetch(addresses.collect_vec(), self.plan.select.clone())
        )?;

        let by_vector = (aim.rerank(candidates, &vectors)?.into_iter()).map(|(distance, row)| {
            Entry { id: row.id(), address: row.address, score: Some(distance) }
        });
        let by_text = by_text.into_iter().map(|Ranked { row, place, group }| Entry {
            id: group.unwrap_or(row.into()),
            score: place.key.score(),
            address: place.address,
        });
        let mut fused = fuse(
            [by_vector.unique_by(|entry| entry.id).take(depth).collect(), by_text.collect()],
            window,
        );
        fused.retain(|(id, _)| !self.progress.has_seen(*id));
        let more = fused.len() > limit;
        let (ids, hits): (Vec<_>, _) = fused.into_iter().take(limit).unzip();
        let next = Progress { window: Some(window), ..self.progress.seeing(ids) };
        rows.page(hits, &self.plan.select, Rest::up_to_limit(more, next))
    }
}

/// The entries of the vector ranking and the text ranking as one, best first. A group is shown by
/// its better-ranked row.
fn fuse(rankings: [Vec<Entry>; 2], window: usize) -> Vec<(u64, Hit)> {
    let mut places: BTreeMap<u64, [Option<(usize, Entry)>; 2]> = BTreeMap::new();
    for (side, ranking) in rankings.into_iter().enumerate() {
        for (rank, entry) in (1..).zip(ranking) {
            let place = &mut places.entry(entry.id).or_default()[side];
            *place = Some((rank, entry));
        }
    }
    let fused = places.into_iter().filter_map(|(id, sides)| {
        let (best_rank, best) = sides.iter().flatten().min_by_key(|(rank, _)| *rank)?;
        let ranks = sides.iter().flatten().map(|(rank, _)| *rank);
        let in_window =
            ranks.filter(|rank| *rank <= window).map(|rank| 1.0 / (RANK_OFFSET + rank as f64));
        let score = in_window.sum::<f64>().max(1.0 / (RANK_OFFSET + *best_rank as f64));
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
        let fused = |depth: usize| {
            let entry = |&id: &u64| Entry {
                id,
                address: Address { file: "f".into(), position: id },
                score: None,
            };
            let rankings = orders.each_ref().map(|ids| ids[..depth].iter().map(entry).collect());
            fuse(rankings, 20).into_iter().map(|(id, hit)| (id, hit.score)).collect_vec()
        };
        for depth in [20, 21, 57, 200] {
            assert_eq!(fused(depth)[..depth], fused(300)[..depth]);
        }
    }
}
