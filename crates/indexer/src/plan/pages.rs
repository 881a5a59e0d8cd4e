//! Reads the runs of a ledger, of which only the shards' headers stay in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::LedgerRun;
use tokio::sync::OnceCell;

use crate::Result;
use crate::ledger_run::{Entry, Shard, shard_of, shards_for};
use crate::site::Site;

const PARALLEL_LOOKUPS: usize = 256;
/// One look-up takes this many keys at most, which bounds the blocks that it holds.
const KEYS_PER_LOOKUP: usize = 64;

/// Some runs, oldest first. An entry overrides those of earlier runs.
pub struct Pages {
    site: Arc<Site>,
    runs: Vec<LedgerRun>,
    headers: HashMap<ObjectId, Arc<OnceCell<Shard>>>,
}

impl Pages {
    /// The pages of `runs`. They share the headers that those `nearby` have read.
    pub fn new(site: &Arc<Site>, runs: Vec<LedgerRun>, nearby: Option<&Self>) -> Self {
        let header = |id| nearby.and_then(|it| it.headers.get(&id).cloned()).unwrap_or_default();
        let shards = runs.iter().flat_map(|run| run.shards.iter());
        let headers = shards.map(|shard| (shard.id, header(shard.id))).collect();
        Self { site: site.clone(), runs, headers }
    }

    /// The runs.
    pub fn runs(&self) -> &[LedgerRun] {
        &self.runs
    }

    /// The entries that have any of `keys`.
    pub async fn find(&self, mut keys: Vec<u128>) -> Result<BTreeMap<u128, Bytes>> {
        keys.sort_unstable();
        let mut lookups = Vec::new();
        for LedgerRun { shards, .. } in &self.runs {
            let shard = |key: &u128| shards[shard_of(*key, shards.len())];
            for keys in keys.chunk_by(|a, b| shard(a) == shard(b)) {
                lookups
                    .extend(keys.chunks(KEYS_PER_LOOKUP).map(|it| self.find_in(shard(&it[0]), it)));
            }
        }
        latest(lookups).await
    }

    /// The entries that would lie in one `shard`, if all runs were one of so many `shards`.
    pub async fn part(&self, shard: usize, shards: usize) -> Result<BTreeMap<u128, Bytes>> {
        let mut reads = Vec::new();
        for LedgerRun { shards: own, .. } in &self.runs {
            let overlapping =
                shard * own.len() / shards..((shard + 1) * own.len()).div_ceil(shards);
            reads
                .extend(own[overlapping].iter().map(|object| self.part_of(*object, shard, shards)));
        }
        latest(reads).await
    }

    async fn find_in(&self, object: ObjectRef, keys: &[u128]) -> Result<Vec<Entry>> {
        let header = self.header(object).await?;
        self.site.read(object, |reads| header.find(reads, object.id, keys)).await
    }

    async fn part_of(&self, object: ObjectRef, shard: usize, shards: usize) -> Result<Vec<Entry>> {
        let header = self.header(object).await?;
        self.site.read(object, |reads| header.part(reads, object.id, shard, shards)).await
    }

    async fn header(&self, object: ObjectRef) -> Result<&Shard> {
        let read = || self.site.read(object, move |reads| reads.header(object));
        self.headers[&object.id].get_or_try_init(read).await
    }
}

/// How many shards `runs` would have as one.
pub fn merged_shards(runs: &[LedgerRun]) -> usize {
    shards_for(runs.iter().map(|run| run.records).sum())
}

/// The latest of `runs` that should become one: all from the first that is no larger than the later
/// ones together. So there are logarithmically many.
pub fn to_merge(runs: &[LedgerRun]) -> &[LedgerRun] {
    let records = runs.iter().map(|run| run.records).collect_vec();
    let is_outgrown = |at: &usize| records[*at] <= records[at + 1..].iter().sum();
    &runs[(0..runs.len().saturating_sub(1)).find(is_outgrown).unwrap_or(runs.len())..]
}

async fn latest(
    reads: Vec<impl Future<Output = Result<Vec<Entry>>>>,
) -> Result<BTreeMap<u128, Bytes>> {
    let (mut reads, mut latest) = (stream::iter(reads).buffered(PARALLEL_LOOKUPS), BTreeMap::new());
    while let Some(entries) = reads.try_next().await? {
        latest.extend(entries);
    }
    Ok(latest)
}
