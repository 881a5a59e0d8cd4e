//! The one task of a node that mounts, copies and unmounts.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_cluster::{Cluster, LifeStage, NodeCache};
use lakepin_pages::Fetcher;
use lakepin_serving::residency::{
    Backlog, Budgets, Holding, Lane, PLAN_EVERY, Role, Settling, Urgency, plan, room_left,
};
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::chore::{ChoreKey, Fetchers, Missing};
use super::holdings::Holdings;
use super::share::NodeShare;
use super::sources::Sources;
use crate::failure::{Failure, Result};

/// What is neither planned nor used is unmounted after one or two of these.
const SWEEP_EVERY: Duration = Duration::from_secs(8);
/// Page maps may take as much as the memory cache beside it, and at least this.
const LEAST_PAGE_MAP_BYTES: u64 = 256 << 20;
/// So may the headers of parts, and at least this.
const LEAST_HEADER_BYTES: u64 = 1 << 30;
/// How much of the memory cache the signs of whole segments may take.
const SIGNS_PERCENT: u64 = 60;
/// A node stays connected to at most so many peers that it is not calling.
const MOST_KEPT_LINKS: usize = 64;

pub struct Reconciler {
    cluster: Arc<Cluster>,
    cache: Arc<NodeCache>,
    fetchers: Fetchers,
    sources: Arc<Sources>,
    tables: Vec<Holdings>,
    backlog: Backlog<ChoreKey>,
    /// What each job that waits in the backlog is to fetch.
    waiting: HashMap<ChoreKey, Missing>,
    running: HashMap<ChoreKey, AbortHandle>,
    /// The jobs that wait for another node's copy, while the whole cluster starts.
    deferred: HashSet<ChoreKey>,
    tasks: JoinSet<Result<()>>,
    /// Whether a failure has been logged since the last sweep.
    has_warned: bool,
}

impl Reconciler {
    pub fn new(
        cluster: Arc<Cluster>,
        cache: Arc<NodeCache>,
        fetcher: Fetcher,
        sources: Arc<Sources>,
    ) -> Self {
        Self {
            sources,
            cluster,
            cache,
            fetchers: Fetchers::new(fetcher),
            tables: Vec::new(),
            backlog: Backlog::default(),
            waiting: HashMap::default(),
            running: HashMap::default(),
            deferred: HashSet::default(),
            tasks: JoinSet::new(),
            has_warned: false,
        }
    }

    pub async fn run(
        mut self,
        mut added: mpsc::UnboundedReceiver<Arc<NodeShare>>,
        replan: Arc<Notify>,
    ) {
        let mut members = self.cluster.watch();
        let mut known = members.borrow().clone();
        let mut settling = Settling::new(known.iter().count());
        let (mut plan_at, mut sweep_at) = (Instant::now(), Instant::now() + SWEEP_EVERY);
        let joined_by = Instant::now() + Settling::LONGEST;
        loop {
            let now = Instant::now();
            let settles_at = settling.ends_at(now.into_std()).map(Instant::from_std);
            if now >= plan_at {
                self.tables.extend(std::iter::from_fn(|| added.try_recv().ok()).map(Holdings::new));
                self.plan();
                if settles_at.is_none() && self.cluster.stage() == LifeStage::Serving {
                    self.link_to_homes();
                }
                plan_at = settles_at.into_iter().fold(now + PLAN_EVERY, Instant::min);
            }
            if now >= sweep_at {
                self.tables.iter_mut().for_each(Holdings::sweep);
                (sweep_at, self.has_warned) = (now + SWEEP_EVERY, false);
            }
            // A node that knows only part of a starting cluster would take on the others' reads.
            let has_joined = self.cluster.joined() || now > joined_by;
            let stays = has_joined && self.cluster.stage() != LifeStage::Leaving;
            let least = if stays { Urgency::Spare } else { Urgency::Awaited };
            self.start_jobs(least.min(settling.least_urgency(now.into_std())));
            tokio::select! {
                () = sleep_until(plan_at) => {}
                () = replan.notified() => plan_at = now,
                Ok(()) = members.changed() => {
                    let before = std::mem::replace(&mut known, members.borrow().clone());
                    if !before.ranks_like(&known) {
                        let count = known.iter().count();
                        plan_at = settling.note_change(count, Instant::now().into_std()).into();
                    } else if before.count(LifeStage::Joining) == 0 {
                        // A node has started again, which placement must see before it is warm.
                        plan_at = now;
                    }
                }
                Some(ended) = self.tasks.join_next_with_id() => {
                    plan_at = self.end_job(ended).into_iter().fold(plan_at, Instant::min);
                    if self.running.is_empty() && self.waiting.is_empty() {
                        plan_at = now;
                    }
                }
            }
        }
    }

    fn plan(&mut self) {
        let mut wants = Vec::new();
        self.tables.retain_mut(|table| table.want(&mut wants));
        let page_maps = self.cache.memory_capacity().max(LEAST_PAGE_MAP_BYTES);
        let budgets = Budgets { disk: self.cache.disk_capacity(), page_maps };
        let grants = plan(&wants, budgets);
        let with_disk = self.tables.iter_mut().filter(|_| budgets.disk > 0);
        let lacking: u64 = with_disk.map(|table| table.note_lack(&wants, &grants)).sum();
        metrics::gauge!("lakepin_lacking_disk_bytes").set(lacking as f64);
        let (disk_room, mut grants) =
            (room_left(&wants, &grants, budgets.disk), grants.into_iter());
        let parts = wants.iter().zip(grants.clone()).filter(|(it, _)| it.holding == Holding::Part);
        let planned: u64 = parts.filter(|(it, _)| it.role != Role::HasCopy).map(|it| it.1).sum();
        tracing::trace!(?budgets, plan = ?wants.iter().zip(grants.clone()).collect_vec(), "planned");
        metrics::gauge!("lakepin_planned_bytes").set(planned as f64);
        let for_signs = self.cache.memory_capacity() / 100 * SIGNS_PERCENT;
        let (mut room, tables) = (for_signs, self.tables.iter_mut());
        let mut for_headers = self.cache.memory_capacity().max(LEAST_HEADER_BYTES);
        let missing = tables
            .flat_map(|it| it.take_up((&mut grants, disk_room), &mut for_headers, &mut room))
            .collect_vec();
        self.cache.set_aside(for_signs - room);
        let jobs = missing.iter().map(Missing::job).collect_vec();
        let copies = jobs.iter().filter(|job| job.lane == Lane::Copies);
        metrics::gauge!("lakepin_missing_bytes").set(copies.map(|it| it.size).sum::<u64>() as f64);
        for cancelled in self.backlog.replace(jobs, Instant::now().into_std()) {
            self.running.remove(&cancelled).inspect(|task| task.abort());
        }
        self.deferred.retain(|key| self.backlog.is_resting(key));
        let is_due =
            |key: &ChoreKey| !self.running.contains_key(key) && !self.backlog.is_resting(key);
        let missing = missing.into_iter().map(|missing| (missing.job().key, missing));
        self.waiting = missing.filter(|(key, _)| is_due(key)).collect();
        self.report();
    }

    /// Among many nodes each coordinates few queries, and opening a query's connections would cost
    /// as much as answering it.
    fn link_to_homes(&self) {
        let homes = self.tables.iter().flat_map(Holdings::narrow_home).unique();
        homes.take(MOST_KEPT_LINKS).for_each(|node| self.cluster.keep_linked(node));
    }

    fn start_jobs(&mut self, least: Urgency) {
        while let Some(job) = self.backlog.start(least) {
            let missing = self.waiting.remove(&job.key).expect("the backlog has no other jobs");
            self.running.insert(
                job.key,
                self.tasks.spawn(missing.start(&self.fetchers, self.sources.clone())),
            );
        }
    }

    /// Returns when the job may start again.
    fn end_job(
        &mut self,
        ended: std::result::Result<(Id, Result<()>), JoinError>,
    ) -> Option<Instant> {
        let task = ended.as_ref().map_or_else(|error| error.id(), |(task, _)| *task);
        let (key, _) = self.running.extract_if(|_, running| running.id() == task).next()?;
        if let Ok((_, Err(error))) = &ended
            && !matches!(error, Failure::Cold(_))
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(%error, "cannot warm up");
        }
        let is_deferred = matches!(ended, Ok((_, Err(Failure::Cold(_)))));
        if is_deferred && !self.cluster.members().is_serving() {
            self.deferred.insert(key);
        }
        let succeeded = matches!(ended, Ok((_, Ok(()))));
        self.report();
        Some(self.backlog.end(key, succeeded, Instant::now().into_std()).into())
    }

    fn report(&mut self) {
        let Self { running, waiting, deferred, tables, .. } = self;
        let has_ended = |key: &ChoreKey| {
            !running.contains_key(key) && !waiting.contains_key(key) && !deferred.contains(key)
        };
        tables.iter_mut().for_each(|table| table.report(has_ended));
    }
}
