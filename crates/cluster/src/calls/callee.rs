//! The side of a connection that answers.

use std::future::poll_fn;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use lakepin_blocks::Patience;
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::handshake::PeerStream;
use super::link::IDLE_LIMIT;
use super::wire::{FrameKind, Message, Received, Wire, check_size};
use super::{Charge, Credentials, Handler};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Callee {
    credentials: Credentials,
    handler: RwLock<Option<Arc<dyn Handler>>>,
}

/// One caller's connection, and the handlers that run for it.
struct Connection {
    wire: Wire<PeerStream>,
    running: HashMap<u64, Answering>,
}

/// The task that answers one call.
pub(super) struct Answering {
    task: AbortHandle,
    patience: Patience,
}

impl Answering {
    pub fn start<F: Future<Output = ()> + Send + 'static>(
        answer: impl FnOnce(Patience) -> F,
    ) -> Self {
        let patience = Patience::default();
        Self { task: tokio::spawn(answer(patience.clone())).abort_handle(), patience }
    }

    pub fn cancel(&self) {
        self.task.abort();
        self.patience.end();
    }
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
    pub async fn answer(&self, request: Bytes, patience: Patience) -> Result<Bytes, String> {
        let handler = self.handler()?;
        let reply = AssertUnwindSafe(handler.handle(request, patience)).catch_unwind().await;
        reply.map_err(|_| "its handler panicked".into())
    }

    fn handler(&self) -> Result<Arc<dyn Handler>, &'static str> {
        self.handler.read().clone().ok_or("it is still starting")
    }

    /// Room for the large request of a `call`, or the message that refuses it.
    fn pay(&self, call: u64, bytes: usize, start: &[u8]) -> Result<Charge, Message> {
        let failure =
            |cause: &'static str| Message { kind: FrameKind::Failure, call, body: cause.into() };
        let charge = self.handler().map_err(failure)?.pay(bytes, start);
        charge.map_err(|body| Message { kind: FrameKind::Reply, call, body })
    }

    async fn reply(
        self: Arc<Self>,
        connection: Arc<Mutex<Connection>>,
        call: u64,
        request: Bytes,
        patience: Patience,
    ) {
        let reply = match self.answer(request, patience).await.and_then(check_size) {
            Ok(body) => Message { kind: FrameKind::Reply, call, body },
            Err(cause) => Message { kind: FrameKind::Failure, call, body: cause.into() },
        };
        let mut connection = connection.lock();
        connection.running.remove(&call);
        connection.wire.send(reply);
    }

    /// Answers until the connection ends, which cancels the handlers that still run.
    async fn serve(self: Arc<Self>, wire: Wire<PeerStream>) -> io::Result<()> {
        let connection = Arc::new(Mutex::new(Connection { wire, running: HashMap::default() }));
        scopeguard::defer! {
            let running = std::mem::take(&mut connection.lock().running);
            running.values().for_each(Answering::cancel);
        }
        // A live caller closes an idle connection first. This finds those that vanished.
        let abandoned = async {
            loop {
                sleep(4 * IDLE_LIMIT).await;
                if !connection.lock().wire.take_heard() {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            ended = self.take_calls(&connection) => ended,
            ended = abandoned => ended,
        }
    }

    async fn take_calls(self: &Arc<Self>, shared: &Arc<Mutex<Connection>>) -> io::Result<()> {
        loop {
            let received = poll_fn(|cx| shared.lock().wire.poll_receive(cx)).await?;
            let Connection { wire, running } = &mut *shared.lock();
            let Message { kind, call, body } = match received {
                Received::Whole(message) => message,
                Received::Announced { call, bytes, start } => {
                    match self.pay(call, bytes, &start) {
                        Ok(charge) => wire.accept(charge),
                        Err(refusal) => wire.send(refusal),
                    }
                    continue;
                }
            };
            match kind {
                FrameKind::Request => {
                    let reply = |patience| self.clone().reply(shared.clone(), call, body, patience);
                    running.insert(call, Answering::start(reply));
                }
                FrameKind::Cancel => {
                    running.remove(&call).inspect(Answering::cancel);
                    wire.abandon(call);
                }
                FrameKind::Ping => wire.send(Message::empty(FrameKind::Pong, 0)),
                _ => return Err(io::Error::other("a caller sent a reply")),
            }
        }
    }
}
