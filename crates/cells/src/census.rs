//! How many marks a stripe has, and what share of them a probe of some depth reads.

use std::ops::{Add, Range};

use lakepin_nearest::chance_below;
use serde::{Deserialize, Serialize};

use crate::marks::{Lists, TIERS, Tier};
use crate::stripe::Stripe;

/// Of each tier, a probe of depth 1 reads so many times this power of the table's marks.
const BUDGET: (f32, f32) = (32.0, 0.4);
/// It reads so many times more of the stretches' bulk.
const BULK_DEPTH: f32 = 4.0;
/// A tier recurs if this share of its marks have an echo.
const RECURRING_SHARE: f32 = 0.02;

/// The marks of some stripes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// How many each tier has.
    pub marks: [u64; TIERS],
    /// How many entries lie in shards that have no marks.
    pub unmarked_entries: u64,
    /// The memory that the marks take.
    pub bytes: u64,
    /// How many marks of each tier have an echo.
    recurring: [f32; TIERS],
    long: f32,
}

impl Census {
    /// The share of a tier's marks that another of their shard, in another group and episode, is like
    /// beyond all chance.
    pub fn recurrence(&self, tier: Tier) -> f32 {
        self.recurring[tier as usize] / self.marks[tier as usize].max(1) as f32
    }

    /// Whether a tier is more than noise.
    pub fn recurs(&self, tier: Tier) -> bool {
        self.recurrence(tier) >= RECURRING_SHARE
    }

    /// The length that one stretch's residual in 50 exceeds.
    pub fn long(&self) -> f64 {
        self.long.into()
    }

    /// The agreement that chance gives any of the marks in one probe of ten.
    pub fn echo(&self) -> f32 {
        exceeded_with(0.1 / self.marks.iter().sum::<u64>().max(1) as f32)
    }

    /// That of so many `stripes` like these.
    pub fn times(self, stripes: u32) -> Self {
        (1..stripes).fold(self, |sum, _| sum + self)
    }
}

impl Add for Census {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            marks: std::array::from_fn(|tier| self.marks[tier] + other.marks[tier]),
            unmarked_entries: self.unmarked_entries + other.unmarked_entries,
            bytes: self.bytes + other.bytes,
            recurring: std::array::from_fn(|tier| self.recurring[tier] + other.recurring[tier]),
            long: self.long.max(other.long),
        }
    }
}

/// How much a probe sees of one tier of one shard.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    /// The share of the lists that it reads at depth 1.
    pub(crate) share: f32,
    /// By how many deviations a mark's own list stands out for its own direction.
    lead: f32,
}

impl Reach {
    pub(crate) fn new(lists: &Lists, tier: Tier, share: f32) -> Self {
        // The greatest of n draws is expected where each has the chance 0.56 / n.
        let leads = lists.key_bits(tier).map(|bits| exceeded_with(0.56 / (1 << bits) as f32));
        let parts = lists.key_bits(tier).count().max(1) as f32;
        Self { share, lead: leads.sum::<f32>() / parts.sqrt() }
    }

    /// The chance that a probe to some `depth` reads a mark whose residual has this `cosine` with it.
    pub fn chance(self, cosine: f32, depth: f32) -> f32 {
        let (share, cosine) = (self.share * depth, cosine.clamp(-1.0, 1.0));
        if share <= 0.0 || share >= 1.0 {
            return share.clamp(0.0, 1.0);
        }
        let deviation = (1.0 - 0.95 * cosine * cosine).sqrt();
        chance_below((cosine * self.lead - exceeded_with(share)) / deviation)
    }
}

/// What a standard normal value exceeds with this `chance`.
fn exceeded_with(chance: f32) -> f32 {
    let halve = |value: f32, step| {
        value + (4.0 / (1 << step) as f32).copysign(chance_below(-value) - chance)
    };
    (0..12).fold(0.0, halve)
}

impl Stripe<'_> {
    /// What marks it has.
    pub fn census(&self) -> Census {
        let long = self.tree.marking().map_or(0.0, |marking| marking.long);
        let of_shards = self.members.iter().map(|member| match member.shard.marks() {
            Some(lists) => Census {
                marks: Tier::ALL.map(|tier| lists.count(tier).into()),
                recurring: Tier::ALL.map(|it| lists.recurrence(it) * lists.count(it) as f32),
                unmarked_entries: 0,
                bytes: lists.bytes() as u64,
                long,
            },
            None => Census { unmarked_entries: member.shard.entries().into(), ..Census::default() },
        });
        of_shards.fold(Census::default(), Add::add)
    }

    /// About how many marks a probe between these `depths` reads.
    pub fn marks_to_read(&self, depths: &[Range<f32>; TIERS]) -> u64 {
        let (share, mut marks) = (self.shares(), 0.0);
        for lists in self.members.iter().filter_map(|member| member.shard.marks()) {
            for (tier, depths) in Tier::ALL.into_iter().zip(depths) {
                let up_to = |depth: f32| (share(lists, tier) * depth).min(1.0);
                marks +=
                    (up_to(depths.end) - up_to(depths.start)).max(0.0) * lists.count(tier) as f32;
            }
        }
        marks as u64
    }

    /// The share of a tier of some of its lists that a probe of depth 1 reads. A smaller shard's keys have fewer
    /// bits, so it takes a greater share to give its marks the same chance.
    pub(crate) fn shares(&self) -> impl Fn(&Lists, Tier) -> f32 + use<> {
        let marks = self.census().marks.map(|marks| marks as f32 * self.tree.stripes as f32);
        let budget = BUDGET.0 * marks.iter().sum::<f32>().powf(BUDGET.1);
        let lists = || self.members.iter().filter_map(|member| member.shard.marks());
        let largest = Tier::ALL.map(|tier| lists().map(|it| it.count(tier)).fold(1, u32::max));
        move |lists, tier| {
            let smaller = largest[tier as usize] as f32 / lists.count(tier).max(1) as f32;
            let budget = budget * if tier == Tier::Bulk { BULK_DEPTH } else { 1.0 };
            budget / marks[tier as usize].max(1.0) * smaller.powf(BUDGET.1)
        }
    }
}
