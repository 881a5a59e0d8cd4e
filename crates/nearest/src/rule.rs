//! The numbers that trade recall for work.

use serde::{Deserialize, Serialize};

/// While nothing can be judged, each step makes the cells this many times as many.
pub(crate) const GROWTH: usize = 4;

/// What a search may leave unread. Nodes use [`Rule::USUAL`], and the corpus measures others beside it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    /// The share of the hits that the unscanned cells may be expected to hold.
    pub missed_in_cells: f64,
    /// A search that must go on aims at this much of that, so that the next step is the last.
    pub aim: f64,
    /// The first scan takes at least so many cells.
    pub first_cells: usize,
    /// The same after a closer look.
    pub looked_cells: usize,
    /// Each scan also takes so many cells from all over the rest of the ranking. Its first cells may be of
    /// a kind whose keys promise too much or too little, and would then mislead about the others.
    pub sampled_cells: usize,
    /// It takes so many more by their plain keys, since wide cells' hopes can crowd out a tight, good cell.
    pub plainest_cells: usize,
    /// Gaps may depend on keys, as under a filter that passes only distant rows. So a search goes on
    /// while its later half has found more than so many of the winning cells, and a tenth of them.
    pub late_winners: f64,
    /// A stripe opens at least so many groups, in units of the root of their number.
    pub least_groups: f32,
    /// It scans at least so many matching entries for each cell that it must list.
    pub least_entries: f32,
    /// The later half of its work may have found this share of the expected hits.
    pub late_hits: f32,
    /// That half may have found this share of the best cells.
    pub late_cells: f32,
    /// The share of the expected hits that may lie behind its list.
    pub list_loss: f32,
    /// The share that may lie behind the head of that list.
    pub head_loss: f32,
    /// A cell of which few rows match costs as little as one part in so many of a whole one. Its list and
    /// head are more generous by as much, which saves the query a step.
    pub most_thinness: f32,
}

impl Rule {
    /// The rule of every query.
    pub const USUAL: Self = Self {
        missed_in_cells: 0.04,
        aim: 0.3,
        first_cells: 256,
        looked_cells: 1024,
        sampled_cells: 64,
        plainest_cells: 16,
        late_winners: 3.0,
        least_groups: 8.0,
        least_entries: 16.0,
        late_hits: 0.03,
        late_cells: 0.035,
        list_loss: 0.0002,
        head_loss: 0.01,
        most_thinness: 5.0,
    };
}
