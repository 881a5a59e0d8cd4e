//! The merge policy, copied from `crates/indexer/src/plan/sizes.rs`.

use itertools::Itertools;

const SMALLEST_FULL_SEGMENT_ROWS: u64 = 62_500;
const SHARES: u64 = 12;
const LARGEST_SEGMENT_ROWS: u64 = 16_000_000;
const FAN_IN: usize = 8;
const MOST_FAN_IN: usize = 64;
const LEAST_FAN_IN: usize = 3;
const LOWEST_TIER_ROWS: u64 = 128;

pub struct SegmentSize {
    pub rows: u64,
    pub live: u64,
}

pub fn segment_rows(table_rows: u64) -> u64 {
    let wanted = (table_rows / SHARES).min((table_rows * SMALLEST_FULL_SEGMENT_ROWS).isqrt());
    doubled_until(SMALLEST_FULL_SEGMENT_ROWS, wanted).min(LARGEST_SEGMENT_ROWS)
}

fn doubled_until(least: u64, wanted: u64) -> u64 {
    least.saturating_mul(wanted.div_ceil(least).next_power_of_two())
}

pub fn merges(segments: &[SegmentSize], most_rows: u64) -> Vec<Vec<usize>> {
    let tier =
        |index: &usize| (segments[*index].live / LOWEST_TIER_ROWS).checked_ilog(FAN_IN as u64);
    let grown_rows = most_rows / LEAST_FAN_IN as u64;
    let can_grow = |index: &usize| segments[*index].live <= grown_rows;
    let most_waiting = (segments.len() / 2).min(MOST_FAN_IN) as u64;
    let growing = (0..segments.len()).filter(can_grow).sorted_by_key(tier);
    let mut merges = Vec::new();
    for (_, peers) in &growing.chunk_by(tier) {
        let (mut group, mut group_rows) = (Vec::new(), 0);
        for index in peers {
            if group_rows + segments[index].live > most_rows {
                merges.push(std::mem::take(&mut group));
                group_rows = 0;
            }
            group.push(index);
            group_rows += segments[index].live;
            let waits = group_rows <= grown_rows
                && group_rows * most_waiting > grown_rows * group.len() as u64;
            if group.len() >= FAN_IN && !waits {
                merges.push(std::mem::take(&mut group));
                group_rows = 0;
            }
        }
    }
    let mostly_dead = segments.iter().positions(|segment| segment.live * 2 < segment.rows);
    let alone = mostly_dead.filter(|index| !merges.iter().any(|group| group.contains(index)));
    merges.extend(alone.map(|index| vec![index]).collect_vec());
    merges
}
