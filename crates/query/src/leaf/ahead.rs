//! Reads the cells that a search's later rounds may ask for, beside the wave of the present one.
//!
//! It only fetches. So the hits never depend on it, and a read that fails is made again when it is needed.

use std::sync::Arc;

use foldhash::HashSet;
use lakepin_blocks::{ObjectId, Reads, Wave};
use lakepin_segment::vector::CellId;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::mount::Objects;

/// What one session reads ahead.
#[derive(Default)]
pub(super) struct Ahead {
    /// A vector column, and some of its cells.
    foreseen: Mutex<Option<(i32, Vec<CellId>)>>,
    /// Each wave after its objects.
    under_way: Mutex<Vec<(HashSet<ObjectId>, AbortOnDropHandle<Reads>)>>,
}

impl Ahead {
    /// Has some `cells` of the column `field` read beside the next wave, should there be one.
    pub fn foresee(&self, field: i32, cells: Vec<CellId>) {
        *self.foreseen.lock() = (!cells.is_empty()).then_some((field, cells));
    }

    /// Hands those out, in ascending order.
    pub fn take_foreseen(&self) -> Option<(i32, Vec<CellId>)> {
        let (field, mut cells) = self.foreseen.lock().take()?;
        cells.sort_unstable();
        Some((field, cells))
    }

    /// Begins to fetch a `wave` into some empty `reads`.
    pub fn begin(&self, objects: Arc<Objects>, reads: Reads, wave: Wave) {
        let read = wave.iter().map(|(object, _)| *object).collect();
        let fetch = tokio::spawn(async move {
            _ = objects.fetch_ahead(&reads, wave).await;
            reads
        });
        self.under_way.lock().push((read, AbortOnDropHandle::new(fetch)));
    }

    /// Waits for the waves that may have some of what was `missed`, and gives their blocks to `reads`. False if
    /// there are none. Another call of the same step may have just begun one, for other segments.
    pub async fn finish(&self, reads: &Reads, missed: &Wave) -> bool {
        let is_of_use = |read: &HashSet<_>| missed.iter().any(|(object, _)| read.contains(object));
        let under_way: Vec<_> =
            self.under_way.lock().extract_if(.., |it| is_of_use(&it.0)).collect();
        let is_any = !under_way.is_empty();
        for (_, fetch) in under_way {
            fetch.await.into_iter().for_each(|fetched| reads.absorb(fetched));
        }
        is_any
    }

    pub fn absorb(&mut self, other: Self) {
        self.under_way.get_mut().extend(other.under_way.into_inner());
    }
}
