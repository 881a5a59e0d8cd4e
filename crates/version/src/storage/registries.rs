//! Finds and reads the registries that may hold a table's index.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Revision, Table};

use crate::error::{Error, Result, unless_closed};
use crate::metadata::locations::{homes_of, is_folder_of};
use crate::rules::properties;
use crate::storage::registry_file::{FetchedRegistry, RegistryFile};
use crate::storage::upgrade;
use crate::storage::upgrade::Occasion;
use crate::stored::registry::{Registration, Registry};
use crate::stored::state::IndexState;

/// A registry as it was read.
#[derive(Debug, Clone)]
pub(crate) struct RegistryView {
    pub file: RegistryFile,
    pub registry: Registry,
    pub revision: Option<Revision>,
    /// The states of its indexes that are still stored in an earlier format.
    pub old_states: BTreeMap<ObjectId, IndexState>,
}

impl RegistryView {
    /// What was `fetched` from `file`, or else what an earlier format has left of the indexes of `table`.
    pub async fn new(
        catalog: &Catalog,
        table: &Table,
        file: RegistryFile,
        FetchedRegistry { registry, revision }: FetchedRegistry,
    ) -> Result<Self> {
        let lacks = |id| registry.as_ref().is_none_or(|it| it.get(id).is_none());
        let may_name_one =
            properties::stamp(table).is_some_and(lacks) && properties::record(table)?.is_none();
        let may_list_one =
            registry.as_ref().map_or(revision.is_some(), |it| !it.unmigrated.is_empty());
        let own = |all: Registry| {
            all.with_only(|it| file.governs(it) && is_folder_of(table, &it.location))
        };
        if (may_name_one || may_list_one)
            && let Some(old) =
                unless_closed(upgrade::read(catalog, table, &file, revision.as_ref()).await)?
        {
            return Ok(Self {
                registry: own(old.registry),
                file,
                revision,
                old_states: old.states,
            });
        }
        let registry = own(registry.unwrap_or_default());
        Ok(Self { file, registry, revision, old_states: BTreeMap::new() })
    }

    /// This, with whatever it has lost of an `index` that the process knows.
    pub fn knowing(&self, index: &Registration) -> Self {
        Self { registry: self.registry.with_record(index), ..self.clone() }
    }

    /// The same for what it only [remembers](Registry::with_memory).
    pub fn remembering(&self, index: &Registration) -> Self {
        Self { registry: self.registry.with_memory(index), ..self.clone() }
    }

    /// The record of `table`, if that is of one of its indexes.
    pub fn record_in(&self, table: &Table) -> Result<Option<Registration>> {
        Ok(properties::record(table)?.filter(|record| {
            let stored = self.registry.get(record.id);
            self.file.governs(record) && stored.is_none_or(|it| it.location == record.location)
        }))
    }

    /// If it has lost what `table` records, the copy in the index's folder goes before that record.
    pub async fn consult_copy(&mut self, table: &Table) -> Result<()> {
        if let Some(record) = self.record_in(table)?
            && self.registry.lacks(&record)
            && let Some(copy) = unless_closed(self.file.copy(&record.location).await)?
        {
            self.registry = self.registry.with_record(&copy);
        }
        Ok(())
    }
}

/// The registries that may hold a table's index, the likeliest first: the one that its stamp leads to,
/// its own, and those of its earlier locations, with this process's `--index-location` and without.
pub(crate) struct RegistrySearch<'a> {
    catalog: &'a Catalog,
    table: &'a Table,
    unread: VecDeque<String>,
    read: BTreeSet<String>,
    reach: Reach,
}

/// Which of a registry's pointers to others a search follows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// Those that may lead to an index of this table at this address.
    Own,
    /// Also those that other addresses have left.
    All,
}

impl<'a> RegistrySearch<'a> {
    pub fn of(catalog: &'a Catalog, table: &'a Table) -> Self {
        Self::within(Reach::Own, catalog, table)
    }

    pub fn within(reach: Reach, catalog: &'a Catalog, table: &'a Table) -> Self {
        let beside = |folder: String| RegistryFile::beside(table, &folder).location().to_owned();
        let own = catalog.markers_of(table, &homes_of(table, true));
        let unread = properties::folder(table).map(beside).into_iter().chain(own).collect();
        Self { catalog, table, unread, read: BTreeSet::new(), reach }
    }

    pub async fn next(&mut self) -> Result<Option<RegistryView>> {
        while let Some(location) = self.unread.pop_front() {
            if self.read.insert(location.clone()) {
                let file = RegistryFile::at(self.table.storage_for(&location), &location);
                let fetched = match unless_closed(file.fetch().await) {
                    Err(Error::Lake(error)) if error.is_out_of_reach() && !self.is_at_own()? => {
                        continue;
                    }
                    fetched => fetched?,
                };
                let source = RegistryView::new(self.catalog, self.table, file, fetched).await?;
                let (address, stamp) = (self.catalog.fingerprint(), properties::stamp(self.table));
                let is_followed = |it: &&String| {
                    self.reach == Reach::All || source.registry.may_serve(it, address, stamp)
                };
                self.unread.extend(source.registry.earlier.iter().filter(is_followed).cloned());
                return Ok(Some(source));
            }
        }
        Ok(None)
    }

    /// Whether it has come to the registry in which the table's index must be. We may lack the right to
    /// the others, and to that of a copy's or a clone's original, and their buckets may be gone.
    fn is_at_own(&self) -> Result<bool> {
        let (name, address) = (&self.table.name, self.catalog.fingerprint());
        let is_anothers = properties::record(self.table)?
            .is_some_and(|it| !(it.binding.has_name(name) && it.binding.has_address(address)));
        Ok(self.read.len() == 1 && !is_anothers)
    }
}

/// Every registry that may hold an index of `table`, the likeliest first.
pub async fn registries_of(
    catalog: &Catalog,
    table: &Table,
) -> Result<Vec<(RegistryFile, Registry)>> {
    let (mut sources, mut all) = (RegistrySearch::of(catalog, table), Vec::new());
    while let Some(source) = sources.next().await? {
        all.push((source.file, source.registry));
    }
    Ok(all)
}

/// Writes each lost registry of `table` again, from the copies in its indexes' folders.
pub(crate) async fn restore_registries(catalog: &Catalog, table: &Table) -> Result<()> {
    for (file, registry) in registries_of(catalog, table).await? {
        if !registry.indexes().is_empty() {
            continue;
        }
        let copies = match file.recover(table.metadata.uuid()).await {
            // A replica may be unable to reach its original's folder.
            Err(Error::Lake(error)) if !error.is_transient() => continue,
            copies => copies?,
        };
        let restore = |registry: &mut Registry| {
            copies.indexes().iter().for_each(|copy| *registry = registry.with_record(copy));
            registry.unmigrated.extend(copies.unmigrated.iter().cloned());
            Ok(())
        };
        if copies != Registry::default() {
            upgrade::store(catalog, table, &file, Occasion::Create).await?;
            file.update(restore).await?;
        }
    }
    Ok(())
}
