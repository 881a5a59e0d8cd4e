//! Marks, as they are stored and mounted, and the probe that reads them.
//!
//! They lie in the order of their tiers, keys and shards. Their signs are kept apart from the rest, since a probe
//! reads nothing else of nearly all.

use std::ops::Range;

use bytes::BufMut;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, all};
use lakepin_segment::vector::kernels::FlatRows;
use serde::{Deserialize, Serialize};

use super::aim::{Agreeing, StripeProbe};
use super::keys::KeyShape;
use super::lines::SignLine;
use super::mark::{AgreeingMark, TIERS, Tail, Tier};
use crate::arrays;

/// A probe reads so many lists at a time, whose marks then stay in the processor's cache.
const LISTS_AT_ONCE: usize = 512;

/// What a shard's header says of its marks.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredLists {
    pub(super) axes: usize,
    pub(super) shapes: [KeyShape; TIERS],
    pub(super) recurrences: [f32; TIERS],
    pub(super) radial: u32,
    pub(super) starts: Vec<Block>,
    pub(super) signs: Vec<Block>,
    pub(super) tails: Vec<Block>,
    /// Only a merge reads these.
    pub(super) winners: Vec<Block>,
}

impl StoredLists {
    pub(crate) fn blocks(&self) -> impl Iterator<Item = &Block> {
        [&self.starts, &self.signs, &self.tails, &self.winners].into_iter().flatten()
    }
}

/// The marks of one shard, or of several that are [joined](super::joining).
pub struct MarkLists {
    pub(super) axes: usize,
    pub(super) shapes: [KeyShape; TIERS],
    /// The marks number the entries of all shards together. Each shard's start here.
    pub(super) first_entries: Vec<u32>,
    /// The first mark of each shard in each list of each tier, and then the end.
    pub(super) starts: Vec<u32>,
    /// Those of them at which each tier starts, and then the end.
    pub(super) bounds: [u32; TIERS + 1],
    pub(super) signs: Vec<SignLine>,
    pub(super) tails: Vec<u8>,
}

/// A mark that agrees with a probe, and the entry that it is of.
#[derive(Clone, Copy)]
pub struct EntryMark {
    pub number: u32,
    pub entry: u32,
    pub agreement: f32,
}

pub(super) fn contradiction(object: ObjectId) -> Error {
    Error::Corrupt(format!("the marks of the shard {object} contradict themselves"))
}

pub(super) fn bounds_of(shapes: [KeyShape; TIERS], starts: &[u32]) -> [u32; TIERS + 1] {
    std::array::from_fn(|tier| starts[lists_in(&shapes[..tier])])
}

pub(super) fn lists_in(shapes: &[KeyShape]) -> usize {
    shapes.iter().map(|shape| shape.lists()).sum()
}

impl MarkLists {
    /// Reads them in one wave.
    pub(crate) fn open(reads: &Reads, object: ObjectId, stored: &StoredLists) -> Result<Self> {
        let &StoredLists { axes, shapes, .. } = stored;
        let arrays = [&stored.starts, &stored.signs, &stored.tails];
        let arrays = all(arrays.map(|blocks| arrays::read(reads, object, blocks)))?;
        let [starts, tails] = [0, 2].map(|array| arrays[array].concat());
        let sign_bytes: usize = arrays[1].iter().map(|block| block.len()).sum();
        let mut signs = SignLine::zeroed_for(sign_bytes);
        let mut room: &mut [u8] = bytemuck::cast_slice_mut(&mut signs);
        arrays[1].iter().for_each(|block| room.put_slice(block));
        let starts = starts.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)).collect_vec();
        let marks = starts.last().map_or(0, |end| *end as usize);
        let is_valid = [64, 128, 256].contains(&axes)
            && shapes.iter().all(|shape| shape.is_valid())
            && starts.len() == 1 + lists_in(&shapes)
            && starts[0] == 0
            && starts.is_sorted()
            && [sign_bytes, tails.len()] == [marks * axes / 8, marks * size_of::<Tail>()];
        let bounds =
            is_valid.then(|| bounds_of(shapes, &starts)).ok_or_else(|| contradiction(object))?;
        Ok(Self { axes, shapes, first_entries: vec![0], starts, bounds, signs, tails })
    }

    /// A copy of `some` marks, each with a new tail. They count as the bulk, and are in no list.
    pub(super) fn copy_of(&self, some: impl Iterator<Item = (u32, Tail)>) -> Self {
        let (numbers, tails): (Vec<_>, Vec<_>) = some.unzip();
        let mut signs = SignLine::zeroed_for(numbers.len() * self.axes / 8);
        let mut room: &mut [u8] = bytemuck::cast_slice_mut(&mut signs);
        numbers.iter().for_each(|number| room.put_slice(self.signs().get(*number)));
        let end = |tier| if tier > Tier::Bulk as usize { numbers.len() as u32 } else { 0 };
        let (bounds, tails) = (std::array::from_fn(end), bytemuck::cast_vec(tails));
        Self { first_entries: vec![0], starts: Vec::new(), bounds, signs, tails, ..*self }
    }

    /// How many signs each has.
    pub(crate) fn axes(&self) -> usize {
        self.axes
    }

    /// How many there are.
    pub(crate) fn count(&self) -> u32 {
        self.bounds[TIERS]
    }

    /// Whether each is of one of so many `entries`.
    pub(crate) fn are_among(&self, entries: u32) -> bool {
        self.tails().iter().all(|tail| tail.entry() < entries)
    }

    /// How many shards share them.
    pub(crate) fn shards(&self) -> usize {
        self.first_entries.len()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.signs[..]) + self.tails.len()
    }

    /// Ranks each tier's lists for an aim, and reads each shard's `shares` of the best. The marks that have the
    /// `least` agreement are added to `found`, but for about one in 200 of those that only just have it. Returns
    /// how many marks and lists it read.
    ///
    /// Which marks of a shard are found, and in what order, does not depend on the other shards.
    pub(crate) fn sift(
        &self,
        StripeProbe { keys, sieve }: &mut StripeProbe,
        shares: &[[f32; TIERS]],
        least: f32,
        found: &mut Agreeing,
    ) -> [u64; 2] {
        if sieve.axes() != self.axes {
            return [0, 0];
        }
        let (shards, mut waiting) = (self.shards(), Vec::with_capacity(2 * LISTS_AT_ONCE));
        let (at_once, mut marks_read, mut lists_read) = (LISTS_AT_ONCE.div_ceil(shards), 0, 0);
        let mut sift_from = |count: usize, lists: &mut Vec<Range<u32>>| {
            if lists.len() >= count {
                marks_read += lists.iter().map(|list| list.len() as u64).sum::<u64>();
                sieve.sift(&self.signs, lists, least, found);
                lists.clear();
            }
        };
        for tier in Tier::ALL {
            let (shape, starts) = (self.shapes[tier as usize], self.starts_of(tier));
            let (all, span) = (shape.lists(), |at: usize, end: usize| starts[at]..starts[end]);
            let count = |own: &[f32; TIERS]| (own[tier as usize] * all as f32).ceil() as usize;
            let mut counts = shares.iter().map(|own| count(own).min(all)).collect_vec();
            lists_read += counts.iter().sum::<usize>() as u64;
            if counts.iter().all(|count| *count == all) {
                for first in (0..all * shards).step_by(LISTS_AT_ONCE) {
                    waiting.push(span(first, (all * shards).min(first + LISTS_AT_ONCE)));
                    sift_from(1, &mut waiting);
                }
                continue;
            }
            for (shard, count) in counts.iter_mut().enumerate().filter(|it| *it.1 == all) {
                for at in (shard..all * shards).step_by(shards) {
                    waiting.push(span(at, at + 1));
                    sift_from(LISTS_AT_ONCE, &mut waiting);
                }
                *count = 0;
            }
            let (fewest, most) = counts.iter().copied().minmax().into_option().unwrap_or_default();
            let (of_all, of_some) = keys.first(shape, most).split_at(fewest);
            for keys in of_all.chunks(at_once) {
                let firsts = keys.iter().map(|key| *key as usize * shards);
                waiting.extend(firsts.map(|first| span(first, first + shards)));
                sift_from(at_once, &mut waiting);
            }
            for (rank, first) in (fewest..).zip(of_some.iter().map(|key| *key as usize * shards)) {
                let readers = counts.iter().positions(|count| rank < *count);
                waiting.extend(readers.map(|shard| span(first + shard, first + shard + 1)));
                sift_from(LISTS_AT_ONCE, &mut waiting);
            }
        }
        sift_from(1, &mut waiting);
        [marks_read, lists_read]
    }

    /// The same for one `tier`, with all that is known of the marks.
    pub fn probe(
        &self,
        aim: &mut StripeProbe,
        tier: Tier,
        share: f32,
        least: f32,
        found: &mut Vec<AgreeingMark>,
    ) -> [u64; 2] {
        let (shares, mut agreeing) =
            (Tier::ALL.map(|it| if it == tier { share } else { 0.0 }), Vec::new());
        let read = self.sift(aim, &vec![shares; self.shards()], least, &mut agreeing);
        found.extend(agreeing.into_iter().map(|(number, it)| self.mark(tier, number, it)));
        read
    }

    /// Sorts out some marks by their shards, each with its shard's number for its entry.
    pub(crate) fn by_shard(&self, marks: &Agreeing) -> Vec<Vec<EntryMark>> {
        let (tails, mut all) = (self.tails(), vec![Vec::new(); self.shards()]);
        // In a loop of its own, the waits for the memory overlap.
        let entries = marks.iter().map(|(number, _)| tails[*number as usize].entry()).collect_vec();
        for (&(number, agreement), entry) in marks.iter().zip(entries) {
            let shard = self.first_entries[1..].iter().filter(|first| **first <= entry).count();
            all[shard].push(EntryMark {
                number,
                entry: entry - self.first_entries[shard],
                agreement,
            });
        }
        all
    }

    pub(crate) fn tier_of(&self, number: u32) -> Tier {
        Tier::ALL[self.bounds[1..TIERS].iter().filter(|start| **start <= number).count()]
    }

    pub(crate) fn mark(&self, tier: Tier, number: u32, agreement: f32) -> AgreeingMark {
        AgreeingMark::new(tier, agreement, self.signs().get(number), self.tails()[number as usize])
    }

    pub(crate) fn signs(&self) -> FlatRows<'_> {
        FlatRows { bytes: bytemuck::cast_slice(&self.signs), stride: self.axes / 8 }
    }

    pub(super) fn tails(&self) -> &[Tail] {
        bytemuck::cast_slice(&self.tails)
    }

    pub(super) fn marks_of(&self, tier: Tier) -> Range<u32> {
        self.bounds[tier as usize]..self.bounds[tier as usize + 1]
    }

    fn starts_of(&self, tier: Tier) -> &[u32] {
        let [first, end] = [0, 1].map(|more| lists_in(&self.shapes[..tier as usize + more]));
        &self.starts[first * self.shards()..=end * self.shards()]
    }
}
