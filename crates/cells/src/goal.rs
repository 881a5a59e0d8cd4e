//! What one stripe looks for, and how far the entries that it has found go towards that.

use crate::matching::{CellSearch, Matches};
use crate::odds::{AGES, Odds, Tally};
use crate::sieve::{Entry, Sieve};
use crate::tree::Tree;

/// The later half of the work may have found these shares: of the expected hits, and of the best cells.
const LATE_SHARES: (f32, f32) = (0.03, 0.035);
/// Those best cells are one for so many that must be listed.
const LISTED_A_WITNESS: f32 = 4.0;
/// The shares of the expected hits that may lie behind the list, and behind its head.
const LIST_LOSS: f32 = 0.0002;
const HEAD_LOSS: f32 = 0.01;
/// A cell of which few rows match is cheap to scan, and costs as little as one part in so many of a whole
/// one. Its list and head are more generous by as much, which saves the query a round.
const MOST_THINNESS: f32 = 5.0;
/// No list is made longer than this for being thin.
const LONGEST_THIN_LIST: f32 = 5120.0;
/// The hits of a remote query lean to it by more than a bell curve allows, so its list is so many times
/// as long as was asked.
const REMOTE_LIST: usize = 8;
/// The variance of a cosine that was estimated from both layers, times the length of the head.
const CODE_NOISE: f32 = 0.133;
/// A cell that may match is taken to have at least so many matching rows, since words go together.
const LEAST_ROWS: f32 = 0.1;
/// The hits that one cell is trusted with, and the same if only one row of a group counts.
const MOST_HITS_A_CELL: (f32, f32) = (2.0, 0.75);
/// The cells are tallied afresh once their usual radius has changed by this share.
const RADIUS_DRIFT: f32 = 0.05;
/// A stripe knows only its own cells, so it looks for its share of the hits and this much more.
const STRIPE_MARGIN: f32 = 1.6;

pub struct Goal {
    /// This stripe's share of the cells that were asked for, and how many it lists at least.
    pub asked_cells: usize,
    least_cells: usize,
    /// How many of the matching cells cost as much to scan as a whole one.
    thinness: f32,
    odds: Odds,
    /// The deviation of the cosine between a row's residual and the way to the query.
    lean: f32,
    /// The variance that the codes add to a key.
    noise: f32,
    /// The usual radius of the cells that were found, and their tally.
    pub radius: f32,
    tally: Option<Tally>,
    /// Where among them the step before this one starts, and this one.
    step_starts: [usize; AGES - 1],
    /// How many the tally has, and how many were kept when they were last pruned.
    counted: usize,
    kept: usize,
}

impl Goal {
    pub fn new(tree: &Tree, search: &CellSearch, matches: &[Matches], lean: f32) -> Self {
        let portion = (STRIPE_MARGIN / tree.stripes as f32).min(1.0);
        let count: f32 = matches.iter().map(|it| it.count as f32).sum();
        let shares: f32 = matches.iter().map(|it| it.row_share * it.count as f32).sum();
        let rows = (tree.habits.cell_rows * shares / count.max(1.0)).max(LEAST_ROWS);
        let most = if search.is_distinct { MOST_HITS_A_CELL.1 } else { MOST_HITS_A_CELL.0 };
        let thinness = (tree.habits.cell_rows / rows).clamp(1.0, MOST_THINNESS);
        let asked_cells = (search.cells as f32 * portion).ceil().max(1.0) as usize;
        let thin = (search.cells as f32 * thinness).min(LONGEST_THIN_LIST);
        Self {
            asked_cells,
            least_cells: asked_cells.max(thin as usize / tree.stripes as usize),
            thinness,
            odds: Odds::new(search.request.limit as f32 * portion, rows, most),
            lean,
            noise: CODE_NOISE * tree.habits.usual_offset / tree.space.head() as f32,
            radius: 0.0,
            tally: None,
            step_starts: [0; _],
            counted: 0,
            kept: 0,
        }
    }

    /// Makes the list long enough for a query that is remote from every group.
    pub fn lengthen(&mut self) {
        self.least_cells = self.least_cells.max(self.asked_cells.saturating_mul(REMOTE_LIST));
    }

    /// Tallies what the `sieve` has found, and moves its limit.
    pub fn count(&mut self, sieve: &mut Sieve) {
        let (found, [early, before]) = (&sieve.found, self.step_starts);
        let radius = usual_radius(found);
        let tally =
            self.tally.take().filter(|_| (radius - self.radius).abs() <= RADIUS_DRIFT * radius);
        self.tally = tally
            .and_then(|it| self.odds.extended(it, keys(&found[self.counted..])))
            .or_else(|| {
                self.radius = radius;
                let deviation = ((self.lean * radius).powi(2) + self.noise).sqrt();
                self.odds.tally(
                    [&found[..early], &found[early..before], &found[before..]].map(keys),
                    deviation,
                )
            });
        self.counted = found.len();
        let Some(tally) = self.tally.as_ref().filter(|_| sieve.found.len() > self.least_cells)
        else {
            return;
        };
        let last = tally.end_of_best(self.least_cells).unwrap_or_else(|| {
            let mut keys: Vec<_> = keys(found).collect();
            *keys.select_nth_unstable_by(self.least_cells - 1, f32::total_cmp).1
        });
        sieve.limit = last.max(tally.end(LIST_LOSS / self.thinness));
    }

    /// Whether so much has been found since the last pruning that the limit should move.
    pub fn is_due(&self, sieve: &Sieve) -> bool {
        sieve.found.len() > self.kept.max(self.least_cells) * 3 / 2
    }

    /// Counts, and drops what then lies beyond the limit.
    pub fn prune(&mut self, sieve: &mut Sieve) {
        self.count(sieve);
        let (found, limit, [early, before]) = (&mut sieve.found[..], sieve.limit, self.step_starts);
        let mut kept = 0;
        let [early, before, all] = [0..early, early..before, before..found.len()].map(|places| {
            // Which entries stay is too random to branch on.
            for place in places {
                let entry = found[place];
                found[kept] = entry;
                kept += usize::from(entry.key <= limit);
            }
            kept
        });
        sieve.found.truncate(all);
        (self.step_starts, self.counted, self.kept) = ([early, before], all, all);
    }

    /// Begins the next step. What the last one found must have been counted.
    pub fn end_step(&mut self) {
        self.step_starts = [self.step_starts[1], self.counted];
        self.tally.iter_mut().for_each(Tally::end_step);
    }

    /// Whether enough has been found, and the last two steps have added almost nothing to it.
    pub fn is_met(&self, sieve: &Sieve) -> bool {
        let witnesses = self.asked_cells as f32 / LISTED_A_WITNESS;
        sieve.found.len() >= self.least_cells
            && self.tally.as_ref().is_some_and(|tally| {
                tally.late_hits() <= LATE_SHARES.0 && tally.late_among(witnesses) <= LATE_SHARES.1
            })
    }

    /// The key at which the last hit is likely to lie, unless too few cells were found to hold it.
    pub fn cut(&self) -> Option<f32> {
        self.tally.as_ref().map(|tally| tally.cut)
    }

    /// The cells up to this key are expected to hold nearly all hits.
    pub fn head_end(&self) -> f32 {
        self.tally.as_ref().map_or(f32::MAX, |tally| tally.end(HEAD_LOSS / self.thinness))
    }
}

fn keys(found: &[Entry]) -> impl Iterator<Item = f32> + Clone {
    found.iter().map(|entry| entry.key)
}

fn usual_radius(found: &[Entry]) -> f32 {
    let sampled = found.iter().step_by(found.len() / 128 + 1);
    let (sum, count) =
        sampled.fold((0.0, 0.0), |(sum, count), it| (sum + it.radius * it.radius, count + 1.0));
    (sum / f32::max(count, 1.0)).sqrt()
}
