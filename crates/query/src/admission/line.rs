//! Wakes and refuses the queries that wait at the [`Gate`], and keeps the times that it does not know.

use std::time::Duration;

use foldhash::HashMap;
use lakepin_serving::admission::{Bill, Gate, Lane, Occupancy, Priority, QueryId, Refused};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The queries that wait or run on one node.
pub struct Line {
    gate: Gate,
    next_id: QueryId,
    waiting: HashMap<QueryId, Waiter>,
    /// By [`Lane`], those that run and when they began, the oldest first. Light ones never run for long,
    /// and are left out.
    running: [Vec<(QueryId, Instant)>; 3],
}

/// A query in line. It is dropped if the query is refused.
pub struct Waiter {
    pub lane: Lane,
    /// It does not wait for queries that have run for longer than this.
    pub comparable: Duration,
    pub admit: oneshot::Sender<()>,
}

impl Line {
    pub fn new(cores: usize) -> Self {
        let (waiting, running) = Default::default();
        Self { gate: Gate::new(cores), next_id: 0, waiting, running }
    }

    /// Takes in how many `nodes` share the cluster's queries.
    pub fn note_nodes(&mut self, nodes: usize) {
        self.gate.note_nodes(nodes);
    }

    pub fn arrive(&mut self, priority: Priority, waiter: Waiter) -> QueryId {
        self.next_id += 1;
        self.waiting.insert(self.next_id, waiter);
        if let Err(Refused(ids)) = self.gate.arrive(self.next_id, priority) {
            ids.iter().for_each(|id| drop(self.waiting.remove(id)));
        }
        self.admit_all();
        self.next_id
    }

    pub fn leave(&mut self, id: QueryId, lane: Lane, bill: &Bill) {
        self.waiting.remove(&id);
        self.running[lane as usize].retain(|(running, _)| *running != id);
        self.gate.leave(id, bill);
        self.admit_all();
    }

    /// Starts all that may start by now.
    pub fn admit_all(&mut self) {
        while let Some(id) = self.gate.admit().or_else(|| self.overtake()) {
            let Some(Waiter { lane, admit, .. }) = self.waiting.remove(&id) else { continue };
            if lane != Lane::Light {
                self.running[lane as usize].push((id, Instant::now()));
            }
            // If the query has just stopped waiting, its ticket is about to leave.
            _ = admit.send(());
        }
    }

    pub fn occupancy(&self, lane: Lane) -> Occupancy {
        self.gate.occupancy(lane)
    }

    fn overtake(&mut self) -> Option<QueryId> {
        [Lane::Heavy, Lane::Bulk].into_iter().find_map(|lane| {
            let running = &self.running[lane as usize];
            self.gate.overtake(lane, |id| {
                let (comparable, now) = (self.waiting[&id].comparable, Instant::now());
                running.len() - running.partition_point(|(_, began)| now - *began >= comparable)
            })
        })
    }
}
