//! The records of a version's data files. The latest are in memory, and the others are looked up.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Error as LakeError, LiveFile, StoredFiles};
use lakepin_version::LedgerRun;

use super::ledger::{Ledger, Record};
use super::pages::{Pages, merged_shards};
use crate::Result;
use crate::ledger_run::{self, FileRecord, Shard, key_of, shard_of, shards_for};
use crate::site::Site;

/// Records by the locations of their files.
pub type Records = HashMap<Arc<str>, FileRecord>;

/// A version's records. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Files {
    /// These override the pages. None stands for a file that has gone.
    recent: imbl::HashMap<Arc<str>, Option<FileRecord>>,
    /// The same, as the ledger's chunks have it.
    written: imbl::HashMap<Arc<str>, Option<FileRecord>>,
    /// The locations at which those two may differ.
    changed: imbl::Vector<Arc<str>>,
    pages: Option<Arc<Pages>>,
}

impl Files {
    /// The files that have these `recent` records and `runs`. They share what `self` has read.
    pub fn switched_to(
        &self,
        site: &Arc<Site>,
        recent: imbl::HashMap<Arc<str>, Option<FileRecord>>,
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
        self.pages = Some(Arc::new(Pages::new(site, runs, self.pages.as_deref())));
    }

    /// The records of the files at any of `locations`.
    pub async fn find(&self, locations: Vec<Arc<str>>) -> Result<Records> {
        let (mut found, mut keys) = (Vec::new(), Vec::new());
        for location in locations {
            match self.recent.get(&location) {
                Some(record) => found.extend(record.clone()),
                None => keys.push(key_of(&location)),
            }
        }
        if let Some(pages) = &self.pages {
            for bytes in pages.find(keys).await?.into_values() {
                found.extend(ledger_run::record(&bytes)?);
            }
        }
        Ok(found.into_iter().map(|record| (record.file.location.clone(), record)).collect())
    }

    /// The records that are `wanted`. It reads all runs, a shard at a time.
    pub async fn scan(&self, wanted: impl Fn(&FileRecord) -> bool) -> Result<Vec<FileRecord>> {
        let mut found =
            self.recent.values().flatten().filter(|it| wanted(it)).cloned().collect_vec();
        let Some(pages) = &self.pages else { return Ok(found) };
        let shards = merged_shards(pages.runs());
        for shard in 0..shards {
            for bytes in pages.part(shard, shards).await?.into_values() {
                let counts =
                    |it: &FileRecord| wanted(it) && !self.recent.contains_key(&it.file.location);
                found.extend(ledger_run::record(&bytes)?.filter(counts));
            }
        }
        Ok(found)
    }

    /// Gives the file at `location` a new record, or takes it away.
    pub fn set(&mut self, location: Arc<str>, record: Option<FileRecord>) {
        self.changed.push_back(location.clone());
        if record.is_none() && self.runs().is_empty() {
            self.recent.remove(&location);
        } else {
            self.recent.insert(location, record);
        }
    }

    /// How many records are in memory.
    pub fn recent(&self) -> usize {
        self.recent.len()
    }

    /// Takes those out, as the shards of a run that the caller must store and add.
    pub fn take_recent(&mut self) -> impl Iterator<Item = (ObjectRef, Bytes)> + use<> {
        self.changed = self.written.keys().cloned().collect();
        let shards = shards_for(self.recent.len() as u64);
        let mut by_shard = vec![Vec::new(); shards];
        for (location, record) in std::mem::take(&mut self.recent) {
            by_shard[shard_of(key_of(&location), shards)].push((location, record));
        }
        by_shard.into_iter().map(|records| {
            let entries = records.iter().map(|(at, record)| ledger_run::entry(at, record.as_ref()));
            Shard::write(&entries.sorted_unstable().collect_vec())
        })
    }

    /// Tells the `ledger` how the records in memory have changed.
    pub fn write(&mut self, ledger: &mut Ledger) {
        for location in std::mem::take(&mut self.changed) {
            match self.recent.get(&location) {
                record if record == self.written.get(&location) => {}
                Some(record) => ledger.add(Record::File(location, record.clone())),
                None => ledger.withdraw(&Record::File(location, None)),
            }
        }
        self.written = self.recent.clone();
    }
}

#[async_trait]
impl StoredFiles for Files {
    async fn at(&self, locations: Vec<Arc<str>>) -> lakepin_lake::Result<Vec<Arc<LiveFile>>> {
        listed(self.find(locations).await.map(Records::into_values))
    }

    async fn all(&self) -> lakepin_lake::Result<Vec<Arc<LiveFile>>> {
        listed(self.scan(|_| true).await)
    }
}

fn listed(
    records: Result<impl IntoIterator<Item = FileRecord>>,
) -> lakepin_lake::Result<Vec<Arc<LiveFile>>> {
    let records = records.map_err(|error| LakeError::Store(error.to_string()))?;
    Ok(records.into_iter().map(|record| record.file).collect())
}
