//! The table's segments and versions, and their placements.

use std::rc::Rc;
use std::sync::Arc;

use fastrand::Rng;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Members, NodeId};
use lakepin_serving::placement::{Lineup, Placement, Standing};
use lakepin_serving::spread::Spread;

use crate::queries::DEADLINE;
use crate::schedule::{Bug, MS, SECOND, Schedule, Time};
use crate::world::{Event, NodeEvent, World, id, index};

const COMMIT_EVERY: Time = 3 * SECOND;
/// No owner holds a version back for longer.
const WARM_UP_WAIT: Time = 5 * SECOND;

pub struct Table {
    /// The bytes of every segment that there ever is, by its number.
    pub sizes: Vec<u64>,
    /// Each version's segments. A commit rewrites one of the newest.
    versions: Vec<Vec<u32>>,
    pub served: usize,
    /// When the next version was committed, if there is one.
    committed_at: Option<Time>,
    pub disk_bytes: u64,
    reshuffles: bool,
    by_id: HashMap<ObjectId, u32>,
    /// Nodes with the same history share a layout, which saves the simulation's time alone.
    layouts: HashMap<(Arc<Members>, usize, usize), Rc<Layout>>,
}

/// One version, placed on one view of the members.
pub struct Layout {
    number: usize,
    pub segments: Vec<u32>,
    pub placement: Placement,
    /// For each node, the segments on whose routes it stands and how it stands there, newest first.
    pub shares: Vec<Vec<Stake>>,
}

#[derive(Clone, Copy)]
pub struct Stake {
    pub segment: u32,
    pub standing: Standing,
    pub takes_turns: bool,
}

impl Layout {
    pub fn route(&self, segment: u32) -> impl Iterator<Item = NodeId> {
        let item = self.segments.iter().position(|other| *other == segment);
        item.into_iter().flat_map(|item| self.placement.nodes(item as u32))
    }

    pub fn owners(&self, segment: u32) -> impl Iterator<Item = NodeId> {
        let item = self.segments.iter().position(|other| *other == segment);
        item.into_iter().flat_map(|item| self.placement.owners(item as u32))
    }

    pub fn receivers(&self, segment: u32) -> impl Iterator<Item = NodeId> {
        let item = self.segments.iter().rposition(|other| *other == segment);
        item.into_iter().flat_map(|item| self.placement.receivers(item as u32))
    }
}

impl Table {
    pub fn new(schedule: &Schedule, random: &mut Rng) -> Self {
        let mean = schedule.share_bytes * schedule.nodes as u64 / schedule.segments as u64;
        let mut sizes =
            (0..schedule.segments).map(|_| random.u64(mean * 3 / 4..mean * 5 / 4)).collect_vec();
        let mut versions = vec![(0..schedule.segments as u32).collect_vec()];
        for _ in 0..=(schedule.judged().end + DEADLINE) / COMMIT_EVERY {
            let mut segments = versions[versions.len() - 1].clone();
            let rewritten = segments.len() - 1 - random.usize(..3);
            let old = std::mem::replace(&mut segments[rewritten], sizes.len() as u32);
            sizes.push(sizes[old as usize]);
            versions.push(segments);
        }
        Self {
            sizes,
            versions,
            served: 0,
            committed_at: None,
            disk_bytes: 0,
            reshuffles: schedule.bug == Some(Bug::Reshuffles),
            by_id: HashMap::default(),
            layouts: HashMap::default(),
        }
    }

    /// The bytes of the first version.
    pub fn bytes(&self) -> u64 {
        self.versions[0].iter().map(|segment| self.sizes[*segment as usize]).sum()
    }

    /// The segments that a node owns first, for each node and version, while all nodes are up.
    pub fn first_shares(&mut self, members: &Arc<Members>) -> Vec<Vec<u32>> {
        let (mut shares, mut layout) = (Vec::new(), None::<Rc<Layout>>);
        for version in 0..self.versions.len() {
            let next = self.layout(members, version, layout.as_deref());
            let layout = layout.insert(next);
            let first = |share: &Vec<Stake>| {
                share
                    .iter()
                    .filter(|it| it.standing == Standing::First)
                    .map(|it| it.segment)
                    .collect()
            };
            shares.extend(layout.shares.iter().map(first));
        }
        shares
    }

    /// Every disk holds at least what its node owns first, and one more segment.
    pub fn size_disks(&mut self, schedule: &Schedule, first_shares: &[Vec<u32>]) {
        let bytes = |share: &Vec<u32>| {
            share.iter().map(|segment| self.sizes[*segment as usize]).sum::<u64>()
        };
        let least =
            first_shares.iter().map(bytes).max().unwrap_or(0) + self.sizes.iter().max().unwrap();
        self.disk_bytes =
            ((schedule.share_bytes as f64 * schedule.disk_shares) as u64).max(least * 102 / 100);
    }

    /// The segment that the next version adds, if one is committed.
    pub fn new_segment(&self) -> Option<u32> {
        self.next().map(|next| (self.versions[0].len() + next - 1) as u32)
    }

    pub fn segment_of(&self, id: ObjectId) -> u32 {
        self.by_id[&id]
    }

    pub fn next(&self) -> Option<usize> {
        self.committed_at.map(|_| self.served + 1)
    }

    pub fn layout(
        &mut self,
        members: &Arc<Members>,
        version: usize,
        previous: Option<&Layout>,
    ) -> Rc<Layout> {
        let key = (members.clone(), version, previous.map_or(0, |it| it.number));
        let (number, segments) = (self.layouts.len() + 1, &self.versions[version]);
        let salt = if self.reshuffles { members.nodes().len() } else { 0 };
        let place = || {
            let part =
                |segment: &u32| (ObjectId::derived((salt, segment)), self.sizes[*segment as usize]);
            let parts = segments.iter().map(part).collect_vec();
            self.by_id.extend(parts.iter().map(|it| it.0).zip(segments.iter().copied()));
            let spread =
                Spread::new(members, ObjectId::derived(0), parts.iter().map(|it| it.1).sum(), None);
            let placement =
                Placement::on(spread, &Lineup::of(&parts), previous.map(|it| &it.placement));
            let mut shares = vec![
                Vec::new();
                members.iter().map(|(node, _)| index(node) + 1).max().unwrap_or(0)
            ];
            for (item, segment) in segments.iter().enumerate().rev() {
                for (rank, node) in placement.nodes(item as u32).enumerate() {
                    let standing = placement.standing(item as u32, rank);
                    let takes_turns = placement.takes_turns(item as u32, rank);
                    shares[index(node)].push(Stake { segment: *segment, standing, takes_turns });
                }
            }
            Rc::new(Layout { number, segments: segments.clone(), placement, shares })
        };
        self.layouts.entry(key).or_insert_with(place).clone()
    }
}

impl World {
    /// Commits a version, or moves queries to it once its owners are warm or have had time to be.
    pub fn commit(&mut self) {
        let mut pause = 100 * MS;
        match self.table.committed_at {
            None => {
                self.table.committed_at = Some(self.now);
                self.record.note_commit(
                    self.table.new_segment().map_or(0, |it| self.table.sizes[it as usize]),
                );
            }
            Some(at) if self.now < at + WARM_UP_WAIT && self.is_new_segment_awaited() => {
                return self.at(self.now + pause, Event::Commit);
            }
            Some(_) => {
                (self.table.served, self.table.committed_at, pause) =
                    (self.table.served + 1, None, COMMIT_EVERY);
                for node in 0..self.nodes.len() {
                    let it = &mut self.nodes[node];
                    it.layout = it.next_layout.take().unwrap_or(it.layout.clone());
                    self.update_layout(node);
                }
            }
        }
        (0..self.nodes.len())
            .for_each(|node| self.after(0, node, NodeEvent::Plan { is_due: false }));
        self.at(self.now + pause, Event::Commit);
    }

    fn is_new_segment_awaited(&self) -> bool {
        let is_copying = |node: usize| {
            self.table.new_segment().is_some_and(|it| self.nodes[node].disk.is_copying(it))
        };
        (0..self.nodes.len())
            .any(|node| is_copying(node) && self.members.index_of(id(node)).is_some())
    }
}
