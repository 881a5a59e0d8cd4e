//! The sets of the columns that a shard has gained since it was written.

use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, Reads, Result};
use lakepin_segment::Dictionary;
use serde::{Deserialize, Serialize};

use crate::labels::Labels;
use crate::set_store::SetStore;

/// A mounted supplement of a shard. It overrides whatever sets were written for its columns before.
pub struct ShardSupplement {
    id: ObjectId,
    header: SupplementHeader,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SupplementHeader {
    pub shard: ObjectId,
    pub texts: Vec<i32>,
    pub filters: Vec<i32>,
    pub sets: Dictionary,
    pub labels: Vec<Labels>,
}

impl ObjectKind for SupplementHeader {
    const NAME: &str = "supplement of a shard";
    const FORMAT: u32 = 5;
}

impl ShardSupplement {
    /// Reads its header, in one wave.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Self> {
        Ok(Self { id: object.id, header: reads.header(object)? })
    }

    /// The name of its object.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// The shard whose entries it numbers.
    pub fn shard(&self) -> ObjectId {
        self.header.shard
    }

    pub(crate) fn has_text(&self, field: i32) -> bool {
        self.header.texts.contains(&field)
    }

    pub(crate) fn has_filter(&self, field: i32) -> bool {
        self.header.filters.contains(&field)
    }

    pub(crate) fn sets(&self) -> SetStore<'_> {
        SetStore { object: self.id, keyed: &self.header.sets, labels: &self.header.labels }
    }
}
