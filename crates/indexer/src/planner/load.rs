//! Reads a published version, and works around any of its objects that are damaged.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef};
use lakepin_version::{FileEntry, FileList, Root, SegmentEntry};

use super::base::Base;
use super::keys::Keys;
use super::version::PlannedVersion;
use super::{PARALLEL_READS, Planner};
use crate::jobs::Layout;
use crate::ledger_run::FileRecord;
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::files::Records;
use crate::plan::ledger::{Chunk, Ledger};
use crate::{Error, Result};

impl Planner {
    /// The header of an object, unless it is damaged.
    pub(super) async fn read<T: ObjectKind>(&self, object: ObjectRef) -> Result<Option<T>> {
        match self.site.store.header(object).await {
            Err(error) if error.is_loss() => {
                self.site.note_damage([object.id]);
                Ok(None)
            }
            read => Ok(Some(read?)),
        }
    }

    /// A published version, unless its root is damaged. It reads what the nearby version lacks.
    pub(super) async fn load(&self, root: ObjectRef) -> Result<Option<Base>> {
        let Some(root) = self.read::<Root>(root).await? else { return Ok(None) };
        let nearby = self.nearby.lock().clone();
        let chunks = root.ledger.iter().map(|object| self.chunk(*object, nearby.ledger()));
        let chunks: Option<Vec<_>> =
            try_join_all(chunks.collect_vec()).await?.into_iter().collect();
        let damaged = self.site.damaged.borrow().clone();
        let is_sound = |object: ObjectRef| !damaged.contains(&object.id);
        let has_runs = root.ledger_runs.iter().all(|run| run.shards.iter().copied().all(is_sound));
        let (segments, lost): (Vec<_>, Vec<_>) =
            root.segments.iter().cloned().partition(|entry| entry.objects().all(is_sound));

        let mut contents = match chunks.filter(|_| has_runs).map(Ledger::of) {
            Some(ledger) if root.shared_lists.is_empty() => {
                let (site, root) = (self.site.clone(), root.clone());
                let switch = move || nearby.switched_to(&site, &root, ledger);
                let mut contents = tokio::task::spawn_blocking(switch).await?;
                *self.nearby.lock() = Arc::new(contents.clone());
                contents.segments = segments;
                distrust_files_of(&mut contents, &lost).await?;
                contents
            }
            ledger => self.restore(&root, segments, ledger.filter(|_| lost.is_empty())).await?,
        };
        if !damaged.is_empty() {
            let searches =
                contents.segments.iter().map(|entry| self.unmapped(&contents, entry, &damaged));
            let unmapped =
                stream::iter(searches.collect_vec()).buffered(PARALLEL_READS).try_concat().await?;
            unmapped.into_iter().for_each(|file| contents.inventory.distrust(file));
        }
        contents.runs =
            root.runs.iter().filter(|run| run.objects().all(is_sound)).cloned().collect();
        contents.cells = root.cells.iter().filter(|it| is_sound(it.tree)).cloned().collect();
        for directory in &mut contents.cells {
            directory.levels.retain(|level| level.objects().all(is_sound));
        }
        contents.strays = root.strays.clone();
        contents.dimensions = Dimensions(root.dimensions.clone());
        let key_runs = root.key_runs.iter().filter(|run| run.iter().copied().all(is_sound));
        let keys = Arc::new(Keys::of(key_runs.cloned().collect()));
        let version = PlannedVersion { root, contents: Arc::new(contents), keys };
        Ok(Some(Base { version, batches: Vec::new() }))
    }

    /// A chunk of a ledger, unless it is damaged.
    async fn chunk(&self, object: ObjectRef, at_hand: &Ledger) -> Result<Option<Arc<Chunk>>> {
        if self.site.damaged.borrow().contains(&object.id) {
            return Ok(None);
        }
        if let Some(found) = at_hand.chunks().iter().find(|chunk| chunk.object == object) {
            return Ok(Some(found.clone()));
        }
        Ok(self.read(object).await?.map(|changes| Arc::new(Chunk::new(object, changes))))
    }

    /// Makes the records of a version's files from its `segments`, since it has lost them or is of
    /// format 4. Without a `ledger` of that format, the next transition doubts every file.
    async fn restore(
        &self,
        root: &Root,
        segments: Vec<SegmentEntry>,
        mut ledger: Option<Ledger>,
    ) -> Result<Contents> {
        let lists = root.shared_lists.iter().map(|list| self.shared_list(*list)).collect_vec();
        let lists: Vec<_> = stream::iter(lists).buffered(PARALLEL_READS).try_collect().await?;
        ledger.take_if(|_| lists.iter().any(Option::is_none));
        let shared = lists.into_iter().flatten().flatten();
        let shared: &HashMap<_, _> = &shared.map(|it| (it.file.location.clone(), it)).collect();
        let ahead = Layout::ahead(segments.iter().map(Layout::cost));
        let read = |entry: SegmentEntry| async move {
            let layout = self.layout_of(&entry).await?;
            let known: Vec<FileEntry> = match entry.files {
                Some(_) => self.site.files_of(&entry).await?,
                None => layout.files.iter().filter_map(|file| shared.get(file).cloned()).collect(),
            };
            // A list also names files in which all its rows have died, and must lose them when they go.
            let listed = known
                .iter()
                .filter(|_| entry.files.is_some())
                .map(|it| (it.clone(), 0))
                .collect_vec();
            Ok::<_, Error>((entry, layout.holdings(known).map(|held| [held, listed].concat())))
        };
        let mut segments =
            stream::iter(segments.into_iter().map(read).collect_vec()).buffered(ahead);

        let (mut contents, mut unlisted) = (Contents::default(), HashMap::new());
        let mut records: Records =
            shared.iter().map(|(at, it)| (at.clone(), FileRecord::new(&it.file, 0))).collect();
        while let Some((entry, holdings)) = segments.try_next().await? {
            // A lost list takes the segments of its files with it.
            let Ok(holdings) = holdings else {
                ledger = None;
                continue;
            };
            let lot = contents.lot_for(entry.segment.id);
            for (FileEntry { file, .. }, live) in &holdings {
                let record = records
                    .entry(file.location.clone())
                    .or_insert_with(|| FileRecord::new(file, 0));
                record.live += live;
                record.lots.push(lot);
                record.lots.dedup();
            }
            unlisted.extend(entry.files.is_none().then_some((entry.segment.id, holdings)));
            contents.segments.push(entry);
        }
        contents.unlisted = Arc::new(unlisted);
        contents.restore(records, ledger.iter().flat_map(Ledger::items).collect());
        Ok(contents)
    }

    /// A list of format 4, unless it is damaged.
    async fn shared_list(&self, list: ObjectRef) -> Result<Option<Vec<FileEntry>>> {
        match self.site.read(list, |reads| FileList::open(reads, list)).await {
            Err(_) if self.site.damaged.borrow().contains(&list.id) => Ok(None),
            files => files.map(Some),
        }
    }

    /// The files of a segment whose page maps lie in `damaged` packs.
    async fn unmapped(
        &self,
        contents: &Contents,
        entry: &SegmentEntry,
        damaged: &HashSet<ObjectId>,
    ) -> Result<Vec<Arc<str>>> {
        if let Some(list) = entry.files.map(|it| it.object) {
            let header: FileList = self.site.read(list, |reads| reads.header(list)).await?;
            if !header.packs.iter().any(|pack| damaged.contains(&pack.id)) {
                return Ok(Vec::new());
            }
        }
        let files = self.files_of(contents, entry).await?.into_iter();
        Ok(files
            .filter(|it| damaged.contains(&it.page_map.pack.id))
            .map(|it| it.file.location)
            .collect())
    }
}

/// Has the files read again in which `lost` segments had rows. Only the whole ledger tells which.
async fn distrust_files_of(contents: &mut Contents, lost: &[SegmentEntry]) -> Result<()> {
    if !lost.is_empty() {
        let lots = contents.lots_of(&lost.iter().map(|entry| entry.segment.id).collect_vec());
        let had_rows =
            |it: &FileRecord| it.live > 0 && it.lots.iter().any(|lot| lots.contains(*lot));
        for record in contents.files().scan(had_rows).await? {
            contents.inventory.distrust(record.file.location.clone());
        }
    }
    Ok(())
}
