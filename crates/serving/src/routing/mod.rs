//! Which node to ask about each item of a query's stage, and when to ask another.
//!
//! **Trouble never makes a query do more work.** While a node with a copy lives, no other is called, and
//! lateness alone repeats no call on a busy node. A [`Router`] holds what a node has learnt of its peers' queues
//! and copies. A [`Round`] takes one stage's items to their answers.

mod choice;
mod copies;
mod round;
mod router;
#[cfg(test)]
mod tests;
mod waits;
mod work;

use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

pub use choice::View;
pub use copies::{Copies, Lack, Question};
pub use round::{CallEnd, Round, RoundOutcome, RoutedCall};
pub use router::Router;
pub use waits::Waits;
pub use work::{CHECK_EVERY, RoundWork};

pub use crate::owners::{Seat, Turn};
use crate::placement::Placement;

/// Where items can be asked about. An item is a segment, a data file or the like, by its index.
pub trait Routes {
    /// That of the parts which the items go with.
    fn placement(&self) -> &Placement;

    /// The index of the item's part.
    fn part(&self, item: u32) -> u32 {
        item
    }

    /// The item's name, which is the same in every round.
    fn id(&self, item: u32) -> ObjectId {
        self.placement().id(self.part(item))
    }

    /// The nodes that may have a copy of the item, in the order of a `turn`.
    fn seats(&self, item: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        self.placement().seats(self.part(item), turn)
    }

    /// The node of a `group` that is asked before those, once it has a copy.
    fn replica(&self, item: u32, group: usize) -> Option<Seat> {
        self.placement().replica(self.part(item), group)
    }

    /// The node that read the store for the item in an earlier round, and still holds what it read.
    fn resumed_at(&self, _item: u32) -> Option<NodeId> {
        None
    }
}

impl Routes for Placement {
    fn placement(&self) -> &Placement {
        self
    }
}

impl<R: Routes + ?Sized> Routes for &R {
    fn placement(&self) -> &Placement {
        R::placement(self)
    }

    fn part(&self, item: u32) -> u32 {
        R::part(self, item)
    }

    fn id(&self, item: u32) -> ObjectId {
        R::id(self, item)
    }

    fn seats(&self, item: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        R::seats(self, item, turn)
    }

    fn replica(&self, item: u32, group: usize) -> Option<Seat> {
        R::replica(self, item, group)
    }

    fn resumed_at(&self, item: u32) -> Option<NodeId> {
        R::resumed_at(self, item)
    }
}
