//! The catalog, and the tags and snapshots that it keeps.

use std::time::Duration;

use lakepin_lake::{Catalog, Table};
use lakepin_version::{Index, OwnTag, SAFE_REMOVAL, ageing_guard, last_guard, may_tag};

use super::{Check, Finding};
use crate::commands::index::{EXPIRY_REMEDY, last_guards_remedy};
use crate::commands::shell_word;

/// Each commit waits for a few loads before it is searchable.
const SLOW_LOAD: Duration = Duration::from_secs(1);
/// Every commit writes, and every watcher parses, the list of all snapshots.
const MANY_SNAPSHOTS: usize = 2_000;
pub const UNPROTECTED: &str = "so expiry can delete files that queries are reading";

pub fn check(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    load_time: Duration,
) -> Vec<Finding> {
    let mut findings = vec![kind_and_speed(table, load_time), snapshots(table)];
    findings.extend(guard(table, index).or_else(|| tags(catalog, index?)));
    findings
}

fn kind_and_speed(table: &Table, load_time: Duration) -> Finding {
    let check = Check("catalog");
    let speed = format!("loads the table in {} ms", load_time.as_millis());
    if !may_tag(table) {
        Check("s3 tables").warning(
            "the table is in S3 Tables, which holds no other files, and where any tag stops expiry",
            format!("give an --index-location in an ordinary bucket. Since lakepin sets no tags there, {EXPIRY_REMEDY}"),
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

fn guard(table: &Table, index: Option<&Index>) -> Option<Finding> {
    let (check, name) = (Check("tags"), shell_word(&table.name.to_string()));
    let is_endless = |tag: &lakepin_version::KeptTag| tag.expires_at_ms.is_none();
    if let Some(guard) = ageing_guard(table)
        && !lakepin_version::kept(table).iter().any(is_endless)
    {
        return Some(check.fault(
            format!("{} can age out, which can cost the table rows", guard.name),
            format!(
                "before the next expiry, run `lakepin index commits {name} off`, or `on` with an \
                 indexer running. Or remove the tag, but {SAFE_REMOVAL}"
            ),
        ));
    }
    if let Some(trial) = lakepin_version::tags(table).into_iter().find(OwnTag::is_of_a_trial)
        && last_guard(table).is_none()
        && index.is_none()
    {
        let remedy = format!("run `lakepin index commits {name} off`");
        return Some(check.warning(format!("{} has outlived its trial", trial.name), remedy));
    }
    // A copy's guard names its original's index, and has a finding of its own.
    let left = last_guard(table).filter(|_| !index.is_some_and(Index::may_commit))?;
    let outlived = if index.is_some() { "lakepin's commits" } else { "its index" };
    let remedy = last_guards_remedy(&table.name, index.is_some());
    Some(check.warning(format!("{} has outlived {outlived}", left.name), remedy))
}

fn tags(catalog: &Catalog, index: &Index) -> Option<Finding> {
    let table = &index.table;
    let (check, tags) = (Check("tags"), lakepin_version::tags(table));
    if !index.may_commit() {
        let names: Vec<_> = tags.iter().map(|tag| &*tag.name).collect();
        let finding =
            format!("without commits these stay, and hold expiry back: {}", names.join(", "));
        let name = shell_word(&table.name.to_string());
        let remedy = format!("run `lakepin index commits {name} on`, or `off --remove-guard`");
        return (!names.is_empty()).then(|| check.warning(finding, remedy));
    }
    index.current()?.snapshot_id.filter(|_| may_tag(table))?;
    // Where the catalog stamps commits, an indexer leaves a pin until the writers' next snapshot.
    let is_due = |tag: &&OwnTag| tag.is_stale() && (tag.is_guard || !catalog.stamps_commits());
    let stale: Vec<_> = tags.iter().filter(is_due).map(|tag| &*tag.name).collect();
    Some(if !tags.iter().any(|tag| tag.is_guard) {
        check.warning(
            format!("the lakepin-head tag is gone, {UNPROTECTED}"),
            format!(
                "an indexer sets it with its next commit. If it stays away, the catalog takes no \
                 tags or a job removes those named lakepin-*: {EXPIRY_REMEDY}"
            ),
        )
    } else if !stale.is_empty() {
        check.fault(
            format!("past their maximum age, and holding expiry back: {}", stale.join(", ")),
            format!(
                "start `lakepin indexer`, which removes them, or run `lakepin index drop`. If indexers \
                 cannot commit to this catalog, remove them with an engine, but {SAFE_REMOVAL}"
            ),
        )
    } else {
        check.ok(format!("{} of lakepin's, none overdue", tags.len()))
    })
}
