//! Decides what must be built, and looks files up for that. Nothing here writes.

pub mod contents;
pub mod cover;
pub mod directory_jobs;
pub mod files;
pub mod gaps;
pub mod history;
pub mod holes;
pub mod key_files;
pub mod key_notes;
pub mod ledger;
pub mod levels;
pub mod matching;
pub mod pages;
pub mod ranges;
pub mod roster;
pub mod shape;
pub mod sizes;
