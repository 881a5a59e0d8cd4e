//! What each round of a query cost.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use lakepin_cluster::NodeId;
use lakepin_segment::RowSet;
use tokio::time::Instant;

use super::plan::Plan;
use super::scatter::{self, Outcome};
use crate::admission::meter;
use crate::api::{Explain, Stage};
use crate::calls::Traffic;
use crate::mount::Version;
use crate::protocol::Cost;

pub struct Trace {
    arrived: Instant,
    rounds: Vec<TracedRound>,
    /// The segments that were searched.
    visited: RowSet,
    pub entries_scanned: u64,
    pub marks_scanned: u64,
    /// The coordinator's CPU time when the last round ended, if the query is to be explained.
    coordinated: Option<Duration>,
}

struct TracedRound {
    stage: scatter::StagePlan,
    time: Range<Instant>,
    nodes: Vec<NodeId>,
    parts: usize,
    cost: Cost,
    traffic: Traffic,
    /// The coordinator's CPU time since the round before.
    coordinating: Duration,
    /// Its waves, and those of the longest chain of rounds that it waited for.
    waves_so_far: u32,
}

impl Trace {
    pub fn new(arrived: Instant, is_explained: bool) -> Self {
        Self {
            arrived,
            rounds: Vec::new(),
            visited: RowSet::empty(),
            entries_scanned: 0,
            marks_scanned: 0,
            coordinated: is_explained.then_some(Duration::ZERO),
        }
    }

    /// Takes in the rounds of a subquery.
    pub fn absorb(&mut self, subquery: Self) {
        self.rounds.extend(subquery.rounds);
    }

    pub fn visit(&mut self, segments: &RowSet) {
        self.visited = self.visited.or(segments);
    }

    /// The longest chain of waves so far.
    pub fn waves(&self) -> u32 {
        self.rounds.iter().map(|round| round.waves_so_far).max().unwrap_or(0)
    }

    pub fn record<T>(
        &mut self,
        stage: scatter::StagePlan,
        started: Instant,
        outcomes: &[Outcome<T>],
        traffic: Traffic,
    ) {
        let mut cost = Cost::default();
        outcomes.iter().flat_map(|outcome| &outcome.reply).for_each(|reply| cost += reply.cost);
        let earlier = self.rounds.iter().filter(|round| round.time.end <= started);
        let waves_so_far = earlier.map(|round| round.waves_so_far).max().unwrap_or(0) + cost.waves;
        let coordinating = self.coordinated.as_mut().map_or(Duration::ZERO, |so_far| {
            let before = std::mem::replace(so_far, meter::worked());
            so_far.saturating_sub(before)
        });
        self.rounds.push(TracedRound {
            stage,
            time: started..Instant::now(),
            nodes: outcomes.iter().map(|outcome| outcome.node).collect(),
            parts: outcomes.iter().map(|outcome| outcome.items.len()).sum(),
            cost,
            traffic,
            coordinating,
            waves_so_far,
        });
    }

    pub fn explain(self, plan: &Plan, version: &Version) -> Explain {
        let (rounds, coordinated) = (self.rounds.iter(), meter::worked());
        let stages = rounds.clone().sorted_by_key(|round| round.time.start);
        let stages = stages.map(|round| round.explain(self.arrived)).collect_vec();
        Explain {
            plan: plan.describe(),
            segments: version.root.segments.len(),
            entries_scanned: self.entries_scanned,
            marks_scanned: self.marks_scanned,
            cells_scanned: stages.iter().map(|stage| stage.cells as u64).sum(),
            segments_visited: self.visited.len() as usize,
            nodes: rounds.clone().flat_map(|round| &round.nodes).unique().count(),
            waves: self.waves(),
            store_requests: stages.iter().map(|stage| stage.store_requests).sum(),
            store_bytes: stages.iter().map(|stage| stage.store_bytes).sum(),
            calls: stages.iter().map(|stage| stage.calls).sum(),
            call_bytes: stages.iter().map(|stage| stage.call_bytes).sum(),
            cpu_ms: ms(coordinated + rounds.map(|round| round.traffic.worked).sum::<Duration>()),
            coordinator_cpu_ms: ms(coordinated),
            elapsed_ms: ms(self.arrived.elapsed()),
            stages,
        }
    }
}

impl TracedRound {
    fn explain(&self, arrived: Instant) -> Stage {
        let Self { stage, time, cost, traffic, .. } = self;
        Stage {
            name: stage.name.to_owned(),
            start_ms: ms(time.start - arrived),
            elapsed_ms: ms(time.end - time.start),
            nodes: self.nodes.iter().unique().count(),
            parts: self.parts,
            waves: cost.waves,
            store_requests: cost.requests,
            store_bytes: cost.bytes,
            search_ms: cost.search_us as f64 / 1e3,
            cells: stage.cells,
            calls: traffic.calls,
            call_bytes: traffic.bytes,
            cpu_ms: ms(traffic.worked),
            coordinator_cpu_ms: ms(self.coordinating),
        }
    }
}

/// As `explain` gives it.
pub fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}
