//! What a table's own metadata shows: the order of its states and snapshots, its tags and its locations.

pub(crate) mod gaps;
pub(crate) mod heads;
pub(crate) mod judged;
pub(crate) mod lag;
pub(crate) mod locations;
pub(crate) mod parts;
pub(crate) mod seal;
pub(crate) mod since;
pub(crate) mod snapshots;
pub(crate) mod tags;
