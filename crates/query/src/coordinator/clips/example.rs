//! `clips` by example: each group's run of consecutive rows that is most like the example's, best first.
//!
//! Ordinary searches, for the example's mean and for its first row, rank the groups by their nearest rows. Every
//! clip of the first groups is then scored. Those ranks only hint at the clips' own, so a search goes deeper
//! while the best clips come from late in its list.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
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

/// A search goes so many times deeper each time. The first for the mean asks for at least so many groups a clip.
const GROWTH: usize = 3;
const MOST_DEPTH: usize = GROWTH * HITS;
/// Under a filter or words a group is ranked by its matching rows alone, which tell less of its clips. So the first
/// search for the mean is so many times deeper.
const NARROWED_GROWTH: usize = 2;
/// The searches are deep enough once no more than one of so many best clips is of a late group.
const CLIPS_A_LATE_ONE: usize = 10;
/// The rows of so many groups are listed at a time.
const LOT_GROUPS: usize = 256;
/// A group is held in the list to be scored, among those that are done, in both rankings, and with its best clip.
const GROUP_COPIES: usize = 5;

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

/// What the query has learnt so far.
struct Findings {
    /// The groups that were scored, or need not be.
    done: HashSet<Group>,
    best: BestClips,
    memory: Vec<Reservation>,
}

/// A search for the groups that have the nearest rows.
struct GroupRanking {
    aim: Aim,
    depth: usize,
    /// Those of its last run.
    ranks: HashMap<Group, usize>,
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
        let mut found = Findings { done: [own].into_iter().collect(), best, memory: Vec::new() };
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

    /// Scores the groups that have the nearest rows. It is false if the deepest searches leave too few clips, or
    /// still too many late ones.
    async fn search(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        limit: usize,
    ) -> Result<bool> {
        let wanted = self.progress.hits + found.best.depth;
        let mut rankings = self.rankings(&scorer.example.queries, wanted);
        let mut due = (0..rankings.len()).collect_vec();
        while !due.is_empty() {
            let (groups, is_whole) = self.run(&mut rankings, &due).await?;
            self.score_new(scorer, found, groups).await?;
            let clips = &found.best.clips;
            due = match clips.len() > limit {
                true => too_shallow(&rankings, wanted, clips.iter().map(|(group, _)| group)),
                false => (0..rankings.len()).collect(),
            };
            if is_whole || due.is_empty() {
                return Ok(true);
            }
            due.retain(|at| rankings[*at].depth < MOST_DEPTH);
            due.iter()
                .for_each(|at| rankings[*at].depth = MOST_DEPTH.min(GROWTH * rankings[*at].depth));
        }
        Ok(false)
    }

    /// Whether only some rows may begin a clip.
    fn is_narrowed(self) -> bool {
        self.plan.matching.filter.is_some() || self.plan.matching.text.is_some()
    }

    /// Scores every group that has a matching row.
    async fn scan(self, scorer: ClipScorer<'_>, found: &mut Findings) -> Result<()> {
        let listed = self.lister.list(self.plan.ranked_by_vector(), None, CLIP_ROWS).await?;
        let too_many = || {
            too_large("every group has to be scored, and the query matches", "narrow the filter")
        };
        let (listed, _memory) = listed.ok_or_else(too_many)?;
        self.score_new(scorer, found, listed.into_keys().collect()).await
    }

    /// The mean finds most clips, and the longer they are, the less one row tells of them. The first row finds
    /// those whose rows have little in common, and is the one that the filter tests.
    fn rankings(self, example: &[Vec<f32>], wanted: usize) -> Vec<GroupRanking> {
        let column = self.vector.column;
        let mean = combined(column.metric, example, &[]);
        let gap = example.iter().map(|row| column.metric.gap(&mean, row)).fold(0.0, f64::max);
        let least = if self.is_narrowed() { NARROWED_GROWTH * GROWTH } else { GROWTH };
        let groups_a_clip = least.max(example.len().isqrt() / 2);
        let aims = [(mean, gap, groups_a_clip * wanted), (example[0].clone(), 0.0, wanted)];
        let aims = aims.into_iter().filter(|(values, ..)| column.metric.can_aim_at(values));
        let ranking = |(values, gap, depth): (_, _, usize)| GroupRanking {
            aim: Aim::at(column, values, gap),
            depth: depth.min(MOST_DEPTH),
            ranks: HashMap::default(),
        };
        aims.map(ranking).collect()
    }

    /// Runs those `rankings` that are `due`. Gives their groups, nearest first, and whether there are no others.
    async fn run(self, rankings: &mut [GroupRanking], due: &[usize]) -> Result<(Vec<Group>, bool)> {
        let searches = due.iter().map(async |at| {
            let GroupRanking { ref aim, depth, .. } = rankings[*at];
            let aim = Aim { session: fastrand::u64(..), ..aim.clone() };
            let (matching, by) = (self.plan.ranked_by_vector(), &self.lister.clips.by);
            let mut rows = self.cells.candidates(&aim, matching, depth, by).await?;
            Candidate::keep_best(&mut rows, depth);
            let id = |it: Candidate| RowId { segment: it.cell.segment, number: it.row };
            Result::Ok(rows.into_iter().unique_by(Candidate::id).take(depth).map(id).collect_vec())
        });
        let lists = try_join_all(searches.collect_vec()).await?;
        let rows = lists.iter().flatten().copied().sorted_unstable().dedup().collect();
        let (listed, _memory) = self.lister.groups_of(rows).await?;
        let of_rows =
            listed.iter().flat_map(|(group, rows)| rows.iter().map(move |it| (it.1, group)));
        let (group_of, mut ranked, mut is_whole) = (HashMap::from_iter(of_rows), Vec::new(), false);
        for (at, rows) in due.iter().zip(lists) {
            is_whole |= rows.len() < rankings[*at].depth;
            let ranks =
                rows.iter().zip(0..).filter_map(|(row, rank)| Some((*group_of.get(row)?, rank)));
            rankings[*at].ranks =
                ranks.clone().map(|(group, rank)| (group.clone(), rank)).collect();
            ranked.extend(ranks);
        }
        ranked.sort_by_key(|(_, rank)| *rank);
        Ok((ranked.into_iter().map(|(group, _)| group).unique().cloned().collect(), is_whole))
    }

    /// Scores those of some `groups` that are new, a lot at a time.
    async fn score_new(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        mut groups: Vec<Group>,
    ) -> Result<()> {
        groups.retain(|it| !found.done.contains(it) && !self.progress.has_seen(id_of(it)));
        let bytes = groups.iter().map(|group| GROUP_COPIES * bytes_of_group(group)).sum();
        found.memory.push(self.lister.dispatch.node.admission.reserve(Use::Clips, bytes)?);
        found.done.extend(groups.iter().cloned());
        let mut unread = groups.chunks(LOT_GROUPS).rev().collect_vec();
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
        lot: &[Group],
        best: &mut BestClips,
    ) -> Result<bool> {
        let groups = lot.iter().sorted_unstable().collect_vec();
        let list = |matching| {
            let near = groups.iter().map(|group| (Group::clone(group), ANYWHERE.to_vec()));
            let matching = self.lister.in_groups(matching, groups.iter().copied());
            self.lister.list(matching, Some(near.collect()), CLIP_ROWS)
        };
        let firsts = self.is_narrowed().then(|| list(self.plan.ranked_by_vector()));
        let firsts = OptionFuture::from(firsts);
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

impl GroupRanking {
    /// The rank from which its groups are late, if so many clips are `wanted`. Where ranks tell little, each tripling
    /// of a list adds about as many clips as the last. So a deep list must have found few in most of its length.
    fn late_from(&self, wanted: usize) -> f64 {
        let (depth, wanted) = (self.depth as f64, wanted as f64);
        f64::min(wanted + (depth - wanted) / 4.0, depth * 2.0 / 3.0)
    }
}

/// The indexes of the `rankings` that have found the late ones of the `best` groups, if those are too many. A group is
/// late if it is so in every ranking.
fn too_shallow<'a>(
    rankings: &[GroupRanking],
    wanted: usize,
    best: impl ExactSizeIterator<Item = &'a Group>,
) -> Vec<usize> {
    let most_late = best.len() / CLIPS_A_LATE_ONE;
    let earliest = |group: &Group| {
        let share = |it: &GroupRanking| {
            it.ranks.get(group).map_or(f64::INFINITY, |rank| *rank as f64 / it.late_from(wanted))
        };
        rankings.iter().map(share).enumerate().min_by(|a, b| a.1.total_cmp(&b.1))
    };
    let late = best.filter_map(earliest).filter(|(_, share)| *share >= 1.0).collect_vec();
    let has_too_many = late.len() > most_late;
    late.into_iter().map(|(at, _)| at).filter(|_| has_too_many).sorted().dedup().collect()
}

/// What tells a group's hit from others in a cursor.
fn id_of(group: &Group) -> u64 {
    xxh3_64(&to_bytes(group))
}
