//! Page decompression, into exactly the size that the page's header states.

use std::cell::RefCell;
use std::io::{BufRead, Read};

use bytes::{Buf, Bytes};
use parquet::basic::Compression;
use serde::{Deserialize, Serialize};

use super::bits::take;
use crate::error::{Fault, Parsed, ensure};

const BROTLI_BUFFER_BYTES: usize = 4096;

thread_local! {
    static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    None,
    Snappy,
    Gzip,
    Brotli,
    Lz4Hadoop,
    Lz4Raw,
    Zstd,
}

impl Codec {
    pub fn new(compression: Compression) -> Parsed<Self> {
        Ok(match compression {
            Compression::UNCOMPRESSED => Self::None,
            Compression::SNAPPY => Self::Snappy,
            Compression::GZIP(_) => Self::Gzip,
            Compression::BROTLI(_) => Self::Brotli,
            Compression::LZ4 => Self::Lz4Hadoop,
            Compression::LZ4_RAW => Self::Lz4Raw,
            Compression::ZSTD(_) => Self::Zstd,
            Compression::LZO => return Err(Fault::malformed("LZO compression is not supported")),
        })
    }

    /// Decompresses `input`, which must give `len` bytes.
    pub fn decompress(self, input: Bytes, len: usize) -> Parsed<Bytes> {
        let output = match self {
            _ if len == 0 => Bytes::new(),
            Self::None => input,
            Self::Snappy => snappy(&input, len)?.into(),
            Self::Gzip => read_up_to(flate2::read::MultiGzDecoder::new(&*input), len)?.into(),
            Self::Brotli => {
                read_up_to(brotli::Decompressor::new(&*input, BROTLI_BUFFER_BYTES), len)?.into()
            }
            // Writers disagree on whether this codec has Hadoop's framing.
            Self::Lz4Hadoop => lz4_hadoop(&input, len).or_else(|_| lz4(&input, len))?.into(),
            Self::Lz4Raw => lz4(&input, len)?.into(),
            Self::Zstd => {
                let mut output = Vec::with_capacity(len);
                ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(&input, &mut output))
                    .map_err(failed)?;
                output.into()
            }
        };
        ensure!(output.len() == len, "a page holds {} bytes instead of {len}", output.len());
        Ok(output)
    }

    /// Whether [`Self::decompressing`] takes bounded memory.
    pub fn streams(self) -> bool {
        !matches!(self, Self::Snappy | Self::Lz4Hadoop | Self::Lz4Raw)
    }

    /// Yields at most `len` bytes, as `input` comes. Snappy and LZ4 need all of it first.
    pub fn decompressing<'a>(
        self,
        mut input: impl BufRead + 'a,
        len: usize,
    ) -> Parsed<impl Read + 'a> {
        let output: Box<dyn Read> = match self {
            Self::None => Box::new(input),
            Self::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
            Self::Brotli => Box::new(brotli::Decompressor::new(input, BROTLI_BUFFER_BYTES)),
            Self::Zstd => Box::new(zstd::Decoder::with_buffer(input).map_err(failed)?),
            Self::Snappy | Self::Lz4Hadoop | Self::Lz4Raw => {
                let mut stored = Vec::new();
                input.read_to_end(&mut stored).map_err(failed)?;
                Box::new(self.decompress(stored.into(), len)?.reader())
            }
        };
        Ok(output.take(len as u64))
    }
}

fn failed(cause: impl std::fmt::Display) -> Fault {
    Fault::malformed(format!("a page does not decompress: {cause}"))
}

fn read_up_to(decoder: impl Read, len: usize) -> Parsed<Vec<u8>> {
    let mut output = Vec::with_capacity(len);
    decoder.take(len as u64 + 1).read_to_end(&mut output).map_err(failed)?;
    Ok(output)
}

fn snappy(input: &[u8], len: usize) -> Parsed<Vec<u8>> {
    let mut output = vec![0; len];
    let written = snap::raw::Decoder::new().decompress(input, &mut output).map_err(failed)?;
    output.truncate(written);
    Ok(output)
}

fn lz4(input: &[u8], len: usize) -> Parsed<Vec<u8>> {
    lz4_flex::decompress(input, len).map_err(failed)
}

/// Hadoop frames a block with its length, and each piece of the block with its compressed length.
fn lz4_hadoop(mut input: &[u8], len: usize) -> Parsed<Vec<u8>> {
    let length = |input: &mut &[u8]| {
        take(input, 4).map(|bytes| bytes.iter().fold(0, |n, &byte| n << 8 | usize::from(byte)))
    };
    let mut output = vec![0; len];
    let mut written = 0;
    while written < len {
        let block_end = written + length(&mut input)?;
        while written < block_end {
            let piece = length(&mut input).and_then(|len| take(&mut input, len))?;
            written += lz4_flex::decompress_into(piece, &mut output[written..]).map_err(failed)?;
        }
    }
    Ok(output)
}
