//! How near each group of rows comes to each of many queries, in one pass over the rows for all queries.
//!
//! A row's *key* for a query is a length that rises with its least score. A group has the least key of its rows.
//! Only so many groups are kept. Each query then has a *cap*, below which lies no key that was dropped.

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use itertools::{Itertools, izip};
use lakepin_blocks::{Reads, Result, all, go_on};
use serde::{Deserialize, Serialize};

use super::gaps::{GapFinder, GapSearch, Gaps};
use super::simd::vectorised;
use super::{CellId, Metric, Segments};

/// A segment's index in the version, and a row's number there.
type Row = (u32, u32);

/// The least keys of some groups.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupGaps {
    /// Each with one of its rows.
    groups: IndexMap<u64, Row, RandomState>,
    /// For each group in turn, its key for each query.
    keys: Vec<f32>,
    caps: Vec<f32>,
    most_groups: usize,
}

/// A group, and the least that the scores of its best rows for all queries add up to.
#[derive(Debug, Clone, Copy)]
pub struct BoundedGroup {
    /// What tells it from others.
    pub group: u64,
    /// The segment and the number of one of its rows.
    pub row: Row,
    /// That sum.
    pub least_sum: f64,
}

impl GroupGaps {
    /// Those of no rows, for so many `queries`.
    pub fn new(queries: usize, most_groups: usize) -> Self {
        let caps = vec![f32::INFINITY; queries];
        Self { groups: IndexMap::default(), keys: Vec::new(), caps, most_groups }
    }

    /// What a group takes for so many `queries`, in lists that have room to grow.
    pub fn bytes_a_group(queries: usize) -> usize {
        2 * (queries * size_of::<f32>() + 2 * size_of::<(u64, Row)>())
    }

    /// Its memory.
    pub fn bytes(&self) -> usize {
        self.groups.len() * Self::bytes_a_group(self.caps.len())
    }

    /// Takes in the groups of `other` rows. It drops none.
    pub fn absorb(&mut self, other: &Self) {
        for ((&group, &row), keys) in izip!(&other.groups, other.keys.chunks(self.caps.len())) {
            let at = self.place_of(group, row);
            lower_keys(self.keys_mut(at), keys, 1.0, 0.0);
        }
        lower_keys(&mut self.caps, &other.caps, 1.0, 0.0);
    }

    /// Each group that is kept, and the least sum of any other.
    pub fn bounds(&self, search: &GapSearch) -> (Vec<BoundedGroup>, f64) {
        let (bounds, sign) = (search.bounds(), sign_of(search.metric));
        let sum_of = |keys: &[f32]| {
            let keys = izip!(keys, &self.caps).map(|(key, cap)| key.min(*cap));
            keys.enumerate().map(|(query, key)| bounds(query, sign * key, 0.0).0).sum()
        };
        let groups = izip!(&self.groups, self.keys.chunks(self.caps.len()));
        let groups = groups.map(|((&group, &row), keys)| BoundedGroup {
            group,
            row,
            least_sum: sum_of(keys),
        });
        (groups.collect(), sum_of(&self.caps))
    }

    /// Takes in some rows of a `segment`. To take them in again changes nothing.
    fn add(&mut self, found: &Gaps, sign: f32, segment: u32, group_of: impl Fn(u32) -> u64) {
        let mut last = None;
        for (&(number, slack), gaps) in izip!(&found.rows, found.gaps.chunks(self.caps.len())) {
            let group = group_of(number);
            let at = match last {
                Some((same, at)) if same == group => at,
                _ if izip!(gaps, &self.caps).all(|(gap, cap)| sign * gap - slack >= *cap) => {
                    continue;
                }
                _ => self.place_of(group, (segment, number)),
            };
            lower_keys(self.keys_mut(at), gaps, sign, slack);
            last = Some((group, at));
        }
        if self.groups.len() > self.most_groups {
            self.drop_far_groups();
        }
    }

    fn place_of(&mut self, group: u64, row: Row) -> usize {
        let entry = self.groups.entry(group);
        let at = entry.index();
        entry.or_insert_with(|| {
            self.keys.extend(self.caps.iter().map(|_| f32::INFINITY));
            row
        });
        at
    }

    fn keys_mut(&mut self, at: usize) -> &mut [f32] {
        &mut self.keys[at * self.caps.len()..][..self.caps.len()]
    }

    /// Keeps equally many of the nearest groups for each query, and at most half of the most in all.
    fn drop_far_groups(&mut self) {
        let (queries, mut depth) = (self.caps.len(), self.most_groups / 2);
        while self.groups.len() > self.most_groups / 2 {
            for (query, cap) in self.caps.iter_mut().enumerate() {
                let mut keys = self.keys.iter().skip(query).step_by(queries).copied().collect_vec();
                *cap = cap.min(*keys.select_nth_unstable_by(depth, f32::total_cmp).1);
            }
            let (mut at, mut kept) = (0, 0);
            self.groups.retain(|_, _| {
                let own = at * queries..(at + 1) * queries;
                let is_near =
                    izip!(&self.keys[own.clone()], &self.caps).any(|(key, cap)| key < cap);
                self.keys.copy_within(own, kept * queries);
                (at, kept) = (at + 1, kept + usize::from(is_near));
                is_near
            });
            self.keys.truncate(kept * queries);
            depth /= 2;
        }
    }
}

/// What a gap is multiplied by on its way to a key.
fn sign_of(metric: Metric) -> f32 {
    if metric == Metric::Dot { -1.0 } else { 1.0 }
}

vectorised! {
    fn lower_keys(keys: &mut [f32], gaps: &[f32], sign: f32, slack: f32) {
        for (key, gap) in keys.iter_mut().zip(gaps) {
            let other = sign * gap - slack;
            *key = if other < *key { other } else { *key };
        }
    }
}

impl Segments<'_> {
    /// Adds the matching rows in the `cells` of one pass to the `nearest` groups. Takes one wave.
    pub fn group_gaps(
        &self,
        reads: &Reads,
        finder: &GapFinder,
        cells: &[CellId],
        nearest: &mut GroupGaps,
    ) -> Result<()> {
        let sign = sign_of(finder.metric());
        all(self.scopes.iter().enumerate().map(|(index, scope)| {
            let cells = CellId::of_segment(cells, scope.segment);
            go_on(cells.len())?;
            let rows = scope.rows.and(&scope.part.rows_of(reads, scope.object, cells)?);
            let group_of = |number| self.group_of.map_or(0, |group_of| group_of(index, number));
            let take = |found: &mut Gaps| {
                nearest.add(found, sign, scope.segment, group_of);
                found.rows.clear();
                found.gaps.clear();
            };
            finder.gaps_by_cell(reads, scope.object, scope.part, &rows, take).map(drop)
        }))
        .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_group_lies_below_its_bound_and_those_of_a_roomy_pass_lie_on_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..300 {
            let metric = [Metric::Cosine, Metric::L2, Metric::Dot][round % 3];
            let (queries, groups) = (rng.usize(1..20), rng.u32(1..200));
            let search = GapSearch { queries: vec![vec![2.0]; queries], metric, is_certain: false };
            let most_groups = if round % 2 == 0 { usize::MAX } else { rng.usize(..100) };
            let (mut whole, bounds) = (GroupGaps::new(queries, 0), search.bounds());
            let mut least = vec![vec![f64::INFINITY; queries]; groups as usize];
            for segment in 0..3 {
                let mut part = GroupGaps::new(queries, most_groups);
                for _ in 0..20 {
                    let rows = (0..10).map(|_| (rng.u32(..groups), 0.5)).collect_vec();
                    let gaps = (0..10 * queries).map(|_| f32::from(rng.u8(..))).collect_vec();
                    for (&(group, slack), gaps) in izip!(&rows, gaps.chunks(queries)) {
                        for (query, least, &gap) in izip!(0.., &mut least[group as usize], gaps) {
                            *least = least.min(bounds(query, gap, slack).0);
                        }
                    }
                    part.add(&Gaps { rows, gaps }, sign_of(metric), segment, u64::from);
                    assert!(part.groups.len() <= most_groups);
                }
                whole.absorb(&part);
            }
            let (kept, of_others) = whole.bounds(&search);
            for (group, least) in izip!(0.., least) {
                let bound = kept.iter().find(|it| it.group == group);
                let bound = bound.map_or(of_others, |it| it.least_sum);
                let sum: f64 = least.iter().sum();
                assert!(bound == sum || bound < sum && most_groups < usize::MAX, "{round}");
            }
        }
    }
}
