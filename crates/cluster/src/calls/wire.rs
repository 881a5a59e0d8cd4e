//! Messages on a byte stream.
//!
//! A frame is a kind (1 byte), a call number (8), the whole message's length (4), and the message's
//! next [`FRAME_BYTES`] at most. Large messages go one after another, and small ones pass between
//! their frames, so a reader assembles one message at a time. It allocates a large one only once that
//! has been paid for, and otherwise passes over its frames, so a refusal holds up no other message.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{poll_read_buf, poll_write_buf};

use super::Charge;

/// The longest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 512 << 20;
const FRAME_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 13;
/// So much of a large message is shown to whoever is asked to pay for it.
const SHOWN_BYTES: usize = 32;
/// Small, since a node may have a connection from and to each of a thousand peers.
const MIN_READ_BYTES: usize = 2 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameKind {
    Request,
    Cancel,
    Ping,
    Reply,
    /// A reply whose body says why there is no other.
    Failure,
    Pong,
}

impl FrameKind {
    const ALL: [Self; 6] =
        [Self::Request, Self::Cancel, Self::Ping, Self::Reply, Self::Failure, Self::Pong];
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Message {
    pub kind: FrameKind,
    pub call: u64,
    pub body: Bytes,
}

impl Message {
    pub fn empty(kind: FrameKind, call: u64) -> Self {
        Self { kind, call, body: Bytes::new() }
    }

    fn put_frame(&self, from: usize, out: &mut BytesMut) {
        out.put_u8(self.kind as u8);
        out.put_u64_le(self.call);
        out.put_u32_le(self.body.len() as u32);
        out.put_slice(&self.body[from..self.body.len().min(from + FRAME_BYTES)]);
    }
}

/// What a reader gets.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Received {
    Whole(Message),
    /// A large message has begun. It is lost unless it is [accepted](Wire::accept) before the next read.
    Announced {
        call: u64,
        bytes: usize,
        start: [u8; SHOWN_BYTES],
    },
}

/// The large message whose frames are coming. One of another call means that its sender has given it up.
struct LargeMessage {
    call: u64,
    bytes: usize,
    received_bytes: usize,
    /// Absent unless it has been accepted.
    body: Option<PaidBody>,
}

struct PaidBody {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for PaidBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Refuses a body that the other side would not read.
pub(super) fn check_size(body: Bytes) -> Result<Bytes, String> {
    match body.len() {
        0..=MAX_MESSAGE_BYTES => Ok(body),
        len => Err(format!("a message of {len} bytes is over the limit of {MAX_MESSAGE_BYTES}")),
    }
}

pub(super) struct Wire<S> {
    stream: S,
    outgoing: BytesMut,
    large_outgoing: VecDeque<Message>,
    large_sent_bytes: usize,
    incoming: BytesMut,
    large_incoming: Option<LargeMessage>,
    heard: bool,
    /// Of the task that receives, which also writes what a sender could not.
    receiver: Waker,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            outgoing: BytesMut::new(),
            large_outgoing: VecDeque::new(),
            large_sent_bytes: 0,
            incoming: BytesMut::new(),
            large_incoming: None,
            heard: false,
            receiver: Waker::noop().clone(),
        }
    }

    /// Writes a message from the sender's own thread, which saves waking another. What the stream does
    /// not take at once is left to [`Self::poll_receive`], and so is any error.
    pub fn send(&mut self, message: Message) {
        if message.body.len() <= FRAME_BYTES {
            message.put_frame(0, &mut self.outgoing);
        } else {
            self.large_outgoing.push_back(message);
        }
        let receiver = self.receiver.clone();
        if let Poll::Ready(Err(_)) = self.poll_write(&mut Context::from_waker(&receiver)) {
            receiver.wake();
        }
    }

    /// Keeps the message that was just announced. Its body holds the `charge` for as long as it lasts.
    pub fn accept(&mut self, charge: Charge) {
        if let Some(large) = &mut self.large_incoming {
            large.body = Some(PaidBody { bytes: Vec::with_capacity(large.bytes), _charge: charge });
        }
    }

    /// Frees the large messages of a `call` that are under way, in either direction.
    pub fn abandon(&mut self, call: u64) {
        if self.large_outgoing.front().is_some_and(|message| message.call == call) {
            self.large_sent_bytes = 0;
        }
        self.large_outgoing.retain(|message| message.call != call);
        if let Some(large) = self.large_incoming.as_mut().filter(|it| it.call == call) {
            large.body = None;
        }
    }

    /// Writes what is queued while it waits for the next message.
    pub fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Received>> {
        self.receiver.clone_from(cx.waker());
        let _ = self.poll_write(cx)?;
        self.poll_read(cx)
    }

    /// Whether any byte has arrived since this was last asked.
    pub fn take_heard(&mut self) -> bool {
        std::mem::take(&mut self.heard)
    }

    /// Writes one frame of a large message a turn, so that reading and other tasks get theirs.
    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.outgoing.len() < FRAME_BYTES
            && let Some(message) = self.large_outgoing.front()
        {
            message.put_frame(self.large_sent_bytes, &mut self.outgoing);
            self.large_sent_bytes += FRAME_BYTES;
            if self.large_sent_bytes >= message.body.len() {
                self.large_outgoing.pop_front();
                self.large_sent_bytes = 0;
            }
        }
        while !self.outgoing.is_empty() {
            if ready!(poll_write_buf(Pin::new(&mut self.stream), cx, &mut self.outgoing))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        if !self.large_outgoing.is_empty() {
            cx.waker().wake_by_ref();
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    /// Reads about one frame a turn, for the same reason.
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Received>> {
        let mut read_bytes = 0;
        loop {
            if let Some(message) = self.parse()? {
                return Poll::Ready(Ok(message));
            }
            if read_bytes > FRAME_BYTES + HEADER_BYTES {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            self.incoming.reserve(MIN_READ_BYTES);
            match ready!(poll_read_buf(Pin::new(&mut self.stream), cx, &mut self.incoming))? {
                0 => return Poll::Ready(Err(io::Error::other("the connection was closed"))),
                bytes => read_bytes += bytes,
            }
            self.heard = true;
        }
    }

    fn parse(&mut self) -> io::Result<Option<Received>> {
        let malformed = || io::Error::other("a malformed frame arrived");
        while let Some(mut header) = self.incoming.get(..HEADER_BYTES) {
            let kind = *FrameKind::ALL.get(usize::from(header.get_u8())).ok_or_else(malformed)?;
            let (call, bytes) = (header.get_u64_le(), header.get_u32_le() as usize);
            if bytes > MAX_MESSAGE_BYTES {
                return Err(malformed());
            }
            let begun =
                self.large_incoming.as_mut().filter(|it| (it.call, it.bytes) == (call, bytes));
            let received_bytes = begun.as_ref().map_or(0, |it| it.received_bytes);
            let frame_end = HEADER_BYTES + FRAME_BYTES.min(bytes - received_bytes);
            let Some(part) = self.incoming.get(HEADER_BYTES..frame_end) else {
                self.incoming.reserve(frame_end - self.incoming.len());
                break;
            };
            let body = if bytes <= FRAME_BYTES {
                Some(Bytes::copy_from_slice(part))
            } else if let Some(large) = begun {
                large.received_bytes += part.len();
                large.body.iter_mut().for_each(|body| body.bytes.extend_from_slice(part));
                let ended = self.large_incoming.take_if(|it| it.received_bytes == bytes);
                ended.and_then(|it| it.body).map(Bytes::from_owner)
            } else {
                let start = *part.first_chunk().ok_or_else(malformed)?;
                self.large_incoming =
                    Some(LargeMessage { call, bytes, received_bytes, body: None });
                return Ok(Some(Received::Announced { call, bytes, start }));
            };
            self.incoming.advance(frame_end);
            if let Some(body) = body {
                return Ok(Some(Received::Whole(Message { kind, call, body })));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream};

    use super::*;

    impl Wire<DuplexStream> {
        async fn receive(&mut self) -> io::Result<Message> {
            loop {
                match std::future::poll_fn(|cx| self.poll_receive(cx)).await? {
                    Received::Whole(message) => return Ok(message),
                    Received::Announced { .. } => self.accept(Box::new(())),
                }
            }
        }
    }

    async fn transfer(messages: &[Message], pipe_bytes: usize) -> Vec<Message> {
        let (near, far) = tokio::io::duplex(pipe_bytes);
        let (mut sender, mut receiver) = (Wire::new(near), Wire::new(far));
        messages.iter().for_each(|message| sender.send(message.clone()));
        let mut received = Vec::new();
        while received.len() < messages.len() {
            tokio::select! {
                _ = sender.receive() => unreachable!("nothing is sent back"),
                message = receiver.receive() => received.push(message.unwrap()),
            }
        }
        received
    }

    #[tokio::test]
    async fn messages_of_any_size_arrive_whole_and_small_ones_pass_large_ones() {
        let mut rng = fastrand::Rng::with_seed(1);
        let sizes = [3 * FRAME_BYTES, 0, FRAME_BYTES + 1, 1, FRAME_BYTES, 1_000_000, 5000];
        let message = |(len, call)| Message {
            kind: FrameKind::ALL[rng.usize(..6)],
            call,
            body: (0..len).map(|_| rng.u8(..)).collect(),
        };
        let sent: Vec<Message> = sizes.into_iter().zip(0..).map(message).collect();
        let mut expected = sent.clone();
        expected.sort_by_key(|message| message.body.len() > FRAME_BYTES);
        for pipe_bytes in [7, 4096] {
            assert!(transfer(&sent, pipe_bytes).await == expected);
        }
        // A pipe with room takes a large message's frames as fast as messages are sent.
        let mut received = transfer(&sent, 1 << 22).await;
        received.sort_by_key(|message| message.body.len() > FRAME_BYTES);
        assert!(received == expected);
    }

    /// H620.
    #[tokio::test]
    async fn a_large_message_is_held_only_while_it_is_paid_for_and_wanted() {
        let (near, far) = tokio::io::duplex(4096);
        let (mut sender, mut receiver) = (Wire::new(near), Wire::new(far));
        let (refused, given_up, kept) = (0, 1, 2);
        let message =
            |call| Message { kind: FrameKind::Reply, call, body: vec![call as u8; 1 << 20].into() };
        [refused, given_up, kept].into_iter().for_each(|call| sender.send(message(call)));
        let (charges, mut announced) = (std::sync::Arc::new(()), Vec::new());
        let held = || std::sync::Arc::strong_count(&charges) - 1;
        let whole = loop {
            let received = tokio::select! {
                _ = sender.receive() => unreachable!("nothing is sent back"),
                it = std::future::poll_fn(|cx| receiver.poll_receive(cx)) => it.unwrap(),
            };
            let (call, bytes, start) = match received {
                Received::Whole(message) => break message,
                Received::Announced { call, bytes, start } => (call, bytes, start),
            };
            assert_eq!((held(), bytes, start), (0, 1 << 20, [call as u8; SHOWN_BYTES]));
            announced.push(call);
            if call != refused {
                receiver.accept(Box::new(charges.clone()));
            }
            if call == given_up {
                sender.abandon(call);
            }
        };
        assert!(whole == message(kept));
        assert_eq!((announced, held()), (vec![refused, given_up, kept], 1));
        drop(whole);
        assert_eq!(held(), 0);
    }

    #[tokio::test]
    async fn an_unknown_kind_or_an_oversized_length_is_refused() {
        for header in [[9; HEADER_BYTES], [0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 255, 255]] {
            let (mut near, far) = tokio::io::duplex(64);
            near.write_all(&header).await.unwrap();
            assert!(Wire::new(far).receive().await.unwrap_err().to_string().contains("malformed"));
        }
    }
}
