//! A request for a snapshot, and its answer.

use serde::{Deserialize, Serialize};

use crate::index::protection::Protection;
use crate::stored::entry::VersionEntry;

/// The snapshot that a query asks for.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WantedSnapshot {
    /// This snapshot or a descendant of it on `main`.
    AtLeast(i64),
    /// Just this snapshot.
    Exact(i64),
    /// The snapshot that this tag or branch points at.
    Ref(String),
    /// The snapshot that was the head of `main` at this time, in milliseconds since 1970.
    AsOf(i64),
    /// The current version, if `main` leads through the one snapshot to the other.
    Line {
        /// The ancestor.
        from: i64,
        /// Its descendant, or itself.
        to: i64,
    },
    /// What keeps this snapshot's files from expiry.
    Protected(i64),
    /// The current version if the one snapshot descends from the other, wherever `main` leads, and
    /// `Stranded` if it does not. Where the history between them is lost, it is answered as `AtLeast` is.
    Descent {
        /// The ancestor.
        from: i64,
        /// Its descendant, or itself.
        to: i64,
    },
    /// Just this snapshot, also if it has expired but was served within the hold.
    Held(i64),
}

/// What one state of a table says to a request for a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// This version answers it. For `AtLeast` it is the current one, whose freshness is the
    /// caller's to prove.
    Root(VersionEntry),
    /// No such snapshot or ref is known. A later state of the table may have it.
    Unknown,
    /// The version of this snapshot is not published yet.
    NotIndexedYet(i64),
    /// For `AtLeast`: `main` may still take it up, from this branch or else from
    /// write-audit-publish.
    Aside(Option<String>),
    /// For `AtLeast`: `main` held it, and has moved to a line that does not.
    Abandoned,
    /// For `AtLeast`: `main` took up its changes as this other snapshot.
    CherryPicked(i64),
    /// For `AtLeast`: nothing shows that `main` ever held it, and no branch leads to it.
    Stranded,
    /// The table no longer retains it. For `AtLeast`: the history between it and the head expired
    /// unseen, so that nothing shows whether the head descends from it.
    Expired,
    /// For `AtLeast`: part of the history has expired, and the indexer has yet to look for it in the
    /// table's earlier metadata files.
    Untraced,
    /// It is older than the index, and will never have a version.
    BeforeIndex,
    /// For `Protected`, of a retained snapshot.
    Protected(Protection),
    /// For `Ref`: the tag was not kept, so nothing shows which definition it has.
    UnknownDefinition,
    /// For `Ref`: the name was kept and not released, but the table shows no such tag.
    LostTag,
}

impl Resolution {
    /// Whether `main` has left the snapshot, or has gone on without it.
    pub fn is_off_main(&self) -> bool {
        matches!(self, Self::Abandoned | Self::Stranded | Self::CherryPicked(_))
    }
}
