//! One search over all of a node's segments.
//!
//! The scan runs in rounds, and what each round finds chooses the next. That is the same whatever
//! is cached. When a block is missing, the search asks for all the cells that it may still come to,
//! so that a cold search takes one wave.

use std::ops::Range;

use lakepin_blocks::{Error, ObjectId, Reads, Result};

use super::frontier::{Frontier, Outlook};
use super::query::Query;
use super::scan::Scan;
use super::shortlist::Cuts;
use super::spread::Spread;
use super::{Metric, VectorPart, tune};
use crate::RowSet;

/// The first round scans this many cells, those with the best centroids.
const FIRST_CELLS: usize = 12;
/// With no more cells than this that hold a match, it scans them all.
const FEW_CELLS: usize = 32;
/// The cut is brought up to date after this many cells.
const CELLS_A_STEP: usize = 64;

/// What to look for.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    /// A rankable vector with the parts' dimensions.
    pub query: &'a [f32],
    /// How far the true query may lie from `query`. The candidates' bounds cover that.
    pub query_error: f32,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// How many rows are wanted.
    pub limit: usize,
    /// Whether the candidates must hold the best rows for certain, and not only nearly always.
    pub exhaustive: bool,
    /// The group of a scope's row, if only the best row of each group counts.
    pub group_of: Option<&'a dyn Fn(usize, u32) -> u64>,
    /// Hears of a scope's rows that may become candidates after a wave, so that the caller can add
    /// what it needs of them to that wave.
    pub will_need: &'a dyn Fn(usize, Range<u32>),
}

/// Where to look.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// The segment.
    pub object: ObjectId,
    /// Its vector part.
    pub part: &'a VectorPart,
    /// The rows that may hit. Those that have no score are passed over.
    pub rows: &'a RowSet,
}

/// A row that may be among the best. Identical vectors of one segment have identical scores here.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Candidate {
    /// The index of its scope.
    pub scope: usize,
    /// Its number.
    pub row: u32,
    /// Its likely score.
    pub estimate: f64,
    /// Its least score: for certain in an exhaustive search, and otherwise nine times in ten.
    pub lower: f64,
    /// Its greatest score, likewise.
    pub upper: f64,
    /// Its group, if the search has groups.
    pub group: Option<u64>,
}

/// The outcome of a search.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Found {
    /// By ascending estimate. There are at least `limit` rows or groups, if that many match.
    pub candidates: Vec<Candidate>,
    /// The cells that were scanned.
    pub cells: u32,
    /// The rows that were scanned.
    pub rows_scanned: u64,
}

/// Finds the rows of `scopes` that may be nearest to the query.
pub fn search(reads: &Reads, search: &Search, scopes: &[Scope]) -> Result<Found> {
    if search.limit == 0 {
        return Ok(Found::default());
    }
    let query = Query::new(reads, search, scopes)?;
    let (mut frontier, mut scan) = (Frontier::new(&query), Scan::new(reads, &query));
    let first_cells = if frontier.cells.len() <= FEW_CELLS { FEW_CELLS } else { FIRST_CELLS };
    let mut round = frontier.nearest(first_cells, search.limit.saturating_mul(2));
    let (mut spread, mut deviation) = (frontier.expected_spread(), None);
    while !round.is_empty() {
        scan.spread = Spread::new(query.width);
        for step in round.chunks(CELLS_A_STEP) {
            match scan.scan(step.iter().map(|&index| &frontier.cells[index])) {
                Err(Error::Pending) => {
                    ask_for_cells(reads, &query, &mut frontier, &scan.cuts, deviation, &round);
                    return Err(Error::Pending);
                }
                other => other?,
            }
        }
        frontier.mark_scanned(&round);
        spread = scan.spread.with(spread, tune!("PRIOR", 32.0));
        let deviation = *deviation.insert(spread.deviation() * tune!("INFLATE", 1.0));
        let tolerance = tolerance(&query, &scan.cuts);
        let count = frontier.scanned;
        round = frontier.needed(Outlook { cuts: &scan.cuts, deviation, tolerance }, count);
    }
    let mut candidates = scan.candidates;
    for row in &mut candidates {
        for score in [&mut row.estimate, &mut row.lower, &mut row.upper] {
            *score = query.published(*score);
        }
    }
    candidates.sort_unstable_by(|a, b| {
        a.estimate.total_cmp(&b.estimate).then((a.scope, a.row).cmp(&(b.scope, b.row)))
    });
    if tune!("DEBUG", 0.0) > 0.0 {
        eprintln!(
            "admitted {} scanned {} prior {:.3} last {:.3?} cut {:.4}",
            frontier.cells.len(),
            frontier.scanned,
            frontier.expected_spread().deviation(),
            deviation,
            query.published(scan.cuts.overall)
        );
    }
    Ok(Found { candidates, cells: frontier.scanned as u32, rows_scanned: scan.rows })
}

/// The number of better rows that a search may expect to miss.
fn tolerance(query: &Query, cuts: &Cuts) -> f64 {
    let is_certain = query.search.exhaustive;
    if is_certain {
        0.0
    } else {
        tune!("TOL", 0.02) * cuts.contenders.min(query.search.limit) as f64
    }
}

/// Puts the cells of `round` in the next wave, with all that later rounds may come to.
fn ask_for_cells(
    reads: &Reads,
    query: &Query,
    frontier: &mut Frontier,
    cuts: &Cuts,
    measured_deviation: Option<f64>,
    round: &[usize],
) {
    let expected_deviation = frontier.expected_spread().deviation();
    let mut cuts = cuts.clone();
    if measured_deviation.is_none() {
        cuts.overall = frontier.expected_cut(expected_deviation);
        cuts.contenders = query.search.limit;
    }
    let deviation = measured_deviation.unwrap_or(expected_deviation) * tune!("COLD", 1.25);
    let outlook = Outlook {
        cuts: &cuts,
        deviation,
        tolerance: tolerance(query, &cuts) * tune!("COLDTOL", 0.5),
    };
    let mut cells = frontier.needed(outlook, usize::MAX);
    if tune!("DEBUG", 0.0) > 0.0 {
        eprintln!(
            "  cold: needed {} deviation {deviation:.3} cut {:.4} after {}",
            cells.len(),
            query.published(cuts.overall),
            frontier.scanned
        );
    }
    cells.extend(frontier.nearest(tune!("FLOOR", 64.0) as usize, 0));
    cells.extend(round);
    cells.extend(frontier.scanned_cells());
    cells.sort_unstable();
    cells.dedup();
    for near in cells.into_iter().map(|index| &frontier.cells[index]) {
        let target = &query.targets[near.target as usize];
        if reads.bytes(target.object, target.part.coarse_block(near.cell)).is_err() {
            reads.hint(target.object, target.part.whole_cell(near.cell));
        }
        let will_need = |rows| (query.search.will_need)(target.scope, rows);
        target.order.cover(&target.places, target.part.places(near.cell), will_need);
    }
}
