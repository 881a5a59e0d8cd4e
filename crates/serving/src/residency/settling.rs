//! Tells when the members have stopped changing, and so what is worth fetching meanwhile.

use std::time::{Duration, Instant};

use super::Urgency;

/// The members have settled when they have been the same for a moment, or have kept changing for long.
pub struct Settling {
    members: usize,
    run: Option<Burst>,
}

/// Changes that follow each other closely.
#[derive(Clone, Copy)]
struct Burst {
    began: Instant,
    /// Unless another change comes.
    ends: Instant,
    members_before: usize,
}

impl Settling {
    /// How long the members must stay the same.
    pub const QUIET: Duration = Duration::from_millis(500);
    /// How long they are given to.
    pub const LONGEST: Duration = Duration::from_secs(10);

    /// That of a node which knows so many `members`.
    pub fn new(members: usize) -> Self {
        Self { members, run: None }
    }

    /// Takes in that there are now so many `members`, and returns when to plan for them.
    pub fn note_change(&mut self, members: usize, now: Instant) -> Instant {
        let new = Burst { began: now, ends: now, members_before: self.members };
        let run = self.run.filter(|run| now < run.ends).unwrap_or(new);
        self.members = members;
        let (soon, latest) = (now + Self::QUIET, run.began + Self::LONGEST);
        let ends = if self.has_lost_most(run) { latest } else { soon.min(latest) };
        self.run = Some(Burst { ends, ..run });
        ends.min(soon)
    }

    /// The least urgency of a job that may start.
    ///
    /// A node that has lost most of its peers is probably the one that is cut off. It then owns nearly
    /// everything in its own view, and so does every other such node, so it fetches only what its queries miss.
    pub fn least_urgency(&self, now: Instant) -> Urgency {
        match self.run.filter(|run| now < run.ends) {
            None => Urgency::Spare,
            Some(run) if self.has_lost_most(run) => Urgency::Missed,
            Some(_) => Urgency::Awaited,
        }
    }

    /// When they will have settled, unless they have.
    pub fn ends_at(&self, now: Instant) -> Option<Instant> {
        self.run.map(|run| run.ends).filter(|end| now < *end)
    }

    fn has_lost_most(&self, run: Burst) -> bool {
        2 * self.members < run.members_before
    }
}
