//! Which version serves a tag, and what has to be noted or built for that to last.

use std::collections::HashSet;
use std::sync::Arc;

use iceberg::spec::Snapshot;
use itertools::Itertools;

use crate::error::Result;
use crate::index::Index;
use crate::index::retagged::Tag;
use crate::metadata::since::Since;
use crate::metadata::snapshots::oldest_first;
use crate::metadata::tags::{KeptTag, kept, tagged_snapshot};
use crate::rules::lineage::Lineage;
use crate::rules::properties;
use crate::stored::definition::Definition;
use crate::stored::entry::VersionEntry;
use crate::stored::log::versions::Versions;
use crate::stored::notes::{Notes, TagNote, Takeover};
use crate::stored::registry::Registration;
use crate::stored::root::Root;
use crate::times::{LAPSE_MS, wall_clock_ms};

/// An engine may move a tag with each commit, so only so many notes outlast their tags.
const MOST_GONE_NOTES: usize = 1000;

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
    /// What a new tag on a snapshot stands for, unless that gets no version.
    pub fn note_for(&self, snapshot_id: i64, log: &Versions) -> Option<TagNote> {
        let metadata = &self.table.metadata;
        let snapshot = metadata.snapshot_by_id(snapshot_id)?;
        let (definition, schema_id) =
            match log.entry(snapshot_id).filter(|it| self.known(it.definition).is_some()) {
                Some(version) => (version.definition, version.later_schema(metadata)),
                None if self.latest().covers(metadata)(snapshot) => {
                    (self.definition_at(snapshot).id, None)
                }
                None => return None,
            };
        let seen_ms = Some(metadata.last_updated_ms());
        Some(TagNote { schema_id, seen_ms, ..TagNote::new(snapshot_id, definition) })
    }

    /// The names that [`keep`] has confirmed and nobody has released, but which the table has lost
    /// together with their snapshots.
    pub fn lost_tags(&self) -> Vec<(&str, i64)> {
        let kept = self.registration.notes.all_tags().filter(|(_, note)| note.is_kept);
        let is_lost = |(name, id): &(&str, i64)| {
            !self.table.refs.contains_key(*name)
                && self.table.metadata.snapshot_by_id(*id).is_none()
        };
        kept.map(|(name, note)| (name, note.snapshot_id)).filter(is_lost).collect()
    }

    /// The definition that served when `snapshot` was the head.
    pub fn definition_at(&self, snapshot: &Snapshot) -> &Definition {
        let id = self.registration.notes.definition_at(&self.table.metadata, snapshot);
        id.and_then(|id| self.known(id)).unwrap_or_else(|| self.definition())
    }

    /// The last takeovers, as far as they are of the pending definition, and so have not taken effect.
    /// A state that stands in for a lost one may only have missed that.
    pub(crate) fn cut_short_takeovers(&self) -> &[Takeover] {
        let takeovers = &self.registration.notes.takeovers;
        let pending = self.pending().filter(|_| self.file.is_whole).map(|it| it.id);
        let last = takeovers.iter().enumerate().rev().filter(|(_, it)| it.since != Since::NEVER);
        let first = last.take_while(|(_, it)| Some(it.definition) == pending).last();
        first.map_or(&[], |(at, _)| &takeovers[at..])
    }

    /// The versions that retained snapshots and their tags lack. A snapshot gets its own first.
    pub fn lacking(&self, log: &Versions) -> Vec<Lacking<'_>> {
        let unserved = |tag: KeptTag| {
            let note = self.note_of(&tag.name, tag.snapshot_id)?;
            let TagNote { snapshot_id, schema_id, .. } = note;
            let lacking =
                Lacking { snapshot_id, definition: self.known(note.definition?)?, schema_id };
            log.version_for(&note, &self.table.metadata).is_none().then_some(lacking)
        };
        let of_tags = kept(&self.table).into_iter().filter_map(unserved).collect_vec();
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

    /// Its registration with all that a planner must note now, if there is any. That includes what would be
    /// lost once the `coming` version is the current one.
    pub(crate) fn with_due_notes(
        &self,
        log: &Versions,
        coming: Option<&Root>,
    ) -> Option<Registration> {
        let (metadata, address) = (&self.table.metadata, self.address().to_owned());
        let mut noted = Registration::clone(&self.registration);
        self.note_tags(&mut noted.notes, log, coming);
        if !noted.notes.planners.contains(&address) {
            noted.notes.planners.push(address.clone());
        }
        if !self.may_lag() {
            noted.notes.homes.insert(metadata.location().to_owned());
            self.note_removals(&mut noted.notes);
            if self.is_bound() {
                self.age_notes(&mut noted.notes);
            }
        }
        if let Some(root) = coming.filter(|_| !self.may_lag()) {
            self.note_takeovers(&mut noted.notes, log, root);
            for definition in [self.definition()].into_iter().chain(self.pending()) {
                let mut followed = definition.clone();
                followed.note_columns(metadata);
                if followed != *definition {
                    noted.note_columns(Arc::new(followed), &address);
                }
            }
        }
        (noted != *self.registration).then_some(noted)
    }

    /// Makes the takeovers give each snapshot the definition with which it is served as the head.
    fn note_takeovers(&self, notes: &mut Notes, log: &Versions, coming: &Root) {
        let (metadata, definition) = (&self.table.metadata, coming.definition);
        // The table may have gone back, and a definition that goes on serving must not reach back with it.
        let note = |notes: &mut Notes, definition, snapshot_ids| {
            let last = notes.last_takeover().filter(|last| last.definition == definition);
            let since = last.map_or_else(|| Since::of(metadata), |last| last.since);
            notes.takeovers.push(Takeover { definition, snapshot_ids, since });
        };
        let lacks = |notes: &Notes, id: i64, definition| {
            let snapshot = metadata.snapshot_by_id(id);
            snapshot.is_some_and(|it| notes.definition_at(metadata, it) != Some(definition))
        };
        // A planner may have noted a takeover, and died before its version was published.
        if let Some(VersionEntry { snapshot_id: Some(id), definition, .. }) = self.state.current
            && Some(id) != coming.snapshot_id()
            && lacks(notes, id, definition)
        {
            note(notes, definition, vec![id]);
        }
        if notes.last_takeover().is_none_or(|last| last.definition != definition)
            || coming.snapshot_id().is_some_and(|id| lacks(notes, id, definition))
        {
            let lineage = Lineage { table: metadata, log };
            let main = lineage.line(metadata.current_snapshot_id());
            let on_top = main.take_while(|&id| Some(id) != coming.snapshot_id());
            let on_top =
                on_top.filter(|&id| log.entry(id).is_none() && lacks(notes, id, definition));
            let snapshot_ids = on_top.chain(coming.snapshot_id()).collect();
            note(notes, definition, snapshot_ids);
        }
        // A takeover in another history, which gave out the same sequence numbers, may claim any snapshot.
        let heads = [coming.snapshot_id(), self.state.current.and_then(|it| it.snapshot_id)];
        let others = metadata.snapshots().filter(|it| !heads.contains(&Some(it.snapshot_id())));
        let served = others.filter_map(|it| {
            Some((&**it, self.known(log.entry(it.snapshot_id())?.definition)?.id))
        });
        notes.correct(metadata, served);
    }

    /// A tag's schema is noted once its version has a later one than its snapshot, or is about to be
    /// replaced by one with other columns.
    fn note_tags(&self, notes: &mut Notes, log: &Versions, coming: Option<&Root>) {
        let (table, metadata) = (&self.table, &self.table.metadata);
        let changing =
            coming.filter(|root| root.has_other_columns(self.known(root.definition), table));
        for KeptTag { name, snapshot_id, .. } in kept(table) {
            let note = match self.tag(&name, snapshot_id) {
                Tag::Noted(note) => Some(note),
                Tag::New => (self.restored_note(&name, snapshot_id))
                    .or_else(|| self.note_for(snapshot_id, log)),
                Tag::InDoubt => None,
            };
            let Some(mut note) = note else { continue };
            note.seen_ms.get_or_insert(metadata.last_updated_ms());
            if let Some(version) = log.version_for(&note, metadata) {
                let is_changing = changing.is_some_and(|it| it.snapshot_id() == Some(snapshot_id));
                let lasting =
                    version.later_schema(metadata).or(is_changing.then_some(version.schema_id));
                note.schema_id = note.schema_id.or(lasting);
            }
            self.put_note(notes, &name, note);
        }
    }

    /// A tag that comes back with a backup, and that no planner had seen, has the definition of that time.
    fn restored_note(&self, name: &str, snapshot_id: i64) -> Option<TagNote> {
        let table = Some(&self.table).filter(|table| !self.state.is_continued_by(table))?;
        let (record, metadata) = (properties::record_of_any_format(table)?, &table.metadata);
        let served = record.notes.definition_at(metadata, metadata.snapshot_by_id(snapshot_id)?)?;
        let is_covered = record.latest().covers(metadata)(metadata.snapshot_by_id(snapshot_id)?);
        record
            .notes
            .tag(name, snapshot_id)
            .or(is_covered.then(|| TagNote::new(snapshot_id, served)))
    }

    /// Forgets the notes whose tags and snapshots have gone for longer than a backup is likely to be old.
    fn age_notes(&self, notes: &mut Notes) {
        let (table, now_ms) = (&self.table, wall_clock_ms());
        notes.retain_tags(|name, note| {
            let is_gone = tagged_snapshot(table, name) != Some(note.snapshot_id);
            note.gone_at_ms = is_gone.then(|| note.gone_at_ms.unwrap_or(now_ms));
            note.gone_at_ms.is_none_or(|at_ms| now_ms - at_ms < LAPSE_MS)
                || table.metadata.snapshot_by_id(note.snapshot_id).is_some()
        });
        let gone_at = |note: &TagNote| note.gone_at_ms.filter(|_| !note.is_kept);
        let times = notes.all_tags().filter_map(|(_, note)| gone_at(note));
        if let Some(cut_ms) = times.sorted().rev().nth(MOST_GONE_NOTES) {
            notes.retain_tags(|_, note| gone_at(note).is_none_or(|at_ms| at_ms > cut_ms));
        }
    }
}
