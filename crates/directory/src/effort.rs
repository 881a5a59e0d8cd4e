//! What a search of a run may cost.

/// How much of a run a search may read. More rules out more segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// Only the outline, so it never waits.
    Bounds,
    /// Also the hashes of single keys.
    Keys,
    /// Also the lists of values and of terms.
    Everything,
}
