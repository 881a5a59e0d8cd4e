//! The index: whether it keeps up, and whether its files are safe where they lie.

use std::time::Duration;

use indicatif::HumanDuration;
use itertools::Itertools;
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_version::{Index, Root};

use super::lag::{self, SLOW_LAG};
use super::{Check, Finding};
use crate::commands::index::{bind_command, progress, unaccepted_move};
use crate::commands::vectorless::Vectorless;
use crate::commands::{refusals, shell_word};

/// Past this, nodes refuse queries.
const REFUSED_LAG: Duration = Duration::from_secs(60);
const USUAL_PERCENT_WITHOUT_VECTOR: u64 = 10;

/// `original` is the indexed table of which `table` is a copy, if it is one.
pub async fn check(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    original: Option<TableName>,
) -> Vec<Finding> {
    let Some(index) = index else {
        let name = shell_word(&table.name.to_string());
        let remedy = format!(
            "lakepin index create {name} --vector … --text … --filter …, or `lakepin index bind \
             {name}` if it has lost its own"
        );
        let why = original
            .map(|it| format!(": it counts as a copy of {it}, whose index it does not share"));
        let finding = format!("the table has no index{}", why.unwrap_or_default());
        return vec![Check("indexer").warning(finding, remedy)];
    };
    let is_at_work = progress(&index.store).await.is_some();
    let lag = lag::measure(catalog, index).await;
    let mut findings = vec![
        indexer(index, lag, is_at_work),
        binding(index),
        location(table, &index.registration.location),
    ];
    let moved = unaccepted_move(index);
    findings.extend(moved.map(|(finding, remedy)| Check("folders").warning(finding, remedy)));
    findings.extend(lost_tags(index));
    findings.extend(refused_tag(index).await);
    findings.extend(vectors(index).await.unwrap_or_default());
    findings
}

fn binding(index: &Index) -> Finding {
    let binding = &index.registration.binding;
    let (check, bind) = (Check("binding"), bind_command(index));
    let at_address = format!("run `{bind}` there, with --add if the earlier address stays in use");
    if !index.is_bound() {
        let finding = "this catalog address is not bound, so `alter` and `drop` are refused";
        check.warning(finding, format!("unless it leads to a clone, {at_address}"))
    } else if !binding.has_name(&index.table.name) {
        let remedy = format!("if the index is this table's own, run `{bind}`");
        check.warning("the index is not bound to this name", remedy)
    } else if index.state.planner.as_ref().is_some_and(|it| !binding.has_address(it)) {
        let finding = "the last indexer used a catalog address that is not bound";
        check.warning(finding, format!("stop it if that leads to a clone, or else {at_address}"))
    } else {
        check.ok("the index is bound to this name and catalog address")
    }
}

/// The first kept name whose files lie where the table may have none.
async fn refused_tag(index: &Index) -> Option<Finding> {
    for tag in lakepin_version::kept(&index.table) {
        if let Ok(Some(cause)) = refusals::of_tag(index, &tag.name).await {
            return Some(Check("kept").warning(
                format!("queries on {} are refused: {cause}", shell_word(&tag.name)),
                "accept the table's earlier folders with `lakepin index folders`",
            ));
        }
    }
    None
}

fn lost_tags(index: &Index) -> Option<Finding> {
    let names: Vec<_> = index.lost_tags().into_iter().map(|(name, _)| shell_word(name)).collect();
    (!names.is_empty()).then(|| {
        Check("kept").warning(
            format!("the table has lost these kept tags: {}", names.join(", ")),
            "keep each again before its snapshot expires: `lakepin keep --list` shows them. `lakepin keep \
             --release` forgets a lost name",
        )
    })
}

/// The indexes beside this table's whose own table is gone. Other checks name a lack of rights.
pub async fn orphans(catalog: &Catalog, table: &Table) -> Option<Finding> {
    let folder = catalog.index_location_of(table.metadata.location())?;
    let found =
        lakepin_version::orphans(catalog, &table.storage_for(&folder), &folder).await.ok()?;
    let ours = found.iter().filter(|orphan| orphan.is_ours || orphan.is_in_doubt);
    let choice = match found.iter().any(|orphan| orphan.is_in_doubt) {
        true => String::new(),
        false => {
            format!(" --delete {}", ours.clone().map(|it| format!("--index {}", it.id)).join(" "))
        }
    };
    let names: Vec<_> =
        ours.filter_map(|orphan| Some(orphan.table.as_ref()?.to_string())).collect();
    (!names.is_empty()).then(|| {
        Check("orphans").warning(
            format!(
                "{folder} still holds the words and codes of tables that seem to be gone. Before you \
                 remove those, make sure that the catalog does not just hide them from you: {}",
                names.join(", ")
            ),
            format!("lakepin index orphans {}{choice}", shell_word(&folder)),
        )
    })
}

/// Other checks name the trouble if the version cannot be read.
async fn vectors(index: &Index) -> Option<Vec<Finding>> {
    let store = &index.store;
    let (check, root) = (Check("vectors"), store.header::<Root>(index.current()?.root).await.ok()?);
    let strays = root.describe_strays(store).await.ok()?.into_iter();
    let strays = strays.map(|found| check.warning(found, "rewrite or delete those rows"));
    let without_vector = Vectorless::count(&root, store).await.unwrap_or_default();
    let without_vector = without_vector.into_iter().map(|found| {
        if found.rows * 100 <= found.of_rows * USUAL_PERCENT_WITHOUT_VECTOR {
            return check.ok(found);
        }
        let remedy = "have every writer fill that column, and fill it in those rows";
        check.warning(format!("{found}, so no search of it finds them"), remedy)
    });
    Some(strays.chain(without_vector).collect())
}

fn indexer(index: &Index, lag: Option<Duration>, is_at_work: bool) -> Finding {
    let check = Check("indexer");
    if let Some(error) = &index.state.error {
        let remedy = "remove that cause, or `lakepin index alter`. Indexers keep trying";
        return check.fault(format!("failing: {}", error.message), remedy);
    }
    let remedy = if is_at_work {
        "wait, or start more indexers. `lakepin index status` shows whether they make progress"
    } else {
        "start `lakepin indexer`, or read its log"
    };
    if index.current().is_none() {
        return check.fault("no version is published yet, so queries are refused", remedy);
    }
    let behind =
        |lag| format!("a commit has waited at least {} for its version", HumanDuration(lag));
    match lag {
        Some(lag) if lag > REFUSED_LAG => {
            check.fault(behind(lag) + ", so queries are refused", remedy)
        }
        Some(lag) if lag > SLOW_LAG => check.warning(behind(lag), remedy),
        None => check.ok("the table's head is indexed"),
        Some(lag) => check.ok(behind(lag)),
    }
}

fn location(table: &Table, location: &str) -> Finding {
    let check = Check("location");
    if !lakepin_lake::is_within(location, table.metadata.location()) {
        return check.ok("the index lies outside the table's folder");
    }
    check.fault(
        format!("{location} is inside the table's folder, where orphan removal deletes it"),
        "drop the index and create it with an --index-location outside, or never remove orphans",
    )
}
