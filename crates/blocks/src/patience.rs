//! Stops a computation that nobody waits for any longer, although it never awaits.
//!
//! A computation runs under [`Patience::watch`]. Each of its loops whose length a request or a table
//! decides calls [`go_on`], and passes the error up. Asking for a block does so too.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use crate::{Error, Result, heap};

/// The work between two looks at the clock. A step takes about as long as comparing a byte.
const STEPS_A_LOOK: usize = 16 << 10;
/// What [`go_on`] counts for an item such as a block or an operand.
pub const ITEM_STEPS: usize = 1 << 10;

thread_local! {
    static WATCHING: RefCell<Option<Patience>> = const { RefCell::new(None) };
    static STEPS_LEFT: Cell<usize> = const { Cell::new(0) };
    static BETWEEN_STEPS: Cell<fn()> = const { Cell::new(|| ()) };
}

/// For how long somebody waits for some work. Clones end together.
#[derive(Debug, Clone, Default)]
pub struct Patience {
    deadline: Option<Instant>,
    has_left: Arc<AtomicBool>,
}

impl Patience {
    /// That of the running computation. Outside of one it has no end.
    pub fn current() -> Self {
        WATCHING.with_borrow(Clone::clone).unwrap_or_default()
    }

    /// The same, but until `deadline` at the latest.
    pub fn until(self, deadline: Option<Instant>) -> Self {
        Self { deadline: self.deadline.into_iter().chain(deadline).min(), ..self }
    }

    /// Says that nobody waits any longer.
    pub fn end(&self) {
        self.has_left.store(true, Relaxed);
    }

    /// Once it is over, it stays so.
    pub fn is_over(&self) -> bool {
        self.has_left.load(Relaxed) || self.deadline.is_some_and(|at| Instant::now() >= at)
    }

    /// Runs `compute`, in which [`go_on`] fails once this is over. So `compute` must not work for others.
    pub fn watch<T>(&self, compute: impl FnOnce() -> T) -> T {
        let _outer = Outer(WATCHING.replace(Some(self.clone())));
        STEPS_LEFT.set(0);
        compute()
    }
}

/// What was watched before, and is again when this is dropped.
struct Outer(Option<Patience>);

impl Drop for Outer {
    fn drop(&mut self) {
        WATCHING.set(self.0.take());
    }
}

/// Counts so many `steps` of work. It is [`Error::Late`] soon after nobody waits for the running
/// computation any longer, and from then on. It is likewise [`Error::NoRoom`] once that holds too much.
#[inline]
pub fn go_on(steps: usize) -> Result<()> {
    STEPS_LEFT.set(STEPS_LEFT.get().saturating_sub(steps));
    if STEPS_LEFT.get() > 0 { Ok(()) } else { look() }
}

/// Has [`go_on`] call `pause` now and then on this thread, which may thus make way for others.
pub fn between_steps(pause: fn()) {
    BETWEEN_STEPS.set(pause);
}

#[cold]
fn look() -> Result<()> {
    BETWEEN_STEPS.get()();
    if WATCHING.with_borrow(|watching| watching.as_ref().is_some_and(Patience::is_over)) {
        return Err(Error::Late);
    }
    heap::make_room(0)?;
    STEPS_LEFT.set(STEPS_A_LOOK);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_computation_whose_patience_is_over_stops() {
        let outer = Patience::default();
        outer.watch(|| {
            let inner = Patience::current().until(Some(Instant::now()));
            assert_eq!(inner.watch(|| go_on(1)), Err(Error::Late));
            assert_eq!(go_on(STEPS_A_LOOK), Ok(()));
            outer.end();
            assert_eq!(go_on(STEPS_A_LOOK), Err(Error::Late));
            assert_eq!(Patience::current().until(None).watch(|| go_on(1)), Err(Error::Late));
        });
        assert_eq!(go_on(STEPS_A_LOOK), Ok(()));
    }
}
