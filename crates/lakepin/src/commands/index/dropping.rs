//! `lakepin index drop`.

use anyhow::{bail, ensure};
use itertools::Itertools;
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{DropOptions, Dropped, Error, Index};

use super::commits::{GAP, last_guards_remedy};
use crate::commands::{announce, shell_word};
use crate::exit::usage;

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Remove its files now, so that the drop cannot be undone
    #[arg(long)]
    purge: bool,
    /// Drop it although no later index can search its kept snapshots
    #[arg(long)]
    force: bool,
    /// Drop it although this catalog seems to be a clone, or purge it although no indexer can confirm
    /// that it is none
    #[arg(long)]
    unwitnessed: bool,
    /// Also remove the two tags that would stay. Give this only while no expiry of the table is running
    #[arg(long)]
    remove_guard: bool,
}

/// Says so if a command has had to leave a guard on a table that has no index.
pub async fn announce_a_last_guard(catalog: &Catalog, name: &TableName) {
    if let Ok(table) = catalog.load(name).await
        && let Some(guard) = lakepin_version::last_guard(&table)
        && Index::load(catalog, name).await.is_err_and(|it| matches!(it, Error::NotIndexed(_)))
    {
        announce(format_args!("the tag {} stays: {}", guard.name, last_guards_remedy(name, false)));
    }
}

pub async fn run(args: Args, catalog: &Catalog, names_location: bool) -> anyhow::Result<()> {
    let Args { table, purge, force, unwitnessed, remove_guard } = args;
    let options = DropOptions {
        purges: purge,
        needs_no_witness: unwitnessed,
        forces: force,
        names_location,
        removes_guard: remove_guard,
    };
    let Dropped { staying, leaves_traces } =
        lakepin_version::drop_index(catalog, &table, options).await?;
    announce(format_args!("dropped the index of {table}"));
    if leaves_traces {
        announce(format_args!(
            "the table keeps lakepin's properties and tags, since it may get no commit: `lakepin index \
             commits {} off` removes them, or says how an engine can",
            shell_word(&table.to_string())
        ));
    } else if !remove_guard {
        announce_a_last_guard(catalog, &table).await;
    }
    let bind = format!("`lakepin index bind {}` undoes the drop", shell_word(&table.to_string()));
    ensure!(
        !purge || unwitnessed || !staying.iter().any(|index| index.is_unwitnessed),
        usage(format!(
            "its files stay for seven days, since no indexer has confirmed that this catalog is no \
             clone. If you know that, run this again with --unwitnessed. {bind}"
        ))
    );
    ensure!(
        !purge || staying.is_empty(),
        usage(format!(
            "the files in {} stay, since indexers hold on to them, so this catalog may be a clone of \
             theirs. If it is not, stop them and run this again. {bind}",
            staying.iter().map(|index| &index.location).join(", ")
        ))
    );
    if !staying.is_empty() {
        announce(format_args!("its files stay for seven days, or until --purge is given: {bind}"));
    }
    if remove_guard && let Some(guard) = lakepin_version::last_guard(&catalog.load(&table).await?) {
        let cause = match leaves_traces {
            true => "lakepin may not commit to the table",
            false => GAP,
        };
        bail!(usage(format!("the tag {} stays, since {cause}", guard.name)));
    }
    Ok(())
}
