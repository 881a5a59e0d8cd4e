//! Sends the reads of a small wave several times at once.
//!
//! A store's delays vary from request to request. The first of eight replies comes in about half the
//! usual time, and a few more requests cost next to nothing. A large wave would gain little for much more.

use std::ops::Range;
use std::time::Duration;

use futures::future::{BoxFuture, join_all, select_all};
use tokio::time::timeout;

const MOST_TRIES: u64 = 8;
/// All tries of a wave together take at most so many requests and bytes.
const MOST_REQUESTS: u64 = 128;
const MOST_BYTES: u64 = 8 << 20;
/// A try that is given up loses its connection, so the slower ones get this long to end.
const GRACE: Duration = Duration::from_millis(500);

/// How often to send each read of a wave that has these `ranges`.
pub fn tries_for<'a>(ranges: impl ExactSizeIterator<Item = &'a Range<u64>>) -> u64 {
    let by_requests = MOST_REQUESTS / ranges.len().max(1) as u64;
    let bytes: u64 = ranges.map(|range| range.end - range.start).sum();
    by_requests.min(MOST_BYTES / bytes.max(1)).clamp(1, MOST_TRIES)
}

/// The outcome of the quickest of so many `tries`.
pub async fn quickest<T: Send + 'static>(
    tries: u64,
    send: impl Fn() -> BoxFuture<'static, T>,
) -> T {
    let (outcome, _, slower) = select_all(Vec::from_iter((0..tries).map(|_| send()))).await;
    tokio::spawn(timeout(GRACE, join_all(slower)));
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waves_of_few_and_short_reads_are_sent_again() {
        let tries = |(reads, bytes)| tries_for(vec![0..bytes; reads].iter());
        let waves = [(1, 4_000), (16, 4_000), (60, 4_000), (80, 4_000), (1, 4 << 20), (1, 8 << 20)];
        assert_eq!(waves.map(tries), [8, 8, 2, 1, 2, 1]);
    }
}
