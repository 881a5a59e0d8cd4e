//! The registry: the indexes of all tables with one UUID, and what was decided about each.
//!
//! A *decision* (create, alter, drop, rename, bind or a choice about commits) changes an index's binding or its definition, and
//! raises its revision. Only commands decide, but for the rename that an indexer records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Instance, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::metadata::locations::is_same_place;
use crate::stored::borrowing::is_borrowing;
use crate::stored::consent::{Consent, Withheld};
use crate::stored::definition::Definition;
use crate::stored::notes::Notes;
use crate::times::{GRACE_MS, wall_clock_ms};

/// The indexes of a table and of its copies, oldest first. None is ever removed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    indexes: Vec<Arc<Registration>>,
    /// The registries from before the table got a new location, and those under an `--index-location`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub earlier: BTreeSet<String>,
    /// Whom each of those concerns. One that is not listed concerns everybody.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    audiences: BTreeMap<String, Audience>,
    /// The folders of the indexes that are still [stored in an earlier format](crate::storage::upgrade).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) unmigrated: BTreeSet<String>,
}

/// Who could get an index from another registry. Nobody else depends on its store, which may be a clone's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Audience {
    /// The tables at these addresses could.
    addresses: BTreeSet<String>,
    /// So could those with one of these stamps.
    stamps: BTreeSet<ObjectId>,
    /// Whether all could, since one of its indexes has no stamp.
    is_open: bool,
}

/// All that the registry says of one index. The table's *record* is a copy of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The last part of `location`.
    pub id: ObjectId,
    /// The folder of the index's files.
    pub location: String,
    /// Rises with each decision.
    pub revision: u64,
    /// Whether it was dropped.
    pub life: Life,
    /// The table in which it was created.
    pub created_in: TableName,
    /// The table that it belongs to.
    pub binding: Binding,
    /// Every definition that it has had, and so at least one. The last is the one that is wanted.
    pub definitions: Vec<Arc<Definition>>,
    /// Whether the last alter or drop may have been a clone's, so that it must stay cheap to undo.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unwitnessed: bool,
    /// The catalog in which it was dropped, if its kind shows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_in: Option<Instance>,
    /// When it was dropped, if it has been purged since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purged_drop_ms: Option<i64>,
    /// Whether it was created in that format, or has been [upgraded](crate::index::upgrading) to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_format_7: bool,
    /// What `keep` and the planners have written down.
    pub notes: Notes,
}

/// Whether an index was dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Life {
    /// It was not, or `bind` has undone that.
    Live,
    /// It serves no table, but still has its files.
    Dropped {
        /// When it was dropped.
        at_ms: i64,
    },
    /// Its files are gone or going, so it can never come back.
    Purged,
}

/// The table that an index belongs to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding {
    /// Its name, unless another index has taken that.
    pub name: Option<TableName>,
    /// The names that it had before.
    pub earlier_names: BTreeSet<TableName>,
    /// The [addresses](lakepin_lake::Catalog::fingerprint) of its catalog. The first has the best claim
    /// to the planner's lease.
    pub addresses: Vec<String>,
    /// Whether the table bears the index's stamp. If not, lakepin makes no commits to it.
    pub is_stamped: bool,
    /// Whether a command has decided on that stamp, but nobody has seen it yet. A planner then sets it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_stamp: bool,
    /// Whether lakepin may commit under this name and at these addresses.
    #[serde(default)]
    pub commits: Consent,
    /// What 0.5.0 took for a consent. It counts for nothing, but that release reads no registry without it.
    #[serde(default)]
    pub allows_commits: bool,
    /// The generation of the index's state at the last `bind`. The table need not have what that had seen.
    #[serde(default)]
    pub waived_generation: u64,
    /// The index that a `bind` has put in its place, in a table that bore its stamp.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<ObjectId>,
}

impl Registry {
    /// All indexes, dropped ones included.
    pub fn indexes(&self) -> &[Arc<Registration>] {
        &self.indexes
    }

    /// The index with this `id`.
    pub fn get(&self, id: ObjectId) -> Option<&Arc<Registration>> {
        self.indexes.iter().find(|index| index.id == id)
    }

    /// Makes it lead to the registry at `location`, which has `index`.
    pub(crate) fn point_to(&mut self, location: &str, index: &Registration) {
        self.earlier.insert(location.to_owned());
        let audience = self.audiences.entry(location.to_owned()).or_default();
        audience.addresses.extend(index.binding.addresses.iter().cloned());
        audience.stamps.insert(index.id);
        audience.is_open |= index.is_live() && !index.binding.is_stamped;
    }

    /// Whether the earlier registry at `location` may serve a table with this `stamp` at `address`.
    pub(crate) fn may_serve(&self, location: &str, address: &str, stamp: Option<ObjectId>) -> bool {
        self.audiences.get(location).is_none_or(|it| {
            it.is_open
                || it.addresses.contains(address)
                || stamp.is_some_and(|id| it.stamps.contains(&id))
        })
    }

    /// Adds or replaces an index. In each catalog a name has one live index, so any other that had it
    /// there loses it.
    pub fn put(&mut self, new: Registration) {
        let taken = new.binding.name.as_ref().filter(|_| new.is_live());
        for other in self.indexes.iter_mut().filter(|other| other.id != new.id) {
            let has_name = taken.is_some_and(|name| other.binding.has_name(name));
            if other.is_live() && has_name && !other.binding.is_apart_from(&new.binding) {
                Arc::make_mut(other).rename(None);
            }
        }
        match self.indexes.iter_mut().find(|index| index.id == new.id) {
            Some(index) => *index = Arc::new(new),
            None => self.indexes.push(Arc::new(new)),
        }
    }

    /// Decides that the index `new` succeeds the `old` one in its table at `address`. An address that is
    /// not bound may be a clone's, so it leaves the old one its name.
    pub fn supersede(&mut self, old: &Registration, new: ObjectId, address: &str) {
        let stored = self.get(old.id).filter(|stored| stored.revision >= old.revision);
        let mut old = stored.map_or(old, |stored| stored).clone();
        match old.binding.has_address(address) {
            true => old.rename(None),
            false => old.revision += 1,
        }
        old.binding.successor = Some(new);
        self.put(old);
    }

    /// Adds an index of an earlier format, as seen from `address`. That is no decision, so it takes the name
    /// from no other. One from before there were addresses takes no table by its stamp either, since the
    /// `index create` of those releases cannot see an index that has none.
    pub(crate) fn add_migrated(&mut self, mut new: Registration, address: &str) {
        let is_blind = new.binding.addresses.is_empty();
        let has_its_place = |other: &&Arc<Registration>| {
            let (theirs, ours) = (&other.binding, &new.binding);
            let meets = match is_blind {
                true => !theirs.is_stamped || theirs.has_address(address),
                false => ours.addresses.iter().any(|it| theirs.has_address(it)),
            };
            // Neither a rename nor a drop of the other may let such an index take over after all.
            let has_given_way = is_blind
                && meets
                && !theirs.addresses.is_empty()
                && ours.name.iter().any(|it| theirs.has_had(it));
            has_given_way
                || (other.is_live() && theirs.name == ours.name && (meets || !ours.is_stamped))
        };
        if let Some(holder) = self.indexes.iter().find(has_its_place).filter(|_| new.is_live()) {
            new.binding.earlier_names.extend(new.binding.name.take());
            new.binding.successor = new.binding.successor.or(is_blind.then_some(holder.id));
        }
        self.indexes.push(Arc::new(new));
    }

    /// Whether `record` proves that it has lost a decision.
    pub fn lacks(&self, record: &Registration) -> bool {
        self.get(record.id).is_none_or(|stored| stored.revision < record.revision)
    }

    /// This, with only the indexes that `count`.
    pub(crate) fn with_only(mut self, count: impl Fn(&Registration) -> bool) -> Self {
        self.indexes.retain(|index| count(index));
        self
    }

    /// Whether it is as lakepin writes them.
    pub(crate) fn is_sound(&self) -> bool {
        self.indexes.iter().all(|index| index.is_sound())
    }

    /// This, with whatever `record` proves that it has lost.
    pub fn with_record(&self, record: &Registration) -> Self {
        let mut healed = self.clone();
        let stored = self.get(record.id).map_or(record, |stored| stored);
        let age = |it: &Registration| (it.revision, it.is_of_format_7);
        let mut latest = if age(record) > age(stored) { record } else { stored }.clone();
        latest.notes = match record.is_of_format_7 && !stored.is_of_format_7 {
            true => record.notes.with_those_of(&stored.notes),
            false => stored.notes.with_those_of(&record.notes),
        };
        latest.is_of_format_7 = stored.is_of_format_7 || record.is_of_format_7;
        healed.put(latest);
        healed
    }
}

impl Registration {
    /// A new index of the table `name` at `address`, which is yet to be stamped.
    pub fn new(definition: Definition, name: TableName, address: &str) -> Self {
        let binding = Binding {
            name: Some(name.clone()),
            addresses: vec![address.to_owned()],
            is_stamped: true,
            ..Binding::default()
        };
        Self {
            id: definition.id,
            location: definition.location.clone(),
            revision: 1,
            life: Life::Live,
            created_in: name,
            binding,
            definitions: vec![Arc::new(definition)],
            is_unwitnessed: false,
            dropped_in: None,
            purged_drop_ms: None,
            is_of_format_7: true,
            notes: Notes::default(),
        }
    }

    /// Whether it has not been dropped.
    pub fn is_live(&self) -> bool {
        self.life == Life::Live
    }

    pub(crate) fn is_sound(&self) -> bool {
        !self.definitions.is_empty()
    }

    /// Whether it names no folder but the one that bears its id.
    pub(crate) fn keeps_to_its_folder(&self) -> bool {
        let mut definitions = self.definitions.iter().chain(self.notes.columns.values().flatten());
        self.location.ends_with(&format!("/{}", self.id))
            && definitions.all(|it| is_same_place(&it.location, &self.location))
    }

    /// Why its consent does not let a command stamp `table` at `address`, if it does not. The consent holds
    /// under the bound name, and under its other spellings unless a commit can get a file deleted.
    pub(crate) fn objection_to_a_stamp(&self, table: &Table, address: &str) -> Option<Withheld> {
        let binding = &self.binding;
        let is_spelling = binding.name.as_ref().is_some_and(|it| it.resembles(&table.name));
        let is_named =
            binding.has_name(&table.name) || (is_spelling && !table.deletes_metadata_files());
        let is_bound = is_named && binding.has_address(address);
        // A choice may be waiting for this address to be bound.
        let is_pending = binding.commits == Consent::Unasked && !is_bound;
        (binding.commits.objection(table).filter(|_| !is_pending))
            .or((!is_bound).then_some(Withheld::Unbound))
            .or(table.risk_of_commits.map(Withheld::Risk))
    }

    /// When it was dropped, also after a purge.
    pub(crate) fn ended_at_ms(&self) -> Option<i64> {
        self.life.dropped_at_ms().or(self.purged_drop_ms)
    }

    /// The definition that was asked for last.
    pub fn latest(&self) -> &Definition {
        self.definitions.last().expect("an index is created with a definition")
    }

    /// One of its definitions, with the notes on its columns that hold at `address`.
    pub fn definition(&self, id: ObjectId, address: &str) -> Option<&Definition> {
        let noted = self.notes.columns.get(address).into_iter().flatten();
        noted.chain(&self.definitions).find(|definition| definition.id == id).map(|it| &**it)
    }

    /// The least generation of a state that may stand in for a lost one. That may have served the announced
    /// takeover, unless its alter was called off.
    pub(crate) fn least_after_a_loss(&self) -> u64 {
        let (notes, latest) = (&self.notes, self.latest().id);
        let is_settled = notes.last_takeover().is_some_and(|it| it.definition == latest);
        let announced = notes.announced.as_ref();
        let announced = announced.filter(|it| !is_settled || it.takeover.definition == latest);
        announced.map_or(notes.least_generation, |it| it.generation)
    }

    /// The claim of the indexers at `address` to the lease. The lowest is the best.
    pub fn rank_of(&self, address: &str) -> usize {
        let mut ranked = self.binding.addresses.iter().chain(&self.notes.planners);
        match ranked.position(|known| known == address) {
            _ if is_borrowing(address) => usize::MAX,
            rank => rank.unwrap_or(usize::MAX - 1),
        }
    }

    /// Decides on a definition. One that it has had before calls off the changes since.
    pub fn alter(&mut self, definition: Definition) {
        self.definitions.retain(|earlier| earlier.id != definition.id);
        self.definitions.push(Arc::new(definition));
        self.revision += 1;
    }

    /// Decides on a drop or a purge.
    pub fn end(&mut self, life: Life) {
        self.purged_drop_ms = self.ended_at_ms().filter(|_| life == Life::Purged);
        (self.life, self.revision) = (life, self.revision + 1);
    }

    /// Decides on another name.
    pub fn rename(&mut self, name: Option<TableName>) {
        self.binding.successor.take_if(|_| name.is_some());
        if name != self.binding.name {
            self.binding.commits.pass_on();
        }
        let earlier = std::mem::replace(&mut self.binding.name, name);
        self.binding.earlier_names.extend(earlier);
        self.revision += 1;
    }

    /// Decides that it belongs to the table `name` at `address`, which undoes a drop. The other
    /// addresses stay bound if it `adds`.
    pub fn bind(&mut self, name: TableName, address: &str, adds: bool) {
        self.rename(Some(name));
        if !self.binding.has_address(address) {
            self.binding.commits.pass_on();
        }
        (self.life, self.dropped_in) = (Life::Live, None);
        self.binding.addresses.retain(|other| adds && other != address);
        self.binding.addresses.insert(0, address.to_owned());
        for noted in self.notes.columns.remove(address).unwrap_or_default() {
            self.note_columns(noted, address);
        }
    }

    /// Takes a definition's notes on its columns. Those of an address that is not bound hold only
    /// there, since a clone's schema may take another course.
    pub(crate) fn note_columns(&mut self, noted: Arc<Definition>, address: &str) {
        let definitions = match self.binding.has_address(address) {
            true => &mut self.definitions,
            false => self.notes.columns.entry(address.to_owned()).or_default(),
        };
        match definitions.iter_mut().find(|definition| definition.id == noted.id) {
            Some(definition) => *definition = noted,
            None => definitions.insert(0, noted),
        }
    }
}

impl Life {
    /// When the index was dropped, if it still has its files.
    pub fn dropped_at_ms(self) -> Option<i64> {
        match self {
            Self::Dropped { at_ms } => Some(at_ms),
            Self::Live | Self::Purged => None,
        }
    }

    /// Whether nothing is owed to the index any more, so that its files may go.
    pub(crate) fn is_over(self) -> bool {
        self == Self::Purged
            || self.dropped_at_ms().is_some_and(|at| wall_clock_ms() - at > GRACE_MS)
    }
}

impl Binding {
    /// Whether `name` is the bound one.
    pub fn has_name(&self, name: &TableName) -> bool {
        self.name.as_ref() == Some(name)
    }

    /// Whether the index's stamp counts at `address`. A restore or a late replace can bring back that of
    /// one which has a successor.
    pub fn has_valid_stamp_at(&self, address: &str) -> bool {
        self.successor.is_none() || (self.name.is_some() && self.has_address(address))
    }

    /// Whether `name` is the bound one, or an earlier one.
    pub fn has_had(&self, name: &TableName) -> bool {
        self.has_name(name) || self.earlier_names.contains(name)
    }

    /// Whether `address` is bound.
    pub fn has_address(&self, address: &str) -> bool {
        self.addresses.iter().any(|bound| bound == address)
    }

    /// Whether both `name` and `address` are bound.
    pub fn is_to(&self, name: &TableName, address: &str) -> bool {
        self.has_name(name) && self.has_address(address)
    }

    /// Whether no table could get both indexes by its name. One without a stamp goes by it at any address.
    fn is_apart_from(&self, other: &Self) -> bool {
        self.is_stamped
            && other.is_stamped
            && !self.addresses.iter().any(|it| other.has_address(it))
    }
}
