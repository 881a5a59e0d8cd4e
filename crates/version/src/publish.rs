//! Makes versions visible.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::Table;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::ages::overdue;
use crate::collect::read_list;
use crate::graph::Graph;
use crate::lineage::Lineage;
use crate::record::Recorder;
use crate::store::in_parallel;
use crate::{
    Entry, Error, Follower, Index, IndexState, IndexStore, IndexerError, Result, Root, Timing,
    Versions,
};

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
    pub(crate) follower: Follower,
    pub(crate) timing: Timing,
    /// Held during each change of the state.
    pub(crate) fence: Arc<Mutex<Fence>>,
    pub(crate) recorder: Arc<Recorder>,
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
        root.snapshot_id().is_none_or(|id| index.table.metadata.snapshot_by_id(id).is_some())
            && !self.recorder.holds_up(&index, root.snapshot_id())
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
        self.await_tags(publication.current).await;
        *self.next_turn.lock() = Instant::now() + self.timing.commit_gap;
        let before = self.follower.latest();
        let roots: Vec<_> = publication.older.iter().chain(publication.current).collect();
        let storing = roots.iter().map(|root| before.store.keep(root.write())).collect();
        let stored = in_parallel(storing).await?;
        let entries: Vec<_> = roots.iter().zip(&stored).map(|(root, &at)| root.entry(at)).collect();
        let (older, current) = entries.split_at(publication.older.len());
        let current = current.first().copied();
        let mut fence = self.fence.lock().await;
        roots.iter().zip(&stored).for_each(|(root, &at)| fence.graph.learn(at, root));
        // The generation of a state after which the table has been read.
        let mut tags_seen_at = None;
        loop {
            let base = self.follower.latest();
            let Index { table, state, store, .. } = &base;
            let mut next = state.clone();
            let mut log = Versions::load_what_is_left(&mut next, store).await?;
            if entries.iter().any(|entry| state.current == Some(*entry) || log.holds(entry)) {
                return Ok(base.state);
            }
            log.record_ancestry(&mut next, table).await?;
            if !base.may_lack_alter() {
                next.settle_alters(table);
            }
            publication.older.iter().for_each(|root| next.remember_definition_of(root, &log));
            next.note_tags(table, &log);
            if let Some(entry) = current {
                if !state.is_defined(entry.definition) {
                    return Err(Error::Outdated("the index was altered"));
                }
                let lineage = Lineage { table: &table.metadata, log: &log };
                check_succession(state, publication.replaces, entry, lineage)?;
                next.served = base.served_with(entry);
                let is_takeover = entry.definition != state.definition.id;
                let retained = if is_takeover { log.retained(table) } else { Vec::new() };
                next.make_current(entry, table, &retained);
                for definition in [&mut next.definition].into_iter().chain(&mut next.pending) {
                    definition.note_columns(&table.metadata);
                }
                next.error = next.error.take().filter(|error| {
                    error.definition != entry.definition && next.is_defined(error.definition)
                });
            }
            next.settle_known_alters(table);
            next.redefining.clear();
            let has_other_columns =
                publication.current.is_some_and(|it| it.has_other_columns(state, table));
            let (added, redefined) = add_entries(
                &mut next,
                table,
                &log,
                older,
                current,
                has_other_columns,
                publication.repaired,
            );
            if added.is_empty() {
                return Ok(base.state);
            }
            if !redefined.is_empty() {
                // An engine may set a tag at any time. It is either read here and bound, or it has no
                // version until the state changes again.
                if !redefined.iter().all(|it| state.is_redefining(it)) {
                    let mut announced = state.clone();
                    announced.redefining =
                        redefined.iter().filter_map(|it| it.snapshot_id).collect();
                    redefined.iter().for_each(|&replaced| announced.bind_tags(replaced, table));
                    self.follower.replace(&base, announced).await?;
                    continue;
                }
                if tags_seen_at.replace(state.generation) != Some(state.generation) {
                    self.follower.refresh_table().await?;
                    continue;
                }
            }
            fence.check(store, state, &added).await?;
            log.spill(&mut next, table, store).await?;
            if let Some(root) = publication.current {
                // Last of all, since an engine may have removed our tags during all of the above.
                self.follower.refresh_table().await?;
                if !self.may_serve(root) {
                    drop(fence);
                    self.await_tags(Some(root)).await;
                    fence = self.fence.lock().await;
                    continue;
                }
            }
            if self.follower.replace(&base, next.clone()).await? {
                return Ok(next);
            }
        }
    }

    async fn await_tags(&self, current: Option<&Root>) {
        while let Some(root) = current
            && self.recorder.holds_up(&self.follower.latest(), root.snapshot_id())
        {
            self.ask_for_tags(root).await;
        }
    }

    /// Does what has become due: it records the state in the table, moves and releases our tags, binds
    /// the users' tags, and writes a state file that is missing. A planner calls it several times a
    /// second, and it makes no request while nothing is due.
    pub async fn tend(&self) -> Result<()> {
        let base = self.follower.latest();
        let mut next = base.state.clone();
        if !base.may_lag() && !base.may_lack_alter() {
            next.settle_alters(&base.table);
        }
        next.forget_tags(&base.table);
        if !next.redefining.is_empty() || !next.unnoted_tags(&base.table).is_empty() {
            let log = Versions::load_what_is_left(&mut next, &base.store).await?;
            let versions = base.state.redefining.iter().filter_map(|&id| log.entry(id));
            versions.for_each(|entry| next.bind_tags(entry, &base.table));
            next.note_tags(&base.table, &log);
        }
        self.forget_superseded(&base, &mut next);
        self.follower.held.readers.lock().age(&mut next, &base.table, self.timing.hold);
        if !base.has_whole_file() || !self.follower.is_named_in(&base) || next != base.state {
            let _turn = self.fence.lock().await;
            self.follower.replace(&base, next).await?;
        }
        self.recorder.tend().await
    }

    /// Takes the snapshots that have been superseded for the hold out of `next`.
    fn forget_superseded(&self, base: &Index, next: &mut IndexState) {
        let (mut ages, now, hold) =
            (self.follower.held.superseded.lock(), Instant::now(), self.timing.hold);
        ages.observe(base.served().0.iter().copied());
        if next.served.iter().any(|served| ages.at(now, served) >= overdue(hold)) {
            next.served.retain(|served| ages.at(now, served) < hold);
        }
    }

    /// Records why the indexer cannot go on, for status and queries to name, or clears the record.
    /// It writes only if that changes it. Publishing a current version of the definition clears it.
    pub async fn report_error(&self, mut error: Option<IndexerError>) -> Result<()> {
        if let Some(IndexerError { message, .. }) = &mut error {
            *message = message.chars().take(MAX_ERROR_CHARS).collect();
        }
        let _turn = self.fence.lock().await;
        let change = |state: &mut IndexState, _: &Table| {
            if error.as_ref().is_none_or(|error| state.is_defined(error.definition)) {
                state.error.clone_from(&error);
            }
            Ok(())
        };
        self.follower.update(change).await
    }
}

/// The current version moves only forward along `main`, unless `main` itself has moved back.
fn check_succession(
    state: &IndexState,
    replaces: Option<ObjectRef>,
    next: Entry,
    lineage: Lineage<'_>,
) -> Result<()> {
    if state.current.map(|entry| entry.root) != replaces {
        return Err(Error::Outdated("another version was published first"));
    }
    // From the head back to the new snapshot, which is seldom far.
    let main = lineage.line(lineage.table.current_snapshot_id()).map(Some).chain([None]);
    let mut later = main.take_while_inclusive(|id| *id != next.snapshot_id).collect_vec();
    if later.pop() != Some(next.snapshot_id) {
        return Err(Error::Outdated("its snapshot is not on main"));
    }
    if next.snapshot_id.is_some_and(|id| lineage.table.snapshot_by_id(id).is_none()) {
        return Err(Error::Outdated("its snapshot expired"));
    }
    if state.current.is_some_and(|current| later.contains(&current.snapshot_id)) {
        return Err(Error::Outdated("the current version is of a later snapshot"));
    }
    Ok(())
}

/// Records those of the entries that still make sense, and returns their roots, and the versions of
/// other definitions that they replace.
///
/// No tag ever gets a version of another definition than it had: when a snapshot is indexed again
/// with a new one, its tags are bound to the version that they had. So they are when the `current` one
/// [has other columns](Root::has_other_columns).
fn add_entries(
    state: &mut IndexState,
    table: &Table,
    log: &Versions,
    older: &[Entry],
    current: Option<Entry>,
    has_other_columns: bool,
    repaired: &[ObjectRef],
) -> (Vec<ObjectRef>, Vec<Entry>) {
    let mut redefined = Vec::new();
    let served = state.current.and_then(|entry| entry.snapshot_id);
    let serving = state.definition.id;
    let mut added = Vec::from_iter(current.map(|entry| entry.root));
    for &entry in older.iter().chain(&current) {
        let retained = entry.snapshot_id.filter(|&id| table.metadata.snapshot_by_id(id).is_some());
        let Some(id) = retained else { continue };
        // Format 1 kept no retired definitions. The present one may stand in, but not for a tag's.
        let known = state.retired.iter().map(|old| old.definition.id).collect_vec();
        // That is only for a lost root, and not when the snapshot's later version is built again.
        let is_rebuilt = |old: Entry| old.definition == entry.definition && !old.is_trusted;
        let may_stand_in = Some(entry) != current && !log.entry(id).is_some_and(is_rebuilt);
        let is_forgotten = |id| may_stand_in && id != serving && !known.contains(&id);
        let is_alike = |other: &Entry| {
            other.snapshot_id == Some(id)
                && (other.definition == entry.definition || is_forgotten(other.definition))
        };
        // A version can be read with its snapshot's schema and one later one, which its tags keep.
        let written_with = table.metadata.snapshot_by_id(id).and_then(|it| it.schema_id());
        // A repair has that schema again, unless it had to fall back on the snapshot's.
        let loses_schema = |old: &Entry| {
            let is_fallback = Some(entry) != current
                && written_with == Some(entry.schema_id)
                && repaired.contains(&old.root);
            let loses_later = !is_fallback
                && old.schema_id != entry.schema_id
                && written_with != Some(old.schema_id);
            loses_later || (Some(entry) == current && has_other_columns)
        };
        let mut is_bound = false;
        let is_same = |it: &Entry| it.snapshot_id == Some(id) && it.definition == entry.definition;
        for bound in state.bound.values_mut().filter(|it| is_same(it) && !loses_schema(it)) {
            (*bound, is_bound) = (entry, true);
        }
        let of_other_schema = log.entry(id).filter(loses_schema);
        if let Some(old) = of_other_schema.filter(|_| Some(entry) == current) {
            state.bind_tags(old, table);
        }
        let is_only_for_tags = is_bound && of_other_schema.is_some();
        let replaced = log.entry(id).filter(|replaced| !is_alike(replaced));
        is_bound |= replaced.is_some() && state.bind_owed(entry, table);
        let is_latest = Some(entry) == current
            || (Some(id) != served
                && !is_only_for_tags
                && (replaced.is_none() || state.is_defined(entry.definition)));
        if is_latest {
            replaced.into_iter().for_each(|replaced| state.bind_tags(replaced, table));
            redefined.extend(replaced);
            state.recent.insert(id, entry);
        }
        added.extend((Some(entry) != current && (is_latest || is_bound)).then_some(entry.root));
    }
    (added, redefined)
}

/// Keeps a version from being published with objects that clean-up has taken.
#[derive(Default)]
pub(crate) struct Fence {
    graph: Graph,
    condemned: (Option<ObjectRef>, HashSet<ObjectId>),
}

impl Fence {
    /// Clean-up deletes only what the state has condemned, and replaces that list only once all of it
    /// is deleted. So an object that is not on `state`'s list, and that exists after `state` was
    /// read, can go only after another change of the state, and our own write would then fail.
    async fn check(
        &mut self,
        store: &IndexStore,
        state: &IndexState,
        roots: &[ObjectRef],
    ) -> Result<()> {
        if self.condemned.0 != state.condemned {
            let list = read_list(store, state.condemned).await?;
            self.condemned = (state.condemned, list.into_iter().collect());
        }
        let current = state.current.map(|entry| entry.root);
        let needed = self.graph.beyond(store, roots, current).await?;
        let fresh: Vec<_> = needed.objects.iter().collect();
        let found =
            in_parallel(fresh.iter().map(|&&object| store.exists(object)).collect()).await?;
        let (_, condemned) = &self.condemned;
        let gone =
            fresh.iter().zip(found).filter(|(object, found)| !found || condemned.contains(object));
        let mut gone: Vec<_> = gone.map(|(&&object, _)| object).collect();
        gone.extend(&needed.lost);
        if gone.is_empty() { Ok(()) } else { Err(Error::Collected(gone)) }
    }
}
