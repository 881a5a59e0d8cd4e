//! `clips` by example: each group's run of consecutive rows that is most like the example's, best first.
//!
//! Ordinary searches [list](super::lists) the groups that are nearest to each row of the example, and every clip of
//! those is scored. The lists grow until they prove that no other group has a hit. Where that would take longer, one
//! [sweep](super::sweep) of all rows gives the same proof. Weaker rules have all lost most hits on some table, as
//! `journal/clips-by-example.md` tells.

use std::sync::Arc;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::to_bytes;
use lakepin_segment::vector::{self, GapSearch};
use xxhash_rust::xxh3::xxh3_64;

use super::cost;
use super::groups::{Addresses, GroupLister, Listed, too_large};
use super::lists::{ListedGroups, NearestGroups, of_whole_groups};
use super::page::{ClipPage, page_of};
use super::scoring::{BestClips, ClipScorer};
use super::sweep::sweep;
use crate::admission::{Reservation, Use};
use crate::coordinator::cells::CellSearcher;
use crate::coordinator::cursor::PagingProgress;
use crate::coordinator::page::Rest;
use crate::coordinator::plan::{Plan, VectorPlan, bad};
use crate::coordinator::rows::RowFetcher;
use crate::failure::Result;
use crate::limits::{CLIP_EXAMPLE_ROWS, CLIP_ROWS, DEFAULT_HITS, HITS};
use crate::protocol::clips::{ANYWHERE, Group, ListedRow, bytes_of_group};
use crate::protocol::{Matching, RowId};

/// The first lists have so many groups for each clip that is wanted, and so many more.
const FIRST_DEPTH: (usize, usize) = (3, 80);
/// Each round's lists are so many times as deep as the last's.
const GROWTH: usize = 3;
const MOST_DEPTH: usize = GROWTH * HITS;
/// The rows of so many groups are listed at a time.
const LOT_GROUPS: usize = 256;
/// A group is held in the list to be scored, among those that are done, and with its best clip.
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
    /// The only rows that may begin a clip, in ascending order.
    pub among: Option<&'a [RowId]>,
}

/// What the query has learnt so far.
struct Findings {
    /// The groups that were scored, or need not be.
    done: HashSet<Group>,
    best: BestClips,
    memory: Vec<Reservation>,
}

impl ExampleClips<'_> {
    pub async fn answer(self) -> Result<ClipPage> {
        let Self { lister, fetcher, plan, progress, .. } = self;
        let admission = &lister.dispatch.node.admission;
        let (own, queries) = self.example().await?;
        let (column, is_certain) =
            (self.vector.column, self.cells.is_exact || self.among.is_some());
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

    /// Scores the groups that have the nearest rows, until no other can have one of the best `limit` clips. It is
    /// false if it cannot prove that, or only in more time than it takes to score every group.
    async fn search(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        limit: usize,
    ) -> Result<bool> {
        let (example, others) = (&scorer.example.queries, self.others());
        let scanned_rows = self.rows_of_scan(example.len()).await?;
        let of_scan = scanned_rows.map_or(f64::INFINITY, |rows| cost::of_scan(rows, example));
        let swept_rows = match others.filter {
            Some(_) => self.lister.count(others.clone()).await?,
            None => self.all_rows(),
        };
        let of_sweep = cost::of_sweep(swept_rows, example);
        let columns = (self.vector.column, &self.lister.clips.by[..]);
        let mut lists = NearestGroups::new(self.cells, columns, example, self.firsts(), others);
        let wanted = self.progress.hits + found.best.depth;
        let mut depth = MOST_DEPTH.min(FIRST_DEPTH.0 * wanted + FIRST_DEPTH.1);
        let (mut budget, mut may_sweep) =
            (of_scan.min(cost::LISTS_SHARE * of_sweep), of_sweep < of_scan);
        loop {
            if let Some(ListedGroups { new, floor }) = lists.round(depth, &mut budget).await? {
                for rows in new.chunks(MOST_DEPTH) {
                    self.score_new(scorer, found, self.lister.groups_of(rows).await?).await?;
                }
                if floor >= found.best.score_to_beat(limit) {
                    return Ok(true);
                } else if depth < MOST_DEPTH {
                    depth = MOST_DEPTH.min(GROWTH * depth);
                    continue;
                }
            }
            if !std::mem::take(&mut may_sweep) {
                return Ok(false);
            } else if self.sweep(scorer, found, limit).await? {
                return Ok(true);
            }
            // A sweep keeps few groups for a long example, and the lists may go deeper.
            budget = of_scan;
        }
    }

    /// The same by one sweep. It is false if that has kept too few groups.
    async fn sweep(
        self,
        scorer: ClipScorer<'_>,
        found: &mut Findings,
        limit: usize,
    ) -> Result<bool> {
        let example = (self.vector.column.field, &**scorer.example);
        let swept = sweep(self.lister, example, self.firsts(), self.others()).await?;
        let (mut unscored, mut at_once) = (&swept.bounded[..], GROWTH * found.best.depth);
        loop {
            let to_beat = found.best.score_to_beat(limit);
            let open = unscored.partition_point(|(bound, _)| *bound < to_beat.min(swept.floor));
            if open == 0 {
                return Ok(swept.floor >= to_beat);
            }
            let next = unscored.split_off(..open.min(at_once)).unwrap_or_default();
            let rows = next.iter().map(|(_, row)| *row).collect_vec();
            self.score_new(scorer, found, self.lister.groups_of(&rows).await?).await?;
            at_once = MOST_DEPTH.min(2 * at_once);
        }
    }

    /// The rows that may follow in a clip.
    fn others(self) -> Matching {
        let filter =
            self.firsts().and_then(|it| of_whole_groups(&it.filter?, &self.lister.clips.by));
        Matching { filter, ..Matching::default() }
    }

    fn all_rows(self) -> u64 {
        self.lister.dispatch.version.root.segments.iter().map(|entry| u64::from(entry.rows)).sum()
    }

    /// The rows that may begin a clip, unless all may.
    fn firsts(self) -> Option<Matching> {
        let firsts = Matching { among: self.among.map(Vec::from), ..self.plan.ranked_by_vector() };
        Some(firsts).filter(|it| it.filter.is_some() || it.text.is_some() || it.among.is_some())
    }

    /// About how many rows a [scan](Self::scan) for clips of this `length` scores, unless it would be refused.
    async fn rows_of_scan(self, length: usize) -> Result<Option<u64>> {
        let all_rows = self.all_rows();
        let firsts = match self.firsts() {
            Some(firsts) => self.lister.count(firsts).await?,
            None => all_rows,
        };
        // Each adds one row if they are neighbours, and a whole clip if they lie apart.
        Ok((firsts <= CLIP_ROWS as u64).then(|| all_rows.min(firsts * length.isqrt() as u64)))
    }

    /// Scores every group that has a matching row.
    async fn scan(self, scorer: ClipScorer<'_>, found: &mut Findings) -> Result<()> {
        let listed = self.lister.list(self.firsts().unwrap_or_default(), None, CLIP_ROWS).await?;
        let too_many = || {
            too_large("every group has to be scored, and the query matches", "narrow the filter")
        };
        let (listed, _memory) = listed.ok_or_else(too_many)?;
        self.score_new(scorer, found, listed.into_keys().collect()).await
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
        let list = async |matching, groups: Vec<&Group>| {
            let near = groups.iter().map(|group| (*group, ANYWHERE.to_vec()));
            self.lister.list(matching, Some(near.collect()), CLIP_ROWS).await
        };
        let groups = lot.iter().sorted_unstable().collect_vec();
        let firsts = match self.firsts() {
            Some(firsts) => match list(firsts, groups.clone()).await? {
                None => return Ok(false),
                firsts => firsts,
            },
            None => None,
        };
        let firsts = firsts.as_ref().map(|(firsts, _memory)| firsts);
        let groups = firsts.map_or(groups, |firsts| firsts.keys().collect());
        if groups.is_empty() {
            return Ok(true);
        }
        let Some((mut rows, _memory)) = list(Matching::default(), groups).await? else {
            return Ok(false);
        };
        self.order_ties(&mut rows).await?;
        scorer.score(&rows, firsts, best).await?;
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
        let sort = || ties.iter_mut().try_for_each(|rows| addresses.sort(rows));
        Ok(node.compute(is_light, sort).await?)
    }
}

/// What tells a group's hit from others in a cursor.
fn id_of(group: &Group) -> u64 {
    xxh3_64(&to_bytes(group))
}
