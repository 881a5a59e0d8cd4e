//! Charges a search for the memory that it really holds, whatever its kind.
//!
//! A step reserves what it can foresee of its result, since that outlives the search. Whatever the
//! [allocator counts](heap) beyond that is reserved here, until the search returns. A search that is
//! refused stops at its next [`go_on`](lakepin_blocks::go_on).

use std::cell::RefCell;

use lakepin_blocks::{Error, Result, heap};

use super::memory::{Holder, Memory, Reservation, WORKING_BYTES};
use super::meter;

/// So much needs no room, so that large searches cannot crowd small ones out. Room is also taken in such steps.
const STEP_BYTES: usize = 4 << 20;
/// A buffer may double between two looks, so up to this much is charged twice. Larger ones make room first.
const MOST_GROWTH_BYTES: usize = 64 << 20;

thread_local! {
    static RUNNING: RefCell<Option<Account>> = const { RefCell::new(None) };
}

struct Account {
    room: Room,
    /// The least that the thread has held since the search began.
    least_held: isize,
    refusal: Option<Error>,
}

/// Memory for something that grows and shrinks.
pub struct Room {
    memory: Memory,
    reserved: Option<Reservation>,
}

impl Room {
    pub fn new(memory: &Memory) -> Self {
        Self { memory: memory.clone(), reserved: None }
    }

    fn bytes(&self) -> u64 {
        self.reserved.as_ref().map_or(0, Reservation::bytes)
    }

    /// Whether it could be made to fit so many `bytes`.
    pub fn fits(&mut self, bytes: usize) -> bool {
        let wanted = if bytes > STEP_BYTES { bytes.next_multiple_of(STEP_BYTES) as u64 } else { 0 };
        if (wanted..=wanted + STEP_BYTES as u64).contains(&self.bytes()) {
            return true;
        }
        self.reserved
            .get_or_insert_with(|| self.memory.nothing(Holder::running(meter::priority())))
            .resize(wanted)
    }
}

/// Runs a `search` of the running task.
pub fn charged<T>(memory: &Memory, search: impl FnOnce() -> T) -> T {
    let account =
        Account { room: Room::new(memory), least_held: heap::held_bytes(), refusal: None };
    let outer = RUNNING.replace(Some(account));
    scopeguard::defer! {
        RUNNING.set(outer);
        WORKING_BYTES.set(0);
    }
    heap::paid_by(|coming| {
        RUNNING.with_borrow_mut(|running| running.as_mut().map_or(Ok(()), |it| it.pay(coming)))
    });
    search()
}

impl Account {
    fn pay(&mut self, coming: usize) -> Result<()> {
        let now = heap::held_bytes();
        self.least_held = self.least_held.min(now);
        let held = now.abs_diff(self.least_held);
        let foreseen = if held + coming > STEP_BYTES / 2 { meter::foreseen_bytes() } else { 0 };
        let growth = held.saturating_sub(foreseen).min(MOST_GROWTH_BYTES);
        let needed = held + coming + growth;
        if self.refusal.is_none() && !self.room.fits(needed.saturating_sub(foreseen)) {
            let is_final = (needed + STEP_BYTES) as u64 > self.room.memory.most_held();
            self.refusal = Some(Error::NoRoom { bytes: needed, is_final });
        }
        WORKING_BYTES.set(self.room.bytes());
        self.refusal.clone().map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::{Patience, go_on};

    use super::super::meter::Meter;
    use super::super::{Priority, Use};
    use super::*;

    const MIB: usize = 1 << 20;

    /// What a search is charged once it has come to hold so many `mebibytes` more.
    fn charge_after(mebibytes: usize) -> Result<usize> {
        heap::note_taken(mebibytes * MIB);
        go_on(usize::MAX).map(|()| WORKING_BYTES.get() as usize / MIB)
    }

    #[test]
    fn a_search_pays_for_what_it_holds_and_for_its_growth_until_it_returns() {
        let memory = Memory::new(1500 * MIB as u64);
        charged(&memory, || {
            assert_eq!([1, 9, 290].map(charge_after), [0, 20, 364].map(Ok));
            heap::note_given(300 * MIB);
            assert_eq!(charge_after(0), Ok(0));
            assert!(
                heap::make_room(1000 * MIB).is_ok() && WORKING_BYTES.get() == 1000 * MIB as u64
            );
            let refusal = heap::make_room(1200 * MIB).unwrap_err();
            assert_eq!(refusal, Error::NoRoom { bytes: 1200 * MIB, is_final: true });
            assert_eq!(charge_after(0), Err(refusal));
        });
        let _others = memory.reserve(Priority::default(), Use::Rows, 1000 * MIB as u64).unwrap();
        let refusal = charged(&memory, || charge_after(200));
        assert_eq!(refusal, Err(Error::NoRoom { bytes: 264 * MIB, is_final: false }));
    }

    #[tokio::test]
    async fn what_its_step_has_foreseen_is_not_charged_twice() {
        let (memory, holder) = (Memory::new(1500 * MIB as u64), Priority::default());
        let step = async {
            let _blocks = memory.reserve(holder, Use::Index, 100 * MIB as u64).unwrap();
            let result = memory.reserve(holder, Use::Counts, 100 * MIB as u64).unwrap();
            charged(&memory, || {
                assert_eq!([100, 10].map(charge_after), [0, 20].map(Ok));
                drop(result);
                assert_eq!(charge_after(2), Ok(176));
            });
        };
        Meter::new(holder, Patience::default()).measure(step).await;
    }
}
