//! Merges runs of the ledger.

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_version::LedgerRun;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::Result;
use crate::ledger_run::Shard;
use crate::plan::pages::Pages;

/// Makes one shard of a merged run.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeLedger {
    /// The runs, oldest first.
    pub inputs: Vec<LedgerRun>,
    /// Whether no run is older, so that files which have gone can be forgotten.
    pub is_oldest: bool,
    /// Which shard.
    pub shard: usize,
    /// Of how many.
    pub shards: usize,
}

impl MergeLedger {
    /// About how many records it goes through.
    pub fn records(&self) -> u64 {
        self.inputs.iter().map(|run| run.records).sum::<u64>() / self.shards as u64
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<(ObjectRef, u64)> {
        let entries =
            Pages::new(context.site, self.inputs, None).part(self.shard, self.shards).await?;
        let kept = entries.into_iter().filter(|(_, record)| !(self.is_oldest && record.is_empty()));
        let kept = kept.collect_vec();
        Ok((context.put(Shard::write(&kept)).await?, kept.len() as u64))
    }
}
