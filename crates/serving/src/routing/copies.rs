//! Which nodes have copies, as far as they have said so.
//!
//! What a node lacks is remembered until it says otherwise. No query finds that out: rounds raise
//! questions about the nodes that they pass over, and those are asked beside the queries.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

use super::Seat;

/// What a node has said is sure for this long. It gets no more than one question in that time.
const SURE_FOR: Duration = Duration::from_secs(1);
/// It is forgotten after this long.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// Why a node has declined a call about an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// It has no copy, but would make one if it had to answer.
    Copy,
    /// Its disk is full of other items that queries need.
    Room,
}

/// Asks a node which of some items it has by now.
#[derive(Debug)]
pub struct Question {
    /// The node.
    pub node: NodeId,
    /// The items.
    pub items: Vec<ObjectId>,
    /// The table whose load calls for the node as a replica, if that is why it is asked.
    pub replica_of: Option<ObjectId>,
}

/// One node's knowledge of the others' copies.
#[derive(Default)]
pub struct Copies {
    /// When each node last spoke of an item, and what it then lacked.
    said: HashMap<(NodeId, ObjectId), (Instant, Option<Lack>)>,
    /// When each node was last asked, and what is to go with its next question.
    asked: HashMap<NodeId, (Instant, Option<Question>)>,
    due: Vec<Question>,
}

impl Copies {
    /// Whether the node on a `seat` is taken to have an `item`.
    pub fn holds(&self, seat: Seat, item: ObjectId) -> bool {
        self.said.get(&(seat.node, item)).map_or(seat.is_likely_warm, |(_, lack)| lack.is_none())
    }

    /// What `node` has said that it lacks for an `item`, and whether that is still sure.
    pub(super) fn lack(&self, node: NodeId, item: ObjectId, now: Instant) -> Option<(Lack, bool)> {
        let (since, lack) = self.said.get(&(node, item))?;
        Some(((*lack)?, now.duration_since(*since) < SURE_FOR))
    }

    pub(super) fn note_lack(&mut self, node: NodeId, item: ObjectId, lack: Lack, now: Instant) {
        self.said.insert((node, item), (now, Some(lack)));
    }

    /// Takes in that `node` has these `items`.
    pub fn note_held(&mut self, node: NodeId, items: impl Iterator<Item = ObjectId>, now: Instant) {
        self.said.extend(items.map(|item| ((node, item), (now, None))));
    }

    /// The questions to send now.
    pub fn take_questions(&mut self) -> Vec<Question> {
        std::mem::take(&mut self.due)
    }

    /// A `question` that comes too soon goes with the next, so that no stage's items are left out for good.
    pub(super) fn raise(&mut self, mut question: Question, now: Instant) {
        let Some((asked_at, waiting)) = self.asked.get_mut(&question.node) else {
            self.asked.insert(question.node, (now, None));
            return self.due.push(question);
        };
        if let Some(earlier) = waiting.take() {
            question.items.extend(earlier.items);
            question.items.sort_unstable();
            question.items.dedup();
            question.replica_of = question.replica_of.or(earlier.replica_of);
        }
        match now.duration_since(*asked_at) < SURE_FOR {
            true => *waiting = Some(question),
            false => {
                *asked_at = now;
                self.due.push(question);
            }
        }
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.said.retain(|_, (since, _)| now.duration_since(*since) < KEPT_FOR);
        self.asked.retain(|_, (since, _)| now.duration_since(*since) < KEPT_FOR);
    }
}
