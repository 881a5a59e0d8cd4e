//! Reads the runs of a ledger, of which only the shards' headers and filters stay in memory.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectId, ObjectRef};
use lakepin_version::LedgerRun;
use tokio::sync::OnceCell;

use crate::Result;
use crate::filter::Filter;
use crate::key_run::{self, shard_of};
use crate::ledger_run::{Filed, FiledRecord, Filing, LedgerShard, entries_in, shards_for};
use crate::site::Site;

const PARALLEL_LOOKUPS: usize = 256;
/// One look-up reads this many blocks at most.
const BLOCKS_A_LOOKUP: usize = 16;

/// Some runs, oldest first. An entry overrides those of earlier runs.
pub struct LedgerRuns {
    site: Arc<Site>,
    runs: Vec<LedgerRun>,
    opened: HashMap<ObjectId, Arc<Opened>>,
}

/// What has been read of a shard.
#[derive(Default)]
struct Opened {
    header: OnceCell<LedgerShard>,
    filter: OnceCell<Filter>,
}

impl LedgerRuns {
    /// The pages of `runs`. They share what those `nearby` have read.
    pub fn new(site: &Arc<Site>, runs: Vec<LedgerRun>, nearby: Option<&Self>) -> Self {
        let opened = |id| nearby.and_then(|it| it.opened.get(&id).cloned()).unwrap_or_default();
        let shards = runs.iter().flat_map(|run| run.shards.iter());
        let opened = shards.map(|shard| (shard.id, opened(shard.id))).collect();
        Self { site: site.clone(), runs, opened }
    }

    /// The runs.
    pub fn runs(&self) -> &[LedgerRun] {
        &self.runs
    }

    /// What is filed under any of `keys`.
    pub async fn find(&self, mut keys: Vec<u128>) -> Result<Filing> {
        keys.sort_unstable();
        let (mut shards, mut headers, mut lookups) = (Vec::new(), Vec::new(), Vec::new());
        for run in &self.runs {
            let shard = |key: &u128| run.shards[shard_of(*key, run.shards.len())];
            for keys in keys.chunk_by(|a, b| shard(a) == shard(b)) {
                shards.push((shard(&keys[0]), keys));
                headers.push(self.header(shard(&keys[0])));
            }
        }
        let headers: Vec<_> =
            stream::iter(headers).buffered(PARALLEL_LOOKUPS).try_collect().await?;
        for ((object, keys), header) in shards.into_iter().zip(headers) {
            let filter = self.opened[&object.id].filter.get();
            let passes = |key: &u128| filter.is_none_or(|filter| filter.may_hold(*key));
            let blocks = header.blocks_with(&keys.iter().copied().filter(passes).collect_vec());
            for blocks in blocks.chunks(BLOCKS_A_LOOKUP) {
                lookups.push(self.find_in((object, header), blocks.to_vec(), keys));
            }
        }
        latest(stream::iter(lookups).buffered(PARALLEL_LOOKUPS).try_concat().await?)
    }

    /// What would lie in one `shard`, if all runs were one of so many `shards`.
    pub async fn part(&self, shard: usize, shards: usize) -> Result<Filing> {
        latest(self.entries(shard, shards).await?)
    }

    /// The entries of all runs that belong in that shard, one run after another.
    pub async fn entries(&self, shard: usize, shards: usize) -> Result<Vec<FiledRecord>> {
        let (range, mut reads) = (key_run::entries_in(shard, shards), Vec::new());
        for LedgerRun { shards: own, .. } in &self.runs {
            let [first, last] = [range.start(), range.end()].map(|key| shard_of(*key, own.len()));
            reads.extend(own[first..=last].iter().map(|object| self.within(*object, &range)));
        }
        stream::iter(reads).buffered(PARALLEL_LOOKUPS).try_concat().await
    }

    /// The entries in some `blocks` of a shard that have any of `keys`. Its filter comes in the same wave.
    async fn find_in(
        &self,
        (object, header): (ObjectRef, &LedgerShard),
        blocks: Vec<Block>,
        keys: &[u128],
    ) -> Result<Vec<FiledRecord>> {
        let filter = &self.opened[&object.id].filter;
        let read_filter = || self.site.read(object, |reads| header.filter(reads, object.id));
        let (blocks, _) = tokio::try_join!(
            self.site.blocks(object, &blocks),
            filter.get_or_try_init(read_filter)
        )?;
        Ok(entries_in(&blocks, |key| keys.binary_search(&key).is_ok())?)
    }

    async fn within(
        &self,
        object: ObjectRef,
        range: &RangeInclusive<u128>,
    ) -> Result<Vec<FiledRecord>> {
        let header = self.header(object).await?;
        self.site.read(object, |reads| header.within(reads, object.id, range)).await
    }

    async fn header(&self, object: ObjectRef) -> Result<&LedgerShard> {
        let read = || self.site.read(object, move |reads| reads.header(object));
        self.opened[&object.id].header.get_or_try_init(read).await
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

fn latest(entries: Vec<FiledRecord>) -> Result<Filing> {
    let latest = HashMap::<_, _>::from_iter(entries).into_iter();
    let filled = latest.filter(|(_, bytes)| !bytes.is_empty());
    filled.map(|(key, bytes)| Ok((key, Filed::decode(&bytes)?))).collect()
}
