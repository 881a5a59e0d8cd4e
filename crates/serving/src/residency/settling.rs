//! Tells when the members have stopped changing.

use std::time::{Duration, Instant};

/// The members have settled when they have been the same for a moment, or have kept changing for long.
#[derive(Default)]
pub struct Settling {
    /// When the present run of changes began, and when it ends if no other comes.
    run: Option<(Instant, Instant)>,
}

impl Settling {
    /// How long the members must stay the same.
    pub const QUIET: Duration = Duration::from_millis(500);
    /// How long they are given to.
    pub const LONGEST: Duration = Duration::from_secs(10);

    /// Takes in a change of the members, and returns when they will have settled.
    pub fn note_change(&mut self, now: Instant) -> Instant {
        let began = self.run.filter(|(_, end)| now < *end).map_or(now, |(began, _)| began);
        self.run.insert((began, (now + Self::QUIET).min(began + Self::LONGEST))).1
    }

    /// When they will have settled, unless they have.
    pub fn ends_at(&self, now: Instant) -> Option<Instant> {
        self.run.map(|(_, end)| end).filter(|end| now < *end)
    }
}
