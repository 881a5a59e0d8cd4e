//! Has the tree of a directory of cells trained.

use lakepin_cells::Growth;
use lakepin_segment::VectorColumn;
use lakepin_version::{CellDirectory, SegmentEntry};

use super::tasks::Tasks;
use crate::jobs::{Grow, Job, Trained, TreeStage, Written};
use crate::plan::levels::Sizing;
use crate::plan::roster::rows_of;
use crate::{Error, Result};

/// A directory with a new tree for these `segments`, and no level yet.
pub async fn train(
    tasks: &Tasks,
    sizing: Sizing,
    column: VectorColumn,
    dimensions: usize,
    segments: &[SegmentEntry],
) -> Result<CellDirectory> {
    let least_rows = tasks.site.machine.least_table_rows;
    let trained: Option<_> =
        tasks.run(Job::Train(sizing.train(column, dimensions, segments, least_rows))).await?;
    let Trained { mut tree, stripes, most_copies, growth } =
        trained.ok_or_else(|| Error::Refused("the sample has no vectors".into()))?;
    for (growth, round) in growth.into_iter().cycle().zip(0..Growth::ROUNDS) {
        let job = move |stage| Job::Grow(Grow { tree, dimensions, growth, round, stage });
        let blocks = |all: &[Written], index: usize| {
            all.iter().map(|(object, blocks)| (*object, blocks[index])).collect()
        };
        let lots = sizing.gather(dimensions, segments).into_iter();
        let jobs = Vec::from_iter(lots.map(TreeStage::Gather).map(job));
        let gathered: Vec<Written> = tasks.run_all(jobs).await?;
        let parts = (0..growth.parts).map(|part| TreeStage::Move(part, blocks(&gathered, part)));
        let jobs = Vec::from_iter(parts.map(job));
        let moved: Vec<Written> = tasks.run_all(jobs).await?;
        tree = tasks.run::<Written>(job(TreeStage::Join(blocks(&moved, 0)))).await?.0;
        tracing::info!(round, parts = growth.parts, "the tree of the directory of cells has grown");
    }
    tracing::info!(field = column.field, stripes, "trained the tree of the directory of cells");
    let (rows_until_training, levels) = (rows_of(segments), Vec::new());
    Ok(CellDirectory {
        column,
        dimensions,
        tree,
        stripes,
        most_copies,
        rows_until_training,
        levels,
    })
}
