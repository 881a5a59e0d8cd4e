//! Sets of entries: what names them, and their stored form.
//!
//! A set starts with a varint of the matching rows in all its cells. Then comes a byte that tells
//! whether a bitmap follows, or 16-bit gaps between entries. Either is read at about the speed of
//! memory, which the segments' shorter varints are not.

use lakepin_blocks::{Error, Result, varint};
use lakepin_segment::filter::Key;
use serde::{Deserialize, Serialize};

use crate::lanes::probe::ones;

const BITMAP: u8 = 0;
const GAPS: u8 = 1;
/// This gap skips as many entries, and names none.
const SKIP: u16 = u16::MAX;

/// Names a set of a shard's entries.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Name {
    /// A key of the shard's dictionary, which starts with a [`SetKind`] and a field.
    Keyed(Vec<u8>),
    /// The cells that hold a value of a filter column.
    Label(i32, Key),
}

impl Name {
    /// Whether its column is a text column.
    pub fn is_term(&self) -> bool {
        matches!(self, Self::Keyed(key) if key.first() == Some(&(SetKind::Term as u8)))
    }

    /// The field of its column.
    pub fn field(&self) -> Option<i32> {
        match self {
            Self::Keyed(key) => Some(i32::from_be_bytes(*key.get(1..)?.first_chunk()?)),
            Self::Label(field, _) => Some(*field),
        }
    }
}

/// What a set of the dictionary holds.
#[derive(Clone, Copy, Hash)]
pub enum SetKind {
    /// The cells that hold a term.
    Term,
    /// The cells whose values of a filter column are all listed as labels.
    Listed,
    /// Those of them that hold exactly one value in each row.
    SingleValued,
}

impl SetKind {
    /// The dictionary's key for a set of this kind.
    pub fn key(self, field: i32, term: &[u8]) -> Vec<u8> {
        [&[self as u8][..], &field.to_be_bytes(), term].concat()
    }
}

/// The stored form of `entries`, which ascend and hold so many matching `rows`.
pub fn encode(entries: &[u32], rows: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    varint::put(&mut bytes, rows);
    let bitmap_bytes = entries.last().map_or(0, |last| (*last as usize / 64 + 1) * 8);
    if bitmap_bytes < 2 * entries.len() {
        bytes.push(BITMAP);
        let start = bytes.len();
        bytes.resize(start + bitmap_bytes, 0);
        entries.iter().for_each(|entry| bytes[start + *entry as usize / 8] |= 1 << (entry % 8));
        return bytes;
    }
    bytes.push(GAPS);
    let mut last = 0;
    for &entry in entries {
        let gap = entry - std::mem::replace(&mut last, entry);
        (0..gap / u32::from(SKIP)).for_each(|_| bytes.extend(SKIP.to_le_bytes()));
        bytes.extend(((gap % u32::from(SKIP)) as u16).to_le_bytes());
    }
    bytes
}

/// A set in its stored form.
#[derive(Clone, Copy)]
pub enum StoredSet<'a> {
    Bitmap(&'a [[u8; 8]]),
    Gaps(&'a [[u8; 2]]),
}

impl<'a> StoredSet<'a> {
    /// The set that [`encode`] wrote, and its matching rows.
    pub fn parse(mut bytes: &'a [u8]) -> Result<(Self, u64)> {
        let rows = varint::take(&mut bytes)?;
        match bytes {
            [BITMAP, words @ ..] => Ok((Self::Bitmap(words.as_chunks().0), rows)),
            [GAPS, gaps @ ..] => Ok((Self::Gaps(gaps.as_chunks().0), rows)),
            _ => Err(Error::corrupt("a set of entries is of no known kind")),
        }
    }

    /// Visits its entries in ascending order.
    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(usize)) {
        match self {
            Self::Bitmap(words) => {
                for (place, word) in words.iter().enumerate() {
                    ones(u64::from_le_bytes(*word)).for_each(|bit| visit(64 * place + bit));
                }
            }
            Self::Gaps(gaps) => {
                let mut entry = 0;
                for gap in gaps.iter().map(|gap| u16::from_le_bytes(*gap)) {
                    entry += usize::from(gap);
                    if gap != SKIP {
                        visit(entry);
                    }
                }
            }
        }
    }

    /// Sets its bits in `words`, as far as they reach.
    pub fn add_to(self, words: &mut [u64]) {
        match self {
            Self::Bitmap(own) => {
                words.iter_mut().zip(own).for_each(|(word, own)| *word |= u64::from_le_bytes(*own));
            }
            Self::Gaps(_) => self.for_each(|entry| {
                if let Some(word) = words.get_mut(entry / 64) {
                    *word |= 1 << (entry % 64);
                }
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_set_of_any_density_reads_as_it_was_written() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (span, count) in
            [1, 70, 65_536, 400_000].into_iter().cartesian_product([0, 1, 3, 9_000])
        {
            let random = (0..count)
                .map(|_| rng.u32(..span))
                .chain([0, 65_535, 131_070].into_iter().take(count));
            let entries = random.sorted().dedup().collect_vec();
            let bytes = encode(&entries, 77);
            let ((stored, rows), mut read) = (StoredSet::parse(&bytes).unwrap(), Vec::new());
            stored.for_each(|entry| read.push(entry as u32));
            assert_eq!((&read, rows), (&entries, 77));
            let mut words = vec![0; 400_000 / 64];
            stored.add_to(&mut words);
            assert!(lakepin_segment::RowSet::from_words(words).iter().eq(entries));
        }
    }
}
