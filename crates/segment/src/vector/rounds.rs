//! What a search asks of the segments in one round, and what they answer.

use std::cmp::Ordering;

use bytemuck::{Pod, Zeroable};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Metric;
use super::candidate::Candidate;
use super::glance::Glimpse;
use super::packed;
use super::part::Approximate;
use super::ranking::{Effort, KeyedCell};
use super::surrounding::Surrounding;

/// What to look for.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// A rankable vector. The candidates' bounds cover its error.
    pub query: Approximate,
    /// Its greatest [`Metric::gap`] from the rows that it is to be like, if it was made of any.
    pub from_examples: Option<f64>,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// How many rows or groups are wanted.
    pub limit: usize,
    /// Rows that score above this may be left out, even if fewer than `limit` remain.
    pub ceiling: f64,
    /// Whether the candidates must hold the best rows for certain, and not only nearly always.
    pub exhaustive: bool,
}

/// Names a cell within one version of an index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct CellId {
    /// The segment's index in the version.
    pub segment: u32,
    /// The cell's index in the segment.
    pub cell: u32,
}

/// By segment, and then by cell. As one number, they sort without a branch.
impl Ord for CellId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let number = |id: &Self| u64::from(id.segment) << 32 | u64::from(id.cell);
        number(self).cmp(&number(other))
    }
}

impl PartialOrd for CellId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl CellId {
    /// Those of `cells`, which are in ascending order, that are in `segment`.
    pub fn of_segment(cells: &[Self], segment: u32) -> &[Self] {
        let from = &cells[cells.partition_point(|cell| cell.segment < segment)..];
        &from[..from.partition_point(|cell| cell.segment == segment)]
    }
}

/// What a search asks of the segments.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ScanRound {
    /// The best `cells` that hold a match. A segment with few matches is scanned instead.
    Rank {
        /// How many are wanted.
        cells: usize,
        /// The cost up to which a segment is scanned, in bytes of signs for each of its rows.
        quick_bytes_a_row: f64,
    },
    /// The closer look: the same, by the cells' stretches. It leaves out the cells that their radii rule out,
    /// and scans those that have no stretches.
    Look {
        /// How many are wanted.
        cells: usize,
        /// The cost up to which a segment is scanned, in bytes of signs for each of its rows.
        quick_bytes_a_row: f64,
        /// The cells that are scanned already, in ascending order.
        except: Vec<CellId>,
    },
    /// The best rows of some cells.
    Scan {
        /// In ascending order.
        #[serde(with = "packed")]
        cells: Vec<CellId>,
        /// Rows whose signs show them to score above this may be left out.
        bar: f64,
        /// Those of the cells that an earlier scan had, in ascending order.
        again: Vec<CellId>,
        /// That scan has dealt with the rows up to this bar.
        earlier_bar: f64,
        /// Whether the best rows by their signs alone are wanted too, whatever the bar.
        glances: bool,
        /// Whether the signs are to rule out fewer rows, as in a closer look and for a remote query.
        is_close: bool,
        /// The cells beyond this key are many, and hold few hits. So their signs rule out as much as for a near query.
        late_key: f64,
    },
    /// The end of a closer look: the best rows of all cells whose stretches may hide a hit.
    ScanHidden {
        /// That with which a row may lean from its stretch's mean towards the query.
        cosine: f64,
        /// The cells that are scanned already, in ascending order.
        except: Vec<CellId>,
    },
    /// The best rows of all cells.
    ScanAll,
}

impl ScanRound {
    /// Whether it is a scan whose bar is only a guess, so that another may follow on its cells.
    pub fn is_glance(&self) -> bool {
        matches!(self, Self::Scan { glances: true, .. })
    }

    /// Whether it takes about a millisecond on the segments of one node.
    pub fn is_short(&self) -> bool {
        const SHORT_CELLS: usize = 1024;
        match self {
            Self::Rank { cells, .. } => *cells <= SHORT_CELLS,
            Self::Scan { cells, .. } => cells.len() <= SHORT_CELLS,
            Self::Look { .. } | Self::ScanHidden { .. } | Self::ScanAll => false,
        }
    }

    /// The cells that it names, in ascending order.
    pub fn cells(&self) -> &[CellId] {
        match self {
            Self::Scan { cells, .. } => cells,
            Self::Look { except, .. } | Self::ScanHidden { except, .. } => except,
            Self::Rank { .. } | Self::ScanAll => &[],
        }
    }

    /// The part of it that concerns `segments`.
    pub fn for_segments(&self, segments: &[u32]) -> Self {
        let segments = segments.iter().sorted_unstable();
        let own = |cells| {
            segments.clone().map(|&it| CellId::of_segment(cells, it)).collect_vec().concat()
        };
        match *self {
            Self::Scan { ref cells, bar, ref again, earlier_bar, glances, is_close, late_key } => {
                Self::Scan {
                    cells: own(cells),
                    bar,
                    again: own(again),
                    earlier_bar,
                    glances,
                    is_close,
                    late_key,
                }
            }
            Self::Look { cells, quick_bytes_a_row, ref except } => {
                Self::Look { cells, quick_bytes_a_row, except: own(except) }
            }
            Self::ScanHidden { cosine, ref except } => {
                Self::ScanHidden { cosine, except: own(except) }
            }
            Self::Rank { .. } | Self::ScanAll => self.clone(),
        }
    }
}

/// What a round found.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundFindings {
    /// Every scanned row that may be among the best.
    pub candidates: Vec<Candidate>,
    /// Cells that are still to be scanned: those that [`keep_best`](super::keep_best) leaves of all.
    pub ranked: Vec<KeyedCell>,
    /// The cells that surround the query, as far as their kin keys lie within that ranking.
    pub surrounding: Vec<Surrounding>,
    /// The segments whose cells were ranked and not scanned.
    pub open: Open,
    /// What each cell of a [`ScanRound::Scan`] held, unless its radius ruled it out.
    #[serde(with = "packed")]
    pub yields: Vec<Yield>,
    /// The best rows of a glance.
    pub glimpses: Vec<Glimpse>,
    /// How many cells' signs were scanned.
    pub scanned: u64,
    /// What else was scored.
    pub scored: ScoredSigns,
}

/// The records whose signs a round scored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ScoredSigns {
    /// In its scans.
    pub rows: u64,
    /// In a closer look.
    pub stretches: u64,
    /// The blocks of the second layer that were read for the best rows.
    pub blocks: u64,
}

/// Segments that have matches which were not scanned.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Open {
    /// Their indexes, in no order.
    pub segments: Vec<u32>,
    /// What a search of those matches may take.
    pub effort: Effort,
}

/// What a scanned cell held.
#[derive(Debug, Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C, packed(4))]
pub struct Yield {
    /// The cell.
    pub cell: CellId,
    /// The best score that its rows' signs suggest.
    pub best: f64,
    /// The least score that their signs allow.
    pub floor: f64,
    /// The least score that its radius allows.
    pub bound: f64,
    /// The score that it was hoped to hold.
    pub hope: f64,
    /// The deviation that the signs' errors add to the key of the best score.
    pub noise: f32,
}

impl RoundFindings {
    /// Whether it ranked cells that a later round may scan.
    pub fn leaves_cells(&self) -> bool {
        !self.open.segments.is_empty()
    }

    /// Takes in what another pass or another holder found, and lowers the ceiling of `request` to
    /// what the best rows are now sure to reach.
    pub fn add(&mut self, other: Self, request: &mut Request) {
        self.ranked.extend(other.ranked);
        self.surrounding.extend(other.surrounding);
        self.open.segments.extend(other.open.segments);
        self.open.effort += other.open.effort;
        self.yields.extend(other.yields);
        self.glimpses.extend(other.glimpses);
        self.scanned += other.scanned;
        self.scored.rows += other.scored.rows;
        self.scored.stretches += other.scored.stretches;
        self.scored.blocks += other.scored.blocks;
        if !other.candidates.is_empty() {
            self.candidates.extend(other.candidates);
            let cut = Candidate::keep_best(&mut self.candidates, request.limit);
            request.ceiling = request.ceiling.min(cut);
        }
    }
}
