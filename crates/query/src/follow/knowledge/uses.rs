//! Whether anyone asks about a table. One that nobody uses is watched at less cost.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const LATELY: Duration = Duration::from_secs(60);
/// A peer says so every second, for as long as it holds.
const SAID_LATELY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Uses {
    own_at: Mutex<Option<Instant>>,
    peers_at: Mutex<Option<Instant>>,
}

impl Uses {
    /// Notes a request of this node's clients.
    pub fn note(&self) {
        *self.own_at.lock() = Some(Instant::now());
    }

    /// Notes that a peer has lately had one.
    pub fn note_peers(&self) {
        *self.peers_at.lock() = Some(Instant::now());
    }

    pub fn are_own(&self) -> bool {
        self.own_at.lock().is_some_and(|at| at.elapsed() < LATELY)
    }

    pub fn are_any(&self) -> bool {
        self.are_own() || self.peers_at.lock().is_some_and(|at| at.elapsed() < SAID_LATELY)
    }
}
