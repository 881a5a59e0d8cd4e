//! The time that each way of searching takes, in CPU microseconds of warm nodes.

use lakepin_segment::RowSet;
use lakepin_segment::vector::Effort;

use crate::rule::{GROWTH, Rule};

/// A core scans about so many bytes of signs in a millisecond.
pub(crate) const MILLISECOND_BYTES: u64 = 8 << 20;
/// Those are about so many rows, which need no ranking.
const QUICK_ROWS: u64 = 100_000;

const SCANNED_BYTE: f64 = 1e3 / MILLISECOND_BYTES as f64;
/// Naming a cell in a call, and finding its matches.
const NAMED_CELL: f64 = 1.5;
/// A byte of stretches, in the closer look.
const LOOKED_BYTE: f64 = 8e-4;
/// A segment that ranks its own cells takes so long, and so much longer for each of its rows.
const SEGMENT: (f64, f64) = (20.0, 1e-4);
/// The segments take so much longer for each cell beyond those of a first ranking.
const RANKED_CELL: f64 = 1.0;
/// The directory takes so long, so much longer for the root of its rows, and so much for each listed cell.
const DIRECTORY: (f64, f64, f64) = (100.0, 0.1, 0.2);
/// A stripe takes so long for a call, and so much longer for each probe.
const STRIPE: (f64, f64) = (150.0, 40.0);
/// A probe takes so long for each mark that it reads, and so much longer for one that it scores.
const MARK: (f64, f64) = (0.005, 0.2);

/// How large some segments are together.
#[derive(Debug, Clone, Copy, Default)]
pub struct SearchedSize {
    /// Their number.
    pub segments: u32,
    /// Their rows.
    pub rows: u64,
}

impl SearchedSize {
    /// What they take to rank their own cells.
    fn ranking(self) -> f64 {
        SEGMENT.0 * f64::from(self.segments) + SEGMENT.1 * self.rows as f64
    }

    /// Whether an ordinary search of them should begin in a directory that has so many rows.
    pub fn favours_directory(self, directory_rows: u64) -> bool {
        self.favours_list(directory_rows, GROWTH * Rule::USUAL.first_cells, 0.0)
    }

    fn favours_list(self, directory_rows: u64, cells: usize, ranked: f64) -> bool {
        let (fixed, of_root, of_cell) = DIRECTORY;
        let time = fixed + of_root * (directory_rows as f64).sqrt() + of_cell * cells as f64;
        self.rows > QUICK_ROWS && time < self.ranking() + RANKED_CELL * ranked
    }

    /// Whether a table of this size gains by having a directory. Even if its segments are few, the marks save
    /// it the closer look.
    pub fn needs_directory(self) -> bool {
        self.rows > 2 * QUICK_ROWS || self.favours_directory(self.rows)
    }
}

/// The segments of a search, and the part of them that the directory covers.
#[derive(Debug, Clone, Default)]
pub struct Coverage {
    /// The segments that may match.
    pub segments: RowSet,
    /// Those of them that the directory covers.
    pub covered: RowSet,
    pub(crate) rows: u64,
    pub(crate) covered_rows: u64,
    directory_rows: u64,
}

impl Coverage {
    /// That of some `segments`. The `directory`, if there is one, has some segments and so many rows.
    pub fn new(
        segments: RowSet,
        directory: Option<(&RowSet, u64)>,
        rows_of: impl Fn(u32) -> u64,
    ) -> Self {
        let covered = directory.map(|(all, _)| all.and(&segments)).unwrap_or_default();
        let [rows, covered_rows] = [&segments, &covered].map(|it| it.iter().map(&rows_of).sum());
        let directory_rows = directory.map_or(0, |(_, rows)| rows);
        Self { segments, covered, rows, covered_rows, directory_rows }
    }

    fn size(&self) -> SearchedSize {
        SearchedSize { segments: self.covered.len(), rows: self.covered_rows }
    }

    /// The share of the rows that the directory lacks.
    pub(crate) fn uncovered_share(&self) -> f64 {
        (self.rows - self.covered_rows) as f64 / self.rows.max(1) as f64
    }

    /// Whether an ordinary search should begin in the directory.
    pub fn favours_directory(&self) -> bool {
        self.size().favours_directory(self.directory_rows)
    }

    /// Whether the directory lists so many `cells` in less time than the segments would rank that `share` of
    /// them which has a match.
    pub(crate) fn favours_list(&self, cells: usize, share: f64) -> bool {
        let further = share * cells as f64 - (GROWTH * Rule::USUAL.first_cells) as f64;
        self.size().favours_list(self.directory_rows, cells, further.max(0.0))
    }

    /// About what the first probes take, with the call for their bearings.
    pub(crate) fn probes(&self) -> f64 {
        2.0 * STRIPE.0 + DIRECTORY.1 * (self.directory_rows as f64).sqrt()
    }

    /// What a closer look at the matches of this `effort` takes, with the scan of so many `cells` after it.
    pub(crate) fn look(&self, effort: Effort, cells: usize) -> f64 {
        let visits = SearchedSize { segments: self.segments.len(), rows: self.rows }.ranking();
        let pass = LOOKED_BYTE * effort.entry_bytes as f64 + scan(effort, cells);
        visits + pass.min(SCANNED_BYTE * effort.scan_bytes as f64)
    }
}

/// What some probes of so many `stripes` take, given the marks that each reads and scores.
pub(crate) fn probes(stripes: usize, marks: impl Iterator<Item = (f64, f64)>) -> f64 {
    let of_probe = |(read, scored)| STRIPE.1 * stripes as f64 + MARK.0 * read + MARK.1 * scored;
    STRIPE.0 * stripes as f64 + marks.map(of_probe).sum::<f64>()
}

/// What a scan takes of so many `cells` among those of this `effort`.
pub(crate) fn scan(effort: Effort, cells: usize) -> f64 {
    let bytes_a_cell = effort.scan_bytes as f64 / effort.cells.max(1) as f64;
    cells as f64 * (NAMED_CELL + SCANNED_BYTE * bytes_a_cell)
}
