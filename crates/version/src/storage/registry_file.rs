//! Reads and writes a registry, which lies beside the folders of its indexes and is never deleted.

use std::sync::Arc;

use lakepin_lake::{FileLook, Revision, Storage, Table};
use uuid::Uuid;

use crate::error::{Result, contended};
use crate::metadata::locations::{is_same_place, parent_of};
use crate::storage::state_file::{StateContents, file_in};
use crate::stored::encoding::{decode, encode};
use crate::stored::registry::{Life, Registration, Registry};

/// The file of one registry.
#[derive(Debug, Clone)]
pub struct RegistryFile {
    storage: Storage,
    location: Arc<str>,
}

/// What one read of a registry's file found.
#[derive(Debug, Clone, Default)]
pub(crate) struct FetchedRegistry {
    /// None if the file is missing, damaged or of an earlier format.
    pub registry: Option<Registry>,
    pub revision: Option<Revision>,
}

impl RegistryFile {
    /// The one at `location`.
    pub fn at(storage: Storage, location: &str) -> Self {
        Self { storage, location: location.into() }
    }

    /// That of the index of `table` in `folder`.
    pub fn beside(table: &Table, folder: &str) -> Self {
        let location = format!("{}/{}.json", parent_of(folder), table.metadata.uuid());
        Self::at(table.storage_for(&location), &location)
    }

    /// What reaches it, and the folders of its indexes.
    pub(crate) fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Where it lies.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// Whether `index` may be one of this registry's: it lies beside it, in a folder for its UUID.
    ///
    /// A table's writer can write a record, and also a whole registry in a folder of its own. Whatever
    /// either says of an index that lies elsewhere counts for nothing.
    pub(crate) fn governs(&self, index: &Registration) -> bool {
        let (parent, file) = self.location.rsplit_once('/').unwrap_or_default();
        let (of_table, _) = index.location.rsplit_once('/').unwrap_or_default();
        is_same_place(parent_of(&index.location), parent)
            && file.strip_suffix(".json").is_some_and(|uuid| of_table.ends_with(uuid))
            && index.keeps_to_its_folder()
    }

    /// The registry, which is empty if the file is missing, damaged or of an earlier format.
    pub async fn read(&self) -> Result<Registry> {
        Ok(self.fetch().await?.registry.unwrap_or_default())
    }

    /// What counts as damaged is overwritten, so one reply is not enough to believe that.
    pub(crate) async fn fetch(&self) -> Result<FetchedRegistry> {
        let read = async || Result::Ok(self.fetch_if_changed(None).await?.unwrap_or_default());
        match read().await? {
            FetchedRegistry { registry: None, revision: Some(_) } => read().await,
            fetched => Ok(fetched),
        }
    }

    /// None if it still has the `known` revision.
    pub(crate) async fn fetch_if_changed(
        &self,
        known: Option<&Revision>,
    ) -> Result<Option<FetchedRegistry>> {
        Ok(match self.storage.get_if_changed(&self.location, known).await? {
            FileLook::Unchanged => None,
            FileLook::Nothing => known.map(|_| FetchedRegistry::default()),
            FileLook::Changed(bytes, revision) => {
                let registry = decode(&self.location, &bytes)?.filter(Registry::is_sound);
                let registry = registry.map(|all| all.with_only(|it| self.governs(it)));
                Some(FetchedRegistry { registry, revision: Some(revision) })
            }
        })
    }

    /// Applies `change` to the registry, until that changes nothing or a conditional write succeeds.
    /// After a write whose reply was lost, `change` finds its own work done.
    pub async fn update<T>(&self, mut change: impl FnMut(&mut Registry) -> Result<T>) -> Result<T> {
        let mut refused = None;
        loop {
            let FetchedRegistry { registry, revision } = self.fetch().await?;
            let found = registry.unwrap_or_default();
            let mut next = found.clone();
            let outcome = change(&mut next)?;
            if next == found {
                return Ok(outcome);
            }
            if refused.replace(revision.clone()).as_ref() == Some(&revision) {
                return Err(contended(&self.location).into());
            }
            if self.replace(&found, &next, revision.as_ref()).await? {
                return Ok(outcome);
            }
        }
    }

    /// Makes it lead to the `other`, which has these `indexes`, each with whether its table is stamped. That of an
    /// earlier format stays as it is, since it may hold a whole index.
    pub(crate) async fn point_to(
        &self,
        other: &Self,
        indexes: &[(&Registration, bool)],
    ) -> Result<()> {
        if let FetchedRegistry { registry: None, revision: Some(_) } = self.fetch().await?
            && is_of_an_earlier_format(&self.storage.get(&self.location).await?)
        {
            return Ok(());
        }
        let point = |registry: &mut Registry| {
            for &(index, is_stamped) in indexes {
                registry.point_to(other.location(), index, is_stamped);
            }
            Ok(())
        };
        self.update(point).await
    }

    /// Replaces what was `found` at this `revision` with `next`. False means that the file has changed.
    pub(crate) async fn replace(
        &self,
        found: &Registry,
        next: &Registry,
        revision: Option<&Revision>,
    ) -> Result<bool> {
        let whole = next.with_strangers();
        if self
            .storage
            .replace(&self.location, encode(whole.format(), &whole), revision)
            .await?
            .is_none()
        {
            return Ok(false);
        }
        for index in next.indexes().iter().filter(|it| found.get(it.id) != Some(it)) {
            self.keep_copy(index).await;
        }
        Ok(true)
    }

    /// The copy in an index's folder outlasts the registry where the table has no record, or an old one.
    async fn keep_copy(&self, index: &Registration) {
        let copy = encode(index.format(), index);
        if index.life != Life::Purged
            && let Err(error) = self.storage.put(&copy_in(&index.location), copy).await
        {
            tracing::warn!(%error, "cannot keep a copy of the index's registration");
        }
    }

    /// The copy in `folder`.
    pub(crate) async fn copy(&self, folder: &str) -> Result<Option<Registration>> {
        Ok(self.any_copy(folder).await?.filter(|it| self.is_copy_of(it, folder)))
    }

    fn is_copy_of(&self, copy: &Registration, folder: &str) -> bool {
        is_same_place(&copy.location, folder) && self.governs(copy)
    }

    /// Whatever lies in its place, even if it names another folder.
    async fn any_copy(&self, folder: &str) -> Result<Option<Registration>> {
        let location = copy_in(folder);
        match self.storage.get_if_changed(&location, None).await? {
            FileLook::Changed(bytes, _) => {
                Ok(decode(&location, &bytes)?.filter(Registration::is_sound))
            }
            _ => Ok(None),
        }
    }

    /// The copies in the folders that were made for the tables with this `uuid`, and are not purged.
    /// A folder without one counts as of an earlier format. It lists the folders of all tables.
    pub async fn recover(&self, uuid: Uuid) -> Result<Registry> {
        let parent = self.location.rsplit_once('/').map_or("", |(parent, _)| parent);
        let (mut names, mut found) = (self.storage.folders_in(parent).await?, Registry::default());
        names.retain(|name| name.ends_with(&uuid.to_string()));
        for name in names {
            for id in self.storage.folders_in(&format!("{parent}/{name}")).await? {
                let folder = format!("{parent}/{name}/{id}");
                if StateContents::read(&self.storage, &file_in(&folder)).await?.0.dropped.is_none()
                {
                    match self.any_copy(&folder).await? {
                        Some(copy) if self.is_copy_of(&copy, &folder) => {
                            found = found.with_record(&copy)
                        }
                        Some(_) => {}
                        None => _ = found.unmigrated.insert(folder),
                    }
                }
            }
        }
        Ok(found)
    }
}

/// Whether a file that is no registry is an earlier release's marker, as opposed to damaged.
fn is_of_an_earlier_format(bytes: &[u8]) -> bool {
    let json: serde_json::Value = serde_json::from_slice(bytes).unwrap_or_default();
    bytes.is_empty() || json.is_object()
}

fn copy_in(folder: &str) -> String {
    format!("{folder}/record.json")
}
