//! The memory of one round of a query's calls.
//!
//! A request is paid for until it has been sent. A reply is paid for before it is allocated, and
//! again for its decoded form, which is held until the round ends.

use lakepin_cluster::{Charge, ReplyPayer};
use parking_lot::Mutex;

use super::memory::{Holder, Memory, Reservation, Use};
use super::meter;
use crate::api::QueryError;
use crate::limits::SMALL_ROW_BYTES;

/// Once it has been refused, it pays for nothing more.
pub struct RoundMemory {
    memory: Memory,
    holder: Holder,
    state: Mutex<RoundState>,
}

#[derive(Default)]
struct RoundState {
    /// Of all large messages so far.
    message_bytes: usize,
    decoded_bytes: usize,
    for_decoded: Vec<Reservation>,
    refusal: Option<QueryError>,
}

impl RoundMemory {
    /// That of the running query.
    pub(super) fn new(memory: &Memory) -> Self {
        let holder = Holder::running(meter::priority());
        Self { memory: memory.clone(), holder, state: Mutex::default() }
    }

    /// Room for a large message, until that is dropped.
    pub fn for_message(&self, bytes: usize) -> Option<Reservation> {
        let state = &mut *self.state.lock();
        let unpaid = beyond_small(&mut state.message_bytes, bytes);
        self.reserve(state, unpaid)
    }

    /// Whether it could pay for so many more `bytes` of decoded replies.
    pub fn covers_decoded(&self, bytes: usize) -> bool {
        let state = &mut *self.state.lock();
        if let unpaid @ 1.. = beyond_small(&mut state.decoded_bytes, bytes) {
            let reserved = self.reserve(state, unpaid);
            state.for_decoded.extend(reserved);
        }
        state.refusal.is_none()
    }

    /// Why it was refused, if it was.
    pub fn refusal(&self) -> Option<QueryError> {
        self.state.lock().refusal.clone()
    }

    /// The error that no retry helps, if the replies have left too little for the query's own call on this node.
    pub fn crowded_out(&self) -> Option<QueryError> {
        let state = self.state.lock();
        let replies = (state.message_bytes + state.decoded_bytes) as u64;
        let (wanted, most) =
            (self.memory.holdings(self.holder).refused_at_bytes, self.memory.most_held());
        (most + 1..=most + replies).contains(&wanted).then(|| Use::Replies.refusal_of(0, true))
    }

    fn reserve(&self, state: &mut RoundState, bytes: usize) -> Option<Reservation> {
        if state.refusal.is_some() {
            return None;
        } else if bytes == 0 {
            return Some(self.memory.nothing(self.holder));
        }
        let held = self.memory.holdings(self.holder).bytes;
        let reserved = self.memory.reserve_as(self.holder, bytes as u64);
        if reserved.is_none() {
            let held = held.max(self.memory.holdings(self.holder).bytes);
            let is_final = held + bytes as u64 > self.memory.most_held();
            state.refusal = Some(Use::Replies.refusal_of(bytes, is_final));
        }
        reserved
    }
}

impl ReplyPayer for RoundMemory {
    fn pay(&self, bytes: usize) -> Option<Charge> {
        self.for_message(bytes).map(|reserved| Box::new(reserved) as Charge)
    }
}

/// Adds so many `more` bytes to a `sum`, and tells how many of them need room. A small sum needs none, so
/// that large queries cannot crowd it out.
fn beyond_small(sum: &mut usize, more: usize) -> usize {
    *sum += more;
    sum.saturating_sub(SMALL_ROW_BYTES).min(more)
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::Patience;

    use super::super::Priority;
    use super::super::meter::Meter;
    use super::*;

    const MIB: usize = 1 << 20;

    /// H620.
    #[tokio::test]
    async fn a_refusal_is_final_only_if_the_query_itself_holds_the_memory() {
        let (memory, priority) = (Memory::new(1500 * MIB as u64), Priority::default());
        let reserve = |mebibytes| memory.reserve(priority, Use::Index, (mebibytes * MIB) as u64);
        let query = || Meter::new(priority, Patience::default());
        let status_of_reply = || {
            let round = RoundMemory::new(&memory);
            assert!(round.for_message(MIB / 4).is_some() && round.covers_decoded(MIB / 4));
            assert!(round.for_message(500 * MIB).is_none() && !round.covers_decoded(1));
            round.refusal().unwrap().status()
        };
        let others = query().measure(async { reserve(1125).unwrap() }).await;
        assert_eq!(query().measure(async { status_of_reply() }).await, 429);
        drop(others);
        let beside_own_call = async {
            let own_call = reserve(700).unwrap();
            assert_eq!(status_of_reply(), 413);
            drop(own_call);
            let round = RoundMemory::new(&memory);
            assert!(round.covers_decoded(500 * MIB) && round.crowded_out().is_none());
            assert!(reserve(1200).is_err() && round.crowded_out().is_none());
            assert!(reserve(700).is_err());
            assert_eq!(round.crowded_out().unwrap().status(), 413);
        };
        query().measure(beside_own_call).await;
    }
}
