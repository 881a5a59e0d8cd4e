//! What a search asks in one step, and what the directory answers. Segments answer with `RoundFindings`.

use bytemuck::{Pod, Zeroable};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{CellId, Effort, ScanRound, packed};
use serde::{Deserialize, Serialize};

use crate::{Bearings, Direction, MarkProbe, Probed, Rule};

/// What is to be done next. Its two parts can be done at the same time.
#[derive(Debug, Clone, Default)]
pub struct SearchStep {
    /// What some segments are to do.
    pub round: Option<(ScanRound, RowSet)>,
    /// What each stripe is to do for the covered segments.
    pub inquiry: Option<Inquiry>,
}

/// What a search asks of each stripe.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inquiry {
    /// The least number of cells that all stripes together are to list. With zero they make no list.
    pub cells: usize,
    /// Whether the search has found too few rows yet, so that its ceiling says nothing of its hits.
    pub is_first: bool,
    /// How far they are to go for those.
    pub rule: Rule,
    /// What is wanted of their marks.
    pub marks: Option<OfMarks>,
}

/// What a search wants of a stripe's marks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum OfMarks {
    /// Its [`Bearings`].
    Bearings {
        /// The rotated centroid of the query's cell, if it is a row's.
        background: Option<Vec<f32>>,
    },
    /// Nothing but a further [`spread`](StripeReport::spread).
    Spread,
    /// All cells that may hold a hit, by its inward marks.
    Inward(InwardReading),
    /// What each of these finds.
    Probes(Vec<MarkProbe>),
}

impl Inquiry {
    /// That for a list of so many `cells`.
    pub fn of_cells(cells: usize) -> Self {
        Self { cells, is_first: true, rule: Rule::USUAL, marks: None }
    }
}

/// A stripe's answer to an [`Inquiry`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StripeReport {
    /// Its best cells.
    pub listing: Option<CellListing>,
    /// There are none unless all its entries have marks.
    pub bearings: Option<Bearings>,
    /// With the bearings come a few matching cells from all depths of its ranking.
    pub spread: Vec<CellId>,
    /// So does what the first of its inward marks show.
    pub inward: Option<InwardReport>,
    /// What each probe found.
    pub probed: Vec<Probed>,
}

/// Which of a stripe's inward marks are scored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InwardReading {
    /// All within this share.
    pub depth: f32,
    /// Those behind it are sifted for any that point to one of these.
    pub scenes: Vec<Direction>,
}

/// A cell to which an inward mark may lead.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct InwardCell {
    /// The cell.
    pub cell: CellId,
    /// The best key that a row of the mark may have.
    pub floor: f64,
    /// The share of the inward marks that lie before this one, unless it was sifted out.
    pub depth: Option<f32>,
}

/// What a stripe found among the first of its inward marks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct InwardReport {
    /// The matching cells that have the best floors.
    pub cells: Vec<InwardCell>,
    /// The least floor of any that may hold a hit and was left out.
    pub left_out: Option<f64>,
    /// The share of its inward marks that it read.
    pub depth: f32,
    /// Whether some behind that lean beyond chance, and were not sifted.
    pub has_unsifted: bool,
    /// How many marks it read.
    pub marks_read: u64,
}

/// A cell of a [`CellListing`].
#[derive(Debug, Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct ListedCell {
    /// The cell.
    pub cell: CellId,
    /// The best score that it is hoped to hold, as a length.
    pub key: f32,
    /// The key of a row that does not lean at all.
    pub plain: f32,
    /// How much too great the directory's codes may have made that.
    pub error: f32,
}

/// What a stripe expects of the rows of its listed cells. Lengths are in the listing's unit.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Prospect {
    /// How many rows of a cell match.
    pub rows: f32,
    /// The hits that one cell is trusted with.
    pub most_hits: f32,
    /// How far a row of a usual cell lies from where its key puts it.
    pub deviation: f32,
    /// How far the first scan's bar should lie behind the key at which the last hit is likely.
    pub bar_lead: f64,
    /// The share of the hits that may lie behind the head.
    pub head_loss: f32,
}

/// The best cells of many segments, ranked without a visit to them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct CellListing {
    /// In no order.
    #[serde(with = "packed")]
    pub cells: Vec<ListedCell>,
    /// Tight cells that those have pushed off the list. A few may be on it too.
    #[serde(with = "packed")]
    pub behind: Vec<ListedCell>,
    /// The cells that surround the query, each after its kin key.
    pub surrounding: Vec<(f32, CellId)>,
    /// It names each cell whose [floor](crate::floor_margin) is within this.
    pub reach: f32,
    /// The [`sure_lean`](Rule::sure_lean) of its usual cell.
    pub lean: f32,
    /// What a key of zero stands for, as segments measure keys.
    pub origin: f64,
    /// What a difference of 1 between keys stands for.
    pub unit: f64,
    /// What it expects of their rows.
    pub prospect: Prospect,
    /// Whether no other cell may match.
    pub is_complete: bool,
    /// Below this key, as segments measure it, the centroids' rounding or their codes may have changed the order.
    pub blur: f64,
    /// What a search of the segments would take.
    pub effort: Effort,
    /// How many entries were scanned for it.
    pub scanned: u64,
}

impl CellListing {
    /// One of its keys, as segments measure them.
    pub fn scaled(&self, key: f32) -> f64 {
        self.origin + self.unit * f64::from(key)
    }
}
