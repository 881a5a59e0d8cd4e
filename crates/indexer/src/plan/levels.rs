//! What the directory of cells needs next, and the jobs that do it within an indexer's memory.
//!
//! New segments become a new level at once, so that queries need not visit them. Levels then merge as
//! runs do. The tree is trained again when the table has changed by about its own size.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cells::{Growth, Trainer, Unfiled};
use lakepin_nearest::SearchedSize;
use lakepin_segment::VectorColumn;
use lakepin_version::{CellDirectory, Level, SegmentEntry};

use super::roster::{Roster, rows_of};
use super::sizes::groups;
use crate::plan::directory_jobs::{Enter, MergeShards, Train};

/// For estimates: few tables have smaller cells on average.
const CELL_ROWS: u64 = 64;
/// One task enters no more rows, so that many indexers share a large table.
const MOST_ENTERED_ROWS: u64 = 16_000_000;
/// One task trains the whole tree of up to so many rows, which takes it a few CPU minutes.
const MOST_TRAINED_ROWS: u64 = 1_500_000_000;
/// Of a larger table it takes this share of the usual sample, which gives a sixteenth of the groups.
const FIRST_SAMPLE_SHARE: u64 = 48;
/// Many tasks then grow the tree. One gathers from no more rows than this,
const MOST_GATHERED_ROWS: u64 = 64_000_000;
/// and at least so many move its groups, unless their points would take less than this each.
const LEAST_GROWING_PARTS: u64 = 32;
const LEAST_PART_BYTES: u64 = 16 << 20;
/// A shard is no larger, so that many share a merge.
const MOST_SHARD_BYTES: u64 = 384 << 20;
/// A merge holds its inputs, their codes once more, and its output while that grows.
pub const MERGE_MEMORY_FACTOR: u64 = 4;
/// The stripes are the root of the directory's codes and marks in this unit. Each stripe costs a query a call,
/// and fewer would each take too much of a node's memory and disk.
const STRIPE_UNIT_BYTES: u64 = 160 << 20;
/// All copies together may take so many bytes a row, or this much. That leaves one copy of a large table in which
/// each row has a mark.
const COPIED_BYTES_A_ROW: u64 = 24;
const LEAST_COPIED_BYTES: u64 = 4 << 30;

/// Work on one column's directory.
#[derive(Debug, PartialEq)]
pub enum DirectoryStep {
    /// Trains a tree, and enters all segments.
    Train,
    /// Makes a level of segments that are in none.
    Enter(Vec<SegmentEntry>),
    /// Makes one level of these.
    Merge(Vec<Level>),
}

/// The steps that a table with this `roster` and this `directory` calls for. They leave out the
/// segments and the levels that are `busy`.
pub fn steps(
    roster: &Roster,
    directory: Option<&CellDirectory>,
    busy: &HashSet<ObjectId>,
) -> Vec<DirectoryStep> {
    let whole =
        SearchedSize { segments: roster.segments().len() as u32, rows: rows_of(roster.segments()) };
    let Some(directory) = directory else {
        return Vec::from_iter(whole.needs_directory().then_some(DirectoryStep::Train));
    };
    let mut steps =
        Vec::from_iter((directory.rows_until_training == 0).then_some(DirectoryStep::Train));
    let new = roster.lots_without(directory.segments().chain(busy.iter().copied()));
    steps.extend(new.into_iter().map(DirectoryStep::Enter));
    let free = directory.levels.iter().filter(|level| !busy.contains(&level.id()));
    let merges = roster.merges(free, |level| &level.segments, |_| true);
    steps.extend(
        merges
            .into_iter()
            .map(|levels| DirectoryStep::Merge(levels.into_iter().cloned().collect())),
    );
    steps
}

/// An estimate of the codes of so many rows' cells.
fn code_bytes(rows: u64, dimensions: usize) -> u64 {
    rows.div_ceil(CELL_ROWS) * (dimensions as u64 / 4 + 24)
}

/// The stripes of a directory of so many `rows` and `marks`, and the most copies of each.
pub fn stripes_and_copies(rows: u64, marks: u64, dimensions: usize) -> [u32; 2] {
    let bytes = code_bytes(rows, dimensions) + marks * Unfiled::bytes_a_mark(dimensions);
    let copies = (rows * COPIED_BYTES_A_ROW).max(LEAST_COPIED_BYTES) / bytes.max(1);
    [(bytes / STRIPE_UNIT_BYTES).isqrt(), copies]
        .map(|count| count.clamp(1, u32::MAX.into()) as u32)
}

/// An estimate of the points that one round of a tree's growth takes of so many rows.
pub fn gathered_bytes(rows: u64, dimensions: usize) -> u64 {
    rows.div_ceil(CELL_ROWS * Growth::CELLS_A_POINT as u64)
        * (dimensions.next_multiple_of(64) as u64 + 16)
}

/// An estimate of what a segment's entries and sets add to a level.
fn entered_bytes(entry: &SegmentEntry, dimensions: usize) -> u64 {
    code_bytes(entry.rows.into(), dimensions) + entry.text_bytes / 32
}

/// What its marks add if each row is a stretch.
fn most_mark_bytes(entry: &SegmentEntry, dimensions: usize) -> u64 {
    u64::from(entry.rows) * Unfiled::bytes_a_mark(dimensions)
}

/// The most memory that a task takes to enter it, which also reads its postings.
pub fn entering_memory_bytes(entry: &SegmentEntry, dimensions: usize) -> u64 {
    MERGE_MEMORY_FACTOR
        * (2 * entered_bytes(entry, dimensions) + most_mark_bytes(entry, dimensions))
}

/// Into how many shards of at most `shard_bytes` each of the `stripes` of a level of so many `bytes` is cut.
/// It is a power of two, so the shards of any two levels nest.
pub fn shards_a_stripe(bytes: u64, stripes: u32, shard_bytes: u64) -> u32 {
    (bytes / u64::from(stripes)).div_ceil(shard_bytes.max(1)).next_power_of_two() as u32
}

/// Cuts steps into jobs that each take this much memory at most.
#[derive(Clone, Copy)]
pub struct Sizing {
    pub memory_bytes: u64,
}

impl Sizing {
    /// A sample from segments all over the table, which is treated as one of at least `least_rows`.
    pub fn train(
        self,
        column: VectorColumn,
        dimensions: usize,
        segments: &[SegmentEntry],
        least_rows: u64,
    ) -> Train {
        let (rows, cell_bytes) = (rows_of(segments), 2 * dimensions.next_multiple_of(64) as u64);
        let cells = rows.div_ceil(CELL_ROWS);
        let share = if rows.max(least_rows) > MOST_TRAINED_ROWS { FIRST_SAMPLE_SHARE } else { 1 };
        let part_bytes =
            (gathered_bytes(rows, dimensions) / LEAST_GROWING_PARTS).max(LEAST_PART_BYTES);
        let wanted =
            (Trainer::wanted_cells(cells) / share).min(self.memory_bytes / cell_bytes).max(1);
        let sampled =
            segments.iter().step_by((cells / wanted / 2).max(1) as usize).cloned().collect_vec();
        Train {
            column,
            dimensions,
            share: wanted as f64 / rows_of(&sampled).div_ceil(CELL_ROWS) as f64,
            segments: sampled,
            rows,
            part_bytes: self.shard_bytes().min(part_bytes),
            memory_bytes: wanted * cell_bytes,
        }
    }

    /// The segments of each task that gathers points for a tree's growth.
    pub fn gather(self, dimensions: usize, segments: &[SegmentEntry]) -> Vec<Vec<SegmentEntry>> {
        let bytes = |entry: &SegmentEntry| gathered_bytes(entry.rows.into(), dimensions);
        let most_bytes = self.shard_bytes().min(gathered_bytes(MOST_GATHERED_ROWS, dimensions));
        groups(segments, bytes, most_bytes).collect()
    }

    /// Their levels are cut as the one that they will merge into.
    pub fn enter(self, directory: &CellDirectory, segments: &[SegmentEntry]) -> Vec<Enter> {
        let CellDirectory { tree, dimensions, stripes, .. } = *directory;
        let most_bytes = |it| entered_bytes(it, dimensions) + most_mark_bytes(it, dimensions);
        let most_bytes = segments.iter().map(most_bytes).sum();
        let most_shards_a_stripe = shards_a_stripe(most_bytes, stripes, self.shard_bytes());
        let shard_bytes_a_row = self.shard_bytes() as f64 / rows_of(segments).max(1) as f64;
        let cost = |entry: &SegmentEntry| {
            let memory = entering_memory_bytes(entry, dimensions) as f64 / self.memory_bytes as f64;
            u64::from(entry.rows).max((memory * MOST_ENTERED_ROWS as f64) as u64)
        };
        let job = |segments: Vec<_>| {
            let shard_bytes = (shard_bytes_a_row * rows_of(&segments) as f64) as u64;
            Enter { tree, dimensions, segments, shard_bytes, most_shards_a_stripe }
        };
        groups(segments, cost, MOST_ENTERED_ROWS).map(job).collect()
    }

    /// One job for each shard of the level that `levels` become, without the segments that are `gone`.
    /// It will have about so many `bytes`, which are far fewer than very small inputs take.
    pub fn merge(
        self,
        directory: &CellDirectory,
        levels: &[Level],
        gone: &[ObjectId],
        bytes: u64,
    ) -> Vec<MergeShards> {
        let (stripes, read_bytes) = (directory.stripes, levels.iter().map(Level::bytes).sum());
        let shards_a_stripe = shards_a_stripe(bytes, stripes, MOST_SHARD_BYTES)
            .max(shards_a_stripe(read_bytes, stripes, self.memory_bytes / MERGE_MEMORY_FACTOR));
        let count = (directory.stripes * shards_a_stripe) as usize;
        let job = |number: usize| {
            let overlapping = levels.iter().flat_map(|level| {
                let own = level.shards.len();
                let numbers = number * own / count..((number + 1) * own).div_ceil(count);
                numbers.map(|at| (level.shards[at], level.supplements_of(at)))
            });
            let (inputs, supplements) = overlapping.unzip();
            let (tree, gone, number) = (directory.tree, gone.to_vec(), number as u32);
            MergeShards { tree, inputs, supplements, gone, shards_a_stripe, number }
        };
        (0..count).map(job).collect()
    }

    fn shard_bytes(self) -> u64 {
        MOST_SHARD_BYTES.min(self.memory_bytes / MERGE_MEMORY_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use lakepin_segment::vector::Metric;

    use super::*;
    use crate::plan::roster::tests::{object, roster, segment};

    fn level(segments: Vec<ObjectId>, shards: usize) -> Level {
        let shards = (0..shards).map(|_| object(1_000 * segments.len() as u64)).collect();
        Level::new(segments.into(), shards)
    }

    fn directory(levels: Vec<Level>) -> CellDirectory {
        let column = VectorColumn { field: 1, metric: Metric::L2 };
        CellDirectory {
            column,
            dimensions: 64,
            tree: object(0),
            stripes: 2,
            most_copies: 1,
            rows_until_training: 1,
            levels,
        }
    }

    /// Carries out steps until none is left, and returns how many segments they wrote.
    fn settle(segments: &[SegmentEntry], directory: &mut CellDirectory) -> usize {
        let (kept, mut written) = (segments.iter().map(|entry| entry.segment.id).collect_vec(), 0);
        while let Some(step) = steps(&roster(segments), Some(directory), &HashSet::new()).pop() {
            let mut ids = match step {
                DirectoryStep::Train => unreachable!("no row was counted"),
                DirectoryStep::Enter(new) => new.iter().map(|entry| entry.segment.id).collect_vec(),
                DirectoryStep::Merge(levels) => {
                    directory.levels.retain(|level| !levels.contains(level));
                    levels.iter().flat_map(|level| level.segments.to_vec()).collect()
                }
            };
            ids.retain(|id| kept.contains(id));
            written += ids.len();
            directory.levels.extend((!ids.is_empty()).then(|| level(ids, 2)));
        }
        written
    }

    #[test]
    fn levels_stay_few_and_cover_each_segment_once() {
        let (mut segments, mut directory, mut written) = (Vec::new(), directory(Vec::new()), 0);
        for _ in 0..600 {
            segments.push(segment(1_000));
            written += settle(&segments, &mut directory);
            assert!(directory.segments().all_unique() && directory.levels.len() <= 5);
            assert_eq!(directory.segments().count(), segments.len());
        }
        assert!(written < 15 * segments.len(), "{written}");
        segments.drain(..500);
        settle(&segments, &mut directory);
        assert!(directory.segments().count() <= 2 * segments.len());
    }

    #[test]
    fn only_a_table_that_gains_by_it_gets_a_directory() {
        let plan = |count, rows| {
            steps(&roster(&(0..count).map(|_| segment(rows)).collect_vec()), None, &HashSet::new())
        };
        assert!(plan(2, 100_000).is_empty() && plan(300, 100).is_empty());
        assert_eq!(
            [plan(1, 225_000), plan(300, 1_000)],
            [[DirectoryStep::Train], [DirectoryStep::Train]]
        );
    }

    #[test]
    fn many_tasks_train_the_tree_of_ten_billion_rows() {
        let (sizing, column) = (Sizing { memory_bytes: 4 << 30 }, directory(Vec::new()).column);
        let segments = (0..2500).map(|_| segment(4_000_000)).collect_vec();
        let sample = |count: usize| sizing.train(column, 64, &segments[..count], 0).memory_bytes;
        assert!(sample(2500) < sample(250));
        assert!(sizing.gather(64, &segments).iter().all(|lot| rows_of(lot) <= MOST_GATHERED_ROWS));
    }

    #[test]
    fn more_marks_make_more_stripes_and_fewer_copies() {
        let sizes = [(40, 5), (1_000, 120), (100, 100)];
        let shapes =
            sizes.map(|(rows, marks)| stripes_and_copies(rows * 1_000_000, marks * 1_000_000, 256));
        assert_eq!(shapes, [[1, 14], [6, 3], [5, 1]]);
    }

    #[test]
    fn the_overhead_of_small_inputs_makes_no_further_shards() {
        let small = |_| Level::new([ObjectId::random()].into(), [object(700_000); 4].into());
        let (sizing, levels) =
            (Sizing { memory_bytes: 4 << 30 }, (0..1000).map(small).collect_vec());
        assert_eq!(sizing.merge(&directory(Vec::new()), &levels, &[], 1_400_000_000).len(), 4);
    }

    #[test]
    fn a_merge_reads_the_shards_that_overlap_its_own() {
        let ids = |count| (0..count).map(|_| ObjectId::random()).collect_vec();
        let levels = [level(ids(1), 2), level(ids(100), 16)];
        let jobs =
            Sizing { memory_bytes: 1_000_000 }.merge(&directory(Vec::new()), &levels, &[], 0);
        assert_eq!(jobs.len(), 8);
        for (number, job) in jobs.iter().enumerate() {
            let [small, large] = &levels;
            assert_eq!(
                job.inputs,
                [&small.shards[number / 4..][..1], &large.shards[2 * number..][..2]].concat()
            );
            assert!(job.memory_bytes() <= 1_000_000);
        }
    }
}
