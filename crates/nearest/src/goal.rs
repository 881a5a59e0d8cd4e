//! What one stripe looks for, and how far the entries that it has found go towards that.

use crate::odds::{AGES, KeyHistogram, Odds};
use crate::rule::{GROWTH, Rule};
use crate::{Inquiry, ListedCell, Prospect};

/// A cell that may match is taken to have at least so many matching rows, since words go together.
const LEAST_ROWS: f32 = 0.1;
/// The hits that one cell is trusted with, and the same if only one row of a group counts.
const MOST_HITS_A_CELL: (f32, f32) = (2.0, 0.75);
/// The cells are tallied afresh once their usual radius has changed by this share.
const RADIUS_DRIFT: f32 = 0.05;
/// A stripe knows only its own cells, so it looks for its share of the hits and this much more.
const STRIPE_MARGIN: f32 = 1.6;
/// A step goes at least so many times as far as the last, which is the root of two within any rounding.
const STEP: f32 = 1.41;
/// A filter that has nothing to do with the query leaves the best groups at least this part of their share of its matches.
const EVEN_MATCHES: f32 = 0.5;

/// An entry that may be listed.
#[derive(Clone, Copy)]
pub struct CandidateCell {
    /// What a listing would say of it.
    pub listed: ListedCell,
    /// How far its rows usually lie from its centroid.
    pub radius: f32,
    /// What a set bit of its first layer stands for.
    pub factor: f32,
}

/// What a stripe knows of a search before it scans an entry.
pub struct Outlook {
    /// How many rows or groups are wanted.
    pub limit: usize,
    /// Whether only the best row of each group counts.
    pub is_distinct: bool,
    /// Whether the query is [remote](crate::Bearings::is_remote).
    pub is_remote: bool,
    /// How many stripes the directory has.
    pub stripes: u32,
    /// This one's groups.
    pub groups: usize,
    /// Its entries that may match.
    pub entries: usize,
    /// The usual rows of a cell.
    pub cell_rows: f32,
    /// The share of those that is likely to match.
    pub row_share: f32,
    /// The deviation of the cosine between a row's residual and the way to the query.
    pub lean: f32,
    /// The variance that the codes add to a key.
    pub noise: f32,
}

/// Tells a stripe how many groups to open, and which entries to keep.
pub struct Goal {
    rule: Rule,
    /// The entries that may match.
    entries: usize,
    /// The share of the work that is done at least, and that at which the last step ended.
    least_share: f32,
    ended_share: f32,
    /// This stripe's share of the cells that were asked for, and how many it lists at least.
    asked_cells: usize,
    least_cells: usize,
    /// How many of the matching cells cost as much to scan as a whole one.
    thinness: f32,
    /// The matching rows of a cell, and the hits that it is trusted with.
    rows: f32,
    most_hits: f32,
    odds: Odds,
    lean: f32,
    noise: f32,
    /// The usual radius of the cells that were found.
    pub radius: f32,
    tally: Option<KeyHistogram>,
    /// Where among them the step before this one starts, and this one.
    step_starts: [usize; AGES - 1],
    /// How many the tally has, and how many were kept when they were last pruned.
    counted: usize,
    kept: usize,
}

impl Goal {
    /// The goal of a stripe that has this `outlook`.
    pub fn new(&Inquiry { cells, rule, .. }: &Inquiry, outlook: &Outlook) -> Self {
        let Outlook { limit, stripes, groups, entries, cell_rows, lean, noise, .. } = *outlook;
        let rule = if outlook.is_remote { rule.for_remote() } else { rule };
        let portion = (STRIPE_MARGIN / stripes as f32).min(1.0);
        let rows = (cell_rows * outlook.row_share).max(LEAST_ROWS);
        let most = if outlook.is_distinct { MOST_HITS_A_CELL.1 } else { MOST_HITS_A_CELL.0 };
        let thinness = (cell_rows / rows).clamp(1.0, rule.most_thinness);
        // Each stripe judges its steps by its own best cells, so those must not get fewer as the stripes get more.
        let fewest = cells.min(rule.first_cells).max(1);
        let asked_cells = (cells as f32 * portion).ceil().max(fewest as f32);
        let thin = (cells as f32 * thinness).min(rule.longest_thin_list);
        Self {
            rule,
            entries,
            ended_share: 0.0,
            least_share: (rule.least_groups / (groups as f32 * stripes as f32).sqrt())
                .max(rule.least_entries * asked_cells / entries as f32),
            asked_cells: asked_cells as usize,
            least_cells: (asked_cells as usize).max(thin as usize / stripes as usize),
            thinness,
            rows,
            most_hits: most,
            odds: Odds::new(limit as f32 * portion, rows, most),
            lean,
            noise,
            radius: 0.0,
            tally: None,
            step_starts: [0; _],
            counted: 0,
            kept: 0,
        }
    }

    /// The share of the groups that each step reaches. The first is small, and only brings the limit down.
    /// Two later ones double the work. If the goal is not met after the last, all groups are opened.
    pub fn steps(&self) -> impl Iterator<Item = f32> + use<> {
        let times = [1.0 / 8.0].into_iter().chain((-2..).map(|it| 2f32.powf(it as f32 / 2.0)));
        let least = self.least_share;
        times.map(move |times| times * least).take_while(move |share| least.max(*share) < 1.0)
    }

    /// Tallies the entries that were `found`, and moves the `limit` of the keys that are kept.
    pub fn count(&mut self, found: &[CandidateCell], limit: &mut f32) {
        let [early, before] = self.step_starts;
        let radius = usual_radius(found);
        let tally =
            self.tally.take().filter(|_| (radius - self.radius).abs() <= RADIUS_DRIFT * radius);
        self.tally = tally
            .and_then(|it| self.odds.extended(it, keys(&found[self.counted..])))
            .or_else(|| {
                self.radius = radius;
                self.odds.tally(
                    [&found[..early], &found[early..before], &found[before..]].map(keys),
                    self.deviation(),
                )
            });
        self.counted = found.len();
        let Some(tally) = self.tally.as_ref().filter(|_| found.len() > self.least_cells) else {
            return;
        };
        let last = tally.end_of_best(self.least_cells).unwrap_or_else(|| {
            let mut keys: Vec<_> = keys(found).collect();
            *keys.select_nth_unstable_by(self.least_cells - 1, f32::total_cmp).1
        });
        *limit = last.max(tally.end(self.rule.list_loss / self.thinness));
    }

    /// How far a row of a usual cell lies from where its key puts it.
    pub fn deviation(&self) -> f32 {
        ((self.lean * self.radius).powi(2) + self.noise).sqrt()
    }

    /// Whether so much has been found since the last pruning that the limit should move.
    pub fn is_due(&self, found: &[CandidateCell]) -> bool {
        found.len() > self.kept.max(self.least_cells) * 3 / 2
    }

    /// Counts, and drops what then lies beyond the limit.
    pub fn prune(&mut self, found: &mut Vec<CandidateCell>, limit: &mut f32) {
        self.count(found, limit);
        let (limit, [early, before]) = (*limit, self.step_starts);
        let mut kept = 0;
        let [early, before, all] = [0..early, early..before, before..found.len()].map(|places| {
            // Which entries stay is too random to branch on.
            for place in places {
                let entry = found[place];
                found[kept] = entry;
                kept += usize::from(entry.listed.key <= limit);
            }
            kept
        });
        found.truncate(all);
        (self.step_starts, self.counted, self.kept) = ([early, before], all, all);
    }

    /// Whether this `share` of the groups has held enough, and the last two steps have added almost nothing. Those
    /// groups had so many `entries` that may match, and what was found among them must have been counted.
    ///
    /// Groups without a match say nothing of later ones, and the best have hardly any if a filter passes only far
    /// rows. So a step lasts until it has also brought its share of the matches.
    pub fn is_met(&mut self, share: f32, entries: usize) -> bool {
        let share = share.min(entries as f32 / (EVEN_MATCHES * self.entries as f32));
        if share < STEP * self.ended_share {
            return false;
        }
        let witnesses = self.asked_cells as f32 / GROWTH as f32;
        let is_calm = |tally: &KeyHistogram| {
            tally.late_hits() <= self.rule.late_hits
                && tally.late_among(witnesses) <= self.rule.late_cells
        };
        let is_met = share >= self.least_share
            && self.counted >= self.least_cells
            && self.tally.as_ref().is_some_and(is_calm);
        (self.ended_share, self.step_starts) = (share, [self.step_starts[1], self.counted]);
        self.tally.iter_mut().for_each(KeyHistogram::end_step);
        is_met
    }

    /// The key at which the last hit is likely to lie, unless too few cells were found to hold it.
    pub fn cut(&self) -> Option<f32> {
        self.tally.as_ref().map(|tally| tally.cut)
    }

    /// What is expected of the rows of the cells that were found, whose keys hope for a lean of this `cosine`.
    pub fn prospect(&self, cosine: f32) -> Prospect {
        Prospect {
            rows: self.rows,
            most_hits: self.most_hits,
            deviation: self.deviation(),
            bar_lead: (cosine * self.radius + self.rule.bar_lead * self.deviation()).into(),
            head_loss: self.rule.head_loss / self.thinness,
        }
    }
}

fn keys(found: &[CandidateCell]) -> impl Iterator<Item = f32> + Clone {
    found.iter().map(|entry| entry.listed.key)
}

fn usual_radius(found: &[CandidateCell]) -> f32 {
    let sampled = found.iter().step_by(found.len() / 128 + 1);
    let (sum, count) =
        sampled.fold((0.0, 0.0), |(sum, count), it| (sum + it.radius * it.radius, count + 1.0));
    (sum / f32::max(count, 1.0)).sqrt()
}
