//! What Linux keeps in memory of the cache file.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Advice, FsWord, fadvise, fstatfs};
use rustix::io::{ReadWriteFlags, pread, preadv2};
use rustix::param::page_size;
use rustix::process::{Resource, getrlimit};

/// After so many reads in a row that memory had, the next is tried without asking first.
const TRUSTED_AFTER: u32 = 64;

/// Reads the parts of a file that need no wait.
///
/// A read with `RWF_NOWAIT` takes one call where asking first takes two. But tmpfs and overlayfs refuse it, and later
/// kernels start each miss alone, and may wait for a full disk queue. So it is tried only while misses are rare.
pub(super) struct PageCache {
    /// Absent if the file lies in memory, and has no disk to wait for.
    presence: Option<Presence>,
    hits_in_a_row: AtomicU32,
}

/// Tells which parts of a file are in memory.
enum Presence {
    /// All of the file is mapped.
    Whole(Mapping),
    /// Each question maps its own part, since the whole would count against `ulimit -v`.
    InParts(io::Result<File>),
}

/// The addresses of a part of a file. They are never touched.
pub(super) struct Mapping(Range<usize>);

impl PageCache {
    pub fn of(file: &File, bytes: u64) -> Self {
        // Otherwise each miss would read its neighbours too.
        _ = fadvise(file, 0, None, Advice::Random);
        let is_in_memory = fstatfs(file).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC as FsWord);
        let presence = (!is_in_memory).then(|| Presence::of(file, bytes));
        Self { presence, hits_in_a_row: AtomicU32::new(0) }
    }

    /// Fills `room` from `place` of the file, unless that would wait.
    pub fn read(&self, file: &File, place: u64, room: &mut [u8]) -> bool {
        let (len, hits) = (room.len(), self.hits_in_a_row.load(Relaxed));
        if let Some(presence) = &self.presence {
            let (is_trusted, at_once) = (hits >= TRUSTED_AFTER, ReadWriteFlags::NOWAIT);
            if is_trusted && preadv2(file, &mut [IoSliceMut::new(room)], place, at_once) == Ok(len)
            {
                return true;
            }
            let is_present = presence.has(&(place..place + len as u64));
            self.hits_in_a_row.store(if is_present && !is_trusted { hits + 1 } else { 0 }, Relaxed);
            if !is_present {
                return false;
            }
        }
        pread(file, room, place) == Ok(len)
    }

    /// Has the disk start to read `len` bytes at `place`.
    pub fn ask(file: &File, place: u64, len: usize) {
        _ = fadvise(file, place, (len as u64).try_into().ok(), Advice::WillNeed);
    }
}

impl Presence {
    fn of(file: &File, bytes: u64) -> Self {
        let is_unlimited = getrlimit(Resource::As).current.is_none();
        let whole = is_unlimited.then(|| Mapping::of(file, 0..bytes)).flatten();
        whole.map_or_else(|| Self::InParts(file.try_clone()), Self::Whole)
    }

    /// It says yes where it cannot tell.
    fn has(&self, place: &Range<u64>) -> bool {
        let start = place.start - place.start % page_size() as u64;
        match self {
            Self::Whole(whole) => whole.is_present(start as usize..place.end as usize),
            Self::InParts(file) => {
                let part = file.as_ref().ok().and_then(|file| Mapping::of(file, start..place.end));
                part.is_none_or(|part| part.is_present(0..part.0.len()))
            }
        }
    }
}

impl Mapping {
    /// The `part` starts with a page.
    fn of(file: &File, part: Range<u64>) -> Option<Self> {
        let (len, offset) = ((part.end - part.start) as usize, part.start.try_into().ok()?);
        // SAFETY: a new mapping that can be neither read nor written changes no memory.
        let start = unsafe {
            libc::mmap(null_mut(), len, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), offset)
        };
        let mapped = (start != libc::MAP_FAILED).then(|| start.expose_provenance());
        mapped.map(|start| Self(start..start + len))
    }

    /// Whether memory has all of a `part` of it, which starts with a page.
    fn is_present(&self, part: Range<usize>) -> bool {
        const PAGES_AT_ONCE: usize = 64;
        let (page, end) = (page_size(), self.0.start + part.end);
        (self.0.start + part.start..end).step_by(PAGES_AT_ONCE * page).all(|start| {
            let (len, mut present) = ((end - start).min(PAGES_AT_ONCE * page), [1; PAGES_AT_ONCE]);
            // SAFETY: it writes a byte for each page, and `present` has room for that many.
            unsafe { libc::mincore(with_exposed_provenance_mut(start), len, present.as_mut_ptr()) };
            present.iter().all(|page| page & 1 == 1)
        })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `of` made, and nothing points into it.
        unsafe { libc::munmap(with_exposed_provenance_mut(self.0.start), self.0.len()) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn parts_tell_what_the_whole_does() {
        let (file, bytes) = (tempfile::tempfile().unwrap(), 64 << 20);
        file.set_len(bytes).unwrap();
        let caches = [Presence::of(&file, bytes), Presence::InParts(file.try_clone())];
        file.write_all_at(&[1; 20_000], 1_000_001).unwrap();
        for cache in caches {
            assert!(cache.has(&(1_000_001..1_020_001)));
            assert!(!cache.has(&(1_000_001..bytes)) && !cache.has(&(bytes - 7..bytes)));
        }
    }
}
