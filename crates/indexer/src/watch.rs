//! Finds the indexed tables, and follows each on its own so that none can hold up another.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lakepin_lake::{Catalog, TableName};
use lakepin_version::{Timing, indexed_tables};

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::backoff::Backoff;
use crate::drops::Drops;
use crate::machine::Machine;
use crate::planner::{Planner, Unfinished};
use crate::site::Site;
use crate::work::{self, Lease};
use crate::{IndexerConfig, Result};

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the requests with which a catalog that has a quota is searched for new tables.
const SURVEY_SPACING: Duration = Duration::from_secs(2);
/// A planner that has stepped down leaves the lease alone until the others have listed the folder.
const OTHERS_TURN: Duration = Duration::from_secs(2);
/// How long a store that does not answer may hold up a shutdown.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// Indexes every table of `catalog` that has an index, until `shutdown` resolves. Any number of
/// indexers may run at once. A failure of a table, the store or the catalog is retried for ever.
pub async fn run(
    catalog: Catalog,
    config: IndexerConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let machine = Machine::new(&config)?;
    let (stop, drops) = (CancellationToken::new(), Arc::new(Drops::new(catalog.clone())));
    let mut followed: HashMap<TableName, AbortOnDropHandle<()>> = HashMap::new();
    let discover = async {
        loop {
            followed.retain(|_, follower| !follower.is_finished());
            let tables = indexed_tables(&catalog, SURVEY_SPACING).await;
            let tables = tables.inspect_err(|error| tracing::warn!(%error, "cannot list tables"));
            for name in tables.unwrap_or_default() {
                followed.entry(name).or_insert_with_key(|name| {
                    let follower = follow(
                        catalog.clone(),
                        name.clone(),
                        machine.clone(),
                        drops.clone(),
                        config.timing,
                        stop.clone(),
                    );
                    let span = tracing::info_span!("index", table = %name);
                    AbortOnDropHandle::new(tokio::spawn(follower.instrument(span)))
                });
            }
            sleep(DISCOVERY_INTERVAL).await;
        }
    };
    // A command that was killed may have left its lock on a table without an index.
    let free_locks = async {
        loop {
            catalog.free_abandoned_locks(None);
            sleep(DISCOVERY_INTERVAL).await;
        }
    };
    tokio::select! {
        () = free_locks => {}
        () = shutdown => stop.cancel(),
        () = discover => {}
    }
    let handover = timeout(HANDOVER_TIMEOUT, futures::future::join_all(followed.into_values()));
    _ = tokio::join!(handover, timeout(HANDOVER_TIMEOUT, drops.leave()), catalog.close());
    Ok(())
}

/// Works on one table until it or its index is dropped, or until `stop`.
async fn follow(
    catalog: Catalog,
    name: TableName,
    machine: Arc<Machine>,
    drops: Arc<Drops>,
    timing: Timing,
    stop: CancellationToken,
) {
    let mut backoff = Backoff::default();
    let open = async {
        loop {
            match Site::open(&catalog, &name, &machine, timing).await {
                Ok(site) => {
                    drops.look_after(&name).await;
                    return site;
                }
                Err(error) => tracing::warn!(%error, "cannot open the index"),
            }
            backoff.wait().await;
        }
    };
    let Some(Some(site)) = stop.run_until_cancelled(open).await else { return };
    // Its own task, so that claims stay alive while the planner compares long lists of files.
    let worker = AbortOnDropHandle::new(tokio::spawn(work::serve(site.clone()).in_current_span()));
    let was_dropped = tokio::select! {
        () = stop.cancelled() => false,
        () = site.follow() => true,
        never = plan_in_turn(&site) => match never {},
    };
    drop(worker);
    if was_dropped {
        // Until this indexer has objected, only its lease keeps a clone from purging the index.
        if drops.look_after(&name).await
            && let Err(error) = Lease(&site).release().await
        {
            tracing::debug!(%error, "cannot hand the lease over");
        }
        // Its own task, since the table may get a new index meanwhile.
        let removal = async move { site.remove_late_files().await };
        tokio::spawn(stop.run_until_cancelled_owned(removal).in_current_span());
    } else if let Err(error) = Lease(&site).release().await {
        tracing::warn!(%error, "cannot hand the lease over");
    }
}

/// Plans whenever this indexer holds the lease.
async fn plan_in_turn(site: &Arc<Site>) -> Infallible {
    let (lease, unfinished) = (Lease(site), Unfinished::default());
    let (mut backoff, mut was_ousted) = (Backoff::default(), false);
    loop {
        let acquired = tokio::select! {
            acquired = lease.acquire(was_ousted) => acquired,
            never = unfinished.lapse(site) => match never {},
        };
        if let Err(error) = acquired {
            tracing::warn!(%error, "cannot take the lease");
            backoff.wait().await;
            continue;
        }
        tracing::info!("this indexer is now the planner");
        site.is_planner.store(true, Ordering::Relaxed);
        site.stir();
        let planner = Planner::new(site.clone(), unfinished.clone());
        let planning = site.machine.plan(planner.clone().run());
        let gave_up = tokio::select! {
            () = lease.keep(|| planner.progress()) => false,
            _ = planning => true,
        };
        site.is_planner.store(false, Ordering::Relaxed);
        tracing::info!("this indexer is no longer the planner");
        was_ousted = !gave_up;
        if gave_up {
            // Another indexer may reach what this one cannot.
            lease.release().await.ok();
            tokio::join!(backoff.wait(), sleep(OTHERS_TURN));
        }
    }
}
