//! What a node has lately found out about a version's parts, by their indexes.
//!
//! A query asks about hundreds of segments. Looking each up by its name in the node's tables would miss
//! the processor's caches several times, and take longer than scanning its cells.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::MountedSegment;

/// A part that has been evicted meanwhile is read from the store, as if its call had come earlier.
const WARM_FOR: Duration = Duration::from_millis(250);

pub struct Recent(Mutex<Vec<RecentSegment>>);

#[derive(Clone, Default)]
struct RecentSegment {
    warm_until: Option<Instant>,
    /// The calls since it was last checked.
    calls: u32,
    segment: Weak<MountedSegment>,
}

impl Recent {
    pub(super) fn new(parts: usize) -> Self {
        Self(Mutex::new(vec![RecentSegment::default(); parts]))
    }

    /// Counts a call about some parts. Returns the offsets in `indexes` of those that have not just
    /// been found warm, each with its calls since it was last returned.
    pub fn unchecked(&self, indexes: &[u32], now: Instant) -> Vec<(usize, u32)> {
        let mut parts = self.0.lock();
        let due = |(offset, index): (usize, &u32)| {
            let Some(part) = parts.get_mut(*index as usize) else { return Some((offset, 1)) };
            part.calls += 1;
            (part.warm_until < Some(now)).then(|| (offset, std::mem::take(&mut part.calls)))
        };
        indexes.iter().enumerate().filter_map(due).collect()
    }

    pub fn note_warm(&self, index: u32, now: Instant) {
        self.0.lock()[index as usize].warm_until = Some(now + WARM_FOR);
    }

    /// The segments with their indexes, if all have been noted and are still mounted.
    pub(super) fn segments(&self, indexes: &[u32]) -> Option<Vec<(u32, Arc<MountedSegment>)>> {
        let (parts, mut segments) = (self.0.lock(), Vec::with_capacity(indexes.len()));
        for &index in indexes {
            segments.push((index, parts.get(index as usize)?.segment.upgrade()?));
        }
        Some(segments)
    }

    pub(super) fn note_segment(&self, index: u32, segment: &Arc<MountedSegment>) {
        self.0.lock()[index as usize].segment = Arc::downgrade(segment);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_is_checked_again_after_a_while_and_an_unknown_one_always() {
        let (recent, now) = (Recent::new(3), Instant::now());
        recent.note_warm(2, now);
        assert_eq!(recent.unchecked(&[2, 0, 7], now), [(1, 1), (2, 1)]);
        assert_eq!(recent.unchecked(&[2, 0, 7], now + 2 * WARM_FOR), [(0, 2), (1, 1), (2, 1)]);
    }
}
