//! Local writes that survive a loss of power, which `object_store`'s do not.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// A removal fails if a file is written meanwhile, as an indexer does until it learns of a drop.
const REMOVAL_TRIES: u32 = 100;

/// Makes `path` appear whole or not at all. Returns false if it exists and `replace` is not set.
pub(super) fn write(path: &Path, mut contents: impl Read, replace: bool) -> io::Result<bool> {
    let folder = path.parent().ok_or(ErrorKind::InvalidFilename)?;
    create_folder(folder)?;
    let create = |name: &Path| File::create_new(name);
    let mut staged = tempfile::Builder::new().make_in(folder, create)?;
    io::copy(&mut contents, staged.as_file_mut())?;
    staged.as_file().sync_all()?;
    let named = if replace { staged.persist(path) } else { staged.persist_noclobber(path) };
    match named {
        Ok(_) => File::open(folder)?.sync_all().map(|()| true),
        Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(failed) => Err(failed.error),
    }
}

fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}

/// Removes `folder` with all that it holds, if it exists.
pub(super) fn remove_folder(folder: &Path) -> io::Result<()> {
    let mut tries_left = REMOVAL_TRIES;
    loop {
        tries_left -= 1;
        match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && tries_left > 0 => {}
            removed => return removed,
        }
    }
}
