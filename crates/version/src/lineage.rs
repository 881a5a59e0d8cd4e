//! Which snapshot descends from which, also after they have expired.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use iceberg::spec::{Snapshot, TableMetadata};
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::{Result, Versions};

const PARALLEL_METADATA_READS: usize = 8;

/// A snapshot's place in the table's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Link {
    pub id: i64,
    pub parent: Option<i64>,
    pub sequence_number: i64,
}

impl Link {
    pub fn of(snapshot: &Snapshot) -> Self {
        let (id, parent) = (snapshot.snapshot_id(), snapshot.parent_snapshot_id());
        Self { id, parent, sequence_number: snapshot.sequence_number() }
    }

    /// Whether it may have had a parent that it does not name. PyIceberg's expiry clears the
    /// references to the snapshots that it removes.
    pub fn may_be_orphan(&self) -> bool {
        self.parent.is_none() && self.sequence_number != 1
    }
}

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
    fn unrecorded(&self) -> impl Iterator<Item = Link> {
        let links = self.table.snapshots().map(|snapshot| Link::of(snapshot));
        links.filter(|link| self.log.any_link(link.id).is_none())
    }

    /// Whether only earlier metadata files can show what came before `link`.
    fn is_cut(&self, link: &Link) -> bool {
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

/// The snapshots that `main` has held and that `log` lacks, oldest first.
pub(crate) async fn new_links(table: &Table, log: &Versions) -> Result<Vec<Link>> {
    let heads = |metadata: &TableMetadata| {
        let heads = metadata.history().iter().map(|entry| entry.snapshot_id);
        let heads = heads.chain(metadata.current_snapshot_id());
        heads.filter(|&id| metadata.snapshot_by_id(id).is_some()).collect()
    };
    Search::new(log, |id| log.link(id).is_some()).run(table, heads).await
}

/// The links that the table shows by itself, and that neither `log` nor `new_links` has, oldest first.
pub(crate) fn new_side_links(table: &Table, log: &Versions, new_links: &[Link]) -> Vec<Link> {
    let on_main: HashSet<_> = new_links.iter().map(|link| link.id).collect();
    let lineage = Lineage { table: &table.metadata, log };
    let is_due = |link: &Link| !on_main.contains(&link.id) && !lineage.is_cut(link);
    let mut new: Vec<_> = lineage.unrecorded().filter(is_due).collect();
    new.sort_unstable_by_key(|link| (link.sequence_number, link.id));
    new
}

/// The lines that an expiry has cut before `log` had them, as far as earlier metadata files show them.
/// They may be those of `main` too, which takes them up with the next publication.
pub(crate) async fn cut_links(table: &Table, log: &Versions) -> Result<Vec<Link>> {
    let lineage = Lineage { table: &table.metadata, log };
    let mut search = Search::new(log, |id| log.any_link(id).is_some());
    search.wanted.extend(lineage.unrecorded().filter(|it| lineage.is_cut(it)).map(|it| it.id));
    search.run(table, |_| Vec::new()).await
}

/// Follows snapshots back to those that are known.
struct Search<'a, F> {
    log: &'a Versions,
    is_known: F,
    found: HashMap<i64, (i64, Link)>,
    /// Snapshots that are not known yet, or whose parents an earlier file may still name.
    wanted: Vec<i64>,
}

impl<'a, F: Fn(i64) -> bool> Search<'a, F> {
    fn new(log: &'a Versions, is_known: F) -> Self {
        Self { log, is_known, found: HashMap::new(), wanted: Vec::new() }
    }

    /// Those that expired unseen are looked for in the table's earlier metadata files, each of which may
    /// give `more` to follow. A gap that is recorded is final, so it fails while one may still be read.
    async fn run(
        mut self,
        table: &Table,
        more: fn(&TableMetadata) -> Vec<i64>,
    ) -> Result<Vec<Link>> {
        self.add(&table.metadata, more(&table.metadata));
        let files = table.metadata.metadata_log().iter().rev();
        let reads: Vec<_> = files.map(|file| table.earlier_metadata(&file.metadata_file)).collect();
        let mut earlier = stream::iter(reads).buffered(PARALLEL_METADATA_READS);
        while !self.wanted.is_empty() {
            match earlier.next().await {
                Some(Ok(metadata)) => self.add(&metadata, more(&metadata)),
                Some(Err(error)) if error.is_transient() => return Err(error.into()),
                Some(Err(error)) => tracing::debug!(%error, "cannot read earlier metadata"),
                None => break,
            }
        }
        let mut found: Vec<_> = self.found.into_values().collect();
        found.sort_unstable_by_key(|(at_ms, link)| (link.sequence_number, *at_ms, link.id));
        Ok(found.into_iter().map(|(_, link)| link).collect())
    }

    fn add(&mut self, metadata: &TableMetadata, more: Vec<i64>) {
        let mut open = std::mem::take(&mut self.wanted);
        open.extend(more);
        let mut visited = HashSet::new();
        while let Some(id) = open.pop() {
            let found = self.found.get(&id).map(|(_, link)| link);
            let is_settled = found.is_some_and(|link| !link.may_be_orphan());
            if is_settled || (self.is_known)(id) || !visited.insert(id) {
                continue;
            }
            let snapshot = metadata.snapshot_by_id(id);
            match self.log.side_link(id).or(snapshot.map(|it| Link::of(it))) {
                Some(link) => {
                    self.found.insert(id, (snapshot.map_or(0, |it| it.timestamp_ms()), link));
                    open.extend(link.parent);
                    self.wanted.extend(link.may_be_orphan().then_some(id));
                }
                // The file is from before its commit, so it never had a parent.
                None if found.is_some() => {}
                None => self.wanted.push(id),
            }
        }
    }
}
