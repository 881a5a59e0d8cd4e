//! The values of an expression by row.
//!
//! Those of a whole segment are kept in memory. So they are made for a few rows only if they are small,
//! and otherwise such a query finds the values of its own rows alone.

use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexSet;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, Weight, heap};

use super::alike::{Alike, Sought};
use super::bin::FULL_POSTING_BYTES;
use super::expression::Expression;
use super::key::{Key, KeyRef, SortedKeys};
use super::part::FilterPart;
use crate::RowSet;

/// The distinct values of a whole segment are small if they take no more. They then fit in any node's cache.
pub(super) const SMALL_BYTES: usize = 16 << 20;
/// What a value takes beside its text, at most.
const BYTES_A_VALUE: usize = size_of::<i128>();
pub(super) const WORD_ROWS: u32 = u64::BITS;
/// Runs are short if they have fewer rows than this on average.
const SHORT_RUN_ROWS: u32 = 8;

/// Something of each row of a word.
pub(super) type Word<T> = [T; WORD_ROWS as usize];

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
    /// Those of all rows, or at least of a `few`. Other rows may then have any rank.
    pub(super) fn runs_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
        few: Option<&RowSet>,
    ) -> Result<Arc<ValueRuns>> {
        if let Some(small) = self.small_runs(reads, object, expression)? {
            return Ok(small);
        }
        if let Some(among) = few {
            let (sought, nulls) =
                (self.sought(among), self.nulls_of(reads, object, expression, among));
            let found = self.find_runs(reads, object, (expression, &sought), Found::default());
            return found?.into_runs(nulls?, self.rows).map(Arc::new);
        }
        reads.memo((object, self, expression), |reads, (object, part, expression)| {
            let nulls = part.nulls_of(reads, object, expression, &RowSet::all(part.rows));
            let empty = part.room_for_runs(reads, object, expression)?;
            part.find_runs(reads, object, (expression, &Sought::All), empty)?
                .into_runs(nulls?, part.rows)
        })
    }

    /// Those of all rows, if their values are small. Takes one wave.
    pub(super) fn small_runs(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
    ) -> Result<Option<Arc<ValueRuns>>> {
        let kept =
            reads.memo((object, self, expression), |reads, (object, part, expression)| {
                let stored_keys = (part.key_bytes() as usize)
                    .saturating_sub(FULL_POSTING_BYTES * part.bins.len());
                let has_long_keys = part.has_texts() && stored_keys > SMALL_BYTES;
                let has_many_keys = BYTES_A_VALUE * part.key_count as usize > SMALL_BYTES;
                if expression.functions.is_empty() && (has_long_keys || has_many_keys) {
                    return Ok(None);
                }
                let nulls = part.nulls_of(reads, object, expression, &RowSet::all(part.rows));
                let empty = Found { most_bytes: Some(SMALL_BYTES), ..Found::default() };
                let found = part.find_runs(reads, object, (expression, &Sought::All), empty)?;
                found
                    .is_within()
                    .then(|| found.into_runs(nulls?, part.rows).map(Arc::new))
                    .transpose()
            })?;
        Ok(Option::clone(&kept))
    }

    /// Buffers for all rows, since those that doubled would take up to three times as much.
    fn room_for_runs(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
    ) -> Result<Found> {
        let (mut found, mut text_bytes) = (Found::default(), None);
        if expression.functions.is_empty() {
            if self.has_texts() {
                self.for_each_alike(reads, object, (expression, &Sought::All), |key, _| {
                    *text_bytes.get_or_insert(0) += key.bytes().len();
                    Ok(true)
                })?;
            }
            found.values.reserve(self.key_count as usize, text_bytes)?;
            heap::reserve(&mut found.starts, self.key_count as usize + 1)?;
        }
        Ok(found)
    }

    fn find_runs(
        &self,
        reads: &Reads,
        object: ObjectId,
        (expression, sought): (&Expression, &Sought),
        mut found: Found,
    ) -> Result<Found> {
        self.for_each_alike(reads, object, (expression, sought), |key, alike| {
            let (rank, is_new) = if expression.functions.is_empty() {
                found.values.reserve_for(key)?;
                found.values.push(key);
                (found.values.len(), true)
            } else {
                let (index, is_new) = found.computed.insert_full(expression.value(key));
                (index + 1, is_new)
            };
            found.bytes += if is_new { BYTES_A_VALUE + key.bytes().len() } else { 0 };
            found.add(alike, self.rows, rank as u32).map(|()| found.is_within())
        })?;
        Ok(found)
    }
}

/// The number of the run that holds this `bit` of one of the words of [`ValueRuns`].
#[inline(always)]
fn run_at((starts, earlier): (u64, u32), bit: u32) -> usize {
    (earlier + (starts << (WORD_ROWS - 1 - bit)).count_ones() - 1) as usize
}

/// The bits of `word` whose lower neighbours are not set.
pub(super) fn run_starts(word: u64) -> u64 {
    word & !(word << 1)
}

/// Those of some `bits`, which are not all zero, that come before the next of the `starts` of runs.
#[inline(always)]
pub(super) fn first_run(bits: u64, starts: u64) -> u64 {
    let later_starts = starts & (!1 << bits.trailing_zeros());
    bits & !later_starts & later_starts.wrapping_sub(1)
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

/// Values and their runs, as they are found.
#[derive(Default)]
struct Found {
    /// The first row of each run, with its rank, in any order.
    starts: Vec<(u32, u32)>,
    values: SortedKeys,
    /// In place of those, the values of a function, which come in any order.
    computed: IndexSet<Key, RandomState>,
    /// Those of the values.
    bytes: usize,
    most_bytes: Option<usize>,
}

impl Found {
    fn is_within(&self) -> bool {
        self.most_bytes.is_none_or(|most| self.bytes <= most)
    }

    fn add(&mut self, alike: Alike<'_>, rows: u32, rank: u32) -> Result<()> {
        let Alike::Set(set) = alike else {
            heap::reserve(&mut self.starts, 1)?;
            let mut next = 0;
            return alike.for_each(rows, |row| {
                self.starts.extend((row != next || row % WORD_ROWS == 0).then_some((row, rank)));
                next = row + 1;
            });
        };
        let runs = set.words().map(|(_, word)| run_starts(word).count_ones() as usize).sum();
        heap::reserve(&mut self.starts, runs)?;
        for (place, word) in set.words() {
            let starts = bits_of(run_starts(word));
            self.starts.extend(starts.map(|bit| (place * WORD_ROWS + bit, rank)));
        }
        Ok(())
    }

    fn into_runs(mut self, nulls: RowSet, rows: u32) -> Result<ValueRuns> {
        self.add(Alike::Set(nulls), rows, 0)?;
        if !self.computed.is_empty() {
            return ValueRuns::of_unsorted(self.computed, self.starts, rows);
        }
        self.values.shrink_to_fit();
        ValueRuns::new(self.values, &self.starts, rows)
    }
}

impl ValueRuns {
    /// `starts` has the first row of each run, in any order, with the place of its value from 1.
    pub fn of_unsorted(
        found: IndexSet<Key, RandomState>,
        mut starts: Vec<(u32, u32)>,
        rows: u32,
    ) -> Result<Self> {
        let has_texts = matches!(found.first(), Some(Key::Bytes(_)));
        let mut values = SortedKeys::default();
        values.reserve(found.len(), has_texts.then(|| found.iter().map(Key::text_len).sum()))?;
        heap::make_room(found.len() * size_of::<(u32, usize, &Key)>())?;
        let mut ranks = vec![0; found.len() + 1];
        for (index, value) in found.iter().enumerate().sorted_unstable_by_key(|it| it.1) {
            values.push(value.as_ref());
            ranks[index + 1] = values.len() as u32;
        }
        drop(found);
        starts.iter_mut().for_each(|(_, rank)| *rank = ranks[*rank as usize]);
        Self::new(values, &starts, rows)
    }

    /// The same with the ranks of `values`.
    fn new(values: SortedKeys, starts: &[(u32, u32)], rows: u32) -> Result<Self> {
        let mut words = vec![(1u64, 0); rows.div_ceil(WORD_ROWS) as usize];
        for (row, _) in starts {
            words[(row / WORD_ROWS) as usize].0 |= 1 << (row % WORD_ROWS);
        }
        let mut count = 0;
        for (starts, earlier) in &mut words {
            (*earlier, count) = (count, count + starts.count_ones());
        }
        let mut ranks = heap::filled(0, count as usize)?;
        for &(row, rank) in starts {
            ranks[run_at(words[(row / WORD_ROWS) as usize], row % WORD_ROWS)] = rank;
        }
        let mut runs = Self { values, words, ranks: StoredRanks::ByRun(ranks) };
        if count > rows / SHORT_RUN_ROWS && u16::try_from(runs.values.len()).is_ok() {
            heap::make_room(runs.words.len() * size_of::<Word<u16>>())?;
            let of_word = |place| runs.ranks_of_word(place).map(|rank| rank as u16);
            runs.ranks = StoredRanks::ByRow((0..runs.words.len() as u32).map(of_word).collect());
        }
        Ok(runs)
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

    /// The runs in these `bits` of the word at `place`, each as its rank and its number of rows.
    #[inline(always)]
    pub fn runs_in(&self, place: u32, mut bits: u64) -> impl Iterator<Item = (u32, u32)> {
        std::iter::from_fn(move || {
            let first = (bits != 0).then(|| bits.trailing_zeros())?;
            let run = first_run(bits, self.starts(place));
            bits ^= run;
            Some((self.rank_at(place, first), run.count_ones()))
        })
    }

    /// How many ranks there are.
    pub fn ranks(&self) -> usize {
        self.values.len() + 1
    }

    pub fn value(&self, rank: u32) -> Option<KeyRef<'_>> {
        rank.checked_sub(1).map(|index| self.values.get(index as usize))
    }
}

impl Weight for ValueRuns {
    fn weight(&self) -> usize {
        let of_ranks = match &self.ranks {
            StoredRanks::ByRun(ranks) => size_of_val(&ranks[..]),
            StoredRanks::ByRow(ranks) => size_of_val(&ranks[..]),
        };
        self.values.bytes() + size_of_val(&self.words[..]) + of_ranks
    }
}
