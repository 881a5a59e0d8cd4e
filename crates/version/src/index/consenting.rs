//! Whether a table gets commits, and what it is owed once they have ended.

use std::sync::Arc;

use lakepin_lake::{Catalog, Error as LakeError, Table, TableMetadata};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::metadata::judged::{Judged, Walk};
use crate::metadata::tags::{ageing_guard, has_a_live_guard, has_two_endless_tags};
use crate::rules::properties;
use crate::stored::consent::{Consent, Withheld};
use crate::stored::registry::Registration;

/// The last state of a table in whose past this process has found no old engine.
#[derive(Clone, Default)]
pub(crate) struct Cleared(Arc<Mutex<Option<Judged>>>);

impl Registration {
    /// Why its consent allows no commit to `table` at `address`, if it does not.
    ///
    /// That also takes a stamp. `index commits off` and a drop remove it, and a restore of the registry cannot
    /// bring it back, since only the command that gives a consent stamps a table without one.
    pub(crate) fn objection_to_commits(&self, table: &Table, address: &str) -> Option<Withheld> {
        let objection = self.objection_to_a_stamp(table, address);
        let cause =
            if self.binding.expects_a_stamp { Withheld::Unstamped } else { Withheld::Denied };
        objection.or_else(|| properties::stamp(table).is_none().then_some(cause))
    }

    /// Whether a snapshot that has left `table` contradicts the consent. Nobody may have seen it, or the
    /// registry may have lost the suspension. It mostly makes no request.
    pub(crate) async fn has_missed_an_old_engine(
        &self,
        table: &Table,
        cleared: &Cleared,
    ) -> lakepin_lake::Result<bool> {
        let read = |file: String| async move { table.earlier_metadata(&file).await };
        self.finds_an_old_engine(table, cleared, read).await
    }

    /// The same for a caller that has its own way to `read` an earlier metadata file.
    pub(crate) async fn finds_an_old_engine<
        F: Future<Output = lakepin_lake::Result<TableMetadata>>,
    >(
        &self,
        table: &Table,
        cleared: &Cleared,
        read: impl Fn(String) -> F,
    ) -> lakepin_lake::Result<bool> {
        let Consent::On(statement) = self.binding.commits else { return Ok(false) };
        let judged = statement.state.into_iter().chain(*cleared.0.lock()).collect();
        let walk = Walk::new(judged, properties::judged);
        let search = walk.finds(table, read, |it| statement.is_contradicted_by(it));
        let is_found = Box::pin(search).await.map_err(|cause| unjudged(table, &cause))?;
        if !is_found {
            *cleared.0.lock() = Some(Judged::of(table));
        }
        Ok(is_found)
    }

    /// `catalog`, with the commits that its consent allows.
    pub(crate) fn consenting(&self, catalog: &Catalog) -> Catalog {
        self.consenting_after(catalog, Cleared::default())
    }

    /// The same for a process that has `cleared` some of the table's past.
    pub(crate) fn consenting_after(&self, catalog: &Catalog, cleared: Cleared) -> Catalog {
        self.permitting(catalog, cleared, Self::objection_to_commits)
    }

    /// The same for a commit that needs no stamp, since it sets one or clears up after one.
    pub(crate) fn stamping(&self, catalog: &Catalog) -> Catalog {
        self.permitting(catalog, Cleared::default(), Self::objection_to_a_stamp)
    }

    fn permitting(
        &self,
        catalog: &Catalog,
        cleared: Cleared,
        objection: fn(&Self, &Table, &str) -> Option<Withheld>,
    ) -> Catalog {
        let (index, address) = (Arc::new(self.clone()), catalog.fingerprint().to_owned());
        catalog.permitting(move |table| {
            let (index, cleared) = (index.clone(), cleared.clone());
            let mut withheld = objection(&index, &table, &address);
            async move {
                if withheld.is_none() && index.has_missed_an_old_engine(&table, &cleared).await? {
                    withheld = Some(Withheld::OldEngine);
                }
                Ok(withheld.map(|it| it.explain(&table)))
            }
        })
    }
}

/// It is no denial even if the store has denied us the file, since the catalog has refused nothing.
fn unjudged(Table { name, .. }: &Table, cause: &LakeError) -> LakeError {
    LakeError::Store(format!(
        "lakepin makes no commits to {name} while it cannot tell which engines wrote its expired \
         snapshots ({cause}). If that lasts, run `lakepin index commits {name} on` or `off`"
    ))
}

impl Index {
    /// Whether lakepin may commit to the table.
    pub fn may_commit(&self) -> bool {
        self.withheld().is_none()
    }

    /// Why not.
    pub fn withheld(&self) -> Option<Withheld> {
        (self.registration.objection_to_commits(&self.table, &self.address))
            .or((!self.registration.binding.expects_a_stamp).then_some(Withheld::Denied))
            .or_else(|| self.is_displaced().then_some(Withheld::Displaced))
    }

    /// Whether only a snapshot that has expired stands in the way of commits.
    pub(crate) async fn has_missed_an_old_engine(&self) -> Result<bool> {
        let Self { registration, table, .. } = self;
        Ok(self.may_commit()
            && registration.has_missed_an_old_engine(table, &Cleared::default()).await?)
    }

    /// Whether its indexers commit to the table, for a node, whose own address need not be bound.
    pub fn gets_commits(&self) -> bool {
        match self.registration.binding.commits {
            Consent::Unasked => !self.registration.is_of_format_7 && has_a_live_guard(&self.table),
            _ => {
                self.registration.binding.expects_a_stamp
                    && properties::stamp(&self.table).is_some()
                    && matches!(self.withheld(), None | Some(Withheld::Unbound))
            }
        }
    }

    /// Whether the table has its record or its guard.
    pub(crate) fn has_left_traces(&self) -> bool {
        let table = &self.table;
        properties::stamp(table).is_none_or(|id| id == self.registration.id)
            && (properties::folder(table).is_some() || has_a_live_guard(table))
    }

    /// Whether it has although commits have ended. That record would undo a later alter or drop, if the index's
    /// folder were lost.
    pub fn has_stale_traces(&self) -> bool {
        self.registration.binding.commits.objection(&self.table).is_some() && self.has_left_traces()
    }

    /// Whether the table would come to harm if indexers went on without commits. An earlier release's guard
    /// may age out, or be the only ref, and [neither is safe](crate::metadata::gaps).
    pub(crate) fn awaits_a_choice(&self) -> bool {
        let table = &self.table;
        let is_open = match self.registration.binding.commits {
            Consent::Unasked => true,
            Consent::Off => ageing_guard(table).is_some() && !has_two_endless_tags(table),
            consent => consent.objection(table).is_some() && ageing_guard(table).is_some(),
        };
        is_open && has_a_live_guard(table) && self.has_left_traces()
    }

    /// Fails if so, unless the operator has made a choice that is yet to be carried out. It makes no
    /// request otherwise.
    pub async fn require_a_choice(&self) -> Result<()> {
        if !self.awaits_a_choice() {
            return Ok(());
        }
        match self.waiting_choice().await? {
            Some(_) => Ok(()),
            None => Err(Error::Undecided(self.table.name.clone())),
        }
    }

    async fn waiting_choice(&self) -> Result<Option<Consent>> {
        // A choice is about the table's engines, so a node's own address need not be bound for it.
        let counts = |it: &str| it == self.address() || self.registration.binding.has_address(it);
        self.store.waiting_choice(counts).await
    }

    /// `on` or `off`, if the operator has chosen that and it waits for the upgrade.
    pub async fn noted_choice(&self) -> Result<Option<&'static str>> {
        if self.registration.binding.commits != Consent::Unasked || !self.is_bound() {
            return Ok(None);
        }
        Ok(self.waiting_choice().await?.map(|it| if it == Consent::Off { "off" } else { "on" }))
    }

    /// Why new indexers leave it as it is, if that is for want of a choice. They cannot store that as an error.
    pub async fn missing_choice(&self) -> Result<Option<String>> {
        match self.require_a_choice().await {
            Err(error @ Error::Undecided(_)) => Ok(Some(error.to_string())),
            outcome => outcome.map(|()| None),
        }
    }

    /// [Requires a choice](Self::require_a_choice) for a node, if the guard will age out since no earlier indexer is left to renew it. An idle
    /// table would otherwise show nothing of that.
    pub async fn require_a_lasting_guard(&self) -> Result<()> {
        let is_ageing = ageing_guard(&self.table).is_some() && !has_two_endless_tags(&self.table);
        if is_ageing && self.awaits_a_choice() && !self.store.is_tended().await? {
            self.require_a_choice().await?;
        }
        Ok(())
    }
}
