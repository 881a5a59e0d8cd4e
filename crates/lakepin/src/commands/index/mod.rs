//! `lakepin index`: a table's index is declared beside the table, where indexers and nodes find it.

mod binding;
mod changes;
mod columns;
mod commits;
mod dropping;
mod folders;
mod orphans;
mod status;
mod wait;

use anyhow::ensure;
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_version::{CreateOptions, Definition, Error, Follower, Index, IndexSpec};

use super::announce;
use crate::exit::usage;
use crate::settings::Settings;
pub use binding::bind_command;
use columns::{ColumnFlags, EditFlags};
pub use commits::{EXPIRY_REMEDY, ONCE_UPGRADED, last_guards_remedy};
pub use dropping::announce_a_last_guard;
pub use folders::unaccepted_move;
pub use status::progress;

#[derive(clap::Subcommand)]
pub enum IndexCommand {
    /// Declare the index of an existing table
    Create {
        #[command(flatten)]
        declaration: Declaration,
        /// Let lakepin commit to the table, as `index commits TABLE on` does
        #[arg(long)]
        commits: bool,
        /// Give a clone of the catalog an index of its own, although no indexer has confirmed that it
        /// is a clone
        #[arg(long)]
        unwitnessed: bool,
    },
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
        /// Alter it although this catalog seems to be a clone
        #[arg(long)]
        unwitnessed: bool,
    },
    /// List or change the folders from which an index may read its table's files
    Folders(folders::Args),
    /// Say that an index belongs to this table in this catalog. That also undoes a drop
    Bind(binding::Args),
    /// Say whether lakepin may commit to the table. By default it does not
    ///
    /// With `on`, tags protect running queries from any expiry. By it you state that every Java engine
    /// which writes or expires the table uses Iceberg 1.10 or later, and that no copy shares metadata
    /// files which the table deletes. Otherwise commits can cost the table rows.
    ///
    /// `off` makes one last commit if the table has lakepin's properties or tags. Run it while no writer
    /// with Iceberg before 1.4.3 has a statement open. It leaves two tags that never age, and temporary
    /// ones until an expiry removes them.
    Commits(commits::Args),
    /// Remove an index, and its files seven days later. The table's data is untouched
    ///
    /// If the table has lakepin's properties and tags, this removes the properties. It leaves two tags
    /// that never age, and temporary ones until an expiry removes them.
    Drop(dropping::Args),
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

pub async fn run(command: IndexCommand, settings: &Settings) -> anyhow::Result<()> {
    let catalog = settings.connect().await?;
    match command {
        IndexCommand::Create { declaration, commits, unwitnessed } => {
            let table = catalog.load(&declaration.table).await?;
            let (columns, schema) = (&declaration.columns, table.metadata.current_schema());
            let spec = columns.applied_to(IndexSpec::default(), &EditFlags::default(), schema)?;
            let options = CreateOptions { allows_commits: commits, needs_no_witness: unwitnessed };
            let definition =
                lakepin_version::create_with(&catalog, &table.name, &spec, options).await?;
            announce(format_args!(
                "declared the index of {} in {}",
                table.name, definition.location
            ));
            let follower =
                Follower::open(&catalog, &catalog.listed_name(&table.name).await).await?;
            commits::announce_mode(&catalog, &follower.latest()).await;
            declaration.conclude(&catalog, &follower, &definition).await
        }
        IndexCommand::Alter { declaration, edits, unwitnessed } => {
            let edit = |spec, table: &Table| {
                let edited =
                    declaration.columns.applied_to(spec, &edits, table.metadata.current_schema());
                edited.map_err(|error| Error::Invalid(error.to_string()))
            };
            let name = &declaration.table;
            refuse_to_move(&catalog, name, settings).await?;
            let (before, after) =
                lakepin_version::alter_with(&catalog, name, edit, unwitnessed).await?;
            let follower = Follower::open(&catalog, name).await?;
            let changes = changes::between(&before, &after, &follower.latest().table);
            match before.id == after.id {
                true => announce(format_args!("the index of {name} is already so")),
                false => announce(format_args!("altered the index of {name}")),
            }
            changes.iter().for_each(|change| announce(format_args!("  {change}")));
            declaration.conclude(&catalog, &follower, &after).await
        }
        IndexCommand::Status { table, json } => status::print(&catalog, table, json).await,
        IndexCommand::Folders(args) => folders::run(args, &catalog).await,
        IndexCommand::Orphans(args) => orphans::run(args, &catalog, settings).await,
        IndexCommand::Bind(args) => {
            binding::run(args, &catalog, settings.names_index_location).await
        }
        IndexCommand::Commits(args) => commits::run(args, &catalog).await,
        IndexCommand::Drop(args) => {
            dropping::run(args, &catalog, settings.names_index_location).await
        }
    }
}

/// The variable only says where new indexes go, since it is usually set for every command.
async fn refuse_to_move(
    catalog: &Catalog,
    name: &TableName,
    settings: &Settings,
) -> anyhow::Result<()> {
    let Some(wanted) = &settings.catalog.index_location else { return Ok(()) };
    let definition = Index::load(catalog, name).await?.latest().clone();
    if definition.lies_under(wanted) {
        return Ok(());
    }
    let stays = format!("the index stays in {}", definition.location);
    let remedy = "drop it, and create it with that --index-location";
    ensure!(
        !settings.names_index_location,
        usage(format!("{stays}, since `alter` cannot move it: {remedy}"))
    );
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
