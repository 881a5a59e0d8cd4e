//! `lakepin index commits`, and how other commands tell of that choice.

use anyhow::{bail, ensure};
use lakepin_lake::{Catalog, TableName};
use lakepin_version::{Chosen, CommitChoice, Error, Index, Withheld, is_of_old_engine, last_guard};

use crate::commands::{announce, shell_word};
use crate::exit::usage;

pub const EXPIRY_REMEDY: &str =
    "let expiry spare every snapshot that was the head in the last five minutes";
pub const ONCE_UPGRADED: &str = "once an indexer of this release has upgraded the index";
pub const GAP: &str = "the table's history has a gap, behind which an expiry by Iceberg before 1.10 would \
    delete live data files. Expire the snapshots behind it, and run this again";

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Whether lakepin may commit to the table
    choice: Choice,
    /// With `off`, also remove the two tags that would stay. Give this only while no expiry of the table is running
    #[arg(long)]
    remove_guard: bool,
    /// Choose although this catalog seems to be a clone
    #[arg(long)]
    unwitnessed: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Choice {
    On,
    Off,
}

pub async fn run(args: Args, catalog: &Catalog) -> anyhow::Result<()> {
    let Args { table, choice, remove_guard, unwitnessed } = args;
    let commits = choice == Choice::On;
    ensure!(!(commits && remove_guard), usage("--remove-guard goes only with `off`"));
    let choice =
        CommitChoice { commits, removes_guard: remove_guard, needs_no_witness: unwitnessed };
    let outlook = match lakepin_version::choose_commits(catalog, &table, choice).await? {
        Chosen::Now => None,
        Chosen::AtTheUpgrade => Some(format!(
            "noted: the first indexer of this release carries that out, as it upgrades the index of {table}"
        )),
        Chosen::AtTheBind => Some(format!(
            "noted: lakepin makes no commits at this address until `lakepin index bind {table} --add`"
        )),
    };
    if let Some(outlook) = outlook {
        announce(format_args!("{outlook}"));
        ensure!(
            !remove_guard,
            usage("the tags stay: --remove-guard needs an upgraded index that is bound")
        );
        return Ok(());
    }
    match Index::load(catalog, &catalog.listed_name(&table).await).await {
        Err(Error::NotIndexed(_)) => announce(format_args!("{table} has no index")),
        index => match (index?, commits) {
            (index, true) if let Some(withheld) = index.withheld() => {
                bail!(usage(withheld.explain(&index.table)))
            }
            (index, _) => announce_mode(catalog, &index).await,
        },
    }
    if let Some(guard) = last_guard(&catalog.load(&table).await?).filter(|_| !commits) {
        ensure!(!remove_guard, usage(format!("the tag {} stays, since {GAP}", guard.name)));
        announce(format_args!(
            "the tag {} stays: {}",
            guard.name,
            last_guards_remedy(&table, true)
        ));
    }
    Ok(())
}

/// What to do about the guard that stays on a table when commits have ended.
pub fn last_guards_remedy(table: &TableName, is_indexed: bool) -> String {
    let name = shell_word(&table.to_string());
    let command = if is_indexed { format!("commits {name} off") } else { format!("drop {name}") };
    format!(
        "it keeps one snapshot, so that an expiry by Iceberg before 1.10 deletes no live data files. \
         While no expiry is running, `lakepin index {command} --remove-guard` removes it"
    )
}

/// Says whether the table gets commits, and how to change that.
pub async fn announce_mode(catalog: &Catalog, index: &Index) {
    let (table, name) = (&index.table, shell_word(&index.table.name.to_string()));
    match index.withheld() {
        Some(_) if let Ok(Some(choice)) = index.noted_choice().await => {
            announce(format_args!("commits to {name} are {choice} {ONCE_UPGRADED}"));
        }
        Some(Withheld::NoConsent) => {
            announce(format_args!("lakepin makes no commits to {name}, so {EXPIRY_REMEDY}"));
            let remedy = Withheld::NoConsent.remedy(&name);
            announce(format_args!("tags can protect queries from any expiry instead: {remedy}"));
        }
        Some(withheld) => {
            announce(format_args!("{}", withheld.explain(table)));
            announce(format_args!("until then, {EXPIRY_REMEDY}"));
        }
        None if catalog.checks_commits(&table.name).await == Ok(false) => {
            announce(format_args!(
                "indexers make no commits to {name}, since the metastore lacks HIVE-26882"
            ));
            announce(format_args!("they set no tags, so {EXPIRY_REMEDY}"));
        }
        None => {
            announce(format_args!(
                "lakepin commits tags to {name}, which protect queries from expiry"
            ));
            let sign = match table.metadata.notable_snapshots().any(is_of_old_engine) {
                true => ", as one that wrote it did",
                false => "",
            };
            announce(format_args!(
                "they can cost rows if a Java engine uses Iceberg before 1.10 on it{sign}: in that \
                 case, run `lakepin index commits {name} off`"
            ));
        }
    }
}
