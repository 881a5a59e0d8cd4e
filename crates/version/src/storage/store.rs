//! The folder of an index's objects.

use std::collections::HashMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use lakepin_blocks::{NoCache, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Wave};
use lakepin_lake::{FileLook, Storage, Table};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{Result, unless_lost};
use crate::storage::state_file::{StateContents, file_in};
use crate::stored::cleanup::ObjectList;
use crate::stored::definition::Definition;
use crate::stored::encoding::WORK_FORMAT;
use crate::stored::log::LogChunk;
use crate::stored::state::IndexState;
use crate::times::{LEASE_LIFE, wall_clock_ms};

/// The file by which a planner learns of new requests.
pub(crate) const BELL: &str = "bell.wanted";
const PARALLEL_READS: usize = 256;
/// A write that took longer does not count, since it might have been repeated after clean-up had
/// deleted its first copy. That takes twice the hold. Uploads in parts are never repeated whole.
const PUT_LIMIT: Duration = Duration::from_secs(120);
const SMALLEST_UPLOAD_IN_PARTS: usize = Storage::PART_BYTES + 1;

/// Reads and writes an index's objects. It is cheap to clone, and worth keeping.
#[derive(Debug, Clone)]
pub struct IndexStore {
    storage: Storage,
    location: Arc<str>,
    pub(crate) log_chunks: Arc<Mutex<HashMap<ObjectId, Arc<LogChunk>>>>,
}

impl IndexStore {
    /// The store of `table`'s index.
    pub fn new(table: &Table, definition: &Definition) -> Self {
        Self::at(table.storage_for(&definition.location), &definition.location)
    }

    /// The store in the folder `location`.
    pub fn at(storage: Storage, location: &str) -> Self {
        Self { storage, location: location.into(), log_chunks: Arc::default() }
    }

    /// What reaches the index's folder.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// The index's folder. Clean-up looks only in its `objects`, and a drop leaves only a tombstone.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// The folder through which the indexers share work. Each format has its own, since an indexer that
    /// cannot read the state must get neither the lease nor a task, nor remove a report.
    pub fn work_location(&self) -> String {
        self.work_location_of(WORK_FORMAT)
    }

    pub(crate) fn work_location_of(&self, format: u32) -> String {
        format!("{}/{format}", self.all_work_location())
    }

    /// The folder of all such folders. The indexers of formats 1 to 3 work in it directly.
    pub(crate) fn all_work_location(&self) -> String {
        format!("{}/work", self.location)
    }

    /// Where an object lies.
    pub fn location_of(&self, object: ObjectId) -> String {
        format!("{}/objects/{object}", self.location)
    }

    /// Stores a new object durably. A name is written once: after a failure, take another.
    pub async fn put(&self, object: ObjectId, bytes: Bytes) -> Result<()> {
        let (location, started) = (self.location_of(object), Instant::now());
        let in_one_request = bytes.len() < SMALLEST_UPLOAD_IN_PARTS;
        self.storage.put(&location, bytes).await?;
        if in_one_request && started.elapsed() > PUT_LIMIT {
            return Err(lakepin_lake::Error::Store(format!("{location}: the write stalled")).into());
        }
        Ok(())
    }

    /// Stores what a `write` function returned.
    pub async fn keep(&self, (object, bytes): (ObjectRef, Bytes)) -> Result<ObjectRef> {
        self.put(object.id, bytes).await.map(|()| object)
    }

    /// Stores an object that is only a `header`.
    pub(crate) async fn keep_header(&self, header: &impl ObjectKind) -> Result<ObjectRef> {
        self.keep(ObjectWriter::default().finish(header)).await
    }

    /// The objects that `state` has condemned. A list that is gone has been served and replaced.
    pub(crate) async fn condemned(&self, state: &IndexState) -> Result<Vec<ObjectId>> {
        let Some(list) = state.cleanup.condemned() else { return Ok(Vec::new()) };
        Ok(unless_lost(self.header(list).await)?.map(|ObjectList(ids)| ids).unwrap_or_default())
    }

    /// A range of an object, in one request. The caller verifies it.
    pub async fn get(&self, object: ObjectId, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.storage.get_range(&self.location_of(object), range.clone()).await?;
        if bytes.len() as u64 != range.end - range.start {
            return Err(lakepin_blocks::Error::Corrupt(format!("{object} is cut short")).into());
        }
        Ok(bytes)
    }

    /// A whole object. The caller verifies it.
    pub async fn get_whole(&self, object: ObjectId) -> Result<Bytes> {
        Ok(self.storage.get(&self.location_of(object)).await?)
    }

    /// A whole object, with every byte checked.
    pub async fn get_verified(&self, object: ObjectRef) -> Result<Bytes> {
        let stored = self.get_whole(object.id).await?;
        object.verify_whole(&stored)?;
        Ok(stored)
    }

    /// An object's header, verified. That is all of a root.
    ///
    /// What is lost is no longer protected, so one reply is not enough to believe that.
    pub async fn header<T: ObjectKind>(&self, object: ObjectRef) -> Result<T> {
        let read = || async {
            Ok(object.parse_header(self.get(object.id, object.header.range()).await?)?)
        };
        if let Some(header) = unless_lost(read().await)? {
            return Ok(header);
        }
        read().await
    }

    /// Runs `compute` with nothing cached, and fetches what it misses until it finishes.
    pub async fn run<T>(
        &self,
        mut compute: impl FnMut(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        let reads = &Reads::new(Arc::new(NoCache));
        let supply = |(object, range): (ObjectId, Range<u64>)| async move {
            reads.supply(object, range.start, self.get(object, range).await?);
            Ok(())
        };
        let fetch = |wave: Wave| in_parallel(wave.into_iter().map(supply).collect()).map_ok(drop);
        reads.run(|| ready(compute(reads)), fetch).await
    }

    /// Like [`Self::header`], it asks twice before it says no.
    pub(crate) async fn exists(&self, object: ObjectId) -> Result<bool> {
        let location = self.location_of(object);
        Ok(self.storage.size(&location).await?.is_some()
            || self.storage.size(&location).await?.is_some())
    }

    /// Every stored object, with its size.
    pub async fn list(&self) -> Result<Vec<(ObjectId, u64)>> {
        let files = self.storage.list(&format!("{}/objects", self.location)).await?;
        Ok(files.iter().filter_map(|file| Some((file.name.parse().ok()?, file.size))).collect())
    }

    /// Removes those of `objects` that exist. The state must have condemned any that a version may name.
    pub async fn delete(&self, objects: &[ObjectId]) -> Result<()> {
        let names: Vec<_> = objects.iter().map(ObjectId::to_string).collect();
        Ok(self.storage.delete_in(&format!("{}/objects", self.location), names).await?)
    }

    /// Tells the planner of a new request in its folder, so that it need not list that while it is idle.
    pub(crate) async fn ring(&self) -> Result<()> {
        Ok(self.storage.put_shared(&self.bell(), Bytes::new()).await?)
    }

    /// Whether anyone has rung since the last call.
    pub(crate) async fn has_rung(&self) -> Result<bool> {
        if matches!(self.storage.get_if_changed(&self.bell(), None).await?, FileLook::Nothing) {
            return Ok(false);
        }
        self.storage.delete(&self.bell()).await?;
        Ok(true)
    }

    fn bell(&self) -> String {
        format!("{}/{BELL}", self.work_location())
    }

    /// Whether a planner of any release has renewed its lease lately, or an indexer its objection to a purge.
    /// It only reads, and so goes by this machine's clock.
    pub async fn is_tended(&self) -> Result<bool> {
        let renewed_ms = self.last_renewal_ms(is_tending).await?;
        Ok(renewed_ms.is_some_and(|it| age_at(wall_clock_ms(), it) < LEASE_LIFE))
    }

    /// The same for a purge, which no wrong clock may allow.
    pub(crate) async fn may_be_tended(&self) -> Result<bool> {
        self.has_live_lease(is_tending).await
    }

    /// Whether a planner has.
    pub(crate) async fn has_planner(&self) -> Result<bool> {
        self.has_live_lease(|name| without_format(name) == "planner").await
    }

    /// How long ago one did that cannot read today's format, if it has left a lease.
    pub(crate) async fn old_lease_age(&self) -> Result<Option<Duration>> {
        let ours = format!("{WORK_FORMAT}/planner");
        self.lease_age(|name| without_format(name) == "planner" && name != ours).await
    }

    async fn has_live_lease(&self, is_lease: impl Fn(&str) -> bool) -> Result<bool> {
        Ok(self.lease_age(is_lease).await?.is_some_and(|age| age < LEASE_LIFE))
    }

    /// A lease has lapsed only if both our clock and the store's, which has dated it, say so.
    async fn lease_age(&self, is_lease: impl Fn(&str) -> bool) -> Result<Option<Duration>> {
        let Some(renewed_ms) = self.last_renewal_ms(is_lease).await? else { return Ok(None) };
        let age = age_at(wall_clock_ms(), renewed_ms);
        Ok(Some(match age < LEASE_LIFE {
            true => age,
            false => age.min(age_at(self.clock_ms().await?, renewed_ms)),
        }))
    }

    async fn last_renewal_ms(&self, is_lease: impl Fn(&str) -> bool) -> Result<Option<i64>> {
        let files = self.storage.list(&self.all_work_location()).await?;
        Ok(files.iter().filter(|it| is_lease(&it.name)).map(|it| it.modified_ms).max())
    }

    /// The store's time, which is the date of a file that is written now.
    async fn clock_ms(&self) -> Result<i64> {
        let (folder, name) = (self.work_location(), format!("{}.clock", ObjectId::random()));
        let location = format!("{folder}/{name}");
        self.storage.put(&location, Bytes::new()).await?;
        let listed = self.storage.list(&folder).await;
        self.storage.delete(&location).await?;
        let probe = listed?.into_iter().find(|file| file.name == name);
        let unlisted = || lakepin_lake::Error::Store(format!("{location}: it is not listed"));
        Ok(probe.ok_or_else(unlisted)?.modified_ms)
    }

    /// Whether the folder has the index's tombstone.
    pub(crate) async fn is_dropped(&self) -> Result<bool> {
        let (contents, _) = StateContents::read(&self.storage, &file_in(&self.location)).await?;
        Ok(contents.dropped.is_some())
    }

    /// Leaves the tombstone, after which no version can be published, and removes the index's files.
    pub(crate) async fn purge(&self) -> Result<()> {
        let tombstone = StateContents::tombstone(&self.location).encode();
        self.storage.put(&file_in(&self.location), tombstone).await?;
        self.remove_if_dropped().await.map(drop)
    }

    /// Removes the index's files if the folder has its tombstone, and says whether it has.
    pub async fn remove_if_dropped(&self) -> Result<bool> {
        if !self.is_dropped().await? {
            return Ok(false);
        }
        let names = self.storage.list(&self.location).await?.into_iter().map(|file| file.name);
        self.storage.delete_in(&self.location, names.filter(|name| is_own_file(name))).await?;
        self.storage.delete_empty_folder(&format!("{}/objects", self.location));
        self.storage.delete_empty_folder(&self.work_location());
        self.storage.delete_empty_folder(&self.all_work_location());
        Ok(true)
    }
}

/// Whether lakepin writes files with this `name` below an index's folder, the state file aside.
pub(crate) fn is_own_file(name: &str) -> bool {
    let is_id = |id: &str| id.parse::<ObjectId>().is_ok();
    let (folder, file) = name.split_once('/').unwrap_or(("", name));
    let file = if folder == "work" { without_format(file) } else { file };
    match (folder, &file.split('.').collect::<Vec<_>>()[..]) {
        ("", ["record" | "definitions" | "commits" | "state-copy", "json"]) => true,
        ("objects", [id]) => is_id(id),
        ("work", ["planner" | "pulse" | "progress"]) => true,
        ("work", [id, "task", ..] | [id, "worker" | "claim" | "done" | "damaged"]) => is_id(id),
        ("work", [id, "question" | "answer" | "objection" | "clock"]) => is_id(id),
        ("work", ["bell" | "peers", "wanted"]) => true,
        ("work", [number, "wanted"] | [number, "read" | "passed", "wanted"]) => {
            number.parse::<i64>().is_ok()
        }
        // What a local write leaves if it is cut short.
        ("" | "objects" | "work", ["", staged]) => staged.len() == 9 && staged.starts_with("tmp"),
        _ => false,
    }
}

fn age_at(now_ms: i64, since_ms: i64) -> Duration {
    Duration::from_millis((now_ms - since_ms).max(0).unsigned_abs())
}

fn is_tending(name: &str) -> bool {
    without_format(name) == "planner" || name.ends_with(".objection")
}

/// The name of a file below `work`, without the folder of its format.
fn without_format(name: &str) -> &str {
    let parts = name.split_once('/').filter(|(format, _)| format.parse::<u32>().is_ok());
    parts.map_or(name, |(_, file)| file)
}

/// The results of `requests`, in their order.
pub(crate) async fn in_parallel<T>(
    requests: Vec<impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    stream::iter(requests).buffered(PARALLEL_READS).try_collect().await
}
