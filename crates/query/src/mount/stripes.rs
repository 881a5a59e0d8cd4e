//! The stripes of a version's directories of cells, which their owners keep in memory.
//!
//! Every vector query needs every stripe, so each is placed several times over. A *copy* is one such
//! part, and has owners as a segment does.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cells::{Shard, ShardSupplement, Tree};
use lakepin_segment::RowSet;
use lakepin_version::{CellDirectory, Root};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use super::Objects;
use crate::admission::cores;
use crate::failure::Result;

/// A directory has at least so many copies of its stripes together, if its size allows. It takes about a third
/// of a query's work, so their owners can serve some thousands of queries a second.
const COPIES: u32 = 16;
/// Each stripe has at least so many, likewise. More stripes come only with more rows, and each then has more work.
const COPIES_A_STRIPE: u32 = 4;
/// A stripe's shards are read side by side, up to about this size together.
const MOUNTING_BYTES: u64 = 512 << 20;
/// Then their marks are joined, up to this size together. A node holds that much twice for about a second.
const JOINED_MARK_BYTES: usize = 1 << 30;

/// One copy of a stripe.
#[derive(Clone)]
pub struct StripeCopy {
    /// The same for its successors in later versions, which thus have the same owners.
    pub id: ObjectId,
    /// That of the stripe's first copy.
    pub first_id: ObjectId,
    pub number: u32,
    pub tree: ObjectRef,
    pub shards: Arc<[ObjectRef]>,
    /// Those of each shard.
    pub supplements: Arc<[Vec<ObjectRef>]>,
}

impl StripeCopy {
    /// Those of the `directories` of the `index` at this location. A directory's copy `i` is of its stripe `i % stripes`.
    pub(super) fn of(index: &str, directories: &[CellDirectory]) -> Vec<Self> {
        let of_directory = |directory: &CellDirectory| {
            let (field, tree) = (directory.column.field, directory.tree);
            let stripes = (0..directory.stripes).map(|it| {
                (it, directory.shards_of(it).collect(), directory.supplements_of(it).collect())
            });
            let copies = (0..copies(directory)).zip(stripes.collect_vec().into_iter().cycle());
            let copy = |(copy, (number, shards, supplements))| {
                let [id, first_id] = [copy, number].map(|it| ObjectId::derived((index, field, it)));
                Self { id, first_id, number, tree, shards, supplements }
            };
            copies.map(copy).collect_vec()
        };
        directories.iter().flat_map(of_directory).collect()
    }

    pub(super) fn mount_key(&self) -> ObjectId {
        ObjectId::derived((self.tree.id, &self.shards, &self.supplements))
    }
}

fn copies(directory: &CellDirectory) -> u32 {
    let wanted = COPIES.div_ceil(directory.stripes.max(1)).max(COPIES_A_STRIPE);
    wanted.min(directory.most_copies.max(1)) * directory.stripes
}

/// A stripe as its owners hold it.
pub struct MountedStripe {
    pub tree: Arc<Tree>,
    pub number: u32,
    pub shards: Vec<Arc<Shard>>,
    /// Those of each shard.
    pub supplements: Vec<Vec<Arc<ShardSupplement>>>,
}

impl MountedStripe {
    pub(super) async fn mount(objects: &Arc<Objects>, copy: &StripeCopy) -> Result<Arc<Self>> {
        let open = async || {
            let mounts = copy.shards.iter().map(|it| mount_shard(objects, *it)).collect_vec();
            let at_once = shards_at_once(copy.shards.iter().copied());
            let shards = stream::iter(mounts).buffered(at_once).try_collect::<Vec<_>>();
            let open_all = |all: &Vec<ObjectRef>| {
                try_join_all(
                    all.iter().map(|it| objects.open(*it, ShardSupplement::open)).collect_vec(),
                )
            };
            let supplements = try_join_all(copy.supplements.iter().map(open_all).collect_vec());
            let (tree, shards, supplements) =
                tokio::try_join!(objects.open(copy.tree, Tree::open), shards, supplements)?;
            // Further threads get this one's priority, which is low unless queries wait.
            let due = Mutex::new(shards.iter());
            let next = || due.lock().next();
            let find = || std::iter::from_fn(next).for_each(|it| it.find_inward_marks(&tree));
            block_in_place(|| {
                cores::on_threads(at_once.min(shards.len()).min(cores::machine_cores()), &find);
                Shard::join_marks(shards.iter().map(Arc::as_ref), JOINED_MARK_BYTES);
            });
            Ok(Self { tree, number: copy.number, shards, supplements })
        };
        objects.mounts.get_or_open(copy.mount_key(), open).await
    }
}

/// A shard takes twice its memory until it is open. Checking and copying a large one would hold up the
/// thread's other tasks for a few hundred milliseconds.
pub async fn mount_shard(objects: &Arc<Objects>, shard: ObjectRef) -> Result<Arc<Shard>> {
    let open = || objects.open_large(shard, |reads, it| block_in_place(|| Shard::open(reads, it)));
    objects.mounts.get_or_open(shard.id, open).await.map(Arc::unwrap_or_clone)
}

/// How many of some `shards` to mount side by side.
pub fn shards_at_once(shards: impl Iterator<Item = ObjectRef>) -> usize {
    MOUNTING_BYTES.div_ceil(shards.map(|it| it.size()).fold(1, u64::max)) as usize
}

/// What a version knows of one column's directory.
pub struct CellCoverage {
    pub field: i32,
    /// The segments that it covers, and their rows.
    pub segments: RowSet,
    pub rows: u64,
    /// For each stripe, the indexes of its copies among the version's.
    pub copies: Vec<Vec<u32>>,
}

/// A version's directories of cells.
pub struct Cells {
    /// Those that fit its columns.
    coverages: Vec<CellCoverage>,
    pub(super) index_of: HashMap<ObjectId, u32>,
    /// By copy and shard, the index of each of that shard's segments.
    pub(super) indexes: Vec<OnceLock<Vec<Vec<Option<u32>>>>>,
}

impl Cells {
    pub(super) fn of(root: &Root) -> Self {
        let ids =
            root.segments.iter().map(|entry| entry.segment.id).filter(|_| !root.cells.is_empty());
        let index_of: HashMap<_, _> = ids.zip(0..).collect();
        let (mut coverages, mut end) = (Vec::new(), 0);
        for directory in &root.cells {
            let (field, first) = (directory.column.field, end);
            end += copies(directory);
            if root.columns.vectors.contains(&directory.column)
                && root.dimensions.get(&field) == Some(&directory.dimensions)
            {
                let segments: RowSet =
                    directory.segments().filter_map(|id| index_of.get(&id).copied()).collect();
                let rows =
                    segments.iter().map(|it| u64::from(root.segments[it as usize].rows)).sum();
                let of_stripe =
                    |stripe| (first + stripe..end).step_by(directory.stripes as usize).collect();
                let copies = (0..directory.stripes).map(of_stripe).collect();
                coverages.push(CellCoverage { field, segments, rows, copies });
            }
        }
        Self { coverages, index_of, indexes: vec![OnceLock::new(); end as usize] }
    }

    /// The directory of a vector column, if it has one.
    pub fn coverage(&self, field: i32) -> Option<&CellCoverage> {
        self.coverages.iter().find(|coverage| coverage.field == field)
    }
}
