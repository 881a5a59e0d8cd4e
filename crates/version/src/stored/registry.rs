//! The registry: the indexes of all tables with one UUID, and what was decided about each.
//!
//! Only commands [decide](crate::stored::decision), but for the rename that an indexer records and the consent
//! that it suspends.

mod merging;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Instance, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::metadata::locations::is_same_place;
use crate::stored::borrowing::is_borrowing;
use crate::stored::consent::{Consent, Withheld};
use crate::stored::decision::Decision;
use crate::stored::definition::Definition;
use crate::stored::encoding::{STATE_FORMAT, WORK_FORMAT};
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
    /// The entries that name another folder, as in a backup that was put elsewhere. They count for nothing, and
    /// are written back as they are.
    #[serde(skip)]
    strangers: Vec<Arc<Registration>>,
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
    /// Rises with each change of its binding, its definition or its consent. Earlier formats order those by it.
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
    /// Whether it has that format or a later one, and so the tags of today.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_format_7: bool,
    /// None until it is [upgraded](crate::index::upgrading) to format 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decisions: Option<Decisions>,
    /// What `keep` and the planners have written down.
    pub notes: Notes,
}

/// The last decision on each of an index's own subjects. Those on its folders and kept names are in its notes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Decisions {
    /// Its revision when it was created or upgraded.
    first_revision: u64,
    /// On its life and its binding.
    #[serde(skip_serializing_if = "Decision::is_original")]
    pub binding: Decision,
    /// On the definition that is wanted.
    #[serde(skip_serializing_if = "Decision::is_original")]
    pub definition: Decision,
    /// On commits.
    #[serde(skip_serializing_if = "Decision::is_original")]
    pub consent: Decision,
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
    /// Whether the last command has left the index's stamp on the table, or has set out to. A restore can have it
    /// otherwise, so this never allows a commit, and never keeps the index from the table with its name.
    #[serde(rename = "is_stamped")]
    pub expects_a_stamp: bool,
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

    /// Makes it lead to the registry at `location`, which has `index`. Its table `is_stamped`, or goes by its name.
    pub(crate) fn point_to(&mut self, location: &str, index: &Registration, is_stamped: bool) {
        self.earlier.insert(location.to_owned());
        let audience = self.audiences.entry(location.to_owned()).or_default();
        audience.addresses.extend(index.binding.addresses.iter().cloned());
        audience.stamps.insert(index.id);
        audience.is_open |= index.is_live() && !is_stamped;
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
        for at in self.rivals_of(&new).collect::<Vec<_>>() {
            Arc::make_mut(&mut self.indexes[at]).rename(None);
        }
        match self.indexes.iter_mut().find(|index| index.id == new.id) {
            Some(index) => *index = Arc::new(new),
            None => self.indexes.push(Arc::new(new)),
        }
    }

    /// The places of the other indexes that would lose their name to `index`.
    pub(crate) fn rivals_of(&self, index: &Registration) -> impl Iterator<Item = usize> {
        let taken = index.binding.name.as_ref().filter(|_| index.is_live());
        self.indexes.iter().positions(move |other| {
            other.id != index.id
                && other.is_live()
                && taken.is_some_and(|name| other.binding.has_name(name))
                && !other.binding.is_apart_from(&index.binding)
        })
    }

    /// Decides that the index `new` succeeds the `old` one in its table at `address`. An address that is
    /// not bound may be a clone's, so it leaves the old one its name.
    pub fn supersede(&mut self, old: &Registration, new: ObjectId, address: &str) {
        let mut old = self.get(old.id).map_or_else(|| old.clone(), |it| it.with_copy(old));
        match old.binding.has_address(address) {
            true => old.rename(None),
            false => old.decide(|it| &mut it.binding),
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
                true => !theirs.expects_a_stamp || theirs.has_address(address),
                false => ours.addresses.iter().any(|it| theirs.has_address(it)),
            };
            // Neither a rename nor a drop of the other may let such an index take over after all.
            let has_given_way = is_blind
                && meets
                && !theirs.addresses.is_empty()
                && ours.name.iter().any(|it| theirs.has_had(it));
            has_given_way
                || (other.is_live() && theirs.name == ours.name && (meets || !ours.expects_a_stamp))
        };
        if let Some(holder) = self.indexes.iter().find(has_its_place).filter(|_| new.is_live()) {
            new.binding.earlier_names.extend(new.binding.name.take());
            new.binding.successor = new.binding.successor.or(is_blind.then_some(holder.id));
        }
        self.indexes.push(Arc::new(new));
    }

    /// This, with only the indexes that `count`.
    pub(crate) fn with_only(mut self, count: impl Fn(&Registration) -> bool) -> Self {
        self.strangers.extend(self.indexes.extract_if(.., |index| !count(index)));
        self
    }

    /// This, with the others again.
    pub(crate) fn with_strangers(&self) -> Self {
        let strangers = self.strangers.iter().filter(|it| self.get(it.id).is_none());
        let indexes = strangers.chain(&self.indexes).cloned().collect();
        Self { indexes, strangers: Vec::new(), ..self.clone() }
    }

    /// Whether it is as lakepin writes them.
    pub(crate) fn is_sound(&self) -> bool {
        self.indexes.iter().all(|index| index.is_sound())
    }

    /// The earliest format that has room for all its indexes.
    pub(crate) fn format(&self) -> u32 {
        self.indexes.iter().map(|index| index.format()).max().unwrap_or(STATE_FORMAT)
    }
}

impl Registration {
    /// A new index of the table `name` at `address`, which is yet to be stamped.
    pub fn new(definition: Definition, name: TableName, address: &str) -> Self {
        let binding = Binding {
            name: Some(name.clone()),
            addresses: vec![address.to_owned()],
            expects_a_stamp: true,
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
            decisions: Some(Decisions { first_revision: 1, ..Decisions::default() }),
            notes: Notes::default(),
        }
    }

    /// Whether it has not been dropped.
    pub fn is_live(&self) -> bool {
        self.life == Life::Live
    }

    pub(crate) fn is_of_format_8(&self) -> bool {
        self.decisions.is_some()
    }

    /// The format in which it is stored. Earlier releases would drop what later ones have added.
    pub(crate) fn format(&self) -> u32 {
        match (self.is_of_format_8(), self.is_of_format_7) {
            (true, _) => WORK_FORMAT,
            (false, true) => 7,
            (false, false) => STATE_FORMAT,
        }
    }

    /// Gives it today's format, once its notes have that.
    pub(crate) fn raise_format(&mut self) {
        if self.is_of_format_8() {
            return;
        }
        self.is_of_format_7 = true;
        self.decisions = Some(Decisions { first_revision: self.revision, ..Decisions::default() });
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
        self.decide(|it| &mut it.definition);
    }

    /// Decides that its definition stays, also if a running process knows of an alter that a restore has undone.
    pub(crate) fn confirm_definition(&mut self) {
        self.decisions.iter_mut().for_each(|it| it.definition.renew());
    }

    /// Decides on commits, and on whether it `expects_a_stamp`.
    pub(crate) fn choose(&mut self, consent: Consent, expects_a_stamp: bool) {
        (self.binding.commits, self.binding.expects_a_stamp) = (consent, expects_a_stamp);
        self.decide(|it| &mut it.consent);
    }

    fn decide(&mut self, subject: fn(&mut Decisions) -> &mut Decision) {
        self.decisions.iter_mut().map(subject).for_each(Decision::renew);
        self.revision += 1;
    }

    /// Decides on a drop or a purge.
    pub fn end(&mut self, life: Life) {
        self.purged_drop_ms = self.ended_at_ms().filter(|_| life == Life::Purged);
        self.life = life;
        self.decide(|it| &mut it.binding);
    }

    /// Decides on another name.
    pub fn rename(&mut self, name: Option<TableName>) {
        self.binding.successor.take_if(|_| name.is_some());
        if name != self.binding.name {
            self.binding.commits.pass_on();
        }
        let earlier = std::mem::replace(&mut self.binding.name, name);
        self.binding.earlier_names.extend(earlier);
        self.decide(|it| &mut it.binding);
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

    /// Whether their stamps or their addresses tell the two indexes apart, even under one name.
    fn is_apart_from(&self, other: &Self) -> bool {
        self.expects_a_stamp
            && other.expects_a_stamp
            && !self.addresses.iter().any(|it| other.has_address(it))
    }
}
