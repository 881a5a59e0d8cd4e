//! `lakepin keep`: a snapshot under a name, so that a query repeats for as long as the name lasts.

use std::io::Write;

use anyhow::ensure;
use chrono::{DateTime, SecondsFormat};
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_query::api::ErrorCode;
use lakepin_version::{
    Error, Index, KeptTag, Resolution, SAFE_REMOVAL, Standing, WantedSnapshot, resolve,
};

use super::{announce, plain_table};
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// The tag, which `search --ref` takes. Where lakepin makes no commits, an engine must have set it
    #[arg(required_unless_present = "list")]
    name: Option<String>,
    /// The snapshot that an answer named [default: that of an engine's tag, or else the newest indexed]
    #[arg(long, value_name = "ID", allow_negative_numbers = true)]
    snapshot: Option<i64>,
    /// Show the table's tags
    #[arg(long, conflicts_with_all = ["name", "snapshot", "release"])]
    list: bool,
    /// End the name, and remove its tag if lakepin may commit
    #[arg(long, conflicts_with = "snapshot")]
    release: bool,
    /// Keep or release it although this catalog seems to be a clone
    #[arg(long, conflicts_with = "list")]
    unwitnessed: bool,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let catalog = settings.connect().await?;
    let table = catalog.load(&args.table).await?;
    match args.name {
        None => list(&catalog, &table).await,
        Some(name) if args.release => {
            let id =
                lakepin_version::release_with(&catalog, &table, &name, args.unwitnessed).await?;
            announce(format_args!("released snapshot {id}"));
            if tag_now(&catalog, &table, &name).await.is_some() {
                announce(format_args!(
                    "its tag stays, and holds expiry back. If you remove it with an engine, {SAFE_REMOVAL}"
                ));
            }
            super::index::announce_a_last_guard(&catalog, &table.name).await;
            Ok(())
        }
        Some(name) => {
            let id = keep(&catalog, &table, &name, args.snapshot, args.unwitnessed).await?;
            match obstacle_to_old(&catalog, &table, &name).await? {
                None => announce(format_args!("{}", confirmation(id, &name))),
                Some(why) => {
                    announce(format_args!("kept snapshot {id}, but it cannot be searched: {why}"))
                }
            }
            if let Some(end) = tag_now(&catalog, &table, &name).await.and_then(end_of) {
                announce(format_args!(
                    "an expiry may remove its tag from {end} on: set it again with an engine, and a \
                     longer age"
                ));
            }
            Ok(())
        }
    }
}

/// The tag `name` after a command that has succeeded, and so must not fail here.
async fn tag_now(catalog: &Catalog, table: &Table, name: &str) -> Option<KeptTag> {
    let table = catalog.load(&table.name).await.ok()?;
    lakepin_version::kept(&table).into_iter().find(|tag| tag.name == name)
}

fn time(ms: i64) -> Option<String> {
    Some(DateTime::from_timestamp_millis(ms)?.to_rfc3339_opts(SecondsFormat::Secs, true))
}

fn end_of(tag: KeptTag) -> Option<String> {
    tag.expires_at_ms.and_then(time)
}

/// The newest indexed snapshot may have expired, but then a later try will find the next. A name that has a
/// tag means the snapshot of that, which no later try changes.
async fn keep(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    id: Option<i64>,
    unwitnessed: bool,
) -> anyhow::Result<i64> {
    let outcome = lakepin_version::keep_with(catalog, table, name, id, unwitnessed).await;
    if let (None, Err(Error::NoSuchSnapshot(cause))) = (id, &outcome)
        && !table.refs.contains_key(name)
    {
        let current = Index::load(catalog, &table.name).await?.current();
        let behind =
            ErrorCode::IndexBehind.because(format!("{cause}: try again when the next is indexed"));
        ensure!(current.and_then(|entry| entry.snapshot_id).is_none(), behind);
    }
    Ok(outcome?)
}

pub fn confirmation(snapshot_id: i64, name: &str) -> String {
    format!("kept snapshot {snapshot_id}: search it with --ref {}", super::shell_word(name))
}

/// Why a tag cannot be searched, if it cannot.
async fn obstacle(standing: &Standing, tag: &KeptTag) -> anyhow::Result<Option<&'static str>> {
    Ok(match standing {
        Standing::Owns(index) => {
            match resolve(index, &WantedSnapshot::Ref(tag.name.clone())).await? {
                Resolution::Root(_) | Resolution::NotIndexedYet(_) => None,
                Resolution::UnknownDefinition => Some("run `lakepin keep` with its name"),
                _ => Some("older than the index"),
            }
        }
        _ => Some("the table has no index"),
    })
}

/// The same for a `name` that `table` had before it was kept. A new one can always be searched.
async fn obstacle_to_old(
    catalog: &Catalog,
    table: &Table,
    name: &str,
) -> anyhow::Result<Option<&'static str>> {
    let Some(tag) = lakepin_version::kept(table).into_iter().find(|tag| tag.name == name) else {
        return Ok(None);
    };
    obstacle(&Index::find(catalog, catalog.load(&table.name).await?).await?, &tag).await
}

async fn list(catalog: &Catalog, table: &Table) -> anyhow::Result<()> {
    let standing = Index::find(catalog, table.clone()).await?;
    let mut listing = plain_table();
    listing.set_header(["name", "snapshot", "committed", "kept until", "searchable"]);
    for tag in lakepin_version::kept(table) {
        let obstacle = match (obstacle(&standing, &tag).await?, &standing) {
            (None, Standing::Owns(index)) => super::refusals::of_tag(index, &tag.name).await?,
            (obstacle, _) => obstacle.map(str::to_owned),
        };
        listing.add_row([
            tag.name.escape_debug().to_string(),
            tag.snapshot_id.to_string(),
            time(tag.committed_at_ms).unwrap_or_default(),
            tag.expires_at_ms.and_then(time).unwrap_or_else(|| "you release it".into()),
            obstacle.map_or("yes".into(), |why| format!("no: {why}")),
        ]);
    }
    if let Standing::Owns(index) = &standing {
        for (name, snapshot_id) in index.lost_tags() {
            let (name, id) = (name.escape_debug().to_string(), snapshot_id.to_string());
            listing.add_row([&*name, &id, "", "", "no: its tag was lost"]);
        }
    }
    Ok(writeln!(std::io::stdout(), "{}", listing.trim_fmt())?)
}
