//! LEB128 integers, for the tight loops in which postcard's reader costs too much.

use crate::{Error, Result};

/// Appends `value`, seven bits a byte.
#[inline]
pub fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Removes one integer from the front of `bytes`.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Result<u64> {
    let mut value = 0;
    for (&byte, index) in bytes.iter().zip(0..10) {
        value |= u64::from(byte & 0x7F) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Ok(value);
        }
    }
    Err(cut_short())
}

/// Removes `len` bytes from the front of `bytes`.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8], len: u64) -> Result<&'a [u8]> {
    usize::try_from(len).ok().and_then(|len| bytes.split_off(..len)).ok_or_else(cut_short)
}

#[cold]
fn cut_short() -> Error {
    Error::corrupt("a block ends within a value")
}
