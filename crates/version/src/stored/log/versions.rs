//! The log once its chunks have been read.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Table, TableMetadata};

use crate::metadata::snapshots::oldest_first;
use crate::stored::definition::Definition;
use crate::stored::entry::VersionEntry;
use crate::stored::history::{Reign, SnapshotLink};
use crate::stored::log::{LogChunk, LogHead, StoredChunk, keyed};
use crate::stored::tag_notes::TagNote;
use crate::times::{LAPSE_MS, wall_clock_ms};

const MAX_RECENT_ENTRIES: usize = 8;
const MAX_RECENT_LINKS: usize = 32;
/// A chunk's share of ancestry: over a day of commits a second apart.
const MAX_LINKS: usize = 100_000;

/// Every published version of an index, as of one state.
pub struct Versions {
    /// Oldest first. The last is what the state holds itself.
    chunks: Vec<Arc<LogChunk>>,
    /// The versions that only tags keep.
    kept: Vec<VersionEntry>,
    /// The versions that are [set aside](crate::metadata::lag).
    aside: Option<Arc<LogChunk>>,
}

impl Versions {
    /// Only what the state holds itself.
    pub(crate) fn recent(head: &LogHead) -> Self {
        let recent = StoredChunk(
            head.recent.values().copied().collect(),
            head.links.clone(),
            head.reigns.clone(),
            head.side_links.clone(),
        );
        Self { chunks: vec![LogChunk::new(recent)], kept: head.kept.clone(), aside: None }
    }

    /// With the `chunks` that `head` names.
    pub(crate) fn of(head: &LogHead, mut chunks: Vec<Arc<LogChunk>>) -> Self {
        let (aside, recent) = (chunks.pop_if(|_| head.has_set_aside()), Self::recent(head));
        chunks.extend(recent.chunks);
        Self { chunks, aside, ..recent }
    }

    /// The versions to set aside: those whose snapshots `table` lacks, or all.
    pub(crate) fn in_doubt(
        &self,
        head: &LogHead,
        table: &Table,
        are_all: bool,
    ) -> Vec<VersionEntry> {
        let is_in_doubt = |&&id: &&i64| are_all || table.metadata.snapshot_by_id(id).is_none();
        let new = self.chunks.iter().flat_map(|chunk| chunk.entries.keys()).filter(is_in_doubt);
        let young = self.aside.iter().filter(|_| head.young_aside().is_some());
        let ids = new.chain(young.flat_map(|chunk| chunk.entries.keys()));
        ids.filter_map(|&id| self.entry(id)).chain(self.returned(table)).unique().collect()
    }

    /// The versions that were set aside, and whose snapshots `table` still lacks.
    pub(crate) fn left_behind(&self, table: &TableMetadata) -> impl Iterator<Item = VersionEntry> {
        let ids = self.aside.iter().flat_map(|chunk| chunk.entries.keys());
        ids.filter(|id| table.snapshot_by_id(**id).is_none()).filter_map(|id| self.entry(*id))
    }

    /// The versions in use that were set aside, and whose snapshots are back in `table`.
    fn returned(&self, table: &Table) -> impl Iterator<Item = VersionEntry> {
        let entries = self.aside.iter().flat_map(|chunk| &chunk.entries);
        let is_back = |&(&id, &entry): &(&i64, &VersionEntry)| {
            table.metadata.snapshot_by_id(id).is_some() && self.entry(id) == Some(entry)
        };
        entries.filter(is_back).map(|(_, &entry)| entry)
    }

    /// The versions that clean-up spares although `table` may lack their snapshots. Once their time
    /// is over, there are none, and `head` keeps only those whose snapshots have come back.
    pub(crate) fn spared(&self, head: &mut LogHead, table: &Table) -> Vec<VersionEntry> {
        if head.set_aside.take_if(|it| wall_clock_ms() - it.at_ms > LAPSE_MS).is_some() {
            head.recent.extend(keyed(self.returned(table)));
        }
        head.displaced.retain(|_, _| head.set_aside.is_some());
        let aside = self.aside.iter().filter(|_| head.set_aside.is_some());
        let aside = aside.flat_map(|chunk| chunk.entries.values().chain(&self.kept));
        aside.chain(head.displaced.values()).copied().collect()
    }

    /// Newest first.
    fn all_chunks(&self) -> impl Iterator<Item = &Arc<LogChunk>> {
        self.chunks.iter().rev().chain(&self.aside)
    }

    /// Takes in the changes to what `head` holds itself.
    pub(crate) fn follow(&mut self, head: &LogHead) {
        let recent = Self::recent(head);
        self.chunks.pop();
        self.chunks.extend(recent.chunks);
        self.kept = recent.kept;
    }

    /// The version of a snapshot. Its files are kept only while the table retains the snapshot.
    pub fn entry(&self, snapshot_id: i64) -> Option<VersionEntry> {
        self.all_chunks().find_map(|chunk| chunk.entries.get(&snapshot_id)).copied()
    }

    /// The version that serves a tag with this `note`. One with just its snapshot's schema stands in for
    /// one with a later schema, which may have expired before a repair.
    pub(crate) fn version_for(
        &self,
        note: &TagNote,
        table: &TableMetadata,
    ) -> Option<VersionEntry> {
        let id = note.snapshot_id;
        let is_its = |it: &VersionEntry| {
            (it.snapshot_id, Some(it.definition)) == (Some(id), note.definition)
        };
        let mut versions =
            self.entry(id).into_iter().chain(self.kept.iter().copied()).filter(is_its);
        let written_with =
            table.snapshot_by_id(id).and_then(|it| table.schema_by_id(it.schema_id()?));
        let has = |schema_id: Option<i32>| {
            move |it: &VersionEntry| schema_id.is_none_or(|id| id == it.schema_id)
        };
        (versions.clone().find(has(note.schema_id)))
            .or_else(|| versions.find(has(written_with.map(|schema| schema.schema_id()))))
    }

    /// Whether `root` is that of one of a snapshot's versions.
    pub(crate) fn has_root(&self, snapshot_id: i64, root: ObjectRef) -> bool {
        self.entry(snapshot_id).iter().chain(&self.kept).any(|entry| entry.root == root)
    }

    pub(crate) fn holds(&self, entry: &VersionEntry) -> bool {
        entry.snapshot_id.and_then(|id| self.entry(id)) == Some(*entry) || self.kept.contains(entry)
    }

    /// The versions of the snapshots that `table` retains, oldest first. Where a tag keeps a version
    /// of an earlier definition, its snapshot has several.
    pub fn retained(&self, table: &Table) -> Vec<VersionEntry> {
        let kept = self.kept.iter().copied().into_group_map_by(|entry| entry.snapshot_id);
        let versions_of = |id| {
            let kept = kept.get(&Some(id)).into_iter().flatten().copied();
            kept.chain(self.entry(id)).dedup()
        };
        oldest_first(table).into_iter().flat_map(versions_of).collect()
    }

    /// The snapshots that `table` retains and that should have a version but lack one, oldest first.
    pub fn missing(&self, table: &Table, definition: &Definition) -> Vec<i64> {
        let is_covered = definition.covers(&table.metadata);
        let is_due = |id| table.metadata.snapshot_by_id(id).is_some_and(&is_covered);
        oldest_first(table)
            .into_iter()
            .filter(|&id| is_due(id) && self.entry(id).is_none())
            .collect()
    }

    pub(crate) fn has_no_links(&self) -> bool {
        self.chunks.iter().all(|chunk| chunk.links.is_empty())
    }

    pub(crate) fn link(&self, snapshot_id: i64) -> Option<SnapshotLink> {
        self.chunks.iter().find_map(|chunk| chunk.link_of.get(&snapshot_id)).copied()
    }

    pub(crate) fn side_link(&self, snapshot_id: i64) -> Option<SnapshotLink> {
        self.chunks.iter().find_map(|chunk| chunk.side_link_of.get(&snapshot_id)).copied()
    }

    pub(crate) fn any_link(&self, snapshot_id: i64) -> Option<SnapshotLink> {
        self.link(snapshot_id).or_else(|| self.side_link(snapshot_id))
    }

    /// The last recorded first.
    pub(crate) fn reigns(&self) -> impl Iterator<Item = &Reign> {
        self.chunks.iter().rev().flat_map(|chunk| chunk.reigns.iter().rev())
    }

    /// If its `head` has grown too much, a chunk that holds that and the last chunks, and how many
    /// chunks stay before it. An expired snapshot's version stays in it while that `is_held`.
    pub(crate) fn overflow(
        &self,
        head: &LogHead,
        table: &Table,
        is_held: impl Fn(i64) -> bool,
    ) -> Option<(StoredChunk, usize)> {
        if head.recent.len() <= MAX_RECENT_ENTRIES
            && head.links.len().max(head.reigns.len()) + head.side_links.len() <= MAX_RECENT_LINKS
        {
            return None;
        }
        let mut entries = head.recent.clone();
        let mut links = head.links.clone();
        let mut reigns = head.reigns.clone();
        let mut side_links = head.side_links.clone();
        let mut staying = head.chunks.len();
        while let Some(last) = staying.checked_sub(1).map(|last| &self.chunks[last])
            && last.len() <= 2 * (entries.len() + links.len().max(reigns.len()) + side_links.len())
        {
            entries = last.entries.clone().into_iter().chain(entries).collect();
            links = [&last.links[..], &links].concat();
            reigns = [&last.reigns[..], &reigns].concat();
            side_links = [&last.side_links[..], &side_links].concat();
            staying -= 1;
        }
        // The snapshot may come back, and must not find the version that this one has replaced.
        let earlier = &self.chunks[..staying];
        let hides_another = |id| earlier.iter().any(|chunk| chunk.entries.contains_key(&id));
        entries.retain(|&id, _| {
            table.metadata.snapshot_by_id(id).is_some() || hides_another(id) || is_held(id)
        });
        links.drain(..links.len().saturating_sub(MAX_LINKS));
        side_links.retain(|link| self.link(link.id).is_none());
        side_links.drain(..side_links.len().saturating_sub(MAX_LINKS));
        // The reign that a rollback has ended shows which tables have had the snapshots that it took.
        let all_links = earlier.iter().flat_map(|chunk| &chunk.links).chain(&links);
        let mut tips: HashSet<_> = reigns.iter().map(|it| it.snapshot_id).collect();
        tips.retain(|id| self.link(*id).is_some());
        all_links.filter_map(|link| link.parent).for_each(|parent| _ = tips.remove(&parent));
        let stays = |id| table.metadata.snapshot_by_id(id).is_some() || tips.contains(&id);
        reigns.retain(|reign| stays(reign.snapshot_id));
        Some((StoredChunk(entries.into_values().collect(), links, reigns, side_links), staying))
    }
}
