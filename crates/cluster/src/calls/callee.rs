//! The side of a connection that answers.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::RwLock;
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{MissedTickBehavior, timeout};

use super::caller::IDLE_LIMIT;
use super::handshake::Stream;
use super::wire::{Kind, Message, Wire, check_size};
use super::{Credentials, Handler};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Callee {
    credentials: Credentials,
    handler: RwLock<Option<Arc<dyn Handler>>>,
}

impl Callee {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, handler: RwLock::default() }
    }

    pub fn set_handler(&self, handler: Arc<dyn Handler>) {
        *self.handler.write() = Some(handler);
    }

    /// Answers the calls of the peer that opened `tcp`, for as long as the connection lasts.
    pub async fn accept(self: Arc<Self>, tcp: TcpStream) -> io::Result<()> {
        tcp.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_LIMIT, Box::pin(self.credentials.accept(tcp))).await??;
        self.serve(Wire::new(stream)).await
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
