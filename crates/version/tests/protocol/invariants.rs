//! What must hold at every moment, checked against the world's own record of history.

use std::collections::{HashMap, HashSet, hash_map};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Catalog, FileLook, Table};
use lakepin_version::*;
use object_store::path::Path;
use tokio::time::Instant;

use crate::claims::Claims;
use crate::faults::Process;
use crate::world::{Manner, World, name, now, path_of};

pub const HOLD: Duration = Duration::from_secs(130);

pub struct Invariants {
    world: World,
    observer: Catalog,
    pub violations: Vec<String>,
    /// Whether the catalog may lag for long or be restored, so that only the files are judged.
    pub judges_only_files: bool,
    index: Option<Known>,
    objects_of: HashMap<ObjectId, Vec<Path>>,
}

/// What is remembered of the index that exists now.
struct Known {
    registration: Arc<Registration>,
    state: IndexState,
    /// The state file in the index's folder.
    stored: Option<Bytes>,
    /// The snapshot that each of the users' tags first resolved to, and the definition if it is kept.
    tagged: HashMap<String, (Option<i64>, Option<ObjectId>)>,
    /// The tags whose queries are told to wait.
    unbound: HashSet<String>,
    versioned: Vec<i64>,
    needed: HashSet<Path>,
    needed_until: HashMap<Path, Instant>,
    claims: Claims,
    /// Whether the table has ever borne a stamp since it got this index.
    was_stamped: bool,
}

pub type Verdict<T = ()> = std::result::Result<T, String>;

pub fn require(holds: bool, violation: &str) -> Verdict {
    holds.then_some(()).ok_or_else(|| violation.to_owned())
}

impl Invariants {
    pub fn new(world: &World) -> Self {
        let observer = Process::flawless(&world.without_lag()).catalog();
        Self {
            world: world.clone(),
            observer,
            violations: Vec::new(),
            judges_only_files: false,
            index: None,
            objects_of: HashMap::new(),
        }
    }

    pub fn after_commit(&mut self) {
        let verdict = self.check_state();
        self.violations.extend(verdict.err());
    }

    /// The deleter had `seen` so many commits. It cannot know of a later restore.
    pub fn before_delete(&mut self, path: &Path, seen: usize) {
        let is_informed = seen >= self.world.lake.lock().restored_at;
        let Some(index) = self.index.as_ref().filter(|_| is_informed && self.world.exists(path))
        else {
            return;
        };
        if index.needed.contains(path) {
            self.violations.push("a needed object was deleted".into());
        } else if index.needed_until.get(path).is_some_and(|until| until.elapsed() < HOLD) {
            self.violations.push("an object was deleted under running queries".into());
        }
    }

    /// Someone has removed our tags, so running queries have lost their claim.
    pub fn forgive_pins(&mut self) {
        let mut lake = self.world.lake.lock();
        lake.untagged_at = lake.commits;
        if let Some(index) = &mut self.index {
            index.claims = Claims::forgiven();
        }
    }

    fn check_state(&mut self) -> Verdict {
        let before = self.index.take();
        let loaded = match now(Index::load(&self.observer, &name())) {
            Err(Error::NotIndexed(_)) => return Ok(()),
            loaded => loaded.unwrap(),
        };
        if self.judges_only_files {
            return self.check_files(before, loaded);
        }
        let Index { table, registration, state, store, .. } = loaded.clone();
        let versions =
            now(Versions::load(&state, &store)).map_err(|_| "a chunk of the log is gone")?;
        let retained = versions.retained(&table);
        let mut needed = HashSet::new();
        for entry in retained.iter().copied().chain(state.current).chain(state.altered_away()) {
            needed.extend(self.objects_of(&store, entry.root)?.iter().cloned());
        }
        let mut tagged = HashMap::new();
        let mut unbound = HashSet::new();
        for KeptTag { name, snapshot_id, .. } in kept(&table) {
            match now(resolve(&loaded, &WantedSnapshot::Ref(name.clone()))) {
                // The simulated engines name their tags so, and nobody keeps those.
                Ok(Resolution::Root(_) | Resolution::NotIndexedYet(_))
                    if name.starts_with("engine-") =>
                {
                    return Err("a tag is served although it was never kept".into());
                }
                Ok(Resolution::Root(it)) => {
                    tagged.insert(name, (Some(snapshot_id), Some(it.definition)));
                    require(it.snapshot_id == Some(snapshot_id), "a tag has another's version")?;
                }
                Ok(Resolution::NotIndexedYet(_)) => _ = unbound.insert(name),
                _ => {}
            }
        }
        let file = format!("{}/state.json", store.location());
        let stored = match now(store.storage().get_if_changed(&file, None)).unwrap() {
            FileLook::Changed(bytes, _) => Some(bytes),
            _ => None,
        };
        let mut index = Known {
            registration,
            state,
            stored,
            tagged,
            unbound,
            versioned: retained.iter().filter_map(|entry| entry.snapshot_id).collect(),
            needed,
            needed_until: HashMap::new(),
            claims: Claims::default(),
            was_stamped: table.metadata.properties().contains_key("lakepin.index"),
        };
        let before = before.filter(|before| before.registration.location == store.location());
        let is_new =
            |path: &&Path| before.as_ref().is_none_or(|before| !before.needed.contains(*path));
        let is_whole = index.needed.iter().filter(is_new).all(|path| self.world.exists(path));
        require(is_whole, "a version was published with a missing object")?;
        if let Some(before) = before {
            self.check_succession(before, &mut index, &table)?;
        }
        self.index = Some(index);
        let lake = self.world.lake.lock();
        let mut ids: Vec<_> = lake.parent_of.keys().copied().collect();
        ids.sort_unstable();
        let sample = ids.get(lake.commits % ids.len().max(1)).copied();
        drop(lake);
        sample.map_or(Ok(()), |id| self.check_answers(&loaded, id))
    }

    /// A restore may bring back snapshots whose versions are gone. No other version may lack an object.
    fn check_files(&mut self, before: Option<Known>, index: Index) -> Verdict {
        let Index { table, registration, state, store, .. } = index;
        let versions =
            now(Versions::load(&state, &store)).map_err(|_| "a chunk of the log is gone")?;
        let retained = versions.retained(&table);
        let mut needed = HashSet::new();
        for entry in retained.iter().chain(&state.current) {
            let objects = self.objects_of(&store, entry.root).unwrap_or_default().to_vec();
            let is_whole = objects.iter().all(|path| self.world.exists(path));
            needed.extend(objects.into_iter().filter(|_| is_whole));
        }
        let versioned: Vec<_> = retained.iter().filter_map(|entry| entry.snapshot_id).collect();
        let before = before.filter(|before| before.registration.location == store.location());
        let is_lost =
            |id: &i64| table.metadata.snapshot_by_id(*id).is_some() && !versioned.contains(id);
        let has_lost = before.as_ref().is_some_and(|before| before.versioned.iter().any(is_lost));
        let published =
            state.current.filter(|_| before.is_some_and(|it| it.state.current != state.current));
        let (stored, tagged, unbound, needed_until, claims, was_stamped) = Default::default();
        self.index = Some(Known {
            registration,
            state,
            stored,
            tagged,
            unbound,
            versioned,
            needed,
            needed_until,
            claims,
            was_stamped,
        });
        if let Some(entry) = published {
            let objects = self.objects_of(&store, entry.root)?.to_vec();
            let is_whole = objects.iter().all(|path| self.world.exists(path));
            require(is_whole, "a version was published with a missing object")?;
        }
        let lake = self.world.lake.lock();
        let is_informed = lake.writer_had_seen >= lake.restored_at;
        require(!has_lost || !is_informed, "a retained snapshot lost its version")
    }

    fn check_succession(&self, before: Known, after: &mut Known, table: &Table) -> Verdict {
        let is_retained = |id: &i64| table.metadata.snapshot_by_id(*id).is_some();
        let (old, new) = (&before.state, &after.state);
        let was_written = old != new && (before.stored.is_none() || before.stored != after.stored);
        if was_written {
            let follows = new.replaced == old.generation && new.generation > old.generation;
            require(follows, "a commit overwrote another")?;
        } else {
            require(old == new, "the state changed without a write")?;
        }
        // A tag that no planner has seen waits from the moment at which a takeover is announced.
        let may_wait = was_written
            || before.registration.notes.takeovers != after.registration.notes.takeovers
            || before.registration.notes.announced != after.registration.notes.announced;
        let kept = before
            .versioned
            .iter()
            .filter(|id| is_retained(id))
            .all(|id| after.versioned.contains(id));
        require(kept, "a retained snapshot lost its version")?;
        for (tag, version) in before.tagged {
            if after.unbound.contains(&tag) {
                require(may_wait || before.unbound.contains(&tag), "a tag lost its version")?;
                after.tagged.insert(tag, version);
            } else if table.refs.contains_key(&tag) {
                require(after.tagged.get(&tag) == Some(&version), "a tag changed its definition")?;
            }
        }
        let snapshot_of = |state: &IndexState| state.current.and_then(|entry| entry.snapshot_id);
        let mut lake = self.world.lake.lock();
        if let Some(served) = snapshot_of(old).filter(|id| lake.main().contains(id)) {
            require(
                lake.ancestry(snapshot_of(new)).contains(&served),
                "the current version went back",
            )?;
        }
        after.was_stamped |= before.was_stamped;
        if !after.was_stamped {
            // No command that gives the consent has succeeded yet, so no tag is owed.
            (after.claims, lake.untagged_at) = (Claims::forgiven(), lake.commits + 1);
        } else if matches!(lake.manner, Manner::Willing | Manner::Crowded) {
            after.claims = before.claims;
            after.claims.check(&lake, table)?;
            if old.current != new.current {
                after.claims.supersede(&lake, table, snapshot_of(old), snapshot_of(new));
            }
        }
        after.needed_until = before.needed_until;
        after.needed_until.extend(before.needed.into_iter().map(|path| (path, Instant::now())));
        Ok(())
    }

    fn check_answers(&self, index: &Index, id: i64) -> Verdict {
        let table = &index.table;
        let at_least = now(resolve(index, &WantedSnapshot::AtLeast(id))).unwrap();
        let exact = now(resolve(index, &WantedSnapshot::Exact(id))).unwrap();
        let lake = self.world.lake.lock();
        let is_retained = table.metadata.snapshot_by_id(id).is_some();
        let at_least_is_right = match at_least {
            Resolution::Root(entry) => {
                lake.main().contains(&id) && lake.ancestry(entry.snapshot_id).contains(&id)
            }
            Resolution::Abandoned | Resolution::Stranded => !lake.main().contains(&id),
            Resolution::NotIndexedYet(_) => lake.main().contains(&id),
            Resolution::Unknown => !is_retained,
            Resolution::Expired => true,
            Resolution::Untraced => {
                let current = index.state.current;
                current.and_then(|entry| entry.snapshot_id) != lake.metadata.current_snapshot_id()
            }
            Resolution::BeforeIndex
            | Resolution::UnknownDefinition
            | Resolution::LostTag
            | Resolution::Aside(_)
            | Resolution::CherryPicked(_)
            | Resolution::Protected(_) => false,
        };
        require(at_least_is_right, "at_least got a wrong answer")?;
        let exact_is_right = match exact {
            Resolution::Root(entry) => is_retained && entry.snapshot_id == Some(id),
            Resolution::NotIndexedYet(_) | Resolution::BeforeIndex => is_retained,
            Resolution::Unknown | Resolution::Expired => !is_retained,
            _ => false,
        };
        require(exact_is_right, "exact got a wrong answer")
    }

    fn objects_of(&mut self, store: &IndexStore, root: ObjectRef) -> Verdict<&[Path]> {
        if let hash_map::Entry::Vacant(unknown) = self.objects_of.entry(root.id) {
            let gone = |_| "a version was published with a missing object".to_owned();
            let read: Root = now(store.header(root)).map_err(gone)?;
            let mut objects = vec![root];
            objects.extend(read.segments.iter().map(|entry| entry.segment));
            for list in read.file_lists() {
                let files: FileList = now(store.header(list)).map_err(gone)?;
                objects.extend(files.packs.into_iter().chain([list]));
            }
            let paths = objects.iter().map(|object| path_of(&store.location_of(object.id)));
            unknown.insert(paths.collect());
        }
        Ok(&self.objects_of[&root.id])
    }

    /// What must hold once the table has been quiet, and the processes healthy, for long enough.
    pub fn at_rest(&self) -> Verdict {
        let Known { state, needed, unbound, .. } =
            self.index.as_ref().ok_or("the index is gone")?;
        let index = now(Index::load(&self.observer, &name())).unwrap();
        let Index { table, store, .. } = index.clone();
        let versions = now(Versions::load(state, &store)).unwrap();
        require(
            state.is_caught_up(&table) && index.pending().is_none(),
            "the index never caught up",
        )?;
        require(
            versions.missing(&table, index.latest()).is_empty(),
            "a snapshot never got its version",
        )?;
        if self.judges_only_files {
            return Ok(());
        }
        require(unbound.is_empty(), "a tag never got its version")?;
        let head = table.metadata.current_snapshot_id();
        let only_guard =
            matches!(&tags(&table)[..], [tag] if tag.is_guard && Some(tag.snapshot_id) == head);
        let manner = self.world.lake.lock().manner;
        let is_released = match manner {
            Manner::Willing => only_guard,
            _ => tags(&table).is_empty(),
        };
        require(is_released, "a tag was never released")?;
        let root = state.current.map(|entry| entry.root.id.to_string()).unwrap_or_default();
        let record = table.metadata.properties().get("lakepin.head");
        require(
            record.is_some_and(|record| record.contains(&root)) || manner == Manner::ReadOnly,
            "the table never recorded the current version",
        )?;
        let named = serde_json::to_string(state).unwrap();
        let is_used = |&(object, _): &(ObjectId, u64)| {
            needed.contains(&path_of(&store.location_of(object)))
                || named.contains(&object.to_string())
        };
        require(now(store.list()).unwrap().iter().all(is_used), "garbage was never collected")
    }
}
