//! Lets a caller see where a search spends its time.

/// A kind of work in a search.
#[derive(Debug, Clone, Copy)]
pub enum WorkKind {
    /// Finding the entries that may match.
    Sets,
    /// Ranking the regions and the groups.
    Groups,
    /// Choosing the next groups, and their matching entries.
    Picking,
    /// Scoring the entries' first layers.
    First,
    /// Scoring both layers of the best.
    Second,
    /// Tallying those, and making the list.
    Odds,
}

impl WorkKind {
    /// In the order of their numbers.
    pub const ALL: [Self; 6] =
        [Self::Sets, Self::Groups, Self::Picking, Self::First, Self::Second, Self::Odds];
}

/// Hears of each piece of a search's work.
pub trait WorkMeter {
    /// The work since the last call was of this `stage`. It had to read so much `memory`: bytes that
    /// follow one another, and scattered lines.
    fn lap(&mut self, stage: WorkKind, memory: &dyn Fn() -> (usize, usize));
}

impl WorkMeter for () {
    fn lap(&mut self, _: WorkKind, _: &dyn Fn() -> (usize, usize)) {}
}
