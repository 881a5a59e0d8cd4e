//! The protocol on a seeded, lossy network with simulated time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::packet::Identity;
use super::protocol::Protocol;
use crate::key::ClusterKey;
use crate::{LifeStage, NodeId, Profile};

const STEP: Duration = Duration::from_millis(10);
const SEEDS: usize = 3;

struct Node {
    protocol: Protocol,
    is_running: bool,
    side: u8,
}

struct Network {
    nodes: Vec<Node>,
    in_flight: VecDeque<(usize, SocketAddr, Vec<u8>)>,
    now: Instant,
    rng: fastrand::Rng,
}

fn address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

impl Network {
    fn converged(node_count: usize, seed: u64) -> Self {
        let (now, rng) = (Instant::now(), fastrand::Rng::with_seed(seed));
        let mut network = Self { nodes: Vec::new(), in_flight: VecDeque::new(), now, rng };
        network.nodes = (0..node_count).map(|index| network.start(index, 1000)).collect();
        network.converge_within(8);
        network
    }

    fn start(&mut self, index: usize, generation: u64) -> Node {
        self.start_named(index, generation, None)
    }

    fn start_named(&mut self, index: usize, generation: u64, name: Option<&str>) -> Node {
        let node = NodeId(address(index));
        let profile = Profile { stage: LifeStage::Joining, ..Profile::new(node, name, None) };
        let me = Identity { node, generation, profile };
        let protocol = Protocol::new(me, ClusterKey::new(None), self.rng.u64(..), self.now);
        Node { protocol, is_running: true, side: 0 }
    }

    fn step(&mut self) {
        self.now += STEP;
        for (from, to, packet) in std::mem::take(&mut self.in_flight) {
            let side = self.nodes[from].side;
            let to = &mut self.nodes[usize::from(to.port())];
            if to.is_running && to.side == side && self.rng.f32() > 0.01 {
                to.protocol.receive(&packet, self.now);
            }
        }
        let seeds: Vec<_> = (0..SEEDS.min(self.nodes.len() - 1)).map(address).collect();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if node.is_running {
                node.protocol.advance(&seeds, self.now);
            }
            let sent = node.protocol.take_outgoing().into_iter();
            self.in_flight.extend(sent.map(|(to, packet)| (index, to, packet)));
        }
    }

    /// Whether each running node lists exactly the running nodes of its side.
    fn agrees(&self) -> bool {
        self.nodes.iter().filter(|node| node.is_running).all(|node| {
            let reachable = |index: &usize| {
                self.nodes[*index].is_running && self.nodes[*index].side == node.side
            };
            let expected =
                (0..self.nodes.len()).filter(reachable).map(|index| NodeId(address(index)));
            node.protocol.members().nodes().iter().copied().eq(expected)
        })
    }

    #[track_caller]
    fn converge_within(&mut self, seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        while !self.agrees() {
            assert!(self.now < deadline, "the nodes still disagree after {seconds} s");
            self.step();
        }
    }

    #[track_caller]
    fn hold_for(&mut self, seconds: u64, holds: impl Fn(&Self) -> bool) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.step();
            assert!(holds(self));
        }
    }
}

#[test]
fn many_nodes_that_start_at_once_find_each_other_and_stay_together() {
    Network::converged(200, 0).hold_for(10, Network::agrees);
}

#[test]
fn a_paused_node_is_dropped_and_comes_back() {
    for (seed, node_count) in (0..20).zip([2, 3, 5, 20].into_iter().cycle()) {
        let mut network = Network::converged(node_count, seed);
        network.nodes[0].is_running = false;
        network.converge_within(20);
        network.hold_for(20, Network::agrees);
        network.nodes[0].is_running = true;
        network.converge_within(8);
        network.hold_for(20, Network::agrees);
    }
}

#[test]
fn a_node_that_restarts_with_any_clock_rejoins() {
    for (seed, generation) in (0..30).zip([1, 1000, 2000].into_iter().cycle()) {
        let mut network = Network::converged(4, seed);
        network.nodes[1].is_running = false;
        network.hold_for([0, 30][seed as usize % 2], |_| true);
        network.nodes[1] = network.start(1, generation);
        network.converge_within(4);
        network.hold_for(20, Network::agrees);
    }
}

#[test]
fn a_partition_heals_without_either_side_losing_its_own() {
    for (seed, (node_count, cut_off)) in
        (0..20).zip([(3, 1), (6, 3), (12, 2), (20, 10)].into_iter().cycle())
    {
        let mut network = Network::converged(node_count, seed);
        let kept = node_count - cut_off;
        network.nodes[kept..].iter_mut().for_each(|node| node.side = 1);
        network.converge_within(40);
        network.hold_for(10, Network::agrees);
        network.nodes.iter_mut().for_each(|node| node.side = 0);
        network.hold_for(10, |network| {
            let lists_its_side = |node: &Node| {
                (0..kept).all(|index| node.protocol.members().contains(NodeId(address(index))))
            };
            network.nodes[..kept].iter().all(lists_its_side)
        });
        network.hold_for(10, Network::agrees);
    }
}

#[test]
fn a_node_that_leaves_is_dropped_at_once() {
    let mut network = Network::converged(10, 0);
    network.nodes[4].protocol.leave(network.now);
    network.nodes[4].is_running = false;
    network.converge_within(1);
    network.hold_for(20, Network::agrees);
}

#[test]
fn all_hear_of_new_stages_and_nobody_is_dropped_meanwhile() {
    for (seed, node_count) in (0..12).zip([2, 6, 24, 60].into_iter().cycle()) {
        let mut network = Network::converged(node_count, seed);
        for (stage, count) in
            [(LifeStage::Serving, node_count), (LifeStage::Leaving, node_count / 2)]
        {
            let now = network.now;
            network.nodes[..count].iter_mut().for_each(|node| node.protocol.reach(stage, now));
            network.hold_for(10, |network| {
                network.nodes.iter().all(|it| it.protocol.members().iter().count() == node_count)
            });
            assert!(network.nodes.iter().all(|it| it.protocol.members().count(stage) == count));
        }
    }
}

#[test]
fn a_node_takes_the_place_of_its_namesake_but_one_name_does_not_leave_all_to_one_node() {
    let mut network = Network::converged(6, 0);
    let share_of = |network: &Network, index| {
        let members = network.nodes[0].protocol.members();
        Vec::from_iter((0..200).filter(|key| members.ranked(key, 1) == [NodeId(address(index))]))
    };
    let mut shares = Vec::new();
    for index in 1..6 {
        network.nodes[index] = network.start_named(index, 2000 + index as u64, Some("twin"));
        network.hold_for(4, |_| true);
        shares.push(share_of(&network, index));
    }
    let kept = shares[4].iter().filter(|key| shares[3].contains(key));
    assert!(kept.count() > shares[4].len() * 2 / 3);
    assert!((0..6).all(|index| share_of(&network, index).is_empty() == (index == 4)));
}
