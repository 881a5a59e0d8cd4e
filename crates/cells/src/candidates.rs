//! Probes a stripe's marks, and scores those that agree.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::Result;
use lakepin_segment::vector::{CellId, Piece, Request};
use serde::{Deserialize, Serialize};

use crate::census::Reach;
use crate::codes::{First, Layer, end_of};
use crate::compass::Direction;
use crate::lanes::{append, with_lanes};
use crate::marks::{Gains, Mark, Marking, Signs, TIERS, Tier};
use crate::matching::Matches;
use crate::picks::{Picks, Scored};
use crate::probe::Probe;
use crate::shard::Shard;
use crate::stripe::{Member, Stripe};
use crate::tree::Tree;

/// A probe returns at most so many candidates that do not match. They only show where to probe next.
const MOST_OTHERS: usize = 64;

/// What to look for among the marks. Lengths and keys are as segments measure them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MarkProbe {
    /// What they should agree with.
    pub direction: Direction,
    /// Between which depths each tier is read. One probe can go on where another ended.
    pub depths: [Range<f32>; TIERS],
    /// Stretches whose residuals are shorter are left out.
    pub shortest: f64,
    /// So are the marks that agree by fewer deviations of chance.
    pub least_agreement: f32,
    /// How many matching candidates are wanted at most.
    pub most: usize,
}

/// A mark that agrees with a probe.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    /// Its cell.
    pub cell: CellId,
    /// What of the cell it records.
    pub piece: Piece,
    /// Where it was filed.
    pub tier: Tier,
    /// Whether the cell may hold a match.
    pub is_match: bool,
    /// How far its signs agree with the probe, in deviations of chance.
    pub agreement: f32,
    /// An estimate of the key of an ordinary one of its rows.
    pub key: f64,
    /// One deviation of that estimate.
    pub error: f32,
    /// An estimate of the key of an ordinary row of its cell.
    pub centroid_key: f64,
    /// The length of its residual.
    pub length: f32,
    /// Its signs.
    pub signs: Signs,
    /// Tells what chance it had of being read.
    pub reach: Reach,
}

/// What a probe found in one stripe.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Probed {
    /// The matching candidates with the best keys, and a few others, best first.
    pub marks: Vec<Candidate>,
    /// How many more match.
    pub left_out: u32,
    /// How many marks it compared.
    pub marks_read: u64,
    /// In how many lists.
    pub lists_read: u64,
}

impl Stripe<'_> {
    /// The candidates of a `probe` in the segments that are asked, given each member's `matches`.
    pub fn probe(
        &self,
        request: &Request,
        matches: &[Matches],
        probe: &MarkProbe,
    ) -> Result<Probed> {
        self.check(request)?;
        let Some(marking) = self.tree.marking() else { return Ok(Probed::default()) };
        let (mut aim, share) = (marking.aim(self.number, &probe.direction.0), self.shares());
        let (scorer, mut probed) = (Scorer::new(self.tree, marking, request), Probed::default());
        let is_long = |tier: Tier, length: f32| {
            tier.is_of_offsets() || f64::from(length) * self.tree.space.unit >= probe.shortest
        };
        for (member, matches) in self.members.iter().zip(matches) {
            let is_asked = member.indexes.iter().any(Option::is_some);
            let Some(lists) = member.shard.marks().filter(|_| is_asked) else { continue };
            for tier in Tier::ALL.into_iter().filter(|tier| is_long(*tier, lists.longest(*tier))) {
                let (depths, share, mut marks) =
                    (&probe.depths[tier as usize], share(lists, tier), Vec::new());
                let shares = depths.start * share..depths.end * share;
                let [marks_read, lists_read] =
                    lists.probe(&mut aim, tier, &shares, probe.least_agreement, &mut marks);
                probed.marks_read += marks_read;
                probed.lists_read += lists_read;
                marks.retain(|mark| is_long(tier, mark.length));
                if !marks.is_empty() {
                    let reach = Reach::new(lists, tier, share);
                    scorer.add(member, matches, &marks, reach, &mut probed.marks);
                }
            }
        }
        probed.keep_best(probe.most, self.census().times(self.tree.stripes).echo());
        Ok(probed)
    }
}

impl Probed {
    /// Of those that do not match, the ones that agree as an `echo` does come first.
    fn keep_best(&mut self, most: usize, echo: f32) {
        let by_key = |a: &Candidate, b: &Candidate| a.key.total_cmp(&b.key);
        let (mut kept, others): (Vec<_>, Vec<_>) = self.marks.drain(..).partition(|it| it.is_match);
        if kept.len() > most {
            self.left_out = kept.select_nth_unstable_by(most, by_key).2.len() as u32 + 1;
            kept.truncate(most);
        }
        kept.extend(others.into_iter().k_smallest_relaxed_by(MOST_OTHERS, |a, b| {
            b.agreement.min(echo).total_cmp(&a.agreement.min(echo)).then(by_key(a, b))
        }));
        kept.sort_unstable_by(by_key);
        self.marks = kept;
    }
}

/// Turns marks into candidates for one query.
struct Scorer<'a> {
    tree: &'a Tree,
    probe: Probe,
    regions: Vec<f32>,
    origin: f64,
    gains: Gains,
}

impl<'a> Scorer<'a> {
    fn new(tree: &'a Tree, marking: &Marking, request: &Request) -> Self {
        let rotated = request.rotated();
        let gains = Gains::new(&tree.space, marking, &rotated);
        let (point, origin) = tree.space.query(rotated);
        let (probe, regions) = tree.probe(&point);
        Self { tree, probe, regions, origin, gains }
    }

    fn add(
        &self,
        member: &Member,
        matches: &Matches,
        marks: &[Mark],
        reach: Reach,
        out: &mut Vec<Candidate>,
    ) {
        let (shard, terms, space) = (member.shard, self.probe.terms, &self.tree.space);
        let key = |score: f32| self.origin + f64::from(terms.key(score)) * space.unit;
        let firsts = shard.layers()[0].rows;
        for (mark, [of_group, of_centroid]) in marks.iter().zip(self.centroids(shard, marks)) {
            let (segment, cell) = shard.cell_of(mark.entry);
            let Some(segment) = member.indexes[segment as usize] else { continue };
            let first: First = end_of(firsts.get(mark.entry));
            let score = self.gains.score(mark, of_centroid);
            let arm = if terms.is_dot { 1.0 } else { 2.0 * of_group.abs().sqrt() };
            let error = self.gains.error(mark).hypot(space.error_of_codes(first.factor()) * arm);
            out.push(Candidate {
                cell: CellId { segment, cell },
                piece: mark.piece,
                tier: mark.tier,
                is_match: matches.count > 0 && matches.contains(mark.entry),
                agreement: mark.agreement,
                key: key(score),
                error: (key(score) - key(score - error)) as f32,
                centroid_key: key(terms.hope(of_centroid, first.radius(), 0.0)),
                length: (f64::from(mark.length) * space.unit) as f32,
                signs: mark.signs,
                reach,
            });
        }
    }

    /// The scores of each mark's group and centroid.
    fn centroids(&self, shard: &Shard, marks: &[Mark]) -> Vec<[f32; 2]> {
        let groups = marks.iter().map(|mark| shard.group_of(mark.entry)).collect_vec();
        let parents =
            groups.iter().map(|it| self.regions[self.tree.groups.region_of(*it)]).collect();
        let layers = self.tree.groups.layers(self.probe.terms.is_dot);
        let of_groups = self.scores(layers, Picks { codes: groups, parents });
        let codes = marks.iter().map(|mark| mark.entry).collect();
        let own = self.scores(shard.layers(), Picks { codes, parents: of_groups.clone() });
        of_groups.into_iter().zip(own).map(Into::into).collect()
    }

    fn scores(&self, layers: [Layer; 2], mut picks: Picks) -> Vec<f32> {
        let (probe, mut scores) = (&self.probe, Vec::new());
        with_lanes!(probe, |lanes| picks.score_both(
            lanes,
            probe.terms,
            (layers, 0),
            #[inline(always)]
            |Scored { scores: own, count, .. }, _| append(&mut scores, own, count),
        ));
        scores
    }
}
