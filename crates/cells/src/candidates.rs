//! Probes a stripe's marks, and scores those that agree.

use itertools::Itertools;
use lakepin_blocks::Result;
use lakepin_nearest::{Probed, Reach, Sighting, Tier};
use lakepin_segment::vector::{CellId, Request};

use crate::codes::{First, Layer, end_of};
use crate::lanes::{append, with_lanes};
use crate::marks::{Gains, Mark, Marking};
use crate::matching::Matches;
use crate::picks::{Picks, Scored};
use crate::probe::Probe;
use crate::shard::Shard;
use crate::stripe::{Member, Stripe};
use crate::tree::Tree;

impl Stripe<'_> {
    /// What each of some `probes` finds in the segments that are asked, given each member's `matches`.
    pub fn probe(
        &self,
        request: &Request,
        matches: &[Matches],
        probes: &[lakepin_nearest::Probe],
    ) -> Result<Vec<Probed>> {
        self.check(request)?;
        let Some(marking) = self.tree.marking() else { return Ok(Vec::new()) };
        let scorer = Scorer::new(self.tree, marking, request);
        let probed = |probe: &lakepin_nearest::Probe| {
            let mut aim = marking.aim(self.number, probe.direction.values());
            let mut probed = Probed::default();
            for (member, matches) in self.members.iter().zip(matches) {
                let is_asked = member.indexes.iter().any(Option::is_some);
                let Some(lists) = member.shard.marks().filter(|_| is_asked) else { continue };
                for (tier, share) in Tier::ALL.into_iter().zip(probe.shares) {
                    let (reach, mut marks) = (self.reach(lists, tier), Vec::new());
                    let share = share * reach.times;
                    let [marks_read, lists_read] =
                        lists.probe(&mut aim, tier, share, probe.least_agreement, &mut marks);
                    probed.marks_read += marks_read;
                    probed.lists_read += lists_read;
                    marks.retain(|it| {
                        it.agreement >= probe.echo
                            || matches.count > 0 && matches.contains(it.entry)
                    });
                    if !marks.is_empty() {
                        scorer.add(member, matches, &marks, reach, &mut probed.sightings);
                    }
                }
            }
            probed.keep_best(probe);
            probed
        };
        Ok(probes.iter().map(probed).collect())
    }
}

/// Turns marks into sightings for one query.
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
        out: &mut Vec<Sighting>,
    ) {
        let (shard, terms, space) = (member.shard, self.probe.terms, &self.tree.space);
        let key = |score: f32| self.origin + f64::from(terms.key(score)) * space.unit;
        let firsts = shard.layers()[0].rows;
        for (mark, [of_group, of_centroid]) in marks.iter().zip(self.centroids(shard, marks)) {
            let (segment, cell) = shard.cell_of(mark.entry);
            let Some(segment) = member.indexes[segment as usize] else { continue };
            let first: First = end_of(firsts.get(mark.entry));
            let score = self.gains.score(mark, of_centroid);
            let arm = terms.arm(of_group);
            let error = self.gains.error(mark).hypot(space.error_of_codes(first.factor()) * arm);
            out.push(Sighting {
                cell: CellId { segment, cell },
                piece: mark.piece,
                tier: mark.tier,
                is_match: matches.count > 0 && matches.contains(mark.entry),
                agreement: mark.agreement,
                key: key(score),
                error: (key(score) - key(score - error)) as f32,
                centroid_key: key(terms.hope(of_centroid, first.radius(), 0.0)),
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
