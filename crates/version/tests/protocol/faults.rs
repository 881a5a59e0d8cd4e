//! One process's link to the world. Every request has a step before it takes effect and one after,
//! and at each the process may crash or pause, or the message may be lost.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_lake::{Backend, Catalog, Error, Listed, Loaded, Storage, TableName};
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use crate::invariants::Invariants;
use crate::world::{BUCKET, Manner, World, name, now};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    Loss,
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
    /// Faults that strike for certain, by step.
    pub forced: Vec<(usize, Fault)>,
    pub bug: Option<Bug>,
    pub steps: usize,
    /// The time and kind of every step.
    pub trace: Vec<(Instant, &'static str)>,
}

impl Fates {
    pub fn new(seed: u64) -> Arc<Mutex<Self>> {
        let random = fastrand::Rng::with_seed(seed);
        let fates =
            Self { random, rate: 0.0, forced: Vec::new(), bug: None, steps: 0, trace: Vec::new() };
        Arc::new(Mutex::new(fates))
    }

    fn draw(&mut self, what: &'static str) -> (Option<Fault>, Duration) {
        let forced =
            self.forced.iter().find(|(step, _)| *step == self.steps).map(|&(_, fault)| fault);
        let drawn = self.random.choice([Fault::Crash, Fault::Pause, Fault::Loss, Fault::Loss]);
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
    /// The last commit that it has loaded.
    seen: Arc<Mutex<usize>>,
}

const LOST: &str = "a message was lost";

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
            seen: Arc::default(),
        }
    }

    pub fn catalog(&self) -> Catalog {
        let storage = Storage::with_bucket(BUCKET, Arc::new(self.clone()));
        Catalog::over(Link { process: self.clone(), storage })
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.fates.as_ref().is_some_and(|fates| fates.lock().bug == Some(bug))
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
        let lost = || object_store::Error::Generic { store: BUCKET, source: LOST.into() };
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
    fn loaded(&self) -> Loaded {
        let lake = self.process.world.lake.lock();
        Loaded {
            location: lake.location(),
            json: lake.json.clone(),
            storage: self.storage.clone(),
            etag: None,
        }
    }
}

#[async_trait]
impl Backend for Link {
    async fn list(&self) -> lakepin_lake::Result<Vec<Listed>> {
        Ok(vec![Listed { name: name(), location: None }])
    }

    async fn load(&self, _: &TableName, _: Option<Loaded>) -> lakepin_lake::Result<Loaded> {
        let load = || (self.loaded(), self.process.world.lake.lock().commits);
        let (loaded, commits) =
            self.process.request("load", load).await.ok_or(Error::Catalog(LOST.into()))?;
        *self.process.seen.lock() = commits;
        Ok(loaded)
    }

    async fn commit(
        &self,
        _: &TableName,
        _: Option<Loaded>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> lakepin_lake::Result<Loaded> {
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
        tokio::spawn(async move {
            let land = || {
                let refs = link.process.world.lake.lock().refs();
                let is_overtaken = updates.iter().any(|update| {
                    matches!(update, TableUpdate::RemoveSnapshotRef { ref_name }
                        if ref_name.contains("-head-") && !refs.contains_key(ref_name))
                });
                link.process.world.apply(&requirements, updates)?;
                if is_overtaken {
                    link.process.check(|it| it.violations.push("a late commit landed".into()));
                }
                link.process.check(Invariants::after_commit);
                Ok(link.loaded())
            };
            let _nobody_may_be_waiting = reply.send(link.process.request("commit", land).await);
        });
        replied.await.ok().flatten().unwrap_or(Err(Error::CommitUnknown(LOST.into())))
    }

    async fn create(&self, name: &TableName, _: TableCreation) -> lakepin_lake::Result<Loaded> {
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
        let seen = *self.seen.lock();
        self.store_request("put", || {
            self.world.lake.lock().writer_had_seen = seen;
            let is_new = !self.world.exists(path);
            let written = now(self.world.bucket.put_opts(path, payload, options))?;
            self.world.written.lock().extend(is_new.then(|| path.clone()));
            if path.extension() == Some("json") {
                self.check(Invariants::after_commit);
            }
            Ok(written)
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let any_file = Path::from("robots/frames/metadata/0.metadata.json");
        let path = if options.head && self.has(Bug::NoExistenceCheck) { &any_file } else { path };
        self.store_request("get", || now(self.world.bucket.get_opts(path, options))).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let process = self.clone();
        let delete = move |path: Path| {
            let process = process.clone();
            async move {
                let effect = || {
                    process.check(|invariants| invariants.before_delete(&path));
                    process.world.written.lock().retain(|written| *written != path);
                    now(process.world.bucket.delete(&path))
                };
                process.store_request("delete", effect).await.map(|()| path)
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (process, folder) = (self.clone(), folder.cloned().unwrap_or_default());
        let listing = async move {
            let effect = || {
                let written = process.world.written.lock();
                let paths = written.iter().filter(|path| path.prefix_matches(&folder));
                Ok(paths.map(|path| now(process.world.bucket.head(path))).collect::<Vec<_>>())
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

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("the protocol lists whole folders")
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
