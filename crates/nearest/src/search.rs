//! Decides which cells of the whole table a search scans.
//!
//! | The search | Scans |
//! |---|---|
//! | Its matches take about a millisecond | All of them |
//! | It is exhaustive | All that the cells' radii do not rule out |
//! | Any other | The cells that surround the query, and the best until the rest are expected to hold almost no hit |
//!
//! Cells are first ranked by their centroids, in the directory or in their segments. Centroids miss a row that is
//! near the query only by its residual. So a closer look follows, which ranks by their stretches the cells
//! that the best rows so far do not rule out.

use std::mem::discriminant;

use lakepin_segment::RowSet;
use lakepin_segment::vector::{Candidate, CellId, Found, Request, Round};

use crate::cost::{self, MILLISECOND_BYTES};
use crate::ranking::{Ranking, Way};
use crate::rule::{GROWTH, Rule};
use crate::scans::Scans;
use crate::stopping::Verdict;
use crate::{Coverage, Inquiry, Listing, Step};

/// How a search spends its work. None of this ends a search early.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// Up to so many bytes of signs, all matches are scanned.
    pub quick: u64,
    /// So many rows probably have enough holders that a glance saves more than its round costs.
    pub glanced_rows: u64,
    /// Whether there is a closer look. Tests turn it off, to see what the centroids find alone.
    pub looks: bool,
}

pub(crate) const BUDGET: Budget =
    Budget { quick: MILLISECOND_BYTES, glanced_rows: 200_000_000, looks: true };

/// What a search has read.
#[derive(Debug, Clone, Copy, Default)]
pub struct Work {
    /// The directory's entries.
    pub entries: u64,
    /// The stretches that a closer look has scored.
    pub stretches: u64,
    /// The cells whose signs were scanned.
    pub cells: u64,
    /// The matching rows of those.
    pub rows: u64,
    /// Its steps.
    pub steps: u32,
    /// Whether it took the closer look.
    pub has_looked: bool,
}

/// One search of a table. The caller carries out each [`Search::step`], and hands over what was found.
pub struct Search {
    rule: Rule,
    budget: Budget,
    coverage: Coverage,
    step: Option<Step>,
    scans: Scans,
    ranking: Ranking,
    /// Whether the ranking is the first of its way, so that its head is to be scanned.
    is_new_way: bool,
    work: Work,
}

impl Search {
    /// A search by the usual rule.
    pub fn new(request: Request, coverage: Coverage) -> Self {
        Self::by(Rule::USUAL, request, coverage)
    }

    /// A search by another `rule`.
    pub fn by(rule: Rule, request: Request, coverage: Coverage) -> Self {
        Self::within(BUDGET, rule, request, coverage)
    }

    pub(crate) fn within(budget: Budget, rule: Rule, request: Request, coverage: Coverage) -> Self {
        let Request { limit, ceiling, exhaustive, .. } = request;
        let cells = GROWTH * rule.first_cells.max(if ceiling.is_finite() { 0 } else { limit });
        let is_listed = !exhaustive && coverage.favours_list(cells);
        let (segments, scans) = (coverage.segments.clone(), Scans::new(request));
        let (step, ranking, work) = Default::default();
        let mut search =
            Self { rule, budget, coverage, step, scans, ranking, is_new_way: true, work };
        if limit > 0 {
            let way = if is_listed { Way::Directory } else { Way::Segments };
            search.step = Some(search.rank(way, cells, segments));
        }
        search
    }

    /// The request, with the ceiling that the steps so far have set.
    pub fn request(&self) -> &Request {
        &self.scans.request
    }

    /// The step that is due, unless the search has ended.
    pub fn step(&self) -> Option<&Step> {
        self.step.as_ref()
    }

    /// What it has read so far.
    pub fn work(&self) -> Work {
        self.work
    }

    /// Ends the step with what each holder of its segments has `found`, and with each stripe's listing. If the
    /// directory cannot be read there are none, and the search does without it.
    pub fn advance(&mut self, found: impl IntoIterator<Item = Found>, listings: Vec<Listing>) {
        let Some(Step { round, inquiry }) = self.step.take() else { return };
        let round = round.map(|(round, _)| round);
        let found = round.as_ref().map(|round| self.scans.add(round, found)).unwrap_or_default();
        self.work.steps += 1;
        self.work.cells += found.scanned;
        self.work.rows += found.scored.rows;
        self.work.stretches += found.scored.stretches;
        self.work.entries += listings.iter().map(|it| it.scanned).sum::<u64>();
        let next = match round {
            _ if inquiry.is_some() && listings.is_empty() => {
                let covered = std::mem::take(&mut self.coverage.covered);
                let open = covered.or(&found.open.segments.into_iter().collect());
                Some(self.rank(Way::Segments, self.ranking.wanted, open))
            }
            Some(Round::ScanAll) => {
                self.ranking = Ranking::default();
                None
            }
            Some(Round::Scan { .. }) => self.go_on(),
            Some(Round::Rank { .. } | Round::Look { .. }) | None => {
                self.ranking.fill(found, &listings, &self.coverage, &self.scans);
                self.begin_ranking()
            }
        };
        self.step = next.or_else(|| self.scan_cells(Vec::new(), None));
    }

    /// The rows that may be among the best, by ascending estimate. They are at least `limit` rows
    /// or groups, if that many match.
    pub fn finish(self) -> Vec<Candidate> {
        self.scans.finish()
    }

    fn begin_ranking(&mut self) -> Option<Step> {
        let Ranking { way, wanted, open, effort, is_complete, is_blurred, .. } = &self.ranking;
        if open.is_empty() {
            None
        } else if *way == Way::Segments && (*is_complete || effort.scan_bytes <= self.budget.quick)
        {
            Some(self.scan_all())
        } else if *is_blurred {
            // Only segments know which of their cells are blurred.
            Some(self.rank(Way::Segments, *wanted, open.clone()))
        } else if self.is_new_way && self.ranking.head() > 0 {
            self.scan(self.ranking.head())
        } else {
            self.go_on()
        }
    }

    fn go_on(&mut self) -> Option<Step> {
        if self.ranking.open.is_empty() || self.ranking.is_spent() {
            return None;
        } else if self.request().exhaustive {
            return Some(self.scan_all());
        } else if self.may_look() {
            return Some(self.look(self.ranking.open.clone()));
        }
        let evidence = self.scans.evidence(|cell| self.ranking.key(cell));
        let due = self.ranking.surrounding.due(evidence.cut);
        if due > 0 {
            let cells = self.ranking.surrounding.take(due);
            return self.scan_cells(cells, None);
        }
        let Ranking { way, open, effort, wanted, .. } = &self.ranking;
        let first = GROWTH * self.rule.first_cells.max(self.request().limit);
        let more = GROWTH * self.ranking.len().max(*wanted);
        // The directory cannot judge every filter, such as a window of time, and then lists cells in vain.
        let listed_for_first = (first as f64 / self.scans.matching_share()) as usize;
        let leaves_directory = |cells| *way == Way::Directory && !self.coverage.favours_list(cells);
        match self.ranking.judge(&evidence, &self.rule) {
            Verdict::Stop => None,
            _ if leaves_directory(listed_for_first) => {
                Some(self.rank(Way::Segments, first, open.clone()))
            }
            Verdict::Scan(cells) if self.look_beats(cost::scan(*effort, cells)) => {
                Some(self.look(open.clone()))
            }
            Verdict::Scan(cells) => self.scan(cells),
            Verdict::RankMore if leaves_directory(more) => {
                Some(self.rank(Way::Segments, first, open.clone()))
            }
            // Ranking most of the cells would cost more than it saves.
            Verdict::RankMore if *way != Way::Directory && more as u64 * 2 >= effort.cells => {
                Some(self.scan_all())
            }
            Verdict::RankMore => Some(self.rank(way.clone(), more, open.clone())),
        }
    }

    fn is_looking(&self) -> bool {
        matches!(self.ranking.way, Way::Look(_))
    }

    fn may_look(&self) -> bool {
        self.budget.looks && !self.is_looking()
    }

    /// Whether a closer look would take less than this `time`.
    fn look_beats(&self, time: f64) -> bool {
        self.may_look() && self.coverage.look(self.ranking.effort, self.rule.looked_cells) < time
    }

    fn look(&mut self, segments: RowSet) -> Step {
        self.work.has_looked = true;
        let cells = GROWTH * self.rule.looked_cells.max(GROWTH * self.request().limit);
        self.rank(Way::Look(self.scans.cells_of(&segments)), cells, segments)
    }

    /// Asks for a ranking of so many `cells` of some `segments`.
    fn rank(&mut self, way: Way, cells: usize, mut segments: RowSet) -> Step {
        self.is_new_way =
            self.scans.is_empty() || discriminant(&way) != discriminant(&self.ranking.way);
        let (mut rows, mut inquiry) = (self.coverage.rows, None);
        if way == Way::Directory {
            segments = segments.and_not(&self.coverage.covered);
            rows -= self.coverage.covered_rows;
            inquiry = Some(Inquiry { cells, rule: self.rule });
        }
        let quick = if self.is_new_way { self.budget.quick } else { 0 };
        let quick_bytes_a_row = quick as f64 / rows.max(1) as f64;
        let round = match &way {
            Way::Look(except) => Round::Look { cells, quick_bytes_a_row, except: except.clone() },
            _ => Round::Rank { cells, quick_bytes_a_row },
        };
        self.ranking = Ranking::asked(way, cells);
        Step { round: (!segments.is_empty()).then_some((round, segments)), inquiry }
    }

    /// Scans the next `count` cells of the ranking. The first scan of a large table has a guessed bar.
    fn scan(&mut self, count: usize) -> Option<Step> {
        let is_large = self.coverage.covered_rows >= self.budget.glanced_rows;
        let glances = is_large && self.scans.is_empty() && !self.request().exhaustive;
        let guess = self.ranking.likely_cut.map(|key| self.request().score_at(key));
        let mut cells = self.ranking.take(count, &self.rule);
        let Ranking { surrounding, .. } = &mut self.ranking;
        cells.extend(surrounding.take(self.rule.first_cells));
        self.scan_cells(cells, glances.then(|| guess.unwrap_or(f64::NEG_INFINITY)))
    }

    /// Scans some `cells` and those that are due again, unless there are none.
    fn scan_cells(&mut self, cells: Vec<CellId>, guess: Option<f64>) -> Option<Step> {
        let round = self.scans.round(cells, guess, self.is_looking());
        let segments: RowSet = round.cells().iter().map(|cell| cell.segment).collect();
        if segments.is_empty() {
            return None;
        }
        self.ranking.drop_scanned(&self.scans);
        self.ranking.surrounding.retain(|cell| !self.scans.has(cell));
        Some(Step { round: Some((round, segments)), inquiry: None })
    }

    fn scan_all(&self) -> Step {
        Step { round: Some((Round::ScanAll, self.ranking.open.clone())), inquiry: None }
    }
}
