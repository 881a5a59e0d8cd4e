//! Lets several shards share one set of lists in memory.
//!
//! A probe waits for the memory at the start of each list, and a list is only a few lines long. The shards of
//! a level have the same keys, and are always probed together. So their marks of each key are moved side by side.

use std::sync::{Arc, Mutex, PoisonError, RwLock};

use bytes::BufMut;
use itertools::Itertools;

use super::keys::KeyShape;
use super::lines::SignLine;
use super::lists::{MarkLists, StoredLists, lists_in};
use super::mark::{TIERS, Tail, Tier};

/// The marks of one mounted shard.
pub struct ShardMarks {
    shapes: [KeyShape; TIERS],
    counts: [u32; TIERS],
    recurrences: [f32; TIERS],
    /// How many [are radial](Tail::is_radial).
    pub radial: u32,
    /// The memory that they take.
    pub bytes: usize,
    /// How many entries the shard has.
    entries: u32,
    place: RwLock<(Arc<MarkLists>, usize)>,
}

impl ShardMarks {
    /// Those of a shard of so many `entries`, which has `stored` these `lists`.
    pub fn new(lists: MarkLists, stored: &StoredLists, entries: u32) -> Self {
        let &StoredLists { shapes, recurrences, radial, .. } = stored;
        let (counts, bytes) = (Tier::ALL.map(|it| lists.marks_of(it).len() as u32), lists.bytes());
        let place = RwLock::new((Arc::new(lists), 0));
        Self { shapes, counts, recurrences, radial, bytes, entries, place }
    }

    /// The lists that hold them now, and which of those lists' shards this is.
    pub fn place(&self) -> (Arc<MarkLists>, usize) {
        self.place.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// How many marks a tier has.
    pub fn count(&self, tier: Tier) -> u32 {
        self.counts[tier as usize]
    }

    /// The bits of each part of a tier's keys. A part names one of half as many axes as it has values.
    pub fn key_bits(&self, tier: Tier) -> impl Iterator<Item = u32> + use<> {
        self.shapes[tier as usize].bits()
    }

    /// The share of a tier's marks that another of them, in another group and episode, is like beyond all chance.
    pub fn recurrence(&self, tier: Tier) -> f32 {
        self.recurrences[tier as usize]
    }

    fn is_alone(&self) -> bool {
        self.place().0.shards() == 1
    }
}

/// Joins those of some shards' `marks` that have the same keys and are still alone, up to `most_bytes` together.
/// It takes that much more memory meanwhile, and probes may go on. Returns how many it joined.
pub fn join(marks: &[&ShardMarks], most_bytes: usize) -> usize {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    if packs(marks, most_bytes).is_empty() {
        return 0;
    }
    let (_alone, mut count) = (ONE_AT_A_TIME.lock(), 0);
    for pack in packs(marks, most_bytes) {
        let own = pack.iter().map(|marks| (marks.place().0, marks.entries)).collect_vec();
        let Some(lists) = joined(&own).map(Arc::new) else { continue };
        for (shard, marks) in pack.iter().enumerate() {
            *marks.place.write().unwrap_or_else(PoisonError::into_inner) = (lists.clone(), shard);
        }
        count += pack.len();
    }
    count
}

/// Those that are to be joined with one another.
fn packs<'a>(marks: &[&'a ShardMarks], most_bytes: usize) -> Vec<Vec<&'a ShardMarks>> {
    let mut packs = Vec::new();
    let alone = marks.iter().copied().filter(|it| it.is_alone());
    for alike in alone.into_group_map_by(|it| (it.place().0.axes, it.shapes)).into_values() {
        let most = (most_bytes / alike.iter().map(|it| it.bytes).fold(1, usize::max)).max(1);
        let even = alike.chunks(alike.len().div_ceil(alike.len().div_ceil(most)));
        packs.extend(even.filter(|pack| pack.len() > 1).map(<[_]>::to_vec));
    }
    packs
}

/// The lists of some `shards`, each of which has so many entries. There are none if those are too many to number.
fn joined(shards: &[(Arc<MarkLists>, u32)]) -> Option<MarkLists> {
    let (mut first_entries, mut entries, mut marks) = (Vec::new(), 0u32, 0u32);
    for (own, count) in shards {
        first_entries.push(entries);
        (entries, marks) = (entries.checked_add(*count)?, marks.checked_add(own.bounds[TIERS])?);
    }
    let &MarkLists { axes, shapes, .. } = &*shards.first()?.0;
    let (lists, stride) = (lists_in(&shapes), axes / 8);
    let mut starts = Vec::with_capacity(lists * shards.len() + 1);
    let mut signs = SignLine::zeroed_for(marks as usize * stride);
    let mut tails: Vec<Tail> = Vec::with_capacity(marks as usize);
    let mut room: &mut [u8] = bytemuck::cast_slice_mut(&mut signs);
    for list in 0..lists {
        for ((own, _), first) in shards.iter().zip(&first_entries) {
            let (start, end) = (own.starts[list] as usize, own.starts[list + 1] as usize);
            let moved = |tail: &Tail| Tail { entry: (first + tail.entry()).to_le_bytes(), ..*tail };
            starts.push(tails.len() as u32);
            room.put_slice(&own.signs().bytes[start * stride..end * stride]);
            tails.extend(own.tails()[start..end].iter().map(moved));
        }
    }
    starts.push(marks);
    let bounds = std::array::from_fn(|tier| shards.iter().map(|it| it.0.bounds[tier]).sum());
    let tails = bytemuck::cast_vec(tails);
    Some(MarkLists { axes, shapes, first_entries, starts, bounds, signs, tails })
}
