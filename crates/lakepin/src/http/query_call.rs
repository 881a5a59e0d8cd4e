//! What `search`, `batch` and `mine` share: a query is listed, its request is read, and its end is logged.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Path, Request};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Extension, RequestPartsExt};
use futures::{FutureExt, Stream, StreamExt, stream};
use lakepin_query::api::{ErrorCode, QueryError, QueryRequest};
use lakepin_query::{Arrival, ListedQuery, QueryRecord, Reservation, Rights};
use tracing::{Level, Span};

use super::access::Caller;
use super::client::ClientLabel;
use super::{App, ErrorBody, request};

pub(super) const QUERY_ID_HEADER: &str = "x-request-id";
const MAX_QUERY_ID_BYTES: usize = 128;

/// A query whose head has arrived.
pub(super) struct QueryCall {
    pub table: String,
    pub id: String,
    pub headers: HeaderMap,
    pub record: Arc<QueryRecord>,
    /// Whether its URL has parameters, which no query takes.
    has_parameters: bool,
    rights: Rights,
    body: Body,
    listed: ListedQuery,
}

impl FromRequest<Arc<App>> for QueryCall {
    type Rejection = Response;

    async fn from_request(request: Request, app: &Arc<App>) -> Result<Self, Response> {
        let (mut parts, body) = request.into_parts();
        let ClientLabel(client) =
            parts.extract_with_state(app).await.map_err(IntoResponse::into_response)?;
        let Extension::<Caller>(caller) =
            parts.extract().await.map_err(IntoResponse::into_response)?;
        let bad_name =
            |cause| ErrorBody::from(ErrorCode::BadRequest.because(cause)).into_response();
        let Path(table) = parts.extract::<Path<String>>().await.map_err(bad_name)?;
        let id = query_id(&parts.headers);
        let record = QueryRecord::new(id.clone(), client, table.clone());
        let listed = app.node.enter(record.clone());
        Ok(Self {
            table,
            id,
            has_parameters: parts.uri.query().is_some_and(|query| !query.is_empty()),
            headers: parts.headers,
            record,
            rights: caller.rights(),
            body,
            listed,
        })
    }
}

impl QueryCall {
    /// Its request, which may take so many bytes, and the memory for that.
    pub async fn read<T: QueryRequest>(
        &mut self,
        most_bytes: usize,
    ) -> Result<(T, Arrival, Vec<Reservation>), QueryError> {
        let body = std::mem::take(&mut self.body);
        let (request, at, memory) = request::read(body, most_bytes, self.record.client()).await?;
        if self.has_parameters {
            let cause = "the URL takes no parameters: put the request's fields in its JSON body";
            return Err(ErrorCode::BadRequest.because(cause));
        }
        Ok((
            request,
            Arrival { record: self.record.clone(), at, rights: self.rights.clone() },
            memory,
        ))
    }

    /// Names the query in what is logged meanwhile.
    pub fn span(&self) -> Span {
        tracing::span!(Level::WARN, "query", id = self.id, table = self.table)
    }

    /// Logs its end, and returns its id.
    pub fn finish(self) -> String {
        self.listed.finish();
        self.id
    }

    /// A body of these `pieces`. After the last, the query ends and lets go of its request's `memory`.
    pub fn stream<E: Into<BoxError> + Send + 'static>(
        self,
        pieces: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
        memory: Vec<Reservation>,
    ) -> Body {
        let end = async move {
            drop(memory);
            self.listed.finish();
            stream::empty()
        };
        Body::from_stream(pieces.chain(end.flatten_stream()))
    }
}

fn query_id(headers: &HeaderMap) -> String {
    let given = headers.get(QUERY_ID_HEADER).and_then(|id| id.to_str().ok());
    let given = given.filter(|id| (1..=MAX_QUERY_ID_BYTES).contains(&id.len()));
    given.map_or_else(|| format!("{:016x}", fastrand::u64(..)), str::to_owned)
}
