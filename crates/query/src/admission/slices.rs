//! Has the long computations of a lane take turns, so that no more of them run than there are cores.
//!
//! The operating system shares a core among threads, and enough threads of a low priority outweigh one of
//! a high one. A piece of work needs no turn for its first slice, and gives up its turn after each
//! further one. So no short piece waits for a long one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const SLICE: Duration = Duration::from_millis(3);
/// A thread that has waited this long goes on without a turn, since those that have one may be waiting for it.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

thread_local! {
    static SLICED: RefCell<Option<Slice>> = const { RefCell::new(None) };
}

/// The turns of one lane.
pub struct Slices(Mutex<Line>);

struct Line {
    free: usize,
    waiting: VecDeque<mpsc::Sender<Turn>>,
}

/// Goes to the next in line when it is dropped.
struct Turn(&'static Slices);

struct Slice {
    of: &'static Slices,
    ends_at: Instant,
    turn: Option<Turn>,
}

impl Slices {
    pub fn new(cores: usize) -> Self {
        Self(Mutex::new(Line { free: cores, waiting: VecDeque::new() }))
    }

    /// Runs `work`, which waits for its turns wherever it asks whether to go on.
    pub fn run<T>(&'static self, work: impl FnOnce() -> T) -> T {
        SLICED.set(Some(Slice { of: self, ends_at: Instant::now() + SLICE, turn: None }));
        scopeguard::defer!(SLICED.set(None));
        lakepin_blocks::between_steps(end_slice_if_due);
        work()
    }

    fn take(&'static self) -> Option<Turn> {
        let (sender, turn) = mpsc::channel();
        {
            let mut line = self.0.lock();
            if line.free > 0 {
                line.free -= 1;
                return Some(Turn(self));
            }
            line.waiting.push_back(sender);
        }
        turn.recv_timeout(LONGEST_WAIT).ok()
    }
}

fn end_slice_if_due() {
    SLICED.with_borrow_mut(|slice| {
        if let Some(slice) = slice.as_mut().filter(|slice| Instant::now() >= slice.ends_at) {
            drop(slice.turn.take());
            slice.turn = slice.of.take();
            slice.ends_at = Instant::now() + SLICE;
        }
    });
}

impl Drop for Turn {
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
        let (slices, is_over) = (&*Box::leak(Box::new(Slices::new(2))), AtomicBool::new(false));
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
                scope.spawn(move || slices.run(compute));
            }
            while slices.0.lock().waiting.len() < 6
                || !have_had_turns.iter().all(|it| it.load(Relaxed))
            {
                std::thread::yield_now();
            }
            slices.run(|| is_over.store(true, Relaxed));
        });
        assert_eq!(slices.0.lock().free, 2);
    }
}
