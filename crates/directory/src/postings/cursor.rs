//! Reads a sequence, one group at a time.

use std::ops::Range;
use std::sync::Arc;

use lakepin_blocks::{Error, ObjectId, Reads, Result};
use lakepin_segment::prefetch;

use super::sequence::{GROUP, Sequence, Volume};

/// A group is searched as this many lines, each of which fills a line of the processor's cache.
const LINES: usize = 8;
const LINE: usize = GROUP / LINES;

pub struct PostingCursor<'a> {
    sequence: &'a Sequence,
    reads: &'a Reads,
    object: ObjectId,
    volume: Option<(usize, Arc<Volume>)>,
    /// The indexes of the numbers in `values`. The rest of it repeats the last.
    group: Range<usize>,
    values: Lines,
    /// The last of each line.
    ends: [u32; LINES],
    /// One more than the last of `values`, as the volume has it. Zero before the first group.
    beyond: u64,
    /// How many groups it has unpacked.
    pub unpacked: u64,
}

#[repr(align(64))]
struct Lines([u32; GROUP]);

impl<'a> PostingCursor<'a> {
    pub fn new(sequence: &'a Sequence, reads: &'a Reads, object: ObjectId) -> Self {
        let (values, ends) = (Lines([0; GROUP]), [0; LINES]);
        Self {
            sequence,
            reads,
            object,
            volume: None,
            group: 0..0,
            values,
            ends,
            beyond: 0,
            unpacked: 0,
        }
    }

    /// The numbers from the first that is at least `key` to the end of its group, or none at the end
    /// of the sequence. Keys must ascend.
    #[inline(always)]
    pub fn seek(&mut self, key: u32) -> Result<&[u32]> {
        if u64::from(key) >= self.beyond && !self.find_group(key)? {
            return Ok(&[]);
        }
        Ok(self.values.0.get(self.place_of(key)..self.group.len()).unwrap_or_default())
    }

    /// How many of the ascending `items` have their keys in the group of the last seek, and yet
    /// no number from their key to their bound. Odd numbers lie within any bound.
    #[inline(always)]
    pub fn misses<T>(&self, items: &[T], bounds: impl Fn(&T) -> (u32, u32)) -> usize {
        let is_missed = |item: &&T| {
            let (key, bound) = bounds(item);
            let found = self.values.0[self.place_of(key) % GROUP];
            (u64::from(key) < self.beyond) & (found >= bound) & found.is_multiple_of(2)
        };
        items.iter().take_while(is_missed).count()
    }

    /// Asks the memory for the groups in which these ascending `keys` will be sought.
    pub fn will_seek(&mut self, keys: impl Iterator<Item = u32>) -> Result<()> {
        for key in keys {
            let Some(volume) = self.open_for(key)? else { break };
            prefetch(volume.packed(volume.find(key)));
        }
        Ok(())
    }

    /// The numbers from the one at `index` to the end of its group.
    pub fn from(&mut self, index: u32) -> Result<&[u32]> {
        let (index, groups) = (index as usize, self.sequence.volume_groups());
        if index >= self.sequence.len() as usize {
            return Err(Error::corrupt("a run's postings name a row that it lacks"));
        }
        if !self.group.contains(&index) {
            self.open(index / GROUP / groups)?;
            self.unpack(index / GROUP % groups);
        }
        Ok(&self.values.0[index % GROUP..self.group.len()])
    }

    /// Visits the numbers at `indexes`. Takes one wave.
    pub fn for_each(&mut self, mut indexes: Range<u32>, mut visit: impl FnMut(u32)) -> Result<()> {
        while !indexes.is_empty() {
            let Self { sequence, reads, object, .. } = *self;
            let rest = indexes.start..indexes.end.min(sequence.len());
            let values =
                self.from(indexes.start).inspect_err(|_| sequence.want(reads, object, rest))?;
            let values = &values[..values.len().min(indexes.len())];
            values.iter().copied().for_each(&mut visit);
            indexes.start += values.len() as u32;
        }
        Ok(())
    }

    /// The place in the group of the first number that is at least `key`, if it has one.
    #[inline(always)]
    fn place_of(&self, key: u32) -> usize {
        let line = below(&self.ends, key) % LINES;
        line * LINE + below(&self.values.0.as_chunks::<LINE>().0[line], key)
    }

    fn find_group(&mut self, key: u32) -> Result<bool> {
        let Some(group) = self.open_for(key)?.map(|it| it.find(key)) else { return Ok(false) };
        self.unpack(group);
        Ok(true)
    }

    /// The first volume with a number of at least `key`.
    fn open_for(&mut self, key: u32) -> Result<Option<&Volume>> {
        self.sequence.find(key).map(|index| self.open(index)).transpose()
    }

    fn open(&mut self, index: usize) -> Result<&Volume> {
        let volume = match self.volume.take() {
            Some((open, volume)) if open == index => volume,
            _ => self.sequence.volume(self.reads, self.object, index)?,
        };
        Ok(&self.volume.insert((index, volume)).1)
    }

    /// Unpacks a group of the open volume.
    fn unpack(&mut self, group: usize) {
        let (index, volume) = self.volume.as_ref().expect("a volume is open");
        self.beyond = u64::from(volume.unpack(group, &mut self.values.0)) + 1;
        self.ends = std::array::from_fn(|line| self.values.0[line * LINE + LINE - 1]);
        let start = (index * self.sequence.volume_groups() + group) * GROUP;
        self.group = start..(start + GROUP).min(self.sequence.len() as usize);
        self.unpacked += 1;
    }
}

/// How many of the ascending `values` are less than `key`. None differs from it by 2³¹ or more.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn below<const N: usize>(values: &[u32; N], key: u32) -> usize {
    use std::arch::x86_64::*;
    const { assert!(N == 8 || N == 16) };
    // SAFETY: every x86-64 processor has SSE2, and each load lies within `values`.
    let signs = unsafe {
        let key = _mm_set1_epi32(key as i32);
        let four = |at: usize| _mm_sub_epi32(_mm_loadu_si128(values[at..].as_ptr().cast()), key);
        let eight = |at: usize| _mm_packs_epi32(four(at), four(at + 4));
        let rest = if N == 16 { eight(8) } else { _mm_setzero_si128() };
        _mm_movemask_epi8(_mm_packs_epi16(eight(0), rest))
    };
    signs.trailing_ones() as usize
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn below<const N: usize>(values: &[u32; N], key: u32) -> usize {
    values.iter().filter(|value| **value < key).count()
}
