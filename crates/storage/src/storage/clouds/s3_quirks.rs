//! Replies of S3 servers that `object_store` takes for failures: "the bucket is in another region",
//! "I cannot delete many keys at once", and "an ETag in quotes matches nothing".

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use hyper::header::{AUTHORIZATION, ETAG, IF_MATCH};
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use serde::Deserialize;

use super::s3::BucketUrl;
use super::{BucketSettings, PARALLEL_DELETES, escaped, with_retries};
use crate::storage::http::Transport;

/// Is told the region that a bucket turns out to be in, so that later clients start there.
pub type OnMove = Arc<dyn Fn(&str) + Send + Sync>;

/// The transport of one bucket's client.
#[derive(Clone)]
pub(super) struct Quirks {
    transport: Transport,
    address: Arc<BucketUrl>,
    region: Arc<str>,
    credentials: AwsCredentialProvider,
    on_move: OnMove,
    deletes_singly: Arc<AtomicBool>,
    wants_bare_etags: Arc<AtomicBool>,
}

fn failed(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

/// The request for the ETag of the object that `write` names. It needs the customer's key, if any.
fn head_of(write: &HttpRequest) -> HttpRequest {
    let mut head = HttpRequest::new(HttpRequestBody::empty());
    (*head.method_mut(), *head.uri_mut()) = (Method::HEAD, write.uri().clone());
    let keys = write.headers().iter().filter(|(name, _)| name.as_str().contains("-customer-"));
    head.headers_mut().extend(keys.map(|(name, value)| (name.clone(), value.clone())));
    head
}

impl Quirks {
    pub fn new(
        target: &BucketSettings,
        address: BucketUrl,
        region: &str,
        credentials: AwsCredentialProvider,
    ) -> Self {
        Self {
            transport: target.transport.clone(),
            deletes_singly: Arc::new(AtomicBool::new(!address.is_whole_bucket())),
            wants_bare_etags: Arc::default(),
            address: Arc::new(address),
            region: region.into(),
            credentials,
            on_move: target.on_move.clone(),
        }
    }

    /// Sends `request`, and again to the bucket's region if the reply names another.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let reply = self.transport.call(request.clone()).await?;
        let Some(region) = self.other_region(&reply) else { return Ok(reply) };
        (self.on_move)(region);
        let (mut request, old) = (request, self.address.url(&self.region));
        let uri = request.uri().to_string().replacen(&old, &self.address.url(region), 1);
        *request.uri_mut() = uri.parse().map_err(failed)?;
        if request.headers_mut().remove(AUTHORIZATION).is_some() {
            self.sign(&mut request, region).await?;
        }
        self.transport.call(request).await
    }

    fn other_region<'a>(&self, reply: &'a HttpResponse) -> Option<&'a str> {
        let region = reply.headers().get("x-amz-bucket-region")?.to_str().ok()?;
        let is_other = matches!(reply.status().as_u16(), 301 | 307 | 400)
            && region != &*self.region
            && region.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
        is_other.then_some(region)
    }

    async fn sign(&self, request: &mut HttpRequest, region: &str) -> Result<(), HttpError> {
        let keys = self.credentials.get_credential().await.map_err(failed)?;
        // A body in several pieces cannot be hashed here, so its first hash is used again.
        let hash =
            request.headers().get("x-amz-content-sha256").and_then(|hex| hex::decode(hex).ok());
        let signer = AwsAuthorizer::new(&keys, "s3", region);
        let signs_payload = hash.is_some() || request.body().is_empty();
        signer.with_sign_payload(signs_payload).authorize(request, hash.as_deref());
        Ok(())
    }

    /// Sends a write that has `If-Match`. Some versions of Ceph compare that header to the ETag
    /// without its quotes, which shows when they refuse the write although the ETag is the object's.
    async fn replace(
        &self,
        mut request: HttpRequest,
        etag: &str,
    ) -> Result<HttpResponse, HttpError> {
        let (bare, is_signed) =
            (etag.trim_matches('"'), request.headers().contains_key(AUTHORIZATION));
        let resend = async |mut request: HttpRequest| {
            request.headers_mut().remove(AUTHORIZATION);
            if is_signed {
                self.sign(&mut request, &self.region).await?;
            }
            self.send(request).await
        };
        if !self.wants_bare_etags.load(Ordering::Relaxed) {
            let reply = self.send(request.clone()).await?;
            if reply.status() != 412 {
                return Ok(reply);
            }
            let found = resend(head_of(&request)).await?;
            let found = found.headers().get(ETAG).and_then(|found| found.to_str().ok());
            if found.is_none_or(|found| found.trim_matches('"') != bare) {
                return Ok(reply);
            }
        }
        request.headers_mut().insert(IF_MATCH, bare.parse().map_err(failed)?);
        let reply = resend(request).await?;
        self.wants_bare_etags.fetch_or(reply.status().is_success(), Ordering::Relaxed);
        Ok(reply)
    }

    /// Does what a `DeleteObjects` request asks, with one request for each key.
    async fn delete_singly(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Delete {
            object: Vec<Object>,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Object {
            key: String,
        }
        let body = request.body().as_bytes().cloned().unwrap_or_default();
        let Delete { object } = quick_xml::de::from_reader(&*body).map_err(failed)?;
        let deletions = stream::iter(object).map(|Object { key }| self.delete(key));
        let mut replies = deletions.buffer_unordered(PARALLEL_DELETES);
        while let Some(reply) = replies.try_next().await? {
            if !reply.status().is_success() && reply.status() != 404 {
                return Ok(reply);
            }
        }
        // The client takes every key that the reply lists no error for as deleted.
        let no_errors = "<DeleteResult><Deleted><Key/></Deleted></DeleteResult>";
        Ok(HttpResponse::new(no_errors.to_owned().into()))
    }

    async fn delete(&self, key: String) -> Result<HttpResponse, HttpError> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        let uri = format!("{}/{}", self.address.url(&self.region), escaped(&key));
        (*request.method_mut(), *request.uri_mut()) =
            (Method::DELETE, uri.parse().map_err(failed)?);
        self.sign(&mut request, &self.region).await?;
        with_retries(|| self.send(request.clone())).await
    }
}

#[async_trait]
impl HttpService for Quirks {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let etag = request.headers().get(IF_MATCH).and_then(|etag| etag.to_str().ok());
        if let Some(etag) = etag.filter(|_| request.method() == Method::PUT).map(str::to_owned) {
            return self.replace(request, &etag).await;
        }
        if request.uri().query() != Some("delete") {
            return self.send(request).await;
        }
        if !self.deletes_singly.load(Ordering::Relaxed) {
            let reply = self.send(request.clone()).await?;
            if !matches!(reply.status().as_u16(), 400 | 405 | 501) {
                return Ok(reply);
            }
        }
        let reply = self.delete_singly(&request).await?;
        self.deletes_singly.fetch_or(reply.status().is_success(), Ordering::Relaxed);
        Ok(reply)
    }
}

impl HttpConnector for Quirks {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

impl fmt::Debug for Quirks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Quirks").finish_non_exhaustive()
    }
}
