//! The virtual clock, the cluster's nodes, and the faults.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use foldhash::HashMap;
use lakepin_cluster::{LifeStage, Members, NodeId};
use lakepin_serving::admission::{Gate, Intake};
use lakepin_serving::residency::Settling;
use lakepin_serving::routing::{CallEnd, Router, Waits};

use crate::cores::Cores;
use crate::disks::Disk;
use crate::judge::Record;
use crate::load::Load;
use crate::operator::Operator;
use crate::queries::{Query, Request};
use crate::schedule::{Bug, MS, SECOND, Schedule, Time, Trouble};
use crate::table::{Layout, Table};

/// How long the membership protocol takes to drop a node, and to take one back.
const DROPPED_AFTER: Time = 4 * SECOND;
const REJOINS_AFTER: Time = SECOND / 2;
/// Nodes hear of a change of the members within this time of each other.
const GOSSIP: Time = 400 * MS;
/// How long a load balancer takes to notice that a node is not ready.
const UNREADY_AFTER: Time = 200 * MS;
const LONGEST_START: Time = 10 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    QueryDue,
    Commit,
    Operate,
    Fault {
        fault: u32,
        begins: bool,
    },
    Dropped {
        fault: u32,
    },
    Rejoins {
        fault: u32,
    },
    /// Something happens in one run of one node's process.
    At {
        node: u32,
        run: u32,
        event: NodeEvent,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeEvent {
    CallArrives(Request),
    ReplyArrives(Request),
    WorkEnds { request: Request, stolen: Time },
    Stalls(Trouble),
    Resumes(Trouble),
    InterruptionEnds,
    ReadEnds(Request),
    Refuses(Request),
    StoreSends { bytes: u64 },
    Check { query: u64, stage: u8 },
    HearsOfMembers,
    Plan { is_due: bool },
    ChunkArrives { segment: u32, copy: u32 },
}

pub struct Node {
    /// Counts the starts of its process.
    pub run: u32,
    pub stage: LifeStage,
    started_at: Time,
    /// Whether it has had all that it answers for while the whole cluster was starting.
    pub takes_queries: bool,
    troubles: Vec<(Trouble, Time)>,
    /// What a paused process has yet to see.
    pub held_back: Vec<NodeEvent>,
    pub members: Arc<Members>,
    pub settling: Settling,
    pub layout: Rc<Layout>,
    /// That of the version which queries are about to move to, once it has planned for that.
    pub next_layout: Option<Rc<Layout>>,
    pub gate: Gate,
    pub intake: Intake,
    pub router: Router,
    pub waits: Waits,
    /// Since when each peer that does not answer has owed this node a reply.
    pub owed_since: HashMap<usize, Time>,
    pub cores: Cores,
    /// The calls that it has taken in and not ended.
    pub calls: usize,
    pub disk: Disk,
}

pub struct World {
    pub schedule: Schedule,
    pub random: Rng,
    pub now: Time,
    pub epoch: Instant,
    events: BinaryHeap<Reverse<(Time, u64, Event)>>,
    serial: u64,
    pub nodes: Vec<Node>,
    /// The nodes that the membership protocol counts as up.
    pub members: Arc<Members>,
    pub table: Table,
    pub load: Load,
    /// How many queries have reached a node.
    pub sent: u64,
    pub object_free_at: HashMap<u32, Time>,
    pub queries: HashMap<u64, Query>,
    pub record: Record,
    pub operator: Operator,
    pub store_free_at: Time,
}

pub fn id(node: usize) -> NodeId {
    NodeId(([10, 0, 0, 1], node as u16).into())
}

pub fn index(node: NodeId) -> usize {
    node.0.port().into()
}

impl Node {
    fn start(
        (node, cores): (usize, usize),
        members: &Arc<Members>,
        layout: Rc<Layout>,
        now: Instant,
    ) -> Self {
        Self {
            run: 0,
            stage: LifeStage::Serving,
            started_at: 0,
            takes_queries: false,
            troubles: Vec::new(),
            held_back: Vec::new(),
            members: members.clone(),
            settling: Settling::new(members.nodes().len()),
            layout,
            next_layout: None,
            gate: Gate::new(cores),
            intake: Intake::new(cores, now),
            router: Router::new(id(node), now),
            waits: Waits::new(now),
            owed_since: HashMap::default(),
            cores: Cores::new(cores),
            calls: 0,
            disk: Disk::default(),
        }
    }

    pub fn has(&self, trouble: Trouble) -> bool {
        self.troubles.iter().any(|(other, _)| *other == trouble)
    }

    /// Whether it has had `trouble` since before `time`.
    pub fn has_had(&self, trouble: Trouble, time: Time) -> bool {
        self.troubles.iter().any(|(other, since)| *other == trouble && *since < time)
    }

    /// Its work takes this many times as long.
    pub fn slowness(&self) -> Time {
        match (self.has(Trouble::Slows), self.has(Trouble::Drags)) {
            (true, _) => 10,
            (_, true) => 3,
            _ => 1,
        }
    }

    pub fn is_away(&self) -> bool {
        [Trouble::Dies, Trouble::Pauses, Trouble::LosesPeers].iter().any(|it| self.has(*it))
    }
}

impl World {
    /// A cluster whose nodes hold their shares.
    pub fn new(schedule: Schedule) -> Self {
        let (mut random, epoch) = (Rng::with_seed(schedule.seed), Instant::now());
        let members = Arc::new(
            (0..schedule.nodes).map(|it| schedule.member(it, LifeStage::Serving)).collect(),
        );
        let mut table = Table::new(&schedule, &mut random);
        let layout = table.layout(&members, 0, None);
        let first_shares = table.first_shares(&members);
        table.size_disks(&schedule, &first_shares);
        let cores = schedule.workload.cores();
        let nodes = (0..schedule.nodes + schedule.cloud.further_nodes)
            .map(|node| Node::start((node, cores), &members, layout.clone(), epoch));
        let mut world = Self {
            nodes: nodes.collect(),
            load: Load::new(&schedule, &first_shares),
            sent: 0,
            operator: Operator::default(),
            store_free_at: 0,
            object_free_at: HashMap::default(),
            record: Record::new(&schedule, table.bytes()),
            schedule,
            random,
            now: 0,
            epoch,
            events: BinaryHeap::new(),
            serial: 0,
            members,
            table,
            queries: HashMap::default(),
        };
        (0..world.schedule.nodes).for_each(|node| world.start_warm(node));
        (world.schedule.nodes..world.nodes.len()).for_each(|node| world.set_running(node, false));
        for (fault, time) in (0..).zip(world.schedule.faults.clone()).map(|(at, it)| (at, it.time))
        {
            world.at(time.start, Event::Fault { fault, begins: true });
            world.at(time.end, Event::Fault { fault, begins: false });
        }
        world.at(0, Event::QueryDue);
        if !world.schedule.cloud.is_still {
            world.at(SECOND, Event::Commit);
        }
        world.at(0, Event::Operate);
        world
    }

    pub fn run(mut self) -> Record {
        let last_due = self.schedule.judged().end;
        while let Some(Reverse((time, _, event))) = self.events.pop() {
            if time > last_due && self.queries.is_empty() {
                break;
            }
            self.now = time;
            match event {
                Event::QueryDue if time < last_due => self.receive_query(),
                Event::QueryDue => {}
                Event::Commit => self.commit(),
                Event::Operate => self.operate(),
                Event::Fault { fault, begins } => self.strike(fault, begins),
                Event::Dropped { fault } => self.change_members(fault, false),
                Event::Rejoins { fault } => self.change_members(fault, true),
                Event::At { node, run, event } if self.nodes[node as usize].run == run => {
                    self.happen(node as usize, event);
                }
                Event::At { .. } => {}
            }
        }
        self.record
    }

    fn happen(&mut self, node: usize, event: NodeEvent) {
        if self.nodes[node].has(Trouble::Pauses) {
            return self.nodes[node].held_back.push(event);
        }
        match event {
            NodeEvent::CallArrives(request) => self.receive_call(node, request),
            NodeEvent::ReplyArrives(request) => self.receive_reply(request),
            NodeEvent::WorkEnds { request, stolen } => self.end_work(node, request, stolen),
            NodeEvent::Stalls(trouble) => self.stall(node, trouble),
            NodeEvent::Resumes(trouble) => self.end_stall(node, trouble),
            NodeEvent::InterruptionEnds => self.start_work(node),
            NodeEvent::Refuses(request) => self.reply(node, request, CallEnd::Full),
            NodeEvent::ReadEnds(request) => self.end_read(node, request),
            NodeEvent::StoreSends { bytes } => {
                self.nodes[node].disk.reading_bytes -= bytes;
                self.resume_reads(node);
            }
            NodeEvent::Check { query, stage } => self.check(query, stage),
            NodeEvent::HearsOfMembers => self.hear_of_members(node),
            NodeEvent::Plan { is_due } => self.plan(node, is_due),
            NodeEvent::ChunkArrives { segment, copy } => self.store_chunk(node, segment, copy),
        }
    }

    pub fn at(&mut self, time: Time, event: Event) {
        self.serial += 1;
        self.events.push(Reverse((time, self.serial, event)));
    }

    pub fn after(&mut self, delay: Time, node: usize, event: NodeEvent) {
        self.at(
            self.now + delay,
            Event::At { node: node as u32, run: self.nodes[node].run, event },
        );
    }

    pub fn exponential(&mut self, mean: f64) -> Time {
        (-(1.0 - self.random.f64()).ln() * mean) as Time
    }

    pub fn instant(&self) -> Instant {
        self.epoch + Duration::from_micros(self.now)
    }

    pub fn has_bug(&self, bug: Bug) -> bool {
        self.schedule.bug == Some(bug)
    }

    /// Whether a load balancer would send queries to `node`.
    pub fn is_ready(&self, node: usize) -> bool {
        let (it, noticed) = (&self.nodes[node], self.now.saturating_sub(UNREADY_AFTER));
        let has_started = match it.stage {
            LifeStage::Joining => {
                it.takes_queries
                    || !it.members.is_serving() && self.now > it.started_at + LONGEST_START
            }
            stage => stage == LifeStage::Serving,
        };
        // The schedules without zones are the harsher for sending queries to cold nodes too.
        (has_started || self.schedule.cloud.zones == 0)
            && !it.has(Trouble::Dies)
            && !it.has_had(Trouble::Pauses, noticed)
            && !self.knows_store_is_lost(node)
            && !it.waits.lags_behind(self.instant())
    }

    /// A probe takes a moment, and counts only if some peer still has the store.
    pub fn knows_store_is_lost(&self, node: usize) -> bool {
        self.nodes[node].has_had(Trouble::LosesStore, self.now.saturating_sub(700 * MS))
            && !self.nodes[node].has(Trouble::LosesPeers)
            && self.nodes.iter().any(|other| !other.has(Trouble::LosesStore))
    }

    fn strike(&mut self, fault: u32, begins: bool) {
        let struck = self.schedule.faults[fault as usize].clone();
        for node in struck.nodes {
            let troubles = &mut self.nodes[node].troubles;
            match begins {
                true => troubles.push((struck.trouble, self.now)),
                false => troubles.retain(|it| *it != (struck.trouble, struck.time.start)),
            }
            match struck.trouble {
                Trouble::Dies => self.restart(node),
                Trouble::DiskShrinks => self.make_room(node, 0),
                Trouble::Pauses if !begins => self.wake(node),
                _ if begins => {
                    self.end_stall(node, struck.trouble);
                }
                _ => {}
            }
            if !begins {
                self.reconnect(node);
            }
        }
        match begins {
            true => self.at(self.now + DROPPED_AFTER, Event::Dropped { fault }),
            false => self.at(self.now + REJOINS_AFTER, Event::Rejoins { fault }),
        }
    }

    pub fn set_running(&mut self, node: usize, runs: bool) {
        self.nodes[node].troubles = Vec::from_iter((!runs).then_some((Trouble::Dies, self.now)));
        self.restart(node);
        if runs {
            self.reconnect(node);
        }
    }

    fn restart(&mut self, node: usize) {
        let layout = self.table.layout(&self.members, self.table.served, None);
        let cores = self.schedule.workload.cores();
        let fresh = Node::start((node, cores), &self.members, layout, self.instant());
        let (troubles, run) =
            (std::mem::take(&mut self.nodes[node].troubles), self.nodes[node].run + 1);
        self.nodes[node] =
            Node { troubles, run, stage: LifeStage::Joining, started_at: self.now, ..fresh };
        self.lose_calls_of(node);
        if !self.nodes[node].has(Trouble::Dies) {
            self.after(REJOINS_AFTER + GOSSIP, node, NodeEvent::Plan { is_due: true });
        }
    }

    fn wake(&mut self, node: usize) {
        for event in std::mem::take(&mut self.nodes[node].held_back) {
            self.after(0, node, event);
        }
    }

    fn change_members(&mut self, fault: u32, rejoin: bool) {
        let struck = &self.schedule.faults[fault as usize].nodes;
        let changed = struck.iter().copied().filter(|node| self.nodes[*node].is_away() != rejoin);
        self.set_members(&Vec::from_iter(changed), rejoin);
    }

    /// Takes some nodes in or out, and spreads word of that and of all nodes' stages.
    pub fn set_members(&mut self, changed: &[usize], are_members: bool) {
        let is_member = |node: &usize| match changed.contains(node) {
            true => are_members,
            false => self.members.index_of(id(*node)).is_some(),
        };
        // A node that has died tells nobody.
        let member = |node: usize| match self.members.index_of(id(node)) {
            Some(at) if self.nodes[node].has(Trouble::Dies) => {
                (id(node), *self.members.profile(at))
            }
            _ => self.schedule.member(node, self.nodes[node].stage),
        };
        let members: Members = (0..self.nodes.len()).filter(is_member).map(member).collect();
        if members != *self.members && !members.nodes().is_empty() {
            self.members = Arc::new(members);
        }
        for node in 0..self.nodes.len() {
            let delay = self.random.u64(..GOSSIP);
            self.after(delay, node, NodeEvent::HearsOfMembers);
        }
    }

    /// A node that the others have dropped has dropped them too, unless it was not running.
    fn hear_of_members(&mut self, node: usize) {
        let members = match self.members.index_of(id(node)).is_some() {
            false if self.nodes[node].has(Trouble::LosesPeers) => {
                Arc::new([id(node)].into_iter().collect())
            }
            false => return,
            true => self.members.clone(),
        };
        if members != self.nodes[node].members {
            let before = std::mem::replace(&mut self.nodes[node].members, members);
            self.update_layout(node);
            if !before.ranks_like(&self.nodes[node].members) {
                self.note_new_members(node);
            }
        }
    }

    pub fn update_layout(&mut self, node: usize) {
        let Node { members, layout, .. } = &mut self.nodes[node];
        *layout = self.table.layout(members, self.table.served, Some(layout));
    }
}
