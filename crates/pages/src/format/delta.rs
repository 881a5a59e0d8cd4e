//! Parquet's three delta encodings.

use super::MAX_PAGE_BYTES;
use super::bits::{bits_at, take, varint, zigzag};
use crate::error::{Fault, Parsed, ensure};

/// Splits `count` `DELTA_BINARY_PACKED` integers off `input`.
pub fn integers(input: &mut &[u8], count: usize) -> Parsed<Vec<i64>> {
    let (block_len, miniblocks, total) = (varint(input)?, varint(input)?, varint(input)?);
    let miniblock_len = block_len.checked_div(miniblocks).unwrap_or(0) as usize;
    ensure!(
        total == count as u64 && (1..=MAX_PAGE_BYTES).contains(&miniblock_len),
        "a delta header promises {total} values in blocks of {block_len}, not {count}"
    );
    let mut last = zigzag(input)?;
    let mut values = vec![last];
    while values.len() < count {
        let least_delta = zigzag(input)?;
        for &width in take(input, miniblocks as usize)? {
            let wanted = miniblock_len.min(count - values.len());
            if wanted == 0 {
                break;
            }
            ensure!(width <= 64, "deltas are packed in {width} bits");
            let packed = take(input, miniblock_len * usize::from(width) / 8)?;
            let low_width = u32::from(width).min(32);
            values.extend((0..wanted).map(|i| {
                let start = i * usize::from(width);
                let high = bits_at(packed, start + 32, u32::from(width) - low_width);
                let delta = high << 32 | bits_at(packed, start, low_width);
                last = last.wrapping_add(least_delta).wrapping_add(delta as i64);
                last
            }));
        }
    }
    values.truncate(count);
    Ok(values)
}

/// Calls `emit` with each of `count` `DELTA_LENGTH_BYTE_ARRAY` values.
pub fn lengths_then_bytes(
    mut input: &[u8],
    count: usize,
    mut emit: impl FnMut(&[u8]) -> Parsed<()>,
) -> Parsed<()> {
    let lengths = integers(&mut input, count)?;
    lengths.into_iter().try_for_each(|len| emit(take(&mut input, len as u32 as usize)?))
}

/// Calls `emit` with each of `count` `DELTA_BYTE_ARRAY` values.
pub fn prefixes_then_suffixes(
    mut input: &[u8],
    count: usize,
    mut emit: impl FnMut(&[u8]) -> Parsed<()>,
) -> Parsed<()> {
    let mut prefixes = integers(&mut input, count)?.into_iter();
    let mut value = Vec::new();
    lengths_then_bytes(input, count, |suffix| {
        let shared = prefixes.next().ok_or_else(Fault::truncated)? as u32 as usize;
        ensure!(shared <= value.len(), "a value shares more bytes than its predecessor has");
        value.truncate(shared);
        value.extend_from_slice(suffix);
        emit(&value)
    })
}
