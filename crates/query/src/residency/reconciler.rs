//! The one task of a node that mounts, copies and unmounts.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_cluster::{Cluster, NodeCache};
use lakepin_pages::Fetcher;
use lakepin_serving::residency::{Backlog, Budgets, PLAN_EVERY, Settling, Urgency, plan};
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::chore::{Key, Missing};
use super::holdings::Holdings;
use super::share::Share;
use crate::failure::Result;

/// What is neither planned nor used is unmounted after one or two of these.
const SWEEP_EVERY: Duration = Duration::from_secs(8);
/// Page maps may take as much as the memory cache beside it, and at least this.
const LEAST_PAGE_MAP_BYTES: u64 = 256 << 20;
/// How much of the memory cache the signs of whole segments may take.
const SIGNS_PERCENT: u64 = 60;

pub struct Reconciler {
    cluster: Arc<Cluster>,
    cache: Arc<NodeCache>,
    fetcher: Fetcher,
    tables: Vec<Holdings>,
    backlog: Backlog<Key>,
    /// What each job that waits in the backlog is to fetch.
    waiting: HashMap<Key, Missing>,
    running: HashMap<Key, AbortHandle>,
    tasks: JoinSet<Result<()>>,
    /// Whether a failure has been logged since the last sweep.
    has_warned: bool,
}

impl Reconciler {
    pub fn new(cluster: Arc<Cluster>, cache: Arc<NodeCache>, fetcher: Fetcher) -> Self {
        Self {
            cluster,
            cache,
            fetcher,
            tables: Vec::new(),
            backlog: Backlog::default(),
            waiting: HashMap::default(),
            running: HashMap::default(),
            tasks: JoinSet::new(),
            has_warned: false,
        }
    }

    pub async fn run(
        mut self,
        mut added: mpsc::UnboundedReceiver<Arc<Share>>,
        replan: Arc<Notify>,
    ) {
        let mut members = self.cluster.watch();
        let mut settling = Settling::new(members.borrow().nodes().len());
        let (mut plan_at, mut sweep_at) = (Instant::now(), Instant::now() + SWEEP_EVERY);
        let joined_by = Instant::now() + Settling::LONGEST;
        loop {
            let now = Instant::now();
            let settles_at = settling.ends_at(now.into_std()).map(Instant::from_std);
            if now >= plan_at {
                self.tables.extend(std::iter::from_fn(|| added.try_recv().ok()).map(Holdings::new));
                self.plan();
                plan_at = settles_at.into_iter().fold(now + PLAN_EVERY, Instant::min);
            }
            if now >= sweep_at {
                self.tables.iter_mut().for_each(Holdings::sweep);
                (sweep_at, self.has_warned) = (now + SWEEP_EVERY, false);
            }
            // A node that knows only part of a starting cluster would take on the others' reads.
            let has_joined = self.cluster.joined() || now > joined_by;
            let least = if has_joined { Urgency::Later } else { Urgency::Awaited };
            self.start_jobs(least.min(settling.least_urgency(now.into_std())));
            tokio::select! {
                () = sleep_until(plan_at) => {}
                () = replan.notified() => plan_at = now,
                Ok(()) = members.changed() => {
                    let count = members.borrow().nodes().len();
                    plan_at = settling.note_change(count, Instant::now().into_std()).into();
                }
                Some(ended) = self.tasks.join_next_with_id() => {
                    self.end_job(ended);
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
        let mut grants = plan(&wants, budgets).into_iter();
        let for_signs = self.cache.memory_capacity() / 100 * SIGNS_PERCENT;
        let (mut room, tables) = (for_signs, self.tables.iter_mut());
        let missing = tables.flat_map(|it| it.take_up(&mut grants, &mut room)).collect_vec();
        self.cache.set_aside(for_signs - room);
        let jobs = missing.iter().map(Missing::job).collect();
        for cancelled in self.backlog.replace(jobs, Instant::now().into_std()) {
            self.running.remove(&cancelled).inspect(|task| task.abort());
        }
        let is_due = |key: &Key| !self.running.contains_key(key) && !self.backlog.is_resting(key);
        let missing = missing.into_iter().map(|missing| (missing.job().key, missing));
        self.waiting = missing.filter(|(key, _)| is_due(key)).collect();
        self.report();
    }

    fn start_jobs(&mut self, least: Urgency) {
        while let Some(job) = self.backlog.start(least) {
            let missing = self.waiting.remove(&job.key).expect("the backlog has no other jobs");
            self.running.insert(job.key, self.tasks.spawn(missing.start(&self.fetcher)));
        }
    }

    fn end_job(&mut self, ended: std::result::Result<(Id, Result<()>), JoinError>) {
        let task = ended.as_ref().map_or_else(|error| error.id(), |(task, _)| *task);
        let Some((key, _)) = self.running.extract_if(|_, running| running.id() == task).next()
        else {
            return;
        };
        if let Ok((_, Err(error))) = &ended
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(%error, "cannot warm up");
        }
        self.backlog.end(key, matches!(ended, Ok((_, Ok(())))), Instant::now().into_std());
        self.report();
    }

    fn report(&mut self) {
        let has_ended =
            |key: &Key| !self.running.contains_key(key) && !self.waiting.contains_key(key);
        self.tables.iter_mut().for_each(|table| table.report(has_ended));
    }
}
