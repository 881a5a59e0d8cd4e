//! What `keep` and the planners write into the registry, so that every version can be built again as it
//! was. A note comes from any address, and replaces no other. Only whether a name is kept, and which folders are
//! accepted, are [decisions](crate::stored::decision).

mod merging;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::metadata::lag::SeenTable;
use crate::metadata::since::Since;
use crate::stored::accepted::Accepted;
use crate::stored::decision::Decision;
use crate::stored::definition::Definition;
use crate::stored::entry::VersionEntry;
use crate::stored::tag_notes::TagNote;

/// The notes on one index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// By name, the tags that the table has or has had.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tags: BTreeMap<String, Vec<TagNote>>,
    /// For each of those names, its last `keep` or release.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) kept_decisions: BTreeMap<String, Decision>,
    /// When each definition began to serve, the first one included, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub takeovers: Vec<Takeover>,
    /// The next takeover. It counts only once its version is the current one, or the state is lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub announced: Option<Announcement>,
    /// A state with a lower generation may lack the last takeover, so it counts as lost.
    pub(crate) least_generation: u64,
    /// Where the table's files may be read. Until its upgrade it has none, and reads where the table lies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub folders: Option<Accepted>,
    /// The locations that the table has had. A replica, whose files lie elsewhere, has none of them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub homes: BTreeSet<String>,
    /// By bound address, the [database](lakepin_lake::Instance::database) that was last seen there.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) databases: BTreeMap<String, String>,
    /// The addresses at which indexers have planned, in the order in which they began.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub planners: Vec<String>,
    /// For each address that is not bound, the definitions with the columns that were noted there.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, Vec<Arc<Definition>>>,
    /// The names that earlier releases have kept at addresses that are not bound. The upgrade empties it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) kept_elsewhere: Vec<DoneElsewhere>,
    /// Likewise, those that they have released there.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) released_elsewhere: Vec<DoneElsewhere>,
}

/// A `keep` or a release that may have been a clone's. It holds only for the catalogs that have had its commit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DoneElsewhere {
    pub name: String,
    pub snapshot_id: i64,
    /// The table after that commit. The release of a lost name has none.
    pub table: Option<SeenTable>,
    /// The command's address, and those at which that table has been seen.
    pub addresses: BTreeSet<String>,
}

/// The moment from which a definition served, or at which it served an earlier snapshot too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The definition.
    pub definition: ObjectId,
    /// The snapshots from before that moment that it serves: that of its version, and those that `main`
    /// had by then put on top.
    pub snapshot_ids: Vec<i64>,
    /// The table at that moment, or [`Since::NEVER`] if it is only a correction for those snapshots.
    pub(crate) since: Since,
}

/// A takeover whose version a planner is about to publish.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub(crate) takeover: Takeover,
    pub(crate) snapshot_id: Option<i64>,
    /// The least that a state with that version can have.
    pub(crate) generation: u64,
}

impl Announcement {
    /// Whether it comes with the version of this definition and snapshot.
    pub(crate) fn is_of(&self, definition: ObjectId, snapshot_id: Option<i64>) -> bool {
        (self.takeover.definition, self.snapshot_id) == (definition, snapshot_id)
    }
}

impl Takeover {
    /// One that gives just these snapshots the `definition` that they have had.
    fn correction(definition: ObjectId, snapshot_ids: Vec<i64>) -> Self {
        Self { definition, snapshot_ids, since: Since::NEVER }
    }

    /// Whether its definition serves `snapshot` of `table`, unless a later one does.
    pub(crate) fn claims(&self, table: &TableMetadata, snapshot: &Snapshot) -> bool {
        self.snapshot_ids.contains(&snapshot.snapshot_id()) || self.since.followers(table)(snapshot)
    }
}

impl Notes {
    /// Differs wherever the accepted folders do.
    pub fn folders_digest(&self) -> u64 {
        self.folders.as_ref().map_or(0, Accepted::digest)
    }

    /// The notes of the tags that `name` has been on one snapshot.
    pub fn tags_on(&self, name: &str, id: i64) -> impl Iterator<Item = &TagNote> + use<'_> {
        self.tags.get(name).into_iter().flatten().filter(move |note| note.snapshot_id == id)
    }

    /// Adds a tag's note, unless there is one like it. Returns it as it is stored.
    pub fn add_tag(&mut self, name: &str, note: TagNote) -> &mut TagNote {
        let notes = self.tags.entry(name.to_owned()).or_default();
        let alike = notes.iter().positions(|old| old.is_like(&note));
        let at = alike.min_by_key(|&at| notes[at].schema_id != note.schema_id);
        notes.extend(at.is_none().then_some(note));
        let at = at.unwrap_or(notes.len() - 1);
        notes[at].schema_id = notes[at].schema_id.or(note.schema_id);
        &mut notes[at]
    }

    /// Keeps the tags' notes for which `stays` holds, which may also change them.
    pub fn retain_tags(&mut self, mut stays: impl FnMut(&str, &mut TagNote) -> bool) {
        self.tags.retain(|name, notes| {
            notes.retain_mut(|note| stays(name, note));
            !notes.is_empty()
        });
        self.kept_decisions.retain(|name, _| self.tags.contains_key(name));
    }

    /// The note that holds for any tag `name` on a snapshot. Copies of the registry may disagree on it.
    pub fn by_name(&self, name: &str, id: i64) -> Option<TagNote> {
        let mut notes = self.tags_on(name, id).filter(|note| note.holds_by_name);
        notes.next().filter(|first| notes.all(|it| it.definition == first.definition)).copied()
    }

    /// Adds `note` as the one that holds for any tag `name` on its snapshot.
    pub(crate) fn give_name(&mut self, name: &str, note: TagNote) -> &mut TagNote {
        let others = self.tags.get_mut(name).into_iter().flatten();
        others.for_each(|it| it.holds_by_name &= it.snapshot_id != note.snapshot_id);
        let stored = self.add_tag(name, note);
        (stored.holds_by_name, stored.is_void) = (true, false);
        stored
    }

    /// The same, and it becomes the one that the name is kept with.
    pub(crate) fn keep(&mut self, name: &str, note: TagNote) {
        self.tags.get_mut(name).into_iter().flatten().for_each(|it| it.is_kept = false);
        self.give_name(name, note).is_kept = true;
    }

    /// Ends the notes of `name`. They stay for their seals, and so that no older copy brings them back.
    pub(crate) fn release(&mut self, name: &str) {
        for note in self.tags.get_mut(name).into_iter().flatten() {
            (note.holds_by_name, note.is_kept) = (false, false);
        }
    }

    /// Makes what a command has just done to `name` a decision.
    pub(crate) fn decide_on(&mut self, name: &str) {
        self.kept_decisions.entry(name.to_owned()).or_default().renew();
    }

    /// The note that `name` is kept with.
    pub(crate) fn kept_note(&self, name: &str) -> Option<TagNote> {
        self.tags.get(name)?.iter().find(|note| note.is_kept).copied()
    }

    /// The names that `keep` has confirmed and nobody has released, with their snapshots.
    pub(crate) fn kept_names(&self) -> BTreeSet<(&str, i64)> {
        let kept = self.all_tags().filter(|(_, note)| note.is_kept);
        kept.map(|(name, note)| (name, note.snapshot_id)).collect()
    }

    /// Every note of a tag, with its name.
    pub fn all_tags(&self) -> impl Iterator<Item = (&str, &TagNote)> {
        self.tags.iter().flat_map(|(name, notes)| notes.iter().map(move |note| (&**name, note)))
    }

    /// The definition that served `snapshot` while it was the head of `table`, once any has served.
    pub fn definition_at(&self, table: &TableMetadata, snapshot: &Snapshot) -> Option<ObjectId> {
        let (first, later) = self.takeovers.split_first()?;
        Some(later.iter().rfind(|it| it.claims(table, snapshot)).unwrap_or(first).definition)
    }

    /// The last takeover that is no mere correction.
    pub(crate) fn last_takeover(&self) -> Option<&Takeover> {
        self.takeovers.iter().rfind(|it| it.since != Since::NEVER)
    }

    /// Makes [`Self::definition_at`] give these snapshots the definitions that they are `served` with.
    /// Any takeover may claim one that `table` lacks, if that comes back.
    pub(crate) fn correct(
        &mut self,
        table: &TableMetadata,
        served: impl Iterator<Item = (i64, ObjectId)>,
    ) {
        let [first, later @ ..] = &self.takeovers[..] else { return };
        if later.is_empty() {
            return;
        }
        let (mut open, mut wrong) = (served.collect_vec(), Vec::new());
        for Takeover { definition, snapshot_ids, since } in later.iter().rev() {
            let (listed, follows) = (HashSet::<_>::from_iter(snapshot_ids), since.followers(table));
            let may_follow = |id| table.snapshot_by_id(id).map_or(*since != Since::NEVER, &follows);
            let claimed = open.extract_if(.., |(id, _)| listed.contains(id) || may_follow(*id));
            wrong.extend(claimed.filter(|(_, served)| served != definition));
        }
        wrong.extend(open.into_iter().filter(|(_, served)| *served != first.definition));
        let wrong = wrong.into_iter().map(|(id, served)| (served, id)).sorted();
        for (definition, group) in &wrong.chunk_by(|(served, _)| *served) {
            self.takeovers.push(Takeover::correction(definition, group.map(|it| it.1).collect()));
        }
    }

    /// The announced takeover, if it has taken effect in the state with this `current` version and
    /// `generation`, or may have before that was lost.
    pub(crate) fn unconfirmed(
        &self,
        current: Option<VersionEntry>,
        generation: u64,
    ) -> Option<&Takeover> {
        let announced = self.announced.as_ref()?;
        let is_its = |it: VersionEntry| announced.is_of(it.definition, it.snapshot_id);
        current.map_or(generation >= announced.generation, is_its).then_some(&announced.takeover)
    }

    /// Adds that to the takeovers, as of the state with this `generation`. Says whether there was one.
    pub(crate) fn confirm(&mut self, current: Option<VersionEntry>, generation: u64) -> bool {
        let is_due = self.unconfirmed(current, generation).is_some();
        if is_due {
            self.takeovers.extend(self.announced.take().map(|it| it.takeover));
            self.least_generation = generation;
        }
        is_due
    }
}
