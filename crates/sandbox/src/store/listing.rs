//! ListObjects, versions 1 and 2 in one answer.

use std::fs::Metadata;

use axum::Json;
use axum::response::{IntoResponse, Response};
use chrono::{DateTime, SecondsFormat, Utc};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::call::{StoreCall, decode};
use super::error::{Result, element, xml};
use super::objects::{Objects, etag};

const MAX_KEYS: usize = 1000;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// One more entry than a page has tells whether another page follows.
pub const PAGE_AND_ONE: usize = MAX_KEYS + 1;
/// With this header, a gateway asks for so many entries as JSON.
pub const MOST_ENTRIES: &str = "x-most-entries";

/// A key, or a common prefix.
#[derive(Serialize, Deserialize)]
pub struct KeyOrPrefix {
    pub name: String,
    /// The XML that describes a key's object.
    details: Option<String>,
}

pub fn list(objects: &Objects, call: &StoreCall) -> Result<Response> {
    let entry = |(name, is_key): (String, bool)| {
        let metadata = if is_key { Some(objects.metadata(&call.bucket, &name)?) } else { None };
        Some(
            metadata.as_ref().map(details).transpose().map(|details| KeyOrPrefix { name, details }),
        )
    };
    let for_gateway = call.header(MOST_ENTRIES).and_then(|most| most.parse().ok());
    let first = entries(objects, call)?.into_iter().filter_map(entry);
    let first = first.take(for_gateway.unwrap_or(PAGE_AND_ONE)).collect::<Result<Vec<_>>>()?;
    Ok(if for_gateway.is_some() { Json(first).into_response() } else { page(call, first) })
}

fn details(metadata: &Metadata) -> Result<String> {
    let modified = DateTime::<Utc>::from(metadata.modified()?);
    Ok(element("LastModified", modified.to_rfc3339_opts(SecondsFormat::Millis, true))
        + &element("ETag", etag(metadata))
        + &element("Size", metadata.len())
        + &element("StorageClass", "STANDARD"))
}

/// The answer to a request, from the sorted entries that follow its marker.
pub fn page(call: &StoreCall, mut entries: Vec<KeyOrPrefix>) -> Response {
    let max_keys = call.parameter("max-keys").parse().unwrap_or(MAX_KEYS).min(MAX_KEYS);
    let is_truncated = entries.len() > max_keys && max_keys > 0;
    entries.truncate(max_keys);

    let encodes = call.parameter("encoding-type") == "url";
    let encode = |key: &str| utf8_percent_encode(key, RESERVED).to_string();
    let show = |key: &str| if encodes { encode(key) } else { key.to_owned() };
    let mut content = element("Name", &call.bucket)
        + &element("Prefix", show(call.parameter("prefix")))
        + &element("KeyCount", entries.len())
        + &element("MaxKeys", max_keys)
        + &element("IsTruncated", is_truncated);
    if encodes {
        content += &element("EncodingType", "url");
    }
    if let Some(KeyOrPrefix { name: last, .. }) = entries.last().filter(|_| is_truncated) {
        content += &element("NextContinuationToken", encode(last));
        content += &element("NextMarker", show(last));
    }
    let mut prefixes = String::new();
    for KeyOrPrefix { name, details } in entries {
        let Some(details) = details else {
            let prefix = element("Prefix", show(&name));
            prefixes += &format!("<CommonPrefixes>{prefix}</CommonPrefixes>");
            continue;
        };
        content += &format!("<Contents>{}{details}</Contents>", element("Key", show(&name)));
    }
    content += &prefixes;
    call.tally.read(content.len() as u64);
    xml("ListBucketResult", &content)
}

/// The keys after the request's marker and the common prefixes, each with whether it is a key.
fn entries(objects: &Objects, call: &StoreCall) -> Result<Vec<(String, bool)>> {
    let (prefix, delimiter) = (call.parameter("prefix"), call.parameter("delimiter"));
    let after = match call.parameter("continuation-token") {
        "" => call.parameter("start-after").max(call.parameter("marker")).to_owned(),
        token => decode(token),
    };
    let roll_up =
        |key: String| match key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty()) {
            Some(at) => (key[..prefix.len() + at + delimiter.len()].to_owned(), false),
            None => (key, true),
        };
    let keys = objects.list(&call.bucket, prefix, delimiter == "/")?;
    let mut entries: Vec<_> =
        keys.into_iter().map(roll_up).filter(|(name, _)| *name > after).collect();
    entries.dedup_by(|a, b| a.0 == b.0);
    Ok(entries)
}
