//! What becomes of a light query that turns out to be costly.
//!
//! Its computation has an async thread, and cannot be moved to another. So it is stopped, and the query
//! starts again in the heavy lane. One computation at a time may first go on for a while without its turn:
//! it may be filling a cache, for want of which all the others are slow.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;

use super::turns::CoreTurn;
use super::{ClientId, Lane, Priority, meter};
use crate::failure::{Failure, Result};

/// A call or a coordinator that has computed for this long is costly.
pub const COSTLY: Duration = Duration::from_millis(100);
/// By then even the one that went on is stopped.
const OVERTIME_ENDS: Duration = Duration::from_millis(500);
const MOST_LIGHT_ROW_BYTES: usize = 32 << 20;
/// Reading a thread's CPU time takes a system call.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The one place for a computation that goes on without a turn.
static OVERTIME: Semaphore = Semaphore::const_new(1);

thread_local! {
    static RUNNING: RefCell<Option<LightComputation>> = const { RefCell::new(None) };
}

struct LightComputation {
    next_look: Instant,
    turn: Option<CoreTurn>,
    overtime: Option<SemaphorePermit<'static>>,
}

/// Runs `compute` in its `turn`, if it needed one. It stops once nobody waits for the running task any
/// longer, or once that has outgrown the light lane.
pub fn watched<T>(turn: Option<CoreTurn>, compute: impl FnOnce() -> T) -> T {
    let patience = meter::patience();
    if !can_outgrow() {
        return patience.watch(compute);
    }
    let next_look = Instant::now() + LOOK_EVERY;
    let outer = RUNNING.replace(Some(LightComputation { next_look, turn, overtime: None }));
    scopeguard::defer!(RUNNING.set(outer));
    lakepin_blocks::between_steps(|| {
        RUNNING.with_borrow_mut(|running| running.iter_mut().for_each(LightComputation::look));
    });
    patience.watch(compute)
}

/// Stops a light task whose rows take so many `bytes` that it would be costly. Copying them cannot be stopped.
pub fn check_rows(bytes: usize) -> Result<()> {
    if bytes > MOST_LIGHT_ROW_BYTES && can_outgrow() {
        meter::outgrow();
        return Err(Failure::Outgrown);
    }
    Ok(())
}

/// Nobody would start a node's own work again.
fn can_outgrow() -> bool {
    let Priority { client, lane } = meter::priority();
    lane == Lane::Light && client != ClientId::default()
}

impl LightComputation {
    fn look(&mut self) {
        let now = Instant::now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let worked = meter::worked();
        if worked >= OVERTIME_ENDS || (worked >= COSTLY && !self.goes_on_without_turn()) {
            meter::outgrow();
        }
    }

    fn goes_on_without_turn(&mut self) -> bool {
        if self.overtime.is_none()
            && let Ok(overtime) = OVERTIME.try_acquire()
        {
            (self.turn, self.overtime) = (None, Some(overtime));
            call_another_worker();
        }
        self.overtime.is_some()
    }
}

/// Has another worker take this one's tasks, and watch the sockets and timers. A task that is spawned
/// outside of the workers wakes one of them.
fn call_another_worker() {
    if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        block_in_place(|| drop(tokio::spawn(async {})));
    }
}
