//! Messages on a byte stream.
//!
//! A frame is a kind (1 byte), a call number (8), the whole message's length (4), and the message's
//! next [`FRAME_BYTES`] at most. Large messages go one after another, and small ones pass between
//! their frames, so a reader assembles one message at a time.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{poll_read_buf, poll_write_buf};

/// The longest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 512 << 20;
const FRAME_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 13;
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
    large_incoming: Vec<u8>,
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
            large_incoming: Vec::new(),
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

    /// Writes what is queued while it waits for the next message.
    pub fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Message>> {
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
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Message>> {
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

    fn parse(&mut self) -> io::Result<Option<Message>> {
        let malformed = || io::Error::other("a malformed frame arrived");
        while let Some(mut header) = self.incoming.get(..HEADER_BYTES) {
            let kind = *FrameKind::ALL.get(usize::from(header.get_u8())).ok_or_else(malformed)?;
            let (call, len) = (header.get_u64_le(), header.get_u32_le() as usize);
            let is_large = len > FRAME_BYTES;
            let assembled = if is_large { self.large_incoming.len() } else { 0 };
            if len > MAX_MESSAGE_BYTES || assembled > len {
                return Err(malformed());
            }
            let frame_end = HEADER_BYTES + FRAME_BYTES.min(len - assembled);
            let Some(part) = self.incoming.get(HEADER_BYTES..frame_end) else {
                self.incoming.reserve(frame_end - self.incoming.len());
                break;
            };
            let mut small = Vec::new();
            let body = if is_large { &mut self.large_incoming } else { &mut small };
            body.reserve_exact(len - assembled);
            body.extend_from_slice(part);
            self.incoming.advance(frame_end);
            if body.len() == len {
                return Ok(Some(Message { kind, call, body: std::mem::take(body).into() }));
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
            std::future::poll_fn(|cx| self.poll_receive(cx)).await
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

    #[tokio::test]
    async fn an_unknown_kind_or_an_oversized_length_is_refused() {
        for header in [[9; HEADER_BYTES], [0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 255, 255]] {
            let (mut near, far) = tokio::io::duplex(64);
            near.write_all(&header).await.unwrap();
            assert!(Wire::new(far).receive().await.unwrap_err().to_string().contains("malformed"));
        }
    }
}
