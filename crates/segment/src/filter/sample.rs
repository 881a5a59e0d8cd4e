//! The hashes that order a sample. The docs give them, and kept sets depend on that, so they never change.

use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::izip;
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on, heap};
use multiversion::multiversion;

use super::alike::Sought;
use super::by_row::{WORD_ROWS, Word, bits_of};
use super::expression::Expression;
use super::grouping::FilterColumns;
use super::part::FilterPart;
use super::values::KeyColumn;
use crate::RowSet;
use crate::prefetch::prefetch;

/// So many words are hashed before the range of wanted hashes may narrow.
const WORDS_AT_ONCE: usize = 32;
/// Digests are asked of the memory so many rows before they are hashed.
const ROWS_AHEAD: usize = 512;
/// A word with this many rows is hashed whole, which needs no branch.
const DENSE_WORD_ROWS: u32 = 12;

/// A row's hash, and its number.
pub type HashedRow = (u64, u32);

/// The digests of the columns of a sample's key in one segment.
pub struct SampleKey(Vec<Digests>);

enum Digests {
    /// For a column whose rows share few keys.
    ByKey(Arc<KeyColumn>),
    /// Where most rows have a key of their own, this is smaller, and is read in order.
    ByRow(Arc<Vec<u64>>),
}

impl FilterColumns<'_> {
    /// That of these `fields`. Takes one wave, and is kept in memory.
    pub fn sample_key(self, fields: &[i32]) -> Result<SampleKey> {
        let digests = |field: &i32| match (self.part_of)(*field) {
            None => Ok(Digests::ByKey(KeyColumn::all_null().into())),
            Some(part) if part.key_count <= part.rows / 2 => {
                part.column(self.reads, self.object).map(Digests::ByKey)
            }
            Some(part) => part.digests_by_row(self.reads, self.object).map(Digests::ByRow),
        };
        all(fields.iter().map(digests)).map(SampleKey)
    }
}

impl FilterPart {
    /// They fill whole words.
    fn digests_by_row(&self, reads: &Reads, object: ObjectId) -> Result<Arc<Vec<u64>>> {
        reads.memo((object, self), |reads, (object, part)| {
            let rows = part.rows.next_multiple_of(WORD_ROWS) as usize;
            let mut digests = heap::filled(KeyColumn::NULL_GROUP, rows)?;
            part.for_each_alike(reads, object, (&Expression::KEY, &Sought::All), |key, alike| {
                let digest = key.digest();
                alike.for_each(part.rows, |row| digests[row as usize] = digest).map(|()| true)
            })?;
            Ok(digests)
        })
    }
}

impl SampleKey {
    /// Shows `visit` those of some `rows` whose hashes for a `seed` are `wanted`, a lot at a time. It gives the
    /// greatest hash that is still wanted, or else ends the work.
    pub fn for_each_lot(
        &self,
        (seed, rows): (u64, &RowSet),
        mut wanted: RangeInclusive<u64>,
        mut visit: impl FnMut(&[HashedRow]) -> Option<u64>,
    ) -> Result<()> {
        let (mut unread, mut words, mut found) = (rows.words(), Vec::new(), Vec::new());
        loop {
            go_on(WORDS_AT_ONCE * WORD_ROWS as usize)?;
            words.clear();
            words.extend(unread.by_ref().take(WORDS_AT_ONCE));
            if words.is_empty() || wanted.is_empty() {
                return Ok(());
            }
            found.clear();
            hash_words(&self.0, split_mix(seed), &words, &wanted, &mut found);
            let Some(last) = visit(&found) else { return Ok(()) };
            wanted = *wanted.start()..=last;
        }
    }
}

impl Digests {
    #[inline(always)]
    fn of_row(&self, row: u32) -> u64 {
        match self {
            Self::ByKey(column) => column.group(row),
            Self::ByRow(digests) => digests[row as usize],
        }
    }

    /// Those of the word that begins with the row `first`, for which it may need some `room`.
    #[inline(always)]
    fn of_word<'a>(&'a self, first: u32, room: &'a mut Word<u64>) -> &'a [u64] {
        match self {
            Self::ByKey(column) => {
                column.fill_groups(first, room);
                room
            }
            Self::ByRow(digests) => {
                let digests = &digests[first as usize..];
                prefetch(
                    digests.get(ROWS_AHEAD..ROWS_AHEAD + WORD_ROWS as usize).unwrap_or_default(),
                );
                &digests[..WORD_ROWS as usize]
            }
        }
    }
}

/// The first number that SplitMix64 gives for this `state`.
#[inline(always)]
fn split_mix(state: u64) -> u64 {
    let mut bits = state.wrapping_add(0x9E37_79B9_7F4A_7C15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

/// Adds the rows of `words` whose hashes from this `start` are `wanted` to those `found`.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+popcnt", "x86_64+avx2+popcnt"))]
fn hash_words(
    columns: &[Digests],
    start: u64,
    words: &[(u32, u64)],
    wanted: &RangeInclusive<u64>,
    found: &mut Vec<HashedRow>,
) {
    let (least, width) = (*wanted.start(), wanted.end() - wanted.start());
    let is_wanted = |hash: u64| hash.wrapping_sub(least) <= width;
    let mut room = [0; _];
    for &(place, word) in words {
        let first = place * WORD_ROWS;
        if word.count_ones() < DENSE_WORD_ROWS {
            for row in bits_of(word).map(|bit| first + bit) {
                let hash = columns.iter().fold(start, |hash, it| split_mix(hash ^ it.of_row(row)));
                found.extend(is_wanted(hash).then_some((hash, row)));
            }
            continue;
        }
        let mut hashes: Word<u64> = [start; _];
        for column in columns {
            for (hash, digest) in izip!(&mut hashes, column.of_word(first, &mut room)) {
                *hash = split_mix(*hash ^ digest);
            }
        }
        if hashes.iter().fold(false, |any, hash| any | is_wanted(*hash)) {
            let rows = bits_of(word).map(|bit| (hashes[bit as usize], first + bit));
            found.extend(rows.filter(|(hash, _)| is_wanted(*hash)));
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::super::key::Key;
    use super::super::tests::Columns;
    use super::*;

    #[test]
    fn the_wanted_rows_are_those_of_hashing_each() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..60 {
            let rows = rng.u32(1..9000);
            let table = Columns::random(&mut rng, rows);
            let (fields, seed) = (table.some_fields(&mut rng), rng.u64(..));
            let hash_of = |row: u32| {
                let digests = fields.iter().map(|field| {
                    table.key(*field, row).as_ref().map(Key::as_ref).map_or(0, |it| it.digest())
                });
                digests.fold(split_mix(seed), |hash, digest| split_mix(hash ^ digest))
            };
            let share = rng.choice([0.01, 0.2, 0.9, 1.0]).unwrap();
            let among: RowSet = (0..rows).filter(|_| rng.f32() < share).collect();
            let mut edge = || rng.choice([0, hash_of(0), rng.clone().u64(..), u64::MAX]).unwrap();
            let (wanted, mut found) = (edge()..=edge(), Vec::new());
            let visit = |lot: &[HashedRow]| {
                found.extend_from_slice(lot);
                Some(*wanted.end())
            };
            let key = table.search(|columns| columns.sample_key(&fields));
            key.for_each_lot((seed, &among), wanted.clone(), visit).unwrap();
            let expected = among.iter().map(|row| (hash_of(row), row));
            assert_eq!(found, expected.filter(|it| wanted.contains(&it.0)).collect_vec());
        }
    }
}
