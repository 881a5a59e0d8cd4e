//! What a node has lately found out about a version's parts, by their indexes.
//!
//! A query asks about hundreds of segments. Looking each up by its name in the node's tables would miss
//! the processor's caches several times, and take longer than scanning its cells.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::MountedSegment;

/// A warm part is checked again after this long, or as soon as the disk has dropped anything. A call
/// that is taken for an evicted part reads the store, while another owner has the part.
const WARM_FOR: Duration = Duration::from_millis(250);

pub struct Recent(Mutex<Vec<RecentSegment>>);

#[derive(Clone, Default)]
struct RecentSegment {
    found_warm: Option<Moment>,
    /// The calls since it was last checked.
    calls: u32,
    segment: Weak<MountedSegment>,
}

/// When a part is checked.
#[derive(Clone, Copy)]
pub struct Moment {
    pub at: Instant,
    pub disk_losses: u64,
}

impl Moment {
    fn vouches_for(self, later: Self) -> bool {
        later.at <= self.at + WARM_FOR && later.disk_losses == self.disk_losses
    }
}

impl Recent {
    pub(super) fn new(parts: usize) -> Self {
        Self(Mutex::new(vec![RecentSegment::default(); parts]))
    }

    /// Counts a call about some parts. Returns the offsets in `indexes` of those that have not just
    /// been found warm, each with its calls since it was last returned.
    pub fn unchecked(&self, indexes: &[u32], now: Moment) -> Vec<(usize, u32)> {
        let mut parts = self.0.lock();
        let due = |(offset, index): (usize, &u32)| {
            let Some(part) = parts.get_mut(*index as usize) else { return Some((offset, 1)) };
            part.calls += 1;
            let is_warm = part.found_warm.is_some_and(|then| then.vouches_for(now));
            (!is_warm).then(|| (offset, std::mem::take(&mut part.calls)))
        };
        indexes.iter().enumerate().filter_map(due).collect()
    }

    pub fn note_warm(&self, index: u32, now: Moment) {
        self.0.lock()[index as usize].found_warm = Some(now);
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
    fn a_part_is_checked_again_after_a_while_or_an_eviction_and_an_unknown_one_always() {
        let (recent, now) = (Recent::new(3), Moment { at: Instant::now(), disk_losses: 5 });
        recent.note_warm(2, now);
        assert_eq!(recent.unchecked(&[2, 0, 7], now), [(1, 1), (2, 1)]);
        let later = Moment { at: now.at + 2 * WARM_FOR, ..now };
        assert_eq!(recent.unchecked(&[2, 0, 7], later), [(0, 2), (1, 1), (2, 1)]);
        assert_eq!(recent.unchecked(&[2], Moment { disk_losses: 6, ..now }), [(0, 1)]);
    }
}
