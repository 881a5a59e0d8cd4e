//! The distinct values of a group, for `count(DISTINCT …)`.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::by_row::{ValueRuns, bits_of};
use super::key::Key;

/// A set has room to grow, and is copied when it does.
const BYTES_A_VALUE: usize = 3 * size_of::<Key>();

/// Some values that are not null.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Distinct {
    values: HashSet<Key>,
    text_bytes: usize,
}

impl Distinct {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.values.len()
    }

    /// The memory that it takes beside the size of a total.
    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + self.values.len() * BYTES_A_VALUE + self.text_bytes
    }

    pub(super) fn add(&mut self, value: Key) {
        let text_bytes = value.text_len();
        if self.values.insert(value) {
            self.text_bytes += text_bytes;
        }
    }

    pub(super) fn take_in(&mut self, mut more: Self) {
        if more.count() > self.count() {
            std::mem::swap(self, &mut more);
        }
        more.values.into_iter().for_each(|value| self.add(value));
    }
}

/// The same for all groups of one segment, in which a value is its rank.
#[derive(Default)]
pub(super) struct DistinctRanks {
    /// Each is a group and a rank.
    found: HashSet<(u32, u32)>,
    pub text_bytes: usize,
}

impl DistinctRanks {
    /// Adds to a `group` the values of the rows that are these `bits` of the word at `place`.
    pub fn add(&mut self, runs: &ValueRuns, group: u32, (place, bits): (u32, u64)) {
        // A row that follows another of its run has nothing new.
        for bit in bits_of(bits & (runs.starts(place) | !(bits << 1))) {
            let rank = runs.rank_at(place, bit);
            if rank > 0 && self.found.insert((group, rank)) {
                self.text_bytes += runs.value(rank).map_or(0, |value| value.bytes().len());
            }
        }
    }

    /// Its memory, with that of the values which it will become.
    pub fn bytes(&self) -> usize {
        self.found.len() * (BYTES_A_VALUE + 3 * size_of::<u64>()) + self.text_bytes
    }

    /// Each group with each of its values.
    pub fn into_values(self, runs: &ValueRuns) -> impl Iterator<Item = (usize, Key)> {
        let with_value = |(group, rank)| Some((group as usize, runs.value(rank)?.owned()));
        self.found.into_iter().filter_map(with_value)
    }
}
