//! Counts of requests and bytes, by operation, client and key.

use std::collections::{BTreeMap, HashMap};
use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use regex::Regex;
use serde::{Deserialize, Serialize};

use super::call::Operation;

/// Beyond this many labels, further keys are counted together, so that memory does not grow with them.
const MOST_LABELS: usize = 1 << 17;
const OTHER_KEYS: &str = "*";

/// What a request is counted under.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Label {
    pub operation: Operation,
    /// The access key id.
    pub client: String,
    /// The first word of the user agent.
    pub agent: String,
    /// `bucket/key`, or `bucket/prefix*` for a listing.
    pub key: String,
}

/// Picks requests by regular expressions. An absent one matches everything.
#[derive(Default, Deserialize)]
pub struct Selector {
    #[serde(default, with = "serde_regex")]
    client: Option<Regex>,
    #[serde(default, with = "serde_regex")]
    agent: Option<Regex>,
    #[serde(default, with = "serde_regex")]
    key: Option<Regex>,
}

impl Selector {
    pub fn matches(&self, label: &Label) -> bool {
        [(&self.client, &label.client), (&self.agent, &label.agent), (&self.key, &label.key)]
            .iter()
            .all(|(pattern, text)| pattern.as_ref().is_none_or(|pattern| pattern.is_match(text)))
    }
}

#[derive(Default)]
pub struct StoreTally {
    requests: AtomicU64,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
}

impl StoreTally {
    pub fn read(&self, bytes: u64) {
        self.bytes_read.fetch_add(bytes, Relaxed);
    }

    pub fn written(&self, bytes: u64) {
        self.bytes_written.fetch_add(bytes, Relaxed);
    }

    fn count(&self) -> RequestCount {
        RequestCount {
            requests: self.requests.load(Relaxed),
            bytes_read: self.bytes_read.load(Relaxed),
            bytes_written: self.bytes_written.load(Relaxed),
        }
    }
}

/// Some requests and the bytes of their bodies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCount {
    /// Requests that arrived, whatever became of them.
    pub requests: u64,
    /// Bytes of objects and listings that left the store.
    pub bytes_read: u64,
    /// Bytes of objects and parts that arrived whole.
    pub bytes_written: u64,
}

impl AddAssign for RequestCount {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.bytes_read += other.bytes_read;
        self.bytes_written += other.bytes_written;
    }
}

/// The answer of `GET /_stats`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// All of the selected requests.
    #[serde(flatten)]
    pub total: RequestCount,
    /// The same by operation, such as `Get`.
    pub operations: BTreeMap<String, RequestCount>,
    /// The same by access key id.
    pub clients: BTreeMap<String, RequestCount>,
    /// The same by the first word of the user agent.
    pub agents: BTreeMap<String, RequestCount>,
    /// The same by `bucket/key`, if the request had a `key` pattern.
    pub keys: BTreeMap<String, RequestCount>,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        for (sums, counts) in [
            (&mut self.operations, other.operations),
            (&mut self.clients, other.clients),
            (&mut self.agents, other.agents),
            (&mut self.keys, other.keys),
        ] {
            for (name, count) in counts {
                *sums.entry(name).or_default() += count;
            }
        }
    }
}

#[derive(Default)]
pub struct Counters(Mutex<HashMap<Label, Arc<StoreTally>>>);

impl Counters {
    /// Counts a request and returns the place for its bytes.
    pub fn count_request(&self, label: &Label) -> Arc<StoreTally> {
        let mut tallies = self.0.lock();
        let is_full = tallies.len() >= MOST_LABELS;
        let tally = match tallies.get(label) {
            Some(tally) => tally,
            None if is_full => {
                tallies.entry(Label { key: OTHER_KEYS.into(), ..label.clone() }).or_default()
            }
            None => tallies.entry(label.clone()).or_default(),
        };
        tally.requests.fetch_add(1, Relaxed);
        tally.clone()
    }

    pub fn statistics(&self, selector: &Selector) -> Statistics {
        let mut sums = Statistics::default();
        for (label, tally) in self.0.lock().iter().filter(|(label, _)| selector.matches(label)) {
            let count = tally.count();
            sums.total += count;
            *sums.operations.entry(format!("{:?}", label.operation)).or_default() += count;
            *sums.clients.entry(label.client.clone()).or_default() += count;
            *sums.agents.entry(label.agent.clone()).or_default() += count;
            if selector.key.is_some() {
                *sums.keys.entry(label.key.clone()).or_default() += count;
            }
        }
        sums
    }

    pub fn reset(&self) {
        self.0.lock().clear();
    }
}
