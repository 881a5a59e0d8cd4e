//! The rows of a segment that a snapshot no longer has.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result};
use serde::{Deserialize, Serialize};

use crate::{MAX_SEGMENT_ROWS, RowSet};

/// The encoded set of the dead rows.
#[derive(Serialize, Deserialize)]
struct MaskHeader(Vec<u8>);

impl ObjectKind for MaskHeader {
    const NAME: &str = "mask";
    const FORMAT: u32 = 4;
}

/// A segment's dead rows. The whole object is its header, so one read opens it.
#[derive(Debug, Clone)]
pub struct Mask {
    id: ObjectId,
    dead: RowSet,
}

/// By its name, since a mask never changes.
impl Hash for Mask {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl Mask {
    /// Lays out a mask as a new object.
    pub fn write(dead: &RowSet) -> (ObjectRef, Bytes) {
        ObjectWriter::default().finish(&MaskHeader(dead.encode()))
    }

    /// Reads a mask, in one wave.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Self> {
        let MaskHeader(encoded) = reads.header(object)?;
        Ok(Self { id: object.id, dead: RowSet::decode(&encoded, MAX_SEGMENT_ROWS)? })
    }

    /// The object's name.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// The numbers of the dead rows.
    pub fn dead(&self) -> &RowSet {
        &self.dead
    }
}
