//! The first indexing of a table of very many files.
//!
//! Tasks read the manifests, and write the segments' lists and the ledger, so the planner holds no
//! file. They are all offered at once, and any planner cuts the same ones.

use itertools::Itertools;
use lakepin_lake::{FileSums, InventoryItem, Manifest};
use lakepin_version::Strays;

use super::tasks::Tasks;
use crate::Result;
use crate::jobs::{BuildRange, BuiltRange, Job, Overlap};
use crate::plan::contents::Contents;
use crate::plan::ranges::FileRange;
use crate::plan::sizes;

/// Fills empty `contents` with the data files of `manifests`, as if none had a deleted row. Returns those
/// that list equality deletes.
pub async fn index(
    contents: &mut Contents,
    manifests: &[Manifest],
    mut tasks: Tasks,
) -> Result<Vec<Manifest>> {
    let listed = tasks.outline(&manifests.iter().collect_vec(), &[]).await?;
    let of_data = manifests.iter().zip(&listed.outlines).filter(|(_, (it, _))| it.deletes == 0);
    let (mut sums, mut extents, mut items) = (FileSums::default(), Vec::new(), Vec::new());
    for (manifest, (outline, more)) in of_data {
        sums += *more;
        extents.push((manifest, &outline.data));
        items.push(InventoryItem::Manifest(manifest.clone(), outline.clone()));
    }
    tasks.size_for_first(sums.rows, listed.example.as_deref()).await?;

    let (task_rows, machine) = (tasks.largest_task_rows(), &tasks.site.machine);
    let most_files = machine.files_at_once().min(sizes::SEGMENT_FILES);
    let segment_rows = tasks.shape.max_segment_rows.min(task_rows as u32);
    let job = |range: FileRange| {
        let text_bytes = sizes::text_allowance(range.rows.clamp(1, segment_rows.into()));
        Job::BuildRange(BuildRange { range, segment_rows, text_bytes })
    };
    let ranges = FileRange::cut(&extents, task_rows, most_files);
    let (mut segments, mut vectors, mut runs) = (Vec::new(), Strays::new(), Vec::new());
    for built in tasks.run_all::<BuiltRange>(ranges.into_iter().map(job)).await? {
        segments.extend(built.segments);
        vectors.extend(built.vectors);
        runs.extend(built.run);
        contents.holes.extend(built.holes);
    }
    let (runs, totals) = tasks.join_runs(runs, Overlap::Lists).await?;
    contents.fill(&tasks.site, segments, runs, totals);
    contents.list(sums, items);
    tasks.settle_dimensions(contents, vectors).await?;
    contents.check_coverage()?;
    let outlined = manifests.iter().zip(listed.outlines);
    Ok(outlined.filter(|(_, (it, _))| it.equalities.is_some()).map(|it| it.0.clone()).collect())
}
