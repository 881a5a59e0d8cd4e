//! The files of a snapshot, in a form that moves to another snapshot at the cost of what differs.
//!
//! Manifests never change, so two snapshots differ only in the manifests that one of them lists.
//! Neither a snapshot's `operation` nor the snapshots in between are consulted, so any two can be
//! compared, in either direction.
//!
//! Every file has a digest, and the digest of a set of files is their sum. An inventory is trusted
//! only while the digests of its files add up to those of its manifests. Otherwise, and when a
//! manifest that it had is gone, it is compared with all of the snapshot's files.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::manifests::Entries;
use super::scope::DeleteIndex;
use super::{Delete, Diff, LiveFile, Manifest, listed_twice};
use crate::{Error, Result, Table};

/// The data files, delete files and manifests of one snapshot. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Inventory {
    /// By location, and without their deletes.
    files: imbl::HashMap<Arc<str>, Arc<LiveFile>>,
    pub(super) deletes: DeleteIndex,
    /// Each with the digest of its live entries.
    manifests: imbl::HashMap<Manifest, u128>,
    rows: u64,
    files_digest: u128,
    deletes_digest: u128,
    manifests_digest: u128,
    /// The files that the next diff removes, and adds again if its snapshot has them.
    distrusted: imbl::HashSet<Arc<str>>,
}

/// A part of an inventory other than a data file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// A manifest, and the digest of its live entries.
    Manifest(Manifest, u128),
    /// A delete file.
    Delete(Arc<Delete>),
}

/// What one inventory has and another lacks.
#[derive(Default)]
pub(super) struct Surplus {
    pub files: HashMap<Arc<str>, Arc<LiveFile>>,
    pub deletes: HashMap<u128, Arc<Delete>>,
    pub manifests: Vec<(Manifest, u128)>,
}

impl Inventory {
    /// The data file at `location`, without its deletes.
    pub fn file(&self, location: &str) -> Option<&Arc<LiveFile>> {
        self.files.get(location)
    }

    /// The data files, without their deletes, in no order.
    pub fn files(&self) -> impl ExactSizeIterator<Item = &Arc<LiveFile>> {
        self.files.values()
    }

    /// The manifests, in no order.
    pub fn manifests(&self) -> impl ExactSizeIterator<Item = &Manifest> {
        self.manifests.keys()
    }

    /// The rows of the data files, deleted ones included.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The sum of the data files' digests.
    pub fn files_digest(&self) -> u128 {
        self.files_digest
    }

    /// Adds a data file, in place of any at its location.
    pub fn insert_file(&mut self, file: Arc<LiveFile>) {
        self.rows = self.rows.wrapping_add(file.rows);
        self.files_digest = self.files_digest.wrapping_add(file.digest());
        let earlier = self.files.insert(file.location.clone(), file);
        self.discount(earlier);
    }

    /// Removes the data file at `location`.
    pub fn remove_file(&mut self, location: &str) {
        let earlier = self.files.remove(location);
        self.discount(earlier);
    }

    fn discount(&mut self, file: Option<Arc<LiveFile>>) {
        if let Some(file) = file {
            self.rows = self.rows.wrapping_sub(file.rows);
            self.files_digest = self.files_digest.wrapping_sub(file.digest());
        }
    }

    /// The same data files with other manifests and delete files.
    pub fn with_items(&self, items: impl IntoIterator<Item = Item>) -> Self {
        let Self { rows, files_digest, .. } = *self;
        let mut next = Self { files: self.files.clone(), rows, files_digest, ..Self::default() };
        items.into_iter().for_each(|item| next.insert(item));
        next
    }

    fn insert(&mut self, item: Item) {
        match item {
            Item::Manifest(manifest, digest) => {
                if self.manifests.insert(manifest, digest).is_none() {
                    self.manifests_digest = self.manifests_digest.wrapping_add(digest);
                }
            }
            Item::Delete(delete) => {
                if self.deletes.insert(&delete) {
                    self.deletes_digest = self.deletes_digest.wrapping_add(delete.digest());
                }
            }
        }
    }

    fn remove(&mut self, item: Item) {
        match item {
            Item::Manifest(manifest, _) => {
                let digest = self.manifests.remove(&manifest).unwrap_or(0);
                self.manifests_digest = self.manifests_digest.wrapping_sub(digest);
            }
            Item::Delete(delete) => {
                if self.deletes.remove(&delete) {
                    self.deletes_digest = self.deletes_digest.wrapping_sub(delete.digest());
                }
            }
        }
    }

    /// Makes the next diff remove this file, and add it again if the snapshot has it.
    pub fn distrust(&mut self, location: Arc<str>) {
        self.distrusted.insert(location);
    }

    /// Whether it holds exactly what its manifests list.
    fn is_whole(&self) -> bool {
        self.files_digest.wrapping_add(self.deletes_digest) == self.manifests_digest
    }

    /// What turns this into the snapshot of `table` that has these `manifests`, and the inventory
    /// of that snapshot.
    pub async fn diff(&self, table: &Table, manifests: &[Manifest]) -> Result<(Diff, Self)> {
        let (gone, new, next) = match self.compare_manifests(table, manifests).await? {
            Some(found) => found,
            None => self.compare_files(table, manifests).await?,
        };
        let diff = Diff::new(table, (gone, new), &next, &self.distrusted, self.is_whole()).await?;
        Ok((diff, next))
    }

    /// The manifests among `listed` that it lacks.
    pub fn lacking<'a>(&self, listed: &'a [Manifest]) -> Vec<&'a Manifest> {
        listed.iter().filter(|manifest| !self.manifests.contains_key(*manifest)).collect()
    }

    /// Reads only the manifests that one side lacks. Gives `None` if that is not enough.
    async fn compare_manifests(
        &self,
        table: &Table,
        listed: &[Manifest],
    ) -> Result<Option<(Surplus, Surplus, Self)>> {
        let distinct: HashSet<&Manifest, foldhash::fast::RandomState> = listed.iter().collect();
        if !self.is_whole() || !self.distrusted.is_empty() || distinct.len() < listed.len() {
            return Ok(None);
        }
        let new = self.lacking(listed);
        let gone_count = self.manifests.len() + new.len() - listed.len();
        let gone = self.manifests().filter(|manifest| !distinct.contains(manifest));
        let gone: Vec<_> = gone.take(gone_count).collect();
        let (gone_entries, new_entries) = tokio::join!(table.entries(&gone), table.entries(&new));
        let gone = match gone_entries {
            Err(Error::Missing(_) | Error::Unreadable(_)) => return Ok(None),
            entries => Surplus::of(&gone, &entries?)?,
        };
        let (gone, new, next) = self.exchange(gone, Surplus::of(&new, &new_entries?)?);
        Ok(next.is_whole().then_some((gone, new, next)))
    }

    async fn compare_files(
        &self,
        table: &Table,
        listed: &[Manifest],
    ) -> Result<(Surplus, Surplus, Self)> {
        let listed: Vec<_> = listed.iter().collect();
        let new = Surplus::of(&listed, &table.entries(&listed).await?)?;
        let gone = Surplus {
            files: self.files.clone().into_iter().collect(),
            deletes: self.deletes.iter().map(|one| (one.digest(), one.clone())).collect(),
            manifests: self.manifests.clone().into_iter().collect(),
        };
        Ok(self.exchange(gone, new))
    }

    /// Cancels what is in both `gone` and `new`, and applies the rest to a copy.
    fn exchange(&self, mut gone: Surplus, mut new: Surplus) -> (Surplus, Surplus, Self) {
        new.files.retain(|location, file| {
            let stays = gone.files.get(location) == Some(file);
            !stays || self.distrusted.contains(location) || gone.files.remove(location).is_none()
        });
        new.deletes.retain(|digest, _| gone.deletes.remove(digest).is_none());
        let mut next = Self { distrusted: imbl::HashSet::new(), ..self.clone() };
        gone.files.keys().for_each(|location| next.remove_file(location));
        gone.items().for_each(|item| next.remove(item));
        new.files.values().for_each(|file| next.insert_file(file.clone()));
        new.items().for_each(|item| next.insert(item));
        (gone, new, next)
    }
}

impl Surplus {
    fn of(manifests: &[&Manifest], entries: &[Arc<Entries>]) -> Result<Self> {
        let mut all = Self::default();
        for (&manifest, entries) in manifests.iter().zip(entries) {
            all.manifests.push((manifest.clone(), entries.digest));
            all.deletes.extend(entries.deletes.iter().map(|one| (one.digest(), one.clone())));
            for (file, _) in &entries.files {
                if all.files.insert(file.location.clone(), file.clone()).is_some() {
                    return Err(listed_twice(&file.location));
                }
            }
        }
        Ok(all)
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        let manifests = self.manifests.iter().map(|(one, sum)| Item::Manifest(one.clone(), *sum));
        manifests.chain(self.deletes.values().cloned().map(Item::Delete))
    }
}
