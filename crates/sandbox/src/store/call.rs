//! One parsed S3 request, in path style.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::{HeaderMap, Method, request::Parts};
use percent_encoding::percent_decode_str;

use super::counters::{Counters, Label, StoreTally};
use super::objects::EtagCondition;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Get,
    Head,
    Put,
    Copy,
    Delete,
    DeleteMany,
    List,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
    CreateBucket,
    DeleteBucket,
    HeadBucket,
    BucketLocation,
    ListBuckets,
    Unsupported,
}

pub struct StoreCall {
    pub method: Method,
    pub bucket: String,
    pub key: String,
    pub label: Label,
    pub tally: Arc<StoreTally>,
    query: HashMap<String, String>,
    headers: HeaderMap,
}

impl StoreCall {
    /// Parses a request and counts it.
    pub fn parse(head: Parts, counters: &Counters) -> Self {
        let Parts { method, uri, headers, .. } = head;
        let path = decode(uri.path().strip_prefix('/').unwrap_or_default());
        let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        let query: HashMap<_, _> =
            form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()).into_owned().collect();
        let operation = classify(&method, &bucket, &key, &query, &headers);
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or("");
        let credential = text("authorization").split_once("Credential=").unwrap_or_default().1;
        let label = Label {
            operation,
            client: credential.split('/').next().unwrap_or_default().to_owned(),
            agent: text("user-agent").split(' ').next().unwrap_or_default().to_owned(),
            key: match operation {
                Operation::List => format!("{bucket}/{}*", query.get("prefix").map_or("", |p| p)),
                _ => path,
            },
        };
        let tally = counters.count_request(&label);
        Self { method, bucket, key, label, tally, query, headers }
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    /// A query parameter, empty if it is absent.
    pub fn parameter(&self, name: &str) -> &str {
        self.query.get(name).map_or("", String::as_str)
    }

    pub fn condition(&self) -> EtagCondition<'_> {
        EtagCondition {
            if_none_match: self.header("if-none-match"),
            if_match: self.header("if-match"),
        }
    }
}

pub fn decode(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

/// An unknown sub-resource such as `?acl` must not pass for a plain GET or PUT.
fn is_known_parameter(name: &str) -> bool {
    const KNOWN: &str = "uploads uploadId partNumber delete list-type prefix delimiter max-keys \
        marker start-after continuation-token encoding-type fetch-owner location x-id";
    KNOWN.split(' ').any(|known| known == name) || name.to_ascii_lowercase().starts_with("x-amz-")
}

fn classify(
    method: &Method,
    bucket: &str,
    key: &str,
    query: &HashMap<String, String>,
    headers: &HeaderMap,
) -> Operation {
    use Operation::*;
    let has = |name| query.contains_key(name);
    let multipart = has("uploads") || has("uploadId");
    let copy = headers.contains_key("x-amz-copy-source");
    match (method.as_str(), key.is_empty()) {
        _ if !query.keys().all(|name| is_known_parameter(name)) => Unsupported,
        ("GET", true) if bucket.is_empty() => ListBuckets,
        ("GET", true) if has("location") => BucketLocation,
        ("GET", true) if !multipart => List,
        ("HEAD", true) => HeadBucket,
        ("PUT", true) => CreateBucket,
        ("DELETE", true) => DeleteBucket,
        ("POST", true) if has("delete") => DeleteMany,
        ("POST", false) if has("uploads") => CreateUpload,
        ("POST", false) if multipart => CompleteUpload,
        ("PUT", false) if multipart && !copy => UploadPart,
        ("DELETE", false) if multipart => AbortUpload,
        _ if multipart => Unsupported,
        ("GET", false) => Get,
        ("HEAD", false) => Head,
        ("PUT", false) if copy => Copy,
        ("PUT", false) => Put,
        ("DELETE", false) => Delete,
        _ => Unsupported,
    }
}
