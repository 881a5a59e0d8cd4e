//! What one query holds on a node, from one step to the next.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::{Error, ObjectId, Reads, Wave};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Searcher;
use super::ahead::Ahead;
use super::matching::Matches;
use crate::admission::{Admission, Reservation, Room, Use};
use crate::failure::Result;
use crate::protocol::Cost;

/// A step that comes later than this reads again.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// The blocks that a query has fetched, and the rows that it matches.
pub struct Session {
    pub(super) reads: Reads,
    pub(super) matches: Matches,
    pub(super) ahead: Ahead,
    admission: Arc<Admission>,
    memory: Mutex<Vec<Reservation>>,
    /// For the blocks that it has from the disk.
    disk_room: Mutex<Room>,
    cost: Mutex<Cost>,
}

impl Session {
    pub fn new(searcher: &Searcher) -> Self {
        Self {
            reads: Reads::new(searcher.cache.clone()),
            matches: Matches::default(),
            ahead: Ahead::default(),
            admission: searcher.admission.clone(),
            memory: Mutex::default(),
            disk_room: Mutex::new(searcher.admission.room()),
            cost: Mutex::default(),
        }
    }

    /// Reserves memory for a wave, and counts it.
    pub fn admit(&self, wave: &Wave) -> Result<()> {
        let bytes: u64 = wave.iter().map(|(_, range)| range.end - range.start).sum();
        let reserved = self.admission.reserve(Use::Index, bytes as usize)?;
        self.memory.lock().push(reserved);
        let mut cost = self.cost.lock();
        cost.waves += 1;
        cost.requests += wave.len() as u64;
        cost.bytes += bytes;
        Ok(())
    }

    /// The same for one that goes beside another, if there is plenty of room.
    pub fn admit_ahead(&self, wave: &Wave) -> bool {
        let bytes: u64 = wave.iter().map(|(_, range)| range.end - range.start).sum();
        let Some(reserved) = self.admission.reserve_spare(bytes as usize) else { return false };
        self.memory.lock().push(reserved);
        let mut cost = self.cost.lock();
        cost.requests += wave.len() as u64;
        cost.bytes += bytes;
        true
    }

    /// Whether it holds blocks from the store.
    pub fn has_fetched(&self) -> bool {
        !self.memory.lock().is_empty()
    }

    /// Frees the blocks that were fetched.
    pub fn let_go(&mut self, searcher: &Searcher) {
        self.reads = Reads::new(searcher.cache.clone());
        self.ahead = Ahead::default();
        self.memory.get_mut().clear();
        self.disk_room.get_mut().fits(0);
    }

    /// Runs every search of the index. It counts the time, and charges all memory that the search takes,
    /// with that of the blocks which it then awaits from the disk.
    pub fn timed<T>(
        &self,
        search: impl FnOnce() -> lakepin_blocks::Result<T>,
    ) -> lakepin_blocks::Result<T> {
        let started = Instant::now();
        let outcome = self.admission.charged(search);
        self.cost.lock().search_us += started.elapsed().as_micros() as u64;
        if matches!(outcome, Err(Error::Pending)) {
            let bytes = self.reads.disk_bytes();
            if !self.disk_room.lock().fits(bytes) {
                return Err(Error::NoRoom { bytes, is_final: false });
            }
        }
        outcome
    }

    /// What was spent since the last call.
    pub fn take_cost(&self) -> Cost {
        std::mem::take(&mut self.cost.lock())
    }
}

/// The sessions that wait for their next step.
pub struct Sessions {
    waiting: Mutex<HashMap<ObjectId, (Instant, Session)>>,
}

impl Sessions {
    pub fn start() -> Arc<Self> {
        let sessions = Arc::new(Self { waiting: Mutex::default() });
        tokio::spawn(sessions.clone().sweep());
        sessions
    }

    /// One step may come as several calls. The next finds what all of them have read.
    pub(super) fn keep(&self, key: ObjectId, mut session: Session) {
        let mut waiting = self.waiting.lock();
        if let Some((_, other)) = waiting.remove(&key) {
            session.reads.absorb(other.reads);
            session.ahead.absorb(other.ahead);
            session.memory.get_mut().extend(other.memory.into_inner());
        }
        waiting.insert(key, (Instant::now(), session));
    }

    pub(super) fn take(&self, key: ObjectId) -> Option<Session> {
        self.waiting.lock().remove(&key).map(|(_, session)| session)
    }

    /// Drops the sessions whose next step never came.
    async fn sweep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KEPT_FOR / 4).await;
            self.waiting.lock().retain(|_, (since, _)| since.elapsed() < KEPT_FOR);
        }
    }
}
