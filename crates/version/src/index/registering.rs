//! Changes an index's registration.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError};

use crate::error::{Error, Result};
use crate::index::Index;
use crate::metadata::locations::is_same_place;
use crate::rules::properties;
use crate::storage::registries::restore_registries;
use crate::storage::registry_file::RegistryFile;
use crate::stored::registry::{Registration, Registry};

impl Index {
    /// Makes a decision that the rules have allowed. A rename is recorded first, so that
    /// no other index of that name takes the place of one that is dropped.
    pub async fn decide<T>(
        &self,
        catalog: &Catalog,
        mut change: impl FnMut(&mut Registration) -> Result<T>,
    ) -> Result<(T, Arc<Registration>)> {
        let name = &self.table.name;
        let decide = |registry: &mut Registry, index: &mut Registration| {
            let is_named = index.binding.has_name(name);
            let has_passed = !is_named && index.binding.name != self.registration.binding.name;
            if has_passed || !index.binding.has_address(&self.address) {
                return Err(LakeError::Conflict("the index was bound anew meanwhile".into()).into());
            }
            if !is_named {
                index.rename(Some(name.clone()));
                registry.put(index.clone());
            }
            change(index)
        };
        self.store_upgrade(catalog).await?;
        self.write_registry(catalog, decide).await
    }

    /// Changes its notes. `change` runs again if another write gets in between.
    pub async fn amend<T>(
        &self,
        catalog: &Catalog,
        mut change: impl FnMut(&mut Registration) -> Result<T>,
    ) -> Result<(T, Arc<Registration>)> {
        self.store_upgrade(catalog).await?;
        self.write_registry(catalog, |_, index| change(index)).await
    }

    /// It also writes back what the registry has lost. An address that is not bound adds nothing but notes and
    /// what it remembers, since an outdated clone's record could bring back an index that was dropped.
    pub(crate) async fn write_registry<T>(
        &self,
        catalog: &Catalog,
        mut change: impl FnMut(&mut Registry, &mut Registration) -> Result<T>,
    ) -> Result<(T, Arc<Registration>)> {
        let id = self.registration.id;
        // The indexes of the table's copies were lost with it.
        if self.source.registry.indexes().is_empty()
            && (self.is_bound() || self.remembered.is_some())
        {
            restore_registries(catalog, &self.table).await?;
        }
        let update = |registry: &mut Registry| {
            let mut healed = registry.with_record(&self.registration);
            // A command may have given our name to another index since we read the registry.
            let is_overtaken = registry.indexes().iter().any(|it| {
                it.id != id
                    && healed.get(it.id) != Some(it)
                    && self.source.registry.get(it.id) != Some(it)
            });
            let live = healed.get(id).filter(|index| index.is_live() && !is_overtaken);
            let mut index = Registration::clone(live.ok_or_else(|| self.gone())?);
            let outcome = change(&mut healed, &mut index)?;
            if index.binding.has_address(&self.address) {
                healed.put(index.clone());
                *registry = healed;
            } else {
                self.add_notes(registry, &index);
            }
            Ok((outcome, Arc::new(index)))
        };
        let written = self.source.file.update(update).await?;
        if catalog.is_command() {
            // The planner of an idle table would otherwise notice it only at its next read.
            _ = self.store.ring().await;
        }
        Ok(written)
    }

    /// What an address that is not bound writes of the `changed` registration.
    fn add_notes(&self, registry: &mut Registry, changed: &Registration) {
        if let Some(remembered) = self.remembered.as_ref().filter(|it| registry.lacks(it)) {
            *registry = registry.with_memory(remembered);
        }
        let Some(stored) = registry.get(changed.id) else { return };
        let notes = changed.notes.with_decisions_of(&stored.notes);
        let mut noted = Registration { notes, ..Registration::clone(stored) };
        if changed.is_of_format_8() {
            noted.raise_format();
        }
        registry.put(noted);
    }

    /// Lets the table find its registry without its stamp, after its metadata has forgotten an old
    /// location or in a process with no `--index-location`. Indexers find such a table only in this way.
    ///
    /// An index that never had a stamp serves its name at any address, so it is shown to no process that
    /// lacks its `--index-location`.
    pub(crate) async fn leave_pointer(&self, catalog: &Catalog) {
        let Self { table, source, registration, .. } = self;
        let (uuid, home) = (table.metadata.uuid(), table.metadata.location());
        let is_stamped = |it: &Registration| {
            it.binding.expects_a_stamp
                && (it.id != registration.id || properties::stamp(table).is_some())
        };
        let usual = catalog.usual_marker_of(table).filter(|_| is_stamped(registration));
        let known = source.registry.with_record(registration);
        let indexes = known.indexes().iter().map(|it| (&**it, is_stamped(it))).collect_vec();
        let places = catalog.marker_of(uuid, home).into_iter().chain(usual).dedup();
        for place in places.filter(|it| !is_same_place(it, source.file.location())).collect_vec() {
            let file = RegistryFile::at(table.storage_for(&place), &place);
            if let Err(error) = file.point_to(&source.file, &indexes).await {
                tracing::warn!(%error, "cannot note beside the table where its index lies");
            }
        }
    }

    pub(super) fn gone(&self) -> Error {
        Error::NotIndexed(self.table.name.clone().into())
    }
}
