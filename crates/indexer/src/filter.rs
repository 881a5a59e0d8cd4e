//! Tells without a read that a shard lacks a hash, as the shards of all runs but one mostly do.

use bytes::Bytes;

/// A Bloom filter in which each hash has six bits of one word. It errs for about one in 200.
/// The ledger stores it, so it must not change.
pub struct Filter(Vec<u64>);

impl Filter {
    /// Its size.
    pub const BYTES_A_HASH: u64 = 2;

    /// That of some `hashes`.
    pub fn of(hashes: impl ExactSizeIterator<Item = u128>) -> Self {
        let words = (hashes.len() * Self::BYTES_A_HASH as usize).div_ceil(size_of::<u64>());
        let mut filter = Self(vec![0; words.max(1)]);
        for hash in hashes {
            let (word, bits) = filter.place(hash);
            filter.0[word] |= bits;
        }
        filter
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// Its words, in little-endian order.
    pub fn to_bytes(&self) -> Bytes {
        self.0.iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    /// False only if none of its hashes has the upper 96 bits of this one.
    pub fn may_hold(&self, hash: u128) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits == bits
    }

    /// The leading bits of a shard's hashes are alike, and the last 32 are no part of a key.
    fn place(&self, hash: u128) -> (usize, u64) {
        let word = (u64::from((hash >> 32) as u32) * self.0.len() as u64) >> 32;
        let bits = (0..6).map(|index| 1 << (hash >> (64 + 6 * index) & 63));
        (word as usize, bits.fold(0, |all, bit| all | bit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key_run;

    #[test]
    fn a_filter_keeps_every_key_and_rules_out_nearly_all_others() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut keys = || (0..100_000).map(|_| random.u128(key_run::entries_in(5, 1024))).collect();
        let (held, others): (Vec<_>, Vec<_>) = (keys(), keys());
        let filter = Filter::from_bytes(&Filter::of(held.iter().copied()).to_bytes());
        assert!(held.iter().all(|entry| filter.may_hold(key_run::entry(*entry, 0))));
        let wrong = others.iter().filter(|entry| filter.may_hold(**entry)).count();
        assert!(wrong < 700, "{wrong}");
        assert!(!Filter::of(std::iter::empty()).may_hold(held[0]));
    }
}
