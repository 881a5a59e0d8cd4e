//! The jobs for the two directories, as they are planned. `jobs` carries them out.

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::VectorColumn;
use lakepin_version::{RunEntry, SegmentEntry};
use serde::{Deserialize, Serialize};

/// Makes runs of new segments, or one run that covers all that several do.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cover {
    /// The runs that it replaces.
    pub runs: Vec<RunEntry>,
    /// Those of their segments that the table no longer has, sorted.
    pub gone: Vec<ObjectId>,
    /// Segments that no run covers yet, if it replaces no run.
    pub segments: Vec<SegmentEntry>,
}

/// Finds a tree in some of a table's segments.
#[derive(Clone, Serialize, Deserialize)]
pub struct Train {
    pub column: VectorColumn,
    pub dimensions: usize,
    /// The segments to sample.
    pub segments: Vec<SegmentEntry>,
    /// The share of their cells to take.
    pub share: f64,
    /// The rows of the whole table.
    pub rows: u64,
    /// What one part's points may take, if the tree must grow.
    pub part_bytes: u64,
    /// An estimate of its peak memory.
    pub memory_bytes: u64,
}

/// Makes one level of some segments' cells.
#[derive(Clone, Serialize, Deserialize)]
pub struct Enter {
    pub tree: ObjectRef,
    pub dimensions: usize,
    pub segments: Vec<SegmentEntry>,
    /// Only the task learns how many marks there are. It cuts its level into shards of at most this size,
    /// unless that takes more than so many.
    pub shard_bytes: u64,
    pub most_shards_a_stripe: u32,
}

/// Makes one shard of a level from the shards of other levels that overlap it.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeShards {
    pub tree: ObjectRef,
    pub inputs: Vec<ObjectRef>,
    /// The supplements of each.
    pub supplements: Vec<Vec<ObjectRef>>,
    /// Those of their segments that the table no longer has, sorted.
    pub gone: Vec<ObjectId>,
    pub shards_a_stripe: u32,
    /// The new shard's number in its level.
    pub number: u32,
}
