//! What each way to find clips takes, in microseconds of one core. No answer depends on it.
//!
//! The figures are from `journal/clips-by-example.md`.

use lakepin_nearest::SearchWork;

/// To list a row, bound its clips and score those that contend, beside what it takes to sweep it.
const A_SCORED_ROW: f64 = 1.3;
/// A search that reads next to nothing, and each group of its list.
const A_SEARCH: (f64, f64) = (3_000.0, 30.0);
/// Each cell that it scans, and each stretch that it looks at.
const A_READ: (f64, f64) = (8.0, 0.02);
/// For each 64 dimensions, a swept row, and each row of the example that it is compared with.
const A_SWEPT_ROW: (f64, f64) = (0.15, 0.0015);
/// The lists get this share of a sweep's cost, since most rounds are followed by a dearer one.
pub const LISTS_SHARE: f64 = 0.4;

/// Scoring the groups of so many `rows` against an `example`.
pub fn of_scan(rows: u64, example: &[Vec<f32>]) -> f64 {
    A_SCORED_ROW * rows as f64 + of_sweep(rows, example)
}

/// One search of this `depth` that does this `work`.
pub fn of_search(depth: usize, work: &SearchWork) -> f64 {
    let reading = A_READ.0 * work.cells as f64 + A_READ.1 * work.stretches as f64;
    A_SEARCH.0 + A_SEARCH.1 * depth as f64 + reading
}

/// Sweeping so many `rows` for an `example`.
pub fn of_sweep(rows: u64, example: &[Vec<f32>]) -> f64 {
    let a_row = A_SWEPT_ROW.0 + A_SWEPT_ROW.1 * example.len() as f64;
    rows as f64 * example[0].len().div_ceil(64) as f64 * a_row
}
