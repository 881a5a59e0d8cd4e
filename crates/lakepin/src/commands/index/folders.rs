//! `lakepin index folders`: where an index may read its table's files.

use lakepin_lake::{Catalog, TableName};
use lakepin_version::Index;

use crate::commands::{announce, shell_word};

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Accept this folder. The table's writers can then have any Parquet file in it served
    #[arg(long, value_name = "FOLDER")]
    add: Vec<String>,
    /// Withdraw this folder and those within it. Snapshots with files there are then refused
    #[arg(long, value_name = "FOLDER")]
    remove: Vec<String>,
    /// Change them although no indexer can confirm that this catalog is no clone
    #[arg(long)]
    unwitnessed: bool,
}

pub async fn run(args: Args, catalog: &Catalog) -> anyhow::Result<()> {
    let Args { table, add, remove, unwitnessed } = args;
    if !add.is_empty() || !remove.is_empty() {
        lakepin_version::change_folders(catalog, &table, [&add, &remove], unwitnessed).await?;
    }
    let index = Index::load(catalog, &table).await?;
    let folders = index.folders();
    folders.all.iter().for_each(|folder| announce(format_args!("{}", shell_word(folder))));
    folders
        .metadata
        .iter()
        .for_each(|folder| announce(format_args!("{} (no rows)", shell_word(folder))));
    if let Some((cause, remedy)) = unaccepted_move(&index) {
        eprintln!("{cause}: {remedy}");
    }
    Ok(())
}

/// Where the table now lies, if its index may not read there, and the remedy.
pub fn unaccepted_move(index: &Index) -> Option<(String, String)> {
    let folders = index.table.storage.unaccepted_folders();
    let words: Vec<_> = folders.iter().map(|folder| shell_word(folder).to_string()).collect();
    let table = shell_word(&index.table.name.to_string()).to_string();
    let cause = format!("the table now lies in {}, where its index may not read", words.join(", "));
    let remedy = format!(
        "if it holds nothing that the table's readers may not see, run `lakepin index folders {table} --add {}`",
        words.join(" --add ")
    );
    (!folders.is_empty()).then_some((cause, remedy))
}
