//! Rows whose scores are known from their codes, and which of them are worth an exact score.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::rounds::CellId;
use super::shortlist::{Cuts, shortlist};
use crate::Address;

/// While a search runs, bounds cover this many deviations of an estimate's error.
pub(super) const WIDE: f64 = 3.5;
/// At its end they cover this many, unless many rows nearly tie.
const NARROW: f64 = 1.1;
/// They cover so many within a group, where a runner-up may take the place of any hit, and not only of the last.
const WITHIN_GROUPS: f64 = 1.8;
/// Rows whose estimates lie within this many deviations may have like codes, and so one error.
const ALIKE: f64 = 0.5;

/// What the codes say of a score. It depends on the row and the query alone.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Estimate {
    pub score: f64,
    /// Its error is a part that is at most `certain`, and one with this `deviation`.
    pub certain: f64,
    pub deviation: f64,
    /// The least score that the row's signs allow. A scan drops the row under any lower cut, so no
    /// bound lies below this, and it makes no difference whether the row was scanned early or late.
    pub floor: f64,
    /// Whether another row with the same estimate is taken for a copy.
    pub tells_copies: bool,
}

impl Estimate {
    /// The least and the greatest score, if the error is within so many `deviations`.
    pub fn bounds(&self, deviations: f64) -> (f64, f64) {
        let margin = self.certain + deviations * self.deviation;
        ((self.score - margin).max(self.floor), (self.score + margin).max(self.floor))
    }
}

/// A row that may be among the best.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    /// Its segment and cell.
    pub cell: CellId,
    /// Its number in that segment.
    pub row: u32,
    /// Where it lies in the table.
    pub address: Address,
    /// Its group, if only the best row of each group counts.
    pub group: Option<u64>,
    pub(super) estimate: Estimate,
    /// How many deviations of the error its bounds cover.
    pub(super) caution: f64,
}

impl Candidate {
    /// Its likely score.
    pub fn score(&self) -> f64 {
        self.estimate.score
    }

    /// Its least and greatest score: for certain in an exhaustive search, and otherwise mostly.
    pub fn bounds(&self) -> (f64, f64) {
        self.estimate.bounds(self.caution)
    }

    /// What tells it from other hits: its group, or else the row itself.
    pub fn id(&self) -> u64 {
        self.group.unwrap_or(u64::from(self.cell.segment) << 32 | u64::from(self.row))
    }

    /// Keeps the `candidates` that may be among the best `limit`, by ascending estimate, and returns
    /// the score that the last of those is sure to reach.
    ///
    /// A table may hold any number of copies of one vector, and all their bounds overlap. Those that
    /// were clustered together have equal estimates and ties go by address, so only the first `limit`
    /// can hit.
    pub fn keep_best(candidates: &mut Vec<Self>, limit: usize) -> f64 {
        let cut = shortlist(candidates, limit, |row| (row.bounds().0, row.bounds().1, row.group));
        candidates.sort_unstable_by(|a, b| {
            a.score().total_cmp(&b.score()).then_with(|| a.address.cmp(&b.address))
        });
        let (mut score, mut copies) = (f64::NAN, HashSet::default());
        candidates.retain(|row| {
            if row.score() != score {
                score = row.score();
                copies.clear();
            }
            !row.estimate.tells_copies || copies.len() < limit && copies.insert(row.id())
        });
        cut
    }

    /// Narrows the bounds, so that few true vectors need to be read. The best of many estimates are
    /// the lucky ones, so the bounds stay wide where many rows nearly tie.
    pub fn narrow(candidates: &mut Vec<Self>, limit: usize) {
        let bounds = |row: &Self| row.estimate.bounds(NARROW);
        let cuts = Cuts::of(candidates.iter().map(|row| (bounds(row).1, row.group)), limit);
        let contenders = candidates.iter().filter(|row| bounds(row).0 <= cuts.for_group(row.group));
        let alike = candidates.iter().filter(|row| {
            (0.0..=ALIKE * row.estimate.deviation).contains(&(cuts.overall - bounds(row).1))
        });
        if contenders.count() < limit.saturating_mul(2) && 2 * alike.count() < limit {
            candidates.retain_mut(|row| {
                row.caution = if row.group.is_some() { WITHIN_GROUPS } else { NARROW };
                bounds(row).0 <= cuts.overall
            });
            Self::keep_best(candidates, limit);
        }
    }
}
