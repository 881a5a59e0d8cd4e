//! `lakepin index orphans`: the indexes whose table was dropped or purged.

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::time::Duration;

use bytesize::ByteSize;
use futures::{StreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Storage};
use lakepin_version::{Error, Orphan, remove_orphans};

use crate::commands::{announce, plain_table};
use crate::exit;
use crate::settings::Settings;

const PARALLEL_LOADS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// `_lakepin` folders, or folders that were given as --index-location [default: those of the
    /// catalog's tables]
    folders: Vec<String>,
    /// Remove those that were dropped over seven days ago, or else those that --index names
    #[arg(long)]
    delete: bool,
    /// Remove only this index, whose table you know to be gone and not just hidden. Its id ends its folder
    #[arg(long, value_name = "ID", requires = "delete")]
    index: Vec<ObjectId>,
    /// Also remove those that a hidden table, another catalog or a copy of the table may use
    #[arg(long, requires = "delete")]
    force: bool,
    /// For how long a folder must stay unchanged. A live index's lease is renewed every 20 s
    #[arg(long, default_value_t = 45, hide = true)]
    watch_seconds: u64,
}

pub async fn run(args: Args, catalog: &Catalog, settings: &Settings) -> anyhow::Result<()> {
    let of_tables = BTreeMap::from_iter(folders_of_tables(catalog).await?);
    let elsewhere = settings.catalog.storage_beside(None).await?;
    let named = |folder: &String| {
        let folder = folder.trim_end_matches('/');
        (folder.to_owned(), of_tables.get(folder).unwrap_or(&elsewhere).clone())
    };
    let mut folders: BTreeMap<_, _> = args.folders.iter().map(named).collect();
    if folders.is_empty() {
        folders.extend(settings.catalog.index_location.iter().chain(of_tables.keys()).map(named));
    }
    let hint = "name a folder, such as s3://lake/robots/_lakepin";
    anyhow::ensure!(!folders.is_empty(), exit::usage(format!("the catalog has no table: {hint}")));
    let (mut orphans, mut open) = (Vec::new(), folders.len());
    for (folder, storage) in &folders {
        match lakepin_version::orphans(catalog, storage, folder).await {
            Err(Error::Lake(error @ LakeError::Denied(_)))
                if args.folders.is_empty() && open > 1 =>
            {
                tracing::warn!(%error, folder, "a folder cannot be read, and is left out");
                open -= 1;
            }
            found => orphans.extend(found?),
        }
    }
    if let Some(id) = args.index.iter().find(|id| orphans.iter().all(|it| it.id != **id)) {
        anyhow::bail!(exit::usage(format!("index {id} is no orphan in these folders")));
    }
    let is_chosen = |orphan: &&Orphan| match args.index.is_empty() {
        true => args.delete && (orphan.is_due() || args.force),
        false => args.index.contains(&orphan.id) && (orphan.is_ours || args.force),
    };
    let chosen: Vec<_> = orphans.iter().filter(is_chosen).cloned().collect();
    if !chosen.is_empty() {
        announce(format_args!(
            "watching for up to {} s whether they are in use",
            args.watch_seconds
        ));
    }
    let watch = Duration::from_secs(args.watch_seconds);
    let removed = remove_orphans(catalog, chosen, watch, args.force).await?;
    let mut listing = plain_table();
    listing.set_header(["folder", "table", "size", "state"]);
    for orphan in &orphans {
        let state = if removed.contains(&orphan.folder) {
            "removed"
        } else if is_chosen(&orphan) {
            "in use, so it stays"
        } else if orphan.is_due() {
            "dropped: --delete removes it"
        } else if orphan.is_in_doubt {
            "unused, unless a table that cannot be read has it"
        } else if orphan.is_ours {
            "unused, unless its table is hidden: --delete --index ID removes it"
        } else {
            "another catalog or table may use it: --delete --force removes it"
        };
        let table = orphan.table.as_ref().map(ToString::to_string).unwrap_or_default();
        listing.add_row([&*orphan.folder, &table, &ByteSize(orphan.bytes).to_string(), state]);
    }
    if listing.is_empty() {
        announce(format_args!("every index in {open} folders has its table"));
        return Ok(());
    }
    Ok(writeln!(stdout(), "{}", listing.trim_fmt())?)
}

async fn folders_of_tables(catalog: &Catalog) -> anyhow::Result<Vec<(String, Storage)>> {
    let folder_of = async |name| {
        let table = catalog.load(&name).await;
        let table = table.inspect_err(|error| tracing::warn!(%error, "cannot load {name}")).ok()?;
        let folder = catalog.index_location_of(table.metadata.location())?;
        Some((folder.clone(), table.storage_for(&folder)))
    };
    let folders =
        stream::iter(catalog.list_tables().await?).map(folder_of).buffered(PARALLEL_LOADS);
    Ok(folders.filter_map(std::future::ready).collect().await)
}
