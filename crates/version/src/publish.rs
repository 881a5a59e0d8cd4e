//! Makes versions visible.

use std::collections::HashSet;
use std::sync::Arc;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Catalog, Table, TableName};
use tokio::sync::Mutex;

use crate::collect::read_condemned;
use crate::commit::{Base, Committer};
use crate::graph::Graph;
use crate::lineage::Lineage;
use crate::store::in_parallel;
use crate::{Entry, Error, IndexState, IndexStore, IndexerError, Result, Root, Timing, Versions};

const MAX_ERROR_CHARS: usize = 1000;

/// The versions that one commit publishes. Each replaces any earlier one of its snapshot.
#[derive(Debug, Clone, Copy, Default)]
pub struct Publication<'a> {
    /// The new current version. It may be of the pending definition, which then takes over.
    pub current: Option<&'a Root>,
    /// The root of the current version that it is to replace, as the planner last saw it.
    pub replaces: Option<ObjectRef>,
    /// Versions that serve only `exact` and `ref`. Those of expired snapshots are left out.
    pub older: &'a [Root],
}

/// Commits to one table's index for as long as a planner runs. Clones share one queue, so that a
/// process's commits keep their distance and never conflict with each other.
#[derive(Clone)]
pub struct Publisher {
    pub(crate) committer: Arc<Mutex<Committer>>,
    pub(crate) timing: Timing,
    fence: Arc<Mutex<Fence>>,
}

impl Publisher {
    /// A publisher for the index of the table `name`.
    pub fn new(catalog: Catalog, name: TableName, timing: Timing) -> Self {
        let committer = Arc::new(Mutex::new(Committer::new(catalog, name, timing)));
        Self { committer, timing, fence: Arc::default() }
    }

    /// Halves the gap between commits for a few seconds. A planner that takes over finishes the
    /// waiting versions one by one, and those that miss its first commit are late already.
    pub async fn catch_up(&self) {
        self.committer.lock().await.catch_up();
    }

    /// Waits until the gap after the last commit has passed.
    pub async fn await_turn(&self) {
        let next_commit_at = self.committer.lock().await.next_commit_at;
        tokio::time::sleep_until(next_commit_at).await;
    }

    /// Stores the roots and publishes them in one commit. All that they name must be in `store`
    /// already, and the caller must have checked their coverage. Returns the table after the commit.
    ///
    /// [`Error::Outdated`] and [`Error::Collected`] call for a new plan. After any error the commit
    /// may still land, so the caller deletes nothing.
    pub async fn publish(&self, store: &IndexStore, publication: Publication<'_>) -> Result<Table> {
        let roots: Vec<_> = publication.older.iter().chain(publication.current).collect();
        let stored =
            in_parallel(roots.iter().map(|root| store.keep(root.write())).collect()).await?;
        let entries: Vec<_> = roots.iter().zip(&stored).map(|(root, &at)| root.entry(at)).collect();
        let (older, current) = entries.split_at(publication.older.len());
        let current = current.first().copied();
        let mut committer = self.committer.lock().await;
        let mut fence = self.fence.lock().await;
        roots.iter().zip(&stored).for_each(|(root, &at)| fence.graph.learn(at, root));
        loop {
            let Base { table, state, store } = committer.load().await?;
            let mut next = state.clone();
            let mut log = Versions::load_what_is_left(&mut next, &store).await?;
            let has_landed = |entry: &Entry| {
                [state.current, entry.snapshot_id.and_then(|id| log.entry(id))]
                    .contains(&Some(*entry))
            };
            if entries.iter().any(has_landed) {
                return Ok(table);
            }
            if entries.iter().any(|entry| !state.is_defined(entry.definition)) {
                return Err(Error::Outdated("the index was altered or made again"));
            }
            log.record_ancestry(&mut next, &table).await;
            if let Some(entry) = current {
                let lineage = Lineage { table: &table.metadata, log: &log };
                check_succession(&state, publication.replaces, entry, lineage)?;
                next.make_current(entry);
                next.error.take_if(|error| error.definition == entry.definition);
            }
            let added = add_entries(&mut next, &table, older, current);
            if added.is_empty() {
                return Ok(table);
            }
            fence.check(&store, &state, &added).await?;
            log.spill(&mut next, &table, &store).await?;
            if let Some(table) = committer.commit(&table, Some(&state), next, false).await? {
                return Ok(table);
            }
        }
    }

    /// Releases pins that are due, and keeps the guard on the head. A planner calls it every second
    /// or so. It commits only if there is something to do.
    pub async fn tend(&self) -> Result<()> {
        let mut committer = self.committer.lock().await;
        loop {
            let Base { table, state, .. } = committer.load().await?;
            if !committer.tags_need_care(&table)
                || committer.commit(&table, Some(&state), state.clone(), false).await?.is_some()
            {
                return Ok(());
            }
        }
    }

    /// Records why the indexer cannot go on, for status and queries to name, or clears the record.
    /// It commits only if that changes it. Publishing a current version of the definition clears it.
    pub async fn report_error(&self, mut error: Option<IndexerError>) -> Result<()> {
        if let Some(IndexerError { message, .. }) = &mut error {
            *message = message.chars().take(MAX_ERROR_CHARS).collect();
        }
        let mut committer = self.committer.lock().await;
        loop {
            let Base { table, state, .. } = committer.load().await?;
            let is_moot = error.as_ref().is_some_and(|error| !state.is_defined(error.definition));
            if is_moot || state.error == error {
                return Ok(());
            }
            let mut next = state.clone();
            next.error.clone_from(&error);
            if committer.commit(&table, Some(&state), next, false).await?.is_some() {
                return Ok(());
            }
        }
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
    let main = lineage.main();
    let depth = |entry: Entry| match entry.snapshot_id {
        Some(id) => main.iter().position(|&ancestor| ancestor == id),
        None => Some(main.len()),
    };
    let Some(next_depth) = depth(next) else {
        return Err(Error::Outdated("its snapshot is not on main"));
    };
    if next.snapshot_id.is_some_and(|id| lineage.table.snapshot_by_id(id).is_none()) {
        return Err(Error::Outdated("its snapshot expired"));
    }
    if state.current.and_then(depth).is_some_and(|current_depth| current_depth < next_depth) {
        return Err(Error::Outdated("the current version is of a later snapshot"));
    }
    Ok(())
}

/// Records those of the entries that still make sense, and returns their roots.
fn add_entries(
    state: &mut IndexState,
    table: &Table,
    older: &[Entry],
    current: Option<Entry>,
) -> Vec<ObjectRef> {
    let served = state.current.and_then(|entry| entry.snapshot_id);
    let is_useful = |id| Some(id) != served && table.metadata.snapshot_by_id(id).is_some();
    let older = older.iter().copied().filter(|entry| entry.snapshot_id.is_some_and(is_useful));
    let added: Vec<_> = older.chain(current).collect();
    state.recent.extend(added.iter().filter_map(|&entry| Some((entry.snapshot_id?, entry))));
    added.iter().map(|entry| entry.root).collect()
}

/// Keeps a version from being published with objects that clean-up has taken.
#[derive(Default)]
struct Fence {
    graph: Graph,
    condemned: (Option<ObjectRef>, HashSet<ObjectId>),
}

impl Fence {
    /// Clean-up deletes only what a commit has condemned, and replaces that list only once all of it
    /// is deleted. So an object that is not on `state`'s list, and that exists after `state` was
    /// read, can go only after another commit, and that would break our guard.
    async fn check(
        &mut self,
        store: &IndexStore,
        state: &IndexState,
        roots: &[ObjectRef],
    ) -> Result<()> {
        if self.condemned.0 != state.condemned {
            let list = read_condemned(store, state.condemned).await?;
            self.condemned = (state.condemned, list.into_iter().collect());
        }
        let current = state.current.map(|entry| entry.root);
        let safe = self.graph.reach(store, current.as_slice()).await?;
        let needed = self.graph.reach(store, roots).await?;
        self.graph.retain(|object| needed.contains(object) || safe.contains(object));
        let fresh: Vec<_> = needed.objects.iter().filter(|object| !safe.contains(object)).collect();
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
