//! Lets the pages that a light query loads wait for the cores as its other long computations do.
//!
//! A load runs as a task of its own. If its wait were not charged to the query, admission would take
//! that for the store's, and admit more queries just when the cores are full.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use lakepin_pages::DecodingTurns;
use parking_lot::Mutex;

use super::meter::Meter;
use super::turns::Turns;

/// Those of one call.
pub struct CallDecoding {
    turns: Turns,
    meter: Arc<Meter>,
    /// Its loads wait side by side, so it is charged only for the longest wait.
    longest_wait: Mutex<Duration>,
}

impl CallDecoding {
    pub fn new(turns: Turns, meter: Arc<Meter>) -> Self {
        Self { turns, meter, longest_wait: Mutex::default() }
    }
}

impl DecodingTurns for CallDecoding {
    fn take(&self) -> BoxFuture<'_, Box<dyn Send>> {
        let take = async {
            let (turn, waited) =
                self.turns.take(self.meter.priority.client, self.meter.query_came).await;
            let (waited, mut longest) = (waited.unwrap_or_default(), self.longest_wait.lock());
            self.meter.add_queued(waited.saturating_sub(*longest));
            *longest = waited.max(*longest);
            Box::new(turn) as Box<dyn Send>
        };
        take.boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use futures::poll;
    use lakepin_blocks::Patience;

    use super::super::{ClientId, Priority};
    use super::*;

    #[tokio::test]
    async fn loads_wait_behind_other_work_and_their_call_is_charged_once() {
        let (turns, meter) = (Turns::new(1), Meter::new(Priority::default(), Patience::default()));
        let other = turns.take(ClientId(7), Instant::now()).await;
        let (decoding, began) = (CallDecoding::new(turns, meter.clone()), Instant::now());
        let mut loads = [decoding.take(), decoding.take()];
        for load in &mut loads {
            assert!(poll!(load).is_pending());
        }
        let least = Duration::from_millis(20);
        std::thread::sleep(least);
        drop(other);
        for load in loads {
            drop(load.await);
        }
        assert!((least..=began.elapsed()).contains(&meter.read().own.queued));
    }
}
