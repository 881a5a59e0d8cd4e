//! The calls that are under way to one peer, and whether that peer answers.

use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Credentials;
use super::batch::ReplyTo;
use super::handshake::PeerStream;
use super::wire::{FrameKind, Message, Received, Wire};
use crate::NodeId;

pub(super) const TICK: Duration = Duration::from_millis(25);
/// The first tick may come at once. A ping costs as much as a call, so most store reads end before it.
const PING_AFTER_TICKS: u32 = 3;
const SUSPECT_AFTER_TICKS: u32 = 6;
/// After a long cut TCP retransmits rarely, so a new connection recovers sooner than the old one.
const GIVE_UP_AFTER_TICKS: u32 = 200;
pub(super) const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
/// A link that is not used for one such period ends.
pub(super) const IDLE_LIMIT: Duration = Duration::from_secs(60);

/// A call that has no reply yet.
pub(super) struct PendingCall {
    pub reply: ReplyTo,
    /// Whether the handler holds it on purpose, so that no pings go out for it.
    pub is_held: bool,
}

pub(super) struct PeerLink {
    pub node: NodeId,
    suspect_since: Mutex<Option<Instant>>,
    new_suspect: Arc<Notify>,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    wire: Option<Wire<PeerStream>>,
    /// The requests that wait for a connection.
    unsent: Vec<Message>,
    waiting: HashMap<u64, PendingCall>,
    /// `None` while the peer owes nothing.
    silent_ticks: Option<u32>,
    is_used: bool,
    /// Of the task that keeps the link up.
    keeper: Option<Waker>,
}

impl PeerLink {
    pub fn new(node: NodeId, new_suspect: Arc<Notify>) -> Self {
        Self { node, suspect_since: Mutex::default(), new_suspect, state: Mutex::default() }
    }

    pub fn send(&self, call: u64, request: Bytes, waiting: PendingCall) {
        let state = &mut *self.state.lock();
        state.is_used = true;
        state.silent_ticks = state.silent_ticks.or((!waiting.is_held).then_some(0));
        state.waiting.insert(call, waiting);
        let request = Message { kind: FrameKind::Request, call, body: request };
        match &mut state.wire {
            Some(wire) => wire.send(request),
            None => {
                state.unsent.push(request);
                state.wake_keeper();
            }
        }
    }

    pub fn cancel(&self, call: u64) {
        let LinkState { wire, unsent, waiting, .. } = &mut *self.state.lock();
        match (waiting.remove(&call), wire) {
            (Some(_), Some(wire)) => give_up(wire, call),
            _ => unsent.retain(|request| request.call != call),
        }
    }

    pub fn has_calls(&self) -> bool {
        !self.state.lock().waiting.is_empty()
    }

    /// Counts as a call does, so that the link stays.
    pub fn note_use(&self) {
        self.state.lock().is_used = true;
    }

    /// Shows the callee that this node has not vanished.
    pub fn ping(&self) {
        if let Some(wire) = &mut self.state.lock().wire {
            wire.send(Message::empty(FrameKind::Ping, 0));
        }
    }

    /// Whether a call has been made since this was last asked.
    pub fn take_used(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_used)
    }

    pub fn suspect_since(&self) -> Option<Instant> {
        *self.suspect_since.lock()
    }

    /// Begins to count the peer's silence afresh.
    pub fn expect_answer(&self) {
        self.state.lock().silent_ticks = Some(0);
    }

    /// Connects, and delivers replies until the connection fails.
    pub async fn converse(&self, credentials: &Credentials) -> io::Error {
        let stream = tokio::select! {
            connected = Box::pin(credentials.connect(self.node)) => connected,
            silence = poll_fn(|cx| self.state.lock().poll_given_up(cx)) => Err(silence),
        };
        let mut wire = match stream {
            Ok(stream) => Wire::new(stream),
            Err(error) => return error,
        };
        self.set_suspect(false, &"connected");
        {
            let state = &mut *self.state.lock();
            state.unsent.drain(..).for_each(|request| wire.send(request));
            (state.wire, state.silent_ticks) = (Some(wire), state.is_owed().then_some(0));
        }
        loop {
            let received = poll_fn(|cx| self.state.lock().poll_receive(cx)).await;
            let taken = received.and_then(|received| match received {
                Received::Whole(message) => self.deliver(message),
                Received::Announced { call, bytes, .. } => {
                    self.make_room(call, bytes);
                    Ok(())
                }
            });
            if let Err(error) = taken {
                return error;
            }
        }
    }

    /// Ends the connection and all calls.
    pub fn fail(&self, error: &io::Error) {
        self.set_suspect(true, error);
        let mut state = self.state.lock();
        let fresh = LinkState { is_used: state.is_used, ..LinkState::default() };
        let LinkState { waiting, .. } = std::mem::replace(&mut *state, fresh);
        drop(state);
        waiting.into_values().for_each(|call| call.reply.send(Err(error.to_string())));
    }

    /// Waits for a call to need a new connection.
    pub async fn is_wanted(&self) {
        poll_fn(|cx| {
            let mut state = self.state.lock();
            state.keeper = Some(cx.waker().clone());
            if state.unsent.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// Returns whether the peer owes something. A ping tells a slow handler from a silent peer.
    pub fn tick(&self) -> bool {
        let state = &mut *self.state.lock();
        let Some(mut ticks) = state.silent_ticks else { return false };
        if state.wire.as_mut().is_some_and(Wire::take_heard) {
            ticks = 0;
        }
        state.silent_ticks = Some(ticks + 1);
        match (ticks + 1, &mut state.wire) {
            (PING_AFTER_TICKS, Some(wire)) => wire.send(Message::empty(FrameKind::Ping, 0)),
            (SUSPECT_AFTER_TICKS, _) => self.set_suspect(true, &"it is silent"),
            (GIVE_UP_AFTER_TICKS, _) => state.wake_keeper(),
            _ => {}
        }
        true
    }

    /// Accepts the reply to a `call` if its batch pays for so many `bytes`, and otherwise fails that call.
    fn make_room(&self, call: u64, bytes: usize) {
        let LinkState { wire: Some(wire), waiting, .. } = &mut *self.state.lock() else { return };
        if let Some(charge) = waiting.get(&call).and_then(|it| it.reply.pay(bytes)) {
            wire.accept(charge);
        } else if let Some(PendingCall { reply, .. }) = waiting.remove(&call) {
            give_up(wire, call);
            reply.send(Err(format!("there is no room for its reply of {bytes} bytes")));
        }
    }

    fn deliver(&self, message: Message) -> io::Result<()> {
        let outcome = match message.kind {
            FrameKind::Reply => Some(Ok(message.body)),
            FrameKind::Failure => Some(Err(String::from_utf8_lossy(&message.body).into_owned())),
            FrameKind::Pong => None,
            _ => return Err(io::Error::other("a callee sent a request")),
        };
        let mut state = self.state.lock();
        let answered = outcome.and_then(|it| Some((state.waiting.remove(&message.call)?, it)));
        // A refusal can come before all of its request has left.
        if let Some(wire) = state.wire.as_mut().filter(|_| answered.is_some()) {
            wire.abandon(message.call);
        }
        state.silent_ticks = state.is_owed().then_some(0);
        self.set_suspect(false, &"it answered");
        drop(state);
        if let Some((PendingCall { reply, .. }, outcome)) = answered {
            reply.send(outcome);
        }
        Ok(())
    }

    fn set_suspect(&self, suspect: bool, cause: &dyn Display) {
        let mut since = self.suspect_since.lock();
        if since.is_some() != suspect {
            *since = suspect.then(Instant::now);
            drop(since);
            tracing::info!(node = %self.node, suspect, %cause, "a peer's state changed");
            if suspect {
                metrics::counter!("lakepin_peer_suspicions_total").increment(1);
                self.new_suspect.notify_waiters();
            }
        }
    }
}

fn give_up(wire: &mut Wire<PeerStream>, call: u64) {
    wire.abandon(call);
    wire.send(Message::empty(FrameKind::Cancel, call));
}

impl LinkState {
    fn is_owed(&self) -> bool {
        self.waiting.values().any(|waiting| !waiting.is_held)
    }

    fn wake_keeper(&self) {
        self.keeper.iter().for_each(Waker::wake_by_ref);
    }

    fn poll_given_up(&mut self, cx: &mut Context<'_>) -> Poll<io::Error> {
        self.keeper.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        match self.silent_ticks.filter(|ticks| *ticks >= GIVE_UP_AFTER_TICKS) {
            Some(ticks) => {
                Poll::Ready(io::Error::other(format!("it was silent for {:?}", TICK * ticks)))
            }
            None => Poll::Pending,
        }
    }

    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Received>> {
        let received = self.wire.as_mut().expect("it is connected").poll_receive(cx);
        if received.is_pending() {
            Poll::Ready(Err(ready!(self.poll_given_up(cx))))
        } else {
            received
        }
    }
}
