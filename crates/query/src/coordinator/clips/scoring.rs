//! Scores the clips of some groups against an example, and keeps the best.
//!
//! The codes of a group's rows bound the score of each of its clips. Only the rows of those clips that may be hits
//! are then read from the table.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::{all, go_on};
use lakepin_segment::VectorColumn;
use lakepin_segment::vector::{self, GapSearch};

use super::groups::{Addresses, GroupLister, Listed, among};
use super::page::FoundClip;
use crate::admission::Use;
use crate::coordinator::lots::lots;
use crate::coordinator::rows::RowFetcher;
use crate::failure::Result;
use crate::protocol::RowId;
use crate::protocol::clips::{ClipTask, Group, ListedRow, SegmentGaps, bytes_of_gaps};

/// About so many bytes of gaps, or of true vectors, are held at a time.
const BYTES_AT_ONCE: usize = 8 << 20;

/// The best clips so far, one of each group.
pub struct BestClips {
    /// By ascending score.
    pub clips: Vec<(Group, FoundClip)>,
    /// How many are kept.
    pub depth: usize,
}

/// Scores the clips of one query.
#[derive(Clone, Copy)]
pub struct ClipScorer<'a> {
    pub lister: GroupLister<'a>,
    pub fetcher: RowFetcher<'a>,
    pub column: VectorColumn,
    /// Its queries are the example's vectors, in order.
    pub example: &'a Arc<GapSearch>,
}

/// Some clips of one group that overlap.
struct Piece<'a> {
    group: &'a Group,
    rows: &'a [ListedRow],
    /// Where each starts among the rows.
    starts: Vec<usize>,
}

/// Where a clip starts in its piece, and the bounds of its score.
type BoundedClip = (usize, Range<f64>);

impl BestClips {
    /// The score below which another clip would change a page of so many hits. Any clip does until one more is known,
    /// which tells that a page follows.
    pub fn score_to_beat(&self, limit: usize) -> f64 {
        let last =
            self.clips.get(..=limit).and_then(|clips| clips[limit.saturating_sub(1)].1.score);
        last.unwrap_or(f64::INFINITY)
    }

    /// The score above which no clip is kept, given the greatest that some groups' best clips may have.
    fn cut(&self, uppers: &HashMap<&Group, f64>) -> f64 {
        let others = self.clips.iter().filter(|(group, _)| !uppers.contains_key(group));
        let scores = others.filter_map(|(_, clip)| clip.score).chain(uppers.values().copied());
        scores.sorted_unstable_by(f64::total_cmp).nth(self.depth - 1).unwrap_or(f64::INFINITY)
    }

    /// A group's clips come in their order, so the earliest of those that tie stays.
    fn add(&mut self, clips: impl Iterator<Item = (Group, FoundClip)>) {
        let by_score = |a: &FoundClip, b: &FoundClip| a.score.partial_cmp(&b.score);
        let mut clips = self.clips.drain(..).chain(clips).collect_vec();
        clips.sort_by(|a, b| a.0.cmp(&b.0).then(by_score(&a.1, &b.1).unwrap_or(Ordering::Equal)));
        clips.dedup_by(|a, b| a.0 == b.0);
        clips.sort_unstable_by(|(_, a), (_, b)| {
            by_score(a, b).unwrap_or(Ordering::Equal).then_with(|| a.first.cmp(&b.first))
        });
        clips.truncate(self.depth);
        self.clips = clips;
    }
}

impl ClipScorer<'_> {
    /// Offers `best` the clips of some `groups` that start at one of the rows in `firsts`, or else anywhere.
    pub async fn score(
        self,
        groups: &Listed,
        firsts: Option<&Listed>,
        best: &mut BestClips,
    ) -> Result<()> {
        let (node, length) = (self.lister.dispatch.node, self.example.queries.len());
        let most_rows = BYTES_AT_ONCE / bytes_of_gaps(1, length);
        let cut_up = || {
            let firsts = firsts.map(|it| rows_of(it.values()).collect::<HashSet<_>>());
            let of_groups = groups.iter().flat_map(|(group, rows)| {
                let starts = rows.windows(length).positions(|clip| {
                    firsts.as_ref().is_none_or(|firsts| firsts.contains(&clip[0].1))
                });
                pieces(group, rows, starts, length, most_rows)
            });
            lots(of_groups, most_rows, |piece| piece.rows.len())
        };
        for lot in node.compute(false, cut_up).await {
            let most_rows = BYTES_AT_ONCE / size_of_val(&self.example.queries[0][..]);
            let contenders = self.contenders(&lot, best, most_rows).await?;
            for lot in lots(contenders, most_rows, |piece| piece.rows.len()) {
                self.score_exactly(&lot, best).await?;
            }
        }
        Ok(())
    }

    /// Those clips of a `lot` that may join the `best`, in pieces of `most_rows`. A clip with a row that has no
    /// vector has no score.
    async fn contenders<'a>(
        self,
        lot: &[Piece<'a>],
        best: &BestClips,
        most_rows: usize,
    ) -> Result<Vec<Piece<'a>>> {
        let (node, length) = (self.lister.dispatch.node, self.example.queries.len());
        let rows = rows_of(lot.iter().map(|it| it.rows)).sorted_unstable().dedup().collect_vec();
        let _memory = node.admission.reserve(Use::Clips, bytes_of_gaps(rows.len(), length))?;
        let task = ClipTask::Gaps { field: self.column.field, search: self.example.clone() };
        let replies = self.lister.ask::<SegmentGaps>(among(rows), task).await?;
        let choose = || {
            let bounds = self.bounds(lot, &replies)?;
            let kept = best.clips.iter().filter_map(|(group, clip)| Some((group, clip.score?)));
            let mut uppers: HashMap<_, _> = kept.collect();
            for (piece, bounds) in lot.iter().zip(&bounds) {
                if let Some(least) = bounds.iter().map(|(_, it)| it.end).min_by(f64::total_cmp) {
                    uppers.entry(piece.group).and_modify(|it| *it = it.min(least)).or_insert(least);
                }
            }
            let cut = best.cut(&uppers);
            let of_pieces = lot.iter().zip(&bounds).flat_map(|(piece, bounds)| {
                let cut = uppers.get(piece.group).map_or(cut, |upper| upper.min(cut));
                let starts =
                    bounds.iter().filter(|(_, it)| it.start <= cut).map(|(start, _)| *start);
                pieces(piece.group, piece.rows, starts, length, most_rows)
            });
            Ok(of_pieces.collect())
        };
        node.compute(false, choose).await
    }

    /// For each piece, the clips that have a score.
    fn bounds(
        self,
        lot: &[Piece],
        replies: &[SegmentGaps],
    ) -> lakepin_blocks::Result<Vec<Vec<BoundedClip>>> {
        let (length, bounds_of_row) = (self.example.queries.len(), self.example.bounds());
        let of_rows = replies.iter().flatten().flat_map(|(segment, found)| {
            let rows = found.rows.iter().zip(found.gaps.chunks_exact(length));
            rows.map(|(&(number, slack), gaps)| {
                (RowId { segment: *segment, number }, (slack, gaps))
            })
        });
        let of_rows: HashMap<_, _> = of_rows.collect();
        all(lot.iter().map(|piece| {
            go_on(piece.starts.len() * length)?;
            let rows = piece.rows.iter().map(|(_, row)| of_rows.get(row).copied()).collect_vec();
            let of_clip = |&start: &usize| {
                let (mut lower, mut upper) = (0.0, 0.0);
                for (query, row) in rows[start..start + length].iter().enumerate() {
                    let (slack, gaps) = (*row)?;
                    let (least, most) = bounds_of_row(query, gaps[query], slack);
                    (lower, upper) = (lower + least, upper + most);
                }
                Some((start, lower / length as f64..upper / length as f64))
            };
            Ok(piece.starts.iter().filter_map(of_clip).collect())
        }))
    }

    async fn score_exactly(self, lot: &[Piece<'_>], best: &mut BestClips) -> Result<()> {
        let (node, VectorColumn { field, metric }) = (self.lister.dispatch.node, self.column);
        let (queries, rows) = (&self.example.queries, || rows_of(lot.iter().map(|it| it.rows)));
        let bytes_a_row = Addresses::BYTES_A_ROW + size_of_val(&queries[0][..]);
        let _memory = node.admission.reserve(Use::Clips, rows().count() * bytes_a_row)?;
        let addresses = self.lister.addresses(rows()).await?;
        let located = rows().map(|row| addresses.located(row)).collect();
        let fetched = self.fetcher.fetch(located, vec![field]).await?;
        let vector_of = |&(_, row): &ListedRow| {
            let (array, row) = fetched.value(addresses.of(row), field)?;
            vector::values(array, row).filter(|vector| vector.len() == queries[0].len())
        };
        let best_of = |piece: &Piece| {
            let vectors = piece.rows.iter().map(vector_of).collect_vec();
            let scores = all(piece.starts.iter().map(|&start| {
                go_on(queries.len() * queries[0].len())?;
                let distances = (queries.iter().zip(&vectors[start..]))
                    .map(|(query, vector)| Some(metric.distance(query, vector.as_ref()?)));
                Ok(distances.sum::<Option<f64>>().map(|sum| (sum / queries.len() as f64, start)))
            }))?;
            let least = scores.into_iter().flatten().min_by(|a, b| a.0.total_cmp(&b.0));
            Ok(least.map(|(score, start)| {
                let [(begin, first), (end, _)] =
                    [0, queries.len() - 1].map(|at| piece.rows[start + at]);
                let first = addresses.located(first);
                (piece.group.clone(), FoundClip { first, bounds: [begin, end], score: Some(score) })
            }))
        };
        let add =
            || all(lot.iter().map(best_of)).map(|clips| best.add(clips.into_iter().flatten()));
        Ok(node.compute(false, add).await?)
    }
}

fn rows_of<'a, L: AsRef<[ListedRow]> + ?Sized + 'a>(
    lists: impl Iterator<Item = &'a L>,
) -> impl Iterator<Item = RowId> {
    lists.flat_map(|rows| rows.as_ref()).map(|(_, row)| *row)
}

/// The clips of this `length` at the ascending `starts` of a group's `rows`. A piece has `most_rows`, or else
/// fewer than two clips have.
fn pieces<'a>(
    group: &'a Group,
    rows: &'a [ListedRow],
    starts: impl Iterator<Item = usize>,
    length: usize,
    most_rows: usize,
) -> Vec<Piece<'a>> {
    let (mut pieces, mut first) = (Vec::<Piece>::new(), 0);
    for start in starts {
        let end = start + length;
        match pieces.last_mut() {
            Some(piece)
                if start <= first + piece.rows.len()
                    && end - first <= most_rows.max(2 * length) =>
            {
                piece.rows = &rows[first..end];
                piece.starts.push(start - first);
            }
            _ => {
                first = start;
                pieces.push(Piece { group, rows: &rows[start..end], starts: vec![0] });
            }
        }
    }
    pieces
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_hold_each_clip_once_and_no_other_rows() {
        let (mut rng, group) = (fastrand::Rng::with_seed(1), Group::new());
        let rows = (0..200).map(|it| (it.into(), RowId { segment: 0, number: it })).collect_vec();
        for _ in 0..500 {
            let (length, most_rows, share) = (rng.usize(2..20), rng.usize(..80), rng.f32().powi(2));
            let starts = (0..=rows.len() - length).filter(|_| rng.f32() < share).collect_vec();
            let pieces = pieces(&group, &rows, starts.iter().copied(), length, most_rows);
            let clips =
                pieces.iter().flat_map(|it| it.starts.iter().map(|at| &it.rows[*at..][..length]));
            assert!(clips.eq(starts.iter().map(|start| &rows[*start..][..length])));
            for Piece { rows, starts, .. } in &pieces {
                assert!(rows.len() <= most_rows.max(2 * length));
                assert!(
                    (0..rows.len())
                        .all(|row| starts.iter().any(|it| (*it..it + length).contains(&row)))
                );
            }
        }
    }
}
