//! What a tree has learnt about residuals, and all its shards share.

use std::f32::consts::FRAC_2_PI;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_segment::vector::kernels::FlatRows;
use serde::{Deserialize, Serialize};

use super::aim::{Rounded, StripeProbe};
use super::keys::TURNED_AXES;
use super::mark::{TIERS, Tier};
use super::whitening::{Whitening, turn};
use crate::direction::direction;

/// How a tree's marks are made.
#[derive(Debug, Serialize, Deserialize)]
pub struct Marking {
    pub whitening: Whitening,
    /// For each stripe, the signs of the rotations that give its keys. A thing that one stripe's best
    /// lists lack thus has a new chance in the next.
    pub(super) turns: Vec<Vec<f32>>,
    /// The least whitened length of each tier.
    pub floors: [f32; TIERS],
    /// The length that one stretch's rotated residual in 50 exceeds.
    pub long: f32,
    /// The signs of some stretches, which show how far marks agree with a direction by chance.
    pub(super) sample: Bytes,
}

impl Marking {
    /// How many values a direction has.
    pub fn axes(&self) -> usize {
        self.whitening.axes()
    }

    /// Makes a direction of any length ready to probe the shards of a `stripe`.
    pub fn aim(&self, stripe: u32, towards: &[f32]) -> StripeProbe {
        let mut towards = direction(towards);
        towards.resize(self.axes(), 0.0);
        let deviations = towards.iter().map(|it| it * (self.axes() as f32).sqrt()).collect_vec();
        StripeProbe::new(&towards, self.turned(stripe, &deviations), self.sample())
    }

    /// The agreement with a `direction` of a mark whose residual has just that. Any other's is about this times
    /// its cosine. It is low where residuals span few axes, since chance then goes further.
    pub fn full_agreement(&self, direction: &[f32]) -> f32 {
        (FRAC_2_PI * self.axes() as f32).sqrt() / Rounded::new(direction).chance(self.sample())
    }

    fn sample(&self) -> FlatRows<'_> {
        FlatRows { bytes: &self.sample, stride: self.axes() / 8 }
    }

    /// The axes among which a `stripe`'s keys choose.
    pub(super) fn turned(&self, stripe: u32, whitened: &[f32]) -> Vec<f32> {
        let signs = &self.turns[stripe as usize % self.turns.len()];
        let mut turned = whitened.repeat(signs.len() / self.axes());
        let pairs = turned.chunks_mut(self.axes()).zip(signs.chunks(self.axes()));
        pairs.for_each(|(values, signs)| turn(values, signs));
        turned
    }

    /// Takes in that cells' offsets from their groups have changed by this `factor`.
    pub(crate) fn scale_offsets(&mut self, factor: f32) {
        self.floors[Tier::LongOffsets as usize] *= factor;
    }

    pub(crate) fn fits(&self, width: usize) -> bool {
        self.whitening.fits(width)
            && !self.turns.is_empty()
            && self.turns.iter().all(|it| it.len() == TURNED_AXES.next_multiple_of(self.axes()))
    }
}
