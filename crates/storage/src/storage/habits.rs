//! What a bucket's settings do to its files. The headers of ordinary replies tell, so this needs no
//! right to read the settings themselves.

use std::sync::Arc;

use hyper::HeaderMap;
use hyper::http::Extensions;
use object_store::{GetOptions, PutMultipartOptions};
use parking_lot::Mutex;

use super::Storage;
use super::http::ReplyHeaders;
use crate::{Error, Result};

/// What a store does with one file. All is false where the store does not tell, as Google's does not.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Habits {
    /// It keeps what is overwritten or deleted.
    pub keeps_versions: bool,
    /// Each read calls a key service, which bills that.
    pub calls_kms: bool,
    /// A lifecycle rule will delete the file.
    pub expires: bool,
    /// It cannot be read until it is restored.
    pub is_archived: bool,
    /// It bills the parts of an upload that was never finished, until a lifecycle rule removes them.
    pub bills_stray_parts: bool,
}

impl Habits {
    fn of(headers: &HeaderMap) -> Self {
        let header = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let (class, encryption) =
            (header("x-amz-storage-class"), header("x-amz-server-side-encryption"));
        let is_cold = matches!(class, "GLACIER" | "DEEP_ARCHIVE")
            || headers.contains_key("x-amz-archive-status")
            || header("x-ms-access-tier") == "Archive";
        Self {
            keeps_versions: !matches!(header("x-amz-version-id"), "" | "null")
                || headers.contains_key("x-ms-version-id"),
            calls_kms: encryption.starts_with("aws:kms")
                && header("x-amz-server-side-encryption-bucket-key-enabled") != "true",
            expires: header("x-amz-expiration").contains("expiry-date"),
            is_archived: is_cold && !header("x-amz-restore").contains("expiry-date"),
            // Other servers remove such parts by themselves, and directory buckets do not tell of rules.
            bills_stray_parts: header("server") == "AmazonS3" && class != "EXPRESS_ONEZONE",
        }
    }
}

impl Storage {
    /// What the store does with an existing file.
    pub async fn habits(&self, location: &str) -> Result<Habits> {
        let (store, path) = self.resolve(location)?;
        let head = async |extensions| {
            let options = GetOptions { head: true, extensions, ..GetOptions::default() };
            store.get_opts(&path, options).await.map(drop)
        };
        Ok(Habits::of(&headers_of(location, head).await?))
    }

    /// Whether a lifecycle rule removes the parts of an unfinished upload to `location`. It begins one.
    pub async fn removes_stray_parts(&self, location: &str) -> Result<bool> {
        let (store, path) = self.resolve(location)?;
        let begin = async |extensions| {
            let options = PutMultipartOptions { extensions, ..PutMultipartOptions::default() };
            store.put_multipart_opts(&path, options).await?.abort().await
        };
        Ok(headers_of(location, begin).await?.contains_key("x-amz-abort-date"))
    }
}

/// The headers of the reply to the request that `send` gives the extensions.
async fn headers_of<F: Future<Output = object_store::Result<()>>>(
    location: &str,
    send: impl FnOnce(Extensions) -> F,
) -> Result<HeaderMap> {
    let (headers, mut extensions) = (Arc::new(Mutex::default()), Extensions::new());
    extensions.insert(ReplyHeaders(headers.clone()));
    send(extensions).await.map_err(|error| Error::of_store(location, error))?;
    Ok(std::mem::take(&mut *headers.lock()))
}
