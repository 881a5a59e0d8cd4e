//! The ids of words of up to 16 bytes, in a table whose memory can be asked for ahead of a look-up.
//!
//! A megabyte of vectors passes through the processor's cache between two batches of texts, so most words
//! of a batch would wait for the memory, one after another.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

use crate::prefetch;

/// No word is empty, so this is the key of none.
const FREE: u128 = 0;

/// Its alignment lets it take 20 bytes, so that more of them stay in the processor's cache.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
struct Slot {
    key: u128,
    id: u32,
}

/// A key lies in the first free slot from that of its hash on. At least half of the slots are free.
pub(super) struct ShortWords {
    slots: Vec<Slot>,
    len: usize,
    hasher: RandomState,
}

impl Default for ShortWords {
    fn default() -> Self {
        Self { slots: vec![Slot::default(); 16], len: 0, hasher: RandomState::default() }
    }
}

impl ShortWords {
    #[inline(always)]
    pub fn prefetch(&self, key: u128) {
        prefetch(std::slice::from_ref(&self.slots[self.home_of(key)]));
    }

    #[inline(always)]
    pub fn get(&self, key: u128) -> Option<u32> {
        let slot = self.slots[self.place_of(key)];
        ({ slot.key } != FREE).then_some(slot.id)
    }

    /// Adds a `key` that it lacks.
    pub fn insert(&mut self, key: u128, id: u32) {
        self.len += 1;
        if 2 * self.len > self.slots.len() {
            let doubled = vec![Slot::default(); 2 * self.slots.len()];
            let old = std::mem::replace(&mut self.slots, doubled);
            old.into_iter().filter(|slot| { slot.key } != FREE).for_each(|slot| self.put(slot));
        }
        self.put(Slot { key, id });
    }

    fn put(&mut self, slot: Slot) {
        let place = self.place_of(slot.key);
        self.slots[place] = slot;
    }

    #[inline(always)]
    fn home_of(&self, key: u128) -> usize {
        // The top bits of this product depend on all bits of the hash.
        let mixed = self.hasher.hash_one(key).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        (mixed >> (u64::BITS - self.slots.len().trailing_zeros())) as usize
    }

    /// Where a `key` is, or would go.
    #[inline(always)]
    fn place_of(&self, key: u128) -> usize {
        let mut place = self.home_of(key);
        while { self.slots[place].key } != key && { self.slots[place].key } != FREE {
            place = (place + 1) & (self.slots.len() - 1);
        }
        place
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn it_equals_a_hash_map() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut words, mut expected) = (ShortWords::default(), HashMap::new());
        for id in 0..50_000 {
            let key = rng.u128(1..200) << rng.u32(..120);
            assert_eq!(words.get(key), expected.get(&key).copied());
            expected.entry(key).or_insert_with(|| {
                words.insert(key, id);
                id
            });
        }
    }
}
