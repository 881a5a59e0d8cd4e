//! Sets of one shard's entries, as a search combines them.
//!
//! A set that is kept in memory is shared, and never copied. An intersection only gathers its sets, and
//! is worked out at the end, in one pass.

use std::sync::Arc;

use itertools::{Either, Itertools};
use lakepin_blocks::Weight;
use lakepin_segment::{Set, vectorised};

use crate::lanes::probe::ones;
use crate::ranks::last_places;

/// A set that has at most one in so many entries is smaller as a list.
const LISTED_FROM_ONE_IN: usize = 32;
/// Bitmaps are intersected in pieces of so many words, which stay in the processor's nearest cache.
const PIECE_WORDS: usize = 256;

/// A bit for each entry. Words that it lacks at its end are zero.
#[derive(Default)]
pub struct Bitmap {
    pub words: Vec<u64>,
    pub count: u32,
}

impl Bitmap {
    pub fn new(words: Vec<u64>) -> Self {
        Self { count: count_ones(&words), words }
    }
}

vectorised! {
    fn count_ones(words: &[u64]) -> u32 {
        words.iter().map(|word| word.count_ones()).sum()
    }
}

/// The entries that are in all of some sets. With no set, those are all entries.
#[derive(Clone, Default)]
pub struct MatchingEntries(Vec<KeptEntries>);

#[derive(Clone)]
enum KeptEntries {
    Bits(Arc<Bitmap>),
    /// In ascending order.
    List(Arc<[u32]>),
}

impl Weight for MatchingEntries {
    fn weight(&self) -> usize {
        let weight = |set: &KeptEntries| match set {
            KeptEntries::Bits(bits) => bits.words.weight(),
            KeptEntries::List(list) => size_of_val(&list[..]),
        };
        self.0.iter().map(weight).sum()
    }
}

impl From<Bitmap> for MatchingEntries {
    fn from(bits: Bitmap) -> Self {
        Self(vec![KeptEntries::Bits(bits.into())])
    }
}

impl MatchingEntries {
    pub const ALL: Self = Self(Vec::new());

    /// The set of `bits`, in the form that takes less memory.
    pub fn compact(bits: Bitmap) -> Self {
        if bits.count as usize * LISTED_FROM_ONE_IN > 64 * bits.words.len() {
            return bits.into();
        }
        let words = (0..).step_by(64).zip(bits.words);
        let list = words.flat_map(|(first, word)| ones(word).map(move |bit| first + bit as u32));
        Self(vec![KeptEntries::List(list.collect())])
    }

    /// The memory that working them out reads.
    pub fn work_bytes(&self) -> usize {
        if let [KeptEntries::Bits(_)] = &self.0[..] { 0 } else { self.weight() }
    }

    /// Whether they hold each of some `entries`. For a few, that takes less than working them out.
    pub fn contain_each(&self, entries: &[u32]) -> Vec<bool> {
        let mut held = vec![true; entries.len()];
        for set in &self.0 {
            let asked = held.iter_mut().zip(entries);
            match set {
                KeptEntries::Bits(bits) => {
                    asked.for_each(|(held, it)| *held &= has_bit(&bits.words, *it))
                }
                KeptEntries::List(list) => (asked.zip(last_places(list, entries)))
                    .for_each(|((held, it), place)| *held &= list.get(place as usize) == Some(it)),
            }
        }
        held
    }

    /// Works them out, unless they are all.
    pub fn bitmap(&self) -> Option<Arc<Bitmap>> {
        if let [KeptEntries::Bits(only)] = &self.0[..] {
            return Some(only.clone());
        }
        let (mut dense, lists): (Vec<_>, Vec<_>) = self.0.iter().partition_map(|set| match set {
            KeptEntries::Bits(bits) => Either::Left(&bits.words[..]),
            KeptEntries::List(list) => Either::Right(list),
        });
        let listed = lists.into_iter().map(|list| words_of(list)).collect_vec();
        dense.extend(listed.iter().map(Vec::as_slice));
        (!dense.is_empty()).then(|| intersection(&dense).into())
    }
}

/// Whether the bit of an `entry` is set in some `words`.
#[inline(always)]
pub fn has_bit(words: &[u64], entry: u32) -> bool {
    words.get(entry as usize / 64).is_some_and(|word| word >> (entry % 64) & 1 == 1)
}

fn words_of(list: &[u32]) -> Vec<u64> {
    let mut words = vec![0; list.last().map_or(0, |last| *last as usize / 64 + 1)];
    // A word is gathered in a register, since reading back what was just stored is slow.
    let (mut word, mut place) = (0, 0);
    for entry in list {
        let is_same = std::mem::replace(&mut place, *entry as usize / 64) == place;
        word = (word & u64::from(is_same).wrapping_neg()) | 1 << (entry % 64);
        words[place] = word;
    }
    words
}

vectorised! {
    fn intersection(sets: &[&[u64]]) -> Bitmap {
        let length = sets.iter().map(|set| set.len()).min().unwrap_or(0);
        let mut common = Bitmap { words: Vec::with_capacity(length), count: 0 };
        for start in (0..length).step_by(PIECE_WORDS) {
            let end = length.min(start + PIECE_WORDS);
            common.words.extend_from_slice(&sets[0][start..end]);
            let piece = &mut common.words[start..];
            for set in &sets[1..] {
                piece.iter_mut().zip(&set[start..end]).for_each(|(word, more)| *word &= more);
            }
            common.count += piece.iter().map(|word| word.count_ones()).sum::<u32>();
        }
        common
    }
}

impl Set for MatchingEntries {
    fn in_all(sets: Vec<Self>) -> Self {
        Self(sets.into_iter().flat_map(|set| set.0).collect())
    }

    fn in_any(mut sets: Vec<Self>) -> Self {
        if sets.len() == 1 {
            return sets.remove(0);
        }
        let mut either = Vec::new();
        for set in sets {
            let Some(more) = set.bitmap() else { return Self::ALL };
            either.resize(either.len().max(more.words.len()), 0);
            either.iter_mut().zip(&more.words).for_each(|(word, more)| *word |= more);
        }
        Bitmap::new(either).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;
    use lakepin_segment::RowSet;

    use super::*;

    const ENTRIES: u32 = 40_000;

    fn random_set(rng: &mut Rng, depth: u32) -> (MatchingEntries, BTreeSet<u32>) {
        if depth == 0 || rng.u8(..4) == 0 {
            let (end, count) = (rng.u32(1..ENTRIES), *rng.choice(&[0, 3, 900, 30_000]).unwrap());
            let set: BTreeSet<_> = (0..count).map(|_| rng.u32(..end)).collect();
            let words = RowSet::from_sorted(set.iter().copied()).to_words(end);
            return (MatchingEntries::compact(Bitmap::new(words)), set);
        }
        let (sets, plain): (Vec<_>, Vec<_>) =
            (0..rng.u8(..4)).map(|_| random_set(rng, depth - 1)).unzip();
        match rng.bool() {
            true => (MatchingEntries::in_any(sets), plain.into_iter().flatten().collect()),
            false => {
                let in_all = |entry: &u32| plain.iter().all(|set| set.contains(entry));
                (MatchingEntries::in_all(sets), (0..ENTRIES).filter(in_all).collect())
            }
        }
    }

    #[test]
    fn sets_of_any_form_combine_as_plain_ones_do() {
        let rng = &mut Rng::with_seed(1);
        for _ in 0..100 {
            let (set, plain) = random_set(rng, 2);
            let asked = (0..ENTRIES).step_by(7).chain(plain.iter().copied().take(50)).collect_vec();
            assert!(
                set.contain_each(&asked).into_iter().eq(asked.iter().map(|it| plain.contains(it)))
            );
            let Some(bits) = set.bitmap() else {
                assert_eq!(plain.len() as u32, ENTRIES);
                continue;
            };
            assert_eq!(bits.count as usize, plain.len());
            assert!(RowSet::from_words(bits.words.clone()).iter().eq(plain));
        }
    }
}
