//! When to repeat a look at the catalog that gave no answer.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Error, Result};

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// The longest pause after a failure that may pass by itself. Other pauses go on doubling.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// The tries at one request.
#[derive(Default)]
pub(super) struct Tries {
    pub is_busy: bool,
    /// None unless the last try failed.
    failure: Option<Failure>,
}

struct Failure {
    error: Error,
    first_at: Instant,
    last_at: Instant,
}

impl Tries {
    /// Notes how a try has ended, and returns its error if the try before had none.
    pub fn end(&mut self, outcome: Result<()>) -> Option<&Error> {
        let (now, earlier) = (Instant::now(), self.failure.take());
        let first_at = earlier.as_ref().map_or(now, |failure| failure.first_at);
        self.is_busy = false;
        self.failure = outcome.err().map(|error| Failure { error, first_at, last_at: now });
        self.error().filter(|_| earlier.is_none())
    }

    pub fn error(&self) -> Option<&Error> {
        self.failure.as_ref().map(|failure| &failure.error)
    }

    /// When the last try failed, if it is time for the next.
    pub fn due_since(&self) -> Option<Instant> {
        let Failure { error, first_at, last_at } = self.failure.as_ref()?;
        let longest = if error.is_transient() { LONGEST_PAUSE } else { Duration::MAX };
        let pause = (*last_at - *first_at).clamp(SHORTEST_PAUSE, longest);
        (!self.is_busy && last_at.elapsed() >= pause).then_some(*last_at)
    }
}
