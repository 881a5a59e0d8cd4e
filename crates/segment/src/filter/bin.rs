//! The stored form of neighbouring keys, each with its rows.
//!
//! A block holds the length of its postings, the postings, and then the keys, which a search that
//! takes the whole block never parses. Most keys of a column with many have one row, and their
//! posting is only its distance from the last such row.

use itertools::Itertools;
use lakepin_blocks::{Error, Result, from_bytes, to_bytes, varint};
use serde::{Deserialize, Serialize};

use super::key::{Key, KeyRef, SortedKeys};
use super::key_set::KeySet;
use crate::dictionary::shared_prefix_len;
use crate::rows::{encode_sorted, for_each_encoded};
use crate::{RowBits, RowSet};

/// A bin is full at any of these, which bound the work of looking up one key.
const FULL_KEYS: usize = 2_048;
const FULL_KEY_BYTES: usize = 128 << 10;
pub(super) const FULL_POSTING_BYTES: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
enum StoredKeys<'a> {
    /// Each key is `unit` times its step above the one before. Dividing drops the zeros of dates
    /// and of 32-bit floats. There are no steps if all are one.
    Numbers { first: i128, unit: u128, steps: Vec<u128> },
    /// How much each key shares with the one before, and its other bytes.
    #[serde(borrow)]
    Bytes(Vec<(usize, &'a [u8])>),
}

/// The rows of one key.
#[derive(Clone, Copy)]
pub(super) enum Posting<'a> {
    Row(u32),
    Encoded(&'a [u8]),
}

impl Posting<'_> {
    pub fn to_set(self, rows: u32) -> Result<RowSet> {
        match self {
            Self::Row(row) => Ok(RowSet::from_sorted([row])),
            Self::Encoded(bytes) => RowSet::decode(bytes, rows),
        }
    }

    #[inline]
    pub fn for_each(self, rows: u32, mut visit: impl FnMut(u32)) -> Result<()> {
        match self {
            Self::Row(row) => visit(row),
            Self::Encoded(bytes) => for_each_encoded(bytes, rows, visit)?,
        }
        Ok(())
    }

    #[inline]
    pub fn add_to(self, bits: &mut RowBits) -> Result<()> {
        match self {
            Self::Row(row) => bits.insert(row),
            Self::Encoded(bytes) => bits.insert_encoded(bytes)?,
        }
        Ok(())
    }

    #[inline]
    pub fn meets(self, bits: &RowBits) -> Result<bool> {
        match self {
            Self::Row(row) => Ok(bits.contains(row)),
            Self::Encoded(bytes) => bits.meets_encoded(bytes),
        }
    }

    #[inline]
    pub fn count_among(self, bits: &RowBits) -> Result<u32> {
        match self {
            Self::Row(row) => Ok(bits.contains(row).into()),
            Self::Encoded(bytes) => bits.count_encoded(bytes),
        }
    }
}

/// A parsed bin, with as many `postings` as `keys`.
pub(super) struct ParsedBin<'a> {
    pub keys: SortedKeys,
    pub postings: Vec<Posting<'a>>,
}

impl<'a> ParsedBin<'a> {
    /// Parses a bin of a segment that has `rows` rows.
    pub fn parse(payload: &'a [u8], rows: u32) -> Result<Self> {
        let mut postings = Vec::with_capacity(FULL_KEYS.min(payload.len()));
        let stored_keys = for_each_posting(payload, rows, |posting| {
            postings.push(posting);
            Ok(())
        })?;
        let keys = parse_keys(from_bytes(stored_keys)?, postings.len())?;
        if keys.len() != postings.len() {
            return Err(Error::corrupt("a filter's keys and postings differ in number"));
        }
        Ok(Self { keys, postings })
    }

    /// The postings of its keys that are among `keys`.
    pub fn within(&self, keys: KeySet) -> Vec<Posting<'a>> {
        keys.pick(&self.keys, &self.postings)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (KeyRef<'_>, Posting<'a>)> {
        self.postings.iter().enumerate().map(|(index, &posting)| (self.keys.get(index), posting))
    }
}

/// Whether a bin has any of the rows in `bits`, which is found without parsing its keys.
pub(super) fn holds_any(payload: &[u8], rows: u32, bits: &RowBits) -> Result<bool> {
    let mut is_met = false;
    for_each_posting(payload, rows, |posting| {
        is_met = is_met || posting.meets(bits)?;
        Ok(())
    })?;
    Ok(is_met)
}

/// Visits a bin's postings, and returns its stored keys.
#[inline]
pub(super) fn for_each_posting<'a>(
    mut payload: &'a [u8],
    rows: u32,
    mut visit: impl FnMut(Posting<'a>) -> Result<()>,
) -> Result<&'a [u8]> {
    let len = varint::take(&mut payload)?;
    let mut postings = varint::take_bytes(&mut payload, len)?;
    let mut row = 0u32;
    while !postings.is_empty() {
        let head = varint::take(&mut postings)?;
        if head & 1 == 1 {
            visit(Posting::Encoded(varint::take_bytes(&mut postings, head >> 1)?))?;
            continue;
        }
        let zigzag = (head >> 1) as u32;
        row = row.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
        if row >= rows {
            return Err(Error::Corrupt(format!("a filter names row {row} of {rows}")));
        }
        visit(Posting::Row(row))?;
    }
    Ok(payload)
}

fn parse_keys(stored: StoredKeys<'_>, count: usize) -> Result<SortedKeys> {
    let mut keys = SortedKeys::default();
    match stored {
        StoredKeys::Numbers { first, unit, steps } if steps.is_empty() => {
            let number = |index| first.wrapping_add_unsigned(unit.wrapping_mul(index as u128));
            keys = SortedKeys::of_numbers((0..count).map(number).collect());
        }
        StoredKeys::Numbers { first, unit, steps } => {
            let mut number = first;
            let next = |step| {
                number = number.wrapping_add_unsigned(unit.wrapping_mul(step));
                number
            };
            keys = SortedKeys::of_numbers(std::iter::once(0).chain(steps).map(next).collect());
        }
        StoredKeys::Bytes(parts) => {
            let (mut key, mut total_bytes) = (Vec::new(), 0);
            for (shared, rest) in parts {
                if shared > key.len() || total_bytes >= FULL_KEY_BYTES {
                    return Err(Error::corrupt("a filter's keys do not parse"));
                }
                key.truncate(shared);
                key.extend_from_slice(rest);
                total_bytes += key.len();
                keys.push(Key::Bytes(&key));
            }
        }
    }
    Ok(keys)
}

/// Gathers the entries of one bin.
#[derive(Default)]
pub(super) struct EntriesWriter<'k> {
    pub keys: Vec<KeyRef<'k>>,
    key_bytes: usize,
    postings: Vec<u8>,
    last_lone_row: u32,
}

impl<'k> EntriesWriter<'k> {
    /// Adds a `key` above all others, with its ascending `rows`.
    pub fn push(&mut self, key: KeyRef<'k>, rows: &[u32]) {
        self.keys.push(key);
        if let Key::Bytes(bytes) = key {
            self.key_bytes += bytes.len();
        }
        if let &[row] = rows {
            let distance = row.wrapping_sub(self.last_lone_row) as i32;
            let zigzag = ((distance << 1) ^ (distance >> 31)) as u32;
            varint::put(&mut self.postings, u64::from(zigzag) << 1);
            self.last_lone_row = row;
            return;
        }
        let start = self.postings.len();
        encode_sorted(rows, &mut self.postings);
        let len = self.postings.len() - start;
        varint::put(&mut self.postings, (len as u64) << 1 | 1);
        self.postings[start..].rotate_left(len);
    }

    pub fn is_full(&self) -> bool {
        self.keys.len() >= FULL_KEYS
            || self.key_bytes >= FULL_KEY_BYTES
            || self.postings.len() >= FULL_POSTING_BYTES
    }

    pub fn payload(&self) -> Vec<u8> {
        let mut payload = Vec::new();
        varint::put(&mut payload, self.postings.len() as u64);
        payload.extend_from_slice(&self.postings);
        payload.extend(to_bytes(&self.stored_keys()));
        payload
    }

    fn stored_keys(&self) -> StoredKeys<'k> {
        let (mut numbers, mut parts, mut previous) = (Vec::new(), Vec::new(), &[][..]);
        for &key in &self.keys {
            match key {
                Key::Number(number) => numbers.push(number),
                Key::Bytes(bytes) => {
                    let shared = shared_prefix_len(previous, bytes);
                    parts.push((shared, &bytes[shared..]));
                    previous = bytes;
                }
            }
        }
        let Some(&first) = numbers.first() else { return StoredKeys::Bytes(parts) };
        let gaps = numbers.iter().tuple_windows().map(|(low, high)| high.abs_diff(*low));
        let unit = gaps.clone().fold(0, greatest_common_divisor);
        let regular = gaps.clone().all(|gap| gap == unit);
        let steps = if regular { Vec::new() } else { gaps.map(|gap| gap / unit).collect() };
        StoredKeys::Numbers { first, unit, steps }
    }
}

fn greatest_common_divisor(mut a: u128, mut b: u128) -> u128 {
    while a != 0 {
        (a, b) = (b % a, a);
    }
    b
}
