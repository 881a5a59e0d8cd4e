//! What a run did, and whether that is within the bounds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;

use crate::schedule::{MS, SECOND, Schedule, Time};

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Record {
    judged: Range<Time>,
    /// The nodes that no fault strikes, if those are at least three quarters.
    bystanders: BTreeSet<usize>,
    /// The queries that were due in each second.
    seconds: Vec<Vec<Outcome>>,
    judged_queries: Vec<Outcome>,
    /// The bytes of the first version, and of every segment that was committed.
    pub index_bytes: u64,
    copied_bytes: u64,
    /// The same by segment.
    pub copied: BTreeMap<u32, u64>,
    /// Those of them that peers sent.
    pub sent_bytes: u64,
    cold_bytes: u64,
    /// The nodes that have read each segment from the store, but for those that had lost their peers.
    readers: BTreeMap<u32, BTreeSet<usize>>,
    most_held_calls: usize,
    most_copies: usize,
    /// The operator's steps that were not taken by the end.
    pub steps_left: usize,
}

/// What became of a query.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Outcome {
    pub node: usize,
    /// How long it waited to be admitted.
    pub waited: Time,
    /// None if it failed.
    pub latency: Option<Time>,
}

impl Outcome {
    pub fn failure(node: usize) -> Self {
        Self { node, waited: 0, latency: None }
    }
}

impl Record {
    pub fn new(schedule: &Schedule, index_bytes: u64) -> Self {
        let judged = schedule.judged();
        let seconds = vec![Vec::new(); (judged.end / SECOND) as usize + 1];
        let struck = schedule.struck();
        let is_mild = 4 * struck.len() <= schedule.nodes;
        let bystanders =
            (0..schedule.nodes).filter(|node| is_mild && !struck.contains(node)).collect();
        Self { judged, bystanders, seconds, index_bytes, ..Self::default() }
    }

    pub fn note_query(&mut self, due: Time, outcome: Outcome) {
        self.seconds[(due / SECOND) as usize].push(outcome);
        self.judged_queries.extend(self.judged.contains(&due).then_some(outcome));
    }

    pub fn note_commit(&mut self, bytes: u64) {
        self.index_bytes += bytes;
    }

    pub fn note_read(
        &mut self,
        (node, is_alone): (usize, bool),
        segment: u32,
        bytes: u64,
        is_copy: bool,
    ) {
        *(if is_copy { &mut self.copied_bytes } else { &mut self.cold_bytes }) += bytes;
        *self.copied.entry(segment).or_default() += if is_copy { bytes } else { 0 };
        self.readers.entry(segment).or_default().extend((!is_alone).then_some(node));
    }

    pub fn note_held_calls(&mut self, calls: usize) {
        self.most_held_calls = self.most_held_calls.max(calls);
    }

    pub fn note_copies(&mut self, copies: usize) {
        self.most_copies = self.most_copies.max(copies);
    }

    /// The figures that are judged, each with its name and its bound.
    pub fn figures(&self) -> Vec<(&'static str, f64, f64)> {
        let failed_share = |seconds: &[Vec<Outcome>]| {
            let queries = seconds.iter().flatten().filter(|it| self.bystanders.contains(&it.node));
            failures(queries.clone()) as f64 / queries.count().max(1) as f64
        };
        let worst_share = self.seconds.windows(3).map(failed_share).fold(0.0, f64::max);
        let readers = self.readers.values().map(BTreeSet::len).max().unwrap_or(0);
        let index = |bytes: u64| bytes as f64 / self.index_bytes as f64;
        vec![
            ("failed queries after recovery", failures(&self.judged_queries) as f64, 0.0),
            ("p99 after recovery, ms", p99_ms(&self.judged_queries, |it| it.latency) as f64, 400.0),
            ("share failed in the worst 3 s of faults of few nodes", worst_share, 0.5),
            ("calls that one node held", self.most_held_calls as f64, 2000.0),
            ("copies of one node at once", self.most_copies as f64, 6.0),
            // A route has seven nodes, and each of up to six changes of the members brings two more.
            ("nodes that read one segment", readers as f64, 19.0),
            ("times that the index was copied", index(self.copied_bytes), 4.0),
            ("times that queries read as much", index(self.cold_bytes), 8.0),
        ]
    }

    /// The failures and the p99, in ms, of the queries of the nodes that no fault strikes.
    pub fn of_bystanders(&self) -> (usize, Time) {
        let queries = self.seconds.iter().flatten().filter(|it| self.bystanders.contains(&it.node));
        let queries = queries.copied().collect_vec();
        (failures(&queries), p99_ms(&queries, |it| it.latency))
    }

    /// How many queries failed in the whole run.
    pub fn failed(&self) -> usize {
        failures(self.seconds.iter().flatten())
    }

    /// How many of the queries that were due in these `seconds` were answered.
    pub fn answered_in(&self, seconds: Range<usize>) -> usize {
        self.seconds[seconds].iter().flatten().filter(|query| query.latency.is_some()).count()
    }

    /// How many of those took at most so many ms.
    pub fn timely_in(&self, seconds: Range<usize>, bound_ms: Time) -> usize {
        let latencies = self.seconds[seconds].iter().flatten().filter_map(|query| query.latency);
        latencies.filter(|latency| *latency <= bound_ms * MS).count()
    }

    /// The p99, in ms, of the answers to the queries that were due in these `seconds`.
    pub fn p99_ms_in(&self, seconds: Range<usize>) -> Time {
        p99_ms(&self.seconds[seconds].concat(), |it| it.latency)
    }

    /// The record of the queries that some nodes were sent.
    pub fn of_nodes(&self, is_one: impl Fn(usize) -> bool) -> Self {
        let mut record = self.clone();
        record.seconds.iter_mut().for_each(|queries| queries.retain(|it| is_one(it.node)));
        record
    }

    /// What queries read from the store, in multiples of the index.
    pub fn cold_reads(&self) -> f64 {
        self.cold_bytes as f64 / self.index_bytes as f64
    }

    /// The same for copies.
    pub fn copies_from_store(&self) -> f64 {
        (self.copied_bytes - self.sent_bytes) as f64 / self.index_bytes as f64
    }

    /// What copies read there and from peers.
    pub fn copies(&self) -> f64 {
        self.copied_bytes as f64 / self.index_bytes as f64
    }

    /// The seconds in which a query failed, or the p99 was over so many ms.
    pub fn bad_seconds(&self, bound_ms: Time) -> Vec<usize> {
        let is_bad = |it: &Vec<_>| failures(it) > 0 || p99_ms(it, |it| it.latency) > bound_ms;
        self.seconds.iter().positions(is_bad).collect()
    }

    /// The bounds that the run broke.
    pub fn violations(&self) -> Vec<String> {
        let broken = self.figures().into_iter().filter(|(_, value, bound)| value > bound);
        broken.map(|(name, value, bound)| format!("{name}: {value:.2}, over {bound}")).collect()
    }

    /// One line for each second.
    pub fn timeline(&self) -> String {
        let line = |(second, queries): (usize, &Vec<Outcome>)| {
            let (failed, count) = (failures(queries), queries.len());
            let (latency, waited) =
                (p99_ms(queries, |it| it.latency), p99_ms(queries, |it| Some(it.waited)));
            format!(
                "{second:3} s: {failed:4} of {count:4} failed, p99 {latency:4} ms, {waited:4} in line"
            )
        };
        self.seconds.iter().enumerate().map(line).join("\n")
    }
}

fn failures<'a>(queries: impl IntoIterator<Item = &'a Outcome>) -> usize {
    queries.into_iter().filter(|query| query.latency.is_none()).count()
}

fn p99_ms(queries: &[Outcome], time: impl Fn(&Outcome) -> Option<Time>) -> Time {
    let times = queries.iter().filter_map(time).sorted_unstable().collect_vec();
    times.get(times.len() * 99 / 100).map_or(0, |time| time / MS)
}
