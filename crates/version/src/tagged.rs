//! The definition that each tag is served with.
//!
//! It is written down once the index has more than one, and never derived again: the log can be
//! lost, and a snapshot's first version may come only after an alter. The table's record holds it
//! too, so it outlasts the state file, and comes back with the tag when the catalog is restored.

use iceberg::spec::Snapshot;
use lakepin_blocks::ObjectId;
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::definition::Retired;
use crate::{Definition, Entry, IndexState, Kept, Root, Versions, kept, properties};

/// What a tag stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tagged {
    pub snapshot_id: i64,
    pub definition: ObjectId,
}

impl IndexState {
    pub(crate) fn has_several_definitions(&self) -> bool {
        !self.retired.is_empty() || self.pending.is_some()
    }

    /// Whether the index and its tags have the same definitions in both.
    pub(crate) fn has_the_definitions_of(&self, other: &Self) -> bool {
        (self.definition.id, self.latest().id, &self.tagged, &self.declared)
            == (other.definition.id, other.latest().id, &other.tagged, &other.declared)
    }

    /// The tags whose definitions are yet to be written down.
    pub(crate) fn unnoted_tags(&self, table: &Table) -> Vec<Kept> {
        if !self.has_several_definitions() {
            return Vec::new();
        }
        kept(table).into_iter().filter(|tag| self.tagged_as(&tag.name, table).is_none()).collect()
    }

    /// Writes down the definition that each new tag has, or that its version will be built with.
    pub(crate) fn note_tags(&mut self, table: &Table, log: &Versions) {
        for Kept { name, snapshot_id, .. } in self.unnoted_tags(table) {
            self.note_tag(name, snapshot_id, table, log);
        }
    }

    /// Likewise for one, which `table` need not have yet.
    pub(crate) fn note_tag(
        &mut self,
        name: String,
        snapshot_id: i64,
        table: &Table,
        log: &Versions,
    ) {
        let Some(snapshot) = table.metadata.snapshot_by_id(snapshot_id) else { return };
        let definition = match self.bound_to(&name, table).or(log.entry(snapshot_id)) {
            Some(version) => version.definition,
            None => self.definition_for(&table.metadata, snapshot, None).id,
        };
        let tagged = Tagged { snapshot_id, definition };
        if properties::are_before_format_4(table) {
            self.inherited.insert(name.clone(), tagged);
        }
        self.tagged.insert(name, tagged);
    }

    /// Takes from the record in `table` the definitions of the tags that have come back.
    ///
    /// A tag that the record names has its definition from there, since a restore need not show. The
    /// others have the one of the record's time if the table is known to have gone back.
    pub(crate) fn recall_tags(&mut self, table: &Table) {
        let forgotten = self.unnoted_tags(table);
        if forgotten.is_empty() {
            return;
        }
        let Ok(Some(record)) = properties::recorded(table) else { return };
        if record.definition.location != self.definition.location {
            return;
        }
        let is_restored = !self.is_continued_by(table) || record.generation < self.seen_record;
        for Kept { name, snapshot_id, .. } in forgotten {
            let noted = record.tagged_as(&name, table).map(|it| it.definition);
            let bound = self.bound_to(&name, table).or(record.bound_to(&name, table));
            let implied = || self.implied_by(&record, &name, table).filter(|_| is_restored);
            let Some(definition) = bound.map(|it| it.definition).or(noted).or_else(implied) else {
                continue;
            };
            if self.known(definition).is_none() {
                let served = Retired::new(record.definition.clone(), table);
                let mut all = record.retired.iter().cloned().chain([served]);
                self.retired.splice(..0, all.find(|old| old.definition.id == definition));
            }
            self.tagged.insert(name, Tagged { snapshot_id, definition });
        }
    }

    /// The definition that the tag `name` had at the time of a `record` that does not name it.
    fn implied_by(&self, record: &Self, name: &str, table: &Table) -> Option<ObjectId> {
        let (id, is_old) =
            (table.refs.get(name)?.snapshot_id, properties::are_before_format_4(table));
        let inherited = self.inherited.get(name).filter(|it| is_old && it.snapshot_id == id);
        // Format 1 kept no retired definitions.
        let is_only = record.retired.is_empty() && (!is_old || record.definition.is_first());
        let of_version = record.recent.get(&id).map(|version| version.definition);
        (is_only.then_some(record.definition.id))
            .or(of_version)
            .or(inherited.map(|it| it.definition))
    }

    /// Forgets the tags that have gone or moved.
    pub(crate) fn forget_tags(&mut self, table: &Table) {
        // A catalog that has gone back may yet show the tags that it lacks.
        let may_return = self.set_aside.is_some() || !self.is_continued_by(table);
        let points_at = |name: &String, snapshot_id| {
            let tag = table.refs.get(name).filter(|found| !found.is_branch());
            tag.map_or(may_return, |tag| Some(tag.snapshot_id) == snapshot_id)
        };
        self.bound.retain(|name, entry| points_at(name, entry.snapshot_id));
        self.tagged.retain(|name, tagged| points_at(name, Some(tagged.snapshot_id)));
        let is_retained = |id| may_return || table.metadata.snapshot_by_id(id).is_some();
        self.inherited.retain(|_, tagged| is_retained(tagged.snapshot_id));
    }

    /// The definition of the tag `name`, if `version` of its snapshot has another.
    pub(crate) fn lacked_by(
        &self,
        version: Entry,
        name: &str,
        table: &Table,
    ) -> Option<&Definition> {
        let tagged =
            self.tagged_as(name, table).filter(|it| it.definition != version.definition)?;
        self.known(tagged.definition)
    }

    /// Whether the tag `name`, to which an `earlier` state gives `version`, may have another definition here.
    pub(crate) fn may_disagree(
        &self,
        earlier: &Self,
        version: Entry,
        name: &str,
        table: &Table,
    ) -> bool {
        let bound = self.bound_to(name, table).map(|it| it.definition);
        match bound.or(self.tagged_as(name, table).map(|it| it.definition)) {
            Some(definition) => definition != version.definition,
            None => self.definition.id != earlier.definition.id || self.is_redefining(&version),
        }
    }

    /// The snapshots that need a further version, with the definition that a tag has.
    pub fn owed_to_tags(&self, table: &Table, log: &Versions) -> Vec<(i64, &Definition)> {
        let unbound = self.tagged.iter().filter(|(name, _)| self.bound_to(name, table).is_none());
        let mut owed = Vec::new();
        for (name, &Tagged { snapshot_id, .. }) in unbound {
            let lacked = log.entry(snapshot_id).and_then(|it| self.lacked_by(it, name, table));
            owed.extend(lacked.map(|it| (snapshot_id, it)).filter(|it| !owed.contains(it)));
        }
        owed
    }

    /// Lets the tags of `entry`'s snapshot keep that version, unless they keep another already or have
    /// another definition.
    pub(crate) fn bind_tags(&mut self, entry: Entry, table: &Table) {
        for Kept { name, snapshot_id, .. } in kept(table) {
            if Some(snapshot_id) == entry.snapshot_id
                && self.bound_to(&name, table).is_none()
                && self.lacked_by(entry, &name, table).is_none()
            {
                self.bound.insert(name, entry);
            }
        }
    }

    /// Lets the tags that wait for `entry` keep it, and says whether there are any.
    pub(crate) fn bind_owed(&mut self, entry: Entry, table: &Table) -> bool {
        let is_owed = |name: &&String| {
            let tagged =
                self.tagged_as(name, table).map(|it| (Some(it.snapshot_id), it.definition));
            tagged == Some((entry.snapshot_id, entry.definition))
                && self.bound_to(name, table).is_none()
        };
        let owed: Vec<_> = self.tagged.keys().filter(is_owed).cloned().collect();
        self.bound.extend(owed.iter().map(|name| (name.clone(), entry)));
        !owed.is_empty()
    }

    /// The definition of a tag that `snapshot`'s own version is to serve.
    pub(crate) fn tagged_definition(&self, snapshot: &Snapshot) -> Option<&Definition> {
        let mut unbound = self.tagged.iter().filter(|(name, _)| !self.bound.contains_key(*name));
        let (_, tagged) = unbound.find(|(_, it)| it.snapshot_id == snapshot.snapshot_id())?;
        self.known(tagged.definition)
    }

    /// The version that the tag `name` keeps, if it is not its snapshot's latest.
    pub(crate) fn bound_to(&self, name: &str, table: &Table) -> Option<Entry> {
        let tag = table.refs.get(name).filter(|found| !found.is_branch())?;
        self.bound.get(name).copied().filter(|entry| entry.snapshot_id == Some(tag.snapshot_id))
    }

    fn tagged_as(&self, name: &str, table: &Table) -> Option<Tagged> {
        let tag = table.refs.get(name).filter(|found| !found.is_branch())?;
        self.tagged.get(name).copied().filter(|tagged| tagged.snapshot_id == tag.snapshot_id)
    }

    /// Takes a definition that format 1 has forgotten from a `root` that rebuilds one of its versions.
    /// Any of those may get a tag later.
    pub(crate) fn remember_definition_of(&mut self, root: &Root, log: &Versions) {
        let (id, latest) = (root.definition, root.snapshot_id().and_then(|id| log.entry(id)));
        let is_in_use = self.bound.values().chain(&latest).any(|entry| entry.definition == id);
        if is_in_use && !self.is_defined(id) && self.known(id).is_none() {
            self.retired.insert(0, Retired::first(self.definition.as_in(root)));
        }
    }

    /// The served or a retired definition. Format 1 kept no retired ones.
    pub fn known(&self, id: ObjectId) -> Option<&Definition> {
        let retired = self.retired.iter().map(|old| &old.definition);
        retired.chain([&self.definition]).find(|definition| definition.id == id)
    }
}
