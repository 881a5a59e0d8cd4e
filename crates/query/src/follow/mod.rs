//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too.

mod damage;
mod discover;
mod heads;
mod observation;
mod serve;
mod sleep;
mod status;
mod store;
mod table;
mod watch;

pub use table::{State, Table};
