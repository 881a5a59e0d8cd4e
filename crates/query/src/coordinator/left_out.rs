//! Counts the rows that a vector cannot rank, since their own vectors have another length.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, from_bytes, to_bytes};
use lakepin_segment::RowSet;

use super::dispatch::Dispatch;
use crate::api::LeftOut;
use crate::failure::Result;
use crate::protocol::{Counting, Matching, SegmentTask, Tally, UsableVectors};

/// What a search of the vector column `field` leaves out of the whole version, if anything.
pub async fn left_out(dispatch: &Dispatch<'_>, field: i32) -> Result<Option<LeftOut>> {
    let Dispatch { node, version, .. } = dispatch;
    let Some(length) = version.root.dimensions.get(&field) else { return Ok(None) };
    if version.root.strays.is_empty() {
        return Ok(None);
    }
    let key = (ObjectId::derived(to_bytes(&("left out", version.name.root, field))), 0);
    let rows = match node.cache.value(key).and_then(|kept| kept.downcast::<u64>().ok()) {
        Some(kept) => *kept,
        None => {
            let rows = Box::pin(count(dispatch, field)).await?;
            node.cache.keep_value(key, Arc::new(rows), size_of_val(&rows));
            rows
        }
    };
    let column = dispatch.view.schema().name_by_field_id(field).unwrap_or_default();
    let reason = format!(
        "`{column}` is searched by vectors of {length} values, and has another length in {rows} of \
         this snapshot's rows, which no vector finds"
    );
    Ok((rows > 0).then_some(LeftOut { rows, reason }))
}

/// The root has the number, but for segments with both dead rows and rows without a vector.
async fn count(dispatch: &Dispatch<'_>, field: i32) -> Result<u64> {
    let (mut rows, mut uncounted) = (0, Vec::new());
    for (segment, entry, vectors) in dispatch.version.root.strays_of(field) {
        match vectors.live_in(entry) {
            Some(live) => rows += u64::from(live),
            None => uncounted.push((vectors.dimensions, segment)),
        }
    }
    for (length, segments) in uncounted.into_iter().into_group_map() {
        let vector = Some(UsableVectors { field, dimensions: Some(length) });
        let matching = Matching { vector, ..Matching::default() };
        let (segments, task) =
            (RowSet::from_sorted(segments), SegmentTask::Tally(Counting::default()));
        let tallies = dispatch.ask::<bytes::Bytes>(fastrand::u64(..), &segments, matching, task);
        for (_, tally) in tallies.await? {
            rows += from_bytes::<Tally>(&tally)?.all.rows;
        }
    }
    Ok(rows)
}
