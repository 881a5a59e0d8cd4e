//! The prefix code of Zstandard's literals (RFC 8878, 4.2), decoded from any bit on.

use super::fse::{BackwardBits, Table};

const MAX_CODE_BITS: u32 = 11;
const MAX_WEIGHT_ACCURACY: u32 = 6;
/// The codes that are sure to lie within one read of 56 bits.
const CODES_A_READ: usize = 5;

pub struct Huffman {
    /// The bits of each byte's code, or 0 if it has none.
    lengths: [u8; 256],
    /// By the next [`MAX_CODE_BITS`] bits: the code's length, and above it the byte that it means.
    lookup: [u16; 1 << MAX_CODE_BITS],
}

impl Huffman {
    /// Splits a code's description off `input`.
    pub fn parse(input: &mut &[u8]) -> Option<Self> {
        let mut weights = weights(input)?;
        if weights.len() > 255 || weights.iter().any(|&weight| u32::from(weight) > MAX_CODE_BITS) {
            return None;
        }
        // The last weight is the one that completes a power of two.
        let total: u32 = weights.iter().map(|&weight| (1 << weight) >> 1).sum();
        let longest = total.checked_ilog2()? + 1;
        let rest: u32 = (1 << longest) - total;
        if longest > MAX_CODE_BITS || !rest.is_power_of_two() {
            return None;
        }
        weights.push(rest.ilog2() as u8 + 1);

        // Codes ascend by weight, and by byte within a weight.
        let entries = |weight: u8| ((1usize << weight) >> 1) << (MAX_CODE_BITS - longest);
        let mut starts = [0; MAX_CODE_BITS as usize + 2];
        weights.iter().for_each(|&weight| starts[usize::from(weight) + 1] += entries(weight));
        (1..starts.len()).for_each(|weight| starts[weight] += starts[weight - 1]);
        let mut code = Self { lengths: [0; _], lookup: [0; _] };
        for (byte, &weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > 0) {
            let length = longest as u8 + 1 - weight;
            let start = &mut starts[usize::from(weight)];
            code.lengths[byte] = length;
            code.lookup[*start..][..entries(weight)].fill((byte as u16) << 8 | u16::from(length));
            *start += entries(weight);
        }
        Some(code)
    }

    /// The bits that `literals` take.
    pub fn coded_bits(&self, literals: &[u8]) -> u32 {
        literals.iter().map(|&byte| u32::from(self.lengths[usize::from(byte)])).sum()
    }

    /// Decodes `count` literals, the first of whose codes lies just before bit `top` of `stream`.
    pub fn decode(&self, stream: &[u8], top: usize, count: usize) -> Vec<u8> {
        let mut bits = BackwardBits::from_bit(stream, top);
        let mut literals = vec![0; count.next_multiple_of(CODES_A_READ)];
        for group in literals.as_chunks_mut::<CODES_A_READ>().0 {
            let mut window = bits.peek(56) << 8;
            let mut used = 0;
            for literal in group {
                let entry = self.lookup[(window >> (64 - MAX_CODE_BITS)) as usize];
                *literal = (entry >> 8) as u8;
                window = window.wrapping_shl(entry.into());
                used += u32::from(entry & 0xff);
            }
            bits.skip(used);
        }
        literals.truncate(count);
        literals
    }
}

fn weights(input: &mut &[u8]) -> Option<Vec<u8>> {
    let header = usize::from(*input.split_off_first()?);
    if header >= 128 {
        let count = header - 127;
        let nibbles = input.split_off(..count.div_ceil(2))?.iter().flat_map(|b| [b >> 4, b & 15]);
        return Some(nibbles.take(count).collect());
    }
    let mut coded = input.split_off(..header)?;
    let table = Table::parse(&mut coded, MAX_WEIGHT_ACCURACY)?;
    let mut bits = BackwardBits::new(coded)?;
    // Two states take turns until the stream runs out, and then each gives one last weight.
    let (mut current, mut other) = (table.first(&mut bits), table.first(&mut bits));
    let mut weights = Vec::with_capacity(256);
    while !bits.is_overrun() && weights.len() < 256 {
        weights.push(current.symbol);
        (current, other) = (other, table.next(current, &mut bits));
    }
    weights.push(current.symbol);
    Some(weights)
}
