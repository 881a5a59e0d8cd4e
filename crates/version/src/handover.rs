//! Keeps a clone of a whole catalog from harming the index of the original.
//!
//! A catalog at a new address may be the same one, a restored one or a clone, and only a process at
//! an earlier address can tell. So the first writer at a new address commits a *mark* to its table,
//! and keeps the state as it found it, with all its objects. For a table without that mark, the kept
//! state goes on being the state.
//!
//! A writer at an earlier address whose table has the mark shows that the catalogs are one, and the
//! kept state goes. If its table lacks the mark, it goes on with the kept state, and *parks* the
//! newcomer's, since its own catalog may be the one that is left behind, or may lag. Any other writer
//! may do likewise while no planner tends the index. So the file holds one state for each line of
//! catalogs, every table finds its own, and a wrong guess only delays the indexing.

use std::cmp::Reverse;
use std::collections::HashSet;

use iceberg::TableUpdate;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Catalog, Error as LakeError, Table, is_same_address, names_only_a_server};
use serde::{Deserialize, Serialize};

use crate::admin::{has_guard, next_guard};
use crate::collect::{read_list, write_list};
use crate::lag::{LAPSE_MS, Seen};
use crate::properties::{self, MARK_PREFIX};
use crate::record::commit_guarded;
use crate::tags::wall_clock_ms;
use crate::{Entry, Error, Index, IndexState, IndexStore, Result};

/// An index's passing to an address that is not known to lead to the same catalog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The [fingerprint](Catalog::fingerprint) of that address.
    to: String,
    /// The table property that was committed there, unless that catalog takes no commits.
    mark: Option<String>,
    /// The table with that mark. Its descendants count too, since an engine may reset their properties.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    marked: Option<Seen>,
    /// The table's `last-updated-ms` there. Without a mark, any later commit serves as one.
    #[serde(default)]
    updated_ms: i64,
    /// Its last sequence number there, which tells such a commit whatever its writer's clock says.
    #[serde(default)]
    sequence_number: Option<i64>,
    at_ms: i64,
    /// The list of the objects that clean-up found when it first ran afterwards, and spares.
    spared: Option<ObjectRef>,
    before: IndexState,
}

/// The states that were last written through other catalogs than that of the present one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parked {
    at_ms: i64,
    /// Like that of a [`Handover`].
    spared: Option<ObjectRef>,
    states: Vec<IndexState>,
}

impl Handover {
    /// Whether the state `after` it is that of `table` at `address`.
    fn is_for(&self, after: &IndexState, address: &str, table: &Table) -> bool {
        let is_there = || after.knows(address) && !self.before.knows(address);
        match &self.mark {
            // An engine has reset the table's properties.
            Some(_) if properties::are_absent(table) => {
                let had_mark = self.marked.as_ref().is_some_and(|it| it.is_logged_by(table));
                had_mark || is_there() || self.is_followed_in(after, table)
            }
            Some(mark) => table.metadata.properties().contains_key(mark),
            None => is_there() || self.before.owner.is_none() || self.is_followed_in(after, table),
        }
    }

    /// The `last-updated-ms` of the latest table that is known from before it.
    fn since_ms(&self) -> i64 {
        self.updated_ms.max(self.before.seen_ms().unwrap_or_default())
    }

    /// Whether `table` has a commit that came after it, and that `state` has seen. The served snapshot
    /// alone would not do, since a rollback can lead to one from before.
    fn is_followed_in(&self, state: &IndexState, table: &Table) -> bool {
        let since_ms = self.since_ms();
        let since = self.sequence_number.unwrap_or(i64::MAX).max(self.before.table_sequence_number);
        let current = state.current.and_then(|entry| entry.snapshot_id);
        let indexed = current.into_iter().chain(state.recent.keys().copied());
        let new = indexed.filter(|id| !self.before.recent.contains_key(id));
        let mut retained = new.filter_map(|id| table.metadata.snapshot_by_id(id));
        retained.any(|it| it.sequence_number() > since || it.timestamp_ms() > since_ms)
            || (state.seen_ms() > Some(since_ms) && state.rests_on_a_commit_of(table))
    }

    /// Whether the `stored` state has gone back to the line from before it, in the catalog of `table`.
    fn is_undone_by(&self, stored: &IndexState, table: &Table) -> bool {
        self.mark.is_none()
            && stored.line() == self.before.line()
            && self.is_followed_in(stored, table)
    }
}

impl IndexState {
    /// Those that are not settled, newest first.
    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        std::iter::successors(self.handover.as_deref(), |it| it.before.handover.as_deref())
    }

    /// Whether writing it for `table` would let the addresses that it has left without a mark follow.
    pub(crate) fn can_show_its_move(&self, table: &Table) -> bool {
        let is_later = |it: &&Handover| table.metadata.last_updated_ms() > it.since_ms();
        let mut unmarked = self.handovers().filter(|it| it.mark.is_none()).filter(is_later);
        unmarked.any(|it| !it.is_followed_in(self, table))
    }

    /// The properties by which a table has this state.
    pub(crate) fn address_marks(&self) -> impl Iterator<Item = (String, String)> {
        self.handovers().filter_map(|it| Some((it.mark.clone()?, it.to.clone())))
    }

    /// Tells its line of catalogs from the others.
    fn line(&self) -> Option<(&Option<String>, &String)> {
        self.handover.as_ref().map(|newest| (&newest.mark, &newest.to))
    }

    /// The latest state of each line of catalogs, this one first.
    fn lines(&self) -> impl Iterator<Item = &Self> {
        let written = || [self].into_iter().chain(self.parked.iter().flat_map(|it| &it.states));
        let kept = written().flat_map(Self::handovers).map(|it| &it.before);
        written().chain(kept).unique_by(|state| state.line())
    }

    /// The addresses from which it has been written. Formats 1 and 2 did not say.
    fn writers(&self) -> impl Iterator<Item = &String> {
        self.owner.iter().map(|owner| &owner.catalog).chain(&self.addresses)
    }

    pub(crate) fn knows(&self, address: &str) -> bool {
        self.writers().any(|known| is_same_address(known, address))
    }

    /// Whether no catalog but the one at `address` is known to have used this index, or can have
    /// versions in it.
    fn is_only_of(&self, address: &str) -> bool {
        let is_harmless = |it: &Self| it.knows(address) || !it.has_versions();
        self.handover.as_ref().is_none_or(|newest| is_same_address(&newest.to, address))
            && self.parked.is_none()
            && self.lines().all(is_harmless)
    }

    /// Likewise, given that the catalog at `address` holds `table`.
    pub(crate) fn is_only_for(&self, address: &str, table: &Table) -> bool {
        let mut settled = self.clone();
        settled.settle(address, table);
        self.kept_for(address, table).is_none() && settled.is_only_of(address)
    }

    /// Whether it was written from just this `address`, and no other catalog is known to use it.
    pub(crate) fn was_left_by(&self, address: &str) -> bool {
        self.writers().any(|known| known == address) && self.is_only_of(address)
    }

    /// Whether `table`, at `address`, has no share in it.
    pub(crate) fn disowns(&self, address: &str, table: &Table) -> bool {
        let is_its = |mark| mark == address || table.metadata.properties().contains_key(mark);
        !self.knows(address) && self.disowned.iter().any(is_its)
    }

    /// The state for the other catalogs, once the one at `address` has dropped the index.
    pub(crate) fn without(&self, address: &str) -> Self {
        let mut theirs = self.lines().find(|it| !it.knows(address)).unwrap_or(self).clone();
        (theirs.replaced, theirs.generation) = (self.generation, self.generation + 1);
        theirs.condemned = self.condemned;
        theirs.disowned.insert(address.to_owned());
        theirs
    }

    /// The state that was kept for `table` at `address`, if the index has passed to another catalog.
    pub(crate) fn kept_for(&self, address: &str, table: &Table) -> Option<Self> {
        let is_its = |state: &&Self| {
            let holds =
                |it: &Handover| it.is_for(state, address, table) && !it.is_undone_by(self, table);
            state.handovers().all(holds)
        };
        let own = self.lines().filter(is_its).min_by_key(|it| Reverse(it.handovers().count()))?;
        let Self { generation, replaced, condemned, .. } = *self;
        let kept = || Self { generation, replaced, condemned, parked: None, ..own.clone() };
        (own.line() != self.line()).then(kept)
    }

    /// The objects that the other lines may need. The first call lists them, for the caller to write.
    pub(crate) async fn spare(&mut self, store: &IndexStore) -> Result<HashSet<ObjectId>> {
        let has_versions = self.handovers().any(|it| it.before.has_versions());
        let of_kept = self.handover.as_mut().filter(|_| has_versions).map(|it| &mut it.spared);
        let mut spared = HashSet::new();
        for list in of_kept.into_iter().chain(self.parked.as_mut().map(|it| &mut it.spared)) {
            let mut objects = read_list(store, *list).await?;
            if objects.is_empty() {
                objects = store.list().await?.into_iter().map(|(object, _)| object).collect();
                *list = Some(store.keep(write_list(&objects)).await?);
            }
            spared.extend(objects.into_iter().chain(list.map(|list| list.id)));
        }
        Ok(spared)
    }

    /// Forgets the kept states that a writer at `address`, whose `table` has all the marks, shows to be
    /// of no other catalog, and those for which no one has come in time.
    pub(crate) fn settle(&mut self, address: &str, table: &Table) {
        // A parked state still needs the marks that lead to it.
        let parked = || self.parked.iter().flat_map(|it| &it.states).flat_map(Self::handovers);
        let is_needed =
            |it: &Handover| parked().any(|other| (&other.mark, &other.to) == (&it.mark, &it.to));
        if let Some(oldest) = self
            .handovers()
            .take_while(|it| !is_needed(it))
            .filter(|it| it.before.knows(address))
            .last()
        {
            self.handover = oldest.before.handover.clone();
        }
        if let Some(lapsed) = self.handover.take_if(|it| wall_clock_ms() - it.at_ms > LAPSE_MS) {
            self.addresses.retain(|earlier| !lapsed.before.knows(earlier));
        }
        let mut parked = self.parked.take().filter(|it| wall_clock_ms() - it.at_ms <= LAPSE_MS);
        parked.iter_mut().for_each(|it| it.states.retain(|state| state.line() != self.line()));
        self.parked = parked.filter(|it| !it.states.is_empty());
        if self.knows(address) {
            self.disowned.retain(|mark| !table.metadata.properties().contains_key(mark));
        }
    }

    /// Parks the other lines of the `stored` state, which this one is to replace.
    fn park(&mut self, stored: &Self) {
        let others = stored.lines().filter(|other| other.line() != self.line());
        let states = others.map(|other| Self { parked: None, ..other.clone() }).collect();
        let at_ms = wall_clock_ms();
        self.parked = Some(Parked { at_ms, spared: None, states });
        if let Some(newest) = &mut self.handover {
            (newest.at_ms, newest.spared) = (at_ms, None);
        }
    }
}

impl Index {
    /// Whether another line of catalogs has the index, with as good a claim as ours.
    pub(crate) fn has_rival(&self) -> bool {
        self.of_another_catalog().is_some_and(|stored| {
            let was_ours_first = self.state.knows(&self.address)
                && stored.handovers().any(|it| it.before.line() == self.state.line());
            !was_ours_first && stored.owner.as_ref().is_none_or(|it| *it.catalog != *self.address)
        })
    }

    /// Fails if a planner tends the index.
    pub(crate) async fn require_vacancy(&self) -> Result<()> {
        if self.store.is_tended().await? {
            return Err(Error::InUse(self.table.name.clone()));
        }
        Ok(())
    }

    /// Fails if a write through `catalog` would take the index from a planner that tends it.
    pub(crate) async fn require_free_hand(&self, catalog: &Catalog) -> Result<()> {
        // An earlier release could not read what we write. Only an indexer of its own catalog may stop it.
        let may_upgrade = self.state.knows(catalog.fingerprint()) && !catalog.is_command();
        if self.has_rival() {
            self.require_vacancy().await?;
        } else if self.state.seen.is_none() && !may_upgrade && self.store.has_old_planner().await? {
            return Err(Error::InUse(self.table.name.clone()));
        }
        Ok(())
    }

    /// The states to which the index has passed from ours without a mark, each with that passing. If one
    /// is of our own catalog, the next commit takes our state out of use.
    fn successors(&self) -> impl Iterator<Item = (&IndexState, &Handover)> {
        let from_ours = |it: &&Handover| it.mark.is_none() && it.before.line() == self.state.line();
        let lines = self.of_another_catalog().into_iter().flat_map(IndexState::lines);
        lines.filter_map(move |state| Some((state, state.handovers().find(from_ours)?)))
    }

    fn may_be_left_behind(&self) -> bool {
        self.successors().next().is_some()
    }

    /// Whether the tag `name` may have been set after our state was left behind, and have another
    /// definition than `version` in the state that will take over.
    pub(crate) fn may_redefine(&self, name: &str, version: Entry) -> bool {
        let updated_ms = self.table.metadata.last_updated_ms();
        self.successors().any(|(state, handover)| {
            updated_ms != handover.since_ms()
                && state.may_disagree(&self.state, version, name, &self.table)
        })
    }

    /// Adds to `next` what it takes to write it through `catalog`. Only an indexer may pass the index
    /// to an address that takes no mark, or back from one, since a command's change could be undone
    /// unnoticed.
    pub(crate) async fn hand_over(
        &self,
        catalog: &Catalog,
        next: &mut IndexState,
        is_indexer: bool,
    ) -> Result<()> {
        let address = catalog.fingerprint();
        let is_unmarked = || {
            Error::Invalid(format!(
                "the index of {} was last changed through another catalog address, and no commit \
                 tells whether that is of a clone: use the address of its indexers",
                self.table.name
            ))
        };
        self.require_free_hand(catalog).await?;
        if !is_indexer && self.may_be_left_behind() {
            return Err(is_unmarked());
        }
        next.addresses.extend(self.state.owner.iter().map(|owner| owner.catalog.clone()));
        next.addresses.retain(|earlier| !names_only_a_server(earlier));
        if !self.state.knows(address) {
            let (mark, marked) = self.mark(catalog).await?.unzip();
            let has_versions = self.state.has_versions();
            if mark.is_none() && has_versions {
                if !is_indexer {
                    return Err(is_unmarked());
                }
                self.require_vacancy().await?;
            }
            if mark.is_some() || has_versions {
                let (to, updated_ms) = (address.to_owned(), self.table.metadata.last_updated_ms());
                let (at_ms, before) =
                    (wall_clock_ms(), IndexState { parked: None, ..self.state.clone() });
                let sequence_number = Some(self.table.metadata.last_sequence_number());
                let new = Handover {
                    to,
                    mark,
                    marked,
                    updated_ms,
                    sequence_number,
                    at_ms,
                    spared: None,
                    before,
                };
                next.handover = Some(Box::new(new));
            }
        }
        if let Some(stored) = self.of_another_catalog() {
            next.park(stored);
        }
        next.settle(address, &self.table);
        Ok(())
    }

    /// Marks the table, unless that was done at this address before. None if it takes no commits.
    ///
    /// The same commit records a state of format 1 or 2 in today's format. That stops the indexers of
    /// those releases, of which the first never reads the state file.
    async fn mark(&self, catalog: &Catalog) -> Result<Option<(String, Seen)>> {
        let (address, table) = (catalog.fingerprint(), &self.table);
        let mut properties = table.metadata.properties().iter();
        let found = properties.find(|&(key, at)| key.starts_with(MARK_PREFIX) && at == address);
        if found.is_some() || !self.is_recorded() {
            return Ok(found.map(|(mark, _)| (mark.clone(), Seen::of(table))));
        }
        let mark = format!("{MARK_PREFIX}{}", ObjectId::random());
        let mut updates =
            vec![TableUpdate::SetProperties { updates: [(mark.clone(), address.into())].into() }];
        let marked = if self.state.owner.is_some() {
            catalog.commit(table, Vec::new(), updates).await
        } else {
            updates.extend(properties::recording(table, &self.state, has_guard(table)));
            updates.extend(
                next_guard(table, Some(self.store.location())).filter(|_| has_guard(table)),
            );
            commit_guarded(catalog, table, updates).await
        };
        match marked {
            Err(LakeError::Denied(_)) => Ok(None),
            marked => Ok(marked.map(|table| Some((mark, Seen::of(&table))))?),
        }
    }
}
