//! Merges two copies of an index's notes. Notes are united, and what commands have decided about the folders and
//! the kept names goes by [the registry's rule](crate::stored::registry).

use crate::stored::accepted::Accepted;
use crate::stored::decision::Decision;
use crate::stored::notes::Notes;

impl Notes {
    /// These, with those that only `other` has.
    pub(crate) fn with_those_of(&self, other: &Self) -> Self {
        let mut all = self.clone();
        for (name, &note) in other.all_tags() {
            let is_decided = self.kept_decisions.contains_key(name);
            all.add_tag(name, if is_decided { note.undecided() } else { note });
        }
        other.later_names(self).for_each(|name| all.take_name(name, other));
        if other.takeovers.strip_prefix(&self.takeovers[..]).is_some_and(|more| !more.is_empty()) {
            all.takeovers.clone_from(&other.takeovers);
            all.announced.clone_from(&other.announced);
            all.least_generation = other.least_generation;
        }
        all.folders = self.folders_with_those_of(other);
        all.homes.extend(other.homes.iter().cloned());
        all.planners
            .extend(other.planners.iter().filter(|it| !self.planners.contains(it)).cloned());
        all
    }

    /// Whether they know of a decision that the `stored` ones have lost.
    pub(crate) fn have_news_for(&self, stored: &Self) -> bool {
        self.later_names(stored).next().is_some()
            || stored.folders_with_those_of(self) != stored.folders
    }

    /// These, but with the folders and the kept names as the `stored` ones have them.
    pub(crate) fn with_decisions_of(&self, stored: &Self) -> Self {
        let mut notes = self.clone();
        notes.folders = stored.folders.clone().or(notes.folders);
        for name in self.kept_decisions.keys().chain(stored.kept_decisions.keys()) {
            if self.kept_decisions.get(name) != stored.kept_decisions.get(name) {
                notes.take_name(name, stored);
            }
        }
        notes.retain_tags(|_, _| true);
        notes
    }

    fn folders_with_those_of(&self, other: &Self) -> Option<Accepted> {
        match (&self.folders, &other.folders) {
            (Some(ours), Some(theirs)) => Some(ours.with_copy(theirs)),
            (ours, theirs) => ours.clone().or(theirs.clone().filter(Accepted::says_anything)),
        }
    }

    /// The names on which they have a later decision than the `stored` ones. A release is none if those have no
    /// note that it could end, or they could never forget one.
    fn later_names<'a>(&'a self, stored: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_later = |(name, decision): &(&String, &Decision)| {
            stored.kept_decisions.get(*name).is_none_or(|theirs| decision.follows(theirs))
                && (stored.tags.contains_key(*name) || self.kept_note(name).is_some())
        };
        self.kept_decisions.iter().filter(is_later).map(|(name, _)| name.as_str())
    }

    /// Makes `name` kept or released as it is in `other`. A record lacks the notes of its earlier snapshots.
    fn take_name(&mut self, name: &str, other: &Self) {
        match other.kept_note(name) {
            Some(kept) => self.keep(name, kept),
            None => self.release(name),
        }
        for &note in other.tags.get(name).into_iter().flatten() {
            let own = if note.holds_by_name {
                self.give_name(name, note)
            } else {
                self.add_tag(name, note)
            };
            (own.holds_by_name, own.is_kept, own.is_void) =
                (note.holds_by_name, note.is_kept, note.is_void);
        }
        match other.kept_decisions.get(name) {
            Some(decision) => self.kept_decisions.insert(name.to_owned(), decision.clone()),
            None => self.kept_decisions.remove(name),
        };
    }
}
