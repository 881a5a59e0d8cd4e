//! Decides what must be built. Nothing here reads or writes.

pub mod contents;
pub mod diff;
pub mod history;
pub mod matching;
pub mod shape;
pub mod sizes;
