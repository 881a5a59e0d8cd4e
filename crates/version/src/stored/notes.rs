//! What `keep` and the planners write into the registry, so that every version can be built again as it
//! was. A note is no decision: it comes from any address, and the first one holds while its tag does.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use iceberg::spec::{Snapshot, TableMetadata};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

use crate::metadata::milestone::Milestone;
use crate::metadata::since::Since;
use crate::stored::definition::Definition;

/// The notes on one index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// By name, what a tag stands for on each snapshot that it has pointed at. A restore may bring
    /// any of them back.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tags: BTreeMap<String, Vec<TagNote>>,
    /// By name, where tags have been removed, oldest first.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) removals: BTreeMap<String, Vec<Removal>>,
    /// When each definition began to serve, the first one included, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub takeovers: Vec<Takeover>,
    /// The locations that the table has had. A replica, whose files lie elsewhere, has none of them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub homes: BTreeSet<String>,
    /// The addresses at which indexers have planned, in the order in which they began.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub planners: Vec<String>,
    /// For each address that is not bound, the definitions with the columns that were noted there.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, Vec<Arc<Definition>>>,
}

/// What a tag on one snapshot is searched with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TagNote {
    /// The snapshot.
    pub snapshot_id: i64,
    /// Its definition, unless an earlier format has left no trace of that.
    pub definition: Option<ObjectId>,
    /// The schema of its version, once that must stay. It can be read with this one and its snapshot's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema_id: Option<i32>,
    /// Whether `keep` has asked for the tag, and has not released it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept: bool,
    /// Since when a planner has missed the tag in the table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gone_at_ms: Option<i64>,
    /// The `last-updated-ms` of a table that had the tag, or was just getting it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen_ms: Option<i64>,
}

/// That a noted tag has gone from one line of the table's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removal {
    pub snapshot_id: i64,
    /// The address at which it was seen.
    pub address: String,
    /// A state of the table by which the tag had gone. In later ones, that name here is a new tag.
    pub shown_by: Milestone,
    /// The note of that new tag. At a bound address it takes the first note's place instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<TagNote>,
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

impl TagNote {
    /// The note of a tag that has just been seen.
    pub fn new(snapshot_id: i64, definition: ObjectId) -> Self {
        let definition = Some(definition);
        Self {
            snapshot_id,
            definition,
            schema_id: None,
            is_kept: false,
            gone_at_ms: None,
            seen_ms: None,
        }
    }
}

impl Notes {
    /// The note of the tag `name` on one snapshot.
    pub fn tag(&self, name: &str, snapshot_id: i64) -> Option<TagNote> {
        self.tags.get(name)?.iter().find(|note| note.snapshot_id == snapshot_id).copied()
    }

    /// Adds a tag's note, or replaces that for the same snapshot.
    pub fn set_tag(&mut self, name: &str, note: TagNote) {
        let notes = self.tags.entry(name.to_owned()).or_default();
        match notes.iter_mut().find(|old| old.snapshot_id == note.snapshot_id) {
            Some(old) => *old = note,
            None => notes.push(note),
        }
    }

    /// Adds what is not yet noted of a tag.
    pub fn add_tag(&mut self, name: &str, note: TagNote) {
        let mut first = self.tag(name, note.snapshot_id).unwrap_or(note);
        if first.definition == note.definition {
            first.schema_id = first.schema_id.or(note.schema_id);
        }
        self.set_tag(name, first);
    }

    /// Keeps the tags' notes for which `stays` holds, which may also change them.
    pub fn retain_tags(&mut self, mut stays: impl FnMut(&str, &mut TagNote) -> bool) {
        self.tags.retain(|name, notes| {
            notes.retain_mut(|note| stays(name, note));
            !notes.is_empty()
        });
        self.removals.retain(|name, removals| {
            let notes = self.tags.get(name).into_iter().flatten();
            removals.retain(|it| notes.clone().any(|note| note.snapshot_id == it.snapshot_id));
            !removals.is_empty()
        });
    }

    pub(crate) fn removals_of(
        &self,
        name: &str,
        snapshot_id: i64,
    ) -> impl DoubleEndedIterator<Item = &Removal> + use<'_> {
        self.removals
            .get(name)
            .into_iter()
            .flatten()
            .filter(move |it| it.snapshot_id == snapshot_id)
    }

    /// Adds it as the last of its address. A successor stays until the next, since a restore may bring it back.
    pub(crate) fn put_removal(&mut self, name: &str, new: Removal) {
        self.forget_removals(name, new.snapshot_id, |old| {
            old.address == new.address && (old.successor.is_none() || new.successor.is_some())
        });
        self.removals.entry(name.to_owned()).or_default().push(new);
    }

    pub(crate) fn forget_removals(&mut self, name: &str, id: i64, goes: impl Fn(&Removal) -> bool) {
        let Some(removals) = self.removals.get_mut(name) else { return };
        removals.retain(|it| it.snapshot_id != id || !goes(it));
        if removals.is_empty() {
            self.removals.remove(name);
        }
    }

    /// [`Self::all_tags`], and the successors of removed ones.
    pub(crate) fn all_notes(&self) -> impl Iterator<Item = (&str, &TagNote)> {
        let successors = self.removals.iter().flat_map(|(name, removals)| {
            removals.iter().filter_map(move |it| Some((&**name, it.successor.as_ref()?)))
        });
        self.all_tags().chain(successors)
    }

    /// Every note of a tag, with its name.
    pub fn all_tags(&self) -> impl Iterator<Item = (&str, &TagNote)> {
        self.tags.iter().flat_map(|(name, notes)| notes.iter().map(move |note| (&**name, note)))
    }

    /// The definition that served `snapshot` while it was the head of `table`, once any has served.
    pub fn definition_at(&self, table: &TableMetadata, snapshot: &Snapshot) -> Option<ObjectId> {
        let has_served = |it: &&Takeover| {
            it.snapshot_ids.contains(&snapshot.snapshot_id()) || it.since.followers(table)(snapshot)
        };
        let takeover = self.takeovers.iter().skip(1).rfind(has_served).or(self.takeovers.first());
        takeover.map(|takeover| takeover.definition)
    }

    /// The last takeover that is no mere correction.
    pub(crate) fn last_takeover(&self) -> Option<&Takeover> {
        self.takeovers.iter().rfind(|it| it.since != Since::NEVER)
    }

    /// Makes [`Self::definition_at`] give these snapshots the definitions that they are `served` with.
    pub(crate) fn correct<'a>(
        &mut self,
        table: &TableMetadata,
        served: impl Iterator<Item = (&'a Snapshot, ObjectId)>,
    ) {
        let [first, later @ ..] = &self.takeovers[..] else { return };
        if later.is_empty() {
            return;
        }
        let (mut open, mut wrong) = (served.collect_vec(), Vec::new());
        for Takeover { definition, snapshot_ids, since } in later.iter().rev() {
            let (listed, follows) = (HashSet::<_>::from_iter(snapshot_ids), since.followers(table));
            let claimed =
                open.extract_if(.., |(it, _)| listed.contains(&it.snapshot_id()) || follows(it));
            wrong.extend(claimed.filter(|(_, served)| served != definition));
        }
        wrong.extend(open.into_iter().filter(|(_, served)| *served != first.definition));
        let wrong = wrong.into_iter().map(|(it, served)| (served, it.snapshot_id())).sorted();
        for (definition, group) in &wrong.chunk_by(|(served, _)| *served) {
            let snapshot_ids = group.map(|(_, id)| id).collect();
            self.takeovers.push(Takeover { definition, snapshot_ids, since: Since::NEVER });
        }
    }

    /// If these are still the `last` takeovers, gives all that they claim back to the `serving` definition.
    /// They stay in the list, since a record would bring them back.
    pub(crate) fn withdraw(&mut self, last: &[Takeover], serving: ObjectId) {
        if self.takeovers.ends_with(last) {
            let given_back = |it: &Takeover| match it.since {
                Since::NEVER => it.clone(),
                _ => Takeover { definition: serving, ..it.clone() },
            };
            self.takeovers.extend(last.iter().map(given_back));
        }
    }

    /// These, with those that only `other` has.
    pub(crate) fn with_those_of(&self, other: &Self) -> Self {
        let mut all = self.clone();
        other.all_tags().for_each(|(name, note)| all.add_tag(name, *note));
        let lost = other.removals.iter().filter(|(name, _)| !self.tags.contains_key(*name));
        all.removals.extend(lost.map(|(name, removals)| (name.clone(), removals.clone())));
        if other.takeovers.starts_with(&self.takeovers) {
            all.takeovers.clone_from(&other.takeovers);
        }
        all.homes.extend(other.homes.iter().cloned());
        all.planners
            .extend(other.planners.iter().filter(|it| !self.planners.contains(it)).cloned());
        all
    }
}
