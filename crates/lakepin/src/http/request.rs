//! From a body to a search request, in bounded time and memory.

use std::sync::LazyLock;
use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use lakepin_query::api::{ErrorCode, QueryError, SearchRequest};
use lakepin_query::{Arrival, ClientId, Memory, Priority, Reservation, SMALL_REQUEST_BYTES, Use};

const MAX_BODY_BYTES: usize = 8 << 20;
/// A body that is refused is still read this far, since a client that is cut off while it sends
/// sees a reset and not the error.
const MAX_DISCARDED_BYTES: usize = 256 << 20;
const BODY_TIME_LIMIT: Duration = Duration::from_secs(30);

/// The bodies of the large requests in flight. They have a pool of their own, since those that wait
/// in line must not take the memory that would let the line move.
static BODY_MEMORY: LazyLock<Memory> = LazyLock::new(|| Memory::new(256 << 20));

/// The request, its arrival, and its memory, to be held until it is answered.
pub(super) async fn read(
    body: Body,
    client: ClientId,
) -> Result<(SearchRequest, Arrival, Vec<Reservation>), QueryError> {
    let (bytes, memory) = read_body(body, client).await?;
    let (arrival, parse) = (Arrival::now(client), || parse_request(&bytes));
    let request = if memory.is_empty() { parse() } else { tokio::task::block_in_place(parse) };
    Ok((request?, arrival, memory))
}

async fn read_body(
    body: Body,
    client: ClientId,
) -> Result<(Vec<u8>, Vec<Reservation>), QueryError> {
    let holder = Priority { client, ..Priority::default() };
    let (mut chunks, mut total_bytes) = (body.into_data_stream(), 0);
    let mut kept = Ok((Vec::new(), Vec::new()));
    let read = async {
        while total_bytes <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let unreadable = |cause| format!("cannot read the body: {cause}");
            let chunk = chunk.map_err(|cause| ErrorCode::BadRequest.because(unreadable(cause)))?;
            total_bytes += chunk.len();
            let Ok((bytes, memory)) = &mut kept else { continue };
            bytes.extend_from_slice(&chunk);
            if total_bytes > MAX_BODY_BYTES {
                kept = Err(too_large());
            } else if total_bytes > SMALL_REQUEST_BYTES {
                match BODY_MEMORY.reserve(holder, Use::Request, chunk.len() as u64) {
                    Ok(more) => memory.push(more),
                    Err(full) => kept = Err(full),
                }
            }
        }
        Ok(())
    };
    match tokio::time::timeout(BODY_TIME_LIMIT, read).await {
        _ if total_bytes > MAX_BODY_BYTES => Err(too_large()),
        Ok(outcome) => outcome.and(kept),
        Err(_) => Err(ErrorCode::BadRequest
            .because(format!("the body took over {BODY_TIME_LIMIT:?} to arrive"))),
    }
}

fn too_large() -> QueryError {
    ErrorCode::TooLarge.because(format!("the body is over the limit of {MAX_BODY_BYTES} bytes"))
}

/// Windows tools start a file with one, and JSON's standard lets a reader ignore it.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// The body is JSON whatever its `Content-Type`, so that a plain `curl -d` works.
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

    #[tokio::test(flavor = "multi_thread")]
    async fn a_client_with_many_large_requests_leaves_room_for_small_ones_and_for_others() {
        let send = |client, bytes: usize| {
            read(Body::from(format!("{{{}}}", " ".repeat(bytes - 2))), ClientId(client))
        };
        let mut in_flight = Vec::new();
        for _ in 0..24 {
            in_flight.push(send(1, MAX_BODY_BYTES).await.unwrap());
        }
        assert_eq!(send(1, MAX_BODY_BYTES).await.unwrap_err().status(), 429);
        assert!(
            send(1, SMALL_REQUEST_BYTES).await.is_ok() && send(2, MAX_BODY_BYTES).await.is_ok()
        );
        in_flight.pop();
        assert!(send(1, MAX_BODY_BYTES).await.is_ok());
    }
}
