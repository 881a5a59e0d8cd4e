//! Which parts of which objects lie where in the cache file, and which to evict next.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::holes::Holes;

/// An extent takes whole pages. So room is the only limit, and it bounds the list's memory too.
pub(super) const PAGE_BYTES: u64 = 4 << 10;
/// Use is tracked, and space is freed, by extents of at most this size.
const MAX_EXTENT_BYTES: u64 = 256 << 10;
/// While anything can be evicted, a write is split into no smaller parts than this.
const MIN_SPLIT_BYTES: u64 = 32 << 10;
/// The sweeps of the clock hand that a much-read extent survives.
const MAX_USES: u8 = 3;

struct DiskExtent {
    /// Where it starts in its object, and in the file.
    offset: u64,
    place: u64,
    len: u32,
    uses: AtomicU8,
    /// Tells it from any other extent that has had its place.
    serial: u64,
}

impl DiskExtent {
    fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }

    fn room(&self) -> u64 {
        u64::from(self.len).next_multiple_of(PAGE_BYTES)
    }
}

/// How much the disk has of an object.
#[derive(Clone, Copy, Default)]
pub(super) struct DiskHolding {
    /// Its own bytes.
    pub bytes: u64,
    /// The bytes of the disk that they take, which are whole pages.
    pub room: u64,
}

#[derive(Default)]
struct DiskObject {
    /// They ascend, and never overlap.
    extents: Vec<DiskExtent>,
    held: DiskHolding,
}

/// Where a range lay at one moment. Bytes read between two equal answers are that range's.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Location {
    pub places: SmallVec<[Range<u64>; 2]>,
    newest_serial: u64,
}

/// An extent's place, object, offset and length.
pub(super) type SavedExtent = (u64, ObjectId, u64, u32);

/// Some extents. A later one replaces those that have any of its place, or of its object's bytes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved(pub Vec<SavedExtent>);

/// No method's work grows with the size of the cache, but for [`Extents::object_ids`].
#[derive(Default)]
pub(super) struct Extents {
    objects: HashMap<ObjectId, DiskObject>,
    pub holes: Holes,
    /// The object and offset at each place that may be evicted. The hand goes by place, so that what
    /// it frees joins up. It takes protected extents off the clock as it meets them.
    clock: BTreeMap<u64, (ObjectId, u64)>,
    hand: u64,
    /// How many claims protect each object.
    protected: HashMap<ObjectId, u32>,
    held_bytes: u64,
    serials: u64,
    /// How many extents have ever been dropped.
    pub losses: u64,
}

impl Extents {
    /// Manages the whole pages of `space`, which holds what is `saved`.
    pub fn new(space: Range<u64>, saved: Saved) -> Self {
        let end_of = |&(place, .., len): &SavedExtent| {
            place.saturating_add(u64::from(len).next_multiple_of(PAGE_BYTES))
        };
        let mut by_place = BTreeMap::<u64, (usize, SavedExtent)>::new();
        for (age, new @ (place, ..)) in saved.0.into_iter().enumerate() {
            while let Some((&old, (_, extent))) = by_place.range(..end_of(&new)).next_back()
                && place < end_of(extent)
            {
                by_place.remove(&old);
            }
            if space.start <= place && place < end_of(&new) && end_of(&new) <= space.end {
                by_place.insert(place, (age, new));
            }
        }
        let (mut extents, mut free_from) = (Self::default(), space.start);
        for (place, (_, extent)) in &by_place {
            extents.holes.free(free_from..*place);
            free_from = end_of(extent);
        }
        extents.holes.free(free_from..space.end);
        for (_, (place, object, offset, len)) in by_place.into_values().sorted_unstable() {
            extents.forget(object, offset..offset.saturating_add(len.into()));
            extents.insert(object, offset, place, len);
        }
        extents
    }

    pub fn object_ids(&self) -> Vec<ObjectId> {
        self.objects.keys().copied().collect()
    }

    pub fn saved_of(&self, id: ObjectId) -> impl Iterator<Item = SavedExtent> {
        self.overlapping(id, 0..u64::MAX).map(move |it| (it.place, id, it.offset, it.len))
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn held(&self, object: ObjectId) -> DiskHolding {
        self.objects.get(&object).map(|object| object.held).unwrap_or_default()
    }

    /// Where all of `range` lies, if it is held. `is_use` counts against its eviction.
    pub fn locate(&self, object: ObjectId, range: Range<u64>, is_use: bool) -> Option<Location> {
        let (mut location, mut found_to) = (Location::default(), range.start);
        for extent in self.overlapping(object, range.clone()) {
            let start = extent.place + found_to.checked_sub(extent.offset)?;
            found_to = extent.end().min(range.end);
            let end = extent.place + (found_to - extent.offset);
            match location.places.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => location.places.push(start..end),
            }
            location.newest_serial = location.newest_serial.max(extent.serial);
            if is_use && let uses @ ..MAX_USES = extent.uses.load(Relaxed) {
                extent.uses.store(uses + 1, Relaxed);
            }
        }
        (found_to == range.end).then_some(location)
    }

    /// The parts of `range` that are not held, in order.
    pub fn gaps(&self, object: ObjectId, range: Range<u64>) -> Vec<Range<u64>> {
        let held = self.overlapping(object, range.clone()).flat_map(|it| [it.offset, it.end()]);
        let edges = [range.start].into_iter().chain(held).chain([range.end]);
        edges.tuples().map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// A free place for the first of `wanted` bytes. The caller gives it back by [`Self::insert`], or
    /// to the holes.
    pub fn allocate(&mut self, wanted: u64) -> Option<Range<u64>> {
        let at_least = if self.clock.is_empty() { PAGE_BYTES } else { MIN_SPLIT_BYTES };
        self.holes.take(wanted.min(MAX_EXTENT_BYTES).next_multiple_of(PAGE_BYTES), at_least)
    }

    /// One step of CLOCK, unless nothing is left to evict.
    pub fn advance_hand(&mut self) -> Option<()> {
        let next = self.clock.range(self.hand..).next().or(self.clock.first_key_value());
        let (&place, &(object, offset)) = next?;
        self.hand = place + 1;
        if self.protected.contains_key(&object) {
            self.clock.remove(&place);
            return Some(());
        }
        let uses = &self.overlapping(object, offset..offset + 1).next()?.uses;
        if uses.fetch_update(Relaxed, Relaxed, |uses| uses.checked_sub(1)).is_err() {
            self.forget(object, offset..offset + 1);
        }
        Some(())
    }

    /// Keeps `object` from eviction until as many calls of [`Self::release`].
    pub fn protect(&mut self, object: ObjectId) {
        *self.protected.entry(object).or_default() += 1;
    }

    pub fn release(&mut self, id: ObjectId) {
        let Entry::Occupied(mut claims) = self.protected.entry(id) else { return };
        *claims.get_mut() -= 1;
        if *claims.get() == 0 {
            claims.remove();
            let extents = self.objects.get(&id).into_iter().flat_map(|object| &object.extents);
            self.clock.extend(extents.map(|extent| (extent.place, (id, extent.offset))));
        }
    }

    /// Records that `place` holds `len` bytes of a gap of `id`, from `offset` on.
    pub fn insert(&mut self, id: ObjectId, offset: u64, place: u64, len: u32) {
        self.serials += 1;
        let extent =
            DiskExtent { offset, place, len, uses: AtomicU8::new(0), serial: self.serials };
        let new = || DiskObject { extents: Vec::with_capacity(1), held: DiskHolding::default() };
        let DiskObject { extents, held } = self.objects.entry(id).or_insert_with(new);
        *held = DiskHolding { bytes: held.bytes + u64::from(len), room: held.room + extent.room() };
        extents.insert(extents.partition_point(|other| other.offset < offset), extent);
        self.held_bytes += u64::from(len);
        if !self.protected.contains_key(&id) {
            self.clock.insert(place, (id, offset));
        }
    }

    /// Drops every extent that overlaps `range`.
    pub fn forget(&mut self, id: ObjectId, range: Range<u64>) {
        self.remove(id, range, |_| true);
    }

    /// Drops the extents that lie wholly within `range`.
    pub fn forget_within(&mut self, id: ObjectId, range: Range<u64>) {
        self.remove(id, range.clone(), |it| range.start <= it.offset && it.end() <= range.end);
    }

    fn remove(
        &mut self,
        id: ObjectId,
        range: Range<u64>,
        goes: impl FnMut(&mut DiskExtent) -> bool,
    ) {
        let Some(DiskObject { extents, held }) = self.objects.get_mut(&id) else { return };
        for extent in extents.extract_if(overlap(extents, range), goes) {
            let len = u64::from(extent.len);
            *held = DiskHolding { bytes: held.bytes - len, room: held.room - extent.room() };
            self.held_bytes -= len;
            self.losses += 1;
            self.clock.remove(&extent.place);
            self.holes.free(extent.place..extent.place + extent.room());
        }
        if extents.is_empty() {
            self.objects.remove(&id);
        }
    }

    fn overlapping(&self, id: ObjectId, range: Range<u64>) -> impl Iterator<Item = &DiskExtent> {
        let extents = self.objects.get(&id).map_or(&[][..], |object| &object.extents);
        extents[overlap(extents, range)].iter()
    }
}

/// The indexes of those `extents` that overlap `range`.
fn overlap(extents: &[DiskExtent], range: Range<u64>) -> Range<usize> {
    let is_before = |extent: &DiskExtent| extent.end() <= range.start;
    // Nearly all extents of a whole copy are of the greatest size, and a search of all would miss the
    // processor's cache ten times.
    let guess = (range.start / MAX_EXTENT_BYTES) as usize;
    let (mut from, mut reach) = (0, 1);
    if extents.get(guess.wrapping_sub(1)).is_some_and(is_before) {
        from = guess;
    }
    while extents.get(from + reach - 1).is_some_and(is_before) {
        (from, reach) = (from + reach, 2 * reach);
    }
    let first = from + extents[from..extents.len().min(from + reach)].partition_point(is_before);
    first..first + extents[first..].iter().take_while(|extent| extent.offset < range.end).count()
}
