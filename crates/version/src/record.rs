//! Brings the table's metadata up to the index's state: the record in its properties, and the tags
//! that keep expiry from the files that queries may be reading.
//!
//! Nothing that a query sees depends on these commits, so they may wait for the writers, lose to
//! them, or be refused.

use std::collections::BTreeSet;
use std::time::Duration;

use iceberg::TableUpdate;
use iceberg::spec::{Operation, SnapshotRef, TableMetadata};
use lakepin_lake::{Catalog, Error as LakeError, Properties, Table};
use tokio::time::Instant;

use crate::pace::{Need, Pace};
use crate::tags::{Tag, TagAges, guard_post, may_tag, new_guard, new_pin, tags};
use crate::{Follower, Index, Result, Timing, properties};

/// One process's commits to one table.
pub(crate) struct Recorder {
    follower: Follower,
    hold: Duration,
    pace: Pace,
    tag_ages: TagAges,
    /// The snapshots that this process is superseding and wants pinned soon, each with its time.
    owed: BTreeSet<(i64, Instant)>,
    /// When a snapshot was last superseded by one that lacks some of its files.
    removed_at: Option<Instant>,
    /// Whether the catalog refused or dropped the tags of our last commit.
    refuses_tags: bool,
}

impl Recorder {
    pub fn new(follower: Follower, timing: Timing) -> Self {
        Self {
            follower,
            hold: timing.hold,
            pace: Pace::new(timing),
            tag_ages: TagAges::default(),
            owed: BTreeSet::new(),
            removed_at: None,
            refuses_tags: false,
        }
    }

    /// Commits if there is something to commit, and it is time. Otherwise it makes no request.
    pub async fn tend(&mut self, superseded: Vec<i64>) -> Result<()> {
        for snapshot_id in superseded {
            self.owed.insert((snapshot_id, Instant::now()));
            self.removed_at = Some(Instant::now());
        }
        let need = self.need(&self.follower.latest());
        if !self.pace.allows(need) {
            return Ok(());
        }
        let outcome = self.commit().await;
        self.pace.note_commit(outcome.is_ok());
        outcome
    }

    fn need(&mut self, index: &Index) -> Option<Need> {
        let (table, metadata) = (&index.table, &index.table.metadata);
        self.pace.observe((metadata.current_snapshot_id(), metadata.last_sequence_number()));
        self.tag_ages.observe(table);
        self.owed
            .retain(|&(id, at)| at.elapsed() < self.hold && metadata.snapshot_by_id(id).is_some());
        if !index.is_recorded() {
            return None;
        }
        let tags = tags(table);
        let guards: Vec<_> = tags.iter().filter(|tag| tag.is_guard).collect();
        let is_outdated =
            !properties::recording(table, &index.state, !guards.is_empty()).is_empty();
        if self.refuses_tags || !may_tag(table) || guard_post(table).is_none() {
            return is_outdated.then(Need::default);
        }
        // The commit that removed the served files may take long to index, and expiry does not wait.
        let post = guard_post(table);
        let served = index.state.current.and_then(|entry| entry.snapshot_id).filter(|&id| {
            needs_pin(metadata, id, post) && guards.iter().all(|it| Some(it.snapshot_id) != post)
        });
        let is_exposed = |id| tags.iter().all(|tag| needs_pin(metadata, id, Some(tag.snapshot_id)));
        let sets_pin = self.owed.iter().map(|&(id, _)| id).chain(served).any(is_exposed);
        // Our own pins stretch the history to one hold.
        let is_urgent = self.removed_at.is_some_and(|at| at.elapsed() < self.hold)
            && has_short_history(metadata, self.hold * 2);
        // Pins wait a little past their time, so that several go at once.
        let overdue = self.hold + self.hold / 13;
        let tags_need_care = !matches!(guards[..], [guard] if !guard.needs_renewal())
            || tags.iter().any(|tag| self.tag_ages.has_held_for(tag, overdue));
        (sets_pin || is_outdated || tags_need_care).then_some(Need { sets_pin, is_urgent })
    }

    async fn commit(&mut self) -> Result<()> {
        let index = self.follower.refresh().await?;
        if self.need(&index).is_none() {
            return Ok(());
        }
        if properties::recorded(&index.table)?
            .is_some_and(|it| it.generation > index.state.generation)
        {
            // Another planner recorded between our two reads, unless the state file was restored.
            if self.follower.refresh().await?.state != index.state {
                return Ok(());
            }
        }
        let (catalog, table) = (&self.follower.catalog, &index.table);
        let is_guarded = tags(table).iter().any(|tag| tag.is_guard);
        let record = properties::recording(table, &index.state, is_guarded);
        let tagging = guard_post(table).filter(|_| may_tag(table));
        let tagging = tagging.map(|post| self.tag_updates(&index, post)).unwrap_or_default();
        let sets_tags = !tagging.is_empty();
        let after = match commit_guarded(catalog, table, [record.clone(), tagging].concat()).await {
            Err(LakeError::Denied(cause)) if sets_tags && !is_guarded => {
                tracing::debug!(cause, "the catalog takes no tags");
                self.refuses_tags = true;
                if record.is_empty() {
                    return Ok(());
                }
                catalog.commit(table, Vec::new(), record).await?
            }
            after => after?,
        };
        self.refuses_tags = sets_tags && tags(&after).is_empty();
        self.owed.clear();
        if properties::recorded(&after)?.is_none() {
            // The commit had no guard to assert, and has landed after a drop.
            erase(catalog, &after, Properties::new()).await?;
        }
        self.follower.refresh_table().await?;
        self.tag_ages.observe(&self.follower.latest().table);
        Ok(())
    }

    /// Moves the guard to `post`, releases the pins that are due, and pins the snapshots that
    /// queries may be reading and whose files `post` does not keep.
    fn tag_updates(&self, index: &Index, post: i64) -> Vec<TableUpdate> {
        let (table, generation) = (&index.table, index.state.generation);
        let (guards, pins): (Vec<_>, Vec<_>) = tags(table).into_iter().partition(|it| it.is_guard);
        let mut pinned: BTreeSet<i64> = self.owed.iter().map(|&(id, _)| id).collect();
        pinned.extend(unpinned(index).map(|(id, _)| id));
        pinned.extend(guards.iter().map(|guard| guard.snapshot_id));
        if guards.iter().all(|guard| guard.snapshot_id != post) {
            pinned.extend(index.state.current.and_then(|entry| entry.snapshot_id));
        }
        pinned.retain(|&id| needs_pin(&table.metadata, id, Some(post)));
        let is_released = |pin: &&Tag| {
            self.tag_ages.has_held_for(pin, self.hold) || pinned.contains(&pin.snapshot_id)
        };
        let released = pins.iter().filter(is_released).map(Tag::removal);
        let set = pinned.iter().map(|&id| new_pin(table, generation, id, self.hold));
        released.chain(set).chain([new_guard(table, generation, post)]).collect()
    }
}

/// Those of the state's superseded snapshots that no commit has pinned since. Their planner may have
/// stopped, and a pin that they had before a rollback may be about to be released.
pub(crate) fn unpinned(index: &Index) -> impl Iterator<Item = (i64, u64)> {
    let recorded = properties::recorded(&index.table).ok().flatten();
    let recorded = recorded.map_or(0, |state| state.generation);
    index.state.superseded.iter().copied().filter(move |&(_, generation)| generation > recorded)
}

/// Whether `snapshot_id` is retained, and may have a data file that `successor` lacks. Expiry frees
/// no file of a snapshot from which only additions lead to one that is kept.
pub(crate) fn needs_pin(table: &TableMetadata, snapshot_id: i64, successor: Option<i64>) -> bool {
    let added_to = |id: &i64| {
        let snapshot = table.snapshot_by_id(*id)?;
        let parent = table.snapshot_by_id(snapshot.parent_snapshot_id()?);
        let only_adds = snapshot.summary().operation == Operation::Append
            || parent.is_some_and(|parent| counts_show_no_removal(parent, snapshot));
        snapshot.parent_snapshot_id().filter(|_| only_adds)
    };
    let mut line = std::iter::successors(successor, added_to).take(table.snapshots().len());
    table.snapshot_by_id(snapshot_id).is_some() && !line.any(|id| id == snapshot_id)
}

/// An upsert by delete files calls itself an overwrite, although it keeps every data file.
fn counts_show_no_removal(parent: &SnapshotRef, child: &SnapshotRef) -> bool {
    let count = |snapshot: &SnapshotRef, key| {
        snapshot.summary().additional_properties.get(key)?.parse::<u64>().ok()
    };
    let added = count(child, "added-data-files").unwrap_or(0);
    let totals = count(parent, "total-data-files").zip(count(child, "total-data-files"));
    count(child, "deleted-data-files").unwrap_or(0) == 0
        && totals
            .is_some_and(|(before, after)| before > 0 && before.checked_add(added) == Some(after))
}

/// Whether expiry has left less than `span` of the head's history, by the writers' clocks.
fn has_short_history(table: &TableMetadata, span: Duration) -> bool {
    let Some(head) = table.current_snapshot() else { return false };
    let parent = |child: &&SnapshotRef| table.snapshot_by_id(child.parent_snapshot_id()?);
    let is_recent =
        |it: &&SnapshotRef| head.timestamp_ms() - it.timestamp_ms() < span.as_millis() as i64;
    let line = std::iter::successors(Some(head), parent).take(table.snapshots().len());
    line.take_while(is_recent).last().is_some_and(|oldest| {
        let had_parent = oldest.parent_snapshot_id().is_some() || oldest.sequence_number() > 1;
        had_parent && parent(&oldest).is_none()
    })
}

/// Commits `updates`, and asserts and removes every guard that `table` has. A catalog can assert a
/// tag but not a property, so this is what makes the later of two overlapping commits fail.
pub(crate) async fn commit_guarded(
    catalog: &Catalog,
    table: &Table,
    mut updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    let guards: Vec<_> = tags(table).into_iter().filter(|tag| tag.is_guard).collect();
    updates.extend(guards.iter().map(Tag::removal));
    catalog.commit(table, guards.iter().map(Tag::assertion).collect(), updates).await
}

/// Removes the index's properties and tags, and leaves just `remains`.
pub(crate) async fn erase(
    catalog: &Catalog,
    table: &Table,
    remains: Properties,
) -> lakepin_lake::Result<Table> {
    let mut updates = properties::replacing(table, remains);
    updates.extend(tags(table).iter().filter(|tag| !tag.is_guard).map(Tag::removal));
    commit_guarded(catalog, table, updates).await
}
