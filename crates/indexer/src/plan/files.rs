//! What a version's ledger has filed for its data files. The latest is in memory, and the rest is
//! looked up.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Error as LakeError, Slots, StoredSlots, key_of};
use lakepin_version::LedgerRun;

use super::ledger::{Ledger, LedgerRecord};
use super::pages::{LedgerRuns, merged_shards};
use crate::Result;
use crate::ledger_run::{self, FileRecord, Filed, Filing};
use crate::site::Site;

/// Records by the locations of their files.
pub type Records = HashMap<Arc<str>, FileRecord>;

/// What is filed for a version. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Files {
    /// These override the pages.
    recent: imbl::HashMap<u128, Arc<Filed>>,
    /// The same, as the ledger's chunks have it.
    written: imbl::HashMap<u128, Arc<Filed>>,
    /// The keys at which those two may differ.
    changed: imbl::Vector<u128>,
    pages: Option<Arc<LedgerRuns>>,
}

impl Files {
    /// The files that have these `recent` entries and `runs`. They share what `self` has read.
    pub fn switched_to(
        &self,
        site: &Arc<Site>,
        recent: imbl::HashMap<u128, Arc<Filed>>,
        runs: Vec<LedgerRun>,
    ) -> Self {
        let (written, pages) = (recent.clone(), self.pages.clone());
        let mut files = Self { recent, written, pages, ..Self::default() };
        files.set_runs(site, runs);
        files
    }

    /// The runs, oldest first.
    pub fn runs(&self) -> &[LedgerRun] {
        self.pages.as_ref().map_or(&[], |pages| pages.runs())
    }

    /// Takes other runs, which must be stored already.
    pub fn set_runs(&mut self, site: &Arc<Site>, runs: Vec<LedgerRun>) {
        self.pages = Some(Arc::new(LedgerRuns::new(site, runs, self.pages.as_deref())));
    }

    /// What is filed under any of `keys`.
    pub async fn filed(&self, keys: Vec<u128>) -> Result<Filing> {
        let (recent, paged): (Vec<_>, _) =
            keys.into_iter().partition(|key| self.recent.contains_key(key));
        let mut found = match &self.pages {
            Some(pages) => pages.find(paged).await?,
            None => Filing::new(),
        };
        let recent = recent.into_iter().map(|key| (key, Filed::clone(&self.recent[&key])));
        found.extend(recent.filter(|(_, filed)| !filed.is_empty()));
        Ok(found)
    }

    /// The records of the files at any of `locations`.
    pub async fn find(&self, locations: Vec<Arc<str>>) -> Result<Records> {
        Ok(records_in(&self.filed(locations.iter().map(|at| key_of(at)).collect()).await?))
    }

    /// All that is `wanted`. It reads all runs, a shard at a time.
    pub async fn scan(&self, wanted: impl Fn(&Filed) -> bool) -> Result<Filing> {
        let recent = self.recent.iter().filter(|(_, filed)| !filed.is_empty() && wanted(filed));
        let mut found: Filing = recent.map(|(key, filed)| (*key, Filed::clone(filed))).collect();
        let Some(pages) = &self.pages else { return Ok(found) };
        let shards = merged_shards(pages.runs());
        for shard in 0..shards {
            let part = pages.part(shard, shards).await?.into_iter();
            found.extend(part.filter(|(key, it)| wanted(it) && !self.recent.contains_key(key)));
        }
        Ok(found)
    }

    /// Files something else under a `key`.
    pub fn set(&mut self, key: u128, filed: Filed) {
        self.changed.push_back(key);
        if filed.is_empty() && self.runs().is_empty() {
            self.recent.remove(&key);
        } else {
            self.recent.insert(key, Arc::new(filed));
        }
    }

    /// How many entries are in memory.
    pub fn recent(&self) -> usize {
        self.recent.len()
    }

    /// Takes those out, as the shards of a run that the caller must store and add.
    pub fn take_recent(&mut self) -> impl Iterator<Item = (ObjectRef, Bytes)> + use<> {
        self.changed = self.written.keys().copied().collect();
        let recent = std::mem::take(&mut self.recent).into_iter();
        ledger_run::write(recent.map(|(key, filed)| (key, Arc::unwrap_or_clone(filed))))
    }

    /// Tells the `ledger` how the entries in memory have changed.
    pub fn write(&mut self, ledger: &mut Ledger) {
        for key in std::mem::take(&mut self.changed) {
            match self.recent.get(&key) {
                filed if filed == self.written.get(&key) => {}
                Some(filed) => ledger.add(LedgerRecord::File(key, filed.clone())),
                None => ledger.withdraw(key),
            }
        }
        self.written = self.recent.clone();
    }
}

/// The records in some `filing`.
pub fn records_in(filing: &Filing) -> Records {
    let records = filing.values().filter_map(|filed| filed.record.clone());
    records.map(|record| (record.file.location.clone(), record)).collect()
}

#[async_trait]
impl StoredSlots for Files {
    async fn at(&self, keys: Vec<u128>) -> lakepin_lake::Result<Slots> {
        slots_in(self.filed(keys).await)
    }

    async fn all(&self) -> lakepin_lake::Result<Slots> {
        slots_in(self.scan(|_| true).await)
    }
}

fn slots_in(filing: Result<Filing>) -> lakepin_lake::Result<Slots> {
    let filing = filing.map_err(|error| LakeError::Store(error.to_string()))?;
    Ok(filing.into_iter().map(|(key, filed)| (key, filed.slot())).collect())
}
