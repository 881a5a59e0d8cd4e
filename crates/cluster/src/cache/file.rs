//! The cache file: a header, room for the list of extents, and the extents.
//!
//! The list is kept in memory and is written only on close. Opening voids it, so a process that
//! crashes leaves an empty cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use lakepin_blocks::{from_bytes, to_bytes};
use rustix::fs::OFlags;

use super::extents::{PAGE_BYTES, Saved};

const FILE_NAME: &str = "lakepin.cache";
/// The saved list's length and checksum.
const HEADER_BYTES: u64 = 16;
const MAX_SAVED_EXTENT_BYTES: u64 = 40;

/// The directory's cache file, or a nameless one beside it if another process has that.
pub(super) fn in_dir(dir: Option<&Path>) -> io::Result<File> {
    let Some(dir) = dir else { return tempfile::tempfile() };
    std::fs::create_dir_all(dir)?;
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .create(true)
        .mode(0o600)
        .custom_flags(OFlags::NOFOLLOW.bits() as i32);
    match options.open(dir.join(FILE_NAME)) {
        Ok(file) if file.try_lock().is_ok() => Ok(file),
        _ => tempfile::tempfile_in(dir),
    }
}

pub(super) fn in_memory() -> io::Result<File> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::memfd_create(FILE_NAME, rustix::fs::MemfdFlags::CLOEXEC)?.into());
    #[cfg(not(target_os = "linux"))]
    return Err(io::ErrorKind::Unsupported.into());
}

/// Takes up a file that may grow to `file_bytes`. Returns the space for extents, and those in it.
pub(super) fn take_up(file: &File, file_bytes: u64) -> io::Result<(Range<u64>, Saved)> {
    let pages = file_bytes / PAGE_BYTES;
    let list_pages = (HEADER_BYTES + pages * MAX_SAVED_EXTENT_BYTES).div_ceil(PAGE_BYTES);
    let space = list_pages.min(pages) * PAGE_BYTES..pages * PAGE_BYTES;
    // The list must not outlive this run. A full disk may refuse that write, but lets a file be emptied.
    let saved =
        read_saved(file).filter(|_| file.write_all_at(&[0; HEADER_BYTES as usize], 0).is_ok());
    let kept_bytes = if saved.is_some() { file.metadata()?.len().min(file_bytes) } else { 0 };
    file.set_len(kept_bytes)?;
    Ok((space, saved.unwrap_or_default()))
}

pub(super) fn save(file: &File, saved: &Saved) -> io::Result<()> {
    let list = to_bytes(saved);
    file.write_all_at(&[header(&list), list].concat(), 0)
}

fn header(list: &[u8]) -> Vec<u8> {
    // What callers derive names from may change between releases, so none reads another's cache.
    let checksum = crate::profile::seed((env!("CARGO_PKG_VERSION"), PAGE_BYTES, list));
    [(list.len() as u64).to_le_bytes(), checksum.to_le_bytes()].concat()
}

fn read_saved(file: &File) -> Option<Saved> {
    let mut stored = [0; HEADER_BYTES as usize];
    file.read_exact_at(&mut stored, 0).ok()?;
    let most_bytes = (file.metadata().ok()?.len() / PAGE_BYTES + 1) * MAX_SAVED_EXTENT_BYTES;
    let len = Some(u64::from_le_bytes(*stored.first_chunk()?)).filter(|len| *len <= most_bytes)?;
    let mut list = vec![0; len as usize];
    file.read_exact_at(&mut list, HEADER_BYTES).ok()?;
    (header(&list) == stored).then(|| from_bytes(&list).ok())?
}
