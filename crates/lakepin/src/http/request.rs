//! From a body to a request, in bounded time and memory.

use std::sync::LazyLock;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use futures::StreamExt;
use lakepin_query::api::{ErrorCode, QueryError, QueryRequest, parse_body};
use lakepin_query::{ClientId, Memory, Priority, Reservation, SMALL_REQUEST_BYTES, Use};
use tokio::time::Instant;

pub(super) const MAX_SEARCH_BYTES: usize = 8 << 20;
pub(super) const MAX_BATCH_BYTES: usize = 128 << 20;
/// A body that is refused is still read this far, since a client that is cut off while it sends
/// sees a reset and not the error.
const MAX_DISCARDED_BYTES: usize = 256 << 20;
const BODY_TIME_LIMIT: Duration = Duration::from_secs(30);
/// Half of the default deadline, as for a query in line.
const MEMORY_WAIT: Duration = Duration::from_millis(2_500);

/// The bodies of the large requests in flight. They have a pool of their own, since those that wait
/// in line must not take the memory that would let the line move.
static BODY_MEMORY: LazyLock<Memory> = LazyLock::new(|| Memory::new(256 << 20));
/// Those that need an encoder move here once they are read, so that a slow encoder holds up no others.
/// They wait before they are admitted, so nothing else limits their number, and even small ones count.
static ENCODER_MEMORY: LazyLock<Memory> = LazyLock::new(|| Memory::new(256 << 20));

/// The request, when all of it had come, and its memory, to be held until it is answered.
pub(super) async fn read<T: QueryRequest>(
    body: Body,
    most_bytes: usize,
    client: ClientId,
) -> Result<(T, Instant, Vec<Reservation>), QueryError> {
    let (bytes, memory) = read_body(body, most_bytes, client).await?;
    let arrival = Instant::now();
    let parse = || parse_body(&bytes).map(|request: T| (request.needs_encoder(), request));
    let (needs_encoder, request) =
        if memory.is_empty() { parse() } else { tokio::task::block_in_place(parse) }?;
    let memory = if needs_encoder { vec![encoder_memory(client, bytes.len())?] } else { memory };
    Ok((request, arrival, memory))
}

/// It never waits, since the request would meanwhile keep its place among the other bodies.
fn encoder_memory(client: ClientId, bytes: usize) -> Result<Reservation, QueryError> {
    let holder = Priority { client, ..Priority::default() };
    ENCODER_MEMORY.reserve(holder, Use::Request, bytes.max(SMALL_REQUEST_BYTES) as u64).map_err(
        |_| {
            let cause = "too many prompts and pictures are in flight: retry, or send fewer at once";
            ErrorCode::Overloaded.because(cause)
        },
    )
}

async fn read_body(
    body: Body,
    most_bytes: usize,
    client: ClientId,
) -> Result<(Vec<u8>, Vec<Reservation>), QueryError> {
    let too_large =
        || ErrorCode::TooLarge.because(format!("the body is over the limit of {most_bytes} bytes"));
    let holder = Priority { client, ..Priority::default() };
    let announced = body.size_hint().exact().unwrap_or(0) as usize;
    let (mut kept, mut reserved_bytes) = (Ok((Vec::new(), Vec::new())), SMALL_REQUEST_BYTES);
    if (SMALL_REQUEST_BYTES + 1..=MAX_SEARCH_BYTES.min(most_bytes)).contains(&announced) {
        kept = await_memory(holder, announced).await.map(|memory| (Vec::new(), vec![memory]));
        reserved_bytes = announced;
    }
    let (mut chunks, mut total_bytes) = (body.into_data_stream(), 0);
    let read = async {
        while total_bytes <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let unreadable = |cause| format!("cannot read the body: {cause}");
            let chunk = chunk.map_err(|cause| ErrorCode::BadRequest.because(unreadable(cause)))?;
            total_bytes += chunk.len();
            let Ok((bytes, memory)) = &mut kept else { continue };
            bytes.extend_from_slice(&chunk);
            if total_bytes > most_bytes {
                kept = Err(too_large());
            } else if total_bytes > reserved_bytes {
                match BODY_MEMORY.reserve(holder, Use::Request, chunk.len() as u64) {
                    Ok(more) => memory.push(more),
                    Err(full) => kept = Err(full),
                }
            }
        }
        Ok(())
    };
    match tokio::time::timeout(BODY_TIME_LIMIT, read).await {
        _ if total_bytes > most_bytes => Err(too_large()),
        Ok(outcome) => outcome.and(kept),
        Err(_) => Err(ErrorCode::BadRequest
            .because(format!("the body took over {BODY_TIME_LIMIT:?} to arrive"))),
    }
}

/// Reads the body of a request that is refused, so that its sender gets to see why.
pub(super) async fn discard(body: Body) {
    let _ = read_body(body, 0, ClientId::default()).await;
}

/// A body waits unread, which holds its sender back. Refusing it at once would mean reading it all to
/// no purpose, as fast as the client can send the next.
async fn await_memory(holder: Priority, bytes: usize) -> Result<Reservation, QueryError> {
    let reserved =
        tokio::time::timeout(MEMORY_WAIT, BODY_MEMORY.reserve_first(holder, bytes as u64));
    reserved.await.map_err(|_| {
        ErrorCode::Overloaded.because("too many large requests are in flight: send fewer at once")
    })
}

#[cfg(test)]
mod tests {
    use lakepin_query::api::SearchRequest;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn even_small_prompts_count_and_leave_room_for_other_requests() {
        let send = |client, body: &'static str| {
            read::<SearchRequest>(Body::from(body), MAX_SEARCH_BYTES, ClientId(client))
        };
        let (prompt, mut in_flight) = (r#"{"vector": {"prompt": "cup"}}"#, Vec::new());
        for _ in 0..3072 {
            in_flight.push(send(3, prompt).await.unwrap());
        }
        assert_eq!(send(3, prompt).await.unwrap_err().status(), 429);
        assert!(send(3, "{}").await.is_ok() && send(4, prompt).await.is_ok());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_client_with_many_large_requests_leaves_room_for_small_ones_and_for_others() {
        let send = |client, bytes: usize| {
            read::<SearchRequest>(
                Body::from(format!("{{{}}}", " ".repeat(bytes - 2))),
                MAX_SEARCH_BYTES,
                ClientId(client),
            )
        };
        let mut in_flight = Vec::new();
        for _ in 0..16 {
            in_flight.push(send(1, MAX_SEARCH_BYTES).await.unwrap());
        }
        assert_eq!(send(1, MAX_SEARCH_BYTES).await.unwrap_err().status(), 429);
        assert!(
            send(1, SMALL_REQUEST_BYTES).await.is_ok() && send(2, MAX_SEARCH_BYTES).await.is_ok()
        );
        in_flight.pop();
        assert!(send(1, MAX_SEARCH_BYTES).await.is_ok());
    }
}
