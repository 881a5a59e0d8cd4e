//! Lists the best cells of one stripe.
//!
//! All groups are ranked. The entries of the best are then scanned in steps, each of which makes the
//! scanned groups √2 times as many, until the later half of the work has found almost nothing. A query
//! that is like nothing in the table also scans the outliers, which their groups hide.

use itertools::Itertools;
use lakepin_blocks::{Error, Reads, Result, all};
use lakepin_segment::vector::kernels::{dot, indexes_between, prefetch};
use lakepin_segment::vector::{CellId, Listing, hoped_cosine};
use lakepin_segment::vectorised;

use crate::lanes::{self, Aim};
use crate::matching::{CellSearch, Matches};
use crate::meter::{Meter, Stage};
use crate::odds::{Odds, Tally};
use crate::probe::{Picks, Probe, ones};
use crate::shard::Shard;
use crate::tree::{Tree, direction};

/// At least so many groups are scanned, in units of the root of their number.
const LEAST_GROUPS: f32 = 12.0;
/// At least so many matching entries are scanned for each cell that must be listed.
const LEAST_ENTRIES_A_CELL: usize = 16;
/// The later half of the work may have found these shares: of the expected hits, and of the best cells.
const LATE_SHARES: (f32, f32) = (0.025, 0.03);
/// Those best cells are one for so many that must be listed.
const LISTED_A_WITNESS: f32 = 4.0;
/// The shares of the expected hits that may lie behind the list, and behind its head.
const LIST_LOSS: f32 = 0.0002;
const HEAD_LOSS: f32 = 0.02;
/// The last hit is likely to beat the cut at which so many times the hits are expected.
const LIKELY_HITS: f32 = 6.0;
/// A cell of which few rows match is cheap to scan, and costs as little as one part in so many of a whole
/// one. Its list, head and ceiling are more generous by as much, which saves the query a round.
const MOST_THINNESS: f32 = 5.0;
/// No list is made longer than this for being thin.
const LONGEST_THIN_LIST: f32 = 5120.0;
/// A group's best member is hoped to lean to the query by so many deviations.
const GROUP_LEAN: f32 = 2.5;
/// The variance of a cosine that was estimated from both layers, times the width.
const CODE_NOISE: f32 = 0.133;
/// The hits that one cell is trusted with, and the same if only one row of a group counts.
const MOST_HITS_A_CELL: (f32, f32) = (2.0, 0.75);
/// A stripe knows only its own cells, so it looks for its share of the hits and this much more.
const STRIPE_MARGIN: f32 = 1.6;
/// The hopes at which the steps end come from a sample of about so many groups.
const SAMPLED_GROUPS: usize = 2048;
/// Entries are scored in lots of about this size.
const LOT: usize = 4096;
const GROUPS_A_LOT: usize = 32;

/// A shard, as one query sees it.
pub struct Member<'a> {
    /// The shard.
    pub shard: &'a Shard,
    /// By its number for a segment: the index in the version, if the query asks about that segment.
    pub indexes: &'a [Option<u32>],
}

/// What one node searches together.
pub struct Stripe<'a> {
    /// The tree.
    pub tree: &'a Tree,
    /// Which of its stripes this is.
    pub number: u32,
    /// The shards of that stripe.
    pub members: Vec<Member<'a>>,
}

impl Stripe<'_> {
    /// Lists the best cells that may match. Takes one wave at most.
    pub fn list(&self, reads: &Reads, search: &CellSearch) -> Result<Listing> {
        self.list_metered(reads, search, &mut ())
    }

    /// The same, of which a `meter` hears.
    pub fn list_metered(
        &self,
        reads: &Reads,
        search: &CellSearch,
        meter: &mut dyn Meter,
    ) -> Result<Listing> {
        let cell_rows = self.tree.habits.cell_rows;
        let matches = |it: &Member| it.shard.matches(reads, search, it.indexes, cell_rows);
        let matches = all(self.members.iter().map(matches))?;
        meter.lap(Stage::Sets, matches.iter().flat_map(Matches::words).map(size_of_val).sum(), 0);
        self.scan(search, &matches, meter)
    }

    /// The same, given each member's `matches`.
    pub fn list_among(&self, search: &CellSearch, matches: &[Matches]) -> Result<Listing> {
        self.scan(search, matches, &mut ())
    }

    fn scan(
        &self,
        search: &CellSearch,
        matches: &[Matches],
        meter: &mut dyn Meter,
    ) -> Result<Listing> {
        self.check(search)?;
        let mut scan = Scan::new(self, search, matches, meter);
        scan.ordinary();
        if scan.is_far() {
            scan.rest(|member, place| member.shard.outliers[place]);
        }
        Ok(scan.finish())
    }

    fn check(&self, search: &CellSearch) -> Result<()> {
        let Self { tree, number, members } = self;
        let fits = |Member { shard, indexes }: &Member| {
            let (all, own) = (tree.groups.of_stripe(*number), shard.groups());
            (shard.header.width, shard.segments().len()) == (tree.space.width(), indexes.len())
                && all.start <= own.start
                && own.end <= all.end
        };
        let is_whole = *number < tree.stripes && members.iter().all(fits);
        match is_whole && search.request.query.values.len() == tree.dimensions {
            true => Ok(()),
            false => Err(Error::corrupt("a stripe's shards or its query do not fit its tree")),
        }
    }
}

/// An entry that may be listed.
#[derive(Clone, Copy)]
struct Entry {
    key: f32,
    /// The key of a row that does not lean at all.
    plain: f32,
    radius: f32,
    cell: CellId,
    /// The step that found it.
    step: u32,
}

struct Scan<'a> {
    stripe: &'a Stripe<'a>,
    search: &'a CellSearch,
    matches: &'a [Matches],
    meter: &'a mut dyn Meter,
    probe: Probe,
    /// What a key of zero stands for, as segments measure keys.
    origin: f64,
    hoped_cosine: f32,
    /// The deviation of the cosine between a row's residual and the way to the query.
    lean: f32,
    /// The share of the table's hits that this stripe looks for.
    portion: f32,
    /// How many of the matching cells cost as much to scan as a whole one.
    thinness: f32,
    odds: Odds,
    /// The score and the hope of each of the stripe's groups.
    scores: Vec<f32>,
    hopes: Vec<f32>,
    /// All groups up to this hope have been scanned.
    reached: f32,
    step: u32,
    scanned: usize,
    found: Vec<Entry>,
    /// How many had been found when they were last tallied.
    tallied: usize,
    /// No entry with a greater key is listed.
    limit: f32,
    tally: Option<Tally>,
    picks: Picks,
    survivors: Picks,
}

impl<'a> Scan<'a> {
    fn new(
        stripe: &'a Stripe,
        search: &'a CellSearch,
        matches: &'a [Matches],
        meter: &'a mut dyn Meter,
    ) -> Self {
        let (tree, rotated) = (stripe.tree, search.request.rotated());
        let (point, origin) = match tree.space.axis {
            Some(_) => {
                let point = direction(&rotated);
                let origin = -dot(&point, &tree.space.centre);
                (point, origin)
            }
            None => (tree.space.point(rotated), 0.0),
        };
        let (probe, regions) = tree.probe(&point);
        let lean = lean(tree, point, &regions);
        let groups = tree.groups.picks(stripe.number, &regions);
        let [mut scores, mut hopes] =
            [(); 2].map(|()| Vec::with_capacity(groups.len() + lanes::LANES));
        let aim = Aim { cosine: (GROUP_LEAN * lean).min(1.0), bound: f32::INFINITY };
        lanes::score(&probe, tree.groups.codes(probe.terms.is_dot), &groups, aim, |_, scored| {
            scores.extend_from_slice(&scored.scores);
            hopes.extend_from_slice(&scored.hopes);
        });
        scores.truncate(groups.len());
        hopes.truncate(groups.len());
        meter.lap(Stage::Groups, groups.len() * tree.groups.codes(false).stride, 0);

        let portion = (STRIPE_MARGIN / tree.stripes as f32).min(1.0);
        let count: f32 = matches.iter().map(|it| it.count as f32).sum();
        let shares: f32 = matches.iter().map(|it| it.row_share * it.count as f32).sum();
        let rows = (tree.habits.cell_rows * shares / count.max(1.0)).max(1.0);
        let most = if search.is_distinct { MOST_HITS_A_CELL.1 } else { MOST_HITS_A_CELL.0 };
        Self {
            stripe,
            search,
            matches,
            meter,
            probe,
            origin,
            hoped_cosine: hoped_cosine(tree.dimensions) as f32,
            lean,
            portion,
            thinness: (tree.habits.cell_rows / rows).clamp(1.0, MOST_THINNESS),
            odds: Odds::new(search.request.limit as f32 * portion, rows, most),
            scores,
            hopes,
            reached: f32::NEG_INFINITY,
            step: 0,
            scanned: 0,
            found: Vec::new(),
            tallied: 0,
            limit: f32::MAX,
            tally: None,
            picks: Picks::default(),
            survivors: Picks::default(),
        }
    }

    /// This stripe's share of the cells that were asked for.
    fn asked_cells(&self) -> usize {
        (self.search.cells as f32 * self.portion).ceil().max(1.0) as usize
    }

    /// How many it lists at least.
    fn least_cells(&self) -> usize {
        let thin = (self.search.cells as f32 * self.thinness).min(LONGEST_THIN_LIST);
        self.asked_cells().max((thin * self.portion) as usize)
    }

    fn matching(&self) -> usize {
        self.matches.iter().map(|matches| matches.count as usize).sum()
    }

    /// Scans the best groups until the rule is satisfied.
    fn ordinary(&mut self) {
        let (groups, stripes) = (self.scores.len() as f32, self.stripe.tree.stripes as f32);
        let least_entries = self.asked_cells().saturating_mul(LEAST_ENTRIES_A_CELL);
        let least = (LEAST_GROUPS * (groups / stripes).sqrt())
            .max(groups * least_entries as f32 / self.matching() as f32);
        let mut sample =
            self.hopes.iter().copied().step_by(self.hopes.len() / SAMPLED_GROUPS + 1).collect_vec();
        // The first two steps are small, and only bring the limit down.
        for share in
            [1.0 / 32.0, 1.0 / 8.0].into_iter().chain((-2..).map(|it| 2f32.powf(it as f32 / 2.0)))
        {
            let rank = (share * least / groups * sample.len() as f32) as usize;
            if least >= groups || rank >= sample.len() {
                break;
            }
            let bound = *sample.select_nth_unstable_by(rank, f32::total_cmp).1;
            self.step += 1;
            self.groups_up_to(bound);
            self.count();
            if share >= 1.0 && self.is_settled() {
                return;
            }
        }
        if self.matching() > self.scores.len() {
            self.groups_up_to(f32::INFINITY);
            self.count();
        } else {
            self.rest(|_, _| u64::MAX);
        }
        self.reached = f32::INFINITY;
    }

    fn is_settled(&self) -> bool {
        self.found.len() >= self.least_cells()
            && self.tally.as_ref().is_some_and(|tally| {
                let witnesses = self.asked_cells() as f32 / LISTED_A_WITNESS;
                tally.late_hits() <= LATE_SHARES.0 && tally.late_among(witnesses) <= LATE_SHARES.1
            })
    }

    /// Whether the query is an outlier itself, or the best rows are weak. Its hits may then be rows
    /// that are odd in the same way, in any group.
    fn is_far(&self) -> bool {
        let (tree, request) = (self.stripe.tree, &self.search.request);
        let odd = tree.habits.outlying_offset + self.usual_radius().powi(2);
        let is_odd = || self.scores.iter().all(|score| *score > odd);
        let is_weak = |tally: &Tally| {
            let cut = self.score_key(tally.cut);
            tree.habits.spread.is_weak(request.metric, cut, self.search.is_distinct)
        };
        self.reached < f32::INFINITY
            && (self.tally.as_ref().is_none_or(is_weak) || !self.probe.terms.is_dot && is_odd())
    }

    /// Scans the groups that are left, up to the hope `bound`.
    fn groups_up_to(&mut self, bound: f32) {
        let chosen = indexes_between(&self.hopes, self.reached, bound, 0);
        let chosen = chosen.into_iter().map(|group| group as usize).collect_vec();
        self.reached = bound.max(self.reached);
        for (member, matches) in
            self.stripe.members.iter().zip(self.matches).filter(|it| it.1.count > 0)
        {
            let (first, starts) = (self.first_group(member), &member.shard.starts);
            let from = &chosen[chosen.partition_point(|group| *group < first)..];
            let own = &from[..from.partition_point(|group| group - first + 1 < starts.len())];
            for some in own.chunks(GROUPS_A_LOT) {
                let groups = Groups { starts, scores: &self.scores[first..], chosen: some, first };
                pick(groups, matches.words(), &mut self.picks);
                if self.picks.len() >= LOT {
                    self.score(member);
                }
            }
            self.score(member);
        }
    }

    /// Scans the matches in all the groups that are left, as far as they are in each `word` of a set.
    fn rest(&mut self, word: impl Fn(&Member, usize) -> u64) {
        for (member, matches) in
            self.stripe.members.iter().zip(self.matches).filter(|it| it.1.count > 0)
        {
            let (first, starts, mut group) = (self.first_group(member), &member.shard.starts, 0);
            let entries = member.shard.entries();
            for place in 0..entries.div_ceil(64) as usize {
                let matching = matches
                    .words()
                    .map_or(u64::MAX, |words| words.get(place).copied().unwrap_or(0));
                let own = ones(matching & word(member, place)).map(|bit| (64 * place + bit) as u32);
                for entry in own.take_while(|entry| *entry < entries) {
                    while starts[group + 1] <= entry {
                        group += 1;
                    }
                    if self.hopes[first + group] > self.reached {
                        self.picks.push(entry, self.scores[first + group]);
                    }
                }
                if self.picks.len() >= LOT {
                    self.score(member);
                }
            }
            self.score(member);
        }
        self.count();
    }

    /// Where a member's groups start among the stripe's.
    fn first_group(&self, member: &Member) -> usize {
        (member.shard.groups().start - self.stripe.tree.groups.of_stripe(self.stripe.number).start)
            as usize
    }

    /// Scores the picked entries of a `member`, and keeps those that both layers put within the limit.
    fn score(&mut self, member: &Member) {
        let Self { probe, picks, survivors, found, hoped_cosine, limit, step, meter, .. } = self;
        meter.lap(Stage::Picking, 0, 0);
        let (layers, terms) = (member.shard.layers(), probe.terms);
        let aim = Aim { cosine: *hoped_cosine, bound: terms.hope_at(*limit) };
        lanes::score(probe, layers[0], picks, aim, |first, scored| {
            for at in ones(scored.within.into()) {
                prefetch(layers[1].get(picks.codes[first + at]));
                survivors.push(picks.codes[first + at], picks.parents[first + at]);
            }
        });
        let apart = picks
            .codes
            .iter()
            .zip(picks.codes.iter().skip(1))
            .filter(|(a, b)| **a + 1 != **b)
            .count();
        meter.lap(
            Stage::First,
            (picks.len() - apart) * layers[0].stride,
            apart * (layers[0].stride + 56) / 64,
        );
        probe.score_both(layers, survivors, |second, score, radius| {
            let key = terms.key(terms.hope(score, radius, *hoped_cosine));
            if let Some(segment) = member.indexes[second.segment as usize].filter(|_| key <= *limit)
            {
                found.push(Entry {
                    key,
                    plain: terms.key(terms.hope(score, radius, 0.0)),
                    radius,
                    cell: CellId { segment, cell: second.cell },
                    step: *step,
                });
            }
        });
        meter.lap(Stage::Second, 0, survivors.len() * (layers[1].stride + 48) / 64);
        self.scanned += picks.len();
        picks.clear();
        survivors.clear();
        if self.found.len() > 2 * self.tallied.max(self.least_cells()) {
            self.count();
        }
    }

    fn usual_radius(&self) -> f32 {
        let sampled = self.found.iter().step_by(self.found.len() / 128 + 1);
        let (sum, count) =
            sampled.fold((0.0, 0.0), |(sum, count), it| (sum + it.radius * it.radius, count + 1.0));
        (sum / f32::max(count, 1.0)).sqrt()
    }

    /// How far rows lie from what their cells' keys suggest.
    fn deviation(&self) -> f32 {
        let tree = self.stripe.tree;
        let noise = CODE_NOISE * tree.habits.usual_offset / tree.space.width() as f32;
        ((self.lean * self.usual_radius()).powi(2) + noise).sqrt()
    }

    /// Tallies what was found, moves the limit, and drops what lies beyond it.
    fn count(&mut self) {
        let deviation = self.deviation();
        let cells = self.found.iter().map(|entry| (entry.key, entry.step + 2 > self.step));
        self.tally = self.odds.tally(cells, deviation);
        let least = self.least_cells();
        if let Some(tally) = self.tally.as_ref().filter(|_| self.found.len() > least) {
            // The margin lets the list grow again, should far cells turn out to be many.
            let mut limit = tally.end(LIST_LOSS) + deviation / 4.0;
            if self.found.iter().filter(|entry| entry.key <= limit).count() < least {
                limit = self
                    .found
                    .select_nth_unstable_by(least - 1, |a, b| a.key.total_cmp(&b.key))
                    .1
                    .key;
            }
            self.limit = limit;
            self.found.retain(|entry| entry.key <= limit);
        }
        self.tallied = self.found.len();
        self.meter.lap(Stage::Odds, 0, 0);
    }

    /// The key, as segments measure it, of an ordinary row of a cell that has this `key`.
    fn score_key(&self, key: f32) -> f64 {
        let unhoped = key + self.hoped_cosine * self.usual_radius();
        self.origin + f64::from(unhoped) * self.stripe.tree.space.unit
    }

    fn finish(self) -> Listing {
        let (tree, matching) = (self.stripe.tree, self.matching());
        let odds = self.odds.for_more(LIKELY_HITS * self.thinness);
        let likely = odds.tally(self.found.iter().map(|it| (it.key, false)), self.deviation());
        self.meter.lap(Stage::Odds, 0, 0);
        let from_centre = f64::from(self.probe.squared_length).sqrt() * tree.space.unit;
        Listing {
            likely_cut: likely.map_or(f64::INFINITY, |tally| self.score_key(tally.cut)),
            head_end: self.tally.as_ref().map_or(f32::MAX, |it| it.end(HEAD_LOSS / self.thinness)),
            is_complete: self.found.len() == matching
                || self.reached == f32::INFINITY && self.limit == f32::MAX,
            cells: self.found.iter().map(|entry| (entry.key, entry.cell, entry.plain)).collect(),
            origin: self.origin,
            unit: tree.space.unit,
            spread: tree.habits.spread,
            blur: match self.probe.terms.is_dot {
                true => f64::NEG_INFINITY,
                false => tree.habits.spread.blur(from_centre),
            },
            effort: tree.habits.effort.times(matching as f64),
            scanned: self.scanned as u64,
        }
    }
}

/// The deviation of the cosine between a row's residual and the way from its cell to `point`. Rows
/// spread more along some axes than along others, so it differs from query to query.
fn lean(tree: &Tree, mut point: Vec<f32>, region_scores: &[f32]) -> f32 {
    if tree.space.axis.is_none() {
        let nearest = region_scores.iter().position_min_by(|a, b| a.total_cmp(b)).unwrap_or(0);
        point
            .iter_mut()
            .zip(tree.groups.regions.get(nearest))
            .for_each(|(value, region)| *value -= region);
    }
    let cosines = tree.habits.residuals.products(&Probe::new(&direction(&point), None));
    let variance =
        cosines.iter().map(|cosine| cosine * cosine).sum::<f32>() / cosines.len().max(1) as f32;
    variance.max((tree.dimensions as f32).recip() / 4.0).sqrt()
}

/// Some of a shard's groups.
#[derive(Clone, Copy)]
struct Groups<'a> {
    starts: &'a [u32],
    scores: &'a [f32],
    /// As the stripe numbers them, with the shard's `first`.
    chosen: &'a [usize],
    first: usize,
}

vectorised! {
    /// Picks the entries of `groups`, or those of them whose bits are set in `words`.
    fn pick(groups: Groups, words: Option<&[u64]>, picks: &mut Picks) {
        let own = || groups.chosen.iter().map(|group| group - groups.first);
        if let Some(words) = words {
            own().filter_map(|it| words.get(groups.starts[it] as usize / 64..)?.first_chunk::<2>()).for_each(|it| prefetch(it));
        }
        for group in own() {
            let (entries, score) = (groups.starts[group]..groups.starts[group + 1], groups.scores[group]);
            match words {
                None => picks.extend(entries, score),
                Some(words) => picks.extend_among(words, entries, score),
            }
        }
    }
}
