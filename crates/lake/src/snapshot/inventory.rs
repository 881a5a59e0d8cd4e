//! The files of a snapshot, in a form that moves to another snapshot at the cost of what differs.
//!
//! Manifests never change, so two snapshots differ only in the manifests that one of them lists.
//! Neither a snapshot's `operation` nor the snapshots in between are consulted, so any two can be
//! compared, in either direction.
//!
//! Every file has a digest, and the digest of a set of files is their sum. An inventory is trusted
//! only while the digests of its files add up to those of its manifests. Otherwise, and when a
//! manifest that it had is gone, it is compared with all of the snapshot's files.
//!
//! It holds only the data files that have changed lately, and looks the others up where they are stored.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use super::manifests::Entries;
use super::scope::DeleteIndex;
use super::{Delete, Diff, LiveFile, Manifest, Weight, listed_twice};
use crate::{Error, Result, Table};

type ByLocation = HashMap<Arc<str>, Arc<LiveFile>>;
/// What one diff has made of some locations.
type Changes = HashMap<Arc<str>, Option<Arc<LiveFile>>>;

/// The data files of some snapshot, without their deletes.
#[async_trait]
pub trait StoredFiles: Send + Sync {
    /// Those at any of `locations`.
    async fn at(&self, locations: Vec<Arc<str>>) -> Result<Vec<Arc<LiveFile>>>;
    /// All of them.
    async fn all(&self) -> Result<Vec<Arc<LiveFile>>>;
}

/// Sums over some data files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSums {
    /// Of their rows, deleted ones included.
    pub rows: u64,
    /// Of their digests.
    pub digest: u128,
    /// The weight of those rows.
    pub weight: Weight,
}

impl FileSums {
    /// Counts one more file.
    pub fn add(&mut self, file: &LiveFile) {
        self.rows = self.rows.wrapping_add(file.rows);
        self.digest = self.digest.wrapping_add(file.digest());
        self.weight += file.weight(file.rows);
    }

    /// Counts a file no longer.
    pub fn remove(&mut self, file: &LiveFile) {
        self.rows = self.rows.wrapping_sub(file.rows);
        self.digest = self.digest.wrapping_sub(file.digest());
        self.weight -= file.weight(file.rows);
    }
}

/// The data files, delete files and manifests of one snapshot. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Inventory {
    stored: Option<Arc<dyn StoredFiles>>,
    /// What each diff has changed since, oldest first.
    changes: Vec<Arc<Changes>>,
    /// How many diffs have led to it.
    diffs: usize,
    pub(super) deletes: DeleteIndex,
    /// Each with the digest of its live entries.
    manifests: imbl::HashMap<Manifest, u128>,
    sums: FileSums,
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
    pub files: ByLocation,
    pub deletes: HashMap<u128, Arc<Delete>>,
    pub manifests: Vec<(Manifest, u128)>,
}

impl Inventory {
    /// The inventory of the `stored` data files, which have these `sums`, and of other `items`.
    pub fn new(
        stored: Arc<dyn StoredFiles>,
        sums: FileSums,
        items: impl IntoIterator<Item = Item>,
    ) -> Self {
        let mut new = Self { stored: Some(stored), sums, ..Self::default() };
        items.into_iter().for_each(|item| new.insert(item));
        new
    }

    /// Lets go of its data files, which are now `stored`.
    pub fn settle(&mut self, stored: Arc<dyn StoredFiles>) {
        (self.stored, self.changes) = (Some(stored), Vec::new());
    }

    /// Lets go of what an `earlier` inventory, from which diffs have led to this one, has settled.
    pub fn settle_like(&mut self, earlier: &Self) {
        let since = &self.changes[self.changes.len() - (self.diffs - earlier.diffs)..];
        self.changes = [&earlier.changes, since].concat();
        self.stored.clone_from(&earlier.stored);
    }

    /// The data files at any of `locations`, without their deletes.
    pub async fn files_at(&self, locations: Vec<Arc<str>>) -> Result<ByLocation> {
        let (mut found, mut unchanged) = (Vec::new(), Vec::new());
        for location in locations {
            match self.changes.iter().rev().find_map(|changes| changes.get(&location)) {
                Some(file) => found.extend(file.clone()),
                None => unchanged.push(location),
            }
        }
        if let Some(stored) = &self.stored {
            found.extend(stored.at(unchanged).await?);
        }
        Ok(by_location(found))
    }

    /// The data files that are `wanted`. It reads every manifest of the snapshot.
    pub async fn files_where(
        &self,
        table: &Table,
        wanted: impl Fn(&LiveFile) -> bool,
    ) -> Result<Vec<Arc<LiveFile>>> {
        let (manifests, mut found) = (Vec::from_iter(self.manifests()), Vec::new());
        let visit = |entries: &Entries| {
            found.extend(
                entries.files.iter().map(|(file, _)| file).filter(|it| wanted(it)).cloned(),
            );
        };
        table.for_each_manifest(&manifests, visit).await?;
        Ok(found)
    }

    async fn all_files(&self) -> Result<ByLocation> {
        let mut files = match &self.stored {
            Some(stored) => by_location(stored.all().await?),
            None => ByLocation::new(),
        };
        for (location, file) in self.changes.iter().flat_map(|changes| changes.iter()) {
            match file {
                Some(file) => files.insert(location.clone(), file.clone()),
                None => files.remove(location),
            };
        }
        Ok(files)
    }

    /// The manifests, in no order.
    pub fn manifests(&self) -> impl ExactSizeIterator<Item = &Manifest> {
        self.manifests.keys()
    }

    /// Sums over the data files, as their manifests list them.
    pub fn sums(&self) -> FileSums {
        self.sums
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

    /// Whether the next diff will do so.
    pub fn distrusts(&self, location: &str) -> bool {
        self.distrusted.contains(location)
    }

    /// Whether it holds exactly what its manifests list.
    fn is_whole(&self) -> bool {
        self.sums.digest.wrapping_add(self.deletes_digest) == self.manifests_digest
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
        // A file that is known already is also in a manifest that stays.
        let unknown = new.files.keys().filter(|location| !gone.files.contains_key(*location));
        let unknown = unknown.cloned().collect();
        if let Some(location) = self.files_at(unknown).await?.keys().min() {
            return Err(listed_twice(location));
        }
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
            files: self.all_files().await?,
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
        let went = gone.files.keys().map(|location| (location.clone(), None));
        let came = new.files.iter().map(|(location, file)| (location.clone(), Some(file.clone())));
        next.changes.push(Arc::new(went.chain(came).collect()));
        next.diffs += 1;
        gone.files.values().for_each(|file| next.sums.remove(file));
        gone.items().for_each(|item| next.remove(item));
        new.files.values().for_each(|file| next.sums.add(file));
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

fn by_location(files: Vec<Arc<LiveFile>>) -> ByLocation {
    files.into_iter().map(|file| (file.location.clone(), file)).collect()
}
