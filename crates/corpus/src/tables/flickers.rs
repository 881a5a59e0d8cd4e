//! W92: frames that lie at very different distances from the table's centre, and queries near that centre.

use super::video::Walk;
use crate::math::{add, mean, plus, scale};
use crate::query::Query;
use crate::table::{FRAMES, Size, Table};

const OBJECTS: usize = 2000;

/// Each frame has another length.
pub fn exposure(size: Size) -> Table {
    scenes(size).each_row("exposure", |_, rng, row| scale(row, (0.3 * rng.normal()).exp()))
}

/// One large dimension, which all rows share, differs from frame to frame.
pub fn flicker(size: Size) -> Table {
    scenes(size).each_row("flicker", |_, rng, row| row[0] += 8.0 + 1.5 * rng.normal())
}

/// Each episode shows two small objects for a moment.
fn scenes(size: Size) -> Table {
    let dimensions = size.dimensions;
    let mean_of = move |table: &Table, rows: &[usize]| mean(&table.vectors(rows), dimensions);
    Walk { scenes: 200, scene: 1.0, offset: 0.4, step: 0.02, noise: 0.08 }
        .along(size, vec![(dimensions as f32).sqrt().recip(); dimensions])
        .changed("objects", move |_, rng, rows| {
            for _ in 0..2 {
                let (object, first) = (size.thing("object", rng.below(OBJECTS)), rng.below(FRAMES));
                let shown = rows.chunks_mut(dimensions).skip(first).take(7);
                shown.for_each(|row| add(row, 0.35, &object));
            }
        })
        .kind("mean of 5 rows", move |table, rng| {
            Query::values(mean_of(table, &[(); 5].map(|()| table.any_row(rng))))
        })
        .kind("mean and prompt", move |table, rng| {
            let centre = mean_of(table, &[(); 64].map(|()| table.any_row(rng)));
            Query::values(plus(centre, 0.6, &size.thing("object", rng.below(OBJECTS))))
        })
}
