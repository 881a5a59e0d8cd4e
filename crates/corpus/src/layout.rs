//! Which rows each segment gets, and in which order.

use itertools::Itertools;

use crate::case::{ArrivalOrder, Case, Commits};
use crate::table::{CorpusTable, Late};

const COMMIT_ROWS: [usize; 3] = [20, 200, 2000];
const CLIP_FRAMES: usize = 10;
/// The share of the episodes that are deleted, and of the other episodes' rows.
const DELETED_SHARE: f32 = 0.18;

pub struct RowLayout {
    /// A row that is in two segments is dead in the first.
    pub segments: Vec<Vec<usize>>,
    /// So many of them came before the directory was trained.
    pub early: usize,
    /// So many at the end are small commits.
    pub commits: usize,
    pub deleted: Vec<usize>,
    /// Whether segments are joined from smaller ones.
    pub is_joined: bool,
}

impl RowLayout {
    pub fn new(table: &CorpusTable, case: &Case, segment_rows: usize) -> Self {
        let commits = case.commits.map(|it| small_commits(table, it)).unwrap_or_default();
        let new = commits.iter().flatten().filter(|_| case.commits == Some(Commits::NewClips));
        let new: foldhash::HashSet<_> = new.collect();
        let cut = |rows: std::ops::Range<usize>, order| {
            let rows = arrivals(table, rows.filter(|row| !new.contains(row)).collect(), order);
            let count = (rows.len() + segment_rows / 2) / segment_rows;
            rows.chunks(rows.len().div_ceil(count.max(1)).max(1)).map(Vec::from).collect_vec()
        };
        let late = table.late.unwrap_or(Late { first_row: table.rows(), is_in_turn: false });
        let late_order =
            if late.is_in_turn { ArrivalOrder::Streams(table.rows()) } else { case.order };
        let mut segments = cut(0..late.first_row, case.order);
        let early = segments.len();
        segments.extend(cut(late.first_row..table.rows(), late_order));
        segments.extend(commits.iter().cloned());
        let deleted = if case.has_deletes { deleted(table) } else { Vec::new() };
        Self { segments, early, commits: commits.len(), deleted, is_joined: case.is_joined }
    }
}

fn arrivals(table: &CorpusTable, mut rows: Vec<usize>, order: ArrivalOrder) -> Vec<usize> {
    match order {
        ArrivalOrder::Streams(1) => {}
        ArrivalOrder::Streams(streams) => rows.sort_by_cached_key(|&row| {
            let start = table.rows_of(table.episode_of(row)).start;
            start + (row - start) * streams
        }),
        ArrivalOrder::Shuffled => table.size.seed.of("order", 0).shuffle(&mut rows),
    }
    rows
}

fn small_commits(table: &CorpusTable, commits: Commits) -> Vec<Vec<usize>> {
    let frames = if commits == Commits::NewClips { CLIP_FRAMES } else { 1 };
    let (mut rng, clips) = (table.size.seed.of("commits", 0), table.rows() / frames);
    let picked = (0..clips).map(|_| rng.below(clips)).unique();
    let mut rows = picked.flat_map(|clip| clip * frames..(clip + 1) * frames);
    COMMIT_ROWS.map(|count| rows.by_ref().take(count).collect()).into()
}

fn deleted(table: &CorpusTable) -> Vec<usize> {
    let of_episode = |episode| {
        let mut rng = table.size.seed.of("deletes", episode);
        let is_whole = rng.share() < DELETED_SHARE;
        table.rows_of(episode).filter(move |_| is_whole || rng.share() < DELETED_SHARE)
    };
    (0..table.episodes()).flat_map(of_episode).collect()
}
