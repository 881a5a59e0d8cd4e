//! The routes that list and cancel the cluster's queries.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use lakepin_query::api::{Activity, Cancelled, ErrorCode};

use super::{App, ErrorBody};

/// List the whole cluster's queries under way, and its costliest clients
#[utoipa::path(get, path = "/v1/queries", operation_id = "list_queries", responses(
    (status = 200, description = "What the cluster is doing", body = Activity),
    (status = "default", description = "An error", body = ErrorBody),
))]
pub(super) async fn list(State(app): State<Arc<App>>) -> Json<Activity> {
    Json(app.node.activity().await)
}

/// Cancel a query or a batch, whichever node received it
#[utoipa::path(delete, path = "/v1/queries/{id}",
    params(("id" = String, Path, description = "Its `X-Request-Id`")),
    responses(
        (status = 200, description = "It was cancelled", body = Cancelled),
        (status = "default", description = "An error", body = ErrorBody),
    ),
)]
pub(super) async fn cancel(
    State(app): State<Arc<App>>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<Cancelled>, ErrorBody> {
    let Path(id) = id.map_err(|cause| ErrorCode::BadRequest.because(cause))?;
    Ok(Json(app.node.cancel(id).await?))
}
