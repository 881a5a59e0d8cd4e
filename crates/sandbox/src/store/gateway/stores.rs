//! The stores behind a gateway, and which of them has a key.

use std::ops::Range;

use anyhow::Result;
use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::Response;
use reqwest::Url;
use xxhash_rust::xxh3::xxh3_64;

/// Indexers list such a folder many times a second, so all its keys lie in one store.
const WORK_FOLDER: &str = "/work/";

/// A store is named by its number.
pub struct Stores {
    pub origins: Vec<String>,
    pub http: reqwest::Client,
    /// How many share the keys. Any further one has the work folders.
    sharing: usize,
}

impl Stores {
    pub fn new(sharing: &[Url], for_work: Option<&Url>) -> Result<Self> {
        let urls = sharing.iter().chain(for_work);
        let origins = urls.map(|url| url.origin().ascii_serialization()).collect();
        Ok(Self {
            origins,
            http: reqwest::Client::builder().no_proxy().build()?,
            sharing: sharing.len(),
        })
    }

    pub fn all(&self) -> Range<usize> {
        0..self.origins.len()
    }

    /// The store that has a key, or its first part.
    pub fn home(&self, key: &str) -> usize {
        self.of_part(key, 0)
    }

    /// The store that has a part of it, counted from 0.
    pub fn of_part(&self, key: &str, part: u64) -> usize {
        let by_hash = |name: &str, step| xxh3_64(name.as_bytes()).wrapping_add(step) as usize;
        match key.rsplit_once(WORK_FOLDER) {
            Some(_) if self.origins.len() > self.sharing => self.sharing,
            Some((index, _)) => by_hash(index, 0) % self.sharing,
            None => by_hash(key, part) % self.sharing,
        }
    }

    /// The stores that may have keys with a prefix.
    pub fn under(&self, prefix: &str) -> Range<usize> {
        let home = self.home(prefix);
        if prefix.contains(WORK_FOLDER) { home..home + 1 } else { self.all() }
    }

    pub async fn send(&self, store: usize, head: &Parts, body: Body) -> Result<reqwest::Response> {
        let url = format!("{}{}", self.origins[store], head.uri);
        let mut request = self.http.request(head.method.clone(), url);
        if !body.is_end_stream() {
            request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
        }
        Ok(request.headers(head.headers.clone()).send().await?)
    }

    /// Sends a request with this `text` in the place of its body.
    pub async fn send_text(
        &self,
        store: usize,
        head: &Parts,
        text: String,
    ) -> Result<reqwest::Response> {
        let mut head = head.clone();
        head.headers.insert(header::CONTENT_LENGTH, text.len().into());
        self.send(store, &head, text.into()).await
    }
}

pub fn pass_on(reply: reqwest::Response) -> Response {
    axum::http::Response::from(reply).map(Body::new)
}
