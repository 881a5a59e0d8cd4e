//! Has tasks take the files that a stepwise change loses out of a version.
//!
//! The planner gets only sums, and the lots that were touched. A segment that loses all its weight
//! is dropped unread, and the proof of coverage then shows that nothing else was lost.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lakepin_lake::Weight;
use lakepin_version::SegmentEntry;
use roaring::RoaringTreemap;

use super::comparison::SnapshotDifference;
use super::keys::KeyIndex;
use super::tasks::{KILL_TASK_ROWS, Tasks};
use crate::Result;
use crate::jobs::{Buried, Bury, Job, KillBuried, Overlap, SegmentLayout};
use crate::plan::contents::Contents;
use crate::plan::sizes::{SEGMENT_FILES, groups};

/// Takes the files of the `comparison`'s burials out of `contents`, whose records are all in runs.
pub async fn bury(
    contents: &mut Contents,
    comparison: &SnapshotDifference,
    keys: &KeyIndex,
    tasks: &Tasks,
) -> Result<()> {
    let (site, folders) = (&tasks.site, contents.totals.folders.clone());
    tracing::info!(tasks = comparison.burials.len(), "removing many files");
    let forgetting = keys.begin_to_forget(site).await?;
    let job = |turns| {
        let (parts, files) = (comparison.parts.clone(), comparison.files_a_burial);
        Job::Bury(Bury {
            parts,
            turns,
            files,
            folders: folders.clone(),
            key_runs: forgetting.runs(),
        })
    };
    let jobs = comparison.burials.iter().cloned().map(job).collect_vec();
    let buried: Vec<Buried> = tasks.run_all(jobs).await?;
    forgetting.finish(buried.iter().map(|it| &it.keyed[..]), None, &contents.inventory);

    let runs = buried.iter().filter_map(|it| it.run.clone()).collect();
    let (segments, (runs, _)) = tokio::try_join!(
        segments_without(contents, &buried, tasks),
        tasks.join_runs(runs, Overlap::Overrides { is_oldest: false }),
    )?;
    contents.update_segments(segments);
    for Buried { slots, totals, rows, .. } in buried {
        let (diff, inventory) = contents.inventory.with_sums(slots);
        contents.begin(&diff, inventory);
        contents.totals.sums += totals.sums;
        contents.totals.dead_weight += totals.dead_weight;
        contents.totals.folders.lose_as(&folders, &totals.folders);
        contents.gone_rows += rows;
    }
    contents.repage(site, contents.files().clone(), [contents.files().runs(), &runs].concat());
    tasks.settle_dimensions(contents, Default::default()).await?;
    contents.check_coverage_so_far()
}

/// The segments that had any of the `buried` files, as they are without those.
async fn segments_without(
    contents: &Contents,
    buried: &[Buried],
    tasks: &Tasks,
) -> Result<Vec<SegmentEntry>> {
    let mut by_lot = BTreeMap::<u64, (Weight, Vec<usize>)>::new();
    for (index, one) in buried.iter().enumerate() {
        for (lot, weight) in &one.lots {
            let (lost, burials) = by_lot.entry(*lot).or_default();
            *lost += weight;
            burials.push(index);
        }
    }
    let (touched, mut emptied, mut thinned) =
        (RoaringTreemap::from_iter(by_lot.keys()), Vec::new(), Vec::new());
    for entry in &contents.segments {
        let lots = contents.lots_of(&[entry.segment.id]) & &touched;
        if lots.is_empty() {
            continue;
        }
        if lots.iter().map(|lot| by_lot[&lot].0).sum::<Weight>() == entry.weight {
            emptied.push(SegmentEntry { live: 0, ..entry.clone() });
        } else {
            let burials: BTreeSet<_> = lots.iter().flat_map(|lot| by_lot[&lot].1.clone()).collect();
            thinned.push((entry.clone(), burials));
        }
    }
    let cost = |(entry, _): &(SegmentEntry, _)| {
        let files = entry.files.map_or(0, |list| u64::from(list.count));
        SegmentLayout::cost(entry).max(files * KILL_TASK_ROWS / SEGMENT_FILES)
    };
    let job = |some: Vec<(SegmentEntry, BTreeSet<usize>)>| {
        let (segments, burials): (Vec<_>, Vec<_>) = some.into_iter().unzip();
        let runs = burials.into_iter().flatten().unique().filter_map(|it| buried[it].run.clone());
        Job::KillBuried(KillBuried { segments, runs: runs.collect() })
    };
    let jobs = groups(&thinned, cost, KILL_TASK_ROWS).map(job).collect_vec();
    Ok([emptied, tasks.run_all::<Vec<_>>(jobs).await?.concat()].concat())
}
