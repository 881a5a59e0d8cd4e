//! Gives each vector column the length that most of its live vectors have.

use std::cmp::Reverse;
use std::collections::HashMap;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_version::{SegmentEntry, SegmentVectors, Strays};

use super::PARALLEL_READS;
use super::tasks::Tasks;
use crate::Result;
use crate::plan::contents::Contents;

impl Tasks {
    /// Brings the dimensions and the strays of `contents` up to date. It must be told the vectors
    /// of each segment that is `new` since it last did.
    pub async fn settle_dimensions(&self, contents: &mut Contents, new: Strays) -> Result<()> {
        // Any segment that is not among these has the present lengths, or no vectors.
        let mut known = std::mem::take(&mut contents.strays);
        known.extend(new);
        let segments: HashMap<ObjectId, &SegmentEntry> =
            contents.segments.iter().map(|entry| (entry.segment.id, entry)).collect();
        known.retain(|id, _| segments.contains_key(id));
        if segments.is_empty() {
            contents.dimensions.0.clear();
        }
        for field in self.shape.columns.vectors.iter().map(|column| column.field) {
            let counts = known.iter().filter_map(|(id, columns)| {
                let vectors = *columns.get(&field)?;
                let live = self.segments.live_vectors(segments[id], field, vectors);
                Some(live.map_ok(move |live| (vectors.dimensions, live)))
            });
            let counts = stream::iter(counts.collect_vec()).buffer_unordered(PARALLEL_READS);
            let counts: Vec<_> = counts.try_collect().await?;
            let mut counts = counts.into_iter().into_grouping_map().sum();
            let present = contents.dimensions.0.get(&field).copied();
            let mut present_count = present.and_then(|length| counts.remove(&length)).unwrap_or(0);
            let rival = counts.into_iter().max_by_key(|&(length, count)| (count, Reverse(length)));
            let Some((rival, rival_count)) = rival else { continue };
            // The largest segments come first, so that one of them nearly always settles it.
            let unknown = contents.segments.iter().filter(|s| !known.contains_key(&s.segment.id));
            let unknown = unknown.filter(|_| present.is_some());
            for entry in unknown.sorted_by_key(|entry| Reverse(entry.live)) {
                if present_count >= rival_count {
                    break;
                }
                let columns = self.segments.vectors_of(entry).await?;
                if let Some(&vectors) = columns.get(&field) {
                    present_count += self.segments.live_vectors(entry, field, vectors).await?;
                }
                known.insert(entry.segment.id, columns);
            }
            if present_count < rival_count {
                contents.dimensions.0.insert(field, rival);
            }
        }
        let differs = |(field, vectors): (&i32, &SegmentVectors)| {
            contents.dimensions.0.get(field) != Some(&vectors.dimensions)
        };
        known.retain(|_, columns| columns.iter().any(differs));
        contents.strays = known;
        Ok(())
    }
}
