//! Keeps a clone of a whole catalog from harming the index of the original.
//!
//! A catalog at a new address may be the same one, a restored one or a clone, and only a process at
//! an earlier address can tell. So the first writer at a new address commits a *mark* to its table,
//! and keeps the state as it found it, with all its objects. For a table without that mark, the kept
//! state goes on being the state.
//!
//! A writer at an earlier address then settles it. If its table has the mark, the catalogs are one,
//! and the kept state goes. If not, it puts that state back, and tables with the mark are copies.
//!
//! Between two newcomers nothing decides. One may take the index while no planner tends it, and then
//! keeps the other's state too.

use std::collections::HashSet;

use iceberg::TableUpdate;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter};
use lakepin_lake::{Catalog, Error as LakeError, Table, is_same_address};
use serde::{Deserialize, Serialize};

use crate::admin::{has_guard, next_guard};
use crate::collect::read_list;
use crate::lag::LAPSE_MS;
use crate::properties::{self, MARK_PREFIX};
use crate::record::commit_guarded;
use crate::tags::wall_clock_ms;
use crate::{Error, Index, IndexState, IndexStore, Result};

/// An index's passing to an address that is not known to lead to the same catalog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The [fingerprint](Catalog::fingerprint) of that address.
    to: String,
    /// The table property that was committed there, unless that catalog takes no commits.
    mark: Option<String>,
    /// The table's `last-updated-ms` there. Without a mark, any later snapshot serves as one.
    #[serde(default)]
    updated_ms: i64,
    at_ms: i64,
    /// The list of the objects that clean-up found when it first ran afterwards, and spares.
    spared: Option<ObjectRef>,
    before: IndexState,
    /// The states of other newcomers.
    #[serde(default)]
    displaced: Vec<IndexState>,
}

impl Handover {
    /// Whether the state `after` it is that of `table` at `address`.
    fn is_for(&self, after: &IndexState, address: &str, table: &Table) -> bool {
        let Some(mark) = &self.mark else {
            let served = after.current.and_then(|entry| entry.snapshot_id);
            let served = served.and_then(|id| table.metadata.snapshot_by_id(id));
            return !self.before.knows(address)
                || served.is_some_and(|snapshot| snapshot.timestamp_ms() > self.updated_ms);
        };
        table.metadata.properties().contains_key(mark)
    }
}

impl IndexState {
    /// Those that are not settled, newest first.
    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        std::iter::successors(self.handover.as_deref(), |it| it.before.handover.as_deref())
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
        let is_harmless = |it: &Handover| {
            it.displaced.is_empty() && (it.before.knows(address) || it.before.current.is_none())
        };
        self.handover.as_ref().is_none_or(|newest| is_same_address(&newest.to, address))
            && (self.knows(address) || self.current.is_none())
            && self.handovers().all(is_harmless)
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

    /// Whether `table`, at `address`, is in a catalog that was found to be a clone, or has left.
    pub(crate) fn disowns(&self, address: &str, table: &Table) -> bool {
        let is_its = |mark| mark == address || table.metadata.properties().contains_key(mark);
        !self.knows(address) && self.disowned.iter().any(is_its)
    }

    /// The state for the other catalogs, once the one at `address` has dropped the index.
    pub(crate) fn without(&self, address: &str) -> Self {
        let earlier = self.handovers().map(|it| &it.before);
        let theirs = std::iter::once(self).chain(earlier).find(|it| !it.knows(address));
        let mut theirs = theirs.unwrap_or(self).clone();
        (theirs.replaced, theirs.generation) = (self.generation, self.generation + 1);
        theirs.condemned = self.condemned;
        theirs.disowned.insert(address.to_owned());
        theirs
    }

    /// The state that was kept for `table` at `address`, if the index has passed to another catalog.
    pub(crate) fn kept_for(&self, address: &str, table: &Table) -> Option<Self> {
        let foreign = self.handovers().filter(|it| !it.is_for(self, address, table)).last()?;
        let mut displaced = self.handovers().flat_map(|it| &it.displaced);
        let own = displaced.find(|it| it.kept_for(address, table).is_none());
        let Self { generation, replaced, condemned, .. } = *self;
        Some(Self { generation, replaced, condemned, ..own.unwrap_or(&foreign.before).clone() })
    }

    /// The objects that the kept states may need. The first call lists them, for the caller to write.
    pub(crate) async fn spare(&mut self, store: &IndexStore) -> Result<HashSet<ObjectId>> {
        let has_versions =
            self.handovers().any(|it| it.before.current.is_some() || !it.displaced.is_empty());
        let Some(newest) = self.handover.as_mut().filter(|_| has_versions) else {
            return Ok(HashSet::new());
        };
        let mut objects = read_list(store, newest.spared).await?;
        if objects.is_empty() {
            objects = store.list().await?.into_iter().map(|(object, _)| object).collect();
            newest.spared = Some(store.keep(ObjectWriter::default().finish(&objects)).await?);
        }
        Ok(objects.into_iter().chain(newest.spared.map(|list| list.id)).collect())
    }

    /// Forgets the kept states that a writer at `address`, whose `table` has all the marks, shows to be
    /// of no other catalog, and those for which no one has come in time.
    pub(crate) fn settle(&mut self, address: &str, table: &Table) {
        let is_over = |it: &&Handover| it.before.knows(address);
        if let Some(oldest) = self.handovers().filter(is_over).last() {
            self.handover = oldest.before.handover.clone();
        }
        if let Some(lapsed) = self.handover.take_if(|it| wall_clock_ms() - it.at_ms > LAPSE_MS) {
            self.addresses.retain(|earlier| !lapsed.before.knows(earlier));
        }
        if self.knows(address) {
            // A replica of the catalog may have shown the mark late.
            self.disowned.retain(|mark| !table.metadata.properties().contains_key(mark));
        }
    }

    /// This state and those that it has displaced, each without the others.
    fn with_displaced(mut self) -> Vec<Self> {
        let (mut states, mut handover) = (Vec::new(), self.handover.as_deref_mut());
        while let Some(it) = handover {
            states.append(&mut it.displaced);
            handover = it.before.handover.as_deref_mut();
        }
        states.push(self);
        states
    }
}

impl Index {
    /// Whether the index has passed from our catalog's `address` to another, and is ours to take back.
    fn may_take_back(&self, address: &str, stored: &IndexState) -> bool {
        let is_foreign = |it: &&Handover| !it.is_for(stored, address, &self.table);
        let oldest = stored.handovers().filter(is_foreign).last();
        oldest.is_some_and(|it| it.before.knows(address))
    }

    /// Whether a writer at `address` has to wait until no planner tends the index. That planner's
    /// catalog has as good a claim, or its release could not read what we write.
    fn needs_vacancy(&self, address: &str) -> bool {
        match self.of_another_catalog() {
            Some(stored) => {
                let is_last_writer = stored.owner.as_ref().is_some_and(|it| it.catalog == address);
                !is_last_writer && !self.may_take_back(address, stored)
            }
            None => !self.state.knows(address) && self.state.seen.is_none(),
        }
    }

    async fn require_vacancy(&self) -> Result<()> {
        if self.store.is_tended().await? {
            return Err(Error::InUse(self.table.name.clone()));
        }
        Ok(())
    }

    /// Adds to `next` what it takes to write it through `catalog`. Only an indexer may pass the index
    /// to an address that takes no mark, since a command's change could be undone unnoticed.
    pub(crate) async fn hand_over(
        &self,
        catalog: &Catalog,
        next: &mut IndexState,
        is_indexer: bool,
    ) -> Result<()> {
        let address = catalog.fingerprint();
        if self.needs_vacancy(address) {
            self.require_vacancy().await?;
        }
        next.addresses.extend(self.state.owner.iter().map(|owner| owner.catalog.clone()));
        next.settle(address, &self.table);
        if !self.state.knows(address) {
            let mark = self.mark(catalog).await?;
            let has_versions = self.state.current.is_some();
            if mark.is_none() && has_versions {
                if !is_indexer {
                    return Err(Error::Invalid(format!(
                        "the index of {} was last changed through another catalog address, and this \
                         one takes no commit that would tell a clone: use the address of its indexers",
                        self.table.name
                    )));
                }
                self.require_vacancy().await?;
            }
            if mark.is_some() || has_versions {
                let (to, updated_ms) = (address.to_owned(), self.table.metadata.last_updated_ms());
                let (at_ms, before, displaced) = (wall_clock_ms(), self.state.clone(), Vec::new());
                let new = Handover { to, mark, updated_ms, at_ms, spared: None, before, displaced };
                next.handover = Some(Box::new(new));
            }
        }
        if let Some(stored) = self.of_another_catalog() {
            self.supplant(address, stored, next);
        }
        Ok(())
    }

    /// Disowns the catalog of the `stored` state if ours was there before it, and else keeps that state.
    fn supplant(&self, address: &str, stored: &IndexState, next: &mut IndexState) {
        let mut others = stored.clone().with_displaced();
        others.retain(|other| other.kept_for(address, &self.table).is_some());
        if self.may_take_back(address, stored) {
            let marks = others.iter().flat_map(IndexState::handovers).flat_map(|it| &it.mark);
            let is_theirs = |mark: &&String| !self.table.metadata.properties().contains_key(*mark);
            next.disowned.extend(marks.filter(is_theirs).cloned());
        } else if let Some(newest) = &mut next.handover {
            (newest.displaced, newest.spared, newest.at_ms) = (others, None, wall_clock_ms());
        }
    }

    /// Marks the table, unless that was done at this address before. None if it takes no commits.
    ///
    /// The same commit records a state of format 1 or 2 in today's format. That stops the indexers of
    /// those releases, of which the first never reads the state file.
    async fn mark(&self, catalog: &Catalog) -> Result<Option<String>> {
        let (address, table) = (catalog.fingerprint(), &self.table);
        let mut properties = table.metadata.properties().iter();
        let found = properties.find(|&(key, at)| key.starts_with(MARK_PREFIX) && at == address);
        if found.is_some() || !self.is_recorded() {
            return Ok(found.map(|(mark, _)| mark.clone()));
        }
        let mark = format!("{MARK_PREFIX}{}", ObjectId::random());
        let mut updates =
            vec![TableUpdate::SetProperties { updates: [(mark.clone(), address.into())].into() }];
        let marked = if self.state.owner.is_some() {
            catalog.commit(table, Vec::new(), updates).await
        } else {
            updates.extend(properties::recording(table, &self.state, has_guard(table)));
            updates.extend(next_guard(table).filter(|_| has_guard(table)));
            commit_guarded(catalog, table, updates).await
        };
        match marked {
            Err(LakeError::Denied(_)) => Ok(None),
            marked => Ok(marked.map(|_| Some(mark))?),
        }
    }
}
