//! The object store, by probing it.

use std::time::{Duration, Instant};

use lakepin_blocks::ObjectId;
use lakepin_lake::{Storage, Table};
use lakepin_version::{IndexState, IndexStore};

use super::{Check, Finding};

const READ_PROBES: usize = 7;
/// A cold query waits for three reads in turn, and should take under 400 ms.
const SLOW_READ: Duration = Duration::from_millis(130);

pub async fn latency(table: &Table) -> Finding {
    let check = Check("store");
    let mut times = Vec::new();
    for _ in 0..READ_PROBES {
        let started = Instant::now();
        if let Err(error) = table.storage.get_range(&table.metadata_location, 0..1).await {
            return check.fault(error, "check the AWS_* variables and the right to read the table");
        }
        times.push(started.elapsed());
    }
    times.sort();
    let median = times[READ_PROBES / 2];
    let finding = format!("a small read takes {} ms", median.as_millis());
    if median <= SLOW_READ {
        return check.ok(finding);
    }
    check.warning(
        finding + ", and a query waits for one to four in turn",
        "run the nodes in the store's region, with a --cache-disk that holds the index",
    )
}

/// Writes one small file in the index's folder, and removes it.
pub async fn conditional_writes(table: &Table, state: Option<&IndexState>) -> Option<Finding> {
    let (check, store) = (Check("writes"), IndexStore::new(table, &state?.definition));
    let probe = format!("{}/doctor-{}", store.location(), ObjectId::random());
    Some(match refuses_a_second_write(store.storage(), &probe).await {
        Ok(true) => check.ok("the index's folder takes conditional writes"),
        Ok(false) => check.warning(
            "the store ignores If-None-Match or If-Match, so one indexer can undo the work of another",
            "run one indexer, or use a store with conditional writes",
        ),
        Err(error) => check.warning(
            format!("cannot write and delete in the index's folder: {error}"),
            "indexers need that right, and query nodes do without: run this with an indexer's keys",
        ),
    })
}

async fn refuses_a_second_write(storage: &Storage, probe: &str) -> lakepin_lake::Result<bool> {
    let first = storage.replace(probe, "first".into(), None).await?;
    let later = async {
        let over_any = storage.replace(probe, "second".into(), None).await?;
        let over_first = storage.replace(probe, "third".into(), first.as_ref()).await?;
        let over_third = storage.replace(probe, "fourth".into(), first.as_ref()).await?;
        Ok(over_any.is_none() && over_first.is_some() && over_third.is_none())
    };
    let refuses = later.await;
    storage.delete(probe).await?;
    refuses
}
