//! Rules over a table and the stored types. They do no I/O.

pub(crate) mod lineage;
pub(crate) mod lookup;
pub(crate) mod properties;
