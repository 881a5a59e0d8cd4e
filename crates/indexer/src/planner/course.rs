//! Which snapshots a pipeline goes through, and which of those may be served as the newest.
//!
//! One commit may bring several snapshots, as a transaction or a fast-forward does, and the table
//! was never in the states between them. So only a snapshot that an indexer has itself read as the
//! head may become the current version.

use std::collections::HashSet;
use std::ops::ControlFlow;

use itertools::Itertools;
use lakepin_lake::{Snapshot, Table};
use lakepin_version::{SnapshotInfo, tags};

use crate::plan::history::{is_after, is_cut_off, since};

/// More new snapshots than this are covered by one transition, and the others get their versions
/// later.
const MOST_STOPS: usize = 16;

/// How far a pipeline has followed its table.
pub struct Course {
    /// The snapshot of the version that it began with.
    base: Option<SnapshotInfo>,
    resumes: bool,
    /// The last head, once there has been a leg.
    tip: Option<Option<SnapshotInfo>>,
    /// The retained snapshots that it has stopped at as heads.
    heads: HashSet<i64>,
}

/// The way to the head.
pub struct Leg {
    /// The snapshots that get a version, in order.
    pub stops: Vec<Stop>,
    /// All that are known to lie on the way, the head included.
    pub passed: Vec<Snapshot>,
}

/// A snapshot that gets a version, or the table without one.
pub struct Stop {
    pub snapshot: Option<Snapshot>,
    pub was_head: bool,
}

/// How a pipeline ends.
pub enum End {
    /// The transitions under way still lead to versions that are worth having.
    AfterQueue,
    Now,
}

impl Course {
    /// Unless it `resumes`, its first leg has no stop but the head.
    pub fn new(base: Option<SnapshotInfo>, resumes: bool) -> Self {
        Self { base, resumes, tip: None, heads: HashSet::new() }
    }

    /// Whether it has had a leg.
    pub fn is_following(&self) -> bool {
        self.tip.is_some()
    }

    /// Whether the head of `table` has left the line that it has followed, as after a rollback.
    pub fn is_left_by(&self, table: &Table) -> bool {
        let metadata = &table.metadata;
        self.tip.is_some_and(|tip| {
            since(metadata, tip.map(|tip| tip.id)).is_none()
                && !tip.is_some_and(|tip| is_cut_off(metadata, &tip))
        })
    }

    /// The leg to the head of `table`, unless a new pipeline would start better.
    pub fn next(&mut self, table: &Table) -> ControlFlow<End, Leg> {
        let (metadata, head) = (&table.metadata, table.metadata.current_snapshot());
        let has_current_schema =
            |one: &Snapshot| one.schema_id() == Some(metadata.current_schema_id());
        let (new, guarded) = match self.tip {
            None => {
                let base = self.base.filter(|_| self.resumes);
                let new = base.and_then(|base| since(metadata, Some(base.id)));
                (new.unwrap_or_default(), None)
            }
            Some(tip) => match since(metadata, tip.map(|tip| tip.id)) {
                Some(new) => (new, None),
                None if self.is_left_by(table) => return ControlFlow::Break(End::Now),
                None => (Vec::new(), self.guarded(table)),
            },
        };
        let tip = Some(head.map(SnapshotInfo::of));
        if tip == self.tip {
            return ControlFlow::Continue(Leg { stops: Vec::new(), passed: new });
        }
        // Only a new pipeline indexes the columns that were dropped since a head was written.
        let is_older = |one: &Snapshot| one.schema_id().is_some() && !has_current_schema(one);
        if self.is_following() && head.is_some_and(is_older) {
            return ControlFlow::Break(End::AfterQueue);
        }
        let stop = |was_head| move |one: &Snapshot| Stop { snapshot: Some(one.clone()), was_head };
        let between = new.iter().dropping_back(1).filter(|_| new.len() <= MOST_STOPS);
        // The guard may have landed on a head that came and went between two reads of the table.
        let missed =
            self.tip.flatten().and_then(|_| self.guarded(table)).map(|it| it.snapshot_id());
        let missed = missed.filter(|&id| between.clone().any(|one| one.snapshot_id() == id));
        let between = between.map(|one| stop(Some(one.snapshot_id()) == missed)(one));
        let mut stops = between.chain(guarded.map(stop(true))).collect_vec();
        // Each version has the current schema. Snapshots from before a change get theirs later.
        stops.retain(|stop| stop.snapshot.as_ref().is_some_and(has_current_schema));
        stops.push(Stop { snapshot: head.cloned(), was_head: true });
        self.tip = tip;
        self.heads.retain(|id| metadata.snapshot_by_id(*id).is_some());
        self.heads.extend(guarded.into_iter().chain(head).map(|one| one.snapshot_id()));
        self.heads.extend(missed);
        let passed = if new.is_empty() { head.into_iter().cloned().collect() } else { new };
        ControlFlow::Continue(Leg { stops, passed })
    }

    /// The guard's snapshot, if it has been missed. It was the head when the guard was set, and beside
    /// a writer that expires all others at once, no other lasts until its version is built.
    fn guarded<'a>(&self, table: &'a Table) -> Option<&'a Snapshot> {
        let guard = tags(table).into_iter().find(|tag| tag.is_guard)?;
        table.metadata.snapshot_by_id(guard.snapshot_id).filter(|snapshot| {
            Some(guard.snapshot_id) != table.metadata.current_snapshot_id()
                && !self.heads.contains(&guard.snapshot_id)
                && self.base.is_none_or(|base| is_after(snapshot, &base))
        })
    }
}
