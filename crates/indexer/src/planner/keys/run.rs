//! A run of the key index in the planner's memory, and look-ups in it.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::Result;
use crate::filter::Filter;
use crate::key_run::{self, KeyKind, KeyShard};
use crate::plan::key_files::RunFiles;
use crate::site::Site;

/// A shard of up to this size is read once and kept, since most keys would read much of it.
const LARGEST_KEPT_BYTES: u64 = 4 << 20;
/// That goes for the smallest runs, until they take this much.
const MOST_KEPT_BYTES: u64 = 32 << 20;
/// A request costs the planner about as much as this many bytes of a long one.
const READ_COST_BYTES: u64 = 128 << 10;
/// One look-up takes this many keys, or if they lie closer than that, those in about so many bytes.
const KEYS_PER_LOOKUP: usize = 32;
const BYTES_PER_LOOKUP: u64 = 2 << 20;
const PARALLEL_LOOKUPS: usize = 32;

/// A shard is held whole while its filter is made, so few are made at once.
static FILTERING_TURNS: Semaphore = Semaphore::const_new(2);

/// An opened run.
pub struct OpenKeyRun {
    /// Its files.
    pub files: RunFiles,
    shards: Vec<(ObjectRef, OpenShard)>,
}

/// What the planner holds of a shard.
#[derive(Default)]
struct OpenShard {
    /// Its header, and all its bytes if it is small.
    opened: OnceCell<(KeyShard, Option<bytes::Bytes>)>,
    /// How many keys have been looked up in the store since its filter was last asked for.
    reads: AtomicU64,
    filter: OnceLock<Filter>,
    filtering: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl OpenKeyRun {
    /// The run that has these `files` and `shards`.
    pub fn new(files: RunFiles, shards: Vec<ObjectRef>) -> Arc<Self> {
        let shards = shards.into_iter().map(|shard| (shard, OpenShard::default())).collect();
        Arc::new(Self { files, shards })
    }

    /// Reads a stored run's header.
    pub async fn open(site: &Site, mut objects: Vec<ObjectRef>) -> Result<Arc<Self>> {
        Ok(Self::new(RunFiles::open(site, objects.remove(0)).await?, objects))
    }

    /// Tells it from other runs.
    pub fn id(&self) -> ObjectId {
        self.files.object.id
    }

    /// The list of its files, then its shards.
    pub fn objects(&self) -> Vec<ObjectRef> {
        [self.files.object].into_iter().chain(self.shards.iter().map(|it| it.0)).collect()
    }

    /// What its keys are made of.
    pub fn kind(&self) -> &KeyKind {
        &self.files.header.kind
    }

    /// How many entries it has.
    pub fn rows(&self) -> u64 {
        self.files.header.rows
    }

    /// The entries of a `shard` in some `ranges`. If the shard is read for the first time, it `keeps` it.
    async fn find(
        &self,
        site: &Site,
        (shard, keeps): (usize, bool),
        ranges: &[RangeInclusive<u128>],
    ) -> Result<Vec<u128>> {
        let (object, own) = (self.shards[shard].0, &self.shards[shard].1);
        let open = async || -> Result<_> {
            if !keeps {
                return Ok((site.read(object, |reads| reads.header(object)).await?, None));
            }
            let bytes = site.get_verified(object).await?;
            Ok((Reads::of_objects([(object.id, bytes.clone())]).header(object)?, Some(bytes)))
        };
        let (header, kept) = own.opened.get_or_try_init(open).await?;
        match kept {
            Some(bytes) => {
                Ok(header.find(&Reads::of_objects([(object.id, bytes.clone())]), object, ranges)?)
            }
            None => {
                let mut ranges = Cow::from(ranges);
                if let Some(filter) =
                    own.filter.get().filter(|_| !header.is_outnumbered_by(&ranges))
                {
                    ranges.to_mut().retain(|key| filter.may_hold(*key.start()));
                }
                site.read(object, |reads| header.find(reads, object, &ranges)).await
            }
        }
    }

    /// Counts so many look-ups in a shard. Once they have cost as much as reading all of it would, that
    /// is done in the background, to make its filter.
    fn count_reads(self: &Arc<Self>, site: &Arc<Site>, shard: usize, keys: usize) {
        let (object, own) = (self.shards[shard].0, &self.shards[shard].1);
        let reads = own.reads.fetch_add(keys as u64, Ordering::Relaxed) + keys as u64;
        let mut filtering = own.filtering.lock();
        let is_due = reads * READ_COST_BYTES >= object.size();
        if !is_due
            || own.filter.get().is_some()
            || filtering.as_ref().is_some_and(|it| !it.is_finished())
        {
            return;
        }
        own.reads.store(0, Ordering::Relaxed);
        let (run, site) = (Arc::downgrade(self), site.clone());
        *filtering = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            match (read_filter(&site, object).await, run.upgrade()) {
                (Ok(filter), Some(run)) => _ = run.shards[shard].1.filter.set(filter),
                (Err(error), _) => tracing::debug!(%error, "cannot make a filter of keys"),
                _ => {}
            }
        })));
    }
}

async fn read_filter(site: &Site, object: ObjectRef) -> Result<Filter> {
    let _turn = FILTERING_TURNS.acquire().await;
    let bytes = site.get_verified(object).await?;
    let make = move || {
        let reads = Reads::of_objects([(object.id, bytes)]);
        let all = [key_run::entries_in(0, 1)];
        Ok(Filter::of(reads.header::<KeyShard>(object)?.find(&reads, object, &all)?.into_iter()))
    };
    tokio::task::spawn_blocking(make).await?
}

/// The entries of `runs` that lie in the ascending `ranges`, each of which is one key's.
pub fn find<'a>(
    site: &'a Arc<Site>,
    runs: &'a [Arc<OpenKeyRun>],
    ranges: &'a [RangeInclusive<u128>],
) -> BoxStream<'a, Result<(&'a OpenKeyRun, Vec<u128>)>> {
    let mut lookups = Vec::new();
    // A key costs a read in each run whatever its size, so the smallest get the room for filters.
    let mut rows = 0;
    for run in runs.iter().sorted_by_key(|run| run.rows()) {
        rows += run.rows();
        let shard_of =
            |range: &RangeInclusive<u128>| key_run::shard_of(*range.start(), run.shards.len());
        let by_shard = ranges.chunk_by(|a, b| shard_of(a) == shard_of(b));
        for ranges in by_shard {
            let shard = shard_of(&ranges[0]);
            let bytes = run.shards[shard].0.size();
            let keeps =
                bytes <= LARGEST_KEPT_BYTES && rows * size_of::<u128>() as u64 <= MOST_KEPT_BYTES;
            if !keeps && rows * Filter::BYTES_A_HASH <= site.machine.key_filter_bytes() {
                run.count_reads(site, shard, ranges.len());
            }
            let parts = bytes.div_ceil(BYTES_PER_LOOKUP) as usize;
            let some = ranges.chunks(KEYS_PER_LOOKUP.max(ranges.len().div_ceil(parts)));
            lookups.extend(some.map(|ranges| (&**run, (shard, keeps), ranges)));
        }
    }
    let count = lookups.len();
    let look_up = move |index: usize| {
        let (run, shard, ranges) = lookups[index];
        async move { Ok((run, run.find(site, shard, ranges).await?)) }.boxed()
    };
    stream::iter(0..count).map(look_up).buffer_unordered(PARALLEL_LOOKUPS).boxed()
}
