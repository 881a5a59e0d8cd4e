//! What an indexer may use of its machine.

use std::num::NonZero;

use lakepin_version::Timing;

/// The memory for each core, unless a total is given.
const MEMORY_BYTES_PER_CORE: u64 = 1 << 30;
/// With less than this, merges could not make segments of the usual size.
const LEAST_DEFAULT_MEMORY_BYTES: u64 = 2 << 30;

/// What an indexer may use of its machine.
#[derive(Debug, Clone, Copy)]
pub struct IndexerConfig {
    /// How many cores its tasks keep busy.
    pub cores: NonZero<usize>,
    /// The most memory that its tasks take together, by their estimates. Half of it bounds the size
    /// of the segments that it plans.
    pub memory_bytes: u64,
    /// The times of publishing and clean-up. Only tests have a reason to change them.
    pub timing: Timing,
    /// How many data files a planner holds at a time, in place of the usual numbers. It lets tests
    /// treat a small table as a large one.
    pub files_in_memory: Option<usize>,
    /// Segments and trees are built as for a table of at least so many rows. It lets benchmarks rehearse
    /// a table that fits no single machine.
    pub least_table_rows: u64,
}

impl IndexerConfig {
    /// These cores, with the default memory for them.
    pub fn with_cores(cores: NonZero<usize>) -> Self {
        let memory_bytes = cores.get() as u64 * MEMORY_BYTES_PER_CORE;
        Self {
            cores,
            memory_bytes: memory_bytes.max(LEAST_DEFAULT_MEMORY_BYTES),
            timing: Timing::default(),
            files_in_memory: None,
            least_table_rows: 0,
        }
    }
}

impl Default for IndexerConfig {
    /// All the cores that this process may run on.
    fn default() -> Self {
        Self::with_cores(std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN))
    }
}
