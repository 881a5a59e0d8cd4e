//! Deletes Azure's blobs one by one. `object_store` sends them as a batch to the whole container,
//! which a signature that a catalog vends for one folder does not cover.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hyper::Method;
use object_store::azure::{AzureAuthorizer, MicrosoftAzure};
use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use super::{PARALLEL_DELETES, escaped, with_retries};
use crate::storage::http::Transport;

/// A client with such deletes.
#[derive(Clone)]
pub(super) struct SingleDeletes {
    pub client: Arc<MicrosoftAzure>,
    pub transport: Transport,
    pub account: Arc<str>,
    pub container_url: Arc<str>,
}

fn failed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "Azure", source: cause.into() }
}

impl SingleDeletes {
    async fn delete(self, path: Path) -> Result<Path> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        let uri = format!("{}/{}", self.container_url, escaped(path.as_ref()));
        (*request.method_mut(), *request.uri_mut()) =
            (Method::DELETE, uri.parse().map_err(failed)?);
        let credential = self.client.credentials().get_credential().await?;
        AzureAuthorizer::new(&credential, &self.account).authorize(&mut request);
        let reply = with_retries(|| self.transport.call(request.clone())).await.map_err(failed)?;
        let status = reply.status();
        if status.is_success() || status == 404 {
            return Ok(path);
        }
        let reason = reply.into_body().bytes().await.unwrap_or_default();
        Err(failed(format!("cannot delete {path}: {status}: {}", String::from_utf8_lossy(&reason))))
    }
}

#[async_trait]
impl ObjectStore for SingleDeletes {
    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        paths.map_ok(move |path| store.clone().delete(path)).try_buffered(PARALLEL_DELETES).boxed()
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.client.get_opts(path, options).await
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

impl fmt::Display for SingleDeletes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.container_url)
    }
}

impl fmt::Debug for SingleDeletes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
