//! `lakepin index`: a table's index is declared in the catalog, where indexers and nodes find it.

mod columns;
mod status;
mod wait;

use lakepin_lake::{Catalog, Table, TableName};
use lakepin_version::{Definition, IndexSpec, IndexState};

use super::announce;
use crate::settings::Settings;
use columns::ColumnFlags;
pub use status::progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Declare the index of an existing table
    Create(Declaration),
    /// Show what is indexed and how far, for one table or for all
    Status {
        /// namespace.table
        table: Option<TableName>,
        /// Print one JSON object a table
        #[arg(long)]
        json: bool,
    },
    /// Change an index. Each flag replaces its own part. The old index serves until the new is built
    Alter(Declaration),
    /// Remove an index, with its files, tags and properties. The table's data is untouched
    Drop {
        /// namespace.table
        table: TableName,
    },
}

#[derive(clap::Args)]
pub struct Declaration {
    /// namespace.table
    table: TableName,
    #[command(flatten)]
    columns: ColumnFlags,
    /// Show progress until a version is published
    #[arg(long)]
    wait: bool,
}

pub async fn run(command: Command, settings: &Settings) -> anyhow::Result<()> {
    let catalog = settings.connect().await?;
    match command {
        Command::Create(declaration) => {
            let table = catalog.load(&declaration.table).await?;
            let location = settings.catalog.index_location.clone();
            let empty = IndexSpec { location, ..IndexSpec::default() };
            let spec = declaration.columns.applied_to(empty, table.metadata.current_schema())?;
            let definition = lakepin_version::create(&catalog, &table.name, &spec).await?;
            declaration.conclude(&catalog, &definition).await
        }
        Command::Alter(declaration) => {
            let table = catalog.load(&declaration.table).await?;
            let (state, schema) = (index_of(&table)?, table.metadata.current_schema());
            let latest = state.pending.unwrap_or(state.definition);
            let spec = declaration.columns.applied_to(latest.spec(&table.metadata), schema)?;
            let definition = lakepin_version::alter(&catalog, &table.name, &spec).await?;
            declaration.conclude(&catalog, &definition).await
        }
        Command::Status { table, json } => status::print(&catalog, table, json).await,
        Command::Drop { table } => {
            lakepin_version::drop_index(&catalog, &table).await?;
            announce(format_args!("dropped the index of {table}"));
            Ok(())
        }
    }
}

impl Declaration {
    async fn conclude(&self, catalog: &Catalog, definition: &Definition) -> anyhow::Result<()> {
        announce(format_args!("declared the index of {} in {}", self.table, definition.location));
        if self.wait {
            wait::until_published(catalog, &self.table, definition).await?;
            status::print(catalog, Some(self.table.clone()), false).await?;
        }
        Ok(())
    }
}

pub fn index_of(table: &Table) -> lakepin_version::Result<IndexState> {
    IndexState::of(table)?.ok_or_else(|| lakepin_version::Error::NotIndexed(table.name.clone()))
}
