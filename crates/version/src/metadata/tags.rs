//! A table's tags. Ours are the guard, which keeps the head and orders our commits, and the pins, which
//! keep superseded snapshots. When commits end, a last guard stays, with an anchor so that it is not alone.

use std::time::Duration;

use iceberg::spec::{SnapshotReference, SnapshotRetention};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_blocks::ObjectId;
use lakepin_lake::Table;

use crate::metadata::gaps::{heads, leaves_a_gap};
use crate::metadata::seal::TagSeal;
use crate::metadata::snapshots::oldest_first;
use crate::times::{LONGEST_READING_HOLDS, wall_clock_ms};

const GUARD_PREFIX: &str = "lakepin-head-";
const PIN_PREFIX: &str = "lakepin-pin-";
const READERS_PIN_PREFIX: &str = "lakepin-pin-read-";
const ANCHOR_PREFIX: &str = "lakepin-pin-anchor-";
const TRIAL_PREFIX: &str = "lakepin-doctor-";
/// How long an engine's expiry honours a pin that no indexer is left to remove. The guard
/// [never ages out](super::gaps).
const PIN_LEASE_MS: i64 = 600_000;
/// How long after that a pin may still wait for a commit that is due anyway.
const PIN_GRACE_MS: i64 = 12 * 3_600_000;
/// The maximum age of the refs that have none of their own.
const DEFAULT_AGE_PROPERTY: &str = "history.expire.max-ref-age-ms";

/// A tag of ours on a table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OwnTag {
    /// Its name, which is never used again.
    pub name: String,
    /// The snapshot that it keeps from expiry.
    pub snapshot_id: i64,
    /// Whether it is a guard rather than a pin.
    pub is_guard: bool,
    /// When its maximum age runs out. Only the guards of earlier releases have one.
    pub expires_at_ms: Option<i64>,
}

impl OwnTag {
    /// Whether it has outlived its maximum age, by this machine's clock.
    pub fn is_stale(&self) -> bool {
        self.expires_at_ms.is_some_and(|at_ms| at_ms < wall_clock_ms())
    }

    /// Whether it is a pin that nodes have asked for.
    pub(crate) fn is_for_readers(&self) -> bool {
        self.name.starts_with(READERS_PIN_PREFIX)
    }

    /// Whether the `doctor` of an earlier release has left it.
    pub fn is_of_a_trial(&self) -> bool {
        self.name.starts_with(TRIAL_PREFIX)
    }

    pub(crate) fn is_anchor(&self) -> bool {
        self.name.starts_with(ANCHOR_PREFIX)
    }

    /// Whether it is a guard that can age out, or a pin that has long been due to go.
    pub(crate) fn needs_a_commit(&self) -> bool {
        let is_due =
            |at_ms: i64| self.is_guard || at_ms.saturating_add(PIN_GRACE_MS) < wall_clock_ms();
        self.expires_at_ms.is_some_and(is_due)
    }

    pub(crate) fn assertion(&self) -> TableRequirement {
        let (r#ref, snapshot_id) = (self.name.clone(), Some(self.snapshot_id));
        TableRequirement::RefSnapshotIdMatch { r#ref, snapshot_id }
    }

    pub(crate) fn removal(&self) -> TableUpdate {
        TableUpdate::RemoveSnapshotRef { ref_name: self.name.clone() }
    }
}

/// Our tags on `table`.
pub fn tags(table: &Table) -> Vec<OwnTag> {
    let ours = |(name, found): (&String, &SnapshotReference)| {
        let SnapshotRetention::Tag { max_ref_age_ms } = found.retention else { return None };
        let is_guard = name.starts_with(GUARD_PREFIX);
        let committed_at_ms = table.metadata.snapshot_by_id(found.snapshot_id)?.timestamp_ms();
        is_our_name(name).then(|| OwnTag {
            name: name.clone(),
            snapshot_id: found.snapshot_id,
            is_guard,
            expires_at_ms: max_ref_age_ms.and_then(|age_ms| committed_at_ms.checked_add(age_ms)),
        })
    };
    table.refs.iter().filter_map(ours).collect()
}

/// A tag that is not an indexer's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeptTag {
    /// Its name, which a query gives as `ref`.
    pub name: String,
    /// The snapshot that it keeps from expiry.
    pub snapshot_id: i64,
    /// When that snapshot was committed.
    pub committed_at_ms: i64,
    /// When an engine may remove the tag, if ever.
    pub expires_at_ms: Option<i64>,
}

/// The tags of `table` that users or engines have set, by name.
pub fn kept(table: &Table) -> Vec<KeptTag> {
    let theirs = |(name, found): (&String, &SnapshotReference)| {
        let SnapshotRetention::Tag { max_ref_age_ms } = found.retention else { return None };
        let committed_at_ms = table.metadata.snapshot_by_id(found.snapshot_id)?.timestamp_ms();
        let age_ms = max_ref_age_ms.or(default_age_ms(table));
        (!is_our_name(name)).then(|| KeptTag {
            name: name.clone(),
            snapshot_id: found.snapshot_id,
            committed_at_ms,
            expires_at_ms: age_ms.and_then(|age_ms| committed_at_ms.checked_add(age_ms)),
        })
    };
    table.refs.iter().filter_map(theirs).collect()
}

/// Whether two of those never age out, so that no expiry leaves the table with a single ref.
pub(crate) fn has_two_endless_tags(table: &Table) -> bool {
    kept(table).iter().filter(|tag| tag.expires_at_ms.is_none()).count() >= 2
}

fn default_age_ms(table: &Table) -> Option<i64> {
    table.metadata.properties().get(DEFAULT_AGE_PROPERTY)?.trim().parse().ok()
}

/// The snapshot of the tag `name`, if `table` has one.
pub(crate) fn tagged_snapshot(table: &Table, name: &str) -> Option<i64> {
    table.refs.get(name).filter(|found| !found.is_branch()).map(|tag| tag.snapshot_id)
}

pub(crate) fn is_our_name(name: &str) -> bool {
    name.starts_with(GUARD_PREFIX)
        || name.starts_with(PIN_PREFIX)
        || name.strip_prefix(TRIAL_PREFIX).is_some_and(|id| id.parse::<ObjectId>().is_ok())
}

/// Whether tags do no harm. In S3 Tables, any tag stops the expiry of all snapshots.
pub fn may_tag(table: &Table) -> bool {
    let bucket = table.metadata.location().split('/').nth(2).unwrap_or_default();
    !bucket.ends_with("--table-s3")
}

/// The snapshot for the guard: the one that the table keeps longest anyway.
pub(crate) fn guard_post(table: &Table) -> Option<i64> {
    table.metadata.current_snapshot_id().or_else(|| oldest_first(table).pop())
}

/// Its name ends with the id of the `index`, since tags outlast a reset of the properties.
pub(crate) fn new_guard(index: ObjectId, generation: u64, snapshot_id: i64) -> TableUpdate {
    let ref_name = format!("{}-{index}", new_name(GUARD_PREFIX, generation));
    TableUpdate::SetSnapshotRef { ref_name, reference: TagSeal::PLAIN.on(snapshot_id) }
}

/// The snapshot for a guard that takes the place of the refs that are `going`. A table without another ref
/// needs one only for [a gap](leaves_a_gap).
pub(crate) fn last_post(table: &Table, going: impl Fn(&str) -> bool) -> Option<i64> {
    let head = heads(table, &going).into_iter().max();
    let post = head.or_else(|| guard_post(table).filter(|_| leaves_a_gap(table, going)));
    post.filter(|_| may_tag(table))
}

/// A guard of no index.
pub(crate) fn new_last_guard(snapshot_id: i64) -> TableUpdate {
    let ref_name = new_name(GUARD_PREFIX, 0);
    TableUpdate::SetSnapshotRef { ref_name, reference: TagSeal::PLAIN.on(snapshot_id) }
}

pub(crate) fn new_anchor(snapshot_id: i64) -> TableUpdate {
    let ref_name = new_name(ANCHOR_PREFIX, 0);
    TableUpdate::SetSnapshotRef { ref_name, reference: TagSeal::PLAIN.on(snapshot_id) }
}

/// Whether `table` has a guard that is meant to be moved on: an index's, or one that can age.
pub(crate) fn has_a_live_guard(table: &Table) -> bool {
    guarded_index(table).is_some() || ageing_guard(table).is_some()
}

/// A guard that an expiry may remove. Only earlier releases have set those.
pub fn ageing_guard(table: &Table) -> Option<OwnTag> {
    tags(table).into_iter().find(|it| it.is_guard && it.expires_at_ms.is_some())
}

/// A guard of no index, if `table` has no other.
pub fn last_guard(table: &Table) -> Option<OwnTag> {
    tags(table).into_iter().find(|it| it.is_guard).filter(|_| !has_a_live_guard(table))
}

/// The snapshot on which `update` sets a guard, if it does.
pub(crate) fn guarded_by(update: &TableUpdate) -> Option<i64> {
    let TableUpdate::SetSnapshotRef { ref_name, reference } = update else { return None };
    ref_name.starts_with(GUARD_PREFIX).then_some(reference.snapshot_id)
}

/// The index that the guard of `table` was set for. Those of formats 1 to 3 do not say.
pub(crate) fn guarded_index(table: &Table) -> Option<ObjectId> {
    let index_of = |name: &String| name.strip_prefix(GUARD_PREFIX)?.split('-').nth(2)?.parse().ok();
    table.refs.keys().find_map(index_of)
}

pub(crate) fn new_pin(
    table: &Table,
    generation: u64,
    snapshot_id: i64,
    hold: Duration,
) -> TableUpdate {
    let lease_ms = PIN_LEASE_MS.saturating_add(hold.as_millis() as i64);
    new_tag(table, new_name(PIN_PREFIX, generation), snapshot_id, lease_ms)
}

pub(crate) fn readers_pin_name(generation: u64, snapshot_id: i64) -> String {
    format!("{READERS_PIN_PREFIX}{generation}-{snapshot_id:016x}")
}

/// It lasts for as long as a reading can, so it needs no commit to renew it.
pub(crate) fn new_readers_pin(
    table: &Table,
    name: String,
    snapshot_id: i64,
    hold: Duration,
) -> TableUpdate {
    let lease_ms = PIN_LEASE_MS.saturating_add((hold * LONGEST_READING_HOLDS).as_millis() as i64);
    new_tag(table, name, snapshot_id, lease_ms)
}

/// The random part keeps a name from coming back when the generation does, because the index was
/// dropped or a guard had to be set afresh.
fn new_name(prefix: &str, generation: u64) -> String {
    let (_, nonce) = uuid::Uuid::new_v4().as_u64_pair();
    format!("{prefix}{generation}-{nonce:016x}")
}

fn new_tag(table: &Table, ref_name: String, snapshot_id: i64, lease_ms: i64) -> TableUpdate {
    // A tag's age counts from its snapshot's commit, not from its own.
    let now_ms = wall_clock_ms().max(table.metadata.last_updated_ms());
    let committed_at_ms = table.metadata.snapshot_by_id(snapshot_id).map(|s| s.timestamp_ms());
    let age_ms = now_ms.saturating_sub(committed_at_ms.unwrap_or(now_ms)).max(0);
    let retention =
        SnapshotRetention::Tag { max_ref_age_ms: Some(age_ms.saturating_add(lease_ms)) };
    TableUpdate::SetSnapshotRef {
        ref_name,
        reference: SnapshotReference { snapshot_id, retention },
    }
}
