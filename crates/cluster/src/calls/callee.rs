//! The side of a connection that answers.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use hyper_util::rt::TokioIo;
use parking_lot::RwLock;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{MissedTickBehavior, timeout};

use super::caller::IDLE_LIMIT;
use super::handshake::{PATH, PROTOCOL, Stream};
use super::wire::{Kind, Message, Wire, check_size};
use super::{Credentials, Handler};
use crate::NodeId;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Callee {
    me: NodeId,
    credentials: Credentials,
    handler: RwLock<Option<Arc<dyn Handler>>>,
}

impl Callee {
    pub fn new(me: NodeId, credentials: Credentials) -> Self {
        Self { me, credentials, handler: RwLock::default() }
    }

    pub fn set_handler(&self, handler: Arc<dyn Handler>) {
        *self.handler.write() = Some(handler);
    }

    pub fn routes(self: Arc<Self>) -> axum::Router {
        axum::Router::new().route(PATH, axum::routing::get(upgrade)).with_state(self)
    }

    /// The handler's reply, or why there is none.
    pub async fn answer(&self, request: Bytes) -> Result<Bytes, String> {
        let handler = self.handler.read().clone().ok_or("it is still starting")?;
        let reply = AssertUnwindSafe(handler.handle(request)).catch_unwind().await;
        reply.map_err(|_| "its handler panicked".into())
    }

    async fn reply(self: Arc<Self>, Message { call, body, .. }: Message) -> Message {
        match self.answer(body).await.and_then(check_size) {
            Ok(body) => Message { kind: Kind::Reply, call, body },
            Err(cause) => Message { kind: Kind::Failure, call, body: cause.into() },
        }
    }

    /// Answers until the connection ends, which cancels the handlers that still run.
    async fn serve(self: Arc<Self>, mut wire: Wire<Stream>) -> io::Result<()> {
        let mut handlers = JoinSet::new();
        let mut running: HashMap<u64, AbortHandle> = HashMap::default();
        // A live caller closes an idle connection first. This finds those that vanished.
        let mut abandoned = tokio::time::interval(2 * IDLE_LIMIT);
        abandoned.set_missed_tick_behavior(MissedTickBehavior::Delay);
        abandoned.reset();
        loop {
            tokio::select! {
                message = wire.receive() => match message? {
                    request @ Message { kind: Kind::Request, call, .. } => {
                        running.insert(call, handlers.spawn(self.clone().reply(request)));
                    }
                    Message { kind: Kind::Cancel, call, .. } => {
                        running.remove(&call).inspect(|handler| handler.abort());
                    }
                    Message { kind: Kind::Ping, .. } => wire.send(Message::empty(Kind::Pong, 0)),
                    _ => return Err(io::Error::other("a caller sent a reply")),
                },
                Some(first) = handlers.join_next() => {
                    let others = std::iter::from_fn(|| handlers.try_join_next());
                    for reply in std::iter::once(first).chain(others).flatten() {
                        running.remove(&reply.call);
                        wire.send(reply);
                    }
                }
                _ = abandoned.tick() => if !wire.take_heard() {
                    return Ok(());
                },
            }
        }
    }
}

async fn upgrade(State(callee): State<Arc<Callee>>, request: Request) -> Response {
    let offer = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
    if request.headers().get(header::UPGRADE).is_none_or(|protocol| protocol != PROTOCOL) {
        return (StatusCode::UPGRADE_REQUIRED, offer).into_response();
    }
    tokio::spawn(async move {
        let handshake = async {
            let upgraded = hyper::upgrade::on(request).await.map_err(io::Error::other)?;
            callee.credentials.accept(callee.me, TokioIo::new(upgraded)).await
        };
        match timeout(HANDSHAKE_LIMIT, handshake).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(stream) => {
                let outcome = callee.serve(Wire::new(stream)).await;
                tracing::debug!(?outcome, "a peer's connection ended");
            }
            Err(error) => tracing::debug!(%error, "refused a peer"),
        }
    });
    (StatusCode::SWITCHING_PROTOCOLS, offer).into_response()
}
