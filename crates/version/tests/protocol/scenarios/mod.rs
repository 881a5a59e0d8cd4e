//! Single stories, each with its expected end.

mod addresses;
mod clones;
mod definitions;
mod deleting;
mod life;
mod reading;
mod recovery;
mod resets;
mod resolving;
mod restore_histories;
mod restores;
mod retagging;
mod tag_histories;
mod tagging;
mod takeovers;
mod twins;

use std::sync::Arc;
use std::time::Duration;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Table};
use lakepin_segment::vector::Metric;
use lakepin_version::Resolution::{
    Abandoned, Aside, BeforeIndex, CherryPicked, Expired, NotIndexedYet, Stranded, Unknown,
    UnknownDefinition,
};
use lakepin_version::WantedSnapshot::{AsOf, AtLeast, Exact, Ref};
use lakepin_version::*;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::faults::{Fates, Fault, Process};
use crate::invariants::Invariants;
use crate::planner::{Planner, mourn, renew_lease};
use crate::world::{DROP, Manner, PURGE, World, name, now, path_of, spec};

/// Words of the refusals of a decision.
const UNBOUND: &str = "bound to another catalog address";
const OUTDATED: &str = "lacks commits";
const UNSEEN: &str = "do not see this catalog's commits";

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T>, cause: &str) {
    let refusal = outcome.unwrap_err().to_string();
    assert!(refusal.contains(cause), "{refusal}");
}

struct Scene {
    world: World,
    planner: Planner,
    collector: Collector,
}

struct Fallible {
    catalog: Catalog,
    fates: Arc<Mutex<Fates>>,
    invariants: Arc<Mutex<Invariants>>,
}

impl Fallible {
    async fn planner(&self) -> Planner {
        Planner::open(self.catalog.clone(), Timing::default()).await.unwrap()
    }

    /// Lets `fault` strike so many steps from now.
    fn strike(&self, steps: usize, fault: Fault) {
        let mut fates = self.fates.lock();
        let step = fates.steps + steps;
        fates.forced.push((step, fault));
    }
}

impl Scene {
    fn new(world: &World) -> Self {
        Self::at(world, "")
    }

    /// A planner that reaches the catalog at `address`.
    fn at(world: &World, address: &str) -> Self {
        let catalog = Process::flawless(world).catalog().with_fingerprint(address);
        let planner = now(Planner::open(catalog, Timing::default())).unwrap();
        Self { world: world.clone(), collector: Collector::new(planner.publisher.clone()), planner }
    }

    async fn indexed(world: World) -> Self {
        create(&Process::flawless(&world).catalog(), &name(), &spec(&["id"]), true).await.unwrap();
        Self::new(&world)
    }

    /// Another process, whose steps take time and are checked against the invariants.
    fn fallible(&self, seed: u64) -> Fallible {
        let invariants = Arc::new(Mutex::new(Invariants::new(&self.world)));
        invariants.lock().after_commit();
        let fates = Fates::new(seed);
        Fallible {
            catalog: Process::new(&self.world, &fates, &invariants).catalog(),
            fates,
            invariants,
        }
    }

    fn load(&self) -> (Table, IndexState, IndexStore) {
        now(self.planner.load()).unwrap()
    }

    fn index(&self) -> Index {
        now(self.planner.follower.refresh()).unwrap()
    }

    fn definition(&self) -> Definition {
        self.index().definition().clone()
    }

    fn pending(&self) -> Option<Definition> {
        self.index().pending().cloned()
    }

    fn has_lost_its_index(&self) -> bool {
        matches!(now(self.planner.load()), Err(Error::NotIndexed(_)))
    }

    async fn publish_append(&mut self) -> i64 {
        let id = self.world.append();
        assert!(self.planner.step(false).await.unwrap());
        id
    }

    /// The snapshot that is served, or why none is.
    fn ask(&self, wanted: WantedSnapshot) -> std::result::Result<i64, Resolution> {
        self.entry(wanted).map(|entry| entry.snapshot_id.unwrap())
    }

    fn entry(&self, wanted: WantedSnapshot) -> std::result::Result<VersionEntry, Resolution> {
        let index = now(Index::load(&self.planner.catalog, &name())).unwrap();
        match now(resolve(&index, &wanted)).unwrap() {
            Resolution::Root(entry) => Ok(entry),
            refusal => Err(refusal),
        }
    }

    async fn alter(&self, filters: &[&str]) -> Definition {
        self.try_to_alter(filters).await.unwrap()
    }

    async fn try_to_alter(&self, filters: &[&str]) -> Result<Definition> {
        Ok(alter(&self.planner.catalog, &name(), |_, _| Ok(spec(filters))).await?.1)
    }

    /// An alter that changes the answers of the same queries.
    async fn change_metric(&self, metric: Metric) -> Definition {
        let spec = IndexSpec { vectors: vec![("embedding".into(), metric)], ..spec(&["id"]) };
        alter(&self.planner.catalog, &name(), |_, _| Ok(spec.clone())).await.unwrap().1
    }

    async fn keep(&self, tag: &str, id: i64) {
        keep(&self.planner.catalog, &self.load().0, tag, Some(id)).await.unwrap();
    }

    /// Sets an engine's tag and keeps it. It ends without a seal, so only its note says what it means.
    async fn keep_plain(&self, tag: &str, id: i64) {
        self.world.tag(tag, id);
        self.keep(tag, id).await;
        self.world.tag(tag, id);
    }

    /// The first alter at a new address, which is refused until that is bound too.
    async fn bind_and_alter(&self, filters: &[&str]) -> Definition {
        assert_refused(self.try_to_alter(filters).await, UNBOUND);
        self.bind(true).await;
        self.alter(filters).await
    }

    async fn bind(&self, adds: bool) {
        let options = BindOptions { adds, ..BindOptions::default() };
        bind(&self.planner.catalog, &name(), options).await.unwrap();
    }

    async fn purge(&self) -> Result<Dropped> {
        drop_index(&self.planner.catalog, &name(), PURGE).await
    }

    fn is_recorded(&self) -> bool {
        let (table, state, _) = self.load();
        let root = state.current.unwrap().root.id.to_string();
        table.metadata.properties().get("lakepin.head").is_some_and(|head| head.contains(&root))
    }

    /// Tends and collects for so many seconds, and returns what the last round found lost.
    async fn idle(&mut self, seconds: u64) -> Vec<lakepin_blocks::ObjectId> {
        let (until, mut lost) = (Instant::now() + Duration::from_secs(seconds), Vec::new());
        while Instant::now() < until {
            sleep(Duration::from_secs(1)).await;
            self.planner.follower.refresh().await.unwrap();
            self.planner.follower.claim().await.unwrap();
            self.planner.publisher.tend().await.unwrap();
            let round = self.collector.collect(&Unpublished::default()).await.unwrap();
            lost = round.map_or(lost, |round| round.lost);
        }
        lost
    }

    /// Runs `work` while this planner holds the lease, answers commands, and looks after a drop.
    fn attending<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        let Planner { catalog, follower, publisher, .. } = &self.planner;
        let (catalog, follower, publisher) = (catalog.clone(), follower.clone(), publisher.clone());
        let attend = async move {
            while let Ok(index) = follower.refresh().await {
                renew_lease(&index.store).await.unwrap();
                publisher.hear_readers().await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            mourn(&catalog, &follower.latest().store).await
        };
        async move {
            tokio::select! { biased; never = attend => match never {}, done = work => done }
        }
    }

    async fn assert_whole(&self, entry: VersionEntry) {
        let store = self.load().2;
        let root: Root = store.header(entry.root).await.unwrap();
        for object in root.segments.iter().map(|it| it.segment).chain(root.file_lists()) {
            assert!(self.world.exists(&path_of(&store.location_of(object.id))));
        }
    }

    fn tagged(&self) -> Vec<i64> {
        tags(&self.load().0).iter().map(|tag| tag.snapshot_id).collect()
    }

    /// How many files there are, without tombstones, registries and empty files.
    fn stored(&self) -> usize {
        let is_remnant = |path: &&object_store::path::Path| {
            let bytes = now(async { self.world.bucket.get(path).await?.bytes().await }).unwrap();
            let is_registry = path.parts().count() == 3;
            is_registry || bytes.is_empty() || bytes.starts_with(br#"{"format":5,"dropped":"#)
        };
        self.world.written.lock().iter().filter(|path| !is_remnant(path)).count()
    }

    fn commits(&self) -> usize {
        self.world.lake.lock().commits
    }

    async fn next_root(&mut self) -> (Root, Option<lakepin_blocks::ObjectRef>, IndexStore) {
        let (table, state, store) = self.load();
        let root =
            Root::new(&table, &self.definition(), table.metadata.current_snapshot_id()).unwrap();
        let root = self.planner.fill(root, None, &store).await.unwrap();
        (root, state.current.map(|entry| entry.root), store)
    }
}
