//! Builds the shards of the directory of cells, from segments or from other shards.

use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Block, ObjectRef, Reads};
use lakepin_cells::{IncomingEntries, Tree, write_shards};
use lakepin_version::SegmentEntry;
use tokio::sync::Semaphore;

use super::Context;
use super::cover::ahead;
use crate::Result;
use crate::plan::directory_jobs::{Enter, MergeShards};
use crate::plan::levels::{MERGE_MEMORY_FACTOR, entering_memory_bytes, shards_a_stripe};
use crate::plan::roster::rows_of;

/// Entering so many rows takes as long as building one.
const ENTERED_A_BUILT_ROW: u64 = 6;
/// Shards are read side by side, up to this many.
const PARALLEL_SHARDS: usize = 64;
/// The vectors' codes are read with requests of this size, and this much is held at a time.
const LOT_BYTES: u32 = 8 << 20;
const READ_AHEAD_BYTES: usize = 64 << 20;

impl Enter {
    /// The rows of a build that takes about as long.
    pub fn cost(&self) -> u64 {
        rows_of(&self.segments) / ENTERED_A_BUILT_ROW
    }

    /// An estimate of its peak memory.
    pub fn memory_bytes(&self) -> u64 {
        self.segments.iter().map(|entry| entering_memory_bytes(entry, self.dimensions)).sum()
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<(Vec<ObjectRef>, u64)> {
        let tree = &*context.tree(self.tree).await?;
        let room = Semaphore::new(READ_AHEAD_BYTES);
        let sources = stream::iter(&self.segments).map(|entry| enter(context, tree, entry, &room));
        let sources: Vec<_> = sources.buffered(ahead(&self.segments)).try_collect().await?;
        let bytes = sources.iter().map(IncomingEntries::bytes).sum();
        let shards_a_stripe =
            shards_a_stripe(bytes, tree.stripes(), self.shard_bytes).min(self.most_shards_a_stripe);
        let numbers = 0..tree.stripes() * shards_a_stripe;
        Ok((put(context, tree, sources, shards_a_stripe, numbers).await?, bytes))
    }
}

/// The entries of a segment. Their marks take all its vectors' codes, which are read as the `room` allows.
async fn enter(
    context: &Context<'_>,
    tree: &Tree,
    entry: &SegmentEntry,
    room: &Semaphore,
) -> Result<IncomingEntries> {
    let (object, segment) = (entry.segment, context.open(entry).await?);
    let entries =
        |reads: &Reads| context.pool.install(|| IncomingEntries::of_segment(reads, tree, &segment));
    let mut source = context.read_segment(entry, entries).await?;
    let Some(part) = tree.part_of(&segment) else { return Ok(source) };
    let mark = async |(cells, block): (Range<u32>, Block)| {
        let _held = room.acquire_many(block.len.min(LOT_BYTES)).await;
        let marks = |reads: &Reads| {
            reads.hint(object.id, block);
            context.pool.install(|| source.marks_of(reads, tree, part, cells.clone()))
        };
        context.read(object, marks).await
    };
    let marks = try_join_all(part.lots(LOT_BYTES).map(mark)).await?;
    source.add_marks(marks.into_iter().flatten().collect());
    Ok(source)
}

impl MergeShards {
    /// An estimate of its peak memory.
    pub fn memory_bytes(&self) -> u64 {
        let objects = self.inputs.iter().chain(self.supplements.iter().flatten());
        MERGE_MEMORY_FACTOR * objects.map(|object| object.size()).sum::<u64>()
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<Vec<ObjectRef>> {
        let tree = &*context.tree(self.tree).await?;
        let is_wanted = |segment| self.gone.binary_search(&segment).is_err();
        let read = async |(&shard, supplements): (&ObjectRef, &Vec<ObjectRef>)| {
            let reads = context.get(supplements.iter().copied().chain([shard])).await?;
            let mut source = IncomingEntries::of_shard(&reads, shard, is_wanted)?;
            supplements.iter().try_for_each(|it| source.supplement(&reads, *it))?;
            Result::Ok(source)
        };
        let sources = stream::iter(self.inputs.iter().zip(&self.supplements))
            .map(read)
            .buffered(PARALLEL_SHARDS);
        let numbers = self.number..self.number + 1;
        put(context, tree, sources.try_collect().await?, self.shards_a_stripe, numbers).await
    }
}

async fn put(
    context: &Context<'_>,
    tree: &Tree,
    sources: Vec<IncomingEntries>,
    shards_a_stripe: u32,
    numbers: Range<u32>,
) -> Result<Vec<ObjectRef>> {
    let shards =
        context.pool.install(move || write_shards(tree, &sources, shards_a_stripe, numbers))?;
    stream::iter(shards).then(|shard| context.put(shard)).try_collect().await
}
