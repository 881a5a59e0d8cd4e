//! `lakepin index bind`.

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{BindOptions, Index};

use crate::commands::{announce, shell_word};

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
}

pub async fn run(args: Args, catalog: &Catalog, names_location: bool) -> anyhow::Result<()> {
    let Args { table, index, add } = args;
    let options = BindOptions { index, adds: add, names_location };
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
    super::commits::announce_mode(catalog, &index).await;
    Ok(())
}

/// The command that binds `index` to its table.
pub fn bind_command(index: &Index) -> String {
    format!("lakepin index bind {}", shell_word(&index.table.name.to_string()))
}
