//! Checks the runs and the levels of the directories against their segments' headers.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cells::{Shard, ShardSupplement};
use lakepin_directory::Run;
use lakepin_segment::Segment;
use lakepin_version::{CellDirectory, Level, Root, RunEntry};

use super::checklist::CheckShare;
use super::reader::VersionReader;
use crate::Result;
use crate::jobs::SegmentLayout;

/// Checks those that a `part` has, and the objects of `root` that only the indexers read.
pub async fn check(reader: &VersionReader<'_>, root: &Root, part: CheckShare) -> Result<()> {
    let has = |object: &ObjectRef| part.has(u128::from_le_bytes(object.id.0));
    let trees = root.cells.iter().map(|directory| directory.tree);
    reader.check(root.indexers_objects().chain(trees).filter(has).collect_vec()).await?;
    for entry in root.runs.iter().filter(|entry| has(&entry.outline)) {
        run(reader, root, entry).await?;
    }
    for directory in &root.cells {
        for one in directory.levels.iter().filter(|level| has(&level.shards[0])) {
            level(reader, root, directory, one).await?;
        }
    }
    Ok(())
}

async fn run(reader: &VersionReader<'_>, root: &Root, entry: &RunEntry) -> Result<()> {
    let Some(reads) = reader.read(entry.objects()).await? else { return Ok(()) };
    let run = Run::open(&reads, entry.outline)?;
    if !run.bodies().eq(entry.bodies()) || *run.segments() != *entry.segments {
        reader.problem(format!("run {} has other segments than the root says", entry.outline.id));
    }
    let numbers: HashMap<_, _> = run.segments().iter().copied().zip(0..).collect();
    for_each_segment(reader, root, &numbers, |segment, number| {
        if !run.agrees_with(*number, segment, &root.columns) {
            reader.problem(format!("the directory misstates segment {}", segment.id()));
        }
    })
    .await
}

async fn level(
    reader: &VersionReader<'_>,
    root: &Root,
    directory: &CellDirectory,
    level: &Level,
) -> Result<()> {
    let mut counts: HashMap<_, _> = level.segments.iter().map(|segment| (*segment, 0)).collect();
    for (number, &object) in level.shards.iter().enumerate() {
        let supplements = level.supplements_of(number);
        let objects = supplements.iter().copied().chain([object]);
        let Some(reads) = reader.read(objects).await? else { return Ok(()) };
        for supplement in supplements {
            if ShardSupplement::open(&reads, supplement)?.shard() != object.id {
                reader.problem(format!("{} supplements another shard", supplement.id));
            }
        }
        let shard = Shard::open(&reads, object)?;
        for (number, _) in (0..shard.entries()).map(|entry| shard.cell_of(entry)) {
            *counts.entry(shard.segments()[number as usize]).or_default() += 1;
        }
    }
    let others = directory.levels.iter().filter(|other| !std::ptr::eq(*other, level));
    let elsewhere = others.flat_map(|other| other.segments.iter()).copied().counts();
    for_each_segment(reader, root, &counts, |segment, count| {
        let part = segment.vector(directory.column.field);
        let part = part.filter(|it| it.dimensions() == Some(directory.dimensions));
        let cells = part.map_or(0, |part| part.cells());
        if *count != cells || cells > 0 && elsewhere.contains_key(&segment.id()) {
            reader.problem(format!("the directory of cells miscounts segment {}", segment.id()));
        }
    })
    .await
}

/// Visits the segments of `root` that have any of some `values`. One that is damaged is left to the
/// part that reads all of it.
async fn for_each_segment<T>(
    reader: &VersionReader<'_>,
    root: &Root,
    values: &HashMap<ObjectId, T>,
    visit: impl Fn(&Segment, &T),
) -> Result<()> {
    let entries =
        root.segments.iter().filter(|it| values.contains_key(&it.segment.id)).collect_vec();
    let ahead = SegmentLayout::ahead(entries.iter().map(|entry| entry.rows.into()));
    let mut opens = Vec::new();
    for entry in entries {
        opens.push(async move {
            match reader.index.store.run(|reads| entry.open(reads)).await {
                Err(error) if error.is_loss() => Ok(None),
                opened => opened.map(Some),
            }
        });
    }
    let mut segments = stream::iter(opens).buffer_unordered(ahead);
    while let Some(segment) = segments.try_next().await? {
        segment.iter().for_each(|segment| visit(segment, &values[&segment.id()]));
    }
    Ok(())
}
