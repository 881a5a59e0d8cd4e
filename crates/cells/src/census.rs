//! How many marks a stripe has, and how much of each shard a probe reads.

use lakepin_nearest::{Census, PROBED_POWER, Tier, TierReach};

use crate::marks::ShardMarks;
use crate::stripe::Stripe;

impl Stripe<'_> {
    pub(crate) fn lists(&self) -> impl Iterator<Item = &ShardMarks> {
        self.members.iter().filter_map(|member| member.shard.marks())
    }

    /// What marks it has.
    pub fn census(&self) -> Census {
        let long = self.tree.marking().map_or(0.0, |marking| marking.long);
        let of_shards = self.lists().map(|lists| Census {
            marks: Tier::ALL.map(|tier| lists.count(tier).into()),
            recurring: Tier::ALL.map(|it| lists.recurrence(it) * lists.count(it) as f32),
            inward: 0,
            sifted: 0,
            radial: lists.radial.into(),
            bytes: lists.bytes as u64,
            long,
        });
        let inward = self.members.iter().filter_map(|it| it.shard.inward(self.tree));
        let inward = inward.map(|it| Census {
            inward: it.lists.count().into(),
            sifted: it.sifted.into(),
            bytes: it.bytes() as u64,
            ..Census::default()
        });
        of_shards.chain(inward).sum()
    }

    /// How many marks of a `tier` its largest shard has.
    pub(crate) fn most_marks(&self, tier: Tier) -> u32 {
        self.lists().map(|it| it.count(tier)).fold(1, u32::max)
    }
}

/// The reach into a `tier` of some `lists`, of which the stripe's `largest` shard has so many marks. A smaller
/// shard's keys have fewer bits, so it takes a greater share to give its marks the same chance.
pub(crate) fn reach(lists: &ShardMarks, tier: Tier, largest: u32) -> TierReach {
    let smaller = largest as f32 / lists.count(tier).max(1) as f32;
    TierReach::new(lists.key_bits(tier), smaller.powf(PROBED_POWER))
}
