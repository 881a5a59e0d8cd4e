//! Whose work something is, and how urgent. A query's calls carry this to every node.

use serde::{Deserialize, Serialize};

/// Stands for one client. The default is a node's own work.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClientId(pub u64);

impl ClientId {
    /// The client with this name. Every node gives it the same id.
    pub fn named(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name))
    }
}

/// A class of queries. Each yields to those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// No piece of the query keeps a core for long.
    #[default]
    Light,
    /// Some piece does, so each runs on a thread of its own.
    Heavy,
    /// The request says that it can wait.
    Bulk,
}

impl Lane {
    /// The most urgent first.
    pub const ALL: [Self; 3] = [Self::Light, Self::Heavy, Self::Bulk];

    /// What logs and metrics call it.
    pub const fn name(self) -> &'static str {
        ["light", "heavy", "bulk"][self as usize]
    }

    /// A quiet lane's window for each core, at most: enough to fill it with cheap queries that wait for one wave of reads.
    pub const fn resting_per_core(self) -> usize {
        match self {
            Self::Light => 32,
            Self::Heavy | Self::Bulk => 1,
        }
    }

    /// A line refuses nothing until it is this long, so a few threads that take turns never fail.
    pub const fn fewest_waiting(self) -> usize {
        match self {
            Self::Light => 16,
            Self::Heavy | Self::Bulk => 64,
        }
    }

    /// The most queries that a node coordinates at once, however little they cost.
    pub const fn most_running(self) -> usize {
        match self {
            Self::Light => 4096,
            Self::Heavy | Self::Bulk => 256,
        }
    }
}

/// What a query is given when it arrives, and keeps on every node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Priority {
    /// Who sent it.
    pub client: ClientId,
    /// Its class.
    pub lane: Lane,
}
