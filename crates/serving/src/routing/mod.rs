//! Which node to ask about each item of a query's stage, and when to ask another.
//!
//! One number decides: the delay that a call can expect. A [`Router`] holds what a node has learnt
//! of its peers' delays, and the budget for calls that add load. A [`Round`] takes one stage's items
//! to their answers.

mod choice;
mod fading;
mod round;
mod router;
#[cfg(test)]
mod tests;
mod work;

use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

pub use choice::View;
pub use round::{CallEnd, Round, RoundOutcome, RoutedCall};
pub use router::{Lack, Router};
pub use work::{CHECK_EVERY, RoundWork, Turn};

use crate::spread::Spread;

/// Where items can be asked about. An item is a segment, a data file or the like, by its index.
pub trait Routes {
    /// The item's name, which is the same in every round.
    fn id(&self, item: u32) -> ObjectId;

    /// The item's owners, and then the nodes that may stand in for them, in order of preference.
    fn nodes(&self, item: u32) -> impl Iterator<Item = NodeId>;

    /// Whether `node`, which is on the item's route, may be made to read the store for it. That takes
    /// a node that every coordinator would choose, or else each would have its own read it.
    fn may_read(&self, _item: u32, _node: NodeId) -> bool {
        true
    }

    /// The rounds that ask the item's second owner before its first, if the two take turns.
    fn second_turn(&self, _item: u32) -> Option<Turn> {
        None
    }

    /// Whether `node`, which is on the item's route, has had the time and a reason to copy it.
    fn is_likely_warm(&self, _item: u32, _node: NodeId) -> bool {
        true
    }

    /// Whether all nodes are making their first copies.
    fn is_starting(&self) -> bool {
        false
    }

    /// The nodes to go on with when all of those have failed, in an order that every node agrees on.
    fn further_nodes(&self, _item: u32) -> Vec<NodeId> {
        Vec::new()
    }

    /// That of the items' table, if it has groups for replicas.
    fn spread(&self) -> Option<&Spread> {
        None
    }

    /// The node of one of those groups that answers for the item, once it is warm.
    fn replica(&self, _item: u32, _group: usize) -> Option<NodeId> {
        None
    }

    /// The node that read the store for the item in an earlier round, and still holds what it read.
    fn resumed_at(&self, _item: u32) -> Option<NodeId> {
        None
    }
}

impl<R: Routes + ?Sized> Routes for &R {
    fn id(&self, item: u32) -> ObjectId {
        R::id(self, item)
    }

    fn nodes(&self, item: u32) -> impl Iterator<Item = NodeId> {
        R::nodes(self, item)
    }

    fn may_read(&self, item: u32, node: NodeId) -> bool {
        R::may_read(self, item, node)
    }

    fn second_turn(&self, item: u32) -> Option<Turn> {
        R::second_turn(self, item)
    }

    fn is_likely_warm(&self, item: u32, node: NodeId) -> bool {
        R::is_likely_warm(self, item, node)
    }

    fn is_starting(&self) -> bool {
        R::is_starting(self)
    }

    fn further_nodes(&self, item: u32) -> Vec<NodeId> {
        R::further_nodes(self, item)
    }

    fn spread(&self) -> Option<&Spread> {
        R::spread(self)
    }

    fn replica(&self, item: u32, group: usize) -> Option<NodeId> {
        R::replica(self, item, group)
    }

    fn resumed_at(&self, item: u32) -> Option<NodeId> {
        R::resumed_at(self, item)
    }
}

impl Routes for [(ObjectId, Vec<NodeId>)] {
    fn id(&self, item: u32) -> ObjectId {
        self[item as usize].0
    }

    fn nodes(&self, item: u32) -> impl Iterator<Item = NodeId> {
        self[item as usize].1.iter().copied()
    }
}
