//! Numbers distinct tuples of one length, without an allocation for each.

use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Numbered<T> {
    count: usize,
    /// Those of one tuple after those of another.
    items: Vec<T>,
    /// It is filled once a tuple is looked up.
    #[serde(skip)]
    numbers: HashTable<u32>,
}

impl<T: Hash + Eq + Clone> Numbered<T> {
    /// The `items` of so many tuples, all of which differ.
    pub fn of_distinct(count: usize, items: Vec<T>) -> Self {
        Self { count, items, numbers: HashTable::new() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    /// Adds those tuples of `more` that it lacks, in their order, and gives the number of each.
    pub fn take_in(&mut self, more: &Self) -> Vec<u32> {
        let Self { count, items, numbers } = self;
        let Some(width) = more.items.len().checked_div(more.count) else { return Vec::new() };
        let span = |number: u32| number as usize * width..(number as usize + 1) * width;
        let hash_in = |items: &[T], number: u32| SEED.hash_one(&items[span(number)]);
        numbers.reserve(*count + more.count - numbers.len(), |it| hash_in(items, *it));
        for number in numbers.len() as u32..*count as u32 {
            numbers.insert_unique(hash_in(items, number), number, |it| hash_in(items, *it));
        }
        let number_here = |there: u32| {
            let (tuple, hash) = (&more.items[span(there)], hash_in(&more.items, there));
            let is_equal = |it: &u32| items[span(*it)].iter().eq(tuple);
            let entry = numbers.entry(hash, is_equal, |it| hash_in(items, *it));
            let number = *entry.or_insert(*count as u32).get();
            if number as usize == *count {
                *count += 1;
                items.extend_from_slice(tuple);
            }
            number
        };
        (0..more.count as u32).map(number_here).collect()
    }
}

#[cfg(test)]
mod tests {
    use indexmap::IndexSet;
    use itertools::Itertools;

    use super::*;

    #[test]
    fn tuples_are_numbered_as_they_first_come() {
        let mut rng = fastrand::Rng::with_seed(1);
        for width in 0..5 {
            let mut some_tuples = || {
                let tuples =
                    (0..rng.usize(..300)).map(|_| (0..width).map(|_| rng.u8(..5)).collect());
                let tuples: Vec<Vec<u8>> = tuples.unique().collect();
                (Numbered::of_distinct(tuples.len(), tuples.concat()), tuples)
            };
            let (mut all, first) = some_tuples();
            let mut expected: IndexSet<_> = first.into_iter().collect();
            for _ in 0..10 {
                let (more, tuples) = some_tuples();
                let numbers = tuples.into_iter().map(|it| expected.insert_full(it).0 as u32);
                assert_eq!(all.take_in(&more), numbers.collect_vec());
            }
            assert_eq!(all.count(), expected.len());
            assert_eq!(all.items(), expected.into_iter().concat());
        }
    }
}
