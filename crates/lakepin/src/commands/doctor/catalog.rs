//! The catalog, and the tags and snapshots that it keeps.

use std::time::Duration;

use lakepin_lake::Table;
use lakepin_version::{IndexState, Tag};

use super::{Check, Finding};

/// Each commit waits for a few loads before it is searchable.
const SLOW_LOAD: Duration = Duration::from_secs(1);
/// Every commit writes, and every watcher parses, the list of all snapshots.
const MANY_SNAPSHOTS: usize = 2_000;
/// How S3 Tables ends the names of the buckets that hold its tables.
const S3_TABLES_SUFFIX: &str = "--table-s3";

pub fn check(table: &Table, state: Option<&IndexState>, load_time: Duration) -> Vec<Finding> {
    let mut findings = vec![kind_and_speed(table, load_time), snapshots(table)];
    findings.extend(state.and_then(|state| tags(table, state)));
    findings
}

fn kind_and_speed(table: &Table, load_time: Duration) -> Finding {
    let check = Check("catalog");
    let bucket = table.metadata.location().split('/').nth(2).unwrap_or_default();
    let speed = format!("loads the table in {} ms", load_time.as_millis());
    if bucket.ends_with(S3_TABLES_SUFFIX) {
        check.fault(
            "the table is in S3 Tables, where any tag stops snapshot expiry, and an index needs tags",
            "keep the table in an ordinary bucket, or do not index it",
        )
    } else if load_time > SLOW_LOAD {
        check.warning(speed + ", which delays each commit's rows", "run closer to the catalog")
    } else {
        check.ok(speed)
    }
}

fn snapshots(table: &Table) -> Finding {
    let (check, count) = (Check("snapshots"), table.metadata.snapshots().len());
    let finding = format!("{count} retained");
    if count <= MANY_SNAPSHOTS {
        return check.ok(finding);
    }
    check.warning(
        finding + ": each slows every commit, and keeps an index version",
        "expire old snapshots. `lakepin keep` protects those that you need",
    )
}

fn tags(table: &Table, state: &IndexState) -> Option<Finding> {
    state.current?.snapshot_id?;
    let (check, tags) = (Check("tags"), lakepin_version::tags(table));
    let stale: Vec<_> = tags.iter().filter(|tag| tag.is_stale()).map(|tag| &*tag.name).collect();
    let has_no_age = |tag: &Tag| tag.expires_at_ms.is_none();
    Some(if !tags.iter().any(|tag| tag.is_guard) {
        check.fault(
            "the lakepin-head tag is gone, so expiry can delete files that queries are reading",
            "an indexer sets it with its next commit. If it stays away, the catalog drops tags or \
             a job removes them: use a catalog that keeps tags, and spare those named lakepin-*",
        )
    } else if !stale.is_empty() {
        check.fault(
            format!("past their maximum age, and holding expiry back: {}", stale.join(", ")),
            "start `lakepin indexer`, which removes them, or run `lakepin index drop`",
        )
    } else if tags.iter().any(has_no_age) {
        check.warning(
            "the catalog drops tags' maximum ages, so ours never lapse if no indexer runs",
            "run `lakepin index drop` before you stop the indexers for good",
        )
    } else {
        check.ok(format!("{} of lakepin's, none stale", tags.len()))
    })
}
