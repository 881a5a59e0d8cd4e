//! Kept-alive connections to one server. An idle one has no task and no buffer, and a reply is read
//! straight into the memory that its caller keeps.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Once, Weak};

use bytes::Bytes;
use futures::FutureExt;
use hyper::Uri;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::rustls::ClientConfig;
use tower_service::Service;

use crate::storage::http::{CONNECT_LIMIT, IDLE_CONNECTION_LIMIT, READ_SILENCE, is_throttle};

const USUAL_HEAD_BYTES: usize = 1 << 10;
const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 48;

/// Boxed, since the state of TLS is large even where it is absent.
type Socket = Box<TokioIo<MaybeHttpsStream<TokioIo<TcpStream>>>>;

/// Has no bound, since every read of a wave needs a connection of its own.
pub struct Connections {
    origin: Uri,
    connector: HttpsConnector<HttpConnector>,
    /// By the time of their last use.
    idle: Mutex<VecDeque<(Instant, Socket)>>,
    closing_unused: Once,
}

/// A reply whose head has promised the range that was asked for.
pub struct RangeReply<'a> {
    connections: &'a Arc<Connections>,
    socket: Socket,
    head: ReplyHead,
    received: Vec<u8>,
}

/// What has arrived of a reply.
enum Start {
    Partial,
    Range(ReplyHead),
    /// All of one that asks to slow down, or else enough to give the connection up.
    Throttle {
        keeps_alive: bool,
    },
}

struct ReplyHead {
    length: usize,
    body_length: usize,
    object_size: u64,
    keeps_alive: bool,
}

impl Connections {
    pub fn new(origin: Uri, tls: ClientConfig) -> Arc<Self> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_LIMIT));
        let tls = HttpsConnectorBuilder::new().with_tls_config(tls);
        let connector = tls.https_or_http().enable_http1().wrap_connector(tcp);
        Arc::new(Self { origin, connector, idle: Mutex::default(), closing_unused: Once::new() })
    }

    /// Sends a `request` for `range`. Any reply but exactly that range is an error, whose kind is
    /// `ResourceBusy` if the store asks to slow down.
    pub async fn ask(
        self: &Arc<Self>,
        request: &str,
        range: &Range<u64>,
    ) -> io::Result<RangeReply<'_>> {
        let mut socket = match self.take_idle() {
            Some(socket) => socket,
            None => self.connect().await?,
        };
        socket.write_all(request.as_bytes()).await?;
        socket.flush().await?;
        let mut received =
            Vec::with_capacity(USUAL_HEAD_BYTES + (range.end - range.start) as usize);
        loop {
            receive(&mut socket, &mut received).await?;
            match Start::parse(&received, range)? {
                Start::Partial => {}
                Start::Range(head) => {
                    return Ok(RangeReply { connections: self, socket, head, received });
                }
                Start::Throttle { keeps_alive } => {
                    // A new connection for each would add to the store's load, and flood the DNS.
                    if keeps_alive {
                        self.keep_idle(socket);
                    }
                    return Err(ErrorKind::ResourceBusy.into());
                }
            }
        }
    }

    async fn connect(&self) -> io::Result<Socket> {
        let stream = self.connector.clone().call(self.origin.clone()).await;
        Ok(Box::new(TokioIo::new(stream.map_err(io::Error::other)?)))
    }

    /// The connection that was used last, of those that the server has neither closed nor written to.
    fn take_idle(&self) -> Option<Socket> {
        loop {
            let (_, mut socket) = self.idle.lock().pop_back()?;
            if socket.read(&mut [0]).now_or_never().is_none() {
                return Some(socket);
            }
        }
    }

    fn keep_idle(self: &Arc<Self>, socket: Socket) {
        self.closing_unused.call_once(|| drop(tokio::spawn(close_unused(Arc::downgrade(self)))));
        self.idle.lock().push_back((Instant::now(), socket));
    }
}

async fn close_unused(connections: Weak<Connections>) {
    loop {
        sleep(IDLE_CONNECTION_LIMIT / 8).await;
        let Some(connections) = connections.upgrade() else { return };
        let _closed_outside_the_lock: Vec<_> = {
            let mut idle = connections.idle.lock();
            let unused = idle.partition_point(|(since, _)| since.elapsed() > IDLE_CONNECTION_LIMIT);
            idle.drain(..unused).collect()
        };
    }
}

impl RangeReply<'_> {
    /// The range's bytes, and the size of the whole object.
    pub async fn body(mut self) -> io::Result<(Bytes, u64)> {
        let end = self.head.length + self.head.body_length;
        self.received.reserve_exact(end.saturating_sub(self.received.len()));
        while self.received.len() < end {
            timeout(READ_SILENCE, receive(&mut self.socket, &mut self.received)).await??;
        }
        if self.received.len() > end {
            return Err(io::Error::other("the reply is longer than it says"));
        }
        if self.head.keeps_alive {
            self.connections.keep_idle(self.socket);
        }
        Ok((Bytes::from(self.received).slice(self.head.length..), self.head.object_size))
    }
}

async fn receive(socket: &mut Socket, received: &mut Vec<u8>) -> io::Result<()> {
    match socket.read_buf(received).await? {
        0 => Err(ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

impl Start {
    fn parse(received: &[u8], range: &Range<u64>) -> io::Result<Self> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut reply = httparse::Response::new(&mut headers);
        let length = match reply.parse(received).map_err(io::Error::other)? {
            httparse::Status::Complete(length) => length,
            httparse::Status::Partial if received.len() < MAX_HEAD_BYTES => {
                return Ok(Self::Partial);
            }
            httparse::Status::Partial => return Err(io::Error::other("the head is too long")),
        };
        if reply.code.is_some_and(is_throttle) {
            return Ok(Self::of_throttle(&reply, &received[length..]));
        }
        let unusual = || format!("status {} is not just the range", reply.code.unwrap_or_default());
        ReplyHead::of(&reply, length, range)
            .map(Self::Range)
            .ok_or_else(|| io::Error::other(unusual()))
    }

    fn of_throttle(reply: &httparse::Response, body: &[u8]) -> Self {
        let length = match header(reply, "transfer-encoding") {
            Some(_) => chunked_length(body),
            None => header(reply, "content-length").and_then(|length| length.parse().ok()),
        };
        match length.filter(|length| *length <= MAX_HEAD_BYTES && keeps_alive(reply)) {
            Some(length) if length > body.len() => Self::Partial,
            length => Self::Throttle { keeps_alive: length == Some(body.len()) },
        }
    }
}

/// The length of a body in chunks, or more than has arrived if that is incomplete. None if it is malformed.
fn chunked_length(body: &[u8]) -> Option<usize> {
    const LINE_END: usize = 2;
    let mut end = 0;
    while let Some(rest) = body.get(end..)
        && let httparse::Status::Complete((start, size)) = httparse::parse_chunk_size(rest).ok()?
    {
        end = usize::try_from(size).ok()?.checked_add(end + start + LINE_END)?;
        if size == 0 {
            return body.get(end - LINE_END..end).is_none_or(|it| it == b"\r\n").then_some(end);
        }
    }
    Some(body.len() + 1)
}

fn header<'a>(reply: &httparse::Response<'_, 'a>, name: &str) -> Option<&'a str> {
    let found = reply.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    found.map(|header| str::from_utf8(header.value).unwrap_or_default())
}

fn keeps_alive(reply: &httparse::Response) -> bool {
    reply.version == Some(1)
        && header(reply, "connection").is_none_or(|value| value.eq_ignore_ascii_case("keep-alive"))
}

impl ReplyHead {
    fn of(reply: &httparse::Response, length: usize, range: &Range<u64>) -> Option<Self> {
        let header = |name| header(reply, name);
        let (span, size) = header("content-range")?.strip_prefix("bytes ")?.split_once('/')?;
        let (first, last) = span.split_once('-')?;
        let body_length = range.end - range.start;
        let is_the_range = reply.code == Some(206)
            && header("transfer-encoding").is_none()
            && header("content-length")?.parse() == Ok(body_length)
            && (first.parse(), last.parse()) == (Ok(range.start), Ok(range.end - 1));
        let (body_length, object_size) = (body_length as usize, size.parse().ok()?);
        is_the_range.then_some(Self {
            length,
            body_length,
            object_size,
            keeps_alive: keeps_alive(reply),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_outlasts_a_throttle_only_if_the_reply_is_known_to_have_ended() {
        for (rest, is_kept) in [
            ("Content-Length: 4\r\n\r\nslow", true),
            ("Transfer-Encoding: chunked\r\n\r\n4\r\nslow\r\n2\r\n\r\n\r\n0\r\n\r\n", true),
            ("Transfer-Encoding: chunked\r\n\r\n0\r\nTr", false),
            ("Transfer-Encoding: chunked\r\n\r\nx", false),
            ("Content-Length: 4\r\nConnection: close\r\n\r\n", false),
            ("Content-Length: 4000000\r\n\r\n", false),
            ("\r\n", false),
        ] {
            let reply = format!("HTTP/1.1 503 Slow Down\r\n{rest}");
            let start = |length| Start::parse(&reply.as_bytes()[..length], &(0..1)).unwrap();
            assert!(
                (0..reply.len()).all(|length| matches!(start(length), Start::Partial)),
                "{rest}"
            );
            assert!(
                matches!(start(reply.len()), Start::Throttle { keeps_alive } if keeps_alive == is_kept)
            );
        }
    }
}
