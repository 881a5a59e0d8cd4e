//! How deep a query that belongs to no scene must probe the marks, before any witness asks for more.
//!
//! Such a query may be a thing itself, as a prompt is, or be made of residuals, as a difference of rows is. The
//! further its hits lie from the ordinary cells, the clearer a mark must be to hold one, and the fewer lists will do.
//!
//! A thing that lasts for a whole cell lies in that cell's offset, in a group of any rank. A large table's stripes open
//! only a part of their groups, so the offsets are probed for it too.

use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{Metric, Request};

use crate::marks::{MOST_AXES, TIERS, Tier};
use crate::probes::Bearings;
use crate::rule::Rule;

/// The share of each tier that a probe reads.
type Shares = [f32; TIERS];

/// A `rule`, made to suit vectors of so many `dimensions`. The longer they are, the less chance lifts a row, and the
/// more hits are owed to a thing that only a mark shows.
pub(crate) fn for_length(rule: Rule, dimensions: usize) -> Rule {
    let further = (1.0 - MOST_AXES as f32 / dimensions as f32).max(0.0);
    Rule { remote_chance: rule.remote_chance + further * (1.0 - rule.remote_chance), ..rule }
}

/// Works out such shares for one query.
pub(crate) struct ProbeDepth<'a> {
    pub bearings: &'a Bearings,
    pub rule: &'a Rule,
}

impl ProbeDepth<'_> {
    /// Some `shares`, made enough to find the residuals that a remote query is made of.
    pub fn for_own_residuals(&self, shares: Shares) -> Shares {
        self.for_own(Tier::Offsets, self.for_own(Tier::Bulk, shares))
    }

    /// The same for those of the sort that has this `bulk`.
    fn for_own(&self, bulk: Tier, shares: Shares) -> Shares {
        let Rule { clearness, remote_chance, offset_chance, .. } = *self.rule;
        let chance = if bulk.is_of_offsets() { offset_chance } else { remote_chance };
        if self.bearings.is_remote {
            self.deepened(bulk, shares, clearness, chance)
        } else {
            shares
        }
    }

    /// Some `shares`, made enough for all that could take a row from the key of an `ordinary` cell to the `cut`.
    /// Cells have this `deviation` from that key.
    pub fn for_hits(
        &self,
        mut shares: Shares,
        request: &Request,
        [ordinary, deviation]: [f64; 2],
        cut: f64,
    ) -> Shares {
        let (Bearings { floors, reach, group_length, .. }, rule) = (self.bearings, self.rule);
        let (rotated, is_dot) = (request.rotated(), request.metric == Metric::Dot);
        let length_from = |key: f64| {
            let arm = if is_dot { dot(&rotated, &rotated).sqrt() } else { key.midpoint(cut) };
            ((key - cut) * (arm / group_length)).max(0.0)
        };
        // A probe finds the marks that have its whitened direction. Those are short along axes where rows hardly move.
        let thing_from =
            |key: f64| (length_from(key) / group_length) as f32 * self.bearings.whitened_length;
        let long = (floors[Tier::Long as usize] * floors[Tier::Longest as usize]).sqrt();
        for (bulk, long) in
            [(Tier::Bulk, long), (Tier::Offsets, floors[Tier::LongOffsets as usize])]
        {
            if thing_from(ordinary - 2.0 * deviation) <= rule.remote_lift * long {
                shares = self.for_own(bulk, shares);
            }
        }
        // Rows that go further its way than the query does come no nearer to it.
        if !is_dot && length_from(ordinary) > *group_length {
            return shares;
        }
        let thing = thing_from(ordinary);
        let cosine = thing / thing.hypot(floors[Tier::Long as usize]).max(f32::MIN_POSITIVE);
        match reach.chance(cosine, shares[Tier::Bulk as usize]) < rule.fair_chance {
            true => self.deepened(Tier::Bulk, shares, cosine, rule.faint_chance),
            false => shares,
        }
    }

    /// Some `shares`, made enough to have this `chance` at a mark that has this `cosine`, in a `bulk` and the
    /// tiers of its sort.
    fn deepened(&self, bulk: Tier, mut shares: Shares, cosine: f32, chance: f32) -> Shares {
        let is_enough = |share| self.bearings.reach.chance(cosine, share) >= chance;
        let least = least_share(shares[bulk as usize], is_enough).unwrap_or(1.0);
        for tier in Tier::ALL.into_iter().filter(|it| it.is_of_offsets() == bulk.is_of_offsets()) {
            shares[tier as usize] = shares[tier as usize].max(least);
        }
        shares
    }
}

/// Doubles a `first` share until it is enough, unless even all marks are not.
pub(crate) fn least_share(first: f32, is_enough: impl Fn(f32) -> bool) -> Option<f32> {
    let double = |share: &f32| (*share < 1.0).then(|| (2.0 * share).clamp(f32::EPSILON, 1.0));
    std::iter::successors(Some(first), double).find(|share| is_enough(*share))
}

#[cfg(test)]
mod tests {
    use lakepin_segment::vector::Approximate;

    use super::*;
    use crate::{Census, Direction, Seed, TierReach};

    const FIRST: Shares = [0.0005; TIERS];

    /// H953.
    #[test]
    fn a_share_of_nothing_grows_too() {
        assert_eq!(least_share(0.0, |share| share > 0.2), Some(0.25));
        assert_eq!(least_share(0.0, |_| false), None);
    }

    /// The share of the bulk for a prompt whose last hit lies a `gap` before ordinary cells, among residuals of 0.3.
    /// Whitening makes the prompt so many `times` longer than it does those.
    fn share_at(gap: f64, times: f32) -> f32 {
        let seed = Seed { direction: Direction::of(vec![1.0]), full_agreement: 12.0 };
        let request = Request {
            query: Approximate { values: vec![1.0; 64], error: 0.0 },
            from_examples: None,
            metric: Metric::Dot,
            limit: 10,
            ceiling: f64::INFINITY,
            exhaustive: false,
        };
        let length = dot(&request.rotated(), &request.rotated()).sqrt();
        let bearings = Bearings {
            census: Census { long: 0.3, ..Census::default() },
            reach: TierReach::new([6; 3].into_iter(), 1.0),
            floors: [0.3; TIERS],
            matching_share: 1.0,
            from_cell: seed.clone(),
            residual_length: length,
            from_group: seed.clone(),
            group_length: length,
            whitened_length: times * length as f32,
            from_centres: vec![seed.clone()],
            nearest_centre: None,
            centre_distance: length,
            of_product: Some(seed),
            is_remote: true,
            lacks_scene: true,
        };
        let depth = ProbeDepth { bearings: &bearings, rule: &Rule::USUAL };
        depth.for_hits(FIRST, &request, [0.0, 0.05], -gap)[Tier::Bulk as usize]
    }

    #[test]
    fn faint_hits_need_many_lists_and_far_ones_no_more() {
        let shares = [0.05, 0.12, 0.3, 0.4, 1.0].map(|gap| share_at(gap, 1.0));
        assert!(shares.is_sorted_by(|a, b| a >= b), "{shares:?}");
        assert!(shares[1] > 0.2 && shares[2] > 0.04 && shares[3] < 0.02, "{shares:?}");
        assert_eq!(shares[4], FIRST[0]);
    }

    #[test]
    fn a_query_along_axes_where_rows_hardly_move_is_not_made_of_their_residuals() {
        assert!(share_at(0.3, 1.0) > 0.04 && share_at(0.3, 1.4) < 0.02);
    }
}
