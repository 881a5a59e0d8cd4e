//! Scores the rows of chosen cells: all matches by their signs, and the best of them by both layers.

use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Reads, Result, all};

use super::codes::{self, Coarse};
use super::floats::quantise;
use super::frontier::{Frontier, Near};
use super::metric::dot;
use super::part::FINE_BLOCK_ROWS;
use super::query::{Pivot, Query, ROUNDING, Target};
use super::search::Candidate;
use super::shelf::Layer;
use super::shortlist::{Cuts, shortlist};
use super::simd::{masked_sums, prefetch};
use super::spread::Spread;

/// A cell's rows tell no more about the spread than this many rows of different cells.
const INDEPENDENT_ROWS: usize = 8;
/// A row survives if its signs put it within this many deviations of their error from the cut.
const SIGN_DEVIATIONS: f64 = 2.3;
/// Candidates' bounds cover this many deviations, and more each time that their number doubles.
const MIN_CAUTION: f64 = 1.1;
const CAUTION_A_DOUBLING: f64 = 0.35;
const MAX_CAUTION: f64 = 3.5;
/// Rows whose estimates lie within this many deviations may have like codes, and so one error.
const ALIKE_DEVIATIONS: f64 = 0.5;
/// A cell's rows are asked of the memory this many cells before they are scanned.
const CELLS_AHEAD: usize = 3;
/// With more matches than this, all of a cell is asked for.
const MOSTLY_PICKED_ROWS: usize = 48;

/// A row that its signs did not rule out.
struct Survivor {
    estimate: f64,
    /// The most that its code's error may add to the inner product, for each length of the arm.
    doubt: f64,
    /// Its cell, among those being scanned, and its index there.
    cell: u32,
    index: u32,
}

/// A row that both layers did not rule out.
struct Contender {
    /// Its cell, among those admitted.
    near: usize,
    scope: usize,
    row: u32,
    group: Option<u64>,
    estimate: f64,
    /// The estimate's error is a part that is at most `certain`, and one with this `deviation`.
    certain: f64,
    deviation: f64,
}

impl Contender {
    fn margin(&self, caution: f64) -> f64 {
        self.certain + caution * self.deviation
    }
}

/// A cell that is being scanned.
struct Open<'a> {
    near: usize,
    target: &'a Target<'a>,
    cell: u32,
    /// Where its matches are among the scan's picks.
    picks: Range<usize>,
    pivot: Pivot,
    layer: Layer,
    /// Whether its rows count in the spread. A hub was chosen for not being like other cells.
    is_telling: bool,
    /// What rounding may add to its rows' estimates, as well as their codes' errors.
    slack: f64,
}

pub(super) struct Scan<'a> {
    query: &'a Query<'a>,
    reads: &'a Reads,
    /// The rows that may be among the best so far.
    contenders: Vec<Contender>,
    /// How many deviations of their errors the contenders' bounds cover.
    caution: f64,
    pub cuts: Cuts,
    pub spread: Spread,
    /// Cells with shorter arms are the query's own surroundings. Their rows lean towards it far
    /// more than those of any cell that is left, so they do not count in the spread.
    pub least_telling_arm: f64,
    survivors: Vec<Survivor>,
    arm: Vec<f32>,
    arm_bytes: Vec<i8>,
    residual: Vec<f32>,
    picks: Vec<u32>,
    sums: Vec<i32>,
}

impl<'a> Scan<'a> {
    pub fn new(reads: &'a Reads, query: &'a Query<'a>) -> Self {
        Self {
            query,
            reads,
            contenders: Vec::new(),
            caution: MIN_CAUTION,
            cuts: query.cuts(std::iter::empty()),
            spread: Spread::new(query.width),
            least_telling_arm: 0.0,
            survivors: Vec::new(),
            arm: vec![0.0; query.width],
            arm_bytes: vec![0; query.width],
            residual: vec![0.0; query.width],
            picks: Vec::new(),
            sums: Vec::new(),
        }
    }

    pub fn scan(&mut self, frontier: &Frontier, chosen: &[usize]) -> Result<()> {
        self.picks.clear();
        let mut cells = all(chosen.iter().map(|&near| self.open(frontier, near)))?;
        self.survivors.clear();
        cells.iter().take(CELLS_AHEAD).for_each(|open| self.prefetch(open));
        for index in 0..cells.len() {
            cells.get(index + CELLS_AHEAD).inspect(|open| self.prefetch(open));
            self.scan_signs(index as u32, &mut cells[index]);
        }
        self.refine_survivors(&cells)
    }

    fn open(&mut self, frontier: &Frontier, near: usize) -> Result<Open<'a>> {
        let Near { target, cell, .. } = frontier.cells[near];
        let target = &self.query.targets[target as usize];
        let layer = target.part.coarse_layer(self.reads, target.object, cell)?;
        let (places, first) = (target.part.places(cell), self.picks.len());
        let (pivot, matches) = frontier.prospect(near);
        if matches as usize == places.len() {
            self.picks.extend(0..matches);
        } else {
            let matching = target.places.iter_range(places.clone());
            matching.for_each(|place| self.picks.push(place - places.start));
        }
        let is_telling = near >= frontier.hubs && pivot.arm_length >= self.least_telling_arm;
        let picks = first..self.picks.len();
        Ok(Open { near, target, cell, picks, pivot, layer, is_telling, slack: 0.0 })
    }

    fn prefetch(&self, open: &Open) {
        open.target.part.prefetch(open.cell);
        if open.picks.len() > MOSTLY_PICKED_ROWS {
            return prefetch(&open.layer);
        }
        let rows = open.target.part.coarse_rows(&open.layer);
        self.picks[open.picks.clone()].iter().for_each(|&pick| prefetch(rows.get(pick)));
    }

    fn scan_signs(&mut self, cell: u32, open: &mut Open) {
        let (query, pivot, target) = (self.query, open.pivot, open.target);
        let (picks, rows) = (&self.picks[open.picks.clone()], target.part.coarse_rows(&open.layer));
        query.arm(target, open.cell, &mut self.arm);
        let arm = quantise(&self.arm, &mut self.arm_bytes);
        self.sums.resize(picks.len(), 0);
        masked_sums(&self.arm_bytes, rows, picks, &mut self.sums);
        if open.is_telling {
            self.spread.observe(arm, &self.sums, self.sums.len().min(INDEPENDENT_ROWS));
        }

        let (width, step, cut) = (query.width as f64, f64::from(arm.step), self.cuts.overall);
        let outer = f64::from(target.part.header.cells[open.cell as usize].outer);
        // The arm's bytes are each up to half a step off, and a scale is at most the radius.
        let (deviations, rounded) = match query.search.exhaustive {
            true => (1.0, 0.51 * step * width * outer),
            false => (SIGN_DEVIATIONS / width.sqrt(), step * outer),
        };
        open.slack = query.leverage() * rounded;
        let reach = query.leverage() * query.exposed_length(pivot, cut) * deviations;
        let (bar, is_dot) = (self.bar(open, cut), query.is_dot);
        for (&index, &sum) in picks.iter().zip(&self.sums) {
            let Coarse { radius, scale } = Coarse::of(rows.get(index));
            let (radius, scale) = (f64::from(radius), f64::from(scale));
            let estimate = pivot.score(is_dot, radius, f64::from(2 * sum - arm.sum) * step * scale);
            let (gap, squared_error) = (estimate - bar, width * scale * scale - radius * radius);
            if gap * gap.abs() <= reach * reach * squared_error.abs() {
                let doubt = squared_error.abs().sqrt() * deviations;
                self.survivors.push(Survivor { estimate, doubt, cell, index });
            }
        }
    }

    /// The estimate that a row of a cell must reach, but for its code's error, to be within `cut`.
    fn bar(&self, open: &Open, cut: f64) -> f64 {
        let &Open { target, cell, pivot, .. } = open;
        open.slack
            + if self.query.search.exhaustive {
                self.query.widened(target, cell, pivot, cut)
            } else {
                cut
            }
    }

    /// Takes the survivors in growing steps, best first, so that the early ones rule out the rest.
    fn refine_survivors(&mut self, cells: &[Open]) -> Result<()> {
        let mut survivors = std::mem::take(&mut self.survivors);
        let (mut blocks, mut step) = (HashMap::default(), self.query.limit);
        while !survivors.is_empty() {
            let kept = survivors.len().saturating_sub(step);
            survivors.select_nth_unstable_by(kept, |a, b| b.estimate.total_cmp(&a.estimate));
            survivors[kept..].sort_unstable_by_key(|survivor| (survivor.cell, survivor.index));
            let before = self.contenders.len();
            for of_cell in survivors[kept..].chunk_by(|a, b| a.cell == b.cell) {
                self.refine(&cells[of_cell[0].cell as usize], of_cell, &mut blocks)?;
            }
            survivors.truncate(kept);
            if self.contenders.len() > before {
                self.update_cuts();
                let bars: Vec<_> =
                    cells.iter().map(|open| self.bar_and_reach(open, self.cuts.overall)).collect();
                survivors.retain(|survivor| survivor.is_within(bars[survivor.cell as usize]));
            }
            step *= 2;
        }
        self.survivors = survivors;
        Ok(())
    }

    /// The best of many estimates are the lucky ones. So the more rows nearly tie, the wider their
    /// bounds have to be. Rows that are lucky together would push out all others, and get the widest.
    fn update_cuts(&mut self) {
        let (limit, caution) = (self.query.limit, self.caution);
        let uppers =
            self.contenders.iter().map(|row| (row.estimate + row.margin(caution), row.group));
        self.cuts = self.query.cuts(uppers);
        let may_win = |row: &Contender, caution| {
            row.estimate - row.margin(caution) <= self.cuts.for_group(row.group)
        };
        self.contenders.retain(|row| may_win(row, MAX_CAUTION));
        let crowd = self.contenders.iter().filter(|row| may_win(row, caution)).count();
        let doublings = (crowd / limit).max(1).ilog2();
        let alike = self.contenders.iter().filter(|row| {
            let lead = self.cuts.overall - (row.estimate + row.margin(caution));
            (0.0..=ALIKE_DEVIATIONS * row.deviation).contains(&lead)
        });
        self.caution = match 2 * alike.count() >= limit {
            true => MAX_CAUTION,
            false => (MIN_CAUTION + CAUTION_A_DOUBLING * f64::from(doublings)).min(MAX_CAUTION),
        };
    }

    /// The cells that hold the best rows so far.
    pub fn winning_cells(&self) -> Vec<usize> {
        let best =
            self.contenders.iter().filter(|row| row.estimate <= self.cuts.for_group(row.group));
        best.map(|row| row.near).sorted_unstable().dedup().collect()
    }

    /// The rows that may be among the best, by ascending estimate.
    pub fn finish(mut self) -> Vec<Candidate> {
        self.update_cuts();
        let candidate = |contender: &Contender| {
            let &Contender { scope, row, group, estimate, .. } = contender;
            let margin = contender.margin(self.caution);
            let [estimate, lower, upper] =
                [0.0, -margin, margin].map(|off| self.query.published(estimate + off));
            let spare = self.query.published(contender.margin(MAX_CAUTION) - margin);
            Candidate { scope, row, estimate, lower, upper, spare, group }
        };
        let mut candidates: Vec<Candidate> = self.contenders.iter().map(candidate).collect();
        shortlist(&mut candidates, self.query.search.limit, |row| {
            (row.lower, row.upper, row.group)
        });
        candidates.sort_unstable_by(|a, b| {
            a.estimate.total_cmp(&b.estimate).then((a.scope, a.row).cmp(&(b.scope, b.row)))
        });
        candidates
    }

    fn bar_and_reach(&self, open: &Open, cut: f64) -> (f64, f64) {
        let bar = self.bar(open, cut);
        (bar, self.query.leverage() * self.query.exposed_length(open.pivot, bar))
    }

    /// Scores some `survivors` of one cell by both layers.
    fn refine(
        &mut self,
        open: &Open,
        survivors: &[Survivor],
        blocks: &mut HashMap<(u32, u32), Bytes>,
    ) -> Result<()> {
        let (query, cell) = (self.query, open.cell);
        let target = open.target;
        let (part, pivot) = (target.part, query.exact_pivot(target, cell, &mut self.arm));
        for survivor in survivors {
            let place = part.places(cell).start + survivor.index;
            let group = query.group_at(target, place);
            let cut = self.cuts.for_group(group);
            if group.is_some() && !survivor.is_within(self.bar_and_reach(open, cut)) {
                continue;
            }
            let block = survivor.index / FINE_BLOCK_ROWS;
            let block = match blocks.entry((survivor.cell, block)) {
                Entry::Occupied(read) => read.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(part.fine_block(self.reads, target.object, cell, block)?)
                }
            };
            let coarse = part.coarse_rows(&open.layer).get(survivor.index);
            let fine = part.fine_rows(block).get(survivor.index % FINE_BLOCK_ROWS);
            let error = codes::decode(coarse, fine, &mut self.residual).into();
            let radius = Coarse::of(coarse).radius.into();
            let estimate = pivot.score(query.is_dot, radius, dot(&self.arm, &self.residual));
            let (certain, deviation) = self.error(open, pivot, radius, error, estimate);
            let (scope, row) = (target.scope, target.order.number_at(place));
            let contender =
                Contender { near: open.near, scope, row, group, estimate, certain, deviation };
            if estimate - contender.margin(MAX_CAUTION) <= cut {
                self.contenders.push(contender);
            }
        }
        Ok(())
    }

    /// The error of an `estimate` by a code that is `error` off, as [`Contender`] holds it.
    fn error(
        &self,
        open: &Open,
        pivot: Pivot,
        radius: f64,
        error: f64,
        estimate: f64,
    ) -> (f64, f64) {
        let query = self.query;
        let worst = ((estimate.max(0.0) + error * error).sqrt() + error).powi(2);
        let coding = query.leverage() * query.exposed_length(pivot, worst) * error;
        let (drift, beyond) = query.drift(open.target, open.cell, worst);
        let rounding = ROUNDING
            * radius
            * (query.leverage() * pivot.arm_length + if query.is_dot { 0.0 } else { radius });
        if query.search.exhaustive {
            return (coding + drift + beyond + rounding, 0.0);
        }
        // The query's error moves near rows alike, so only part of it changes their order.
        (beyond + rounding, ((coding * coding + drift * drift / 2.0) / query.width as f64).sqrt())
    }
}

impl Survivor {
    fn is_within(&self, (bar, reach): (f64, f64)) -> bool {
        self.estimate - reach * self.doubt <= bar
    }
}
