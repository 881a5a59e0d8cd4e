//! `window`: the rows around each hit. Each window is a *clip*, or those that overlap make one.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_segment::filter::{Key, Predicate};

use super::MinedRow;
use super::harvest::Harvest;
use super::plan::WindowPlan;
use super::steps::{BYTES_A_NAME, NAMED_AT_ONCE, Steps};
use crate::admission::{Reservation, Use};
use crate::api::ErrorCode;
use crate::coordinator::lots::lots;
use crate::failure::Result;
use crate::limits::CLIPPED_ROWS;
use crate::protocol::mining::{Clip, Clipped, ClippedRow, Clips, KeyedRows, MineTask};
use crate::protocol::{Matching, RowId};

/// A key is held for the windows, and then for the clips.
const KEY_COPIES: usize = 2;
/// One round lists about so many rows, unless a single segment has more.
const LISTED_AT_ONCE: usize = 1 << 21;

/// The window of the hit at some rank.
#[derive(Debug, Clone)]
struct HitWindow {
    /// All windows with one key share it.
    by: Arc<Key>,
    /// As in a [`Clip`].
    hits: [i128; 2],
    rank: u32,
}

/// Clips are numbered from 0, in the order of their best hits.
#[derive(Debug, PartialEq)]
struct Merged {
    of_keys: Vec<(Key, Vec<Clip>)>,
    /// The ranks of the hits that have no window, each with its clip.
    alone: Vec<(u32, u32)>,
}

/// The rows of the clips around `hits`, clip by clip.
pub async fn around(steps: &Steps<'_>, plan: &WindowPlan, hits: Vec<MinedRow>) -> Result<Harvest> {
    let admission = &steps.query.dispatch.node.admission;
    let _memory =
        admission.reserve(Use::Mined, hits.len() * (size_of::<HitWindow>() + size_of::<Clip>()))?;
    let (windows, _keys_memory) = windows(steps, plan, &hits).await?;
    let Merged { of_keys, alone } = merged(windows, hits.len(), plan);
    let (mut rounds, mut total) = (Vec::new(), alone.len());
    for of_keys in
        lots(of_keys, NAMED_AT_ONCE, |(key, clips)| clips.len() + key.text_len() / BYTES_A_NAME)
    {
        let clips = Clips { by: plan.by, order: plan.order, reaches: plan.reaches, of_keys };
        let task = MineTask::CountClipped(clips.clone());
        let counts =
            steps.ask::<(u32, usize)>("window", None, rows_with_keys(&clips), task).await?;
        total += counts.iter().map(|(_, rows)| rows).sum::<usize>();
        if total > CLIPPED_ROWS {
            let cause = format!(
                "window: the clips hold more than {CLIPPED_ROWS} rows: narrow it, or lower `limit`"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        rounds.push((clips, counts.into_iter().filter(|(_, rows)| *rows > 0).collect_vec()));
    }
    let mut harvest = Harvest::new(admission, &hits, total, !plan.merges)?;
    alone.into_iter().for_each(|(rank, clip)| harvest.add_hit(&hits[rank as usize], clip));
    drop(hits);
    for (clips, counts) in rounds {
        for counts in lots(counts, LISTED_AT_ONCE, |(_, rows)| *rows) {
            let (segments, rows) =
                (counts.iter().map(|it| it.0).collect(), counts.iter().map(|it| it.1).sum());
            let task = MineTask::ListClipped(clips.clone(), rows);
            let listed: Clipped =
                steps.ask("window", Some(segments), rows_with_keys(&clips), task).await?;
            let _memory = admission.reserve(Use::Mined, rows * size_of::<ClippedRow>())?;
            listed.into_iter().for_each(|(file, segment, rows)| harvest.add(&file, segment, rows));
        }
    }
    harvest.sort();
    Ok(harvest)
}

/// Those of the `hits` that have one, and the memory of their keys.
async fn windows(
    steps: &Steps<'_>,
    plan: &WindowPlan,
    hits: &[MinedRow],
) -> Result<(Vec<HitWindow>, Vec<Reservation>)> {
    let mut memory = steps.query.dispatch.node.admission.allowance(Use::Mined);
    let (mut keys, mut key_bytes) = (HashSet::<Arc<Key>>::default(), 0);
    let mut windows = Vec::with_capacity(hits.len());
    let ranked = hits.iter().map(|hit| hit.row).zip(0..).sorted_unstable().collect_vec();
    for ranked in ranked.chunks(NAMED_AT_ONCE) {
        let matching =
            Matching { among: Some(ranked.iter().map(|it| it.0).collect()), ..Matching::default() };
        let task = MineTask::Keys { fields: [plan.by, plan.order] };
        let ranks: HashMap<RowId, u32> = ranked.iter().copied().collect();
        for (by, rows) in steps.ask::<KeyedRows>("window", None, matching, task).await? {
            let by = keys.get(&by).cloned().unwrap_or_else(|| {
                key_bytes += size_of::<Key>() + by.text_len();
                Arc::new(by)
            });
            windows.extend(rows.into_iter().filter_map(|(row, order)| {
                let Key::Number(own) = order else { return None };
                Some(HitWindow { by: by.clone(), hits: [own; 2], rank: *ranks.get(&row)? })
            }));
            keys.insert(by);
        }
        if !memory.covers(KEY_COPIES * key_bytes) {
            break;
        }
    }
    Ok((windows, memory.finish()?))
}

fn merged(mut windows: Vec<HitWindow>, hits: usize, plan: &WindowPlan) -> Merged {
    let mut is_alone = vec![true; hits];
    windows.iter().for_each(|window| is_alone[window.rank as usize] = false);
    windows.sort_unstable_by(|a, b| (&a.by, a.hits).cmp(&(&b.by, b.hits)));
    windows.dedup_by(|next, clip| {
        let overlaps = plan.merges
            && next.by == clip.by
            && plan.bounds(next.hits)[0] <= plan.bounds(clip.hits)[1];
        if overlaps {
            clip.hits[1] = next.hits[1];
            clip.rank = clip.rank.min(next.rank);
        }
        overlaps
    });
    let alone = is_alone.into_iter().positions(|it| it).map(|rank| rank as u32).collect_vec();
    let leaders =
        windows.iter().map(|clip| clip.rank).chain(alone.clone()).sorted_unstable().collect_vec();
    let number = |rank| leaders.partition_point(|other| *other < rank) as u32;
    let of_keys = windows.chunk_by(|a, b| a.by == b.by).map(|windows| {
        let clip = |&HitWindow { hits, rank, .. }: &HitWindow| {
            let [start, furthest] = plan.bounds(hits);
            Clip { start, hits, furthest, number: number(rank) }
        };
        // A float reaches further than a double beside it.
        let mut clips = windows.iter().map(clip).collect_vec();
        clips.sort_unstable_by_key(|clip| clip.start);
        (1..clips.len())
            .for_each(|at| clips[at].furthest = clips[at].furthest.max(clips[at - 1].furthest));
        (Key::clone(&windows[0].by), clips)
    });
    Merged {
        of_keys: of_keys.collect(),
        alone: alone.into_iter().map(|it| (it, number(it))).collect(),
    }
}

fn rows_with_keys(Clips { by, of_keys, .. }: &Clips) -> Matching {
    let filter = Predicate::one_of(*by, of_keys.iter().map(|(key, _)| key));
    Matching { filter: Some(filter), ..Matching::default() }
}

#[cfg(test)]
mod tests {
    use lakepin_segment::filter::ValueReach;

    use super::*;

    #[test]
    fn windows_that_overlap_make_a_clip_which_is_numbered_by_its_best_hit() {
        let hits = [(7, 12, 3), (7, 22, 0), (5, 14, 4), (7, 16, 2), (7, 27, 5)];
        let windows = hits.map(|(by, at, rank)| HitWindow {
            by: Key::Number(by).into(),
            hits: [at; 2],
            rank,
        });
        let reaches = [Some(ValueReach::Whole(2)); 2];
        let plan = WindowPlan { by: 1, order: 2, reaches, merges: true };
        let clip = |hits: [i128; 2], number| Clip {
            start: hits[0] - 2,
            hits,
            furthest: hits[1] + 2,
            number,
        };
        let of_keys = vec![
            (Key::Number(5), vec![clip([14, 14], 3)]),
            (Key::Number(7), vec![clip([12, 16], 2), clip([22, 22], 0), clip([27, 27], 4)]),
        ];
        assert_eq!(merged(windows.into(), 6, &plan), Merged { of_keys, alone: vec![(1, 1)] });
    }
}
