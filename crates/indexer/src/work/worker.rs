//! Takes the tasks that a table's planner offers, and runs them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::crowd::{Crowd, crowd_in};
use super::pace::Heartbeats;
use crate::Result;
use crate::demand::{Demand, Urgency};
use crate::jobs::Task;
use crate::machine::Permit;
use crate::site::Site;
use crate::work_folder::{FolderContents, TaskName, TaskOffer, WorkFile};

/// The pause between listings while tasks are offered or likely.
const BUSY_PAUSE: Duration = Duration::from_millis(150);
/// The pause between listings of an idle table.
pub(super) const IDLE_PAUSE: Duration = Duration::from_secs(10);
/// The pause between listings while the index is behind but nothing moves, as after an error.
const STALLED_PAUSE: Duration = Duration::from_secs(1);
/// How long after a commit tasks are likely.
const LIKELY_FOR: Duration = Duration::from_secs(3);

/// After one listing a worker stops claiming once it has this many rows for so many of its cores,
const CLAIMED_ROWS: u64 = 200_000;
const CORES_PER_CLAIM: usize = 4;
/// or for so many open offers if that is more.
const OFFERS_PER_CLAIM: usize = 32;
/// A worker with a task a core leaves a task to others for this long a row, and one with fewer for
/// less. So the task goes to the least loaded, although none knows the load of another.
const DEFERENCE_A_ROW: Duration = Duration::from_micros(2);
const LONGEST_DEFERENCE: Duration = Duration::from_millis(1200);
/// With more open offers than this, there are enough for all.
const PLENTY_OFFERS: usize = 16;
/// A worker whose tasks hang leaves each new one to the others for this long. All may hang alike.
const HANGING_DEFERENCE: Duration = Duration::from_secs(5);
/// A worker that has seen no claim of another for this long has nobody to defer to.
const ALONE_AFTER: Duration = Duration::from_secs(10);

/// Keeps the site's listing up to date, and runs as many of its tasks as the machine admits.
pub async fn serve(site: Arc<Site>) -> Infallible {
    let site = &site;
    let mut worker = Worker::new(site);
    let mut changes = site.table.subscribe();
    let (mut changed_at, mut crowd) = (Instant::now(), Crowd::default());
    loop {
        let earlier = site.listing.borrow().clone();
        let (mut offered, mut is_shared) = (false, false);
        match site.folder.list(earlier.as_deref()).await {
            Ok(listing) => {
                worker.take_in(&listing);
                record_backlog(site, &listing);
                let wants_more = worker.take_open(&listing);
                offered = listing.tasks.values().any(|task| task.offer.is_some());
                is_shared = !wants_more && !site.is_planner.load(Ordering::Relaxed);
                site.listing.send_replace(Some(Arc::new(listing)));
            }
            Err(error) => tracing::warn!(%error, "cannot list the tasks"),
        }
        if changes.has_changed().unwrap_or(false) {
            changes.mark_unchanged();
            changed_at = Instant::now();
        }
        let is_busy = offered || changed_at.elapsed() < LIKELY_FOR;
        // Between the steps of a first indexing, nothing is on offer.
        let is_crowded = site.listing.borrow().as_deref().and_then(crowd_in).is_some();
        let is_shared = is_shared && (is_busy || is_crowded && site.is_behind());
        let pause = match (is_shared, is_busy, site.is_behind()) {
            (true, ..) => crowd.share(site, BUSY_PAUSE),
            (_, true, _) => BUSY_PAUSE,
            (.., true) => STALLED_PAUSE,
            _ => IDLE_PAUSE,
        };
        tokio::select! {
            () = sleep(pause) => {}
            () = site.look_now.notified() => {}
            _ = changes.changed(), if !is_shared => changed_at = Instant::now(),
            Some(_) = worker.threads.join_next() => {}
        }
    }
}

/// Every indexer of a table sees the same tasks, so their gauges are not to be added up.
fn record_backlog(site: &Site, listing: &FolderContents) {
    let table = site.table.borrow().name.to_string();
    let undone = || listing.tasks.values().filter(|task| !task.done);
    for (state, is_claimed) in [("waiting", false), ("running", true)] {
        let offers = undone().filter(|task| task.claim.is_some() == is_claimed);
        let rows = offers.filter_map(|task| Some(task.offer?.demand.rows)).collect_vec();
        let labels = [("table", table.clone()), ("state", state.into())];
        metrics::gauge!("lakepin_indexer_tasks", &labels).set(rows.len() as f64);
        metrics::gauge!("lakepin_indexer_rows", &labels).set(rows.iter().sum::<u64>() as f64);
    }
}

struct Worker<'a> {
    site: &'a Arc<Site>,
    running: HashMap<TaskName, Running>,
    threads: JoinSet<()>,
    /// When each open offer that it would take was first listed.
    open_since: HashMap<TaskName, Instant>,
    saw_others_at: Option<Instant>,
}

struct Running {
    thread: AbortHandle,
    demand: Demand,
    since: Instant,
}

impl<'a> Worker<'a> {
    fn new(site: &'a Arc<Site>) -> Self {
        let (running, threads, open_since) = Default::default();
        Self { site, running, threads, open_since, saw_others_at: None }
    }

    /// Stops what the planner has withdrawn or another worker has finished, and notes what is new.
    fn take_in(&mut self, listing: &FolderContents) {
        self.running.retain(|name, Running { thread, .. }| {
            if listing.tasks.get(name).is_none_or(|task| task.offer.is_none() || task.done) {
                thread.abort();
            }
            !thread.is_finished()
        });
        // A planner that is hard at work is slow to plan, and may lose its lease.
        let abstains = self.site.is_planner.load(Ordering::Relaxed) && crowd_in(listing).is_some();
        let is_idle = self.is_idle();
        let suits = |offer: TaskOffer| {
            !(abstains && offer.demand.is_busy()) && (is_idle || !offer.is_backup())
        };
        let (mut open_since, mut run_by_others) = (HashMap::new(), 0);
        for (name, task) in
            listing.tasks.iter().filter(|(name, _)| !self.running.contains_key(name))
        {
            if task.open_offer().is_some_and(suits) {
                open_since.insert(*name, *self.open_since.get(name).unwrap_or(&Instant::now()));
            } else if task.offer.is_some() && !task.done {
                self.saw_others_at = Some(listing.at);
                run_by_others += usize::from(task.claim.is_some());
            }
        }
        self.site.windows.iter().for_each(|windows| windows.share_with(run_by_others));
        self.open_since = open_since;
    }

    fn is_idle(&self) -> bool {
        !self.running.values().any(|task| task.demand.is_busy())
    }

    /// Whether a worker with less to do, or one that does not hang, might yet claim an open task.
    fn defers(&self, name: &TaskName, demand: Demand) -> bool {
        if self.site.hangs() {
            return self.open_since[name].elapsed() < HANGING_DEFERENCE;
        }
        let Demand { urgency, rows, .. } = demand;
        let is_alone = self.site.is_planner.load(Ordering::Relaxed)
            && self.saw_others_at.is_none_or(|at| at.elapsed() > ALONE_AFTER);
        let like = |task: &&Running| task.demand.urgency == urgency && task.demand.is_busy();
        let claims = self.running.values().filter(like).map(|task| task.since);
        let waited = claims.fold(self.open_since[name], Instant::max).elapsed();
        let due = DEFERENCE_A_ROW
            .mul_f64(rows as f64)
            .min(LONGEST_DEFERENCE)
            .mul_f64(self.site.machine.load(urgency));
        demand.is_busy() && !is_alone && self.open_since.len() <= PLENTY_OFFERS && waited < due
    }

    /// Claims some open tasks, and says whether it left any that it may have room for.
    fn take_open(&mut self, listing: &FolderContents) -> bool {
        let open = self.open_since.keys();
        let open = open.filter_map(|name| Some((*name, listing.tasks[name].open_offer()?)));
        let open = open.filter(|(name, offer)| !self.defers(name, offer.demand));
        // Each worker orders equals in its own way, so that they seldom reach for the same task.
        let rank = |(name, offer): &(TaskName, TaskOffer)| {
            let Demand { urgency, rows, .. } = offer.demand;
            // No commit waits for the others, so none of those queues behind many far larger ones.
            let size = rows.checked_ilog2().filter(|_| urgency != Urgency::Fresh);
            (urgency, size, offer.order, ObjectId::derived((self.site.me, name)))
        };
        let open = open.sorted_by_cached_key(rank);
        // A few at a time, or the first workers to look would take all and the others would idle.
        let claims = (self.site.machine.cores / CORES_PER_CLAIM).max(open.len() / OFFERS_PER_CLAIM);
        let mut quota_rows = claims.max(1) as u64 * CLAIMED_ROWS;
        let mut full = None;
        for (name, offer) in open {
            // A small task may fit where a large one did not, and delays none by much.
            let is_sated = full == Some(offer.demand.urgency) || quota_rows == 0;
            if offer.demand.is_busy() && is_sated || offer.is_backup() && !self.is_idle() {
                continue;
            }
            let Some(permit) = self.site.machine.try_admit(self.site.me, offer.demand) else {
                full = Some(offer.demand.urgency);
                continue;
            };
            quota_rows = quota_rows.saturating_sub(offer.demand.rows.min(CLAIMED_ROWS));
            let site = self.site.clone();
            let thread = self.threads.spawn(async move {
                if let Err(error) = claim_and_run(&site, name, offer, permit).await {
                    tracing::warn!(task = %name, %error, "cannot take a task or report on it");
                }
            });
            self.running
                .insert(name, Running { thread, demand: offer.demand, since: Instant::now() });
        }
        full.is_none() && self.open_since.keys().any(|name| !self.running.contains_key(name))
    }
}

async fn claim_and_run(
    site: &Arc<Site>,
    name: TaskName,
    offer: TaskOffer,
    permit: Permit,
) -> Result<()> {
    let (claim, first_beat) = (WorkFile::Claim(name), ObjectId::random());
    let (claimed, task) = tokio::try_join!(
        site.folder.create(claim, &first_beat),
        site.folder.get::<Task>(WorkFile::Task(name, offer)),
    )?;
    let task = match (claimed, task) {
        (true, Some(task)) => task,
        (true, None) => return site.folder.delete(claim).await,
        (false, _) => return Ok(()),
    };
    let is_alive = || !site.hangs();
    let outcome = tokio::select! {
        outcome = task.run(site, permit) => outcome,
        never = Heartbeats::of(offer.demand, &site.folder).beat(&site.folder, claim, is_alive) => match never {},
    };
    let Some(outcome) = outcome.transpose() else { return site.folder.delete(claim).await };
    if let Err(error) = &outcome {
        tracing::warn!(task = %name, %error, "a task failed and is left to others");
    }
    site.folder.put(WorkFile::Done(name), &outcome.ok()).await
}
