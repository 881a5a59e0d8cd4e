//! When a commit of ours costs the table's writers little, and what follows if it keeps failing.
//!
//! Each commit of ours makes every writer that is committing at that moment start again. So beside
//! busy writers, one commit tags the versions of several seconds, and all else waits for that one.

use std::collections::VecDeque;
use std::time::Duration;

use lakepin_lake::Error as LakeError;
use tokio::time::Instant;

use crate::times::Timing;

/// Beside busy writers, a commit that sets no pin waits for this many of theirs.
const THEIR_COMMITS: u32 = 30;
/// The writers have stopped once they have been still for this many of their usual pauses.
const STILL_PAUSES: u32 = 3;
const REMEMBERED_PAUSES: usize = 4;
/// Writers that pause for this long are not busy: a retry costs them next to nothing.
const LONG_PAUSE: Duration = Duration::from_secs(20);
/// Beside busy writers, commits that set pins are this many gaps between publications apart.
const PIN_GAPS: u32 = 4;
/// How many of them may come in a row, after a time with none.
const PIN_BURST: u32 = 4;
/// Readers get one commit for each hold, and this many in a row after a time with none.
const READERS_BURST: u32 = 3;
/// Writers wait at our lock for about one part in this many of their time.
const LOCK_SHARE: u32 = 24;
/// The pause between tries while a version waits for its tags.
const RETRY_PAUSE: Duration = Duration::from_millis(300);
/// A third of the bound on staleness.
const LONGEST_STALL: Duration = Duration::from_secs(20);
/// A denial counts once it has come this often in a row, each time for a table that was read anew.
const DENIALS: u32 = 2;

/// Why a commit is needed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitNeed {
    /// It only brings the record and the tags up to date.
    Record,
    /// It keeps files that queries read, or will.
    Pin,
    /// It only sets or releases the pins that nodes have asked for.
    Readers,
}

pub(crate) struct CommitPace {
    timing: Timing,
    /// What the writers' last commit left, and when that was first seen.
    written: Option<(Option<i64>, i64)>,
    written_at: Instant,
    pauses: VecDeque<Duration>,
    guard: Option<String>,
    waiting_since: Option<Instant>,
    /// When the commits that came ahead of their turn will have been paid for.
    in_debt_until: Instant,
    /// When those that were made only for readers will have been.
    readers_debt_until: Instant,
    /// When the writers' last wait at our lock will have been paid for.
    unlocked_until: Instant,
    not_before: Instant,
    trial: Option<Trial>,
    /// For how long denials are waited out before versions go without tags, unless they never do.
    pub patience: Option<Duration>,
}

/// Our commits since the last one that landed.
struct Trial {
    /// When the first was begun, and when the last.
    since: Instant,
    began: Instant,
    /// When the first that was denied was begun.
    denied_since: Option<Instant>,
    /// The denials in a row.
    denials: u32,
    last_error: Option<LakeError>,
}

impl CommitPace {
    pub fn new(timing: Timing) -> Self {
        let now = Instant::now();
        Self {
            timing,
            written: None,
            written_at: now,
            pauses: VecDeque::new(),
            guard: None,
            waiting_since: None,
            in_debt_until: now,
            readers_debt_until: now,
            unlocked_until: now,
            not_before: now,
            trial: None,
            patience: None,
        }
    }

    /// Takes in the table's head and last sequence number, and the name of its guard.
    pub fn observe(&mut self, written: (Option<i64>, i64), guard: Option<String>) {
        if guard != self.guard {
            // A commit has landed, whether another planner's or one whose reply was lost.
            (self.guard, self.trial) = (guard, None);
        }
        if self.written.replace(written).is_none_or(|before| before == written) {
            return;
        }
        let pause = std::mem::replace(&mut self.written_at, Instant::now()).elapsed();
        self.pauses.push_front(pause);
        self.pauses.truncate(if pause < LONG_PAUSE { REMEMBERED_PAUSES } else { 0 });
    }

    /// Whether the indexers may not commit, so that versions go without tags. An outage, a slow commit
    /// and lost races are waited out, however long they last.
    pub fn has_given_up(&self) -> bool {
        let denied = self.trial.as_ref().filter(|trial| trial.denials >= DENIALS);
        let since = denied.and_then(|trial| trial.denied_since);
        since.zip(self.patience).is_some_and(|(since, patience)| since.elapsed() >= patience)
    }

    /// Whether our commits have hung or failed for so long that another process must try if the index
    /// is to stay fresh. A denial first gets time to be [reported](Self::refusal).
    pub fn is_stalled(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| match trial.last_error {
            Some(LakeError::Conflict(_)) => false,
            Some(LakeError::Denied(_)) => {
                self.patience.is_none() && trial.since.elapsed() >= LONGEST_STALL * 3 / 2
            }
            _ => trial.since.elapsed() >= LONGEST_STALL,
        })
    }

    /// The catalog's last refusal, if it has long taken no commit of ours.
    pub fn refusal(&self) -> Option<&LakeError> {
        let trial = self.trial.as_ref().filter(|trial| trial.since.elapsed() >= LONGEST_STALL)?;
        let is_refusal = |it: &&_| matches!(it, LakeError::Denied(_) | LakeError::Conflict(_));
        trial.last_error.as_ref().filter(is_refusal)
    }

    /// Whether our last commit was denied.
    pub fn was_denied(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.denials > 0)
    }

    /// Whether to commit now. If so, the caller then lets this [`Self::rest`].
    pub fn allows(&mut self, need: Option<CommitNeed>) -> bool {
        let now = Instant::now();
        self.waiting_since = need.map(|_| self.waiting_since.unwrap_or(now));
        let Some((need, since)) = need.zip(self.waiting_since) else { return false };
        let pause = self.pauses.iter().max().copied().unwrap_or_default();
        let is_still = now - self.written_at >= (pause * STILL_PAUSES).max(self.gap());
        let turn = (pause * THEIR_COMMITS).clamp(self.timing.hold / 4, self.timing.hold);
        let is_due = match need {
            CommitNeed::Record => now - since >= turn,
            CommitNeed::Pin | CommitNeed::Readers => {
                self.in_debt_until - now <= self.pin_gap() * (PIN_BURST - 1)
            }
        };
        now >= self.not_before && (is_still || (is_due && now >= self.unlocked_until))
    }

    /// Whether readers have a commit left in which to set their pins.
    pub fn may_pin_for_readers(&self) -> bool {
        self.readers_debt_until - Instant::now() <= self.timing.hold * (READERS_BURST - 1)
    }

    /// Whether they have all of them left. Only then is one spent on releasing their pins.
    pub fn may_release_for_readers(&self) -> bool {
        self.readers_debt_until <= Instant::now()
    }

    /// Takes in the reply to a commit that only readers called for. Its failure brings no version
    /// nearer to going without tags, and a race that it has lost has cost the writers nothing.
    pub fn note_readers_reply(&mut self, error: Option<&LakeError>) {
        if !matches!(error, Some(LakeError::Conflict(_))) {
            self.readers_debt_until =
                self.readers_debt_until.max(Instant::now()) + self.timing.hold;
        }
        self.note_reply(error);
        self.trial.take_if(|trial| trial.since == trial.began);
    }

    /// Whether the writers commit so often that one of our commits is always about to come.
    pub fn has_busy_writers(&self) -> bool {
        let longest = self.pauses.iter().max().map(|&pause| pause.max(self.written_at.elapsed()));
        longest.is_some_and(|pause| pause < self.pin_gap())
    }

    /// Until when to wait for the writers' next commit, because a writer that has just committed is
    /// the least likely to be committing again. Only a steady run of our commits is worth that.
    pub fn next_opening(&self) -> Option<Instant> {
        let longest_wait = self.pin_gap() / 2;
        let pause = *self.pauses.iter().min().filter(|&&pause| pause < longest_wait)?;
        let is_steady = self.in_debt_until - Instant::now() > self.pin_gap() * (PIN_BURST - 2);
        is_steady.then(|| self.written_at + (pause * 2).min(longest_wait))
    }

    /// Takes in that a commit, which was begun at `began`, is on its way to the catalog.
    pub fn note_sent(&mut self, began: Instant) {
        let new = Trial { since: began, began, denied_since: None, denials: 0, last_error: None };
        self.trial.get_or_insert(new).began = began;
    }

    /// Takes in that the commit which was begun at `began` has kept the writers waiting at a lock.
    /// The next comes early enough for the index to stay fresh, whatever that costs them.
    pub fn note_writers_wait(&mut self, began: Instant, wait: Duration) {
        // A commit and the publication after it take about five times as long as the lock is held.
        let freshest = (self.timing.hold * 2 / 5).saturating_sub(wait * 5);
        self.unlocked_until = began + (wait * LOCK_SHARE).min(freshest);
    }

    pub fn note_reply(&mut self, error: Option<&LakeError>) {
        let Some(error) = error else {
            self.in_debt_until = self.in_debt_until.max(Instant::now()) + self.pin_gap();
            self.in_debt_until =
                self.in_debt_until.min(Instant::now() + self.pin_gap() * PIN_BURST);
            self.trial = None;
            return;
        };
        if let Some(trial) = &mut self.trial {
            trial.last_error = Some(error.clone());
            let is_denial = matches!(error, LakeError::Denied(_));
            trial.denials = if is_denial { trial.denials.saturating_add(1) } else { 0 };
            if is_denial {
                trial.denied_since.get_or_insert(trial.began);
            }
        }
    }

    /// Sets the time of the next try, after one for `need`. However long the catalog has failed, that
    /// is within a gap between pins, unless it denies what no query is likely to gain from.
    pub fn rest(&mut self, need: CommitNeed, has_succeeded: bool) {
        let is_recent = |it: &Trial| it.since.elapsed() < self.timing.hold / 4;
        let is_urgent = need == CommitNeed::Pin && self.patience != Some(Duration::ZERO);
        let pause = match self.has_given_up() {
            _ if has_succeeded => Duration::ZERO,
            false if self.trial.as_ref().is_some_and(is_recent) => RETRY_PAUSE,
            false => self.gap(),
            true if self.was_denied() && !is_urgent => self.timing.hold / 4,
            true => self.pin_gap(),
        };
        self.not_before = Instant::now() + pause;
        self.waiting_since = None;
    }

    fn gap(&self) -> Duration {
        self.timing.commit_gap * 2
    }

    fn pin_gap(&self) -> Duration {
        self.timing.commit_gap * PIN_GAPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// The seconds at which we commit, in ten minutes beside a writer with this period.
    async fn commits(period_ms: i64, need: CommitNeed) -> Vec<i64> {
        let (mut pace, mut seconds, mut recorded) =
            (CommitPace::new(Timing::default()), Vec::new(), 0);
        for ms in (0..600_000).step_by(100) {
            let written = ms / period_ms;
            pace.observe((Some(written), written), None);
            if pace.allows((recorded != written).then_some(need)) {
                pace.note_sent(Instant::now());
                pace.note_reply(None);
                pace.rest(need, true);
                recorded = written;
                seconds.push(ms / 1000);
            }
            tokio::time::advance(TICK).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn busy_writers_meet_one_record_in_twenty_five_commits_of_theirs() {
        for period_ms in [200, 1000, 3000] {
            let ours = commits(period_ms, CommitNeed::Record).await.len() as i64;
            assert!((5..=600_000 / period_ms / 25).contains(&ours), "{period_ms}: {ours}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_commit_of_a_slow_writer_is_pinned_at_once_and_recorded_soon() {
        assert_eq!(commits(150_000, CommitNeed::Pin).await, [150, 300, 450]);
        assert_eq!(commits(150_000, CommitNeed::Record).await, [152, 302, 452]);
    }

    #[tokio::test(start_paused = true)]
    async fn beside_a_busy_writer_pins_come_in_a_burst_and_then_in_turns() {
        assert_eq!(commits(1000, CommitNeed::Pin).await[..8], [1, 2, 3, 4, 5, 9, 13, 17]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_denials_that_outlast_the_patience_are_given_up() {
        let (lost, down) = (LakeError::Conflict("lost".into()), LakeError::Catalog("down".into()));
        let (denied, patience) = (LakeError::Denied("no".into()), Some(Duration::from_secs(32)));
        // Each commit takes a second, and ends with the next error.
        let cases = [
            (patience, vec![&denied; 31], false),
            (patience, vec![&denied; 32], true),
            (None, vec![&denied; 600], false),
            (patience, vec![&lost; 600], false),
            (patience, vec![&down; 600], false),
            (patience, [vec![&down; 600], vec![&denied; 9]].concat(), false),
        ];
        for (patience, errors, is_given_up) in cases {
            let mut pace = CommitPace { patience, ..CommitPace::new(Timing::default()) };
            for error in errors {
                assert!(!pace.has_given_up());
                pace.note_sent(Instant::now());
                tokio::time::advance(Duration::from_secs(1)).await;
                pace.note_reply(Some(error));
            }
            assert_eq!(pace.has_given_up(), is_given_up);
            pace.note_reply(None);
            assert!(!pace.has_given_up());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn however_long_the_catalog_has_failed_the_next_try_comes_within_a_gap_between_pins() {
        let (down, denied) = (LakeError::Catalog("down".into()), LakeError::Denied("no".into()));
        // With no error, not even the read before the commit has succeeded.
        for error in [None, Some(&down), Some(&denied)] {
            let mut pace = CommitPace::new(Timing::default());
            for _ in 0..200 {
                assert!(pace.allows(Some(CommitNeed::Pin)));
                if error.is_some() {
                    pace.note_sent(Instant::now());
                    pace.note_reply(error);
                }
                pace.rest(CommitNeed::Pin, false);
                tokio::time::advance(pace.pin_gap()).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn busy_writers_seldom_wait_at_our_lock_but_the_index_stays_fresh() {
        for (wait_ms, expected_s) in [(0, 0), (500, 12), (3500, 34)] {
            let (mut pace, began) = (CommitPace::new(Timing::default()), Instant::now());
            pace.note_writers_wait(began, Duration::from_millis(wait_ms));
            for written in 0.. {
                pace.observe((None, written), None);
                if pace.allows(Some(CommitNeed::Pin)) {
                    break;
                }
                tokio::time::advance(TICK).await;
            }
            assert_eq!(began.elapsed().as_secs(), expected_s);
        }
    }
}
