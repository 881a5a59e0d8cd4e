//! The releases of kept names that a process has seen.
//!
//! A registry without a note of a name cannot hold its release, so the rest of a process's memory loses that with a
//! backup from before the `keep`. A second restore may then bring back one in which the name is kept.

use std::collections::VecDeque;

use crate::stored::decision::Decision;
use crate::stored::registry::Registration;

const MOST_RELEASES: usize = 1024;

/// The oldest come first.
#[derive(Default)]
pub(super) struct Releases(VecDeque<(String, Decision)>);

impl Releases {
    /// Takes in those of the index as it was `known`, which it has lost `now`.
    pub fn note_lost(&mut self, known: &Registration, now: &Registration) {
        for (name, decision) in &known.notes.kept_decisions {
            if !now.notes.kept_decisions.contains_key(name) && known.notes.kept_note(name).is_none()
            {
                self.0.retain(|(other, earlier)| other != name || earlier != decision);
                self.0.push_back((name.clone(), decision.clone()));
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_RELEASES));
    }

    /// `index` with those that were made after its own last decision on their names, if there are any.
    pub fn applied_to(&self, index: &Registration) -> Option<Registration> {
        let mut mended: Option<Registration> = None;
        for (name, release) in &self.0 {
            let last = mended.as_ref().unwrap_or(index).notes.kept_decisions.get(name);
            if last.is_some_and(|last| !last.is_original() && release.follows(last)) {
                let notes = &mut mended.get_or_insert_with(|| index.clone()).notes;
                notes.release(name);
                notes.kept_decisions.insert(name.clone(), release.clone());
            }
        }
        mended
    }
}
