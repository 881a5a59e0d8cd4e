//! How many nodes may answer for one part. Placement and routing both count on it.

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
pub(crate) const LONGEST_ROUTE: usize = 7;
