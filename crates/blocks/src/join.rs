//! Which ranges of a file are read with one request.

use std::ops::Range;

/// Receiving such a gap takes less time than another request.
const FREE_GAP_BYTES: u64 = 64 << 10;

/// When two ranges are read as one, with the gap between them.
#[derive(Debug, Clone, Copy)]
pub struct Joining {
    most_bytes: u64,
    saves_requests: bool,
}

impl Joining {
    /// For reads that someone waits for. The longest read adds about 6 ms to its wave.
    pub const PROMPT: Self = Self { most_bytes: 512 << 10, saves_requests: false };
    /// For bulk work, since object stores charge by the request. It also reads the narrowest of the
    /// other gaps, as long as that at most doubles the bytes.
    pub const THRIFTY: Self = Self { most_bytes: 8 << 20, saves_requests: true };

    /// Ascending requests that do not overlap. Each of `ranges` lies wholly in one.
    pub fn join(self, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        ranges.sort_unstable_by_key(|range| range.start);
        self.bridge(&mut ranges, FREE_GAP_BYTES);
        if self.saves_requests {
            let gap_bytes = affordable_gap(&ranges);
            self.bridge(&mut ranges, gap_bytes);
        }
        ranges
    }

    fn bridge(self, ranges: &mut Vec<Range<u64>>, gap_bytes: u64) {
        ranges.dedup_by(|next, last| {
            let joins = next.start < last.end
                || next.start - last.end <= gap_bytes && next.end - last.start <= self.most_bytes;
            if joins {
                last.end = last.end.max(next.end);
            }
            joins
        });
    }
}

/// The width up to which the gaps between `requests` together hold no more bytes than those do.
fn affordable_gap(requests: &[Range<u64>]) -> u64 {
    let mut gaps: Vec<_> = requests.windows(2).map(|pair| pair[1].start - pair[0].end).collect();
    gaps.sort_unstable();
    let mut spare: u64 = requests.iter().map(|request| request.end - request.start).sum();
    for gap in gaps {
        match spare.checked_sub(gap) {
            Some(left) => spare = left,
            None => return gap - 1,
        }
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thrift_saves_requests_for_at_most_twice_the_bytes() {
        let bytes = |all: &[Range<u64>]| all.iter().map(|it| it.end - it.start).sum::<u64>();
        let (mut rng, mut saved) = (fastrand::Rng::with_seed(5), 0);
        for _ in 0..500 {
            let (longest, file_bytes) = (1 << rng.u32(8..20), 1 << rng.u32(20..32));
            let ranges = (0..rng.usize(..200)).map(|_| {
                let start = rng.u64(..file_bytes);
                start..start + rng.u64(1..longest)
            });
            let ranges: Vec<_> = ranges.collect();
            let plain = Joining { saves_requests: false, ..Joining::THRIFTY }.join(ranges.clone());
            let thrifty = Joining::THRIFTY.join(ranges.clone());
            let is_read = |range: &Range<u64>| {
                thrifty.iter().any(|read| read.start <= range.start && range.end <= read.end)
            };
            assert!(ranges.iter().all(is_read) && bytes(&thrifty) <= 2 * bytes(&plain));
            saved += plain.len() - thrifty.len();
        }
        assert!(saved > 1_000);
    }
}
