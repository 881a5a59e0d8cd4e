//! Spreads the parts of an index's large objects over the stores.
//!
//! A store has room for only a few segments, so whole ones would fill some disks long before the others.
//! Each store that has a part keeps it in a sparse file of the object's name and length.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::Response;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::Storage;

use super::stores::{Stores, pass_on};
use crate::store::call::StoreCall;
use crate::store::download::parse_range;
use crate::store::error::{S3Error, element};
use crate::store::objects::size_in;
use crate::store::operations::{
    Completion, LARGEST_BYTES, MAX_XML_BYTES, OBJECT_BYTES, SOME_PARTS, parse,
};

const PART_BYTES: u64 = Storage::PART_BYTES as u64;
/// So many parts are asked for at once, so that only the first one's delay is felt.
const PARTS_AHEAD: usize = 2;

/// Whether the key is that of an index's object. Only those are known to come in parts of one size.
pub fn applies_to(key: &str) -> bool {
    key.contains("/objects/")
}

/// A request that tells a store that it has only some of an upload's parts.
pub fn marked(mut head: Parts) -> Parts {
    head.headers.insert(SOME_PARTS, PART_BYTES.into());
    head
}

/// Whether a store's `reply` to a deletion shows that no other store has parts of those objects.
pub fn were_whole(reply: &reqwest::Response) -> bool {
    let largest = reply.headers().get(LARGEST_BYTES).and_then(|it| it.to_str().ok()?.parse().ok());
    largest.is_some_and(|bytes: u64| bytes <= PART_BYTES)
}

pub async fn put(stores: &Stores, head: Parts, call: &StoreCall, body: Body) -> Result<Response> {
    let length = call.header("content-length").and_then(|text| text.parse::<u64>().ok());
    if length.is_none_or(|length| length > PART_BYTES) {
        return Err(uneven_parts());
    }
    Ok(pass_on(stores.send(stores.home(&call.key), &head, body).await?))
}

pub async fn put_part(
    stores: &Stores,
    head: Parts,
    call: &StoreCall,
    body: Body,
) -> Result<Response> {
    let part = call.parameter("partNumber").parse().unwrap_or(0u64).saturating_sub(1);
    Ok(pass_on(stores.send(stores.of_part(&call.key, part), &marked(head), body).await?))
}

/// The first part's store comes last, since the object exists once that has it.
pub async fn complete(
    stores: &Stores,
    head: Parts,
    call: &StoreCall,
    body: Body,
) -> Result<Response> {
    let Completion { part: parts } = parse(&axum::body::to_bytes(body, MAX_XML_BYTES).await?)?;
    let mut length = 0;
    for (index, part) in (0..).zip(&parts) {
        let follows = u64::from(part.part_number) == index + 1 && length == index * PART_BYTES;
        let size = size_in(&part.e_tag).filter(|size| follows && *size <= PART_BYTES);
        length += size.ok_or_else(uneven_parts)?;
    }
    let mut head = marked(head);
    head.headers.insert(OBJECT_BYTES, length.into());
    let send = |(store, indexes): (usize, Vec<u64>)| {
        let part = |index| format!("<Part>{}</Part>", element("PartNumber", index + 1));
        let parts: String = indexes.into_iter().map(part).collect();
        stores.send_text(store, &head, format!("<Complete>{parts}</Complete>"))
    };
    let store_of = |index: &u64| stores.of_part(&call.key, *index);
    let mut shares = (0..parts.len() as u64).into_group_map_by(store_of);
    let first = shares.remove_entry(&store_of(&0)).ok_or_else(uneven_parts)?;
    let replies = try_join_all(shares.into_iter().map(send).collect_vec()).await?;
    match replies.into_iter().find(|reply| !reply.status().is_success()) {
        Some(refusal) => Ok(pass_on(refusal)),
        None => Ok(pass_on(send(first).await?)),
    }
}

pub async fn get(stores: Arc<Stores>, head: Parts, key: String) -> Result<Response> {
    let asked = head.headers.get(header::RANGE).and_then(|it| it.to_str().ok()).map(str::to_owned);
    let within = |size| asked.as_deref().and_then(|text| parse_range(text, size));
    // Nearly all reads lie in one part. For the others, the first reply only tells the object's length.
    let bounded = within(u64::MAX).filter(|range| range.end < u64::MAX);
    let part = bounded.map_or(0, |range| range.start / PART_BYTES);
    let mut reply = stores.send(stores.of_part(&key, part), &head, Body::empty()).await?;
    if part > 0 && reply.status() == StatusCode::NOT_FOUND {
        let at_home = stores.send(stores.home(&key), &head, Body::empty()).await?;
        reply = if at_home.status().is_success() { reply } else { at_home };
    }
    if !reply.status().is_success() {
        return Ok(pass_on(reply));
    }
    let size = object_bytes(&reply).context("a store has not told an object's length")?;
    let range = within(size).unwrap_or(0..size);
    let end_of_part = (part + 1) * PART_BYTES;
    if range.end <= end_of_part {
        return Ok(pass_on(reply));
    }
    let (answer, body) = pass_on(reply).into_parts();
    let own = first_bytes(body, end_of_part.saturating_sub(range.start));
    let read = move |piece| read_piece(stores.clone(), head.clone(), key.clone(), piece);
    let mut pieces = pieces(range.start.max(end_of_part)..range.end).map(read).map(tokio::spawn);
    let begun = pieces.next();
    let others = stream::iter(begun.into_iter().chain(pieces)).buffered(PARTS_AHEAD);
    let others = others.map(|reply| anyhow::Ok(reply??.bytes_stream().map_err(Into::into)));
    Ok(Response::from_parts(answer, Body::from_stream(own.chain(others.try_flatten()))))
}

/// The start of a body. What follows it is a hole.
fn first_bytes(body: Body, count: u64) -> impl futures::Stream<Item = Result<bytes::Bytes>> {
    stream::try_unfold((body.into_data_stream(), count as usize), |(mut body, left)| async move {
        if left == 0 {
            return Ok(None);
        }
        let mut chunk = body.try_next().await?.context("a store's reply is cut short")?;
        chunk.truncate(left);
        let left = left - chunk.len();
        Ok(Some((chunk, (body, left))))
    })
}

/// Cuts a range where parts end.
fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let parts = range.start / PART_BYTES..range.end.div_ceil(PART_BYTES);
    parts
        .map(move |part| range.start.max(part * PART_BYTES)..range.end.min((part + 1) * PART_BYTES))
}

async fn read_piece(
    stores: Arc<Stores>,
    mut head: Parts,
    key: String,
    piece: Range<u64>,
) -> Result<reqwest::Response> {
    head.headers.insert(header::RANGE, format!("bytes={}-{}", piece.start, piece.end - 1).parse()?);
    let store = stores.of_part(&key, piece.start / PART_BYTES);
    Ok(stores.send(store, &head, Body::empty()).await?.error_for_status()?)
}

fn object_bytes(reply: &reqwest::Response) -> Option<u64> {
    match reply.headers().get(header::CONTENT_RANGE) {
        Some(range) => range.to_str().ok()?.rsplit_once('/')?.1.parse().ok(),
        None => reply.content_length(),
    }
}

fn uneven_parts() -> anyhow::Error {
    let cause =
        format!("through a gateway, an index's objects come in parts of {PART_BYTES} bytes");
    S3Error::new(400, "InvalidPart").because(cause).into()
}
