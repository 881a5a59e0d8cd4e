//! `lakepin index`: a table's index is declared in the catalog, where indexers and nodes find it.

mod changes;
mod columns;
mod orphans;
mod status;
mod wait;

use anyhow::{Context, ensure};
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_version::{
    Definition, Error, Follower, Index, IndexSpec, Kept, Resolution, Standing, Wanted, resolve,
};

use super::{announce, shell_word};
use crate::cli::variable_for;
use crate::exit::usage;
use crate::settings::Settings;
use columns::{ColumnFlags, EditFlags};
pub use status::{REBUILDING, is_rebuilding, progress};

const UNRECORDED: &str = "the catalog takes no commit from lakepin, so the table does not record the \
    index: give every process the same --index-location, if any, and let expiry spare the snapshots \
    of the last five minutes";
const STAYS: &str = "stays, since a catalog at another address or a later state of this one may use \
    it. If none does, `lakepin index orphans --delete --force` removes it";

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
    /// Change an index, and print what changes. The old index serves until the new one is built
    ///
    /// --add-vector, --add-text, --add-filter and --remove leave the other columns as they are.
    /// --vector, --text and --filter each replace all columns of their kind.
    Alter {
        #[command(flatten)]
        declaration: Declaration,
        #[command(flatten)]
        edits: EditFlags,
    },
    /// Remove an index, with its files, tags and properties. The table's data is untouched
    Drop {
        /// namespace.table
        table: TableName,
        /// Drop it although kept snapshots can then never be searched again
        #[arg(long)]
        force: bool,
    },
    /// List or remove the indexes whose table is gone
    Orphans(orphans::Args),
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
            let (columns, schema) = (&declaration.columns, table.metadata.current_schema());
            let spec = columns.applied_to(IndexSpec::default(), &EditFlags::default(), schema)?;
            let definition = lakepin_version::create(&catalog, &table.name, &spec).await?;
            announce(format_args!(
                "declared the index of {} in {}",
                table.name, definition.location
            ));
            let follower = Follower::open(&catalog, &table.name).await?;
            if !follower.latest().is_recorded() {
                announce(format_args!("{UNRECORDED}"));
            }
            declaration.conclude(&catalog, &follower, &definition).await
        }
        Command::Alter { declaration, edits } => {
            let edit = |spec, table: &Table| {
                let edited =
                    declaration.columns.applied_to(spec, &edits, table.metadata.current_schema());
                edited.map_err(|error| Error::Invalid(error.to_string()))
            };
            let name = &declaration.table;
            refuse_to_move(&catalog, name, settings).await?;
            let (before, after) = lakepin_version::alter(&catalog, name, edit).await?;
            let follower = Follower::open(&catalog, name).await?;
            let changes = changes::between(&before, &after, &follower.latest().table);
            match before.id == after.id {
                true => announce(format_args!("the index of {name} is already so")),
                false => announce(format_args!("altered the index of {name}")),
            }
            changes.iter().for_each(|change| announce(format_args!("  {change}")));
            declaration.conclude(&catalog, &follower, &after).await
        }
        Command::Status { table, json } => status::print(&catalog, table, json).await,
        Command::Orphans(args) => orphans::run(args, &catalog, settings).await,
        Command::Drop { table, force } => {
            if !force {
                refuse_to_strand_kept_snapshots(&catalog, &table).await?;
            }
            let staying = lakepin_version::drop_index(&catalog, &table).await?;
            announce(format_args!("dropped the index of {table}"));
            staying.iter().for_each(|folder| announce(format_args!("{folder} {STAYS}")));
            Ok(())
        }
    }
}

/// Whether a query on `tag` is answered, or will be once its version is built.
pub async fn is_searchable(index: &Index, tag: &Kept) -> lakepin_version::Result<bool> {
    let resolution = resolve(index, &Wanted::Ref(tag.name.clone())).await?;
    Ok(matches!(resolution, Resolution::Root(_) | Resolution::NotIndexedYet(_)))
}

/// A later index serves nothing older than itself.
async fn refuse_to_strand_kept_snapshots(
    catalog: &Catalog,
    name: &TableName,
) -> anyhow::Result<()> {
    let table = catalog.load(name).await?;
    let kept = lakepin_version::kept(&table);
    if kept.is_empty() {
        return Ok(());
    }
    let unknown = "cannot tell what it serves: --force drops it anyway";
    let Standing::Owns(index) = Index::find(catalog, table).await.context(unknown)? else {
        return Ok(());
    };
    let mut names = Vec::new();
    for tag in &kept {
        if is_searchable(&index, tag).await.context(unknown)? {
            names.push(shell_word(&tag.name));
        }
    }
    ensure!(
        names.is_empty(),
        "no later index could search the kept snapshots {}: use `index alter`, release them, or give --force",
        names.join(", ")
    );
    Ok(())
}

/// The variable only says where new indexes go, since it is usually set for every command.
async fn refuse_to_move(
    catalog: &Catalog,
    name: &TableName,
    settings: &Settings,
) -> anyhow::Result<()> {
    let Some(wanted) = &settings.catalog.index_location else { return Ok(()) };
    let definition = Index::load(catalog, name).await?.state.definition;
    if definition.lies_under(wanted) {
        return Ok(());
    }
    let stays = format!("the index stays in {}", definition.location);
    let is_variable = std::env::var(variable_for("index-location")).as_ref() == Ok(wanted);
    let remedy = "drop it, and create it with that --index-location";
    ensure!(is_variable, usage(format!("{stays}, since `alter` cannot move it: {remedy}")));
    announce(format_args!("{stays}"));
    Ok(())
}

impl Declaration {
    async fn conclude(
        &self,
        catalog: &Catalog,
        follower: &Follower,
        definition: &Definition,
    ) -> anyhow::Result<()> {
        if self.wait {
            wait::until_published(follower, definition).await?;
            status::print(catalog, Some(self.table.clone()), false).await?;
        }
        Ok(())
    }
}
