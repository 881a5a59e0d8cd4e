//! Reads and writes the registry and the files in an index's folder.

pub(crate) mod census;
mod choices;
pub(crate) mod graph;
pub(crate) mod log;
pub(crate) mod old_indexers;
pub(crate) mod progress;
pub(crate) mod registries;
pub(crate) mod registry_file;
pub(crate) mod reports;
pub(crate) mod state_file;
pub(crate) mod store;
pub(crate) mod strays;
pub(crate) mod upgrade;
