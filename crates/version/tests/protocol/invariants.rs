//! What must hold at every moment, checked against the world's own record of history.

use std::collections::{HashMap, HashSet, hash_map};
use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Catalog, Table};
use lakepin_version::*;
use object_store::path::Path;
use tokio::time::Instant;

use crate::faults::Process;
use crate::world::{World, name, now, path_of};

const HOLD: Duration = Duration::from_secs(130);

pub struct Invariants {
    world: World,
    observer: Catalog,
    pub violations: Vec<String>,
    index: Option<Index>,
    objects_of: HashMap<ObjectId, Vec<Path>>,
}

/// What is remembered of the index that exists now.
struct Index {
    state: IndexState,
    had_snapshots: bool,
    versioned: Vec<i64>,
    needed: HashSet<Path>,
    needed_until: HashMap<Path, Instant>,
    /// Snapshots that queries may still read, since when.
    superseded: Vec<(i64, Instant)>,
}

type Verdict<T = ()> = std::result::Result<T, String>;

fn require(holds: bool, violation: &str) -> Verdict {
    holds.then_some(()).ok_or_else(|| violation.to_owned())
}

impl Invariants {
    pub fn new(world: &World) -> Self {
        let observer = Process::flawless(world).catalog();
        Self {
            world: world.clone(),
            observer,
            violations: Vec::new(),
            index: None,
            objects_of: HashMap::new(),
        }
    }

    pub fn after_commit(&mut self) {
        let verdict = self.check_state();
        self.violations.extend(verdict.err());
    }

    pub fn before_delete(&mut self, path: &Path) {
        let Some(index) = &self.index else { return };
        if index.needed.contains(path) {
            self.violations.push("a needed object was deleted".into());
        } else if index.needed_until.get(path).is_some_and(|until| until.elapsed() < HOLD) {
            self.violations.push("an object was deleted under running queries".into());
        }
    }

    /// Someone has removed our tags, so running queries have lost their claim.
    pub fn forgive_pins(&mut self) {
        self.index.iter_mut().for_each(|index| index.superseded.clear());
    }

    fn check_state(&mut self) -> Verdict {
        let table = now(self.observer.load(&name())).unwrap();
        let before = self.index.take();
        let Some(state) = IndexState::of(&table).unwrap() else { return Ok(()) };
        let store = IndexStore::new(&table, &state.definition);
        let versions =
            now(Versions::load(&state, &store)).map_err(|_| "a chunk of the log is gone")?;
        let retained = versions.retained(&table);
        let mut needed = HashSet::new();
        for entry in retained.iter().chain(&state.current) {
            needed.extend(self.objects_of(&store, entry.root)?.iter().cloned());
        }
        let mut index = Index {
            state,
            had_snapshots: table.metadata.snapshots().len() > 0,
            versioned: retained.iter().filter_map(|entry| entry.snapshot_id).collect(),
            needed,
            needed_until: HashMap::new(),
            superseded: Vec::new(),
        };
        let before = before.filter(|before| before.state.definition.location == store.location());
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
        sample.map_or(Ok(()), |id| self.check_answers(&table, &store, id))
    }

    fn check_succession(&self, before: Index, after: &mut Index, table: &Table) -> Verdict {
        let is_retained = |id: &i64| table.metadata.snapshot_by_id(*id).is_some();
        let (old, new) = (&before.state, &after.state);
        if before.had_snapshots && old != new {
            require(new.generation == old.generation + 1, "a commit overwrote another")?;
        }
        let kept = before
            .versioned
            .iter()
            .filter(|id| is_retained(id))
            .all(|id| after.versioned.contains(id));
        require(kept, "a retained snapshot lost its version")?;
        let snapshot_of = |state: &IndexState| state.current.and_then(|entry| entry.snapshot_id);
        let lake = self.world.lake.lock();
        if let Some(served) = snapshot_of(old).filter(|id| lake.main().contains(id)) {
            require(
                lake.ancestry(snapshot_of(new)).contains(&served),
                "the current version went back",
            )?;
        }
        after.superseded = before.superseded;
        after.superseded.retain(|(_, since)| since.elapsed() < HOLD);
        require(
            after.superseded.iter().all(|(id, _)| is_retained(id)),
            "a snapshot expired under running queries",
        )?;
        if old.current != new.current {
            after
                .superseded
                .extend(snapshot_of(old).filter(is_retained).map(|id| (id, Instant::now())));
        }
        after.needed_until = before.needed_until;
        after.needed_until.extend(before.needed.into_iter().map(|path| (path, Instant::now())));
        Ok(())
    }

    fn check_answers(&self, table: &Table, store: &IndexStore, id: i64) -> Verdict {
        let at_least = now(resolve(table, store, &Wanted::AtLeast(id))).unwrap();
        let exact = now(resolve(table, store, &Wanted::Exact(id))).unwrap();
        let lake = self.world.lake.lock();
        let is_retained = table.metadata.snapshot_by_id(id).is_some();
        let at_least_is_right = match at_least {
            Resolution::Root(entry) => {
                lake.main().contains(&id) && lake.ancestry(entry.snapshot_id).contains(&id)
            }
            Resolution::Abandoned => !lake.main().contains(&id),
            Resolution::NotIndexedYet => lake.main().contains(&id),
            Resolution::Unknown => !is_retained,
            Resolution::Expired => true,
            Resolution::Untraced => {
                let current = IndexState::of(table).unwrap().and_then(|state| state.current);
                current.and_then(|entry| entry.snapshot_id) != lake.metadata.current_snapshot_id()
            }
            Resolution::BeforeIndex => false,
        };
        require(at_least_is_right, "at_least got a wrong answer")?;
        let exact_is_right = match exact {
            Resolution::Root(entry) => is_retained && entry.snapshot_id == Some(id),
            Resolution::NotIndexedYet | Resolution::BeforeIndex => is_retained,
            Resolution::Unknown | Resolution::Expired => !is_retained,
            Resolution::Abandoned | Resolution::Untraced => false,
        };
        require(exact_is_right, "exact got a wrong answer")
    }

    fn objects_of(&mut self, store: &IndexStore, root: ObjectRef) -> Verdict<&[Path]> {
        if let hash_map::Entry::Vacant(unknown) = self.objects_of.entry(root.id) {
            let gone = |_| "a version was published with a missing object".to_owned();
            let read: Root = now(store.header(root)).map_err(gone)?;
            let mut objects = vec![root];
            objects.extend(read.segments.iter().map(|entry| entry.segment));
            for list in read.file_lists {
                let files: Vec<FileEntry> = now(store.header(list)).map_err(gone)?;
                objects.extend(files.iter().map(|file| file.page_map).chain([list]));
            }
            let paths = objects.iter().map(|object| path_of(&store.location_of(object.id)));
            unknown.insert(paths.collect());
        }
        Ok(&self.objects_of[&root.id])
    }

    /// What must hold once the table has been quiet, and the processes healthy, for long enough.
    pub fn at_rest(&self) -> Verdict {
        let table = now(self.observer.load(&name())).unwrap();
        let Index { state, needed, .. } = self.index.as_ref().ok_or("the index is gone")?;
        let store = IndexStore::new(&table, &state.definition);
        let versions = now(Versions::load(state, &store)).unwrap();
        require(
            state.is_caught_up(&table) && state.pending.is_none(),
            "the index never caught up",
        )?;
        require(
            versions.missing(&table, &state.definition).is_empty(),
            "a snapshot never got its version",
        )?;
        let head = table.metadata.current_snapshot_id();
        let only_guard =
            matches!(&tags(&table)[..], [tag] if tag.is_guard && Some(tag.snapshot_id) == head);
        require(only_guard, "a tag was never released")?;
        let named = &table.metadata.properties()["lakepin.head"];
        let is_used = |&(object, _): &(ObjectId, u64)| {
            needed.contains(&path_of(&store.location_of(object)))
                || named.contains(&object.to_string())
        };
        require(now(store.list()).unwrap().iter().all(is_used), "garbage was never collected")
    }
}
