//! Which definition a snapshot has, and which versions the snapshots and their tags lack.

use std::collections::HashSet;

use iceberg::spec::Snapshot;
use itertools::Itertools;
use lakepin_blocks::ObjectId;

use crate::error::Result;
use crate::index::Index;
use crate::index::tags::{Tag, TagReader};
use crate::metadata::snapshots::oldest_first;
use crate::metadata::tags::{KeptTag, kept};
use crate::stored::definition::Definition;
use crate::stored::log::versions::Versions;
use crate::stored::tag_notes::TagNote;

/// A version that the index should have, but lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lacking<'a> {
    /// Its snapshot.
    pub snapshot_id: i64,
    /// Its definition.
    pub definition: &'a Definition,
    /// The later schema that it is to be read with, beside its snapshot's.
    pub schema_id: Option<i32>,
}

impl Index {
    /// The names that [`keep`](crate::keep) has confirmed and nobody has released, with their snapshots.
    pub(crate) fn owed_tags(&self) -> Vec<(&str, i64)> {
        let notes = &self.registration.notes;
        let noted = notes.all_tags().filter(|(_, note)| note.is_kept);
        let others =
            notes.kept_elsewhere.iter().filter(|it| it.holds_for(&self.table, self.address()));
        let others = others.map(|it| (&*it.name, it.snapshot_id));
        let is_released = |&(name, id): &(&str, i64)| {
            let mut releases = notes.released_elsewhere.iter();
            releases.any(|it| it.is_of(name, id) && it.holds_for(&self.table, self.address()))
        };
        let all = noted.map(|(name, note)| (name, note.snapshot_id)).chain(others);
        all.filter(|it| !is_released(it)).unique().collect()
    }

    /// Those whose tags the table has lost. It may still have their snapshots.
    pub fn lost_tags(&self) -> Vec<(&str, i64)> {
        self.owed_tags()
            .into_iter()
            .filter(|(name, _)| !self.table.refs.contains_key(*name))
            .collect()
    }

    /// The definition that served when `snapshot` was the head.
    pub fn definition_at(&self, snapshot: &Snapshot) -> &Definition {
        let (notes, metadata) = (&self.registration.notes, &self.table.metadata);
        let last = notes.unconfirmed(self.state.current, self.state.generation);
        let last = last.filter(|it| it.claims(metadata, snapshot));
        let id = last.map(|it| it.definition).or_else(|| notes.definition_at(metadata, snapshot));
        id.and_then(|id| self.known(id)).unwrap_or_else(|| self.definition())
    }

    /// All the definitions that have served `snapshot`.
    pub(crate) fn definitions_of(&self, snapshot: &Snapshot) -> Vec<ObjectId> {
        let (notes, metadata) = (&self.registration.notes, &self.table.metadata);
        let mut all = notes.definitions_of(metadata, snapshot);
        let last = notes.unconfirmed(self.state.current, self.state.generation);
        if last.is_some_and(|it| it.since.followers(metadata)(snapshot)) {
            all.clear();
        }
        all.push(self.definition_at(snapshot).id);
        all
    }

    /// The engines' tags on the head, which are refused once `next` has taken over from the definition
    /// that serves.
    pub fn tags_ended_by(&self, next: &Definition) -> Vec<String> {
        let Self { table, .. } = self;
        let is_ended = |tag: &KeptTag| {
            table.metadata.current_snapshot().is_some_and(|head| {
                head.snapshot_id() == tag.snapshot_id
                    && self.mark_of(&tag.name).is_none()
                    && self
                        .registration
                        .notes
                        .tags_on(&tag.name, tag.snapshot_id)
                        .all(|it| it.gives_way || it.mark.is_some())
                    && !self.definition().answers_like(next, &table.metadata, head)
            })
        };
        kept(table).into_iter().filter(is_ended).map(|tag| tag.name).collect()
    }

    /// The tags on the head that are refused since they are older than the index.
    pub fn inherited_tags(&self) -> Vec<String> {
        let is_inherited = |tag: &KeptTag| {
            let notes = self.registration.notes.tags_on(&tag.name, tag.snapshot_id);
            Some(tag.snapshot_id) == self.table.metadata.current_snapshot_id()
                && notes.map(|it| it.definition).all_equal_value() == Ok(None)
        };
        kept(&self.table).into_iter().filter(is_inherited).map(|tag| tag.name).collect()
    }

    /// The versions that retained snapshots and their tags lack. A snapshot gets its own first.
    pub fn lacking(&self, log: &Versions) -> Vec<Lacking<'_>> {
        let tags = TagReader::new(self, log).all();
        let unserved = |(_, tag): (String, Tag)| {
            let note = tag.note()?;
            let TagNote { snapshot_id, schema_id, .. } = note;
            let lacking =
                Lacking { snapshot_id, definition: self.known(note.definition?)?, schema_id };
            log.version_for(&note, &self.table.metadata).is_none().then_some(lacking)
        };
        let of_tags = tags.into_iter().filter_map(unserved).collect_vec();
        let own = |snapshot_id| {
            let definition = self.definition_at(self.table.metadata.snapshot_by_id(snapshot_id)?);
            let is_alike =
                |it: &&Lacking| (it.snapshot_id, it.definition.id) == (snapshot_id, definition.id);
            let schema_id = of_tags.iter().filter(is_alike).find_map(|it| it.schema_id);
            Some(Lacking { snapshot_id, definition, schema_id })
        };
        let missing = log.missing(&self.table, self.latest()).into_iter().filter_map(own);
        missing.chain(of_tags.iter().copied()).unique_by(|it| it.snapshot_id).collect()
    }

    /// Whether it has served before, but now lacks a current version or that of an earlier snapshot's tag.
    pub async fn is_rebuilding(&self) -> Result<bool> {
        let Some(current) = self.current() else {
            return Ok(!self.registration.notes.takeovers.is_empty());
        };
        let log = Versions::load_what_is_left(&mut self.state.clone(), &self.store).await?;
        let snapshots = oldest_first(&self.table).into_iter().rev();
        let due: HashSet<_> = snapshots.skip_while(|&id| Some(id) != current.snapshot_id).collect();
        let lacking: HashSet<_> = self.lacking(&log).iter().map(|it| it.snapshot_id).collect();
        let mut tagged = kept(&self.table).into_iter().map(|tag| tag.snapshot_id);
        Ok(tagged.any(|id| due.contains(&id) && lacking.contains(&id)))
    }
}
