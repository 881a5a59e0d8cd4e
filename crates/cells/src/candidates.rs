//! Probes a stripe's marks, and scores those that agree.
//!
//! All that is known of a mark lies in places of its own. So each step is a loop over all of a shard's marks, in
//! which their waits for the memory overlap.

use std::sync::Arc;

use itertools::{Itertools, izip};
use lakepin_blocks::Result;
use lakepin_nearest::{MarkProbe, Probed, Sighting, TIERS, Tier, TierReach};
use lakepin_segment::vector::{CellId, Request};

use crate::census::reach;
use crate::codes::{First, Layer, Second, end_of};
use crate::lanes::probe::CodeProbe;
use crate::lanes::{LANES, append, with_lanes};
use crate::marks::{EntryMark, Gains, MarkLists, Marking, StripeProbe};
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
        probes: &[MarkProbe],
    ) -> Result<Vec<Probed>> {
        self.check(request)?;
        let Some(marking) = self.tree.marking() else { return Ok(Vec::new()) };
        let scorer = Scorer::new(self.tree, marking, request);
        let largest = Tier::ALL.map(|tier| self.most_marks(tier));
        let marked = self.members.iter().zip(matches).filter_map(|(member, matches)| {
            let marks = member.shard.marks().filter(|_| member.is_asked())?;
            let reaches = Tier::ALL.map(|tier| reach(marks, tier, largest[tier as usize]));
            let (lists, shard) = marks.place();
            Some(MarkedMember { member, matches, lists, shard, reaches })
        });
        let marked = marked.collect_vec();
        let probed = |probe: &MarkProbe| {
            let mut probed = Probed::default();
            let mut aim = marking.aim(self.number, probe.direction.values());
            for (own, marks) in marked.iter().zip(agreeing(&marked, &mut aim, probe, &mut probed)) {
                let sifted = SiftedMarks::of(&marks, own.matches, probe.echo);
                let MarkedMember { member, lists, reaches, .. } = own;
                scorer.sight((member, lists, reaches), &sifted, |_, it| probed.offer(it, probe));
            }
            probed.keep_best(probe);
            probed
        };
        Ok(probes.iter().map(probed).collect())
    }
}

/// A member whose marks are to be probed.
struct MarkedMember<'a> {
    member: &'a Member<'a>,
    matches: &'a Matches,
    lists: Arc<MarkLists>,
    /// Which of their shards it is.
    shard: usize,
    reaches: [TierReach; TIERS],
}

/// The marks of each of some `members` that agree with a `probe`. What it reads is counted in `probed`.
fn agreeing(
    members: &[MarkedMember],
    aim: &mut StripeProbe,
    probe: &MarkProbe,
    probed: &mut Probed,
) -> Vec<Vec<EntryMark>> {
    let mut all = vec![Vec::new(); members.len()];
    for lists in members.iter().map(|it| &it.lists).unique_by(|it| Arc::as_ptr(it)) {
        let sharing = members.iter().enumerate().filter(|(_, it)| Arc::ptr_eq(&it.lists, lists));
        let (mut shares, mut marks) = (vec![[0.0; TIERS]; lists.shards()], Vec::new());
        for (_, own) in sharing.clone() {
            shares[own.shard] = std::array::from_fn(|it| probe.shares[it] * own.reaches[it].times);
        }
        let [marks_read, lists_read] = lists.sift(aim, &shares, probe.least_agreement, &mut marks);
        probed.marks_read += marks_read;
        probed.lists_read += lists_read;
        let mut by_shard = lists.by_shard(&marks);
        sharing.for_each(|(index, own)| all[index] = std::mem::take(&mut by_shard[own.shard]));
    }
    all
}

/// Those of a shard's agreeing marks that are worth scoring.
pub struct SiftedMarks {
    numbers: Vec<u32>,
    entries: Vec<u32>,
    /// The agreement of each, and whether it may match.
    verdicts: Vec<(f32, bool)>,
}

impl SiftedMarks {
    /// The `marks` that may match, or that are echoes.
    pub fn of(marks: &[EntryMark], matches: &Matches, echo: f32) -> Self {
        let entries = marks.iter().map(|mark| mark.entry).collect_vec();
        let (numbers, entries, verdicts) = izip!(marks, matches.contain_each(&entries))
            .filter(|(mark, is_match)| *is_match || mark.agreement >= echo)
            .map(|(mark, is_match)| (mark.number, mark.entry, (mark.agreement, is_match)))
            .multiunzip();
        Self { numbers, entries, verdicts }
    }
}

/// Turns marks into sightings for one query.
pub struct Scorer<'a> {
    tree: &'a Tree,
    probe: CodeProbe,
    regions: Vec<f32>,
    origin: f64,
    gains: Gains,
}

impl<'a> Scorer<'a> {
    pub fn new(tree: &'a Tree, marking: &Marking, request: &Request) -> Self {
        let rotated = request.rotated();
        let gains = Gains::new(&tree.space, marking, &rotated);
        let (point, origin) = tree.space.query(rotated);
        let (probe, regions) = tree.probe(&point);
        Self { tree, probe, regions, origin, gains }
    }

    /// Shows `seen` the number and the sighting of each of the `sifted` marks of a member.
    pub fn sight(
        &self,
        (member, lists, reaches): (&Member, &MarkLists, &[TierReach; TIERS]),
        SiftedMarks { numbers, entries, verdicts }: &SiftedMarks,
        mut seen: impl FnMut(u32, Sighting),
    ) {
        if entries.is_empty() {
            return;
        }
        let (shard, terms, space) = (member.shard, self.probe.terms, &self.tree.space);
        let key = |score: f32| self.origin + f64::from(terms.key(score)) * space.unit;
        let ([firsts, seconds], of_factor) = (shard.layers(), space.error_of_codes(1.0));
        let products = self.gains.products(lists.signs(), numbers);
        for (&number, &entry, &(agreement, is_match), product, [of_group, of_centroid]) in
            izip!(numbers, entries, verdicts, products, self.centroids(shard, entries))
        {
            let mark = lists.mark(lists.tier_of(number), number, agreement);
            let first: First = end_of(firsts.rows.get(entry));
            let second: Second = end_of(seconds.rows.get(entry));
            let Some(segment) = member.indexes[second.segment as usize] else { continue };
            let score = self.gains.score(&mark, product, of_centroid);
            let errors =
                [self.gains.error(&mark), of_factor * first.factor() * terms.arm(of_group)];
            let error = errors.map(|it| f64::from(it).powi(2)).iter().sum::<f64>().sqrt() as f32;
            seen(
                number,
                Sighting {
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
                },
            );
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
