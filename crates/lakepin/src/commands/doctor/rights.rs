//! What the catalog lets us do, found by trying it.

use iceberg::spec::{MAIN_BRANCH, SnapshotReference, SnapshotRetention};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error, Risk, Table, is_ignored_in_tables};
use lakepin_version::{Index, fears_a_past_writer, leaves_a_gap, may_tag};

use super::catalog::{EXPIRY_REMEDY, UNPROTECTED};
use super::{Check, Finding};
use crate::commands::index::obstacle_to_commits;

const PROBE_PROPERTY: &str = "lakepin-doctor";
const COMMIT_TRIES: usize = 5;

/// Indexers and nodes find tables by listing the catalog.
pub async fn listing(catalog: &Catalog, table: &Table) -> Finding {
    let check = Check("listing");
    let namespace = table.name.namespace.join(".");
    let remedy =
        format!("let indexers and nodes list the namespaces, and the tables of {namespace}");
    let is_it = |name: &lakepin_lake::TableName| {
        name.to_string().eq_ignore_ascii_case(&table.name.to_string())
    };
    match catalog.list_tables().await {
        Ok(names) if names.iter().any(is_it) => check.ok("the catalog lists the table"),
        Ok(_) => check.fault("the catalog does not list the table, so no indexer finds it", remedy),
        Err(error) => check.fault(format!("no indexer can find the table: {error}"), remedy),
    }
}

/// The table's properties that other engines follow to reach the store, and that we do not.
pub fn ignored_properties(table: &Table) -> Option<Finding> {
    let keys = table.metadata.properties().keys().filter(|key| is_ignored_in_tables(key));
    let mut keys: Vec<_> = keys.map(String::as_str).collect();
    keys.sort_unstable();
    (!keys.is_empty()).then(|| {
        Check("properties").warning(
            format!("ignored, since any writer of the table can set them: {}", keys.join(", ")),
            "if the store needs them, give them with --catalog-property",
        )
    })
}

/// What the catalog does with our commits. An index shows by itself which of them it takes.
pub async fn commits(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    is_copy: bool,
) -> Option<Finding> {
    let check = Check("commits");
    if let Some((cause, remedy)) = index.and_then(obstacle_to_commits) {
        let finding = format!("lakepin makes no commits to the table, {UNPROTECTED}: {cause}");
        return Some(check.warning(finding, format!("{remedy}. Until then, {EXPIRY_REMEDY}")));
    }
    match catalog.checks_commits(&table.name).await {
        Ok(false) => Some(check.warning(
            format!("the metastore lacks HIVE-26882, so indexers set no tags, {UNPROTECTED}"),
            format!("upgrade it, for example to Hive 2.3.10 or 4, or {EXPIRY_REMEDY}"),
        )),
        _ if index.is_some() => None,
        Err(error) => Some(refusal(error)),
        _ if is_copy => Some(check.ok("not tried, since the table is a copy")),
        // It may be a copy all the same, whose original needs those files.
        _ if table.deletes_metadata_files() => {
            Some(check.ok("not tried, since each gets an old metadata file deleted"))
        }
        Ok(true) => Some(match fears_a_past_writer(catalog, table).await {
            Ok(false) => trial(catalog, table).await,
            Ok(true) => refusal(Error::Denied(Risk::OldTrino.to_string())),
            Err(error) => check
                .fault(format!("cannot tell whether a commit is safe: {error}"), "run this again"),
        }),
    }
}

/// Sets a property and a tag as `index create` would, and removes them again.
async fn trial(catalog: &Catalog, table: &Table) -> Finding {
    let check = Check("commits");
    let tag = format!("{PROBE_PROPERTY}-{}", ObjectId::random());
    let tagging = tag_update(table, &tag).filter(|_| may_tag(table));
    let mut outcome = probe(catalog, table, &tag, tagging.clone()).await;
    if tagging.is_some() && matches!(outcome, Err(Error::Denied(_))) {
        outcome = probe(catalog, table, &tag, None).await;
    }
    match outcome {
        Ok(true) => check.ok("the catalog takes our properties and tags"),
        Ok(false) if tagging.is_none() => check.ok("the catalog takes our properties"),
        Ok(false) => check.warning(
            format!("the catalog takes our properties but no tags, {UNPROTECTED}"),
            format!("an index works without tags: {EXPIRY_REMEDY}. `lakepin keep` needs them"),
        ),
        Err(error) => refusal(error),
    }
}

fn refusal(error: Error) -> Finding {
    let check = Check("commits");
    match error {
        Error::Denied(cause) => check.warning(
            format!("the catalog takes no commit from us ({cause}), {UNPROTECTED}"),
            format!(
                "allow commits of properties and tags. An index also works without: {EXPIRY_REMEDY}, \
                 and give every process the same --index-location or none"
            ),
        ),
        error => check.fault(format!("a trial commit failed: {error}"), "run this again"),
    }
}

fn tag_update(table: &Table, name: &str) -> Option<TableUpdate> {
    let head = table.metadata.current_snapshot()?;
    // If the trial is cut short, no expiry may remove the table's last tag.
    let max_ref_age_ms = Some(i64::MAX);
    let reference =
        SnapshotReference::new(head.snapshot_id(), SnapshotRetention::Tag { max_ref_age_ms });
    Some(TableUpdate::SetSnapshotRef { ref_name: name.to_owned(), reference })
}

/// Returns whether the catalog kept the `tag`.
async fn probe(
    catalog: &Catalog,
    table: &Table,
    tag: &str,
    tagging: Option<TableUpdate>,
) -> Result<bool, Error> {
    let updates = [(PROBE_PROPERTY.to_owned(), String::new())].into();
    let setting = [TableUpdate::SetProperties { updates }].into_iter().chain(tagging);
    let tried = commit(catalog, table, setting.collect()).await?;
    for _ in 1..COMMIT_TRIES {
        let now = catalog.load(&table.name).await?;
        let (r#ref, snapshot_id) = (MAIN_BRANCH.to_owned(), now.metadata.current_snapshot_id());
        let is_head = vec![TableRequirement::RefSnapshotIdMatch { r#ref, snapshot_id }];
        match catalog.commit(table, is_head, undoing(table, &now, tag)).await {
            Err(Error::Conflict(_) | Error::CommitUnknown(_)) => {}
            outcome => return outcome.map(|_| tried.refs.contains_key(tag)),
        }
    }
    commit(catalog, table, undoing(table, &catalog.load(&table.name).await?, tag)).await?;
    Ok(tried.refs.contains_key(tag))
}

/// Ends this trial, and any that failed before its end. Our `tag` stays if one of them has left a gap.
fn undoing(before: &Table, now: &Table, tag: &str) -> Vec<TableUpdate> {
    let is_of_a_trial =
        before.refs.keys().any(|name| is_trial_tag(name)) || !leaves_a_gap(before, is_trial_tag);
    let stays = is_of_a_trial && now.refs.contains_key(tag) && leaves_a_gap(now, is_trial_tag);
    if stays {
        tracing::warn!(tag, "this tag must outlast the next expiry: run doctor again after that");
    }
    let tags = now.refs.keys().filter(|name| is_trial_tag(name) && !(stays && *name == tag));
    let removals = tags.map(|name| TableUpdate::RemoveSnapshotRef { ref_name: name.clone() });
    let property = TableUpdate::RemoveProperties { removals: vec![PROBE_PROPERTY.into()] };
    [property].into_iter().chain(removals).collect()
}

fn is_trial_tag(name: &str) -> bool {
    let id = name.strip_prefix(PROBE_PROPERTY).and_then(|rest| rest.strip_prefix('-'));
    id.is_some_and(|id| id.parse::<ObjectId>().is_ok())
}

async fn commit(
    catalog: &Catalog,
    table: &Table,
    updates: Vec<TableUpdate>,
) -> Result<Table, Error> {
    for _ in 1..COMMIT_TRIES {
        match catalog.commit(table, Vec::new(), updates.clone()).await {
            Err(Error::Conflict(_) | Error::CommitUnknown(_)) => {}
            outcome => return outcome,
        }
    }
    catalog.commit(table, Vec::new(), updates).await
}
