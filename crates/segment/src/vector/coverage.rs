//! Whether the directory or the segments rank cells for less.

use super::search::FIRST_CELLS;
use super::stopping::GROWTH;

/// Work is measured in bytes of signs, of which a core scans about 8 MiB a millisecond.
pub(super) const MILLISECOND: f64 = (8 << 20) as f64;
/// A segment that ranks its own cells takes so long, and so much longer for each of its rows.
const SEGMENT_COST: (f64, f64) = (0.02 * MILLISECOND, 1e-7 * MILLISECOND);
/// The directory takes so long, and so much longer for the root of its rows. A cell that it lists
/// takes the third number to rank and to scan.
const DIRECTORY_COST: (f64, f64, f64) = (0.1 * MILLISECOND, 1e-4 * MILLISECOND, 2e-4 * MILLISECOND);

/// About so many rows are scanned whole in a millisecond, which needs no ranking.
const QUICK_ROWS: u64 = 100_000;

/// The part of a search that the directory covers.
#[derive(Debug, Clone, Copy, Default)]
pub struct Coverage {
    /// The covered segments that may match.
    pub segments: u32,
    /// Their rows.
    pub rows: u64,
    /// The rows of all segments that the directory covers.
    pub directory_rows: u64,
}

impl Coverage {
    /// That of a search of all of a covered table.
    pub fn whole(segments: usize, rows: u64) -> Self {
        Self { segments: segments as u32, rows, directory_rows: rows }
    }

    /// What the segments take to rank their own cells.
    pub(super) fn cost_in_segments(self) -> f64 {
        SEGMENT_COST.0 * f64::from(self.segments) + SEGMENT_COST.1 * self.rows as f64
    }

    /// Whether an ordinary search should begin in the directory.
    pub fn favours_directory(self) -> bool {
        self.favours_directory_for(GROWTH * FIRST_CELLS)
    }

    /// Whether the directory ranks so many `cells` for less than the segments would.
    pub(super) fn favours_directory_for(self, cells: usize) -> bool {
        let (fixed, of_root, of_cell) = DIRECTORY_COST;
        let cost = fixed + of_root * (self.directory_rows as f64).sqrt() + of_cell * cells as f64;
        self.rows > QUICK_ROWS && cost < self.cost_in_segments()
    }
}
