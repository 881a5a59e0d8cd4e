//! What users decide: create, alter, bind, commits, drop and keep.

pub(crate) mod alter;
pub(crate) mod bind;
pub(crate) mod choosing;
pub(crate) mod create;
pub(crate) mod deciding;
pub(crate) mod dropping;
pub(crate) mod folders;
pub(crate) mod keep;
pub(crate) mod orphans;
pub(crate) mod purging;
mod rights;
pub(crate) mod stamping;
mod withdrawing;
