//! The blocks that tell a query what else to read: the bins of a segment's keys, the heads of a run's
//! postings, and a stripe's sets.
//!
//! A node mounts them for the parts that its disk has no room for, where each would cost a wave.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
use lakepin_blocks::{ObjectId, Reads};
use parking_lot::RwLock;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::failure::Result;

/// The bytes that those of all tables may take. Any others are read when they are needed.
static ROOM: Semaphore = Semaphore::const_new(ROOM_BYTES);
const ROOM_BYTES: usize = 256 << 20;

/// Those of one table, by their objects.
#[derive(Default)]
pub struct FirstBlocks(RwLock<HashMap<ObjectId, HeldBlocks>>);

#[derive(Default)]
struct HeldBlocks {
    /// Each with its offset.
    ranges: Vec<(u64, Bytes)>,
    room: Option<SemaphorePermit<'static>>,
}

impl FirstBlocks {
    /// Puts those of some `objects` at hand.
    pub fn supply(&self, reads: &Reads, objects: impl Iterator<Item = ObjectId>) {
        let all = self.0.read();
        for object in objects.take_while(|_| !all.is_empty()) {
            for (start, bytes) in all.get(&object).into_iter().flat_map(|it| &it.ranges) {
                reads.supply(object, *start, bytes.clone());
            }
        }
    }

    /// Whether those of an `object` were mounted, or found no room.
    pub fn are_settled(&self, object: ObjectId) -> bool {
        self.0.read().contains_key(&object)
    }

    /// Whether they were mounted.
    pub fn are_held(&self, object: ObjectId) -> bool {
        self.0.read().get(&object).is_some_and(|held| held.room.is_some())
    }

    /// Lets go of all whose objects are not wanted.
    pub fn retain(&self, is_wanted: impl Fn(&ObjectId) -> bool) {
        self.0.write().retain(|object, _| is_wanted(object));
        metrics::gauge!("lakepin_first_block_bytes")
            .set((ROOM_BYTES - ROOM.available_permits()) as f64);
    }

    /// Mounts some `ranges` of an `object`, if they fit.
    pub(super) async fn mount<F: Future<Output = Result<Bytes>>>(
        &self,
        object: ObjectId,
        mut ranges: Vec<Range<u64>>,
        read: impl Fn(Range<u64>) -> F,
    ) -> Result<()> {
        ranges.retain(|range| !range.is_empty());
        let bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let mut held = HeldBlocks::default();
        if let Ok(room) = ROOM.try_acquire_many(bytes.try_into().unwrap_or(u32::MAX)) {
            let reads: Vec<_> = ranges.iter().cloned().map(read).collect();
            // A reply's buffer is larger than its body.
            let ranges = (ranges.iter().zip(try_join_all(reads).await?))
                .map(|(range, read)| (range.start, Bytes::copy_from_slice(&read)));
            held = HeldBlocks { ranges: ranges.collect(), room: Some(room) };
        }
        self.0.write().insert(object, held);
        Ok(())
    }
}
