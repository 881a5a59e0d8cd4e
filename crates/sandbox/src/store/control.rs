//! The `/_` routes. A request to any process reaches all that serve its directory.

use std::io;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};

use super::Store;
use super::counters::{Selector, Statistics};
use super::pace::{Speed, SpeedChange};

const MAX_BODY_BYTES: usize = 1 << 20;

/// What one process answers on its private port.
pub(super) fn routes(store: Arc<Store>) -> Router {
    Router::new()
        .route("/_stats", get(statistics))
        .route("/_reset", post(reset))
        .route("/_config", get(configure).post(configure))
        .route("/_faults", post(set_faults))
        .with_state(store)
}

type SharedStore = State<Arc<Store>>;

async fn statistics(store: SharedStore, Query(selector): Query<Selector>) -> Json<Statistics> {
    Json(store.counters.statistics(&selector))
}

async fn reset(store: SharedStore) {
    store.counters.reset();
}

async fn configure(
    store: SharedStore,
    Query(change): Query<SpeedChange>,
) -> Result<Json<Speed>, (StatusCode, String)> {
    store.pacer.change(change).map(Json).map_err(bad_request)
}

async fn set_faults(store: SharedStore, rules: Bytes) -> Result<(), (StatusCode, String)> {
    store.faults.replace(serde_json::from_slice(&rules).map_err(bad_request)?);
    Ok(())
}

fn bad_request(error: impl ToString) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, error.to_string())
}

/// Sends a request to every process. Statistics are summed; other answers are all alike.
pub async fn relay(
    http: &reqwest::Client,
    origins: io::Result<Vec<String>>,
    request: Request<Body>,
) -> Response {
    try_relay(http, origins, request)
        .await
        .unwrap_or_else(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response())
}

async fn try_relay(
    http: &reqwest::Client,
    origins: io::Result<Vec<String>>,
    request: Request<Body>,
) -> anyhow::Result<Response> {
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, MAX_BODY_BYTES).await?;
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let (mut sum, mut last) = (Statistics::default(), Bytes::new());
    let is_statistics = head.uri.path() == "/_stats";
    let send = |origin: String| {
        http.request(head.method.clone(), format!("{origin}{target}")).body(body.clone()).send()
    };
    for answer in futures::future::try_join_all(origins?.into_iter().map(send)).await? {
        let status = answer.status();
        last = answer.bytes().await?;
        if !status.is_success() {
            return Ok((status, last).into_response());
        }
        if is_statistics {
            sum += serde_json::from_slice(&last)?;
        }
    }
    Ok(if is_statistics { Json(sum).into_response() } else { last.into_response() })
}
