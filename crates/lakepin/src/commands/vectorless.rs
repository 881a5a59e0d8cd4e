//! Counts the rows that no vector search can find, since they have no usable vector.

use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use lakepin_blocks::{Reads, all};
use lakepin_version::{IndexStore, Root, SegmentEntry};
use serde::Serialize;

/// The count reads segments' headers, the newest first, and ends after so many bytes.
const MOST_BYTES: u64 = 128 << 20;
/// What a request costs, as bytes.
const REQUEST_BYTES: u64 = 256 << 10;
const SEGMENTS_AT_ONCE: usize = 64;

/// The rows that have no usable vector in one column.
#[derive(Serialize)]
pub struct Vectorless {
    column: String,
    pub rows: u64,
    /// The live rows that were looked at: all, or the newest of a large table.
    pub of_rows: u64,
    #[serde(skip)]
    is_whole: bool,
}

impl Vectorless {
    /// One for each vector column that has such rows.
    pub async fn count(root: &Root, store: &IndexStore) -> anyhow::Result<Vec<Self>> {
        let fields: Vec<i32> = root.columns.vectors.iter().map(|column| column.field).collect();
        let mut bytes = 0;
        let newest = root.segments.iter().rev().take_while(|entry| {
            let has_room = bytes < MOST_BYTES && !fields.is_empty();
            bytes += REQUEST_BYTES + u64::from(entry.segment.header.len);
            has_room
        });
        let (newest, fields): (Vec<_>, _) = (newest.cloned().collect(), &fields);
        let of_rows = newest.iter().map(|entry| u64::from(entry.live)).sum();
        let counts: Vec<Vec<u32>> = stream::iter(newest)
            .map(|entry| store.run(move |reads| in_segment(reads, &entry, fields)))
            .buffer_unordered(SEGMENTS_AT_ONCE)
            .try_collect()
            .await?;
        let of_column = |(index, field): (usize, &i32)| {
            let rows = counts.iter().map(|by_column| u64::from(by_column[index])).sum();
            let column = root.schema.name_by_field_id(*field)?.to_owned();
            (rows > 0).then(|| Self {
                column,
                rows,
                of_rows,
                is_whole: of_rows == root.live_rows(),
            })
        };
        Ok(fields.iter().enumerate().filter_map(of_column).collect())
    }
}

fn in_segment(
    reads: &Reads,
    entry: &SegmentEntry,
    fields: &[i32],
) -> lakepin_blocks::Result<Vec<u32>> {
    all(fields
        .iter()
        .map(|field| Ok(entry.live.saturating_sub(entry.live_vectors(reads, *field)?))))
}

impl fmt::Display for Vectorless {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rows, of_rows) = (HumanCount(self.rows), HumanCount(self.of_rows));
        let which = if self.is_whole { "" } else { "the newest " };
        write!(f, "{rows} of {which}{of_rows} rows have no usable vector in {}", self.column)
    }
}
