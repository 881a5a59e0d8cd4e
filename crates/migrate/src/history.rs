//! Which definitions an index has had, when each served, and which one each tag keeps.

use std::collections::BTreeMap;

use iceberg::spec::SnapshotRetention;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Snapshot, Table};
use serde::Serialize;

use crate::gather::{Depth, OldIndex};
use crate::old::{Definition, OldState, OldVersion, Since};
use crate::{folder, record};

/// The moment from which a definition served.
#[derive(Serialize)]
pub(crate) struct Takeover {
    definition: ObjectId,
    /// The snapshots from before that moment that it serves.
    snapshot_ids: Vec<i64>,
    since: Since,
}

/// What a tag on one snapshot is searched with.
#[derive(Serialize)]
pub(crate) struct TagNote {
    snapshot_id: i64,
    /// None if nothing tells.
    definition: Option<ObjectId>,
    schema_id: Option<i32>,
    is_kept: bool,
    /// By how much a kept tag's age falls short of the greatest.
    mark: Option<i64>,
}

pub(crate) struct OldHistory<'a> {
    index: &'a OldIndex,
    own: &'a OldState,
    table: &'a Table,
    /// The table's record, which knows the tags that a restore has brought back.
    record: Option<OldState>,
}

impl<'a> OldHistory<'a> {
    pub fn new(index: &'a OldIndex, own: &'a OldState, table: &'a Table) -> Self {
        let record = record::recorded(table).map(|(_, state)| state);
        let record = record.filter(|it| folder::id_of(&it.definition.location) == Some(index.id));
        Self { index, own, table, record }
    }

    /// All that a tag may need. The last is the one that is wanted.
    pub fn definitions(&self) -> Vec<Definition> {
        let newest_first = self.states().flat_map(|state| state.definitions().rev());
        let mut all =
            newest_first.chain(&self.index.forgotten).unique_by(|it| it.id).cloned().collect_vec();
        all.reverse();
        for built in &self.index.as_built {
            if let Some(definition) = all.iter_mut().find(|it| it.id == built.id) {
                definition.add_dropped(built, self.table.metadata.current_schema());
            }
        }
        all
    }

    /// Oldest first. A definition that format 1 forgot served up to the last snapshot that has a version of
    /// it. Release 0.4.0 retired those that it found again as of the index's creation.
    pub fn takeovers(&self) -> Vec<Takeover> {
        let Self { index, own, .. } = self;
        let (found, retired): (Vec<_>, Vec<_>) =
            own.retired.iter().partition(|old| old.until == own.definition.since);
        let last_of = |definition: &Definition| {
            (definition.id, self.snapshots_of(definition.id).max_by_key(|it| order(it)))
        };
        let undated = index.forgotten.iter().chain(found.iter().map(|old| &old.definition));
        let undated = undated.map(last_of).sorted_by_key(|(_, last)| last.map(order));
        let undated = undated.map(|(id, last)| (id, last.map_or(own.definition.since, Since::at)));
        let (retired, ends): (Vec<_>, Vec<_>) =
            undated.chain(retired.iter().map(|old| (old.definition.id, old.until))).unzip();
        let served = retired.into_iter().chain(own.has_versions().then_some(own.definition.id));
        let starts = [own.definition.since].into_iter().chain(ends);
        let takeover = |(definition, since): (ObjectId, Since)| {
            let earlier = self.snapshots_of(definition).filter(|it| !since.precedes(it));
            let snapshot_ids = earlier.map(Snapshot::snapshot_id).sorted().collect();
            Takeover { definition, snapshot_ids, since }
        };
        served.zip(starts).map(takeover).collect()
    }

    /// The notes by name. A tag that gets none has the definition that served its snapshot.
    pub fn tags(&self) -> BTreeMap<&str, Vec<TagNote>> {
        let tags = self.table.refs.iter().filter(|(name, it)| !it.is_branch() && !is_ours(name));
        let implied =
            tags.filter_map(|(name, it)| Some((name, self.implied_note(it.snapshot_id)?)));
        let all = self.states().flat_map(written_notes).chain(implied);
        let (known, mut notes) = (self.definitions(), BTreeMap::<_, Vec<_>>::new());
        for (name, mut note) in all.unique_by(|(name, note)| (*name, note.snapshot_id)) {
            // A node has not looked for the forgotten ones.
            if self.index.depth != Some(Depth::States) {
                note.definition.take_if(|id| known.iter().all(|it| it.id != *id));
            }
            note.schema_id = note.schema_id.or_else(|| self.later_schema(&note));
            note.is_kept = self.table.refs.get(name).is_some_and(|tag| {
                let endless = SnapshotRetention::Tag { max_ref_age_ms: Some(i64::MAX) };
                (tag.snapshot_id, &tag.retention) == (note.snapshot_id, &endless)
            });
            note.mark = note.is_kept.then_some(0);
            notes.entry(name.as_str()).or_default().push(note);
        }
        notes
    }

    /// The note for a tag that no state names.
    fn implied_note(&self, snapshot_id: i64) -> Option<TagNote> {
        let snapshot = self.table.metadata.snapshot_by_id(snapshot_id)?;
        let is_covered = self.own.definition.since.covers(snapshot);
        let of_version = self.index.entry(self.own, snapshot_id).map(|entry| entry.definition);
        let definition =
            self.restored_definition(snapshot_id).filter(|_| is_covered).or(of_version);
        (definition.is_some() || (is_covered && self.may_be_forgotten(snapshot)))
            .then(|| TagNote::new(snapshot_id, definition))
    }

    /// A tag that has come back with a backup of the catalog has the definition of that time.
    fn restored_definition(&self, snapshot_id: i64) -> Option<ObjectId> {
        let has_receded =
            self.table.metadata.last_sequence_number() < self.own.table_sequence_number;
        let record = self
            .record
            .as_ref()
            .filter(|it| has_receded || it.generation < self.own.seen_record)?;
        let of_version = record.recent.get(&snapshot_id).map(|entry| entry.definition);
        record.definition.is_first().then_some(record.definition.id).or(of_version)
    }

    /// Whether `snapshot` may have had a version of a definition that format 1 has forgotten. Only the
    /// whole log can show that it has none now.
    fn may_be_forgotten(&self, snapshot: &Snapshot) -> bool {
        let own = self.own;
        let mut known = self.versions().filter(|(_, entry)| own.knows_definition(entry.definition));
        self.index.depth == Some(Depth::History)
            && own.current.is_some_and(|current| !current.is_trusted)
            && !own.definitions().any(Definition::is_first)
            && !known.any(|(earlier, _)| order(earlier) < order(snapshot))
    }

    /// The schema of the note's version, unless its snapshot was written with that.
    fn later_schema(&self, note: &TagNote) -> Option<i32> {
        let entry = self.index.entry(self.own, note.snapshot_id)?;
        let written_with = self.table.metadata.snapshot_by_id(note.snapshot_id)?.schema_id();
        (Some(entry.definition) == note.definition && Some(entry.schema_id) != written_with)
            .then_some(entry.schema_id)
    }

    /// The table's own first.
    fn states(&self) -> impl Iterator<Item = &OldState> {
        [self.own].into_iter().chain(&self.record).chain(self.index.state.lines())
    }

    fn snapshots_of(&self, definition: ObjectId) -> impl Iterator<Item = &Snapshot> {
        self.versions().filter(move |(_, it)| it.definition == definition).map(|it| it.0)
    }

    fn versions(&self) -> impl Iterator<Item = (&Snapshot, OldVersion)> {
        let snapshots = self.table.metadata.snapshots();
        snapshots.filter_map(|it| Some((it, self.index.entry(self.own, it.snapshot_id())?)))
    }
}

impl TagNote {
    fn new(snapshot_id: i64, definition: Option<ObjectId>) -> Self {
        Self { snapshot_id, definition, schema_id: None, is_kept: false, mark: None }
    }
}

fn written_notes(state: &OldState) -> impl Iterator<Item = (&String, TagNote)> {
    let bound = state.bound.iter().filter_map(|(name, entry)| {
        let note = TagNote::new(entry.snapshot_id?, Some(entry.definition));
        Some((name, TagNote { schema_id: Some(entry.schema_id), ..note }))
    });
    let tagged = state.tagged.iter().chain(&state.inherited);
    bound.chain(tagged.map(|(name, it)| (name, TagNote::new(it.snapshot_id, Some(it.definition)))))
}

/// Whether a tag is a guard or a pin.
fn is_ours(name: &str) -> bool {
    name.starts_with("lakepin-head-") || name.starts_with("lakepin-pin-")
}

/// A table of version 1 has no sequence numbers.
fn order(snapshot: &Snapshot) -> (i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms())
}
