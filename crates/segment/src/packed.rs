//! Bit-packed integers that are read in place.
//!
//! The stored form is a count, then chunks of 128 values. A chunk has its least value, a width, and
//! each value's excess over the least in that many bits. One outlier thus widens only its own chunk.

use lakepin_blocks::{Error, Result, Weight, varint};

const CHUNK_VALUES: usize = 128;
const WORD_BYTES: usize = size_of::<u64>();
/// The widest value that one unaligned word holds at any bit offset. Wider ones take a whole word.
const MAX_UNALIGNED_BITS: u32 = u64::BITS - 7;

/// A list of integers with random access.
#[derive(Default)]
pub struct Packed {
    len: usize,
    chunks: Vec<PackedChunk>,
    /// Ends in a spare word, so that every value can be loaded as a word.
    bits: Vec<u8>,
}

#[derive(Clone, Copy)]
struct PackedChunk {
    least: u64,
    offset: u32,
    width: u32,
}

impl Packed {
    /// Appends the stored form of `values`.
    pub fn put<T: Copy + Ord + Into<u64>>(values: &[T], out: &mut Vec<u8>) {
        varint::put(out, values.len() as u64);
        for chunk in values.chunks(CHUNK_VALUES) {
            let least: u64 = chunk.iter().copied().fold(chunk[0], T::min).into();
            let most: u64 = chunk.iter().copied().fold(chunk[0], T::max).into();
            let needed = u64::BITS - (most - least).leading_zeros();
            let width = if needed > MAX_UNALIGNED_BITS { u64::BITS } else { needed };
            varint::put(out, least);
            out.push(width as u8);
            let (mut word, mut filled) = (0u64, 0);
            for &value in chunk {
                let excess = value.into() - least;
                word |= excess << filled;
                filled += width;
                if filled >= u64::BITS {
                    out.extend_from_slice(&word.to_le_bytes());
                    filled -= u64::BITS;
                    word = excess.unbounded_shr(width - filled);
                }
            }
            out.extend_from_slice(&word.to_le_bytes()[..filled.div_ceil(8) as usize]);
        }
    }

    /// Removes a list of `len` values from the front of `bytes`.
    pub fn take(bytes: &mut &[u8], len: usize) -> Result<Self> {
        let stored_len = varint::take(bytes)?;
        if stored_len != len as u64 {
            return Err(Error::Corrupt(format!("a list has {stored_len} values instead of {len}")));
        }
        let (mut chunks, mut bits) = (Vec::new(), Vec::new());
        for start in (0..len).step_by(CHUNK_VALUES) {
            let least = varint::take(bytes)?;
            let width = varint::take(bytes)?;
            if width > u64::from(MAX_UNALIGNED_BITS) && width != u64::from(u64::BITS) {
                return Err(Error::Corrupt(format!("a list has values of {width} bits")));
            }
            let offset = u32::try_from(bits.len()).map_err(Error::corrupt)?;
            chunks.push(PackedChunk { least, offset, width: width as u32 });
            let values = CHUNK_VALUES.min(len - start) as u64;
            bits.extend_from_slice(varint::take_bytes(bytes, (values * width).div_ceil(8))?);
        }
        bits.extend_from_slice(&[0; WORD_BYTES]);
        bits.shrink_to_fit();
        chunks.shrink_to_fit();
        Ok(Self { len, chunks, bits })
    }

    /// The value at `index`, which must be one of the list's.
    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        let chunk = self.chunks[index / CHUNK_VALUES];
        let bit = index % CHUNK_VALUES * chunk.width as usize;
        let word = self.bits[chunk.offset as usize + bit / 8..].first_chunk::<WORD_BYTES>();
        let word = u64::from_le_bytes(*word.expect("a spare word follows the values"));
        chunk.least.wrapping_add(word >> (bit % 8) & !u64::MAX.unbounded_shl(chunk.width))
    }

    /// All values, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> + '_ {
        (0..self.len).map(|index| self.get(index))
    }
}

impl Weight for Packed {
    fn weight(&self) -> usize {
        self.chunks.weight() + self.bits.weight()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn every_width_round_trips() {
        let mut rng = fastrand::Rng::with_seed(1);
        for width in 0..=u64::BITS {
            for len in [0, 1, 7, 128, 129, 1_000] {
                let spread = !u64::MAX.unbounded_shl(width);
                let least = rng.u64(..=u64::MAX - spread);
                let values = (0..len).map(|_| least + rng.u64(..=spread)).collect_vec();
                let mut stored = Vec::new();
                Packed::put(&values, &mut stored);
                assert!(Packed::take(&mut &stored[..stored.len() - 1], len).is_err());
                assert!(Packed::take(&mut &stored[..], len + 1).is_err());
                let mut rest = &stored[..];
                assert_eq!(Packed::take(&mut rest, len).unwrap().iter().collect_vec(), values);
                assert!(rest.is_empty());
            }
        }
    }
}
