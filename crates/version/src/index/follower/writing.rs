//! An indexer's changes to the state and to the registry.
//!
//! The state changes only by a conditional write of its file, so of two changes that overlap in time
//! one fails. A change is thus a loop: decide, write, and if that fails read and decide again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lakepin_lake::Error as LakeError;

use crate::error::{Error, Result, contended};
use crate::index::Index;
use crate::index::follower::Follower;
use crate::rules::lookup::Right;
use crate::storage::state_file::{StateContents, file_in};
use crate::stored::borrowing::{borrowing_address, is_borrowing};
use crate::stored::log::versions::Versions;
use crate::stored::registry::Registration;
use crate::stored::state::IndexState;
use crate::times::wall_clock_ms;

impl Follower {
    /// Whether the state of `index` must be written although nothing in it has changed.
    ///
    /// It must once by each process: the file may have been put back from a backup, and running nodes
    /// take only a generation above those that were lost.
    pub(crate) fn owes_a_write(&self, index: &Index) -> bool {
        let is_fresh = self.has_written.load(Relaxed) && index.shows_expiry();
        !index.file.is_whole || !(is_fresh || index.may_lag())
    }

    /// Fails with [`Error::NotIndexed`] unless indexers may follow the table. It stores the index in today's
    /// format, and writes back what the registry has lost. At a bound address it also records a rename.
    ///
    /// An indexer calls it before it works and now and then after. It makes no request while none is due.
    pub async fn claim(&self) -> Result<()> {
        let mut index = self.latest();
        if self.claimed.lock().as_ref() != Some(&index.registration.binding)
            || (is_borrowing(&index.address)
                && index.state.has_its_newest_in(&index.table)
                && !index.is_idle_copy(&self.catalog).await?)
        {
            index.address = self.address_to_plan_at(&index).await?;
            self.latest.send_if_modified(|latest| {
                std::mem::replace(&mut latest.address, index.address.clone()) != index.address
            });
        }
        let Index { registration, table, .. } = &index;
        index.require_a_choice().await?;
        let is_renamed = !registration.binding.has_name(&table.name);
        if index.is_bound() && (is_renamed || index.source.registry.lacks(registration)) {
            index.decide(&self.catalog, |_| Ok(())).await?;
            self.refresh().await?;
        } else if index.awaits_upgrade() {
            index.store_upgrade(&self.catalog).await?;
            self.refresh().await?;
        } else if index.remembered.as_ref().is_some_and(|it| index.source.registry.lacks(it)) {
            index.amend(&self.catalog, |_| Ok(())).await?;
            self.refresh().await?;
        }
        *self.claimed.lock() = Some(registration.binding.clone());
        Ok(())
    }

    async fn address_to_plan_at(&self, index: &Index) -> Result<Arc<str>> {
        match index.right(&self.catalog).await? {
            Right::Follow { .. } if !index.is_idle_copy(&self.catalog).await? => {
                Ok(self.catalog.fingerprint().into())
            }
            Right::Follow { .. } | Right::Borrow => {
                Ok(borrowing_address(self.catalog.fingerprint()).into())
            }
            Right::Search => {
                self.catalog.pass_over(&index.table);
                Err(index.gone())
            }
        }
    }

    /// Replaces the registration of `base` with one that has other notes, unless it has changed. Either way,
    /// [`Self::latest`] is newer afterwards.
    pub(crate) async fn note(&self, base: &Index, noted: Registration) -> Result<()> {
        if noted.notes.homes != base.registration.notes.homes {
            base.leave_pointer(&self.catalog).await;
        }
        let unchanged = base.source.registry.with_record(&base.registration);
        let replace = |index: &mut Registration| {
            if unchanged.get(index.id).is_some_and(|it| **it == *index) {
                index.clone_from(&noted);
            }
            Ok(())
        };
        let ((), written) = base.amend(&self.catalog, replace).await?;
        // An address that is not bound cannot write to a registry what only a record has told of.
        let turn = self.reads.table_turn.lock().await;
        self.latest.send_if_modified(|index| {
            if index.source.registry.lacks(&written) && index.registration == base.registration {
                index.registration = written;
            }
            false
        });
        drop(turn);
        self.refresh().await.map(drop)
    }

    /// Replaces the state of `base` with `next`, and passes the generations of both. False means that the state
    /// has changed, perhaps by this very write, and that [`Self::latest`] is newer now.
    pub(crate) async fn replace(&self, base: &Index, mut next: IndexState) -> Result<bool> {
        let Index { table, state, store, file, .. } = base;
        base.require_no_lag()?;
        if base.has_an_earlier_state() {
            return Err(Error::InUse(table.name.clone()));
        }
        if !base.shows_expiry() {
            // A table that has gone back may be one of two that take turns.
            let are_all = base.changes_catalog() || base.has_older_table();
            if let Some(chunk) = Versions::store_doubtful(state, table, store, are_all).await? {
                next.log.set_aside(chunk);
            }
        }
        if base.changes_catalog() {
            next.log.displace(state.planner.clone().zip(state.current), base.address());
        }
        next.is_audited |= state.current.is_none();
        next.rest_on(table);
        (next.planner, next.replaced) = (Some(base.address().to_owned()), state.generation);
        // If our clock is behind, that of the table's writers may not be.
        let now_ms = wall_clock_ms().max(table.metadata.last_updated_ms());
        next.generation = (next.replaced.max(next.generation) + 1).max(now_ms.unsigned_abs());
        let (location, before) = (file_in(store.location()), file.revision.as_ref());
        let bytes = StateContents::of(next.clone()).encode();
        let cause = match store.storage().replace(&location, bytes, before).await {
            Ok(Some(revision)) => {
                self.has_written.store(true, Relaxed);
                self.take(before, Some(next), Some(revision));
                return Ok(true);
            }
            Ok(None) => contended(&location),
            Err(error) => error,
        };
        self.refresh_state().await?;
        let has_changed = self.latest.borrow().file.revision.as_ref() != before;
        if has_changed { Ok(false) } else { Err(cause.into()) }
    }

    /// Applies `change` to the latest state, until that changes nothing or has been written.
    pub(crate) async fn update(
        &self,
        mut change: impl FnMut(&mut IndexState, &Index),
    ) -> Result<()> {
        loop {
            let base = self.latest();
            let mut next = base.state.clone();
            change(&mut next, &base);
            if next == base.state || self.replace(&base, next).await? {
                return Ok(());
            }
        }
    }
}

impl Index {
    /// Nothing may be written while the catalog may lag.
    pub(crate) fn require_no_lag(&self) -> Result<()> {
        if self.may_lag() {
            let cause = "it shows an older table than the index has seen";
            return Err(LakeError::Catalog(cause.into()).into());
        }
        Ok(())
    }
}
