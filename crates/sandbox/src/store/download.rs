//! GET and HEAD of an object.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use tokio::time::Instant;

use super::Store;
use super::call::{Operation, StoreCall};
use super::counters::StoreTally;
use super::error::{Result, S3Error};
use super::objects::{etag, etag_matches};

const CHUNK_BYTES: u64 = 256 << 10;

impl Store {
    pub(super) fn get(self: Arc<Self>, call: StoreCall) -> Result<Response> {
        let (file, metadata) = self.objects.read(&call.bucket, &call.key)?;
        let (size, condition) = (metadata.len(), call.condition());
        if condition.if_match.is_some_and(|tag| !etag_matches(tag, &metadata)) {
            return Err(S3Error::new(412, "PreconditionFailed"));
        }
        let head = Response::builder()
            .header("etag", etag(&metadata))
            .header("last-modified", httpdate::fmt_http_date(metadata.modified()?))
            .header("accept-ranges", "bytes")
            .header("content-type", "application/octet-stream");
        if condition.if_none_match.is_some_and(|tag| etag_matches(tag, &metadata)) {
            return Ok(head.status(304).body(Body::empty()).expect("valid headers"));
        }
        let (head, range) = match call.header("range").and_then(|text| parse_range(text, size)) {
            None => (head, 0..size),
            Some(range) if range.is_empty() => return Err(S3Error::new(416, "InvalidRange")),
            Some(range) => {
                let shown = format!("bytes {}-{}/{size}", range.start, range.end - 1);
                (head.status(206).header("content-range", shown), range)
            }
        };
        let head = head.header("content-length", range.end - range.start);
        let body = match call.label.operation {
            Operation::Head => Body::empty(),
            _ => {
                let clock = Instant::now();
                let download = Download { store: self, tally: call.tally, file, range, clock };
                Body::from_stream(futures::stream::try_unfold(download, Download::next_chunk))
            }
        };
        Ok(head.body(body).expect("valid headers"))
    }
}

struct Download {
    store: Arc<Store>,
    tally: Arc<StoreTally>,
    file: File,
    range: Range<u64>,
    clock: Instant,
}

impl Download {
    async fn next_chunk(mut self) -> io::Result<Option<(Vec<u8>, Self)>> {
        let length = CHUNK_BYTES.min(self.range.end - self.range.start);
        if length == 0 {
            return Ok(None);
        }
        self.store.pacer.pace(&mut self.clock, length).await;
        // Read on the worker thread: the directory is expected to be in the page cache.
        let mut chunk = vec![0; length as usize];
        self.file.read_exact_at(&mut chunk, self.range.start)?;
        self.tally.read(length);
        self.range.start += length;
        Ok(Some((chunk, self)))
    }
}

/// The bytes that a `Range` header asks for. As in S3, a malformed one is ignored.
pub(crate) fn parse_range(header: &str, size: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => Some(size.saturating_sub(suffix.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))
        }
    }
}
