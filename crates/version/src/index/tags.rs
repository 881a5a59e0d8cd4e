//! Reads what [the rules](crate::rules::tags) need to tell what a table's tags are searched with.

use std::sync::OnceLock;

use itertools::{Itertools, iproduct};

use crate::error::Result;
use crate::index::Index;
use crate::metadata::lag::SeenTable;
use crate::metadata::mark::Mark;
use crate::metadata::tags::kept;
use crate::metadata::trail::Trail;
use crate::rules::properties;
use crate::rules::tags::{Candidates, Hints, Tag};
use crate::stored::log::versions::Versions;
use crate::stored::notes::definition_by;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// The users' tags in the table of one index.
pub(crate) struct TagReader<'a> {
    index: &'a Index,
    log: &'a Versions,
    is_restored: bool,
    record: OnceLock<Option<Registration>>,
}

impl<'a> TagReader<'a> {
    pub fn new(index: &'a Index, log: &'a Versions) -> Self {
        let is_restored = !index.state.is_continued_by(&index.table);
        Self { index, log, is_restored, record: OnceLock::new() }
    }

    /// All of them, with their names.
    pub async fn all(&self) -> Result<Vec<(String, Tag)>> {
        let mut all = Vec::new();
        for kept in kept(&self.index.table) {
            let tag = self.tag(&kept.name).await?;
            all.push((kept.name, tag));
        }
        Ok(all)
    }

    /// The one with this `name`, which the table must have.
    pub async fn tag(&self, name: &str) -> Result<Tag> {
        let Index { table, registration, trails, .. } = self.index;
        let (id, mark) = (table.refs[name].snapshot_id, Mark::of(&table.refs[name]));
        let mut notes = registration.notes.tags_on(name, id).copied().collect_vec();
        if let Some(mark) = mark.filter(|_| notes.iter().all(|it| it.mark != mark)) {
            notes.extend(self.decipher(name, id, mark));
        }
        let candidates = Candidates { notes, fresh: self.fresh(id) };
        // A backup can bring back an engine's tag that no planner had seen before an alter.
        let may_be_older = self.is_restored && registration.definitions.len() > 1;
        match candidates.at_a_glance(mark, |note| self.is_fresh(note)) {
            Some(tag) if !may_be_older || tag.note().is_some_and(|it| it.seen.is_none()) => Ok(tag),
            _ => {
                let trail = trails.read(table, name, |it| candidates.seen_in(it).is_some()).await?;
                Ok(candidates.trace(&trail, || self.hints(name, id, &trail)))
            }
        }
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

    /// Whether `note` would do for a new tag, also once the announced takeover has taken effect.
    fn is_fresh(&self, note: &TagNote) -> bool {
        let announced = self.index.registration.notes.announced.as_ref();
        let announced = announced.filter(|it| it.snapshot_ids.contains(&note.snapshot_id));
        announced.is_none_or(|it| Some(it.definition) == note.definition)
            && self.fresh(note.snapshot_id).is_some_and(|fresh| {
                fresh.definition == note.definition
                    && note.schema_id.is_none_or(|id| Some(id) == fresh.schema_id)
            })
    }

    /// The note that the registry has lost of a tag with this `mark`.
    fn decipher(&self, name: &str, snapshot_id: i64, mark: Mark) -> Option<TagNote> {
        let Index { table, registration, .. } = self.index;
        let schemas = table.metadata.schemas_iter().map(|it| Some(it.schema_id())).chain([None]);
        let notes = iproduct!(schemas, &registration.definitions)
            .map(|(schema_id, it)| TagNote { schema_id, ..TagNote::new(snapshot_id, it.id) });
        notes.map(|note| note.marked(name)).find(|note| note.mark == Some(mark))
    }

    /// What the tag with this `trail` would have got without the takeovers that came after it. Those of
    /// earlier formats name no file, but a record of their time tells.
    fn of_its_time(&self, name: &str, snapshot_id: i64, trail: &Trail) -> Option<TagNote> {
        let Index { table, state, registration, .. } = self.index;
        let snapshot = table.metadata.snapshot_by_id(snapshot_id)?;
        let note = |takeovers| {
            Some(TagNote::new(snapshot_id, definition_by(takeovers, &table.metadata, snapshot)?))
        };
        let takeovers = &registration.notes.takeovers;
        let first_file = takeovers.iter().find_map(|it| it.files.first().copied());
        let first_file = first_file.or(state.seen.as_ref().map(SeenTable::milestone));
        if let Some(old) = self.record().filter(|_| properties::record(table) == Ok(None))
            && first_file.is_some_and(|file| trail.began_by(file))
        {
            return self.recorded(name, snapshot_id).or(note(&old.notes.takeovers));
        }
        let later =
            takeovers.iter().position(|it| it.files.iter().any(|it| trail.began_by(*it)))?;
        note(&takeovers[..later.max(1)])
    }

    fn hints(&self, name: &str, snapshot_id: i64, trail: &Trail) -> Hints {
        let Registration { notes, binding, .. } = &*self.index.registration;
        let is_ours = |address| self.index.address() == address || binding.has_address(address);
        let absences = notes.absences_on(name, snapshot_id);
        Hints {
            of_its_time: self.of_its_time(name, snapshot_id, trail),
            absences: absences.map(|it| (it.file, is_ours(&it.address))).collect(),
            recorded: self.recorded(name, snapshot_id),
        }
    }

    fn recorded(&self, name: &str, snapshot_id: i64) -> Option<TagNote> {
        self.record()?.notes.tags_on(name, snapshot_id).copied().find(|it| it.mark.is_none())
    }

    fn record(&self) -> Option<&Registration> {
        self.record.get_or_init(|| properties::record_of_any_format(&self.index.table)).as_ref()
    }
}
