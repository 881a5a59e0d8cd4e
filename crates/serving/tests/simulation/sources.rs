//! Where a copy's chunks come from, and what they cost the peer that sends them.

use lakepin_cluster::LifeStage;
use lakepin_serving::residency::{BUSY_FROM, CoreUse, ReadPace, Urgency};

use crate::queries::SILENT_AFTER;
use crate::schedule::{Bug, SECOND, Time, Trouble};
use crate::table::Layout;
use crate::world::{Node, World, index};

/// A node reads this fast for its queries, as fast again for its copies, and sends as fast.
pub const LINK_BYTES_PER_US: u64 = 600;
/// What one core reads from its disk, encrypts and sends, as measured on a real node.
const SENT_BYTES_PER_CPU_US: u64 = 650;
/// What a copy asks of a peer or of the store in one request.
pub const REQUEST_BYTES: u64 = 4 << 20;
const PEER_WAIT: Time = 2 * SECOND;

impl World {
    fn layout_with(&self, node: usize, segment: u32) -> &Layout {
        let Node { layout, next_layout, .. } = &self.nodes[node];
        let is_new = self.table.new_segment() == Some(segment);
        next_layout.as_ref().filter(|_| is_new).unwrap_or(layout)
    }

    pub fn route_of(&self, node: usize, segment: u32) -> Vec<usize> {
        self.layout_with(node, segment).route(segment).map(index).collect()
    }

    pub fn owners_of(&self, node: usize, segment: u32) -> usize {
        self.layout_with(node, segment).owners(segment).count()
    }

    pub fn reaches(&self, node: usize, peer: usize) -> bool {
        node != peer
            && ![node, peer].iter().any(|it| self.nodes[*it].is_away())
            && !self.has_bug(Bug::NeverAsksPeers)
    }

    /// A copy that cannot wait gives up on a peer as soon as that seems silent.
    pub fn would_send(&self, (peer, node): (usize, usize), segment: u32, urgency: Urgency) -> bool {
        self.reaches(node, peer)
            && !self.is_cold(peer, segment)
            && self.nodes[peer].cores.delay(self.now) <= patience(urgency)
    }

    /// How long `peer` takes to begin on a chunk of this `urgency`, unless it refuses.
    pub fn wait_for_sender(&mut self, peer: usize, urgency: Urgency) -> Option<Time> {
        let (size, now) = (self.size_and_use(peer), self.instant());
        let it = &mut self.nodes[peer];
        let urgency = if it.stage == LifeStage::Leaving { Urgency::Awaited } else { urgency };
        let is_busy = it.cores.lag() >= BUSY_FROM.as_micros() as Time;
        let is_paced = is_busy || urgency.yields() && it.disk.is_relied_on(now);
        if !is_paced {
            return Some(0);
        }
        let pace = &mut it.disk.copy_pace;
        let has_turn =
            !(is_busy && it.stage == LifeStage::Joining) && pace.has_turn_soon(urgency, now);
        has_turn.then(|| (pace.take((REQUEST_BYTES, urgency), size, now) - now).as_micros() as Time)
    }

    /// The cores of `node`, and what it makes of them.
    pub fn size_and_use(&self, node: usize) -> (u16, CoreUse) {
        let is_blind = self.has_bug(Bug::CopiesWhenBusy);
        let worked = if is_blind { 0.0 } else { self.nodes[node].cores.busy(self.now) };
        (self.schedule.workload.cores() as u16, CoreUse { worked, waited: 0.0 })
    }

    /// How long `node` takes to learn that `peer` will send nothing.
    pub fn time_in_vain(&self, (peer, node): (usize, usize), urgency: Urgency) -> Time {
        let it = &self.nodes[peer];
        if peer == node || it.has(Trouble::Dies) {
            0
        } else if it.is_away() || self.nodes[node].is_away() {
            patience(urgency)
        } else {
            it.cores.delay(self.now).min(patience(urgency))
        }
    }

    /// The judge counts such a read like one of the store.
    pub fn read_peer(&mut self, (peer, node): (usize, usize), segment: u32, bytes: u64) -> Time {
        self.record.note_read((node, false), segment, bytes, true);
        self.record.sent_bytes += bytes;
        let working = self.interrupt(peer, bytes / SENT_BYTES_PER_CPU_US);
        let queue = |free_at: &mut Time| {
            *free_at = self.now.max(*free_at) + bytes / LINK_BYTES_PER_US;
            *free_at - self.now
        };
        let sending = queue(&mut self.nodes[peer].disk.link_free_at[2]);
        queue(&mut self.nodes[node].disk.link_free_at[1]).max(sending).max(working)
    }

    /// How long a copy that yields waits for the turns to read so many `bytes` of the store.
    pub fn take_turns(&mut self, node: usize, bytes: u64) -> Time {
        let (now, it) = (self.instant(), &mut self.nodes[node]);
        let (pace, mut turn) = (it.disk.pace.get_or_insert_with(|| ReadPace::new(now)), now);
        for _ in 0..bytes.div_ceil(REQUEST_BYTES) {
            while let Err(later) = pace.take(0, it.members.is_serving(), turn) {
                turn = later;
            }
        }
        (turn - now).as_micros() as Time
    }
}

fn patience(urgency: Urgency) -> Time {
    if urgency.yields() { PEER_WAIT } else { SILENT_AFTER }
}
