//! Exact rankings: their orders, and the stretches of them that nodes ask for.

use std::cmp::Ordering;

use lakepin_segment::Address;
use lakepin_segment::filter::Key;
use lakepin_segment::text::Statistics;
use serde::{Deserialize, Serialize};

use super::{RowId, Selection};
use crate::packed_rows::PackedRows;

/// A stretch of an exact ranking: its first `depth` rows beyond `after`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Window {
    pub after: Option<Place>,
    pub depth: usize,
    /// Only the first row of each of this column's `groups` counts.
    pub distinct_by: Option<i32>,
    pub groups: GroupChoice,
    /// The columns that will be fetched.
    pub selection: Option<Selection>,
}

/// Some of the values of `distinct_by`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum GroupChoice {
    Except(Vec<u64>),
    /// Asks whether an earlier page has returned these.
    Only(Vec<u64>),
}

impl GroupChoice {
    pub fn allows(&self, group: u64) -> bool {
        match self {
            Self::Except(groups) => !groups.contains(&group),
            Self::Only(groups) => groups.contains(&group),
        }
    }
}

impl Default for GroupChoice {
    fn default() -> Self {
        Self::Except(Vec::new())
    }
}

/// An exact ranking. Ties go by file, then position.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Order {
    /// Every row ties.
    Address,
    /// By the matching text, descending, given the statistics of each of its columns.
    Bm25(Vec<Statistics>),
    /// By a filter column, nulls last.
    Column { field: i32, descending: bool },
    /// By a hash of the seed and these filter columns.
    Sample { seed: u64, key: Vec<i32> },
}

/// What an [`Order`] sorts a row by.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SortKey {
    None,
    Score(f64),
    Value(Key),
}

/// A place in an exact ranking.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub key: SortKey,
    pub address: Address,
}

/// A row of an exact ranking.
#[derive(Debug, Serialize, Deserialize)]
pub struct RankedRow {
    pub row: RowId,
    pub place: Place,
    pub group: Option<u64>,
    /// Those of [`Window::selection`], if its node found no other row and had them cached.
    pub values: Option<Box<PackedRows>>,
}

impl Order {
    pub fn compare_keys(&self, a: &SortKey, b: &SortKey) -> Ordering {
        match (a, b, self) {
            (SortKey::Score(a), SortKey::Score(b), _) => b.total_cmp(a),
            (SortKey::Value(a), SortKey::Value(b), Self::Column { descending: true, .. }) => {
                b.cmp(a)
            }
            (SortKey::Value(a), SortKey::Value(b), _) => a.cmp(b),
            _ => (*a == SortKey::None).cmp(&(*b == SortKey::None)),
        }
    }

    pub fn compare(&self, a: &Place, b: &Place) -> Ordering {
        self.compare_keys(&a.key, &b.key).then_with(|| a.address.cmp(&b.address))
    }

    /// Sorts `rows`, and keeps the first `depth` that each lead their group.
    pub fn keep_first(&self, rows: &mut Vec<RankedRow>, depth: usize) {
        rows.sort_unstable_by(|a, b| self.compare(&a.place, &b.place));
        rows.dedup_by_key(|it| it.row);
        let mut groups = foldhash::HashSet::default();
        rows.retain(|row| row.group.is_none_or(|group| groups.insert(group)));
        rows.truncate(depth);
    }
}

impl SortKey {
    pub fn score(&self) -> Option<f64> {
        if let Self::Score(score) = self { Some(*score) } else { None }
    }

    pub fn value(&self) -> Option<Key> {
        if let Self::Value(value) = self { Some(value.clone()) } else { None }
    }
}
