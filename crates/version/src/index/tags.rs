//! Reads what [the rules](crate::rules::tags) need to tell what a table's tags are searched with.

use std::borrow::Cow;
use std::sync::OnceLock;

use itertools::{Itertools, iproduct};

use crate::error::Result;
use crate::index::Index;
use crate::metadata::lag::SeenTable;
use crate::metadata::mark::TagMark;
use crate::metadata::tags::kept;
use crate::metadata::trail::Trail;
use crate::rules::properties;
use crate::rules::tags::{Candidates, Hints, Tag};
use crate::stored::log::versions::Versions;
use crate::stored::notes::{Takeover, definition_by};
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// The users' tags in the table of one index.
pub(crate) struct TagReader<'a> {
    index: &'a Index,
    log: &'a Versions,
    is_restored: bool,
    /// All that have taken effect, confirmed or not.
    takeovers: Cow<'a, [Takeover]>,
    record: OnceLock<Option<Registration>>,
}

impl<'a> TagReader<'a> {
    pub fn new(index: &'a Index, log: &'a Versions) -> Self {
        let is_restored = !index.state.is_continued_by(&index.table);
        let (notes, state) = (&index.registration.notes, &index.state);
        let mut takeovers = Cow::from(&notes.takeovers);
        if let Some(last) = notes.unconfirmed(state.current, state.generation) {
            takeovers.to_mut().push(last.clone());
        }
        Self { index, log, is_restored, takeovers, record: OnceLock::new() }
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
        let Index { table, trails, .. } = self.index;
        let (id, mark) = (table.refs[name].snapshot_id, TagMark::of(&table.refs[name]));
        let candidates = Candidates { notes: self.notes(name, id, mark), fresh: self.fresh(id) };
        let glanced = candidates.at_a_glance(mark, |note| self.is_fresh(note));
        // A backup or a clone can show an engine's tag from before an alter that no planner has seen.
        let may_be_older = |tag: &Tag| {
            tag.note().is_none_or(|note| note.seen.is_some()) && is_taken_over(&self.takeovers, id)
        };
        if let Some(tag) = glanced.filter(|tag| !may_be_older(tag)) {
            return Ok(tag);
        }
        let trail = trails.read(table, name, |it| candidates.seen_in(it).is_some()).await?;
        Ok(candidates.trace(&trail, || self.hints(name, id, &trail)))
    }

    /// Those that a tag with this `mark` may have.
    fn notes(&self, name: &str, id: i64, mark: Option<TagMark>) -> Vec<TagNote> {
        let mut notes = self.index.registration.notes.tags_on(name, id).copied().collect_vec();
        if let Some(mark) = mark.filter(|_| notes.iter().all(|it| it.mark != mark)) {
            notes.extend(self.decipher(name, id, mark));
        }
        // Earlier releases gave all tags one mark. Where there were several, it tells nothing.
        if mark == Some(TagMark::PLAIN) {
            let restored = self.is_restored.then(|| self.recorded_earlier(name, id)).flatten();
            let unmarked = notes.iter().copied().filter(|it| it.mark.is_none());
            let others = unmarked.chain(restored).map(|it| it.definition).collect_vec();
            notes
                .retain(|it| it.mark != mark || others.iter().all(|other| *other == it.definition));
        }
        notes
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
        let announced = self.index.registration.notes.announced.as_ref().map(|it| &it.takeover);
        let announced = announced.filter(|it| it.snapshot_ids.contains(&note.snapshot_id));
        announced.is_none_or(|it| Some(it.definition) == note.definition)
            && self.fresh(note.snapshot_id).is_some_and(|fresh| {
                fresh.definition == note.definition
                    && note.schema_id.is_none_or(|id| Some(id) == fresh.schema_id)
            })
    }

    /// The note that the registry has lost of a tag with this `mark`.
    fn decipher(&self, name: &str, snapshot_id: i64, mark: TagMark) -> Option<TagNote> {
        let Index { table, registration, .. } = self.index;
        let schemas = table.metadata.schemas_iter().map(|it| Some(it.schema_id())).chain([None]);
        let notes = iproduct!(schemas, &registration.definitions)
            .map(|(schema_id, it)| TagNote { schema_id, ..TagNote::new(snapshot_id, it.id) });
        notes.map(|note| note.marked(name)).find(|note| note.mark == Some(mark))
    }

    /// The takeovers of earlier formats name no file, but a record of their time tells.
    fn hints(&self, name: &str, id: i64, trail: &Trail) -> Hints {
        let Index { table, state, .. } = self.index;
        let takeovers = &*self.takeovers;
        let left = state.seen.as_ref().filter(|_| self.is_restored).map(SeenTable::milestone);
        let upgraded = takeovers.iter().find_map(|it| it.files.first().copied()).or(left);
        if upgraded.is_some_and(|file| trail.began_by(file))
            && let of_its_time @ Some(_) = self.recorded_earlier(name, id)
        {
            return Hints { of_its_time, is_from_the_first: true, is_dated_earlier: false };
        }
        let later = takeovers.iter().position(|it| it.files.iter().any(|it| trail.began_by(*it)));
        let until_then = later.map(|at| &takeovers[..at.max(1)]);
        let definition = until_then
            .and_then(|it| definition_by(it, &table.metadata, table.metadata.snapshot_by_id(id)?));
        let (earlier, date_ms) = (until_then.unwrap_or(takeovers), trail.oldest().updated_ms());
        Hints {
            of_its_time: definition.map(|it| TagNote::new(id, it)),
            is_from_the_first: !is_taken_over(earlier, id),
            is_dated_earlier: changing(earlier, id).any(|it| Some(date_ms) < it.at_ms),
        }
    }

    /// What the table's record gives the tag, if that is of an earlier format.
    fn recorded_earlier(&self, name: &str, id: i64) -> Option<TagNote> {
        let table = &self.index.table;
        let record = self.record.get_or_init(|| properties::earlier_record(table)).as_ref();
        let record = record.filter(|it| it.id == self.index.registration.id)?;
        let served =
            record.notes.definition_at(&table.metadata, table.metadata.snapshot_by_id(id)?);
        let implied = TagNote::new(id, served.unwrap_or(record.definitions.first()?.id));
        Some(record.notes.tags_on(name, id).next().copied().unwrap_or(implied))
    }
}

/// Whether any of `takeovers` has changed the definition of a snapshot.
fn is_taken_over(takeovers: &[Takeover], snapshot_id: i64) -> bool {
    changing(takeovers, snapshot_id).next().is_some()
}

/// Those that have.
fn changing(takeovers: &[Takeover], snapshot_id: i64) -> impl Iterator<Item = &Takeover> {
    takeovers.iter().skip(1).filter(move |it| it.snapshot_ids.contains(&snapshot_id))
}
