//! Tells without a read that a shard of the key index lacks a key, as all runs but one mostly do.

use lakepin_blocks::{ObjectRef, Reads};
use tokio::sync::Semaphore;

use crate::Result;
use crate::key_run::{self, Shard};
use crate::site::Site;

/// A shard is held whole while its filter is made, so few are made at once.
static TURNS: Semaphore = Semaphore::const_new(2);

/// A Bloom filter in which each key has six bits of one word. It errs for about one key in 200.
pub struct KeyFilter(Vec<u64>);

impl KeyFilter {
    /// Its size.
    pub const BYTES_A_KEY: u64 = 2;

    /// That of a stored shard.
    pub async fn read(site: &Site, object: ObjectRef) -> Result<Self> {
        let _turn = TURNS.acquire().await;
        let bytes = site.get_verified(object).await?;
        let make = move || {
            let reads = Reads::of_objects([(object.id, bytes)]);
            let all = [key_run::entries_in(0, 1)];
            Ok(Self::of(&reads.header::<Shard>(object)?.find(&reads, object, &all)?))
        };
        tokio::task::spawn_blocking(make).await?
    }

    fn of(entries: &[u128]) -> Self {
        let words = (entries.len() * Self::BYTES_A_KEY as usize).div_ceil(size_of::<u64>());
        let mut filter = Self(vec![0; words.max(1)]);
        for &entry in entries {
            let (word, bits) = filter.place(entry);
            filter.0[word] |= bits;
        }
        filter
    }

    /// False only if no entry has the key of this one.
    pub fn may_hold(&self, entry: u128) -> bool {
        let (word, bits) = self.place(entry);
        self.0[word] & bits == bits
    }

    /// The leading bits of a shard's entries are alike, and the last 32 are no part of the key.
    fn place(&self, entry: u128) -> (usize, u64) {
        let word = (u64::from((entry >> 32) as u32) * self.0.len() as u64) >> 32;
        let bits = (0..6).map(|index| 1 << (entry >> (64 + 6 * index) & 63));
        (word as usize, bits.fold(0, |all, bit| all | bit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_keeps_every_key_and_rules_out_nearly_all_others() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut keys = || (0..100_000).map(|_| random.u128(key_run::entries_in(5, 1024))).collect();
        let (held, others): (Vec<_>, Vec<_>) = (keys(), keys());
        let filter = KeyFilter::of(&held);
        assert!(held.iter().all(|entry| filter.may_hold(key_run::entry(*entry, 0))));
        let wrong = others.iter().filter(|entry| filter.may_hold(**entry)).count();
        assert!(wrong < 700, "{wrong}");
        assert!(!KeyFilter::of(&[]).may_hold(held[0]));
    }
}
