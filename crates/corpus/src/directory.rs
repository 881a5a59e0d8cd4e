//! The directory of an index's segments, built as the indexers build it.

use anyhow::Context;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result};
use lakepin_cells::{CellSearch, Member, Shard, Source, Stripe, Trainer, Tree, write_shards};
use lakepin_nearest::Report;
use rayon::prelude::*;

use crate::index::{Index, Mounted};
use crate::labels::VECTOR;

/// One shard for each stripe.
pub struct Directory {
    tree: Tree,
    shards: Vec<Shard>,
    indexes: Vec<Option<u32>>,
}

impl Directory {
    /// Its tree is trained on so many `early` segments.
    pub fn build(index: &Index, early: usize, stripes: u32) -> anyhow::Result<Self> {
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
        let enter = |it: &Mounted| {
            let reads = index.reads();
            Source::of_segment(&reads, &tree, &it.segment)?.with_marks(&reads, &tree, it.part())
        };
        let sources = index.segments.par_iter().map(enter).collect::<Result<Vec<_>>>()?;
        let mut shards = Vec::new();
        for (object, bytes) in write_shards(&tree, &sources, 1, 0..tree.stripes())? {
            index.cache.disk.write().insert(object.id, bytes);
            shards.push(Shard::open(&reads, object)?);
        }
        let index_of = |id: &ObjectId| {
            Some(index.segments.iter().position(|it| it.segment.id() == *id)? as u32)
        };
        let indexes = shards[0].segments().iter().map(index_of).collect();
        Ok(Self { tree, shards, indexes })
    }

    pub fn stripes(&self) -> impl Iterator<Item = Stripe<'_>> {
        (0..).zip(&self.shards).map(|(number, shard)| {
            let members = vec![Member::new(shard, &self.indexes)];
            Stripe { tree: &self.tree, number, members }
        })
    }

    pub fn answer(&self, reads: &Reads, search: &CellSearch) -> Result<Vec<Report>> {
        self.stripes().map(|stripe| stripe.answer(reads, search)).try_collect()
    }
}
