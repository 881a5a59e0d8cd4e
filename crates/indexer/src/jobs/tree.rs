//! Trains the tree of a directory of cells. One task begins, and many go on if it lacks the memory for all groups.

use std::cell::RefCell;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Block, ObjectRef, Reads};
use lakepin_cells::{Growth, Trainer, Tree};
use lakepin_segment::{Segment, VectorColumn};
use lakepin_version::SegmentEntry;
use serde::{Deserialize, Serialize};

use super::Context;
use super::cover::{ahead, read_each};
use crate::Result;
use crate::plan::directory_jobs::Train;
use crate::plan::levels::{MERGE_MEMORY_FACTOR, gathered_bytes, stripes_and_copies};
use crate::plan::roster::rows_of;

/// Blocks of other tasks' objects are read side by side, up to this many.
const PARALLEL_BLOCKS: usize = 128;
/// The same for the headers of the segments that are sampled.
const PARALLEL_HEADERS: usize = 16;

/// What that found.
#[derive(Serialize, Deserialize)]
pub struct Trained {
    pub tree: ObjectRef,
    /// Into how many stripes its groups are divided.
    pub stripes: u32,
    /// How many copies of each the query nodes may hold.
    pub most_copies: u32,
    pub growth: Option<Growth>,
}

/// One task of one round of a tree's growth.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grow {
    /// The tree that the round starts with.
    pub tree: ObjectRef,
    pub dimensions: usize,
    pub growth: Growth,
    pub round: usize,
    pub stage: TreeStage,
}

/// What such a task does. Each yields a [`Written`].
#[derive(Clone, Serialize, Deserialize)]
pub enum TreeStage {
    /// Writes a block for each part, with these segments' points.
    Gather(Vec<SegmentEntry>),
    /// Writes a block with the new groups of the part of this number, given those blocks.
    Move(usize, Vec<(ObjectRef, Block)>),
    /// Writes the next tree, given that block of each part.
    Join(Vec<(ObjectRef, Block)>),
}

/// A new object, and those of its blocks that other tasks read.
pub type Written = (ObjectRef, Vec<Block>);

impl Train {
    /// There is no tree if none of the segments has a vector of the right length.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<Trained>> {
        let Self { column: VectorColumn { field, metric, .. }, share, rows, .. } = self;
        let trainer = RefCell::new(Trainer::new(field, metric, self.dimensions));
        let sample = |reads: &Reads, segment: &Segment| {
            let Some(part) = segment.vector(field) else { return Ok(()) };
            trainer.borrow_mut().add(reads, (segment.id(), part), share, self.segments.len())
        };
        read_each(context, &self.segments, PARALLEL_HEADERS, sample).try_collect::<()>().await?;
        let trainer = trainer.into_inner();
        let [stripes, most_copies] =
            stripes_and_copies(rows, trainer.marks_of(rows), self.dimensions);
        let growth = trainer.growth(rows, self.part_bytes);
        let Some(tree) = context.pool.install(|| trainer.finish(rows, stripes)) else {
            return Ok(None);
        };
        Ok(Some(Trained { tree: context.put(tree.write()).await?, stripes, most_copies, growth }))
    }
}

impl Grow {
    /// An estimate of its peak memory.
    pub fn memory_bytes(&self) -> u64 {
        let bytes = match &self.stage {
            TreeStage::Gather(segments) => gathered_bytes(rows_of(segments), self.dimensions),
            TreeStage::Move(_, blocks) | TreeStage::Join(blocks) => {
                blocks.iter().map(|(_, block)| u64::from(block.len)).sum()
            }
        };
        MERGE_MEMORY_FACTOR * bytes + self.tree.size()
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<Written> {
        let Self { tree: object, growth, round, .. } = self;
        let (object, blocks) = match self.stage {
            TreeStage::Gather(segments) => {
                let tree = &*context.tree(object).await?;
                let gatherer = RefCell::new(growth.gatherer(tree, round));
                let gather = |_: &Reads, segment: &Segment| {
                    if let Some(part) = tree.part_of(segment) {
                        let gatherer = &mut *gatherer.borrow_mut();
                        context.pool.install(|| gatherer.add(part));
                    }
                    Ok(())
                };
                read_each(context, &segments, ahead(&segments), gather).try_collect::<()>().await?;
                gatherer.into_inner().finish()
            }
            TreeStage::Move(part, blocks) => {
                let (tree, blocks) = (context.tree(object).await?, read(context, &blocks).await?);
                let (object, block) =
                    context.pool.install(|| growth.move_part(&tree, round, part, blocks))?;
                (object, vec![block])
            }
            TreeStage::Join(blocks) => {
                let tree = context.read(object, |reads| Tree::open(reads, object)).await?;
                (tree.regrouped(read(context, &blocks).await?)?.write(), Vec::new())
            }
        };
        Ok((context.put(object).await?, blocks))
    }
}

async fn read(context: &Context<'_>, blocks: &[(ObjectRef, Block)]) -> Result<Vec<Bytes>> {
    let read = async |&(object, block): &(ObjectRef, Block)| {
        context.read(object, |reads| reads.bytes(object.id, block)).await
    };
    stream::iter(blocks).map(read).buffered(PARALLEL_BLOCKS).try_collect().await
}
