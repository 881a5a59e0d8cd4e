//! What a search for clips asks of the segments, and what they answer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use lakepin_segment::filter::Key;
use lakepin_segment::vector::{GapSearch, Gaps};
use serde::{Deserialize, Serialize};

use super::RowId;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ClipTask {
    /// The [`ListedRows`], unless they are more than the most.
    List(Arc<GroupSearch>),
    /// The matching rows, as [`RowsByFile`].
    Addresses,
    /// The [`SegmentGaps`] of the matching rows that have a vector in `field`.
    Gaps { field: i32, search: Arc<GapSearch> },
    /// The [`GroupGaps`](lakepin_segment::vector::GroupGaps) of the matching rows.
    Sweep(Arc<GroupSweep>),
}

/// Asks how near each group comes to each row of an example.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupSweep {
    pub field: i32,
    pub by: Vec<i32>,
    pub search: GapSearch,
    /// How many groups may be kept for each row of the segments.
    pub groups_a_row: f64,
}

/// The values of the columns of `by`.
pub type Group = Vec<Key>;
/// A row, after its key of `order`.
pub type ListedRow = (i128, RowId);
/// A group may come several times.
pub type ListedRows = Vec<(Group, Vec<ListedRow>)>;
/// A group, with ascending and disjoint ranges of `order`.
pub type GroupRanges = (Group, Vec<RangeInclusive<i128>>);
/// Each row has its position.
pub type RowsByFile = HashMap<Arc<str>, Vec<(RowId, u64)>>;
pub type SegmentGaps = Vec<(u32, Gaps)>;

pub const ANYWHERE: &[RangeInclusive<i128>] = &[i128::MIN..=i128::MAX];

/// Asks for the matching rows that have no null in these columns.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupSearch {
    pub by: Vec<i32>,
    /// Without one, every row has the key 0.
    pub order: Option<i32>,
    /// The only groups and ranges that count, ascending.
    pub near: Option<Vec<GroupRanges>>,
    pub most: usize,
}

/// What a row takes in a list that has room to grow.
pub const BYTES_A_LISTED_ROW: usize = 2 * size_of::<ListedRow>();

/// The same for a `group`.
pub fn bytes_of_group(group: &Group) -> usize {
    2 * size_of::<(Group, Vec<ListedRow>)>()
        + size_of_val(&group[..])
        + group.iter().map(Key::text_len).sum::<usize>()
}

/// What the gaps of so many `rows` from so many `queries` take, with what it takes to look a row up.
pub fn bytes_of_gaps(rows: usize, queries: usize) -> usize {
    rows * (queries * size_of::<f32>() + 2 * BYTES_A_LISTED_ROW)
}
