//! How long to wait before another try.

use std::time::Duration;

/// Pauses that grow while a failure lasts.
#[derive(Default)]
pub struct Backoff {
    /// The failures in a row so far.
    pub failures: u32,
}

impl Backoff {
    /// That after one failure.
    pub const FIRST_PAUSE: Duration = Duration::from_millis(250);
    const LONGEST_PAUSE: Duration = Duration::from_secs(10);

    /// Counts a failure and pauses.
    pub async fn wait(&mut self) {
        let pause = Self::FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        tokio::time::sleep(pause.min(Self::LONGEST_PAUSE)).await;
    }
}
