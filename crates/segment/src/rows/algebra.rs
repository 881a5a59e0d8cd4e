//! Intersections, unions and differences.

use itertools::{EitherOrBoth, Itertools};
use multiversion::multiversion;

use super::RowSet;
use super::build::SortedWords;
use super::count::count_common_bits;

/// Words that are fewer than one in this many are sooner sorted than gathered in a bitmap.
const SORTED_FROM_ONE_IN: usize = 32;

impl RowSet {
    /// The rows that are in both.
    pub fn and(&self, other: &Self) -> Self {
        let (few, many) = self.by_cost(other);
        if few.is_empty() || many.holds_all_below(few.end()) {
            return few.clone();
        }
        if few.holds_all_below(many.end()) {
            return many.clone();
        }
        match (few.places(), many.places()) {
            (Some(places), _) => few.masked_with(words_at(many, places), |word, kept| word & kept),
            (None, Some(places)) => {
                many.masked_with(words_at(few, places), |word, kept| word & kept)
            }
            (None, None) => {
                let pairs = few.0.words.iter().zip(&many.0.words);
                Self::from_words(pairs.map(|(a, b)| a & b).collect())
            }
        }
    }

    /// The rows that are in this set and not in `other`.
    pub fn and_not(&self, other: &Self) -> Self {
        if self.is_empty() || other.is_empty() {
            return self.clone();
        }
        match self.places() {
            Some(places) => {
                self.masked_with(words_at(other, places), |word, removed| word & !removed)
            }
            None => {
                let mut words = self.0.words.clone();
                other.apply_to(&mut words, |word, removed| word & !removed);
                Self::from_words(words)
            }
        }
    }

    /// The rows that are in either.
    pub fn or(&self, other: &Self) -> Self {
        let (few, many) = self.by_cost(other);
        if few.is_empty() {
            return many.clone();
        }
        if few.dense().is_some() || many.dense().is_some() {
            let mut words = vec![0; few.span().max(many.span())];
            many.apply_to(&mut words, |_, added| added);
            few.apply_to(&mut words, |word, added| word | added);
            return Self::from_words(words);
        }
        let merged = few.words().merge_join_by(many.words(), |a, b| a.0.cmp(&b.0));
        let joined = |pair: EitherOrBoth<(u32, u64)>| pair.reduce(|a, b| (a.0, a.1 | b.1));
        let mut words = SortedWords::default();
        merged.map(joined).for_each(|(place, word)| words.add(place, word));
        words.finish()
    }

    /// The rows that are in any of `sets`.
    pub fn union(sets: &[Self]) -> Self {
        if let [] | [_] | [_, _] = sets {
            return sets.iter().fold(Self::empty(), |union, set| union.or(set));
        }
        let span = sets.iter().map(Self::span).max().unwrap_or(0);
        if sets.iter().map(|set| set.0.words.len()).sum::<usize>() * SORTED_FROM_ONE_IN < span {
            let mut words = SortedWords::default();
            let occupied = sets.iter().flat_map(Self::words).filter(|(_, word)| *word != 0);
            occupied.sorted_unstable().for_each(|(place, word)| words.add(place, word));
            return words.finish();
        }
        let mut words = vec![0; span];
        sets.iter().for_each(|set| set.apply_to(&mut words, |word, added| word | added));
        Self::from_words(words)
    }

    /// The rows that are in all of `sets`, or none if there is no set.
    pub fn intersection<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let smallest_first = sets.into_iter().sorted_by_key(|set| set.len()).cloned();
        smallest_first.reduce(|common, set| common.and(&set)).unwrap_or_default()
    }

    /// How many rows are in both.
    pub fn and_len(&self, other: &Self) -> u32 {
        let (few, many) = self.by_cost(other);
        if let (Some(few), Some(many)) = (few.dense(), many.dense()) {
            return count_common_bits(few, many);
        }
        few.words().map(|(place, word)| (word & many.word_at(place)).count_ones()).sum()
    }

    fn holds_all_below(&self, end: u32) -> bool {
        self.len() >= end && self.len() == self.end()
    }

    /// Both sets, the one with fewer stored words first.
    fn by_cost<'a>(&'a self, other: &'a Self) -> (&'a Self, &'a Self) {
        if self.0.words.len() <= other.0.words.len() { (self, other) } else { (other, self) }
    }

    /// A sparse set, with each of its words put together `with` one of as many `masks`.
    #[inline(always)]
    fn masked_with(&self, masks: Vec<u64>, with: impl Fn(u64, u64) -> u64) -> Self {
        let words = self.0.words.iter().zip(masks).map(|(word, mask)| with(*word, mask));
        let places = self.places().unwrap_or_default();
        Self::of_occupied(places.len(), places.iter().copied().zip(words))
    }

    /// Those of its rows that `mask` keeps, which is asked for ascending places.
    #[inline(always)]
    pub(super) fn masked_by(&self, mut mask: impl FnMut(u32) -> u64) -> Self {
        let words = &self.0.words;
        let Some(places) = self.places() else {
            return Self::from_words((0..).zip(words).map(|(at, word)| word & mask(at)).collect());
        };
        let masked = places.iter().zip(words).map(|(&place, word)| (place, word & mask(place)));
        Self::of_occupied(words.len(), masked)
    }
}

/// The words of a `set` at some `places`. Each step is a short loop of its own, so that its waits for the memory overlap.
#[multiversion(targets("x86_64+avx2+popcnt+bmi1+bmi2+lzcnt"))]
fn words_at(set: &RowSet, places: &[u32]) -> Vec<u64> {
    let words = &set.0.words[..];
    let mut found = vec![0; places.len()];
    match &set.0.places {
        None => found.iter_mut().zip(places).for_each(|(index, place)| *index = u64::from(*place)),
        Some(stored) => {
            places.iter().for_each(|place| stored.prefetch(*place));
            for (index, place) in found.iter_mut().zip(places) {
                let (below, is_stored) = stored.find(*place);
                *index = std::hint::select_unpredictable(is_stored, below, words.len()) as u64;
            }
        }
    }
    for found in &mut found {
        let word = words.get(*found as usize);
        *found = *std::hint::select_unpredictable(word.is_some(), word, Some(&0)).unwrap_or(&0);
    }
    found
}
