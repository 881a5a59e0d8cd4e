//! `lakepin index drop`.

use anyhow::{Context, ensure};
use itertools::Itertools;
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{Dropped, Index, KeptTag, Resolution, Standing, WantedSnapshot, resolve};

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
}

pub async fn run(Args { table, purge, force }: Args, catalog: &Catalog) -> anyhow::Result<()> {
    if !force {
        refuse_to_strand_kept_snapshots(catalog, &table).await?;
    }
    let Dropped { staying, leaves_traces } =
        lakepin_version::drop_index(catalog, &table, purge).await?;
    announce(format_args!("dropped the index of {table}"));
    if leaves_traces {
        announce(format_args!(
            "lakepin may not commit to the table, so remove its properties and tags, whose names \
             start with lakepin, with an engine"
        ));
    }
    let bind = format!("`lakepin index bind {}` undoes the drop", shell_word(&table.to_string()));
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
    Ok(())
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

/// Whether a query on `tag` is answered, or will be once it has a version.
async fn is_searchable(index: &Index, tag: &KeptTag) -> lakepin_version::Result<bool> {
    let resolution = resolve(index, &WantedSnapshot::Ref(tag.name.clone())).await?;
    Ok(matches!(
        resolution,
        Resolution::Root(_) | Resolution::NotIndexedYet(_) | Resolution::UnknownDefinition
    ))
}
