//! What one query holds on a node, from one step to the next.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::{ObjectId, Reads};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Scope;
use crate::failure::Result;
use crate::mount::Objects;
use crate::node::Node;
use crate::protocol::Cost;
use crate::room::{Room, Taken};

/// A step that comes later than this reads again.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// The blocks that a query has fetched, and the rows that it matches.
pub struct Session {
    pub(super) reads: Reads,
    pub(super) scopes: Option<Vec<Scope>>,
    room: Room,
    taken: Vec<Taken>,
}

impl Session {
    pub fn new(node: &Node) -> Self {
        let room = node.index_room.clone();
        Self { reads: Reads::new(node.cache.clone()), scopes: None, room, taken: Vec::new() }
    }

    /// Fetches what the last computation missed.
    pub async fn fetch_wave(&mut self, objects: &Arc<Objects>, cost: &mut Cost) -> Result<()> {
        let wave = self.reads.take_wave();
        let bytes: u64 = wave.iter().map(|(_, range)| range.end - range.start).sum();
        self.taken.push(self.room.take(bytes)?);
        cost.waves += 1;
        cost.requests += wave.len() as u64;
        cost.bytes += bytes;
        objects.fetch_wave(&self.reads, wave).await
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

    pub(super) fn keep(&self, key: ObjectId, session: Session) {
        self.waiting.lock().insert(key, (Instant::now(), session));
    }

    pub(super) fn take(&self, key: ObjectId) -> Option<Session> {
        self.waiting.lock().remove(&key).map(|(_, session)| session)
    }

    /// Drops the sessions whose next step never came.
    async fn sweep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KEPT_FOR).await;
            self.waiting.lock().retain(|_, (since, _)| since.elapsed() < KEPT_FOR);
        }
    }
}
