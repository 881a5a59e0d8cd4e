//! The files through which a table's indexers share work. One listing shows the state of it all.
//!
//! | File | Written by | Means |
//! |---|---|---|
//! | `planner` | the planner, again and again | the lease |
//! | `progress` | the planner, as work goes on | how far it has come |
//! | `pulse` | the planner, more often, while there is work | it is alive |
//! | `ID.worker` | a worker, now and then | it is watching for tasks |
//! | `NAME.task.URGENCY.ORDER.ROWS.MEMORY` | the planner | anyone may run this task |
//! | `NAME.claim` | a worker, again and again | it is running the task |
//! | `NAME.done` | a worker | the task's outcome |
//! | `OBJECT.damaged` | anyone | this index object could not be read |
//! | `SNAPSHOT.wanted` | a query node | a query needs this skipped snapshot's version |
//! | `SNAPSHOT.read.wanted`, `bell.wanted` | a query node, again and again | see [`lakepin_version::request_pin`] |
//! | `GENERATION.passed.wanted` | a query node, after a restore | see [`lakepin_version::request_generation`] |

use std::collections::BTreeMap;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, from_bytes, to_bytes};
use lakepin_lake::{Storage, StoredFile};
use lakepin_version::{DAMAGE_EXTENSION, IndexStore, WANTED_EXTENSION};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::demand::{Demand, Urgency};

/// A hash of all that a task's outcome depends on.
pub type TaskName = ObjectId;

/// What a worker must know to choose a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TaskOffer {
    /// What it needs.
    pub demand: Demand,
    /// The sequence number of the snapshot that waits for it. Lower ones go first.
    pub order: u64,
}

impl TaskOffer {
    /// That of a second try at the same task. It comes after all others, and only idle workers take it.
    pub fn backup(self) -> Self {
        Self { order: u64::MAX, ..self }
    }

    /// Whether it is such an offer.
    pub fn is_backup(self) -> bool {
        self == self.backup()
    }
}

/// A file of the folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkFile {
    /// The lease.
    Planner,
    /// The planner's sign of life between two renewals of the lease.
    Pulse,
    /// One of the workers that watch for tasks.
    Worker(ObjectId),
    /// A task that anyone may run.
    Task(TaskName, TaskOffer),
    /// A worker's sign of life.
    Claim(TaskName),
    /// A task's outcome.
    Done(TaskName),
    /// A report that an index object is lost or corrupt.
    Damage(ObjectId),
    /// A request for the version of a snapshot.
    Wanted(i64),
}

impl WorkFile {
    fn name(self) -> String {
        match self {
            Self::Planner => "planner".into(),
            Self::Pulse => "pulse".into(),
            Self::Task(
                name,
                TaskOffer { demand: Demand { urgency, rows, memory_bytes }, order },
            ) => {
                format!("{name}.task.{}.{order}.{rows}.{memory_bytes}", urgency as u8)
            }
            Self::Worker(id) => format!("{id}.worker"),
            Self::Claim(name) => format!("{name}.claim"),
            Self::Done(name) => format!("{name}.done"),
            Self::Damage(object) => format!("{object}.{DAMAGE_EXTENSION}"),
            Self::Wanted(snapshot_id) => format!("{snapshot_id}.{WANTED_EXTENSION}"),
        }
    }

    fn parse(name: &str) -> Option<Self> {
        Some(match name.split('.').collect::<Vec<_>>()[..] {
            ["planner"] => Self::Planner,
            ["pulse"] => Self::Pulse,
            [name, "task", urgency, order, rows, memory_bytes] => {
                let urgency = *Urgency::ALL.get(urgency.parse::<usize>().ok()?)?;
                let (rows, memory_bytes) = (rows.parse().ok()?, memory_bytes.parse().ok()?);
                let demand = Demand { urgency, rows, memory_bytes };
                Self::Task(name.parse().ok()?, TaskOffer { demand, order: order.parse().ok()? })
            }
            [id, "worker"] => Self::Worker(id.parse().ok()?),
            [name, "claim"] => Self::Claim(name.parse().ok()?),
            [name, "done"] => Self::Done(name.parse().ok()?),
            [object, DAMAGE_EXTENSION] => Self::Damage(object.parse().ok()?),
            [snapshot_id, WANTED_EXTENSION] => Self::Wanted(snapshot_id.parse().ok()?),
            _ => return None,
        })
    }
}

/// One write of a file that is rewritten as a sign of life. Only this process's clock judges its
/// age.
#[derive(Debug, Clone, Copy)]
pub struct Beat {
    /// The file's time and length. The time is the store's, so it is only compared for equality.
    stamp: (i64, u64),
    /// When a listing first showed this write.
    pub since: Instant,
}

impl Beat {
    fn of(file: &StoredFile, earlier: Option<Self>) -> Self {
        let new = Self { stamp: (file.modified_ms, file.size), since: Instant::now() };
        earlier.filter(|beat| beat.stamp == new.stamp).unwrap_or(new)
    }
}

/// The files of one task.
#[derive(Debug, Clone, Copy, Default)]
pub struct TaskState {
    /// Set while anyone may run it.
    pub offer: Option<TaskOffer>,
    /// Set while someone says that they run it.
    pub claim: Option<Beat>,
    /// Whether it has an outcome.
    pub done: bool,
}

impl TaskState {
    /// The offer, if it still waits for a worker.
    pub fn open_offer(&self) -> Option<TaskOffer> {
        self.offer.filter(|_| self.claim.is_none() && !self.done)
    }
}

/// The folder at one moment.
#[derive(Debug, Clone)]
pub struct FolderContents {
    /// When it was asked for.
    pub at: Instant,
    /// The lease.
    pub planner: Option<Beat>,
    /// Its holder's pulse.
    pub pulse: Option<Beat>,
    /// The workers that have lately watched for tasks.
    pub workers: BTreeMap<ObjectId, Beat>,
    /// Every task that has any file.
    pub tasks: BTreeMap<TaskName, TaskState>,
    /// The objects that are reported as damaged.
    pub damaged: Vec<ObjectId>,
    /// The snapshots whose versions queries have asked for.
    pub wanted: Vec<i64>,
}

/// Reads and writes the files of one table.
#[derive(Clone)]
pub struct WorkFolder {
    storage: Storage,
    location: String,
}

impl WorkFolder {
    /// Where it lies.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// The folder of an index.
    pub fn of(store: &IndexStore) -> Self {
        Self { storage: store.storage().clone(), location: store.work_location() }
    }

    /// Lists the folder, keeping the ages of what the `earlier` listing showed already.
    pub async fn list(&self, earlier: Option<&FolderContents>) -> Result<FolderContents> {
        let (planner, pulse, workers, tasks, damaged, wanted) = Default::default();
        let mut listing =
            FolderContents { at: Instant::now(), planner, pulse, workers, tasks, damaged, wanted };
        for meta in &self.storage.list(&self.location).await? {
            let Some(file) = WorkFile::parse(&meta.name) else { continue };
            let name = match file {
                WorkFile::Task(name, _) | WorkFile::Claim(name) | WorkFile::Done(name) => name,
                WorkFile::Planner => {
                    listing.planner = Some(Beat::of(meta, earlier.and_then(|seen| seen.planner)));
                    continue;
                }
                WorkFile::Pulse => {
                    listing.pulse = Some(Beat::of(meta, earlier.and_then(|seen| seen.pulse)));
                    continue;
                }
                WorkFile::Worker(id) => {
                    let seen = earlier.and_then(|seen| seen.workers.get(&id).copied());
                    listing.workers.insert(id, Beat::of(meta, seen));
                    continue;
                }
                WorkFile::Wanted(snapshot_id) => {
                    listing.wanted.push(snapshot_id);
                    continue;
                }
                WorkFile::Damage(object) => {
                    listing.damaged.push(object);
                    continue;
                }
            };
            let seen = earlier.and_then(|seen| seen.tasks.get(&name));

            let task = listing.tasks.entry(name).or_default();
            match file {
                WorkFile::Task(_, offer) => task.offer = Some(offer),
                WorkFile::Claim(_) => task.claim = Some(Beat::of(meta, seen.and_then(|s| s.claim))),
                _ => task.done = true,
            }
        }
        Ok(listing)
    }

    /// A file's value. One that is garbled is removed and counts as absent.
    pub async fn get<T: DeserializeOwned>(&self, file: WorkFile) -> Result<Option<T>> {
        let stored = match self.storage.get(&self.path(file)).await {
            Err(lakepin_lake::Error::Missing(_)) => return Ok(None),
            stored => stored?,
        };
        match stored.split_last_chunk() {
            Some((value, sum)) if *sum == xxh3_64(value).to_le_bytes() => {
                Ok(Some(from_bytes(value)?))
            }
            _ => self.delete(file).await.map(|()| None),
        }
    }

    /// Writes a file, over any that is there.
    pub async fn put(&self, file: WorkFile, value: &impl Serialize) -> Result<()> {
        Ok(self.storage.put(&self.path(file), sealed(value)).await?)
    }

    /// Writes a file unless it exists, and says whether it did. A store that ignores the condition
    /// only makes two indexers do the same work.
    pub async fn create(&self, file: WorkFile, value: &impl Serialize) -> Result<bool> {
        Ok(self.storage.put_if_absent(&self.path(file), sealed(value)).await?)
    }

    /// Removes a file, if it exists.
    pub async fn delete(&self, file: WorkFile) -> Result<()> {
        Ok(self.storage.delete(&self.path(file)).await?)
    }

    fn path(&self, file: WorkFile) -> String {
        format!("{}/{}", self.location, file.name())
    }
}

fn sealed(value: &impl Serialize) -> Bytes {
    let mut bytes = to_bytes(value);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn beats_of_one_second_are_told_apart_by_their_lengths() {
        let of_size = |size| StoredFile { name: "pulse".into(), size, modified_ms: 1000 };
        let first = Beat::of(&of_size(9), None);
        tokio::time::advance(std::time::Duration::from_millis(200)).await;
        assert_eq!(Beat::of(&of_size(9), Some(first)).since, first.since);
        assert!(Beat::of(&of_size(10), Some(first)).since > first.since);
    }
}
