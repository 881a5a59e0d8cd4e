//! Sets of keys, as ranges.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::key::{Key, KeyRef};

/// The keys from the first up to, but not including, the second. Without one they never end.
pub type KeyRange = (Key, Option<Key>);

/// A set of keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRanges {
    /// Ascending keys at which the set starts, stops, starts again and so on.
    edges: Vec<Key>,
}

impl KeyRanges {
    /// The keys in any of `ranges`.
    pub fn new(ranges: impl IntoIterator<Item = KeyRange>) -> Self {
        let mut edges: Vec<Key> = Vec::new();
        for (start, end) in ranges.into_iter().sorted_unstable_by(|a, b| a.0.cmp(&b.0)) {
            if end.as_ref().is_some_and(|end| *end <= start) {
                continue;
            }
            let end = match edges.pop_if(|last_end| start <= *last_end) {
                Some(last_end) => end.map(|end| end.max(last_end)),
                None => {
                    edges.push(start);
                    end
                }
            };
            let Some(end) = end else { break };
            edges.push(end);
        }
        Self { edges }
    }

    /// Every key.
    pub fn all() -> Self {
        Self { edges: vec![Key::LEAST] }
    }

    /// The set whose edges lie where `to` moves them, in the same order. It stops at `end`.
    pub fn moved(&self, end: Option<Key>, to: impl Fn(&Key) -> Key) -> Self {
        let range = |edges: &[Key]| (to(&edges[0]), edges.get(1).map(&to).or_else(|| end.clone()));
        Self::new(self.edges.chunks(2).map(range))
    }

    /// The keys in any of `sets`.
    pub fn union(sets: impl IntoIterator<Item = Self>) -> Self {
        Self::new(sets.into_iter().flat_map(|set| {
            set.edges.into_iter().batching(|edges| Some((edges.next()?, edges.next())))
        }))
    }

    /// The keys in all of `sets`.
    pub fn intersection(sets: impl IntoIterator<Item = Self>) -> Self {
        Self::union(sets.into_iter().map(Self::complement)).complement()
    }

    /// All other keys.
    pub fn complement(mut self) -> Self {
        if self.edges.first() == Some(&Key::LEAST) {
            self.edges.remove(0);
        } else {
            self.edges.insert(0, Key::LEAST);
        }
        self
    }

    /// Whether it holds no key.
    pub fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    /// Whether the set holds `key`, and the least key above it for which that changes.
    pub fn at(&self, key: KeyRef<'_>) -> (bool, Option<&Key>) {
        let passed = self.edges.partition_point(|edge| edge.as_ref() <= key);
        (passed % 2 == 1, self.edges.get(passed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn algebra_equals_testing_each_key() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let [a, b] = [(); 2].map(|()| {
                let count = rng.usize(0..5);
                let range = |_| (rng.i128(0..20), (rng.u8(..) > 30).then(|| rng.i128(0..20)));
                (0..count).map(range).collect_vec()
            });
            let sets = [&a, &b].map(|ranges| {
                KeyRanges::new(ranges.iter().map(|&(s, e)| (Key::Number(s), e.map(Key::Number))))
            });
            for number in -1..21 {
                let [in_a, in_b] = [&a, &b].map(|ranges| {
                    ranges.iter().any(|&(s, e)| s <= number && e.is_none_or(|e| number < e))
                });
                let holds = |set: KeyRanges| set.at(Key::Number(number)).0;
                assert_eq!(holds(sets[0].clone().complement()), !in_a);
                assert_eq!(holds(KeyRanges::union(sets.clone())), in_a || in_b);
                assert_eq!(holds(KeyRanges::intersection(sets.clone())), in_a && in_b);
            }
        }
    }
}
