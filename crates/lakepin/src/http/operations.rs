//! The routes for probes and monitors.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use lakepin_query::api::ErrorCode;
use metrics_exporter_prometheus::PrometheusHandle;
use serde_json::{Value, json};

use super::{App, ErrorBody};

/// Whether the process answers
#[utoipa::path(get, path = "/healthz", security(()), responses((status = 200, description = "It does")))]
pub(super) async fn health() -> Json<Value> {
    Json(json!({"status": "ok"}))
}

/// Whether the node should be sent queries
#[utoipa::path(get, path = "/readyz", security(()), responses(
    (status = 200, description = "No other node would serve better"),
    (status = 503, description = "The node is starting, stopping, cut off or far slower than its peers", body = ErrorBody),
))]
pub(super) async fn readiness(State(app): State<Arc<App>>) -> Response {
    let error = if app.stop.is_cancelled() {
        ErrorCode::NodeUnavailable.because("the node is stopping")
    } else if let Some(handicap) = app.node.handicap() {
        handicap
    } else {
        return Json(json!({"status": "ready"})).into_response();
    };
    (axum::http::StatusCode::SERVICE_UNAVAILABLE, ErrorBody::from(error)).into_response()
}

/// Metrics in Prometheus's text format
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "The metrics", body = String)))]
pub(super) async fn metrics(State(app): State<Arc<App>>) -> Response {
    app.node.record_metrics();
    crate::telemetry::record_cache(&app.cache);
    of_process(&app.metrics, &crate::telemetry::render_tables_and_clients(&app.node))
}

/// What this process has recorded, and some `more` lines.
pub(super) fn of_process(metrics: &PrometheusHandle, more: &str) -> Response {
    crate::telemetry::record_process();
    let text = metrics.render() + more;
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text).into_response()
}
