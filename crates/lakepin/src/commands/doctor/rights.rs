//! What the catalog lets us do, found by trying it.

use iceberg::TableUpdate;
use iceberg::spec::{SnapshotReference, SnapshotRetention};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error, Risk, Table, is_ignored_in_tables};
use lakepin_version::{Index, fears_a_past_writer, may_tag};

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

/// Sets a property and a tag as `index create` would. The tag goes within the same commit, since a table's
/// last tag must not go during an expiry.
async fn trial(catalog: &Catalog, table: &Table) -> Finding {
    let check = Check("commits");
    let tagging = table.metadata.current_snapshot_id().filter(|_| may_tag(table)).map(passing_tag);
    match probe(catalog, table, tagging.clone().unwrap_or_default()).await {
        Ok(()) if tagging.is_some() => {
            check.ok("the catalog takes our properties, and refuses no tag")
        }
        Ok(()) => check.ok("the catalog takes our properties"),
        Err(Error::Denied(_)) if tagging.is_some() => match probe(catalog, table, Vec::new()).await
        {
            Ok(()) => check.warning(
                format!("the catalog takes our properties but no tags, {UNPROTECTED}"),
                format!("an index works without tags: {EXPIRY_REMEDY}. `lakepin keep` needs them"),
            ),
            Err(error) => refusal(error),
        },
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

fn passing_tag(snapshot_id: i64) -> Vec<TableUpdate> {
    let ref_name = format!("{PROBE_PROPERTY}-{}", ObjectId::random());
    let retention = SnapshotRetention::Tag { max_ref_age_ms: Some(i64::MAX) };
    let reference = SnapshotReference::new(snapshot_id, retention);
    let setting = TableUpdate::SetSnapshotRef { ref_name: ref_name.clone(), reference };
    vec![setting, TableUpdate::RemoveSnapshotRef { ref_name }]
}

async fn probe(catalog: &Catalog, table: &Table, tagging: Vec<TableUpdate>) -> Result<(), Error> {
    let updates = [(PROBE_PROPERTY.to_owned(), String::new())].into();
    commit(catalog, table, [vec![TableUpdate::SetProperties { updates }], tagging].concat())
        .await?;
    let removal = TableUpdate::RemoveProperties { removals: vec![PROBE_PROPERTY.into()] };
    commit(catalog, table, vec![removal]).await.map(drop)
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
