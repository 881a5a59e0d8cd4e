//! Which snapshot descends from which, also after they have expired.

use std::collections::HashSet;

use iceberg::spec::TableMetadata;

use crate::stored::history::Link;
use crate::stored::log::versions::Versions;

/// What the table and the log together know of ancestry.
#[derive(Clone, Copy)]
pub(crate) struct Lineage<'a> {
    pub table: &'a TableMetadata,
    pub log: &'a Versions,
}

impl Lineage<'_> {
    /// The log goes first, since it keeps a parent that the table has forgotten.
    pub fn link(&self, id: i64) -> Option<Link> {
        self.log.any_link(id).or_else(|| Some(Link::of(self.table.snapshot_by_id(id)?)))
    }

    /// The links of the table's snapshots that the log lacks.
    pub fn unrecorded(&self) -> impl Iterator<Item = Link> {
        let links = self.table.snapshots().map(|snapshot| Link::of(snapshot));
        links.filter(|link| self.log.any_link(link.id).is_none())
    }

    /// Whether only earlier metadata files can show what came before `link`.
    pub fn is_cut(&self, link: &Link) -> bool {
        link.may_be_orphan() || link.parent.is_some_and(|id| self.link(id).is_none())
    }

    /// Whether an indexer has yet to look for what came before the known line of `id`.
    pub fn is_untraced(&self, id: i64) -> bool {
        let oldest = self.line(Some(id)).filter_map(|it| self.link(it)).last();
        oldest.is_some_and(|it| self.log.any_link(it.id).is_none())
    }

    /// `id` and its ancestors, as far as they are known. The last may be known only as a parent.
    pub fn line(&self, id: Option<i64>) -> impl Iterator<Item = i64> {
        // Corrupt metadata may hold a cycle.
        let mut seen = HashSet::new();
        let ids = std::iter::successors(id, |&id| self.link(id)?.parent);
        ids.take_while(move |&id| seen.insert(id))
    }
}
