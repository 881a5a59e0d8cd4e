//! Follows the table's head under one definition and one schema, a version for each snapshot.
//!
//! One half turns each new snapshot into a transition and starts to prepare it at once. The other
//! applies the transitions in order, fits finished merges in between, and hands each version to the
//! publisher.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_lake::{Inventory, Manifest, Table};
use lakepin_version::{Definition, Root};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::Planner;
use super::base::{Base, manifests};
use super::course::{Course, End, Leg, Stop};
use super::coverer::Coverer;
use super::keys::{Head, KeyMerger, Keys};
use super::merger::Merger;
use super::registrar::Registrar;
use super::staged::Pick;
use super::tasks::Tasks;
use super::tidier::Tidier;
use super::transition::{Prepared, Transition};
use super::version::{PlannedVersion, Sealed};
use crate::Result;
use crate::machine::Urgency;
use crate::plan::contents::Contents;
use crate::plan::roster::Roster;
use crate::plan::shape::Shape;
use crate::plan::sizes::FRESH_TASK_ROWS;
use crate::work::Batch;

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

/// What a pipeline builds, and for whom.
pub struct Pipeline {
    /// The planner that it belongs to.
    pub planner: Arc<Planner>,
    /// The definition.
    pub definition: Definition,
    /// How rows are read and indexed. The pipeline ends when the table no longer agrees.
    pub shape: Arc<Shape>,
    /// Whether to begin with a transition for each snapshot since the base, as the last planner
    /// did. Its tasks are then asked for again, and many have outcomes. Otherwise one transition
    /// goes to the head, past any snapshot that cannot be indexed.
    pub resumes: bool,
    /// Takes the versions, in order.
    pub output: tokio::sync::mpsc::UnboundedSender<Sealed>,
}

struct Queued {
    root: Root,
    tasks: Tasks,
    prepared: AbortOnDropHandle<Result<Prepared>>,
    gone_digests: HashSet<u128>,
    was_head: bool,
    _room: Option<OwnedSemaphorePermit>,
}

impl Pipeline {
    /// Runs until the schema changes or the head leaves the line of snapshots that was followed.
    pub async fn run(self, base: Base) -> Result<()> {
        let (queue, queued) = unbounded();
        let latest = watch::Sender::new(base.version.contents.clone());
        let course = Course::new(base.version.root.snapshot, self.resumes);
        let admitting = self.admit(base.version.keys.clone(), course, &latest, queue);
        let mut applying = std::pin::pin!(self.apply(base.version, base.batches, &latest, queued));
        tokio::select! {
            end = admitting => match end {
                Ok(End::Now) => Ok(()),
                _ => applying.await.and(end.map(drop)),
            },
            result = &mut applying => result,
        }
    }

    async fn admit(
        &self,
        keys: Arc<Keys>,
        mut course: Course,
        latest: &watch::Sender<Arc<Contents>>,
        queue: UnboundedSender<Queued>,
    ) -> Result<End> {
        let room = Arc::new(Semaphore::new(QUEUE_SLOTS as usize));
        let mut tables = self.planner.site.table.subscribe();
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
            for (Stop { snapshot, was_head }, manifests) in
                list_all(&table, stops, &inventory).await?
            {
                let mut transition = Transition::between(&inventory, &table, &manifests).await?;
                if transition.diff.rows_to_read() > FRESH_TASK_ROWS {
                    // A new pipeline starts from the version that was built on a branch.
                    if is_following && !self.planner.versions_of(&passed_ids).await?.is_empty() {
                        return Ok(End::AfterQueue);
                    }
                    transition.picks = passed.iter().filter_map(Pick::of).collect();
                }
                let needed =
                    if transition.diff.touches_old_rows() { SLOW_TRANSITION_SLOTS } else { 1 };
                let has_room =
                    room.available_permits() >= (needed + SLOW_TRANSITION_SLOTS) as usize;
                // PyIceberg overwrites with two snapshots, of which the second brings rows back.
                if !was_head && (transition.diff.only_removes_files() || !has_room) {
                    continue;
                }
                inventory = transition.target.clone();
                let _room = room.clone().try_acquire_many_owned(needed).ok();
                let snapshot_id = snapshot.map(|snapshot| snapshot.snapshot_id());
                let root = Root::new(&table, &self.definition, snapshot_id)?;
                let tasks =
                    self.planner.tasks(&self.shape, Urgency::Fresh, &root, &latest.borrow());
                let tasks = tasks.for_transition(&transition).await?;
                let gone_digests = std::mem::take(&mut transition.diff.gone_digests);
                let (keys, recent, own_tasks) =
                    (keys.clone(), latest.borrow().clone(), tasks.clone());
                let prepare = async move { transition.prepare(&keys, &recent, &own_tasks).await };
                let prepared = AbortOnDropHandle::new(tokio::spawn(prepare.in_current_span()));
                let next = Queued { root, tasks, prepared, gone_digests, was_head, _room };
                queue.unbounded_send(next).ok();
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
        mut batches: Vec<Arc<Batch>>,
        latest: &watch::Sender<Arc<Contents>>,
        queued: UnboundedReceiver<Queued>,
    ) -> Result<()> {
        let ready = queued.then(|mut next| async move { ((&mut next.prepared).await, next) });
        let mut ready = std::pin::pin!(ready);
        let (mut merger, mut key_merger) = (Merger::default(), KeyMerger::default());
        let (keys, mut coverer) = (version.keys.clone(), Coverer::default());
        let (mut registrar, mut roster) = (Registrar::default(), Arc::<Roster>::default());
        let mut tidier = Tidier::default();
        let (mut next_round, mut was_head) = (None, false);
        let tasks = |version: &PlannedVersion, urgency| {
            self.planner.tasks(&self.shape, urgency, &version.root, &version.contents)
        };
        loop {
            tokio::select! {
                next = ready.next() => {
                    let Some((prepared, next)) = next else { return Ok(()) };
                    let contents = prepared??.apply(&version.contents, &next.tasks).await?;
                    version.advance(next.root, &self.shape, contents);
                    was_head = next.was_head;
                    let sequence_number = version.root.snapshot.map(|one| one.sequence_number);
                    tracing::debug!(sequence_number, "applied");
                    batches.push(next.tasks.batch);
                    let head = Head {
                        inventory: &version.contents.inventory,
                        sequence_number: sequence_number.unwrap_or(0),
                        gone_digests: next.gone_digests,
                    };
                    key_merger.start(&keys, head, || tasks(&version, Urgency::Background)).await?;
                }
                Some(batch) = key_merger.adopt_next(&keys) => batches.push(batch?),
                Some(finished) = tidier.next() => {
                    batches.extend(Tidier::adopt(finished?, &mut version.contents));
                }
                Some(finished) = coverer.next() => {
                    batches.extend(Coverer::adopt(finished?, &mut version.contents));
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
            if version.root.coming != merger.announced
                || version.root.coming_cells != registrar.announced
            {
                version.root.coming_cells = registrar.announced.clone();
                version.root.coming = merger.announced.clone();
                if batches.is_empty() {
                    batches.push(tasks(&version, Urgency::Background).batch);
                }
            }
            if !batches.is_empty() {
                let sealed = version.seal(std::mem::take(&mut batches));
                self.output.send(Sealed { was_head, ..sealed }).ok();
                latest.send_replace(version.contents.clone());
                self.planner.note_sealed(&version.contents);
            }
            if next_round.is_none() {
                roster = Arc::new(version.roster(&roster));
                let tasks = |urgency| tasks(&version, urgency);
                let has_begun = coverer.start(&roster, &version.contents.runs, tasks)
                    | registrar.start(&roster, &version.contents, tasks);
                next_round = has_begun.then(|| Instant::now() + ROUND_PAUSE);
            }
            tidier.start(&version.contents, || tasks(&version, Urgency::Background));
            // A merged segment would lack a dropped column that the version still serves.
            if version.root.columns == self.shape.columns {
                merger.start(&version.contents, || tasks(&version, Urgency::Background));
            }
        }
    }
}

/// Each of the `stops` with its manifests. Transitions are made one after another, so the
/// manifests that they will read are fetched here, all at once.
async fn list_all(
    table: &Table,
    stops: Vec<Stop>,
    known: &Inventory,
) -> Result<Vec<(Stop, Vec<Manifest>)>> {
    let lists = stops.iter().map(|stop| manifests(table, stop.snapshot.as_ref()));
    let lists = try_join_all(lists.collect_vec()).await?;
    if lists.len() > 1 {
        let new = lists.iter().flat_map(|list| known.lacking(list)).unique().collect_vec();
        table.entries(&new).await?;
    }
    Ok(stops.into_iter().zip(lists).collect())
}
