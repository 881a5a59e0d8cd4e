//! The ways in which a search goes through a stripe's entries.

use lakepin_nearest::{Goal, Outlook};
use lakepin_segment::vector::hoped_cosine;

use crate::lanes::probe::ones;
use crate::matching::{CellSearch, Matches};
use crate::meter::{WorkKind, WorkMeter};
use crate::picks::LOT;
use crate::ranking::EntryRanking;
use crate::sieve::{ChosenGroups, Sieve};
use crate::stripe::{Member, Stripe};

/// So many second layers are worth scoring together.
const LOT_OF_SECONDS: usize = 256;
/// The variance of a cosine that was estimated from both layers, times the length of the head.
const CODE_NOISE: f32 = 0.133;
/// All of a first layer's error acts on a remote query, which gets so much more [doubt](crate::space::Space::doubt).
const REMOTE_DOUBT: f32 = 2.0;

pub struct ShardScan<'a> {
    pub stripe: &'a Stripe<'a>,
    pub search: &'a CellSearch,
    /// Those of each member.
    pub matches: &'a [Matches],
    pub meter: &'a mut dyn WorkMeter,
    pub ranking: EntryRanking,
    pub sieve: Sieve,
    pub goal: Goal,
}

impl<'a> ShardScan<'a> {
    /// Ranks the groups.
    pub fn new(
        stripe: &'a Stripe,
        search: &'a CellSearch,
        matches: &'a [Matches],
        meter: &'a mut dyn WorkMeter,
    ) -> Self {
        let tree = stripe.tree;
        let entries: usize = matches.iter().map(|it| it.count() as usize).sum();
        meter.lap(WorkKind::Sets, &|| (matches.iter().map(Matches::work_bytes).sum(), 0));
        let ranking = EntryRanking::new(tree, stripe.number, search.request.rotated());
        let stride: usize = tree.groups.layers(false).iter().map(|layer| layer.rows.stride).sum();
        meter.lap(WorkKind::Groups, &|| (ranking.scores.len() * stride, 0));
        let shares: f32 = matches.iter().map(|it| it.row_share * it.count() as f32).sum();
        let outlook = Outlook {
            limit: search.request.limit,
            is_distinct: search.is_distinct,
            is_remote: ranking.is_remote(tree),
            stripes: tree.stripes,
            groups: ranking.scores.len(),
            entries,
            cell_rows: tree.habits.cell_rows,
            row_share: shares / entries.max(1) as f32,
            lean: ranking.lean,
            noise: CODE_NOISE * tree.habits.usual_offset / tree.space.head() as f32,
        };
        let goal = Goal::new(&search.inquiry, &outlook);
        let doubt = ranking.doubt + if outlook.is_remote { REMOTE_DOUBT } else { 0.0 };
        let sieve = Sieve::new(hoped_cosine(tree.dimensions) as f32, doubt, ranking.error);
        Self { stripe, search, matches, meter, ranking, sieve, goal }
    }

    pub fn matching(&self) -> usize {
        self.matches.iter().map(|matches| matches.count() as usize).sum()
    }

    /// The members that have a match.
    pub fn members(&self) -> impl Iterator<Item = (&'a Member<'a>, &'a Matches)> + use<'a> {
        self.stripe.members.iter().zip(self.matches).filter(|it| it.1.count() > 0)
    }

    /// Scans those of the best `share` of the groups that are left.
    pub fn groups_up_to(&mut self, share: f32) {
        let chosen = self.ranking.up_to(share);
        for (member, matches) in self.members() {
            let (first, starts) = (self.stripe.first_group(member), &member.shard.starts);
            let from = &chosen[chosen.partition_point(|group| *group < first)..];
            let mut own = &from[..from.partition_point(|it| it - first + 1 < starts.len() as u32)];
            let lines = |bytes: usize| own.len().min(bytes / 64);
            let (of_starts, of_words) =
                (size_of_val(&starts[..]), matches.words().map_or(0, size_of_val));
            self.meter.lap(WorkKind::Picking, &|| (0, lines(of_starts) + lines(of_words)));
            while !own.is_empty() {
                let groups =
                    ChosenGroups { starts, scores: &self.ranking.scores[first as usize..], first };
                own = self.sieve.pick(&self.ranking.probe, groups, own, matches.words());
                self.score(member, own.is_empty());
            }
        }
    }

    /// Scans all the groups that are left.
    pub fn rest(&mut self) {
        if self.matching() > self.ranking.scores.len() {
            return self.groups_up_to(1.0);
        }
        // There are fewer matches to look up than groups.
        for (member, matches) in self.members() {
            let (first, starts) = (self.stripe.first_group(member) as usize, &member.shard.starts);
            let (entries, mut group) = (member.shard.entries(), 0);
            for place in 0..matches.words().map_or(entries.div_ceil(64) as usize, <[_]>::len) {
                let own = ones(matches.words().map_or(u64::MAX, |words| words[place]));
                for entry in own.map(|bit| (64 * place + bit) as u32).take_while(|it| *it < entries)
                {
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
        self.ranking.end();
    }

    /// Scans the outliers of all the groups that are left.
    pub fn outliers(&mut self) {
        for (member, matches) in self.members() {
            let (first, outliers) = (self.stripe.first_group(member), &member.shard.outliers);
            let may_match = matches.test();
            for (start, some) in (0..).step_by(LOT).zip(outliers.places.chunks(LOT)) {
                let Self { sieve, ranking, .. } = self;
                sieve.picks.extend_where(
                    (start..).zip(some).map(|(number, &(entry, group))| {
                        let group = (first + group) as usize;
                        (number, ranking.scores[group], may_match(entry) & ranking.is_left(group))
                    }),
                    some.len(),
                );
                sieve.outliers_first_layers(&ranking.probe, outliers, self.meter);
                self.score(member, false);
            }
            self.score(member, true);
        }
    }

    /// Scores the picked entries of a `member`. Unless they are its last, some may wait for more.
    fn score(&mut self, member: &Member, are_last: bool) {
        self.sieve.first_layers(&self.ranking.probe, member.shard.layers()[0], self.meter);
        if are_last || self.sieve.waiting() >= LOT_OF_SECONDS {
            self.sieve.second_layers(&self.ranking.probe, member, self.meter);
        }
        if self.goal.is_due(&self.sieve.found) {
            self.goal.prune(&mut self.sieve.found, &mut self.sieve.limit);
            self.move_cut();
        }
    }

    /// Brings the goal up to date.
    pub fn count(&mut self) {
        self.goal.count(&self.sieve.found, &mut self.sieve.limit);
        self.move_cut();
    }

    /// The key of the row that is likely to be the last hit.
    fn unhoped_cut(&self) -> Option<f32> {
        Some(self.goal.cut()? + self.sieve.cosine * self.goal.radius)
    }

    /// The key of the last hit is hardly greater than this. The rows that a search has found know better than any guess.
    fn reach(&self) -> f32 {
        let CellSearch { request, inquiry, .. } = self.search;
        if inquiry.is_first {
            let lead = inquiry.rule.reach_lead * self.goal.deviation();
            return self.unhoped_cut().map_or(f32::MAX, |cut| cut + lead);
        }
        let known = request.keys()(request.ceiling) - self.ranking.origin;
        ((known / self.stripe.tree.space.unit) as f32).next_up().min(f32::MAX)
    }

    /// Follows a change of the goal.
    pub fn move_cut(&mut self) {
        self.sieve.reach = self.reach();
        self.sieve.lean = self.search.inquiry.rule.sure_lean * self.sieve.cosine * self.goal.radius;
        self.sieve.least_limit = self.sieve.least_limit.min(self.sieve.limit);
        self.meter.lap(WorkKind::Odds, &|| (0, 0));
    }
}
