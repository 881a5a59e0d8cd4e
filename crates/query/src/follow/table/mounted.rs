//! The versions of a table that this node has mounted.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::ObjectRef;
use lakepin_version::SnapshotInfo;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::failure::Result;
use crate::follow::knowledge::state::TableState;
use crate::follow::observer::Observer;
use crate::mount::{Objects, Version};
use crate::protocol::VersionName;

/// A version that is not served stays mounted this long after its last use.
const UNUSED_VERSION_KEPT: Duration = Duration::from_secs(20);
const MOST_VERSIONS: usize = 32;

pub struct MountedVersions {
    observer: Arc<Observer>,
    objects: Arc<Objects>,
    versions: Mutex<HashMap<ObjectRef, Mounting>>,
    /// By snapshot, the version that last answered for its id. A tag's may be another.
    chosen: Mutex<HashMap<i64, Choice>>,
}

struct Mounting {
    used_at: Instant,
    version: Arc<OnceCell<Arc<Version>>>,
}

struct Choice {
    root: ObjectRef,
    sequence_number: i64,
    at: Instant,
}

impl MountedVersions {
    pub(super) fn new(observer: Arc<Observer>, objects: Arc<Objects>) -> Self {
        Self { observer, objects, versions: Mutex::default(), chosen: Mutex::default() }
    }

    /// The version with this root, mounted on first use.
    pub async fn version(&self, root: ObjectRef) -> Result<Arc<Version>> {
        let version = {
            let mut versions = self.versions.lock();
            let new = || Mounting { used_at: Instant::now(), version: Arc::default() };
            let mounting = versions.entry(root).or_insert_with(new);
            mounting.used_at = Instant::now();
            mounting.version.clone()
        };
        let mount = async || {
            let name = VersionName {
                table: self.observer.name.clone(),
                identity: self.observer.identity,
                root,
            };
            let version = Version::open(&self.objects, name).await?;
            self.observer.confirm_refusal_of(&version).await;
            Ok(version)
        };
        version.get_or_try_init(|| Box::pin(mount())).await.cloned()
    }

    /// Notes that `version` is the one that answers for its snapshot's id.
    pub fn note_chosen(&self, version: &Version) {
        if let Some(SnapshotInfo { id, sequence_number, .. }) = version.root.snapshot {
            let choice = Choice { root: version.name.root, sequence_number, at: Instant::now() };
            self.chosen.lock().insert(id, choice);
        }
    }

    /// Notes that `next` is served in place of `previous`. A new definition may have taken over at any
    /// snapshot from that one on.
    pub(super) fn note_move(&self, previous: Option<&Version>, next: &Version) {
        if let Some(previous) = previous {
            self.note_chosen(previous);
            if previous.root.definition != next.root.definition {
                let first = previous.root.snapshot.as_ref().map(|it| it.sequence_number);
                self.chosen.lock().retain(|_, it| Some(it.sequence_number) < first);
            }
        }
        self.note_chosen(next);
    }

    /// The root of the version that has lately answered for this snapshot's id.
    pub fn chosen_for(&self, snapshot_id: i64) -> Option<ObjectRef> {
        self.chosen.lock().get(&snapshot_id).map(|choice| choice.root)
    }

    pub(super) fn has(&self, root: ObjectRef) -> bool {
        self.versions.lock().get(&root).is_some_and(|it| it.version.initialized())
    }

    /// Keeps closing the versions that nobody has used lately. Without the catalog, none would be
    /// found again.
    pub(super) async fn retire(&self, mut state: watch::Receiver<TableState>) {
        while state.changed().await.is_ok() {
            let served = state.borrow().served.as_ref().map(|served| served.version.name.root);
            let held = state.borrow().held().map(|(version, ..)| version.name.root);
            let heard_at = state.borrow().observation.read_at;
            let mut versions = self.versions.lock();
            let mut uses: Vec<Instant> = versions.values().map(|it| it.used_at).collect();
            uses.sort_unstable();
            let oldest_kept = uses.get(uses.len().saturating_sub(MOST_VERSIONS)).copied();
            versions.retain(|root, Mounting { used_at, .. }| {
                [served, held].contains(&Some(*root))
                    || (heard_at - *used_at < UNUSED_VERSION_KEPT && Some(*used_at) >= oldest_kept)
            });
            self.chosen.lock().retain(|_, Choice { root, at, .. }| {
                heard_at - *at < UNUSED_VERSION_KEPT || versions.contains_key(root)
            });
        }
    }
}
