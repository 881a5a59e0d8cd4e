//! The planner's side of sharing work: gets a task done, here or by any other indexer.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Either;
use lakepin_blocks::{ObjectId, ObjectRef, from_bytes};
use lakepin_version::Unpublished;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::cohort::Cohort;
use super::crowd::{GONE_AFTER, crowd_in};
use super::pace::Heartbeats;
use crate::backoff::Backoff;
use crate::demand::Urgency;
use crate::jobs::{Task, TaskOutcome};
use crate::machine::Permit;
use crate::plan::sizes::FRESH_TASK_ROWS;
use crate::site::Site;
use crate::work_folder::{FolderContents, TaskName, TaskOffer, TaskState, WorkFile};
use crate::{Error, Result};

/// How long a task that this planner has not asked for stays on offer. A planner that starts over
/// must have time to ask again.
const STRAY_OFFER_AGE: Duration = Duration::from_secs(5);
/// The same for an outcome, which is in nobody's way and may have taken long.
const STRAY_OUTCOME_AGE: Duration = Duration::from_secs(120);
/// A build keeps about two cores busy, so beyond this load another indexer would finish it sooner.
const FULL_LOAD: f64 = 0.5;
const PARALLEL_REQUESTS: usize = 32;

/// What a worker reports: an outcome, or none if the task failed.
type Reported = Option<TaskOutcome>;

/// Knows all the work that a planner has under way.
pub struct Exchange {
    site: Arc<Site>,
    batches: Mutex<Vec<Weak<TaskBatch>>>,
    requests: Semaphore,
    started_at: Instant,
    /// The failures of the temporary folder in the tasks that the planner has run itself, each until a
    /// task of that kind and at least that size is done.
    scratch_failures: watch::Sender<Vec<(TaskSize, Error)>>,
}

/// The kind of a task's job, and its rows.
type TaskSize = (&'static str, u64);

/// The tasks and objects that one unpublished version is made of. Clean-up spares them for as long
/// as this lives, and a planner that restarts finds the outcomes.
pub struct TaskBatch {
    exchange: Arc<Exchange>,
    urgency: Urgency,
    order: u64,
    ledger: Mutex<BatchContents>,
}

#[derive(Default)]
struct BatchContents {
    /// The tasks that may have files.
    tasks: HashSet<TaskName>,
    /// Every task that it has asked for. Their outcomes are its own.
    asked: HashSet<TaskName>,
    objects: Vec<ObjectRef>,
    /// For each task that has not ended, a time before it began.
    running: Vec<Instant>,
    /// How many of those have failed over the store, and are tried again.
    failing: usize,
    /// How many tasks are done.
    done: usize,
    /// Whether it may yet ask for the tasks that it finds.
    inherits: bool,
    rows_asked: u64,
    rows_done: u64,
}

impl BatchContents {
    /// A task's error ends all the others, so it waits for them, unless most fail too.
    fn goes_on(&self) -> bool {
        let others = self.running.len() - self.failing;
        others > 0 && self.failing <= others + self.done
    }
}

impl Exchange {
    /// An exchange with no work.
    pub fn new(site: Arc<Site>) -> Arc<Self> {
        let requests = Semaphore::new(PARALLEL_REQUESTS);
        let (batches, scratch_failures) = Default::default();
        Arc::new(Self { site, batches, requests, started_at: Instant::now(), scratch_failures })
    }

    /// Waits until this machine's temporary folder has failed over `most` tasks, and tells how.
    pub async fn scratch_fails(&self, most: usize) -> Error {
        let mut failures = self.scratch_failures.subscribe();
        let failures = failures.wait_for(|all| all.len() > most).await;
        failures.expect("we hold the sender")[most].1.clone()
    }

    fn note_scratch_failure(&self, task: TaskSize, error: &Error) {
        self.scratch_failures.send_modify(|all| all.push((task, error.clone())));
    }

    fn note_done(&self, (job, rows): TaskSize) {
        let is_past = |((kind, size), _): &mut (TaskSize, _)| *kind == job && *size <= rows;
        self.scratch_failures.send_if_modified(|all| all.extract_if(.., is_past).count() > 0);
    }

    /// Starts a batch. Among those of one urgency, workers prefer the lowest `order`.
    pub fn batch(self: &Arc<Self>, urgency: Urgency, order: u64) -> Arc<TaskBatch> {
        let ledger = Mutex::default();
        let batch = Arc::new(TaskBatch { exchange: self.clone(), urgency, order, ledger });
        let mut batches = self.batches.lock();
        batches.retain(|batch| batch.strong_count() > 0);
        batches.push(Arc::downgrade(&batch));
        batch
    }

    /// Takes the `batches` of this indexer's last turn as the planner for its own.
    pub fn adopt(&self, batches: &[Arc<TaskBatch>]) {
        self.batches.lock().extend(batches.iter().map(Arc::downgrade));
    }

    /// Counts so many `rows` as asked for, until the result is dropped.
    pub fn foresee(self: &Arc<Self>, urgency: Urgency, rows: u64) -> Arc<TaskBatch> {
        let batch = self.batch(urgency, 0);
        batch.ledger.lock().rows_asked = rows;
        batch
    }

    /// Spares the tasks that nobody has asked for yet, and what they write, until the result is dropped.
    pub fn inherit(self: &Arc<Self>) -> Arc<TaskBatch> {
        let batch = self.batch(Urgency::Background, 0);
        *batch.ledger.lock() = BatchContents {
            inherits: true,
            running: vec![self.started_at],
            ..BatchContents::default()
        };
        batch
    }

    /// The work for versions that are not published yet.
    pub fn unpublished(&self) -> Unpublished {
        let mut all = Unpublished::default();
        for batch in self.live_batches() {
            let ledger = batch.ledger.lock();
            all.objects.extend(ledger.objects.iter().map(|object| object.id));
            all.running_since = ledger.running.iter().copied().chain(all.running_since).min();
        }
        all
    }

    /// The rows done and the rows asked for, over all unpublished work whose urgency `counts`.
    pub fn rows(&self, counts: impl Fn(Urgency) -> bool) -> (u64, u64) {
        let batches = self.live_batches().into_iter().filter(|batch| counts(batch.urgency));
        batches.fold((0, 0), |(done, asked), batch| {
            let ledger = batch.ledger.lock();
            (done + ledger.rows_done, asked + ledger.rows_asked)
        })
    }

    /// Removes the names and claims of dead workers, and the files of tasks that nobody waits for.
    pub async fn keep_tidy(&self) -> Infallible {
        let mut stray_since: HashMap<TaskName, Instant> = HashMap::new();
        let mut listings = self.site.listing.subscribe();
        loop {
            listings.changed().await.ok();
            let Some(listing) = listings.borrow_and_update().clone() else { continue };
            let batches = self.live_batches();
            let inherits = batches.iter().any(|batch| batch.ledger.lock().inherits);
            let wanted: HashSet<TaskName> =
                batches.into_iter().flat_map(|batch| batch.ledger.lock().tasks.clone()).collect();
            stray_since
                .retain(|name, _| listing.tasks.contains_key(name) && !wanted.contains(name));
            let mut unwanted = Vec::new();
            for (&name, task) in &listing.tasks {
                let is_spared = inherits && (task.done || task.claim.is_some());
                if !wanted.contains(&name) && !is_spared {
                    let age = listing.at - *stray_since.entry(name).or_insert(listing.at);
                    let offer = task.offer.filter(|_| age > STRAY_OFFER_AGE);
                    unwanted.extend(offer.map(|offer| WorkFile::Task(name, offer)));
                    unwanted.extend(
                        (task.done && age > STRAY_OUTCOME_AGE).then_some(WorkFile::Done(name)),
                    );
                }
                let pace = task.offer.map_or(Heartbeats::SLOW, |offer| {
                    Heartbeats::of(offer.demand, &self.site.folder)
                });
                if task.claim.is_some_and(|beat| listing.at - beat.since > pace.timeout) {
                    unwanted.push(WorkFile::Claim(name));
                }
            }
            let gone =
                listing.workers.iter().filter(|(_, beat)| listing.at - beat.since > GONE_AFTER);
            unwanted.extend(gone.map(|(worker, _)| WorkFile::Worker(*worker)));
            self.remove(unwanted).await;
        }
    }

    /// The name under which a `batch` gets a `task` done. It is the task's own unless a batch that lives has
    /// asked for that, since one version may follow from the other, and would then hold the outcome twice.
    fn name_for(&self, batch: &TaskBatch, task: &Task) -> TaskName {
        let (own, batches) = (task.name(), self.batches.lock());
        let mut live = batches.iter().filter_map(Weak::upgrade);
        let is_taken = live.any(|other| other.ledger.lock().asked.contains(&own));
        batch.ledger.lock().asked.insert(own);
        if is_taken && !task.job.reads_a_version() { ObjectId::random() } else { own }
    }

    fn live_batches(&self) -> Vec<Arc<TaskBatch>> {
        self.batches.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Ends an offer, and with it any work on it.
    fn withdraw(self: &Arc<Self>, name: TaskName, offer: TaskOffer) {
        let exchange = self.clone();
        tokio::spawn(async move {
            exchange.remove(vec![WorkFile::Task(name, offer)]).await;
            exchange.remove(vec![WorkFile::Claim(name)]).await;
        });
    }

    /// What fails to go now is found again by [`Self::keep_tidy`].
    async fn remove(&self, files: Vec<WorkFile>) {
        let remove = async |file| {
            if let Err(error) = self.site.folder.delete(file).await {
                tracing::debug!(%error, "cannot remove a task's file");
            }
        };
        stream::iter(files).for_each_concurrent(PARALLEL_REQUESTS, remove).await;
    }
}

impl TaskBatch {
    /// Whether queries are waiting for it.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// The exchange that it belongs to.
    pub fn exchange(&self) -> &Arc<Exchange> {
        &self.exchange
    }

    /// Keeps clean-up from some `objects` that its tasks will read.
    pub fn spare(&self, objects: impl Iterator<Item = ObjectRef>) {
        self.ledger.lock().objects.extend(objects);
    }

    /// Stores objects that the planner made itself.
    pub async fn put(&self, objects: Vec<(ObjectRef, Bytes)>) -> Result<()> {
        self.spare(objects.iter().map(|(object, _)| *object));
        let site = &self.exchange.site;
        let puts = stream::iter(objects).map(|(object, bytes)| site.put(object.id, bytes));
        puts.buffer_unordered(PARALLEL_REQUESTS).try_collect().await
    }

    /// Gets a `task` of a `cohort` done, and returns the value of its job. An outcome can outlast the version
    /// that was made of it, so the task is done anew if the caller already `has` any of its objects.
    pub async fn run<T: DeserializeOwned>(
        &self,
        task: Task,
        cohort: &Cohort,
        has: impl Fn(ObjectId) -> bool,
    ) -> Result<T> {
        let mut name = self.exchange.name_for(self, &task);
        let offer = TaskOffer { demand: task.demand(self.urgency), order: self.order };
        let progress = if task.job.is_about_files() { 0 } else { offer.demand.rows };
        self.ledger.lock().rows_asked += progress;
        let (job, asked_at) = (task.job.kind(), Instant::now());
        let listing = self.exchange.site.first_listing().await;
        // A worker may have been at a listed task since before this planner began.
        let is_listed = listing.tasks.contains_key(&name);
        let since = if is_listed { self.exchange.started_at } else { asked_at };
        self.ledger.lock().running.push(since);
        let _running = scopeguard::guard((), |()| {
            let running = &mut self.ledger.lock().running;
            running.iter().position(|other| *other == since).map(|at| running.swap_remove(at));
        });
        let (mut backoff, mut failing) = (Backoff::default(), None);
        let outcome = loop {
            match self.outcome(&task, name, offer, &listing, cohort).await {
                Ok(Some(spent)) if spent.objects.iter().any(|it| has(it.id)) => {
                    name = ObjectId::random();
                }
                Ok(Some(outcome)) => break outcome,
                Ok(None) => {}
                Err(error @ Error::Unavailable(_)) => {
                    failing.get_or_insert_with(|| self.count_as_failing());
                    if !self.ledger.lock().goes_on() {
                        return Err(error);
                    }
                    tracing::warn!(job, %error, "a task failed and is tried again");
                    self.exchange.remove(vec![WorkFile::Done(name)]).await;
                    backoff.wait().await;
                }
                Err(error) => return Err(error),
            }
        };
        drop(failing);
        cohort.count_done(self.exchange.site.listing.borrow().as_deref().and_then(crowd_in));
        let (rows, took) = (offer.demand.rows, asked_at.elapsed());
        self.exchange.note_done((job, rows));
        tracing::debug!(job, rows, ?took, urgency = ?self.urgency, order = self.order, "task done");
        let mut ledger = self.ledger.lock();
        ledger.rows_done += progress;
        ledger.done += 1;
        ledger.objects.extend(outcome.objects);
        Ok(from_bytes(&outcome.value)?)
    }

    fn count_as_failing(&self) -> impl Sized {
        self.ledger.lock().failing += 1;
        scopeguard::guard((), |()| self.ledger.lock().failing -= 1)
    }

    /// What `choose` makes of the number that the last planner chose under this `name`, if that left its
    /// work unfinished. It is kept like an outcome.
    pub async fn choose(
        &self,
        name: TaskName,
        choose: impl FnOnce(Option<u64>) -> u64,
    ) -> Result<u64> {
        let (folder, file) = (&self.exchange.site.folder, WorkFile::Done(name));
        self.ledger.lock().tasks.insert(name);
        let chosen = choose(folder.get(file).await?);
        folder.put(file, &chosen).await.map(|()| chosen)
    }

    /// Removes the outcomes, once the version is published or known to be of no use.
    pub async fn close(&self) {
        let tasks = std::mem::take(&mut self.ledger.lock().tasks);
        self.exchange.remove(tasks.into_iter().map(WorkFile::Done).collect()).await;
    }

    /// None if the task ran here and had to give way to another table.
    async fn outcome(
        &self,
        task: &Task,
        name: TaskName,
        mut offer: TaskOffer,
        listing: &FolderContents,
        cohort: &Cohort,
    ) -> Result<Option<TaskOutcome>> {
        let site = &self.exchange.site;
        let found = listing.tasks.get(&name).copied();
        let has_idle_cores = site.machine.load(self.urgency) < FULL_LOAD;
        let is_short =
            task.is_quick(offer.demand) || offer.demand.rows <= FRESH_TASK_ROWS && has_idle_cores;
        if is_short && found.is_none() && !is_queued(listing, offer) {
            // The common case, a commit that this machine has cores for, takes no round trip.
            if let Some(permit) = site.machine.try_admit(site.me, offer.demand) {
                return self.run_here(task, name, offer, permit).await;
            }
        }
        self.ledger.lock().tasks.insert(name);
        if found.is_some_and(|found| found.done) {
            if let Some(outcome) = self.earlier_outcome(name).await? {
                return Ok(Some(outcome));
            }
            site.folder.delete(WorkFile::Done(name)).await?;
        }
        // Written again even if it is listed, since the listing may be older than its removal.
        offer = found.and_then(|found| found.offer).unwrap_or(offer);
        let mut backup = Box::pin(self.back_up(task, name, offer, cohort));
        let ended = loop {
            let reported = tokio::select! {
                reported = self.offer_and_wait(task, name, offer) => reported?,
                outcome = &mut backup => Some(Some(outcome)),
            };
            match reported {
                Some(Some(outcome)) => break Either::Left(outcome),
                // The fault may be the worker's own. If it is not, running the task here yields the
                // reason. But many fail at once when the store stalls, so the others must try too.
                Some(None) => match site.machine.try_admit(site.me, offer.demand) {
                    Some(permit) => break Either::Right(permit),
                    None => {
                        self.exchange
                            .remove(vec![WorkFile::Claim(name), WorkFile::Done(name)])
                            .await
                    }
                },
                None => {}
            }
        };
        drop(backup);
        self.exchange.withdraw(name, offer);
        match ended {
            Either::Left(outcome) => Ok(Some(outcome)),
            Either::Right(permit) => self.run_here(task, name, offer, permit).await,
        }
    }

    /// Offers a task under a second name once it is among the last of its `cohort`. Only a success returns.
    async fn back_up(
        &self,
        task: &Task,
        name: TaskName,
        offer: TaskOffer,
        cohort: &Cohort,
    ) -> TaskOutcome {
        cohort.is_ending().await;
        let (alias, offer) = (ObjectId::derived(name), offer.backup());
        self.ledger.lock().tasks.insert(alias);
        let _offered = scopeguard::guard((), |()| self.exchange.withdraw(alias, offer));
        // The next planner would look for the outcome under the first name.
        if let Ok(Some(Some(outcome))) = self.offer_and_wait(task, alias, offer).await
            && self.exchange.site.folder.put(WorkFile::Done(name), &Some(&outcome)).await.is_ok()
        {
            tracing::debug!(job = task.job.kind(), "a backup has overtaken a task");
            return outcome;
        }
        pending().await
    }

    async fn run_here(
        &self,
        task: &Task,
        name: TaskName,
        offer: TaskOffer,
        permit: Permit,
    ) -> Result<Option<TaskOutcome>> {
        let site = &self.exchange.site;
        let outcome = task.clone().run(site, permit).await;
        if let Err(error @ Error::Scratch(_)) = &outcome {
            self.exchange.note_scratch_failure((task.job.kind(), offer.demand.rows), error);
        }
        let Some(outcome) = outcome? else { return Ok(None) };
        if offer.demand.is_busy() {
            self.ledger.lock().tasks.insert(name);
            site.folder.put(WorkFile::Done(name), &Some(&outcome)).await?;
        }
        Ok(Some(outcome))
    }

    /// An outcome from before this planner asked, unless it has holes or its objects have been collected since.
    async fn earlier_outcome(&self, name: TaskName) -> Result<Option<TaskOutcome>> {
        let site = &self.exchange.site;
        let _turn = self.exchange.requests.acquire().await;
        let reported = site.folder.get::<Reported>(WorkFile::Done(name)).await?;
        let Some(outcome) = reported.flatten().filter(|it| !it.has_holes) else { return Ok(None) };
        let checks = stream::iter(outcome.objects.clone()).map(|object| site.holds(object));
        let is_whole =
            checks.buffer_unordered(PARALLEL_REQUESTS).try_all(async |held| held).await?;
        Ok(is_whole.then_some(outcome))
    }

    /// Returns what a worker reported, unless the task's files were removed first.
    async fn offer_and_wait(
        &self,
        task: &Task,
        name: TaskName,
        offer: TaskOffer,
    ) -> Result<Option<Reported>> {
        let site = &self.exchange.site;
        let turn = self.exchange.requests.acquire().await;
        site.folder.put(WorkFile::Task(name, offer), task).await?;
        drop(turn);
        let offered_at = Instant::now();
        site.look_now.notify_one();
        let is_open = |task: &TaskState| task.offer.is_some() && !task.done;
        let has_ended = |listing: &FolderContents| {
            listing.at >= offered_at && !listing.tasks.get(&name).is_some_and(is_open)
        };
        let mut listings = site.listing.subscribe();
        listings.wait_for(|listing| listing.as_deref().is_some_and(has_ended)).await.ok();
        site.folder.get(WorkFile::Done(name)).await
    }
}

/// Whether older tasks wait for a worker, which a new one must not overtake unless it is small.
fn is_queued(listing: &FolderContents, new: TaskOffer) -> bool {
    let mut open = listing.tasks.values().filter_map(TaskState::open_offer);
    new.demand.is_busy()
        && open.any(|old| old.demand.urgency == new.demand.urgency && old.order < new.order)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tempfile::TempDir;

    use super::*;
    use crate::jobs::Job;
    use crate::planner::testing::empty_index;

    #[tokio::test]
    async fn failures_of_the_temporary_folder_count_only_until_such_work_is_done() {
        let folder = TempDir::new().unwrap();
        let (_, tasks) = empty_index(&folder).await;
        let (exchange, job) = (tasks.batch.exchange(), Job::Deletes(Vec::new()));
        let site = &exchange.site;
        site.listing.send_replace(Some(Arc::new(site.folder.list(None).await.unwrap())));
        for task in [(job.kind(), 0), (job.kind(), 1), ("merge", 0)] {
            exchange.note_scratch_failure(task, &Error::Scratch("the disk is full".into()));
        }
        tasks.run::<Vec<()>>(job).await.unwrap();
        assert!(exchange.scratch_fails(1).now_or_never().is_some());
        assert!(exchange.scratch_fails(2).now_or_never().is_none());
    }
}
