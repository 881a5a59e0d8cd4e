//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, poll the catalog. The others ask a watcher, and read the
//! catalog only now and then, to check its word. A node that no watcher answers polls too, in turn.
//!
//! Each module uses only those before it:
//!
//! | Module | Holds |
//! |---|---|
//! | `knowledge` | What is known of a table, and the rules that prove it fresh. It has no I/O |
//! | `links` | The catalog and the peers, and whose turn it is at the catalog |
//! | `observer` | Learns of one table, from the catalog or from a peer |
//! | `table` | Mounts and serves what it has learnt |
//! | `tables` | Finds the tables, and says when the node is ready |

mod knowledge;
mod links;
mod observer;
mod table;
mod tables;

pub use knowledge::freshness::{Freshness, Staleness};
pub use knowledge::state::{DatedVersion, TableState};
pub use table::{ASK_EVERY, FollowedTable};
pub use tables::FollowedTables;
