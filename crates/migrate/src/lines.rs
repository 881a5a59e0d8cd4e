//! Formats 3 and 4 keep one state for each *line* of catalogs that may be clones of each other, and
//! one definition for each alter that may be a clone's. This finds those that release 0.4.0 gives a table.

use std::cmp::Reverse;
use std::iter::successors;

use itertools::Itertools;
use lakepin_lake::Table;

use crate::old::{Declared, Handover, OldState};
use crate::record;

impl OldState {
    /// The state for `table` in the catalog at `address`.
    pub fn for_table(&self, table: &Table, address: &str) -> Self {
        let is_its = |line: &&Self| {
            let holds =
                |it: &Handover| it.is_for(line, table, address) && !it.is_undone_by(self, table);
            line.handovers().all(holds)
        };
        let own = self.lines().filter(is_its).min_by_key(|it| Reverse(it.handovers().count()));
        let Self { generation, replaced, condemned, .. } = *self;
        let mut own = Self { generation, replaced, condemned, ..own.unwrap_or(self).clone() };
        if let Some(declared) = own.declared.iter().rfind(|it| it.is_for(table)).cloned() {
            (own.definition, own.pending) = (declared.definition, declared.pending);
        }
        own
    }

    /// Whether some catalog was promised another definition than the one in the `own` state of `table`.
    pub fn disputes(&self, own: &Self, table: &Table) -> bool {
        self.other_lines(own).any(|other| other.latest().id != own.latest().id)
            || own.declared.last().is_some_and(|alter| !alter.is_for(table))
    }

    /// The addresses that are known to lead to the catalog in which the index was first built.
    pub fn first_addresses(&self) -> Vec<&String> {
        let earlier = self.handovers().map(|it| &it.before).filter(|it| it.has_versions());
        let first = earlier.last().unwrap_or(self);
        let is_whole = |address: &&String| !names_only_a_server(address);
        first
            .writers()
            .filter(is_whole)
            .filter(|it| !self.disowned.contains(*it))
            .unique()
            .collect()
    }

    /// Whether no catalog but the one at `address` is known to have versions in the index.
    pub fn is_only_of(&self, address: &str) -> bool {
        self.knows(address)
            && self.lines().all(|it| it.knows(address) || !it.has_versions())
            && self.handover.as_ref().is_none_or(|newest| newest.to == address)
            && self.parked.is_none()
    }

    /// The latest state of each line, this one first.
    pub fn lines(&self) -> impl Iterator<Item = &Self> {
        let written = || [self].into_iter().chain(self.parked.iter().flat_map(|it| &it.states));
        let kept = written().flat_map(Self::handovers).map(|it| &it.before);
        written().chain(kept).unique_by(|state| state.line())
    }

    /// Those that have versions, but for the `own` one.
    pub fn other_lines(&self, own: &Self) -> impl Iterator<Item = &Self> {
        self.lines().filter(|it| it.line() != own.line() && it.has_versions())
    }

    fn line(&self) -> Option<(&Option<String>, &String)> {
        self.handover.as_ref().map(|newest| (&newest.mark, &newest.to))
    }

    /// Newest first.
    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        successors(self.handover.as_deref(), |it| it.before.handover.as_deref())
    }

    fn writers(&self) -> impl Iterator<Item = &String> {
        self.owner.iter().map(|owner| &owner.catalog).chain(&self.addresses)
    }

    fn knows(&self, address: &str) -> bool {
        let server = address.split('-').next();
        self.writers().any(|known| known == address || Some(known.as_str()) == server)
    }
}

/// Format 3 stored only the first half of an address, which all catalogs on one server share.
fn names_only_a_server(address: &str) -> bool {
    address.len() == 16 && u64::from_str_radix(address, 16).is_ok()
}

impl Handover {
    /// Whether the state `after` it is that of `table` at `address`.
    fn is_for(&self, after: &OldState, table: &Table, address: &str) -> bool {
        let is_there = after.knows(address) && !self.before.knows(address);
        match &self.mark {
            Some(_) if record::is_absent(table) => {
                let had_mark = self.marked.as_ref().is_some_and(|it| it.is_logged_by(table));
                had_mark || is_there || self.is_followed_in(after, table)
            }
            Some(mark) => table.metadata.properties().contains_key(mark),
            None => is_there || self.before.owner.is_none() || self.is_followed_in(after, table),
        }
    }

    /// Whether `table` has a commit that came after it, and that `state` has seen.
    fn is_followed_in(&self, state: &OldState, table: &Table) -> bool {
        let before = &self.before;
        let since_ms = self.updated_ms.max(before.seen.as_ref().map_or(0, |it| it.updated_ms));
        let since = self.sequence_number.unwrap_or(i64::MAX).max(before.table_sequence_number);
        let current = state.current.and_then(|entry| entry.snapshot_id);
        let indexed = current.into_iter().chain(state.recent.keys().copied());
        let new = indexed.filter(|id| !before.recent.contains_key(id));
        let mut retained = new.filter_map(|id| table.metadata.snapshot_by_id(id));
        retained.any(|it| it.sequence_number() > since || it.timestamp_ms() > since_ms)
            || state
                .seen
                .as_ref()
                .is_some_and(|it| it.updated_ms > since_ms && it.is_known_to(table))
    }

    /// Whether the `stored` state has gone back to the line from before it, in the catalog of `table`.
    fn is_undone_by(&self, stored: &OldState, table: &Table) -> bool {
        self.mark.is_none()
            && stored.line() == self.before.line()
            && self.is_followed_in(stored, table)
    }
}

impl Declared {
    fn is_for(&self, table: &Table) -> bool {
        self.mark.as_ref().is_none_or(|mark| table.metadata.properties().contains_key(mark))
            || self.marked.as_ref().is_some_and(|it| it.is_logged_by(table))
    }
}
