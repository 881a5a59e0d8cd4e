//! A mask in the bands' numbering, and what it takes from BM25's statistics.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Result, StoredInput, Weight};
use lakepin_segment::{Mask, RowSet};

use super::PostingsReader;
use super::cursor::PostingCursor;
use super::spans::{RowSpan, sift};

/// The dead rows of one segment.
pub(crate) struct Dead {
    /// By band: a bit for each of the segment's rows there, or none if none is dead.
    bands: Vec<Vec<u64>>,
    /// How many are not null, and their tokens.
    pub totals: [u64; 2],
}

impl Dead {
    /// How many of the rows in `span` are dead. `start` is the segment's in the `band`.
    pub(super) fn count(&self, band: usize, start: u32, span: RowSpan) -> u32 {
        if self.bands[band].is_empty() { 0 } else { count_bits(&self.bands[band], start, span) }
    }
}

/// The set bits for the rows in `span`, where the first bit is that of the row at `start`.
#[inline(always)]
fn count_bits(words: &[u64], start: u32, span: RowSpan) -> u32 {
    let (first, last) = ((span.start - start) as usize, (span.end - 1 - start) as usize);
    if first == last {
        return (words[first / 64] >> (first % 64)) as u32 & 1;
    }
    let whole: u32 = words[first / 64..=last / 64].iter().map(|word| word.count_ones()).sum();
    let (before, beyond) =
        (words[first / 64] & !(!0 << (first % 64)), words[last / 64] >> (last % 64) >> 1);
    whole - before.count_ones() - beyond.count_ones()
}

impl Weight for Dead {
    fn weight(&self) -> usize {
        self.bands.iter().map(Weight::weight).sum()
    }
}

struct DeadRows(u32);

impl Weight for DeadRows {
    fn weight(&self) -> usize {
        0
    }
}

impl PostingsReader<'_> {
    /// The rows that `mask` takes from `segment`. They are kept in memory.
    pub fn dead(self, segment: usize, mask: &Mask) -> Result<Arc<Dead>> {
        let inputs = (self.stored(), segment, mask);
        self.reads.memo(inputs, |reads, (StoredInput(_, postings), segment, mask)| {
            let (reader, first_row) = (postings.reader(reads), postings.starts[segment]);
            let is_dead = mask.dead().to_words(postings.starts[segment + 1] - first_row);
            let mut dead = Dead { bands: Vec::new(), totals: [0; 2] };
            for band in &postings.bands {
                let RowSpan { start, end } = band.span(segment);
                band.rows.want(reads, postings.object, start..end.min(band.rows.len()));
                band.lengths.want(reads, postings.object, start..band.lengths.len().min(end + 1));
            }
            for band in &postings.bands {
                let span = band.span(segment);
                let (mut words, mut at) = (vec![0; span.rows().len().div_ceil(64)], 0);
                reader.cursor(&band.rows).for_each(span.rows(), |row| {
                    let row = row.wrapping_sub(first_row) as usize;
                    let bit = is_dead.get(row / 64).map_or(0, |word| word >> (row % 64) & 1);
                    words[at / 64] |= bit << (at % 64);
                    at += 1;
                })?;
                let rows = RowSet::from_words(words.clone());
                let mut lengths = reader.cursor(&band.lengths);
                dead.totals[0] += u64::from(rows.len());
                for row in rows.iter() {
                    dead.totals[1] += u64::from(band.length(&mut lengths, span.start + row)?);
                }
                dead.bands.push(if rows.is_empty() { Vec::new() } else { words });
            }
            Ok(dead)
        })
    }

    /// How many dead rows hold `word` in each of the ascending `segments`. A count is kept in memory
    /// for its mask, so a delete makes only its own segments be counted again.
    pub fn dead_with(self, word: &str, segments: &[(usize, &Mask)]) -> Result<Vec<u32>> {
        let lists = self.lists(word)?;
        let mut cursors = lists.0.iter().map(|it| (it.band, self.cursor(&it.rows))).collect_vec();
        let count = |&(segment, mask): &(usize, &Mask)| {
            let lists: StoredInput<_, &mut [(usize, PostingCursor)]> =
                StoredInput(word, &mut cursors);
            let inputs = (self.stored(), lists, segment, mask);
            let count = self.reads.memo(inputs, |reads, (postings, lists, segment, mask)| {
                let (dead, mut count) = (postings.1.reader(reads).dead(segment, mask)?, 0);
                for (band, rows) in lists.1.iter_mut().filter(|it| !dead.bands[it.0].is_empty()) {
                    let (own, words) =
                        (postings.1.bands[*band].span(segment), &dead.bands[*band][..]);
                    sift::<true>(rows, &[own], |span| count += count_bits(words, own.start, span))?;
                }
                Ok(DeadRows(count))
            });
            Ok(count?.0)
        };
        let counts: Result<_> = segments.iter().map(count).collect();
        counts.inspect_err(|_| lists.0.iter().for_each(|list| self.want(&list.rows)))
    }
}
