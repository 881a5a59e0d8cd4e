//! A scan that several machines share. Its cases and its findings pass through the store.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lakepin_lake::{CatalogConfig, Table, TableName};
use serde::{Deserialize, Serialize};

use super::{Case, CheckedHit, Truth};
use crate::mix::MixArgs;
use crate::table::{GeneratedTable, insist, wait_for};
use crate::turn::EveryNth;

/// A load that waits for its scanners must not disturb the next one with its polls.
const AWAITED_AT_ONCE: usize = 32;

/// The flags of `sandbox scan`.
#[derive(Debug, clap::Args)]
pub struct ScanArgs {
    /// The table, as namespace.table
    table: TableName,
    /// The --scan-folder of each load that this scan checks
    #[arg(long = "scan-folder", value_delimiter = ',', required = true)]
    scan_folders: Vec<String>,
    /// This scanner's number, from 0, and the load's --scanners, as in 3/8
    #[arg(long)]
    turn: EveryNth,
}

/// Answers to check. A query is named by its number in the mix.
#[derive(Serialize, Deserialize)]
pub struct Samples {
    pub mix: MixArgs,
    pub frames: u64,
    /// The query's number, the snapshot's id and the hits.
    pub answers: Vec<(u64, i64, Vec<CheckedHit>)>,
}

impl Samples {
    pub fn cases(&self, generated: &GeneratedTable) -> Vec<Case> {
        let case = |(number, snapshot_id, hits): &(u64, i64, Vec<CheckedHit>)| Case {
            query: self.mix.query(&generated.world, self.frames, *number).1,
            snapshot_id: *snapshot_id,
            hits: hits.clone(),
        };
        self.answers.iter().map(case).collect()
    }

    /// Hands the samples to the scanners, and waits for the truth of each.
    pub async fn have_scanned(&self, table: &Table, folder: &str, by: u64) -> Result<Vec<Truth>> {
        let (location, bytes) = (format!("{folder}/samples"), serde_json::to_vec(self)?);
        let is_new = table.storage.put_if_absent(&location, bytes.into()).await?;
        anyhow::ensure!(is_new, "{folder} was used by another load");
        let parts = (0..by).map(|number| wait_for(table, format!("{folder}/truths-{number}")));
        let mut truths: Vec<_> = self.answers.iter().map(|_| Truth::default()).collect();
        let mut parts = stream::iter(parts).buffered(AWAITED_AT_ONCE);
        while let Some(part) = parts.try_next().await? {
            let part: Result<Vec<Truth>, String> = part;
            let part = part.map_err(anyhow::Error::msg).context("a scanner failed")?;
            truths.iter_mut().zip(part).for_each(|(truth, found)| truth.merge(found));
        }
        Ok(truths)
    }
}

/// Waits for the loads' samples, scans a share of the files for them all, and hands back what it found.
pub async fn run(args: ScanArgs, catalog: &CatalogConfig) -> Result<()> {
    let ScanArgs { table, scan_folders: folders, turn } = args;
    let generated = GeneratedTable::open(catalog, &table).await?;
    generated.windows.share_with(turn.of as usize - 1);
    let (table, mut cases) = (generated.load().await?, Vec::new());
    for folder in &folders {
        cases.push(
            wait_for::<Samples>(&table, format!("{folder}/samples")).await?.cases(&generated),
        );
    }
    let table = generated.load().await?;
    let (truths, mut first) =
        (super::scan_share(&generated, &table, &cases.concat(), turn).await, 0);
    for (folder, cases) in folders.iter().zip(cases) {
        let own = truths.as_ref().map(|truths| &truths[first..][..cases.len()]);
        let bytes = Bytes::from(serde_json::to_vec(&own.map_err(|error| format!("{error:#}")))?);
        let location = format!("{folder}/truths-{}", turn.number);
        insist(|| table.storage.put(&location, bytes.clone())).await?;
        first += cases.len();
    }
    truths.map(drop)
}
