//! How many queries of one lane a node may coordinate at once.
//!
//! Queries beyond those that fill the cores only stand in queues. So, as in the delay-based kinds of
//! TCP, each query that ends takes from the window the part of its time that it stood in a queue for
//! too long, and one that met hardly any queue widens it. Each counts by the work that it was.

use std::time::Duration;

use super::bill::Bill;
use super::priority::Lane;

/// The queue that an overloaded cluster keeps, so that no core is ever idle.
const TARGET_QUEUE: Duration = Duration::from_millis(25);
/// At rest, the window holds this much CPU time for each core. With more, the queues of a sudden
/// overload would make busy nodes look silent to their peers.
const RESTING_WORK: Duration = Duration::from_millis(250);
/// This many queries may always run, whatever they cost.
const SMALLEST: f64 = 2.0;
/// The cores count as full from this share of the target.
const CONGESTED: f64 = 0.5;
/// No query counts for more than one in this many.
const FEWEST_HEARD: usize = 8;
/// A peak of the queries that run fades by this part of itself while as many end.
const PEAK_FADES: f64 = 0.25;

pub(super) struct AdmissionWindow {
    size: f64,
    /// This many may run, whatever they cost.
    smallest: f64,
    cores: f64,
    /// Its size at rest, if queries cost little or have yet to show their cost.
    most_at_rest: f64,
    /// The mean CPU time of recent queries.
    cost: Option<Duration>,
    /// The queue that recent queries met, as a multiple of the target.
    fullness: f64,
    /// The most queries that have lately run at once.
    busiest: f64,
}

impl AdmissionWindow {
    pub fn new(cores: usize, lane: Lane) -> Self {
        let most_at_rest = SMALLEST.max((cores * lane.resting_per_core()) as f64);
        Self {
            size: most_at_rest,
            smallest: SMALLEST,
            cores: cores as f64,
            most_at_rest,
            cost: None,
            fullness: 0.0,
            busiest: 0.0,
        }
    }

    /// Lets at least so many `queries` run from now on.
    pub fn keep_open(&mut self, queries: usize) {
        self.smallest = SMALLEST.max(queries as f64);
        self.size = self.size.max(self.smallest);
    }

    /// The mean CPU time of recent queries.
    pub fn cost(&self) -> Duration {
        self.cost.unwrap_or_default()
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// Whether the cores have been full of late.
    pub fn is_congested(&self) -> bool {
        self.fullness > CONGESTED
    }

    /// The least queue that the less urgent lanes are to reckon with. It reaches their target as this
    /// lane becomes congested, so they make way before this one has to refuse.
    pub fn pressure(&self) -> Duration {
        TARGET_QUEUE.mul_f64(self.fullness / CONGESTED)
    }

    /// Takes in a query that has ended, of so many that were `running`. In the time that one query
    /// takes, the window about doubles or halves at most.
    pub fn steer(&mut self, bill: &Bill, pressure: Duration, running: usize) {
        self.cost = Some(self.cost.map_or(bill.cpu, |mean| bill.blended_into(mean)));
        let (queue, weight) = (bill.queue().max(pressure), self.weight_of(bill, running));
        let fullness = queue.div_duration_f64(TARGET_QUEUE);
        self.fullness += (fullness.min(2.0) - self.fullness) * weight;
        self.busiest = (self.busiest - PEAK_FADES).max(running as f64);
        let off_target = queue.abs_diff(TARGET_QUEUE).div_duration_f64(bill.took).min(0.5);
        if fullness > 1.0 {
            // Room that is not in use holds nothing back. But a lull in the arrivals is no measure of use.
            let used =
                if self.fullness > 1.0 { self.size.min(self.busiest + 1.0) } else { self.size };
            self.size = used * (1.0 - off_target * weight);
        } else if bill.is_answered {
            // A slow store needs many more at once, however long each takes.
            let idleness = (1.0 - fullness.max(self.fullness).min(1.0)).powi(4);
            self.size *= 1.0 + weight * off_target.max(idleness);
        }
        self.size = self.size.min(self.resting().max(2.0 * self.busiest)).max(self.harmless());
    }

    /// A query's part of the work that runs. Cheap ones pass the queues of the others, and so say little of
    /// what more the cores could take. One that failed has not been told all that it cost.
    fn weight_of(&self, bill: &Bill, running: usize) -> f64 {
        let is_known = bill.is_answered && !self.cost().is_zero();
        let mean_queries = if is_known { bill.cpu.div_duration_f64(self.cost()) } else { 1.0 };
        (mean_queries / running.max(FEWEST_HEARD) as f64).min(1.0 / FEWEST_HEARD as f64)
    }

    /// Its size while a more urgent lane is congested. Long queries make way at once, since each
    /// that ends narrows the window only by the part of its time that it queued.
    pub fn size_beside_congestion(&self) -> usize {
        if self.cost() > RESTING_WORK { self.harmless() as usize } else { self.size() }
    }

    /// So few cannot make a queue as long as the target. One that other programs cause would not go
    /// away, however little was admitted.
    fn harmless(&self) -> f64 {
        self.smallest.max(self.resting() * TARGET_QUEUE.div_duration_f64(RESTING_WORK))
    }

    fn resting(&self) -> f64 {
        self.most_at_rest.min(self.cores * RESTING_WORK.div_duration_f64(self.cost()))
    }

    /// The lane is empty, so no query would tell that the queues have gone.
    pub fn forget_queues(&mut self) {
        self.fullness = 0.0;
    }
}
