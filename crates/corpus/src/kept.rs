//! Keeps what takes long to make, so that a large table is built once and searched many times.

use std::fs::File;
use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use lakepin_blocks::{from_bytes, to_bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The folder of one table. Without one, nothing is kept.
pub struct TableFolder(pub Option<PathBuf>);

impl TableFolder {
    /// The value that was kept under this `name`.
    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        from_bytes(&std::fs::read(self.0.as_ref()?.join(name)).ok()?).ok()
    }

    pub fn put(&self, name: &str, value: &impl Serialize) -> Result<()> {
        Ok(self.0.iter().try_for_each(|it| std::fs::write(it.join(name), to_bytes(value)))?)
    }

    /// The value and the bytes that `make` gives. Kept bytes are mapped, so they take no memory twice.
    pub fn with_bytes<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        make: impl FnOnce() -> Result<(T, Bytes)>,
    ) -> Result<(T, Bytes)> {
        let Some(folder) = &self.0 else { return make() };
        let path = folder.join(format!("{name}.bytes"));
        let value = match self.get(name) {
            Some(value) => value,
            None => {
                let (value, bytes) = make()?;
                std::fs::create_dir_all(folder)?;
                std::fs::write(&path, bytes)?;
                self.put(name, &value)?;
                value
            }
        };
        // SAFETY: a kept file is never written again.
        Ok((value, Bytes::from_owner(unsafe { memmap2::Mmap::map(&File::open(path)?) }?)))
    }
}
