//! What a task asks of a machine.

/// A task of this many rows keeps a core busy. A smaller one mostly waits for the store.
pub const BUSY_TASK_ROWS: u64 = 20_000;
/// Runs or levels of this many rows are merged in a few seconds.
const MOST_PROMPT_ROWS: u64 = 32_000_000;
/// How many small tasks count as one busy task.
pub const SHARES_PER_CORE: u64 = 4;

/// Whether queries are waiting for a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// It brings the index up to the table's head.
    Fresh,
    /// Queries cost more until it is done: it adds new segments to a directory, or keeps its runs or
    /// levels few. It has room of its own, so that it waits for neither commits nor merges.
    Prompt,
    /// It uses only what the others leave: a merge, an old snapshot or a new definition.
    Background,
}

impl Urgency {
    /// All, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Fresh, Self::Prompt, Self::Background];

    /// That of work on a directory that rewrites so many rows of its runs or levels.
    pub fn of_directory(rewritten_rows: u64) -> Self {
        if rewritten_rows <= MOST_PROMPT_ROWS { Self::Prompt } else { Self::Background }
    }
}

/// What a task needs of a machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Demand {
    /// Whether queries are waiting for it.
    pub urgency: Urgency,
    /// The rows that it goes through.
    pub rows: u64,
    /// An estimate of its peak memory.
    pub memory_bytes: u64,
}

impl Demand {
    /// Whether the task costs more than a few round trips to the store.
    pub fn is_busy(self) -> bool {
        self.rows >= BUSY_TASK_ROWS
    }

    /// Its part of the cores.
    pub fn shares(self) -> u64 {
        if self.is_busy() { SHARES_PER_CORE } else { 1 }
    }
}
