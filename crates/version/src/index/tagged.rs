//! Which definition a snapshot has, and which versions the snapshots and their tags lack.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_lake::Snapshot;

use crate::error::Result;
use crate::index::Index;
use crate::metadata::snapshots::oldest_first;
use crate::metadata::tags::kept;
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
    /// The names that are [kept](crate::keep), but whose tags the table has lost, with their snapshots.
    /// It may still have those.
    pub fn lost_tags(&self) -> Vec<(&str, i64)> {
        let kept = self.registration.notes.kept_names().into_iter();
        kept.filter(|(name, _)| !self.table.refs.contains_key(*name)).collect()
    }

    /// The definition that served when `snapshot` was the head.
    pub fn definition_at(&self, snapshot: &Snapshot) -> &Definition {
        let (notes, metadata) = (&self.registration.notes, &self.table.metadata);
        let last = notes.unconfirmed(self.state.current, self.state.generation);
        let last = last.filter(|it| it.claims(metadata, snapshot));
        let id = last.map(|it| it.definition).or_else(|| notes.definition_at(metadata, snapshot));
        id.and_then(|id| self.known(id)).unwrap_or_else(|| self.definition())
    }

    /// The versions that retained snapshots and their tags lack. A snapshot gets its own first.
    pub fn lacking(&self, log: &Versions) -> Vec<Lacking<'_>> {
        let tags = self.served_tags(log);
        let unserved = |(_, note): (String, TagNote)| {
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
