//! The first rows of an exact ranking on a node's segments: by BM25, a column, a hash or address.
//!
//! Segments give their best rows as sets that tie. Only the ties that reach the first places are
//! turned into addresses, and of a tie that straddles the last place only the lowest addresses are.

use bytes::Bytes;
use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::{Reads, Result, all, heap};
use lakepin_segment::Address;
use lakepin_segment::text::TextQuery;
use parking_lot::Mutex;

use super::matching::DistinctValues;
use super::ties::{SortTie, key_bytes};
use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::large_reply;
use crate::mount::Version;
use crate::protocol::{GroupChoice, Order, Place, RankedRow, Reply, RowId, SortKey, Window};

/// How many rows of one group a search for distinct groups first expects.
const ROWS_PER_GROUP: usize = 64;
const MOST_ROWS_A_ROUND: usize = 1 << 17;
/// Ranking a row costs dozens of times what passing over it does. So a search for this many groups
/// first passes over all rows to find each group's first, unless it wants only a sliver of them.
const MANY_GROUPS: usize = 1_000;
const PASSED_ROWS_A_GROUP: usize = 4_096;

pub(super) struct First<'a> {
    pub order: &'a Order,
    pub text: Option<&'a TextQuery>,
    pub after: Option<&'a Place>,
    /// Once it is refused, the search ends soon, and what it has found is of no use.
    memory: Mutex<Allowance>,
}

/// A row that may be among the first: its scope, its number there, its key and its address.
type Located<'a> = (usize, u32, &'a SortKey, Address);

impl Leaf<'_> {
    /// Replies with the [`RankedRow`] rows in a `window` of the ranking by `order`. The `version` serves
    /// only to read a lone row's values.
    pub(super) async fn first(
        &self,
        version: &Version,
        order: &Order,
        window: &Window,
    ) -> crate::failure::Result<Bytes> {
        let (text, after) = (self.step.matching.text.as_ref(), window.after.as_ref());
        let memory = Mutex::new(self.searcher.admission.allowance(Use::Order));
        let search = First { order, text, after, memory };
        let session = self.resume();
        let rank = |reads: &_, scopes: &_| search.run(reads, scopes, window);
        let mut ranked = self.on_matches(&session, rank).await;
        if let (Ok([lone]), Some(columns)) = (ranked.as_deref_mut(), &window.selection) {
            lone.values = Box::pin(self.searcher.cached_row(version, columns, lone)).await;
        }
        let reply = ranked.map(|value| large_reply(Reply { value, cost: session.take_cost() }));
        search.memory.into_inner().finish()?;
        reply
    }
}

impl First<'_> {
    fn run(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        window: &Window,
    ) -> Result<Vec<RankedRow>> {
        let &Window { depth, distinct_by, .. } = window;
        let Some(field) = distinct_by else {
            return self.first_rows(reads, scopes, depth, None, 0);
        };
        let groups = DistinctValues::of(reads, scopes, field)?;
        let mut scopes = scopes.to_vec();
        let mut passed = HashSet::default();
        match &window.groups {
            GroupChoice::Except(groups) => passed.extend(groups),
            GroupChoice::Only(only) => {
                let only: HashSet<_> = only.iter().collect();
                groups.retain(&mut scopes, |group| only.contains(&group));
            }
        }
        let rows: usize = scopes.iter().map(|scope| scope.rows.len() as usize).sum();
        if depth >= MANY_GROUPS && rows / depth <= PASSED_ROWS_A_GROUP {
            all(scopes.iter_mut().map(|scope| self.keep_leaders(reads, scope, field)))?;
        }
        let mut leaders = Vec::<RankedRow>::new();
        let mut round_rows = depth.saturating_mul(ROWS_PER_GROUP).min(MOST_ROWS_A_ROUND);
        for round in 0.. {
            let held_bytes = leaders.iter().map(|row| ranked_bytes(&row.place.key)).sum();
            let rows = self.first_rows(reads, &scopes, round_rows, Some(&groups), held_bytes)?;
            let exhausted = rows.len() < round_rows;
            let is_leader = |row: &RankedRow| row.group.is_none_or(|group| passed.insert(group));
            leaders.extend(rows.into_iter().filter(is_leader));
            if exhausted || leaders.len() >= depth {
                break;
            }
            round_rows = (round_rows * 8).min(MOST_ROWS_A_ROUND);
            // Groups this large are cheaper to remove than to page through.
            if round > 0 {
                groups.retain(&mut scopes, |group| !passed.contains(&group));
            }
        }
        leaders.truncate(depth);
        Ok(leaders)
    }

    /// Whether the search may hold so many `bytes`.
    pub(super) fn covers(&self, bytes: usize) -> bool {
        self.memory.lock().covers_growing(bytes)
    }

    /// Leaves only the first row of each group in `scope`, if a column or the address ranks them.
    fn keep_leaders(
        &self,
        reads: &Reads,
        scope: &mut SegmentMatches,
        distinct_by: i32,
    ) -> Result<()> {
        let column = |field| DistinctValues::column(reads, &scope.mounted, field);
        let (keys, descending) = match *self.order {
            Order::Bm25(_) | Order::Sample { .. } => return Ok(()),
            Order::Address => (None, false),
            Order::Column { field, descending } => (Some(column(field)?), descending),
        };
        let groups = column(distinct_by)?;
        let mut first = heap::filled(None, groups.ranks())?;
        scope.mounted.row_map.for_each_ordinal(reads, &scope.rows, |row, ordinal| {
            let key = match keys.as_ref().map_or(0, |keys| keys.rank(row) as u32) {
                0 => u32::MAX,
                rank if descending => u32::MAX - rank,
                rank => rank,
            };
            let leader = first[groups.rank(row)].get_or_insert((key, ordinal, row));
            *leader = (key, ordinal, row).min(*leader);
        })?;
        scope.rows = first.into_iter().flatten().map(|(_, _, row)| row).collect();
        Ok(())
    }

    fn first_rows(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        depth: usize,
        groups: Option<&DistinctValues>,
        held_bytes: usize,
    ) -> Result<Vec<RankedRow>> {
        let ties = self.ties(reads, scopes, depth, held_bytes)?;
        let located = self.locate(reads, scopes, &ties, depth)?;
        let tie_bytes: usize = ties.iter().map(SortTie::bytes).sum();
        let row_bytes: usize = located.iter().map(|(_, _, key, _)| ranked_bytes(key)).sum();
        if !self.covers(held_bytes + tie_bytes + row_bytes) {
            return Ok(Vec::new());
        }
        let ranked = |(scope, row, key, address): Located| RankedRow {
            values: None,
            row: scopes[scope].row(row),
            place: Place { key: key.clone(), address },
            group: groups.map(|groups| groups.get(scope, row)),
        };
        Ok(located.into_iter().map(ranked).collect())
    }

    /// The first `depth` rows of `ties` beyond the cursor, in order.
    fn locate<'t>(
        &self,
        reads: &Reads,
        scopes: &[SegmentMatches],
        ties: &'t [SortTie],
        depth: usize,
    ) -> Result<Vec<Located<'t>>> {
        let compare = |a: &Located, b: &Located| {
            self.order.compare_keys(a.2, b.2).then_with(|| a.3.cmp(&b.3))
        };
        let (mut located, mut steps) = (Vec::new(), Vec::new());
        // Where files mix the rows of many segments, each of those gives `depth` rows of one tie.
        let mut add = |rows: Vec<Located<'t>>| {
            located.extend(rows);
            if located.len() > 2 * depth {
                located.select_nth_unstable_by(depth, compare);
                located.truncate(depth);
            }
        };
        let mut whole: Vec<Vec<(u32, &SortKey)>> = vec![Vec::new(); scopes.len()];
        let mut wanted = depth;
        for tied in ties.chunk_by(|a, b| a.key == b.key) {
            let rows: usize = tied.iter().map(|tie| tie.rows.len() as usize).sum();
            let after =
                self.after.filter(|after| after.key == tied[0].key).map(|after| &after.address);
            if after.is_none() && rows <= wanted {
                for tie in tied {
                    whole[tie.scope].extend(tie.rows.iter().map(|row| (row, &tie.key)));
                }
            } else {
                for tie in lowest_files(scopes, tied, after, wanted) {
                    let first =
                        scopes[tie.scope].mounted.row_map.first(reads, &tie.rows, after, wanted);
                    let keyed = |(row, address)| (tie.scope, row, &tie.key, address);
                    steps.push(first.map(|first| add(first.into_iter().map(keyed).collect())));
                }
            }
            wanted -= if after.is_none() { rows.min(wanted) } else { 0 };
            if wanted == 0 {
                break;
            }
        }
        for (scope, rows) in whole.into_iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            let numbers = rows.iter().map(|(row, _)| *row).collect_vec();
            let addresses = scopes[scope].mounted.row_map.addresses(reads, &numbers);
            let keyed = |((row, key), address)| (scope, row, key, address);
            steps
                .push(addresses.map(|found| add(rows.into_iter().zip(found).map(keyed).collect())));
        }
        all(steps)?;
        located.sort_unstable_by(compare);
        located.truncate(depth);
        Ok(located)
    }
}

/// What a row with `key` takes while it is located, ranked and encoded.
fn ranked_bytes(key: &SortKey) -> usize {
    size_of::<Located>() + 2 * (size_of::<RankedRow>() + key_bytes(key))
}

/// Each row of `scopes`, with its group.
pub(super) fn with_groups(
    reads: &Reads,
    scopes: &[SegmentMatches],
    distinct_by: Option<i32>,
) -> Result<Vec<(RowId, Option<u64>)>> {
    let groups = &distinct_by.map(|field| DistinctValues::of(reads, scopes, field)).transpose()?;
    let rows = scopes.iter().enumerate().flat_map(|(at, scope)| {
        scope
            .rows
            .iter()
            .map(move |row| (scope.row(row), groups.as_ref().map(|it| it.get(at, row))))
    });
    Ok(rows.collect())
}

/// Those of `tied` whose files may hold one of their lowest `wanted` addresses beyond `after`.
fn lowest_files<'a>(
    scopes: &[SegmentMatches],
    tied: &'a [SortTie],
    after: Option<&Address>,
    wanted: usize,
) -> Vec<&'a SortTie> {
    let files = |tie: &SortTie| scopes[tie.scope].mounted.row_map.files();
    let after = after.map(|after| &after.file);
    let mut tied = tied.iter().filter(|tie| files(tie).last() >= after).collect_vec();
    tied.sort_by_key(|tie| files(tie).last());
    let mut sure_rows = 0;
    let enough = tied.iter().filter(|tie| files(tie).first() > after).find(|tie| {
        sure_rows += tie.rows.len() as usize;
        sure_rows >= wanted
    });
    if let Some(last_file) = enough.map(|tie| files(tie).last()) {
        tied.retain(|tie| files(tie).first() <= last_file);
    }
    tied
}
