//! What a node can count on while it reads a snapshot.

use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::metadata::seal::TagSeal;
use crate::metadata::snapshots::needs_pin;
use crate::metadata::tags::{kept, tags};
use crate::rules::properties;

/// What keeps a retained snapshot's files from expiry for the next hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// There is no pin to ask for: the served snapshot has all its files, `keep` has named it, or
    /// the indexers set no tags in this catalog.
    Settled,
    /// The pin that a node has asked for.
    Pinned,
    /// A pin is likely to follow a request within seconds.
    Coming,
    /// A pin has to wait for a commit that is not in sight, or for room, or the snapshot's time is spent.
    Late,
}

impl Index {
    /// The `failure` that an expiry has caused, and how to prevent it if lakepin's tags do not.
    pub fn with_expiry_remedies(&self, failure: impl std::fmt::Display) -> String {
        let spare = "Let expiry spare each snapshot for five minutes after it was the head, and for as \
                     long as a job reads it";
        match self.gets_commits() {
            true if gets_tags(&self.table) => failure.to_string(),
            true => format!("{failure}. {spare}"),
            false => format!(
                "{failure}. {spare}, or have lakepin protect it with `lakepin index commits {} on`",
                self.table.name
            ),
        }
    }

    pub(crate) fn protection(&self, snapshot_id: i64) -> Protection {
        let Self { table, state, .. } = self;
        let served = state.current.and_then(|it| it.snapshot_id);
        if !needs_pin(&table.metadata, snapshot_id, served)
            || is_kept_by_a_user(table, snapshot_id)
            || !(self.gets_commits() && gets_tags(table))
        {
            return Protection::Settled;
        }
        match state.holds.readings().iter().find(|it| it.snapshot_id() == snapshot_id) {
            Some(it) if it.has_pin(table) && it.is_open() => Protection::Pinned,
            _ if state.holds.is_spent(snapshot_id) => Protection::Late,
            Some(it) if it.has_pin(table) || it.is_prompt => Protection::Coming,
            None if state.holds.has_room_for_readers() => Protection::Coming,
            _ => Protection::Late,
        }
    }
}

fn gets_tags(table: &Table) -> bool {
    !tags(table).is_empty() && properties::have_a_version(table)
}

/// Whether `keep` has named it. Any other tag may age out, or be moved by a job, while it is read.
pub(crate) fn is_kept_by_a_user(table: &Table, snapshot_id: i64) -> bool {
    let is_named = |name: &String| TagSeal::of(&table.refs[name]).is_some();
    let tags = kept(table);
    tags.iter().any(|tag| tag.snapshot_id == snapshot_id && is_named(&tag.name))
}
