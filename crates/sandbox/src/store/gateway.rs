//! One S3 address for several stores, each of which holds a share of the keys.
//!
//! A gateway holds nothing and adds no delay. With one beside each client, a body crosses the
//! network once.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use futures::future::try_join_all;
use reqwest::Url;
use xxhash_rust::xxh3::xxh3_64;

use super::call::{Call, Operation};
use super::error::S3Error;
use super::operations::MAX_XML_BYTES;
use super::{control, listing};

/// The flags of `sandbox gateway`.
#[derive(Debug, clap::Args)]
pub struct GatewayArgs {
    /// The stores, in the same order for every gateway
    #[arg(long = "store", value_delimiter = ',', required = true)]
    pub stores: Vec<Url>,
    /// Where to listen; port 0 takes a free one. Whoever reaches it may read and write everything
    #[arg(long, default_value = "127.0.0.1:9400")]
    pub listen: SocketAddr,
}

/// Starts serving in the background, for as long as the runtime lives.
pub async fn start(args: GatewayArgs) -> Result<SocketAddr> {
    let listener = super::listen(args.listen, false)?;
    let address = listener.local_addr()?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let origins = args.stores.iter().map(|url| url.origin().ascii_serialization()).collect();
    let routes = Router::new().fallback(handle).with_state(Arc::new(Gateway { origins, http }));
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(address)
}

struct Gateway {
    origins: Vec<String>,
    http: reqwest::Client,
}

async fn handle(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    if request.uri().path().starts_with("/_") {
        return control::relay(&gateway.http, Ok(gateway.origins.clone()), request).await;
    }
    let failure = |error| S3Error::new(503, "ServiceUnavailable").because(format!("{error:#}"));
    gateway.route(request).await.map_err(failure).into_response()
}

impl Gateway {
    async fn route(&self, request: Request) -> Result<Response> {
        let (head, body) = request.into_parts();
        let call = Call::parse(head.clone(), &Default::default());
        match call.label.operation {
            Operation::Copy => Ok(S3Error::new(501, "NotImplemented").into_response()),
            Operation::List => self.list(head, &call).await,
            Operation::CreateBucket | Operation::DeleteBucket | Operation::DeleteMany => {
                let body = axum::body::to_bytes(body, MAX_XML_BYTES).await?;
                let sends = self.origins.iter().map(|to| self.send(to, &head, body.clone().into()));
                let replies = try_join_all(sends).await?;
                Ok(pass_on(replies.into_iter().max_by_key(|r| r.status()).context("no stores")?))
            }
            _ => {
                let owner = xxh3_64(call.key.as_bytes()) as usize % self.origins.len();
                Ok(pass_on(self.send(&self.origins[owner], &head, body).await?))
            }
        }
    }

    /// Each store names its first entries, and the first of all are among those.
    async fn list(&self, mut head: Parts, call: &Call) -> Result<Response> {
        head.headers.insert(header::ACCEPT, listing::ENTRIES_TYPE.parse()?);
        let sends = self.origins.iter().map(|origin| self.send(origin, &head, Body::empty()));
        let mut entries = Vec::new();
        for reply in try_join_all(sends).await? {
            if reply.status() != StatusCode::OK {
                return Ok(pass_on(reply));
            }
            entries.extend(reply.json::<Vec<listing::Entry>>().await?);
        }
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        entries.dedup_by(|a, b| a.name == b.name);
        Ok(listing::page(call, entries))
    }

    async fn send(&self, origin: &str, head: &Parts, body: Body) -> Result<reqwest::Response> {
        let mut request = self.http.request(head.method.clone(), format!("{origin}{}", head.uri));
        if !body.is_end_stream() {
            request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
        }
        Ok(request.headers(head.headers.clone()).send().await?)
    }
}

fn pass_on(reply: reqwest::Response) -> Response {
    axum::http::Response::from(reply).map(Body::new)
}
