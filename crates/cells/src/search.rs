//! Lists the best cells of one stripe.
//!
//! All groups are ranked. The entries of the best are then scanned in steps, each of which makes the
//! scanned groups √2 times as many, until the later half of the work has found almost nothing. A query
//! that is like nothing in the table also scans the outliers, which their groups hide.

use lakepin_segment::vector::{Listing, Standing, hoped_cosine};

use crate::matching::{CellSearch, Matches};
use crate::meter::{Meter, Stage};
use crate::odds::{Odds, Tally};
use crate::probe::ones;
use crate::ranking::Ranking;
use crate::sieve::{Groups, Sieve};
use crate::stripe::{Member, Stripe};

/// At least so many groups are scanned, in units of the root of their number.
const LEAST_GROUPS: f32 = 12.0;
/// At least so many matching entries are scanned for each cell that must be listed.
const LEAST_ENTRIES_A_CELL: usize = 16;
/// The later half of the work may have found these shares: of the expected hits, and of the best cells.
const LATE_SHARES: (f32, f32) = (0.025, 0.03);
/// Groups say less of a query that is far from all, so its hits thin out slowly. It gets this much of those.
const ODD_LATE_SHARE: f32 = 0.25;
/// Those best cells are one for so many that must be listed.
const LISTED_A_WITNESS: f32 = 4.0;
/// The shares of the expected hits that may lie behind the list, and behind its head.
const LIST_LOSS: f32 = 0.0002;
const HEAD_LOSS: f32 = 0.02;
/// A cell of which few rows match is cheap to scan, and costs as little as one part in so many of a whole
/// one. Its list and head are more generous by as much, which saves the query a round.
const MOST_THINNESS: f32 = 5.0;
/// No list is made longer than this for being thin.
const LONGEST_THIN_LIST: f32 = 5120.0;
/// The variance of a cosine that was estimated from both layers, times the width.
const CODE_NOISE: f32 = 0.133;
/// The hits that one cell is trusted with, and the same if only one row of a group counts.
const MOST_HITS_A_CELL: (f32, f32) = (2.0, 0.75);
/// A stripe knows only its own cells, so it looks for its share of the hits and this much more.
const STRIPE_MARGIN: f32 = 1.6;
/// First layers are scored in lots of about this size, and second ones in lots of the second.
const LOTS: (usize, usize) = (2048, 256);

/// The best cells of a `stripe`, given each member's `matches`.
pub fn list(
    stripe: &Stripe,
    search: &CellSearch,
    matches: &[Matches],
    meter: &mut dyn Meter,
) -> Listing {
    let mut scan = Scan::new(stripe, search, matches, meter);
    scan.ordinary();
    if scan.is_far() {
        scan.rest(|member, place| member.shard.outliers[place]);
    }
    scan.finish()
}

struct Scan<'a> {
    stripe: &'a Stripe<'a>,
    search: &'a CellSearch,
    matches: &'a [Matches],
    meter: &'a mut dyn Meter,
    ranking: Ranking,
    sieve: Sieve,
    /// The share of the table's hits that this stripe looks for.
    portion: f32,
    /// How many of the matching cells cost as much to scan as a whole one.
    thinness: f32,
    odds: Odds,
    /// How many entries had been found when they were last tallied.
    tallied: usize,
    tally: Option<Tally>,
}

impl<'a> Scan<'a> {
    fn new(
        stripe: &'a Stripe,
        search: &'a CellSearch,
        matches: &'a [Matches],
        meter: &'a mut dyn Meter,
    ) -> Self {
        let tree = stripe.tree;
        let ranking = Ranking::new(tree, stripe.number, search.request.rotated());
        meter.lap(Stage::Groups, &|| (ranking.scores.len() * tree.groups.codes(false).stride, 0));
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
            ranking,
            sieve: Sieve::new(hoped_cosine(tree.dimensions) as f32),
            portion,
            thinness: (tree.habits.cell_rows / rows).clamp(1.0, MOST_THINNESS),
            odds: Odds::new(search.request.limit as f32 * portion, rows, most),
            tallied: 0,
            tally: None,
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

    /// The members that have a match.
    fn members(&self) -> impl Iterator<Item = (&'a Member<'a>, &'a Matches)> + use<'a> {
        self.stripe.members.iter().zip(self.matches).filter(|it| it.1.count > 0)
    }

    /// Scans the best groups until the rule is satisfied.
    fn ordinary(&mut self) {
        let (groups, stripes) = (self.ranking.scores.len() as f32, self.stripe.tree.stripes as f32);
        let least_entries = self.asked_cells().saturating_mul(LEAST_ENTRIES_A_CELL);
        let least = (LEAST_GROUPS / (groups * stripes).sqrt())
            .max(least_entries as f32 / self.matching() as f32);
        // The first two steps are small, and only bring the limit down.
        let growing = (-2..).map(|it| 2f32.powf(it as f32 / 2.0));
        let steps = [1.0 / 32.0, 1.0 / 8.0].into_iter().chain(growing);
        for times in steps.take_while(|times| least.max(times * least) < 1.0) {
            self.sieve.step += 1;
            self.groups_up_to(times * least);
            if times >= 1.0 && self.is_settled() {
                return;
            }
        }
        if self.matching() > self.ranking.scores.len() {
            self.groups_up_to(1.0);
        } else {
            self.rest(|_, _| u64::MAX);
        }
        self.ranking.end();
    }

    fn is_settled(&self) -> bool {
        self.sieve.found.len() >= self.least_cells()
            && self.tally.as_ref().is_some_and(|tally| {
                let witnesses = self.asked_cells() as f32 / LISTED_A_WITNESS;
                let is_within = |share: f32| {
                    tally.late_hits() <= share * LATE_SHARES.0
                        && tally.late_among(witnesses) <= share * LATE_SHARES.1
                };
                is_within(ODD_LATE_SHARE) || is_within(1.0) && !self.is_odd()
            })
    }

    /// Whether the query lies further from every group than an outlier does from its own.
    fn is_odd(&self) -> bool {
        let odd = self.stripe.tree.habits.outlying_offset + self.usual_radius().powi(2);
        !self.ranking.probe.terms.is_dot && self.ranking.scores.iter().all(|score| *score > odd)
    }

    /// A query is ordinary if its nearest group would itself be a strong hit. Under dot, the groups'
    /// scores do not tell. Where rows form no stretches, as texts do, each is odd in a way of its own.
    fn standing(&self) -> Standing {
        let (tree, metric) = (self.stripe.tree, self.search.request.metric);
        let nearest = self.ranking.scores.iter().copied().fold(f32::MAX, f32::min);
        let distance = f64::from(nearest.max(0.0)).sqrt() * tree.space.unit;
        let entries = self.stripe.members.iter().map(|it| it.shard.entries() as f32);
        let matching = self.matches.iter().map(|it| it.row_share * it.count as f32);
        if self.ranking.probe.terms.is_dot
            || !tree.habits.effort.has_entries()
            || tree.habits.spread.is_weak(metric, distance, false, Standing::MaybeOdd)
        {
            Standing::MaybeOdd
        } else if matching.sum::<f32>() < entries.sum::<f32>() / 2.0 {
            Standing::Starved
        } else {
            Standing::Ordinary
        }
    }

    /// Whether the query is an outlier itself, or the best rows are weak. Its hits may then be rows
    /// that are odd in the same way, in any group.
    fn is_far(&self) -> bool {
        let (tree, request, ranking) = (self.stripe.tree, &self.search.request, &self.ranking);
        let is_weak = |tally: &Tally| {
            let (cut, has_groups) = (self.score_key(tally.cut), self.search.is_distinct);
            tree.habits.spread.is_weak(request.metric, cut, has_groups, Standing::Ordinary)
        };
        !ranking.has_ended() && (self.tally.as_ref().is_none_or(is_weak) || self.is_odd())
    }

    /// Scans those of the best `share` of the groups that are left.
    fn groups_up_to(&mut self, share: f32) {
        let chosen = self.ranking.up_to(share);
        for (member, matches) in self.members() {
            let (first, starts) = (self.stripe.first_group(member), &member.shard.starts);
            let from = &chosen[chosen.partition_point(|group| *group < first)..];
            let mut own = &from[..from.partition_point(|it| it - first + 1 < starts.len() as u32)];
            while !own.is_empty() {
                let groups =
                    Groups { starts, scores: &self.ranking.scores[first as usize..], first };
                own = self.sieve.pick(&self.ranking.probe, (groups, own), matches.words(), LOTS.0);
                self.score(member, own.is_empty());
            }
        }
        self.count();
    }

    /// Scans the matches in all the groups that are left, as far as they are in each `word` of a set.
    fn rest(&mut self, word: impl Fn(&Member, usize) -> u64) {
        for (member, matches) in self.members() {
            let (first, starts) = (self.stripe.first_group(member) as usize, &member.shard.starts);
            let (entries, mut group) = (member.shard.entries(), 0);
            let places = matches.words().map_or(entries.div_ceil(64) as usize, <[_]>::len);
            for place in 0..places {
                let matching = matches.words().map_or(u64::MAX, |words| words[place]);
                let own = ones(matching & word(member, place)).map(|bit| (64 * place + bit) as u32);
                for entry in own.take_while(|entry| *entry < entries) {
                    while starts[group + 1] <= entry {
                        group += 1;
                    }
                    if self.ranking.is_left(first + group) {
                        self.sieve.picks.push(entry, self.ranking.scores[first + group]);
                    }
                }
                if self.sieve.picks.len() >= LOTS.0 {
                    self.score(member, false);
                }
            }
            self.score(member, true);
        }
        self.count();
    }

    /// Scores the picked entries of a `member`. Unless they are its last, some may wait for more.
    fn score(&mut self, member: &Member, are_last: bool) {
        self.sieve.first_layers(&self.ranking.probe, member, self.meter);
        if are_last || self.sieve.waiting() >= LOTS.1 {
            self.sieve.second_layers(&self.ranking.probe, member, self.meter);
        }
        if self.sieve.found.len() > 2 * self.tallied.max(self.least_cells()) {
            self.count();
        }
    }

    fn usual_radius(&self) -> f32 {
        let sampled = self.sieve.found.iter().step_by(self.sieve.found.len() / 128 + 1);
        let (sum, count) =
            sampled.fold((0.0, 0.0), |(sum, count), it| (sum + it.radius * it.radius, count + 1.0));
        (sum / f32::max(count, 1.0)).sqrt()
    }

    /// How far rows lie from what their cells' keys suggest.
    fn deviation(&self) -> f32 {
        let tree = self.stripe.tree;
        let noise = CODE_NOISE * tree.habits.usual_offset / tree.space.width() as f32;
        ((self.ranking.lean * self.usual_radius()).powi(2) + noise).sqrt()
    }

    /// Tallies what was found, moves the limit, and drops what lies beyond it.
    fn count(&mut self) {
        let (deviation, least) = (self.deviation(), self.least_cells());
        let Sieve { found, step, limit, .. } = &mut self.sieve;
        let cells = found.iter().map(|entry| (entry.key, entry.step + 2 > *step));
        self.tally = self.odds.tally(cells, deviation);
        if let Some(tally) = self.tally.as_ref().filter(|_| found.len() > least) {
            let mut keys: Vec<_> = found.iter().map(|it| it.key).collect();
            let last = *keys.select_nth_unstable_by(least - 1, f32::total_cmp).1;
            // The margin lets the list grow again, should far cells turn out to be many.
            *limit = last.max(tally.end(LIST_LOSS) + deviation / 4.0);
            let mut kept = 0;
            for index in 0..found.len() {
                found[kept] = found[index];
                kept += usize::from(found[index].key <= *limit);
            }
            found.truncate(kept);
        }
        self.tallied = found.len();
        self.meter.lap(Stage::Odds, &|| (0, 0));
    }

    /// The key, as segments measure it, of an ordinary row of a cell that has this `key`.
    fn score_key(&self, key: f32) -> f64 {
        let unhoped = key + self.sieve.cosine * self.usual_radius();
        self.ranking.origin + f64::from(unhoped) * self.stripe.tree.space.unit
    }

    fn finish(self) -> Listing {
        let (tree, matching) = (self.stripe.tree, self.matching());
        let from_centre = f64::from(self.ranking.probe.squared_length).sqrt() * tree.space.unit;
        Listing {
            head_end: self.tally.as_ref().map_or(f32::MAX, |it| it.end(HEAD_LOSS / self.thinness)),
            is_complete: self.sieve.found.len() == matching
                || self.ranking.has_ended() && self.sieve.limit == f32::MAX,
            cells: self
                .sieve
                .found
                .iter()
                .map(|entry| (entry.key, entry.cell, entry.plain))
                .collect(),
            standing: self.standing(),
            origin: self.ranking.origin,
            unit: tree.space.unit,
            spread: tree.habits.spread,
            blur: match self.ranking.probe.terms.is_dot {
                true => f64::NEG_INFINITY,
                false => tree.habits.spread.blur(from_centre),
            },
            effort: tree.habits.effort.times(matching as f64),
            scanned: self.sieve.scanned as u64,
        }
    }
}
