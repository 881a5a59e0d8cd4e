//! How many nodes may answer for one part. Placement and routing both count on it.

/// They take turns. The first answers alone while the second has no copy.
pub const OWNERS: usize = 2;
pub(crate) const LONGEST_ROUTE: usize = 7;
