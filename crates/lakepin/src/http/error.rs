//! Errors as JSON.

use axum::Json;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use lakepin_query::api::{ErrorCode, QueryError};
use serde::{Deserialize, Serialize};

/// The body of every error.
#[derive(Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ErrorBody {
    pub error: QueryError,
}

impl From<QueryError> for ErrorBody {
    fn from(error: QueryError) -> Self {
        Self { error }
    }
}

impl IntoResponse for ErrorBody {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.error.status()).expect("each code has a valid status");
        let mut response = (status, Json(self)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

pub(super) async fn no_route(uri: Uri) -> ErrorBody {
    let path = uri.path();
    ErrorCode::NotFound
        .because(format!("there is no route {path}; /openapi.json lists them"))
        .into()
}

pub(super) async fn wrong_method(method: Method, uri: Uri) -> (StatusCode, ErrorBody) {
    let error = ErrorCode::BadRequest.because(format!("{} does not take {method}", uri.path()));
    (StatusCode::METHOD_NOT_ALLOWED, error.into())
}
