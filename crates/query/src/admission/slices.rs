//! Has the threads of a lane take turns, so that no more of them run than there are cores.
//!
//! The operating system shares a core among threads. Enough of a low priority outweigh one of a high one,
//! and each then waits long for its next share, with whatever locks it holds. A thread that waits for its
//! turn holds none. It gives its turn up after each slice, so no short piece of work waits for a long one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const SLICE: Duration = Duration::from_millis(3);
/// A thread that has waited this long goes on without a turn, since those that have one may be waiting for it.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// The same for new work, which steps that cannot be cut into slices would otherwise hold up.
pub const LONGEST_FIRST_WAIT: Duration = Duration::from_millis(25);

thread_local! {
    static SLICED: RefCell<Option<Slice>> = const { RefCell::new(None) };
}

/// The turns of one lane.
pub struct TimeSlices(Mutex<TurnQueue>);

struct TurnQueue {
    free: usize,
    waiting: VecDeque<mpsc::Sender<SliceTurn>>,
}

/// Goes to the next in line when it is dropped.
pub struct SliceTurn(&'static TimeSlices);

struct Slice {
    of: &'static TimeSlices,
    ends_at: Instant,
    turn: Option<SliceTurn>,
}

impl TimeSlices {
    pub fn new(cores: usize) -> Self {
        Self(Mutex::new(TurnQueue { free: cores, waiting: VecDeque::new() }))
    }

    /// Waits for the turn of some new work. It stands second in line, so new and old work alternate.
    pub fn first_turn(&'static self) -> Option<SliceTurn> {
        self.take(1, LONGEST_FIRST_WAIT)
    }

    /// Runs `work` from its first `turn` on. It waits for further ones wherever it asks whether to go on.
    pub fn run<T>(&'static self, turn: Option<SliceTurn>, work: impl FnOnce() -> T) -> T {
        SLICED.set(Some(Slice { of: self, ends_at: Instant::now() + SLICE, turn }));
        scopeguard::defer!(SLICED.set(None));
        lakepin_blocks::between_steps(end_slice_if_due);
        work()
    }

    /// Waits behind at most so many `others`.
    fn take(&'static self, others: usize, longest_wait: Duration) -> Option<SliceTurn> {
        let mut line = self.0.lock();
        if line.free > 0 {
            line.free -= 1;
            return Some(SliceTurn(self));
        }
        let ((sender, turn), place) = (mpsc::channel(), others.min(line.waiting.len()));
        line.waiting.insert(place, sender);
        drop(line);
        turn.recv_timeout(longest_wait).ok()
    }
}

/// Whether this thread's slice has time left.
pub fn has_time_left() -> bool {
    SLICED.with_borrow(|slice| slice.as_ref().is_some_and(|it| Instant::now() < it.ends_at))
}

fn end_slice_if_due() {
    SLICED.with_borrow_mut(|slice| {
        if let Some(slice) = slice.as_mut().filter(|slice| Instant::now() >= slice.ends_at) {
            drop(slice.turn.take());
            slice.turn = slice.of.take(usize::MAX, LONGEST_WAIT);
            slice.ends_at = Instant::now() + SLICE;
        }
    });
}

impl Drop for SliceTurn {
    fn drop(&mut self) {
        let mut line = self.0.0.lock();
        let Some(next) = line.waiting.pop_front() else { return line.free += 1 };
        drop(line);
        // One that has stopped waiting drops it in turn.
        _ = next.send(Self(self.0));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

    use lakepin_blocks::go_on;

    use super::*;

    #[test]
    fn long_computations_wait_for_each_other_in_turn_and_a_short_one_does_not() {
        let (slices, is_over) = (&*Box::leak(Box::new(TimeSlices::new(2))), AtomicBool::new(false));
        let have_had_turns: [AtomicBool; 8] = Default::default();
        std::thread::scope(|scope| {
            for has_had_turn in &have_had_turns {
                let compute = || {
                    while !is_over.load(Relaxed) {
                        go_on(1 << 20).unwrap();
                        let has_turn = SLICED.with_borrow(|it| it.as_ref().unwrap().turn.is_some());
                        has_had_turn.fetch_or(has_turn, Relaxed);
                    }
                };
                scope.spawn(move || slices.run(slices.first_turn(), compute));
            }
            while slices.0.lock().waiting.len() < 6
                || !have_had_turns.iter().all(|it| it.load(Relaxed))
            {
                std::thread::yield_now();
            }
            slices.run(slices.first_turn(), || is_over.store(true, Relaxed));
        });
        assert_eq!(slices.0.lock().free, 2);
    }
}
