//! Follows the table's head under one definition and one schema, a version for each snapshot.
//!
//! One half turns each new snapshot into a transition and starts to prepare it at once. The other
//! applies the transitions in order, fits finished merges in between, and hands each version to the
//! publisher.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use lakepin_lake::{Inventory, Manifest, Table};
use lakepin_version::{Definition, Root};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::announcer::SegmentAnnouncer;
use super::base::{blaming_expiry, manifests};
use super::course::{Course, End, Leg, Stop};
use super::coverer::Coverer;
use super::keys::{KeyIndex, KeyMerger, KeyReader};
use super::left_out::LeftOut;
use super::load::VersionLoader;
use super::merger::Merger;
use super::registrar::Registrar;
use super::reuse::distrust_unread_files;
use super::staged::{StagedSegments, versions_of};
use super::tasks::Tasks;
use super::tidier::Tidier;
use super::transition::Prepared;
use super::unfinished::Unfinished;
use super::version::{Base, PlannedVersion, Sealed};
use super::way::{StepwiseChange, Way};
use crate::demand::Urgency;
use crate::machine::Machine;
use crate::plan::contents::Contents;
use crate::plan::roster::Roster;
use crate::plan::shape::AppliedDefinition;
use crate::plan::sizes::FRESH_TASK_ROWS;
use crate::work::TaskBatch;
use crate::{Error, Result};

/// The room for transitions that are not applied yet. While there is none, snapshots pile up, and
/// the next transition covers them all.
const QUEUE_SLOTS: u32 = 96;
/// The room that a transition takes if it changes old rows, which it does while all later
/// transitions wait.
const SLOW_TRANSITION_SLOTS: u32 = 8;
/// While there is no room, as behind a very large commit, one transition for all new snapshots is
/// still begun this often. Their rows are then built by the time that they are needed.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(5);
/// Each run or level takes a version to publish, so a busy table's new segments are gathered for this long.
const ROUND_PAUSE: Duration = Duration::from_secs(3);

/// A head whose manifests an expiry has removed is passed over, but only so many in a row.
const MOST_EXPIRED_HEADS: u32 = 8;

/// What a pipeline builds, and for whom.
pub struct Pipeline {
    /// Reads the versions that it borrows from.
    pub loader: Arc<VersionLoader>,
    /// The definition.
    pub definition: Definition,
    /// How rows are read and indexed. The pipeline ends when the table no longer agrees.
    pub shape: Arc<AppliedDefinition>,
    /// The columns that those two lack. It also ends once a commit may have made one of them fit.
    pub left_out: LeftOut,
    /// Whether to begin with a transition for each snapshot since the base, as the last planner
    /// did. Its tasks are then asked for again, and many have outcomes. Otherwise one transition
    /// goes to the head, past any snapshot that cannot be indexed.
    pub resumes: bool,
    /// Takes the versions, in order.
    pub output: tokio::sync::mpsc::UnboundedSender<Sealed>,
    /// Is told of their new segments beforehand.
    pub announcer: SegmentAnnouncer,
    /// Takes those that have holes.
    pub unfinished: Unfinished,
}

struct Queued {
    root: Root,
    tasks: Tasks,
    ready: AbortOnDropHandle<Result<Ready>>,
    was_head: bool,
    _room: Option<OwnedSemaphorePermit>,
}

/// What waits for the version before it.
enum Ready {
    Prepared(Box<Prepared>),
    /// The next transition can only begin with the inventory that this one sends.
    Stepwise(Box<StepwiseChange>, oneshot::Sender<Inventory>),
}

impl Pipeline {
    /// Runs until the schema changes or the head leaves the line of snapshots that was followed. After
    /// a hole it only applies the transitions that are under way, which may remove that file.
    pub async fn run(self, mut base: Base) -> Result<()> {
        distrust_unread_files(&self.shape, &mut base.version).await?;
        let (queue, queued) = unbounded();
        let latest = watch::Sender::new(base.version.contents.clone());
        let course = Course::new(base.version.root.snapshot, self.resumes);
        let mut applied = latest.subscribe();
        let has_holes = async move { _ = applied.wait_for(|it| !it.holes.is_empty()).await };
        let admitting = self.admit(base.version.keys.clone(), course, &latest, queue);
        let mut applying = std::pin::pin!(self.apply(base.version, base.batches, &latest, queued));
        tokio::select! {
            end = admitting => match end {
                Ok(End::Now) => Ok(()),
                _ => applying.await.and(end.map(drop)),
            },
            () = has_holes => applying.await,
            result = &mut applying => result,
        }
    }

    async fn admit(
        &self,
        keys: Arc<KeyIndex>,
        mut course: Course,
        latest: &watch::Sender<Arc<Contents>>,
        queue: UnboundedSender<Queued>,
    ) -> Result<End> {
        let room = Arc::new(Semaphore::new(QUEUE_SLOTS as usize));
        let (mut tables, mut expired_heads) = (self.loader.site().table.subscribe(), 0);
        let (mut inventory, mut applied) = (latest.borrow().inventory.clone(), latest.subscribe());
        loop {
            _ = timeout(LONGEST_WAIT_FOR_ROOM, room.acquire_many(SLOW_TRANSITION_SLOTS)).await;
            let table = tables.borrow_and_update().clone();
            if !self.shape.is_current(&table) {
                return Ok(End::AfterQueue);
            }
            inventory.settle_like(&latest.borrow().inventory);
            let is_following = course.is_following();
            let Leg { stops, passed } = match course.next(&table) {
                ControlFlow::Continue(leg) => leg,
                ControlFlow::Break(end) => return Ok(end),
            };
            let passed_ids = passed.iter().map(|snapshot| snapshot.snapshot_id()).collect_vec();
            let machine = &self.loader.site().machine;
            for (Stop { snapshot, was_head }, manifests) in
                list_all(&table, stops, &inventory, machine).await
            {
                let snapshot_id = snapshot.map(|snapshot| snapshot.snapshot_id());
                let way = async { Way::between(&inventory, &table, &manifests?, machine).await };
                let mut way = match blaming_expiry(self.loader.site(), snapshot_id, way.await).await
                {
                    Err(Error::Expired(_)) if expired_heads < MOST_EXPIRED_HEADS => {
                        expired_heads += u32::from(was_head);
                        continue;
                    }
                    way => way?,
                };
                expired_heads = 0;
                if way.rows_to_read() > FRESH_TASK_ROWS {
                    let built = versions_of(self.loader.site(), &passed_ids).await?;
                    // A new pipeline starts from the version that was built on a branch.
                    if is_following && !built.is_empty() {
                        return Ok(End::AfterQueue);
                    }
                    way.borrow_from(StagedSegments::new(self.loader.clone(), &passed, &built));
                }
                let needed = if way.touches_old_rows() { SLOW_TRANSITION_SLOTS } else { 1 };
                let has_room =
                    room.available_permits() >= (needed + SLOW_TRANSITION_SLOTS) as usize;
                // PyIceberg overwrites with two snapshots, of which the second brings rows back.
                if !was_head && (way.only_removes_files() || !has_room) {
                    continue;
                }
                let _room = room.clone().try_acquire_many_owned(needed).ok();
                let root = Root::new(&table, &self.definition, snapshot_id)?;
                let recent = latest.borrow().clone();
                let tasks = self.loader.dispatcher.tasks(
                    &self.shape,
                    Urgency::Fresh,
                    &root,
                    (&recent, &keys),
                );
                let tasks = Tasks { finished: self.announcer.next_list(), ..tasks };
                let (sender, target) = oneshot::channel();
                let (tasks, ready) = begin(way, &keys, recent, tasks, sender).await?;
                queue.unbounded_send(Queued { root, tasks, ready, was_head, _room }).ok();
                let mut heads = self.loader.site().table.subscribe();
                inventory = tokio::select! {
                    biased;
                    Ok(target) = target => target,
                    _ = async { heads.wait_for(|it| course.is_left_by(it)).await.map(drop) } => {
                        return Ok(End::Now);
                    }
                };
            }
            loop {
                tokio::select! {
                    _ = tables.changed() => break,
                    Ok(()) = applied.changed() => inventory.settle_like(&latest.borrow().inventory),
                }
            }
        }
    }

    async fn apply(
        &self,
        mut version: PlannedVersion,
        mut batches: Vec<Arc<TaskBatch>>,
        latest: &watch::Sender<Arc<Contents>>,
        queued: UnboundedReceiver<Queued>,
    ) -> Result<()> {
        let ready = queued.then(|mut next| async move { ((&mut next.ready).await, next) });
        let mut ready = std::pin::pin!(ready);
        let (mut merger, mut key_merger) = (Merger::default(), KeyMerger::default());
        let (keys, mut coverer) = (version.keys.clone(), Coverer::default());
        let (mut registrar, mut roster) = (Registrar::default(), Arc::<Roster>::default());
        let (mut tidier, mut key_reader) = (Tidier::default(), KeyReader::default());
        let (mut next_round, mut was_head, mut may_fit) = (None, false, false);
        let mut checked = self.loader.site().state().current.and_then(|it| it.snapshot_id);
        let tasks = |version: &PlannedVersion, urgency| {
            self.loader.dispatcher.tasks(
                &self.shape,
                urgency,
                &version.root,
                (&version.contents, &version.keys),
            )
        };
        loop {
            tokio::select! {
                next = ready.next() => {
                    let Some((ready, next)) = next else { return version.contents.check_holes() };
                    let (base, mut inventory_wanted) = (&version.contents, None);
                    let contents = match ready?? {
                        Ready::Prepared(prepared) => prepared.apply(base, &next.tasks).await?,
                        Ready::Stepwise(change, sender) => {
                            inventory_wanted = Some(sender);
                            change.take(base, &keys, next.tasks.clone()).await?
                        }
                    };
                    version.advance(next.root, &self.shape, contents);
                    was_head = next.was_head;
                    let sequence_number = version.root.snapshot.map(|one| one.sequence_number);
                    tracing::debug!(sequence_number, "applied");
                    batches.push(next.tasks.batch);
                    if let Some(sender) = inventory_wanted {
                        latest.send_replace(version.contents.clone());
                        sender.send(version.contents.inventory.clone()).ok();
                    }
                }
                Some(finished) = key_merger.next() => {
                    batches.extend(KeyMerger::adopt(finished?, &keys).await?);
                }
                Some(finished) = key_reader.next() => batches.extend(key_reader.adopt(finished?)),
                Some(finished) = tidier.next() => {
                    batches.extend(Tidier::adopt(finished?, &mut version.contents));
                }
                Some(finished) = coverer.next() => {
                    // Hundreds end together after a first indexing, and each version holds a whole root.
                    let others = std::iter::from_fn(|| coverer.next().now_or_never().flatten());
                    for finished in [finished].into_iter().chain(others).collect_vec() {
                        batches.extend(coverer.adopt(finished?, &mut version.contents));
                    }
                }
                Some(finished) = registrar.next() => {
                    batches.extend(registrar.adopt(finished?, &mut version.contents));
                }
                () = sleep_until(next_round.unwrap_or_else(Instant::now)), if next_round.is_some() => {
                    next_round = None;
                }
                Some(finished) = merger.next() => {
                    let fresh = || tasks(&version, Urgency::Fresh);
                    let adopted = merger.adopt(finished?, &version.contents, fresh).await?;
                    if let Some((contents, work)) = adopted {
                        version.contents = Arc::new(contents);
                        batches.extend(work);
                    }
                }
            }
            if !version.contents.holes.is_empty() {
                self.unfinished.keep(&Base { version: version.clone(), batches: batches.clone() });
                latest.send_replace(version.contents.clone());
                continue;
            }
            if checked != version.root.snapshot_id() {
                checked = version.root.snapshot_id();
                may_fit = self.left_out.may_fit(&version.contents).await?;
            }
            // The backfill gives it a version that has the column.
            if may_fit && !was_head {
                continue;
            }
            key_merger.start(&keys, || tasks(&version, Urgency::Background));
            if version.root.coming != merger.announced
                || version.root.coming_cells != registrar.announced
                || version.root.coming_runs != coverer.announced
            {
                version.root.coming_runs = coverer.announced.clone();
                version.root.coming_cells = registrar.announced.clone();
                version.root.coming = merger.announced.clone();
                if batches.is_empty() {
                    batches.push(tasks(&version, Urgency::Background).batch);
                }
            }
            if !batches.is_empty() {
                let sealed = version.seal(std::mem::take(&mut batches))?;
                self.unfinished.clear();
                self.output.send(Sealed { was_head, ..sealed }).ok();
                latest.send_replace(version.contents.clone());
                self.loader.go_on_from(version.contents.clone());
                self.loader.dispatcher.segments.keep_only(&version.contents.segments);
            }
            if may_fit {
                return Ok(());
            }
            if next_round.is_none() {
                roster = Arc::new(version.roster(&roster));
                let tasks = |urgency| tasks(&version, urgency);
                let has_begun = coverer.start(&roster, &version.contents.runs, tasks)
                    | registrar.start(&roster, &version.contents, tasks);
                next_round = has_begun.then(|| Instant::now() + ROUND_PAUSE);
            }
            key_reader
                .start(&keys, &version.contents.inventory, || tasks(&version, Urgency::Background));
            tidier.start(&version.contents, || tasks(&version, Urgency::Background));
            // A merged segment would lack a dropped column that the version still serves.
            if version.root.columns == self.shape.columns {
                merger.start(&version.contents, || tasks(&version, Urgency::Background));
            }
        }
    }
}

/// Starts what can be done of a `way` before the version that it starts from is there, with the help of
/// a `recent` one. Its inventory goes to `target` as soon as that is known.
async fn begin(
    way: Way,
    keys: &Arc<KeyIndex>,
    recent: Arc<Contents>,
    tasks: Tasks,
    target: oneshot::Sender<Inventory>,
) -> Result<(Tasks, AbortOnDropHandle<Result<Ready>>)> {
    let transition = match way {
        Way::Direct(transition) => transition,
        Way::Stepwise(change) => {
            let ready = tokio::spawn(async { Ok(Ready::Stepwise(change, target)) });
            return Ok((tasks, AbortOnDropHandle::new(ready)));
        }
    };
    target.send(transition.target.clone()).ok();
    let tasks = transition.size(tasks).await?;
    let (keys, own_tasks) = (keys.clone(), tasks.clone());
    let prepare = async move {
        Ok(Ready::Prepared(Box::new(transition.prepare(&keys, &recent, &own_tasks).await?)))
    };
    let preparing = tasks.site.machine.plan(prepare);
    Ok((tasks, preparing))
}

/// Each of the `stops` with its manifests. Transitions are made one after another, so the
/// manifests that they will read are fetched here, all at once.
async fn list_all(
    table: &Table,
    stops: Vec<Stop>,
    known: &Inventory,
    machine: &Machine,
) -> Vec<(Stop, Result<Vec<Manifest>>)> {
    let lists = stops.iter().map(|stop| manifests(table, stop.snapshot.as_ref()));
    let lists = join_all(lists.collect_vec()).await;
    if lists.len() > 1 {
        let new =
            lists.iter().flatten().flat_map(|list| known.lacking(list)).unique().collect_vec();
        if Manifest::files_in(new.iter().copied()) <= machine.files_at_once() {
            let _fails_again_for_its_stop = table.entries(&new).await;
        }
    }
    stops.into_iter().zip(lists).collect()
}
