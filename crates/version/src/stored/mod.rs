//! The types that are stored: the registry, the state with its log, and a version's root. They do no I/O.

pub(crate) mod accepted;
pub(crate) mod borrowing;
pub(crate) mod cells;
pub(crate) mod cleanup;
pub(crate) mod consent;
pub(crate) mod decision;
pub(crate) mod definition;
pub(crate) mod encoding;
pub(crate) mod entry;
pub(crate) mod file_list;
pub(crate) mod folders;
pub(crate) mod history;
pub(crate) mod holds;
pub(crate) mod log;
pub(crate) mod notes;
pub(crate) mod registry;
pub(crate) mod root;
pub(crate) mod slots;
pub(crate) mod state;
pub(crate) mod supplement;
pub(crate) mod tag_notes;
