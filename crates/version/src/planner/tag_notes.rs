//! What a planner notes of the tags that are served, so that their versions stay and can be built again.

use std::collections::HashMap;

use itertools::Itertools;

use crate::index::Index;
use crate::stored::log::versions::Versions;
use crate::stored::notes::Notes;
use crate::stored::root::Root;
use crate::stored::tag_notes::TagNote;
use crate::times::{LAPSE_MS, wall_clock_ms};

/// A job may keep and release a name with each commit, so only so many released notes outlast their tags.
const MOST_GONE_NOTES: usize = 1000;

/// One look at the tags of a table.
pub(super) struct TagSurvey<'a> {
    index: &'a Index,
    /// Those that are served, by name.
    tags: HashMap<String, TagNote>,
}

impl<'a> TagSurvey<'a> {
    /// A tag's schema is noted once its version has a later one than its snapshot, or is about to be
    /// replaced by a `coming` one with other columns.
    pub fn new(index: &'a Index, log: &'a Versions, coming: Option<&Root>) -> Self {
        let table = &index.table;
        let changing = coming.filter(|it| it.has_other_columns(index.known(it.definition), table));
        let with_schema = |(name, note): (String, TagNote)| {
            let is_changing = changing.is_some_and(|it| it.snapshot_id() == Some(note.snapshot_id));
            let lasting = log.version_for(&note, &table.metadata).and_then(|version| {
                version.later_schema(&table.metadata).or(is_changing.then_some(version.schema_id))
            });
            (name, TagNote { schema_id: note.schema_id.or(lasting), ..note })
        };
        Self { index, tags: index.served_tags(log).into_iter().map(with_schema).collect() }
    }

    /// Notes the tags that have come and gone.
    pub fn note(&self, notes: &mut Notes) {
        for (name, note) in &self.tags {
            notes.add_tag(name, *note).gone_at_ms = None;
        }
        if !self.index.may_lag() && self.index.is_bound() {
            self.age(notes);
        }
    }

    /// Forgets the notes whose tags and snapshots have gone for longer than a backup is likely to be old.
    /// The one that a name is kept with stays until its release.
    fn age(&self, notes: &mut Notes) {
        let now_ms = wall_clock_ms();
        notes.retain_tags(|name, note| {
            let is_gone = self.tags.get(name).is_none_or(|served| !served.is_like(note));
            note.gone_at_ms = is_gone.then(|| note.gone_at_ms.unwrap_or(now_ms));
            note.is_kept
                || note.gone_at_ms.is_none_or(|at_ms| now_ms - at_ms < LAPSE_MS)
                || self.has_snapshot_of(note)
        });
        let gone_at = |note: &TagNote| {
            let decides = note.holds_by_name || note.is_void;
            let is_needed = note.is_kept || (decides && self.has_snapshot_of(note));
            note.gone_at_ms.filter(|_| !is_needed)
        };
        let times = notes.all_tags().filter_map(|(_, note)| gone_at(note));
        if let Some(cut_ms) = times.sorted().rev().nth(MOST_GONE_NOTES) {
            notes.retain_tags(|_, note| gone_at(note).is_none_or(|at_ms| at_ms > cut_ms));
        }
    }

    fn has_snapshot_of(&self, note: &TagNote) -> bool {
        self.index.table.metadata.snapshot_by_id(note.snapshot_id).is_some()
    }
}
