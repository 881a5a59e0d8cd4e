//! Tells a tag that a restore has brought back from one that was set anew under its name and snapshot.
//!
//! A note outlasts its tag, so that a restore brings both back. Once the tag has gone, a [`Removal`] names
//! a metadata file that lacks it, and in a table that descends from that file the tag is a new one.

use std::cell::LazyCell;

use crate::index::Index;
use crate::metadata::milestone::Milestone;
use crate::metadata::tags::tagged_snapshot;
use crate::rules::properties;
use crate::stored::notes::{Notes, Removal, TagNote};

/// What the notes say of a tag that the table has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tag {
    Noted(TagNote),
    /// It has no note yet, or was set anew.
    New,
    /// Nothing shows whether it was restored or set anew, and the two have different definitions.
    InDoubt,
}

impl Index {
    pub(crate) fn tag(&self, name: &str, snapshot_id: i64) -> Tag {
        self.trace(name, snapshot_id).0
    }

    pub(crate) fn note_of(&self, name: &str, snapshot_id: i64) -> Option<TagNote> {
        match self.tag(name, snapshot_id) {
            Tag::Noted(note) => Some(note),
            Tag::New | Tag::InDoubt => None,
        }
    }

    /// With the removal that decides it, if one does.
    fn trace(&self, name: &str, snapshot_id: i64) -> (Tag, Option<&Removal>) {
        let notes = &self.registration.notes;
        let Some(first) = notes.tag(name, snapshot_id) else { return (Tag::New, None) };
        let mut removals = notes.removals_of(name, snapshot_id).rev();
        let decided = removals.find_map(|it| Some((self.after(it, name, &first)?, Some(it))));
        decided.unwrap_or((Tag::Noted(first), None))
    }

    /// What a tag with this `first` note is after `removal`, unless the table has not gone through that.
    fn after(&self, removal: &Removal, name: &str, first: &TagNote) -> Option<Tag> {
        let (table, Removal { address, shown_by, .. }) = (&self.table, removal);
        let is_logged = shown_by.is_logged_by(table);
        let is_forgotten = !is_logged && shown_by.leads_to(table);
        let is_the_planners = self.state.planner.as_ref() == Some(address);
        if let Some(successor) = removal.successor {
            let is_ours = properties::shows_successor(table, name, first, removal)
                || (is_forgotten && self.is_same_catalog(address));
            let may_be_ours = is_forgotten && is_the_planners && self.is_outdated(first);
            return is_ours
                .then_some(Tag::Noted(successor))
                .or(may_be_ours.then_some(Tag::InDoubt));
        }
        let is_bound = self.registration.binding.has_address(address);
        if is_bound && !self.state.is_continued_by(table) {
            return None;
        } else if is_logged || (is_forgotten && self.is_recorded_without(name, first)) {
            return Some(Tag::New);
        }
        // Only the planner of a bound address takes a removed tag's note out of the record.
        let shows_a_restore = || is_bound && matches!(properties::record(table), Ok(Some(_)));
        let may_be_ours = is_bound || is_the_planners || self.is_same_catalog(address);
        (is_forgotten && may_be_ours && self.is_outdated(first) && !shows_a_restore())
            .then_some(Tag::InDoubt)
    }

    /// Whether a new tag on the snapshot of `note` would get another definition.
    fn is_outdated(&self, note: &TagNote) -> bool {
        let snapshot = self.table.metadata.snapshot_by_id(note.snapshot_id);
        snapshot.is_some_and(|it| Some(self.definition_at(it).id) != note.definition)
    }

    /// Whether the table's record has the alter that outdated `note`, and lacks the note. That rules out
    /// a restore which the metadata log has forgotten.
    fn is_recorded_without(&self, name: &str, note: &TagNote) -> bool {
        let (id, metadata) = (note.snapshot_id, &self.table.metadata);
        let Ok(Some(record)) = properties::record(&self.table) else { return false };
        let served = |notes: &Notes| notes.definition_at(metadata, metadata.snapshot_by_id(id)?);
        let recorded = served(&record.notes);
        record.notes.tag(name, id).is_none()
            && recorded == served(&self.registration.notes)
            && recorded != note.definition
    }

    /// Writes down what the table's tag `name` stands for. An address that is not bound may be a clone's,
    /// so its new tag leaves the first note to the tables that still have the old one.
    pub(crate) fn put_note(&self, notes: &mut Notes, name: &str, note: TagNote) {
        let (id, (_, decisive)) = (note.snapshot_id, self.trace(name, note.snapshot_id));
        match decisive.filter(|_| !self.is_bound()) {
            Some(removal) => {
                notes.put_removal(name, self.removal(id, removal.shown_by, Some(note)))
            }
            None => {
                notes.set_tag(name, note);
                notes.forget_removals(name, id, |it| {
                    Some(it) == decisive || self.is_open_removal(it)
                });
            }
        }
    }

    pub(crate) fn removal(
        &self,
        snapshot_id: i64,
        shown_by: Milestone,
        successor: Option<TagNote>,
    ) -> Removal {
        Removal { snapshot_id, address: self.address().to_owned(), shown_by, successor }
    }

    /// Whether it was seen in this catalog, and no new tag is known to have followed.
    pub(crate) fn is_open_removal(&self, removal: &Removal) -> bool {
        removal.successor.is_none() && self.is_same_catalog(&removal.address)
    }

    /// Notes the tags that the table has lost. Where that matters, the metadata file that shows it is
    /// renewed before the metadata log forgets it.
    pub(super) fn note_removals(&self, notes: &mut Notes) {
        let (table, stored) = (&self.table, &self.registration.notes);
        let recorded = LazyCell::new(|| Some(properties::record(table).ok()??.revision));
        for (name, note) in stored.all_tags() {
            let id = note.snapshot_id;
            if tagged_snapshot(table, name) == Some(id) {
                continue;
            }
            let open = stored.removals_of(name, id).find(|it| self.is_open_removal(it));
            let shown_by = open.map(|it| it.shown_by).filter(|it| it.leads_to(table));
            let is_fading = |it: Milestone| {
                !it.is_lately_logged_by(table)
                    && self.is_outdated(note)
                    && (recorded.is_none() || !self.is_bound())
            };
            let can_be_set = table.metadata.snapshot_by_id(id).is_some();
            if can_be_set && shown_by.is_some_and(|it| !is_fading(it)) {
                continue;
            }
            notes.forget_removals(name, id, |it| self.is_open_removal(it));
            if can_be_set && (shown_by.is_some() || self.is_given_up(note, || *recorded)) {
                notes.put_removal(name, self.removal(id, Milestone::of(table), None));
            }
        }
    }

    /// Whether the table lacks the tag of `note` for good. A wrong backup does not, nor does a clone from
    /// before the tag, since a table that still has the tag descends from either.
    fn is_given_up(&self, note: &TagNote, recorded: impl Fn() -> Option<u64>) -> bool {
        if !self.is_bound() {
            return note.seen_ms.is_some_and(|at_ms| at_ms < self.table.metadata.last_updated_ms());
        }
        let may_return = !self.shows_expiry() || (note.is_kept && self.state.log.has_set_aside());
        let is_altered_away = note.definition != Some(self.latest().id);
        (note.gone_at_ms.is_none() && !may_return)
            || (is_altered_away && recorded() == Some(self.registration.revision))
    }
}
