//! What a round is for, and how closely it is watched.

use std::time::{Duration, Instant};

/// How often to check a round while it lasts.
pub const CHECK_EVERY: Duration = Duration::from_millis(40);
/// A node that has fallen silent is not suspected any sooner, and most store reads have ended.
const FIRST_CHECK_AFTER: Duration = Duration::from_millis(125);

/// What kind of work a round asks for.
#[derive(Clone, Copy)]
pub struct RoundWork {
    /// Whether it is small enough to do twice when a node that is up is slow.
    pub light: bool,
    /// Present if the round is to find out which items fail, and to go on without them. Calls that
    /// are unanswered at this time are then repeated item by item.
    pub isolate_from: Option<Instant>,
    /// Any random number. Rounds with the same one tend to choose the same nodes.
    pub seed: u64,
}

/// Some rounds, by the side of a table's home that they ask first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// Those of one side.
    Left,
    /// Those of the other.
    Right,
    /// All of them.
    Every,
}

impl RoundWork {
    /// When to check the round for the first time.
    pub fn first_check_after(&self) -> Duration {
        if self.isolate_from.is_some() { CHECK_EVERY } else { FIRST_CHECK_AFTER }
    }

    /// Whether it is one of those of a `turn`. Long work keeps to no side, since all first owners
    /// together do it sooner.
    pub(super) fn is_of(&self, turn: Turn) -> bool {
        let own = if self.seed >> 31 & 1 == 0 { Turn::Left } else { Turn::Right };
        turn == Turn::Every || self.light && turn == own
    }
}
