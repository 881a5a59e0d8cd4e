//! The values of an expression by row, in the two forms that grouping needs. Each is made from the
//! column's index in one wave, and is kept in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexSet;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, Weight};

use super::alike::Alike;
use super::expression::Expression;
use super::key::{Key, KeyRef, SortedKeys};
use super::part::FilterPart;
use crate::RowSet;

/// A row has one value of an expression that has more, and so a set for each would cost too much.
pub(super) const MOST_SETS: usize = 64;
pub(super) const WORD_ROWS: u32 = u64::BITS;
/// Runs are short if they have fewer rows than this on average.
const SHORT_RUN_ROWS: u32 = 8;

/// Something of each row of a word.
pub(super) type Word<T> = [T; WORD_ROWS as usize];

/// The rows of each value, null included.
pub(super) struct Sets {
    pub values: Vec<(Option<Key>, RowSet)>,
    /// How many [`ValueRuns`] they would make.
    pub runs: usize,
}

/// The value of each run of neighbouring rows that are alike. A segment has similar rows side by side,
/// so the runs of a label are long.
pub(super) struct ValueRuns {
    /// Ascending. The first has rank 1, since null has 0.
    values: SortedKeys,
    /// For each word of rows, those that start a run, as its first does, and the number of earlier runs.
    words: Vec<(u64, u32)>,
    ranks: StoredRanks,
}

enum StoredRanks {
    ByRun(Vec<u32>),
    /// Where the runs are short.
    ByRow(Vec<Word<u16>>),
}

impl FilterPart {
    /// Absent if `expression` has many values, unless the column is a list.
    pub(super) fn sets_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
    ) -> Result<Arc<Option<Sets>>> {
        reads.memo((object, self, expression), |reads, (object, part, expression)| {
            let most = if part.list && !expression.is_of_map() { usize::MAX } else { MOST_SETS };
            if expression.functions.is_empty() && part.key_count as usize > most {
                return Ok(None);
            }
            let nulls = part.nulls_of(reads, object, expression, &RowSet::all(part.rows));
            let mut found = BTreeMap::<Key, (Vec<RowSet>, Vec<u32>)>::new();
            part.for_each_alike(reads, object, expression, |key, alike| {
                let (sets, rows) = found.entry(expression.value(key)).or_default();
                match alike {
                    Alike::Set(set) => sets.push(set),
                    Alike::Posting(it) => it.for_each(part.rows, |row| rows.push(row))?,
                }
                Ok(found.len() <= most)
            })?;
            let nulls = Some((None, nulls?)).filter(|(_, rows)| !rows.is_empty());
            let set_of = |(value, (mut sets, rows)): (Key, (Vec<RowSet>, Vec<u32>))| {
                sets.extend((!rows.is_empty()).then(|| RowSet::from_iter(rows)));
                (Some(value), RowSet::union(&sets))
            };
            Ok((found.len() <= most).then(|| {
                let values = found.into_iter().map(set_of).chain(nulls).collect_vec();
                let words = values.iter().flat_map(|(_, rows)| rows.words());
                let runs = words.map(|(_, word)| run_starts(word).count_ones() as usize).sum();
                Sets { values, runs }
            }))
        })
    }

    pub(super) fn runs_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
    ) -> Result<Arc<ValueRuns>> {
        reads.memo((object, self, expression), |reads, (object, part, expression)| {
            let nulls = part.nulls_of(reads, object, expression, &RowSet::all(part.rows));
            let (mut values, mut computed) =
                (SortedKeys::default(), IndexSet::<Key, RandomState>::default());
            let mut starts = Starts::default();
            part.for_each_alike(reads, object, expression, |key, alike| {
                let rank = if expression.functions.is_empty() {
                    values.push(key);
                    values.len()
                } else {
                    computed.insert_full(expression.value(key)).0 + 1
                };
                starts.add(alike, part.rows, rank as u32).map(|()| true)
            })?;
            starts.add(Alike::Set(nulls?), part.rows, 0)?;
            if !computed.is_empty() {
                let mut ranks = vec![0; computed.len() + 1];
                for (index, value) in computed.iter().enumerate().sorted_unstable_by_key(|it| it.1)
                {
                    values.push(value.as_ref());
                    ranks[index + 1] = values.len() as u32;
                }
                starts.0.iter_mut().for_each(|(_, rank)| *rank = ranks[*rank as usize]);
            }
            Ok(ValueRuns::new(values, &starts.0, part.rows))
        })
    }

    /// About the most memory that it takes to make [`ValueRuns`]. A run takes at least a bit in the index.
    pub(super) fn bytes_for_runs(&self) -> usize {
        let runs = u64::from(self.rows).min(8 * self.key_bytes()) as usize;
        16 * runs + 24 * self.key_count as usize + self.rows as usize / 4
    }
}

impl Sets {
    /// About the most memory that it takes to make [`ValueRuns`] of the same values. Each word starts one.
    pub fn bytes_for_runs(&self) -> usize {
        32 * self.runs
    }
}

/// The number of the run that holds this `bit` of one of the words of [`ValueRuns`].
#[inline(always)]
fn run_at((starts, earlier): (u64, u32), bit: u32) -> usize {
    (earlier + (starts << (WORD_ROWS - 1 - bit)).count_ones() - 1) as usize
}

/// The bits of `word` whose lower neighbours are not set.
fn run_starts(word: u64) -> u64 {
    word & !(word << 1)
}

/// The places of the bits that are set.
#[inline(always)]
pub(super) fn bits_of(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(bit)
    })
}

/// The first row of each run, with its rank, in any order.
#[derive(Default)]
struct Starts(Vec<(u32, u32)>);

impl Starts {
    fn add(&mut self, alike: Alike<'_>, rows: u32, rank: u32) -> Result<()> {
        let mut next = 0;
        match alike {
            Alike::Set(set) => {
                for (place, word) in set.words() {
                    let starts = bits_of(run_starts(word));
                    self.0.extend(starts.map(|bit| (place * WORD_ROWS + bit, rank)));
                }
                Ok(())
            }
            Alike::Posting(posting) => posting.for_each(rows, |row| {
                self.0.extend((row != next || row % WORD_ROWS == 0).then_some((row, rank)));
                next = row + 1;
            }),
        }
    }
}

impl ValueRuns {
    /// `starts` has the first row of each run with its rank, in any order.
    pub fn new(values: SortedKeys, starts: &[(u32, u32)], rows: u32) -> Self {
        let mut words = vec![(1u64, 0); rows.div_ceil(WORD_ROWS) as usize];
        for (row, _) in starts {
            words[(row / WORD_ROWS) as usize].0 |= 1 << (row % WORD_ROWS);
        }
        let mut count = 0;
        for (starts, earlier) in &mut words {
            (*earlier, count) = (count, count + starts.count_ones());
        }
        let mut ranks = vec![0; count as usize];
        for &(row, rank) in starts {
            ranks[run_at(words[(row / WORD_ROWS) as usize], row % WORD_ROWS)] = rank;
        }
        let mut runs = Self { values, words, ranks: StoredRanks::ByRun(ranks) };
        if count > rows / SHORT_RUN_ROWS && u16::try_from(runs.values.len()).is_ok() {
            let of_word = |place| runs.ranks_of_word(place).map(|rank| rank as u16);
            runs.ranks = StoredRanks::ByRow((0..runs.words.len() as u32).map(of_word).collect());
        }
        runs
    }

    /// How many runs there are.
    pub fn count(&self) -> usize {
        self.words.last().map_or(0, |&last| run_at(last, WORD_ROWS - 1) + 1)
    }

    /// The rows of the word at `place` that start a run.
    #[inline(always)]
    pub fn starts(&self, place: u32) -> u64 {
        self.words[place as usize].0
    }

    /// That of the row at this `bit` of the word at `place`.
    #[inline(always)]
    pub fn rank_at(&self, place: u32, bit: u32) -> u32 {
        match &self.ranks {
            StoredRanks::ByRun(ranks) => ranks[run_at(self.words[place as usize], bit)],
            StoredRanks::ByRow(ranks) => ranks[place as usize][bit as usize].into(),
        }
    }

    /// Those of all rows of that word.
    #[inline(always)]
    pub fn ranks_of_word(&self, place: u32) -> Word<u32> {
        let mut of_rows = [0; _];
        match &self.ranks {
            StoredRanks::ByRun(ranks) => {
                let (starts, earlier) = self.words[place as usize];
                for (start, &rank) in bits_of(starts).zip(&ranks[earlier as usize..]) {
                    for (bit, of_row) in (0..WORD_ROWS).zip(&mut of_rows) {
                        *of_row = if bit >= start { rank } else { *of_row };
                    }
                }
            }
            StoredRanks::ByRow(ranks) => {
                for (of_row, &rank) in of_rows.iter_mut().zip(&ranks[place as usize]) {
                    *of_row = rank.into();
                }
            }
        }
        of_rows
    }

    /// How many ranks there are.
    pub fn ranks(&self) -> usize {
        self.values.len() + 1
    }

    pub fn value(&self, rank: u32) -> Option<KeyRef<'_>> {
        rank.checked_sub(1).map(|index| self.values.get(index as usize))
    }
}

impl Weight for Sets {
    fn weight(&self) -> usize {
        let of = |(value, rows): &(Option<Key>, RowSet)| {
            value.as_ref().map_or(0, |it| it.as_ref().bytes().len()) + rows.weight()
        };
        size_of_val(&self.values[..]) + self.values.iter().map(of).sum::<usize>()
    }
}

impl Weight for ValueRuns {
    /// The values have grown by doubling.
    fn weight(&self) -> usize {
        let of_ranks = match &self.ranks {
            StoredRanks::ByRun(ranks) => size_of_val(&ranks[..]),
            StoredRanks::ByRow(ranks) => size_of_val(&ranks[..]),
        };
        2 * self.values.bytes() + size_of_val(&self.words[..]) + of_ranks
    }
}
