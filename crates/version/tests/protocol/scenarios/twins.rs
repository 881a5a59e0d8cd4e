//! A table and its copies are renamed, indexed, restored and replaced in any order.
//!
//! A model knows which index each table would name if no replace had reset its properties.
//! `LAKEPIN_SCHEDULES=10000` sets how many random stories run.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use lakepin_lake::TableName;

use self::Step::*;
use super::*;
use crate::shelf::Shelf;
use crate::world::Lake;

const LOGGED_FILES: usize = 12;
const NAMES: [&str; 3] = ["robots.frames", "robots.trial", "robots.old"];
const FILTERS: [&[&str]; 3] = [&["id"], &["notes"], &["id", "notes"]];

/// Each is done to a table. Tables and definitions go by their places in the lists above.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Create(usize),
    Alter(usize),
    DropIndex,
    RunIndexer,
    Append,
    OutlastTheLog,
    Replace,
    CopyTo(usize),
    RenameTo(usize),
    DropTable,
    BackUp,
    Restore,
    RemoveOrphans,
}

#[derive(Clone)]
struct Twin {
    world: World,
    /// The folder of the index that it has declared or inherited last, unless it has dropped that.
    named: Option<String>,
    /// Also those of the tables that it was copied from.
    earlier_names: Vec<usize>,
    backup: Option<(Lake, Option<String>)>,
}

struct Story {
    shelf: Shelf,
    twins: BTreeMap<usize, Twin>,
    /// Gives every table's files, times and snapshots numbers of their own.
    latest: World,
    manner: Manner,
    told: Vec<(usize, Step)>,
    /// The folders of the indexes whose drops were confirmed.
    dropped: BTreeSet<String>,
}

fn table(at: usize) -> TableName {
    NAMES[at].parse().unwrap()
}

impl Story {
    fn new(manner: Manner) -> Self {
        let world = World::new(LOGGED_FILES);
        let mut lake = world.lake.lock();
        (lake.epoch_ms, lake.manner) = (Some(lake.metadata.last_updated_ms()), manner);
        drop(lake);
        world.append();
        let twins =
            [(0, Twin { world: world.clone(), named: None, earlier_names: vec![], backup: None })]
                .into();
        let (shelf, told, dropped) = Default::default();
        let story = Self { shelf, twins, latest: world, manner, told, dropped };
        story.shelve();
        story
    }

    async fn of(manner: Manner, steps: &[(usize, Step)]) -> Self {
        let mut story = Self::new(manner);
        for &(at, step) in steps {
            story.take(at, step).await;
        }
        story
    }

    fn shelve(&self) {
        let worlds = self.twins.iter().map(|(&at, twin)| (table(at), twin.world.clone()));
        *self.shelf.tables.lock() = worlds.collect();
    }

    async fn index_of(&self, at: usize) -> Option<String> {
        match Index::load(&self.shelf.catalog(), &table(at)).await {
            Err(Error::NotIndexed(_)) => None,
            index => Some(index.unwrap().store.location().to_owned()),
        }
    }

    async fn indexes(&self) -> BTreeMap<usize, String> {
        let mut found = BTreeMap::new();
        for &at in self.twins.keys() {
            found.extend(self.index_of(at).await.map(|folder| (at, folder)));
        }
        found
    }

    async fn bind_its_own(&self, at: usize) {
        let own = &self.twins[&at].named;
        let index = own.as_ref().map(|folder| self.registered(folder).id);
        let options = BindOptions { index, ..BindOptions::default() };
        bind(&self.shelf.catalog(), &table(at), options).await.unwrap();
        assert_eq!(&self.index_of(at).await, own);
    }

    /// Takes the step if it is possible, and checks every table.
    async fn take(&mut self, at: usize, step: Step) {
        let (before, told) = (self.indexes().await, self.told.len());
        self.take_unchecked(at, step).await;
        if self.told.len() > told {
            self.check(at, step, &before).await;
        }
    }

    async fn take_unchecked(&mut self, at: usize, step: Step) {
        let is_taken = matches!(step, CopyTo(to) | RenameTo(to) if self.twins.contains_key(&to));
        let Some(twin) = self.twins.get(&at).filter(|_| !is_taken).cloned() else { return };
        let Lake { commits, parent_of, .. } = self.latest.lake.lock().clone();
        self.latest = twin.world.clone();
        (twin.world.lake.lock().commits, twin.world.lake.lock().parent_of) = (commits, parent_of);
        self.told.push((at, step));
        self.perform(at, step, twin).await;
        self.shelve();
    }

    async fn perform(&mut self, at: usize, step: Step, mut twin: Twin) {
        let (catalog, name, world) = (self.shelf.catalog(), table(at), twin.world.clone());
        match step {
            Create(filters) => {
                if create(&catalog, &name, &spec(FILTERS[filters]), true).await.is_ok() {
                    twin.named = self.index_of(at).await;
                }
            }
            Alter(filters) => _ = alter(&catalog, &name, |_, _| Ok(spec(FILTERS[filters]))).await,
            DropIndex => {
                let served = self.index_of(at).await;
                let dropped = drop_index(&catalog, &name, PURGE).await;
                // A copy gives up the index that it has inherited by a commit, which it has to ask for.
                let is_inherited =
                    dropped.as_ref().is_err_and(|it| it.to_string().contains("If it is a copy"));
                let off = choose_commits(&catalog, &name, CommitChoice::default());
                if dropped.is_ok() || (is_inherited && off.await.is_ok()) {
                    twin.named = None;
                    self.dropped.extend(served);
                }
            }
            RunIndexer => run_indexer(catalog, &name).await,
            Append => _ = world.append(),
            OutlastTheLog => (0..=LOGGED_FILES).for_each(|_| _ = world.append()),
            Replace => _ = world.replace_table(),
            CopyTo(to) => {
                let lake = Arc::new(Mutex::new(world.lake.lock().clone()));
                let (world, named) = (World { lake, ..world }, twin.named.clone());
                self.twins.insert(
                    to,
                    Twin {
                        world,
                        named,
                        earlier_names: [&twin.earlier_names[..], &[at]].concat(),
                        backup: None,
                    },
                );
            }
            RenameTo(to) => {
                twin.earlier_names.push(at);
                self.twins.insert(to, twin.clone());
            }
            DropTable => {}
            BackUp => twin.backup = Some((world.lake.lock().clone(), twin.named.clone())),
            Restore => {
                if let Some((lake, named)) = &twin.backup {
                    world.restore_backup(lake);
                    twin.named = named.clone();
                }
            }
            RemoveOrphans => {
                let storage = catalog.load(&name).await.unwrap().storage_for("s3://lake/robots");
                let found = orphans(&catalog, &storage, "s3://lake/robots/_lakepin").await.unwrap();
                remove_orphans(&catalog, found, Duration::ZERO, false).await.unwrap();
            }
        }
        // These stamp a table that has an index by its name alone.
        if matches!(step, RunIndexer | Alter(_)) && self.live_index_of(&twin).is_none() {
            let stamp = twin.world.lake.lock().metadata.properties().get("lakepin.index").cloned();
            let is_stamped = |folder: &String| stamp.is_some_and(|it| it.contains(folder));
            twin.named = self.index_of(at).await.filter(is_stamped).or(twin.named);
        }
        match step {
            RenameTo(_) | DropTable => self.twins.remove(&at),
            _ => self.twins.insert(at, twin),
        };
    }

    fn live_index_of<'a>(&self, twin: &'a Twin) -> Option<&'a String> {
        let is_live =
            |folder: &&String| !self.dropped.contains(*folder) && self.registered(folder).is_live();
        twin.named.as_ref().filter(is_live)
    }

    fn registered(&self, folder: &str) -> Arc<Registration> {
        let table = now(Process::flawless(&self.latest).catalog().load(&name())).unwrap();
        let registry = now(RegistryFile::beside(&table, folder).read()).unwrap();
        registry.indexes().iter().find(|index| index.location == folder).unwrap().clone()
    }

    /// The table that has the name to which the index in `folder` is bound.
    fn holder_of(&self, folder: &str) -> Option<usize> {
        self.twins.keys().copied().find(|&at| self.registered(folder).binding.has_name(&table(at)))
    }

    async fn check(&self, at: usize, step: Step, before: &BTreeMap<usize, String>) {
        let (after, story) = (self.indexes().await, (self.manner, &self.told));
        for (at, folder) in &after {
            let is_its = match self.live_index_of(&self.twins[at]) {
                Some(named) => named == folder,
                None => self.holder_of(folder) == Some(*at),
            };
            assert!(is_its, "table {at} has another's index: {story:?}");
            assert!(!self.dropped.contains(folder), "table {at} has a dropped index: {story:?}");
        }
        // A table and a copy that has inherited its index may vie for that.
        let named = || self.twins.values().filter_map(|twin| twin.named.as_ref());
        let unshared: BTreeSet<_> =
            named().filter(|it| named().filter(|other| other == it).count() == 1).collect();
        // Without a guard, a replaced table may need `index bind` to settle a doubt.
        let may_doubt = self.manner != Manner::Willing && step != RemoveOrphans;
        for (&owner, folder) in before.iter().filter(|it| unshared.contains(it.1) && !may_doubt) {
            let owner = match step {
                Restore if owner == at => continue,
                RenameTo(to) if owner == at => to,
                _ => owner,
            };
            // An index stays with its name if a copy takes that before an indexer has seen the rename.
            if let Some(twin) = self.twins.get(&owner)
                && twin.named.as_ref() == Some(folder)
                && self
                    .holder_of(folder)
                    .is_none_or(|it| !twin.earlier_names.contains(&it) || it == owner)
            {
                assert_eq!(after.get(&owner), Some(folder), "an index is lost: {story:?}");
            }
        }
    }
}

async fn run_indexer(catalog: Catalog, name: &TableName) {
    let Ok(mut planner) = Planner::of(catalog, name, Timing::default()).await else { return };
    planner.trusts_old_versions = false;
    // An indexer reads the table while it plans. Only a later read ends the wait for a catalog that may lag.
    let follower = planner.follower.clone();
    let follow = async {
        loop {
            sleep(Duration::from_secs(5)).await;
            let Ok(_) = follower.refresh_table().await else { return };
        }
    };
    let plan = async {
        for _ in 0..8 {
            _ = planner.step(false).await;
            _ = planner.publisher.tend().await;
            sleep(Duration::from_secs(6)).await;
        }
    };
    let run = async {
        tokio::select! { biased; () = follow => {}, () = plan => {} }
    };
    tokio::time::timeout(Duration::from_secs(600), run).await.expect("the planner is stuck");
}

fn random_step(rng: &mut Rng) -> Step {
    let any = rng.usize(..3);
    let common = [Create(any), RunIndexer, Replace, CopyTo(any), RenameTo(any)];
    let rare =
        [Alter(any), DropIndex, Append, OutlastTheLog, DropTable, BackUp, Restore, RemoveOrphans];
    rng.choice([&common[..], &common, &rare].concat()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_table_gets_anothers_index_or_a_dropped_one_and_none_loses_its_own() {
    let stories = std::env::var("LAKEPIN_SCHEDULES").map_or(60, |it| it.parse().unwrap());
    for seed in 0..stories {
        let (mut rng, mut story) = (Rng::with_seed(seed), Story::new(Manner::Willing));
        while story.told.len() < 24
            && let Some(&at) = rng.choice(story.twins.keys())
        {
            story.take(at, random_step(&mut rng)).await;
        }
    }
}

/// The original and a copy, each with an index of its own.
const INDEXED_TWINS: [(usize, Step); 5] =
    [(0, Create(0)), (0, RunIndexer), (0, CopyTo(1)), (1, Create(1)), (1, RunIndexer)];

/// Asserts that each table that is left after the `steps` has its index, with and without a guard.
async fn assert_all_keep_theirs(steps: &[(usize, Step)]) {
    for manner in [Manner::Willing, Manner::RefusesTags] {
        let story = Story::of(manner, &[&INDEXED_TWINS, steps].concat()).await;
        assert_eq!(story.indexes().await.len(), story.twins.len(), "{manner:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_table_does_not_take_the_index_of_a_copy_that_is_gone() {
    assert_all_keep_theirs(&[(1, DropTable), (0, Replace)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_takes_the_originals_name_keeps_its_index_and_so_does_the_original() {
    let swap = |leaves| [&INDEXED_TWINS[..], &[(0, leaves), (1, RenameTo(0))]].concat();
    let mut story = Story::of(Manner::Willing, &swap(DropTable)).await;
    story.take(0, Replace).await;
    assert_eq!(story.indexes().await.len(), 1);

    let mut story = Story::of(Manner::Willing, &swap(RenameTo(2))).await;
    story.take(0, Replace).await;
    // The original waits until the registry knows that its name has gone to the copy.
    assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [0]);
    story.take(0, RunIndexer).await;
    assert_eq!(story.indexes().await.len(), 2);

    // Without a guard, only the metadata log has the copy's stamp, unless an indexer looks in between.
    for leaves in [DropTable, RenameTo(2)] {
        assert_all_keep_theirs(&[(0, leaves), (1, RenameTo(0)), (0, RunIndexer), (0, Replace)])
            .await;
        let mut unseen = Story::of(Manner::RefusesTags, &swap(leaves)).await;
        unseen.take(0, Replace).await;
        assert_eq!(unseen.index_of(0).await, unseen.twins[&0].named);
        unseen.take(0, RunIndexer).await;
        for (&at, twin) in &unseen.twins {
            assert_eq!(unseen.index_of(at).await, twin.named);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_original_does_not_take_the_index_of_a_copy_that_had_its_name() {
    let swap = [(0, RenameTo(2)), (1, RenameTo(0)), (0, RunIndexer), (2, RunIndexer)];
    let back = [(0, DropTable), (2, RenameTo(0)), (0, RunIndexer), (0, Replace)];
    assert_all_keep_theirs(&[swap, back].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn a_renamed_table_keeps_its_index_through_many_commits_and_a_replace() {
    let steps = [(1, DropTable), (0, RenameTo(2)), (2, OutlastTheLog), (2, Replace)];
    let steps = [&INDEXED_TWINS[..], &steps].concat();
    assert!(Story::of(Manner::Willing, &steps).await.index_of(2).await.is_some());

    let unguarded = Story::of(Manner::RefusesTags, &steps).await;
    assert_eq!(unguarded.index_of(2).await, None);
    unguarded.bind_its_own(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_drop_just_after_a_rename_spares_the_index_of_a_twin() {
    let steps = [(0, Create(0)), (0, RunIndexer), (0, RenameTo(2)), (2, CopyTo(1)), (1, DropIndex)];
    let mut story = Story::of(Manner::Willing, &steps).await;
    story.take(2, Replace).await;
    assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [1, 2]);
    story.bind_its_own(2).await;
    assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_given_up_its_originals_index_does_not_get_it_back() {
    for manner in [Manner::Willing, Manner::RefusesTags] {
        let gone = [(1, DropIndex), (0, DropTable), (1, Replace)];
        for copied in [&INDEXED_TWINS[..3], &INDEXED_TWINS] {
            assert!(Story::of(manner, &[copied, &gone].concat()).await.indexes().await.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_planner_catches_up_with_a_table_that_was_restored_and_written_to() {
    let lost = [(0, Create(0)), (0, BackUp), (0, Append), (0, Replace), (0, RunIndexer)];
    let restored = [(0, Restore), (0, Append), (0, RunIndexer)];
    let story = Story::of(Manner::Willing, &[&lost[..], &restored].concat()).await;
    let index = Index::load(&story.shelf.catalog(), &table(0)).await.unwrap();
    assert!(index.state.is_caught_up(&index.table));
}

#[tokio::test(start_paused = true)]
async fn a_copy_under_the_originals_name_does_not_get_that_ones_index_by_dropping_its_own() {
    for leaves in [DropTable, RenameTo(2)] {
        let steps = [(0, leaves), (1, RenameTo(0)), (0, DropIndex)];
        let story = Story::of(Manner::Willing, &[&INDEXED_TWINS[..], &steps].concat()).await;
        assert_eq!(story.index_of(0).await, None);
        assert_eq!(story.indexes().await.len(), story.twins.len() - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_restored_to_a_dropped_index_gets_the_later_one_of_its_name() {
    let restored = [(0, Create(0)), (0, BackUp), (0, DropIndex), (0, Restore), (0, RenameTo(2))];
    let trial = [(2, CopyTo(0)), (0, Create(1)), (0, RunIndexer), (0, DropTable), (2, RenameTo(0))];
    let story = Story::of(Manner::Willing, &[restored, trial].concat()).await;
    let found = story.index_of(0).await;
    assert!(found.is_some() && found != story.twins[&0].named);
}

#[tokio::test(start_paused = true)]
async fn an_index_stays_with_its_name_if_a_copy_from_before_it_takes_that() {
    let steps =
        [(0, CopyTo(1)), (0, Create(0)), (0, RunIndexer), (0, RenameTo(2)), (1, RenameTo(0))];
    let mut story = Story::of(Manner::Willing, &steps).await;
    assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [0]);
    for (at, step) in [(0, RenameTo(1)), (2, RunIndexer), (1, RenameTo(0))] {
        story.take(at, step).await;
    }
    assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_restored_and_then_renamed_keeps_its_index() {
    let steps = [(0, Create(0)), (0, BackUp), (0, Append), (0, RunIndexer), (0, Restore)];
    let mut story = Story::of(Manner::Willing, &steps).await;
    story.take_unchecked(0, RenameTo(2)).await;
    let found = story.index_of(2).await;
    for (at, step) in [(2, RenameTo(0)), (0, RunIndexer), (0, RenameTo(2))] {
        story.take(at, step).await;
    }
    assert!(story.index_of(2).await.is_some());
    assert!(found.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_replace_changes_nothing_for_an_unguarded_copy_under_its_originals_name() {
    let steps = [(1, DropIndex), (0, DropTable), (1, RenameTo(0)), (0, OutlastTheLog)];
    let mut story = Story::of(Manner::RefusesTags, &[&INDEXED_TWINS[..3], &steps].concat()).await;
    let found = story.index_of(0).await.unwrap();
    story.take_unchecked(0, Replace).await;
    assert_eq!(story.index_of(0).await, Some(found));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_takes_the_name_at_once_has_the_index_until_the_original_is_bound() {
    let steps = [(0, Create(0)), (0, RunIndexer), (0, CopyTo(1)), (0, RenameTo(2))];
    let mut story = Story::of(Manner::Willing, &steps).await;
    story.take_unchecked(1, RenameTo(0)).await;
    assert_eq!(story.index_of(0).await, story.twins[&2].named);
    assert_refused(Index::load(&story.shelf.catalog(), &table(2)).await, "index bind robots.old");
    story.bind_its_own(2).await;
    assert_eq!(story.index_of(0).await, None);
}

#[tokio::test(start_paused = true)]
async fn only_bind_chooses_between_a_restored_copy_and_the_original_whose_name_it_took() {
    let copied = [(0, Create(0)), (0, RunIndexer), (0, CopyTo(1)), (1, BackUp), (1, Create(1))];
    let promoted =
        [(0, DropTable), (1, RenameTo(0)), (0, RunIndexer), (0, Restore), (0, RunIndexer)];
    let story = Story::of(Manner::Willing, &[copied, promoted].concat()).await;
    assert_refused(Index::load(&story.shelf.catalog(), &table(0)).await, "index bind");
    story.bind_its_own(0).await;
}

#[tokio::test(start_paused = true)]
async fn an_outdated_table_that_is_alone_is_indexed_until_the_original_returns() {
    let steps = [(0, Create(0)), (0, RunIndexer), (0, CopyTo(1)), (0, Append), (0, RunIndexer)];
    for returns_as in [0, 2] {
        let mut story = Story::of(Manner::Willing, &steps).await;
        let original = story.twins[&0].clone();
        story.take(0, DropTable).await;
        for _ in 0..2 {
            story.take(1, Append).await;
            let written = story.shelf.catalog().load(&table(1)).await.unwrap();
            story.take(1, RunIndexer).await;
            let index = Index::load(&story.shelf.catalog(), &table(1)).await.unwrap();
            assert!(index.state.is_caught_up(&written));
            assert_eq!(index.table.metadata_location, written.metadata_location);
            assert!(index.registration.binding.has_name(&table(0)));
        }
        story.twins.insert(returns_as, original);
        story.shelve();
        story.take(returns_as, RunIndexer).await;
        assert_eq!(Vec::from_iter(story.indexes().await.into_keys()), [returns_as]);
        let index = Index::load(&story.shelf.catalog(), &table(returns_as)).await.unwrap();
        assert!(index.state.is_caught_up(&index.table));
    }
}
