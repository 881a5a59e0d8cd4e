//! A store whose reads and writes of contents go through a window. All else passes it.
//!
//! Each is spawned, since one that stood still until its caller awaited it would hold its turn meanwhile.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    UploadPart,
};
use tokio_util::task::AbortOnDropHandle;

use super::lane::Lane;
use super::line::{Timeouts, Window};

/// What a whole file is taken to hold until it has been read.
const ASSUMED_BYTES: u64 = 256 << 10;

pub struct WindowedStore {
    pub inner: Arc<dyn ObjectStore>,
    pub lane: Lane,
}

struct WindowedUpload {
    inner: Box<dyn MultipartUpload>,
    window: Window,
}

async fn spawned<T: Send + 'static>(
    request: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    AbortOnDropHandle::new(tokio::spawn(request)).await?
}

/// A reply with all of its body, and the length of that.
async fn get_whole(
    store: &dyn ObjectStore,
    path: &Path,
    mut options: GetOptions,
    timeouts: Timeouts,
) -> Result<(GetResult, u64)> {
    options.extensions.insert(timeouts);
    let reply = store.get_opts(path, options).await?;
    let (meta, range, attributes) =
        (reply.meta.clone(), reply.range.clone(), reply.attributes.clone());
    let body = reply.bytes().await?;
    let length = body.len() as u64;
    let payload = GetResultPayload::Stream(stream::iter([Ok(body)]).boxed());
    Ok((GetResult { payload, meta, range, attributes }, length))
}

#[async_trait]
impl ObjectStore for WindowedStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let bytes = match &options.range {
            _ if options.head => return self.inner.get_opts(path, options).await,
            Some(GetRange::Bounded(range)) => range.end.saturating_sub(range.start),
            _ => ASSUMED_BYTES,
        };
        let (inner, lane, path) = (self.inner.clone(), self.lane.clone(), path.clone());
        spawned(async move {
            lane.read(bytes, |timeouts| get_whole(&*inner, &path, options.clone(), timeouts)).await
        })
        .await
    }

    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let (inner, window, path) = (self.inner.clone(), self.lane.shared.clone(), path.clone());
        let bytes = body.content_length() as u64;
        spawned(async move { window.write(bytes, inner.put_opts(&path, body, how)).await }).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let inner = self.inner.put_multipart_opts(path, how).await?;
        Ok(Box::new(WindowedUpload { inner, window: self.lane.shared.clone() }))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, how).await
    }
}

#[async_trait]
impl MultipartUpload for WindowedUpload {
    fn put_part(&mut self, body: PutPayload) -> UploadPart {
        let (window, bytes) = (self.window.clone(), body.content_length() as u64);
        let unsent = self.inner.put_part(body);
        spawned(async move { window.write(bytes, unsent).await }).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.inner.complete().await
    }

    async fn abort(&mut self) -> Result<()> {
        self.inner.abort().await
    }
}

impl fmt::Display for WindowedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.inner, f)
    }
}

impl fmt::Debug for WindowedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.inner, f)
    }
}

impl fmt::Debug for WindowedUpload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.inner, f)
    }
}
