//! The route that mines a table.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use lakepin_query::api::{MineRequest, QueryError};
use tokio::sync::oneshot;
use tracing::Instrument;

use super::query_call::{QUERY_ID_HEADER, QueryCall};
use super::tables::{ARROW_STREAM, ArrowStream};
use super::{App, ErrorBody, request};

/// Asks for a stream that begins at once, and tells how far it has come.
pub const PROGRESS_HEADER: &str = "lakepin-progress";

/// Stream up to a million hits of one snapshot, without near-duplicates and with the rows around them
#[utoipa::path(post, path = "/v1/tables/{table}/mine",
    params(
        ("table" = String, Path, description = "`namespace.table`"),
        ("Lakepin-Progress" = Option<bool>, Header, description = "With `true`, the stream begins at once and has notes of its progress"),
    ),
    request_body = MineRequest,
    responses(
        (status = 200, description = "One Arrow stream. If it is cut short, it is malformed",
            content((ArrowStream = "application/vnd.apache.arrow.stream"))),
        (status = "default", description = "An error. 429, 503 and 504 are worth a retry", body = ErrorBody),
    ),
)]
pub(super) async fn mine(
    State(app): State<Arc<App>>,
    mut call: QueryCall,
) -> Result<Response, ErrorBody> {
    let shows_progress = call.headers.get(PROGRESS_HEADER).is_some_and(|it| it == "true");
    let (id, span) = (call.id.clone(), call.span());
    let begin = async {
        let (request, arrival, memory) = call.read(request::MAX_SEARCH_BYTES).await?;
        let pieces = app.node.mine(&call.table, request, arrival, shows_progress).await?;
        Ok::<_, QueryError>((pieces, memory))
    };
    let (pieces, memory) =
        begin.instrument(span).await.inspect_err(|error| call.record.fail(error))?;
    let headers = [(header::CONTENT_TYPE.as_str(), ARROW_STREAM), (QUERY_ID_HEADER, &id)];
    let body = call.stream(flushed_before_errors(pieces), memory);
    Ok((headers, body).into_response())
}

/// A piece that tells when it has been written.
struct Watched {
    piece: Bytes,
    _unwritten: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

/// An error drops the connection with all that has yet to be written, and the piece before it names its cause.
fn flushed_before_errors(
    pieces: impl Stream<Item = Result<Bytes, QueryError>> + Send,
) -> impl Stream<Item = Result<Bytes, QueryError>> + Send {
    let mut last = None;
    pieces.then(move |piece| {
        let (_unwritten, written) = oneshot::channel();
        let before = last.replace(written);
        async move {
            if let (Err(_), Some(before)) = (&piece, before) {
                _ = before.await;
                tokio::task::yield_now().await;
            }
            Ok(Bytes::from_owner(Watched { piece: piece?, _unwritten }))
        }
    })
}
