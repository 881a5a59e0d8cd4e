//! The ranked cells that a search works through.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::{CellId, Effort, KeyedCell, RoundFindings};

use crate::leads::Leads;
use crate::named::Named;
use crate::rule::{GROWTH, Rule};
use crate::scans::Scans;
use crate::stopping::{Evidence, Gaps, NextMove, judge};
use crate::{CellListing, Coverage, Forecast, order};

/// A search seldom goes on for more than so many times the cells that it has scanned.
const FORESEEN_SCANS: f64 = 2.5;
/// Nor does it follow more than so many further leads of each kind.
const FORESEEN_LEADS: usize = 32;

/// A number that has nothing to do with a cell's key.
fn lot(CellId { segment, cell }: CellId) -> u64 {
    const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;
    let spread = (u64::from(segment) << 32 | u64::from(cell)).wrapping_add(1).wrapping_mul(GOLDEN);
    (spread ^ spread >> 32).wrapping_mul(GOLDEN)
}

/// Some of the cells that lie `behind` so many `earlier` ones. Each doubling of the rank has about as many, since a
/// miss is likeliest just behind a scan. A cell's claim does not depend on where the scan ends, so it can be foreseen.
/// It gives their places.
fn sample(behind: &[KeyedCell], earlier: usize, rule: &Rule) -> impl Iterator<Item = usize> {
    let claim = |(place, it): (usize, &KeyedCell)| {
        // Claims are not negative, so their bits are in their order.
        ((lot(it.1) as f64 * (earlier + place) as f64).to_bits(), place)
    };
    let one_in = behind.len() / rule.sampled_cells.max(1) + 1;
    behind.iter().enumerate().map(claim).k_smallest_relaxed(behind.len() / one_in).map(|it| it.1)
}

/// Who ranks the cells, and by what.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) enum RankingWay {
    /// The segments, by the centroids.
    #[default]
    Segments,
    /// The same, but the directory stands in for the segments that it covers.
    Directory,
    /// The closer look: the segments, by the stretches of all cells but these, which are in ascending order.
    Look(Vec<CellId>),
}

/// The latest ranking of cells.
#[derive(Default)]
pub(crate) struct CellRanking {
    pub way: RankingWay,
    /// Whether it is the first of its way, so that its head is to be scanned.
    pub is_new_way: bool,
    /// How many cells were asked for.
    pub wanted: usize,
    /// The segments that it is of, which still have unscanned cells.
    pub open: RowSet,
    pub effort: Effort,
    pub is_complete: bool,
    /// The keys of its cells that were handed out to be scanned, by cell and in ascending order.
    keys: HashMap<CellId, f64>,
    scanned: Vec<f64>,
    /// The others, best first.
    rest: Vec<KeyedCell>,
    /// Those that were scanned as leads before their turn.
    dropped: HashSet<CellId>,
    /// The best plain key among its last cells, which stand for those behind it. A complete ranking has none.
    last_plain: Option<f32>,
    /// The least floor that a cell may have which was not named.
    last_floor: Option<f64>,
    /// The cells up to this key are worth a first scan.
    head_end: f64,
    /// Whether more cells than those may be too near the query for the directory's codes.
    pub is_blurred: bool,
    /// The key within which the directory expects the last hit.
    pub likely_cut: Option<f64>,
    /// The cells that surround the query.
    pub surrounding: Leads,
    /// The named cells that have not been leads, each after its floor.
    floors: Vec<(f64, CellId)>,
}

impl CellRanking {
    /// One that is still to be filled.
    pub fn asked(way: RankingWay, is_new_way: bool, wanted: usize) -> Self {
        Self { way, is_new_way, wanted, ..Self::default() }
    }

    /// Takes in what segments have `found`, and the directory's `listings`.
    pub fn fill(
        &mut self,
        found: RoundFindings,
        listings: &[CellListing],
        coverage: &Coverage,
        scans: &Scans,
        rule: &Rule,
    ) {
        let RoundFindings { ranked, surrounding, open, .. } = found;
        (self.open, self.effort) = (open.segments.into_iter().collect(), open.effort);
        let mut all = vec![Named::by_segments(ranked, surrounding, self.wanted, rule)];
        for listing in listings {
            all.push(Named::by_stripe(listing));
            self.effort += listing.effort;
        }
        if !listings.is_empty() {
            self.open = self.open.or(&coverage.covered);
        }
        let forecast = Forecast::of(listings, scans.request.limit);
        self.likely_cut = forecast.map(|it| it.likely_cut);
        let after_head = self.merge(all, forecast.map(|it| it.head_end), scans);
        self.is_blurred = after_head.is_some_and(|key| listings.iter().any(|it| key < it.blur));
    }

    /// Merges what `all` rankers have named. It ends where the first of them does. Returns the key that follows its
    /// head, which reaches at least to `head_end`.
    fn merge(&mut self, all: Vec<Named>, head_end: Option<f64>, scans: &Scans) -> Option<f64> {
        let unnamed = all.iter().filter_map(|it| it.unnamed);
        let end = unnamed.clone().map(|it| it.key).fold(f64::INFINITY, f64::min);
        self.last_floor = unnamed.map(|it| it.floor).reduce(f64::min);
        self.is_complete = self.last_floor.is_none();
        let best = all.iter().flat_map(|it| &it.best);
        let mut ranked = Vec::with_capacity(all.iter().map(|it| it.best.len()).sum());
        best.clone().filter(|it| it.keyed.0 <= end).for_each(|it| ranked.push(it.keyed));
        let mut ranked = order::sorted(&ranked);

        let last = ranked.iter().rev().take(ranked.len().div_ceil(GROWTH));
        self.last_plain = last.map(|it| it.2).reduce(f32::min).filter(|_| !self.is_complete);
        let head = ranked.partition_point(|it| Some(it.0) <= head_end).max(self.wanted / GROWTH);
        self.head_end = ranked.get(head - 1).map_or(f64::INFINITY, |it| it.0);
        let after_head = ranked.get(head).map(|it| it.0);

        let is_due_anyway = |key| self.is_new_way && key <= self.head_end.min(end);
        let others = best.filter(|it| !is_due_anyway(it.keyed.0));
        let others = others.chain(all.iter().flat_map(|it| &it.behind));
        self.floors =
            Vec::with_capacity(all.iter().map(|it| it.best.len() + it.behind.len()).sum());
        others.for_each(|it| self.floors.push((it.floor, it.keyed.1)));
        let surrounding = all.iter().flat_map(|it| &it.surrounding).copied();
        self.surrounding.extend(surrounding.filter(|(_, cell)| !scans.has(cell)));

        if !scans.is_empty() {
            self.note(&ranked.extract_if(.., |it| scans.has(&it.1)).collect_vec());
        }
        self.rest = ranked;
        after_head
    }

    /// Hands out the cells that surround the query or are tight, as far as they may beat the `cut`.
    pub fn leads(&mut self, cut: f64, scans: &Scans) -> Vec<CellId> {
        let mut cells = self.surrounding.take(self.surrounding.due(cut));
        let tight = self.floors.extract_if(.., |it| it.0 <= cut).map(|it| it.1);
        cells.extend(tight.filter(|it| !scans.has(it)));
        cells
    }

    /// Up to `count` of each kind, for a scan that knows no hit yet.
    pub fn first_leads(&mut self, count: usize) -> Vec<CellId> {
        let mut cells = self.surrounding.take(count);
        let tight = self.floors.iter().filter(|it| Some(it.0) <= self.likely_cut);
        let tight = tight.k_smallest_by(count, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        cells.extend(tight.map(|it| it.1));
        cells
    }

    fn note(&mut self, cells: &[KeyedCell]) {
        self.keys.extend(cells.iter().map(|(key, cell, _)| (*cell, *key)));
        let scanned = std::mem::take(&mut self.scanned).into_iter();
        self.scanned = scanned.merge(cells.iter().map(|(key, ..)| *key)).collect();
    }

    /// How many cells were scanned for their places.
    pub fn scanned(&self) -> usize {
        self.scanned.len()
    }

    /// How many cells of its head are not scanned.
    pub fn head(&self) -> usize {
        self.rest.partition_point(|it| it.0 <= self.head_end)
    }

    /// The key of the unscanned cell that has so many before it.
    pub fn key_at(&self, place: usize) -> Option<f64> {
        self.rest.get(place).map(|it| it.0)
    }

    /// Whether every cell that may match is scanned.
    pub fn is_spent(&self) -> bool {
        self.rest.is_empty() && self.is_complete
    }

    /// The key of a `cell` that was scanned for its place here.
    pub fn key(&self, cell: &CellId) -> Option<f64> {
        self.keys.get(cell).copied()
    }

    /// Hands out its next `count` cells, and a sample of the others.
    pub fn take(&mut self, count: usize, rule: &Rule) -> Vec<CellId> {
        let (next, behind) = self.rest.split_at(count);
        let plains = behind.iter().map(|it| it.2);
        let bar = plains.k_smallest_by(rule.plainest_cells + 1, f32::total_cmp).last();
        let plainest = behind.iter().positions(|it| Some(it.2) < bar);
        let drawn = sample(behind, self.scanned.len() + count, rule).chain(plainest);
        let drawn = drawn.sorted_unstable().dedup().collect_vec();
        let next =
            next.iter().chain(drawn.iter().map(|place| &behind[*place])).copied().collect_vec();
        let (mut start, mut kept) = (count, 0);
        for end in drawn.iter().map(|place| count + place).chain([self.rest.len()]) {
            self.rest.copy_within(start..end, kept);
            (start, kept) = (end + 1, kept + end - start);
        }
        self.rest.truncate(kept);
        self.note(&next);
        next.into_iter().map(|(_, cell, _)| cell).collect()
    }

    /// The cells that are likely to be handed out next, in ascending order: for their places, as a sample or
    /// as leads. The `marked` are further kinds of lead, each cell after its floor.
    pub fn foresee(
        &self,
        marked: &[&[(f64, CellId)]],
        rule: &Rule,
        is_scanned: impl Fn(&CellId) -> bool,
    ) -> Vec<CellId> {
        let count = (FORESEEN_SCANS * self.scanned.len() as f64) as usize;
        let (next, behind) = self.rest.split_at(count.min(self.rest.len()));
        let drawn = sample(behind, self.scanned.len() + next.len(), rule).map(|it| &behind[it]);
        let plainest = behind.iter().k_smallest_by(rule.plainest_cells, |a, b| a.2.total_cmp(&b.2));
        let mut cells: HashSet<_> =
            next.iter().chain(drawn).chain(plainest).map(|it| it.1).collect();
        for leads in [self.surrounding.all(), &self.floors].iter().chain(marked) {
            let new = leads.iter().filter(|(_, cell)| !is_scanned(cell) && !cells.contains(cell));
            let best = new.k_smallest_by(FORESEEN_LEADS, |a, b| a.0.total_cmp(&b.0));
            cells.extend(best.map(|(_, cell)| *cell));
        }
        cells.into_iter().sorted_unstable().collect()
    }

    /// Drops some cells that are scanned as `leads`. Their rows are unlike those of its other cells.
    pub fn drop_leads(&mut self, leads: &[CellId]) {
        if !leads.is_empty() {
            let leads: HashSet<_> = leads.iter().collect();
            self.dropped
                .extend(self.rest.extract_if(.., |it| leads.contains(&it.1)).map(|it| it.1));
        }
    }

    /// Whether it would have led to a scanned `cell`.
    pub fn has(&self, cell: &CellId) -> bool {
        self.keys.contains_key(cell) || self.dropped.contains(cell)
    }

    /// The key of an ordinary row of its best unscanned cell.
    pub fn frontier(&self) -> f64 {
        let plains = self.rest.iter().map(|it| it.2).chain(self.last_plain);
        plains.fold(f32::INFINITY, f32::min).into()
    }

    /// The scanned cells whose rows lean so far that one like them would hold a hit if it were the next of the
    /// ranking, each with the chance that the curve of gaps gave it. Without a curve, that is nil.
    pub fn leaning(&self, scans: &Scans, evidence: &Evidence, rule: &Rule) -> Vec<(CellId, f64)> {
        let next = self.key_at(0).or(self.scanned.last().copied()).unwrap_or(f64::INFINITY);
        let matters = |&(_, key, best): &(_, f64, f64)| next + best - key <= evidence.cut;
        let leaning = scans.leaning(evidence.cut).filter(matters).collect_vec();
        let gaps = leaning.first().and_then(|_| Gaps::fit(evidence, &self.scanned, rule));
        let chance = |key, best| gaps.as_ref().map_or(0.0, |it| it.chance_if_scored(best, key));
        leaning.into_iter().map(|(cell, key, best)| (cell, chance(key, best))).collect()
    }

    /// The length of the next one, if this is too short.
    pub fn longer(&self) -> usize {
        GROWTH * (self.scanned.len() + self.rest.len()).max(self.wanted)
    }

    /// Whether a cell that was not named may beat the `cut`, whatever the gaps say.
    pub fn lacks_tight_cells(&self, cut: f64) -> bool {
        self.last_floor.is_some_and(|floor| floor < cut)
    }

    /// What the gaps leave to do.
    pub fn judge(&self, evidence: &Evidence, rule: &Rule) -> NextMove {
        let rest = self.rest.iter().map(|(key, ..)| *key).collect_vec();
        judge(&self.scanned, &rest, self.is_complete, evidence, rule)
    }
}
