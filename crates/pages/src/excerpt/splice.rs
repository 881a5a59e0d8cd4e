//! Describes some bytes, the *output*, as ranges of other bytes, the *base*, and short insertions.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::format::bits::{take, varint};

/// Bytes this few are inserted, since reading them from elsewhere could take another request.
const INSERTED_BYTES: usize = 32;

/// The kinds of span, in the two low bits of a varint whose other bits are the span's length.
const NEXT_IN_BASE: u64 = 0;
/// A varint follows, the span's start in the base.
const ELSEWHERE_IN_BASE: u64 = 1;
/// The bytes follow.
const INSERTED: u64 = 2;
/// Bytes that would take too much to describe.
const UNKNOWN: u64 = 3;

/// Some of the output.
pub enum OutputPart {
    Base(Range<usize>),
    Bytes(Vec<u8>),
}

impl OutputPart {
    pub fn base(&self) -> Option<Range<usize>> {
        match self {
            Self::Base(range) => Some(range.clone()),
            Self::Bytes(_) => None,
        }
    }
}

/// The spans of the output, in order.
#[derive(Serialize, Deserialize)]
pub struct Splice(bytes::Bytes);

impl Splice {
    pub fn reader(&self) -> SpliceReader<'_> {
        SpliceReader { splice: self, spans: &self.0, position: 0, base: 0 }
    }
}

/// Goes on from the span of the last range, so ascending ranges take one pass together.
pub struct SpliceReader<'a> {
    splice: &'a Splice,
    /// Those that are left, the first of which starts at these places in the output and the base.
    spans: &'a [u8],
    position: usize,
    base: usize,
}

impl SpliceReader<'_> {
    /// Replaces the ranges of the splice's output among `parts` with what they are made of.
    pub fn resolve(&mut self, parts: Vec<OutputPart>) -> Option<Vec<OutputPart>> {
        let mut resolved = Vec::with_capacity(parts.len());
        for part in parts {
            match part {
                OutputPart::Base(range) => self.resolve_range(range, &mut resolved)?,
                bytes => resolved.push(bytes),
            }
        }
        Some(resolved)
    }

    fn resolve_range(&mut self, mut wanted: Range<usize>, out: &mut Vec<OutputPart>) -> Option<()> {
        if wanted.start < self.position {
            *self = self.splice.reader();
        }
        let Self { spans: mut input, mut position, mut base, .. } = *self;
        while !wanted.is_empty() {
            (self.spans, self.position, self.base) = (input, position, base);
            let head = varint(&mut input).ok()?;
            let (kind, len) = (head & 3, (head >> 2) as u32 as usize);
            if kind == ELSEWHERE_IN_BASE {
                base = varint(&mut input).ok()? as u32 as usize;
            }
            let inserted = take(&mut input, if kind == INSERTED { len } else { 0 }).ok()?;
            let overlap = wanted.start - position..len.min(wanted.end - position);
            if !overlap.is_empty() {
                wanted.start += overlap.len();
                out.push(match kind {
                    INSERTED => OutputPart::Bytes(inserted[overlap].into()),
                    UNKNOWN => return None,
                    _ => OutputPart::Base(base + overlap.start..base + overlap.end),
                });
            }
            position += len;
            base += if kind < INSERTED { len } else { 0 };
        }
        Some(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CopySource {
    Base(usize),
    /// Where the bytes start among those that are inserted.
    Inserted(usize),
    Unknown,
}

impl CopySource {
    fn skip(self, len: usize) -> Self {
        match self {
            Self::Base(start) => Self::Base(start + len),
            Self::Inserted(start) => Self::Inserted(start + len),
            Self::Unknown => Self::Unknown,
        }
    }
}

/// Builds a [`Splice`] from front to back.
#[derive(Default)]
pub struct Splicer {
    /// Ranges of the output.
    spans: Vec<(Range<usize>, CopySource)>,
    inserted: Vec<u8>,
}

impl Splicer {
    /// The length of the output so far.
    pub fn position(&self) -> usize {
        self.spans.last().map_or(0, |(range, _)| range.end)
    }

    pub fn spans(&self) -> usize {
        self.spans.len()
    }

    /// Appends `len` bytes that lie at `start` in the base.
    pub fn base(&mut self, start: usize, len: usize) {
        self.push(len, CopySource::Base(start));
    }

    pub fn unknown(&mut self, len: usize) {
        self.push(len, CopySource::Unknown);
    }

    /// Appends `bytes`, which also lie at `start` in the base.
    pub fn take_from_base(&mut self, start: usize, bytes: &[u8]) {
        // A short run of new values between two repeated ones needs no request of its own.
        let follows = |(range, source): &(Range<usize>, CopySource)| {
            source.skip(range.len()) == CopySource::Base(start)
        };
        if bytes.len() > INSERTED_BYTES || self.spans.iter().rev().take(2).any(follows) {
            self.base(start, bytes.len());
        } else {
            self.insert(bytes);
        }
    }

    /// Appends the next `len` bytes of `output`, which repeat those `distance` before them.
    pub fn repeat(&mut self, output: &[u8], distance: usize, len: usize) -> Option<()> {
        let start = self.position();
        let bytes = output.get(start..start + len)?;
        let mut from = start.checked_sub(distance)?;
        if len <= INSERTED_BYTES {
            self.insert(bytes);
        } else if distance <= INSERTED_BYTES || output[from..from + len] != *bytes {
            self.unknown(len);
        } else {
            while self.position() < start + len && self.spans.len() < output.len() / INSERTED_BYTES
            {
                let index = self.spans.partition_point(|(range, _)| range.end <= from);
                let (range, source) = self.spans[index].clone();
                let copied = (range.end - from).min(start + len - self.position());
                self.push(copied, source.skip(from - range.start));
                from += copied;
            }
        }
        (self.position() == start + len).then_some(())
    }

    pub fn finish(self) -> Splice {
        let mut encoded = Vec::new();
        let put = |out: &mut Vec<u8>, value: u64| out.extend(lakepin_blocks::to_bytes(&value));
        let mut next_in_base = 0;
        for (range, source) in self.spans {
            let head = (range.len() as u64) << 2;
            match source {
                CopySource::Base(start) => {
                    if start == next_in_base {
                        put(&mut encoded, head | NEXT_IN_BASE);
                    } else {
                        put(&mut encoded, head | ELSEWHERE_IN_BASE);
                        put(&mut encoded, start as u64);
                    }
                    next_in_base = start + range.len();
                }
                CopySource::Inserted(start) => {
                    put(&mut encoded, head | INSERTED);
                    encoded.extend_from_slice(&self.inserted[start..start + range.len()]);
                }
                CopySource::Unknown => put(&mut encoded, head | UNKNOWN),
            }
        }
        Splice(encoded.into())
    }

    fn insert(&mut self, bytes: &[u8]) {
        self.push(bytes.len(), CopySource::Inserted(self.inserted.len()));
        self.inserted.extend_from_slice(bytes);
    }

    fn push(&mut self, len: usize, source: CopySource) {
        let start = self.position();
        match self.spans.last_mut() {
            _ if len == 0 => {}
            Some((last, before)) if before.skip(last.len()) == source => last.end += len,
            _ => self.spans.push((start..start + len, source)),
        }
    }
}
