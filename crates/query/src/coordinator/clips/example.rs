//! `clips` by example: each group's run of consecutive rows that is most like the example's, best first.
//!
//! Ordinary searches, for the example's mean and for its first row, rank the groups by their nearest rows. Every
//! clip of the first groups is then scored. Those ranks only hint at the clips' own, so the searches go deeper
//! while the best clips come from late in their lists.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use lakepin_blocks::to_bytes;
use lakepin_segment::vector::{self, Candidate, GapSearch};
use xxhash_rust::xxh3::xxh3_64;

use super::groups::{Addresses, GroupLister, Listed, too_large};
use super::page::{ClipPage, page_of};
use super::scoring::{BestClips, ClipScorer};
use crate::admission::{Reservation, Use};
use crate::coordinator::aim::Aim;
use crate::coordinator::cells::CellSearcher;
use crate::coordinator::cursor::PagingProgress;
use crate::coordinator::examples::combined;
use crate::coordinator::page::Rest;
use crate::coordinator::plan::{Plan, VectorPlan, bad};
use crate::coordinator::rows::RowFetcher;
use crate::failure::Result;
use crate::limits::{CLIP_EXAMPLE_ROWS, CLIP_ROWS, DEFAULT_HITS, HITS};
use crate::protocol::clips::{ANYWHERE, Group, ListedRow, bytes_of_group};
use crate::protocol::{Matching, RowId};

/// The first searches ask for so many groups a clip, and each later pair for so many times more.
const GROWTH: usize = 3;
/// Searches that have found enough clips go deeper no more often. Rows that are noise would never satisfy them.
const MOST_DEEPENINGS: usize = 3;
const MOST_DEPTH: usize = GROWTH * HITS;
/// The searches are deep enough once no more than one of so many best clips is from the later half of their lists.
const CLIPS_A_LATE_ONE: usize = 10;
/// The rows of so many groups are listed at a time.
const LOT_GROUPS: usize = 256;
/// A group is held in the list to be scored, among the ranks, and with its best clip.
const GROUP_COPIES: usize = 3;

/// Finds the clips of one query.
#[derive(Clone, Copy)]
pub struct ExampleClips<'a> {
    pub lister: GroupLister<'a>,
    pub cells: CellSearcher<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub vector: &'a VectorPlan,
    pub progress: &'a PagingProgress,
}

/// What a search has learnt so far.
struct Findings {
    /// The best rank that a search has given each group that was scored or need not be.
    ranks: HashMap<Group, usize>,
    best: BestClips,
    memory: Vec<Reservation>,
}

impl ExampleClips<'_> {
    pub async fn answer(self) -> Result<ClipPage> {
        let Self { lister, fetcher, plan, progress, .. } = self;
        let admission = &lister.dispatch.node.admission;
        let (own, queries) = self.example().await?;
        let (column, is_certain) = (self.vector.column, self.cells.is_exact);
        let _memory =
            admission.reserve(Use::Clips, queries.len() * size_of_val(&queries[0][..]))?;
        let example = &Arc::new(GapSearch { queries, metric: column.metric, is_certain });
        let scorer = ClipScorer { lister, fetcher, column, example };

        let limit = plan.limit.min(HITS.saturating_sub(progress.hits));
        // One more clip tells that another page follows.
        let best = BestClips { clips: Vec::new(), depth: limit.max(DEFAULT_HITS) + 1 };
        let mut found =
            Findings { ranks: [(own, 0)].into_iter().collect(), best, memory: Vec::new() };
        if is_certain || !self.search(scorer, &mut found, limit).await? {
            self.scan(scorer, &mut found).await?;
        }
        let (more, mut clips) = (found.best.clips.len() > limit, found.best.clips);
        clips.truncate(limit);
        let rest = Rest::up_to_limit(more, progress.seeing(clips.iter().map(|it| id_of(&it.0))));
        let clips = clips.into_iter().map(|(_, clip)| clip).collect();
        page_of(clips, fetcher, &plan.select, &lister.clips.kind, rest).await
    }

    /// The example's group, and its vectors in order.
    async fn example(self) -> Result<(Group, Vec<Vec<f32>>)> {
        let (least, most) = CLIP_EXAMPLE_ROWS.into_inner();
        let refusal = |picked: &str| {
            let cause = format!(
                "for `clips` it must pick {least} to {most} rows of one group, with no null in `by` \
                 or `order`, and picks {picked}"
            );
            bad("vector.like", cause)
        };
        let filter = self.vector.like.first().and_then(|like| like.filter());
        let filter = Some(filter.ok_or_else(|| refusal("one by its address"))?.clone());
        let listed =
            self.lister.list(Matching { filter, ..Matching::default() }, None, most).await?;
        let (mut listed, _memory) = listed.ok_or_else(|| refusal("more"))?;
        let (group, mut rows) = listed.pop_first().ok_or_else(|| refusal("none"))?;
        if !listed.is_empty() {
            return Err(refusal(&format!("rows of {} groups", listed.len() + 1)).into());
        } else if rows.len() < least {
            return Err(refusal("one").into());
        }
        let addresses = self.lister.addresses(rows.iter().map(|(_, row)| *row)).await?;
        rows.sort_unstable_by_key(|&(order, row)| (order, addresses.of(row)));
        let located = rows.iter().map(|(_, row)| addresses.located(*row)).collect();
        let (column, root) = (self.vector.column, &self.lister.dispatch.version.root);
        let fetched = self.fetcher.fetch(located, vec![column.field]).await?;
        let vector_of = |(index, &(_, row)): (usize, &ListedRow)| {
            let value = fetched.value(addresses.of(row), column.field);
            let vector = value.and_then(|(array, row)| vector::values(array, row)).filter(|it| {
                column.metric.can_rank(it) && root.dimensions.get(&column.field) == Some(&it.len())
            });
            let cause = || {
                let (number, rows) = (index + 1, rows.len());
                format!(
                    "row {number} of the {rows} that it picks has no vector that can be searched with"
                )
            };
            vector.ok_or_else(|| bad("vector.like", cause()))
        };
        Ok((group, rows.iter().enumerate().map(vector_of).try_collect()?))
    }

    /// Scores the groups that have the nearest rows. It is false if those have no more clips than the `limit`,
    /// while other groups may have some.
    async fn search(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        limit: usize,
    ) -> Result<bool> {
        let aims = self.aims(&scorer.example.queries);
        if aims.is_empty() {
            return Ok(false);
        }
        let (mut depth, mut deepenings) = (self.progress.hits + found.best.depth, 0);
        loop {
            depth = MOST_DEPTH.min(GROWTH * depth);
            let (ranked, is_whole) = self.nearest_groups(&aims, depth).await?;
            self.score_new(scorer, found, ranked).await?;
            let Findings { best: BestClips { clips, .. }, ranks, .. } = &*found;
            let has_enough = clips.len() > limit;
            let late = clips.iter().filter(|(group, _)| ranks[group] >= depth / 2).count();
            let is_settled =
                late * CLIPS_A_LATE_ONE <= clips.len() || deepenings >= MOST_DEEPENINGS;
            if is_whole || has_enough && is_settled || depth == MOST_DEPTH {
                return Ok(is_whole || has_enough);
            }
            deepenings += 1;
        }
    }

    /// Scores every group that has a matching row.
    async fn scan(self, scorer: ClipScorer<'_>, found: &mut Findings) -> Result<()> {
        let listed = self.lister.list(self.plan.ranked_by_vector(), None, CLIP_ROWS).await?;
        let too_many = || {
            too_large("every group has to be scored, and the query matches", "narrow the filter")
        };
        let (listed, _memory) = listed.ok_or_else(too_many)?;
        self.score_new(scorer, found, listed.into_keys().map(|group| (group, 0)).collect()).await
    }

    /// The mean finds most clips. The first row finds those whose rows have little in common, and is the one that
    /// the filter tests.
    fn aims(self, example: &[Vec<f32>]) -> Vec<Aim> {
        let column = self.vector.column;
        let mean = combined(column.metric, example, &[]);
        let gap = example.iter().map(|row| column.metric.gap(&mean, row)).fold(0.0, f64::max);
        let aims = [(mean, gap), (example[0].clone(), 0.0)].into_iter();
        let aims = aims.filter(|(values, _)| column.metric.can_aim_at(values));
        aims.map(|(values, gap)| Aim::at(column, values, gap)).collect()
    }

    /// The first `depth` groups for each of the `aims`, by their best ranks, and whether there are no others.
    async fn nearest_groups(
        self,
        aims: &[Aim],
        depth: usize,
    ) -> Result<(Vec<(Group, usize)>, bool)> {
        let searches = aims.iter().map(async |aim| {
            let aim = Aim { session: fastrand::u64(..), ..aim.clone() };
            let (matching, by) = (self.plan.ranked_by_vector(), &self.lister.clips.by);
            let mut rows = self.cells.candidates(&aim, matching, depth, by).await?;
            Candidate::keep_best(&mut rows, depth);
            let id = |it: Candidate| RowId { segment: it.cell.segment, number: it.row };
            Result::Ok(rows.into_iter().unique_by(Candidate::id).take(depth).map(id).collect_vec())
        });
        let lists = try_join_all(searches.collect_vec()).await?;
        let is_whole = lists.iter().any(|rows| rows.len() < depth);
        let ranked = lists.into_iter().flat_map(|rows| rows.into_iter().zip(0..));
        let ranks: HashMap<RowId, usize> = ranked.into_grouping_map().min().into_iter().collect();
        let (groups, _memory) =
            self.lister.groups_of(ranks.keys().copied().sorted().collect()).await?;
        let ranked = groups.into_iter().filter_map(|(group, rows)| {
            Some((group, *rows.iter().filter_map(|(_, row)| ranks.get(row)).min()?))
        });
        Ok((ranked.sorted_by_key(|(_, rank)| *rank).collect(), is_whole))
    }

    /// Scores those of some `ranked` groups that are new, a lot at a time.
    async fn score_new(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        mut ranked: Vec<(Group, usize)>,
    ) -> Result<()> {
        ranked
            .retain(|it| !found.ranks.contains_key(&it.0) && !self.progress.has_seen(id_of(&it.0)));
        let bytes = ranked.iter().map(|(group, _)| GROUP_COPIES * bytes_of_group(group)).sum();
        found.memory.push(self.lister.dispatch.node.admission.reserve(Use::Clips, bytes)?);
        found.ranks.extend(ranked.iter().cloned());
        let mut unread = ranked.chunks(LOT_GROUPS).rev().collect_vec();
        while let Some(lot) = unread.pop() {
            if self.score_lot(scorer, lot, &mut found.best).await? {
                continue;
            } else if lot.len() == 1 {
                return Err(too_large("a group has", "add a column to `by`").into());
            }
            unread.extend([&lot[lot.len() / 2..], &lot[..lot.len() / 2]]);
        }
        Ok(())
    }

    /// It is false if the groups have too many rows.
    async fn score_lot(
        self,
        scorer: ClipScorer<'_>,
        lot: &[(Group, usize)],
        best: &mut BestClips,
    ) -> Result<bool> {
        let groups = lot.iter().map(|(group, _)| group).sorted_unstable().collect_vec();
        let list = |matching| {
            let near = groups.iter().map(|group| (Group::clone(group), ANYWHERE.to_vec()));
            let matching = self.lister.in_groups(matching, groups.iter().copied());
            self.lister.list(matching, Some(near.collect()), CLIP_ROWS)
        };
        let matching = self.plan.ranked_by_vector();
        let is_narrow = matching.filter.is_some() || matching.text.is_some();
        let firsts = OptionFuture::from(is_narrow.then(|| list(matching)));
        let (rows, firsts) =
            tokio::try_join!(list(Matching::default()), async { firsts.await.transpose() })?;
        let Some((mut rows, _memory)) = rows else { return Ok(false) };
        let firsts = match firsts {
            Some(None) => return Ok(false),
            firsts => firsts.flatten(),
        };
        self.order_ties(&mut rows).await?;
        scorer.score(&rows, firsts.as_ref().map(|(firsts, _)| firsts), best).await?;
        Ok(true)
    }

    /// Rows that tie in `order` follow each other as in the table.
    async fn order_ties(self, groups: &mut Listed) -> Result<()> {
        let runs = groups.values_mut().flat_map(|rows| rows.chunk_by_mut(|a, b| a.0 == b.0));
        let mut ties = runs.filter(|rows| rows.len() > 1).collect_vec();
        let tied = ties.iter().flat_map(|rows| rows.iter().map(|(_, row)| *row)).collect_vec();
        let node = self.lister.dispatch.node;
        let _memory = node.admission.reserve(Use::Clips, tied.len() * Addresses::BYTES_A_ROW)?;
        let is_light = tied.is_empty();
        let addresses = self.lister.addresses(tied.into_iter()).await?;
        let sort = |rows: &mut &mut [ListedRow]| rows.sort_unstable_by_key(|it| addresses.of(it.1));
        node.compute(is_light, || ties.iter_mut().for_each(sort)).await;
        Ok(())
    }
}

/// What tells a group's hit from others in a cursor.
fn id_of(group: &Group) -> u64 {
    xxh3_64(&to_bytes(group))
}
