//! Merges the registry with a copy of one of its entries: a process's memory, a table's record, or the file in
//! the index's folder.
//!
//! On each [subject](crate::stored::decision), the copy wins only if its decision follows the registry's. So a
//! restore undoes nothing that a copy knows, and no copy undoes what was decided after a restore.

use std::sync::Arc;

use itertools::Itertools;

use crate::stored::decision::Decision;
use crate::stored::registry::{Decisions, Life, Registration, Registry};

/// Picks one of an index's decisions.
type Subject = fn(&Decisions) -> &Decision;
const BINDING: Subject = |it| &it.binding;
const DEFINITION: Subject = |it| &it.definition;
const CONSENT: Subject = |it| &it.consent;

impl Registry {
    /// Whether `copy` proves that it has lost a decision.
    pub fn lacks(&self, copy: &Registration) -> bool {
        self.get(copy.id).is_none_or(|stored| copy.has_news_for(stored))
    }

    /// This, with whatever `record` proves that it has lost.
    pub fn with_record(&self, record: &Registration) -> Self {
        let mut healed = self.clone();
        healed.put(self.get(record.id).map_or_else(|| record.clone(), |it| it.with_copy(record)));
        healed
    }

    /// The same for what a process has `known`. That takes no name from another index, which a command may have
    /// given it since the loss.
    pub(crate) fn with_memory(&self, known: &Registration) -> Self {
        if self.rivals_of(known).next().is_none() {
            return self.with_record(known);
        }
        let mut healed = self.clone();
        if let Some(stored) = self.get(known.id) {
            healed.put(stored.merged(known, false));
        }
        healed
    }
}

impl Registration {
    /// This, with whatever `copy` proves that it has lost.
    pub(crate) fn with_copy(&self, copy: &Self) -> Self {
        self.merged(copy, copy.is_later_on(BINDING, self))
    }

    /// Whether it knows of a decision that the `stored` registration has lost.
    pub(crate) fn has_news_for(&self, stored: &Self) -> bool {
        let is_lost = |id| stored.definitions.iter().all(|it| it.id != id);
        let has_news =
            [BINDING, DEFINITION, CONSENT].into_iter().any(|it| self.is_later_on(it, stored))
                || self.format() > stored.format()
                || self.notes.have_news_for(&stored.notes)
                || (self.is_of_format_8() && self.definitions.iter().any(|it| is_lost(it.id)));
        has_news && stored.life != Life::Purged
    }

    /// Whether `stored` has no binding and no definition that were decided without its knowledge.
    pub(crate) fn is_up_to(&self, stored: &Self) -> bool {
        [BINDING, DEFINITION].into_iter().all(|subject| {
            let is_same = self.decision_on(subject) == stored.decision_on(subject);
            self.is_later_on(subject, stored) || (is_same && !stored.is_later_on(subject, self))
        })
    }

    fn merged(&self, copy: &Self, takes_binding: bool) -> Self {
        if self.life == Life::Purged {
            return self.clone();
        }
        let winner = |subject| if copy.is_later_on(subject, self) { copy } else { self };
        let (bound, defined, chosen) =
            (if takes_binding { copy } else { self }, winner(DEFINITION), winner(CONSENT));
        let mut all = bound.clone();
        all.binding.commits = chosen.binding.commits;
        if all.is_live() {
            (all.binding.expects_a_stamp, all.is_unwitnessed) =
                (chosen.binding.expects_a_stamp, defined.is_unwitnessed);
        }
        let is_covered = all.binding.name == chosen.binding.name
            && all.binding.addresses.iter().all(|it| chosen.binding.has_address(it));
        if !is_covered {
            all.binding.commits.pass_on();
        }
        // A definition that has lost may still be that of a version or of a kept name.
        let (latest, earlier) = defined.definitions.split_last().expect("it is sound");
        let others = self.definitions.iter().chain(&copy.definitions);
        let earlier = earlier.iter().chain(others).filter(|it| it.id != latest.id);
        all.definitions = earlier.unique_by(|it| it.id).chain([latest]).map(Arc::clone).collect();
        // An upgrade rewrites the notes.
        all.notes = match copy.format() > self.format() {
            true => copy.notes.with_those_of(&self.notes),
            false => self.notes.with_those_of(&copy.notes),
        };
        all.revision = bound.revision.max(defined.revision).max(chosen.revision).max(self.revision);
        all.is_of_format_7 = self.is_of_format_7 || copy.is_of_format_7;
        all.decisions = (self.is_of_format_8() || copy.is_of_format_8()).then(|| Decisions {
            first_revision: self.origin().max(copy.origin()).0,
            binding: bound.decision_on(BINDING),
            definition: defined.decision_on(DEFINITION),
            consent: chosen.decision_on(CONSENT),
        });
        all
    }

    fn is_later_on(&self, subject: Subject, other: &Self) -> bool {
        let (ours, theirs) = (self.decision_on(subject), other.decision_on(subject));
        match ours.is_original() && theirs.is_original() {
            true => self.origin() > other.origin(),
            false => ours.follows(&theirs),
        }
    }

    fn decision_on(&self, subject: Subject) -> Decision {
        self.decisions.as_ref().map(subject).cloned().unwrap_or_default()
    }

    /// What orders the decisions of earlier releases, which have no ids.
    fn origin(&self) -> (u64, u32) {
        (self.decisions.as_ref().map_or(self.revision, |it| it.first_revision), self.format())
    }
}
