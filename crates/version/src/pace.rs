//! When a commit of ours costs the table's writers little.
//!
//! Each commit of ours makes every writer that is committing at that moment start again. So ours
//! wait until the writers have stopped, or until they have made some thirty of their own.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Beside busy writers, we commit once for this many of their commits.
const THEIR_COMMITS: u32 = 30;
/// The writers have stopped once they have been still for this many of their usual pauses.
const STILL_PAUSES: u32 = 3;
const REMEMBERED_PAUSES: usize = 4;
/// Writers that pause for this long are not busy: a retry costs them next to nothing.
const LONG_PAUSE: Duration = Duration::from_secs(20);
/// How many pins in a row may be set ahead of their turn.
const EARLY_PINS: u32 = 2;

/// The protocol's two times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// How long a superseded version and its snapshot's files are kept: the bound on staleness,
    /// plus the longest deadline, plus slack.
    pub hold: Duration,
    /// The least time between two publications. Commits to the table are twice as far apart,
    /// unless they pin a snapshot.
    pub commit_gap: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { hold: Duration::from_secs(130), commit_gap: Duration::from_secs(1) }
    }
}

/// Why a commit is needed. The default only brings the record and the tags up to date.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Need {
    /// It keeps files that queries may be reading, and a version is waiting for that.
    pub sets_pin: bool,
    /// The table loses files within seconds of their removal, so queries go before writers.
    pub is_urgent: bool,
}

pub(crate) struct Pace {
    timing: Timing,
    /// What the writers' last commit left, and when that was first seen.
    written: Option<(Option<i64>, i64)>,
    written_at: Instant,
    pauses: VecDeque<Duration>,
    waiting_since: Option<Instant>,
    /// When the pins that were set early will have been paid for.
    in_debt_until: Instant,
    not_before: Instant,
    failures: u32,
}

impl Pace {
    pub fn new(timing: Timing) -> Self {
        let now = Instant::now();
        Self {
            timing,
            written: None,
            written_at: now,
            pauses: VecDeque::new(),
            waiting_since: None,
            in_debt_until: now,
            not_before: now,
            failures: 0,
        }
    }

    /// Takes in the table's head and last sequence number.
    pub fn observe(&mut self, written: (Option<i64>, i64)) {
        if self.written.replace(written).is_none_or(|before| before == written) {
            return;
        }
        let pause = std::mem::replace(&mut self.written_at, Instant::now()).elapsed();
        self.pauses.push_front(pause);
        self.pauses.truncate(if pause < LONG_PAUSE { REMEMBERED_PAUSES } else { 0 });
    }

    /// Whether to commit now. If so, the caller says how it went.
    pub fn allows(&mut self, need: Option<Need>) -> bool {
        let now = Instant::now();
        self.waiting_since = need.map(|_| self.waiting_since.unwrap_or(now));
        let Some((need, since)) = need.zip(self.waiting_since) else { return false };
        if now < self.not_before && (self.failures > 0 || !need.sets_pin) {
            return false;
        }
        let pause = self.pauses.iter().max().copied().unwrap_or_default();
        let turn = (pause * THEIR_COMMITS).clamp(self.timing.hold / 4, self.timing.hold);
        if now - self.written_at >= (pause * STILL_PAUSES).max(self.gap()) || need.is_urgent {
            return true;
        }
        let is_early_pin = need.sets_pin && self.in_debt_until - now <= turn * (EARLY_PINS - 1);
        let is_allowed = is_early_pin || now - since >= turn;
        if is_allowed && need.sets_pin {
            self.in_debt_until = (self.in_debt_until.max(now) + turn).min(now + turn * EARLY_PINS);
        }
        is_allowed
    }

    pub fn note_commit(&mut self, has_landed: bool) {
        self.failures = if has_landed { 0 } else { self.failures.saturating_add(1) };
        let pause = self.gap().saturating_mul(2u32.saturating_pow(self.failures));
        self.not_before = Instant::now() + pause.min((self.timing.hold / 4).max(self.gap()));
        self.waiting_since = None;
    }

    fn gap(&self) -> Duration {
        self.timing.commit_gap * 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which we commit, in ten minutes beside a writer with this period.
    async fn commits(period_ms: i64, need: Need) -> Vec<i64> {
        let (mut pace, mut seconds, mut recorded) = (Pace::new(Timing::default()), Vec::new(), 0);
        for ms in (0..600_000).step_by(100) {
            let written = ms / period_ms;
            pace.observe((Some(written), written));
            if pace.allows((recorded != written).then_some(need)) {
                pace.note_commit(true);
                recorded = written;
                seconds.push(ms / 1000);
            }
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn busy_writers_meet_one_commit_of_ours_in_twenty_five_of_theirs() {
        for period_ms in [200, 1000, 3000] {
            for need in [Need::default(), Need { sets_pin: true, is_urgent: false }] {
                let ours = commits(period_ms, need).await.len() as i64;
                assert!((5..=600_000 / period_ms / 25).contains(&ours), "{period_ms}: {ours}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_commit_of_a_slow_writer_is_recorded_soon() {
        assert_eq!(commits(150_000, Need::default()).await, [152, 302, 452]);
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_commits_keep_only_the_gap() {
        let need = Need { sets_pin: false, is_urgent: true };
        assert_eq!(commits(1000, need).await[..3], [1, 3, 5]);
    }
}
