//! The stored form of a set of rows: its runs or its bitmap, whichever is shorter.
//!
//! A run is a varint of `(rows skipped << 1 | longer than one) + 1`, then, if it is longer than one
//! row, a varint of its length minus two. A bitmap is a zero byte, then little-endian words. A lone
//! row of a million thus takes three bytes, and the empty set none.

use std::ops::Range;

use lakepin_blocks::{Error, Result, varint};

use super::build::{SortedWords, words_of_run};
use super::{RowSet, WORD_ROWS, rows_of_word};

const BITMAP: u8 = 0;
const WORD_BYTES: usize = size_of::<u64>();

impl RowSet {
    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        let (mut rows, mut bytes) = (Vec::new(), Vec::new());
        self.list_into(&mut rows);
        encode_sorted(&rows, &mut bytes);
        bytes
    }

    /// The inverse of [`RowSet::encode`]. A row that a segment of `rows` rows lacks is an error.
    pub fn decode(bytes: &[u8], rows: u32) -> Result<Self> {
        if let Some(words) = bitmap(bytes, rows)? {
            return Ok(Self::from_words(words.iter().copied().map(u64::from_le_bytes).collect()));
        }
        let mut words = SortedWords::default();
        for_each_word(bytes, rows, |place, word| words.add(place, word))?;
        Ok(words.finish())
    }
}

/// Appends what [`RowSet::encode`] gives for `rows`, which ascend strictly.
pub fn encode_sorted(rows: &[u32], out: &mut Vec<u8>) {
    let Some(&last) = rows.last() else { return };
    let start = out.len();
    let bitmap_end = start + 1 + (last / WORD_ROWS + 1) as usize * WORD_BYTES;
    let mut previous_end = 0;
    for run in rows.chunk_by(|&row, &next| row + 1 == next) {
        let skipped = u64::from(run[0] - previous_end);
        varint::put(out, (skipped << 1 | u64::from(run.len() > 1)) + 1);
        if run.len() > 1 {
            varint::put(out, run.len() as u64 - 2);
        }
        previous_end = run[0] + run.len() as u32;
        if out.len() >= bitmap_end {
            out.truncate(start);
            out.push(BITMAP);
            out.resize(bitmap_end, 0);
            return rows
                .iter()
                .for_each(|row| out[start + 1 + *row as usize / 8] |= 1 << (row % 8));
        }
    }
}

/// Visits the rows of a stored set in ascending order. All are below `rows`.
#[inline]
pub fn for_each_encoded(bytes: &[u8], rows: u32, mut visit: impl FnMut(u32)) -> Result<()> {
    for_each_word(bytes, rows, |place, word| rows_of_word((place, word)).for_each(&mut visit))
}

/// Visits words that together make up a stored set. Their places never descend.
#[inline]
pub(super) fn for_each_word(
    mut bytes: &[u8],
    rows: u32,
    mut visit: impl FnMut(u32, u64),
) -> Result<()> {
    if let Some(words) = bitmap(bytes, rows)? {
        (0..).zip(words).for_each(|(place, word)| visit(place, u64::from_le_bytes(*word)));
        return Ok(());
    }
    let mut end = 0;
    while !bytes.is_empty() {
        let run = take_run(&mut bytes, end, rows)?;
        end = run.end;
        if run.len() == 1 {
            visit(run.start / WORD_ROWS, 1 << (run.start % WORD_ROWS));
        } else {
            words_of_run(run).for_each(|(place, word)| visit(place, word));
        }
    }
    Ok(())
}

/// Whether a stored set has a word that `passes`, with its place. It reads no further than that.
#[inline]
pub(super) fn any_word(
    mut bytes: &[u8],
    rows: u32,
    passes: impl Fn((u32, u64)) -> bool,
) -> Result<bool> {
    if let Some(words) = bitmap(bytes, rows)? {
        return Ok((0..).zip(words.iter().copied().map(u64::from_le_bytes)).any(passes));
    }
    let mut end = 0;
    while !bytes.is_empty() {
        let run = take_run(&mut bytes, end, rows)?;
        end = run.end;
        if words_of_run(run).any(&passes) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Removes a run from the front of `bytes`, given the `end` of the one before.
#[inline(always)]
pub(super) fn take_run(bytes: &mut &[u8], end: u32, rows: u32) -> Result<Range<u32>> {
    let head = varint::take(bytes)?.wrapping_sub(1);
    let len = if head & 1 == 1 { varint::take(bytes)?.saturating_add(2) } else { 1 };
    let start = u64::from(end) + (head >> 1);
    let end = start.saturating_add(len);
    if end > rows.into() { Err(beyond(rows)) } else { Ok(start as u32..end as u32) }
}

/// The words of a set that is stored as a bitmap.
#[inline]
pub(super) fn bitmap(bytes: &[u8], rows: u32) -> Result<Option<&[[u8; WORD_BYTES]]>> {
    let [BITMAP, bytes @ ..] = bytes else { return Ok(None) };
    let (words @ [.., last], []) = bytes.as_chunks::<WORD_BYTES>() else {
        return Err(Error::corrupt("a bitmap of rows is cut short"));
    };
    let last = u64::from_le_bytes(*last);
    let end = words.len() as u64 * u64::from(WORD_ROWS) - u64::from(last.leading_zeros());
    if last == 0 || end > rows.into() { Err(beyond(rows)) } else { Ok(Some(words)) }
}

#[cold]
fn beyond(rows: u32) -> Error {
    Error::Corrupt(format!("a set of rows reaches beyond its segment's {rows}"))
}
