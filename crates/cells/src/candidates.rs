//! Probes a stripe's marks, and scores those that agree.
//!
//! All that is known of a mark lies in places of its own. So each step is a loop over all of a shard's marks, in
//! which their waits for the memory overlap.

use itertools::{Itertools, izip};
use lakepin_blocks::Result;
use lakepin_nearest::{Probed, Sighting, TIERS, Tier, TierReach};
use lakepin_segment::vector::{CellId, Request};

use crate::census::reach;
use crate::codes::{First, Layer, Second, end_of};
use crate::lanes::probe::CodeProbe;
use crate::lanes::{LANES, append, with_lanes};
use crate::marks::{Agreeing, Gains, MarkLists, Marking};
use crate::matching::Matches;
use crate::picks::{Picks, ScoredPicks};
use crate::shard::Shard;
use crate::stripe::{Member, Stripe};
use crate::tree::Tree;

impl Stripe<'_> {
    /// What each of some `probes` finds in the segments that are asked, given each member's `matches`.
    pub fn probe(
        &self,
        request: &Request,
        matches: &[Matches],
        probes: &[lakepin_nearest::MarkProbe],
    ) -> Result<Vec<Probed>> {
        self.check(request)?;
        let Some(marking) = self.tree.marking() else { return Ok(Vec::new()) };
        let scorer = Scorer::new(self.tree, marking, request);
        let largest = Tier::ALL.map(|tier| self.most_marks(tier));
        let probed = |probe: &lakepin_nearest::MarkProbe| {
            let mut aim = marking.aim(self.number, probe.direction.values());
            let (mut probed, mut marks) = (Probed::default(), Vec::new());
            for (member, matches) in self.members.iter().zip(matches) {
                let is_asked = member.indexes.iter().any(Option::is_some);
                let Some(lists) = member.shard.marks().filter(|_| is_asked) else { continue };
                let reaches = Tier::ALL.map(|tier| reach(lists, tier, largest[tier as usize]));
                let shares = std::array::from_fn(|tier| probe.shares[tier] * reaches[tier].times);
                marks.clear();
                let [marks_read, lists_read] =
                    lists.sift(&mut aim, shares, probe.least_agreement, &mut marks);
                probed.marks_read += marks_read;
                probed.lists_read += lists_read;
                let sifted = SiftedMarks::of(lists, &marks, matches, probe.echo);
                if !sifted.entries.is_empty() {
                    scorer.sight(member, lists, &sifted, reaches, |it| probed.offer(it, probe));
                }
            }
            probed.keep_best(probe);
            probed
        };
        Ok(probes.iter().map(probed).collect())
    }
}

/// Those of a shard's agreeing marks that are worth scoring.
struct SiftedMarks {
    numbers: Vec<u32>,
    entries: Vec<u32>,
    /// The agreement of each, and whether it may match.
    verdicts: Vec<(f32, bool)>,
}

impl SiftedMarks {
    /// The `marks` that may match, or that are echoes.
    fn of(lists: &MarkLists, marks: &Agreeing, matches: &Matches, echo: f32) -> Self {
        let entries = marks.iter().map(|(number, _)| lists.entry_of(*number)).collect_vec();
        let all = izip!(marks, &entries, matches.contain_each(&entries));
        let (numbers, entries, verdicts) = all
            .filter(|((_, agreement), _, is_match)| *is_match || *agreement >= echo)
            .map(|(&(number, agreement), &entry, is_match)| (number, entry, (agreement, is_match)))
            .multiunzip();
        Self { numbers, entries, verdicts }
    }
}

/// Turns marks into sightings for one query.
struct Scorer<'a> {
    tree: &'a Tree,
    probe: CodeProbe,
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

    /// Shows `seen` the sighting of each of the `sifted` marks of a `member` that has these `lists`.
    fn sight(
        &self,
        member: &Member,
        lists: &MarkLists,
        SiftedMarks { numbers, entries, verdicts }: &SiftedMarks,
        reaches: [TierReach; TIERS],
        mut seen: impl FnMut(Sighting),
    ) {
        let (shard, terms, space) = (member.shard, self.probe.terms, &self.tree.space);
        let key = |score: f32| self.origin + f64::from(terms.key(score)) * space.unit;
        let ([firsts, seconds], of_factor) = (shard.layers(), space.error_of_codes(1.0));
        let products = self.gains.products(lists.signs(), numbers);
        for (&number, &(agreement, is_match), product, [of_group, of_centroid]) in
            izip!(numbers, verdicts, products, self.centroids(shard, entries))
        {
            let mark = lists.mark(lists.tier_of(number), number, agreement);
            let first: First = end_of(firsts.rows.get(mark.entry));
            let second: Second = end_of(seconds.rows.get(mark.entry));
            let Some(segment) = member.indexes[second.segment as usize] else { continue };
            let score = self.gains.score(&mark, product, of_centroid);
            let errors =
                [self.gains.error(&mark), of_factor * first.factor() * terms.arm(of_group)];
            let error = errors.map(|it| f64::from(it).powi(2)).iter().sum::<f64>().sqrt() as f32;
            seen(Sighting {
                cell: CellId { segment, cell: second.cell() },
                piece: mark.piece,
                tier: mark.tier,
                length: mark.length(),
                is_match,
                agreement,
                key: key(score),
                error: (key(score) - key(score - error)) as f32,
                centroid_key: key(terms.hope(of_centroid, first.radius(), 0.0)),
                signs: mark.signs,
                reach: reaches[mark.tier as usize],
            });
        }
    }

    /// The scores of the group and the centroid of each of some `entries`.
    fn centroids(&self, shard: &Shard, entries: &[u32]) -> Vec<[f32; 2]> {
        let groups = shard.groups_of(entries);
        let parents = self.tree.groups.regions_of(&groups).map(|it| self.regions[it]).collect();
        let layers = self.tree.groups.layers(self.probe.terms.is_dot);
        let of_groups = self.scores(layers, Picks { codes: groups, parents });
        let picks = Picks { codes: entries.to_vec(), parents: of_groups.clone() };
        let own = self.scores(shard.layers(), picks);
        of_groups.into_iter().zip(own).map(Into::into).collect()
    }

    fn scores(&self, layers: [Layer; 2], mut picks: Picks) -> Vec<f32> {
        let (probe, mut scores) = (&self.probe, Vec::with_capacity(picks.len() + LANES));
        with_lanes!(probe, |lanes| picks.score_both(
            lanes,
            probe.terms,
            layers,
            #[inline(always)]
            |ScoredPicks { scores: own, count, .. }| append(&mut scores, own, count),
        ));
        scores
    }
}
