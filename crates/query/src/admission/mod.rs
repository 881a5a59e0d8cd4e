//! Shares a node among its clients, by what their queries cost.
//!
//! A query gets one of the [`lanes`], which with its client is the [`Priority`] that it keeps on every
//! node. The [`line`] says when it may start. It then runs on the [`cores`] of its lane and reserves
//! [`memory`] in its client's name. Its [`meter`] tells the gate what it took and what queues it met.
//! A light query that runs into [`overtime`] starts again as a heavy one.

pub mod cores;
mod decoding;
mod gauges;
mod lag;
mod lanes;
mod line;
mod memory;
pub mod meter;
pub mod overtime;
mod peaks;
pub mod progress;
mod round_memory;
mod slices;
pub mod thread_clock;
mod thread_shares;
mod threads;
mod turns;
mod working;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use lakepin_blocks::Patience;
use lakepin_cluster::Members;
pub use lakepin_serving::admission::{ClientId, Lane, Priority};
use lakepin_serving::admission::{Intake, Offer, QueryId, Timing};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, timeout_at};

use crate::api::{ErrorCode, QueryError, SearchRequest};
use crate::failure::Failure;
use cores::Cores;
use gauges::Gauges;
use lag::Lag;
use lakepin_sql::parsing_bytes;
use lanes::{Lanes, RequestShape, expression_bytes, expressions};
use line::{Line, Waiter};
pub use memory::{Allowance, Charged, Memory, Reservation, SMALL_REQUEST_BYTES, Use};
use meter::{Meter, MeterTotals};
pub use peaks::PeakTurn;
use peaks::Peaks;
pub use round_memory::RoundMemory;
pub use working::Room;

/// What the queries on a node may hold together.
const MEMORY_BYTES: u64 = 1536 << 20;
/// The stage of a query that waits for its turn.
pub const IN_LINE: &str = "line";

/// What a node's queries share.
pub struct Admission {
    pub cores: Cores,
    pub lag: Lag,
    memory: Memory,
    peaks: Peaks,
    lanes: Lanes,
    /// Tells that some query has outgrown the light lane.
    outgrown: Notify,
    /// By [`Lane`].
    gauges: [Gauges; 3],
    line: Mutex<Line>,
    intake: Mutex<Intake>,
    refused_calls: Counter,
}

/// One query that waits or runs.
pub struct Ticket {
    admission: Arc<Admission>,
    id: QueryId,
    shape: RequestShape,
    meter: Arc<Meter>,
    /// When it left the line.
    began: Option<Instant>,
    ending: Ending,
}

#[derive(PartialEq, Eq)]
enum Ending {
    Answered,
    /// Some node had no memory for it.
    Full,
    Outgrown,
    Other,
}

impl Admission {
    pub fn start() -> Arc<Self> {
        let cores = Cores::new();
        Arc::new(Self {
            line: Mutex::new(Line::new(cores.count)),
            intake: Mutex::new(Intake::new(cores.count, Instant::now().into_std())),
            refused_calls: counter!("lakepin_calls_refused_total"),
            cores,
            lag: Lag::default(),
            memory: Memory::new(MEMORY_BYTES),
            peaks: Peaks::new(MEMORY_BYTES),
            lanes: Lanes::default(),
            outgrown: Notify::new(),
            gauges: Lane::ALL.map(Gauges::new),
        })
    }

    /// Waits for a query's turn, but only while it would still have half of its time to run. Its
    /// meter is first given to `watch`. A query that `has_outgrown` the light lane does not get it again.
    pub async fn admit(
        self: &Arc<Self>,
        client: ClientId,
        table: &str,
        request: &SearchRequest,
        has_outgrown: bool,
        deadline: Instant,
        watch: impl Fn(&Arc<Meter>),
    ) -> Result<Ticket, QueryError> {
        let (shape, arrived) = (RequestShape::of(client, table, request), Instant::now());
        let lane_now = || self.lanes.of(shape, request, has_outgrown);
        let (mut lane, until) = (lane_now(), arrived + (deadline - arrived) / 2);
        loop {
            let meter = Meter::new(Priority { client, lane }, Patience::default());
            watch(&meter);
            let ticket = self.stand_in_line(shape, meter, until).await?;
            // The queries before it may have shown meanwhile that its shape is heavy.
            if lane != Lane::Light || lane_now() == Lane::Light {
                return Ok(ticket);
            }
            lane = Lane::Heavy;
        }
    }

    async fn stand_in_line(
        self: &Arc<Self>,
        shape: RequestShape,
        meter: Arc<Meter>,
        until: Instant,
    ) -> Result<Ticket, QueryError> {
        let (arrived, (admit, mut admitted)) = (Instant::now(), oneshot::channel());
        let (priority, gauges) = (meter.priority, &self.gauges[meter.priority.lane as usize]);
        let patience = until - arrived;
        let comparable = self.lanes.duration_of(shape).map_or(patience, |it| patience.min(2 * it));
        let id =
            self.line.lock().arrive(priority, Waiter { lane: priority.lane, comparable, admit });
        let (admission, _stage) = (self.clone(), meter.clone().enter(IN_LINE));
        let mut ticket = Ticket { admission, id, shape, meter, began: None, ending: Ending::Other };
        // Those that run grow older, of which no arrival and no departure tells.
        let mut look_at = if priority.lane == Lane::Light { until } else { arrived + comparable };
        let outcome = loop {
            match timeout_at(look_at, &mut admitted).await {
                Ok(outcome) => break Some(outcome),
                Err(_) => self.line.lock().admit_all(),
            }
            if look_at >= until {
                break admitted.now_or_never();
            }
            look_at = until.min(Instant::now() + arrived.elapsed());
        };
        let refusal = match outcome {
            Some(Ok(())) => None,
            Some(Err(_)) => {
                Some((&gauges.found_line_full, "this client already has its share of the line"))
            }
            None => Some((&gauges.gave_up_in_line, "the query spent half of its deadline in line")),
        };
        if let Some((refusals, cause)) = refusal {
            refusals.increment(1);
            return Err(ErrorCode::Overloaded.because(format!("this node is full, and {cause}")));
        }
        gauges.in_line.record(*ticket.began.insert(Instant::now()) - arrived);
        Ok(ticket)
    }

    /// Keeps up with the number of the cluster's `members`.
    pub async fn follow(self: Arc<Self>, mut members: watch::Receiver<Arc<Members>>) {
        loop {
            let nodes = members.borrow_and_update().nodes().len();
            self.line.lock().note_nodes(nodes);
            self.intake.lock().note_nodes(nodes);
            let Ok(()) = members.changed().await else { return };
        }
    }

    /// Refuses a light query's call that would wait too long, if it meets the async threads' `lag` both ways.
    pub fn take_call(&self, offer: Offer, lag: Duration) -> Result<(), Failure> {
        let backlog = 2 * lag + self.cores.waiting_work();
        if self.intake.lock().takes(offer, backlog, Instant::now().into_std()) {
            return Ok(());
        }
        self.refused_calls.increment(1);
        Err(Failure::Busy)
    }

    /// Takes in that such a call has `worked` for so long.
    pub fn note_call(&self, client: ClientId, worked: Duration) {
        self.intake.lock().note_work(client, worked, Instant::now().into_std());
    }

    /// Ends once a query that outgrew the light lane has shown `shape` to be heavy.
    async fn await_proof(&self, shape: RequestShape) {
        loop {
            self.outgrown.notified().await;
            if self.lanes.has_proved_heavy(shape) {
                return;
            }
        }
    }

    /// Reserves memory for the query or call that the running task belongs to.
    pub fn reserve(&self, purpose: Use, bytes: usize) -> Result<Reservation, QueryError> {
        self.memory.reserve(meter::priority(), purpose, bytes as u64)
    }

    /// The same for what could as well wait, if there is plenty of room.
    pub fn reserve_spare(&self, bytes: usize) -> Option<Reservation> {
        self.memory.reserve_spare(meter::priority(), bytes as u64)
    }

    /// The same for something whose size is not known yet.
    pub fn allowance(&self, purpose: Use) -> Allowance {
        self.memory.allowance(meter::priority(), purpose)
    }

    /// The same for the messages of a round of calls.
    pub fn round_memory(&self) -> Arc<RoundMemory> {
        Arc::new(RoundMemory::new(&self.memory))
    }

    /// Reserves memory for a call that is arriving, in the name of its `holder`.
    pub fn reserve_call(&self, holder: Priority, bytes: usize) -> Result<Reservation, QueryError> {
        self.memory.reserve(holder, Use::Request, bytes as u64)
    }

    /// Memory for something that grows and shrinks.
    pub fn room(&self) -> Room {
        Room::new(&self.memory)
    }

    /// Runs a `search`, which pays for all the memory that it holds.
    pub fn charged<T>(&self, search: impl FnOnce() -> T) -> T {
        working::charged(&self.memory, search)
    }

    /// Waits for the memory that it takes to parse a request's filters and words, until the `deadline`.
    pub async fn reserve_to_plan(
        &self,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<Option<Reservation>, QueryError> {
        if expression_bytes(request) <= SMALL_REQUEST_BYTES {
            return Ok(None);
        }
        let needed = expressions(request).map(parsing_bytes).sum::<usize>();
        self.await_room(needed, deadline).await.map(Some)
    }

    /// Waits for memory until the `deadline`, which only a query that holds none may do.
    pub async fn await_room(
        &self,
        bytes: usize,
        deadline: Instant,
    ) -> Result<Reservation, QueryError> {
        let room = self.memory.reserve_first(meter::priority(), bytes as u64);
        timeout_at(deadline, room).await.map_err(|_| no_room_in_time(bytes))
    }

    /// Waits for the turn of long work that will come to need so many `bytes`, unless the work ahead of it makes no
    /// progress for as long as `patience`.
    pub async fn await_peak(
        &self,
        bytes: usize,
        patience: Duration,
    ) -> Result<Option<PeakTurn>, QueryError> {
        tokio::select! {
            biased;
            turn = self.peaks.await_turn(meter::priority().client, bytes as u64) => Ok(turn),
            () = self.peaks.progress.stalled(patience) => Err(no_room_in_time(bytes)),
        }
    }

    /// Brings the gauges of the lanes up to date.
    pub fn record_metrics(&self) {
        for lane in Lane::ALL {
            self.gauges[lane as usize].show(self.line.lock().occupancy(lane));
        }
    }

    /// How long a call that comes now would wait for a core.
    pub fn wait_for_core(&self) -> Duration {
        self.lag.at(Instant::now()) + self.cores.backlog()
    }

    /// Whether this node's recent light queries found the cores full.
    pub fn is_busy(&self) -> bool {
        self.line.lock().occupancy(Lane::Light).is_congested
    }
}

fn no_room_in_time(bytes: usize) -> QueryError {
    ErrorCode::DeadlineExceeded.because(format!(
        "the deadline passed while it waited for {} MiB of the node's memory: retry, or ask for less",
        bytes.div_ceil(1 << 20)
    ))
}

impl Ticket {
    /// Runs the query. It counts as running until `work` has really stopped, even if its caller gives
    /// up before that. A light query is also [`Failure::Outgrown`] once others like it are.
    pub async fn run<T: Send + 'static>(
        self,
        work: BoxFuture<'static, Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (admission, shape, meter) = (self.admission.clone(), self.shape, self.meter.clone());
        let (is_light, work) = (meter.priority.lane == Lane::Light, meter::until_outgrown(work));
        // The ticket comes back with the outcome, so that it leaves after the last poll is counted.
        let work = cores::run(meter, Box::pin(async { (work.await, self) }));
        tokio::select! {
            biased;
            (outcome, ticket) = work => ticket.leave(outcome),
            () = admission.await_proof(shape), if is_light => Err(Failure::Outgrown),
        }
    }

    /// Runs one step of a task that is on its lane's threads already.
    pub async fn run_here<T>(
        self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let outcome = self.meter.clone().measure(work).await;
        self.leave(outcome)
    }

    fn leave<T>(mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        self.ending = match &outcome {
            Ok(_) => Ending::Answered,
            Err(Failure::Busy) => Ending::Other,
            Err(failure) if failure.is_overload() => Ending::Full,
            Err(Failure::Outgrown) => Ending::Outgrown,
            Err(_) => Ending::Other,
        };
        outcome
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (admission, now) = (&self.admission, Instant::now());
        let MeterTotals { own, longest_piece, calls: mut bill, .. } = self.meter.read();
        bill.took = now - self.began.unwrap_or(now);
        (bill.is_answered, bill.found_no_room) =
            (self.ending == Ending::Answered, self.ending == Ending::Full);
        let queued = own.queued + admission.lag.at(now);
        bill.add_own(Timing { queued, ..own });
        bill.note_backlog(admission.cores.backlog().saturating_sub(own.worked));
        let has_outgrown = self.ending == Ending::Outgrown;
        let is_costly = has_outgrown || own.worked >= overtime::COSTLY;
        let piece = if is_costly { overtime::COSTLY } else { longest_piece };
        admission.lanes.learn(self.shape, piece, bill.is_answered);
        if has_outgrown {
            admission.outgrown.notify_waiters();
        }
        if self.began.is_some() {
            admission.lanes.note_duration(self.shape, bill.is_answered.then_some(bill.took));
            admission.gauges[self.meter.priority.lane as usize].charge(&bill);
        }
        admission.line.lock().leave(self.id, self.meter.priority.lane, &bill);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_query_waits_for_a_ticket_to_leave_but_only_for_half_of_its_time() {
        let admission = Admission::start();
        let (request, time) = (SearchRequest::default(), Duration::from_secs(4));
        let admit =
            || admission.admit(ClientId(1), "db.t", &request, false, Instant::now() + time, |_| ());
        let mut running: Vec<_> = std::iter::from_fn(|| admit().now_or_never()?.ok()).collect();

        let asked_at = Instant::now();
        assert_eq!(admit().await.err().unwrap().code, ErrorCode::Overloaded);
        assert_eq!(asked_at.elapsed(), time / 2);
        let (admitted, _) = tokio::join!(biased; admit(), async { drop(running.pop()) });
        drop((admitted.unwrap(), running));
        let left = admission.line.lock().occupancy(Lane::Light);
        assert_eq!((left.running, left.waiting), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn h625_a_wait_for_memory_lasts_only_while_the_work_ahead_makes_progress() {
        let (admission, all) = (Admission::start(), MEMORY_BYTES as usize);
        let (began, patience) = (Instant::now(), Duration::from_secs(5));
        let _held = admission.await_room(all, began).await.unwrap();
        let late = admission.await_room(all, began + patience).await.unwrap_err();
        assert_eq!((late.code, began.elapsed()), (ErrorCode::DeadlineExceeded, patience));

        let (ahead, began) = (admission.await_peak(all, patience).await.unwrap(), Instant::now());
        let work = async {
            for _ in 0..4 {
                tokio::time::sleep(patience / 2).await;
                ahead.as_ref().unwrap().progress.note();
            }
        };
        let (turn, ()) = tokio::join!(admission.await_peak(all, patience), work);
        assert_eq!((turn.is_err(), began.elapsed()), (true, 3 * patience));
    }

    /// Known bug H373. No node refuses the calls of heavy queries, so they wait in their coordinators' lines.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the refusal came late")]
    async fn among_many_nodes_heavy_queries_that_cannot_start_in_time_are_refused_at_once() {
        let admission = Admission::start();
        admission.line.lock().note_nodes(250);
        let (request, began) = (SearchRequest::default(), Instant::now());
        let deadline = began + Duration::from_secs(5);
        let admit = || admission.admit(ClientId(1), "db.t", &request, true, deadline, |_| ());
        let _running: Vec<_> = std::iter::from_fn(|| admit().now_or_never()?.ok()).collect();
        let waiting = futures::future::join_all((0..10).map(|_| admit().map(|_| began.elapsed())));
        let first = waiting.await.into_iter().min().unwrap();
        assert!(first < Duration::from_secs(1), "the refusal came late: {first:?}");
    }

    /// H624.
    #[tokio::test(start_paused = true)]
    async fn long_searches_keep_out_other_long_ones_but_no_short_query() {
        let admission = Admission::start();
        let request = SearchRequest { exact: true, ..SearchRequest::default() };
        let admit = |client, seconds| {
            let deadline = Instant::now() + Duration::from_secs(seconds);
            admission.admit(ClientId(client), "db.t", &request, false, deadline, |_| ())
        };
        let long: Vec<_> = (1..).map_while(|it| admit(it, 60).now_or_never()?.ok()).collect();
        let mut another = Box::pin(admit(100, 60));
        assert!(long.len() == 4 && futures::poll!(&mut another).is_pending());

        let first = admit(200, 5).await.unwrap();
        first.run_here(tokio::time::sleep(Duration::from_millis(3)).map(Ok)).await.unwrap();
        let next = admit(200, 60).now_or_never().expect("it is known to be short").unwrap();
        assert!(admit(200, 60).now_or_never().is_none(), "one at a time goes ahead");
        assert!(futures::poll!(&mut another).is_pending());
        drop((next, long));
    }
}
