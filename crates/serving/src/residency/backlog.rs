//! Paces the work towards a plan, and drops the work that a later plan no longer needs.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use lakepin_cluster::Members;
use serde::{Deserialize, Serialize};

use super::Role;
use crate::placement::LEAST_OWNERS;

/// A job that has failed waits this long before it is tried again.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A job that has succeeded and is wanted again has been undone by an eviction, and may be again.
const REST_AFTER_SUCCESS: Duration = Duration::from_secs(5);

/// A kind of work, with its own bound on how much is under way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Mounts headers and page maps. A job's size is the reads that it has under way.
    Headers,
    /// Copies parts to the disk. A job's size is its bytes.
    Copies,
    /// Copies narrow columns. A job's size is the files that it reads at once.
    Columns,
    /// Reads copies through, to load their signs. A job's size is its bytes.
    Signs,
}

impl Lane {
    /// A job starts while those under way are smaller than this together, and counts for at least
    /// the second number. Large parts are thus copied one by one, so that each is soon of use.
    const fn window(self) -> (u64, u64) {
        match self {
            Self::Headers => (128, 1),
            Self::Copies | Self::Signs => (64 << 20, 4 << 20),
            Self::Columns => (8, 1),
        }
    }

    /// The most that one job should do at once.
    pub const fn width(self) -> usize {
        self.window().0 as usize
    }
}

/// Who waits for a job. Each urgency has its own windows, so that none queues behind a lesser one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// Queries are reading the store for lack of it.
    Missed,
    /// A new version waits for it.
    Awaited,
    /// No query does, but the node is to answer for it, or is not ready without it.
    Later,
    /// Nobody does, since other nodes answer meanwhile. It is made in idle time.
    Spare,
}

impl Urgency {
    /// How many there are.
    pub const COUNT: usize = Self::Spare as usize + 1;

    /// That of something which queries may have `missed`, and which may be `new` in the next version.
    pub fn of(missed: bool, new: bool) -> Self {
        match (missed, new) {
            (true, _) => Self::Missed,
            (_, true) => Self::Awaited,
            _ => Self::Later,
        }
    }

    /// That of a copy for `role`. A second copy is spare, unless the node `is_counted_on` for it. That is
    /// so if it has turns at the part, or is joining: the next node may be stopped as soon as it is ready.
    pub fn of_copy(self, role: Role, is_counted_on: bool) -> Self {
        let is_spare = self == Self::Later && role == Role::StandsBy && !is_counted_on;
        if is_spare { Self::Spare } else { self }
    }

    /// Whether such work gives way to queries. Such a copy also waits for a busy peer, and leaves them the store.
    pub fn yields(self) -> bool {
        self >= Self::Later
    }

    /// Whether such a copy may come from a peer. One that has what queries miss here is in trouble itself.
    pub fn asks_peers(self) -> bool {
        self != Self::Missed
    }

    /// Whether it comes at its node's [`CopyPace`](super::CopyPace). The first copies of such a start hold up no query.
    pub fn is_paced(self, members: &Members, is_first_owner: bool) -> bool {
        self.yields() && (members.is_serving() || !is_first_owner)
    }

    /// What it tells the peer that it copies from. The few `holders` of a part that `is_served` bear all
    /// of its queries, and only this copy can relieve them. That is always so with no more `owners` than two.
    pub fn at_sender(self, is_served: bool, owners: usize, holders: usize) -> Self {
        let relieves = is_served && (owners <= LEAST_OWNERS || holders < LEAST_OWNERS);
        if relieves { self.min(Self::Awaited) } else { self }
    }
}

/// Some work towards a plan.
#[derive(Debug, Clone, Copy)]
pub struct ResidencyJob<K> {
    /// Names it, in every plan.
    pub key: K,
    /// Its kind.
    pub lane: Lane,
    /// Who waits for it.
    pub urgency: Urgency,
    /// In the unit of its lane.
    pub size: u64,
}

/// The jobs that wait, and those under way.
pub struct Backlog<K> {
    queues: BTreeMap<(Urgency, Lane), Queue<K>>,
    running: HashMap<K, ResidencyJob<K>>,
    rests_until: HashMap<K, Instant>,
}

struct Queue<K> {
    waiting: VecDeque<ResidencyJob<K>>,
    under_way: u64,
}

impl<K> Default for Backlog<K> {
    fn default() -> Self {
        Self {
            queues: BTreeMap::new(),
            running: HashMap::default(),
            rests_until: HashMap::default(),
        }
    }
}

impl<K: Copy + Eq + Hash> Backlog<K> {
    /// Replaces the backlog with `jobs`, which start in their order. Returns the jobs to cancel: those
    /// that are no longer wanted, and those that start again since they have become more urgent.
    pub fn replace(&mut self, mut jobs: Vec<ResidencyJob<K>>, now: Instant) -> Vec<K> {
        // Tables that share an index want the same jobs. The most urgent stands for all.
        jobs.sort_by_key(|job| job.urgency);
        let mut seen = HashSet::default();
        jobs.retain(|job| seen.insert(job.key));
        self.rests_until.retain(|_, until| now < *until);
        self.queues.values_mut().for_each(|queue| queue.waiting.clear());
        let mut continued = HashSet::default();
        for job in jobs.into_iter().filter(|job| !self.rests_until.contains_key(&job.key)) {
            if self.running.get(&job.key).is_some_and(|it| it.urgency <= job.urgency) {
                continued.insert(job.key);
            } else {
                let empty = || Queue { waiting: VecDeque::new(), under_way: 0 };
                let queue = self.queues.entry((job.urgency, job.lane)).or_insert_with(empty);
                queue.waiting.push_back(job);
            }
        }
        let cancelled: Vec<K> =
            self.running.keys().copied().filter(|key| !continued.contains(key)).collect();
        cancelled.iter().for_each(|key| self.stop(key));
        cancelled
    }

    /// The next job to start, if one that is at least this urgent has room.
    pub fn start(&mut self, least: Urgency) -> Option<ResidencyJob<K>> {
        let mut queues = self.queues.iter_mut().filter(|((urgency, _), _)| *urgency <= least);
        let job = queues.find_map(|((_, lane), queue)| {
            let (window, least_size) = lane.window();
            let job = queue.waiting.pop_front_if(|_| queue.under_way < window)?;
            queue.under_way += job.size.max(least_size);
            Some(ResidencyJob { size: job.size.max(least_size), ..job })
        })?;
        self.running.insert(job.key, job);
        Some(job)
    }

    /// Takes in that a job has ended. Returns when it may start again.
    pub fn end(&mut self, key: K, succeeded: bool, now: Instant) -> Instant {
        self.stop(&key);
        let rest = if succeeded { REST_AFTER_SUCCESS } else { REST_AFTER_FAILURE };
        self.rests_until.insert(key, now + rest);
        now + rest
    }

    /// Whether the job has just ended, and so will not be started for now.
    pub fn is_resting(&self, key: &K) -> bool {
        self.rests_until.contains_key(key)
    }

    fn stop(&mut self, key: &K) {
        if let Some(job) = self.running.remove(key)
            && let Some(queue) = self.queues.get_mut(&(job.urgency, job.lane))
        {
            queue.under_way -= job.size;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copy(key: u32, urgency: Urgency) -> ResidencyJob<u32> {
        ResidencyJob { key, lane: Lane::Copies, urgency, size: 40 << 20 }
    }

    fn started(backlog: &mut Backlog<u32>) -> Vec<u32> {
        std::iter::from_fn(|| Some(backlog.start(Urgency::Later)?.key)).collect()
    }

    #[test]
    fn a_job_that_is_wanted_twice_starts_once_at_its_greater_urgency() {
        let mut backlog = Backlog::default();
        backlog.replace(vec![copy(0, Urgency::Later), copy(0, Urgency::Missed)], Instant::now());
        assert!(backlog.start(Urgency::Missed).is_some());
        assert!(started(&mut backlog).is_empty());
    }

    #[test]
    fn work_is_bounded_and_what_a_new_plan_lacks_is_cancelled() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        backlog.replace((0..100).map(|key| copy(key, Urgency::Later)).collect(), now);
        assert_eq!(started(&mut backlog), [0, 1]);
        assert_eq!(
            backlog.replace([1, 7, 8].map(|key| copy(key, Urgency::Later)).into(), now),
            [0]
        );
        assert_eq!(started(&mut backlog), [7]);
        backlog.end(1, true, now);
        assert_eq!(started(&mut backlog), [8]);
    }

    #[test]
    fn what_queries_miss_waits_for_nothing_else_and_a_failure_is_not_repeated_at_once() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        backlog.replace((0..3).map(|key| copy(key, Urgency::Later)).collect(), now);
        started(&mut backlog);
        let jobs =
            vec![copy(0, Urgency::Later), copy(1, Urgency::Missed), copy(2, Urgency::Missed)];
        assert_eq!(backlog.replace(jobs.clone(), now), [1]);
        assert_eq!(started(&mut backlog), [1, 2]);
        backlog.end(2, false, now);
        for (at, expected) in [(now, vec![]), (now + REST_AFTER_FAILURE, vec![2])] {
            backlog.replace(jobs.clone(), at);
            assert_eq!(started(&mut backlog), expected);
        }
    }
}
