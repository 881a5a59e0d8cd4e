//! What the catalog lets us do.

use lakepin_lake::{Catalog, Table, is_ignored_in_tables};
use lakepin_version::{Error, Index, Withheld};

use super::catalog::UNPROTECTED;
use super::{Check, Finding};
use crate::commands::index::{EXPIRY_REMEDY, ONCE_UPGRADED};
use crate::commands::shell_word;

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

/// Whether lakepin commits to the table, and whether that is what the operator has asked for.
pub async fn commits(catalog: &Catalog, index: Option<&Index>) -> Option<Finding> {
    let (check, index) = (Check("commits"), index?);
    let (table, name) = (&index.table.name, shell_word(&index.table.name.to_string()));
    if let Err(error @ Error::Undecided(_)) = index.require_a_choice().await {
        let remedy = "choose, since indexers of this release do not work on the table until then";
        return Some(check.fault(error, remedy));
    }
    Some(match index.withheld() {
        Some(_) if let Ok(Some(choice)) = index.noted_choice().await => {
            check.ok(format!("{choice} {ONCE_UPGRADED}"))
        }
        Some(Withheld::NoConsent) if index.has_stale_traces() => check.warning(
            "commits have ended, but the table still records the index, so `alter` and `drop` are refused",
            format!("run `lakepin index commits {name} on` or `off`"),
        ),
        Some(Withheld::NoConsent) => check.ok("off: lakepin leaves the table as it is"),
        Some(withheld) => check.warning(
            format!("lakepin makes no commits to the table, {UNPROTECTED}: {}", withheld.cause()),
            format!(
                "{}. Or run `lakepin index commits {name} off`, and {EXPIRY_REMEDY}",
                withheld.remedy(&name)
            ),
        ),
        None if catalog.checks_commits(table).await == Ok(false) => check.warning(
            format!("the metastore lacks HIVE-26882, so indexers set no tags, {UNPROTECTED}"),
            format!("upgrade it, for example to Hive 2.3.10 or 4, or {EXPIRY_REMEDY}"),
        ),
        None => check.ok("on: tags protect running queries from expiry"),
    })
}
