//! How the indexers of a table share work through its index location.
//!
//! Nothing here is needed for correctness. A task's outcome depends only on the task, so running it
//! twice wastes only time, and of two planners only one can publish.

mod exchange;
mod folder;
mod lease;
mod worker;

pub use exchange::{Batch, Exchange};
pub use folder::{File, Folder, Listing};
pub use lease::{Lease, Progress};
pub use worker::serve;

use std::time::Duration;

/// How often a busy planner or worker rewrites its file as a sign of life.
const BEAT_INTERVAL: Duration = Duration::from_secs(1);
/// One whose file has not changed for this long is taken for dead. S3 lists times in whole seconds.
const BEAT_TIMEOUT: Duration = Duration::from_secs(3);
