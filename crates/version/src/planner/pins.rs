//! Which tags a table needs, so that expiry frees no file of a snapshot that is served.
//!
//! A version is published only while tags keep the files of its snapshot and of the one that it
//! supersedes. A pin is released only once the state lists no snapshot that may rest on it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use iceberg::TableUpdate;
use itertools::Itertools;
use lakepin_lake::{Table, TableMetadata};
use tokio::time::Instant;

use crate::index::Index;
use crate::index::ages::HoldAges;
use crate::metadata::snapshots::needs_pin;
use crate::metadata::tags::{self, OwnTag, guard_post, new_guard, new_pin, new_readers_pin};
use crate::stored::holds::ReadSnapshot;
use crate::times::overdue;

/// After this many holds a pin that no reader needs goes in any case, so that an index that is stuck does not stop expiry.
const LONGEST_PIN_HOLDS: u32 = 6;

/// What one process knows of our tags on one table.
pub(crate) struct Pins {
    hold: Duration,
    held: Arc<HoldAges>,
    /// The pins that this process has set, each with a time before that.
    own: HashMap<String, Instant>,
    /// The snapshot, if it has one, of a version that is waiting to be served.
    pub wanted: Option<Option<i64>>,
}

impl Pins {
    pub fn new(hold: Duration, held: Arc<HoldAges>) -> Self {
        Self { hold, held, own: HashMap::new(), wanted: None }
    }

    pub fn observe(&mut self, table: &Table) {
        let post = guard_post(table);
        let is_holding = |tag: &OwnTag| !tag.is_guard || Some(tag.snapshot_id) != post;
        self.held
            .tags
            .lock()
            .observe(tags(table).into_iter().filter(is_holding).map(|tag| tag.name));
    }

    /// Takes in a commit of ours that was begun at `began`.
    pub fn note_commit(&mut self, before: &Table, after: &Table, began: Instant) {
        self.own.retain(|name, _| after.refs.contains_key(name));
        let set = tags(after).into_iter().filter(|tag| !before.refs.contains_key(&tag.name));
        self.own.extend(set.map(|tag| (tag.name, began)));
        self.wanted = None;
    }

    /// The snapshots that keep the files of the served ones, newest first. An expiry that chose its victims
    /// before a commit of ours takes their new tags with them, so any of these may lack one.
    fn owed(&self, index: &Index) -> Vec<i64> {
        let ((superseded, current), post) = (index.served(), guard_post(&index.table));
        let mut behind = self.held.behind.lock();
        behind.observe(current.map(|it| it.snapshot_id).filter(|&id| Some(id) != post));
        let is_stuck = |id| behind.at(Instant::now(), &id) >= self.hold * LONGEST_PIN_HOLDS;
        let current = current.filter(|it| !is_stuck(it.snapshot_id));
        let served = current.iter().chain(superseded.iter().rev());
        served.filter_map(|it| it.keeper(&index.table)).dedup().collect()
    }

    /// Whether a version of the snapshot `next` may replace the current one.
    pub fn allow(&self, index: &Index, next: Option<i64>) -> bool {
        let lasting = self.lasting(&tags(&index.table));
        exchanged(index, next).all(|id| is_kept(&index.table.metadata, id, &lasting))
    }

    /// Whether a snapshot that is served, or is about to be, lacks a tag.
    pub fn are_missing(&self, index: &Index, post: i64) -> bool {
        let (table, tags) = (&index.table.metadata, tags(&index.table));
        let tagged = tags.iter().map(|tag| tag.snapshot_id).collect_vec();
        // The head's version comes next, unless the indexers have yet to reach the guard.
        let current = index.served().1.map(|served| served.snapshot_id);
        let has_reached = |guard: &OwnTag| guard.is_guard && Some(guard.snapshot_id) == current;
        // An expiry that raced with our commit may have taken the guard, and then no head would last.
        let is_unguarded = !tags.iter().any(|tag| tag.is_guard);
        let coming = (is_unguarded || tags.iter().any(has_reached)).then_some(post);
        self.wanted.is_some_and(|next| !self.allow(index, next))
            || (self.owed(index).into_iter().chain(coming)).any(|id| !is_kept(table, id, &tagged))
    }

    /// Whether the guard is to be moved, or a tag cannot wait for another commit.
    pub fn need_care(&self, index: &Index) -> bool {
        let tags = tags(&index.table);
        let guard = tags.iter().filter(|tag| tag.is_guard).exactly_one().ok();
        guard.is_none_or(|guard| self.is_overdue(guard)) || tags.iter().any(OwnTag::needs_a_commit)
    }

    /// Whether a pin is to be released, of those that are `for_readers` or of the others.
    pub fn are_overdue(&self, index: &Index, post: i64, for_readers: bool) -> bool {
        let is_of_kind = |tag: &OwnTag| !tag.is_guard && tag.is_for_readers() == for_readers;
        let mut pins = tags(&index.table).into_iter().filter(is_of_kind);
        pins.any(|pin| self.is_overdue(&pin) && self.has_served(index, post, &pin, Instant::now()))
    }

    fn is_overdue(&self, tag: &OwnTag) -> bool {
        self.held.tags.lock().at(Instant::now(), &tag.name) >= overdue(self.hold)
    }

    /// Moves the guard to `post`, releases the pins that have served, and sets those that are missing.
    ///
    /// Ages count until `began`, before `index` was read. So whoever relied on a pin while it was
    /// young has published in time for `index` to show it, or has been paused for half a hold.
    pub fn updates(&self, index: &Index, post: i64, began: Instant) -> Vec<TableUpdate> {
        let (table, metadata, all) = (&index.table, &index.table.metadata, tags(&index.table));
        let (guards, pins): (Vec<_>, Vec<_>) = all.into_iter().partition(|tag| tag.is_guard);
        let (mut released, staying): (Vec<_>, Vec<_>) =
            pins.into_iter().partition(|pin| self.has_served(index, post, pin, began));
        let guarded = guards.iter().map(|guard| guard.snapshot_id);
        let mut new: BTreeSet<_> =
            guarded.filter(|&id| needs_pin(metadata, id, Some(post))).collect();
        let mut keep = |id, others: &[i64]| {
            if !is_kept(metadata, id, new.iter().chain(others).chain([&post])) {
                new.insert(id);
            }
        };
        let lasting = self.lasting(&staying);
        let wanted = self.wanted.into_iter().flat_map(|next| exchanged(index, next));
        wanted.for_each(|id| keep(id, &lasting));
        let pinned = staying.iter().map(|pin| pin.snapshot_id).collect_vec();
        self.owed(index).into_iter().for_each(|id| keep(id, &pinned));

        let is_replaced = |pin: &OwnTag| !pin.is_for_readers() && new.contains(&pin.snapshot_id);
        released.extend(staying.into_iter().filter(is_replaced));
        let generation = index.state.generation;
        let set = new.iter().map(|&id| new_pin(table, generation, id, self.hold));
        let for_readers =
            |it: &ReadSnapshot| new_readers_pin(table, it.pin_name(), it.snapshot_id(), self.hold);
        let set = set.chain(unpinned(index, post).map(for_readers));
        let guard = new_guard(index.registration.id, generation, post);
        released.iter().map(OwnTag::removal).chain(set).chain([guard]).collect()
    }

    /// The snapshots of those `tags` that no other planner can be about to release. A guard is never
    /// released: it moves on to a snapshot that has its files, or becomes a new pin.
    fn lasting(&self, tags: &[OwnTag]) -> Vec<i64> {
        let is_young = |name| self.own.get(name).is_some_and(|at| at.elapsed() < self.hold / 2);
        let lasting = tags.iter().filter(|tag| tag.is_guard || is_young(&tag.name));
        lasting.map(|tag| tag.snapshot_id).collect()
    }

    fn has_served(&self, index: &Index, post: i64, pin: &OwnTag, at: Instant) -> bool {
        let (age, (superseded, current)) =
            (self.held.tags.lock().at(at, &pin.name), index.served());
        let mut served = superseded.iter().chain(&current);
        let mut is_needed =
            || served.any(|it| it.may_rest_on(&index.table.metadata, pin.snapshot_id, post));
        let needs_it = |it: &ReadSnapshot| match it.has_pin(&index.table) {
            true => it.pin_name() == pin.name,
            false => it.snapshot.may_rest_on(&index.table.metadata, pin.snapshot_id, post),
        };
        (age >= self.hold * LONGEST_PIN_HOLDS || (age >= self.hold && !is_needed()))
            && !index.state.holds.readings().iter().any(needs_it)
    }
}

/// Our tags but the anchors, which any commit may remove.
fn tags(table: &Table) -> Vec<OwnTag> {
    tags::tags(table).into_iter().filter(|tag| !tag.is_anchor()).collect()
}

/// The retained snapshots that nodes are reading, and that neither their own pin keeps nor a guard
/// on `post`. Another tag may keep such a snapshot's files, but not its versions.
pub(crate) fn unpinned(index: &Index, post: i64) -> impl Iterator<Item = &ReadSnapshot> {
    index.state.holds.readings().iter().filter(move |it| {
        let (table, id) = (&index.table, it.snapshot_id());
        id != post && !it.has_pin(table) && table.metadata.snapshot_by_id(id).is_some()
    })
}

/// The snapshots of the version that is to be served, and of the one that it supersedes.
fn exchanged(index: &Index, next: Option<i64>) -> impl Iterator<Item = i64> {
    next.into_iter().chain(index.state.current.and_then(|entry| entry.snapshot_id))
}

/// Whether expiry would free no file of the snapshot `id` while the `keepers` stay.
fn is_kept<'a>(table: &TableMetadata, id: i64, keepers: impl IntoIterator<Item = &'a i64>) -> bool {
    table.snapshot_by_id(id).is_none()
        || keepers.into_iter().any(|&keeper| !needs_pin(table, id, Some(keeper)))
}
