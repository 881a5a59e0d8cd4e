//! Where a copy's chunks come from, and what they cost the peer that sends them.

use lakepin_cluster::LifeStage;
use lakepin_serving::residency::{BUSY_FROM, ReadPace, Urgency};

use crate::queries::SILENT_AFTER;
use crate::schedule::{Bug, SECOND, Time, Trouble};
use crate::world::{Node, World, index};

/// A node reads this fast for its queries, as fast again for its copies, and sends as fast.
pub const LINK_BYTES_PER_US: u64 = 600;
/// What one core reads from its disk, encrypts and sends, as measured on a real node.
const SENT_BYTES_PER_CPU_US: u64 = 650;
/// What a copy asks of a peer or of the store in one request.
pub const REQUEST_BYTES: u64 = 4 << 20;
const PEER_WAIT: Time = 2 * SECOND;

impl World {
    pub fn route_of(&self, node: usize, segment: u32) -> Vec<usize> {
        let Node { layout, next_layout, .. } = &self.nodes[node];
        let is_new = self.table.new_segment() == Some(segment);
        let layout = next_layout.as_ref().filter(|_| is_new).unwrap_or(layout);
        layout.route(segment).map(index).collect()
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

    /// How long `peer` takes to begin on a chunk, unless it refuses.
    pub fn wait_for_sender(&mut self, peer: usize) -> Option<Time> {
        let (cores, now) = (self.schedule.workload.cores() as u16, self.instant());
        let it = &mut self.nodes[peer];
        if it.cores.lag() < BUSY_FROM.as_micros() as Time {
            return Some(0);
        }
        Some(
            (it.disk.send_pace.take(REQUEST_BYTES, cores, it.stage == LifeStage::Joining, now)?
                - now)
                .as_micros() as Time,
        )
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
