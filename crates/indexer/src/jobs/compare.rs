//! Finds where a snapshot differs from a version's ledger, in one range of the locations' hashes.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectKind, ObjectRef, Reads, from_bytes, to_bytes};
use lakepin_lake::{Delete, DeleteIndex, Slot};
use lakepin_version::LedgerRun;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::Result;
use crate::ledger_run::{FileRecord, Filed, LedgerShard};
use crate::plan::pages::LedgerRuns;
use crate::site::Site;

const PARALLEL_PARTS: usize = 64;

/// Compares one shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct Compare {
    /// The version's runs, which have all its records.
    pub ledger: Vec<LedgerRun>,
    /// What the manifests list that the snapshot lacks. If that is not known, all is taken to have gone.
    pub gone: Option<Vec<LedgerRun>>,
    /// What its other manifests list.
    pub new: Vec<LedgerRun>,
    /// The stored [`Doubts`], if there are any.
    pub doubts: Option<ObjectRef>,
    /// The keys of the files that must be read again.
    pub distrusted: BTreeSet<u128>,
    /// One in so many differences is sampled.
    pub stride: usize,
    /// Which shard.
    pub shard: usize,
    /// Of how many.
    pub shards: usize,
}

/// Why files that stay as they are may have other live rows.
#[derive(Serialize, Deserialize)]
pub struct Doubts {
    /// The wide delete files that have gone, unless the version has lost track of its own.
    pub gone: Option<Vec<Arc<Delete>>>,
    /// The new ones that name positions.
    pub new: Vec<Arc<Delete>>,
}

impl Doubts {
    /// Whether there are any.
    pub fn are_any(&self) -> bool {
        !self.new.is_empty() || self.gone.as_ref().is_none_or(|gone| !gone.is_empty())
    }
}

impl ObjectKind for Doubts {
    const NAME: &str = "list of delete files";
    const FORMAT: u32 = 5;
}

/// A location at which they differ.
#[derive(Serialize, Deserialize)]
pub struct Difference {
    /// Its hash.
    pub key: u128,
    /// What the ledger has.
    pub before: Filed,
    /// What the snapshot has.
    pub after: Slot,
    /// Whether the file's deletes must all be read again.
    pub is_suspect: bool,
}

/// The differences in one shard.
#[derive(Serialize, Deserialize)]
pub struct Compared {
    /// A [`LedgerShard`] that has each under its [`Difference::turn`].
    pub object: ObjectRef,
    /// The turns of the sampled ones, ascending. It has the first of those that go, and of the others.
    pub sample: Vec<u128>,
    /// The rows of the files that are new.
    pub added_rows: u64,
    /// The live rows of those that go.
    pub gone_rows: u64,
}

impl Difference {
    /// The files that go, and leave their locations to no other, have the turns before this.
    pub const FIRST_OF_THE_OTHERS: u128 = 1 << 126;

    /// Those in some stored `parts` that have any of these `turns`.
    pub async fn read(
        site: &Site,
        parts: &[ObjectRef],
        turns: &RangeInclusive<u128>,
    ) -> Result<Vec<Self>> {
        let read = |&object: &ObjectRef| {
            site.read(object, move |reads: &Reads| {
                let entries =
                    reads.header::<LedgerShard>(object)?.within(reads, object.id, turns)?;
                entries.iter().map(|(_, bytes)| from_bytes(bytes)).collect()
            })
        };
        let reads = parts.iter().map(read).collect_vec();
        stream::iter(reads).buffer_unordered(PARALLEL_PARTS).try_concat().await
    }

    /// Known files come first and by their segments, so that few steps touch each segment. New files
    /// follow by age and partition, as they would be cut into segments.
    fn turn(&self, goes: bool) -> u128 {
        let others = (Self::FIRST_OF_THE_OTHERS >> 64) as u64;
        let lot = |record: &FileRecord| record.lots.first().copied().unwrap_or(0);
        let (first, second) = match (&self.before.record, &self.after.file) {
            (Some(record), _) if goes => (lot(record), 0),
            (Some(record), _) => (others | lot(record), 0),
            (None, Some(file)) => (1 << 63 | file.facts.sequence_number as u64, file.partition),
            (None, None) => (others, 0),
        };
        u128::from(first) << 64 | u128::from(second as u32) << 32 | u128::from(self.key as u32)
    }
}

impl Compare {
    /// About how many records it goes through.
    pub fn records(&self) -> u64 {
        let runs = self.ledger.iter().chain(self.gone.iter().flatten()).chain(&self.new);
        runs.map(|run| run.records).sum::<u64>() / self.shards as u64
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<Compared>> {
        let mut turns = Vec::new();
        let (mut added_rows, mut gone_rows) = (0, 0);
        for difference in self.differences(context).await? {
            let added =
                difference.after.file.as_ref().filter(|_| difference.before.record.is_none());
            added_rows += added.map_or(0, |file| file.rows);
            // Only a step makes the inventory trust a location again.
            let goes =
                difference.after.file.is_none() && !self.distrusted.contains(&difference.key);
            gone_rows += difference.before.record.as_ref().filter(|_| goes).map_or(0, |it| it.live);
            turns.push((difference.turn(goes), to_bytes(&difference).into()));
        }
        if turns.is_empty() {
            return Ok(None);
        }
        turns.sort_unstable();
        let kinds =
            turns.split_at(turns.partition_point(|it| it.0 < Difference::FIRST_OF_THE_OTHERS));
        let sample = [kinds.0, kinds.1].into_iter().flat_map(|it| it.iter().step_by(self.stride));
        let sample = sample.map(|(turn, _)| *turn).collect();
        let object = context.put(LedgerShard::write(&turns)).await?;
        Ok(Some(Compared { object, sample, added_rows, gone_rows }))
    }

    async fn differences(&self, context: &Context<'_>) -> Result<Vec<Difference>> {
        let pages = |runs: &[LedgerRun]| LedgerRuns::new(context.site, runs.to_vec(), None);
        let part = async |runs: &[LedgerRun]| pages(runs).part(self.shard, self.shards).await;
        let gone = self.gone.as_deref().unwrap_or_default();
        let (mut gone, mut new) = tokio::try_join!(part(gone), part(&self.new))?;
        new.retain(|key, filed| gone.get(key) != Some(filed) || gone.remove(key).is_none());
        let named = gone.keys().chain(new.keys()).chain(&self.distrusted).copied();
        let mut keys: HashSet<u128> = named.collect();
        let mut ledger = match (&self.gone, self.doubts) {
            (Some(_), None) => pages(&self.ledger).find(keys.iter().copied().collect()).await?,
            _ => part(&self.ledger).await?,
        };
        keys.extend(ledger.keys());
        let is_suspect = self.suspicion(context).await?;
        let mut differences = Vec::new();
        for key in keys {
            let before = ledger.remove(&key).unwrap_or_default();
            let mut after = if self.gone.is_some() { before.slot() } else { Slot::default() };
            after.remove(&gone.remove(&key).unwrap_or_default().slot());
            after.add(new.remove(&key).unwrap_or_default().slot())?;
            let is_suspect = before.record.as_ref().is_some_and(&is_suspect);
            if is_suspect || after != before.slot() || self.distrusted.contains(&key) {
                differences.push(Difference { key, before, after, is_suspect });
            }
        }
        Ok(differences)
    }

    /// Tells whether the doubts concern the file of a record.
    async fn suspicion(
        &self,
        context: &Context<'_>,
    ) -> Result<impl Fn(&FileRecord) -> bool + use<>> {
        let Doubts { gone, new } = match self.doubts {
            Some(object) => context.read(object, |reads| reads.header(object)).await?,
            None => Doubts { gone: Some(Vec::new()), new: Vec::new() },
        };
        let index = |deletes: Vec<_>| DeleteIndex::from_iter(&deletes);
        let (gone, new) = (gone.map(index), index(new));
        Ok(move |FileRecord { file, live, .. }: &FileRecord| {
            new.reaches(file)
                || *live < file.rows && gone.as_ref().is_none_or(|it| it.reaches(file))
        })
    }
}
