//! Finds the ancestry and the times of heads that the log lacks.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use iceberg::spec::SnapshotLog;
use itertools::Itertools;
use lakepin_lake::{Table, TableMetadata};

use crate::error::Result;
use crate::index::Index;
use crate::metadata::heads::{are_plainly_neighbours, has_moved_at};
use crate::rules::lineage::Lineage;
use crate::stored::history::{Reign, SnapshotLink};
use crate::stored::log::LogHead;
use crate::stored::log::versions::Versions;

const PARALLEL_METADATA_READS: usize = 8;

/// Adds what `table` shows and `log` lacks to that, and to its `head`. The `index` is from before
/// anything was noted for this publication.
pub(crate) async fn record_ancestry(
    log: &mut Versions,
    head: &mut LogHead,
    table: &Table,
    index: &Index,
) -> Result<()> {
    let links = new_links(index, table, log).await?;
    let side_links = new_side_links(table, log, &links);
    head.add_history(links, side_links, plain_reigns(table, log));
    log.follow(head);
    Ok(())
}

/// The entries of retained snapshots in the table's log of heads whose reigns `log` lacks, each with
/// the next entry, oldest first.
pub(crate) fn unrecorded_heads<'a>(
    metadata: &'a TableMetadata,
    log: &Versions,
) -> impl Iterator<Item = (&'a SnapshotLog, &'a SnapshotLog)> + use<'a> {
    let known: HashSet<_> = log.reigns().map(Reign::start).collect();
    metadata.history().iter().tuple_windows().filter(move |(before, _)| {
        metadata.snapshot_by_id(before.snapshot_id).is_some()
            && !known.contains(&(before.snapshot_id, before.timestamp_ms))
    })
}

/// The reigns that `table` shows by itself, and that `log` lacks or has without a sequel.
fn plain_reigns(Table { metadata, .. }: &Table, log: &Versions) -> Vec<Reign> {
    let span = |it: &Reign| (it.start(), it.until_ms);
    let mut known: HashSet<_> = log.reigns().filter(|it| it.sequel.is_some()).map(span).collect();
    let plain = (metadata.history().iter().tuple_windows())
        .filter(|(before, after)| are_plainly_neighbours(metadata, before, after))
        .filter(|(before, _)| metadata.snapshot_by_id(before.snapshot_id).is_some())
        .map(|(before, after)| Reign::between(before, after));
    // That of an expired snapshot counts too, since the reigns before it rest on it.
    let open = log.reigns().filter(|it| it.sequel.is_none() && has_moved_at(metadata, it.until_ms));
    (plain.chain(open.copied()))
        .filter(|it| known.insert(span(it)))
        .map(|it| it.in_history_of(metadata))
        .filter(|it| it.sequel.is_some())
        .collect()
}

/// The snapshots that `main` has held and that `log` lacks, oldest first.
async fn new_links(index: &Index, table: &Table, log: &Versions) -> Result<Vec<SnapshotLink>> {
    let heads = |metadata: &TableMetadata| {
        let heads = metadata.history().iter().map(|entry| entry.snapshot_id);
        let heads = heads.chain(metadata.current_snapshot_id());
        heads.filter(|&id| metadata.snapshot_by_id(id).is_some()).collect()
    };
    LinkSearch::new(index, log, |id| log.link(id).is_some()).run(table, heads).await
}

/// The links that the table shows by itself, and that neither `log` nor `new_links` has, oldest first.
fn new_side_links(table: &Table, log: &Versions, new_links: &[SnapshotLink]) -> Vec<SnapshotLink> {
    let on_main: HashSet<_> = new_links.iter().map(|link| link.id).collect();
    let lineage = Lineage { table: &table.metadata, log };
    let is_due = |link: &SnapshotLink| !on_main.contains(&link.id) && !lineage.is_cut(link);
    let mut new: Vec<_> = lineage.unrecorded().filter(is_due).collect();
    new.sort_unstable_by_key(|link| (link.sequence_number, link.id));
    new
}

/// The lines that an expiry has cut before `log` had them, as far as earlier metadata files show them.
/// They may be those of `main` too, which takes them up with the next publication.
pub(crate) async fn cut_links(index: &Index, log: &Versions) -> Result<Vec<SnapshotLink>> {
    let table = &index.table;
    let lineage = Lineage { table: &table.metadata, log };
    let mut search = LinkSearch::new(index, log, |id| log.any_link(id).is_some());
    search.wanted.extend(lineage.unrecorded().filter(|it| lineage.is_cut(it)).map(|it| it.id));
    search.run(table, |_| Vec::new()).await
}

/// Follows snapshots back to those that are known.
struct LinkSearch<'a, F> {
    index: &'a Index,
    log: &'a Versions,
    is_known: F,
    found: HashMap<i64, (i64, SnapshotLink)>,
    /// Snapshots that are not known yet, or whose parents an earlier file may still name.
    wanted: Vec<i64>,
    /// The found snapshots that are younger than the index, and their parents.
    young: HashSet<i64>,
}

impl<'a, F: Fn(i64) -> bool> LinkSearch<'a, F> {
    fn new(index: &'a Index, log: &'a Versions, is_known: F) -> Self {
        let (found, wanted, young) = Default::default();
        Self { index, log, is_known, found, wanted, young }
    }

    /// Those that expired unseen are looked for in the table's earlier metadata files, each of which may
    /// give `more` to follow. A gap that is recorded is final, so it fails while one may still be read.
    async fn run(
        mut self,
        table: &Table,
        more: fn(&TableMetadata) -> Vec<i64>,
    ) -> Result<Vec<SnapshotLink>> {
        self.add(&table.metadata, more(&table.metadata));
        // A file lists only the latest ones before it, and the indexers may have missed more. The
        // search goes on only through what they have missed, since all files may be millions.
        let mut was_seen = self.has_lost_its_links() || self.has_seen(&table.metadata);
        let (mut files, mut read) = (table.metadata.metadata_log().to_vec(), HashSet::new());
        while !files.is_empty() {
            let unread = std::mem::take(&mut files).into_iter().rev().map(|it| it.metadata_file);
            let unread: Vec<_> = unread.filter(|file| read.insert(file.clone())).collect();
            let reads: Vec<_> = unread.iter().map(|file| table.earlier_metadata(file)).collect();
            let mut earlier = stream::iter(reads).buffered(PARALLEL_METADATA_READS);
            while !self.wanted.is_empty() {
                match earlier.next().await {
                    Some(Ok(metadata)) => {
                        self.add(&metadata, more(&metadata));
                        was_seen |= self.has_seen(&metadata);
                        let goes_on =
                            !was_seen && self.wanted.iter().any(|id| self.young.contains(id));
                        files = if goes_on { metadata.metadata_log().to_vec() } else { Vec::new() };
                    }
                    Some(Err(error)) if error.is_transient() => return Err(error.into()),
                    Some(Err(error)) => tracing::debug!(%error, "cannot read earlier metadata"),
                    None => break,
                }
            }
        }
        let mut found: Vec<_> = self.found.into_values().collect();
        found.sort_unstable_by_key(|(at_ms, link)| (link.sequence_number, *at_ms, link.id));
        Ok(found.into_iter().map(|(_, link)| link).collect())
    }

    /// Whether the log has no links although a snapshot has been indexed.
    fn has_lost_its_links(&self) -> bool {
        let has_served = !self.index.registration.notes.takeovers.is_empty();
        self.log.has_no_links()
            && self.index.state.current.map_or(has_served, |it| it.snapshot_id.is_some())
    }

    /// Its head alone does not tell: a branch may have gone on, or `main` may have come back to it.
    fn has_seen(&self, metadata: &TableMetadata) -> bool {
        let newest =
            metadata.snapshots().max_by_key(|it| (it.sequence_number(), it.timestamp_ms()));
        metadata.current_snapshot_id().is_some_and(|head| self.log.link(head).is_some())
            && newest.is_some_and(|it| self.log.any_link(it.snapshot_id()).is_some())
    }

    fn add(&mut self, metadata: &TableMetadata, more: Vec<i64>) {
        let mut open = std::mem::take(&mut self.wanted);
        open.extend(more);
        let (mut visited, definition) = (HashSet::new(), self.index.latest());
        let is_covered = definition.covers(metadata);
        while let Some(id) = open.pop() {
            let found = self.found.get(&id).map(|(_, link)| link);
            let is_settled = found.is_some_and(|link| !link.may_be_orphan());
            if is_settled || (self.is_known)(id) || !visited.insert(id) {
                continue;
            }
            let snapshot = metadata.snapshot_by_id(id);
            match self.log.side_link(id).or(snapshot.map(SnapshotLink::of)) {
                Some(link) => {
                    self.found.insert(id, (snapshot.map_or(0, |it| it.timestamp_ms()), link));
                    open.extend(link.parent);
                    if definition.first_snapshot() != Some(id) && snapshot.is_some_and(&is_covered)
                    {
                        self.young.extend(link.parent.into_iter().chain([id]));
                    }
                    self.wanted.extend(link.may_be_orphan().then_some(id));
                }
                // The file is from before its commit, so it never had a parent.
                None if found.is_some() => {}
                None => self.wanted.push(id),
            }
        }
    }
}
