//! Ascending numbers, packed so that a search can read any part of them.
//!
//! A *group* holds the differences of 128 numbers in as few bits as they need. A *page* is a block of
//! up to 32 groups, after the last number and the width of each. A short sequence has its one page
//! inline. In memory, some pages together form a *volume*, in which the groups stay packed.

use std::ops::Range;
use std::sync::Arc;

use bitpacking::{BitPacker, BitPacker4x};
use lakepin_blocks::{Block, Error, ObjectId, ObjectWriter, Reads, Result, Weight, all, varint};

pub const GROUP: usize = BitPacker4x::BLOCK_LEN;
const PAGE_GROUPS: usize = if cfg!(test) { 3 } else { 32 };
const PAGE: usize = PAGE_GROUPS * GROUP;
/// The last number and the width of a group.
const HEAD_BYTES: usize = 5;
const MOST_INLINE: usize = 2 * GROUP;

/// What [`SequenceWriter::finish`] gave, for a reader that goes through the numbers once.
pub struct StoredSequence<'a> {
    len: u32,
    /// The last number of each page, and its block.
    pages: Vec<(u32, Block)>,
    inline: Option<&'a [u8]>,
}

impl<'a> StoredSequence<'a> {
    /// Removes one from the front of `bytes`.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self> {
        let mut stored = Self { len: take_u32(bytes)?, pages: Vec::new(), inline: None };
        if stored.len as usize > MOST_INLINE {
            let mut offset = varint::take(bytes)?;
            for _ in 0..(stored.len as usize).div_ceil(PAGE) {
                let (last, block) = (take_u32(bytes)?, Block { offset, len: take_u32(bytes)? });
                offset = block.range().end;
                stored.pages.push((last, block));
            }
        } else if stored.len > 0 {
            let page_bytes = varint::take(bytes)?;
            stored.inline = Some(varint::take_bytes(bytes, page_bytes)?);
        }
        Ok(stored)
    }
}

/// Unpacks one stored sequence after another, reusing its buffers.
pub struct Unpacker {
    volume: Volume,
    values: [u32; GROUP],
}

impl Default for Unpacker {
    fn default() -> Self {
        Self { volume: Volume::default(), values: [0; _] }
    }
}

impl Unpacker {
    /// Visits the numbers of `stored`, a group at a time. Its whole `object` must be at hand.
    pub fn for_each_group(
        &mut self,
        stored: &StoredSequence,
        (reads, object): (&Reads, ObjectId),
        mut visit: impl FnMut(&[u32]) -> Result<()>,
    ) -> Result<()> {
        let (mut before, mut left) = (0, stored.len as usize);
        let mut unpack = |page: &[u8]| {
            self.volume.fill(before, left, &[page])?;
            for group in 0..self.volume.groups.len() - 1 {
                before = self.volume.unpack(group, &mut self.values);
                visit(&self.values[..left.min(GROUP)])?;
                left = left.saturating_sub(GROUP);
            }
            Ok(())
        };
        stored.inline.into_iter().try_for_each(&mut unpack)?;
        stored.pages.iter().try_for_each(|(_, block)| unpack(&reads.bytes(object, *block)?))
    }
}

/// Locates the pages of a sequence.
#[derive(Default)]
pub struct Sequence {
    len: u32,
    volume_pages: usize,
    /// The last number of each volume.
    lasts: Vec<u32>,
    pages: Vec<Block>,
    inline: Option<Arc<Volume>>,
}

impl Sequence {
    /// Reads what [`SequenceWriter::finish`] gave. Larger volumes take fewer look-ups in the cache, and
    /// longer to read.
    pub fn take(bytes: &mut &[u8], volume_pages: usize) -> Result<Self> {
        let stored = StoredSequence::take(bytes)?;
        let mut sequence = Self { len: stored.len, volume_pages, ..Self::default() };
        for (page, &(last, block)) in stored.pages.iter().enumerate() {
            sequence.lasts.truncate(page / volume_pages);
            sequence.lasts.push(last);
            sequence.pages.push(block);
        }
        if let Some(page) = stored.inline {
            let volume = Volume::of(0, stored.len as usize, &[page])?;
            sequence.lasts.push(volume.last());
            sequence.inline = Some(volume.into());
        }
        Ok(sequence)
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn weight(&self) -> usize {
        let inline = self.inline.as_ref().map_or(0, |it| size_of::<Volume>() + it.weight());
        self.lasts.weight() + self.pages.weight() + inline
    }

    /// The groups in each volume but the last.
    pub fn volume_groups(&self) -> usize {
        self.volume_pages * PAGE_GROUPS
    }

    /// The index of the first volume with a number of at least `key`.
    pub fn find(&self, key: u32) -> Option<usize> {
        Some(self.lasts.partition_point(|&last| last < key)).filter(|it| *it < self.lasts.len())
    }

    pub fn stored_bytes(&self) -> u64 {
        self.pages.iter().map(|page| u64::from(page.len)).sum()
    }

    /// Puts what is not at hand of the numbers at `indexes` into the next wave.
    pub fn want(&self, reads: &Reads, object: ObjectId, indexes: Range<u32>) {
        let numbers = self.volume_pages * PAGE;
        if indexes.is_empty() {
            return;
        }
        for index in indexes.start as usize / numbers..(indexes.end as usize).div_ceil(numbers) {
            // Any error but a miss comes again when the volume is needed.
            _ = self.volume(reads, object, index);
        }
    }

    /// Takes one wave, and is kept in memory.
    pub fn volume(&self, reads: &Reads, object: ObjectId, index: usize) -> Result<Arc<Volume>> {
        if let Some(inline) = &self.inline {
            return Ok(inline.clone());
        }
        let first = index * self.volume_pages;
        let pages = &self.pages[first..self.pages.len().min(first + self.volume_pages)];
        reads.decoded(object, pages[0], |bytes| {
            let later = all(pages[1..].iter().map(|page| reads.bytes(object, *page)))?;
            let pages: Vec<_> = [bytes].into_iter().chain(later.iter().map(|it| &it[..])).collect();
            let before = index.checked_sub(1).map_or(0, |before| self.lasts[before]);
            let volume = Volume::of(before, self.len as usize - first * PAGE, &pages)?;
            let misplaced =
                || Error::corrupt("a page of postings has another end than its list says");
            (volume.last() == self.lasts[index]).then_some(volume).ok_or_else(misplaced)
        })
    }
}

pub fn take_u32(bytes: &mut &[u8]) -> Result<u32> {
    u32::try_from(varint::take(bytes)?).map_err(Error::corrupt)
}

#[derive(Default)]
pub struct Volume {
    /// For each group, the number before it and where it starts in `packed`. Then the same for the end.
    groups: Vec<(u32, u32)>,
    packed: Vec<u8>,
    /// The number before the first group.
    before: u32,
    groups_a_number: f32,
}

impl Volume {
    /// The sequence has `left` numbers from the first of `pages` on.
    fn of(before: u32, left: usize, pages: &[&[u8]]) -> Result<Self> {
        let mut volume = Self::default();
        volume.fill(before, left, pages).map(|()| volume)
    }

    /// The same in place of what it holds.
    fn fill(&mut self, before: u32, left: usize, pages: &[&[u8]]) -> Result<()> {
        let Self { groups, packed, .. } = self;
        let count = left.div_ceil(GROUP).min(pages.len() * PAGE_GROUPS);
        groups.clear();
        groups.reserve_exact(count + 1);
        packed.clear();
        packed.reserve_exact(pages.iter().map(|page| page.len()).sum());
        groups.push((before, 0));
        for mut page in pages.iter().copied() {
            let count = PAGE_GROUPS.min(count + 1 - groups.len());
            let (heads, _) =
                varint::take_bytes(&mut page, (HEAD_BYTES * count) as u64)?.as_chunks();
            let mut end = packed.len();
            for &[last @ .., width] in heads as &[[u8; HEAD_BYTES]] {
                if u32::from(width) > u32::BITS {
                    return Err(Error::corrupt("a group of postings is wider than its numbers"));
                }
                end += BitPacker4x::compressed_block_size(width);
                groups.push((u32::from_le_bytes(last), end as u32));
            }
            packed.reserve_exact(end - packed.len());
            packed.extend_from_slice(page);
            packed.resize(end, 0);
        }
        self.groups_a_number = count as f32 / groups[count].0.wrapping_sub(before) as f32;
        self.before = before;
        Ok(())
    }

    pub fn last(&self) -> u32 {
        self.groups[self.groups.len() - 1].0
    }

    /// The first group with a number of at least `key`, which is no greater than the last. Most lists
    /// are spread evenly, so a guess saves most of a binary search's waits for the memory.
    #[inline(always)]
    pub fn find(&self, key: u32) -> usize {
        let end = self.groups.len() - 1;
        let guess = (key.saturating_sub(self.before) as f32 * self.groups_a_number) as usize;
        let near = guess.min(end).saturating_sub(3)..guess.saturating_add(4).min(end);
        let is_near = self.groups[near.start].0 < key && key <= self.groups[near.end].0;
        let range = if is_near { near } else { 0..end };
        range.start + self.groups[range.start + 1..=range.end].partition_point(|it| it.0 < key)
    }

    #[inline(always)]
    pub fn packed(&self, group: usize) -> &[u8] {
        &self.packed[self.groups[group].1 as usize..self.groups[group + 1].1 as usize]
    }

    /// Returns the group's last number.
    #[inline(always)]
    pub fn unpack(&self, group: usize, values: &mut [u32; GROUP]) -> u32 {
        let packed = self.packed(group);
        let width = (packed.len() * 8 / GROUP) as u8;
        BitPacker4x::new().decompress_sorted(self.groups[group].0, packed, values, width);
        self.groups[group + 1].0
    }
}

impl Weight for Volume {
    fn weight(&self) -> usize {
        self.groups.weight() + self.packed.weight()
    }
}

/// Writes one sequence after another. No other block may be written while one is under way.
#[derive(Default)]
pub struct SequenceWriter {
    /// The numbers that are in no page yet.
    values: Vec<u32>,
    /// The last number of each page, and its block.
    pages: Vec<(u32, Block)>,
    /// Room for the next page.
    page: Vec<u8>,
}

impl SequenceWriter {
    /// Numbers that are only read by their index may wrap around.
    #[inline]
    pub fn push(&mut self, value: u32, out: &mut ObjectWriter) {
        if self.values.len() == PAGE {
            self.write_page(out);
        }
        self.values.push(value);
    }

    /// The same for several `values`, with `shift` added to each.
    #[inline]
    pub fn extend(&mut self, mut values: &[u32], shift: u32, out: &mut ObjectWriter) {
        while !values.is_empty() {
            if self.values.len() == PAGE {
                self.write_page(out);
            }
            let some;
            (some, values) = values.split_at(values.len().min(PAGE - self.values.len()));
            self.values.extend(some.iter().map(|value| value.wrapping_add(shift)));
        }
    }

    /// The last number so far, which is in no page yet.
    pub fn last_mut(&mut self) -> Option<&mut u32> {
        self.values.last_mut()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Ends the sequence, and adds to `head` what [`Sequence::take`] reads.
    pub fn finish(&mut self, head: &mut Vec<u8>, out: &mut ObjectWriter) {
        let len = self.pages.len() * PAGE + self.values.len();
        varint::put(head, len as u64);
        if len > MOST_INLINE {
            self.write_page(out);
            varint::put(head, self.pages[0].1.offset);
            for (last, block) in self.pages.drain(..) {
                [last, block.len].into_iter().for_each(|it| varint::put(head, it.into()));
            }
        } else if len > 0 {
            let (_, page) = self.take_page();
            varint::put(head, page.len() as u64);
            head.extend_from_slice(page);
        }
    }

    fn write_page(&mut self, out: &mut ObjectWriter) {
        let (last, page) = self.take_page();
        let block = out.block(page);
        self.pages.push((last, block));
    }

    /// A short last group is filled with its last number, whose zero bits are then left off.
    fn take_page(&mut self) -> (u32, &[u8]) {
        let Self { values, pages, page } = self;
        let (packer, last) = (BitPacker4x::new(), *values.last().expect("no page is empty"));
        values.resize(values.len().next_multiple_of(GROUP), last);
        let heads = HEAD_BYTES * values.len() / GROUP;
        page.clear();
        page.resize(heads, 0);
        let mut before = pages.last().map_or(0, |page| page.0);
        for (head, group) in (0..).step_by(HEAD_BYTES).zip(values.chunks(GROUP)) {
            let (width, start) = (packer.num_bits_sorted(before, group), page.len());
            page.resize(start + BitPacker4x::compressed_block_size(width), 0);
            packer.compress_sorted(before, group, &mut page[start..], width);
            before = group[GROUP - 1];
            page[head..][..4].copy_from_slice(&before.to_le_bytes());
            page[head + 4] = width;
        }
        while page[heads..].last_chunk() == Some(&[0; 16]) {
            page.truncate(page.len() - 16);
        }
        page.truncate(
            heads + page[heads..].iter().rposition(|byte| *byte != 0).map_or(0, |at| at + 1),
        );
        values.clear();
        (last, page)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::super::cursor::PostingCursor;
    use super::*;

    #[test]
    fn numbers_are_found_by_index_and_by_value() {
        let mut rng = fastrand::Rng::with_seed(1);
        let lens = [0, 1, 5, GROUP, MOST_INLINE, MOST_INLINE + 1, PAGE, PAGE + 1, 9 * PAGE - 3];
        for (len, gap) in lens.into_iter().cartesian_product([1, 3, 5_000, u32::MAX]) {
            let step =
                |sum: &mut u32, _| Some(std::mem::replace(sum, sum.wrapping_add(rng.u32(1..=gap))));
            let values = (0..len).scan(0, step).collect_vec();
            let (mut writer, mut out, mut head) =
                (SequenceWriter::default(), ObjectWriter::default(), Vec::new());
            values.iter().for_each(|value| writer.push(*value, &mut out));
            writer.finish(&mut head, &mut out);
            let (object, bytes) = out.finish(&());
            let reads = Reads::of_objects([(object.id, bytes)]);
            let sequence = Sequence::take(&mut &head[..], 2).unwrap();

            let (mut cursor, mut read) =
                (PostingCursor::new(&sequence, &reads, object.id), Vec::new());
            cursor.for_each(0..len as u32, |value| read.push(value)).unwrap();
            assert_eq!(read, values);
            assert!(cursor.from(len as u32).is_err());
            if gap < u32::MAX {
                let mut cursor = PostingCursor::new(&sequence, &reads, object.id);
                for key in (0..40).map(|_| rng.u32(..=gap * (len as u32 + 1))).sorted() {
                    let expected = values.iter().find(|value| **value >= key);
                    assert_eq!(cursor.seek(key).unwrap().first(), expected);
                }
            }
        }
    }
}
