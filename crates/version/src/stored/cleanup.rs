//! What the state says to clean-up.

use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef};
use serde::{Deserialize, Serialize};

use crate::stored::entry::VersionEntry;
use crate::times::{GRACE_MS, wall_clock_ms};

/// What clean-up may delete, and what it spares although no snapshot needs it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cleanup {
    condemned: Option<ObjectRef>,
    /// Each with the time at which it was replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    altered_away: Vec<(VersionEntry, i64)>,
}

/// The names of some objects.
#[derive(Serialize, Deserialize)]
pub(crate) struct ObjectList(pub Vec<ObjectId>);

impl ObjectKind for ObjectList {
    const NAME: &str = "list of objects";
    const FORMAT: u32 = 4;
}

impl Cleanup {
    /// The [`ObjectList`] of what may be deleted at any time.
    pub fn condemned(&self) -> Option<ObjectRef> {
        self.condemned
    }

    pub fn condemn(&mut self, list: Option<ObjectRef>) {
        self.condemned = list;
    }

    /// The last versions from before the alters that may have been a clone's, newest first. A second
    /// alter starts from them, and so undoes the first without a rebuild.
    pub fn altered_away(&self) -> impl Iterator<Item = VersionEntry> {
        self.altered_away.iter().rev().map(|&(entry, _)| entry)
    }

    /// Adds one of those.
    pub fn spare(&mut self, replaced: VersionEntry) {
        self.altered_away.push((replaced, wall_clock_ms()));
    }

    pub fn forget_lapsed(&mut self) {
        self.altered_away.retain(|(_, at_ms)| wall_clock_ms() - at_ms < GRACE_MS);
    }
}
