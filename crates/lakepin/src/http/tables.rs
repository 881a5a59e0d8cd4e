//! The routes that search and describe tables.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lakepin_query::api::{
    AnswerBody, BatchLine, BatchRequest, ErrorCode, QueryError, SearchRequest, TableStatus,
    without_panic,
};
use lakepin_query::{Answer, Encoding};
use tracing::Instrument;

use super::access::Caller;
use super::query_call::{QUERY_ID_HEADER, QueryCall};
use super::{App, ErrorBody, request};

pub const ARROW_STREAM: &str = "application/vnd.apache.arrow.stream";
/// What the web page asks for, to save hits as CSV. It is no part of the API.
const CSV_CELLS: &str = "application/vnd.lakepin.cells+json";
const JSON_LINES: &str = "application/x-ndjson";
/// Holds what a batch has fixed.
pub const RESUME_HEADER: &str = "lakepin-resume";

pub(super) type TableName = Result<Path<String>, PathRejection>;

/// The indexed tables.
#[derive(serde::Serialize, utoipa::ToSchema)]
pub(super) struct Tables {
    tables: Vec<TableStatus>,
}

/// Bytes in Arrow's streaming format.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
pub(super) struct ArrowStream(Vec<u8>);

#[derive(serde::Deserialize)]
pub(super) struct Described {
    r#ref: Option<String>,
}

/// List the indexed tables that the caller may search
#[utoipa::path(get, path = "/v1/tables", responses(
    (status = 200, description = "The tables", body = Tables),
    (status = "default", description = "An error", body = ErrorBody),
))]
pub(super) async fn list(
    State(app): State<Arc<App>>,
    Extension(caller): Extension<Caller>,
) -> Json<Tables> {
    let mut tables = app.node.tables();
    tables.retain(|table| caller.may_search(&table.name));
    Json(Tables { tables })
}

/// Describe a table: its schema, index, served snapshot and lag
#[utoipa::path(get, path = "/v1/tables/{table}",
    params(
        ("table" = String, Path, description = "`namespace.table`"),
        ("ref" = Option<String>, Query, description = "Gives the snapshot, columns and index of this tag or branch"),
    ),
    responses(
        (status = 200, description = "The table", body = TableStatus),
        (status = "default", description = "An error", body = ErrorBody),
    ),
)]
pub(super) async fn describe(
    State(app): State<Arc<App>>,
    table: TableName,
    described: Result<Query<Described>, QueryRejection>,
) -> Result<Json<TableStatus>, ErrorBody> {
    let Path(table) = table.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    let Query(described) = described.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    Ok(Json(match described.r#ref {
        Some(tag) => app.node.table_at(&table, tag).await?,
        None => app.node.table(&table).await?,
    }))
}

/// Search one snapshot of a table
#[utoipa::path(post, path = "/v1/tables/{table}/search",
    params(("table" = String, Path, description = "`namespace.table`")),
    request_body = SearchRequest,
    responses(
        // With a second type of body, a generated client would have to test which one each answer has.
        (status = 200, description = "The hits. They come as an Arrow stream instead if `Accept` is \
            `application/vnd.apache.arrow.stream`", body = AnswerBody),
        (status = "default", description = "An error. 429, 503 and 504 are worth a retry", body = ErrorBody),
    ),
)]
pub(super) async fn search(State(app): State<Arc<App>>, mut call: QueryCall) -> Response {
    let (encode, span) = (encoder(&call.headers), call.span());
    let answer = async {
        let (request, arrival, _memory) = call.read(request::MAX_SEARCH_BYTES).await?;
        app.node.search(&call.table, request, arrival, encode).await
    };
    let outcome =
        without_panic(answer).instrument(span).await.inspect_err(|it| call.record.fail(it));
    ([(QUERY_ID_HEADER, call.finish())], outcome.map_err(ErrorBody::from)).into_response()
}

/// Run many searches on one snapshot of a table
#[utoipa::path(post, path = "/v1/tables/{table}/batch",
    params(("table" = String, Path, description = "`namespace.table`")),
    request_body = BatchRequest,
    responses(
        (status = 200, description = "A line for each query in any order, and then a last one. \
            If `Accept` asks for Arrow, each line is an Arrow stream instead",
            headers(("Lakepin-Resume" = String, description = "The `resume` of a request that goes on with this batch")),
            content((BatchLine = "application/x-ndjson"), (ArrowStream = "application/vnd.apache.arrow.stream"))),
        (status = "default", description = "An error. 429, 503 and 504 are worth a retry", body = ErrorBody),
    ),
)]
pub(super) async fn batch(
    State(app): State<Arc<App>>,
    mut call: QueryCall,
) -> Result<Response, ErrorBody> {
    let encoding = accepted(&call.headers);
    let begin = async {
        let (request, arrival, memory) = call.read(request::MAX_BATCH_BYTES).await?;
        Ok::<_, QueryError>((
            app.node.batch(&call.table, request, arrival, encoding).await?,
            memory,
        ))
    };
    let ((lines, resume), memory) = begin.await.inspect_err(|error| call.record.fail(error))?;
    let (content_type, ending) = match encoding {
        Encoding::Json => (JSON_LINES, Some(Bytes::from_static(b"\n"))),
        Encoding::Arrow => (ARROW_STREAM, None),
    };
    let chunks = lines.flat_map(move |line| {
        stream::iter([line].into_iter().chain(ending.clone()).map(Ok::<_, Infallible>))
    });
    let id = call.id.clone();
    let headers = [
        (header::CONTENT_TYPE.as_str(), content_type),
        (QUERY_ID_HEADER, &id),
        (RESUME_HEADER, &resume),
    ];
    Ok((headers, call.stream(chunks, memory)).into_response())
}

fn accepts(headers: &HeaderMap, media_type: &str) -> bool {
    let mut types = headers.get_all(header::ACCEPT).iter().filter_map(|types| types.to_str().ok());
    types.any(|types| types.contains(media_type))
}

fn accepted(headers: &HeaderMap) -> Encoding {
    if accepts(headers, ARROW_STREAM) { Encoding::Arrow } else { Encoding::Json }
}

fn encoder(headers: &HeaderMap) -> impl Fn(Answer) -> Result<Response, QueryError> + Copy + use<> {
    let (wants_cells, encoding) = (accepts(headers, CSV_CELLS), accepted(headers));
    move |answer| {
        let (content_type, body) = match encoding {
            Encoding::Arrow => (ARROW_STREAM, answer.to_arrow()?),
            Encoding::Json if wants_cells => (CSV_CELLS, answer.to_cells()?),
            Encoding::Json => ("application/json", answer.to_json()?),
        };
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}
