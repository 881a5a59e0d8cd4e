//! The guarded commit, through which every change to an index goes.
//!
//! A catalog can assert a tag but not a property. So a commit asserts and removes every guard tag
//! that it saw, and sets one whose name is new. Of two commits that overlap in time, one then finds a
//! guard of its own gone. A change is thus a loop: load, decide, commit, and again if that fails.

use std::collections::HashMap;
use std::time::Duration;

use iceberg::spec::MAIN_BRANCH;
use iceberg::{TableRequirement, TableUpdate};
use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, Properties, Table, TableName};
use tokio::time::{Instant, sleep_until};

use crate::admin::DROPPING_PREFIX;
use crate::state::PREFIX;
use crate::tags::{Tag, TagAges, guard_post, new_guard, new_pin, tags};
use crate::{Error, IndexState, IndexStore, Result};

/// How often one change is tried before its caller hears of the failure.
const MAX_TRIES: u32 = 6;
/// For the time of this many gaps, a planner that catches up keeps only half the gap.
const CATCHING_UP_GAPS: u32 = 3;

/// The protocol's two times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// How long a superseded version and its snapshot are kept: the bound on staleness, plus the
    /// longest deadline, plus slack.
    pub hold: Duration,
    /// The least time between two of our commits, which leaves room for the table's writers. It is
    /// half of this while a new planner catches up.
    pub commit_gap: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { hold: Duration::from_secs(130), commit_gap: Duration::from_secs(2) }
    }
}

/// What a change is decided on.
pub(crate) struct Base {
    pub table: Table,
    pub state: IndexState,
    pub store: IndexStore,
}

/// One process's commits to one table.
pub(crate) struct Committer {
    catalog: Catalog,
    name: TableName,
    timing: Timing,
    tag_ages: TagAges,
    /// The last generation seen, and the earliest time for the next commit.
    generation: Option<u64>,
    pub next_commit_at: Instant,
    catches_up_until: Instant,
    failed_tries: u32,
    /// Whether this process has set a guard that no commit of the index has replaced yet.
    set_bare_guard: bool,
    store: Option<IndexStore>,
}

impl Committer {
    pub fn new(catalog: Catalog, name: TableName, timing: Timing) -> Self {
        Self {
            catalog,
            name,
            timing,
            tag_ages: TagAges::default(),
            generation: None,
            next_commit_at: Instant::now(),
            catches_up_until: Instant::now(),
            failed_tries: 0,
            set_bare_guard: false,
            store: None,
        }
    }

    pub async fn load(&mut self) -> Result<Base> {
        let table = self.catalog.load(&self.name).await?;
        self.tag_ages.observe(&table);
        let Some(state) = IndexState::of(&table)? else {
            self.remove_bare_guard(&table).await?;
            return Err(Error::NotIndexed(self.name.clone()));
        };
        if self.generation.replace(state.generation).is_some_and(|seen| seen != state.generation) {
            self.begin_gap();
        }
        let mut store = IndexStore::new(&table, &state.definition);
        if let Some(earlier) = &self.store {
            store.log_chunks = earlier.log_chunks.clone();
        }
        self.store = Some(store.clone());
        Ok(Base { table, state, store })
    }

    pub fn catch_up(&mut self) {
        self.catches_up_until = Instant::now() + self.timing.commit_gap * CATCHING_UP_GAPS;
    }

    fn begin_gap(&mut self) {
        let (now, gap) = (Instant::now(), self.timing.commit_gap);
        self.next_commit_at = now + if now < self.catches_up_until { gap / 2 } else { gap };
    }

    /// Takes back a guard that landed after the index was dropped.
    async fn remove_bare_guard(&mut self, table: &Table) -> Result<()> {
        let removals: Vec<_> = tags(table).iter().map(Tag::removal).collect();
        if std::mem::take(&mut self.set_bare_guard) && !removals.is_empty() {
            self.catalog.commit(table, Vec::new(), removals).await?;
        }
        Ok(())
    }

    /// Whether the tags alone call for a commit. Pins wait a little, so that several go at once.
    pub fn tags_need_care(&self, table: &Table) -> bool {
        let tags = tags(table);
        let overdue = self.timing.hold + self.timing.hold / 13;
        let guards: Vec<_> = tags.iter().filter(|tag| tag.is_guard).collect();
        guard_post(table).is_some()
            && (!matches!(guards[..], [guard] if !guard.needs_renewal())
                || tags.iter().any(|tag| self.tag_ages.has_held_for(tag, overdue)))
    }

    /// Changes the index from `before` to `after`, if `table` is still as it was but for its
    /// writers' commits. None means: load, and decide again. The change may then have landed.
    pub async fn commit(
        &mut self,
        table: &Table,
        before: Option<&IndexState>,
        mut after: IndexState,
        redefines: bool,
    ) -> Result<Option<Table>> {
        after.generation += 1;
        let updates = match guard_post(table) {
            Some(post) => {
                let mut updates = replace_properties(table, after.guarded_properties());
                updates.push(new_guard(table, after.generation, post));
                updates.extend(self.pin_updates(table, before, &after, post));
                updates
            }
            None => edit_properties(table, after.unguarded_edits(redefines)),
        };
        let landed = self.guarded(table, updates).await?;
        if landed.is_some() {
            self.generation = Some(after.generation);
        }
        Ok(landed)
    }

    /// Removes the index's properties and tags, and leaves just `remains`.
    pub async fn erase(&mut self, table: &Table, remains: Properties) -> Result<Option<Table>> {
        let mut updates = replace_properties(table, remains);
        updates.extend(tags(table).iter().filter(|tag| !tag.is_guard).map(Tag::removal));
        self.guarded(table, updates).await
    }

    async fn guarded(
        &mut self,
        table: &Table,
        mut updates: Vec<TableUpdate>,
    ) -> Result<Option<Table>> {
        let guards: Vec<_> = tags(table).into_iter().filter(|tag| tag.is_guard).collect();
        let Some(post) = guard_post(table) else {
            // With no snapshot there can be no tag. `IndexState` allows for what that lets through.
            let current_schema_id = table.metadata.current_schema_id();
            let still_empty = vec![
                TableRequirement::RefSnapshotIdMatch {
                    r#ref: MAIN_BRANCH.into(),
                    snapshot_id: None,
                },
                TableRequirement::CurrentSchemaIdMatch { current_schema_id },
            ];
            return self.send(table, still_empty, updates).await;
        };
        if guards.is_empty() {
            // Nothing would show that `table` is still current. A commit of only a guard is harmless
            // however late it lands, and the next load then has something to assert.
            self.set_bare_guard = true;
            let guard = new_guard(table, self.generation.unwrap_or(0), post);
            return match self.send(table, Vec::new(), vec![guard]).await? {
                Some(table) if !tags(&table).iter().any(|tag| tag.is_guard) => Err(Error::Invalid(
                    "the catalog does not keep tags, which an index needs".into(),
                )),
                _ => Ok(None),
            };
        }
        updates.extend(guards.iter().map(Tag::removal));
        let landed = self.send(table, guards.iter().map(Tag::assertion).collect(), updates).await?;
        self.set_bare_guard &= landed.is_none();
        Ok(landed)
    }

    async fn send(
        &mut self,
        table: &Table,
        requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<Option<Table>> {
        sleep_until(self.next_commit_at).await;
        let outcome = self.catalog.commit(table, requirements, updates).await;
        if !matches!(outcome, Err(LakeError::Conflict(_))) {
            self.begin_gap();
        }
        let tries = std::mem::take(&mut self.failed_tries) + 1;
        match outcome {
            Ok(table) => {
                self.tag_ages.observe(&table);
                Ok(Some(table))
            }
            Err(LakeError::Conflict(_) | LakeError::CommitUnknown(_)) if tries < MAX_TRIES => {
                self.failed_tries = tries;
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Releases the pins that are due, and pins what queries may read while the guard is at `post`.
    fn pin_updates(
        &self,
        table: &Table,
        before: Option<&IndexState>,
        after: &IndexState,
        post: i64,
    ) -> Vec<TableUpdate> {
        let is_due = |tag: &Tag| self.tag_ages.has_held_for(tag, self.timing.hold);
        let (guards, pins): (Vec<_>, Vec<_>) =
            tags(table).into_iter().partition(|tag| tag.is_guard);
        let superseded = before.and_then(|state| state.current);
        let served = [superseded, after.current].into_iter().filter_map(|entry| entry?.snapshot_id);
        let loses_guard = |id| guards.iter().any(|guard| guard.snapshot_id == id && !is_due(guard));
        let still_served = after.current.and_then(|entry| entry.snapshot_id);
        let is_guarded = |id| id == post && Some(id) == still_served;
        let pinned: Vec<_> = served
            .filter(|&id| superseded != after.current || loses_guard(id))
            .filter(|&id| !is_guarded(id) && table.metadata.snapshot_by_id(id).is_some())
            .dedup()
            .collect();
        let released = pins.iter().filter(|pin| is_due(pin) || pinned.contains(&pin.snapshot_id));
        let set = pinned.iter().map(|&id| new_pin(table, after.generation, id, self.timing.hold));
        released.map(Tag::removal).chain(set).collect()
    }
}

/// Makes `wanted` all the properties of the index.
fn replace_properties(table: &Table, wanted: Properties) -> Vec<TableUpdate> {
    let ours = |key: &&String| key.starts_with(PREFIX) && !key.starts_with(DROPPING_PREFIX);
    let unwanted =
        table.metadata.properties().keys().filter(ours).filter(|k| !wanted.contains_key(*k));
    let mut edits: Vec<_> = unwanted.map(|key| (key.clone(), None)).collect();
    edits.extend(wanted.into_iter().map(|(key, value)| (key, Some(value))));
    edit_properties(table, edits)
}

/// Sets the properties with a value and removes the others, where that changes anything.
fn edit_properties(
    table: &Table,
    edits: Vec<(impl Into<String>, Option<String>)>,
) -> Vec<TableUpdate> {
    let (mut updates, mut removals) = (HashMap::new(), Vec::new());
    for (key, value) in edits {
        let key = key.into();
        match value {
            _ if table.metadata.properties().get(&key) == value.as_ref() => {}
            Some(value) => drop(updates.insert(key, value)),
            None => removals.push(key),
        }
    }
    let set = (!updates.is_empty()).then_some(TableUpdate::SetProperties { updates });
    let removed = (!removals.is_empty()).then_some(TableUpdate::RemoveProperties { removals });
    set.into_iter().chain(removed).collect()
}
