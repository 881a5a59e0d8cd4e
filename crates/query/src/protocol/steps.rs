//! What a search for clips asks of the segments, and what they answer.

use std::ops::RangeInclusive;

use lakepin_segment::filter::Key;
use serde::{Deserialize, Serialize};

use super::RowId;

/// The values of the columns of `by`.
pub type Group = Vec<Key>;
/// A row of a step, after its key of `order`.
pub type StepRow = (i128, RowId);
/// A group may come several times.
pub type StepRows = Vec<(Group, Vec<StepRow>)>;

/// Asks for the matching rows that have no null in these columns.
#[derive(Debug, Serialize, Deserialize)]
pub struct StepSearch {
    pub by: Vec<i32>,
    pub order: i32,
    /// The only groups that count, ascending, each with its ascending and disjoint ranges of `order`.
    pub near: Option<Vec<(Group, Vec<RangeInclusive<i128>>)>>,
}

/// What a row takes in a list that has room to grow.
pub const BYTES_A_STEP_ROW: usize = 2 * size_of::<StepRow>();

/// The same for a `group`.
pub fn bytes_of_group(group: &Group) -> usize {
    2 * size_of::<(Group, Vec<StepRow>)>()
        + size_of_val(&group[..])
        + group.iter().map(Key::text_len).sum::<usize>()
}
