//! One mark, as it is stored and as a probe returns it.

use std::f32::consts::FRAC_2_PI;

use bytemuck::{Pod, Zeroable};
pub use lakepin_nearest::{MOST_AXES, ResidualSigns, TIERS, Tier};
use lakepin_segment::vector::MarkedPiece;

use crate::codes::upper_half;

/// No bias is larger, so that scores stay finite.
pub(super) const GREATEST_BIAS: f64 = 1e30;

/// The upper half of a float.
#[derive(Debug, Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Half([u8; 2]);

impl Half {
    pub fn of(value: f32) -> Self {
        Self((upper_half(value) as u16).to_le_bytes())
    }

    pub fn get(self) -> f32 {
        f32::from_bits(u32::from(u16::from_le_bytes(self.0)) << 16)
    }
}

/// What a mark has beside its signs. Only a candidate's is read. Lengths are in the tree's unit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Tail {
    pub entry: [u8; 4],
    pub piece: u8,
    /// What a set bit stands for in the whitened residual. It is negative if the mark [is radial](Tail::is_radial).
    pub step: Half,
    /// A stretch's mean is its centroid, this multiple of the centroid, and the residual.
    pub along: Half,
    /// The part of its rows' gain that is the same for all queries.
    pub bias: Half,
}

impl Tail {
    pub fn entry(&self) -> u32 {
        u32::from_le_bytes(self.entry)
    }

    /// Whether most of the way from its centroid to its rows leads towards the table's centre.
    pub fn is_radial(&self) -> bool {
        self.step.get().is_sign_negative()
    }

    /// About how much nearer to the table's centre a stretch's rows lie than their centroid does, in squares.
    /// [`super::Gains`] has the sum, and the centroid is taken to lie at the usual distance of 1.
    pub fn way_inwards(&self) -> f32 {
        -self.bias.get() - self.along.get()
    }

    pub fn is_of_stretch(&self) -> bool {
        matches!(self.piece(), MarkedPiece::Stretch(_))
    }

    /// The last few stretches of a cell in which every row is one share a number.
    pub fn code_of(piece: MarkedPiece) -> u8 {
        match piece {
            MarkedPiece::Stretch(number) => number.min(253),
            MarkedPiece::Departure => 254,
            MarkedPiece::Offset => 255,
        }
    }

    fn piece(&self) -> MarkedPiece {
        match self.piece {
            254 => MarkedPiece::Departure,
            255 => MarkedPiece::Offset,
            number => MarkedPiece::Stretch(number),
        }
    }
}

/// A mark that agrees with a probe.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct AgreeingMark {
    /// The entry of its cell, as its lists number those.
    pub entry: u32,
    /// What of that cell it records.
    pub piece: MarkedPiece,
    /// Where it was filed.
    pub tier: Tier,
    /// How far its signs agree with the probe, in deviations of chance.
    pub agreement: f32,
    /// Its signs.
    pub signs: ResidualSigns,
    pub(super) tail: Tail,
}

impl AgreeingMark {
    /// The whitened length of its residual.
    pub fn length(&self) -> f32 {
        self.tail.step.get().abs() * (FRAC_2_PI * 8.0 * self.signs.bits().len() as f32).sqrt()
    }

    pub(super) fn new(tier: Tier, agreement: f32, signs: &[u8], tail: Tail) -> Self {
        let (entry, piece) = (tail.entry(), tail.piece());
        Self { entry, piece, tier, agreement, signs: ResidualSigns::new(signs), tail }
    }
}
