//! A page's values in any encoding, handed out in one form: `PLAIN`, with a byte for a boolean.

use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::bits::{bits_at, byte, hybrid, take, take_prefixed};
use super::{Encoding, Leaf, MAX_PAGE_BYTES, Physical, delta};
use crate::error::{Fault, Parsed, ensure};

/// The entries of a dictionary page.
pub struct Dictionary {
    plain: Bytes,
    /// Where each entry starts and the last one ends, if they have no fixed width.
    bounds: Vec<u32>,
}

impl Dictionary {
    pub fn new(leaf: &Leaf, plain: Bytes, count: usize) -> Parsed<Self> {
        ensure!(leaf.physical != Physical::Boolean, "a column of booleans has a dictionary");
        let mut bounds = Vec::new();
        if leaf.width().is_none() {
            let mut rest = &*plain;
            bounds.push(0);
            for _ in 0..count {
                take_prefixed(&mut rest)?;
                bounds.push((plain.len() - rest.len()) as u32);
            }
        }
        Ok(Self { plain, bounds })
    }

    /// The length of its longest entry, if they have no fixed width.
    pub fn longest_entry(&self) -> usize {
        self.bounds.windows(2).map(|bounds| bounds[1] - bounds[0]).max().unwrap_or(0) as usize
    }

    fn append(&self, width: Option<usize>, indices: &[u32], out: &mut Vec<u8>) -> Parsed<()> {
        let unknown = || Fault::malformed("a page refers to an entry that its dictionary lacks");
        match width {
            Some(4) => return self.append_fixed::<4>(indices, out).ok_or_else(unknown),
            Some(8) => return self.append_fixed::<8>(indices, out).ok_or_else(unknown),
            _ => {}
        }
        for index in indices.iter().map(|&index| index as usize) {
            let entry = match (width, self.bounds.get(index..index + 2)) {
                (Some(width), _) => self.plain.get(index * width..(index + 1) * width),
                (None, Some(&[start, end])) => self.plain.get(start as usize..end as usize),
                (None, _) => None,
            };
            out.extend_from_slice(entry.ok_or_else(unknown)?);
            ensure!(out.len() <= MAX_PAGE_BYTES, "a batch of values exceeds 1 GiB");
        }
        Ok(())
    }

    /// Vectors and most numbers take this path, which is worth a copy of known size.
    fn append_fixed<const WIDTH: usize>(&self, indices: &[u32], out: &mut Vec<u8>) -> Option<()> {
        let ((entries, _), start) = (self.plain.as_chunks::<WIDTH>(), out.len());
        out.resize(start + indices.len() * WIDTH, 0);
        for (value, &index) in out[start..].as_chunks_mut().0.iter_mut().zip(indices) {
            *value = *entries.get(index as usize)?;
        }
        Some(())
    }
}

/// The values of a page that have not been read yet. Cheap to clone.
#[derive(Clone)]
pub enum Values {
    Plain(Bytes),
    Indexed { dictionary: Arc<Dictionary>, indices: Arc<Vec<u32>>, next: usize },
}

impl Values {
    /// Prepares the `count` values that `encoded` holds.
    pub fn decode(
        leaf: &Leaf,
        encoding: Encoding,
        encoded: Bytes,
        count: usize,
        dictionary: Option<&Arc<Dictionary>>,
    ) -> Parsed<Self> {
        match encoding {
            _ if count == 0 => Ok(Self::Plain(Bytes::new())),
            Encoding::Plain if leaf.physical != Physical::Boolean => Ok(Self::Plain(encoded)),
            Encoding::Dictionary => {
                let missing = || Fault::malformed("a page needs a dictionary that its chunk lacks");
                let dictionary = dictionary.ok_or_else(missing)?.clone();
                let mut input = &*encoded;
                let width = byte(&mut input)?;
                let mut indices = Vec::with_capacity(count);
                hybrid(input, width.into(), count, |index, repeats| match repeats {
                    1 => indices.push(index),
                    _ => indices.resize(indices.len() + repeats as usize, index),
                })?;
                Ok(Self::Indexed { dictionary, indices: Arc::new(indices), next: 0 })
            }
            _ => Ok(Self::Plain(to_plain(leaf, encoding, &encoded, count)?.into())),
        }
    }

    /// The bytes that the page's strings take once each has been copied from the dictionary.
    pub fn copied_bytes(&self) -> u64 {
        let Self::Indexed { dictionary, indices, .. } = self else { return 0 };
        let entries = indices.iter().map(|&index| index as usize);
        let bounds = entries.filter_map(|index| dictionary.bounds.get(index..index + 2));
        bounds.map(|bounds| u64::from(bounds[1] - bounds[0])).sum()
    }

    /// Moves past `count` values of `width` bytes, or of any length, and appends them to `out`.
    pub fn read(
        &mut self,
        width: Option<usize>,
        count: usize,
        out: Option<&mut Vec<u8>>,
    ) -> Parsed<()> {
        match self {
            Self::Plain(plain) => {
                let mut rest = &**plain;
                match width {
                    Some(width) => take(&mut rest, count * width).map(drop)?,
                    None => (0..count).try_for_each(|_| take_prefixed(&mut rest).map(drop))?,
                }
                let len = plain.len() - rest.len();
                if let Some(out) = out {
                    out.extend_from_slice(&plain[..len]);
                }
                plain.advance(len);
                Ok(())
            }
            Self::Indexed { dictionary, indices, next } => {
                let indices = indices.get(*next..*next + count).ok_or_else(Fault::truncated)?;
                *next += count;
                out.map_or(Ok(()), |out| dictionary.append(width, indices, out))
            }
        }
    }
}

/// The values in `plain`, which are of `width` bytes or follow their lengths.
pub fn byte_arrays(mut plain: &[u8], width: Option<usize>) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || match width {
        _ if plain.is_empty() => None,
        Some(width) => plain.split_off(..width),
        None => take_prefixed(&mut plain).ok(),
    })
}

fn to_plain(leaf: &Leaf, encoding: Encoding, mut input: &[u8], count: usize) -> Parsed<Vec<u8>> {
    let mut plain = Vec::new();
    let push_array = |value: &[u8]| {
        match leaf.width() {
            Some(width) => ensure!(value.len() == width, "a fixed-length value has another length"),
            None => plain.extend((value.len() as u32).to_le_bytes()),
        }
        plain.extend_from_slice(value);
        ensure!(plain.len() <= MAX_PAGE_BYTES, "a page's values exceed 1 GiB");
        Ok(())
    };
    match (encoding, leaf.physical, leaf.width()) {
        (Encoding::Plain, Physical::Boolean, _) => {
            let packed = take(&mut input, count.div_ceil(8))?;
            plain.extend((0..count).map(|i| bits_at(packed, i, 1) as u8));
        }
        (Encoding::Rle, Physical::Boolean, _) => {
            hybrid(take_prefixed(&mut input)?, 1, count, |value, repeats| {
                plain.resize(plain.len() + repeats as usize, value as u8);
            })?;
        }
        (Encoding::DeltaBinaryPacked, Physical::Int32 | Physical::Int64, Some(width)) => {
            for value in delta::integers(&mut input, count)? {
                plain.extend_from_slice(&value.to_le_bytes()[..width]);
            }
        }
        (Encoding::DeltaLengthByteArray, Physical::Bytes, _) => {
            delta::lengths_then_bytes(input, count, push_array)?;
        }
        (Encoding::DeltaByteArray, Physical::Bytes | Physical::Fixed(_), _) => {
            delta::prefixes_then_suffixes(input, count, push_array)?;
        }
        (Encoding::ByteStreamSplit, _, Some(width)) => {
            let streams = take(&mut input, count * width)?;
            plain.resize(streams.len(), 0);
            for (place, stream) in streams.chunks_exact(count).enumerate() {
                let targets = plain[place..].iter_mut().step_by(width);
                targets.zip(stream).for_each(|(target, byte)| *target = *byte);
            }
        }
        (_, physical, _) => {
            return Err(Fault::malformed(format!("{physical:?} values are {encoding:?}-encoded")));
        }
    }
    Ok(plain)
}
