//! The HTTP interface of a query node.

mod access;
mod client;
mod error;
mod mine;
mod openapi;
mod operations;
mod page;
mod queries;
mod query_call;
mod request;
mod self_wakes;
mod server;
mod tables;

use std::sync::Arc;

use axum::Router;
use axum::routing::{delete, get, post};
use lakepin_cluster::NodeCache;
use lakepin_query::Node;
use metrics_exporter_prometheus::PrometheusHandle;
use tokio_util::sync::CancellationToken;

pub use access::Access;
pub use client::CLIENT_HEADER;
pub use error::ErrorBody;
pub use mine::PROGRESS_HEADER;
pub use server::Server;
pub use tables::{ARROW_STREAM, RESUME_HEADER};

/// What the routes of a query node need.
pub struct App {
    pub node: Arc<Node>,
    pub cache: Arc<NodeCache>,
    pub metrics: PrometheusHandle,
    /// Cancelled once the node is told to stop.
    pub stop: CancellationToken,
}

/// Every route of a query node but the peers'.
pub fn node_routes(app: App, access: Access) -> Router {
    let guarded = Router::new()
        .route("/v1/tables", get(tables::list))
        .route("/v1/tables/{table}", get(tables::describe))
        .route("/v1/tables/{table}/search", post(tables::search))
        .route("/v1/tables/{table}/batch", post(tables::batch))
        .route("/v1/tables/{table}/mine", post(mine::mine))
        .route("/v1/queries", get(queries::list))
        .route("/v1/queries/{id}", delete(queries::cancel))
        .route("/metrics", get(operations::metrics));
    let sign_in = access.sign_in_routes();
    access
        .guard(guarded)
        .merge(sign_in)
        .route("/healthz", get(operations::health))
        .route("/readyz", get(operations::readiness))
        .route("/openapi.json", get(openapi::document))
        .merge(page::routes())
        .fallback(error::no_route)
        .method_not_allowed_fallback(error::wrong_method)
        .with_state(Arc::new(app))
}

/// The routes of an indexer, which takes no requests for work.
pub fn indexer_routes(metrics: PrometheusHandle, access: Access) -> Router {
    access
        .guard(
            Router::new()
                .route("/metrics", get(async move || operations::of_process(&metrics, ""))),
        )
        .route("/healthz", get(operations::health))
        .fallback(error::no_route)
        .method_not_allowed_fallback(error::wrong_method)
}
