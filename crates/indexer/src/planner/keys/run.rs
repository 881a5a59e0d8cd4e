//! A run of the key index in the planner's memory, and look-ups in it.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, Reads};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use super::filter::KeyFilter;
use crate::Result;
use crate::key_run::{self, KeyedFile, RunHeader, Shard};
use crate::site::Site;

/// A shard of up to this size is read once and kept, since most keys would read much of it.
const LARGEST_KEPT_BYTES: u64 = 4 << 20;
/// A request costs the planner about as much as this many bytes of a long one.
const READ_COST_BYTES: u64 = 128 << 10;
/// One look-up takes this many keys, or if they lie closer than that, those in about so many bytes.
const KEYS_PER_LOOKUP: usize = 32;
const BYTES_PER_LOOKUP: u64 = 2 << 20;
const PARALLEL_LOOKUPS: usize = 32;

/// An opened run.
pub struct Run {
    /// Its header, then its shards.
    pub objects: Vec<ObjectRef>,
    /// Its kind of key and its files.
    pub header: RunHeader,
    starts: Vec<u32>,
    digests: HashSet<u128>,
    shards: Vec<OpenShard>,
}

/// What the planner holds of a shard.
#[derive(Default)]
struct OpenShard {
    /// Its header, and all its bytes if it is small.
    opened: OnceCell<(Shard, Option<bytes::Bytes>)>,
    /// How many keys have been looked up in the store since its filter was last asked for.
    reads: AtomicU64,
    filter: OnceLock<KeyFilter>,
    filtering: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Run {
    /// The run that has these `objects`, the first of which holds `header`.
    pub fn new(objects: Vec<ObjectRef>, header: RunHeader) -> Arc<Self> {
        Arc::new(Self {
            starts: header.starts(),
            digests: header.files.iter().map(|file| file.digest).collect(),
            shards: objects[1..].iter().map(|_| OpenShard::default()).collect(),
            objects,
            header,
        })
    }

    /// Reads a stored run's header.
    pub async fn open(site: &Site, objects: Vec<ObjectRef>) -> Result<Arc<Self>> {
        let header = site.read(objects[0], |reads| reads.header(objects[0])).await?;
        Ok(Self::new(objects, header))
    }

    /// How many entries it has.
    pub fn rows(&self) -> u64 {
        self.starts[self.header.files.len()].into()
    }

    /// Whether it holds the keys of the file with this digest.
    pub fn holds(&self, digest: &u128) -> bool {
        self.digests.contains(digest)
    }

    /// The file and the position of an entry's row.
    pub fn locate(&self, entry: u128) -> (&KeyedFile, u32) {
        let (file, position) = key_run::locate(entry, &self.starts);
        (&self.header.files[file], position)
    }

    async fn find(
        &self,
        site: &Site,
        shard: usize,
        ranges: &[RangeInclusive<u128>],
    ) -> Result<Vec<u128>> {
        let object = self.objects[1 + shard];
        let open = async || -> Result<_> {
            if object.size() > LARGEST_KEPT_BYTES {
                return Ok((site.read(object, |reads| reads.header(object)).await?, None));
            }
            let bytes = site.get_verified(object).await?;
            Ok((Reads::of_objects([(object.id, bytes.clone())]).header(object)?, Some(bytes)))
        };
        let (header, kept) = self.shards[shard].opened.get_or_try_init(open).await?;
        match kept {
            Some(bytes) => {
                Ok(header.find(&Reads::of_objects([(object.id, bytes.clone())]), object, ranges)?)
            }
            None => {
                let filter = self.shards[shard].filter.get();
                let mut ranges = ranges.to_vec();
                ranges.retain(|key| filter.is_none_or(|filter| filter.may_hold(*key.start())));
                site.read(object, |reads| header.find(reads, object, &ranges)).await
            }
        }
    }

    /// Counts so many look-ups in a shard. Once they have cost as much as reading all of it would, that
    /// is done in the background, to make its filter.
    fn count_reads(self: &Arc<Self>, site: &Arc<Site>, shard: usize, keys: usize) {
        let (object, own) = (self.objects[1 + shard], &self.shards[shard]);
        let reads = own.reads.fetch_add(keys as u64, Ordering::Relaxed) + keys as u64;
        let mut filtering = own.filtering.lock();
        let is_due = object.size() > LARGEST_KEPT_BYTES && reads * READ_COST_BYTES >= object.size();
        if !is_due
            || own.filter.get().is_some()
            || filtering.as_ref().is_some_and(|it| !it.is_finished())
        {
            return;
        }
        own.reads.store(0, Ordering::Relaxed);
        let (run, site) = (Arc::downgrade(self), site.clone());
        *filtering = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            match (KeyFilter::read(&site, object).await, run.upgrade()) {
                (Ok(filter), Some(run)) => _ = run.shards[shard].filter.set(filter),
                (Err(error), _) => tracing::debug!(%error, "cannot make a filter of keys"),
                _ => {}
            }
        })));
    }
}

/// The entries of `runs` that lie in the ascending `ranges`, each of which is one key's.
pub fn find<'a>(
    site: &'a Arc<Site>,
    runs: &'a [Arc<Run>],
    ranges: &'a [RangeInclusive<u128>],
) -> BoxStream<'a, Result<(&'a Run, Vec<u128>)>> {
    let mut lookups = Vec::new();
    // A key costs a read in each run whatever its size, so the smallest get the room for filters.
    let mut filter_bytes = 0;
    for run in runs.iter().sorted_by_key(|run| run.rows()) {
        filter_bytes += run.rows() * KeyFilter::BYTES_A_KEY;
        let shard_of =
            |range: &RangeInclusive<u128>| key_run::shard_of(*range.start(), run.shards.len());
        let by_shard = ranges.chunk_by(|a, b| shard_of(a) == shard_of(b));
        for ranges in by_shard {
            let shard = shard_of(&ranges[0]);
            if filter_bytes <= site.machine.key_filter_bytes() {
                run.count_reads(site, shard, ranges.len());
            }
            let parts = run.objects[1 + shard].size().div_ceil(BYTES_PER_LOOKUP) as usize;
            let some = ranges.chunks(KEYS_PER_LOOKUP.max(ranges.len().div_ceil(parts)));
            lookups.extend(some.map(|ranges| (&**run, shard, ranges)));
        }
    }
    let count = lookups.len();
    let look_up = move |index: usize| {
        let (run, shard, ranges) = lookups[index];
        async move { Ok((run, run.find(site, shard, ranges).await?)) }.boxed()
    };
    stream::iter(0..count).map(look_up).buffer_unordered(PARALLEL_LOOKUPS).boxed()
}
