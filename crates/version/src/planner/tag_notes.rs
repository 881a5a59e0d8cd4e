//! What a planner notes of the users' tags, so that their versions stay and can be built again.

use std::collections::HashMap;

use itertools::Itertools;

use crate::index::Index;
use crate::index::tags::TagReader;
use crate::metadata::tags::tagged_snapshot;
use crate::stored::log::versions::Versions;
use crate::stored::notes::Notes;
use crate::stored::root::Root;
use crate::stored::tag_notes::TagNote;
use crate::times::{LAPSE_MS, wall_clock_ms};

/// An engine may move a tag with each commit, so only so many notes outlast their tags.
const MOST_GONE_NOTES: usize = 1000;

/// One look at the tags of a table.
pub(super) struct TagSurvey<'a> {
    index: &'a Index,
    /// By name. A tag has no note if it is in doubt, or its snapshot gets no version.
    tags: HashMap<String, Option<TagNote>>,
    /// What a restored record says of them, which the next record must not forget.
    restored: Vec<(String, TagNote)>,
}

impl<'a> TagSurvey<'a> {
    /// A tag's schema is noted once its version has a later one than its snapshot, or is about to be
    /// replaced by a `coming` one with other columns.
    pub fn new(index: &'a Index, log: &'a Versions, coming: Option<&Root>) -> Self {
        let (table, reader) = (&index.table, TagReader::new(index, log));
        let changing = coming.filter(|it| it.has_other_columns(index.known(it.definition), table));
        let with_schema = |note: TagNote| {
            let is_changing = changing.is_some_and(|it| it.snapshot_id() == Some(note.snapshot_id));
            let lasting = log.version_for(&note, &table.metadata).and_then(|version| {
                version.later_schema(&table.metadata).or(is_changing.then_some(version.schema_id))
            });
            TagNote { schema_id: note.schema_id.or(lasting), ..note }
        };
        let noted =
            reader.all().into_iter().map(|(name, it)| (name, it.note_to_be().map(with_schema)));
        let tags: HashMap<_, _> = noted.collect();
        let restored =
            tags.keys().filter_map(|name| Some((name.clone(), reader.restored_note(name)?)));
        Self { index, restored: restored.collect(), tags }
    }

    /// Notes the tags that have come and gone.
    pub fn note(&self, notes: &mut Notes) {
        self.restored.iter().for_each(|(name, note)| _ = notes.add_tag(name, *note));
        for (name, note) in &self.tags {
            note.inspect(|note| notes.add_tag(name, *note).gone_at_ms = None);
        }
        // A tag that is in doubt may be any that a restore has brought back.
        notes.retain_tags(|name, note| {
            if self.may_have(name, note) {
                note.gone_at_ms = None;
            }
            true
        });
        if !self.index.may_lag() && self.index.is_bound() {
            self.age(notes);
        }
    }

    /// Whether the table's tag `name` may be the one with this `note`.
    fn may_have(&self, name: &str, note: &TagNote) -> bool {
        tagged_snapshot(&self.index.table, name) == Some(note.snapshot_id)
            && self.tags.get(name).is_some_and(|own| own.is_none_or(|it| it.is_like(note)))
    }

    /// Forgets the notes whose tags and snapshots have gone for longer than a backup is likely to be old.
    fn age(&self, notes: &mut Notes) {
        let now_ms = wall_clock_ms();
        notes.retain_tags(|name, note| {
            let is_gone = !self.may_have(name, note);
            note.gives_way |= is_gone && note.mark.is_none();
            note.gone_at_ms = is_gone.then(|| note.gone_at_ms.unwrap_or(now_ms));
            note.gone_at_ms.is_none_or(|at_ms| now_ms - at_ms < LAPSE_MS)
                || self.index.table.metadata.snapshot_by_id(note.snapshot_id).is_some()
                || self.index.table.refs.get(name).is_some_and(|tag| note.has_moved_to(tag))
        });
        let gone_at = |note: &TagNote| note.gone_at_ms.filter(|_| !note.is_kept);
        let times = notes.all_tags().filter_map(|(_, note)| gone_at(note));
        if let Some(cut_ms) = times.sorted().rev().nth(MOST_GONE_NOTES) {
            notes.retain_tags(|_, note| gone_at(note).is_none_or(|at_ms| at_ms > cut_ms));
        }
    }
}
