//! One process's link to the world. Every request has a step before it takes effect and one after,
//! and at each the process may crash or pause, or the message may be lost. Some runs also have requests
//! that are repeated, that land after their sender has given up, or that get a wrong reply.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_lake::{Backend, Catalog, Error, ListedTable, LoadedTable, Storage, TableName};
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use crate::invariants::Invariants;
use crate::world::{BUCKET, Lake, Manner, World, name, now};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    Loss,
}

/// What a gateway or a client library does to a whole request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mischief {
    /// It takes effect twice, and the sender hears of the second time.
    Repeat,
    /// The sender hears of a failure, and it takes effect after so long.
    Delay(Duration),
    /// A read hears that there is no such thing, and a commit that lands is denied.
    Lie,
}

/// A defect that has the effect of one of the protocol's safeguards being left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// The store ignores the condition of a write.
    NoCondition,
    /// A commit does not assert the guard.
    NoGuard,
    /// The publisher does not see that an object is gone.
    NoExistenceCheck,
    /// Superseded snapshots are not tagged.
    NoPins,
    /// Processes hold versions for half the time.
    ShortHold,
}

/// Decides the fate of every step of every process.
pub struct Fates {
    pub random: fastrand::Rng,
    /// The chance of a fault at any step.
    pub rate: f64,
    /// Whether those faults are all lost messages.
    pub only_loses: bool,
    /// Faults that strike for certain, by step.
    pub forced: Vec<(usize, Fault)>,
    /// The chance of mischief for any request.
    pub mischief: f64,
    /// What lies were told about. None is told twice.
    lies: HashSet<String>,
    pub bug: Option<Bug>,
    pub steps: usize,
    /// The time and kind of every step.
    pub trace: Vec<(Instant, &'static str)>,
}

impl Fates {
    pub fn new(seed: u64) -> Arc<Mutex<Self>> {
        let random = fastrand::Rng::with_seed(seed);
        let (rate, only_loses, forced, mischief, lies, bug, steps, trace) = Default::default();
        let fates = Self { random, rate, only_loses, forced, mischief, lies, bug, steps, trace };
        Arc::new(Mutex::new(fates))
    }

    fn draw(&mut self, what: &'static str) -> (Option<Fault>, Duration) {
        let forced =
            self.forced.iter().find(|(step, _)| *step == self.steps).map(|&(_, fault)| fault);
        let drawn = self.random.choice([Fault::Crash, Fault::Pause, Fault::Loss, Fault::Loss]);
        let drawn = if self.only_loses { Some(Fault::Loss) } else { drawn };
        let fault = forced.or(drawn.filter(|_| self.random.f64() < self.rate));
        self.steps += 1;
        self.trace.push((Instant::now(), what));
        let delay_ms = match fault {
            Some(Fault::Pause) => self.random.u64(1_000..600_000),
            _ => self.random.u64(15..60),
        };
        (fault, Duration::from_millis(delay_ms))
    }
}

#[derive(Clone)]
pub struct Process {
    pub world: World,
    /// None for a process that takes no time and meets no fault.
    fates: Option<Arc<Mutex<Fates>>>,
    invariants: Option<Arc<Mutex<Invariants>>>,
    pub crashed: Arc<Notify>,
    pub is_indexer: bool,
    /// The name under which the catalog lists the table. It also loads it by other spellings.
    pub table: TableName,
    /// The last commit that it has loaded.
    seen: Arc<Mutex<usize>>,
}

const LOST: &str = "a message was lost";

fn lost() -> object_store::Error {
    object_store::Error::Generic { store: BUCKET, source: LOST.into() }
}

impl Process {
    pub fn new(
        world: &World,
        fates: &Arc<Mutex<Fates>>,
        invariants: &Arc<Mutex<Invariants>>,
    ) -> Self {
        let (fates, invariants) = (Some(fates.clone()), Some(invariants.clone()));
        Self { fates, invariants, ..Self::flawless(world) }
    }

    pub fn flawless(world: &World) -> Self {
        Self {
            world: world.clone(),
            fates: None,
            invariants: None,
            crashed: Arc::default(),
            is_indexer: false,
            table: name(),
            seen: Arc::default(),
        }
    }

    pub fn catalog(&self) -> Catalog {
        Catalog::over(self.link())
    }

    pub fn link(&self) -> impl Backend + use<> {
        let storage = Storage::with_bucket(BUCKET, Arc::new(self.clone()));
        Link { process: self.clone(), storage }
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.fates.as_ref().is_some_and(|fates| fates.lock().bug == Some(bug))
    }

    fn mischief(&self, subject: &str) -> Option<Mischief> {
        let mut fates = self.fates.as_ref()?.lock();
        if fates.mischief == 0.0 || fates.random.f64() >= fates.mischief {
            return None;
        }
        let delay = Mischief::Delay(Duration::from_secs(fates.random.u64(..100)));
        let drawn = fates.random.choice([Mischief::Repeat, delay, Mischief::Lie]);
        drawn.filter(|&it| it != Mischief::Lie || fates.lies.insert(subject.to_owned()))
    }

    /// A request that changes the store.
    async fn store_change<T>(
        &self,
        what: &'static str,
        effect: impl Fn() -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        match self.mischief(what) {
            Some(Mischief::Repeat) => {
                self.store_request(what, || effect().and_then(|_| effect())).await
            }
            Some(Mischief::Delay(delay)) => {
                tokio::spawn(async move {
                    sleep(delay).await;
                    _ = effect();
                });
                Err(lost())
            }
            _ => self.store_request(what, effect).await,
        }
    }

    /// None if the message is lost.
    async fn step(&self, what: &'static str) -> Option<()> {
        let Some(fates) = &self.fates else { return Some(()) };
        let (fault, delay) = fates.lock().draw(what);
        if fault == Some(Fault::Crash) {
            self.crashed.notify_one();
            std::future::pending::<()>().await;
        }
        sleep(delay).await;
        (fault != Some(Fault::Loss)).then_some(())
    }

    async fn request<T>(&self, what: &'static str, effect: impl FnOnce() -> T) -> Option<T> {
        self.step(what).await?;
        let reply = effect();
        self.step("reply").await.map(|()| reply)
    }

    async fn store_request<T>(
        &self,
        what: &'static str,
        effect: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.request(what, effect).await.ok_or_else(lost)?
    }

    fn check(&self, check: impl FnOnce(&mut Invariants)) {
        if let Some(invariants) = &self.invariants {
            check(&mut invariants.lock());
        }
    }
}

#[derive(Clone)]
struct Link {
    process: Process,
    storage: Storage,
}

impl Link {
    fn loaded(&self, lake: &Lake) -> LoadedTable {
        LoadedTable {
            location: lake.location(),
            json: lake.json.clone(),
            storage: self.storage.clone(),
            etag: None,
        }
    }
}

#[async_trait]
impl Backend for Link {
    async fn list(&self) -> lakepin_lake::Result<Vec<ListedTable>> {
        Ok(vec![ListedTable { name: self.process.table.clone(), location: None }])
    }

    async fn load(
        &self,
        name: &TableName,
        _: Option<LoadedTable>,
    ) -> lakepin_lake::Result<LoadedTable> {
        let World { lake, replica, .. } = &self.process.world;
        let subject = lake.lock().location();
        if !name.resembles(&self.process.table)
            || self.process.mischief(&subject) == Some(Mischief::Lie)
        {
            return Err(Error::NoSuchTable(name.clone()));
        }
        let load = || {
            let (lake, replica) = (lake.lock(), replica.lock());
            let shown = replica.as_ref().unwrap_or(&lake);
            (self.loaded(shown), shown.commits)
        };
        let (loaded, commits) =
            self.process.request("load", load).await.ok_or(Error::Catalog(LOST.into()))?;
        *self.process.seen.lock() = commits;
        Ok(loaded)
    }

    async fn commit(
        &self,
        _: &TableName,
        _: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> lakepin_lake::Result<LoadedTable> {
        let (link, mut requirements, mut updates) =
            (self.clone(), requirements.to_vec(), updates.to_vec());
        let is_tag = |update: &TableUpdate| matches!(update, TableUpdate::SetSnapshotRef { .. });
        let manner = self.process.world.lake.lock().manner;
        let is_failing = Instant::now() < self.process.world.lake.lock().failing_until;
        match manner {
            Manner::Crowded if self.process.is_indexer => {
                return Err(Error::Conflict("lost".into()));
            }
            _ if is_failing => return Err(Error::Catalog("unavailable".into())),
            Manner::ReadOnly => return Err(Error::Denied("no commits".into())),
            Manner::RefusesTags if updates.iter().any(is_tag) => {
                return Err(Error::Denied("no tags".into()));
            }
            Manner::DropsTags => updates.retain(|update| !is_tag(update)),
            _ => {}
        }
        if self.process.has(Bug::NoGuard) {
            requirements.clear();
        }
        if self.process.has(Bug::NoPins) {
            updates.retain(|update| {
                !matches!(update, TableUpdate::SetSnapshotRef { ref_name, .. } if ref_name.contains("-pin-"))
            });
        }
        // A task of its own, so that the commit can land after its sender has given up or died.
        let (reply, replied) = oneshot::channel();
        let mischief = self.process.mischief(&format!("commit {}", self.process.seen.lock()));
        tokio::spawn(async move {
            if let Some(Mischief::Delay(delay)) = mischief {
                sleep(delay).await;
            }
            let land = || {
                let refs = link.process.world.lake.lock().refs();
                let is_overtaken = updates.iter().any(|update| {
                    matches!(update, TableUpdate::RemoveSnapshotRef { ref_name }
                        if ref_name.contains("-head-") && !refs.contains_key(ref_name))
                });
                link.process.world.apply(&requirements, updates.clone())?;
                if is_overtaken {
                    link.process.check(|it| it.violations.push("a late commit landed".into()));
                }
                link.process.check(Invariants::after_commit);
                Ok(link.loaded(&link.process.world.lake.lock()))
            };
            let land = || match mischief {
                Some(Mischief::Repeat) => land().and_then(|_| land()),
                Some(Mischief::Lie) => land().and(Err(Error::Denied("a gateway says so".into()))),
                _ => land(),
            };
            let _nobody_may_be_waiting = reply.send(link.process.request("commit", land).await);
        });
        replied.await.ok().flatten().unwrap_or(Err(Error::CommitUnknown(LOST.into())))
    }

    async fn create(
        &self,
        name: &TableName,
        _: TableCreation,
    ) -> lakepin_lake::Result<LoadedTable> {
        Err(Error::TableExists(name.clone()))
    }

    async fn drop_table(&self, _: &TableName) -> lakepin_lake::Result<()> {
        unreachable!("an index never drops its table")
    }
}

#[async_trait]
impl ObjectStore for Process {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        if self.has(Bug::NoCondition) {
            options.mode = PutMode::Overwrite;
        }
        let (process, path, seen) = (self.clone(), path.clone(), *self.seen.lock());
        self.store_change("put", move || {
            let world = &process.world;
            world.lake.lock().writer_had_seen = seen;
            let is_new = !world.exists(&path);
            let written = now(world.bucket.put_opts(&path, payload.clone(), options.clone()))?;
            world.written.lock().extend(is_new.then(|| path.clone()));
            world.written_at.lock().insert(path.clone(), Instant::now());
            if path.extension() == Some("json") {
                process.check(Invariants::after_commit);
            }
            Ok(written)
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let any_file = Path::from("robots/frames/metadata/0.metadata.json");
        let path = if options.head && self.has(Bug::NoExistenceCheck) { &any_file } else { path };
        if self.mischief(path.as_ref()) == Some(Mischief::Lie) {
            return Err(object_store::Error::NotFound {
                path: path.to_string(),
                source: LOST.into(),
            });
        }
        self.store_request("get", || now(self.world.bucket.get_opts(path, options))).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let (process, seen) = (self.clone(), *self.seen.lock());
        let delete = move |path: Path| {
            let (process, deleter, deleted) = (process.clone(), process.clone(), path.clone());
            let effect = move || {
                deleter.check(|invariants| invariants.before_delete(&deleted, seen));
                deleter.world.written.lock().retain(|written| *written != deleted);
                now(deleter.world.bucket.delete(&deleted))
            };
            async move { process.store_change("delete", effect).await.map(|()| path) }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (process, folder) = (self.clone(), folder.cloned().unwrap_or_default());
        let listing = async move {
            let effect = || {
                let written = process.world.written.lock();
                let paths = written.iter().filter(|path| path.prefix_matches(&folder));
                let describe = |path| {
                    let age = process.world.written_at.lock()[path].elapsed();
                    let last_modified = (SystemTime::now() - age).into();
                    Ok(ObjectMeta { last_modified, ..now(process.world.bucket.head(path))? })
                };
                Ok(paths.map(describe).collect::<Vec<_>>())
            };
            process.store_request("list", effect).await.map(stream::iter)
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("all objects here are small")
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let effect = || {
            let mut listed = now(self.world.bucket.list_with_delimiter(folder))?;
            let written = self.world.written.lock();
            let age = |folder: &Path| written.iter().position(|path| path.prefix_matches(folder));
            listed.common_prefixes.sort_by_key(age);
            Ok(listed)
        };
        self.store_request("list", effect).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("the protocol copies nothing")
    }
}

impl std::fmt::Debug for Process {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(BUCKET)
    }
}

impl std::fmt::Display for Process {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(BUCKET)
    }
}
