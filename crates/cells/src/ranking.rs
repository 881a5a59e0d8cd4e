//! The groups of one stripe, ranked for a query and handed out best first.

use itertools::Itertools;
use lakepin_segment::vectorised;

use crate::direction::direction;
use crate::lanes::probe::CodeProbe;
use crate::lanes::{LANES, Lanes, append, each, with_lanes};
use crate::picks::{LOT, Picks, ScoredPicks};
use crate::tree::Tree;

/// A group's best member is hoped to lean to the query by so many deviations.
const GROUP_LEAN: f32 = 3.0;
/// The hope at which a share of the groups ends comes from a sample of about so many.
const SAMPLED_GROUPS: usize = 1024;

pub struct EntryRanking {
    pub probe: CodeProbe,
    /// The score of each region.
    pub regions: Vec<f32>,
    /// What a key of zero stands for, as segments measure keys.
    pub origin: f64,
    /// The deviation of the cosine between a row's residual and the way to the query.
    pub lean: f32,
    /// See [`crate::space::Space::doubt`].
    pub doubt: f32,
    /// See [`crate::space::Space::error_along`].
    pub error: f32,
    /// The score and the hope of each group. The hopes fill their last lanes with NaN.
    pub scores: Vec<f32>,
    hopes: Vec<f32>,
    pub least_score: f32,
    /// Some of the hopes, ascending, each with its group.
    sample: Vec<(f32, u32)>,
    /// All groups up to this hope have been handed out.
    reached: f32,
}

impl EntryRanking {
    /// The groups of a `stripe` for a `rotated` query.
    pub fn new(tree: &Tree, stripe: u32, rotated: Vec<f32>) -> Self {
        let (point, origin) = tree.space.query(rotated);
        let ((probe, regions), doubt) = (tree.probe(&point), tree.space.doubt(&point));
        let error = tree.space.error_along(&point);
        let (lean, terms) = (lean(tree, point, &regions), probe.terms);
        let room = tree.groups.of_stripe(stripe).len() + LANES;
        let [mut scores, mut hopes] = [(); 2].map(|()| Vec::with_capacity(room));
        let (cosine, mut picks) = ((GROUP_LEAN * lean).min(1.0), Picks::with_room_for_a_lot());
        with_lanes!(&probe, |lanes| {
            for (region, score) in regions.iter().enumerate() {
                picks.extend(tree.groups.of_region(stripe as usize, region), *score);
                if picks.len() < LOT && region + 1 < regions.len() {
                    continue;
                }
                picks.score_both(
                    lanes,
                    terms,
                    tree.groups.layers(terms.is_dot),
                    #[inline(always)]
                    |ScoredPicks { scores: own, radii, count, .. }| {
                        append(&mut scores, own, count);
                        append(
                            &mut hopes,
                            each(|it| terms.hope(own[it], radii[it], cosine)),
                            count,
                        );
                    },
                );
            }
        });
        let sample = hopes.iter().copied().zip(0..).step_by(hopes.len() / SAMPLED_GROUPS + 1);
        let sample = sample.sorted_unstable_by(|a, b| a.0.total_cmp(&b.0)).collect();
        hopes.resize(hopes.len().next_multiple_of(LANES), f32::NAN);
        let (least_score, reached) = (least(&scores), f32::NEG_INFINITY);
        Self {
            probe,
            regions,
            origin,
            lean,
            doubt,
            error,
            scores,
            hopes,
            least_score,
            sample,
            reached,
        }
    }

    /// Whether the query lies further from every group than from the table's centre, or than rows do from that.
    /// Its nearest group is mostly in another stripe.
    pub fn is_remote(&self, tree: &Tree) -> bool {
        !self.probe.terms.is_dot
            && self.has_no_group_within(tree, self.probe.squared_length.min(1.0))
    }

    /// Whether every group of any stripe lies beyond a squared `reach`.
    pub fn has_no_group_within(&self, tree: &Tree, reach: f32) -> bool {
        self.least_score > reach && tree.groups.near(&self.probe, &self.regions, reach).0 > reach
    }

    /// Hands out those of the best `share` of the groups that are left, in the order of their numbers.
    pub fn up_to(&mut self, share: f32) -> Vec<u32> {
        let rank = (share * self.sample.len() as f32) as usize;
        let bound = self.sample.get(rank).map_or(f32::INFINITY, |it| it.0);
        let reached = std::mem::replace(&mut self.reached, bound);
        let mut groups = Vec::with_capacity((share.min(1.0) * self.hopes.len() as f32) as usize);
        with_lanes!(&self.probe, |lanes| {
            for (first, hopes) in (0..).step_by(LANES).zip(self.hopes.as_chunks().0) {
                let mask = lanes.at_most(*hopes, bound) & !lanes.at_most(*hopes, reached);
                let numbers = lanes.kept(each(|lane| first + lane as u32), mask);
                append(&mut groups, numbers, mask.count_ones() as usize);
            }
        });
        groups
    }

    /// Some groups from all over the ranking, best first, each after its hope.
    pub fn sampled_groups(&self) -> &[(f32, u32)] {
        &self.sample
    }

    pub fn is_left(&self, group: usize) -> bool {
        self.hopes[group] > self.reached
    }

    /// Hands out all that are left, without naming them.
    pub fn end(&mut self) {
        self.reached = f32::INFINITY;
    }

    pub fn has_ended(&self) -> bool {
        self.reached == f32::INFINITY
    }
}

vectorised! {
    /// NaN does not count.
    fn least(values: &[f32]) -> f32 {
        let ((chunks, rest), mut least) = (values.as_chunks::<64>(), [f32::MAX; 64]);
        for chunk in chunks {
            for lane in 0..64 {
                least[lane] = if chunk[lane] < least[lane] { chunk[lane] } else { least[lane] };
            }
        }
        least.iter().chain(rest).copied().fold(f32::MAX, f32::min)
    }
}

/// The deviation of the cosine between a row's residual and the way from its cell to `point`. Rows
/// spread more along some axes than along others, so it differs from query to query.
fn lean(tree: &Tree, mut point: Vec<f32>, region_scores: &[f32]) -> f32 {
    if tree.space.axis().is_none() {
        let nearest = region_scores.iter().position_min_by(|a, b| a.total_cmp(b)).unwrap_or(0);
        point
            .iter_mut()
            .zip(tree.groups.regions.get(nearest))
            .for_each(|(value, region)| *value -= region);
    }
    let cosines = tree.habits.residuals.products(&CodeProbe::new(&direction(&point), None));
    let variance =
        cosines.iter().map(|cosine| cosine * cosine).sum::<f32>() / cosines.len().max(1) as f32;
    variance.max((tree.dimensions as f32).recip() / 4.0).sqrt()
}
