//! The ranked cells that a search works through.

use itertools::Itertools;

use super::moments::{Spread, Standing};
use super::ranking::{Effort, Ranked, by_key};
use super::stopping::{GROWTH, Verdict};
use super::summary::Listing;
use super::surrounding::{Surrounding, Unscanned};

/// Each scan also takes so many cells from all over the rest of the ranking. Its first cells may be of
/// a kind whose keys promise too much or too little, and would then mislead about the others.
pub(super) const PROBES: usize = 64;
/// It takes so many more by their plain keys, since wide cells' hopes can crowd out a tight, good cell.
pub(super) const PLAINEST: usize = 16;

/// The latest ranking of cells.
#[derive(Default)]
pub(super) struct Ranking {
    /// The keys of those that were handed out to be scanned, ascending.
    pub scanned: Vec<f64>,
    /// The others, best first.
    pub rest: Vec<Ranked>,
    pub is_complete: bool,
    /// The best plain key among its last cells, which stand for those behind it. A complete ranking has none.
    pub last_plain: Option<f32>,
    pub surrounding: Unscanned,
    /// How many cells were asked for.
    pub wanted: usize,
    pub by_entries: bool,
    pub by_directory: bool,
    /// The key at which the directory expects the last hit.
    pub likely_cut: Option<f64>,
    pub standing: Standing,
    /// The segments that still have unscanned cells, unless the directory stood in for some.
    pub open: Option<Vec<u32>>,
    pub effort: Effort,
    pub spread: Spread,
}

impl Ranking {
    /// Hands out its next `count` cells, and the probes.
    pub fn take_next(&mut self, count: usize) -> Vec<Ranked> {
        let mut behind = self.rest.split_off(count);
        let (stride, mut places) = (behind.len() / PROBES + 1, 1..);
        let plainest = behind.iter().map(|it| it.2).k_smallest_by(PLAINEST + 1, f32::total_cmp);
        let bar = plainest.last().unwrap_or_default();
        let is_probe =
            |it: &mut Ranked| places.next().is_some_and(|place| place % stride == 0) || it.2 < bar;
        self.rest.extend(behind.extract_if(.., is_probe));
        let next = std::mem::replace(&mut self.rest, behind);
        let scanned = std::mem::take(&mut self.scanned).into_iter();
        self.scanned = scanned.merge(next.iter().map(|(key, ..)| *key)).collect();
        next
    }

    /// What is left to do whatever the gaps say, since those may come from cells of another kind: no cell may
    /// remain whose plain key beats the `cut`.
    pub fn owed(&self, cut: f64) -> Verdict {
        let beats = |plain: f32| f64::from(plain) < cut;
        match self.rest.iter().rposition(|it| beats(it.2)) {
            _ if self.last_plain.is_some_and(beats) => Verdict::RankMore,
            Some(last) => Verdict::Scan(last + 1),
            None => Verdict::Stop,
        }
    }
}

/// The best plain key among the last of a ranking's `cells`.
pub(super) fn last_plain(cells: &[Ranked]) -> Option<f32> {
    cells.iter().rev().take(cells.len().div_ceil(GROWTH)).map(|it| it.2).reduce(f32::min)
}

/// One ranking of the `wanted` best cells that segments have `ranked`, and of the directory's. It ends
/// where the first of its sources does. Also tells whether it has all cells that may match. The
/// `surrounding` cells are made those of all sources, up to the same end.
pub(super) fn merged(
    mut ranked: Vec<Ranked>,
    wanted: usize,
    listings: &[Listing],
    surrounding: &mut Vec<Surrounding>,
) -> (Vec<Ranked>, bool) {
    let mut end = f64::INFINITY;
    if ranked.len() >= wanted {
        end = ranked.select_nth_unstable_by(wanted - 1, by_key).1.0;
        ranked.truncate(wanted);
    }
    let is_complete = ranked.len() < wanted && listings.iter().all(|listing| listing.is_complete);
    for Listing { cells, surrounding: listed, origin, unit, is_complete, .. } in listings {
        let start = ranked.len();
        let scaled = |key: f32| origin + unit * f64::from(key);
        ranked.extend(
            cells.iter().map(|&(key, cell, plain)| (scaled(key), cell, scaled(plain) as f32)),
        );
        surrounding.extend(listed.iter().map(|&(key, cell)| (scaled(key), cell)));
        if !is_complete {
            end = end.min(
                ranked[start..].iter().map(|(key, ..)| *key).fold(f64::NEG_INFINITY, f64::max),
            );
        }
    }
    ranked.retain(|(key, ..)| *key <= end);
    surrounding.retain(|(key, _)| *key <= end);
    ranked.sort_unstable_by(by_key);
    (ranked, is_complete)
}
