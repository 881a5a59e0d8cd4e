//! Which snapshot descends from which, also after they have expired.

use std::cmp::Reverse;
use std::collections::HashSet;

use itertools::Itertools;
use lakepin_lake::TableMetadata;

use crate::metadata::heads::has_moved_at;
use crate::stored::history::{Reign, SnapshotLink};
use crate::stored::log::versions::Versions;

/// What the table and the log together know of ancestry.
#[derive(Clone, Copy)]
pub(crate) struct Lineage<'a> {
    pub table: &'a TableMetadata,
    pub log: &'a Versions,
}

impl Lineage<'_> {
    /// The log goes first, since it keeps a parent that the table has forgotten.
    pub fn link(&self, id: i64) -> Option<SnapshotLink> {
        self.log.any_link(id).or_else(|| Some(SnapshotLink::of(self.table.snapshot_by_id(id)?)))
    }

    /// The links of the table's snapshots that the log lacks.
    pub fn unrecorded(&self) -> impl Iterator<Item = SnapshotLink> {
        let links = self.table.snapshots().map(SnapshotLink::of);
        links.filter(|link| self.log.any_link(link.id).is_none())
    }

    /// Whether only earlier metadata files can show what came before `link`.
    pub fn is_cut(&self, link: &SnapshotLink) -> bool {
        link.may_be_orphan() || link.parent.is_some_and(|id| self.link(id).is_none())
    }

    /// Whether an indexer has yet to look for what came before the known line of `id`.
    pub fn is_untraced(&self, id: i64) -> bool {
        let oldest = self.line(Some(id)).filter_map(|it| self.link(it)).last();
        oldest.is_some_and(|it| self.log.any_link(it.id).is_none())
    }

    /// The oldest link of a known `line`, if the snapshot of `link`, which is not on it, may lie beyond that.
    pub fn gap_before(&self, line: &[i64], link: &SnapshotLink) -> Option<SnapshotLink> {
        let oldest = line.iter().rev().find_map(|&ancestor| self.link(ancestor))?;
        let is_ruled_out = (oldest.parent.is_none() && !oldest.may_be_orphan())
            || link.sequence_number > oldest.sequence_number
            || self.line(Some(link.id)).last() == line.last().copied();
        (!is_ruled_out).then_some(oldest)
    }

    /// The head of `main` at a time, if the log has a reign whose end this very table has seen.
    pub fn head_at(&self, at_ms: i64) -> Option<i64> {
        let is_then = |it: &Reign| (it.from_ms..it.until_ms).contains(&at_ms);
        self.log.reigns().find(|it| is_then(it))?;
        let mut had: HashSet<_> = self.line(self.table.current_snapshot_id()).collect();
        let mut moves = HashSet::new();
        let later = self.log.reigns().filter(|it| it.until_ms > at_ms);
        // Those of that time come last, and keep their order.
        for reign in later.sorted_by_key(|it| Reverse((!is_then(it)).then_some(it.until_ms))) {
            let has_had = |id| self.table.snapshot_by_id(id).is_some() || had.contains(&id);
            if has_moved_at(self.table, reign.until_ms)
                || moves.contains(&reign.until_ms)
                || reign.sequel.is_some_and(has_had)
            {
                if is_then(reign) {
                    return Some(reign.snapshot_id);
                }
                // A reign is taken from one table's log, which had its start too.
                moves.insert(reign.from_ms);
                // So the table has also had what a rollback took from `main`.
                self.line(Some(reign.snapshot_id)).take_while(|id| had.insert(*id)).for_each(drop);
            }
        }
        None
    }

    /// `id` and its ancestors, as far as they are known. The last may be known only as a parent.
    pub fn line(&self, id: Option<i64>) -> impl Iterator<Item = i64> {
        // Corrupt metadata may hold a cycle.
        let mut seen = HashSet::new();
        let ids = std::iter::successors(id, |&id| self.link(id)?.parent);
        ids.take_while(move |&id| seen.insert(id))
    }
}
