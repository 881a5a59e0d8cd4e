//! The OpenAPI document, made from the routes and types themselves.

use axum::Json;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use super::{mine, operations, queries, tables};

#[derive(OpenApi)]
#[openapi(
    paths(tables::search, tables::batch, mine::mine, tables::list, tables::describe, queries::list, queries::cancel, operations::health, operations::readiness, operations::metrics),
    security(("token" = []), ()),
)]
struct Document;

pub(super) async fn document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = Document::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    Json(document)
}
