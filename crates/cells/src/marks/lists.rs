//! A shard's marks, as they are stored and mounted, and the probe that reads them.
//!
//! They lie in the order of their tiers and keys. Their signs are kept apart from the rest, since a probe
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
    pub(super) inward: u32,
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

/// The marks of one shard.
pub struct MarkLists {
    pub(super) axes: usize,
    pub(super) shapes: [KeyShape; TIERS],
    pub(super) recurrences: [f32; TIERS],
    /// How many [are inward](Tail::is_inward).
    pub(crate) inward: u32,
    /// The first mark of each list of each tier, and then the end.
    pub(super) starts: Vec<u32>,
    /// Those of them at which each tier starts, and then the end.
    pub(super) bounds: [u32; TIERS + 1],
    pub(super) signs: Vec<SignLine>,
    pub(super) tails: Vec<u8>,
}

pub(super) fn contradiction(object: ObjectId) -> Error {
    Error::Corrupt(format!("the marks of the shard {object} contradict themselves"))
}

pub(super) fn bounds_of(shapes: [KeyShape; TIERS], starts: &[u32]) -> [u32; TIERS + 1] {
    std::array::from_fn(|tier| starts[shapes[..tier].iter().map(|it| it.lists()).sum::<usize>()])
}

impl MarkLists {
    /// Reads them in one wave.
    pub(crate) fn open(reads: &Reads, object: ObjectId, stored: &StoredLists) -> Result<Self> {
        let &StoredLists { axes, shapes, recurrences, inward, .. } = stored;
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
            && starts.len() == 1 + shapes.iter().map(|shape| shape.lists()).sum::<usize>()
            && starts[0] == 0
            && starts.is_sorted()
            && [sign_bytes, tails.len()] == [marks * axes / 8, marks * size_of::<Tail>()];
        let bounds =
            is_valid.then(|| bounds_of(shapes, &starts)).ok_or_else(|| contradiction(object))?;
        Ok(Self { axes, shapes, recurrences, inward, starts, bounds, signs, tails })
    }

    /// Whether each is of one of so many `entries`.
    pub(crate) fn are_among(&self, entries: u32) -> bool {
        self.tails().iter().all(|tail| tail.entry() < entries)
    }

    /// How many marks a tier has.
    pub fn count(&self, tier: Tier) -> u32 {
        self.marks_of(tier).len() as u32
    }

    /// The bits of each part of a tier's keys. A part names one of half as many axes as it has values.
    pub fn key_bits(&self, tier: Tier) -> impl Iterator<Item = u32> + use<> {
        self.shapes[tier as usize].bits()
    }

    /// The share of a tier's marks that another of them, in another group and episode, is like beyond all chance.
    pub fn recurrence(&self, tier: Tier) -> f32 {
        self.recurrences[tier as usize]
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.signs[..]) + self.tails.len()
    }

    /// Ranks each tier's lists for an aim, and reads its share of the best. The marks that have the
    /// `least` agreement are added to `found`, but for about one in 200 of those that only just have it. Returns
    /// how many marks and lists it read.
    pub(crate) fn sift(
        &self,
        StripeProbe { keys, sieve }: &mut StripeProbe,
        shares: [f32; TIERS],
        least: f32,
        found: &mut Agreeing,
    ) -> [u64; 2] {
        let (mut waiting, mut marks_read, mut lists_read) =
            (Vec::with_capacity(LISTS_AT_ONCE), 0, 0);
        if sieve.axes() != self.axes {
            return [0, 0];
        }
        let mut sift = |lists: &mut Vec<Range<u32>>| {
            marks_read += lists.iter().map(|list| list.len() as u64).sum::<u64>();
            sieve.sift(&self.signs, lists, least, found);
            lists.clear();
        };
        for (tier, share) in Tier::ALL.into_iter().zip(shares) {
            let (shape, starts) = (self.shapes[tier as usize], self.starts_of(tier));
            let count = ((share * shape.lists() as f32).ceil() as usize).min(shape.lists());
            lists_read += count as u64;
            if count == shape.lists() {
                for first in (0..count).step_by(LISTS_AT_ONCE) {
                    waiting.push(starts[first]..starts[count.min(first + LISTS_AT_ONCE)]);
                    sift(&mut waiting);
                }
                continue;
            }
            for keys in keys.first(shape, count).chunks(LISTS_AT_ONCE) {
                waiting.extend(
                    keys.iter().map(|key| starts[*key as usize]..starts[*key as usize + 1]),
                );
                if waiting.len() >= LISTS_AT_ONCE {
                    sift(&mut waiting);
                }
            }
        }
        sift(&mut waiting);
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
        let read = self.sift(aim, shares, least, &mut agreeing);
        found.extend(agreeing.into_iter().map(|(number, it)| self.mark(tier, number, it)));
        read
    }

    /// The entry of the mark of this `number`.
    pub(crate) fn entry_of(&self, number: u32) -> u32 {
        self.tails()[number as usize].entry()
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
        let first: usize = self.shapes[..tier as usize].iter().map(|shape| shape.lists()).sum();
        &self.starts[first..=first + self.shapes[tier as usize].lists()]
    }
}
