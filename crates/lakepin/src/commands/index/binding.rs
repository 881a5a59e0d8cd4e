//! `lakepin index bind`, and what a binding means for lakepin's commits.

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{BindOptions, Index};

use crate::commands::{announce, shell_word};

const COST: &str = "so expiry can delete files that queries are reading. Let it spare every snapshot \
    that was the head in the last five minutes";

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// The index, if the table could have several. The refusal lists them
    #[arg(long, value_name = "ID")]
    index: Option<ObjectId>,
    /// Leave the catalog's other addresses bound
    #[arg(long)]
    add: bool,
    #[command(flatten)]
    consent: Consent,
}

#[derive(clap::Args)]
pub struct Consent {
    /// Commit to the table although it deletes its old metadata files. Give this only if no copy or
    /// clone of it shares them
    #[arg(long)]
    pub allow_commits: bool,
}

pub async fn run(args: Args, catalog: &Catalog, names_location: bool) -> anyhow::Result<()> {
    let Args { table, index, add, consent } = args;
    let options =
        BindOptions { index, adds: add, allows_commits: consent.allow_commits, names_location };
    let before = lakepin_version::bind(catalog, &table, options).await?;
    let index = Index::load(catalog, &catalog.listed_name(&table).await).await?;
    let (old, new) = (&before.binding, &index.registration.binding);
    announce(format_args!("bound index {} to {}", before.id, index.table.name));
    if !before.is_live() {
        announce(format_args!("  undoes its drop"));
    } else if let Some(name) = old.name.as_ref().filter(|_| old.name != new.name) {
        announce(format_args!("  takes it from {name}"));
    }
    if old.addresses.iter().any(|address| !new.has_address(address)) {
        announce(format_args!("  unbinds the catalog's other addresses, which --add would leave"));
    }
    warn_without_commits(catalog, &index).await;
    Ok(())
}

/// The command that binds `index` to its table.
pub fn bind_command(index: &Index) -> String {
    format!("lakepin index bind {}", shell_word(&index.table.name.to_string()))
}

/// Why lakepin makes no commits to the table, and how to change that.
pub fn obstacle_to_commits(index: &Index) -> Option<(&'static str, String)> {
    let bind = bind_command(index);
    if let Some(risk) = index.registration.risk_of_commits(&index.table) {
        let consent = if index.table.deletes_metadata_files() { " --allow-commits" } else { "" };
        return Some((risk.cause(), format!("{}, and run `{bind}{consent}`", risk.remedy())));
    }
    if index.is_displaced() {
        let id = index.registration.id;
        return Some((
            "the indexers of another address have put their own index's stamp on it",
            format!(
                "drop one of the two, or if those work in another catalog, run `{bind} --index {id}`"
            ),
        ));
    }
    let was_denied =
        !index.registration.binding.is_stamped && index.registration.binding.allows_commits;
    match index.table.deletes_metadata_files() && !was_denied {
        _ if index.may_commit() => None,
        true => Some((
            "it has write.metadata.delete-after-commit.enabled",
            format!("if no copy or clone shares its metadata files, run `{bind} --allow-commits`"),
        )),
        false => Some((
            "none was allowed when the index was bound",
            format!(
                "once they are, run `{bind}`. On a Hive without HIVE-26882, a late commit could \
                 undo a writer's, so commands need --catalog-property risk-late-commits=true"
            ),
        )),
    }
}

pub async fn warn_without_commits(catalog: &Catalog, index: &Index) {
    let name = &index.table.name;
    if let Some((cause, remedy)) = obstacle_to_commits(index) {
        announce(format_args!("lakepin makes no commits to {name}, since {cause}: {remedy}"));
        announce(format_args!(
            "until then `lakepin keep` cannot work and indexers set no tags, {COST}, and give every \
             process the same --index-location, if any"
        ));
    } else if catalog.checks_commits(name).await == Ok(false) {
        announce(format_args!(
            "indexers make no commits to {name}, since the metastore lacks HIVE-26882. They set no \
             tags, {COST}"
        ));
    }
}
