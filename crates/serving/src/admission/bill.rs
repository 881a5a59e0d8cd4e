//! What a query took, as its calls reported it.

use std::time::Duration;

/// The latest query counts for one part in this many of a mean cost.
const SMOOTHING: u32 = 8;
/// The least queue that a lack of memory counts as.
const FULL: Duration = Duration::from_millis(100);
/// A node's own backlog tells of an overload sooner than replies do. Beyond this, it tells only that the node
/// is the busiest, and other nodes' queries would take whatever room it made.
const MOST_BACKLOG_PER_MEAN: u32 = 2;

/// The time of one piece of a query.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Timing {
    /// How long it waited for a core, as the node that ran it measured.
    pub queued: Duration,
    /// How long it ran.
    pub worked: Duration,
    /// How long the network or a disk held it up.
    pub held_up: Duration,
}

impl Timing {
    /// What another node might save, for which a slow link or disk counts as a queue does.
    pub fn delay(self) -> Duration {
        self.queued + self.held_up
    }

    /// Only a node's own queue shows overload: admitting less would make no network or disk quicker.
    /// Long work may wait for as long as it runs, which is what sharing a core with one other costs.
    pub fn queue(self) -> Duration {
        self.queued.saturating_sub(self.worked)
    }
}

/// The account of one query.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Bill {
    /// Its CPU time, on all nodes together.
    pub cpu: Duration,
    /// How long it ran, from when it left the line.
    pub took: Duration,
    /// A query that failed says nothing of what more the cluster could take.
    pub is_answered: bool,
    /// Whether some node had no memory for it, which counts as a long queue does.
    pub found_no_room: bool,
    calls: u32,
    queues_of_calls: Duration,
    own_queue: Duration,
    own_backlog: Duration,
}

impl Bill {
    /// Adds a call that has been answered.
    pub fn add_call(&mut self, timing: Timing) {
        self.cpu += timing.worked;
        self.calls += 1;
        self.queues_of_calls += timing.queue();
    }

    /// Adds the work of the query's coordinator.
    pub fn add_own(&mut self, timing: Timing) {
        self.cpu += timing.worked;
        self.own_queue = self.own_queue.max(timing.queue());
    }

    /// Notes how long searches wait on the coordinator's node as the query ends. Its own work does not wait for them.
    pub fn note_backlog(&mut self, backlog: Duration) {
        self.own_backlog = backlog;
    }

    /// A `mean` CPU time of earlier queries, with this one's taken in.
    pub(super) fn blended_into(&self, mean: Duration) -> Duration {
        self.blended_as(SMOOTHING, mean)
    }

    /// The same if this is only the `nth` query, counting from one.
    pub(super) fn blended_as(&self, nth: u32, mean: Duration) -> Duration {
        let parts = nth.min(SMOOTHING);
        (mean * (parts - 1) + self.cpu) / parts
    }

    /// The queue that admitting less would shorten: that of the mean call, or the coordinator's own.
    ///
    /// The longest would not do. A query that visits many nodes nearly always finds one that is slow
    /// just then, and that one is for routing to avoid. If routing cannot, its queue grows until it
    /// shows in the mean.
    pub fn queue(&self) -> Duration {
        let mean = self.queues_of_calls / self.calls.max(1);
        match self.found_no_room {
            true => self.took.max(FULL),
            false => self.own_queue.max(self.own_backlog.clamp(mean, MOST_BACKLOG_PER_MEAN * mean)),
        }
    }
}
