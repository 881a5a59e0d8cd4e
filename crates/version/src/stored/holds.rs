//! The snapshots that queries may be reading, and which tags keep their files.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Table, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::metadata::snapshots::{needs_pin, next_on_main, order_of};
use crate::metadata::tags::readers_pin_name;
use crate::stored::entry::VersionEntry;
use crate::times::overdue;

/// Each is a tag in the table's metadata.
const MOST_READINGS: usize = 256;

/// The snapshots that our tags must keep from expiry.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holds {
    /// Those whose files queries may be reading, oldest first.
    served: Vec<HeldSnapshot>,
    /// Those that nodes have asked to keep for their cursors and batches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    readings: Vec<ReadSnapshot>,
    /// Those that the planner keeps for readers no longer, so that nodes wait for no pin.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    spent: BTreeSet<i64>,
}

/// A snapshot whose version is the current one, or was within the hold, or that nodes are reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct HeldSnapshot {
    pub snapshot_id: i64,
    /// Its place among the table's snapshots, for after it has expired.
    order: (i64, i64),
    /// Tells one time that it was served from another.
    generation: u64,
}

impl HeldSnapshot {
    fn new(entry: VersionEntry, table: &TableMetadata, generation: u64) -> Option<Self> {
        Self::of(entry.snapshot_id?, table, generation)
    }

    fn of(snapshot_id: i64, table: &TableMetadata, generation: u64) -> Option<Self> {
        Some(Self { snapshot_id, order: order_of(table, snapshot_id)?, generation })
    }

    /// Whether a pin on `pinned` may be what keeps its files, while the guard is on `post`.
    pub fn may_rest_on(&self, table: &TableMetadata, pinned: i64, post: i64) -> bool {
        let needs = |keeper| needs_pin(table, self.snapshot_id, Some(keeper));
        match table.snapshot_by_id(self.snapshot_id) {
            Some(_) => needs(post) && !needs(pinned),
            None => order_of(table, pinned) >= Some(self.order),
        }
    }

    /// The retained snapshot through which a tag can keep its files: itself, or once it has expired, the
    /// next one that is left of `main`.
    pub fn keeper(&self, table: &Table) -> Option<i64> {
        match table.metadata.snapshot_by_id(self.snapshot_id) {
            Some(_) => Some(self.snapshot_id),
            None => next_on_main(table, self.order),
        }
    }
}

/// A snapshot that nodes are reading.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadSnapshot {
    pub snapshot: HeldSnapshot,
    /// The generation of the state in which it was closed.
    closed: Option<u64>,
    /// Whether a commit was about to come when it was listed.
    pub is_prompt: bool,
    /// The versions that clean-up spares: its replaced ones, and those of the expired snapshots whose
    /// files it has.
    roots: Vec<ObjectRef>,
}

impl ReadSnapshot {
    /// An open entry, unless the snapshot has expired.
    pub fn new(
        snapshot_id: i64,
        root: Option<ObjectRef>,
        is_prompt: bool,
        table: &TableMetadata,
        generation: u64,
    ) -> Option<Self> {
        let snapshot = HeldSnapshot::of(snapshot_id, table, generation)?;
        Some(Self { snapshot, closed: None, is_prompt, roots: root.into_iter().collect() })
    }

    /// The pin of an earlier entry has another name, since a late commit may yet release it.
    pub fn pin_name(&self) -> String {
        readers_pin_name(self.snapshot.generation, self.snapshot.snapshot_id)
    }

    pub fn has_pin(&self, table: &Table) -> bool {
        table.refs.contains_key(&self.pin_name())
    }

    pub fn snapshot_id(&self) -> i64 {
        self.snapshot.snapshot_id
    }

    pub fn is_open(&self) -> bool {
        self.closed.is_none()
    }

    pub fn key(&self) -> (i64, Option<u64>) {
        (self.snapshot.snapshot_id, self.closed)
    }
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.served.is_empty() && self.readings.is_empty()
    }

    /// The snapshots that later versions have superseded, and that of the `current` version.
    pub fn served(
        &self,
        current: Option<VersionEntry>,
        table: &TableMetadata,
    ) -> (&[HeldSnapshot], Option<HeldSnapshot>) {
        let current_id = current.and_then(|entry| entry.snapshot_id);
        match self.served.split_last() {
            Some((last, earlier)) if Some(last.snapshot_id) == current_id => (earlier, Some(*last)),
            // The state comes from the table's record, or from an earlier release.
            _ => (&self.served, current.and_then(|it| HeldSnapshot::new(it, table, 0))),
        }
    }

    pub fn has_served(&self, snapshot_id: i64) -> bool {
        self.served.iter().any(|it| it.snapshot_id == snapshot_id)
    }

    /// Notes that `next` replaces the `current` version in this `generation` of the state. The old
    /// snapshot stays listed even if `next` has all its files, since an expiry that is under way may take `next`.
    pub fn supersede(
        &mut self,
        current: Option<VersionEntry>,
        next: VersionEntry,
        table: &TableMetadata,
        generation: u64,
    ) {
        let (superseded, current) = self.served(current, table);
        let is_other = |old: &HeldSnapshot| Some(old.snapshot_id) != next.snapshot_id;
        let new = HeldSnapshot::new(next, table, generation);
        self.served =
            superseded.iter().copied().chain(current.filter(is_other)).chain(new).collect();
    }

    /// Lets go of the snapshots whose `age` has reached the `hold`, once one of them is overdue.
    pub fn forget_superseded(&mut self, age: impl Fn(&HeldSnapshot) -> Duration, hold: Duration) {
        if self.served.iter().any(|served| age(served) >= overdue(hold)) {
            self.served.retain(|served| age(served) < hold);
        }
    }

    pub fn readings(&self) -> &[ReadSnapshot] {
        &self.readings
    }

    /// The versions that clean-up spares for readers.
    pub fn roots(&self) -> impl Iterator<Item = ObjectRef> {
        self.readings.iter().flat_map(|reading| reading.roots.iter().copied())
    }

    pub fn has_room_for_readers(&self) -> bool {
        self.readings.len() < MOST_READINGS
    }

    /// Lists a snapshot as `wanted` if there is room, or opens its entry again.
    pub fn open(&mut self, wanted: ReadSnapshot) {
        match self.readings.iter().position(|it| it.snapshot_id() == wanted.snapshot_id()) {
            Some(at) => {
                let listed = &mut self.readings[at];
                listed.closed = None;
                listed.roots = listed.roots.iter().copied().chain(wanted.roots).unique().collect();
            }
            None if self.has_room_for_readers() => self.readings.push(wanted),
            None => {}
        }
    }

    /// Closes the entries whose `silence` has lasted for half the `hold`, and drops those that have been
    /// closed for a whole one.
    pub fn close_silent(
        &mut self,
        silence: impl Fn(&ReadSnapshot) -> Duration,
        hold: Duration,
        generation: u64,
    ) {
        let patience = |it: &ReadSnapshot| if it.is_open() { hold / 2 } else { hold };
        if self.readings.iter().any(|it| silence(it) >= overdue(patience(it))) {
            self.readings.retain_mut(|it| {
                silence(it) < patience(it) || it.closed.replace(generation).is_none()
            });
        }
    }

    pub fn is_spent(&self, snapshot_id: i64) -> bool {
        self.spent.contains(&snapshot_id)
    }

    pub fn set_spent(&mut self, spent: BTreeSet<i64>) {
        self.spent = spent;
    }
}
