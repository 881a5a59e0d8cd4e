//! Decides which queries run, which wait and which are refused. It has no clock and does no I/O.
//!
//! Each lane has a [`AdmissionWindow`] of queries that may run at once. The excess waits here, where it holds
//! up nobody, and the client that takes the least CPU time goes first. Nothing is known of a query
//! before it runs: a client is charged for what its last queries took.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;

use super::bill::Bill;
use super::intake::FEW_NODES;
use super::priority::{ClientId, Lane, Priority};
use super::window::AdmissionWindow;

/// A line of this length is full, whatever holds it up.
pub(super) const MOST_WAITING: usize = 2048;
/// The light line refuses queries only once it has stood while so many windows' worth of them ended. Until then
/// the cause may pass: a burst, a node that is cold, or long work of other lanes that has yet to make way.
const BURST_WINDOWS: usize = 4;
/// A client that sends too many keeps one part in this many of a short line.
const SHEDDING_PARTS: usize = 4;
/// No more queries share one place of a window, however cheap they are.
const MOST_TO_A_PLACE: usize = 64;

/// Names a query. A later query has a higher number.
pub type QueryId = u64;

/// These queries have no place in line, since their client already has its share of a full one.
#[derive(Debug, PartialEq, Eq)]
pub struct Refused(pub Vec<QueryId>);

/// The admission of one node.
pub struct Gate {
    /// By [`Lane`], the most urgent first.
    lines: [LaneQueue; 3],
    queries: HashMap<QueryId, Priority>,
}

/// The state of one lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Occupancy {
    /// How many queries may run at once.
    pub window: usize,
    /// How many do.
    pub running: usize,
    /// How many are in line.
    pub waiting: usize,
    /// How many of those belong to the client that has most.
    pub waiting_of_one: usize,
    /// Whether recent queries found the cores full.
    pub is_congested: bool,
}

/// The queries of one lane.
struct LaneQueue {
    lane: Lane,
    window: AdmissionWindow,
    running: usize,
    waiting: usize,
    /// The most that have waited since none did, and how many have ended while nearly as many did.
    most_waiting: usize,
    stood_for: usize,
    clients: HashMap<ClientId, ClientQueue>,
    /// The clients that wait, in the order in which they are served.
    turns: BTreeSet<ClientTurn>,
}

/// The queries of one client in one lane.
struct ClientQueue {
    running: usize,
    waiting: BTreeSet<QueryId>,
    /// The mean CPU time of its recent queries. It is the lane's until one has ended.
    cost: Duration,
    ended: u32,
    /// How many more of its recent queries were refused than have ended with none of its own in line.
    excess: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ClientTurn {
    running_cost: Duration,
    running: usize,
    oldest: QueryId,
    client: ClientId,
}

impl Gate {
    /// The gate of a node with this many cores.
    pub fn new(cores: usize) -> Self {
        Self {
            lines: Lane::ALL.map(|lane| LaneQueue::new(cores, lane)),
            queries: HashMap::default(),
        }
    }

    /// Takes in how many `nodes` share the cluster's queries. Among many, a core's worth of light ones always run.
    /// So few would take seconds to leave a line, and the nodes that they call know better which to refuse.
    pub fn note_nodes(&mut self, nodes: usize) {
        let queries = if nodes > FEW_NODES { Lane::Light.resting_per_core() } else { 0 };
        self.lines[Lane::Light as usize].window.keep_open(queries);
    }

    /// Puts a query in line. If that is full, it refuses this query, or else older ones of its client.
    pub fn arrive(&mut self, id: QueryId, priority: Priority) -> Result<(), Refused> {
        self.queries.insert(id, priority);
        let refused = self.lines[priority.lane as usize].join(id, priority.client);
        refused.iter().for_each(|id| self.leave(*id, &Bill::default()));
        if refused.is_empty() { Ok(()) } else { Err(Refused(refused)) }
    }

    /// The next query that may start. Call it until there is none, after each arrival and departure.
    pub fn admit(&mut self) -> Option<QueryId> {
        let mut makes_way = false;
        self.lines.iter_mut().find_map(|line| {
            let admitted = line.admit(makes_way);
            makes_way |= line.window.is_congested();
            admitted
        })
    }

    /// The next query of `lane` that may start although the window is full, if its client runs nothing.
    /// It does not wait for queries that take far longer than it will: given a query that waits,
    /// `comparable` tells how many of the others run.
    pub fn overtake(
        &mut self,
        lane: Lane,
        comparable: impl Fn(QueryId) -> usize,
    ) -> Option<QueryId> {
        let line = &mut self.lines[lane as usize];
        let mut idle = line.turns.iter().take_while(|turn| turn.running == 0);
        let turn = *idle.find(|turn| comparable(turn.oldest) < line.window.size())?;
        line.start(turn)
    }

    /// Takes out a query that has ended or has stopped waiting.
    pub fn leave(&mut self, id: QueryId, bill: &Bill) {
        if let Some(Priority { client, lane }) = self.queries.remove(&id) {
            let (more_urgent, rest) = self.lines.split_at_mut(lane as usize);
            let pressure = more_urgent.iter().map(|line| line.window.pressure()).max();
            rest[0].remove(id, client, bill, pressure.unwrap_or_default());
        }
    }

    /// The state of `lane`.
    pub fn occupancy(&self, lane: Lane) -> Occupancy {
        let LaneQueue { ref window, running, waiting, ref clients, .. } = self.lines[lane as usize];
        let waiting_of_one = clients.values().map(|it| it.waiting.len()).max().unwrap_or(0);
        Occupancy {
            window: window.size(),
            running,
            waiting,
            waiting_of_one,
            is_congested: window.is_congested(),
        }
    }
}

impl ClientQueue {
    /// Queries that are far cheaper than the `costliest` share a place, in a window or in a line.
    fn to_a_place(&self, costliest: Duration) -> usize {
        (costliest.div_duration_f64(2 * self.cost) as usize).clamp(1, MOST_TO_A_PLACE)
    }
}

impl LaneQueue {
    fn new(cores: usize, lane: Lane) -> Self {
        Self {
            lane,
            window: AdmissionWindow::new(cores, lane),
            running: 0,
            waiting: 0,
            most_waiting: 0,
            stood_for: 0,
            clients: HashMap::default(),
            turns: BTreeSet::new(),
        }
    }

    /// Whether more queries keep coming than the cores can take.
    fn is_stuck(&self) -> bool {
        match self.lane {
            Lane::Light => {
                self.window.is_congested() && self.stood_for >= BURST_WINDOWS * self.short_length()
            }
            Lane::Heavy => self.window.is_congested(),
            Lane::Bulk => false,
        }
    }

    /// Puts a query in line, and gives those that have to leave it.
    ///
    /// Once a client has overrun a light line that is stuck, that would always be full, and make both answers
    /// and refusals late. So it keeps only its few newest queries there, for as long as it has an excess.
    fn join(&mut self, id: QueryId, client: ClientId) -> Vec<QueryId> {
        // One window's worth is enough to keep the cores full.
        let (is_stuck, short) = (self.is_stuck(), self.short_length());
        let longest = if is_stuck { short } else { MOST_WAITING };
        let is_full = self.waiting >= longest && self.has_share_of(client, longest);
        self.waiting += 1;
        self.change(client, |share| _ = share.waiting.insert(id));
        let share = self.clients.get_mut(&client).expect("it has a query in line");
        if self.lane != Lane::Light || !(share.excess > 0 || is_full && is_stuck) {
            return Vec::from_iter(is_full.then_some(id));
        }
        let surplus =
            share.waiting.len().saturating_sub(short / SHEDDING_PARTS).max(is_full.into());
        share.excess = short.min(share.excess + surplus);
        share.waiting.iter().take(surplus).copied().collect()
    }

    fn short_length(&self) -> usize {
        self.lane.fewest_waiting().max(self.window.size())
    }

    /// Whether `client` has its part of so many `places`, which the clients that wait share equally.
    fn has_share_of(&self, client: ClientId, places: usize) -> bool {
        let (own, to_a_place) = match self.clients.get(&client) {
            Some(share) => (share.waiting.len(), share.to_a_place(self.costliest())),
            None => (0, 1),
        };
        let queries = (places * to_a_place).min(places.max(MOST_WAITING));
        own >= queries / (self.turns.len() + usize::from(own == 0))
    }

    /// What a query costs, of the client whose running queries cost most each.
    fn costliest(&self) -> Duration {
        let running = self.clients.values().filter(|it| it.running > 0);
        running.map(|it| it.cost).max().unwrap_or_default()
    }

    /// The lane `makes_way` if a more urgent one is congested.
    fn admit(&mut self, makes_way: bool) -> Option<QueryId> {
        let turn = *self.turns.first()?;
        let size =
            if makes_way { self.window.size_beside_congestion() } else { self.window.size() };
        (self.running < size || self.has_spare_place(turn.client, size))
            .then(|| self.start(turn))?
    }

    fn start(&mut self, ClientTurn { oldest, client, .. }: ClientTurn) -> Option<QueryId> {
        if self.running >= self.lane.most_running() {
            return None;
        }
        (self.waiting, self.running) = (self.waiting - 1, self.running + 1);
        self.change(client, |share| {
            share.waiting.remove(&oldest);
            share.running += 1;
        });
        Some(oldest)
    }

    /// A client that runs nothing, or less than half of what another does by cost, does not wait for those
    /// who fill a window of `size` places. There are as many again for such clients.
    fn has_spare_place(&self, client: ClientId, size: usize) -> bool {
        let running = || self.clients.values().filter(|it| it.running > 0);
        let costliest = self.costliest();
        // A client may have started far more than a window of them before that narrowed.
        let places = |it: &ClientQueue| it.running.div_ceil(it.to_a_place(costliest)).min(size);
        let own = &self.clients[&client];
        let most = running().map(|it| it.cost * it.running as u32).max().unwrap_or_default();
        let is_modest = own.running == 0 || own.cost * 2 * (own.running as u32 + 1) < most;
        is_modest && running().map(places).sum::<usize>() < 2 * size
    }

    fn remove(&mut self, id: QueryId, client: ClientId, bill: &Bill, pressure: Duration) {
        if self.clients[&client].waiting.contains(&id) {
            self.waiting -= 1;
            self.change(client, |share| _ = share.waiting.remove(&id));
        } else {
            self.window.steer(bill, pressure, self.running);
            self.running -= 1;
            self.note_departure();
            self.change(client, |share| {
                (share.running, share.ended) = (share.running - 1, share.ended.saturating_add(1));
                share.cost = bill.blended_as(share.ended, share.cost);
                share.excess = share.excess.saturating_sub(share.waiting.is_empty().into());
            });
        }
        if self.clients.is_empty() {
            self.window.forget_queues();
        }
    }

    /// A line that is getting shorter is no sign of an overload.
    fn note_departure(&mut self) {
        if self.waiting == 0 {
            (self.most_waiting, self.stood_for) = (0, 0);
        }
        self.most_waiting = self.most_waiting.max(self.waiting);
        self.stood_for += usize::from(4 * self.waiting > 3 * self.most_waiting);
    }

    /// Changes a client's share, and keeps its turn up to date.
    fn change(&mut self, client: ClientId, change: impl FnOnce(&mut ClientQueue)) {
        let turn = |&ClientQueue { running, ref waiting, cost, .. }: &ClientQueue| {
            let (running_cost, oldest) = (cost * running as u32, *waiting.first()?);
            Some(ClientTurn { running_cost, running, oldest, client })
        };
        let new = || ClientQueue {
            running: 0,
            waiting: BTreeSet::new(),
            cost: self.window.cost(),
            ended: 0,
            excess: 0,
        };
        let share = self.clients.entry(client).or_insert_with(new);
        turn(share).map(|turn| self.turns.remove(&turn));
        change(share);
        self.turns.extend(turn(share));
        if share.running == 0 && share.waiting.is_empty() {
            self.clients.remove(&client);
        }
    }
}
