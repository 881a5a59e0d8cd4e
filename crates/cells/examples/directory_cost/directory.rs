//! The directory of a generated table, made by the product's trainer and writer.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cells::{IncomingEntries, Trainer, Tree, write_shards};
use lakepin_sandbox::world;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{CellOutline, Metric, Stretch, VectorPart};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::table::{Mark, Outline, field};

pub const FILTERS: [&str; 5] = ["model", "reviewed", "outcome", "site", "robot_id"];
/// Each level has so many times fewer segments than the one before.
const LEVEL_RATIO: usize = 5;

/// A directory as it is stored.
#[derive(Serialize, Deserialize)]
pub struct Built {
    pub tree: (ObjectRef, Bytes),
    /// Each with its stripe.
    pub shards: Vec<(u32, ObjectRef, Bytes)>,
    pub segments: Vec<ObjectId>,
}

/// How a directory is divided.
#[derive(clap::Args, Debug, Hash)]
pub struct Shape {
    /// The stripes
    #[arg(long, default_value_t = 4)]
    pub stripes: u32,
    /// The levels, each a fifth of the one before
    #[arg(long, default_value_t = 3)]
    levels: usize,
    /// The shards of each stripe in the largest level
    #[arg(long, default_value_t = 4)]
    shards: u32,
}

pub fn build(outlines: &[Outline], rows: u64, shape: &Shape) -> Built {
    let tree = train(outlines, rows, shape.stripes);
    let mut shards = Vec::new();
    for (level, segments) in levels(outlines.len(), shape.levels).enumerate() {
        let sources: Vec<_> = outlines[segments].par_iter().map(|it| source(&tree, it)).collect();
        let each = if level == 0 { shape.shards } else { 1 };
        let written = write_shards(&tree, &sources, each, 0..shape.stripes * each).unwrap();
        shards.extend((0..).zip(written).map(|(number, it)| (number / each, it.0, it.1)));
    }
    Built { tree: tree.write(), shards, segments: outlines.iter().map(|it| it.id).collect() }
}

fn levels(segments: usize, count: usize) -> impl Iterator<Item = Range<usize>> {
    let start = move |level| match level < count {
        true => segments - segments / LEVEL_RATIO.pow(level as u32),
        false => segments,
    };
    (0..count).map(move |level| start(level)..start(level + 1)).filter(|it| !it.is_empty())
}

/// Samples as an indexer does, which reckons with 64 rows a cell.
fn train(outlines: &[Outline], rows: u64, stripes: u32) -> Tree {
    let dimensions = outlines[0].part.dimensions().expect("rows have vectors");
    let mut trainer =
        Trainer::new(field(&world::schema(), "embedding"), Metric::Cosine, dimensions);
    let share = Trainer::wanted_cells(rows / 64) as f64 / (rows / 64) as f64;
    for Outline { part, residuals, .. } in outlines {
        let wanted = trainer.wanted_residuals(outlines.len()).min(residuals.len());
        trainer.add_with(part, residuals[..wanted].to_vec(), share);
        for (cell, residual) in (0..).zip(residuals) {
            trainer.add_outline(with_one_stretch(part, cell, residual));
        }
    }
    trainer.finish(rows, stripes).expect("rows have vectors")
}

/// A `cell` whose only stretch has the direction of a `residual`.
fn with_one_stretch(part: &VectorPart, cell: u32, residual: &[f32]) -> CellOutline {
    let (radius, length) = (part.radii(cell)[0], dot(residual, residual).sqrt() as f32);
    let residual = residual.iter().map(|value| value * radius / length).collect();
    let stretches = vec![Stretch { along: 0.0, residual, radius }];
    CellOutline { centroid: part.rotated_centroid(cell), radius, stretches, host: None }
}

/// Its lists of marks are empty, but a search lists its cells as it does where there are marks.
fn source(tree: &Tree, outline: &Outline) -> IncomingEntries {
    let schema = world::schema();
    let mut source = IncomingEntries::of_part(tree, outline.id, &outline.part);
    for (mark, rows) in outline.marks() {
        let own = outline.cells_with(mark).iter().collect_vec();
        match mark {
            Mark::Word(word) => {
                source.add_term(field(&schema, "notes"), word.as_bytes(), &own, rows)
            }
            Mark::Label(field, key) => source.add_label(*field, key.clone(), &own, rows),
        }
    }
    for name in FILTERS {
        source.end_labels(field(&schema, name), name != "outcome");
    }
    source.add_marks(Vec::new());
    source
}
