//! What orders the decisions about one *subject*: an index's binding, its definition, its consent, one of
//! its folders or one of its kept names.
//!
//! A restore sets any number back, and the next command then takes one that a running process has seen
//! already. So each decision has a random id instead, and names those that came before it.

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

/// A backup that is more decisions behind than this is believed.
const MOST_PREDECESSORS: usize = 64;

/// The ids of a decision's predecessors, and then its own. What an index was created or upgraded with has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision(Vec<u64>);

impl Decision {
    /// Its own id comes last.
    pub fn ids(&self) -> &[u64] {
        &self.0
    }

    pub(crate) fn is_original(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes it the next one.
    pub(crate) fn renew(&mut self) {
        // Tools that read every number as a double leave 48 bits as they are.
        let id = ObjectId::random().0[..6].iter().fold(0, |id, &byte| id << 8 | u64::from(byte));
        self.0.drain(..self.0.len().saturating_sub(MOST_PREDECESSORS));
        self.0.push(id);
    }

    /// Whether it was made by someone who knew the `other`. After a restore, neither of two may have been.
    pub(crate) fn follows(&self, other: &Self) -> bool {
        let Some((_, earlier)) = self.0.split_last() else { return false };
        other.0.last().is_none_or(|id| earlier.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(earlier: &Decision, decisions: usize) -> Decision {
        let mut later = earlier.clone();
        (0..decisions).for_each(|_| later.renew());
        later
    }

    #[test]
    fn a_longer_line_does_not_follow_a_decision_on_its_backup() {
        let backup = after(&Decision::default(), 1);
        let (lost, new) = (after(&backup, 5), after(&backup, 1));
        assert!(lost.follows(&backup) && new.follows(&backup) && !backup.follows(&backup));
        assert!(!lost.follows(&new) && !new.follows(&lost) && !backup.follows(&lost));
    }

    #[test]
    fn only_so_many_predecessors_are_named() {
        let first = after(&Decision::default(), 1);
        assert!(after(&first, MOST_PREDECESSORS).follows(&first));
        let far = after(&first, MOST_PREDECESSORS + 1);
        assert!(!far.follows(&first) && far.follows(&Decision::default()));
        assert_eq!(far.ids().len(), MOST_PREDECESSORS + 1);
    }
}
