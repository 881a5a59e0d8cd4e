//! Makes versions visible.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::{Error, Result, unless_lost};
use crate::index::Index;
use crate::index::follower::Follower;
use crate::metadata::tags::tagged_snapshot;
use crate::planner::ancestry::record_ancestry;
use crate::planner::backup::Backup;
use crate::planner::fence::Fence;
use crate::planner::notes::{Moment, unseen_heads, with_due_notes};
use crate::planner::record::Recorder;
use crate::rules::lineage::Lineage;
use crate::storage::store::in_parallel;
use crate::stored::entry::VersionEntry;
use crate::stored::history::SnapshotLink;
use crate::stored::log::StoredChunk;
use crate::stored::log::versions::Versions;
use crate::stored::root::{Root, SnapshotInfo};
use crate::stored::state::{IndexState, IndexerError};
use crate::stored::tag_notes::TagNote;
use crate::times::Timing;

const MAX_ERROR_CHARS: usize = 1000;
/// How often a version that waits for its tags looks whether it is their turn.
const PIN_POLL: Duration = Duration::from_millis(50);

/// The versions that are published together. Each replaces any earlier one of its snapshot.
#[derive(Debug, Clone, Copy, Default)]
pub struct Publication<'a> {
    /// The new current version. It may be of the pending definition, which then takes over.
    pub current: Option<&'a Root>,
    /// The root of the current version that it is to replace, as the planner last saw it.
    pub replaces: Option<ObjectRef>,
    /// Versions that serve only `exact` and `ref`. Those of expired snapshots are left out.
    pub older: &'a [Root],
    /// The roots of the versions that those were built to replace.
    pub repaired: &'a [ObjectRef],
}

/// Changes one index for as long as a planner runs. Clones share one queue, so that a process's
/// changes never conflict with each other.
#[derive(Clone)]
pub struct Publisher {
    pub(super) follower: Follower,
    pub(super) timing: Timing,
    /// Held during each change of the state.
    pub(super) fence: Arc<Mutex<Fence>>,
    pub(super) recorder: Arc<Recorder>,
    backup: Arc<Backup>,
    next_turn: Arc<parking_lot::Mutex<Instant>>,
}

impl Publisher {
    /// A publisher for the index that `follower` follows. Someone must keep that up to date.
    pub fn new(follower: Follower, timing: Timing) -> Self {
        Self {
            recorder: Arc::new(Recorder::new(follower.clone(), timing)),
            follower,
            timing,
            fence: Arc::default(),
            backup: Arc::default(),
            next_turn: Arc::new(Instant::now().into()),
        }
    }

    /// Waits until the gap after the last publication has passed.
    pub async fn await_turn(&self) {
        let next_turn = *self.next_turn.lock();
        sleep_until(next_turn).await;
    }

    /// Whether `root` could become the current version now, without waiting for tags.
    pub fn may_serve(&self, root: &Root) -> bool {
        let index = self.follower.latest();
        !self.recorder.is_too_late_for(&index, root.snapshot_id())
            && !self.recorder.holds_up(&index, root.snapshot_id())
    }

    /// Whether `root` never can, since its snapshot has expired before it was served.
    pub fn is_too_late_for(&self, root: &Root) -> bool {
        self.recorder.is_too_late_for(&self.follower.latest(), root.snapshot_id())
    }

    /// Whether this process has long been unable to get a commit through to the catalog.
    pub fn is_stalled(&self) -> bool {
        self.recorder.is_stalled()
    }

    /// Asks for the tags that `root` waits for. It returns after a moment, or when there is news.
    pub async fn ask_for_tags(&self, root: &Root) {
        let mut news = self.follower.subscribe();
        self.recorder.ask_for(root.snapshot_id());
        timeout(PIN_POLL, news.changed()).await.ok();
    }

    /// Stores the roots and publishes them in one write of the state, which it returns. All that they
    /// name must be stored already, and the caller must have checked their coverage. A new current
    /// version first waits for the tags that keep its files.
    ///
    /// [`Error::Outdated`] and [`Error::Collected`] call for a new plan. After any error the write
    /// may still land, so the caller deletes nothing.
    pub async fn publish(&self, publication: Publication<'_>) -> Result<IndexState> {
        self.await_tags(publication.current).await?;
        *self.next_turn.lock() = Instant::now() + self.timing.commit_gap;
        let before = self.follower.latest();
        let roots: Vec<_> = publication.older.iter().chain(publication.current).collect();
        let storing = roots.iter().map(|root| before.store.keep(root.write())).collect();
        let stored = in_parallel(storing).await?;
        let entries: Vec<_> = roots.iter().zip(&stored).map(|(root, &at)| root.entry(at)).collect();
        let current = entries.get(publication.older.len()).copied();
        let mut fence = self.fence.lock().await;
        roots.iter().zip(&stored).for_each(|(root, &at)| fence.learn(at, root));
        loop {
            let base = self.follower.latest();
            let Index { table, state, store, .. } = &base;
            if base.presumes_a_takeover() {
                self.follower.replace(&base, state.clone()).await?;
                continue;
            }
            let mut next = state.clone();
            let mut log = Versions::load_what_is_left(&mut next, store).await?;
            if entries.iter().any(|entry| state.current == Some(*entry) || log.holds(entry)) {
                return Ok(base.state);
            }
            let unseen = unseen_heads(&table.metadata, &log);
            record_ancestry(&mut log, &mut next.log, table, &before).await?;
            if let Some((entry, root)) = current.zip(publication.current) {
                let lineage = Lineage { table: &table.metadata, log: &log };
                check_succession(&base, publication.replaces, root, lineage)?;
                if self.recorder.is_too_late_for(&base, entry.snapshot_id) {
                    return Err(Error::Outdated("its snapshot expired"));
                }
                make_current(&base, &mut next, entry);
            }
            let moment = Moment::Publishing(publication.current, &unseen);
            if let Some(noted) = with_due_notes(&base, &log, moment) {
                // An announcement counts if the state is lost, so one that is lost already comes first.
                let announces = noted.notes.announced != base.registration.notes.announced;
                match announces
                    && self.follower.owes_a_write(&base)
                    && noted.notes.announced.is_some()
                {
                    true => _ = self.follower.replace(&base, state.clone()).await?,
                    false => self.follower.note(&base, noted).await?,
                }
                continue;
            }
            for &entry in &entries {
                add_entry(&base, &mut next, &mut log, entry, publication.repaired);
            }
            release_kept(&base, &mut next, &log);
            log.follow(&next.log);
            let is_added = |entry: &&VersionEntry| Some(**entry) == current || log.holds(entry);
            let added = entries.iter().filter(is_added).map(|entry| entry.root).collect_vec();
            if added.is_empty() {
                return Ok(base.state);
            }
            fence.check(store, state, &added).await?;
            log.spill(&mut next, table, store).await?;
            if let Some(root) = publication.current {
                // Last of all, since an engine may have removed our tags during all of the above.
                self.follower.refresh_table().await?;
                let has_tags = Box::pin(self.recorder.has_settled_tags(root.snapshot_id())).await?;
                if !(has_tags && self.may_serve(root)) {
                    drop(fence);
                    self.await_tags(Some(root)).await?;
                    fence = self.fence.lock().await;
                    continue;
                }
            }
            if self.follower.replace(&base, next.clone()).await? {
                Box::pin(self.confirm_takeover()).await;
                return Ok(next);
            }
        }
    }

    /// Until this or [`Self::tend`] has done so, only the state shows that the takeover has taken effect.
    async fn confirm_takeover(&self) {
        let base = self.follower.latest();
        if base.registration.notes.unconfirmed(base.state.current, base.state.generation).is_some()
            && let Err(error) = self.note_tags(&base, &mut base.state.clone()).await
        {
            tracing::warn!(%error, "cannot confirm the takeover yet");
        }
    }

    /// No tag is set while the catalog may lag, and only another read of the table ends that.
    async fn await_tags(&self, current: Option<&Root>) -> Result<()> {
        while let Some(root) = current
            && self.recorder.holds_up(&self.follower.latest(), root.snapshot_id())
        {
            self.follower.latest().require_no_lag()?;
            self.ask_for_tags(root).await;
        }
        Ok(())
    }

    /// Does what has become due: it records the state in the table, moves and releases our tags, notes
    /// the users' tags, and writes a state file that is missing. A planner calls it several times a
    /// second, and it makes no request while nothing is due.
    pub async fn tend(&self) -> Result<()> {
        let base = self.follower.latest();
        let mut next = base.state.clone();
        let noted = self.note_tags(&base, &mut next).await;
        next.error.take_if(|error| !base.is_defined(error.definition));
        if let Some(message) = self.recorder.obstacle(&base) {
            let definition = base.definition().id;
            next.error.get_or_insert(shortened(IndexerError { definition, message }));
        }
        self.forget_superseded(&base, &mut next);
        self.follower.held.readers.lock().age(&mut next, &base.table, self.timing.hold);
        if self.follower.owes_a_write(&base) || next != base.state {
            let _turn = self.fence.lock().await;
            self.follower.replace(&base, next).await?;
        }
        let recorded = self.recorder.tend().await;
        let backed_up = Box::pin(self.backup.renew(&self.follower, self.timing.hold)).await;
        recorded.and(backed_up).and(noted)
    }

    /// Writes the notes that are due, and takes the versions that no tag needs out of `next`.
    async fn note_tags(&self, base: &Index, next: &mut IndexState) -> Result<()> {
        if base.presumes_a_takeover() {
            return Ok(());
        }
        let log = Versions::load_what_is_left(&mut base.state.clone(), &base.store).await?;
        match with_due_notes(base, &log, Moment::Tending) {
            Some(noted) => self.follower.note(base, noted).await?,
            None => release_kept(base, next, &log),
        }
        Ok(())
    }

    /// Takes the snapshots that have been superseded for the hold out of `next`.
    fn forget_superseded(&self, base: &Index, next: &mut IndexState) {
        let (mut ages, now, hold) =
            (self.follower.held.superseded.lock(), Instant::now(), self.timing.hold);
        ages.observe(base.served().0.iter().copied());
        if !base.may_lag() {
            next.holds.forget_superseded(|served| ages.at(now, served), hold);
        }
    }

    /// Reads those chunks of the log that are `suspect` from the store. If one is lost or corrupt, and
    /// this process remembers it, it is stored again under a new name.
    pub async fn mend_log(&self, suspect: impl Fn(&ObjectId) -> bool) -> Result<()> {
        let Index { state, store, .. } = self.follower.latest();
        for chunk in state.log.chunks().filter(|chunk| suspect(&chunk.id)).collect_vec() {
            let Some(known) = store.log_chunks.lock().get(&chunk.id).cloned() else { continue };
            if unless_lost(store.header::<StoredChunk>(chunk).await)?.is_some() {
                continue;
            }
            let _turn = self.fence.lock().await;
            let base = self.follower.latest();
            if base.state.log.chunks().contains(&chunk) {
                let mut next = base.state.clone();
                next.log.rename_chunk(chunk, store.keep_header(&known.stored()).await?);
                self.follower.replace(&base, next).await?;
            }
        }
        Ok(())
    }

    /// Records that the versions of earlier releases have all been checked or replaced.
    pub async fn note_audited(&self) -> Result<()> {
        let _turn = self.fence.lock().await;
        self.follower.update(|state, _| state.is_audited = true).await
    }

    /// Records why the indexer cannot go on, for status and queries to name, or clears the record.
    /// It writes only if that changes it. Publishing a current version of the definition clears it.
    pub async fn report_error(&self, error: Option<IndexerError>) -> Result<()> {
        let error = error.map(shortened);
        let _turn = self.fence.lock().await;
        let change = |state: &mut IndexState, index: &Index| {
            if error.as_ref().is_none_or(|error| index.is_defined(error.definition)) {
                state.error.clone_from(&error);
            }
        };
        self.follower.update(change).await
    }
}

fn shortened(error: IndexerError) -> IndexerError {
    IndexerError { message: error.message.chars().take(MAX_ERROR_CHARS).collect(), ..error }
}

/// The current version moves only forward along `main`, unless `main` itself has moved back.
fn check_succession(
    base: &Index,
    replaces: Option<ObjectRef>,
    next: &Root,
    lineage: Lineage<'_>,
) -> Result<()> {
    let state = &base.state;
    if !base.is_defined(next.definition) {
        return Err(Error::Outdated("the index was altered"));
    }
    if state.current.map(|entry| entry.root) != replaces {
        return Err(Error::Outdated("another version was published first"));
    }
    // From the head back to the new snapshot, which is seldom far.
    let main = lineage.line(lineage.table.current_snapshot_id()).map(Some).chain([None]);
    let mut later = main.take_while_inclusive(|id| *id != next.snapshot_id()).collect_vec();
    // An indexer has read it as the head. Where expiry has erased all trace of that, nodes go by their own reads.
    let is_behind_a_cut = |snapshot: SnapshotInfo| {
        let oldest = later.iter().rev().find_map(|id| lineage.link((*id)?));
        let is_later = |it: &SnapshotLink| {
            it.sequence_number > snapshot.sequence_number || it.sequence_number == 0
        };
        lineage.table.snapshot_by_id(snapshot.id).is_none()
            && oldest.is_some_and(|it| lineage.is_cut(&it) && is_later(&it))
    };
    let is_cut_off = next.snapshot.is_some_and(is_behind_a_cut);
    if later.pop() != Some(next.snapshot_id()) && !is_cut_off {
        return Err(Error::Outdated("its snapshot is not on main"));
    }
    if state.current.is_some_and(|current| later.contains(&current.snapshot_id)) {
        return Err(Error::Outdated("the current version is of a later snapshot"));
    }
    Ok(())
}

fn make_current(base: &Index, next: &mut IndexState, entry: VersionEntry) {
    let Index { table, registration, state, .. } = base;
    if let Some(old) = state.current.filter(|old| old.definition != entry.definition)
        && registration.is_unwitnessed
    {
        next.cleanup.spare(old);
    }
    next.holds.supersede(state.current, entry, &table.metadata, state.generation + 1);
    next.current = Some(entry);
    next.error.take_if(|it| it.definition == entry.definition || it.definition != base.latest().id);
}

/// Adds `entry` to `next` and to its `log`, unless its snapshot has expired. It becomes that snapshot's own
/// version, unless it was built for a tag. Only a current version changes a snapshot's definition. The one
/// that it replaces is kept, in case a tag needs it.
fn add_entry(
    base: &Index,
    next: &mut IndexState,
    log: &mut Versions,
    entry: VersionEntry,
    repaired: &[ObjectRef],
) {
    let metadata = &base.table.metadata;
    let Some(snapshot) = entry.snapshot_id.and_then(|id| metadata.snapshot_by_id(id)) else {
        return;
    };
    let id = snapshot.snapshot_id();
    let is_repaired = |old: &VersionEntry| {
        (old.snapshot_id, old.definition) == (Some(id), entry.definition)
            && repaired.contains(&old.root)
    };
    let waits_for_it = |(_, note): (&str, &TagNote)| {
        (note.snapshot_id, note.definition) == (id, Some(entry.definition))
            && log.version_for(note, metadata).is_none_or(|it| is_repaired(&it))
    };
    let is_newer = || {
        base.is_defined(entry.definition) && !base.registration.notes.all_tags().any(waits_for_it)
    };
    let (own, is_served) =
        (log.entry(id), next.current.is_some_and(|it| it.snapshot_id == Some(id)));
    let has_its_definition = || {
        own.is_some_and(|it| {
            it.definition == entry.definition || base.known(it.definition).is_none()
        }) || base.definition_at(snapshot).id == entry.definition
    };
    if next.current == Some(entry)
        || (!is_served
            && own.is_none_or(|it| is_repaired(&it) || is_newer())
            && has_its_definition())
    {
        next.log.add_own(entry, own);
    } else {
        next.log.add_kept(entry);
    }
    next.log.retain_kept(|old| !is_repaired(old));
    log.follow(&next.log);
}

/// Takes the kept versions that serve no tag out of `next`, whose `log` this is.
fn release_kept(base: &Index, next: &mut IndexState, log: &Versions) {
    // A catalog that has gone back may yet show the tags that it lacks.
    let may_return = next.log.has_set_aside() || !base.shows_expiry();
    let is_in_use = |(name, note): &(&str, &TagNote)| {
        let is_named = tagged_snapshot(&base.table, name) == Some(note.snapshot_id);
        may_return || (is_named && note.gone_at_ms.is_none())
    };
    let notes = base.registration.notes.all_tags().filter(is_in_use);
    let needed: HashSet<_> =
        notes.filter_map(|(_, note)| log.version_for(note, &base.table.metadata)).collect();
    next.log.retain_kept(|entry| needed.contains(entry));
}
