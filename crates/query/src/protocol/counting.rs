//! What segments are asked to count, and how their answers add up.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use lakepin_segment::filter::{Count, Expression, Grouping, Key, Totals};
use serde::{Deserialize, Serialize};

use crate::limits::{AGGREGATE_GROUPS, FACET_VALUES, GROUPS, JOINED_GROUPS};

/// What a [`Tally`] takes in memory for each value of a facet, and for each group.
const VALUE_BYTES: usize = 160;
const GROUP_BYTES: usize = 16;

/// What a [`Tally`] counts, beside the rows.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Counting {
    pub facets: Vec<Expression>,
    pub grouping: Option<Grouping>,
    pub distinct_by: Option<i32>,
    /// Whether it groups by the key of a join, so that the coordinator can merge the groups.
    pub is_by_keys: bool,
}

impl Counting {
    /// More groups of its `grouping` are refused.
    pub fn most_groups(&self) -> usize {
        if self.is_by_keys { JOINED_GROUPS } else { AGGREGATE_GROUPS }
    }
}

/// How many rows match, in all and by each value of each facet.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Tally {
    pub all: Count,
    pub facets: Vec<Facet>,
    /// Those of the groups of `group_by`.
    pub totals: Totals,
}

pub type Facet = BTreeMap<Option<Key>, Count>;

impl Tally {
    pub fn empty(counting: &Counting) -> Self {
        let facets = vec![BTreeMap::new(); counting.facets.len()];
        Self { all: Count::default(), facets, totals: Totals::default() }
    }

    /// An estimate of its memory.
    pub fn bytes(&self) -> usize {
        self.totals.bytes()
            + self.all.groups.len() * GROUP_BYTES
            + self.facets.iter().map(Self::bytes_of).sum::<usize>()
    }

    pub fn bytes_of(facet: &Facet) -> usize {
        let bytes = |(value, count): (&Option<Key>, &Count)| {
            let text_bytes = if let Some(Key::Bytes(text)) = value { text.len() } else { 0 };
            VALUE_BYTES + text_bytes + count.groups.len() * GROUP_BYTES
        };
        facet.iter().map(bytes).sum()
    }

    /// The groups that it holds, in all its counts together.
    pub fn groups(&self) -> usize {
        let counts = self.facets.iter().flat_map(BTreeMap::values).chain([&self.all]);
        counts.map(|count| count.groups.len()).sum()
    }
}

impl AddAssign for Tally {
    /// What is past a limit stops growing, since it will be refused.
    fn add_assign(&mut self, more: Self) {
        if !more.all.groups.is_empty() && self.groups() > GROUPS {
            return;
        }
        self.all += more.all;
        if self.totals.count() <= AGGREGATE_GROUPS {
            self.totals += more.totals;
        }
        for (counts, more) in self.facets.iter_mut().zip(more.facets) {
            if counts.len() <= FACET_VALUES {
                for (value, count) in more {
                    *counts.entry(value).or_default() += count;
                }
            }
        }
    }
}
