//! What the registry says of one tag. A name on a snapshot can be several tags in turn, and a restore may
//! bring any of them back, so each has a note of its own.

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

use crate::metadata::seal::TagSeal;

/// What a tag is searched with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TagNote {
    /// The snapshot.
    pub snapshot_id: i64,
    /// Its definition, unless an earlier format has left no trace of that, or it may be another index's.
    pub definition: Option<ObjectId>,
    /// The schema of its version, once that must stay. It can be read with this one and its snapshot's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema_id: Option<i32>,
    /// Whether it holds for any tag of its name on its snapshot. If not, only its seal leads to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub holds_by_name: bool,
    /// Whether it is the last that `keep` has confirmed for its name, which is then reported if it is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept: bool,
    /// Whether it was released while its tag stayed, so that not even its seal leads to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_void: bool,
    /// Since when a planner has missed the tag in the table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gone_at_ms: Option<i64>,
    /// A tag of `keep` bears this.
    #[serde(rename = "mark", default, skip_serializing_if = "Option::is_none")]
    pub(crate) seal: Option<TagSeal>,
    /// Whether release 0.5.0 let it give way when its snapshot got another definition.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) gives_way: bool,
}

impl TagNote {
    /// A note that holds for no tag yet.
    pub fn new(snapshot_id: i64, definition: ObjectId) -> Self {
        Self {
            snapshot_id,
            definition: Some(definition),
            schema_id: None,
            holds_by_name: false,
            is_kept: false,
            is_void: false,
            gone_at_ms: None,
            seal: None,
            gives_way: false,
        }
    }

    /// The note of a tag `name` of `keep` that is searched like this one.
    pub(crate) fn sealed(self, name: &str) -> Self {
        let seal =
            self.definition.map(|it| TagSeal::new(name, self.snapshot_id, it, self.schema_id));
        Self { seal: self.seal.or(seal), gone_at_ms: None, gives_way: false, ..self.undecided() }
    }

    /// The same without what `keep` and a release have decided.
    pub(crate) fn undecided(self) -> Self {
        Self { holds_by_name: false, is_kept: false, is_void: false, ..self }
    }

    /// Whether one note does for both tags.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        let key = |it: &Self| (it.snapshot_id, it.definition, it.seal);
        key(self) == key(other) && self.schema_id.zip(other.schema_id).is_none_or(|(a, b)| a == b)
    }
}
