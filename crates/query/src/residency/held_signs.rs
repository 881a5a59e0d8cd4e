//! The signs of the segments that a node answers for, alone or in turns. They are loaded ahead of time, as far as
//! they fit, and nothing evicts them.

use std::future::ready;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Reads};
use lakepin_segment::Segment;
use lakepin_segment::vector::{FirstLayer, VectorPart};
use lakepin_serving::residency::{Role, Urgency};
use lakepin_version::SegmentEntry;
use parking_lot::Mutex;

use super::chore::{Chore, Missing};
use crate::failure::Result;
use crate::mount::{MountedSegment, Objects, Part};

/// An async thread works for about a millisecond on so much of a segment.
const STEP_BYTES: u64 = 2 << 20;

/// By their segments.
#[derive(Default)]
pub struct HeldSigns(HashMap<ObjectId, Arc<SegmentSigns>>);

/// Those of one segment.
pub struct SegmentSigns {
    objects: Arc<Objects>,
    pub entry: SegmentEntry,
    segment: Arc<Segment>,
    layers: OnceLock<Vec<Arc<FirstLayer>>>,
}

impl HeldSigns {
    /// Keeps those of `parts` that fit in `room_bytes`, and takes their size from that.
    pub fn take_up<'a>(
        &mut self,
        objects: &Arc<Objects>,
        parts: impl Iterator<Item = (&'a Part, Role)>,
        room_bytes: &mut u64,
        missing: &mut Vec<Missing>,
    ) {
        let mut known = std::mem::take(&mut self.0);
        if *room_bytes == 0 {
            return;
        }
        let answered = parts.filter_map(|(part, role)| match (part, role) {
            (Part::Segment(entry), role) if role != Role::HasCopy => Some((part, entry, role)),
            _ => None,
        });
        // What is held goes first among equals, so that a plan does not undo the last one.
        let answered =
            answered.sorted_by_key(|(part, _, role)| (*role, !known.contains_key(&part.id())));
        for (part, entry, _) in answered.unique_by(|(part, ..)| part.id()) {
            let new = || {
                let segment =
                    objects.mounts.get::<MountedSegment>(part.mount_key())?.segment.clone();
                Some(Arc::new(SegmentSigns {
                    objects: objects.clone(),
                    entry: entry.clone(),
                    segment,
                    layers: OnceLock::new(),
                }))
            };
            let Some(signs) = known.remove(&part.id()).or_else(new) else { continue };
            let bytes: u64 = signs.parts().map(VectorPart::first_layer_bytes).sum();
            let is_loaded = signs.layers.get().is_some();
            if !(1..=*room_bytes).contains(&bytes) || !is_loaded && !part.is_warm(objects) {
                continue;
            }
            *room_bytes -= bytes;
            if !is_loaded {
                let chore = Chore::LoadSigns(signs.clone());
                missing.push(Missing { chore, urgency: Urgency::Later, delays_readiness: false });
            }
            self.0.insert(part.id(), signs);
        }
    }
}

impl SegmentSigns {
    fn parts(&self) -> impl Iterator<Item = &VectorPart> {
        self.segment.vectors()
    }

    /// Where the page cache lacks the segment's copy, it is read from end to end. That is the fastest way to
    /// its signs, and leaves the rest in the page cache, if that has room.
    pub async fn load(self: Arc<Self>) -> Result<()> {
        let (objects, &SegmentEntry { segment, row_map, .. }) = (&self.objects, &self.entry);
        let layers = Mutex::new(self.parts().map(FirstLayer::new).collect_vec());
        let extend = |reads: &Reads, end| {
            let mut layers = layers.lock();
            let mut parts = layers.iter_mut().zip(self.parts());
            parts.try_for_each(|(layer, part)| layer.extend(reads, segment.id, part, end))
        };
        let new_reads = || Reads::new(objects.ranges.cache.clone());
        for end in step_ends(segment) {
            if extend(&new_reads(), end).is_ok() {
                tokio::task::yield_now().await;
                continue;
            }
            self.read_step(segment, end).await;
            let reads = &new_reads();
            let fetch = |wave| objects.fetch_wave(reads, wave, drop);
            let extended = reads.run(|| ready(extend(reads, end)), fetch).await;
            extended.inspect_err(|_| objects.note_damage(reads))?;
        }
        let layers = layers.into_inner().into_iter().zip(self.parts());
        _ = self.layers.set(layers.filter_map(|(layer, part)| layer.share_with(part)).collect());
        for end in step_ends(row_map) {
            self.read_step(row_map, end).await;
        }
        Ok(())
    }

    async fn read_step(&self, object: ObjectRef, end: u64) {
        let step = (end - 1) / STEP_BYTES * STEP_BYTES..end;
        self.objects.ranges.cache.read_stored(vec![(object.id, step)]).await;
    }
}

fn step_ends(object: ObjectRef) -> impl Iterator<Item = u64> {
    let end = object.header.offset;
    (0..end).step_by(STEP_BYTES as usize).map(move |start| end.min(start + STEP_BYTES))
}
