//! How many nodes own a part, and how they take turns. Placement and routing both count on it.

use lakepin_cluster::NodeId;

/// A part has this many owners, if there are as many nodes.
pub const LEAST_OWNERS: usize = 2;
/// It has this many if three zones have room for a copy each.
pub const MOST_OWNERS: usize = 3;

/// A node on an item's route.
#[derive(Debug, Clone, Copy)]
pub struct Seat {
    /// The node.
    pub node: NodeId,
    /// Whether it is meant to have a copy, and so worth a [`Question`] while it has none.
    pub is_owner: bool,
    /// Whether it is taken to have one until it says otherwise.
    pub is_likely_warm: bool,
}

/// The order in which a round asks the sides of a home: the one with the least number first.
#[derive(Debug, Clone, Copy)]
pub struct Turn(pub(crate) [f32; MOST_OWNERS]);

impl Turn {
    /// It prefers no side, and so asks the first owners.
    pub const FIRST: Self = Self([0.0; MOST_OWNERS]);
}
