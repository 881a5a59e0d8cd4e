//! What a snapshot holds: its data files, and the rows that are deleted from them.

mod age;
mod avro;
mod bounds;
mod diff;
mod equalities;
mod equality;
mod inventory;
mod key_ranges;
mod list;
mod manifests;
mod outline;
mod passes;
mod positions;
mod scope;
mod slot;

use std::hash::Hash;
use std::num::Wrapping;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::to_bytes;
use lakepin_pages::FileFacts;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

pub use self::age::Moment;
pub use self::bounds::Bounds;
pub use self::diff::Diff;
pub use self::inventory::{Differing, FileSums, Inventory, InventoryItem, SlotSums, StoredSlots};
pub use self::key_ranges::KeyRanges;
pub use self::list::Manifest;
pub use self::manifests::ManifestEntries;
pub use self::outline::{FilesOutline, ManifestOutline};
pub use self::passes::Deletes;
pub use self::scope::{Delete, DeleteIndex, FileScope};
pub use self::slot::{ManifestListing, Slot, Slots, key_of};
use crate::{Error, Result, Table};

const PARALLEL_READS: usize = 256;

/// A sum over rows, each of which counts as its file's digest. Two sets of rows of equal weight have
/// equally many rows in each file.
pub type Weight = Wrapping<u128>;

/// A data file of a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveFile {
    /// Where it lies, as its manifest spells it.
    pub location: Arc<str>,
    /// Its length in bytes.
    pub size: u64,
    /// Its rows, deleted ones included.
    pub rows: u64,
    /// Its data sequence number, its first row id and its partition's values.
    pub facts: FileFacts,
    /// A hash of its partition's spec and values.
    pub partition: u64,
    /// The snapshot that added it, which tells it from an earlier file of its name.
    pub added_by: Option<i64>,
    /// The delete files that may remove rows from it, in the order of [`DeleteFile`].
    pub deletes: Vec<Arc<DeleteFile>>,
    /// It is known only where the file was read from its manifest.
    #[serde(skip)]
    pub moment: Moment,
}

impl LiveFile {
    /// A hash of all that its manifest says of it. Its deletes do not count.
    pub fn digest(&self) -> u128 {
        let Self { location, size, rows, facts, partition, added_by, deletes: _, moment: _ } = self;
        stored_digest(&(location, size, rows, facts, partition), *added_by)
    }

    /// The weight of so many of its `rows`.
    pub fn weight(&self, rows: u64) -> Weight {
        Wrapping(self.digest()) * Wrapping(rows.into())
    }

    /// The file as its manifest lists it.
    pub fn without_deletes(&self) -> Self {
        Self { deletes: Vec::new(), ..self.clone() }
    }

    /// Whether `later`, which has the same location, is the same file with the same rows. One that
    /// another commit added may have been written anew.
    pub fn has_rows_of(&self, later: &Self) -> bool {
        (self.size, self.rows) == (later.size, later.rows)
            && self.facts.constants == later.facts.constants
            && self.facts.sequence_number == later.facts.sequence_number
            && (self.added_by.is_none() || self.added_by == later.added_by)
    }
}

/// Ledgers store it, so it must not change.
fn stored_digest(facts: &impl Serialize, added_by: Option<i64>) -> u128 {
    let mut bytes = to_bytes(facts);
    bytes.extend(added_by.into_iter().flat_map(i64::to_le_bytes));
    xxhash_rust::xxh3::xxh3_128(&bytes)
}

/// A file of deletes. They sort by sequence number first, so later commits add to the end.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeleteFile {
    /// Its data sequence number.
    pub sequence_number: i64,
    /// Where it lies.
    pub location: Arc<str>,
    /// How it names rows.
    pub kind: DeleteKind,
    /// Its length in bytes.
    pub size: u64,
    /// The snapshot that added it, which tells it from an earlier file of its name.
    pub added_by: Option<i64>,
}

/// How a delete file names rows.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DeleteKind {
    /// By data file and position, in Parquet.
    Positions,
    /// By a bitmap of one data file's positions, in a Puffin file.
    Vector {
        /// Where the blob starts.
        offset: u64,
        /// The blob's length.
        len: u64,
    },
    /// By their values of these fields.
    Equality(Vec<i32>),
}

impl Table {
    /// The positions that `file.deletes` remove. With only some of a file's deletes there, such as
    /// the new ones, it gives what those remove.
    pub async fn deleted_positions(&self, file: &LiveFile) -> Result<RoaringTreemap> {
        let reads: Vec<_> = file.deletes.iter().map(|delete| self.named_by(delete, file)).collect();
        let by_position = stream::iter(reads)
            .buffer_unordered(PARALLEL_READS)
            .try_fold(RoaringTreemap::new(), |all, some| std::future::ready(Ok(all | some)));
        let (by_position, by_value) = tokio::try_join!(by_position, self.deleted_by_value(file))?;
        let mut deleted = by_position | by_value;
        deleted.remove_range(file.rows..);
        Ok(deleted)
    }
}

fn listed_twice(location: &str) -> Error {
    Error::Unreadable(format!(
        "the snapshot lists {location} twice, so its rows have no single address"
    ))
}
