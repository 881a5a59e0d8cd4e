//! Which parts of which objects lie where in the cache file, and which to evict next.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

use super::holes::Holes;

/// Use is tracked, and space is freed, by extents of at most this size.
const MAX_EXTENT_BYTES: u64 = 256 << 10;
/// A write is split to fill holes, but into no smaller parts than this.
const MIN_SPLIT_BYTES: u64 = 32 << 10;
/// The sweeps of the clock hand that a much-read extent survives.
const MAX_USES: u8 = 3;

/// An object's name as one number, which compares faster than bytes, and an offset in the object.
type Key = (u128, u64);

fn key(object: ObjectId, offset: u64) -> Key {
    (u128::from_le_bytes(object.0), offset)
}

struct Extent {
    place: Range<u64>,
    /// Tells it from any other extent that has had its place.
    serial: u64,
    uses: AtomicU8,
}

impl Extent {
    fn len(&self) -> u64 {
        self.place.end - self.place.start
    }
}

/// Where a range lay at one moment. Bytes read between two equal answers are that range's.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Location {
    pub places: Vec<Range<u64>>,
    newest_serial: u64,
}

/// The extents in the order of their places.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved(Vec<(Key, Range<u64>)>);

/// Extents of one object never overlap.
pub(super) struct Extents {
    by_key: BTreeMap<Key, Extent>,
    by_place: BTreeMap<u64, Key>,
    bytes_by_object: foldhash::HashMap<u128, u64>,
    holes: Holes,
    /// The objects that go last, by who asked for that.
    claims: HashMap<ObjectId, Vec<ObjectId>>,
    /// How many claims name each of them.
    protected: foldhash::HashMap<ObjectId, u32>,
    max_count: usize,
    held_bytes: u64,
    serials: u64,
    hand: u64,
}

impl Extents {
    /// Manages `space`, which holds what is `saved`, with at most `max_count` extents.
    pub fn new(space: Range<u64>, max_count: usize, saved: Saved) -> Self {
        let mut extents = Self {
            by_key: BTreeMap::new(),
            by_place: BTreeMap::new(),
            bytes_by_object: foldhash::HashMap::default(),
            holes: Holes::default(),
            claims: HashMap::new(),
            protected: foldhash::HashMap::default(),
            max_count,
            held_bytes: 0,
            serials: 0,
            hand: 0,
        };
        let mut free_from = space.start;
        for ((object, offset), place) in saved.0.into_iter().take(max_count) {
            if free_from <= place.start && place.start < place.end && place.end <= space.end {
                extents.holes.free(free_from..place.start);
                free_from = place.end;
                extents.insert(ObjectId(object.to_le_bytes()), offset, place);
            }
        }
        extents.holes.free(free_from..space.end);
        extents
    }

    pub fn save(&self) -> Saved {
        Saved(self.by_place.values().map(|key| (*key, self.by_key[key].place.clone())).collect())
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn held_bytes_of(&self, object: ObjectId) -> u64 {
        self.bytes_by_object.get(&key(object, 0).0).copied().unwrap_or(0)
    }

    pub fn free_bytes(&self) -> u64 {
        self.holes.total_bytes()
    }

    /// Where all of `range` lies, if it is held. `is_use` counts against its eviction.
    pub fn locate(&self, object: ObjectId, range: Range<u64>, is_use: bool) -> Option<Location> {
        let mut location = Location::default();
        let mut unfound_end = range.end;
        for (start, extent) in self.overlapping_backwards(object, range.clone()) {
            if start + extent.len() < unfound_end {
                return None;
            }
            let part = start.max(range.start)..unfound_end;
            let place =
                extent.place.start + (part.start - start)..extent.place.start + (part.end - start);
            match location.places.last_mut() {
                Some(next) if next.start == place.end => next.start = place.start,
                _ => location.places.push(place),
            }
            location.newest_serial = location.newest_serial.max(extent.serial);
            if is_use && let uses @ ..MAX_USES = extent.uses.load(Relaxed) {
                extent.uses.store(uses + 1, Relaxed);
            }
            unfound_end = part.start;
            if unfound_end == range.start {
                break;
            }
        }
        location.places.reverse();
        (unfound_end == range.start).then_some(location)
    }

    /// The parts of `range` that are not held, in order.
    pub fn gaps(&self, object: ObjectId, range: Range<u64>) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        let mut end = range.end;
        for (start, extent) in self.overlapping_backwards(object, range.clone()) {
            gaps.push(start + extent.len()..end);
            end = start;
        }
        gaps.push(range.start..end);
        gaps.into_iter().rev().filter(|gap| !gap.is_empty()).collect()
    }

    /// A place for the first of `wanted` bytes, made by eviction if need be. The caller gives it back
    /// by [`Self::insert`] or [`Self::release`].
    pub fn allocate(&mut self, wanted: u64) -> Option<Range<u64>> {
        // After this many steps, only protected extents are left.
        let mut sparing_steps = self.by_key.len() * usize::from(MAX_USES + 1);
        loop {
            if self.by_key.len() < self.max_count
                && let Some(place) = self.holes.take(wanted.min(MAX_EXTENT_BYTES), MIN_SPLIT_BYTES)
            {
                return Some(place);
            }
            self.advance_hand(sparing_steps > 0)?;
            sparing_steps = sparing_steps.saturating_sub(1);
        }
    }

    pub fn protect(&mut self, claimant: ObjectId, objects: Vec<ObjectId>) {
        objects.iter().for_each(|object| *self.protected.entry(*object).or_default() += 1);
        for object in self.claims.remove(&claimant).into_iter().flatten() {
            if let Entry::Occupied(mut claims) = self.protected.entry(object) {
                *claims.get_mut() -= 1;
                if *claims.get() == 0 {
                    claims.remove();
                }
            }
        }
        self.claims.extend((!objects.is_empty()).then_some((claimant, objects)));
    }

    pub fn release(&mut self, place: Range<u64>) {
        self.holes.free(place);
    }

    /// Records that `place` holds a gap of `object` from `offset` on.
    pub fn insert(&mut self, object: ObjectId, offset: u64, place: Range<u64>) {
        self.serials += 1;
        self.by_place.insert(place.start, key(object, offset));
        let extent = Extent { place, serial: self.serials, uses: AtomicU8::new(0) };
        self.held_bytes += extent.len();
        *self.bytes_by_object.entry(key(object, 0).0).or_default() += extent.len();
        self.by_key.insert(key(object, offset), extent);
    }

    /// Drops every extent that overlaps `range`.
    pub fn forget(&mut self, object: ObjectId, range: Range<u64>) {
        let starts: Vec<u64> =
            self.overlapping_backwards(object, range).map(|(start, _)| start).collect();
        for start in starts {
            self.remove(key(object, start));
        }
    }

    fn overlapping_backwards(
        &self,
        object: ObjectId,
        range: Range<u64>,
    ) -> impl Iterator<Item = (u64, &Extent)> {
        let end = key(object, range.end);
        let before_end = self.by_key.range(..end).rev();
        before_end
            .take_while(move |((name, start), extent)| {
                *name == end.0 && start + extent.len() > range.start
            })
            .map(|((_, start), extent)| (*start, extent))
    }

    /// One step of CLOCK. The hand goes by place, so that what it frees joins up.
    fn advance_hand(&mut self, spares_protected: bool) -> Option<()> {
        let next = self.by_place.range(self.hand..).next();
        let key = *next.or(self.by_place.first_key_value())?.1;
        let extent = self.by_key.get_mut(&key)?;
        self.hand = extent.place.end;
        let object = ObjectId(key.0.to_le_bytes());
        match extent.uses.get_mut() {
            0 if spares_protected && self.protected.contains_key(&object) => {}
            0 => self.remove(key),
            uses => *uses -= 1,
        }
        Some(())
    }

    fn remove(&mut self, key: Key) {
        if let Some(extent) = self.by_key.remove(&key) {
            self.by_place.remove(&extent.place.start);
            self.held_bytes -= extent.len();
            let bytes = self.bytes_by_object.entry(key.0).or_default();
            *bytes -= extent.len();
            if *bytes == 0 {
                self.bytes_by_object.remove(&key.0);
            }
            self.holes.free(extent.place);
        }
    }
}
