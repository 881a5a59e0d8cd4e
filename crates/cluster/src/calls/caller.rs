//! The side of a connection that calls: one task a peer, which also judges whether the peer answers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::handshake::Stream;
use super::wire::{Kind, Message, Wire, check_size};
use super::{CallError, Credentials};
use crate::{Members, NodeId};

/// Silence is counted in ticks and not by the clock, so that a node that was paused itself does not
/// blame its peers.
const TICK: Duration = Duration::from_millis(25);
const SUSPECT_AFTER_TICKS: u32 = 4;
/// After a long cut TCP retransmits rarely, so a new connection recovers sooner than the old one.
const GIVE_UP_AFTER_TICKS: u32 = 200;
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
pub(super) const IDLE_LIMIT: Duration = Duration::from_secs(120);

type ReplySender = oneshot::Sender<Result<Bytes, String>>;

enum Command {
    Call { call: u64, request: Bytes, reply: ReplySender, is_held: bool },
    Cancel { call: u64 },
}

/// A call that has been sent.
struct Waiting {
    reply: ReplySender,
    /// Whether the handler holds it on purpose, so that no pings go out for it.
    is_held: bool,
}

struct Peer {
    /// Bounded by the callers, who wait for their replies.
    commands: mpsc::UnboundedSender<Command>,
    suspect: Arc<AtomicBool>,
}

pub(crate) struct Caller {
    credentials: Credentials,
    members: watch::Receiver<Arc<Members>>,
    peers: RwLock<HashMap<NodeId, Peer>>,
    next_call: AtomicU64,
    new_suspect: Notify,
}

impl Caller {
    pub fn new(credentials: Credentials, members: watch::Receiver<Arc<Members>>) -> Self {
        Self {
            credentials,
            members,
            peers: RwLock::default(),
            next_call: AtomicU64::new(0),
            new_suspect: Notify::new(),
        }
    }

    pub async fn call(
        self: &Arc<Self>,
        node: NodeId,
        request: Bytes,
        is_held: bool,
    ) -> Result<Bytes, CallError> {
        let failed = |cause| CallError { node, cause };
        let request = check_size(request).map_err(failed)?;
        let call = self.next_call.fetch_add(1, Relaxed);
        let (reply, replied) = oneshot::channel();
        self.submit(node, Command::Call { call, request, reply, is_held });
        let cancel = scopeguard::guard((), |()| {
            if let Some(peer) = self.peers.read().get(&node) {
                let _ = peer.commands.send(Command::Cancel { call });
            }
        });
        let outcome = replied.await;
        scopeguard::ScopeGuard::into_inner(cancel);
        outcome.unwrap_or_else(|_| Err("this node is stopping".into())).map_err(failed)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.peers.read().get(&node).is_some_and(|peer| peer.suspect.load(Relaxed))
    }

    pub async fn suspected(&self, node: NodeId) {
        loop {
            let new_suspect = self.new_suspect.notified();
            if self.is_suspect(node) {
                return;
            }
            new_suspect.await;
        }
    }

    /// Sends under the lock, so that a link that retires with an empty queue loses no call.
    fn submit(self: &Arc<Self>, node: NodeId, command: Command) {
        if let Some(peer) = self.peers.read().get(&node) {
            let _ = peer.commands.send(command);
            return;
        }
        let mut peers = self.peers.write();
        let peer = peers.entry(node).or_insert_with(|| {
            let (sender, commands) = mpsc::unbounded_channel();
            let suspect = Arc::<AtomicBool>::default();
            let waiting = HashMap::default();
            let link =
                Link { caller: self.clone(), node, commands, suspect: suspect.clone(), waiting };
            tokio::spawn(link.run());
            Peer { commands: sender, suspect }
        });
        let _ = peer.commands.send(command);
    }
}

/// Carries the calls to one peer. It reconnects for as long as the peer is a member, so that
/// suspicion clears even when nobody calls a suspect.
struct Link {
    caller: Arc<Caller>,
    node: NodeId,
    commands: mpsc::UnboundedReceiver<Command>,
    suspect: Arc<AtomicBool>,
    waiting: HashMap<u64, Waiting>,
}

impl Link {
    async fn run(mut self) {
        let mut first = None;
        while let Err(error) = self.converse(&mut first).await {
            self.set_suspect(true, &error);
            let queued = std::iter::from_fn(|| self.commands.try_recv().ok());
            let unsent =
                first.take().into_iter().chain(queued).filter_map(|command| match command {
                    Command::Call { reply, .. } => Some(reply),
                    Command::Cancel { .. } => None,
                });
            for reply in self.waiting.drain().map(|(_, waiting)| waiting.reply).chain(unsent) {
                let _ = reply.send(Err(error.to_string()));
            }
            first = timeout(RECONNECT_PAUSE, self.commands.recv()).await.ok().flatten();
            let members = &self.caller.members;
            let is_member = members.has_changed().is_ok() && members.borrow().contains(self.node);
            if first.is_none() && !is_member && self.retire() {
                return;
            }
        }
    }

    /// Uses one connection until it fails, or until it is idle and the link has retired.
    async fn converse(&mut self, first: &mut Option<Command>) -> io::Result<()> {
        let mut wire = Wire::new(self.connect().await?);
        self.set_suspect(false, &"connected");
        self.forward(first.take(), &mut wire);
        // `None` while the peer owes nothing, so that an idle link does not wake.
        let mut silent_ticks = Some(0);
        let mut timer = std::pin::pin!(sleep(TICK));
        loop {
            tokio::select! {
                command = self.commands.recv() => {
                    self.forward(command, &mut wire);
                    if silent_ticks.is_none() && self.is_owed() {
                        silent_ticks = Some(0);
                        timer.as_mut().reset(Instant::now() + TICK);
                    }
                }
                message = wire.receive() => self.deliver(message?)?,
                () = &mut timer => {
                    match silent_ticks {
                        Some(ticks) => silent_ticks = self.tick(ticks, &mut wire)?,
                        None if self.waiting.is_empty() && self.retire() => return Ok(()),
                        None => {}
                    }
                    let pause = if silent_ticks.is_some() { TICK } else { IDLE_LIMIT };
                    timer.as_mut().reset(Instant::now() + pause);
                }
            }
        }
    }

    async fn connect(&self) -> io::Result<Stream> {
        let mut connecting = Box::pin(self.caller.credentials.connect(self.node));
        let mut silent_ticks = 0;
        loop {
            match timeout(TICK, &mut connecting).await {
                Ok(connected) => return connected,
                Err(_) => silent_ticks = self.count_silence(silent_ticks)?,
            }
        }
    }

    /// Queues `first` and all other commands that are ready, so that they share a write.
    fn forward(&mut self, first: Option<Command>, wire: &mut Wire<Stream>) {
        let queued = std::iter::from_fn(|| self.commands.try_recv().ok());
        for command in first.into_iter().chain(queued) {
            match command {
                Command::Call { call, request, reply, is_held } if !reply.is_closed() => {
                    self.waiting.insert(call, Waiting { reply, is_held });
                    wire.send(Message { kind: Kind::Request, call, body: request });
                }
                Command::Call { .. } => {}
                Command::Cancel { call } => {
                    if self.waiting.remove(&call).is_some() {
                        wire.send(Message::empty(Kind::Cancel, call));
                    }
                }
            }
        }
    }

    fn deliver(&mut self, message: Message) -> io::Result<()> {
        self.set_suspect(false, &"it answered");
        let outcome = match message.kind {
            Kind::Reply => Ok(message.body),
            Kind::Failure => Err(String::from_utf8_lossy(&message.body).into_owned()),
            Kind::Pong => return Ok(()),
            _ => return Err(io::Error::other("a callee sent a request")),
        };
        if let Some(Waiting { reply, .. }) = self.waiting.remove(&message.call) {
            let _ = reply.send(outcome);
        }
        Ok(())
    }

    fn is_owed(&self) -> bool {
        self.waiting.values().any(|waiting| !waiting.is_held)
    }

    /// Returns the new count of silent ticks. A ping tells a slow handler from a silent peer.
    fn tick(&self, silent_ticks: u32, wire: &mut Wire<Stream>) -> io::Result<Option<u32>> {
        if wire.take_heard() {
            return Ok(self.is_owed().then_some(0));
        }
        if silent_ticks == 0 {
            wire.send(Message::empty(Kind::Ping, 0));
        }
        self.count_silence(silent_ticks).map(Some)
    }

    fn count_silence(&self, silent_ticks: u32) -> io::Result<u32> {
        let silent_ticks = silent_ticks + 1;
        if silent_ticks >= GIVE_UP_AFTER_TICKS {
            return Err(io::Error::other(format!("it was silent for {:?}", TICK * silent_ticks)));
        }
        if silent_ticks >= SUSPECT_AFTER_TICKS {
            self.set_suspect(true, &"it is silent");
        }
        Ok(silent_ticks)
    }

    fn set_suspect(&self, suspect: bool, cause: &dyn std::fmt::Display) {
        if self.suspect.load(Relaxed) != suspect {
            self.suspect.store(suspect, Relaxed);
            tracing::info!(node = %self.node, suspect, %cause, "a peer's state changed");
            if suspect {
                metrics::counter!("lakepin_peer_suspicions_total").increment(1);
                self.caller.new_suspect.notify_waiters();
            }
        }
    }

    fn retire(&self) -> bool {
        let mut peers = self.caller.peers.write();
        self.commands.is_empty() && peers.remove(&self.node).is_some()
    }
}
