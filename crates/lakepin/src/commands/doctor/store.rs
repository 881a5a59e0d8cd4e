//! The object store, by probing it.

use std::time::{Duration, Instant};

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error, FileLook, Revision, Storage, Table};
use lakepin_version::Index;

use super::{Check, Finding, buckets};

const READ_PROBES: usize = 7;
/// A cold query waits for three reads in turn, and should take under 400 ms.
const SLOW_READ: Duration = Duration::from_millis(130);

pub async fn latency(table: &Table) -> Finding {
    let check = Check("store");
    let mut times = Vec::new();
    for _ in 0..READ_PROBES {
        let started = Instant::now();
        if let Err(error) = table.storage.get_range(&table.metadata_location, 0..1).await {
            return check.fault(error, "check the credentials, and the right to read the table");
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

/// Writes, lists, reads and removes one small file where the index is, or would be.
pub async fn writes(catalog: &Catalog, table: &Table, index: Option<&Index>) -> Vec<Finding> {
    let (check, own) = (Check("writes"), table.metadata.location());
    let folder = index.map(|index| index.registration.location.clone());
    let Some(folder) = folder.or_else(|| catalog.index_location_of(own)) else {
        return vec![
            check.fault(format!("there is no room beside {own}"), "give --index-location"),
        ];
    };
    let (storage, probe) =
        (table.storage_for(&folder), format!("{folder}/doctor-{}", ObjectId::random()));
    let mut of_bucket = Vec::new();
    let outcome = try_every_call(&storage, &probe, &mut of_bucket).await;
    storage.delete_empty_folder(&probe);
    let finding = match outcome {
        Ok(Conditions::Kept) => check.ok("the index's folder takes conditional writes"),
        Ok(Conditions::AlwaysFail) => check.fault(
            "the store refuses a write whose If-None-Match or If-Match holds, so no version can be published",
            "give an --index-location in a store with conditional writes",
        ),
        Ok(Conditions::Ignored) => check.warning(
            "the store ignores If-None-Match or If-Match, so one indexer can undo the work of another",
            "run one indexer, or use a store with conditional writes",
        ),
        // S3 wants a checksum with each write to such a bucket, and names the cause.
        Err((_, error)) if error.to_string().contains("Object Lock") => check.fault(
            format!("the bucket of {folder} has a default Object Lock retention, which would keep every heartbeat: {error}"),
            "give an --index-location in a bucket without Object Lock",
        ),
        Err((call, error)) if index.is_some() => check.warning(
            format!("cannot {call} in the index's folder: {error}"),
            "indexers need that right, and query nodes do without: run this with an indexer's keys",
        ),
        Err((call, error)) => check.fault(
            format!("cannot {call} in {folder}, where the index would go: {error}"),
            "allow reading, writing, listing and deleting there, or give an --index-location that does",
        ),
    };
    [finding].into_iter().chain(of_bucket).collect()
}

/// What a store does with the conditions of writes.
enum Conditions {
    Kept,
    Ignored,
    AlwaysFail,
}

/// Says what becomes of conditions, or else which kind of call failed. It adds findings `of_bucket`.
async fn try_every_call(
    storage: &Storage,
    folder: &str,
    of_bucket: &mut Vec<Finding>,
) -> Result<Conditions, (&'static str, Error)> {
    let (file, failed) = (format!("{folder}/probe"), |call| move |error| (call, error));
    let calls = async {
        let conditions = try_conditions(storage, &file).await.map_err(failed("write"))?;
        storage.put(&file, "last".into()).await.map_err(failed("write"))?;
        storage.get(&file).await.map_err(failed("read"))?;
        storage.list(folder).await.map_err(failed("list"))?;
        *of_bucket =
            buckets::of_index(storage, &file).await.map_err(failed("read or upload parts"))?;
        Ok(conditions)
    };
    let outcome = calls.await;
    let deleted = storage.delete(&file).await.map_err(failed("delete"));
    outcome.and_then(|conditions| deleted.map(|()| conditions))
}

async fn try_conditions(storage: &Storage, probe: &str) -> lakepin_lake::Result<Conditions> {
    let first = write(storage, probe, "first", None).await?;
    let over_any = write(storage, probe, "second", None).await?;
    let over_first = write(storage, probe, "third", first.as_ref()).await?;
    let over_third = write(storage, probe, "fourth", first.as_ref()).await?;
    Ok(match [first, over_any, over_first, over_third].map(|written| written.is_some()) {
        [true, false, true, false] => Conditions::Kept,
        [false, ..] | [_, false, false, _] => Conditions::AlwaysFail,
        _ => Conditions::Ignored,
    })
}

/// None if the write has not landed. One whose reply was lost is repeated, and the repeat is refused.
async fn write(
    storage: &Storage,
    file: &str,
    text: &'static str,
    over: Option<&Revision>,
) -> lakepin_lake::Result<Option<Revision>> {
    if let Some(written) = storage.replace(file, text.into(), over).await? {
        return Ok(Some(written));
    }
    Ok(match storage.get_if_changed(file, None).await {
        Ok(FileLook::Changed(bytes, revision)) if bytes == text => Some(revision),
        _ => None,
    })
}
