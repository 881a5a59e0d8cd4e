//! The *seal* by which a tag of `keep` says what it is searched with.
//!
//! It lies in the last digits of the tag's endless age, the only field of a tag that is ours to choose.
//! So it goes wherever the tag goes, through a restore, a clone or a replace, and ends with the tag.

use iceberg::spec::{SnapshotReference, SnapshotRetention};
use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// In milliseconds that is 35 years, so a sealed age still ends after the last time that can be written.
const SEALS: i64 = 1 << 40;

/// By how much a tag's maximum age falls short of the greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TagSeal(i64);

impl TagSeal {
    /// That of all the tags that releases up to 0.4.0 have kept.
    pub const PLAIN: Self = Self(0);

    /// That of the tag `name` on a snapshot, which is searched with this definition and later schema.
    pub fn new(name: &str, snapshot_id: i64, definition: ObjectId, schema_id: Option<i32>) -> Self {
        let meaning = format!("{snapshot_id} {definition} {} {name}", schema_id.unwrap_or(-1));
        Self(xxh3_64(meaning.as_bytes()).cast_signed().rem_euclid(SEALS))
    }

    /// The one that `tag` bears, if any.
    pub fn of(tag: &SnapshotReference) -> Option<Self> {
        let SnapshotRetention::Tag { max_ref_age_ms } = tag.retention else { return None };
        i64::MAX.checked_sub(max_ref_age_ms?).filter(|short| *short < SEALS).map(Self)
    }

    /// A tag that bears it. Without an age of its own, that would take on any default of the table.
    pub fn on(self, snapshot_id: i64) -> SnapshotReference {
        let max_ref_age_ms = Some(i64::MAX - self.0);
        SnapshotReference::new(snapshot_id, SnapshotRetention::Tag { max_ref_age_ms })
    }
}
