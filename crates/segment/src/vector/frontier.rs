//! Which cells to scan next, and when to stop.
//!
//! To beat the last of the best scores so far, a row's residual must point towards the query with
//! at least some cosine, which the header gives. The spread of cosines turns that into a *risk*:
//! the number of better rows that the cell is expected to hold. Cells are scanned, riskiest first,
//! until the risk of all the others together is small.

use std::ops::Range;

use itertools::Itertools;

use super::query::{Pivot, Query};
use super::ranking::Ranking;
use super::shortlist::Cuts;
use super::spread::{Spread, tail};
use super::tune;

const FIRST_ADMITTED: usize = 256;
/// So many cells are admitted for each that is scanned, since the ranking is rough.
const ADMITTED_A_SCANNED: usize = 6;
/// The groups of a cell's rows are looked at once this many cells were scanned.
const GROUPS_FROM_CELLS: usize = 64;

/// A cell that holds a match, and whose centroid was compared with the query.
pub(super) struct Near {
    pub target: u32,
    pub cell: u32,
    pub matches: u32,
    pub pivot: Pivot,
    radii: [f32; 3],
    is_scanned: bool,
    /// The distinct groups of its matches, once they are needed.
    groups: Option<Box<[u64]>>,
}

impl Near {
    /// The least cosine with which any of its rows could score within `cut`.
    #[inline]
    fn needed_cosine(&self, query: &Query, cut: f64) -> f64 {
        let [inner, _, outer] = self.radii.map(f64::from);
        let excess = self.pivot.base - cut;
        let best_radius = match query.is_dot {
            true if excess > 0.0 => outer,
            true => inner,
            false if excess >= outer * outer => outer,
            false => excess.max(0.0).sqrt().max(inner),
        };
        self.cosine_at(query, best_radius, cut)
    }

    #[inline]
    fn cosine_at(&self, query: &Query, radius: f64, cut: f64) -> f64 {
        let shortfall = query.score(self.pivot, radius, 0.0) - cut;
        // A row that ties without leaning at all has to be seen.
        (shortfall / (query.leverage() * self.pivot.arm_length * radius)).max(f64::NEG_INFINITY)
    }
}

/// What a choice of cells rests on.
#[derive(Clone, Copy)]
pub(super) struct Outlook<'a> {
    pub cuts: &'a Cuts,
    /// Of the cosines.
    pub deviation: f64,
    /// The risk that may be left.
    pub tolerance: f64,
}

pub(super) struct Frontier<'a> {
    query: &'a Query<'a>,
    ranking: Ranking,
    pub cells: Vec<Near>,
    /// The cells that were admitted last, which show what to expect of those that were not.
    fringe: Range<usize>,
    pub scanned: usize,
}

impl<'a> Frontier<'a> {
    pub fn new(query: &'a Query<'a>) -> Self {
        let ranking = Ranking::new(query);
        let mut frontier = Self { query, ranking, cells: Vec::new(), fringe: 0..0, scanned: 0 };
        while frontier.admit() && query.search.exhaustive {}
        frontier
    }

    pub fn expected_spread(&self) -> Spread {
        self.ranking.spread
    }

    pub fn mark_scanned(&mut self, cells: &[usize]) {
        cells.iter().for_each(|&index| self.cells[index].is_scanned = true);
        self.scanned += cells.len();
    }

    pub fn scanned_cells(&self) -> impl Iterator<Item = usize> {
        self.cells.iter().positions(|near| near.is_scanned)
    }

    /// Doubles the cells, if the ranking has more.
    fn admit(&mut self) -> bool {
        const AHEAD: usize = 8;
        let (before, targets) = (self.cells.len(), &self.query.targets);
        let wanted = before.max(FIRST_ADMITTED);
        let mut count = wanted;
        self.cells.reserve(wanted);
        while self.cells.len() - before < wanted / 2 && !self.ranking.is_used_up() {
            let taken = self.ranking.take(count);
            for (index, &(target_index, cell)) in taken.iter().enumerate() {
                if let Some(&(target, cell)) = taken.get(index + AHEAD) {
                    targets[target as usize].part.prefetch(cell);
                }
                let target = &targets[target_index as usize];
                let matches = target.places.count_range(target.part.places(cell));
                if matches > 0 {
                    let stored = target.part.header.cells[cell as usize];
                    self.cells.push(Near {
                        target: target_index,
                        cell,
                        matches,
                        pivot: self.query.pivot(target, cell),
                        radii: [stored.inner, stored.typical, stored.outer],
                        is_scanned: false,
                        groups: None,
                    });
                }
            }
            count *= 2;
        }
        self.fringe = before..self.cells.len();
        !self.fringe.is_empty()
    }

    /// The unscanned cells with the best centroids: at least `count` of them, with `matches` rows.
    pub fn nearest(&mut self, count: usize, matches: usize) -> Vec<usize> {
        let held = |cells: &[Near]| cells.iter().map(|near| near.matches as usize).sum::<usize>();
        while (self.cells.len() < ADMITTED_A_SCANNED * (self.scanned + count)
            || held(&self.cells) < 2 * matches)
            && self.admit()
        {}
        let unscanned = self.cells.iter().enumerate().filter(|(_, near)| !near.is_scanned);
        let mut order = unscanned.map(|(index, near)| (near.pivot.base, index)).collect_vec();
        let by_base = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0);
        let at_most = count.max(matches);
        if at_most < order.len() {
            order.select_nth_unstable_by(at_most, by_base);
            order.truncate(at_most);
        }
        order.sort_unstable_by(by_base);
        let (mut chosen, mut held) = (Vec::new(), 0);
        for (_, index) in order {
            if chosen.len() >= count && held >= matches {
                break;
            }
            chosen.push(index);
            held += self.cells[index].matches as usize;
        }
        chosen
    }

    /// At most `count` of the cells that have yet to be scanned, riskiest first.
    pub fn needed(&mut self, outlook: Outlook, count: usize) -> Vec<usize> {
        let mut risks = Vec::new();
        let mut assessed = 0;
        loop {
            let fringe_risk = self.assess(assessed, outlook, &mut risks);
            assessed = self.cells.len();
            drop_safest(&mut risks, outlook.tolerance);
            let is_crowded =
                assessed < ADMITTED_A_SCANNED * (self.scanned + risks.len().min(count));
            let is_last = risks.len() <= count;
            let wants_more = is_crowded && !risks.is_empty() && count < usize::MAX
                || is_last && fringe_risk > outlook.tolerance * tune!("FRINGE", 1.0);
            if !(wants_more && self.admit()) {
                return risks.iter().take(count).map(|risk| risk.index).collect();
            }
        }
    }

    /// Adds the risks of the unscanned cells from `first` on. Returns the risk of the whole fringe.
    fn assess(&mut self, first: usize, outlook: Outlook, risks: &mut Vec<Risk>) -> f64 {
        let mut fringe_risk = 0.0;
        let (query, per_deviation) = (self.query, 1.0 / outlook.deviation);
        for (index, near) in self.cells.iter_mut().enumerate().skip(first) {
            let mut rows = risk(query, near, outlook.cuts.overall, per_deviation);
            if rows == 0.0 {
                continue;
            }
            if index >= self.fringe.start {
                fringe_risk += rows;
            }
            if near.is_scanned {
                continue;
            }
            if self.scanned >= GROUPS_FROM_CELLS && query.search.group_of.is_some() {
                let cut = loosest_cut(query, near, outlook.cuts);
                rows = risk(query, near, cut, per_deviation);
            }
            risks.push(Risk { rows, base: near.pivot.base, index });
        }
        fringe_risk
    }

    /// A score that the best rows will very likely be within, from the headers alone.
    pub fn expected_cut(&mut self, deviation: f64) -> f64 {
        const STEPS: usize = 12;
        let (query, limit) = (self.query, self.query.search.limit as f64);
        // Near-duplicates rise and fall together, so a cell counts for a few rows at most.
        let (most, wanted) = match query.search.group_of {
            Some(_) => (1.0, 2.0 * limit + 4.0),
            None => ((limit / tune!("SHARE", 3.0)).max(1.0), tune!("WANT", 1.5) * limit + 4.0),
        };
        let held = |cells: &[Near]| {
            cells.iter().map(|near| f64::from(near.matches).min(most)).sum::<f64>()
        };
        while (self.cells.len() < 4 * FIRST_ADMITTED || held(&self.cells) < 4.0 * wanted)
            && self.admit()
        {}
        let expected_rows = |cut: f64| -> f64 {
            let rows = |near: &Near| {
                let cosine = near.cosine_at(query, near.radii[1].into(), cut);
                let (chance, matches) = (tail(cosine / deviation), f64::from(near.matches));
                (chance * matches.min(tune!("INDEP", 8.0)).min(most))
                    .max((matches * (2.0 * chance - 1.0)).min(most))
                    .max((chance * matches.min(tune!("INDEP", 8.0))).min(most))
            };
            self.cells.iter().map(rows).sum()
        };
        let mut cuts = self
            .cells
            .iter()
            .flat_map(|near| {
                let radius = f64::from(near.radii[1]);
                [3.0, 0.0, -3.0].map(|lean| {
                    query.score(
                        near.pivot,
                        radius,
                        lean * deviation * near.pivot.arm_length * radius,
                    )
                })
            })
            .collect_vec();
        let _ = STEPS;
        cuts.sort_unstable_by(f64::total_cmp);
        let enough = cuts.partition_point(|&cut| expected_rows(cut) < wanted);
        cuts.get(enough).copied().unwrap_or(f64::INFINITY)
    }
}

struct Risk {
    rows: f64,
    base: f64,
    index: usize,
}

/// The number of rows of a cell that are expected to score within `cut`.
#[inline]
fn risk(query: &Query, near: &Near, cut: f64, per_deviation: f64) -> f64 {
    if query.search.exhaustive {
        let cut = query.widened(&query.targets[near.target as usize], near.cell, near.pivot, cut);
        let cosine = near.needed_cosine(query, if cut.is_nan() { f64::INFINITY } else { cut });
        return if cosine > 1.0 { 0.0 } else { 2.0 - cosine.max(-1.0) };
    }
    let cosine = near.needed_cosine(query, cut);
    if cosine > 1.0 { 0.0 } else { f64::from(near.matches) * tail(cosine * per_deviation) }
}

/// The worst score with which a row of the cell could still be the best of its group.
fn loosest_cut(query: &Query, near: &mut Near, cuts: &Cuts) -> f64 {
    let target = &query.targets[near.target as usize];
    let groups = near.groups.get_or_insert_with(|| {
        let places = target.places.iter_range(target.part.places(near.cell));
        let mut groups =
            places.filter_map(|place| query.group_at(target, place)).dedup().collect_vec();
        groups.sort_unstable();
        groups.into_iter().dedup().collect()
    });
    groups.iter().map(|&group| cuts.for_group(Some(group))).fold(f64::NEG_INFINITY, f64::max)
}

/// Sorts `risks`, riskiest first, and drops the last ones as far as they add up to `tolerance`.
fn drop_safest(risks: &mut Vec<Risk>, tolerance: f64) {
    let (slight, mut dropped) = (tolerance / risks.len() as f64, 0.0);
    risks.retain(|risk| {
        dropped += if risk.rows <= slight { risk.rows } else { 0.0 };
        risk.rows > slight
    });
    risks.sort_unstable_by(|a, b| b.rows.total_cmp(&a.rows).then(a.base.total_cmp(&b.base)));
    while let Some(risk) = risks.pop_if(|risk| dropped + risk.rows <= tolerance) {
        dropped += risk.rows;
    }
}
