//! Takes very many files out of a version, without the planner knowing them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{SlotSums, Weight, key_of};
use lakepin_version::{Folders, LedgerRun, SegmentEntry};
use serde::{Deserialize, Serialize};

use super::keys::Holding;
use super::ledger::store;
use super::{Context, Difference, Kill};
use crate::Result;
use crate::ledger_run::{Filed, Filing, Totals};
use crate::plan::key_files::{FileName, RunFiles};
use crate::plan::key_notes::Gone;
use crate::plan::pages::LedgerRuns;

/// Ends the records of some files that have gone.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bury {
    /// The differences that a comparison has stored.
    pub parts: Vec<ObjectRef>,
    /// Which of them.
    pub turns: RangeInclusive<u128>,
    /// About how many those are.
    pub files: u64,
    /// The version's folders.
    pub folders: Folders,
    /// The runs of its key index.
    pub key_runs: Vec<Holding>,
}

/// What that changes.
#[derive(Default, Serialize, Deserialize)]
pub struct Buried {
    /// The run that overrides their records.
    pub run: Option<LedgerRun>,
    /// What the inventory's sums gain, which is less than nothing.
    pub slots: SlotSums,
    /// The same for the records, with the folders that are left.
    pub totals: Totals,
    /// The files' live rows.
    pub rows: u64,
    /// The lots that have any of the files, each with the weight of the live rows that no other lot may have.
    pub lots: BTreeMap<u64, Weight>,
    /// The files in each run of keys.
    pub keyed: Vec<Gone>,
}

impl Bury {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Buried> {
        let (mut buried, mut filing, mut names) = (Buried::default(), Filing::new(), Vec::new());
        buried.totals.folders = self.folders;
        for Difference { key, before, after, .. } in
            Difference::read(context.site, &self.parts, &self.turns).await?
        {
            let record = before.record.as_ref().expect("only a known file has such a turn");
            buried.slots.replace(&before.slot(), &after);
            buried.totals.replace(Some(record), None);
            buried.rows += record.live;
            let sure_rows = if record.lots.iter().all_equal() { record.live } else { 0 };
            for lot in record.lots.iter().dedup() {
                *buried.lots.entry(*lot).or_default() += record.file.weight(sure_rows);
            }
            names.push(FileName::of(&record.file));
            filing.insert(key, Filed::of(after));
        }
        names.sort_unstable();
        let keyed = async |(object, gone): &Holding| {
            let files = RunFiles::open(context.site, *object).await?;
            files.named(context.site, &names, gone).await.map(|found| Gone::of(&found))
        };
        buried.run = store(context, filing).await?;
        buried.keyed = try_join_all(self.key_runs.iter().map(keyed)).await?;
        Ok(buried)
    }
}

/// Masks the rows that some segments have in those files.
#[derive(Clone, Serialize, Deserialize)]
pub struct KillBuried {
    /// The segments.
    pub segments: Vec<SegmentEntry>,
    /// The runs that name all such files of theirs.
    pub runs: Vec<LedgerRun>,
}

impl KillBuried {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Vec<SegmentEntry>> {
        let Self { segments, runs } = self;
        let (pages, mut gone) = (LedgerRuns::new(context.site, runs, None), BTreeSet::new());
        let lists = try_join_all(segments.iter().map(|entry| context.site.files_of(entry)));
        let (buried, lists) = tokio::try_join!(pages.entries(0, 1), lists)?;
        let buried: HashSet<u128> = buried.into_iter().map(|(key, _)| key).collect();
        let listed = lists.into_iter().flatten().map(|entry| entry.file.location);
        gone.extend(listed.filter(|location| buried.contains(&key_of(location))));
        Ok(Kill { segments, dying: BTreeMap::new(), gone }.run(context).await?.segments)
    }
}
