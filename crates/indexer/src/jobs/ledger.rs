//! Merges runs of the ledger, and makes them again from segments.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::key_of;
use lakepin_version::{LedgerRun, SegmentEntry};
use serde::{Deserialize, Serialize};

use super::{Context, SegmentLayout};
use crate::ledger_run::{self, FileRecord, Filed, Filing, LedgerShard, Totals, lot_of};
use crate::plan::pages::LedgerRuns;
use crate::{Error, Result};

/// What it means if several runs have an entry for one location.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Overlap {
    /// The latest counts. If no run is older than these, files that have gone can be forgotten.
    Overrides { is_oldest: bool },
    /// They are of different manifests of one snapshot, which must list a data file only once.
    Lists,
    /// They are of different segments, which each hold some of the file's rows.
    Shares,
}

/// Makes one shard of a merged run.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeLedger {
    /// The runs, oldest first.
    pub inputs: Vec<LedgerRun>,
    /// How they relate.
    pub overlap: Overlap,
    /// Which shard.
    pub shard: usize,
    /// Of how many.
    pub shards: usize,
}

/// A shard of a merged run.
#[derive(Serialize, Deserialize)]
pub struct MergedShard {
    /// Where it is stored.
    pub object: ObjectRef,
    /// How many entries it has.
    pub records: u64,
    /// Over those, unless they may override others.
    pub totals: Totals,
}

impl MergeLedger {
    /// About how many records it goes through.
    pub fn records(&self) -> u64 {
        self.inputs.iter().map(|run| run.records).sum::<u64>() / self.shards as u64
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<MergedShard> {
        let pages = LedgerRuns::new(context.site, self.inputs, None);
        let mut entries = pages.entries(self.shard, self.shards).await?;
        entries.sort_by_key(|(key, _)| *key);
        let (mut merged, mut totals) = (Vec::new(), Totals::default());
        for alike in entries.chunk_by(|a, b| a.0 == b.0) {
            let (key, latest) = &alike[alike.len() - 1];
            if let Overlap::Overrides { is_oldest } = self.overlap {
                merged.extend((!(is_oldest && latest.is_empty())).then(|| (*key, latest.clone())));
                continue;
            }
            let filed = join(alike.iter().map(|(_, bytes)| bytes), self.overlap)?;
            totals.replace(None, filed.record.as_ref());
            merged.push((*key, filed.encode()));
        }
        let object = context.put(LedgerShard::write(&merged)).await?;
        Ok(MergedShard { object, records: merged.len() as u64, totals })
    }
}

fn join<'a>(entries: impl Iterator<Item = &'a Bytes>, overlap: Overlap) -> Result<Filed> {
    let mut all = Filed::default();
    for bytes in entries {
        let more = Filed::decode(bytes)?;
        if let (Overlap::Shares, Some(record)) = (overlap, &more.record) {
            share(&mut all, record);
            continue;
        }
        let mut slot = all.slot();
        slot.add(more.slot())?;
        all = Filed { record: all.record.or(more.record), deletes: slot.deletes };
    }
    Ok(all)
}

/// Notes that `more` segments hold rows of the file of `filed`.
pub fn share(filed: &mut Filed, more: &FileRecord) {
    let record = filed.record.get_or_insert_with(|| FileRecord::new(&more.file, 0));
    record.live += more.live;
    record.lots.extend(&more.lots);
    record.lots.dedup();
}

/// Stores `filing` as a run, unless it is empty.
pub async fn store(context: &Context<'_>, filing: Filing) -> Result<Option<LedgerRun>> {
    let (records, mut shards) = (filing.len() as u64, Vec::new());
    if records == 0 {
        return Ok(None);
    }
    for shard in ledger_run::write(filing.into_iter()) {
        shards.push(context.put(shard).await?);
    }
    Ok(Some(LedgerRun { records, shards: shards.into() }))
}

/// The records of the files of `segments`, as far as those tell. Also gives the segments whose lists
/// lack some of their files, which it leaves out.
pub async fn restore(
    context: &Context<'_>,
    segments: Vec<SegmentEntry>,
) -> Result<(Option<LedgerRun>, Vec<ObjectId>)> {
    let read = async |entry: &SegmentEntry| {
        let (layout, listed) =
            tokio::try_join!(SegmentLayout::load(context, entry), context.site.files_of(entry))?;
        Ok::<_, Error>((entry.segment.id, layout, listed))
    };
    let ahead = SegmentLayout::ahead(segments.iter().map(SegmentLayout::cost));
    let mut segments = std::pin::pin!(stream::iter(&segments).map(read).buffered(ahead));
    let (mut filing, mut unlisted) = (Filing::new(), Vec::new());
    while let Some((segment, layout, listed)) = segments.try_next().await? {
        // A list also names files in which all its rows have died, and must lose them when they go.
        let all = listed.iter().map(|entry| (entry.clone(), 0)).collect_vec();
        let Ok(holdings) = layout.holdings(listed) else {
            unlisted.push(segment);
            continue;
        };
        for (entry, live) in holdings.into_iter().chain(all) {
            let record =
                FileRecord { lots: vec![lot_of(segment)], ..FileRecord::new(&entry.file, live) };
            share(filing.entry(key_of(&entry.file.location)).or_default(), &record);
        }
    }
    Ok((store(context, filing).await?, unlisted))
}
