//! From a body to a search request, in bounded time and memory.

use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use lakepin_query::api::{ErrorCode, QueryError, SearchRequest};
use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_BODY_BYTES: usize = 8 << 20;
/// A body that is too large is still read this far, since a client that is cut off while it sends
/// sees a reset and not the error.
const MAX_DISCARDED_BYTES: usize = 256 << 20;
const BODY_TIME_LIMIT: Duration = Duration::from_secs(30);
/// Bodies up to this size need no room, so that large ones cannot crowd them out.
const SMALL_BODY_BYTES: usize = 64 << 10;

/// The bytes that the large requests in flight may have together.
static BODY_ROOM: Semaphore = Semaphore::const_new(128 << 20);

/// The request, and its share of the room for requests, to be held until it is answered.
pub(super) async fn read(
    body: Body,
) -> Result<(SearchRequest, SemaphorePermit<'static>), QueryError> {
    let (bytes, share) = read_body(body).await?;
    Ok((parse_request(&bytes)?, share))
}

async fn read_body(body: Body) -> Result<(Vec<u8>, SemaphorePermit<'static>), QueryError> {
    let crowded = |_| ErrorCode::Overloaded.because("too many large requests are in flight");
    let (mut chunks, mut kept, mut total_bytes) = (body.into_data_stream(), Vec::new(), 0);
    let mut share = BODY_ROOM.try_acquire_many(0).map_err(crowded)?;
    let read = async {
        while total_bytes <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let unreadable = |cause| format!("cannot read the body: {cause}");
            let chunk = chunk.map_err(|cause| ErrorCode::BadRequest.because(unreadable(cause)))?;
            total_bytes += chunk.len();
            if total_bytes > MAX_BODY_BYTES {
                continue;
            }
            if total_bytes > SMALL_BODY_BYTES {
                share.merge(BODY_ROOM.try_acquire_many(chunk.len() as u32).map_err(crowded)?);
            }
            kept.extend_from_slice(&chunk);
        }
        Ok(())
    };
    match tokio::time::timeout(BODY_TIME_LIMIT, read).await {
        _ if total_bytes > MAX_BODY_BYTES => Err(ErrorCode::TooLarge
            .because(format!("the body is over the limit of {MAX_BODY_BYTES} bytes"))),
        Ok(outcome) => outcome.map(|()| (kept, share)),
        Err(_) => Err(ErrorCode::BadRequest
            .because(format!("the body took over {BODY_TIME_LIMIT:?} to arrive"))),
    }
}

/// The body is JSON whatever its `Content-Type`, so that a plain `curl -d` works.
/// Windows tools start a file with one, and JSON's standard lets a reader ignore it.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

fn parse_request(body: &[u8]) -> Result<SearchRequest, QueryError> {
    let body = without_byte_order_mark(body);
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(ErrorCode::BadRequest.because("the body is not a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| {
        let mut again = serde_json::Deserializer::from_slice(body);
        let cause = match serde_path_to_error::deserialize::<_, SearchRequest>(&mut again) {
            Err(with_field) if error.is_data() => with_field.to_string(),
            _ => format!("the body is not valid JSON: {error}"),
        };
        ErrorCode::BadRequest.because(cause)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_body_is_refused_with_its_cause() {
        for (body, cause) in [
            ("", "not a JSON object"),
            ("[]", "not a JSON object"),
            ("{} {}", "trailing"),
            (r#"{"limt": 1}"#, "unknown field `limt`"),
            (r#"{"vector": {"values": [1, "2"]}}"#, "vector.values[1]"),
        ] {
            let error = parse_request(body.as_bytes()).unwrap_err();
            assert!(error.status() == 400 && error.message.contains(cause), "{error}");
        }
    }

    #[tokio::test]
    async fn large_requests_share_bounded_room_and_small_ones_need_none() {
        let padded = |bytes: usize| Body::from(format!("{{{}}}", " ".repeat(bytes - 2)));
        let mut in_flight = Vec::new();
        for _ in 0..16 {
            in_flight.push(read(padded(MAX_BODY_BYTES)).await.unwrap());
        }
        assert_eq!(read(padded(MAX_BODY_BYTES)).await.unwrap_err().status(), 429);
        assert!(read(padded(SMALL_BODY_BYTES)).await.is_ok());
        in_flight.pop();
        assert!(read(padded(MAX_BODY_BYTES)).await.is_ok());
    }
}
