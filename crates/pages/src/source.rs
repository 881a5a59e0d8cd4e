//! A data file in an object store.

use std::fmt::{self, Display};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};

use crate::error::{Error, Fault, Result};

/// Gives a store, or why it cannot be reached.
pub type FindStore =
    Arc<dyn Fn() -> std::result::Result<Arc<dyn ObjectStore>, String> + Send + Sync>;

/// Where a Parquet file lies.
#[derive(Clone)]
pub struct FileSource {
    /// The store that holds it. It is found for each read, since a file can outlast its credentials.
    pub store: FindStore,
    /// Its key in that store.
    pub path: Path,
    /// The manifest's spelling, for messages.
    pub location: Arc<str>,
    /// Its length in bytes.
    pub size: u64,
}

impl FileSource {
    /// Reads exactly `range`, with one request.
    pub(crate) async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        if range.end > self.size {
            return Err(self.corrupt(format!("it has {} bytes, and so lacks {range:?}", self.size)));
        }
        metrics::counter!("lakepin_data_reads_total").increment(1);
        metrics::counter!("lakepin_data_read_bytes_total").increment(range.end - range.start);
        let options = GetOptions::new().with_range(Some(range.clone()));
        let store = (self.store)().map_err(|cause| self.unavailable(cause))?;
        let reply = store.get_opts(&self.path, options).await.map_err(|e| self.failed(e))?;
        if reply.meta.size != self.size || reply.range != range {
            let (found, size) = (reply.meta.size, self.size);
            return Err(self.corrupt(format!("it has {found} bytes, but its manifest says {size}")));
        }
        let bytes = reply.bytes().await.map_err(|error| self.failed(error))?;
        if bytes.len() as u64 != range.end - range.start {
            return Err(
                self.unavailable(format!("the store sent {} bytes for {range:?}", bytes.len()))
            );
        }
        Ok(bytes)
    }

    pub(crate) fn corrupt(&self, cause: impl Display) -> Error {
        Fault::malformed(cause).in_file(&self.location)
    }

    /// The error for a task that ended without a result, as all do when the runtime shuts down.
    pub(crate) fn abandoned(&self) -> Error {
        self.unavailable("the read was abandoned")
    }

    fn failed(&self, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { .. } => Error::NotFound { file: self.location.clone() },
            other if is_past_the_end(&other) => {
                self.corrupt(format!("it lacks some of the {} bytes in its manifest", self.size))
            }
            other if is_archived(&other) => Error::Archived { file: self.location.clone() },
            other => self.unavailable(other),
        }
    }

    pub(crate) fn unavailable(&self, cause: impl Display) -> Error {
        Error::Unavailable { file: self.location.clone(), cause: cause.to_string() }
    }
}

/// By the codes of S3 and of Azure. Google's archive needs no restore.
fn is_archived(error: &object_store::Error) -> bool {
    let message = error.to_string();
    let (_, reply) = message.split_once("status code: ").unwrap_or_default();
    ["InvalidObjectState", "BlobArchived"].iter().any(|code| reply.contains(code))
}

/// `object_store` has no kind of error for it, over HTTP or for a local file.
fn is_past_the_end(error: &object_store::Error) -> bool {
    let message = error.to_string();
    // The reply's body follows its status, and may say anything.
    match message.split_once("status code: ") {
        Some((_, reply)) => reply.starts_with("416 "),
        None => message.contains("Requested range was invalid"),
    }
}

impl fmt::Debug for FileSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({} bytes)", self.location, self.size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_replys_own_status_says_that_a_file_is_short() {
        let is_short = |reply: &str| {
            let source = format!("Server returned non-2xx status code: {reply}").into();
            is_past_the_end(&object_store::Error::Generic { store: "S3", source })
        };
        assert!(is_short("416 Range Not Satisfiable: "));
        assert!(!is_short("502 Bad Gateway: upstream status code: 416 "));
    }
}
