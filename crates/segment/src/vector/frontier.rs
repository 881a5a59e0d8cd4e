//! Which cells to scan next, and when to stop.
//!
//! Cells are *admitted* from the rough ranking, which means that their centroids are compared with
//! the query. They are scanned riskiest first, until the risk of all the others together is small.

use std::ops::Range;

use itertools::Itertools;

use super::hubs::Hub;
use super::query::{Pivot, Query, Target};
use super::ranking::Ranking;
use super::risk::Prospects;
use super::shortlist::Cuts;
use super::spread::Spread;

const FIRST_ADMITTED: usize = 256;
/// So many cells are admitted for each that is scanned, since the ranking is rough.
const ADMITTED_A_SCANNED: usize = 4;
/// Risk falls fast along the ranking. Once that of the fringe is within this many tolerances, what
/// lies beyond it has a small part of one.
const FRINGE_TOLERANCES: f64 = 1.5;
/// The best rows' cells are no surprise if this share of them was to be expected.
const EXPLAINED_SHARE: f64 = 0.6;
/// A filter can leave rows that mostly lean away from the query, and hide the few that do not. So
/// the deviation is at least this share of the headers'.
const LEAST_DEVIATION: f64 = 0.8;
/// A search that explores for hubs takes it to be this much, until it has scanned so many cells.
const EXPLORING: (f64, usize) = (1.12, 512);
/// A cell is a hub if it holds a best row that needed a cosine of this many deviations.
const HUB_DEVIATIONS: f64 = 2.5;
/// The groups of a cell's rows are looked at once this many cells were scanned.
const GROUPS_FROM_CELLS: usize = 192;

/// An admitted cell. It holds a match.
#[derive(Clone, Copy)]
pub(super) struct Near {
    pub target: u32,
    pub cell: u32,
    is_scanned: bool,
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
    prospects: Prospects,
    /// The distinct groups of each cell's matches, once they are needed.
    groups: Vec<Option<Box<[u64]>>>,
    /// The cells that were admitted last, which show what to expect of those that were not.
    fringe: Range<usize>,
    /// So many of the first cells are known hubs.
    pub hubs: usize,
    pub scanned: usize,
}

impl<'a> Frontier<'a> {
    pub fn new(query: &'a Query<'a>) -> Self {
        let mut frontier = Self {
            query,
            ranking: Ranking::new(query),
            cells: Vec::new(),
            prospects: Prospects::new(query.is_dot),
            groups: Vec::new(),
            fringe: 0..0,
            hubs: 0,
            scanned: 0,
        };
        for &(object, cell) in query.search.hubs.cells.iter().filter(|_| query.is_far) {
            let is_home =
                |target: &Target| target.object == object && (cell as usize) < target.part.cells();
            if let Some(target) = query.targets.iter().position(is_home) {
                frontier.admit_cell(target as u32, cell);
            }
        }
        frontier.hubs = frontier.cells.len();
        while frontier.admit() && query.search.exhaustive {}
        frontier
    }

    pub fn expected_spread(&self) -> Spread {
        self.ranking.spread
    }

    /// The least deviation that scanned cells may suggest.
    pub fn least_deviation(&self) -> f64 {
        let explores = self.query.is_far && self.query.search.hubs.is_time_to_explore();
        let share =
            if explores && self.scanned < EXPLORING.1 { EXPLORING.0 } else { LEAST_DEVIATION };
        share * self.ranking.spread.deviation()
    }

    /// Whether most of `cells` are wider than their centroids are far from the centre. Such cells
    /// mix clusters, and a few rows of a cluster often lie in cells that say nothing of it.
    pub fn are_mixed(&self, cells: &[usize]) -> bool {
        let is_mixed = |&&index: &&usize| {
            let Near { target, cell, .. } = self.cells[index];
            let part = self.query.targets[target as usize].part;
            part.header.cells[cell as usize].typical > part.sketch.lengths[cell as usize]
        };
        cells.iter().filter(is_mixed).count() * 2 >= cells.len()
    }

    /// Those of the cells with the best rows, the `winners`, that the headers gave little chance.
    pub fn hubs_among(&self, winners: &[usize], cut: f64) -> Vec<Hub> {
        let least_cosine = HUB_DEVIATIONS * self.ranking.spread.deviation();
        let is_hub = |&&index: &&usize| {
            index < self.hubs || self.prospects.needed_cosine(index, cut) > least_cosine
        };
        let hubs = winners.iter().filter(is_hub).map(|&index| self.cells[index]);
        hubs.map(|near| (self.query.targets[near.target as usize].object, near.cell)).collect()
    }

    /// The deviation of the cosines, from the headers alone.
    pub fn expected_deviation(&self) -> f64 {
        let along_query = self.ranking.spread.deviation();
        if self.query.is_dot {
            return along_query;
        }
        // An arm is the query less a centroid, and residuals may spread more along the latter.
        let variance = |target: &Target| {
            let centroid = f64::from(target.part.typical_length()).powi(2);
            let share = centroid / (centroid + target.base + f64::MIN_POSITIVE);
            share * f64::from(target.part.header.lean).powi(2) + (1.0 - share) * along_query.powi(2)
        };
        let targets = &self.query.targets;
        (targets.iter().map(variance).sum::<f64>() / targets.len() as f64).sqrt().max(along_query)
    }

    /// An admitted cell's pivot, and its number of matches.
    pub fn prospect(&self, index: usize) -> (Pivot, u32) {
        (self.prospects.pivot(index), self.prospects.matches[index])
    }

    /// No more cells than this hold a match.
    pub fn ranked(&self) -> usize {
        self.ranking.cells()
    }

    /// All cells that hold a match.
    pub fn all(&mut self) -> Range<usize> {
        while self.admit() {}
        0..self.cells.len()
    }

    pub fn mark_scanned(&mut self, cells: &[usize]) {
        cells.iter().for_each(|&index| self.cells[index].is_scanned = true);
        self.scanned += cells.len();
    }

    pub fn scanned_cells(&self) -> impl Iterator<Item = usize> {
        self.cells.iter().positions(|near| near.is_scanned)
    }

    /// Admits about two thirds as many cells again, if the ranking has more.
    fn admit(&mut self) -> bool {
        const AHEAD: usize = 8;
        let before = self.cells.len();
        let wanted = (before * 2 / 3).max(FIRST_ADMITTED);
        let mut count = wanted;
        while self.cells.len() - before < wanted * 2 / 3 && !self.ranking.is_used_up() {
            let taken = self.ranking.take(count);
            let prefetch = |&(index, cell): &(u32, u32)| {
                self.query.targets[index as usize].part.prefetch(cell);
            };
            taken.iter().take(AHEAD).for_each(prefetch);
            self.cells.reserve(taken.len());
            self.prospects.reserve(taken.len());
            for (&(index, cell), next) in taken.iter().zip(AHEAD..) {
                taken.get(next).map(prefetch);
                let is_this = |hub: &Near| (hub.target, hub.cell) == (index, cell);
                if !self.cells[..self.hubs].iter().any(is_this) {
                    self.admit_cell(index, cell);
                }
            }
            // Where few cells held a match, a filter has emptied the query's surroundings.
            if self.cells.len() - before < wanted / 4 {
                count *= 2;
            }
        }
        if self.cells.len() > before {
            self.fringe = before..self.cells.len();
        }
        self.cells.len() > before
    }

    #[inline]
    fn admit_cell(&mut self, index: u32, cell: u32) {
        let target = &self.query.targets[index as usize];
        let matches = target.matches_in(cell);
        if matches > 0 {
            let stored = &target.part.header.cells[cell as usize];
            self.prospects.push(self.query.pivot(target, cell), stored, matches);
            self.cells.push(Near { target: index, cell, is_scanned: false });
        }
    }

    /// Admits cells until they hold `wanted` matches, if no cell counts for more than `most`.
    fn admit_matches(&mut self, wanted: usize, most: u32) {
        let held =
            |matches: &[u32]| matches.iter().map(|&rows| rows.min(most) as usize).sum::<usize>();
        while held(&self.prospects.matches) < wanted && self.admit() {}
    }

    /// The cells with the best centroids, best first: at least `count`, with at least `matches`.
    pub fn nearest(&mut self, count: usize, matches: usize) -> Vec<usize> {
        self.admit_matches(matches.saturating_mul(2), u32::MAX);
        let Prospects { bases, matches: matches_in, .. } = &self.prospects;
        let by_base = |a: &usize, b: &usize| bases[*a].total_cmp(&bases[*b]);
        let (mut chosen, mut held) = (Vec::new(), 0);
        for index in
            (0..bases.len()).k_smallest_relaxed_by(count.max(matches).min(bases.len()), by_base)
        {
            if chosen.len() >= count && held >= matches {
                break;
            }
            chosen.push(index);
            held += matches_in[index] as usize;
        }
        chosen
    }

    /// A score that the best rows will likely be within, from the headers alone.
    pub fn expected_cut(&mut self, deviation: f64) -> f64 {
        let limit = self.query.limit;
        // A group may fill several cells.
        let (wanted, most) = match self.query.search.group_of {
            Some(_) => (limit.saturating_mul(3), 1),
            None => (limit.saturating_add(3 + limit / 8), u32::MAX),
        };
        self.admit_matches(wanted.saturating_mul(4), most);
        self.prospects.expected_cut(wanted as f64, most.into(), deviation)
    }

    /// The least deviation from `measured` up under which it is no surprise that the best rows so
    /// far lie in the cells that are `winners`.
    ///
    /// Where small clusters are scattered over many cells, the few rows that matter lean far more
    /// than all the others. Only finding them shows that, and then more are likely to be about.
    pub fn explaining(&self, winners: &[usize], cut: f64, measured: f64) -> f64 {
        let cosine = |index: usize| self.prospects.needed_cosine(index, cut);
        let unforeseen = winners.iter().filter(|&&index| index >= self.hubs);
        let cosines =
            unforeseen.map(|&index| cosine(index)).sorted_by(f64::total_cmp).collect_vec();
        let unlikely = &cosines[cosines.len() / 2..];
        if unlikely.len() < 2 || unlikely[0] <= 0.0 {
            return measured;
        }
        let alike =
            self.scanned_cells().filter(|&index| cosine(index) >= unlikely[0]).collect_vec();
        let expected = |deviation: f64| -> f64 {
            alike.iter().map(|&index| self.prospects.risk(index, cut, deviation).min(1.0)).sum()
        };
        let mut deviation = measured;
        while deviation < 1.0 && expected(deviation) < (unlikely.len() - 1) as f64 * EXPLAINED_SHARE
        {
            deviation *= 1.05;
        }
        deviation
    }

    /// At most `count` of the cells that have yet to be scanned, riskiest first.
    pub fn needed(&mut self, outlook: Outlook, count: usize) -> Vec<usize> {
        let mut risks = Vec::new();
        loop {
            let fringe_risk = self.assess(outlook, &mut risks);
            let (needed, is_all) =
                riskiest(&risks, &self.prospects.bases, outlook.tolerance, count);
            let wants_more = match is_all {
                true => fringe_risk > outlook.tolerance * FRINGE_TOLERANCES,
                false => {
                    self.cells.len() < ADMITTED_A_SCANNED * (self.scanned + count.min(risks.len()))
                }
            };
            if !(wants_more && self.admit()) {
                return needed;
            }
        }
    }

    /// Extends `risks` to all cells, with none for scanned ones. Returns that of the whole fringe.
    fn assess(&mut self, outlook: Outlook, risks: &mut Vec<f64>) -> f64 {
        let (search, first) = (self.query.search, risks.len());
        if search.exhaustive {
            let cells = first..self.cells.len();
            risks.extend(
                cells.map(|index| self.risk(index, outlook.cuts.overall, outlook.deviation)),
            );
        } else {
            self.prospects.extend_risks(outlook.cuts.overall, outlook.deviation, risks);
        }
        let fringe_risk = risks[self.fringe.clone()].iter().sum();
        let by_group = search.group_of.is_some() && self.scanned >= GROUPS_FROM_CELLS;
        for (index, risk) in risks.iter_mut().enumerate().skip(first) {
            if self.cells[index].is_scanned {
                *risk = 0.0;
            } else if by_group && *risk > outlook.tolerance * 1e-4 {
                let cut = self.loosest_cut(index, outlook.cuts);
                *risk = self.risk(index, cut, outlook.deviation);
            }
        }
        fringe_risk
    }

    /// In an exhaustive search, every cell that could hold a row within `cut` has a risk.
    fn risk(&self, index: usize, cut: f64, deviation: f64) -> f64 {
        if !self.query.search.exhaustive {
            return self.prospects.risk(index, cut, deviation);
        }
        let Near { target, cell, .. } = self.cells[index];
        let target = &self.query.targets[target as usize];
        let cut = self.query.widened(target, cell, self.prospects.pivot(index), cut);
        let cosine = self.prospects.needed_cosine(index, cut);
        if cosine > 1.0 { 0.0 } else { 2.0 - cosine.max(-1.0) }
    }

    /// The worst score with which a row of a cell could still be the best of its group.
    fn loosest_cut(&mut self, index: usize, cuts: &Cuts) -> f64 {
        let Near { target, cell, .. } = self.cells[index];
        let target: &Target = &self.query.targets[target as usize];
        self.groups.resize(self.cells.len(), None);
        let groups = self.groups[index].get_or_insert_with(|| {
            let places = target.places.iter_range(target.part.places(cell));
            let groups = places.filter_map(|place| self.query.group_at(target, place));
            groups.dedup().sorted_unstable().dedup().collect()
        });
        groups.iter().map(|&group| cuts.for_group(Some(group))).fold(f64::NEG_INFINITY, f64::max)
    }
}

/// The indexes of the greatest `risks`: as few as leave no more than `tolerance`, and at most
/// `count`. Also tells whether they do leave that little.
fn riskiest(risks: &[f64], bases: &[f64], tolerance: f64, count: usize) -> (Vec<usize>, bool) {
    let slight = tolerance / risks.len() as f64;
    let (mut chosen, mut kept, mut left) = (vec![(0.0, 0); risks.len()], 0, 0.0);
    for (index, &risk) in risks.iter().enumerate() {
        chosen[kept] = (risk, index);
        kept += usize::from(risk > slight);
        left += if risk > slight { 0.0 } else { risk };
    }
    chosen.truncate(kept);
    let by_risk = |a: &(f64, usize), b: &(f64, usize)| {
        b.0.total_cmp(&a.0).then_with(|| bases[a.1].total_cmp(&bases[b.1]))
    };
    if count < chosen.len() {
        chosen.select_nth_unstable_by(count, by_risk);
        left += chosen.drain(count..).map(|(risk, _)| risk).sum::<f64>();
    }
    chosen.sort_unstable_by(by_risk);
    while let Some((risk, _)) = chosen.pop_if(|(risk, _)| left + *risk <= tolerance) {
        left += risk;
    }
    (chosen.into_iter().map(|(_, index)| index).collect(), left <= tolerance)
}
