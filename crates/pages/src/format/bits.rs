//! Varints, bit packing and Parquet's hybrid of run lengths and bit packing.

use crate::error::{Fault, Parsed, ensure};

/// Splits `len` bytes off the front of `input`.
pub fn take<'a>(input: &mut &'a [u8], len: usize) -> Parsed<&'a [u8]> {
    input.split_off(..len).ok_or_else(Fault::truncated)
}

/// Splits off bytes that follow their length, a little-endian `u32`.
pub fn take_prefixed<'a>(input: &mut &'a [u8]) -> Parsed<&'a [u8]> {
    let (len, rest) = input.split_first_chunk().ok_or_else(Fault::truncated)?;
    *input = rest;
    take(input, u32::from_le_bytes(*len) as usize)
}

pub fn byte(input: &mut &[u8]) -> Parsed<u8> {
    input.split_off_first().copied().ok_or_else(Fault::truncated)
}

pub fn varint(input: &mut &[u8]) -> Parsed<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(Fault::malformed("a varint is too long"))
}

pub fn zigzag(input: &mut &[u8]) -> Parsed<i64> {
    varint(input).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

/// The `width` bits (at most 56) from bit `start` of `bytes`, lowest first. Zeros follow the end.
#[inline]
pub fn bits_at(bytes: &[u8], start: usize, width: u32) -> u64 {
    let from = bytes.get(start / 8..).unwrap_or_default();
    let word = match from.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => from.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word >> (start % 8) & ((1 << width) - 1)
}

/// Decodes `count` values of the RLE/bit-packing hybrid, and calls `emit(value, repeats)`.
#[inline]
pub fn hybrid(
    mut input: &[u8],
    width: u32,
    count: usize,
    mut emit: impl FnMut(u32, u32),
) -> Parsed<()> {
    let mut left = count;
    while left > 0 {
        left -= hybrid_run(&mut input, width, left, &mut emit)?;
    }
    Ok(())
}

/// Splits one run of at most `left` values off `input`, and returns how many it held.
#[inline]
pub fn hybrid_run(
    input: &mut &[u8],
    width: u32,
    left: usize,
    mut emit: impl FnMut(u32, u32),
) -> Parsed<usize> {
    ensure!(width <= 32, "values are packed in {width} bits");
    let header = varint(input)?;
    let length = (header >> 1).min(left as u64) as usize;
    if header & 1 == 0 {
        let value = bits_at(take(input, width.div_ceil(8) as usize)?, 0, 32);
        if length > 0 {
            emit(value as u32, length as u32);
        }
        return Ok(length);
    }
    // The length counts groups of eight, and writers may leave out the last group's padding.
    let values = (length * 8).min(left);
    let packed = *input;
    take(input, (values * width as usize).div_ceil(8))?;
    (0..values).for_each(|i| emit(bits_at(packed, i * width as usize, width) as u32, 1));
    Ok(values)
}
