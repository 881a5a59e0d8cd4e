//! One S3 address for several stores, each of which holds a share of the keys.
//!
//! A gateway holds nothing and adds no delay. With one beside each client, a body crosses the
//! network once.

mod spread;
mod stores;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use futures::future::try_join_all;
use itertools::Itertools;
use reqwest::Url;

use self::stores::{Stores, pass_on};
use super::call::{Operation, StoreCall};
use super::error::{S3Error, element};
use super::operations::{Deletion, MAX_XML_BYTES, parse};
use super::{control, listing};

/// The flags of `sandbox gateway`.
#[derive(Debug, clap::Args)]
pub struct GatewayArgs {
    /// The stores, in the same order for every gateway
    #[arg(long = "store", value_delimiter = ',', required = true)]
    pub stores: Vec<Url>,
    /// A further store for the folders in which indexers share work, which all of them keep listing
    #[arg(long)]
    pub work_store: Option<Url>,
    /// Where to listen; port 0 takes a free one. Whoever reaches it may read and write everything
    #[arg(long, default_value = "127.0.0.1:9400")]
    pub listen: SocketAddr,
}

/// Starts serving in the background, for as long as the runtime lives.
pub async fn start(args: GatewayArgs) -> Result<SocketAddr> {
    let listener = super::listen(args.listen, false)?;
    let address = listener.local_addr()?;
    let stores = Stores::new(&args.stores, args.work_store.as_ref())?;
    let routes = Router::new().fallback(handle).with_state(Arc::new(stores));
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(address)
}

async fn handle(State(stores): State<Arc<Stores>>, request: Request) -> Response {
    if request.uri().path().starts_with("/_") {
        return control::relay(&stores.http, Ok(stores.origins.clone()), request).await;
    }
    let failure = |error: anyhow::Error| {
        let unavailable = S3Error::new(503, "ServiceUnavailable").because(format!("{error:#}"));
        error.downcast().unwrap_or(unavailable)
    };
    route(stores, request).await.map_err(failure).into_response()
}

async fn route(stores: Arc<Stores>, request: Request) -> Result<Response> {
    let (head, body) = request.into_parts();
    let call = StoreCall::parse(head.clone(), &Default::default());
    match (call.label.operation, spread::applies_to(&call.key)) {
        (Operation::Copy, _) => Err(S3Error::new(501, "NotImplemented").into()),
        (Operation::List, _) => list(&stores, head, &call).await,
        (Operation::DeleteMany, _) => delete(&stores, &head, body).await,
        (Operation::CreateBucket | Operation::DeleteBucket, _) | (Operation::Delete, true) => {
            broadcast(&stores, &head).await
        }
        (Operation::AbortUpload, true) => broadcast(&stores, &spread::marked(head)).await,
        (Operation::Get, true) => spread::get(stores, head, call.key).await,
        (Operation::Put, true) => spread::put(&stores, head, &call, body).await,
        (Operation::UploadPart, true) => spread::put_part(&stores, head, &call, body).await,
        (Operation::CompleteUpload, true) => spread::complete(&stores, head, &call, body).await,
        _ => Ok(pass_on(stores.send(stores.home(&call.key), &head, body).await?)),
    }
}

/// Gives the worst of all stores' replies.
async fn broadcast(stores: &Stores, head: &Parts) -> Result<Response> {
    let replies = try_join_all(stores.all().map(|to| stores.send(to, head, Body::empty()))).await?;
    Ok(pass_on(replies.into_iter().max_by_key(|reply| reply.status()).context("no stores")?))
}

/// Each store names its first entries, and the first of all are among those. It is asked for a few
/// times its share of a page, and for more if those may not be all that it has on the page.
async fn list(stores: &Stores, mut head: Parts, call: &StoreCall) -> Result<Response> {
    let asked = stores.under(call.parameter("prefix"));
    let mut most = 3 * listing::PAGE_AND_ONE / asked.len() + 16;
    loop {
        most = most.min(listing::PAGE_AND_ONE);
        head.headers.insert(listing::MOST_ENTRIES, most.into());
        let sends = asked.clone().map(|to| stores.send(to, &head, Body::empty()));
        let (mut entries, mut cuts) = (Vec::new(), Vec::new());
        for reply in try_join_all(sends).await? {
            if reply.status() != StatusCode::OK {
                return Ok(pass_on(reply));
            }
            let first = reply.json::<Vec<listing::KeyOrPrefix>>().await?;
            cuts.extend(first.get(most - 1).map(|last| last.name.clone()));
            entries.extend(first);
        }
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        entries.dedup_by(|a, b| a.name == b.name);
        let last = entries.get(listing::PAGE_AND_ONE - 1);
        if cuts.iter().all(|cut| last.is_some_and(|last| last.name <= *cut)) {
            return Ok(listing::page(call, entries));
        }
        most *= 8;
    }
}

/// Tells each store of its own keys, and all stores of those that may have had further parts.
async fn delete(stores: &Stores, head: &Parts, body: Body) -> Result<Response> {
    let deletion: Deletion = parse(&axum::body::to_bytes(body, MAX_XML_BYTES).await?)?;
    let mut deletes = Vec::new();
    for (home, keys) in deletion.keys().into_group_map_by(|key| stores.home(key)) {
        let objects = keys.iter().map(|key| format!("<Object>{}</Object>", element("Key", key)));
        let text = format!("<Delete>{}</Delete>", objects.collect::<String>());
        let may_be_spread = keys.into_iter().any(spread::applies_to);
        deletes.push(async move {
            let reply = stores.send_text(home, head, text.clone()).await?;
            if !may_be_spread || spread::were_whole(&reply) {
                return Ok(vec![reply]);
            }
            try_join_all(stores.all().map(|to| stores.send_text(to, head, text.clone()))).await
        });
    }
    let mut replies = try_join_all(deletes).await?.into_iter().flatten();
    let refusal = replies.find(|reply| !reply.status().is_success());
    Ok(refusal.map_or_else(|| deletion.confirmation(), pass_on))
}
