//! How many marks a stripe has, and how much of each shard a probe reads.

use lakepin_nearest::{Census, PROBED_POWER, Reach, Tier};

use crate::marks::Lists;
use crate::stripe::Stripe;

impl Stripe<'_> {
    pub(crate) fn lists(&self) -> impl Iterator<Item = &Lists> {
        self.members.iter().filter_map(|member| member.shard.marks())
    }

    /// What marks it has.
    pub fn census(&self) -> Census {
        let long = self.tree.marking().map_or(0.0, |marking| marking.long);
        let of_shards = self.lists().map(|lists| Census {
            marks: Tier::ALL.map(|tier| lists.count(tier).into()),
            recurring: Tier::ALL.map(|it| lists.recurrence(it) * lists.count(it) as f32),
            inward: lists.inward.into(),
            bytes: lists.bytes() as u64,
            long,
        });
        of_shards.sum()
    }

    /// The reach into a tier of some of its `lists`. A smaller shard's keys have fewer bits, so it takes a
    /// greater share to give its marks the same chance.
    pub(crate) fn reach(&self, lists: &Lists, tier: Tier) -> Reach {
        let largest = self.lists().map(|it| it.count(tier)).fold(1, u32::max);
        let smaller = largest as f32 / lists.count(tier).max(1) as f32;
        Reach::new(lists.key_bits(tier), smaller.powf(PROBED_POWER))
    }
}
