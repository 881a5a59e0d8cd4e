//! A short path for the one request that queries make by the thousand: a range of an object.
//!
//! It handles only a plain success. A read that ends any other way is made again by
//! `object_store`, so retries, redirects and errors are all that library's.

mod connections;
mod signer;

use std::fmt;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, Extensions, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};
use tokio::time::timeout;

pub(super) use self::connections::Connections;
pub(super) use self::signer::Signer;
use super::http::{READ_SILENCE, ReplyPace};
use super::window::Timeouts;

/// A range has its memory set aside before the reply comes. A longer one gains nothing here.
const MAX_BYTES: u64 = 16 << 20;

/// An S3 client with that path in front of it.
pub(super) struct DirectS3 {
    pub client: AmazonS3,
    pub signer: Signer,
    pub connections: PacedConnections,
}

/// The connections to a server, and the pace that they share with the S3 client.
pub(super) struct PacedConnections {
    pub pool: Arc<Connections>,
    pub pace: Arc<ReplyPace>,
}

impl DirectS3 {
    async fn get_range(
        &self,
        path: &Path,
        range: Range<u64>,
        extensions: Extensions,
    ) -> Result<GetResult> {
        let ordinary = || {
            let options = GetOptions::new().with_range(Some(range.clone()));
            self.client.get_opts(path, GetOptions { extensions: extensions.clone(), ..options })
        };
        let keys = self.client.credentials().get_credential().await?;
        let Some(request) = self.signer.get(&keys, path, &range) else { return ordinary().await };
        let PacedConnections { pool, pace } = &self.connections;
        let asking = pace.hedged(|| pool.ask(&request, &range));
        let read = async { timeout(READ_SILENCE, asking).await??.body().await };
        match read.await {
            Ok((bytes, size)) => {
                pace.note_served();
                let (location, last_modified) = (path.clone(), Default::default());
                Ok(GetResult {
                    meta: ObjectMeta { location, last_modified, size, e_tag: None, version: None },
                    range: range.clone(),
                    attributes: Default::default(),
                    payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
                })
            }
            Err(cause) => {
                tracing::debug!(%path, %cause, "reading a range again");
                if cause.kind() == ErrorKind::ResourceBusy {
                    let hopeless = |cause| Error::Generic { store: "S3", source: Box::new(cause) };
                    pace.back_off(None).await.map_err(hopeless)?;
                }
                if cause.kind() == ErrorKind::TimedOut
                    && let Some(timeouts) = extensions.get::<Timeouts>()
                {
                    timeouts.tell().await;
                }
                ordinary().await
            }
        }
    }
}

#[async_trait]
impl ObjectStore for DirectS3 {
    /// The result for a range may tell nothing of the object but its size.
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match options {
            GetOptions {
                range: Some(GetRange::Bounded(range)),
                if_match: None,
                if_none_match: None,
                if_modified_since: None,
                if_unmodified_since: None,
                version: None,
                head: false,
                extensions,
            } if !range.is_empty() && range.end - range.start <= MAX_BYTES => {
                self.get_range(path, range, extensions).await
            }
            options => self.client.get_opts(path, options).await,
        }
    }

    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.client.put_opts(path, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.client.put_multipart_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.client.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.client.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.client.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.client.copy_opts(from, to, how).await
    }
}

impl fmt::Display for DirectS3 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.client, f)
    }
}

impl fmt::Debug for DirectS3 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
