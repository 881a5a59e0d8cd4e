//! Reads a published version, and works around any of its objects that are damaged.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef};
use lakepin_version::{FileList, Root, SegmentEntry};
use parking_lot::Mutex;

use super::PARALLEL_READS;
use super::dispatcher::Dispatcher;
use super::keys::KeyIndex;
use super::restore;
use super::version::{Base, PlannedVersion};
use crate::Result;
use crate::ledger_run::{FileRecord, Filed};
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::ledger::{Ledger, LedgerChunk};
use crate::site::Site;

/// The header of an object, unless it is damaged.
pub async fn sound_header<T: ObjectKind>(site: &Site, object: ObjectRef) -> Result<Option<T>> {
    match site.store.header(object).await {
        Err(error) if error.is_loss() => {
            site.note_damage([object.id]);
            Ok(None)
        }
        read => Ok(Some(read?)),
    }
}

/// A root, unless it is damaged. Whatever it has twice is taken for damaged, and so is built again.
pub async fn sound_root(site: &Site, object: ObjectRef) -> Result<Option<Root>> {
    let root = match site.store.header::<Root>(object).await {
        // Each note starts the pipeline again, and no other version names an earlier one's root.
        Err(error) if error.is_loss() => {
            site.note_damage(
                site.state().current.filter(|it| it.root == object).map(|_| object.id),
            );
            None
        }
        read => Some(read?),
    };
    site.note_damage(root.iter().flat_map(Root::repeated));
    Ok(root)
}

/// Reads versions.
pub struct VersionLoader {
    /// A version that has lost its ledger takes tasks to read.
    pub dispatcher: Dispatcher,
    /// The version that was last read or written. The next is read as its difference from this one.
    nearby: Mutex<Arc<Contents>>,
}

impl VersionLoader {
    /// One that has read nothing.
    pub fn new(dispatcher: Dispatcher) -> Arc<Self> {
        Arc::new(Self { dispatcher, nearby: Mutex::default() })
    }

    /// The index whose versions it reads.
    pub fn site(&self) -> &Arc<Site> {
        &self.dispatcher.site
    }

    /// Takes note of the newest version.
    pub fn go_on_from(&self, contents: Arc<Contents>) {
        *self.nearby.lock() = contents;
    }

    /// A published version, unless its root is damaged. It reads what the nearby version lacks.
    pub async fn load(&self, root: ObjectRef) -> Result<Option<Base>> {
        let Some(root) = sound_root(self.site(), root).await? else { return Ok(None) };
        let nearby = self.nearby.lock().clone();
        let ledger = self.ledger(&root, nearby.ledger()).await?;
        let damaged = self.site().damaged.borrow().clone();
        let is_sound = |object: ObjectRef| !damaged.contains(&object.id);
        let has_runs = root.ledger_runs.iter().all(|run| run.shards.iter().copied().all(is_sound));
        let (segments, lost): (Vec<_>, Vec<_>) =
            root.segments.iter().cloned().partition(|entry| entry.objects().all(is_sound));

        let mut batches = Vec::new();
        let mut contents = match ledger.filter(|_| has_runs) {
            Some(ledger) if root.shared_lists.is_empty() => {
                let (site, root) = (self.site().clone(), root.clone());
                let switch = move || nearby.switched_to(&site, &root, ledger);
                let mut contents = tokio::task::spawn_blocking(switch).await?;
                self.go_on_from(Arc::new(contents.clone()));
                contents.segments = segments;
                distrust_files_of(self.site(), &mut contents, &lost).await?;
                contents
            }
            ledger => {
                let (contents, batch) =
                    restore::from_lists(&self.dispatcher, &root, segments, ledger).await?;
                batches.push(batch);
                contents
            }
        };
        if !damaged.is_empty() {
            let searches = contents.segments.iter().map(|entry| self.unmapped(entry, &damaged));
            let unmapped =
                stream::iter(searches.collect_vec()).buffered(PARALLEL_READS).try_concat().await?;
            unmapped.into_iter().for_each(|file| contents.inventory.distrust(&file));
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
        let (key_runs, mut notes) = (key_runs.cloned().collect_vec(), contents.key_notes().clone());
        if key_runs.len() < root.key_runs.len() {
            notes.retain_unkeyed(|_| false);
        }
        let keys = Arc::new(KeyIndex::of(key_runs, notes));
        let version = PlannedVersion { root, contents: Arc::new(contents), keys };
        Ok(Some(Base { version, batches }))
    }

    /// The ledger of a `root`, unless it is damaged. It reads what the one `at_hand` lacks.
    pub async fn ledger(&self, root: &Root, at_hand: &Ledger) -> Result<Option<Ledger>> {
        let chunks = root.ledger.iter().map(|object| self.chunk(*object, at_hand));
        let chunks = try_join_all(chunks.collect_vec()).await?;
        Ok(chunks.into_iter().collect::<Option<_>>().map(Ledger::of))
    }

    /// A chunk of a ledger, unless it is damaged.
    async fn chunk(&self, object: ObjectRef, at_hand: &Ledger) -> Result<Option<Arc<LedgerChunk>>> {
        if self.site().damaged.borrow().contains(&object.id) {
            return Ok(None);
        }
        if let Some(found) = at_hand.chunks().iter().find(|chunk| chunk.object == object) {
            return Ok(Some(found.clone()));
        }
        Ok(sound_header(self.site(), object)
            .await?
            .map(|changes| Arc::new(LedgerChunk::new(object, changes))))
    }

    /// The files of a segment whose page maps lie in `damaged` packs.
    async fn unmapped(
        &self,
        entry: &SegmentEntry,
        damaged: &HashSet<ObjectId>,
    ) -> Result<Vec<Arc<str>>> {
        if let Some(list) = entry.files.map(|it| it.object) {
            let header: FileList = self.site().read(list, |reads| reads.header(list)).await?;
            if !header.packs.iter().any(|pack| damaged.contains(&pack.id)) {
                return Ok(Vec::new());
            }
        }
        let files = self.site().files_of(entry).await?.into_iter();
        Ok(files
            .filter(|it| damaged.contains(&it.page_map.pack.id))
            .map(|it| it.file.location)
            .collect())
    }
}

/// Has the files read again in which `lost` segments had rows. Where a list is lost too, only the whole
/// ledger tells which.
async fn distrust_files_of(
    site: &Site,
    contents: &mut Contents,
    lost: &[SegmentEntry],
) -> Result<()> {
    let (mut files, mut unlisted) = (Vec::new(), Vec::new());
    for entry in lost {
        match entry.files.is_some_and(|list| site.damaged.borrow().contains(&list.object.id)) {
            true => unlisted.push(entry.segment.id),
            false => {
                files.extend(site.files_of(entry).await?.into_iter().map(|it| it.file.location))
            }
        }
    }
    if !unlisted.is_empty() {
        let lots = contents.lots_of(&unlisted);
        let had_rows =
            |it: &FileRecord| it.live > 0 && it.lots.iter().any(|lot| lots.contains(*lot));
        let found =
            contents.files().scan(|it: &Filed| it.record.as_ref().is_some_and(had_rows)).await?;
        files.extend(found.into_values().filter_map(|it| Some(it.record?.file.location.clone())));
    }
    files.iter().for_each(|location| contents.inventory.distrust(location));
    Ok(())
}
