//! What only a table's planner does: it publishes versions, commits tags and cleans up.

pub(crate) mod ancestry;
mod backup;
pub(crate) mod collect;
pub(crate) mod fence;
mod inquiry;
mod notes;
pub(crate) mod pace;
pub(crate) mod pins;
pub(crate) mod publish;
pub(crate) mod readers;
pub(crate) mod record;
pub(crate) mod reigns;
mod tag_notes;
