//! The order in which snapshots that lack a version get one.
//!
//! A step back over an append only masks rows. Any other step back revives rows, and adds a segment, as each
//! step forward does. So such a gap is crossed forward in long strides, and the gaps between those in shorter
//! ones. Each commit is then read once for each length of stride, and no version is many steps from a merged one.

use std::collections::{HashMap, HashSet};

/// Each stride is this many of the next shorter one.
const STRIDES: usize = 8;

/// Lines of snapshots that lack a version. Those of different gaps can be built at once.
pub struct Gaps {
    /// The most urgent comes last.
    gaps: Vec<Gap>,
    /// The snapshots that have a child which only appends.
    appended_to: HashSet<i64>,
}

struct Gap {
    /// Oldest first. Each is the parent of the next.
    members: Vec<i64>,
    /// The parent of the first.
    before: Option<i64>,
    /// The child of the last, if a step has led to it.
    after: Option<i64>,
}

/// A snapshot to build, and those at the ends of its gap.
#[derive(Debug, Clone, Copy)]
pub struct Step {
    pub snapshot: i64,
    pub before: Option<i64>,
    pub after: Option<i64>,
}

impl Gaps {
    /// Those of the `lacking` snapshots, each with its parent, oldest first.
    pub fn new(lacking: &[(i64, Option<i64>)], appended_to: HashSet<i64>) -> Self {
        let (mut parents, mut gaps) = (HashMap::<_, _>::from_iter(lacking.to_vec()), Vec::new());
        for &(newest, _) in lacking.iter().rev() {
            let (mut members, mut before) = (Vec::new(), Some(newest));
            while let Some((id, parent)) = before.and_then(|id| parents.remove_entry(&id)) {
                members.push(id);
                before = parent;
            }
            members.reverse();
            gaps.extend((!members.is_empty()).then_some(Gap { members, before, after: None }));
        }
        gaps.reverse();
        Self { gaps, appended_to }
    }

    /// Takes a step in each of the `most` newest gaps.
    pub fn next_steps(&mut self, most: usize) -> Vec<Step> {
        let newest = (0..self.gaps.len()).rev().take(most);
        newest.map(|gap| self.split(gap, self.next_in(&self.gaps[gap]))).collect()
    }

    /// Takes the step to a `snapshot` out of turn, if that is still to come.
    pub fn step_to(&mut self, snapshot: i64) -> Option<Step> {
        let place = |(number, gap): (usize, &Gap)| {
            Some((number, gap.members.iter().position(|id| *id == snapshot)?))
        };
        let (gap, at) = self.gaps.iter().enumerate().find_map(place)?;
        Some(self.split(gap, at))
    }

    fn next_in(&self, Gap { members, .. }: &Gap) -> usize {
        let last = members.len() - 1;
        match self.appended_to.contains(&members[last]) {
            true => last,
            false => STRIDES.pow(members.len().ilog(STRIDES)) - 1,
        }
    }

    fn split(&mut self, gap: usize, at: usize) -> Step {
        let Gap { mut members, before, after } = self.gaps.remove(gap);
        let later = members.split_off(at + 1);
        let snapshot = members.pop().expect("it is a member");
        let parts = [
            Gap { members, before, after: Some(snapshot) },
            Gap { members: later, before: Some(snapshot), after },
        ];
        self.gaps.splice(gap..gap, parts.into_iter().filter(|it| !it.members.is_empty()));
        Step { snapshot, before, after }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const DAY: i64 = 86_400;

    /// The waves of steps that fill a gap of the snapshots from 1 to `DAY`.
    fn waves(appended_to: impl Iterator<Item = i64>) -> Vec<Vec<Step>> {
        let lacking = (1..=DAY).map(|id| (id, Some(id - 1))).collect_vec();
        let mut gaps = Gaps::new(&lacking, appended_to.collect());
        let waves = std::iter::repeat_with(|| gaps.next_steps(8));
        let waves = waves.take_while(|wave| !wave.is_empty()).collect_vec();
        assert!(waves.concat().iter().map(|it| it.snapshot).sorted().eq(1..=DAY));
        waves
    }

    /// H637.
    #[test]
    fn a_day_of_upserts_is_read_a_few_times_and_no_version_is_far_from_the_first() {
        let (waves, mut depths, mut read) = (waves(0..0), HashMap::from([(0, 0)]), 0);
        for Step { snapshot, before, .. } in waves.concat() {
            read += snapshot - before.unwrap();
            depths.insert(snapshot, depths[&before.unwrap()] + 1);
        }
        assert!(read <= 6 * DAY && waves.len() < DAY as usize / 7, "{read}, {}", waves.len());
        assert!(depths.values().all(|steps| *steps <= 7 * 6));
    }

    #[test]
    fn appends_are_undone_one_by_one() {
        let steps = waves(1..=DAY).concat();
        assert!(steps[1..].iter().all(|it| it.after == Some(it.snapshot + 1)));
    }

    #[test]
    fn a_branch_is_a_gap_of_its_own_and_a_step_out_of_turn_splits_one() {
        let lacking = [(1, Some(0)), (2, Some(1)), (3, Some(1)), (4, Some(2)), (5, Some(4))];
        let mut gaps = Gaps::new(&lacking, HashSet::new());
        assert_eq!(gaps.step_to(4).unwrap().before, Some(0));
        assert!(gaps.step_to(4).is_none());
        let steps = gaps.next_steps(8).iter().map(|it| (it.snapshot, it.before)).collect_vec();
        assert_eq!(steps, [(5, Some(4)), (1, Some(0)), (3, Some(1))]);
    }
}
