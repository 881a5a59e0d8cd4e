//! Follows the commits of indexed tables and publishes their index versions.
//!
//! Every indexer watches every indexed table (`watch`). For each table one of them is the planner
//! (`planner`): it compares each new snapshot with the last version (`plan`), has the difference
//! built by tasks (`jobs`) that any indexer may take (`work`), and publishes the result.
//!
//! Each of these layers uses only those before it: `machine`, `site`, `plan`, `jobs`, `work`, `planner`, `watch`.

mod added_fingerprints;
mod backoff;
mod config;
mod demand;
mod drops;
mod error;
mod filter;
mod fingerprint;
mod jobs;
mod key_run;
mod ledger_run;
mod machine;
mod plan;
mod planner;
mod scratch;
mod sharing;
mod site;
mod uploads;
mod verify;
mod watch;
mod work;
mod work_folder;

pub use config::IndexerConfig;
pub use error::{Error, Result};
pub use verify::{CheckShare, Verification, verify, verify_part};
pub use watch::run;
