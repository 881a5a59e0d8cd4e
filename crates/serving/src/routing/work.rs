//! What a round is for, and how closely it is watched.

use std::time::Duration;

/// How often to check a round while it lasts.
pub const CHECK_EVERY: Duration = Duration::from_millis(40);
/// A node that has fallen silent is not suspected any sooner, and most store reads have ended.
const FIRST_CHECK_AFTER: Duration = Duration::from_millis(125);

/// What kind of work a round asks for.
#[derive(Clone, Copy)]
pub struct RoundWork {
    /// Whether it is small enough to do twice when a call has stalled.
    pub light: bool,
    /// Whether it keeps to no side, since it is so long that all first owners together do it sooner.
    pub is_wide: bool,
    /// Whether the round is to find out which items fail, and to go on without them.
    pub partial: bool,
    /// Any random number. Rounds with the same one tend to choose the same nodes.
    pub seed: u64,
}

impl RoundWork {
    /// When to check the round for the first time.
    pub fn first_check_after(&self) -> Duration {
        if self.partial { CHECK_EVERY } else { FIRST_CHECK_AFTER }
    }
}
