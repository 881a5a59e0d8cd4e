//! The list of extents at the start of the cache file, from which the next process takes the cache up.
//!
//! It is a log. The first record has all extents of one moment, and each later one a new extent. So a
//! process may be killed at any time, and loses at most the write that was under way. Nothing is synced: after
//! a loss of power the list may name wrong bytes, which fail their readers' checksums.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use lakepin_blocks::{from_bytes, to_bytes};

use super::extents::{PAGE_BYTES, Saved};

/// A record's length and checksum.
const HEADER_BYTES: u64 = 16;
const MAX_SAVED_EXTENT_BYTES: u64 = 40;
/// The log begins anew once it has grown by its first record's size, and by this much more.
const LEAST_GROWTH_BYTES: u64 = 1 << 20;

pub(super) struct List {
    room_bytes: u64,
    /// Absent until this process has begun a log, and after a record could not be written.
    tail: Option<Tail>,
}

#[derive(Clone, Copy, Default)]
struct Tail {
    end: u64,
    /// That of the last record. It enters the next one's, so the rest of an older log is no part of this.
    checksum: u64,
    most_end: u64,
}

impl List {
    /// The bytes that the list of a file with so many `pages` may take.
    pub fn room_for(pages: u64) -> u64 {
        HEADER_BYTES + pages * MAX_SAVED_EXTENT_BYTES
    }

    pub fn new(room_bytes: u64) -> Self {
        Self { room_bytes, tail: None }
    }

    /// The extents of a file's sound records, in the order in which they were written.
    pub fn read(file: &File) -> Option<Saved> {
        let most_end = Self::room_for(file.metadata().ok()?.len() / PAGE_BYTES + 1);
        let (mut tail, mut all) = (Tail { most_end, ..Tail::default() }, None::<Saved>);
        while let Some(saved) = tail.read(file) {
            all.get_or_insert_default().0.extend(saved.0);
        }
        all
    }

    /// Adds some `new` extents. If the log is too long for that, it begins anew with `all` of them.
    pub fn add(&mut self, file: &File, new: &Saved, all: impl FnOnce() -> Saved) -> io::Result<()> {
        let appended = self.tail.as_mut().map(|tail| tail.append(file, new));
        match appended {
            Some(Ok(())) => Ok(()),
            _ => self.begin_with(file, &all()),
        }
    }

    /// Replaces the log by one of `all` extents. If that fails, the file is left without any.
    pub fn begin_with(&mut self, file: &File, all: &Saved) -> io::Result<()> {
        let mut tail = Tail { most_end: self.room_bytes, ..Tail::default() };
        let appended = tail.append(file, all);
        tail.most_end = tail.most_end.min(2 * tail.end + LEAST_GROWTH_BYTES);
        self.tail = appended.is_ok().then_some(tail);
        appended.inspect_err(|_| _ = file.write_all_at(&[0; HEADER_BYTES as usize], 0))
    }
}

impl Tail {
    /// Each record ends with a header of zeros, which the next one overwrites.
    fn append(&mut self, file: &File, saved: &Saved) -> io::Result<()> {
        let record = to_bytes(saved);
        let (header, next) = self.then(&record);
        let mut bytes = [&header[..], &record].concat();
        if next.end > self.most_end {
            return Err(io::Error::other("the list of extents has outgrown its room"));
        }
        bytes.resize(bytes.len() + HEADER_BYTES.min(self.most_end - next.end) as usize, 0);
        file.write_all_at(&bytes, self.end)?;
        *self = next;
        Ok(())
    }

    fn read(&mut self, file: &File) -> Option<Saved> {
        let mut stored = [0; HEADER_BYTES as usize];
        file.read_exact_at(&mut stored, self.end).ok()?;
        let len = Some(u64::from_le_bytes(*stored.first_chunk()?))
            .filter(|len| *len <= self.most_end.saturating_sub(self.end))?;
        let mut record = vec![0; len as usize];
        file.read_exact_at(&mut record, self.end + HEADER_BYTES).ok()?;
        let (header, next) = self.then(&record);
        *self = (header == stored).then_some(next)?;
        from_bytes(&record).ok()
    }

    /// The header of the next `record`, and the tail after that.
    fn then(self, record: &[u8]) -> (Vec<u8>, Self) {
        // What callers derive names from may change between releases, so none reads another's cache.
        let release = env!("CARGO_PKG_VERSION");
        let checksum = crate::profile::seed((release, PAGE_BYTES, self.checksum, record));
        let len = record.len() as u64;
        let next = Self { end: self.end + HEADER_BYTES + len, checksum, ..self };
        ([len.to_le_bytes(), checksum.to_le_bytes()].concat(), next)
    }
}
