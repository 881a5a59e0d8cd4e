//! `lakepin doctor`: what about a table, its store or its catalog is unsafe or slow.

mod buckets;
mod catalog;
mod expiry;
mod field_ids;
mod files;
mod index;
mod lag;
mod rights;
mod store;

use std::fmt::Display;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lakepin_lake::TableName;
use lakepin_version::{Index, Standing};

use super::plain_table;
use crate::exit;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Print one JSON object a finding
    #[arg(long)]
    json: bool,
    /// Fail on warnings too
    #[arg(long)]
    strict: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    Ok,
    /// Slow or wasteful.
    Warning,
    /// Queries fail or will, or the lake is harmed.
    Fault,
}

#[derive(serde::Serialize)]
struct Finding {
    level: Severity,
    check: &'static str,
    finding: String,
    remedy: Option<String>,
}

/// A check by its name, before its outcome is known.
#[derive(Clone, Copy)]
struct Check(&'static str);

impl Check {
    fn ok(self, finding: impl Display) -> Finding {
        Finding { level: Severity::Ok, check: self.0, finding: finding.to_string(), remedy: None }
    }

    fn warning(self, finding: impl Display, remedy: impl Display) -> Finding {
        Finding { level: Severity::Warning, remedy: Some(remedy.to_string()), ..self.ok(finding) }
    }

    fn fault(self, finding: impl Display, remedy: impl Display) -> Finding {
        Finding { level: Severity::Fault, ..self.warning(finding, remedy) }
    }
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let catalog = settings.connect().await?;
    // That shows whose folders overlap the table's. A failure is left to the check of the listing.
    if settings.oidc.access_policy.is_some() {
        lakepin_version::indexed_tables(&catalog, Duration::ZERO).await.ok();
    }
    let table = catalog.load(&args.table).await?;
    let reloading = Instant::now();
    catalog.load(&args.table).await?;
    let reload_time = reloading.elapsed();
    let (index, original) = match Index::find(&catalog, table.clone()).await? {
        Standing::Unindexed => (None, None),
        Standing::CopyOf(original) => (None, Some(original)),
        Standing::Owns(_) => (Some(Index::load(&catalog, &args.table).await?), None),
    };
    let table = index.as_ref().map_or(table, |index| index.table.clone());
    let index = index.as_ref();
    let of_catalog = catalog::check(&catalog, &table, index, reload_time);

    let latency = store::latency(&table).await;
    let (of_index, orphans, listing, commits, expiry, writes, files, row_fetch) = tokio::join!(
        index::check(&catalog, &table, index, original),
        index::orphans(&catalog, &table),
        rights::listing(&catalog, &table),
        rights::commits(&catalog, index),
        expiry::check(&table, index),
        store::writes(&catalog, &table, index),
        files::check(&table),
        files::row_fetch(index),
    );
    let findings: Vec<_> =
        (of_index.into_iter().chain(orphans).chain(of_catalog).chain([listing]).chain(commits))
            .chain(expiry)
            .chain(rights::ignored_properties(&table))
            .chain([latency].into_iter().chain(writes).chain(files).chain(row_fetch))
            .collect();
    print(&findings, args.json)?;

    let failing = if args.strict { Severity::Warning } else { Severity::Fault };
    let failed = findings.iter().filter(|finding| finding.level >= failing).count();
    ensure!(failed == 0, exit::check_failed(format!("{failed} of the checks failed")));
    Ok(())
}

fn print(findings: &[Finding], as_json: bool) -> anyhow::Result<()> {
    let mut out = std::io::stdout();
    if as_json {
        let mut lines = findings.iter().map(serde_json::to_string);
        return lines.try_for_each(|line| Ok(writeln!(out, "{}", line?)?));
    }
    let mut listing = plain_table();
    for Finding { level, check, finding, remedy } in findings {
        let level = match level {
            Severity::Ok => "ok",
            Severity::Warning => "WARNING",
            Severity::Fault => "FAULT",
        };
        let remedy = remedy.as_ref().map(|remedy| format!("\nremedy: {remedy}"));
        listing.add_row([level, check, &(finding.clone() + &remedy.unwrap_or_default())]);
    }
    Ok(writeln!(out, "{}", listing.trim_fmt())?)
}
