//! What a search knows of the directory's marks. A *mark* records the residual of a stretch of rows, or of a cell.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

use crate::rule::Rule;
use crate::stopping::chance_below;

/// A mark has signs for at most so many axes, however long the vectors are.
pub const MOST_AXES: usize = 256;
/// How many tiers there are.
pub const TIERS: usize = 5;
/// A probe that reads this power of the marks keeps its chance of finding a clear echo, as the table grows.
pub const PROBED_POWER: f32 = 0.4;

/// The marks of one sort and range of whitened lengths. Long residuals are few, and matter most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tier {
    /// The longest 1/256 of the stretches.
    Longest,
    /// The rest of their longest 1/16.
    Long,
    /// All other stretches.
    Bulk,
    /// The longest 1/16 of the cells' offsets from their groups.
    LongOffsets,
    /// All other offsets.
    Offsets,
}

impl Tier {
    /// In the order of their numbers.
    pub const ALL: [Self; TIERS] =
        [Self::Longest, Self::Long, Self::Bulk, Self::LongOffsets, Self::Offsets];

    /// Whether it holds cells' offsets, and not stretches.
    pub fn is_of_offsets(self) -> bool {
        matches!(self, Self::LongOffsets | Self::Offsets)
    }

    /// Whether it holds nearly all marks of its sort.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Bulk | Self::Offsets)
    }
}

/// The signs of a whitened residual.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResidualSigns {
    bits: [u8; MOST_AXES / 8],
    bytes: u8,
}

impl ResidualSigns {
    /// Those that have these bits.
    pub fn new(own: &[u8]) -> Self {
        let mut bits = [0; MOST_AXES / 8];
        bits[..own.len()].copy_from_slice(own);
        Self { bits, bytes: own.len() as u8 }
    }

    /// A bit is set for each positive sign.
    pub fn bits(&self) -> &[u8] {
        &self.bits[..self.bits.len().min(self.bytes.into())]
    }

    /// How far they agree with `other` signs, in deviations of random ones.
    pub fn likeness(&self, other: &Self) -> f32 {
        let differences = self.bits.iter().zip(other.bits).map(|(a, b)| (a ^ b).count_ones());
        let count = 8.0 * self.bits().len() as f32;
        (count - 2.0 * differences.sum::<u32>() as f32) / count.sqrt()
    }

    /// As a vector of length 1. Its cosine with the whitened residual is about 0.8.
    pub fn direction(&self) -> Vec<f32> {
        let size = (8.0 * self.bits().len() as f32).sqrt().recip();
        let values = |&byte: &u8| -> [f32; 8] {
            std::array::from_fn(|bit| if byte >> bit & 1 == 1 { size } else { -size })
        };
        self.bits().iter().flat_map(values).collect()
    }
}

/// The marks of some stripes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// How many each tier has.
    pub marks: [u64; TIERS],
    /// How many of those are like another beyond all chance, in another group and episode.
    pub recurring: [f32; TIERS],
    /// How many are kept apart as *inward*, since their rows lie furthest towards a centre.
    pub inward: u64,
    /// How many of those are sifted for glimpses, since more lean so than chance explains.
    pub sifted: u64,
    /// How many are *radial*: most of the way from their centroids to their rows leads towards the table's centre.
    pub radial: u64,
    /// The memory that they take.
    pub bytes: u64,
    /// The length that one stretch's residual in 50 exceeds.
    pub long: f32,
}

impl Census {
    /// The share of a tier's marks that recur.
    pub fn recurrence(&self, tier: Tier) -> f32 {
        self.recurring[tier as usize] / self.marks[tier as usize].max(1) as f32
    }

    /// How many there are, or one if there are none.
    pub fn total(&self) -> f32 {
        self.marks.iter().sum::<u64>().max(1) as f32
    }

    /// The agreement of an *echo*. Chance gives it to any of the marks in one probe of ten.
    pub(crate) fn echo(&self) -> f32 {
        exceeded_with(0.1 / self.total())
    }

    /// The share of each tier that a first probe reads.
    pub fn first_shares(&self, rule: &Rule) -> [f32; TIERS] {
        let marks = rule.probed_marks * self.total().powf(PROBED_POWER);
        Tier::ALL.map(|tier| {
            let depth = if tier == Tier::Bulk { rule.bulk_depth } else { 1.0 };
            (depth * marks / self.marks[tier as usize].max(1) as f32).min(1.0)
        })
    }

    /// How many marks lie in these `shares` of the tiers.
    pub(crate) fn marks_in(&self, shares: &[f32; TIERS]) -> f64 {
        self.marks.iter().zip(shares).map(|(marks, share)| *marks as f64 * f64::from(*share)).sum()
    }
}

impl Sum for Census {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            marks: std::array::from_fn(|tier| sum.marks[tier] + more.marks[tier]),
            recurring: std::array::from_fn(|tier| sum.recurring[tier] + more.recurring[tier]),
            inward: sum.inward + more.inward,
            sifted: sum.sifted + more.sifted,
            radial: sum.radial + more.radial,
            bytes: sum.bytes + more.bytes,
            long: sum.long.max(more.long),
        })
    }
}

/// How much a probe sees of one tier of one shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct TierReach {
    /// It reads so many times the share that was asked for.
    pub times: f32,
    /// By how many deviations a mark's own list stands out for its own direction.
    lead: f32,
}

impl TierReach {
    /// That into lists whose keys have parts of so many bits.
    pub fn new(key_bits: impl Iterator<Item = u32>, times: f32) -> Self {
        // The greatest of n draws is expected where each has the chance 0.56 / n.
        let leads: Vec<_> = key_bits.map(|bits| exceeded_with(0.56 / (1 << bits) as f32)).collect();
        Self { times, lead: leads.iter().sum::<f32>() / (leads.len().max(1) as f32).sqrt() }
    }

    /// The chance that a probe of some `share` reads a mark whose residual has this `cosine` with it.
    pub fn chance(self, cosine: f32, share: f32) -> f32 {
        let (share, cosine) = (self.times * share, cosine.clamp(-1.0, 1.0));
        if share <= 0.0 || share >= 1.0 {
            return share.clamp(0.0, 1.0);
        }
        let deviation = (1.0 - 0.95 * cosine * cosine).sqrt();
        chance_below((cosine * self.lead - exceeded_with(share)) / deviation)
    }
}

/// What a standard normal value exceeds with this `chance`. After Abramowitz and Stegun, 26.2.22.
fn exceeded_with(chance: f32) -> f32 {
    let root = (-2.0 * chance.min(1.0 - chance).ln()).sqrt();
    let far = root - (2.30753 + 0.27061 * root) / (1.0 + root * (0.99229 + 0.04481 * root));
    if chance < 0.5 { far } else { -far }
}
