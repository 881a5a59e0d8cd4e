//! How large segments are made: how new rows are cut into tasks, and which segments are merged.

use std::ops::Range;

use itertools::Itertools;
use lakepin_segment::vector::{HELD_BYTES, HELD_ROWS};
use lakepin_segment::{Columns, SegmentBuilder};
use lakepin_version::SegmentEntry;
use serde::{Deserialize, Serialize};

/// A table that is smaller than this has one segment.
const SMALLEST_FULL_SEGMENT_ROWS: u64 = 62_500;
/// A table is cut into about this many segments, so that a few nodes share it and their caches evenly.
const SHARES: u64 = 12;
/// The largest segment of any table.
const LARGEST_SEGMENT_ROWS: u64 = 16_000_000;
/// No merge makes a segment of more files, since its list is written again whenever one goes.
pub const SEGMENT_FILES: u64 = 1 << 16;
/// The largest task for an ordinary commit, which one core builds in a few seconds.
pub const FRESH_TASK_ROWS: u64 = 250_000;
/// Tasks grow only when a commit would have more than this, which keeps as many cores busy.
const FRESH_TASKS: u64 = 128;
/// How many segments of one tier make one of the next.
const FAN_IN: usize = 8;
/// A large table lets up to this many wait, if one merge then makes them a segment that is done growing.
const MOST_FAN_IN: usize = 64;
/// Fewer segments than this are not worth a merge.
const LEAST_FAN_IN: usize = 3;
/// Segments below this size share the lowest tier.
const LOWEST_TIER_ROWS: u64 = 128;

/// The memory of the scans of one task, which read ahead.
pub const SCAN_BYTES: u64 = 128 << 20;
/// The vector builder holds a copy of at most this many rows, and only codes of the others.
const COPIED_ROWS: u64 = 1 << 20;
/// The codes of a segment's first vector column go to a temporary file whenever they take this much.
pub const SPILLED_FROM_BYTES: u64 = 256 << 20;
/// The vector builder adds at most this much to them at a time.
const BATCH_CODE_BYTES: u64 = 384 << 20;

/// The memory for a row's text that every build is taken to need. It is enough for a sentence.
pub const TEXT_BYTES_A_ROW: u64 = 200;

/// The memory for a row's postings, address and fingerprint that every build is taken to need.
const POSTING_BYTES_A_ROW: u64 = 150;

/// What counts as the text of a segment that is being built: its text columns, and all that long
/// strings, lists and maps make its filter columns take beyond the usual.
pub fn text_bytes_of(builder: &SegmentBuilder) -> u64 {
    let usual_bytes = u64::from(builder.rows()) * POSTING_BYTES_A_ROW;
    builder.text_memory_bytes() + builder.filter_memory_bytes().saturating_sub(usual_bytes)
}

/// The memory that the text of a segment of `rows` new rows may take. How long the texts are is not
/// known before they are read, so a build starts another segment when it reaches this.
pub fn text_allowance(rows: u64) -> u64 {
    (rows * TEXT_BYTES_A_ROW).max((rows << 16).clamp(16 << 20, 128 << 20))
}

/// The memory that it usually takes to index further `columns` for a segment of so many `rows`.
pub fn supplement_bytes(rows: u64, columns: &Columns) -> u64 {
    let text_bytes = if columns.texts.is_empty() { 0 } else { text_allowance(rows) };
    rows * POSTING_BYTES_A_ROW + text_bytes
}

/// The memory that the text of a segment's live rows will take in a merge.
pub fn live_text_bytes(entry: &SegmentEntry) -> u64 {
    entry.text_bytes * u64::from(entry.live) / u64::from(entry.rows.max(1))
}

/// The length of a row's vector in the first vector column, and in all others together.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Widths {
    pub first: u64,
    pub others: u64,
}

/// An estimate of the peak memory of building a segment whose vectors have these `widths`, and whose
/// text takes `text_bytes`.
pub fn build_bytes(rows: u64, Widths { first, others }: Widths, text_bytes: u64) -> u64 {
    let long_text_bytes = text_bytes.saturating_sub(rows * TEXT_BYTES_A_ROW);
    let part_bytes = |width: u64| rows * width * 3 / 4;
    // A part's centroids and stretches stay in memory to the end.
    let unspilled_bytes = SPILLED_FROM_BYTES + BATCH_CODE_BYTES + part_bytes(first) / 24;
    let vector_bytes = part_bytes(first).min(unspilled_bytes) + part_bytes(others);
    let held_bytes = vector_bytes + rows * POSTING_BYTES_A_ROW;
    // A small batch is held whole beside its copy, at four bytes a value.
    let whole_bytes = |width: u64| 4 * rows.min(HELD_ROWS as u64) * width;
    let copied =
        |width: u64, whole_bytes: u64| (rows.min(COPIED_ROWS) * width).max(whole_bytes * 5 / 4);
    let copied_bytes = copied(first, whole_bytes(first).min(HELD_BYTES as u64))
        + copied(others, whole_bytes(others));
    // They are copied into objects only once the scans have ended.
    held_bytes + held_bytes.max(SCAN_BYTES) + copied_bytes + long_text_bytes
}

/// `rows`, halved until a segment of that size can be built in `memory_bytes`.
pub fn within_memory(mut rows: u64, widths: Widths, memory_bytes: u64) -> u64 {
    while rows > FRESH_TASK_ROWS && build_bytes(rows, widths, 0) > memory_bytes {
        rows /= 2;
    }
    rows
}

/// The most rows that a segment of a table of `table_rows` should have. A large table's segments grow
/// in size and in number alike: it has more nodes, and each needs several to be evenly loaded and to
/// hand its work to several others when it fails.
pub fn segment_rows(table_rows: u64) -> u64 {
    let wanted = (table_rows / SHARES).min((table_rows * SMALLEST_FULL_SEGMENT_ROWS).isqrt());
    doubled_until(SMALLEST_FULL_SEGMENT_ROWS, wanted).min(LARGEST_SEGMENT_ROWS)
}

/// The most rows of one task, when a commit brings `new_rows` that queries are waiting for.
pub fn fresh_task_rows(new_rows: u64) -> u64 {
    doubled_until(FRESH_TASK_ROWS, new_rows / FRESH_TASKS)
}

/// Sizes move in steps, so that a planner that restarts on a slightly larger table cuts the same
/// tasks and finds their results.
fn doubled_until(least: u64, wanted: u64) -> u64 {
    least.saturating_mul(wanted.div_ceil(least).next_power_of_two())
}

/// Some of the rows of one input.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Slice {
    /// The input's index.
    pub input: usize,
    /// Which of its rows.
    pub rows: Range<u64>,
}

/// Cuts inputs of these sizes, in order, into groups of at most `most_rows`, and of half that where
/// possible. Only an input that is too large is split, and an empty one still gets its slice.
pub fn pack(input_rows: impl IntoIterator<Item = u64>, most_rows: u64) -> Vec<Vec<Slice>> {
    let mut groups: Vec<Vec<Slice>> = Vec::new();
    let mut last_group_rows = 0;
    for (input, rows) in input_rows.into_iter().enumerate() {
        let parts = rows.div_ceil(most_rows).max(1);
        let bound = |part| (u128::from(rows) * u128::from(part) / u128::from(parts)) as u64;
        for part in 0..parts {
            let slice = Slice { input, rows: bound(part)..bound(part + 1) };
            let slice_rows = slice.rows.end - slice.rows.start;
            let fits = last_group_rows < most_rows / 2 && last_group_rows + slice_rows <= most_rows;
            match groups.last_mut() {
                Some(group) if fits => group.push(slice),
                _ => {
                    groups.push(vec![slice]);
                    last_group_rows = 0;
                }
            }
            last_group_rows += slice_rows;
        }
    }
    groups
}

/// What the merge policy knows of a segment.
#[derive(Debug, Clone, Copy)]
pub struct SegmentSize {
    /// The rows that it was built with.
    pub rows: u64,
    /// Those that are not deleted.
    pub live: u64,
}

impl SegmentSize {
    /// That of a segment, where a merge has room for `most_rows` rows in `memory_bytes`. Long texts
    /// count as that many more rows, so that a merge which has room for the rows has it for the texts.
    /// So do very small files.
    pub fn of(entry: &SegmentEntry, most_rows: u64, widths: Widths, memory_bytes: u64) -> Self {
        let spare_bytes = memory_bytes.saturating_sub(build_bytes(most_rows, widths, 0));
        let room_a_row = TEXT_BYTES_A_ROW + spare_bytes / most_rows;
        let rows = u64::from(entry.rows).max(entry.text_bytes / room_a_row);
        let live = rows * u64::from(entry.live) / u64::from(entry.rows.max(1));
        let by_files =
            entry.files.map_or(0, |list| u64::from(list.count)) * most_rows / SEGMENT_FILES;
        let more = by_files.saturating_sub(live);
        Self { rows: rows + more * rows / live.max(1), live: live + more }
    }
}

/// Groups of `segments`, by index, that should each become one segment of at most `most_rows`.
///
/// Segments of like size merge, oldest first, once they number [`FAN_IN`] or fill a segment. One
/// that is mostly dead and has no such company is rewritten alone.
///
/// Each merge indexes its rows again, and query nodes download them again. So where the table has
/// many segments anyway, small ones wait until a single merge is all that they need.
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

/// Packs `items`, whole, into groups of at most `most_rows`.
pub fn groups<T: Clone>(
    items: &[T],
    rows: impl Fn(&T) -> u64,
    most_rows: u64,
) -> impl Iterator<Item = Vec<T>> {
    let groups = pack(items.iter().map(|item| rows(item).min(most_rows)), most_rows);
    groups.into_iter().map(|group| group.iter().map(|slice| items[slice.input].clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_grow_with_the_table_up_to_a_limit() {
        let sizes = [0, 1_000_000, 10_000_000, 100_000_000, 30_000_000_000].map(segment_rows);
        assert_eq!(sizes, [62_500, 125_000, 1_000_000, 4_000_000, 16_000_000]);
    }

    #[test]
    fn the_largest_segment_of_one_long_vector_fits_in_half_of_16_gib() {
        let rows =
            |others| within_memory(LARGEST_SEGMENT_ROWS, Widths { first: 768, others }, 8 << 30);
        assert_eq!([rows(0), rows(768)], [16_000_000, 2_000_000]);
    }

    #[test]
    fn packing_takes_every_row_once_and_later_inputs_leave_earlier_groups_alone() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let inputs: Vec<u64> = (0..20).map(|_| random.u64(..40).pow(2) / 4).collect();
            let most_rows = random.u64(1..300);
            let groups = pack(inputs.clone(), most_rows);
            let rows_of = |slices: &[Slice]| -> Vec<(usize, u64)> {
                slices.iter().flat_map(|s| s.rows.clone().map(|row| (s.input, row))).collect()
            };
            let every_row = inputs
                .iter()
                .enumerate()
                .flat_map(|(input, rows)| (0..*rows).map(move |row| (input, row)));
            assert_eq!(rows_of(&groups.concat()), every_row.collect_vec());
            assert_eq!(groups.concat().iter().map(|s| s.input).dedup().count(), inputs.len());
            assert!(groups.iter().all(|group| rows_of(group).len() as u64 <= most_rows));
            let earlier = pack(inputs[..15].to_vec(), most_rows);
            assert!(groups.starts_with(&earlier[..earlier.len() - 1]));
        }
    }

    /// Returns the most segments at any time, and how often a row was rewritten on average.
    fn ingest(commits: u64, mut commit_rows: impl FnMut() -> u64) -> (usize, f64) {
        let mut segments: Vec<SegmentSize> = Vec::new();
        let (mut table_rows, mut rewritten, mut most_segments) = (0, 0, 0);
        for _ in 0..commits {
            let rows = commit_rows();
            segments.push(SegmentSize { rows, live: rows });
            table_rows += rows;
            most_segments = most_segments.max(segments.len());
            while let Some(group) = merges(&segments, segment_rows(table_rows)).pop() {
                let rows = group.iter().rev().map(|index| segments.remove(*index).live).sum();
                assert!(rows <= segment_rows(table_rows));
                segments.insert(group[0], SegmentSize { rows, live: rows });
                rewritten += rows;
            }
            let full = table_rows / (segment_rows(table_rows) / LEAST_FAN_IN as u64);
            let tiers = table_rows.ilog(FAN_IN as u64) as usize + 1;
            assert!(segments.len() <= full as usize + tiers * (FAN_IN - 1));
        }
        (most_segments, rewritten as f64 / table_rows as f64)
    }

    #[test]
    fn segments_stay_few_and_rows_are_rewritten_seldom() {
        let mut random = fastrand::Rng::with_seed(1);
        let runs = [
            ingest(10_000, || 10),
            ingest(600, || 200_000),
            ingest(10_000, || random.u64(1..500).pow(2)),
        ];
        for (most_segments, rewrites) in runs {
            println!("{most_segments} segments at most, {rewrites:.1} rewrites a row");
            assert!(rewrites < 5.0, "{runs:?}");
        }
    }

    #[test]
    fn a_large_table_rewrites_its_new_rows_once() {
        let size = |rows| SegmentSize { rows, live: rows };
        let plan = |old, new| {
            let segments = [vec![size(8_000_000); old], vec![size(200_000); new]].concat();
            merges(&segments, 16_000_000).iter().map(Vec::len).collect_vec()
        };
        assert_eq!([plan(125, 26), plan(125, 30), plan(12, 10)], [vec![], vec![27], vec![8]]);
    }

    #[test]
    fn a_merge_of_long_texts_fits_in_memory() {
        let (segment, _) = lakepin_blocks::ObjectWriter::default().finish(&());
        let (most_rows, memory_bytes) = (1_000_000, 1 << 30);
        let widths = Widths { first: 16, others: 0 };
        for text_bytes in [1 << 20, 100 << 20, 250 << 20] {
            let rows = 5_000;
            let entry =
                SegmentEntry { text_bytes, ..SegmentEntry::new(segment, segment, segment, rows) };
            let groups =
                merges(&[SegmentSize::of(&entry, most_rows, widths, memory_bytes); 20], most_rows);
            let largest = groups.iter().map(Vec::len).max().unwrap() as u64;
            assert!(
                build_bytes(largest * u64::from(rows), widths, largest * text_bytes)
                    <= memory_bytes
            );
        }
    }

    #[test]
    fn a_mostly_dead_segment_is_rewritten_and_full_ones_are_left() {
        let segments =
            [(1000, 1000), (1000, 499), (1000, 500)].map(|(rows, live)| SegmentSize { rows, live });
        assert_eq!(merges(&segments, 1000), [[1]]);
    }
}
