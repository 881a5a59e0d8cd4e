//! An S3 service over a directory that is slow on purpose, counts what it serves and fails on
//! request. It checks no signatures. Several processes may serve one directory.

mod call;
mod control;
mod counters;
mod download;
mod error;
mod faults;
pub mod gateway;
mod listing;
mod objects;
mod operations;
mod pace;
mod siblings;
mod upload;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::Instant;

use call::StoreCall;
use counters::Counters;
pub use counters::{RequestCount, Statistics};
pub(crate) use download::parse_range;
use error::S3Error;
use faults::{Faults, StoreFault};
use objects::Objects;
use pace::Pacer;
pub use pace::Speed;
use siblings::Siblings;

/// A short backlog would turn a burst of new connections into one-second SYN retries.
const BACKLOG: u32 = 16_384;

/// The flags of `sandbox store`.
#[derive(Debug, clap::Args)]
pub struct StoreArgs {
    /// The directory that holds the buckets
    #[arg(long)]
    pub dir: PathBuf,
    /// Where to listen; port 0 takes a free one. Whoever reaches it may read and write everything
    #[arg(long, default_value = "127.0.0.1:9400")]
    pub listen: SocketAddr,
    /// Buckets to create at the start
    #[arg(long = "bucket", value_delimiter = ',')]
    pub buckets: Vec<String>,
    /// Share the port with other store processes over the same directory
    #[arg(long)]
    pub share_port: bool,
    /// The delays and caps at the start.
    #[command(flatten)]
    pub speed: Speed,
}

/// Starts a store or a gateway, and serves until the process ends. The first line printed names
/// the address.
pub async fn run(start: impl Future<Output = anyhow::Result<SocketAddr>>) -> anyhow::Result<()> {
    // Every read in flight takes a socket and a file.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    let address = start.await?;
    println!("listening on http://{address}");
    std::future::pending().await
}

/// Starts serving in the background, for as long as the runtime lives.
pub async fn start(args: StoreArgs) -> anyhow::Result<SocketAddr> {
    let objects = Objects::open(&args.dir)
        .with_context(|| format!("cannot use {} as a store", args.dir.display()))?;
    for bucket in &args.buckets {
        objects.create_bucket(bucket).with_context(|| format!("cannot create bucket {bucket}"))?;
    }
    let public = listen(args.listen, args.share_port)?;
    let private = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let store = Arc::new(Store {
        objects,
        pacer: Pacer::new(args.speed)?,
        counters: Counters::default(),
        faults: Faults::default(),
        siblings: Siblings::join(&args.dir, private.local_addr()?)?,
    });
    let address = public.local_addr()?;
    tokio::spawn(accept(store.clone(), public));
    tokio::spawn(axum::serve(private, control::routes(store)).into_future());
    Ok(address)
}

fn listen(address: SocketAddr, share_port: bool) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(share_port)?;
    socket.set_nodelay(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.listen(BACKLOG)?)
}

async fn accept(store: Arc<Store>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let store = store.clone();
                let service = hyper::service::service_fn(move |request| {
                    store.clone().handle(request.map(Body::new))
                });
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; add store processes");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

struct Store {
    objects: Objects,
    pacer: Pacer,
    counters: Counters,
    faults: Faults,
    siblings: Siblings,
}

impl Store {
    /// Answers one request. An error drops the connection without an answer.
    async fn handle(self: Arc<Self>, request: hyper::Request<Body>) -> io::Result<Response> {
        let arrived = Instant::now();
        if request.uri().path().starts_with("/_") {
            return Ok(
                control::relay(&self.siblings.client, self.siblings.origins(), request).await
            );
        }
        let (head, body) = request.into_parts();
        let call = StoreCall::parse(head, &self.counters);
        // The delay comes first, so that a read sees the objects as they are when it is answered.
        if call.method.is_safe() {
            pace::wait_until(arrived + self.pacer.draw_delay()).await;
        }
        let fault = self.faults.draw(&call);
        match fault {
            Some(StoreFault::Unavailable) => return Ok(refuse(503, "SlowDown", body).await),
            Some(StoreFault::Forbidden) => return Ok(refuse(403, "AccessDenied", body).await),
            Some(StoreFault::Reset) => return Err(io::ErrorKind::ConnectionReset.into()),
            Some(StoreFault::Stall { stall_ms }) => {
                tokio::time::sleep(Duration::from_millis(stall_ms)).await;
            }
            Some(StoreFault::LostReply | StoreFault::CutShort) | None => {}
        }
        let response = self.serve(call, body).await.into_response();
        match fault {
            Some(StoreFault::LostReply) => Err(io::ErrorKind::ConnectionReset.into()),
            Some(StoreFault::CutShort) => Ok(faults::cut_short(response)),
            _ => Ok(response),
        }
    }
}

/// Reads the body first: a client that is still sending would see a reset instead of the status.
async fn refuse(status: u16, code: &'static str, body: Body) -> Response {
    futures::StreamExt::count(body.into_data_stream()).await;
    S3Error::new(status, code).into_response()
}
