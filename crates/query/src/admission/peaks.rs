//! The line of long work, by the memory that it will come to need.
//!
//! Clients share the room by the rule of the [memory](super::memory) itself. Work that fits may overtake,
//! but only if what it overtakes could start beside it. So each waits only for work that came before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::ClientId;
use super::memory::most_held;
use super::progress::LastProgress;

/// Work is small if this many such peaks fit.
const SMALL_PEAKS: u64 = 32;

/// The long work of a node.
pub struct Peaks {
    line: Arc<Mutex<PeakLine>>,
    /// That of any work that has its turn.
    pub progress: Arc<LastProgress>,
}

/// A place in the line or among the work under way, until it is dropped.
pub struct PeakTurn {
    line: Arc<Mutex<PeakLine>>,
    number: u64,
    /// Those who wait behind it count its progress as their own.
    pub progress: Arc<LastProgress>,
}

struct PeakLine {
    pool_bytes: u64,
    /// In the order of arrival.
    peaks: BTreeMap<u64, Peak>,
}

struct Peak {
    client: ClientId,
    bytes: u64,
    /// Present while it waits.
    start: Option<oneshot::Sender<()>>,
}

impl Peaks {
    /// For a pool of this size.
    pub fn new(pool_bytes: u64) -> Self {
        let line = Arc::new(Mutex::new(PeakLine { pool_bytes, peaks: BTreeMap::new() }));
        Self { line, progress: Arc::default() }
    }

    /// Waits for the turn of work that will come to need so many `bytes`. It reserves no memory, and
    /// only work that holds none may wait. Small work never does.
    pub async fn await_turn(&self, client: ClientId, bytes: u64) -> Option<PeakTurn> {
        let (start, started) = oneshot::channel();
        let turn = {
            let mut line = self.line.lock();
            let most = most_held(line.pool_bytes);
            if bytes <= most / SMALL_PEAKS {
                return None;
            }
            let number = line.peaks.last_key_value().map_or(0, |(last, _)| last + 1);
            line.peaks.insert(number, Peak { client, bytes: bytes.min(most), start: Some(start) });
            line.start_what_fits();
            PeakTurn { line: self.line.clone(), number, progress: self.progress.clone() }
        };
        _ = started.await;
        Some(turn)
    }
}

impl PeakLine {
    fn start_what_fits(&mut self) {
        let waiting = self.peaks.iter().filter(|(_, peak)| peak.start.is_some());
        let mut overtaken = Vec::new();
        for number in waiting.map(|(number, _)| *number).collect_vec() {
            let peak = &self.peaks[&number];
            let leaves_room = |earlier: &u64| {
                self.fit(self.running_from(*earlier).chain([&self.peaks[earlier], peak]))
            };
            if self.fit(self.running_from(0).chain([peak])) && overtaken.iter().all(leaves_room) {
                let start = self.peaks.get_mut(&number).and_then(|peak| peak.start.take());
                _ = start.map(|start| start.send(()));
            } else {
                overtaken.push(number);
            }
        }
    }

    fn running_from(&self, number: u64) -> impl Iterator<Item = &Peak> {
        self.peaks.range(number..).map(|(_, peak)| peak).filter(|peak| peak.start.is_none())
    }

    /// Whether each client would get its `peaks`, if those that need most came first.
    fn fit<'a>(&self, peaks: impl Iterator<Item = &'a Peak>) -> bool {
        let by_client = peaks.map(|peak| (peak.client, peak.bytes)).into_grouping_map().sum();
        let take = |free, bytes| (bytes <= most_held(free)).then(|| free - bytes);
        by_client.into_values().sorted().rev().try_fold(self.pool_bytes, take).is_some()
    }
}

impl Drop for PeakTurn {
    fn drop(&mut self) {
        let mut line = self.line.lock();
        line.peaks.remove(&self.number);
        line.start_what_fits();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn large_work_waits_until_its_peak_fits_and_small_work_never() {
        let peaks = Peaks::new(1500 * MIB);
        let turn = |mebibytes| peaks.await_turn(ClientId(1), mebibytes * MIB).now_or_never();
        let first = turn(700).unwrap();
        assert!(turn(700).is_none() && turn(300).is_some() && turn(10).is_some());
        drop(first);
        let _all = turn(10_000).unwrap();
        let mut waiting = Box::pin(peaks.await_turn(ClientId(1), 700 * MIB));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(
            peaks.await_turn(ClientId(2), 200 * MIB).now_or_never().is_some(),
            "another's fits"
        );
    }

    #[test]
    fn large_work_waits_only_for_what_came_before_it() {
        for others in [[2, 2, 2], [2, 3, 4], [1, 1, 1]] {
            let peaks = Peaks::new(1500 * MIB);
            let ask = |client, mebibytes| peaks.await_turn(ClientId(client), mebibytes * MIB);
            let mut running = VecDeque::from(others.map(|it| ask(it, 200).now_or_never().unwrap()));
            let mut large = Box::pin(ask(1, 10_000));
            assert!((&mut large).now_or_never().is_none());
            for other in others {
                running.extend(ask(other, 200).now_or_never());
                running.pop_front();
            }
            assert!(ask(5, 50).now_or_never().is_some(), "what leaves it room does not wait");
            assert!(large.now_or_never().is_some());
        }
    }
}
