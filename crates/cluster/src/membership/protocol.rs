//! The membership protocol as a state machine, with no socket and no clock.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foca::{AccumulatingRuntime, Identity as _, Member, NoCustomBroadcast, PostcardCodec, State};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::packet::{Identity, MAX_SWIM_BYTES, MEMBERS_PER_PACKET, Packet, PacketBody};
use crate::key::ClusterKey;
use crate::profile::seed;
use crate::{LifeStage, Members, NodeId, Profile};

const REPAIR_PERIOD: Duration = Duration::from_millis(500);
/// Changes within this time are published as one, since each makes every node place objects anew.
const PUBLISH_DELAY: Duration = Duration::from_millis(50);
/// How long a member has to deny that a pulled list has it down.
const DENIAL_TIME: Duration = Duration::from_secs(3);
/// How long a member that went down is remembered, and sought in case it was only cut off.
const MEMORY_OF_LOST: Duration = Duration::from_secs(3600);
/// While it has peers, a node seeks the absent in one of this many repairs.
const REPAIRS_PER_SEARCH: u64 = 4;
/// While this much gossip is waiting, a newcomer is left to the pulls. When a thousand nodes start at
/// once, a list carries them all for the cost of gossiping a few.
const MOST_WAITING_GOSSIP: usize = 16;

type Foca = foca::Foca<Identity, PostcardCodec, SmallRng, NoCustomBroadcast>;

enum Timer {
    Swim(foca::Timer<Identity>),
    Repair,
    Publish,
    Believe(Member<Identity>),
}

pub(super) struct Protocol {
    foca: Foca,
    effects: AccumulatingRuntime<Identity>,
    key: ClusterKey,
    rng: SmallRng,
    /// Keyed by due time, then by order of creation.
    timers: BTreeMap<(Instant, u64), Timer>,
    timers_made: u64,
    outgoing: Vec<(SocketAddr, Vec<u8>)>,
    members: Arc<Members>,
    /// The members that were last published. foca searches its whole list for each update.
    up: HashSet<Identity>,
    digest: u64,
    is_publish_due: bool,
    repairs: u64,
    /// The last peer whose digest was not ours.
    differing: Option<NodeId>,
    /// Members that a list had down, and that have been asked.
    doubted: BTreeSet<NodeId>,
    /// Former members, and when they went.
    lost: BTreeMap<NodeId, Instant>,
}

impl Protocol {
    pub fn new(me: Identity, key: ClusterKey, random_seed: u64, now: Instant) -> Self {
        let mut rng = SmallRng::seed_from_u64(random_seed);
        Self {
            foca: new_foca(me, &mut rng),
            effects: AccumulatingRuntime::new(),
            key,
            rng,
            timers: BTreeMap::from([((now, 0), Timer::Repair)]),
            timers_made: 1,
            outgoing: Vec::new(),
            members: Arc::new(members_of([me])),
            up: HashSet::from([me]),
            digest: seed(me),
            is_publish_due: false,
            repairs: 0,
            differing: None,
            doubted: BTreeSet::new(),
            lost: BTreeMap::new(),
        }
    }

    /// The same allocation, until the members change.
    pub fn members(&self) -> Arc<Members> {
        self.members.clone()
    }

    pub fn take_outgoing(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        std::mem::take(&mut self.outgoing)
    }

    /// When [`Self::advance`] is next due.
    pub fn next_timer(&self) -> Instant {
        self.timers.first_key_value().expect("a repair is always scheduled").0.0
    }

    pub fn receive(&mut self, sealed: &[u8], now: Instant) {
        let Some(Packet { from, digest, body }) = Packet::open(sealed, &self.key) else {
            metrics::counter!("lakepin_membership_packets_refused_total").increment(1);
            return;
        };
        if from.node == self.me().node {
            return;
        }
        let is_news = !matches!(body, PacketBody::List(_));
        if !self.up.contains(&from) {
            let gossip = is_news && self.foca.updates_backlog() < MOST_WAITING_GOSSIP;
            self.apply([Member::alive(from)], gossip);
        }
        if digest != self.digest && is_news {
            self.differing = Some(from.node);
        }
        match body {
            PacketBody::Swim(data) => log(self.foca.handle_data(&data, &mut self.effects)),
            PacketBody::Pull if digest == self.digest => {}
            PacketBody::Pull => self.send_list(from.node),
            PacketBody::List(list) => self.merge(from.node, list, now),
        }
        self.carry_out_effects(now);
    }

    /// Runs the timers that are due. `seeds` are the addresses that the node was told to join.
    pub fn advance(&mut self, seeds: &[SocketAddr], now: Instant) {
        while let Some(due) = self.timers.first_entry().filter(|timer| timer.key().0 <= now) {
            match due.remove() {
                Timer::Swim(timer) => log(self.foca.handle_timer(timer, &mut self.effects)),
                Timer::Repair => self.repair(seeds, now),
                Timer::Publish => self.publish(now),
                Timer::Believe(down) => {
                    self.doubted.remove(&down.id().node);
                    self.apply([down], false);
                }
            }
            self.carry_out_effects(now);
        }
    }

    /// Announces that the node has reached `stage`.
    pub fn reach(&mut self, stage: LifeStage, now: Instant) {
        let profile = Profile { stage, ..self.me().profile };
        self.outbid(Identity { profile, ..self.me() });
        self.carry_out_effects(now);
        self.publish(now);
    }

    /// Announces the node's departure. Nothing but its last packets may follow.
    pub fn leave(&mut self, now: Instant) {
        log(self.foca.leave_cluster(&mut self.effects));
        self.carry_out_effects(now);
        if self.foca.num_members() > 0 {
            self.members = Arc::new(members_of(self.foca.iter_members().map(|peer| *peer.id())));
        }
    }

    fn me(&self) -> Identity {
        *self.foca.identity()
    }

    fn send(&mut self, to: SocketAddr, body: PacketBody) {
        let packet = Packet { from: self.me(), digest: self.digest, body };
        self.outgoing.push((to, packet.seal(&self.key)));
    }

    fn send_list(&mut self, to: NodeId) {
        let list: Vec<_> = self.foca.iter_membership_state().cloned().collect();
        for part in list.chunks(MEMBERS_PER_PACKET) {
            self.send(to.0, PacketBody::List(part.to_vec()));
        }
    }

    fn schedule(&mut self, due: Instant, timer: Timer) {
        self.timers.insert((due, self.timers_made), timer);
        self.timers_made += 1;
    }

    fn apply(&mut self, updates: impl IntoIterator<Item = Member<Identity>>, gossip: bool) {
        log(self.foca.apply_many(updates.into_iter(), gossip, &mut self.effects));
    }

    /// Takes in part of a peer's list. After a partition each side lists the other as down, so a
    /// member that is up here is first given the chance to deny it.
    fn merge(&mut self, from: NodeId, list: Vec<Member<Identity>>, now: Instant) {
        for member in list {
            let (node, is_down) = (member.id().node, member.state() == State::Down);
            if node == self.me().node {
                self.answer_claim(from, &member);
            } else if self.up.contains(member.id()) && member == Member::alive(*member.id()) {
                continue;
            } else if !is_down || self.members.index_of(node).is_none() {
                self.apply([member], false);
            } else if self.doubted.insert(node) {
                self.send(node.0, PacketBody::List(vec![member.clone()]));
                self.schedule(now + DENIAL_TIME, Timer::Believe(member));
            }
        }
    }

    /// Outbids what `from` holds of this node, if that is its end or a later life. A later life is
    /// one from before a restart, under a clock that has since gone back.
    fn answer_claim(&mut self, from: NodeId, claim: &Member<Identity>) {
        let (me, is_down) = (self.me(), claim.state() == State::Down);
        let is_outdated = claim.id().generation >= me.generation && (is_down || *claim.id() != me);
        if is_outdated {
            self.outbid(Identity { generation: claim.id().generation, ..me });
        }
        if is_outdated || is_down {
            self.send(from.0, PacketBody::List(Vec::new()));
        }
    }

    /// Goes on as the generation after `identity`.
    fn outbid(&mut self, identity: Identity) {
        if let Some(next) = identity.renew() {
            log(self.foca.change_identity(next, &mut self.effects));
            self.apply([], false);
        }
    }

    /// Pulls the list of a peer that differs, and seeks seeds and lost members, which finds the
    /// other side of a healed partition.
    fn repair(&mut self, seeds: &[SocketAddr], now: Instant) {
        self.schedule(now + REPAIR_PERIOD, Timer::Repair);
        self.repairs += 1;
        let mut targets = Vec::from_iter(self.differing.take().map(|peer| peer.0));
        let is_alone = self.foca.num_members() == 0;
        if is_alone || self.repairs.is_multiple_of(REPAIRS_PER_SEARCH) {
            let is_absent = |node| self.members.index_of(node).is_none();
            self.lost.retain(|node, since| is_absent(*node) && now < *since + MEMORY_OF_LOST);
            let absent_seeds = seeds.iter().filter(|seed| is_absent(NodeId(**seed)));
            targets.extend(absent_seeds.sample(&mut self.rng, 3));
            targets.extend(self.lost.keys().choose(&mut self.rng).map(|node| node.0));
        }
        for target in targets {
            self.send(target, PacketBody::Pull);
        }
    }

    fn publish(&mut self, now: Instant) {
        self.is_publish_due = false;
        self.up = self.foca.iter_members().map(|peer| *peer.id()).chain([self.me()]).collect();
        let members = members_of(self.up.iter().copied());
        self.digest = self.up.iter().map(seed).fold(0, u64::wrapping_add);
        if members == *self.members {
            return;
        }
        let gone = self.members.nodes().iter().filter(|node| members.index_of(**node).is_none());
        self.lost.extend(gone.map(|node| (*node, now)));
        log(self.foca.set_config(config(self.up.len())));
        self.members = Arc::new(members);
        if self.foca.num_members() == 0 {
            // It is likely this node that was cut off. It must not gossip its verdicts on return.
            self.foca = new_foca(self.me(), &mut self.rng);
            self.timers.retain(|_, timer| !matches!(timer, Timer::Swim(_)));
        }
    }

    fn carry_out_effects(&mut self, now: Instant) {
        while let Some((to, data)) = self.effects.to_send() {
            self.send(to.node.0, PacketBody::Swim(data));
        }
        while let Some((delay, timer)) = self.effects.to_schedule() {
            self.schedule(now + delay, Timer::Swim(timer));
        }
        while self.effects.to_notify().is_some() {
            if !std::mem::replace(&mut self.is_publish_due, true) {
                self.schedule(now + PUBLISH_DELAY, Timer::Publish);
            }
        }
    }
}

/// Of the nodes with one name, the latest has its share, and replaces the one before. Any others go
/// by their addresses, so that a cluster whose nodes were all given one name still spreads its work.
fn members_of(up: impl IntoIterator<Item = Identity>) -> Members {
    let mut up = Vec::from_iter(up);
    up.sort_unstable_by_key(|Identity { node, generation, profile }| {
        (profile.name, profile.stage == LifeStage::Leaving, Reverse(*generation), *node)
    });
    let namesakes = up.chunk_by(|one, other| one.profile.name == other.profile.name);
    let member = |(later, &Identity { node, profile, .. }): (usize, &Identity)| match later {
        0 => (node, profile),
        1 => (node, Profile { stage: LifeStage::Leaving, ..profile }),
        _ => (node, Profile { name: seed(node.0), ..profile }),
    };
    namesakes.flat_map(|namesakes| namesakes.iter().enumerate()).map(member).collect()
}

fn new_foca(me: Identity, rng: &mut SmallRng) -> Foca {
    Foca::new(me, config(1), SmallRng::from_rng(rng), PostcardCodec)
}

fn config(node_count: usize) -> foca::Config {
    // Below this size the library's formula would send each update only once or twice.
    let sized_for = NonZeroU32::new(node_count.max(10) as u32).expect("it is at least 10");
    foca::Config {
        max_packet_size: NonZeroUsize::new(MAX_SWIM_BYTES).expect("it is not zero"),
        remove_down_after: Some(MEMORY_OF_LOST),
        periodic_announce: None,
        periodic_announce_to_down_members: None,
        ..foca::Config::new_lan(sized_for)
    }
}

/// foca reports stale packets and late timers as errors, and carries on.
fn log(outcome: Result<(), foca::Error>) {
    if let Err(error) = outcome {
        tracing::debug!(%error, "SWIM ignored an event");
    }
}
