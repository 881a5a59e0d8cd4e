//! The planner's commits to the table: the tags that keep expiry from the files that queries read,
//! and the record of the index's state in its properties.
//!
//! A version waits for its tags, however long that takes, unless the catalog takes none from indexers or
//! [the table's past](super::inquiry) cannot be judged. No answer depends on them.

use std::sync::Arc;
use std::time::Duration;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Error as LakeError, Replan, Table};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::commits::{commit_guarded, erase, unpinning};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::follower::Follower;
use crate::metadata::lag::precedes;
use crate::metadata::tags::{guard_post, is_our_name, last_guard, last_post, may_tag, tags};
use crate::planner::inquiry::Inquiry;
use crate::planner::pace::{CommitNeed, CommitPace};
use crate::planner::pins::{Pins, unpinned};
use crate::rules::properties;
use crate::times::{LONGEST_CATALOG_LAG, Timing, wall_clock_ms};

/// How often the catalog is asked whether a writer has committed, and how often if it has a quota.
const POLL: Duration = Duration::from_millis(15);
const SCARCE_POLL: Duration = Duration::from_millis(150);

/// A server that stamps our commits refuses a snapshot that was staged a minute before one. No writer
/// can be hit so within this time after the last snapshot.
const HARMLESS_MS: i64 = 45_000;

/// One process's commits to one table.
pub(crate) struct Recorder {
    follower: Follower,
    hold: Duration,
    /// Held during each commit.
    turn: Arc<tokio::sync::Mutex<()>>,
    books: Arc<Mutex<Books>>,
}

struct Books {
    pace: CommitPace,
    pins: Pins,
    inquiry: Arc<Inquiry>,
    /// Whether the catalog refused or dropped the tags of our last commit.
    refuses_tags: bool,
    /// Whether the table has had a tag of ours. No denial then shows that the catalog takes none.
    has_seen_tags: bool,
    catalog: Catalog,
    /// Whether the last try found the index gone. A version then fails, and must not wait.
    is_dropped: bool,
    /// The table as our last commit left it, and when.
    committed: Option<(Table, Instant)>,
    /// The last guard of which it is known that no writer can overwrite its commit.
    settled_guard: Option<String>,
    /// Why a version last had to wait, as it was logged.
    complaint: String,
}

impl Books {
    fn observe(&mut self, table: &Table) {
        let metadata = &table.metadata;
        let written = (metadata.current_snapshot_id(), metadata.last_sequence_number());
        let guard = guard_of(table);
        self.has_seen_tags |= guard.is_some();
        self.pace.observe(written, guard);
        self.pins.observe(table);
    }

    fn complain(&mut self, error: String) {
        if error != self.complaint {
            tracing::warn!(error, "cannot tag a snapshot yet");
            self.complaint = error;
        }
    }

    fn takes_tags(&self, index: &Index) -> bool {
        index.may_commit() && !self.refuses_tags && may_tag(&index.table)
    }

    fn waits_for_tags(&self, index: &Index) -> bool {
        self.takes_tags(index) && !self.is_dropped && !self.has_given_up()
    }

    fn has_given_up(&self) -> bool {
        self.pace.has_given_up() || self.inquiry.is_stuck()
    }

    fn need(&mut self, index: &Index) -> Option<CommitNeed> {
        let table = &index.table;
        self.observe(table);
        let withheld = index.withheld();
        if let Some(withheld) = withheld.filter(|_| index.registration.binding.expects_a_stamp) {
            self.complain(withheld.explain(table));
        }
        // Until a replica shows our last commit, all that it did would seem to be due again.
        let is_unseen = |(after, at): &(Table, Instant)| {
            precedes(table, after) && at.elapsed() < LONGEST_CATALOG_LAG
        };
        if withheld.is_some() || index.may_lag() || self.committed.as_ref().is_some_and(is_unseen) {
            return None;
        }
        let post = guard_post(table).filter(|_| self.takes_tags(index) && !is_vacant(index));
        let may_tidy = self.may_tidy(table);
        let is_outdated = || {
            !recording(index).is_empty()
                && (may_tidy
                    || !properties::record_the_gist(table, &index.registration, &index.state))
        };
        match post {
            Some(post) if self.pins.are_missing(index, post) => Some(CommitNeed::Pin),
            Some(post) if self.is_readers_turn(index, post) => Some(CommitNeed::Readers),
            Some(_) if self.pins.need_care(index) => Some(CommitNeed::Record),
            Some(post) if may_tidy && self.pins.are_overdue(index, post, false) => {
                Some(CommitNeed::Record)
            }
            None if is_vacant(index) && has_needless_tags(table) => Some(CommitNeed::Record),
            _ => is_outdated().then_some(CommitNeed::Record),
        }
    }

    /// What only tidies up can wait for the commit that tags the writers' next snapshot.
    fn may_tidy(&self, table: &Table) -> bool {
        let is_recent = |at_ms: i64| wall_clock_ms().saturating_sub(at_ms) < HARMLESS_MS;
        !self.catalog.stamps_commits()
            || table.metadata.snapshots().any(|snapshot| is_recent(snapshot.timestamp_ms()))
    }

    /// Anyone who may search is a reader, so readers get no commit that could fail a writer's open
    /// transaction, or have the catalog delete a file. Their pins then wait for one that is due anyway.
    fn may_commit_for_readers(&self, table: &Table) -> bool {
        self.pace.may_pin_for_readers()
            && self.may_tidy(table)
            && !self.catalog.commits_delete_files(table)
    }

    fn is_readers_turn(&self, index: &Index, post: i64) -> bool {
        let may_release = self.pace.may_release_for_readers();
        (unpinned(index, post).next().is_some()
            || (may_release && self.pins.are_overdue(index, post, true)))
            && self.may_commit_for_readers(&index.table)
    }

    /// Whether one more denial of a commit with tags shows that the catalog takes none. A single one
    /// may be for a snapshot that has just expired.
    fn suspects_tags(&self) -> bool {
        self.refuses_tags || (!self.has_seen_tags && self.pace.was_denied())
    }
}

impl Recorder {
    pub fn new(follower: Follower, timing: Timing) -> Self {
        let pace = CommitPace::new(timing);
        let pins = Pins::new(timing.hold, follower.held.clone());
        let books = Mutex::new(Books {
            pace,
            pins,
            inquiry: Arc::default(),
            refuses_tags: false,
            has_seen_tags: false,
            catalog: follower.catalog.clone(),
            is_dropped: false,
            complaint: String::new(),
            committed: None,
            settled_guard: None,
        });
        Self { follower, hold: timing.hold, turn: Arc::default(), books: Arc::new(books) }
    }

    /// Whether a version of the snapshot `next` would have to wait for tags before it is served.
    pub fn holds_up(&self, index: &Index, next: Option<i64>) -> bool {
        let mut books = self.books.lock();
        books.observe(&index.table);
        books.waits_for_tags(index) && !books.pins.allow(index, next)
    }

    /// Whether that snapshot needs tags, and has expired. Where versions get none, one that has expired is
    /// as safe to serve as one that is about to.
    pub fn is_too_late_for(&self, index: &Index, next: Option<i64>) -> bool {
        next.is_some_and(|id| index.table.metadata.snapshot_by_id(id).is_none())
            && self.books.lock().waits_for_tags(index)
    }

    /// Whether such a version has the tags that it needs, and they are [settled](Catalog::settled).
    pub async fn has_settled_tags(&self, next: Option<i64>) -> Result<bool> {
        let index = self.follower.latest();
        if self.holds_up(&index, next) {
            return Ok(false);
        }
        let is_known = self.books.lock().settled_guard == guard_of(&index.table);
        if is_known || !self.books.lock().waits_for_tags(&index) {
            return Ok(true);
        }
        match self.follower.catalog.settled(&index.table).await {
            Ok(settled) => {
                self.books.lock().settled_guard = guard_of(&settled);
                Ok(settled.refs == index.table.refs)
            }
            Err(LakeError::Conflict(_)) => Ok(false),
            // An indexer that may not lock the table has made no swap, and can set no better tags.
            Err(LakeError::Denied(_)) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.books.lock().pace.is_stalled()
    }

    /// Why a version has long been waiting for its tags, if the catalog gives a reason.
    pub fn obstacle(&self, index: &Index) -> Option<String> {
        let wanted = self.books.lock().pins.wanted?;
        let refusal = self.books.lock().pace.refusal()?.clone();
        let remedy = match refusal {
            LakeError::Denied(_) => format!(
                ". Let the indexers commit. To search without tags, run `lakepin index commits \
                 {} off`",
                index.table.name
            ),
            _ => String::new(),
        };
        let message = format!("new rows wait for the tags that protect cursors: {refusal}{remedy}");
        self.holds_up(index, wanted).then_some(message)
    }

    /// Whether a pin that readers asked for now would be set within seconds.
    pub fn commits_soon(&self) -> bool {
        let (books, table) = (self.books.lock(), self.follower.latest().table);
        !books.has_given_up()
            && (books.pace.has_busy_writers() || books.may_commit_for_readers(&table))
    }

    /// Has the tags for a version of `next` set as soon as it is our turn, and does not wait for that.
    pub fn ask_for(self: &Arc<Self>, next: Option<i64>) {
        self.books.lock().pins.wanted = Some(next);
        let Ok(turn) = self.turn.clone().try_lock_owned() else { return };
        let recorder = self.clone();
        tokio::spawn(async move {
            match recorder.commit_if_due().await {
                Ok(()) | Err(Error::Lake(LakeError::Conflict(_))) => {}
                Err(error) => recorder.books.lock().complain(error.to_string()),
            }
            drop(turn);
        });
    }

    /// Commits if there is something to commit, and it is time. Otherwise it makes no request.
    pub async fn tend(&self) -> Result<()> {
        let _turn = self.turn.lock().await;
        self.commit_if_due().await
    }

    async fn commit_if_due(&self) -> Result<()> {
        let need = self.books.lock().need(&self.follower.latest());
        let is_allowed = self.books.lock().pace.allows(need);
        let Some(need) = need.filter(|_| is_allowed) else { return Ok(()) };
        let outcome = self.commit().await;
        let mut books = self.books.lock();
        books.pace.rest(need, outcome.is_ok());
        books.is_dropped = matches!(outcome, Err(Error::NotIndexed(_)));
        outcome
    }

    async fn commit(&self) -> Result<()> {
        let began = Instant::now();
        self.follower.refresh_state().await?;
        self.await_opening().await?;
        let index = self.follower.latest();
        let Some(need) = self.books.lock().need(&index) else { return Ok(()) };
        if properties::versions(&index.table)
            .is_some_and(|it| it.generation > index.state.generation)
        {
            // Another planner recorded between our two reads, unless the state file was restored.
            if self.follower.refresh().await?.state != index.state {
                return Ok(());
            }
        }
        let inquiry = self.books.lock().inquiry.clone();
        if !inquiry.clears(&self.follower, &index).await? {
            return Ok(());
        }
        self.books.lock().pace.note_sent(began);
        let outcome = self.send(&index, began).await;
        let wait = self.follower.catalog.take_writers_wait(&index.table.name);
        self.books.lock().pace.note_writers_wait(began, wait);
        if let Err(LakeError::Denied(_)) = outcome {
            let patience = self.patience(&index.table).await;
            self.books.lock().pace.patience = patience;
        }
        match need {
            CommitNeed::Readers => {
                self.books.lock().pace.note_readers_reply(outcome.as_ref().err())
            }
            _ => self.books.lock().pace.note_reply(outcome.as_ref().err()),
        }
        let after = outcome?;
        self.books.lock().committed = Some((after.clone(), Instant::now()));
        self.books.lock().settled_guard = guard_of(&after);
        self.books.lock().pins.note_commit(&index.table, &after, began);
        if properties::folder(&after).is_none() {
            // The commit had no guard to assert, and has landed after a drop.
            erase(&index.registration.stamping(&self.follower.catalog), &after).await?;
        }
        self.follower.refresh_table().await?;
        self.books.lock().observe(&self.follower.latest().table);
        Ok(())
    }

    fn catalog_for(&self, index: &Index) -> Catalog {
        let cleared = self.books.lock().inquiry.cleared.clone();
        index.registration.consenting_after(&self.follower.catalog, cleared)
    }

    /// For how long denials are waited out: not at all if no indexer's commit has ever landed in `table`,
    /// and for as long as it has our tags. Whoever withdraws the right to commit for good removes those.
    async fn patience(&self, table: &Table) -> Option<Duration> {
        if !properties::have_a_version(table)
            || self.follower.catalog.checks_commits(&table.name).await == Ok(false)
        {
            return Some(Duration::ZERO);
        }
        tags(table).is_empty().then_some(self.hold / 4)
    }

    /// Reads the table, and if that is worth it, again until a writer has just committed.
    async fn await_opening(&self) -> Result<()> {
        self.follower.refresh_table().await?;
        let head = || self.follower.latest().table.metadata.current_snapshot_id();
        let (before, until) = (head(), self.books.lock().pace.next_opening());
        let poll = if self.follower.catalog.has_quota() { SCARCE_POLL } else { POLL };
        while head() == before && until.is_some_and(|until| Instant::now() < until) {
            sleep(poll).await;
            self.follower.refresh_table().await?;
        }
        Ok(())
    }

    /// Commits the `record` and moves the guard to `post`, if there is one.
    async fn send_with_tags(
        &self,
        index: &Index,
        post: Option<i64>,
        record: &[TableUpdate],
        began: Instant,
    ) -> lakepin_lake::Result<Table> {
        let tagging = match post {
            Some(post) => self.books.lock().pins.updates(index, post, began),
            None if is_vacant(index) => unpinning(&index.table),
            None => Vec::new(),
        };
        let updates = [record, &tagging].concat();
        let mut catalog = self.catalog_for(index);
        if post.is_some() && index.table.metadata.current_snapshot().is_some() {
            catalog = catalog.replanning(self.following_the_head(index.clone(), tagging, began));
        }
        commit_guarded(&catalog, &index.table, updates).await
    }

    /// Plans the `tagging` again if writers have made a new head since `index` was read. The head that it
    /// shows has then lost its ref, so an expiry may have taken it, or may be about to take it with the guard.
    fn following_the_head(
        &self,
        index: Index,
        tagging: Vec<TableUpdate>,
        began: Instant,
    ) -> Replan {
        let books = self.books.clone();
        Arc::new(move |now, updates| {
            let read = &index.table.metadata;
            let is_new = |id: &i64| {
                read.snapshot_by_id(*id).is_none()
                    && now.last_sequence_number() >= read.last_sequence_number()
            };
            let Some(head) = now.current_snapshot_id().filter(is_new) else {
                return updates.to_vec();
            };
            // Our tags are as they were, since the commit asserts the guard.
            let mut index = index.clone();
            index.table.metadata = Arc::new(now.clone());
            let others = updates.iter().filter(|update| !tagging.contains(update)).cloned();
            others.chain(books.lock().pins.updates(&index, head, began)).collect()
        })
    }

    /// Commits what `index` calls for. It was read after `began`.
    async fn send(&self, index: &Index, began: Instant) -> lakepin_lake::Result<Table> {
        let (catalog, table) = (self.catalog_for(index), &index.table);
        let is_guarded = tags(table).iter().any(|tag| tag.is_guard);
        let record = recording(index);
        let post = guard_post(table).filter(|_| may_tag(table) && !is_vacant(index));
        let suspects_tags = post.is_some() && !is_guarded && self.books.lock().suspects_tags();
        let after = match self.send_with_tags(index, post, &record, began).await {
            Err(LakeError::Denied(cause)) if suspects_tags => {
                tracing::debug!(cause, "the catalog takes no tags");
                match record.is_empty() {
                    true => table.clone(),
                    false => catalog.commit(table, Vec::new(), record).await?,
                }
            }
            after => after?,
        };
        self.books.lock().refuses_tags = post.is_some() && tags(&after).is_empty();
        Ok(after)
    }
}

/// The updates that bring the table's record up to date. A generation that is only presumed stays out of
/// it, since it would void a state file that is there after all.
fn recording(index: &Index) -> Vec<TableUpdate> {
    let Index { table, registration, state, .. } = index;
    let recorded = || properties::versions_of(table, registration).unwrap_or_default();
    let recorded = index.presumes_a_takeover().then(recorded);
    properties::recording(table, registration, recorded.as_ref().unwrap_or(state))
}

/// Whether a table that serves no snapshot has more tags of ours than a last guard at its post.
fn has_needless_tags(table: &Table) -> bool {
    let post = last_guard(table).and(last_post(table, is_our_name));
    tags(table).iter().any(|tag| Some(tag.snapshot_id) != post)
}

fn guard_of(table: &Table) -> Option<String> {
    tags(table).into_iter().filter(|tag| tag.is_guard).map(|tag| tag.name).max()
}

/// Whether the table has no head, as after it was replaced by an empty one, and no query can still be
/// reading a snapshot. Even the guard would then keep rows that nothing else does.
fn is_vacant(index: &Index) -> bool {
    let serves_none = index.state.current.is_some_and(|entry| entry.snapshot_id.is_none());
    serves_none && index.state.holds.is_empty() && index.table.metadata.current_snapshot().is_none()
}
