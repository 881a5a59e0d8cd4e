//! Queries on their coordinators, through the real gate and rounds, and calls on their callees.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_cluster::NodeId;
use lakepin_serving::admission::{Bill, ClientId, Offer, Priority, Refused, Timing};
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::*;

use crate::judge::Outcome;
use crate::load::{Script, Step};
use crate::schedule::{Bug, MS, SECOND, Time, Trouble};
use crate::table::Layout;
use crate::world::{Event, NodeEvent, World, id, index};

pub const DEADLINE: Time = 5 * SECOND;
const DECLINE_CPU: Time = 20;
/// Meanwhile the other nodes of a round go on with their calls.
const REFUSAL_TIME: Time = 2 * MS;
/// A cold search reads this much of a segment, and decoding it takes this many times the CPU.
const COLD_BYTES: u64 = 2 << 20;
const COLD_CPU_FACTOR: u64 = 6;
const ROOM_BYTES: u64 = 1 << 30;
pub const SILENT_AFTER: Time = 110 * MS;

pub struct Query {
    node: usize,
    due: Time,
    waited: Time,
    version: usize,
    layout: Rc<Layout>,
    script: Script,
    /// How many rounds it has begun.
    stage: u8,
    round: Option<Round<QueryRoutes>>,
    calls: Vec<SentCall>,
    /// The replies that its coordinator, being paused, has yet to see.
    unseen: Vec<(usize, CallEnd)>,
    bill: Bill,
}

impl Query {
    fn step(&self) -> Step {
        self.script.steps[usize::from(self.stage) - 1]
    }
}

struct SentCall {
    node: usize,
    items: Vec<u32>,
    may_decline: bool,
    spare: Vec<u32>,
    has_arrived: bool,
    has_ended: bool,
    timing: Timing,
    /// How long a stall of its callee kept it from being read.
    unread: Time,
    /// The reply, while it is on its way.
    reply: Option<CallEnd>,
}

/// A call, as its callee knows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request {
    query: u64,
    stage: u8,
    call: u32,
    cpu: u32,
    /// The segments that it reads from the store.
    cold: u16,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// The callee has yet to look at it.
    New,
    Declining,
    /// Some of it is to be read from the store, or has been.
    Reading,
    Answering,
}

struct QueryRoutes {
    layout: Rc<Layout>,
    takes_turns: bool,
}

impl Routes for QueryRoutes {
    fn placement(&self) -> &Placement {
        &self.layout.placement
    }

    fn seats(&self, item: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        self.placement().seats(item, if self.takes_turns { turn } else { Turn::FIRST })
    }
}

/// The coordinator's side.
impl World {
    pub fn receive_query(&mut self) {
        let crowding = if self.nodes[0].has(Trouble::Crowded) { 2.5 } else { 1.0 };
        let gap = self.exponential(SECOND as f64 / self.load.per_second / crowding);
        self.at(self.now + gap, Event::QueryDue);
        let draws = [(); 8].map(|()| self.random.usize(..self.nodes.len()));
        // A load balancer never draws the nodes that its operator has not started or has stopped, or that lag.
        let lags = |node: &usize| self.nodes[*node].waits.lags_behind(self.instant());
        let draws_again = self.schedule.cloud.zones > 0 || draws.iter().any(lags);
        let rest = (0..self.nodes.len()).filter(|_| draws_again);
        let mut nodes = self.schedule.cloud.only_coordinator.into_iter().chain(draws).chain(rest);
        let Some(node) = nodes.find(|node| self.is_ready(*node)) else {
            return self.record.note_query(self.now, Outcome::failure(draws[0]));
        };
        self.sent += 1;
        let (number, it) = (self.sent, &mut self.nodes[node]);
        it.gate.note_nodes(it.members.nodes().len());
        let admits_all = self.schedule.bug == Some(Bug::AdmitsAll);
        let refused = (!admits_all).then(|| it.gate.arrive(number, Priority::default()).err());
        let refused = refused.flatten().map_or(Vec::new(), |Refused(queries)| queries);
        if refused == [number] {
            return self.record.note_query(self.now, Outcome::failure(node));
        }
        let query = Query {
            node,
            due: self.now,
            waited: 0,
            version: self.table.served,
            layout: it.layout.clone(),
            script: self.load.script(&mut self.random),
            stage: 0,
            round: None,
            calls: Vec::new(),
            unseen: Vec::new(),
            bill: Bill::default(),
        };
        self.queries.insert(number, query);
        if admits_all {
            return self.start_stage(number);
        }
        refused.into_iter().for_each(|displaced| self.end_query(displaced, false));
        self.admit(node);
        if self.queries.get(&number).is_some_and(|query| query.stage == 0) {
            self.after(DEADLINE / 2, node, NodeEvent::Check { query: number, stage: 0 });
        }
    }

    /// Whether `node` has a query under way.
    pub fn coordinates(&self, node: usize) -> bool {
        self.queries.values().any(|query| query.node == node)
    }

    fn admit(&mut self, node: usize) {
        while let Some(number) = self.nodes[node].gate.admit() {
            self.start_stage(number);
        }
    }

    fn start_stage(&mut self, number: u64) {
        let query = self.queries.get_mut(&number).expect("it is under way");
        if query.stage == 0 {
            query.waited = self.now - query.due;
            // A query pins its version when it comes, but finds its routes only when it runs.
            let members = &self.nodes[query.node].members;
            if members != query.layout.placement.members() {
                query.layout = self.table.layout(members, query.version, Some(&query.layout));
            }
        }
        query.stage += 1;
        query.calls.clear();
        query.unseen.clear();
        let (node, stage, layout) = (query.node, query.stage, query.layout.clone());
        let items = self.load.items(query.step(), &mut self.random);
        let takes_turns = !self.has_bug(Bug::SecondOwnerIdles);
        let (routes, seed) = (QueryRoutes { layout, takes_turns }, self.random.u64(..));
        let work = RoundWork { light: true, is_wide: false, partial: false, seed };
        let round = self.with_view(node, |view| Round::start(routes, &items, work, view));
        self.after(
            work.first_check_after().as_micros() as Time,
            node,
            NodeEvent::Check { query: number, stage },
        );
        self.advance(number, round);
    }

    pub fn check(&mut self, number: u64, stage: u8) {
        let Some(query) = self.queries.get_mut(&number).filter(|it| it.stage == stage) else {
            return;
        };
        if stage == 0 || self.now >= query.due + DEADLINE {
            return self.end_query(number, false);
        }
        let (node, unseen) = (query.node, std::mem::take(&mut query.unseen));
        let mut round = query.round.take().expect("a stage has a round");
        self.with_view(node, |view| {
            for (call, verdict) in unseen {
                if !round.is_done() {
                    round.end_call(call, verdict, view);
                }
            }
            round.check(view);
        });
        self.after(
            CHECK_EVERY.as_micros() as Time,
            node,
            NodeEvent::Check { query: number, stage },
        );
        self.advance(number, round);
    }

    /// Sends the round's new calls, or moves on if it is done.
    fn advance(&mut self, number: u64, mut round: Round<QueryRoutes>) {
        let query = self.queries.get_mut(&number).expect("it is under way");
        if round.is_done() {
            let is_whole = round.is_answered();
            return match is_whole && query.step() != Step::Rows {
                true => self.start_stage(number),
                false => self.end_query(number, is_whole),
            };
        }
        let known = query.calls.len();
        while let Some(RoutedCall { node, items, may_decline, spare, .. }) = round.next_call() {
            let stands_in = !may_decline && self.schedule.bug == Some(Bug::CoordinatorsStandIn);
            let (node, items) = (if stands_in { query.node } else { index(node) }, items.to_vec());
            let call = SentCall {
                node,
                items,
                may_decline,
                spare: spare.to_vec(),
                has_arrived: false,
                has_ended: false,
                timing: Timing::default(),
                unread: 0,
                reply: None,
            };
            query.calls.push(call);
        }
        query.round = Some(round);
        let new = known..query.calls.len();
        self.deliver(number, new);
    }

    fn end_query(&mut self, number: u64, is_answered: bool) {
        let Query { node, due, waited, mut bill, .. } =
            self.queries.remove(&number).expect("it is under way");
        let latency = is_answered.then_some(self.now - due);
        self.record.note_query(due, Outcome { node, waited, latency });
        (bill.took, bill.is_answered) =
            (Duration::from_micros(self.now - due - waited), is_answered);
        bill.note_backlog(Duration::from_micros(self.nodes[node].cores.lag()));
        self.nodes[node].gate.leave(number, &bill);
        self.admit(node);
    }

    fn take_reply(&mut self, number: u64, call: usize, verdict: CallEnd, delay: Option<Duration>) {
        let query = self.queries.get_mut(&number).expect("it is under way");
        let (node, callee) = (query.node, query.calls[call].node);
        query.calls[call].has_ended = true;
        if self.nodes[node].has(Trouble::Pauses) {
            return query.unseen.push((call, verdict));
        }
        let mut round = query.round.take().expect("a stage has a round");
        self.with_view(node, |view| {
            delay.inspect(|delay| view.router.note_delay(id(callee), *delay, view.now));
            round.end_call(call, verdict, view);
        });
        self.advance(number, round);
    }

    /// A long queue on a peer delays its pings too, and so seems silence.
    fn with_view<T>(&mut self, node: usize, act: impl FnOnce(&mut View) -> T) -> T {
        let now = if self.has_bug(Bug::NeverForgets) { self.epoch } else { self.instant() };
        let mut router =
            std::mem::replace(&mut self.nodes[node].router, Router::new(id(node), now));
        let silent_since = &|peer: NodeId| {
            let (peer, owed_since) = (index(peer), &self.nodes[node].owed_since);
            let swamped_for = self.nodes[peer].cores.silent_for(self.now);
            let silent_for =
                owed_since.get(&peer).and_then(|at| self.now.checked_sub(at + SILENT_AFTER));
            let silent_for = silent_for.or(swamped_for).filter(|_| peer != node)?;
            Some(now - Duration::from_micros(silent_for))
        };
        let is_blind = self.has_bug(Bug::OverlooksOwnQueue);
        let lag = if is_blind { 0 } else { self.nodes[node].cores.lag() };
        let own_queue = &|| Duration::from_micros(lag);
        let outcome = act(&mut View { router: &mut router, silent_since, own_queue, now });
        for question in router.copies.take_questions() {
            self.answer_question(node, &mut router, question);
        }
        self.nodes[node].router = router;
        outcome
    }

    /// It takes no time, but only later rounds gain by the answer.
    fn answer_question(&mut self, asker: usize, router: &mut Router, question: Question) {
        let Question { node, mut items, replica_of } = question;
        if self.nodes[index(node)].is_away() || self.is_cut(asker, index(node)) {
            return;
        }
        if replica_of.is_some() && !self.has_bug(Bug::NeverReplicates) {
            self.note_asked_as_replica(index(node));
        }
        let is_held = |item: &_| !self.is_cold(index(node), self.table.segment_of(*item));
        items.retain(|item| is_held(item) && !self.has_bug(Bug::NeverAnnounces));
        router.copies.note_held(node, items.into_iter(), self.instant());
    }
}

/// The network. It takes no time, unless it is slow.
impl World {
    /// Sends a call or a reply `from` one node `to` another. Returns false if it is there at once.
    fn travels(&mut self, (from, to): (usize, usize), request: Request, event: NodeEvent) -> bool {
        let is_slow = |node: &usize| self.nodes[*node].has(Trouble::SlowNetwork);
        if from == to || ![from, to].iter().any(is_slow) {
            return false;
        }
        let time = self.random.u64(15 * MS..35 * MS);
        self.call_of(request).timing.held_up += Duration::from_micros(time);
        self.after(time, to, event);
        true
    }

    fn call_of(&mut self, request: Request) -> &mut SentCall {
        &mut self.queries.get_mut(&request.query).expect("it is under way").calls
            [request.call as usize]
    }

    fn is_cut(&self, a: usize, b: usize) -> bool {
        a != b && [a, b].iter().any(|node| self.nodes[*node].has(Trouble::LosesPeers))
    }

    /// Hands those of a query's `calls` that are on their way to their callees.
    fn deliver(&mut self, number: u64, calls: Range<usize>) {
        let Query { node: caller, stage, calls: ref sent, .. } = self.queries[&number];
        let on_their_way = calls.filter(|call| !sent[*call].has_arrived && !sent[*call].has_ended);
        let mut refused = Vec::new();
        for (call, node) in on_their_way.map(|call| (call, sent[call].node)).collect_vec() {
            let (is_dead, is_cut) =
                (self.nodes[node].has(Trouble::Dies), self.is_cut(caller, node));
            if is_dead || is_cut || self.nodes[node].has(Trouble::Pauses) {
                let since = if is_dead { self.now - SILENT_AFTER } else { self.now };
                self.nodes[caller].owed_since.entry(node).or_insert(since);
            }
            if is_dead {
                refused.push(call);
            } else if !is_cut {
                self.queries.get_mut(&number).expect("it is under way").calls[call].has_arrived =
                    true;
                let request = Request {
                    query: number,
                    stage,
                    call: call as u32,
                    cpu: 0,
                    cold: 0,
                    phase: Phase::New,
                };
                if !self.travels((caller, node), request, NodeEvent::CallArrives(request)) {
                    self.receive_call(node, request);
                }
            }
        }
        for call in refused {
            if self.queries.get(&number).is_some_and(|query| query.stage == stage) {
                self.take_reply(number, call, CallEnd::Unreachable, None);
            }
        }
    }

    /// A node's fault has ended, so its connections work again.
    pub fn reconnect(&mut self, node: usize) {
        self.nodes.iter_mut().for_each(|other| _ = other.owed_since.remove(&node));
        self.nodes[node].owed_since.clear();
        self.deliver_all();
    }

    /// A node's process has ended, with its queries and the calls that it held.
    pub fn lose_calls_of(&mut self, node: usize) {
        let lost = self.queries.extract_if(|_, query| query.node == node);
        for (_, query) in lost.sorted_by_key(|(number, _)| *number) {
            self.record.note_query(query.due, Outcome::failure(node));
        }
        let calls = self.queries.values_mut().flat_map(|query| &mut query.calls);
        calls
            .filter(|call| call.node == node && call.reply.is_none())
            .for_each(|call| call.has_arrived = false);
        self.deliver_all();
    }

    fn deliver_all(&mut self) {
        for number in self.queries.keys().copied().sorted_unstable() {
            if let Some(query) = self.queries.get(&number) {
                self.deliver(number, 0..query.calls.len());
            }
        }
    }

    pub fn reply(&mut self, node: usize, request: Request, verdict: CallEnd) {
        self.drop_request(node, request);
        let Some(caller) = self.caller_of(request) else { return };
        if self.is_cut(caller, node) {
            self.call_of(request).has_arrived = false;
            return;
        }
        self.call_of(request).reply = Some(verdict);
        if !self.travels((node, caller), request, NodeEvent::ReplyArrives(request)) {
            self.receive_reply(request);
        }
    }

    pub fn receive_reply(&mut self, request: Request) {
        let Some(caller) = self.caller_of(request) else { return };
        let call = self.call_of(request);
        let (node, verdict) = (call.node, call.reply.take().expect("it was sent"));
        let unread = Duration::from_micros(call.unread);
        let held_up = call.timing.held_up + unread;
        let mut timing =
            Timing { worked: Duration::from_micros(request.cpu.into()), ..call.timing };
        if self.has_bug(Bug::TransitIsQueue) {
            timing.queued += std::mem::take(&mut timing.held_up);
        }
        let query = self.queries.get_mut(&request.query).expect("it is under way");
        query.bill.add_call(timing);
        if query.layout.placement.spread().has_groups() {
            let (table, now) = (query.layout.placement.spread().table(), self.instant());
            self.nodes[caller].router.note_work(table, timing.worked, now);
        }
        if !self.has_bug(Bug::ForgetsStalls) {
            let now = self.instant();
            self.nodes[caller].router.note_hold_up(id(node), held_up, now);
            let usual = self.nodes[caller].waits.of_callees();
            self.nodes[node].waits.note_call(unread, usual, now);
            let mean_wait = self.nodes[node].waits.own(now);
            let excess = self.nodes[caller].waits.note_reply(mean_wait, now);
            self.nodes[caller].router.note_excess_wait(id(node), excess, now);
        }
        // A node's calls to itself skip most of the queues that the others pass through.
        let seen = if caller == node { timing.delay() / 4 } else { timing.delay() };
        self.take_reply(request.query, request.call as usize, verdict, Some(seen));
    }

    /// None if the caller has given the call up.
    fn caller_of(&self, request: Request) -> Option<usize> {
        self.queries.get(&request.query).filter(|it| it.stage == request.stage).map(|it| it.node)
    }
}

/// The callee's side.
impl World {
    pub fn receive_call(&mut self, node: usize, request: Request) {
        if self.caller_of(request).is_none() {
            return;
        }
        self.call_of(request).unread = self.nodes[node].cores.stall_left(self.now);
        self.nodes[node].calls += 1;
        self.record.note_held_calls(self.nodes[node].calls);
        let query_age = Duration::from_micros(self.now - self.queries[&request.query].due);
        let patience = Duration::from_micros(DEADLINE).saturating_sub(query_age);
        let offer = Offer { client: ClientId::default(), query_age, patience };
        let (backlog, now) = (self.wanted_backlog(node), self.instant());
        let it = &mut self.nodes[node];
        it.intake.note_nodes(it.members.nodes().len());
        if it.intake.takes(offer, backlog, now) {
            return self.enqueue(node, request);
        }
        let unread = self.call_of(request).unread;
        self.after(unread + REFUSAL_TIME, node, NodeEvent::Refuses(request));
    }

    /// How long the calls that have not been given up will keep the cores of `node`.
    fn wanted_backlog(&self, node: usize) -> Duration {
        let it = &self.nodes[node];
        let most = it.cores.lag() * it.slowness();
        let takes_all = self.has_bug(Bug::TakesAllCalls) || self.has_bug(Bug::AdmitsAll);
        // A short one makes no difference, nor does any among few nodes, and counting takes long.
        if takes_all || most < 75 * MS || it.members.nodes().len() <= 12 {
            return Duration::ZERO;
        }
        let wanted = it.cores.queue.iter().filter(|(it, _)| self.caller_of(*it).is_some());
        let cpu: Time = wanted.map(|(request, _)| Time::from(request.cpu)).sum();
        Duration::from_micros(cpu * it.slowness() / it.cores.count as Time)
    }

    fn drop_request(&mut self, node: usize, request: Request) {
        self.nodes[node].calls -= 1;
        self.nodes[node].disk.cold_bytes -= u64::from(request.cold) * COLD_BYTES;
    }

    fn enqueue(&mut self, node: usize, mut request: Request) {
        let query = &self.queries[&request.query];
        if request.phase == Phase::New {
            let items = query.calls[request.call as usize].items.len();
            request.cpu = self.load.call_cpu(&query.script, query.step(), items) as u32;
        }
        let cores = &mut self.nodes[node].cores;
        cores.note_delay(self.now);
        cores.queue.push(self.epoch + Duration::from_micros(query.due), (request, self.now));
        cores.backlog += Time::from(request.cpu);
        self.start_work(node);
    }

    /// Gives each free core the first call that is still wanted.
    pub fn start_work(&mut self, node: usize) {
        while let Some((request, since)) = self.nodes[node].cores.next(self.now) {
            self.nodes[node].cores.backlog -= Time::from(request.cpu);
            if self.caller_of(request).is_none() {
                self.drop_request(node, request);
                continue;
            }
            let queued = Duration::from_micros(self.now - since);
            self.call_of(request).timing.queued += queued;
            let request =
                if request.phase == Phase::New { self.take(node, request) } else { request };
            let cpu =
                if request.phase == Phase::Answering { request.cpu.into() } else { DECLINE_CPU };
            let slowness = self.nodes[node].slowness();
            let cores = &mut self.nodes[node].cores;
            cores.free -= 1;
            cores.note_work(cpu * slowness, self.now);
            let (stolen, now) = (cores.stolen, self.instant());
            self.nodes[node].intake.note_work(ClientId::default(), Duration::from_micros(cpu), now);
            self.after(cpu * slowness, node, NodeEvent::WorkEnds { request, stolen });
        }
    }

    /// The offsets in the call of the segments that `node` lacks, and those segments.
    fn cold_segments(&self, node: usize, request: Request) -> Vec<(u32, u32)> {
        let query = &self.queries[&request.query];
        let items =
            query.calls[request.call as usize].items.iter().filter(|_| query.step() == Step::Rank);
        let segments = (0..).zip(items.map(|item| query.layout.segments[*item as usize]));
        segments.filter(|(_, segment)| self.is_cold(node, *segment)).collect()
    }

    /// Decides what to do with a new call.
    fn take(&mut self, node: usize, request: Request) -> Request {
        let (query, cold) = (&self.queries[&request.query], self.cold_segments(node, request));
        let call = &query.calls[request.call as usize];
        let would_decline = self.knows_store_is_lost(node)
            || (!cold.is_empty() && !self.has_bug(Bug::NeverDeclines));
        if call.may_decline && would_decline {
            return Request { phase: Phase::Declining, ..request };
        }
        let reads = query.step() == Step::Rows || !cold.is_empty();
        let items = (0..).zip(&call.items).filter(|_| query.step() == Step::Rank);
        let segment = |(at, item): (u32, &u32)| {
            (query.layout.segments[*item as usize], call.spare.binary_search(&at).is_ok())
        };
        for (segment, is_spare) in items.map(segment).collect_vec() {
            self.note_asked(node, segment, self.is_cold(node, segment), is_spare);
        }
        let now = self.instant();
        self.nodes[node].disk.replica.note_use(now);
        let phase = if reads { Phase::Reading } else { Phase::Answering };
        Request { phase, ..request }
    }

    pub fn end_work(&mut self, node: usize, request: Request, stolen_before: Time) {
        let stolen = self.nodes[node].cores.stolen;
        if stolen > stolen_before {
            if self.caller_of(request).is_some() {
                self.call_of(request).timing.queued +=
                    Duration::from_micros(stolen - stolen_before);
            }
            return self.after(
                stolen - stolen_before,
                node,
                NodeEvent::WorkEnds { request, stolen },
            );
        }
        self.nodes[node].cores.free += 1;
        self.start_work(node);
        if self.caller_of(request).is_none() {
            return self.drop_request(node, request);
        }
        match request.phase {
            Phase::Declining if self.knows_store_is_lost(node) => {
                self.reply(node, request, CallEnd::NoStore)
            }
            Phase::Declining => {
                let cold = self.cold_segments(node, request);
                let roomless = cold.iter().filter(|(_, segment)| self.lacks_room(node, *segment));
                let verdict = match roomless.map(|(offset, _)| *offset).collect_vec() {
                    offsets if offsets.is_empty() => {
                        CallEnd::Cold(cold.iter().map(|(offset, _)| *offset).collect())
                    }
                    offsets => CallEnd::NoRoom(offsets),
                };
                self.reply(node, request, verdict);
            }
            Phase::Reading => self.start_read(node, request),
            Phase::New | Phase::Answering => self.reply(node, request, CallEnd::Answered),
        }
    }

    fn start_read(&mut self, node: usize, mut request: Request) {
        let cold = self.cold_segments(node, request);
        let bytes = cold.len() as u64 * COLD_BYTES;
        if self.nodes[node].disk.cold_bytes + bytes > ROOM_BYTES {
            return self.reply(node, request, CallEnd::Full);
        }
        self.nodes[node].disk.cold_bytes += bytes;
        request.cold = cold.len() as u16;
        if cold.is_empty() {
            return self.read(node, request, &cold);
        }
        self.nodes[node].disk.readers.push_back(request);
        self.resume_reads(node);
    }

    /// Starts the reads that the node's ration allows, in their order.
    pub fn resume_reads(&mut self, node: usize) {
        while let Some(request) = self.nodes[node].disk.readers.pop_front() {
            if self.caller_of(request).is_none() {
                self.drop_request(node, request);
                continue;
            }
            let cold = self.cold_segments(node, request);
            let is_free = cold.is_empty() || self.has_bug(Bug::NeverRations);
            if !is_free && !self.nodes[node].disk.allows_read(cold.len() as u64 * COLD_BYTES) {
                return self.nodes[node].disk.readers.push_front(request);
            }
            self.read(node, request, &cold);
        }
    }

    fn read(&mut self, node: usize, mut request: Request, cold: &[(u32, u32)]) {
        let warm_cpu = self.load.item_cpu(&self.queries[&request.query].script, Step::Rank);
        request.cpu += (cold.len() as u64 * warm_cpu * (COLD_CPU_FACTOR - 1)) as u32;
        let reads =
            cold.iter().map(|(_, segment)| self.read_store(node, *segment, COLD_BYTES, false));
        let delay =
            reads.max().unwrap_or_else(|| self.wait_for_store(self.schedule.cloud.row_bytes))
                + self.random.u64(30 * MS..120 * MS);
        if !cold.is_empty() {
            let bytes = cold.len() as u64 * COLD_BYTES;
            self.nodes[node].disk.reading_bytes += bytes;
            self.after(delay, node, NodeEvent::StoreSends { bytes });
        }
        self.after(delay, node, NodeEvent::ReadEnds(request));
    }

    pub fn end_read(&mut self, node: usize, request: Request) {
        match self.caller_of(request) {
            None => self.drop_request(node, request),
            Some(_) if self.nodes[node].has(Trouble::LosesStore) => {
                self.reply(node, request, CallEnd::Unable)
            }
            Some(_) => self.enqueue(node, Request { phase: Phase::Answering, ..request }),
        }
    }
}
