//! Starts and stops nodes as a schedule says, and takes each through the stages of its life.

use lakepin_cluster::{Capacity, LifeStage, NodeId, Profile};

use crate::schedule::{Bug, MS, Operation, SECOND, Schedule, Time, Trouble};
use crate::world::{Event, World, id};

const CHECK_EVERY: Time = 50 * MS;
const DRAIN: Time = SECOND;
const LONGEST_HANDOVER: Time = 20 * SECOND;

#[derive(Default)]
pub struct Operator {
    next_step: usize,
    resumes_at: Time,
    /// The nodes that have been stopped and still run, and since when.
    stopping: Vec<(usize, Time)>,
}

impl Schedule {
    pub fn member(&self, node: usize, stage: LifeStage) -> (NodeId, Profile) {
        let zone =
            node.checked_rem(self.cloud.zones).filter(|_| self.bug != Some(Bug::IgnoresZones));
        let zone = zone.map(|zone| zone as u32);
        let disk_mib = (self.disk_shares * (self.share_bytes >> 20) as f64) as u32;
        let size =
            Capacity { disk_mib, memory_mib: disk_mib / 5, cores: self.workload.cores() as u16 };
        // Without memory, a node cannot do without the others, and so the table lies on all.
        let size =
            if self.cloud.zones > 0 { size } else { Capacity { disk_mib, ..Capacity::default() } };
        (id(node), Profile { stage, zone, size, ..Profile::new(id(node), None, None) })
    }
}

impl World {
    pub fn operate(&mut self) {
        while self.now >= self.operator.resumes_at && self.take_step() {
            self.operator.next_step += 1;
        }
        for node in Vec::from_iter((0..self.nodes.len()).filter(|it| self.can_start_with_all(*it)))
        {
            self.nodes[node].takes_queries = true;
        }
        let is_warm = |node: &usize| self.is_joining(*node) && self.nodes[*node].disk.has_its_share;
        self.reach(&Vec::from_iter((0..self.nodes.len()).filter(is_warm)), LifeStage::Serving);
        for (node, since) in std::mem::take(&mut self.operator.stopping) {
            let is_relied_on = self.nodes[node].disk.is_relied_on(self.instant());
            let stays = if is_relied_on { LONGEST_HANDOVER } else { DRAIN };
            if self.now < since + stays || self.coordinates(node) {
                self.operator.stopping.push((node, since));
            } else {
                self.set_running(node, false);
                self.set_members(&[node], false);
            }
        }
        self.record.steps_left = self.schedule.cloud.steps.len() - self.operator.next_step;
        self.at(self.now + CHECK_EVERY, Event::Operate);
    }

    /// Returns false if the next step has to wait.
    fn take_step(&mut self) -> bool {
        match self.schedule.cloud.steps.get(self.operator.next_step).cloned() {
            None => return false,
            Some(Operation::Wait(time)) => self.operator.resumes_at = self.now + time,
            Some(Operation::AwaitServing) => {
                return !(0..self.nodes.len()).any(|node| self.is_joining(node));
            }
            Some(Operation::Start(nodes)) => {
                nodes.iter().for_each(|node| self.set_running(*node, true));
                self.set_members(&nodes, true);
            }
            Some(Operation::Stop(nodes)) => {
                self.operator.stopping.extend(nodes.iter().map(|node| (*node, self.now)));
                self.reach(&nodes, LifeStage::Leaving);
                if self.has_bug(Bug::NeverHandsOver) {
                    self.set_members(&nodes, false);
                }
            }
        }
        true
    }

    fn can_start_with_all(&self, node: usize) -> bool {
        let has_all = |segments: &Vec<u32>| segments.iter().all(|it| !self.is_cold(node, *it));
        self.is_joining(node)
            && !self.nodes[node].members.is_serving()
            && self.nodes[node].disk.answers_for.as_ref().is_some_and(has_all)
    }

    fn is_joining(&self, node: usize) -> bool {
        self.nodes[node].stage == LifeStage::Joining && !self.nodes[node].has(Trouble::Dies)
    }

    fn reach(&mut self, nodes: &[usize], stage: LifeStage) {
        nodes.iter().for_each(|node| self.nodes[*node].stage = stage);
        if !nodes.is_empty() {
            self.set_members(&[], true);
        }
    }
}
