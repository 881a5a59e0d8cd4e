//! Probes of the directory's marks: what one asks for, and what it finds.
//!
//! A probe reads the lists of marks that suit a direction. So it finds the rows that share a thing with the
//! query, whatever their scenes.

use std::f32::consts::FRAC_2_PI;

use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{CellId, MarkedPiece, packed};
use serde::{Deserialize, Serialize};

use crate::marks::{Census, ResidualSigns, TIERS, Tier, TierReach};
use crate::rule::GROWTH;
use crate::stopping::FEWEST_GAPS;

/// The direction of a whitened residual, at length 1. It is the same in all stripes of a tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Direction(#[serde(with = "packed")] Vec<f32>);

impl Direction {
    /// That of a vector of any length.
    pub fn of(mut values: Vec<f32>) -> Self {
        let length = dot(&values, &values).sqrt().max(f64::MIN_POSITIVE);
        values.iter_mut().for_each(|value| *value = (f64::from(*value) / length) as f32);
        Self(values)
    }

    /// That of the sum of `some`, each times its weight.
    pub(crate) fn of_sum<'a>(some: impl Iterator<Item = (f32, &'a Self)>) -> Self {
        let mut sum = Vec::new();
        for (weight, one) in some {
            sum.resize(one.0.len(), 0.0);
            sum.iter_mut().zip(&one.0).for_each(|(sum, value)| *sum += weight * value);
        }
        Self::of(sum)
    }

    /// Its values.
    pub fn values(&self) -> &[f32] {
        &self.0
    }

    /// Its cosine with an `other`.
    pub fn cosine(&self, other: &Self) -> f32 {
        dot(&self.0, &other.0) as f32
    }

    /// An estimate of its cosine with the residual that has these `signs`, which is right on average.
    pub fn cosine_with(&self, signs: &ResidualSigns) -> f32 {
        dot(&self.0, &signs.direction()) as f32 / FRAC_2_PI.sqrt()
    }
}

/// A direction in which the query may hold a thing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Seed {
    /// The direction.
    pub direction: Direction,
    /// The agreement of a mark whose residual has just that. Any other's is about this times its cosine. It is
    /// low where residuals span few axes, since chance then goes further.
    pub full_agreement: f32,
}

/// What a stripe tells a search before it is probed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Bearings {
    /// Its marks.
    pub census: Census,
    /// The reach into the bulk of its largest shard.
    pub reach: TierReach,
    /// The least whitened length of each tier.
    pub floors: [f32; TIERS],
    /// The share of its entries that may match.
    pub matching_share: f32,
    /// The query's residual from its cell, or from the nearest cells of this stripe.
    pub from_cell: Seed,
    /// The length of that residual.
    pub residual_length: f64,
    /// Its residual from this stripe's nearest group, or from the table's centre if that is nearer.
    pub from_group: Seed,
    /// The length of that residual.
    pub group_length: f64,
    /// The same when it is whitened.
    pub whitened_length: f32,
    /// Its residuals from the table's centre and from any much nearer ones, such as that of its kind of scene. These
    /// hold its scene too.
    pub from_centres: Vec<Seed>,
    /// Its distance from the last of those, unless keys are no distances.
    pub nearest_centre: Option<f64>,
    /// Its distance from the table's centre.
    pub centre_distance: f64,
    /// The residual that has the greatest product with it, if it is remote.
    pub of_product: Option<Seed>,
    /// Whether it belongs to no cell, as a prompt does. It then lies further from all than from the table's
    /// centre, or than rows do from that. Or it lies near that centre, where only a cell of unrelated rows has its centroid.
    pub is_remote: bool,
    /// Whether it is remote, or hardly nearer to any group and cell than to the table's centre.
    pub lacks_scene: bool,
}

/// What to look for among the marks.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MarkProbe {
    /// What they should agree with.
    pub direction: Direction,
    /// The share of each tier that is read.
    pub shares: [f32; TIERS],
    /// The marks that agree by fewer deviations of chance are left out.
    pub least_agreement: f32,
    /// So are those that cannot match, unless they agree by so many.
    pub echo: f32,
    /// How many sightings that may match are wanted at most, and how many others.
    pub most: usize,
    /// Those with the best keys are wanted, after so many deviations have been taken from each.
    pub margin: f32,
}

/// A mark that agrees with a probe. Keys are as segments measure them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its cell.
    pub cell: CellId,
    /// What of the cell it records.
    pub piece: MarkedPiece,
    /// Where it was filed.
    pub tier: Tier,
    /// The whitened length of its residual.
    pub length: f32,
    /// Whether the cell may hold a match.
    pub is_match: bool,
    /// How far its signs agree with the probe, in deviations of chance.
    pub agreement: f32,
    /// An estimate of the key of an ordinary one of its rows.
    pub key: f64,
    /// One deviation of that estimate.
    pub error: f32,
    /// An estimate of the key of an ordinary row of its cell.
    pub centroid_key: f64,
    /// Its signs.
    pub signs: ResidualSigns,
    /// Tells what chance it had of being read.
    pub reach: TierReach,
}

impl Sighting {
    /// The key of a row that is so many `deviations` better than its estimate.
    pub fn floor(&self, deviations: f32) -> f64 {
        self.key - f64::from(deviations * self.error)
    }
}

/// What a probe found in one stripe.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Probed {
    /// The best.
    pub sightings: Vec<Sighting>,
    /// The least floor of any that may match and was left out.
    pub left_out: Option<f64>,
    /// How many marks it compared.
    pub marks_read: u64,
    /// In how many lists.
    pub lists_read: u64,
    /// The centroid keys of the matching cells that it saw in the bulk, whether or not they are among the best.
    pub ordinary: KeySample,
}

/// The number of some keys, their sum, and that of their squares.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct KeySample([f64; 3]);

impl KeySample {
    pub(crate) fn add(&mut self, other: Self) {
        self.0 = std::array::from_fn(|power| self.0[power] + other.0[power]);
    }

    /// Their mean and their deviation, unless they are too few to tell.
    pub(crate) fn mean_and_deviation(self) -> Option<[f64; 2]> {
        let [count, sum, squares] = self.0;
        let variance = (squares - sum * sum / count).max(0.0) / (count - 1.0);
        (count >= FEWEST_GAPS as f64).then(|| [sum / count, variance.sqrt()])
    }
}

impl Probed {
    /// Takes in a `sighting`, unless enough better ones are known for its `probe`.
    #[inline]
    pub fn offer(&mut self, sighting: Sighting, probe: &MarkProbe) {
        let Sighting { is_match, tier, centroid_key: key, .. } = sighting;
        if is_match && tier == Tier::Bulk {
            self.ordinary.add(KeySample([1.0, key, key * key]));
        }
        if !is_match || self.left_out.is_none_or(|bar| sighting.floor(probe.margin) < bar) {
            self.sightings.push(sighting);
            if self.sightings.len() / GROWTH > probe.most {
                self.keep_best(probe);
            }
        }
    }

    /// Keeps as many of its sightings as the `probe` wants.
    pub fn keep_best(&mut self, &MarkProbe { most, margin, .. }: &MarkProbe) {
        let by_floor = |a: &Sighting, b: &Sighting| a.floor(margin).total_cmp(&b.floor(margin));
        let cut = |some: &mut Vec<Sighting>| {
            let next = (some.len() > most).then(|| *some.select_nth_unstable_by(most, by_floor).1);
            some.truncate(most);
            next.map(|next| next.floor(margin))
        };
        let mut others = self.sightings.extract_if(.., |it| !it.is_match).collect();
        self.left_out = cut(&mut self.sightings).or(self.left_out);
        cut(&mut others);
        self.sightings.append(&mut others);
    }
}
