//! Which segments and runs become a new run of the directory.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_directory::MOST_RUN_ROWS;
use lakepin_version::{RunEntry, SegmentEntry};

use super::roster::{Roster, rows_of};
use super::shape::AppliedDefinition;
use crate::plan::directory_jobs::Cover;

/// A table with fewer segments than this has no use for a directory.
const LEAST_TABLE_SEGMENTS: usize = 4;
/// Asking one small segment costs less than a run, and the version that publishes it.
const LEAST_NEW_SEGMENTS: usize = 2;
const LEAST_NEW_ROWS: u64 = 100_000;
/// Every node mounts a run's outline, and gets it from a peer in one piece.
const MOST_OUTLINE_BYTES: u64 = 16 << 20;
/// An outline has no more than about this for each column of each segment.
const OUTLINE_BYTES_A_COLUMN: u64 = 64;
/// A run's owners each hold all of it, so a node's disk must have room for a few.
const MOST_POSTING_BYTES: u64 = 2 << 30;
/// Room for one random key a row. A job that finds more makes several runs.
const KEY_BYTES_A_ROW: u64 = 48;

/// An estimate of the memory that a segment adds to the building of a run.
pub fn segment_memory_bytes(entry: &SegmentEntry) -> u64 {
    KEY_BYTES_A_ROW * u64::from(entry.rows) + text_memory_bytes(entry)
}

/// The same for its texts alone: their outlines and their postings.
pub fn text_memory_bytes(entry: &SegmentEntry) -> u64 {
    entry.text_bytes / 4 + postings_memory_bytes(entry)
}

/// The same for its postings alone, which are held once as they come and once as they are joined.
fn postings_memory_bytes(entry: &SegmentEntry) -> u64 {
    4 * u64::from(entry.rows) + entry.text_bytes / 4
}

/// The same for a run. Its postings stay packed, but its hashes and values take more room unpacked.
pub fn run_memory_bytes(entry: &RunEntry) -> u64 {
    let bytes: u64 = entry.objects().map(|object| object.size()).sum();
    let postings = entry.posting_bytes;
    9 * bytes.saturating_sub(postings) + 2 * postings
}

/// What bounds one run.
#[derive(Clone, Copy)]
pub struct RunLimits {
    /// The memory for building it.
    pub memory_bytes: u64,
    /// The number of indexed columns.
    pub columns: u64,
}

impl RunLimits {
    /// Those for the columns of `shape`, if a task may take so much memory.
    pub fn of(memory_bytes: u64, shape: &AppliedDefinition) -> Self {
        Self { memory_bytes, columns: shape.columns.fields().len() as u64 }
    }
}

/// What some segments and runs take, if they are joined.
#[derive(Clone, Copy, Default)]
struct JoinedSize {
    rows: u64,
    memory_bytes: u64,
    outline_bytes: u64,
    posting_bytes: u64,
}

impl JoinedSize {
    fn of_segment(entry: &SegmentEntry, limits: RunLimits) -> Self {
        Self {
            rows: entry.rows.into(),
            memory_bytes: segment_memory_bytes(entry),
            outline_bytes: limits.columns * OUTLINE_BYTES_A_COLUMN,
            posting_bytes: postings_memory_bytes(entry) / 2,
        }
    }

    fn of_run(run: &RunEntry, roster: &Roster) -> Self {
        Self {
            rows: rows_of(roster.kept(&run.segments)),
            memory_bytes: run_memory_bytes(run),
            outline_bytes: run.outline.size(),
            posting_bytes: run.posting_bytes,
        }
    }

    fn plus(self, more: Self) -> Self {
        Self {
            rows: self.rows + more.rows,
            memory_bytes: self.memory_bytes + more.memory_bytes,
            outline_bytes: self.outline_bytes + more.outline_bytes,
            posting_bytes: self.posting_bytes + more.posting_bytes,
        }
    }

    fn fits(self, limits: RunLimits) -> bool {
        self.rows <= MOST_RUN_ROWS.into()
            && self.memory_bytes <= limits.memory_bytes
            && self.outline_bytes <= MOST_OUTLINE_BYTES
            && self.posting_bytes <= MOST_POSTING_BYTES
    }
}

/// The jobs that a table with this `roster` and these `runs` calls for. They leave out the segments,
/// and the runs by the ids of their outlines, that are `busy` in other jobs. New segments get jobs of
/// their own, since queries visit each until it has a run.
pub fn covers(
    roster: &Roster,
    runs: &[RunEntry],
    busy: &HashSet<ObjectId>,
    limits: RunLimits,
) -> Vec<Cover> {
    if roster.segments().len() < LEAST_TABLE_SEGMENTS {
        return Vec::new();
    }
    let covered = runs.iter().flat_map(|run| run.segments.iter()).chain(busy);
    let mut lots = roster.lots_without(covered.copied());
    if let [lot] = &lots[..]
        && lot.len() < LEAST_NEW_SEGMENTS
        && rows_of(lot) < LEAST_NEW_ROWS
    {
        lots.clear();
    }
    let mut jobs = lots.into_iter().flat_map(|lot| first_runs(lot, limits)).collect_vec();

    let fit_together = |runs: &[&RunEntry]| {
        let sizes = runs.iter().map(|run| JoinedSize::of_run(run, roster));
        sizes.fold(JoinedSize::default(), JoinedSize::plus).fits(limits)
    };
    let job = |runs: Vec<&RunEntry>| {
        let segments = runs.iter().flat_map(|run| run.segments.iter().copied());
        Cover {
            gone: segments.filter(|id| !roster.has(id)).sorted().collect(),
            segments: Vec::new(),
            runs: runs.into_iter().cloned().collect(),
        }
    };
    let free = runs.iter().filter(|run| !busy.contains(&run.outline.id));
    jobs.extend(roster.merges(free, |run| &run.segments, fit_together).into_iter().map(job));
    jobs
}

/// The jobs for `new` segments. Any segment fits alone.
pub fn first_runs(new: Vec<SegmentEntry>, limits: RunLimits) -> Vec<Cover> {
    let (mut jobs, mut size) = (Vec::<Cover>::new(), JoinedSize::default());
    for entry in new {
        let own = JoinedSize::of_segment(&entry, limits);
        size = size.plus(own);
        match jobs.last_mut().filter(|_| size.fits(limits)) {
            Some(job) => job.segments.push(entry),
            None => {
                jobs.push(Cover { segments: vec![entry], ..Cover::default() });
                size = own;
            }
        }
    }
    jobs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::roster::tests::{object, roster, segment};

    /// Runs jobs until none is left, and returns how many segments they wrote.
    fn settle(segments: &[SegmentEntry], runs: &mut Vec<RunEntry>, limits: RunLimits) -> usize {
        let mut written = 0;
        while let Some(job) = covers(&roster(segments), runs, &HashSet::new(), limits).pop() {
            let is_alone = job.runs.len() + job.segments.len() == 1;
            assert!(is_alone || job.memory_bytes() <= limits.memory_bytes);
            runs.retain(|run| !job.runs.contains(run));
            let old = job.runs.iter().flat_map(|run| run.segments.iter().copied());
            let new = job.segments.iter().map(|entry| entry.segment.id);
            let ids = old.filter(|id| !job.gone.contains(id)).chain(new).collect_vec();
            written += ids.len();
            let body = object(1_000 * ids.len() as u64);
            runs.push(RunEntry {
                outline: object(0),
                body,
                supplements: Vec::new(),
                segments: ids.into(),
                posting_bytes: 0,
            });
            runs.retain(|run| !run.segments.is_empty());
        }
        written
    }

    #[test]
    fn runs_stay_few_and_cover_each_segment_once() {
        for (memory_bytes, most_runs) in [(u64::MAX, 5), (2_000_000, 14)] {
            let limits = RunLimits { memory_bytes, columns: 10 };
            let (mut segments, mut runs, mut written) = (Vec::new(), Vec::new(), 0);
            for _ in 0..600 {
                segments.push(segment(1_000));
                written += settle(&segments, &mut runs, limits);
                let covered = runs.iter().flat_map(|run| run.segments.iter()).collect_vec();
                assert!(covered.iter().all_unique() && runs.len() <= most_runs, "{}", runs.len());
                assert!(
                    segments.len() < LEAST_TABLE_SEGMENTS || covered.len() + 1 >= segments.len()
                );
            }
            assert!(written < 15 * segments.len(), "{written}");

            segments.drain(..500);
            settle(&segments, &mut runs, limits);
            assert!(runs.iter().map(|run| run.segments.len()).sum::<usize>() <= 2 * segments.len());
        }
    }

    #[test]
    fn new_segments_do_not_wait_for_a_long_merge() {
        let limits = RunLimits { memory_bytes: u64::MAX, columns: 10 };
        let segments = (0..202).map(|_| segment(1_000)).collect_vec();
        let mut runs = Vec::new();
        for half in segments[..200].chunks(100) {
            let mut own = Vec::new();
            settle(half, &mut own, limits);
            runs.extend(own);
        }
        let jobs = covers(&roster(&segments), &runs, &HashSet::new(), limits);
        let inputs = jobs.iter().map(|job| (job.segments.len(), job.runs.len())).collect_vec();
        assert_eq!(inputs, [(2, 0), (0, 2)]);
    }
}
