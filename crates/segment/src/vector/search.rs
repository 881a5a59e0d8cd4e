//! One search over all of a node's segments.
//!
//! The scan runs in rounds, and what each round finds chooses the next. That is the same whatever
//! is cached. When a block is missing, the search asks for all the cells that it may still come to,
//! so that a cold search takes one wave.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, Reads, Result};

use super::frontier::{Frontier, Near, Outlook};
use super::query::Query;
use super::scan::Scan;
use super::shortlist::Cuts;

use super::{Hub, Hubs, Metric, VectorPart};
use crate::RowSet;

/// The first round scans this many cells, those with the best centroids.
const FIRST_CELLS: usize = 12;
/// With no more cells than this that hold a match, it scans them all.
const FEW_CELLS: usize = 32;
/// The cut is brought up to date after this many cells, and sooner at first.
const MAX_STEP_CELLS: usize = 64;
/// The spread that the headers suggest counts for this many scanned rows.
const EXPECTED_WEIGHT: f64 = 32.0;

/// The share of the best rows that a search may expect to miss: at first, and after many cells.
const TOLERANCE: (f64, f64) = (0.005, 0.025);
/// After this many cells, the tolerance has gone half of the way.
const HALF_TOLERANCE_CELLS: f64 = 64.0;
/// A wave holds three times the cells that seem needed, with spare ones between these numbers.
const SPARE_CELLS: (usize, usize) = (192, 1536);
/// The more cells the headers alone foresee, the more they overstate the need. So a wave that only
/// they chose holds this many times the root of that number, which is counted up to a limit.
const BLIND_CELLS_A_ROOT: usize = 26;
const MAX_FORESEEN_CELLS: usize = 8192;
/// They overstate it less as they rule out fewer cells, and not at all once they foresee this share.
const TRUE_FROM_SHARE: f64 = 0.4;
/// A wave holds all cells with a match, within that limit, if one in this many seems needed.
const ALL_FROM_ONE_IN: usize = 3;
/// Among mixed cells, a search goes on to so many or an eighth of all, if they would be needed at
/// this many times the deviation.
const MIXED_CELLS: usize = 384;
const MIXED_DEVIATIONS: f64 = 2.0;
/// Every wave holds this many that would be needed if residuals pointed along few directions.
const WILD_CELLS: usize = 128;

/// What to look for.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    /// A rankable vector with the parts' dimensions.
    pub query: &'a [f32],
    /// How far the true query may lie from `query`. The candidates' bounds cover that.
    pub query_error: f32,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// Rows that score above this may be left out, even if fewer than `limit` remain.
    pub ceiling: f64,
    /// How many rows are wanted.
    pub limit: usize,
    /// Whether the candidates must hold the best rows for certain, and not only nearly always.
    pub exhaustive: bool,
    /// What earlier searches of the column found.
    pub hubs: &'a Hubs,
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

/// A row that may be among the best. Identical vectors that were clustered together have one estimate.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Candidate {
    /// The index of its scope.
    pub scope: usize,
    /// Its number.
    pub row: u32,
    /// Its likely score.
    pub estimate: f64,
    /// Its least score: for certain in an exhaustive search, and otherwise about nine times in ten.
    pub lower: f64,
    /// Its greatest score, likewise.
    pub upper: f64,
    /// How much further each bound must lie if other searches find many rows that nearly tie with it.
    pub spare: f64,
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
    /// For [`Hubs::learn`], if the query was far from the rows.
    pub hubs: Option<Vec<Hub>>,
}

/// Finds the rows of `scopes` that may be nearest to the query.
pub fn search(reads: &Reads, search: &Search, scopes: &[Scope]) -> Result<Found> {
    if search.limit == 0 {
        return Ok(Found::default());
    }
    let query = Query::new(reads, search, scopes)?;
    let (mut frontier, mut scan) = (Frontier::new(&query), Scan::new(reads, &query));
    let first_cells = if frontier.cells.len() <= FEW_CELLS { FEW_CELLS } else { FIRST_CELLS };
    let mut round = frontier.nearest(first_cells, query.limit.saturating_mul(2));
    scan.spread = frontier.expected_spread().at_most(EXPECTED_WEIGHT);
    scan.least_telling_arm =
        round.last().map_or(0.0, |&last| 0.75 * frontier.prospect(last).0.arm_length);
    let mixed_cells = match frontier.are_mixed(&round) {
        true => MIXED_CELLS.min(frontier.ranked() / 8),
        false => 0,
    };
    round.extend((0..frontier.hubs).filter(|hub| !round.contains(hub)).collect_vec());
    let mut measured_deviation = None;
    while !round.is_empty() {
        let outcome = scan_round(&mut scan, &frontier, &round);
        if outcome == Err(Error::Pending) {
            round.extend(foresee(
                &query,
                &mut frontier,
                &scan.cuts,
                measured_deviation,
                mixed_cells,
            ));
            round.extend(frontier.scanned_cells());
            ask_for(
                reads,
                &query,
                round.iter().sorted_unstable().dedup().map(|&index| frontier.cells[index]),
            );
        }
        outcome?;
        frontier.mark_scanned(&round);
        let scanned_deviation = scan.spread.deviation().max(frontier.least_deviation());
        let deviation =
            frontier.explaining(&scan.winning_cells(), scan.cuts.overall, scanned_deviation);
        let tolerance = tolerance(&query, scan.cuts.contenders, frontier.scanned);
        let outlook = |deviation| Outlook { cuts: &scan.cuts, deviation, tolerance };
        round = frontier.needed(outlook(deviation), frontier.scanned);
        if round.is_empty() && frontier.scanned < mixed_cells {
            let count = frontier.scanned.min(mixed_cells - frontier.scanned);
            round = frontier.needed(outlook(MIXED_DEVIATIONS * deviation), count);
        }
        measured_deviation = Some(deviation);
        // The next cells are more like the last than like the first.
        scan.spread = scan.spread.scaled(0.5);
    }
    let hubs = query.is_far.then(|| frontier.hubs_among(&scan.winning_cells(), scan.cuts.overall));
    Ok(Found { cells: frontier.scanned as u32, hubs, candidates: scan.finish() })
}

fn scan_round(scan: &mut Scan, frontier: &Frontier, mut cells: &[usize]) -> Result<()> {
    let mut scanned = frontier.scanned;
    while !cells.is_empty() {
        let (step, rest) = cells.split_at(scanned.clamp(2, MAX_STEP_CELLS).min(cells.len()));
        scan.scan(frontier, step)?;
        (cells, scanned) = (rest, scanned + step.len());
    }
    Ok(())
}

/// The number of better rows that a search may expect to miss. Recall is cheap while few cells
/// were scanned, so it is held higher then.
fn tolerance(query: &Query, contenders: usize, scanned: usize) -> f64 {
    if query.search.exhaustive {
        return 0.0;
    }
    let effort = scanned as f64 / (scanned as f64 + HALF_TOLERANCE_CELLS);
    (TOLERANCE.0 + (TOLERANCE.1 - TOLERANCE.0) * effort) * contenders.min(query.limit) as f64
}

/// The cells that later rounds may come to. Before the first round ends, only the headers tell.
fn foresee(
    query: &Query,
    frontier: &mut Frontier,
    cuts: &Cuts,
    measured_deviation: Option<f64>,
    mixed_cells: usize,
) -> Vec<usize> {
    let deviation = measured_deviation
        .unwrap_or_else(|| frontier.expected_deviation().max(frontier.least_deviation()));
    let is_blind = measured_deviation.is_none();
    let mut cuts = cuts.clone();
    if is_blind {
        cuts.overall = cuts.overall.min(frontier.expected_cut(deviation));
        cuts.contenders = query.limit;
    }
    let tolerance = tolerance(query, cuts.contenders, SPARE_CELLS.0);
    let outlook = |deviation| Outlook { cuts: &cuts, deviation, tolerance };
    // With fewer groups than the limit there is no cut, and every cell seems needed.
    let is_guess = is_blind || cuts.overall.is_infinite() && !query.search.exhaustive;
    let mut cells =
        frontier.needed(outlook(deviation), if is_guess { MAX_FORESEEN_CELLS } else { usize::MAX });
    // Where the centroids rule out so little, the scan tends to need more than they foresee.
    if frontier.ranked() <= MAX_FORESEEN_CELLS.min(ALL_FROM_ONE_IN * cells.len()) {
        return frontier.all().collect();
    }
    let mut count = cells.len() + (SPARE_CELLS.0 + 2 * cells.len()).min(SPARE_CELLS.1);
    if is_guess {
        count = count.min(believed(query, cells.len(), frontier.ranked()).max(query.limit));
        cells.truncate(count);
    }
    cells.extend(frontier.needed(outlook(1.3 * deviation), count));
    cells.extend(frontier.needed(outlook(0.4), WILD_CELLS.max(2 * mixed_cells)));
    cells.sort_unstable();
    cells.dedup();
    // Reads that are near each other are joined, so a third of the cells cost about as much as all.
    let total: usize = query.targets.iter().map(|target| target.part.cells()).sum();
    if total <= 3 * cells.len() && (!is_guess || total <= MAX_FORESEEN_CELLS) {
        cells.extend(frontier.all());
    }
    cells
}

/// The cells to ask for when the headers alone point to `foreseen` of the `ranked` ones.
fn believed(query: &Query, foreseen: usize, ranked: usize) -> usize {
    let usually = SPARE_CELLS.0 + BLIND_CELLS_A_ROOT * foreseen.isqrt();
    // From a far query all centroids are about as far, however well they fit their rows.
    let share = if query.is_far { 0.0 } else { foreseen as f64 / ranked as f64 };
    usually.max((foreseen as f64 * share / TRUE_FROM_SHARE) as usize).min(MAX_FORESEEN_CELLS)
}

/// Puts both layers of `cells` in the next wave, unless they are at hand.
fn ask_for(reads: &Reads, query: &Query, cells: impl Iterator<Item = Near>) {
    for Near { target, cell, .. } in cells {
        let target = &query.targets[target as usize];
        reads.hint(target.object, target.part.whole_cell(cell));
        let will_need = |rows| (query.search.will_need)(target.scope, rows);
        target.order.cover(&target.places, target.part.places(cell), will_need);
    }
}
