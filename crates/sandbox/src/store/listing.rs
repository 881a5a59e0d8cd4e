//! ListObjects, versions 1 and 2 in one answer.

use std::fs::Metadata;

use axum::response::Response;
use chrono::{DateTime, SecondsFormat, Utc};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::call::{Call, decode};
use super::error::{Result, element, xml};
use super::objects::{Objects, etag};

const MAX_KEYS: usize = 1000;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub fn list(objects: &Objects, call: &Call) -> Result<Response> {
    let max_keys = call.parameter("max-keys").parse().unwrap_or(MAX_KEYS).min(MAX_KEYS);
    let mut entries = entries(objects, call)?;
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
    if let Some((last, _)) = entries.last().filter(|_| is_truncated) {
        content += &element("NextContinuationToken", encode(last));
        content += &element("NextMarker", show(last));
    }
    let mut prefixes = String::new();
    for (name, metadata) in entries {
        let Some(metadata) = metadata else {
            let prefix = element("Prefix", show(&name));
            prefixes += &format!("<CommonPrefixes>{prefix}</CommonPrefixes>");
            continue;
        };
        let modified = DateTime::<Utc>::from(metadata.modified()?);
        let fields = element("Key", show(&name))
            + &element("LastModified", modified.to_rfc3339_opts(SecondsFormat::Millis, true))
            + &element("ETag", etag(&metadata))
            + &element("Size", metadata.len())
            + &element("StorageClass", "STANDARD");
        content += &format!("<Contents>{fields}</Contents>");
    }
    content += &prefixes;
    call.tally.read(content.len() as u64);
    Ok(xml("ListBucketResult", &content))
}

/// The keys after the request's marker, and the common prefixes, which have no metadata.
fn entries(objects: &Objects, call: &Call) -> Result<Vec<(String, Option<Metadata>)>> {
    let (prefix, delimiter) = (call.parameter("prefix"), call.parameter("delimiter"));
    let after = match call.parameter("continuation-token") {
        "" => call.parameter("start-after").max(call.parameter("marker")).to_owned(),
        token => decode(token),
    };
    let roll_up = |(key, metadata): (String, Metadata)| match key[prefix.len()..]
        .find(delimiter)
        .filter(|_| !delimiter.is_empty())
    {
        Some(at) => (key[..prefix.len() + at + delimiter.len()].to_owned(), None),
        None => (key, Some(metadata)),
    };
    let keys = objects.list(&call.bucket, prefix, delimiter == "/")?;
    let mut entries: Vec<_> =
        keys.into_iter().map(roll_up).filter(|(name, _)| *name > after).collect();
    entries.dedup_by(|a, b| a.0 == b.0);
    Ok(entries)
}
