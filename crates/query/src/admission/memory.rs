//! The memory that a node's queries hold: requests, what they read of the index, and rows.
//!
//! One client may hold three times as much as is still free. Alone it can thus use three
//! quarters, and it can never take the last of the memory from the others. Switches share their
//! buffers by this rule (Choudhury and Hahne's dynamic thresholds).

use std::cell::Cell;
use std::collections::hash_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use metrics::Gauge;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::meter::{self, AccountId, Meter};
use super::{ClientId, Lane, MEMORY_BYTES, Priority};
use crate::api::{ErrorCode, QueryError};
use crate::limits::SMALL_ROW_BYTES;

/// A request or a call up to this size reserves nothing, so that large ones cannot crowd it out.
pub const SMALL_REQUEST_BYTES: usize = 64 << 10;
/// How much a client may hold, in all lanes together, for each byte that stays free. Its heavy and
/// bulk queries stop a little earlier, so that they leave room for its light ones.
const HELD_PER_FREE: f64 = 3.0;
const HELD_PER_FREE_BY_LARGE_QUERIES: f64 = 2.75;
const MIB: u64 = 1 << 20;

thread_local! {
    /// What the search that runs on this thread has reserved beside its results.
    pub(super) static WORKING_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// What the queries on a node may hold together.
#[derive(Debug, Clone)]
pub struct Memory(Arc<Pool>);

#[derive(Debug)]
struct Pool {
    bytes: u64,
    ledger: Mutex<MemoryLedger>,
    freed: Notify,
    gauge: Gauge,
}

#[derive(Debug)]
struct MemoryLedger {
    free: u64,
    /// By client, and then by lane.
    held: HashMap<ClientId, [u64; 3]>,
    /// Those that hold something.
    accounts: HashMap<AccountId, Holdings>,
}

/// What one query holds on this node, with its calls to it.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Holdings {
    pub bytes: u64,
    /// What it would have held if its latest refusal had been a grant.
    pub refused_at_bytes: u64,
}

/// Whom memory is charged to.
#[derive(Debug, Clone, Copy)]
pub(super) struct Holder {
    priority: Priority,
    account: Option<AccountId>,
}

impl Holder {
    /// The running task, at this `priority`.
    pub fn running(priority: Priority) -> Self {
        Self { priority, account: meter::account() }
    }
}

/// What a client would hold in all and in one lane, and what would be free, after a reservation.
struct After {
    held: f64,
    in_lane: f64,
    free: f64,
}

/// Some memory, until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    memory: Memory,
    holder: Holder,
    bytes: u64,
    /// The task whose searches may fill it, if it is for their results.
    foreseen_by: Weak<Meter>,
}

/// An answer or a reply, which keeps its memory until it has been sent, however long that takes.
pub struct Charged {
    pub bytes: Vec<u8>,
    pub _memory: Vec<Reservation>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What memory is for.
#[derive(Debug, Clone, Copy)]
pub enum Use {
    /// A request, as it came or parsed.
    Request,
    /// Blocks of the index that came from the store.
    Index,
    /// Rows on their way to a client.
    Rows,
    /// The list of all rows within a distance.
    Nearby,
    /// The ranking and the clips of `mine`.
    Mined,
    /// The values of facets, and the groups that are counted.
    Counts,
    /// The keys that a subquery has selected.
    Subquery,
    /// The sort keys of the rows that may come first.
    Order,
    /// The rows that a search for `clips` lists and compares.
    Clips,
    /// Calls and replies until they are sent, and replies until the last of their round has come.
    Replies,
    /// What an answer takes as JSON, beyond what its rows have reserved.
    Json,
}

/// Memory for something whose size shows only as it is built.
#[derive(Debug)]
pub struct Allowance {
    memory: Memory,
    holder: Priority,
    purpose: Use,
    covered_bytes: usize,
    held: Result<Vec<Reservation>, QueryError>,
}

impl Memory {
    /// A pool of this size.
    pub fn new(bytes: u64) -> Self {
        let gauge = metrics::gauge!("lakepin_query_memory_bytes");
        let (held, accounts) = Default::default();
        let ledger = Mutex::new(MemoryLedger { free: bytes, held, accounts });
        Self(Arc::new(Pool { bytes, ledger, freed: Notify::new(), gauge }))
    }

    /// Waits for memory, which only a query that holds none may do. Its lane takes no more than is left
    /// free, so that the queries that are under way can go on. So it gets half of the pool at most.
    pub async fn reserve_first(&self, holder: Priority, bytes: u64) -> Reservation {
        let bytes = bytes.min(self.0.bytes / 2);
        loop {
            let freed = self.0.freed.notified();
            match self.take(Holder::running(holder), bytes, |after| after.in_lane <= after.free) {
                Some(reservation) => return reservation,
                None => freed.await,
            }
        }
    }

    /// It never waits, since the query may hold a part already.
    pub fn reserve(
        &self,
        holder: Priority,
        purpose: Use,
        bytes: u64,
    ) -> Result<Reservation, QueryError> {
        let taken = self.reserve_as(Holder::running(holder), bytes);
        let mut taken = taken.ok_or_else(|| purpose.refusal(bytes))?;
        if let Some(meter) = meter::current().filter(|_| purpose.is_result()) {
            meter.foreseen_bytes.fetch_add(bytes, Relaxed);
            taken.foreseen_by = Arc::downgrade(&meter);
        }
        Ok(taken)
    }

    /// The same for a `holder` that need not be running, and for what no search fills.
    pub(super) fn reserve_as(&self, holder: Holder, bytes: u64) -> Option<Reservation> {
        self.take(holder, bytes, |_| true)
    }

    pub(super) fn holdings(&self, holder: Holder) -> Holdings {
        let of_account = |account| self.0.ledger.lock().accounts.get(&account).copied();
        holder.account.and_then(of_account).unwrap_or_default()
    }

    /// No memory yet.
    pub(super) fn nothing(&self, holder: Holder) -> Reservation {
        Reservation { memory: self.clone(), holder, bytes: 0, foreseen_by: Weak::new() }
    }

    /// What one client's large queries may hold.
    pub(super) fn most_held(&self) -> u64 {
        most_held(self.0.bytes)
    }

    /// For what could as well wait. The client then holds no more than is left free.
    pub fn reserve_spare(&self, holder: Priority, bytes: u64) -> Option<Reservation> {
        self.take(Holder::running(holder), bytes, |after| after.held <= after.free)
    }

    /// What is small needs no room, so that large things cannot crowd it out.
    pub fn allowance(&self, holder: Priority, purpose: Use) -> Allowance {
        let (memory, held) = (self.clone(), Ok(Vec::new()));
        Allowance { memory, holder, purpose, covered_bytes: SMALL_ROW_BYTES, held }
    }

    fn take(&self, holder: Holder, bytes: u64, fits: fn(&After) -> bool) -> Option<Reservation> {
        let ledger = &mut *self.0.ledger.lock();
        if ledger.take(holder.priority, bytes, fits).is_none() {
            let holdings = ledger.accounts.get_mut(&holder.account?)?;
            holdings.refused_at_bytes = holdings.bytes.saturating_add(bytes);
            return None;
        }
        if let Some(account) = holder.account.filter(|_| bytes > 0) {
            ledger.accounts.entry(account).or_default().bytes += bytes;
        }
        self.0.gauge.increment(bytes as f64);
        Some(Reservation { memory: self.clone(), holder, bytes, foreseen_by: Weak::new() })
    }
}

impl MemoryLedger {
    fn take(&mut self, holder: Priority, bytes: u64, fits: fn(&After) -> bool) -> Option<()> {
        let free = self.free.checked_sub(bytes)?;
        let mut lanes = self.held.get(&holder.client).copied().unwrap_or_default();
        lanes[holder.lane as usize] += bytes;
        let [held, in_lane] = [lanes.iter().sum(), lanes[holder.lane as usize]].map(|it| it as f64);
        let held_per_free = match holder.lane {
            Lane::Light => HELD_PER_FREE,
            Lane::Heavy | Lane::Bulk => HELD_PER_FREE_BY_LARGE_QUERIES,
        };
        let after = After { held, in_lane, free: free as f64 };
        if after.held > held_per_free * after.free || !fits(&after) {
            return None;
        }
        self.free = free;
        self.held.insert(holder.client, lanes);
        Some(())
    }
}

/// What one client's large queries may hold of a pool of so many `bytes`.
pub(super) fn most_held(bytes: u64) -> u64 {
    (bytes as f64 * HELD_PER_FREE_BY_LARGE_QUERIES / (1.0 + HELD_PER_FREE_BY_LARGE_QUERIES)) as u64
}

impl Use {
    fn is_result(self) -> bool {
        !matches!(self, Self::Request | Self::Index)
    }

    fn name_and_remedy(self) -> (&'static str, &'static str) {
        match self {
            Self::Request => ("large requests", "send fewer at once"),
            Self::Index => ("uncached index", "give the nodes more cache"),
            Self::Rows => ("rows", "`select` fewer columns"),
            Self::Counts => {
                ("facets and groups", "narrow the filter, or ask for fewer in one query")
            }
            Self::Subquery => ("a subquery's keys", "narrow its WHERE condition"),
            Self::Clips => ("the rows of clips", "narrow the filter or any steps"),
            Self::Order => ("sort keys", "lower `limit`, or order by a shorter column"),
            Self::Replies => ("results from other nodes", "ask for less"),
            Self::Json => ("JSON", "lower `limit`, or ask for Arrow"),
            Self::Mined => ("mined rows", "lower `limit`, or mine less at once"),
            Self::Nearby => ("rows within `max_distance`", "lower it"),
        }
    }

    /// Why so many `bytes` were refused. If that `is_final`, they would not fit an idle node either.
    pub(super) fn refusal_of(self, bytes: usize, is_final: bool) -> QueryError {
        if !is_final {
            return self.refusal(bytes as u64);
        }
        let ((name, remedy), most) = (self.name_and_remedy(), most_held(MEMORY_BYTES) / MIB);
        ErrorCode::TooLarge
            .because(format!("the query needs more than {most} MiB for {name}: {remedy}"))
    }

    fn refusal(self, bytes: u64) -> QueryError {
        let ((name, remedy), mebibytes) = (self.name_and_remedy(), bytes.div_ceil(MIB));
        ErrorCode::Overloaded
            .because(format!("no room for {mebibytes} MiB more of {name}: retry, or {remedy}"))
    }
}

impl Allowance {
    /// Grows to so many `bytes` in all, unless that is refused or has been before.
    pub fn covers(&mut self, bytes: usize) -> bool {
        if let (Ok(held), more @ 1..) = (&mut self.held, bytes.saturating_sub(self.covered_bytes)) {
            self.covered_bytes = bytes;
            match self.memory.reserve(self.holder, self.purpose, more as u64) {
                Ok(reservation) => held.push(reservation),
                Err(_) => {
                    // A count needs all its parts at once, whereas a stream gives its rows back.
                    let needed = match self.purpose {
                        Use::Counts => {
                            (meter::foreseen_bytes() + more).max(bytes - SMALL_ROW_BYTES)
                        }
                        _ => bytes - SMALL_ROW_BYTES,
                    };
                    let is_final = needed as u64 + WORKING_BYTES.get() > self.memory.most_held();
                    self.held = Err(self.purpose.refusal_of(bytes, is_final));
                }
            }
        }
        self.held.is_ok()
    }

    /// Like [`Self::covers`], for what grows in small steps. It takes an eighth more than it must.
    pub fn covers_growing(&mut self, bytes: usize) -> bool {
        self.covers(if bytes > self.covered_bytes { bytes + bytes / 8 } else { bytes })
    }

    /// Gives back all but so many `bytes`.
    pub fn keep_only(&mut self, bytes: usize) {
        let share = (bytes as f64 / self.covered_bytes as f64).min(1.0);
        self.covered_bytes = self.covered_bytes.min(bytes).max(SMALL_ROW_BYTES);
        if let Ok(held) = &mut self.held {
            *held = held.drain(..).map(|it| it.keep_share(share)).collect();
        }
    }

    /// What it holds, or why it was refused. No retry helps what would not fit an idle node.
    pub fn finish(self) -> Result<Vec<Reservation>, QueryError> {
        self.held
    }
}

impl Reservation {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back all but this share.
    pub fn keep_share(mut self, share: f64) -> Self {
        let bytes = (self.bytes as f64 * share) as u64;
        self.bytes -= bytes;
        let (memory, foreseen_by) = (self.memory.clone(), self.foreseen_by.clone());
        Self { memory, holder: self.holder, bytes, foreseen_by }
    }

    /// Notes that it is in use, so that no search can fill it.
    pub fn note_filled(&mut self) {
        let meter = std::mem::take(&mut self.foreseen_by).upgrade();
        meter.inspect(|it| _ = it.foreseen_bytes.fetch_sub(self.bytes, Relaxed));
    }

    /// Whether it could be made to have so many `bytes`. It must not be for results.
    pub(super) fn resize(&mut self, bytes: u64) -> bool {
        let change = match bytes.checked_sub(self.bytes) {
            Some(more) => self.memory.reserve_as(self.holder, more),
            None => Some(self.memory.nothing(self.holder)),
        };
        let Some(mut change) = change else { return false };
        (change.bytes, self.bytes) = (self.bytes.saturating_sub(bytes), bytes);
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes == 0 {
            return;
        }
        self.note_filled();
        let ledger = &mut *self.memory.0.ledger.lock();
        ledger.free += self.bytes;
        let Holder { priority: Priority { client, lane }, account } = self.holder;
        let mut lanes = ledger.held.remove(&client).unwrap_or_default();
        lanes[lane as usize] -= self.bytes;
        ledger.held.extend((lanes != [0; 3]).then_some((client, lanes)));
        if let Some(Entry::Occupied(mut holdings)) = account.map(|it| ledger.accounts.entry(it)) {
            holdings.get_mut().bytes -= self.bytes;
            if holdings.get().bytes == 0 {
                holdings.remove();
            }
        }
        self.memory.0.gauge.decrement(self.bytes as f64);
        self.memory.0.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_clients_exports_do_not_keep_its_other_queries_from_being_planned() {
        let memory = Memory::new(4000);
        let of = |lane| Priority { client: ClientId(1), lane };
        let _exports = memory.reserve(of(Lane::Bulk), Use::Rows, 2500).unwrap();
        let first = |lane, bytes| memory.reserve_first(of(lane), bytes).now_or_never();
        assert!(first(Lane::Light, 100).is_some() && first(Lane::Heavy, 100).is_some());
        assert!(first(Lane::Bulk, 100).is_none() && first(Lane::Light, 600).is_none());
    }

    #[test]
    fn greedy_clients_leave_room_for_the_next_and_give_all_back() {
        let memory = Memory::new(4000);
        let fill = |client| {
            let holder = Priority { client: ClientId(client), lane: Lane::Light };
            std::iter::from_fn(|| memory.reserve(holder, Use::Rows, 10).ok()).collect::<Vec<_>>()
        };
        let held = [1, 2, 3].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [300, 75, 18]);
        let error = memory.reserve(Priority::default(), Use::Index, u64::MAX).unwrap_err();
        assert_eq!(error.status(), 429);
        let mut waiting = Box::pin(memory.reserve_first(Priority::default(), 2000));
        assert!((&mut waiting).now_or_never().is_none());
        drop(held);
        assert!(waiting.now_or_never().is_some());
        assert_eq!(fill(4).len(), 300);
        assert!(memory.0.ledger.lock().held.is_empty());
    }

    #[test]
    fn a_client_gets_no_more_by_using_every_lane_and_keeps_room_for_its_light_queries() {
        let memory = Memory::new(4000);
        let fill = |lane| {
            let holder = Priority { client: ClientId(1), lane };
            std::iter::from_fn(|| memory.reserve(holder, Use::Rows, 10).ok()).collect::<Vec<_>>()
        };
        let held = [Lane::Bulk, Lane::Heavy, Lane::Light].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [293, 0, 7]);
    }

    #[test]
    fn an_allowance_holds_the_most_that_it_was_asked_for_and_nothing_once_refused() {
        let memory = Memory::new(4000);
        let free = || memory.0.ledger.lock().free;
        let mut allowance = memory.allowance(Priority::default(), Use::Counts);
        for (bytes, is_covered, left) in [
            (0, true, 4000),
            (2000, true, 2000),
            (900, true, 2000),
            (3500, false, 4000),
            (0, false, 4000),
        ] {
            assert_eq!((allowance.covers(SMALL_ROW_BYTES + bytes), free()), (is_covered, left));
        }
        assert_eq!(allowance.finish().unwrap_err().status(), 413);
        let _others = memory.reserve(Priority::default(), Use::Rows, 2000).unwrap();
        let mut allowance = memory.allowance(Priority::default(), Use::Order);
        assert!(!allowance.covers(SMALL_ROW_BYTES + 2000));
        assert_eq!(allowance.finish().unwrap_err().status(), 429);
    }
}
