//! Lists the best cells of one stripe.
//!
//! All groups are ranked. The entries of the best are then scanned in steps, each of which makes the
//! scanned groups √2 times as many, until the later half of the work has found almost nothing. A query
//! whose best rows are weak also scans the outliers, which their groups hide. One that is remote from
//! every group scans all entries.

use lakepin_segment::vector::{Listing, Standing, hoped_cosine};

use crate::goal::Goal;
use crate::matching::{CellSearch, Matches};
use crate::meter::{Meter, Stage};
use crate::picks::LOT;
use crate::probe::ones;
use crate::ranking::Ranking;
use crate::sieve::{Groups, Sieve};
use crate::stripe::{Member, Stripe};
use crate::tree::Tree;

/// At least so many groups are scanned, in units of the root of their number.
const LEAST_GROUPS: f32 = 8.0;
/// At least so many matching entries are scanned for each cell that must be listed.
const LEAST_ENTRIES_A_CELL: usize = 16;
/// So many second layers are worth scoring together.
const LOT_OF_SECONDS: usize = 256;

/// The best cells of a `stripe`, given each member's `matches`.
pub fn list(
    stripe: &Stripe,
    search: &CellSearch,
    matches: &[Matches],
    meter: &mut dyn Meter,
) -> Listing {
    let tree = stripe.tree;
    let ranking = Ranking::new(tree, stripe.number, search.request.rotated());
    let stride: usize = tree.groups.layers(false).iter().map(|layer| layer.stride).sum();
    meter.lap(Stage::Groups, &|| (ranking.scores.len() * stride, 0));
    let (goal, sieve) = (
        Goal::new(tree, search, matches, ranking.lean),
        Sieve::new(hoped_cosine(tree.dimensions) as f32),
    );
    let mut scan = Scan { stripe, search, matches, meter, ranking, sieve, goal };
    scan.ordinary();
    if !scan.ranking.has_ended() && (scan.has_weak_hits() || scan.is_odd()) {
        // The hits may be rows that are odd in the same way, in any group.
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
    goal: Goal,
}

impl<'a> Scan<'a> {
    fn matching(&self) -> usize {
        self.matches.iter().map(|matches| matches.count as usize).sum()
    }

    /// The members that have a match.
    fn members(&self) -> impl Iterator<Item = (&'a Member<'a>, &'a Matches)> + use<'a> {
        self.stripe.members.iter().zip(self.matches).filter(|it| it.1.count > 0)
    }

    /// Scans the best groups until the goal is met.
    fn ordinary(&mut self) {
        let (groups, stripes) = (self.ranking.scores.len() as f32, self.stripe.tree.stripes as f32);
        let least_entries = self.goal.asked_cells.saturating_mul(LEAST_ENTRIES_A_CELL);
        let least = (LEAST_GROUPS / (groups * stripes).sqrt())
            .max(least_entries as f32 / self.matching() as f32);
        // The first step is small, and only brings the limit down.
        let steps = [1.0 / 8.0].into_iter().chain((-2..).map(|it| 2f32.powf(it as f32 / 2.0)));
        let is_remote = self.is_remote();
        if is_remote {
            self.goal.lengthen();
        }
        for times in steps.take_while(|times| least.max(times * least) < 1.0) {
            self.sieve.step += 1;
            self.groups_up_to(times * least);
            if times < 1.0 {
                continue;
            }
            self.count();
            if is_remote {
                break;
            }
            if self.goal.is_met(&self.sieve) {
                return;
            }
        }
        if self.matching() > self.ranking.scores.len() {
            self.groups_up_to(1.0);
            self.count();
        } else {
            self.rest(|_, _| u64::MAX);
        }
        self.ranking.end();
    }

    /// Whether best rows that have this `key` are weak.
    fn is_weak(&self, key: f32, has_groups: bool) -> bool {
        let (tree, metric) = (self.stripe.tree, self.search.request.metric);
        let key = self.ranking.origin + f64::from(key) * tree.space.unit;
        tree.habits.spread.is_weak(metric, key, has_groups, Standing::Ordinary)
    }

    /// Whether even the best group is hoped to hold only weak rows, as for a text among images. A cell that
    /// happens to point at such a query gains more than sets the groups apart, so it may be in any.
    fn is_remote(&self) -> bool {
        self.is_weak(self.ranking.probe.terms.key(self.ranking.least_hope), false)
    }

    /// Whether the query lies further from every group than an outlier does from its own. Its nearest
    /// group is mostly in another stripe.
    fn is_odd(&self) -> bool {
        let (Tree { groups, habits, .. }, ranking) = (self.stripe.tree, &self.ranking);
        let odd = habits.outlying_offset + self.goal.radius.powi(2);
        !ranking.probe.terms.is_dot
            && ranking.least_score > odd
            && groups.nearest(&ranking.point, habits.usual_offset).0 > odd
    }

    fn has_weak_hits(&self) -> bool {
        let unhoped = self.goal.cut().map(|cut| cut + self.sieve.cosine * self.goal.radius);
        unhoped.is_none_or(|cut| self.is_weak(cut, self.search.is_distinct))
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
                own = self.sieve.pick(&self.ranking.probe, groups, own, matches.words());
                self.score(member, own.is_empty());
            }
        }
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
                if self.sieve.picks.len() >= LOT {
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
        if are_last || self.sieve.waiting() >= LOT_OF_SECONDS {
            self.sieve.second_layers(&self.ranking.probe, member, self.meter);
        }
        if self.goal.is_due(&self.sieve) {
            self.goal.count(&mut self.sieve);
            self.goal.prune(&mut self.sieve);
            self.meter.lap(Stage::Odds, &|| (0, 0));
        }
    }

    fn count(&mut self) {
        self.goal.count(&mut self.sieve);
        self.meter.lap(Stage::Odds, &|| (0, 0));
    }

    /// A query is ordinary if its nearest group would itself be a strong hit. Under dot, the groups'
    /// scores do not tell.
    fn standing(&self) -> Standing {
        let (tree, metric) = (self.stripe.tree, self.search.request.metric);
        let distance = f64::from(self.ranking.least_score.max(0.0)).sqrt() * tree.space.unit;
        let entries = self.stripe.members.iter().map(|it| it.shard.entries() as f32);
        let matching = self.matches.iter().map(|it| it.row_share * it.count as f32);
        if self.ranking.probe.terms.is_dot
            || tree.habits.spread.is_weak(metric, distance, false, Standing::MaybeOdd)
        {
            Standing::MaybeOdd
        } else if matching.sum::<f32>() < entries.sum::<f32>() / 2.0 {
            Standing::Starved
        } else {
            Standing::Ordinary
        }
    }

    fn finish(mut self) -> Listing {
        self.goal.prune(&mut self.sieve);
        let (tree, matching, Self { ranking, sieve, .. }) =
            (self.stripe.tree, self.matching(), &self);
        let from_centre = f64::from(ranking.probe.squared_length).sqrt() * tree.space.unit;
        let listing = Listing {
            head_end: self.goal.head_end(),
            is_complete: sieve.found.len() == matching
                || ranking.has_ended() && sieve.limit == f32::MAX,
            cells: sieve.found.iter().map(|entry| (entry.key, entry.cell, entry.plain)).collect(),
            standing: self.standing(),
            origin: ranking.origin,
            unit: tree.space.unit,
            spread: tree.habits.spread,
            blur: match ranking.probe.terms.is_dot {
                true => f64::NEG_INFINITY,
                false => tree.habits.spread.blur(from_centre),
            },
            effort: tree.habits.effort.times(matching as f64),
            scanned: sieve.scanned as u64,
        };
        self.meter.lap(Stage::Odds, &|| (0, 0));
        listing
    }
}
