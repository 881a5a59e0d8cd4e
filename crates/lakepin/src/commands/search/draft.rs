//! A file that gets its name only when it is whole.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::{Builder, TempPath};

use super::sweeper::Sweeper;

const PREFIX: &str = ".lakepin-";

/// It is removed unless it is published.
pub struct DraftFile {
    file: File,
    /// Only where the file system has no nameless files, which go however the process ends.
    name: Option<TempPath>,
    /// Of that name, if there is a shell to run it.
    _sweeper: Option<Sweeper>,
    destination: PathBuf,
}

impl DraftFile {
    /// Opens a draft beside the file that `path` leads to. A pipe or a device holds nothing that
    /// could be lost, and is opened itself.
    pub fn open(path: &Path) -> io::Result<(File, Option<Self>)> {
        let mut destination = std::path::absolute(path)?;
        let existing = match destination.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        if existing.as_ref().is_some_and(|existing| !existing.is_file()) {
            return Ok((File::create(path)?, None));
        }
        // The last link may lead to a file that does not exist yet. A loop has failed above.
        while let Ok(target) = destination.read_link() {
            if destination.parent().is_some_and(is_of_descriptors) {
                return Ok((File::options().append(true).open(path)?, None));
            }
            destination = destination.with_file_name(target);
        }
        let kept = existing.map(|it| it.permissions());
        let permissions = kept.clone().unwrap_or(Permissions::from_mode(0o666));
        let folder = folder_of(&destination);
        let (file, name) = match nameless_in(folder, &permissions) {
            Some(file) => (file, None),
            None => {
                let named =
                    Builder::new().prefix(PREFIX).permissions(permissions).tempfile_in(folder);
                named.map(|it| it.into_parts()).map(|(file, name)| (file, Some(name)))?
            }
        };
        let _sweeper = name.as_ref().and_then(|name| Sweeper::of(name).ok());
        // The umask has narrowed them. Some file systems have none to set.
        kept.and_then(|kept| file.set_permissions(kept).ok());
        Ok((file.try_clone()?, Some(Self { file, name, _sweeper, destination })))
    }

    pub fn publish(self) -> io::Result<()> {
        // Some disks report a failed write only now, and a crash may keep a name but not its data.
        self.file.sync_all()?;
        let link = |name: &Path| {
            Ok(rustix::fs::linkat(CWD, link_to(&self.file), CWD, name, AtFlags::SYMLINK_FOLLOW)?)
        };
        let name = match self.name {
            Some(name) => name,
            // A link cannot replace a file, and a rename can.
            None => Builder::new()
                .prefix(PREFIX)
                .make_in(folder_of(&self.destination), link)?
                .into_temp_path(),
        };
        Ok(name.persist(self.destination)?)
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// A new file that has no name yet, and can be given one.
fn nameless_in(folder: &Path, permissions: &Permissions) -> Option<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(folder, flags, Mode::from_raw_mode(permissions.mode())).ok()?;
    Some(File::from(file)).filter(|file| link_to(file).exists())
}

fn link_to(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// A link such as `/dev/stdout` stands for a file that the caller holds open, which a new file of
/// the same name would not reach.
fn is_of_descriptors(folder: &Path) -> bool {
    folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc"))
}
