//! When to repeat a look at the catalog that gave no answer.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Error, Result};

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// After a failure that may pass by itself, pauses double only up to this, and then stay below a
/// tenth of the time that it has lasted. Other pauses go on doubling.
const LONG_PAUSE: Duration = Duration::from_secs(8);

/// The tries at one request.
#[derive(Default)]
pub(super) struct Tries {
    pub is_busy: bool,
    /// None unless the last try failed.
    failure: Option<FailedTry>,
}

struct FailedTry {
    error: Error,
    first_at: Instant,
    last_at: Instant,
    is_wanted: bool,
}

impl Tries {
    /// Notes how a try has ended, and returns its error unless the try before had one of its kind.
    pub fn end(&mut self, outcome: Result<()>) -> Option<&Error> {
        let (now, is_transient) =
            (Instant::now(), outcome.as_ref().is_err_and(Error::is_transient));
        let earlier = self.failure.take().filter(|it| it.error.is_transient() == is_transient);
        let first_at = earlier.as_ref().map_or(now, |failure| failure.first_at);
        self.is_busy = false;
        self.failure = outcome.err().map(|error| FailedTry {
            error,
            first_at,
            last_at: now,
            is_wanted: false,
        });
        self.error().filter(|_| earlier.is_none())
    }

    pub fn error(&self) -> Option<&Error> {
        self.failure.as_ref().map(|failure| &failure.error)
    }

    /// Ends the pause after a failure.
    pub fn hurry(&mut self) {
        self.failure.iter_mut().for_each(|failure| failure.is_wanted = true);
    }

    /// For how long the tries have been failing.
    pub fn failing_for(&self) -> Duration {
        self.failure.as_ref().map_or(Duration::ZERO, |failure| failure.first_at.elapsed())
    }

    /// Whether the last try failed in a way that is itself an answer, such as a refusal.
    pub fn is_refused(&self) -> bool {
        self.error().is_some_and(|error| !error.is_transient())
    }

    /// When the last try failed, if it is time for the next.
    pub fn due_since(&self) -> Option<Instant> {
        let FailedTry { error, first_at, last_at, is_wanted } = self.failure.as_ref()?;
        let lasted = *last_at - *first_at;
        let longest = if error.is_transient() { LONG_PAUSE.max(lasted / 10) } else { lasted };
        let pause = lasted.min(longest).max(SHORTEST_PAUSE);
        (!self.is_busy && (*is_wanted || last_at.elapsed() >= pause)).then_some(*last_at)
    }
}
