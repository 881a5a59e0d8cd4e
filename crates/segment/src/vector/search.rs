//! Decides which cells of the whole table a search scans.
//!
//! | The search | Scans |
//! |---|---|
//! | Its matches take about a millisecond | All of them |
//! | It is exhaustive | All that the cells' radii do not rule out |
//! | Any other | The cells that surround the query, and the best until the rest are expected to hold almost no hit |
//!
//! Cells are ranked by their centroids, in the directory or in their segments, whichever costs less.
//! If the best rows turn out to be weak, the search takes a closer look, at any cost: the cells are
//! ranked again by their entries, and segments that have none are scanned whole. It also
//! does if that costs less than a scan of the cells that surround the query.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::Metric;
use super::candidate::Candidate;
use super::coverage::{Coverage, MILLISECOND};
use super::glance::Glance;
use super::list::{Ranking, last_plain, merged};
use super::moments::{Spread, Standing};
use super::ranking::Ranked;
use super::rounds::{CellId, Found, Open, Request, Round, Yield};
use super::stopping::{Evidence, GROWTH, Verdict, judge};
use super::surrounding::Unscanned;

/// The first scan takes at least this many cells, of a ranking that is [`GROWTH`] times as long.
pub(super) const FIRST_CELLS: usize = 256;

/// How a search spends its work. None of this ends a search early.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    /// Up to this, all matches are scanned.
    pub quick: u64,
    /// So many rows probably have enough holders that a glance saves more than its round costs.
    pub glanced_rows: u64,
    /// Whether weak hits get their closer look. Tests turn it off, to see what the centroids find alone.
    pub looks: bool,
}

pub(super) const BUDGET: Budget =
    Budget { quick: MILLISECOND as u64, glanced_rows: 200_000_000, looks: true };

/// One search of a table. It does no I/O: the caller carries out each [`Search::round`] on the
/// [`Search::segments`], and hands over what was found.
pub struct Search {
    request: Request,
    budget: Budget,
    coverage: Coverage,
    round: Option<Round>,
    asks_directory: bool,
    /// The segments that the round concerns, unless that is all.
    segments: Option<Vec<u32>>,
    candidates: Vec<Candidate>,
    ranking: Ranking,
    /// The cells that were handed out to be scanned, with their keys if the ranking has them.
    keys: HashMap<CellId, Option<f64>>,
    glance: Option<Glance>,
    /// That of the latest scan.
    bar: f64,
    yields: Vec<Yield>,
    scanned: u64,
}

impl Search {
    /// A search of segments that have `table_rows` in all.
    pub fn new(request: Request, table_rows: u64, coverage: Coverage) -> Self {
        Self::within(BUDGET, request, table_rows, coverage)
    }

    pub(super) fn within(
        budget: Budget,
        request: Request,
        table_rows: u64,
        coverage: Coverage,
    ) -> Self {
        let quick_bytes_a_row = budget.quick as f64 / table_rows as f64;
        let needed = if request.ceiling.is_finite() { 0 } else { request.limit };
        let cells = GROWTH * FIRST_CELLS.max(needed);
        let first = Round::Rank { cells, quick_bytes_a_row, by_entries: false };
        Self {
            round: (request.limit > 0).then_some(first),
            asks_directory: !request.exhaustive && coverage.favours_directory_for(cells),
            request,
            budget,
            coverage,
            segments: None,
            candidates: Vec::new(),
            ranking: Ranking::default(),
            keys: HashMap::default(),
            glance: None,
            bar: f64::INFINITY,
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

    /// How many cells the directory is to list in this round, if it is to stand in for the segments
    /// that it covers.
    pub fn cells_from_directory(&self) -> Option<usize> {
        let Some(Round::Rank { cells, .. }) = self.round else { return None };
        self.asks_directory.then_some(cells)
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
        self.candidates = std::mem::take(&mut found.candidates);
        self.yields.append(&mut found.yields);
        self.scanned += found.scanned;
        let next = match self.round.take() {
            Some(Round::Rank { cells, by_entries, .. }) => {
                self.after_ranking(found, cells, by_entries)
            }
            Some(Round::Scan { glances: true, .. }) => {
                // Whether a row above the ceiling was glimpsed depends on its holder's passes.
                found.glimpses.retain(|row| row.score <= self.request.ceiling);
                self.glance = Some(Glance::of(found.glimpses, self.request.limit));
                self.after_scan()
            }
            Some(Round::Scan { .. }) => self.after_scan(),
            Some(Round::ScanAll) | None => return,
        };
        self.round = next.or_else(|| {
            let cells = Some(self.take_unrefined()).filter(|cells| !cells.is_empty())?;
            Some(self.scan_round(cells, false))
        });
        self.segments = match &self.round {
            Some(Round::Scan { cells, .. }) => {
                Some(cells.iter().map(|cell| cell.segment).dedup().collect())
            }
            _ => self.ranking.open.clone(),
        };
    }

    /// The rows that may be among the best, by ascending estimate. They are at least `limit` rows
    /// or groups, if that many match.
    pub fn finish(mut self) -> Vec<Candidate> {
        self.candidates.retain(|row| row.bounds().0 <= self.request.ceiling);
        Candidate::narrow(&mut self.candidates, self.request.limit);
        self.candidates
    }

    fn after_ranking(&mut self, found: Found, wanted: usize, by_entries: bool) -> Option<Round> {
        let Found { ranked, mut surrounding, mut open, listings, .. } = found;
        let by_directory = !listings.is_empty();
        let is_all = ranked.len() < wanted;
        let is_new_kind = self.keys.is_empty()
            || (by_entries, by_directory) != (self.ranking.by_entries, self.ranking.by_directory);
        open.segments.sort_unstable();
        listings.iter().for_each(|listing| open.effort += listing.effort);
        self.ranking = Ranking {
            wanted,
            by_entries,
            by_directory,
            likely_cut: listings
                .iter()
                .map(|it| it.likely_cut / listings.len() as f64)
                .reduce(|a, b| a + b),
            standing: listings.iter().map(|it| it.standing).fold(self.ranking.standing, Ord::max),
            effort: open.effort,
            spread: listings.first().map_or_else(|| self.spread_of(&open), |it| it.spread),
            open: (!by_directory).then_some(open.segments),
            ..Ranking::default()
        };
        if let Some(segments) = &self.ranking.open
            && (is_all || open.effort.scan_bytes <= self.budget.quick)
        {
            // Each segment is then scanned whole, so no cell is due again.
            self.yields.clear();
            return (!segments.is_empty()).then_some(Round::ScanAll);
        }
        let (mut cells, is_complete) = merged(ranked, wanted, &listings, &mut surrounding);
        self.ranking.last_plain = last_plain(&cells).filter(|_| !is_complete);
        let unscanned = surrounding.into_iter().filter(|(_, cell)| !self.keys.contains_key(cell));
        self.ranking.surrounding = Unscanned::new(unscanned);
        let ends = listings.iter().map(|it| it.origin + it.unit * f64::from(it.head_end));
        let head =
            ends.reduce(f64::min).map_or(0, |end| cells.partition_point(|(key, ..)| *key <= end));
        let head = head.max(wanted / GROWTH);
        // Only segments know which of their cells are blurred, and more are than the head holds.
        if cells.get(head).is_some_and(|next| listings.iter().any(|it| next.0 < it.blur)) {
            return Some(self.rank(wanted, false, false));
        }
        let is_unscanned = |cell: &&Ranked| !self.keys.contains_key(&cell.1);
        let unscanned_head = cells.iter().take(head).filter(is_unscanned).count();
        if !self.keys.is_empty() {
            self.keys.values_mut().for_each(|key| *key = None);
            cells.retain(|(key, cell, _)| {
                let scanned = self.keys.get_mut(cell).map(|known| *known = Some(*key));
                self.ranking.scanned.extend(scanned.map(|()| *key));
                scanned.is_none()
            });
        }
        (self.ranking.rest, self.ranking.is_complete) = (cells, is_complete);
        if is_new_kind && unscanned_head > 0 {
            Some(self.scan(unscanned_head))
        } else {
            self.after_scan()
        }
    }

    fn after_scan(&mut self) -> Option<Round> {
        if self.request.exhaustive {
            return Some(Round::ScanAll);
        }
        let Ranking { scanned, rest, is_complete, by_entries, by_directory, effort, .. } =
            &self.ranking;
        let (listed, by_entries) = (scanned.len() + rest.len(), *by_entries);
        let first = GROWTH * FIRST_CELLS.max(self.request.limit);
        if rest.is_empty() && *is_complete {
            return None;
        }
        let visits = if *by_directory { self.coverage.cost_in_segments() as u64 } else { 0 };
        let evidence = self.evidence();
        let due = self.ranking.surrounding.due(evidence.cut);
        if due > 0 {
            let cost = effort.scan_bytes as f64 * due as f64 / effort.cells as f64;
            return Some(if cost > (effort.entry_bytes + visits) as f64 {
                self.look_closer(first)
            } else {
                self.scan_with(Vec::new(), due, false)
            });
        }
        let may_look = self.budget.looks && !by_entries && self.guessed_too_low().is_none();
        if may_look && self.has_weak_hits() {
            return Some(self.look_closer(GROWTH * first));
        }
        let rest = rest.iter().map(|(key, ..)| *key).collect_vec();
        let more = GROWTH * listed.max(self.ranking.wanted);
        let verdict = match judge(scanned, &rest, *is_complete, &evidence) {
            Verdict::Stop => self.ranking.owed(evidence.cut),
            verdict => verdict,
        };
        match verdict {
            Verdict::Stop => None,
            _ if *by_directory && !self.coverage.favours_directory_for(self.listed_for(first)) => {
                Some(self.rank(first, false, false))
            }
            Verdict::Scan(cells) => Some(self.scan(cells)),
            Verdict::RankMore if *by_directory => {
                let is_worthwhile = self.coverage.favours_directory_for(more);
                Some(self.rank(if is_worthwhile { more } else { first }, false, is_worthwhile))
            }
            // Ranking most of the cells would cost more than it saves.
            Verdict::RankMore if more as u64 * 2 >= effort.cells => Some(Round::ScanAll),
            Verdict::RankMore => Some(self.rank(more, by_entries, false)),
        }
    }

    /// How many cells the directory must list for so many that hold a match. It cannot judge every
    /// filter, such as a window of time.
    fn listed_for(&self, matching_cells: usize) -> usize {
        let possible = self.yields.iter().filter(|it| it.bound <= self.request.ceiling).count();
        matching_cells * self.keys.len() / possible.max(1)
    }

    fn rank(&mut self, cells: usize, by_entries: bool, asks_directory: bool) -> Round {
        self.asks_directory = asks_directory;
        Round::Rank { cells, quick_bytes_a_row: 0.0, by_entries }
    }

    /// Scans the next `count` cells of the ranking. The first scan of a large table has a guessed bar.
    fn scan(&mut self, count: usize) -> Round {
        let is_large = self.coverage.rows >= self.budget.glanced_rows;
        let is_first = self.keys.is_empty() && !self.ranking.by_entries;
        let glances = is_large && is_first && !self.request.exhaustive;
        if glances {
            let guess = self.ranking.likely_cut.map(|key| self.request.score_at(key));
            self.bar = guess.unwrap_or(f64::NEG_INFINITY);
        }
        let new = self.hand_out(count);
        self.scan_with(new, FIRST_CELLS, glances)
    }

    /// Scans some `new` cells, and so many of the best that surround the query. Those have no key, since
    /// their rows are unlike those of the ranking's other cells.
    fn scan_with(&mut self, mut new: Vec<CellId>, surrounding: usize, glances: bool) -> Round {
        let others = self.ranking.surrounding.take(surrounding);
        if !others.is_empty() {
            self.keys.extend(others.iter().map(|cell| (*cell, None)));
            self.ranking.rest.retain(|(_, cell, _)| !self.keys.contains_key(cell));
        }
        new.extend(others);
        let new = new.into_iter().sorted_unstable();
        let cells = new.merge(self.take_unrefined()).collect();
        self.scan_round(cells, glances)
    }

    fn scan_round(&self, cells: Vec<CellId>, glances: bool) -> Round {
        Round::Scan { cells, bar: self.bar, glances, is_close: self.ranking.by_entries }
    }

    /// Raises the bar as far as the rows so far demand, and gives the scanned cells that are then due
    /// again, in ascending order.
    fn take_unrefined(&mut self) -> Vec<CellId> {
        let ceiling = self.request.ceiling;
        self.bar = match &self.glance {
            Some(glance) if glance.lets_stand(self.bar, ceiling) => return Vec::new(),
            Some(glance) if self.bar < glance.bar => glance.bar,
            Some(_) => f64::INFINITY,
            None => return Vec::new(),
        };
        let due = self.yields.extract_if(.., |it| it.floor <= self.bar.min(ceiling));
        due.map(|it| it.cell).sorted_unstable().collect()
    }

    /// The next `count` cells of the ranking, and the probes.
    fn hand_out(&mut self, count: usize) -> Vec<CellId> {
        let next = self.ranking.take_next(count);
        self.keys.extend(next.iter().map(|(key, cell, _)| (*cell, Some(*key))));
        self.ranking.surrounding.retain(|cell| !self.keys.contains_key(cell));
        next.into_iter().map(|(_, cell, _)| cell).collect()
    }

    /// How the rows of the `open` segments lie, as the query sees them. Under dot it has no place among them.
    fn spread_of(&self, Open { moments, samples, .. }: &Open) -> Spread {
        let spread = match self.request.metric {
            Metric::Dot => moments.spread(),
            _ => moments.spread().seen_from(moments.distance_to(&self.request.rotated())),
        };
        spread.without_far_rows(self.request.metric, samples.iter().copied())
    }

    fn has_weak_hits(&self) -> bool {
        let unaided = self.candidates.iter().map(|row| row.estimate.unaided);
        let cut = self.request.keys()(unaided.fold(self.request.ceiling, f64::max));
        let has_groups = self.candidates.iter().any(|row| row.group.is_some());
        let Ranking { spread, effort, .. } = self.ranking;
        spread.is_weak(self.request.metric, cut, has_groups || !effort.has_entries())
    }

    /// Ranks so many `cells` by their entries. Those that were scanned are due again, with wide margins.
    fn look_closer(&mut self, cells: usize) -> Round {
        self.keys.clear();
        self.yields.clear();
        self.rank(cells, true, false)
    }

    /// The glance, while it knows more of the best rows than the candidates do.
    fn guessed_too_low(&self) -> Option<&Glance> {
        let ceiling = self.request.ceiling;
        self.glance.as_ref().filter(|it| self.bar < it.bar && !it.lets_stand(self.bar, ceiling))
    }

    /// Whether a cell that its radius rules out was scanned depends on its holder, so none counts.
    fn evidence(&self) -> Evidence {
        let (cut, best) = match self.guessed_too_low() {
            Some(glance) => (self.request.ceiling.min(glance.bar), glance.cells.clone()),
            None => (self.request.ceiling, self.candidates.iter().map(|it| it.cell).collect()),
        };
        let key_of = self.request.keys();
        let key = |cell: &CellId| self.keys.get(cell).copied().flatten();
        let cells = |rows| best.iter().copied().take(rows).unique();
        let possible = self.yields.iter().filter(|it| it.bound <= cut);
        Evidence {
            cut: key_of(cut),
            hit_cells: cells(self.request.limit).count(),
            winners: cells(usize::MAX)
                .map(|cell| key(&cell).unwrap_or(f64::NEG_INFINITY))
                .collect(),
            is_odd: self.ranking.by_directory && self.ranking.standing == Standing::MaybeOdd,
            bests: possible.filter_map(|it| Some((key(&it.cell)?, key_of(it.best)))).collect(),
        }
    }
}
