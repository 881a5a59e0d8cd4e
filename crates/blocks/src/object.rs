//! The layout of an object: blocks that each end in a checksum, the last of them a header.

use std::cmp::Ordering;
use std::fmt;
use std::hash::Hash;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::encoding::to_bytes;
use crate::format::{ObjectKind, parse_header_payload};
use crate::{Error, Result};

const CHECKSUM_BYTES: usize = 4;

/// The name of an immutable object. It is never reused, so nothing cached under it goes stale.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ObjectId(pub [u8; 16]);

/// The order of the bytes, without the call to the C library that comparing arrays takes.
impl Ord for ObjectId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for ObjectId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl ObjectId {
    /// A name that no other object has.
    pub fn random() -> Self {
        Self(uuid::Uuid::new_v4().into_bytes())
    }

    /// The name of something computed from immutable `inputs`. For caches only: it may differ
    /// between releases and platforms.
    pub fn derived(inputs: impl Hash) -> Self {
        let mut hasher = Xxh3Default::new();
        inputs.hash(&mut hasher);
        Self(hasher.digest128().to_le_bytes())
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for ObjectId {
    type Err = &'static str;

    /// Takes only what `Display` writes, so that no other file's name passes for an object's.
    fn from_str(hex: &str) -> std::result::Result<Self, Self::Err> {
        let is_ours =
            hex.len() == 32 && hex.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        let id = u128::from_str_radix(hex, 16).ok().filter(|_| is_ours);
        id.map(|id| Self(id.to_be_bytes())).ok_or("an id has 32 hexadecimal digits")
    }
}

/// Hexadecimal in JSON, and 16 bytes in objects.
impl Serialize for ObjectId {
    fn serialize<S: Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'a> Deserialize<'a> for ObjectId {
    fn deserialize<D: Deserializer<'a>>(from: D) -> std::result::Result<Self, D::Error> {
        if !from.is_human_readable() {
            return Deserialize::deserialize(from).map(Self);
        }
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

/// A range of an object that can be read and verified alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Block {
    /// Where it starts in the object.
    pub offset: u64,
    /// Its stored length, checksum included.
    pub len: u32,
}

impl Block {
    /// The bytes that a block takes beyond its payload.
    pub const OVERHEAD: u32 = CHECKSUM_BYTES as u32;

    /// Its stored bytes within the object.
    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len.into())
    }

    /// Checks this block's `stored` bytes and returns the payload.
    pub fn verify(self, object: ObjectId, mut stored: Bytes) -> Result<Bytes> {
        self.check(object, &stored)?;
        stored.truncate(stored.len() - CHECKSUM_BYTES);
        Ok(stored)
    }

    /// Only checks them.
    pub(crate) fn check(self, object: ObjectId, stored: &[u8]) -> Result<()> {
        match stored.split_last_chunk::<CHECKSUM_BYTES>() {
            Some((payload, sum)) if *sum == checksum(object, self.offset, payload) => Ok(()),
            _ => Err(Error::Corrupt(format!("bad checksum at byte {} of {object}", self.offset))),
        }
    }
}

/// Covers the block's place as well as its bytes, so that a right block in a wrong place fails.
fn checksum(object: ObjectId, offset: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let place = (u128::from_le_bytes(object.0) as u64 ^ offset).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let mut hasher = crc32fast::Hasher::new_with_initial((place >> 32) as u32);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

/// All that is needed to open an object with one read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectRef {
    /// Its name.
    pub id: ObjectId,
    /// Its last block, which locates the others.
    pub header: Block,
}

impl ObjectRef {
    /// The object's length in bytes.
    pub fn size(self) -> u64 {
        self.header.range().end
    }

    /// Verifies and parses the `stored` bytes of the header block.
    pub fn parse_header<T: ObjectKind>(self, stored: Bytes) -> Result<T> {
        parse_header_payload(&self.header.verify(self.id, stored)?)
    }

    /// The format of the whole `stored` object and its verified header, for a reader of frozen formats.
    pub fn unparsed_header(self, stored: Bytes) -> Result<(u32, Bytes)> {
        self.verify_whole(&stored)?;
        let payload = &stored[self.header.offset as usize..];
        let (format, header) = postcard::take_from_bytes(payload).map_err(Error::corrupt)?;
        Ok((format, stored.slice_ref(header)))
    }

    /// Verifies every byte of the `stored` object, without knowing where its blocks lie.
    pub fn verify_whole(self, stored: &Bytes) -> Result<()> {
        if stored.len() as u64 != self.size() {
            let (found, expected) = (stored.len(), self.size());
            return Err(Error::Corrupt(format!("{} has {found} bytes, not {expected}", self.id)));
        }
        let body = self.header.offset as usize;
        let header = self.header.verify(self.id, stored.slice(body..))?;
        if !header.ends_with(&xxh3_64(&stored[..body]).to_le_bytes()) {
            return Err(Error::Corrupt(format!("bad checksum over the blocks of {}", self.id)));
        }
        Ok(())
    }
}

/// Lays out a new object in memory.
pub struct ObjectWriter {
    id: ObjectId,
    /// Where `bytes` start in the object.
    start: u64,
    bytes: Vec<u8>,
    /// Has been given all that [`ObjectWriter::take_start`] took out.
    taken: Option<Box<Xxh3Default>>,
}

impl Default for ObjectWriter {
    fn default() -> Self {
        Self::named(ObjectId::random())
    }
}

impl ObjectWriter {
    /// A writer for an object whose name is already chosen.
    pub fn named(id: ObjectId) -> Self {
        Self { id, start: 0, bytes: Vec::new(), taken: None }
    }

    /// The object's name.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// Makes room for this many more `bytes`, so that a large object is not copied as it grows.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve_exact(bytes);
    }

    /// Where the next block will start.
    pub fn position(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// The stored bytes from an earlier [`ObjectWriter::position`] on.
    pub fn written_since(&self, position: u64) -> &[u8] {
        &self.bytes[(position - self.start) as usize..]
    }

    /// Appends `payload` as one block.
    pub fn block(&mut self, payload: &[u8]) -> Block {
        let offset = self.position();
        let len = u32::try_from(payload.len() + CHECKSUM_BYTES).expect("a block is under 4 GiB");
        self.bytes.extend_from_slice(payload);
        self.bytes.extend_from_slice(&checksum(self.id, offset, payload));
        Block { offset, len }
    }

    /// Takes out what has been written, and tells where that starts. This is for objects that need no
    /// [`ObjectWriter::finish`], whose checksum would leave it out.
    pub fn take_written(&mut self) -> (u64, Bytes) {
        let end = self.position();
        (std::mem::replace(&mut self.start, end), std::mem::take(&mut self.bytes).into())
    }

    /// Takes out what has been written, if that is at least so many `bytes`. [`ObjectWriter::finish`] then
    /// returns only the rest of the object.
    pub fn take_start(&mut self, bytes: usize) -> Option<Bytes> {
        if self.bytes.len() < bytes {
            return None;
        }
        self.taken.get_or_insert_default().update(&self.bytes);
        Some(self.take_written().1)
    }

    /// Ends the object with its format, `header`, and a checksum over all earlier blocks.
    pub fn finish<T: ObjectKind>(mut self, header: &T) -> (ObjectRef, Bytes) {
        let mut body = self.taken.take().unwrap_or_default();
        body.update(&self.bytes);
        let body_checksum = body.digest().to_le_bytes();
        let header = self.block(&to_bytes(&(T::FORMAT, header, body_checksum)));
        (ObjectRef { id: self.id, header }, self.bytes.into())
    }
}
