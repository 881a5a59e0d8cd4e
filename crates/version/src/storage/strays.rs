//! Vectors of another length than most in their column.
//!
//! A segment's vectors of one column all have one length, so such rows lie in segments of their own.
//! They match text and filters like any other, and a vector search says that it left them out.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::Reads;
use lakepin_segment::{Mask, RowMap, Segment};

use crate::error::{Error, Result};
use crate::storage::store::IndexStore;
use crate::stored::root::{Root, SegmentEntry, SegmentVectors};

const SEGMENTS_AT_ONCE: usize = 64;

impl SegmentEntry {
    /// How many of its live rows have a usable vector in `field`.
    pub fn live_vectors(&self, reads: &Reads, field: i32) -> lakepin_blocks::Result<u32> {
        let mask = self.mask.map(|mask| Mask::open(reads, mask)).transpose();
        let (segment, mask) = (Segment::open(reads, self.segment)?, mask?);
        let Some(part) = segment.vector(field) else { return Ok(0) };
        let with_vector = part.rankable(reads, segment.id())?;
        Ok(with_vector.len() - mask.map_or(0, |mask| with_vector.and_len(mask.dead())))
    }
}

impl SegmentVectors {
    /// How many of them are live in `segment`, if that is known without reading it.
    pub fn live_in(self, segment: &SegmentEntry) -> Option<u32> {
        [self.count, segment.live].contains(&segment.rows).then(|| self.count.min(segment.live))
    }
}

impl Root {
    /// The segments whose vectors in `field` have another length than most, each after its index.
    pub fn strays_of(
        &self,
        field: i32,
    ) -> impl Iterator<Item = (u32, &SegmentEntry, SegmentVectors)> {
        (0..).zip(&self.segments).filter_map(move |(index, entry)| {
            let vectors = *self.strays.get(&entry.segment.id)?.get(&field)?;
            let is_stray = self.dimensions.get(&field) != Some(&vectors.dimensions);
            is_stray.then_some((index, entry, vectors))
        })
    }

    /// For each column that has vectors of another length, a sentence that counts them and names a
    /// data file.
    pub async fn describe_strays(&self, store: &IndexStore) -> Result<Vec<String>> {
        let mut sentences = Vec::new();
        for (field, &usual) in &self.dimensions {
            let strays = self.strays_of(*field).map(|(_, entry, vectors)| (entry, vectors));
            let count = |(entry, vectors): (_, SegmentVectors)| async move {
                let live = match vectors.live_in(entry) {
                    Some(live) => live,
                    None => store.run(|reads| entry.live_vectors(reads, *field)).await?,
                };
                Ok::<_, Error>((entry, vectors, u64::from(live)))
            };
            let counts = stream::iter(strays.map(count).collect_vec()).buffered(SEGMENTS_AT_ONCE);
            let strays: Vec<_> = counts.try_collect().await?;
            let name = self.schema.name_by_field_id(*field);
            let first = strays.iter().find(|(.., live)| *live > 0);
            let (Some((first, example, _)), Some(name)) = (first, name) else { continue };
            let rows: u64 = strays.iter().map(|(.., live)| live).sum();
            let row_map = store.run(|reads| RowMap::open(reads, first.row_map)).await?;
            let file = row_map.files().first().map_or("", |file| file);
            sentences.push(format!(
                "column {name} has {usual} dimensions, but {rows} of its vectors have another \
                 length and are never found by vector, such as one of {} in {file}",
                example.dimensions
            ));
        }
        Ok(sentences)
    }
}
