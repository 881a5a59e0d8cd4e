//! Decides which cells of the whole table a search scans.
//!
//! | The search | Scans |
//! |---|---|
//! | Its matches take about a millisecond | All of them |
//! | It is exhaustive | All that the cells' radii do not rule out |
//! | Any other | The best cells, until the last ones add almost nothing to the best rows |
//!
//! Cells are ranked by their centroids. If the best rows turn out to be weak, the cells are ranked
//! again by their entries, and segments that have none are scanned whole.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::Metric;
use super::candidate::Candidate;
use super::metric::norm;
use super::rotation::SHRINK;
use super::rounds::{CellId, Found, Open, Request, Round, Yield};

/// The first scan takes this many cells, and each further one makes them [`GROWTH`] times as many.
const FIRST_CELLS: usize = 256;
const GROWTH: usize = 4;
/// The cells with the best rows show where in the ranking good rows lie. So many are looked at,
/// beside those of the candidates.
const WITNESSES: usize = 16;
/// A search ends once at most these shares came from the last growth: of that many witnesses, which
/// mostly lie below the best rows, and of any further ones, which hold best rows themselves.
const LATE_SHARES: (f64, f64) = (0.125, 0.02);
/// The best rows are weak if their squared distance from the query is over this share of that
/// between two rows. Then the query is like nothing in the table, and what a row gains from its own
/// residual can outweigh all that sets the centroids apart. A row that is only near because of such a
/// gain counts as weak too, since others like it may lie in any cell.
const WEAK_SHARE: f64 = 2.0 / 3.0;
/// The same if only one row of a group counts. The neighbours of a good row then fill no other
/// places, so every cell that is missed costs a hit.
const WEAK_SHARE_OF_GROUPS: f64 = 1.0 / 3.0;

/// Limits on work, in bytes of signs.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    /// Up to this, all matches are scanned.
    pub quick: u64,
    /// Up to this, a search whose best rows are weak looks at all entries.
    pub weak: u64,
}

/// These take about a millisecond and a tenth of a second.
const BUDGET: Budget = Budget { quick: 8 << 20, weak: 512 << 20 };

/// One search of a table. It does no I/O: the caller carries out each [`Search::round`] on the
/// [`Search::segments`], and hands over what was found.
pub struct Search {
    request: Request,
    budget: Budget,
    /// Only the cells of so many of the best candidates are witnesses.
    judged: usize,
    round: Option<Round>,
    /// The segments that the round concerns, unless that is all.
    segments: Option<Vec<u32>>,
    candidates: Vec<Candidate>,
    open: Open,
    /// Where in the ranking each cell stands that was handed out to be scanned.
    ranks: HashMap<CellId, usize>,
    /// How many cells the last ranking was for, and whether it went by entries.
    ranked: (usize, bool),
    yields: Vec<Yield>,
    scanned: u64,
}

impl Search {
    /// A search of segments that have `table_rows` in all.
    pub fn new(request: Request, table_rows: u64) -> Self {
        Self::within(BUDGET, request, table_rows)
    }

    /// A search among so many `centroids`. The best rows mostly lie in the first few of their cells,
    /// so only those need to be found for certain.
    pub(super) fn of_centroids(request: Request, centroids: u64) -> Self {
        Self { judged: WITNESSES, ..Self::within(Budget { weak: 0, ..BUDGET }, request, centroids) }
    }

    pub(super) fn within(budget: Budget, request: Request, table_rows: u64) -> Self {
        let quick_bytes_a_row = budget.quick as f64 / table_rows as f64;
        let needed = if request.ceiling.is_finite() { 0 } else { request.limit };
        let first =
            Round::Rank { cells: FIRST_CELLS.max(needed), quick_bytes_a_row, by_entries: false };
        Self {
            round: (request.limit > 0).then_some(first),
            request,
            budget,
            judged: usize::MAX,
            segments: None,
            candidates: Vec::new(),
            open: Open::default(),
            ranks: HashMap::default(),
            ranked: (0, false),
            yields: Vec::new(),
            scanned: 0,
        }
    }

    /// The request, with the ceiling that the rounds so far have set.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// The round that is due, unless the search has ended.
    pub fn round(&self) -> Option<&Round> {
        self.round.as_ref()
    }

    /// The segments that the round concerns, in ascending order. `None` means all.
    pub fn segments(&self) -> Option<&[u32]> {
        self.segments.as_deref()
    }

    /// How many cells' signs were scanned so far.
    pub fn scanned_cells(&self) -> u64 {
        self.scanned
    }

    /// Ends the round with what each holder of its segments found.
    pub fn advance(&mut self, replies: impl IntoIterator<Item = Found>) {
        let mut found =
            Found { candidates: std::mem::take(&mut self.candidates), ..Found::default() };
        let name = |row: &Candidate| (row.cell.segment, row.row);
        let known: HashSet<_> = found.candidates.iter().map(name).collect();
        for mut reply in replies {
            reply.candidates.retain(|row| !known.contains(&name(row)));
            found.add(reply, &mut self.request);
        }
        self.candidates = found.candidates;
        self.yields.extend(found.yields);
        self.scanned += found.scanned;
        self.round = match self.round.take() {
            Some(Round::Rank { cells, by_entries, .. }) => {
                (self.open, self.ranked) = (found.open, (cells, by_entries));
                self.open.segments.sort_unstable();
                self.after_ranking(found.ranked)
            }
            Some(Round::Scan(_)) => self.after_scan(),
            Some(Round::ScanAll) | None => None,
        };
        self.segments = Some(match &self.round {
            Some(Round::Scan(cells)) => cells.iter().map(|cell| cell.segment).dedup().collect(),
            _ => self.open.segments.clone(),
        });
    }

    /// The rows that may be among the best, by ascending estimate. They are at least `limit` rows
    /// or groups, if that many match.
    pub fn finish(mut self) -> Vec<Candidate> {
        self.candidates.retain(|row| row.bounds().0 <= self.request.ceiling);
        Candidate::narrow(&mut self.candidates, self.request.limit);
        self.candidates
    }

    fn after_ranking(&mut self, ranked: Vec<(f64, CellId)>) -> Option<Round> {
        let (wanted, _) = self.ranked;
        if self.open.segments.is_empty() {
            return None;
        }
        if self.open.effort.scan_bytes <= self.budget.quick || ranked.len() < wanted {
            return Some(Round::ScanAll);
        }
        let best = ranked.into_iter().k_smallest_relaxed_by(wanted, super::ranking::by_key);
        let mut new = Vec::new();
        self.ranks.values_mut().for_each(|rank| *rank = wanted);
        for (rank, (_, cell)) in best.enumerate() {
            new.extend(self.ranks.insert(cell, rank).is_none().then_some(cell));
        }
        new.sort_unstable();
        if new.is_empty() { self.after_scan() } else { Some(Round::Scan(new)) }
    }

    fn after_scan(&self) -> Option<Round> {
        let (cells, by_entries) = self.ranked;
        let rank = |cells, by_entries| Round::Rank { cells, quick_bytes_a_row: 0.0, by_entries };
        if self.request.exhaustive {
            return Some(Round::ScanAll);
        }
        if !by_entries && self.open.effort.entry_bytes <= self.budget.weak && self.is_weak() {
            return Some(rank(cells * GROWTH, true));
        }
        if self.is_settled() {
            return None;
        }
        // Ranking most of the cells would cost more than it saves.
        let is_most = (cells * GROWTH * 2) as u64 >= self.open.effort.cells;
        Some(if is_most { Round::ScanAll } else { rank(cells * GROWTH, by_entries) })
    }

    fn is_weak(&self) -> bool {
        let unaided = self.candidates.iter().map(|row| row.estimate.unaided);
        let cut = unaided.fold(self.request.ceiling, f64::max);
        let (cut, moments) = (cut * SHRINK * SHRINK, &self.open.moments);
        let squared_distance = match self.request.metric {
            Metric::L2 => cut,
            Metric::Cosine => 2.0 * cut,
            // Only the query's direction matters, so it is taken to be as long as a row.
            Metric::Dot => {
                let (row, query) =
                    (moments.squared_length().sqrt(), norm(&self.request.query.values));
                2.0 * row * (row + cut / (query * SHRINK))
            }
        };
        let has_groups = self.candidates.iter().any(|row| row.group.is_some());
        let share = if has_groups { WEAK_SHARE_OF_GROUPS } else { WEAK_SHARE };
        squared_distance > share * moments.squared_distance()
    }

    /// Whether the best rows came early in the ranking. That assumes nothing of how rows are spread:
    /// where the centroids say little, good rows keep coming, and the search goes on.
    fn is_settled(&self) -> bool {
        let cut = self.request.ceiling;
        let is_open = |cell: &CellId| self.open.segments.binary_search(&cell.segment).is_ok();
        let rank =
            |cell: &CellId| self.ranks.get(cell).filter(|_| is_open(cell)).map_or(0, |at| *at);
        let possible = self.yields.iter().filter(|cell| cell.bound <= cut);
        let best = possible.k_smallest_relaxed_by(WITNESSES, |a, b| {
            a.best.total_cmp(&b.best).then(rank(&b.cell).cmp(&rank(&a.cell)))
        });
        let winners = self.candidates.iter().take(self.judged).map(|row| row.cell);
        let witnesses: HashSet<CellId> = best.map(|cell| cell.cell).chain(winners).collect();
        let late = witnesses.iter().filter(|cell| rank(cell) * GROWTH >= self.ranked.0);
        let (few, further) =
            (witnesses.len().min(WITNESSES), witnesses.len().saturating_sub(WITNESSES));
        let allowed = LATE_SHARES.0 * few as f64 + LATE_SHARES.1 * further as f64;
        cut.is_finite() && late.count() as f64 <= allowed
    }
}
