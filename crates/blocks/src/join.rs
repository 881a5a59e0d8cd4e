//! Which ranges of a file are read with one request.

use std::ops::Range;

/// Ranges this close are read as one: receiving the gap costs less than another request.
pub const JOINED_GAP_BYTES: u64 = 64 << 10;
/// Joining stops at this length. A wave takes as long as its slowest read, and this adds about 6 ms.
const JOINED_MAX_BYTES: u64 = 512 << 10;

/// Ascending requests that do not overlap. Each of `ranges` lies wholly in one.
pub fn join(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let joins = next.start < last.end
            || next.start - last.end <= JOINED_GAP_BYTES
                && next.end - last.start <= JOINED_MAX_BYTES;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
    ranges
}
