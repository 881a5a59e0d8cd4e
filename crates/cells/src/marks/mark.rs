//! One mark, as it is stored and as a probe returns it.

use bytemuck::{Pod, Zeroable};
use lakepin_segment::vector::Piece;
use serde::{Deserialize, Serialize};

use crate::codes::upper_half;

/// A mark has signs for at most so many axes, however long the vectors are.
pub(super) const MOST_AXES: usize = 256;
/// How many tiers there are.
pub const TIERS: usize = 5;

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
pub struct Signs {
    bits: [u8; MOST_AXES / 8],
    bytes: u8,
}

impl Signs {
    pub(super) fn new(own: &[u8]) -> Self {
        let mut bits = [0; MOST_AXES / 8];
        bits[..own.len()].copy_from_slice(own);
        Self { bits, bytes: own.len() as u8 }
    }

    pub(super) fn bits(&self) -> &[u8] {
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
        let values =
            |&byte: &u8| (0..8).map(move |bit| if byte >> bit & 1 == 1 { size } else { -size });
        self.bits().iter().flat_map(values).collect()
    }
}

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
    /// What a set bit stands for in the whitened residual.
    pub step: Half,
    /// The length of the residual itself.
    pub length: Half,
    /// A stretch's mean is its centroid, this multiple of the centroid, and the residual.
    pub along: Half,
    /// The part of its rows' gain that is the same for all queries.
    pub bias: Half,
}

impl Tail {
    pub fn entry(&self) -> u32 {
        u32::from_le_bytes(self.entry)
    }

    /// The last few stretches of a cell in which every row is one share a number.
    pub fn code_of(piece: Piece) -> u8 {
        match piece {
            Piece::Stretch(number) => number.min(253),
            Piece::Departure => 254,
            Piece::Offset => 255,
        }
    }

    fn piece(&self) -> Piece {
        match self.piece {
            254 => Piece::Departure,
            255 => Piece::Offset,
            number => Piece::Stretch(number),
        }
    }
}

/// A mark that agrees with a probe.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Mark {
    /// The entry of its cell in the shard.
    pub entry: u32,
    /// What of that cell it records.
    pub piece: Piece,
    /// Where it was filed.
    pub tier: Tier,
    /// How far its signs agree with the probe, in deviations of chance.
    pub agreement: f32,
    /// The length of its residual, in the tree's unit.
    pub length: f32,
    /// Its signs.
    pub signs: Signs,
    pub(super) tail: Tail,
}

impl Mark {
    pub(super) fn new(tier: Tier, agreement: f32, signs: &[u8], tail: Tail) -> Self {
        let (entry, piece, length) = (tail.entry(), tail.piece(), tail.length.get());
        Self { entry, piece, tier, agreement, length, signs: Signs::new(signs), tail }
    }
}
