//! The directory of an index's segments, built as the indexers build it.

use anyhow::Context;
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads, Result};
use lakepin_cells::{
    CellSearch, IncomingEntries, Member, Shard, Stripe, Trainer, Tree, write_shards,
};
use lakepin_nearest::StripeReport;
use lakepin_segment::RowSet;
use rayon::prelude::*;

use crate::index::{CorpusIndex, CorpusSegment};
use crate::kept::TableFolder;
use crate::labels::VECTOR;

/// How a directory is divided.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DirectoryShape {
    /// The stripes of the directory
    #[arg(long, default_value_t = 1)]
    stripes: u32,
    /// The shards of each stripe
    #[arg(long, default_value_t = 1)]
    shards: u32,
}

/// It has one level.
pub struct Directory {
    tree: Tree,
    shards: Vec<Shard>,
    indexes: Vec<Option<u32>>,
}

impl DirectoryShape {
    /// The tree's object, and then the shards'. It is trained on so many `early` segments.
    fn write(self, index: &CorpusIndex, early: usize) -> anyhow::Result<Vec<(ObjectRef, Bytes)>> {
        let Self { stripes, shards } = self;
        let (reads, early) = (index.reads(), &index.segments[..early]);
        let dimensions = early[0].part().dimensions().context("the table has no vectors")?;
        let cells = early.iter().map(|it| it.part().cells() as u64).sum();
        let share = Trainer::wanted_cells(cells) as f64 / cells as f64;
        let mut trainer = Trainer::new(VECTOR, index.metric, dimensions);
        for mounted in early {
            trainer.add(&reads, (mounted.segment.id(), mounted.part()), share, early.len())?;
        }
        let rows = early.iter().map(|it| it.rows.len() as u64).sum();
        let tree = trainer.finish(rows, stripes).context("too few cells for a directory")?;
        let enter = |it: &CorpusSegment| {
            let reads = index.reads();
            IncomingEntries::of_segment(&reads, &tree, &it.segment)?.with_marks(
                &reads,
                &tree,
                it.part(),
            )
        };
        let sources = index.segments.par_iter().map(enter).collect::<Result<Vec<_>>>()?;
        let shards = write_shards(&tree, &sources, shards, 0..stripes * shards)?;
        Ok([tree.write()].into_iter().chain(shards).collect())
    }
}

impl Directory {
    pub fn build(
        index: &CorpusIndex,
        early: usize,
        shape: DirectoryShape,
        kept: &TableFolder,
    ) -> anyhow::Result<Self> {
        let (objects, mut bytes) = kept.with_bytes(&format!("{shape:?}"), || {
            let (objects, bytes): (Vec<_>, Vec<_>) = shape.write(index, early)?.into_iter().unzip();
            Ok((objects, bytes.concat().into()))
        })?;
        let stored = objects.iter().map(|it| (it.id, bytes.split_to(it.size() as usize)));
        index.cache.disk.write().extend(stored);
        let tree = Tree::open(&index.reads(), objects[0])?;
        let open = |object: &ObjectRef| Shard::open(&index.reads(), *object);
        let shards = objects[1..].par_iter().map(open).collect::<Result<Vec<_>>>()?;
        shards.par_iter().for_each(|shard| shard.find_inward_marks(&tree));
        for stripe in shards.chunks(shape.shards as usize) {
            Shard::join_marks(stripe, usize::MAX);
        }
        let index_of = |id: &ObjectId| {
            Some(index.segments.iter().position(|it| it.segment.id() == *id)? as u32)
        };
        let indexes = shards[0].segments().iter().map(index_of).collect();
        Ok(Self { tree, shards, indexes })
    }

    /// Each stripe's report, as if it had only the `covered` segments.
    pub fn answer(
        &self,
        reads: &Reads,
        search: &CellSearch,
        covered: &RowSet,
    ) -> Result<Vec<StripeReport>> {
        let indexes = self.indexes.iter().map(|it| it.filter(|it| covered.contains(*it)));
        let indexes = indexes.collect_vec();
        let each = self.shards.len() / self.tree.stripes() as usize;
        let answer = |(number, shards): (u32, &[Shard])| {
            let members = shards.iter().map(|it| Member::new(it, &indexes)).collect();
            Stripe { tree: &self.tree, number, members }.answer(reads, search)
        };
        (0..).zip(self.shards.chunks(each)).map(answer).try_collect()
    }
}
