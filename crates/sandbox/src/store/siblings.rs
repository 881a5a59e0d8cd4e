//! The store processes that serve one directory.
//!
//! Each holds a lock on a file that is named after its private control port, so a file without a
//! lock was left by a process that has ended.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub struct Siblings {
    folder: PathBuf,
    pub client: reqwest::Client,
    _lock: File,
}

impl Siblings {
    pub fn join(dir: &Path, control: SocketAddr) -> anyhow::Result<Self> {
        let folder = dir.join(".processes");
        fs::create_dir_all(&folder)?;
        let lock = File::create(folder.join(control.port().to_string()))?;
        lock.lock()?;
        Ok(Self { folder, client: reqwest::Client::builder().no_proxy().build()?, _lock: lock })
    }

    /// The control addresses of the running processes, this one included.
    pub fn origins(&self) -> io::Result<Vec<String>> {
        let mut origins = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if File::open(entry.path())?.try_lock_shared().is_err() {
                origins.push(format!("http://127.0.0.1:{}", entry.file_name().display()));
            }
        }
        Ok(origins)
    }
}
