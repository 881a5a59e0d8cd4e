//! Decides what must be built. Nothing here reads or writes.

pub mod contents;
pub mod cover;
pub mod files;
pub mod history;
pub mod ledger;
pub mod levels;
pub mod matching;
pub mod pages;
pub mod roster;
pub mod shape;
pub mod sizes;
