//! A file that gets its name only when it is whole.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// It is removed unless it is published.
pub struct Draft {
    file: NamedTempFile,
    destination: PathBuf,
}

impl Draft {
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
        let mut options = tempfile::Builder::new();
        options
            .prefix(".lakepin-")
            .permissions(kept.clone().unwrap_or(Permissions::from_mode(0o666)));
        let file = options.tempfile_in(destination.parent().unwrap_or(&destination))?;
        // The umask has narrowed them. Some file systems have none to set.
        kept.and_then(|kept| file.as_file().set_permissions(kept).ok());
        Ok((file.as_file().try_clone()?, Some(Self { file, destination })))
    }

    pub fn publish(self) -> io::Result<()> {
        // Some disks report a failed write only now, and a crash may keep a name but not its data.
        self.file.as_file().sync_all()?;
        self.file.persist(self.destination)?;
        Ok(())
    }
}

/// A link such as `/dev/stdout` stands for a file that the caller holds open, which a new file of
/// the same name would not reach.
fn is_of_descriptors(folder: &Path) -> bool {
    folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc"))
}
