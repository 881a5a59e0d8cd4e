//! The first hits of any kind of ranking, far beyond those of a page.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::outlet::Outlet;
use super::plan::MinePlan;
use super::quota::{Quota, too_deep};
use super::repeating::Among;
use super::steps::Steps;
use super::{MinedRow, nearest};
use crate::admission::Use;
use crate::coordinator::aim::Aim;
use crate::coordinator::fusion::{fused_score, ranked_by_words};
use crate::coordinator::page::Rest;
use crate::coordinator::plan::{RankBy, VectorPlan};
use crate::failure::Result;
use crate::limits::MINED_DEPTH;
use crate::protocol::{Matching, Order, RankedRow};

/// Each node sends so many rows of an exact ranking at a time.
const PAGE_ROWS: usize = 1 << 15;
/// A page has room for so many times the rows that were passed over before it.
const PAGE_GROWTH: usize = 4;

/// The query's hits, best first.
pub async fn hits(
    steps: &Steps<'_>,
    plan: &MinePlan,
    among: Option<&Among>,
    outlet: &Outlet,
) -> Result<Vec<MinedRow>> {
    let (searched, note) = (&steps.query.plan, |hits| outlet.note_hits(hits));
    let (matching, limit) = (&searched.matching, searched.limit);
    let quota = plan.per.map(Quota::new);
    match &searched.ranking {
        RankBy::Nearest(vector) => {
            nearest::first(
                steps,
                &aim(steps, vector).await?,
                limit,
                (plan.separation, quota),
                among,
                note,
            )
            .await
        }
        RankBy::Fusion(vector) => fused(steps, &aim(steps, vector).await?, limit, note).await,
        RankBy::Bm25 => ordered(steps, matching, None, limit, quota, note).await,
        RankBy::Sorted(order) => ordered(steps, matching, Some(order), limit, quota, note).await,
    }
}

/// It has the true vector, even of a lone example.
async fn aim(steps: &Steps<'_>, plan: &VectorPlan) -> Result<Aim> {
    let look_up = || async {
        let mut aim = steps.query.examples().aim(plan).await?;
        let example = steps.query.fetcher().fetch(aim.reads(&[]), vec![aim.column.field]).await?;
        (aim.query.values, aim.query.error) = (aim.true_vector(&example)?, 0.0);
        Ok(Aim { lone_example: None, ..aim })
    };
    steps.run("example", steps.patiently(look_up)).await
}

/// By `order`, or else by BM25.
async fn ordered(
    steps: &Steps<'_>,
    matching: &Matching,
    order: Option<&Order>,
    limit: usize,
    mut quota: Option<Quota>,
    note: impl Fn(usize),
) -> Result<Vec<MinedRow>> {
    let (mut hits, mut files, mut rest) =
        (Vec::new(), HashSet::default(), Rest::Next(Box::default()));
    let mut passed = 0;
    while let Rest::Next(progress) = rest
        && hits.len() < limit
    {
        if passed + hits.len() >= MINED_DEPTH {
            return Err(too_deep(hits.len()).into());
        }
        let narrowed = quota.as_ref().map(|quota| quota.narrowing(matching.clone()));
        let (matching, missing) = (narrowed.as_ref().unwrap_or(matching), limit - hits.len());
        let rows = PAGE_ROWS.min(missing + PAGE_GROWTH * passed);
        let page = || steps.query.exact().ordered_rows(matching, order, &progress, rows, None);
        let mut ranked;
        (ranked, rest) = steps.run("rank", steps.patiently(page)).await?;
        if let Some(quota) = &mut quota {
            let mut values =
                quota.values_of(steps, ranked.iter().map(|it| it.row).collect()).await?.into_iter();
            passed += ranked.len();
            ranked.retain(|_| values.next().is_some_and(|value| quota.takes(value)));
            passed -= ranked.len();
        }
        for RankedRow { row, mut place, group, .. } in ranked.into_iter().take(missing) {
            share_name(&mut files, &mut place.address.file);
            hits.push(MinedRow { row, score: place.key.score(), address: place.address, group });
        }
        note(hits.len());
    }
    Ok(hits)
}

/// Each row comes with a copy of its file's name.
fn share_name(files: &mut HashSet<Arc<str>>, file: &mut Arc<str>) {
    match files.get(file) {
        Some(known) => *file = known.clone(),
        None => _ = files.insert(file.clone()),
    }
}

async fn fused(
    steps: &Steps<'_>,
    aim: &Aim,
    limit: usize,
    note: impl Fn(usize),
) -> Result<Vec<MinedRow>> {
    type Ranks = [Option<usize>; 2];
    let query = steps.query;
    let (window, weights) =
        (query.fusion_window(), query.request.weights.unwrap_or_default().both());
    let depth = window.max(limit);
    let _memory =
        query.dispatch.node.admission.reserve(Use::Mined, 4 * depth * size_of::<(u64, Ranks)>())?;
    let by_vector =
        nearest::first(steps, aim, depth, (None, None), None, |hits| note(hits / 2)).await?;
    let by_text = ordered(steps, &ranked_by_words(&query.plan, aim), None, depth, None, |hits| {
        note((depth + hits) / 2)
    })
    .await?;

    let (rankings, mut ranks) = ([by_vector, by_text], HashMap::<u64, Ranks>::default());
    for (side, ranking) in rankings.iter().enumerate() {
        for (rank, hit) in (1..).zip(ranking) {
            ranks.entry(hit.group.unwrap_or(hit.row.into())).or_default()[side] = Some(rank);
        }
    }
    let scored = ranks.into_values().filter_map(|ranks| {
        let (score, side) = fused_score(ranks, weights, window)?;
        Some((score, &rankings[side][ranks[side]? - 1]))
    });
    let best = scored
        .sorted_unstable_by(|a, b| b.0.total_cmp(&a.0).then_with(|| a.1.address.cmp(&b.1.address)));
    Ok(best
        .take(limit)
        .map(|(score, hit)| MinedRow { score: Some(score), ..hit.clone() })
        .collect())
}
