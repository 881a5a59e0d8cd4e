//! The planner's records: of versions and pins in the table, and of the table's history in the index.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakepin_version::Publisher;
use tokio::time::sleep;

use super::{CHORE_PAUSE, complain};
use crate::backoff::Backoff;
use crate::site::Site;

/// A first page may wait for its pin, so this is part of its latency.
const READERS_PAUSE: Duration = Duration::from_millis(400);

/// A resting index lets so many of those pass between two looks. That leaves time for the pin
/// within a query's default deadline.
const RESTING_PAUSES: u32 = 5;

/// Does each chore whenever it is due. None waits for another.
pub async fn run(site: &Site, publisher: &Publisher) -> Infallible {
    let tend = async {
        loop {
            sleep(site.timing.commit_gap.min(CHORE_PAUSE) / 4).await;
            complain("record the index in the table", publisher.tend().await.map_err(Into::into));
        }
    };
    let hear = async {
        loop {
            for _ in 0..RESTING_PAUSES {
                sleep(READERS_PAUSE).await;
                if !site.is_resting() {
                    break;
                }
            }
            let heard = publisher.hear_readers().await;
            let heard = heard.map(|has_rung| _ = has_rung.then(|| site.stir()));
            complain("keep snapshots for their readers", heard.map_err(Into::into));
        }
    };
    tokio::select! {
        never = write_down_history(site, publisher) => never,
        never = report_stalls(site, publisher) => never,
        never = tend => never,
        never = hear => never,
    }
}

/// Copies what the table may lose, as soon as it changes.
async fn write_down_history(site: &Site, publisher: &Publisher) -> Infallible {
    let (mut tables, mut tried) = (site.table.subscribe(), HashSet::new());
    let mut backoff = Backoff::default();
    loop {
        match publisher.look_up_reigns(&mut tried).await {
            Ok(true) => {}
            Ok(false) => {
                backoff = Backoff::default();
                sleep(site.timing.commit_gap.min(CHORE_PAUSE) / 4).await;
                tables.changed().await.ok();
            }
            Err(error) => {
                complain("write down the table's history", Err(error.into()));
                backoff.wait().await;
            }
        }
    }
}

/// Keeps telling the lease whether our commits get through.
async fn report_stalls(site: &Site, publisher: &Publisher) -> Infallible {
    let flag = scopeguard::guard(&site.is_stalled, |flag| flag.store(false, Relaxed));
    loop {
        flag.store(publisher.is_stalled(), Relaxed);
        sleep(CHORE_PAUSE).await;
    }
}
