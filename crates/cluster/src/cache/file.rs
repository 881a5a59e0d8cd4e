//! The cache file: room for the [list of extents](super::list), and then the extents.

use std::fs::{File, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::OFlags;

use super::extents::{PAGE_BYTES, Saved};
use super::list::List;

const FILE_NAME: &str = "lakepin.cache";
/// The system may free a killed process's lock only some time after its end.
const LOCK_TRIES: u32 = 150;
const LOCK_PAUSE: Duration = Duration::from_millis(20);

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
        Ok(file) if lock(&file) => Ok(file),
        _ => tempfile::tempfile_in(dir),
    }
}

fn lock(file: &File) -> bool {
    for _ in 0..LOCK_TRIES {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            outcome => return outcome.is_ok(),
        }
    }
    false
}

pub(super) fn in_memory() -> io::Result<File> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::memfd_create(FILE_NAME, rustix::fs::MemfdFlags::CLOEXEC)?.into());
    #[cfg(not(target_os = "linux"))]
    return Err(io::ErrorKind::Unsupported.into());
}

/// Takes up a file that may grow to `file_bytes`. Returns its list, the space for extents, and those in it.
pub(super) fn take_up(file: &File, file_bytes: u64) -> io::Result<(List, Range<u64>, Saved)> {
    let pages = file_bytes / PAGE_BYTES;
    let list_bytes = List::room_for(pages).div_ceil(PAGE_BYTES).min(pages) * PAGE_BYTES;
    let saved = List::read(file);
    let kept_bytes = if saved.is_some() { file.metadata()?.len().min(file_bytes) } else { 0 };
    file.set_len(kept_bytes)?;
    // A process with a smaller cache may have cut the file, and left the list as it was.
    let mut saved = saved.unwrap_or_default();
    saved.0.retain(|&(place, .., len)| place.saturating_add(len.into()) <= kept_bytes);
    Ok((List::new(list_bytes), list_bytes..pages * PAGE_BYTES, saved))
}
