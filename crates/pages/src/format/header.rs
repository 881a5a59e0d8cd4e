//! Page headers, which are Thrift structs in the compact protocol. The `parquet` crate keeps its
//! parser private. Field numbers are those of `parquet.thrift`.

use crc32fast::Hasher;

use super::bits::{byte, take, varint, zigzag};
use super::{MAX_PAGE_BYTES, MAX_PAGE_VALUES};
use crate::error::{Fault, Parsed, ensure};

const MAX_NESTING: u32 = 8;

/// How a page's values or levels are encoded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Plain,
    Dictionary,
    Rle,
    BitPacked,
    DeltaBinaryPacked,
    DeltaLengthByteArray,
    DeltaByteArray,
    ByteStreamSplit,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PageKind {
    Dictionary,
    /// Levels and values are compressed together.
    DataV1 {
        repetition: Encoding,
        definition: Encoding,
    },
    /// Levels come first and are never compressed.
    DataV2 {
        repetition_bytes: usize,
        definition_bytes: usize,
        compressed: bool,
    },
    /// A kind that readers skip.
    Other,
}

#[derive(Debug, Clone, Copy)]
pub struct PageHeader {
    pub kind: PageKind,
    pub encoding: Encoding,
    /// The levels of a data page, nulls included, or the entries of a dictionary.
    pub count: usize,
    pub header_bytes: usize,
    pub compressed_bytes: usize,
    pub uncompressed_bytes: usize,
    /// The CRC of the header, and that of the rest as the writer states it, if it does.
    sums: Option<(u32, u32)>,
}

impl PageHeader {
    /// Parses the header at the start of `stored`.
    pub fn parse(stored: &[u8]) -> Parsed<Self> {
        let mut input = stored;
        let mut inner = Integers::default();
        let outer = read_struct(&mut input, 0, &mut inner)?;
        let kind = match outer.size(1, usize::MAX)? {
            0 => {
                PageKind::DataV1 { definition: inner.encoding(3)?, repetition: inner.encoding(4)? }
            }
            2 => PageKind::Dictionary,
            3 => PageKind::DataV2 {
                definition_bytes: inner.size(5, MAX_PAGE_BYTES)?,
                repetition_bytes: inner.size(6, MAX_PAGE_BYTES)?,
                compressed: inner.0[7] != Some(0),
            },
            _ => PageKind::Other,
        };
        let (count, encoding) = match kind {
            PageKind::Other => (0, Encoding::Plain),
            PageKind::DataV2 { .. } => (inner.size(1, MAX_PAGE_VALUES)?, inner.encoding(4)?),
            _ => (inner.size(1, MAX_PAGE_VALUES)?, inner.encoding(2)?),
        };
        let header_bytes = stored.len() - input.len();
        Ok(Self {
            kind,
            encoding,
            count,
            header_bytes,
            sums: outer.0[4].map(|rest| (crc32fast::hash(&stored[..header_bytes]), rest as u32)),
            compressed_bytes: outer.size(3, MAX_PAGE_BYTES)?,
            uncompressed_bytes: outer.size(2, MAX_PAGE_BYTES)?,
        })
    }

    /// The page's length in the file.
    pub fn stored_bytes(&self) -> usize {
        self.header_bytes + self.compressed_bytes
    }

    /// The CRC that the whole page has by its writer's word.
    pub fn written_sum(&self) -> Option<u32> {
        let (of_header, of_rest) = self.sums?;
        let mut whole = Hasher::new_with_initial(of_header);
        whole.combine(&Hasher::new_with_initial_len(of_rest, self.compressed_bytes as u64));
        Some(whole.finalize())
    }
}

/// The integer and boolean fields of a struct, by field number.
#[derive(Default)]
struct Integers([Option<i64>; 8]);

impl Integers {
    fn size(&self, field: usize, max: usize) -> Parsed<usize> {
        let value = self.0[field].ok_or_else(|| Fault::malformed("a page header lacks a field"))?;
        let size = usize::try_from(value).ok().filter(|&size| size <= max);
        size.ok_or_else(|| Fault::malformed(format!("a page header holds the size {value}")))
    }

    fn encoding(&self, field: usize) -> Parsed<Encoding> {
        Ok(match self.size(field, usize::MAX)? {
            0 => Encoding::Plain,
            2 | 8 => Encoding::Dictionary,
            3 => Encoding::Rle,
            4 => Encoding::BitPacked,
            5 => Encoding::DeltaBinaryPacked,
            6 => Encoding::DeltaLengthByteArray,
            7 => Encoding::DeltaByteArray,
            9 => Encoding::ByteStreamSplit,
            other => return Err(Fault::malformed(format!("encoding {other} is not supported"))),
        })
    }
}

/// Reads a struct, and into `page` the struct within it that describes a data or dictionary page.
fn read_struct(input: &mut &[u8], depth: u32, page: &mut Integers) -> Parsed<Integers> {
    let mut integers = Integers::default();
    let mut field = 0i64;
    loop {
        let head = byte(input)?;
        if head == 0 {
            return Ok(integers);
        }
        field =
            if head >> 4 == 0 { zigzag(input)? } else { field.wrapping_add((head >> 4).into()) };
        let value = match head & 15 {
            1 => Some(1),
            2 => Some(0),
            4..=6 => Some(zigzag(input)?),
            12 if depth == 0 && matches!(field, 5 | 7 | 8) => {
                *page = read_struct(input, 1, &mut Integers::default())?;
                None
            }
            other => skip(input, other, depth + 1).map(|()| None)?,
        };
        if let Some(slot) = integers.0.get_mut(field as usize) {
            *slot = value;
        }
    }
}

pub(super) fn skip(input: &mut &[u8], thrift_type: u8, depth: u32) -> Parsed<()> {
    ensure!(depth <= MAX_NESTING, "a page header is nested too deeply");
    match thrift_type {
        1..=3 => byte(input).map(drop),
        4..=6 => varint(input).map(drop),
        7 => take(input, 8).map(drop),
        8 => varint(input).and_then(|len| take(input, len as usize)).map(drop),
        9 | 10 => {
            let head = byte(input)?;
            let len = if head >> 4 == 15 { varint(input)? } else { (head >> 4).into() };
            (0..len).try_for_each(|_| skip(input, head & 15, depth + 1))
        }
        12 => read_struct(input, depth, &mut Integers::default()).map(drop),
        other => Err(Fault::malformed(format!("a page header holds Thrift type {other}"))),
    }
}
