//! What a snapshot lists for one location of a data file.
//!
//! A table may have a deletion vector for each data file. So the delete files that name one data file
//! are kept with it. The others are called *wide*.

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Delete, FileScope, LiveFile, ManifestEntries, listed_twice};
use crate::Result;

/// The hash by which a location is looked up. Indexes store it, so it must not change.
pub fn key_of(location: &str) -> u128 {
    xxh3_128(location.as_bytes())
}

/// Slots by [`key_of`] their locations.
pub type Slots = HashMap<u128, Slot>;

/// The entries of a snapshot that are about one location.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    /// The data file there, without its deletes.
    pub file: Option<Arc<LiveFile>>,
    /// The delete files that name no other location, in their order. They may outlast the data file.
    pub deletes: Vec<Arc<Delete>>,
}

impl Slot {
    /// Whether it has neither.
    pub fn is_empty(&self) -> bool {
        self.file.is_none() && self.deletes.is_empty()
    }

    /// Takes in what other manifests of the snapshot list.
    pub fn add(&mut self, more: Self) -> Result<()> {
        if let Some(twice) = more.file.and_then(|file| self.file.replace(file)) {
            return Err(listed_twice(&twice.location));
        }
        self.deletes.extend(more.deletes);
        self.deletes.sort_by(|a, b| a.file.cmp(&b.file));
        self.deletes.dedup();
        Ok(())
    }

    /// Loses what is also in `gone`.
    pub fn remove(&mut self, gone: &Self) {
        self.file.take_if(|file| gone.file.as_ref() == Some(file));
        self.deletes.retain(|delete| !gone.deletes.contains(delete));
    }
}

/// What some manifests list.
#[derive(Default)]
pub struct ManifestListing {
    /// The data files, and the delete files that name one.
    pub slots: Slots,
    /// The other delete files, by their digests.
    pub wide: HashMap<u128, Arc<Delete>>,
}

impl ManifestListing {
    /// Takes in the `entries` of one more manifest.
    pub fn add(&mut self, entries: &ManifestEntries) -> Result<()> {
        entries.files.iter().try_for_each(|(file, _)| self.add_file(file.clone()))?;
        entries.deletes.iter().for_each(|delete| self.add_delete(delete));
        Ok(())
    }

    /// Takes in one more data file.
    pub fn add_file(&mut self, file: Arc<LiveFile>) -> Result<()> {
        let slot = self.slots.entry(key_of(&file.location)).or_default();
        slot.add(Slot { file: Some(file), deletes: Vec::new() })
    }

    /// Takes in one more delete file.
    pub fn add_delete(&mut self, delete: &Arc<Delete>) {
        match &delete.scope {
            FileScope::File(location) => {
                let slot = Slot { file: None, deletes: vec![delete.clone()] };
                self.slots.entry(key_of(location)).or_default().add(slot).ok();
            }
            _ => _ = self.wide.insert(delete.digest(), delete.clone()),
        }
    }
}
