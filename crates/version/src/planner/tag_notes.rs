//! What a planner notes of the users' tags, so that each keeps its definition and can be recognised.

use std::collections::HashMap;

use itertools::Itertools;

use crate::error::Result;
use crate::index::Index;
use crate::index::tags::TagReader;
use crate::metadata::milestone::{Milestone, files_of};
use crate::metadata::tags::tagged_snapshot;
use crate::rules::tags::Tag;
use crate::stored::log::versions::Versions;
use crate::stored::notes::Notes;
use crate::stored::root::Root;
use crate::stored::tag_notes::{Sightings, TagNote};
use crate::times::{LAPSE_MS, wall_clock_ms};

/// An engine may move a tag with each commit, so only so many notes outlast their tags.
const MOST_GONE_NOTES: usize = 1000;
/// A node may have to read all the metadata files since a tag's last sighting.
const LONGEST_TRAIL: usize = 16;

/// One look at the tags of a table.
pub(super) struct TagSurvey<'a> {
    index: &'a Index,
    /// By name. A tag has no note if it is in doubt, or its snapshot gets no version.
    tags: HashMap<String, (Tag, Option<TagNote>)>,
}

impl<'a> TagSurvey<'a> {
    /// A tag's schema is noted once its version has a later one than its snapshot, or is about to be
    /// replaced by a `coming` one with other columns.
    pub async fn new(index: &'a Index, log: &'a Versions, coming: Option<&Root>) -> Result<Self> {
        let (table, reader) = (&index.table, TagReader::new(index, log));
        let changing = coming.filter(|it| it.has_other_columns(index.known(it.definition), table));
        let with_schema = |note: TagNote| {
            let is_changing = changing.is_some_and(|it| it.snapshot_id() == Some(note.snapshot_id));
            let lasting = log.version_for(&note, &table.metadata).and_then(|version| {
                version.later_schema(&table.metadata).or(is_changing.then_some(version.schema_id))
            });
            TagNote { schema_id: note.schema_id.or(lasting), ..note }
        };
        let tags = reader
            .all()
            .await?
            .into_iter()
            .map(|(name, tag)| (name, (tag, tag.note_to_be().map(with_schema))));
        Ok(Self { index, tags: tags.collect() })
    }

    /// Notes the tags that have come and gone.
    pub fn note(&self, notes: &mut Notes) {
        let here = Sightings::at(Milestone::of(&self.index.table));
        for (name, tag, note) in self.noted() {
            let stored = notes.add_tag(name, note);
            stored.gone_at_ms = None;
            // A note that served an earlier tag has yet to recognise this one.
            if matches!(tag, Tag::New(_)) || note.seen != stored.seen {
                stored.seen = Some(Sightings { last: here.last, ..stored.seen.unwrap_or(here) });
            }
        }
        let unmarked = notes.tags.values_mut().flatten().filter(|note| note.mark.is_none());
        unmarked.for_each(|note| _ = note.seen.get_or_insert(here));
        let Index { state, table, .. } = self.index;
        if let Some(left) = state.seen.as_ref().filter(|_| !state.is_continued_by(table)) {
            notes.reach(left.milestone());
            // A writer's clock may be far ahead.
            let left_ms = Some(left.milestone().updated_ms()).filter(|it| *it <= wall_clock_ms());
            notes.left_ms = notes.left_ms.max(left_ms);
        }
        if !self.index.may_lag() && self.index.is_bound() {
            self.age(notes);
        }
    }

    /// Whether a tag's trail has grown long, or would soon reach beyond the metadata log.
    pub fn is_fading(&self) -> bool {
        let table = &self.index.table;
        let length = LONGEST_TRAIL.min(table.metadata.metadata_log().len() / 2 + 1);
        let is_recent = |seen: Sightings| files_of(table).take(length).any(|it| it.1.is(seen.last));
        (self.tags.values())
            .any(|(tag, _)| matches!(tag, Tag::Traced(note) if !note.seen.is_some_and(is_recent)))
    }

    /// Notes that this metadata file has the tags.
    pub fn note_sightings(&self, notes: &mut Notes) {
        let file = Milestone::of(&self.index.table);
        notes.reach(file);
        for (name, _, note) in self.noted() {
            if let Some(seen) = &mut notes.add_tag(name, note).seen {
                seen.last = file;
            }
        }
    }

    fn noted(&self) -> impl Iterator<Item = (&str, Tag, TagNote)> {
        self.tags.iter().filter_map(|(name, &(tag, note))| Some((&**name, tag, note?)))
    }

    /// Whether the table's tag `name` may be the one with this `note`.
    fn may_have(&self, name: &str, note: &TagNote) -> bool {
        tagged_snapshot(&self.index.table, name) == Some(note.snapshot_id)
            && self.tags.get(name).is_some_and(|(_, own)| own.is_none_or(|it| it.is_like(note)))
    }

    /// Forgets the notes whose tags and snapshots have gone for longer than a backup is likely to be old.
    fn age(&self, notes: &mut Notes) {
        let now_ms = wall_clock_ms();
        notes.retain_tags(|name, note| {
            let is_gone = !self.may_have(name, note);
            note.gone_at_ms = is_gone.then(|| note.gone_at_ms.unwrap_or(now_ms));
            note.gone_at_ms.is_none_or(|at_ms| now_ms - at_ms < LAPSE_MS)
                || self.index.table.metadata.snapshot_by_id(note.snapshot_id).is_some()
        });
        let gone_at = |note: &TagNote| note.gone_at_ms.filter(|_| !note.is_kept);
        let times = notes.all_tags().filter_map(|(_, note)| gone_at(note));
        if let Some(cut_ms) = times.sorted().rev().nth(MOST_GONE_NOTES) {
            notes.retain_tags(|_, note| gone_at(note).is_none_or(|at_ms| at_ms > cut_ms));
        }
    }
}
