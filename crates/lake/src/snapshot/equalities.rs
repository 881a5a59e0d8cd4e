//! What an inventory knows of a manifest's equality deletes.
//!
//! A table may have as many of those as data files. So they stay in their manifests, which are read
//! again for the few files that they may reach anew.

use serde::{Deserialize, Serialize};

use super::outline::few_partitions;
use super::{FileScope, ManifestEntries};

/// The equality deletes of one manifest.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Equalities {
    /// The sum of their digests.
    pub(super) digest: u128,
    /// Their highest sequence number.
    newest: i64,
    /// The low bits of their partitions' hashes, ascending, unless they may reach any.
    partitions: Option<Box<[u32]>>,
}

impl Equalities {
    /// Those among `entries`, if there are any.
    pub(super) fn of(entries: &ManifestEntries) -> Option<Self> {
        let partition = |scope: &FileScope| match scope {
            FileScope::Partition(hash) => Some(*hash as u32),
            _ => None,
        };
        let partitions = entries.equalities().map(|it| partition(&it.scope)).collect::<Option<_>>();
        Some(Self {
            newest: entries.equalities().map(|it| it.file.sequence_number).max()?,
            digest: entries.equalities().map(|it| it.digest()).fold(0, u128::wrapping_add),
            partitions: partitions.and_then(few_partitions),
        })
    }

    /// False only if none reaches a data file of this `partition` that was `written` at that sequence number.
    pub(super) fn may_reach(&self, partition: u64, written: i64) -> bool {
        let has_partition = |all: &[u32]| all.binary_search(&(partition as u32)).is_ok();
        self.newest > written && self.partitions.as_deref().is_none_or(has_partition)
    }
}
