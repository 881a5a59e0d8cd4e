//! The versions and ancestry that no longer fit in the state file.
//!
//! The log is a few stored chunks. A new chunk swallows those before it that are not much larger, so
//! there are logarithmically many, and a publication seldom writes more than what it adds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use iceberg::spec::TableMetadata;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, ObjectWriter, from_bytes};
use lakepin_lake::{Error as LakeError, Table};
use lakepin_migrate::migrate_log_chunk;
use serde::{Deserialize, Serialize};

use crate::collect::read_list;
use crate::error::unless_lost;
use crate::lag::{LAPSE_MS, SetAside};
use crate::lineage::{Link, new_links, new_side_links};
use crate::notes::TagNote;
use crate::reigns::{Reign, plain_reigns};
use crate::store::in_parallel;
use crate::tags::wall_clock_ms;
use crate::{Definition, Entry, Index, IndexState, IndexStore, Publisher, Result, report_damage};

const MAX_RECENT_ENTRIES: usize = 8;
const MAX_RECENT_LINKS: usize = 32;
/// A chunk's share of ancestry: over a day of commits a second apart.
const MAX_LINKS: usize = 100_000;

/// What the object of a chunk holds: versions, the ancestry of `main`, its reigns in the order in which they
/// were found, and the links of other snapshots, which `main` may take up long after they have expired.
#[derive(Serialize, Deserialize)]
struct Stored(Vec<Entry>, Vec<Link>, Vec<Reign>, Vec<Link>);

impl ObjectKind for Stored {
    const NAME: &str = "chunk of the log";
    const FORMAT: u32 = 5;
    const FIRST_FORMAT: u32 = 1;

    fn from_earlier(format: u32, header: &[u8]) -> lakepin_blocks::Result<Self> {
        from_bytes(&migrate_log_chunk(format, header)?)
    }
}

#[derive(Debug)]
pub(crate) struct Chunk {
    entries: BTreeMap<i64, Entry>,
    links: Vec<Link>,
    link_of: HashMap<i64, Link>,
    reigns: Vec<Reign>,
    side_links: Vec<Link>,
    side_link_of: HashMap<i64, Link>,
}

impl Chunk {
    fn new(Stored(entries, links, reigns, side_links): Stored) -> Arc<Self> {
        let by_snapshot = |entry: Entry| Some((entry.snapshot_id?, entry));
        Arc::new(Self {
            entries: entries.into_iter().filter_map(by_snapshot).collect(),
            link_of: links.iter().map(|link| (link.id, *link)).collect(),
            links,
            reigns,
            side_link_of: side_links.iter().map(|link| (link.id, *link)).collect(),
            side_links,
        })
    }

    fn len(&self) -> usize {
        self.entries.len() + self.links.len().max(self.reigns.len()) + self.side_links.len()
    }
}

/// Every published version of an index, as of one state.
pub struct Versions {
    /// Oldest first. The last is what the state holds itself.
    chunks: Vec<Arc<Chunk>>,
    /// The versions that only tags keep.
    kept: Vec<Entry>,
    /// The versions that are [set aside](crate::lag).
    aside: Option<Arc<Chunk>>,
}

impl Versions {
    /// Reads the log, in one wave. `store` remembers it. A chunk that is lost or corrupt is reported to
    /// the indexers, and counts as a failure of the store until they have mended the log.
    pub async fn load(state: &IndexState, store: &IndexStore) -> Result<Self> {
        let attempt = |chunk: ObjectRef| async move {
            if let Some(found) = unless_lost(read(store, chunk).await)? {
                return Ok(found);
            }
            if !store.is_dropped().await?
                && let Err(error) = report_damage(store, state, chunk.id).await
            {
                tracing::warn!(%error, "cannot report a damaged index file");
            }
            let file = store.location_of(chunk.id);
            Err(LakeError::Store(format!("{file} is lost or corrupt, and awaits its repair"))
                .into())
        };
        Ok(Self::of(state, store, in_parallel(state.chunks().map(attempt).collect()).await?))
    }

    /// Reads the log, and takes the chunks that are lost out of `state`. The snapshots whose versions
    /// they held then lack one, until the indexer builds it again.
    pub async fn load_what_is_left(state: &mut IndexState, store: &IndexStore) -> Result<Self> {
        let attempt = |chunk| async move { unless_lost(read(store, chunk).await) };
        let chunks = in_parallel(state.chunks().map(attempt).collect()).await?;
        let mut is_left = chunks.iter().map(Option::is_some);
        state.log.retain(|_| is_left.next() == Some(true));
        state.set_aside.take_if(|_| is_left.next() == Some(false));
        Ok(Self::of(state, store, chunks.into_iter().flatten().collect()))
    }

    /// Only what the state holds itself.
    pub(crate) fn recent(state: &IndexState) -> Self {
        let recent = Stored(
            state.recent.values().copied().collect(),
            state.links.clone(),
            state.reigns.clone(),
            state.side_links.clone(),
        );
        Self { chunks: vec![Chunk::new(recent)], kept: state.kept.clone(), aside: None }
    }

    fn of(state: &IndexState, store: &IndexStore, mut chunks: Vec<Arc<Chunk>>) -> Self {
        let ids = state.chunks().map(|chunk| chunk.id);
        *store.log_chunks.lock() = ids.zip(chunks.iter().cloned()).collect();
        let (aside, recent) = (chunks.pop_if(|_| state.set_aside.is_some()), Self::recent(state));
        chunks.extend(recent.chunks);
        Self { chunks, aside, ..recent }
    }

    /// Sets aside the versions of `state` whose snapshots `table` lacks, or all, unless clean-up has taken
    /// them. Those of several occasions lapse together, each after at least half the usual time.
    pub(crate) async fn set_aside(
        state: &IndexState,
        table: &Table,
        store: &IndexStore,
        are_all_in_doubt: bool,
    ) -> Result<Option<SetAside>> {
        let log = Self::load_what_is_left(&mut state.clone(), store).await?;
        let condemned = HashSet::<_>::from_iter(read_list(store, state.condemned).await?);
        let earlier = state.set_aside.filter(|it| wall_clock_ms() - it.at_ms < LAPSE_MS / 2);
        let is_in_doubt =
            |&id: &i64| are_all_in_doubt || table.metadata.snapshot_by_id(id).is_none();
        let in_doubt =
            log.chunks.iter().flat_map(|chunk| chunk.entries.keys().copied()).filter(is_in_doubt);
        let aside = log
            .aside
            .iter()
            .flat_map(|chunk| chunk.entries.keys().copied())
            .filter(|_| earlier.is_some());
        let entries =
            in_doubt.chain(aside).filter_map(|id| log.entry(id)).chain(log.returned(table));
        let entries = entries.unique().filter(|it| !condemned.contains(&it.root.id));
        let if_stored = async |it: Entry| Ok(store.exists(it.root.id).await?.then_some(it));
        let stored = in_parallel(entries.map(if_stored).collect()).await?;
        let stored =
            Stored(stored.into_iter().flatten().collect(), Vec::new(), Vec::new(), Vec::new());
        if stored.0.is_empty() {
            return Ok(None);
        }
        let chunk = store.keep(ObjectWriter::default().finish(&stored)).await?;
        Ok(Some(SetAside { at_ms: earlier.map_or_else(wall_clock_ms, |it| it.at_ms), chunk }))
    }

    /// The versions in use that were set aside, and whose snapshots are back in `table`.
    fn returned(&self, table: &Table) -> impl Iterator<Item = Entry> {
        let entries = self.aside.iter().flat_map(|chunk| &chunk.entries);
        let is_back = |&(&id, &entry): &(&i64, &Entry)| {
            table.metadata.snapshot_by_id(id).is_some() && self.entry(id) == Some(entry)
        };
        entries.filter(is_back).map(|(_, &entry)| entry)
    }

    /// The versions that clean-up spares although `table` may lack their snapshots. Once their time
    /// is over, there are none, and `state` keeps only those whose snapshots have come back.
    pub(crate) fn spared(&self, state: &mut IndexState, table: &Table) -> Vec<Entry> {
        if state.set_aside.take_if(|it| wall_clock_ms() - it.at_ms > LAPSE_MS).is_some() {
            state.recent.extend(self.returned(table).filter_map(|it| Some((it.snapshot_id?, it))));
        }
        state.displaced.retain(|_, _| state.set_aside.is_some());
        let aside = self.aside.iter().filter(|_| state.set_aside.is_some());
        let aside = aside.flat_map(|chunk| chunk.entries.values().chain(&self.kept));
        aside.chain(state.displaced.values()).copied().collect()
    }

    /// Newest first.
    fn all_chunks(&self) -> impl Iterator<Item = &Arc<Chunk>> {
        self.chunks.iter().rev().chain(&self.aside)
    }

    /// Adds the ancestry and the times of heads that `table` shows and the log lacks, to this value and to `state`.
    pub(crate) async fn record_ancestry(
        &mut self,
        state: &mut IndexState,
        table: &Table,
    ) -> Result<()> {
        let links = new_links(table, self).await?;
        state.side_links.extend(new_side_links(table, self, &links));
        state.links.extend(links);
        state.reigns.extend(plain_reigns(table, self));
        self.follow(state);
        Ok(())
    }

    /// Takes in the changes to what `state` holds itself.
    pub(crate) fn follow(&mut self, state: &IndexState) {
        let recent = Self::recent(state);
        self.chunks.pop();
        self.chunks.extend(recent.chunks);
        self.kept = recent.kept;
    }

    /// The version of a snapshot. Its files are kept only while the table retains the snapshot.
    pub fn entry(&self, snapshot_id: i64) -> Option<Entry> {
        self.all_chunks().find_map(|chunk| chunk.entries.get(&snapshot_id)).copied()
    }

    /// The version that serves a tag with this `note`. One with just its snapshot's schema stands in for
    /// one with a later schema, which may have expired before a repair.
    pub(crate) fn version_for(&self, note: &TagNote, table: &TableMetadata) -> Option<Entry> {
        let id = note.snapshot_id;
        let is_its =
            |it: &Entry| (it.snapshot_id, Some(it.definition)) == (Some(id), note.definition);
        let mut versions =
            self.entry(id).into_iter().chain(self.kept.iter().copied()).filter(is_its);
        let written_with =
            table.snapshot_by_id(id).and_then(|it| table.schema_by_id(it.schema_id()?));
        let has = |schema_id: Option<i32>| {
            move |it: &Entry| schema_id.is_none_or(|id| id == it.schema_id)
        };
        (versions.clone().find(has(note.schema_id)))
            .or_else(|| versions.find(has(written_with.map(|schema| schema.schema_id()))))
    }

    pub(crate) fn holds(&self, entry: &Entry) -> bool {
        entry.snapshot_id.and_then(|id| self.entry(id)) == Some(*entry) || self.kept.contains(entry)
    }

    /// The versions of the snapshots that `table` retains, oldest first. Where a tag keeps a version
    /// of an earlier definition, its snapshot has several.
    pub fn retained(&self, table: &Table) -> Vec<Entry> {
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
        let is_due = |id| table.metadata.snapshot_by_id(id).is_some_and(|it| is_covered(it));
        oldest_first(table)
            .into_iter()
            .filter(|&id| is_due(id) && self.entry(id).is_none())
            .collect()
    }

    pub(crate) fn link(&self, snapshot_id: i64) -> Option<Link> {
        self.chunks.iter().find_map(|chunk| chunk.link_of.get(&snapshot_id)).copied()
    }

    pub(crate) fn side_link(&self, snapshot_id: i64) -> Option<Link> {
        self.chunks.iter().find_map(|chunk| chunk.side_link_of.get(&snapshot_id)).copied()
    }

    pub(crate) fn any_link(&self, snapshot_id: i64) -> Option<Link> {
        self.link(snapshot_id).or_else(|| self.side_link(snapshot_id))
    }

    /// The last recorded first.
    pub(crate) fn reigns(&self) -> impl Iterator<Item = &Reign> {
        self.chunks.iter().rev().flat_map(|chunk| chunk.reigns.iter().rev())
    }

    /// The snapshot that is recorded as the head of `main` at that time.
    pub(crate) fn head_at(&self, at_ms: i64) -> Option<i64> {
        Some(self.reigns().find(|it| (it.from_ms..it.until_ms).contains(&at_ms))?.snapshot_id)
    }

    /// Moves what `state` holds itself to the log, if it has grown too much. `state` must have
    /// the log that this value was loaded from.
    pub(crate) async fn spill(
        &self,
        state: &mut IndexState,
        table: &Table,
        store: &IndexStore,
    ) -> Result<()> {
        if state.recent.len() <= MAX_RECENT_ENTRIES
            && state.links.len().max(state.reigns.len()) + state.side_links.len()
                <= MAX_RECENT_LINKS
        {
            return Ok(());
        }
        let mut entries = std::mem::take(&mut state.recent);
        let mut links = std::mem::take(&mut state.links);
        let mut reigns = std::mem::take(&mut state.reigns);
        let mut side_links = std::mem::take(&mut state.side_links);
        while let Some(last) = state.log.len().checked_sub(1).map(|last| &self.chunks[last])
            && last.len() <= 2 * (entries.len() + links.len().max(reigns.len()) + side_links.len())
        {
            entries = last.entries.clone().into_iter().chain(entries).collect();
            links = [&last.links[..], &links].concat();
            reigns = [&last.reigns[..], &reigns].concat();
            side_links = [&last.side_links[..], &side_links].concat();
            state.log.pop();
        }
        // The snapshot may come back, and must not find the version that this one has replaced.
        let earlier = &self.chunks[..state.log.len()];
        let hides_another = |id| earlier.iter().any(|chunk| chunk.entries.contains_key(&id));
        entries.retain(|&id, _| table.metadata.snapshot_by_id(id).is_some() || hides_another(id));
        links.drain(..links.len().saturating_sub(MAX_LINKS));
        side_links.retain(|link| self.link(link.id).is_none());
        side_links.drain(..side_links.len().saturating_sub(MAX_LINKS));
        reigns.retain(|reign| table.metadata.snapshot_by_id(reign.snapshot_id).is_some());
        let stored = Stored(entries.into_values().collect(), links, reigns, side_links);
        let chunk = store.keep(ObjectWriter::default().finish(&stored)).await?;
        store.log_chunks.lock().insert(chunk.id, Chunk::new(stored));
        state.log.push(chunk);
        state.recent.extend(state.current.and_then(|entry| Some((entry.snapshot_id?, entry))));
        Ok(())
    }
}

impl Publisher {
    /// Reads those chunks of the log that are `suspect` from the store. If one is lost or corrupt, and
    /// this process remembers it, it is stored again under a new name.
    pub async fn mend_log(&self, suspect: impl Fn(&ObjectId) -> bool) -> Result<()> {
        let Index { state, store, .. } = self.follower.latest();
        for chunk in state.chunks().filter(|chunk| suspect(&chunk.id)).collect_vec() {
            let Some(known) = store.log_chunks.lock().get(&chunk.id).cloned() else { continue };
            if unless_lost(store.header::<Stored>(chunk).await)?.is_some() {
                continue;
            }
            let stored = Stored(
                known.entries.values().copied().collect(),
                known.links.clone(),
                known.reigns.clone(),
                known.side_links.clone(),
            );
            let _turn = self.fence.lock().await;
            let base = self.follower.latest();
            let (mut next, mended) = (base.state.clone(), ObjectWriter::default().finish(&stored));
            let mut named =
                next.log.iter_mut().chain(next.set_aside.as_mut().map(|it| &mut it.chunk));
            if let Some(named) = named.find(|named| **named == chunk) {
                *named = store.keep(mended).await?;
                self.follower.replace(&base, next).await?;
            }
        }
        Ok(())
    }
}

impl IndexState {
    /// Those of the log, and then the one that is set aside.
    pub(crate) fn chunks(&self) -> impl Iterator<Item = ObjectRef> {
        self.log.iter().copied().chain(self.set_aside.map(|aside| aside.chunk))
    }
}

async fn read(store: &IndexStore, chunk: ObjectRef) -> Result<Arc<Chunk>> {
    let cached = store.log_chunks.lock().get(&chunk.id).cloned();
    match cached {
        Some(cached) => Ok(cached),
        None => store.header(chunk).await.map(Chunk::new),
    }
}

pub(crate) fn oldest_first(table: &Table) -> Vec<i64> {
    let mut snapshots: Vec<_> = table.metadata.snapshots().collect();
    snapshots.sort_unstable_by_key(|s| (s.sequence_number(), s.timestamp_ms(), s.snapshot_id()));
    snapshots.iter().map(|snapshot| snapshot.snapshot_id()).collect()
}
