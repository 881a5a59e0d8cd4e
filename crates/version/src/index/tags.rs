//! What the users' tags are searched with.
//!
//! 1. A tag of `keep` has the definition that its [mark](TagMark) names. It is refused if that is none
//!    of this index's. Once an engine has moved it, its mark no longer counts.
//! 2. A tag that an earlier release has noted has the definition of its note.
//! 3. Any other tag is searched like its snapshot. A table does not show when a tag was set, so the tag
//!    is refused if that snapshot has had definitions that give one query different answers.
//!    It is also refused if it is [older than the index](crate::commands::inheriting).

use std::sync::OnceLock;

use iceberg::spec::Snapshot;
use itertools::{Itertools, iproduct};
use lakepin_blocks::ObjectId;

use crate::index::Index;
use crate::metadata::mark::TagMark;
use crate::metadata::tags::kept;
use crate::rules::properties;
use crate::stored::log::versions::Versions;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// What a tag of the table is searched with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tag {
    Noted(TagNote),
    /// It has no note yet, and would get this one, unless its snapshot gets no version.
    New(Option<TagNote>),
    InDoubt,
}

impl Tag {
    pub fn note(self) -> Option<TagNote> {
        if let Self::Noted(note) = self { Some(note) } else { None }
    }

    /// Its note once a planner has looked.
    pub fn note_to_be(self) -> Option<TagNote> {
        if let Self::New(fresh) = self { fresh } else { self.note() }
    }
}

impl Index {
    /// The mark of the tag `name`, unless that was made for another snapshot.
    pub(crate) fn mark_of(&self, name: &str) -> Option<TagMark> {
        let tag = self.table.refs.get(name)?;
        let mut notes = self.registration.notes.tags.get(name).into_iter().flatten();
        TagMark::of(tag).filter(|_| !notes.any(|note| note.has_moved_to(tag)))
    }
}

/// The users' tags in the table of one index.
pub(crate) struct TagReader<'a> {
    index: &'a Index,
    log: &'a Versions,
    restored_record: OnceLock<Option<Registration>>,
}

impl<'a> TagReader<'a> {
    pub fn new(index: &'a Index, log: &'a Versions) -> Self {
        Self { index, log, restored_record: OnceLock::new() }
    }

    /// All of them, with their names.
    pub fn all(&self) -> Vec<(String, Tag)> {
        kept(&self.index.table)
            .into_iter()
            .map(|it| (it.name.clone(), self.tag(&it.name)))
            .collect()
    }

    /// The one with this `name`, which the table must have.
    pub fn tag(&self, name: &str) -> Tag {
        let Index { table, registration, .. } = self.index;
        let id = table.refs[name].snapshot_id;
        let Some(snapshot) = table.metadata.snapshot_by_id(id) else { return Tag::New(None) };
        let mark = self.index.mark_of(name);
        let notes = registration.notes.tags_on(name, id).copied();
        if let Some(mark) = mark.filter(|it| *it != TagMark::PLAIN) {
            let note = notes.into_iter().find(|it| it.mark == Some(mark));
            return note.or_else(|| self.decipher(name, id, mark)).map_or(Tag::InDoubt, Tag::Noted);
        }
        let notes = notes.filter(|it| it.mark.is_none_or(|it| it == TagMark::PLAIN));
        let notes = notes.chain(self.restored_note(name)).collect_vec();
        let is_earlier =
            |it: &TagNote| it.mark.is_none() && !it.gives_way && it.gone_at_ms.is_none();
        if mark.is_some() || notes.iter().any(is_earlier) {
            // Only a restore brings back a tag that a planner has seen go.
            let may_be_back = mark.is_some() || !self.index.state.is_continued_by(table);
            let mut own = notes.iter().filter(|it| may_be_back || it.gone_at_ms.is_none());
            // Those releases gave all kept tags one mark, so it tells nothing where the notes disagree.
            match own.clone().min_by_key(|it| (it.mark != mark, !is_earlier(it))) {
                Some(note) if own.all(|it| it.definition == note.definition) => {
                    return note.definition.map_or(Tag::InDoubt, |_| Tag::Noted(*note));
                }
                None if mark.is_some() && self.may_be_of_another_index(id) => return Tag::InDoubt,
                _ => {}
            }
        }
        self.like_its_snapshot(snapshot, &notes)
    }

    /// For a tag that has had these `notes`.
    fn like_its_snapshot(&self, snapshot: &Snapshot, notes: &[TagNote]) -> Tag {
        let Some(fresh) = self.fresh(snapshot.snapshot_id()) else { return Tag::New(None) };
        let fresh = TagNote { gives_way: true, ..fresh };
        let served = self.index.definitions_of(snapshot).into_iter().map(Some);
        let had = notes.iter().chain([&fresh]).map(|it| it.definition).chain(served);
        if !self.answer_alike(had, snapshot) {
            return Tag::InDoubt;
        }
        let is_its = |it: &&TagNote| it.mark.is_none() && it.definition == fresh.definition;
        notes.iter().rfind(is_its).map_or(Tag::New(Some(fresh)), |note| Tag::Noted(*note))
    }

    /// Whether all these `definitions` are known, and no two give a query on `snapshot` different answers.
    fn answer_alike(
        &self,
        definitions: impl Iterator<Item = Option<ObjectId>>,
        snapshot: &Snapshot,
    ) -> bool {
        let known: Option<Vec<_>> = definitions.unique().map(|id| self.index.known(id?)).collect();
        let metadata = &self.index.table.metadata;
        known.is_some_and(|known| {
            known.iter().tuple_combinations().all(|(a, b)| a.answers_like(b, metadata, snapshot))
        })
    }

    /// Whether a tag on this snapshot can be older than the index. While that has an earlier format, a
    /// node does not read all the versions that give the tags their notes.
    fn may_be_of_another_index(&self, snapshot_id: i64) -> bool {
        self.index.state.earlier_format.is_none()
            && self.index.latest().first_snapshot() == Some(snapshot_id)
    }

    /// What a new tag on a snapshot is searched with, unless that gets no version.
    pub fn fresh(&self, snapshot_id: i64) -> Option<TagNote> {
        let (index, metadata) = (self.index, &self.index.table.metadata);
        let snapshot = metadata.snapshot_by_id(snapshot_id)?;
        match self.log.entry(snapshot_id).filter(|it| index.known(it.definition).is_some()) {
            Some(version) => Some(TagNote {
                schema_id: version.later_schema(metadata),
                ..TagNote::new(snapshot_id, version.definition)
            }),
            None => index.latest().covers(metadata)(snapshot)
                .then(|| TagNote::new(snapshot_id, index.definition_at(snapshot).id)),
        }
    }

    /// The note that the registry has lost of a tag with this `mark`.
    fn decipher(&self, name: &str, snapshot_id: i64, mark: TagMark) -> Option<TagNote> {
        let Index { table, registration, .. } = self.index;
        let schemas = table.metadata.schemas_iter().map(|it| Some(it.schema_id())).chain([None]);
        let notes = iproduct!(schemas, &registration.definitions)
            .map(|(schema_id, it)| TagNote { schema_id, ..TagNote::new(snapshot_id, it.id) });
        notes.map(|note| note.marked(name)).find(|note| note.mark == Some(mark))
    }

    /// What the table's record gives the tag `name`, if a restore has brought back one of an earlier format.
    pub fn restored_note(&self, name: &str) -> Option<TagNote> {
        let Index { table, state, registration, .. } = self.index;
        let record = self.restored_record.get_or_init(|| {
            (!state.is_continued_by(table)).then(|| properties::earlier_record(table))?
        });
        let record = record.as_ref().filter(|it| it.id == registration.id)?;
        let id = table.refs[name].snapshot_id;
        let served =
            record.notes.definition_at(&table.metadata, table.metadata.snapshot_by_id(id)?);
        let implied = TagNote::new(id, served.unwrap_or(record.definitions.first()?.id));
        Some(record.notes.tags_on(name, id).next().copied().unwrap_or(implied))
    }
}
