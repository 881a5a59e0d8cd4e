//! Takes the tasks that a table's planner offers, and runs them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::BEAT_INTERVAL;
use super::folder::{File, Listing, Offer, TaskName};
use crate::Result;
use crate::jobs::Task;
use crate::machine::Permit;
use crate::site::Site;

/// The pause between listings while tasks are offered or likely.
const BUSY_PAUSE: Duration = Duration::from_millis(150);
/// The pause between listings of an idle table.
const IDLE_PAUSE: Duration = Duration::from_secs(10);
/// The pause between listings while the index is behind but nothing moves, as after an error.
const STALLED_PAUSE: Duration = Duration::from_secs(1);
/// How long after a commit tasks are likely.
const LIKELY_FOR: Duration = Duration::from_secs(3);

/// After one listing a worker claims a large task for every so many of its cores,
const CORES_PER_CLAIM: usize = 4;
/// or for every so many open offers if that is more.
const OFFERS_PER_CLAIM: usize = 32;

/// Keeps the site's listing up to date, and runs as many of its tasks as the machine admits.
pub async fn serve(site: Arc<Site>) -> Infallible {
    let site = &site;
    let mut worker = Worker { site, running: HashMap::new(), threads: JoinSet::new() };
    let mut changes = site.table.subscribe();
    let mut changed_at = Instant::now();
    loop {
        let earlier = site.listing.borrow().clone();
        let mut offered = false;
        match site.folder.list(earlier.as_deref()).await {
            Ok(listing) => {
                worker.drop_ended(&listing);
                worker.take_open(&listing);
                offered = listing.tasks.values().any(|task| task.offer.is_some());
                site.listing.send_replace(Some(Arc::new(listing)));
            }
            Err(error) => tracing::warn!(%error, "cannot list the tasks"),
        }
        let pause = if offered || changed_at.elapsed() < LIKELY_FOR {
            BUSY_PAUSE
        } else if site.is_behind() {
            STALLED_PAUSE
        } else {
            IDLE_PAUSE
        };
        tokio::select! {
            () = sleep(pause) => {}
            () = site.look_now.notified() => {}
            _ = changes.changed() => changed_at = Instant::now(),
            Some(_) = worker.threads.join_next() => {}
        }
    }
}

struct Worker<'a> {
    site: &'a Arc<Site>,
    running: HashMap<TaskName, AbortHandle>,
    threads: JoinSet<()>,
}

impl Worker<'_> {
    /// Stops what the planner has withdrawn or another worker has finished.
    fn drop_ended(&mut self, listing: &Listing) {
        self.running.retain(|name, thread| {
            if listing.tasks.get(name).is_none_or(|task| task.offer.is_none() || task.done) {
                thread.abort();
            }
            !thread.is_finished()
        });
    }

    fn take_open(&mut self, listing: &Listing) {
        let open = listing.tasks.iter().filter(|(name, _)| !self.running.contains_key(name));
        let open = open.filter_map(|(name, task)| Some((*name, task.open_offer()?)));
        // Each worker orders equals in its own way, so that they seldom reach for the same task.
        let rank = |(name, offer): &(TaskName, Offer)| {
            (offer.demand.urgency, offer.order, ObjectId::derived((self.site.me, name)))
        };
        let open = open.sorted_by_cached_key(rank);
        // A few at a time, or the first workers to look would take all and the others would idle.
        let mut quota =
            (self.site.machine.cores / CORES_PER_CLAIM).max(open.len() / OFFERS_PER_CLAIM).max(1);
        let mut full = None;
        for (name, offer) in open {
            if full == Some(offer.demand.urgency) || (quota == 0 && offer.demand.is_busy()) {
                continue;
            }
            let Some(permit) = self.site.machine.try_admit(self.site.me, offer.demand) else {
                full = Some(offer.demand.urgency);
                continue;
            };
            quota -= usize::from(offer.demand.is_busy());
            let site = self.site.clone();
            let thread = self.threads.spawn(async move {
                if let Err(error) = claim_and_run(&site, name, offer, permit).await {
                    tracing::warn!(task = %name, %error, "cannot take a task or report on it");
                }
            });
            self.running.insert(name, thread);
        }
    }
}

async fn claim_and_run(
    site: &Arc<Site>,
    name: TaskName,
    offer: Offer,
    permit: Permit,
) -> Result<()> {
    let (claim, first_beat) = (File::Claim(name), ObjectId::random());
    let (claimed, task) = tokio::try_join!(
        site.folder.create(claim, &first_beat),
        site.folder.get::<Task>(File::Task(name, offer)),
    )?;
    let task = match (claimed, task) {
        (true, Some(task)) => task,
        (true, None) => return site.folder.delete(claim).await,
        (false, _) => return Ok(()),
    };
    let beat = async {
        loop {
            sleep(BEAT_INTERVAL).await;
            if let Err(error) = site.folder.put(claim, &ObjectId::random()).await {
                tracing::warn!(task = %name, %error, "cannot renew a claim");
            }
        }
    };
    let outcome = tokio::select! {
        outcome = task.run(site, permit) => outcome,
        never = beat => never,
    };
    if let Err(error) = &outcome {
        tracing::warn!(task = %name, %error, "a task failed and goes back to the planner");
    }
    site.folder.put(File::Done(name), &outcome.ok()).await
}
