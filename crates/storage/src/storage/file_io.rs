//! Lets the `iceberg` crate's writers write through a [`Storage`].

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use iceberg::io::{self, FileIO, FileMetadata, FileRead, FileWrite, InputFile, OutputFile};
use iceberg::{ErrorKind, Result};
use serde::{Deserialize, Serialize};

use crate::{Error, Storage};

impl Storage {
    /// This storage as the `iceberg` crate takes it.
    pub fn file_io(&self) -> FileIO {
        io::FileIOBuilder::new(Arc::new(Adapter { storage: self.clone() })).build()
    }
}

impl From<Error> for iceberg::Error {
    fn from(error: Error) -> Self {
        Self::new(ErrorKind::Unexpected, error.to_string()).with_retryable(error.is_transient())
    }
}

/// The traits demand serde, but credentials must not leave the process.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Adapter {
    #[serde(skip)]
    storage: Storage,
}

/// A file that is being read, or gathered in memory to be written.
struct OpenFile {
    storage: Storage,
    location: String,
    unwritten: Vec<u8>,
}

impl Adapter {
    fn open(&self, location: &str) -> Box<OpenFile> {
        let (storage, location) = (self.storage.clone(), location.to_owned());
        Box::new(OpenFile { storage, location, unwritten: Vec::new() })
    }
}

#[typetag::serde(name = "lakepin")]
impl io::StorageFactory for Adapter {
    fn build(&self, _: &io::StorageConfig) -> Result<Arc<dyn io::Storage>> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
#[typetag::serde(name = "lakepin")]
impl io::Storage for Adapter {
    async fn exists(&self, location: &str) -> Result<bool> {
        Ok(self.storage.size(location).await?.is_some())
    }

    async fn metadata(&self, location: &str) -> Result<FileMetadata> {
        let size = self.storage.size(location).await?;
        Ok(FileMetadata { size: size.ok_or_else(|| Error::Missing(location.to_owned()))? })
    }

    async fn read(&self, location: &str) -> Result<Bytes> {
        Ok(self.storage.get(location).await?)
    }

    async fn reader(&self, location: &str) -> Result<Box<dyn FileRead>> {
        Ok(self.open(location))
    }

    async fn write(&self, location: &str, bytes: Bytes) -> Result<()> {
        Ok(self.storage.put(location, bytes).await?)
    }

    async fn writer(&self, location: &str) -> Result<Box<dyn FileWrite>> {
        Ok(self.open(location))
    }

    async fn delete(&self, location: &str) -> Result<()> {
        Ok(self.storage.delete(location).await?)
    }

    async fn delete_prefix(&self, folder: &str) -> Result<()> {
        Ok(self.storage.delete_folder(folder).await?)
    }

    async fn delete_stream(&self, mut locations: BoxStream<'static, String>) -> Result<()> {
        while let Some(location) = locations.next().await {
            self.storage.delete(&location).await?;
        }
        Ok(())
    }

    fn new_input(&self, location: &str) -> Result<InputFile> {
        Ok(InputFile::new(Arc::new(self.clone()), location.to_owned()))
    }

    fn new_output(&self, location: &str) -> Result<OutputFile> {
        Ok(OutputFile::new(Arc::new(self.clone()), location.to_owned()))
    }
}

#[async_trait]
impl FileRead for OpenFile {
    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.storage.get_range(&self.location, range).await?)
    }
}

#[async_trait]
impl FileWrite for OpenFile {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.unwritten.extend_from_slice(&bytes);
        Ok(())
    }

    async fn close(&mut self) -> Result<FileMetadata> {
        let size = self.unwritten.len() as u64;
        self.storage.put(&self.location, std::mem::take(&mut self.unwritten).into()).await?;
        Ok(FileMetadata { size })
    }
}
