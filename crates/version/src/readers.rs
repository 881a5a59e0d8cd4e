//! Keeps the snapshots that cursors and batches are reading, whenever those were served.
//!
//! Nodes make no commits, so a node leaves a request in the indexers' folder. The planner lists the
//! snapshot in the state, and our next commit gives it a pin of its own. Until then no pin on which it
//! may rest is released. Its entry is *open* until the requests have stopped, and stays for a hold
//! after that. So whoever finds an open entry and its pin can count on the snapshot for a hold.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::ages::{Ages, overdue};
use crate::lineage::Lineage;
use crate::served::{Served, needs_pin, order_of};
use crate::state::json;
use crate::tags::{guard_post, readers_pin_name, tags, wall_clock_ms};
use crate::{
    Index, IndexState, IndexStore, Publisher, Result, Root, SnapshotInfo, Versions, kept,
    properties, witness,
};

/// Follows the snapshot's id in the name of a request, which holds the root that is being read.
const REQUEST_SUFFIX: &str = ".read.wanted";
/// Readers keep one snapshot for at most this many holds in all, so that they cannot stop expiry.
pub(crate) const LONGEST_READING_HOLDS: u32 = 166;
/// Each is a tag in the table's metadata.
const MOST_READINGS: usize = 256;

/// A snapshot that nodes are reading.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub snapshot: Served,
    /// The generation of the state in which it was closed.
    closed: Option<u64>,
    /// Whether a commit was about to come when it was listed.
    is_prompt: bool,
    /// The versions of expired snapshots whose files it has, and which clean-up spares.
    pub roots: Vec<ObjectRef>,
}

impl Reading {
    /// The pin of an earlier entry has another name, since a late commit may yet release it.
    pub fn pin_name(&self) -> String {
        readers_pin_name(self.snapshot.generation, self.snapshot.snapshot_id)
    }

    pub fn has_pin(&self, table: &Table) -> bool {
        table.refs.contains_key(&self.pin_name())
    }

    fn key(&self) -> (i64, Option<u64>) {
        (self.snapshot.snapshot_id, self.closed)
    }
}

/// What one process knows of the readers of one index.
#[derive(Default)]
pub(crate) struct Readers {
    /// How long each entry has gone without a request, or has been closed.
    silences: Ages<(i64, Option<u64>)>,
    /// How long each retained snapshot had been kept for them when it was last `counted_at`.
    kept_for: HashMap<i64, Duration>,
    counted_at: Option<Instant>,
}

impl Readers {
    /// Closes the entries for which no request has come lately, and drops those that have been closed
    /// for the `hold`. It lists the snapshots whose time is spent.
    pub fn age(&mut self, state: &mut IndexState, table: &Table, hold: Duration) {
        let now = Instant::now();
        let passed = self.counted_at.replace(now).map_or(Duration::ZERO, |at| (now - at).min(hold));
        self.kept_for.retain(|&id, _| table.metadata.snapshot_by_id(id).is_some());
        let ids = state.readings.iter().map(|it| it.snapshot.snapshot_id);
        for id in ids.filter(|&id| Some(id) != guard_post(table)) {
            *self.kept_for.entry(id).or_default() += passed;
        }
        state.spent =
            self.kept_for.keys().copied().filter(|&id| !self.has_time(id, hold)).collect();
        self.silences.observe(state.readings.iter().map(Reading::key));
        let silence = |it: &Reading| self.silences.at(now, &it.key());
        let patience = |it: &Reading| if it.closed.is_some() { hold } else { hold / 2 };
        if state.readings.iter().any(|it| silence(it) >= overdue(patience(it))) {
            let generation = state.generation;
            state.readings.retain_mut(|it| {
                silence(it) < patience(it) || it.closed.replace(generation).is_none()
            });
        }
    }

    /// Takes in a request, and says whether the snapshot may still be kept.
    fn renew(&mut self, snapshot_id: i64, hold: Duration) -> bool {
        let has_time = self.has_time(snapshot_id, hold);
        if has_time {
            self.silences.forget(&(snapshot_id, None));
        }
        has_time
    }

    fn has_time(&self, snapshot_id: i64, hold: Duration) -> bool {
        self.kept_for.get(&snapshot_id).is_none_or(|&time| time < hold * LONGEST_READING_HOLDS)
    }
}

/// What keeps a retained snapshot's files from expiry for the next hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// There is no pin to ask for: the served snapshot has all its files, a user's tag keeps it, or
    /// the indexers set no tags in this catalog.
    Settled,
    /// The pin that a node has asked for.
    Pinned,
    /// A pin is likely to follow a request within seconds.
    Coming,
    /// A pin has to wait for a commit that is not in sight, or for room, or the snapshot's time is spent.
    Late,
}

impl Index {
    pub(crate) fn protection(&self, snapshot_id: i64) -> Protection {
        let Self { table, state, .. } = self;
        let served = state.current.and_then(|it| it.snapshot_id);
        if !needs_pin(&table.metadata, snapshot_id, served)
            || is_kept_by_a_user(table, snapshot_id)
            || !(self.may_commit() && gets_tags(table))
        {
            return Protection::Settled;
        }
        match state.readings.iter().find(|it| it.snapshot.snapshot_id == snapshot_id) {
            Some(it) if it.has_pin(table) && it.closed.is_none() => Protection::Pinned,
            _ if state.spent.contains(&snapshot_id) => Protection::Late,
            Some(it) if it.has_pin(table) || it.is_prompt => Protection::Coming,
            None if state.readings.len() < MOST_READINGS => Protection::Coming,
            _ => Protection::Late,
        }
    }

    /// The snapshots that have the files of an expired one: its nearest descendants that we have tagged.
    fn heirs_of(&self, expired: i64, log: &Versions) -> Vec<i64> {
        let tagged: HashSet<_> = tags(&self.table).iter().map(|tag| tag.snapshot_id).collect();
        let lineage = Lineage { table: &self.table.metadata, log };
        let is_heir = |&id: &i64| {
            let mut ancestors = lineage.line(Some(id)).skip(1);
            ancestors.find(|it| *it == expired || tagged.contains(it)) == Some(expired)
        };
        tagged.iter().copied().filter(is_heir).sorted().collect()
    }

    /// The likeliest heir of an expired snapshot to which no known line leads.
    fn first_tagged_after(&self, expired: &SnapshotInfo) -> Option<i64> {
        let order = |id: &i64| order_of(&self.table.metadata, *id);
        let is_later =
            |id: &i64| order(id) >= Some((expired.sequence_number, expired.committed_at_ms));
        tags(&self.table).iter().map(|tag| tag.snapshot_id).filter(is_later).min_by_key(order)
    }
}

fn gets_tags(table: &Table) -> bool {
    !tags(table).is_empty() && properties::have_a_version(table)
}

fn is_kept_by_a_user(table: &Table, snapshot_id: i64) -> bool {
    let soon_ms = wall_clock_ms() + crate::Timing::default().hold.as_millis() as i64;
    let mut tags = kept(table).into_iter().filter(|tag| tag.snapshot_id == snapshot_id);
    tags.any(|tag| tag.expires_at_ms.is_none_or(|at_ms| at_ms > soon_ms))
}

impl Publisher {
    /// Takes in the nodes' requests, if there are new ones. [`Self::tend`] then sets the pins. It also
    /// answers the commands that ask for a witness.
    pub async fn hear_readers(&self) -> Result<()> {
        let store = self.follower.latest().store;
        let (storage, folder) = (store.storage(), store.work_location());
        if !store.has_rung().await? {
            return Ok(());
        }
        let names = storage.list(&folder).await?.into_iter().map(|file| file.name);
        let proofs = names.clone().filter_map(|name| witness::asked_in(&name)).collect_vec();
        let requests = names.filter_map(|name| Some((requested_in(&name)?, name))).collect_vec();
        // A node may know of a snapshot, or of the end of a tag, that we have yet to see.
        self.follower.refresh_table().await?;
        for proof in proofs {
            // A planner at an address that is not bound may be the clone's.
            let index = self.follower.latest();
            witness::answer(
                &store,
                proof,
                !index.is_bound() || witness::shows(&index.table, proof),
            )
            .await?;
        }
        let mut wanted = Vec::new();
        for (id, name) in &requests {
            let index = self.follower.latest();
            if index.table.metadata.snapshot_by_id(*id).is_some() {
                wanted.extend((!is_kept_by_a_user(&index.table, *id)).then_some((*id, None)));
                continue;
            }
            let root = storage.get(&format!("{folder}/{name}")).await.ok();
            let root = root.and_then(|json| serde_json::from_slice(&json).ok());
            let log = Versions::load(&index.state, &store).await?;
            let mut heirs = index.heirs_of(*id, &log);
            if heirs.is_empty()
                && let Some(root) = root
                && let Ok(Root { snapshot: Some(expired), .. }) = store.header(root).await
            {
                heirs.extend(index.first_tagged_after(&expired));
            }
            wanted.extend(heirs.into_iter().map(|heir| (heir, root)));
        }
        self.open_readings(&wanted).await?;
        Ok(storage.delete_in(&folder, requests.into_iter().map(|(_, name)| name)).await?)
    }

    async fn open_readings(&self, wanted: &[(i64, Option<ObjectRef>)]) -> Result<()> {
        let _turn = self.fence.lock().await;
        let is_prompt = self.recorder.commits_soon();
        let open = |state: &mut IndexState, Index { table, .. }: &Index| {
            let mut readers = self.follower.held.readers.lock();
            for &(id, root) in wanted.iter().filter(|it| readers.renew(it.0, self.timing.hold)) {
                let is_it = |it: &Reading| it.snapshot.snapshot_id == id;
                if !state.readings.iter().any(is_it) && state.readings.len() < MOST_READINGS {
                    let new =
                        |snapshot| Reading { snapshot, closed: None, is_prompt, roots: vec![] };
                    state
                        .readings
                        .extend(Served::of(id, &table.metadata, state.generation).map(new));
                }
                if let Some(reading) = state.readings.iter_mut().find(|it| is_it(it)) {
                    reading.closed = None;
                    reading.roots.extend(root.filter(|root| !reading.roots.contains(root)));
                }
            }
        };
        self.follower.update(open).await
    }
}

/// Asks the planner to keep a snapshot's files, and its version `root`, for at least a hold.
pub async fn request_pin(store: &IndexStore, snapshot_id: i64, root: ObjectRef) -> Result<()> {
    let (storage, folder) = (store.storage(), store.work_location());
    storage.put(&format!("{folder}/{snapshot_id}{REQUEST_SUFFIX}"), json(&root).into()).await?;
    store.ring().await
}

fn requested_in(name: &str) -> Option<i64> {
    name.strip_suffix(REQUEST_SUFFIX)?.parse().ok()
}
