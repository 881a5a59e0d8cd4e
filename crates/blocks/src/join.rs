//! Which ranges of a file are read with one request.

use std::ops::Range;

/// When two ranges are read as one, with the gap between them.
#[derive(Debug, Clone, Copy)]
pub struct Joining {
    gap_bytes: u64,
    most_bytes: u64,
}

impl Joining {
    /// For reads that someone waits for. Receiving such a gap takes less time than another request,
    /// and the longest read adds about 6 ms to its wave.
    pub const PROMPT: Self = Self { gap_bytes: 64 << 10, most_bytes: 512 << 10 };
    /// For bulk work. Object stores charge by the request and not by the byte, and one request costs
    /// more than the CPU time that it takes to receive such a gap.
    pub const THRIFTY: Self = Self { gap_bytes: 2 << 20, most_bytes: 8 << 20 };

    /// Ascending requests that do not overlap. Each of `ranges` lies wholly in one.
    pub fn join(self, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let joins = next.start < last.end
                || next.start - last.end <= self.gap_bytes
                    && next.end - last.start <= self.most_bytes;
            if joins {
                last.end = last.end.max(next.end);
            }
            joins
        });
        ranges
    }
}
