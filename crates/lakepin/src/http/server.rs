//! Connections: accepting them, TLS, and ending them without failing a request.

use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::serve::Listener;
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use lakepin_cluster::{Cluster, PEER_BYTE};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::self_wakes::SelfWakes;
use crate::exit;
use crate::settings::Settings;

const BACKLOG: u32 = 4096;
const TLS_HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Longer than clients keep idle connections, so that it is they who close.
const IDLE_LIMIT: Duration = Duration::from_secs(300);
/// The longest deadline of a query, and a little.
const LAST_REQUEST_LIMIT: Duration = Duration::from_secs(65);

/// A certificate and its key.
#[derive(Clone)]
struct Tls(TlsAcceptor);

impl Tls {
    fn of(settings: &Settings) -> anyhow::Result<Option<Self>> {
        match (&settings.tls_cert, &settings.tls_key) {
            (Some(chain), Some(key)) => Self::read(chain, key).map(Some),
            (None, None) => Ok(None),
            _ => bail!(exit::usage("--tls-cert and --tls-key go together")),
        }
    }

    fn read(chain_file: &Path, key_file: &Path) -> anyhow::Result<Self> {
        let unreadable = |file: &Path| format!("cannot read {}", file.display());
        let chain: Vec<_> = CertificateDer::pem_file_iter(chain_file)
            .and_then(Iterator::collect)
            .with_context(|| unreadable(chain_file))?;
        ensure!(!chain.is_empty(), "--tls-cert holds no certificate");
        let key = PrivateKeyDer::from_pem_file(key_file).with_context(|| unreadable(key_file))?;
        let config = ServerConfig::builder_with_provider(lakepin_cluster::crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("--tls-key does not fit --tls-cert")?;
        Ok(Self(Arc::new(config).into()))
    }
}

/// A bound port.
pub struct Server {
    listener: TcpListener,
    pub address: SocketAddr,
    tls: Option<Tls>,
    /// Takes the connections that other nodes open.
    pub cluster: Option<Arc<Cluster>>,
}

impl Server {
    /// Binds `listen`, if `settings` make that safe.
    pub fn bind(listen: SocketAddr, settings: &Settings) -> anyhow::Result<Self> {
        settings.check_exposure(listen)?;
        let tls = Tls::of(settings)?;
        let bind = || {
            let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(listen)?;
            socket.listen(BACKLOG)
        };
        let listener = bind().with_context(|| format!("cannot listen on {listen}"))?;
        Ok(Self { address: listener.local_addr()?, listener, tls, cluster: None })
    }

    /// Serves `routes` until `stop`, and then until `drain` ends, while it asks clients to close their
    /// connections. Then it closes the port and finishes the requests in flight.
    pub async fn run(
        mut self,
        routes: Router,
        stop: CancellationToken,
        drain: impl Future<Output = ()>,
    ) {
        let (connections, drained) = (TaskTracker::new(), CancellationToken::new());
        let accept = async {
            loop {
                let (stream, _) = Listener::accept(&mut self.listener).await;
                let (tls, cluster) = (self.tls.clone(), self.cluster.clone());
                let served = serve_connection(
                    stream,
                    tls,
                    cluster,
                    routes.clone(),
                    stop.clone(),
                    drained.clone(),
                );
                connections.spawn(async {
                    if let Err(error) = served.await {
                        tracing::debug!(%error, "a connection failed");
                    }
                });
            }
        };
        tokio::select! {
            () = accept => {}
            () = async { stop.cancelled().await; drain.await } => {}
        }
        drop(self.listener);
        drained.cancel();
        connections.close();
        let _ = timeout(LAST_REQUEST_LIMIT, connections.wait()).await;
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<Tls>,
    cluster: Option<Arc<Cluster>>,
    routes: Router,
    stop: CancellationToken,
    drained: CancellationToken,
) -> anyhow::Result<()> {
    let mut first_byte = [0];
    match drained.run_until_cancelled(timeout(IDLE_LIMIT, stream.peek(&mut first_byte))).await {
        Some(peeked) => _ = peeked??,
        None => return Ok(()),
    }
    if let Some(cluster) = cluster.filter(|_| first_byte == [PEER_BYTE]) {
        cluster.accept(stream);
        return Ok(());
    }
    let (from, routes) = (ConnectInfo(stream.peer_addr()?), TowerToHyperService::new(routes));
    let (stop, wakes) = (&stop, &SelfWakes::new());
    let routes = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(from);
        wakes.exempt(routes.call(request)).map_ok(move |response| close_if_stopping(stop, response))
    });
    stream.set_nodelay(true)?;
    // An answer takes room on the node until it is sent, so a client that stops reading is dropped.
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&stream, LAST_REQUEST_LIMIT.as_millis() as u32)?;
    let stream = match tls {
        Some(Tls(tls)) => Either::Left(Box::new(
            timeout(TLS_HANDSHAKE_LIMIT, Box::pin(tls.accept(stream))).await??,
        )),
        None => Either::Right(stream),
    };
    let mut options = http1::Builder::new();
    options.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT);
    let mut connection = pin!(options.serve_connection(TokioIo::new(stream), routes));
    if let Some(ended) = drained.run_until_cancelled(wakes.absorb(connection.as_mut())).await {
        return Ok(ended?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(wakes.absorb(connection).await?)
}

/// A client that closes the connection itself never sends a request into one that is being closed.
fn close_if_stopping(stop: &CancellationToken, mut response: Response) -> Response {
    if stop.is_cancelled() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io;
    use std::os::fd::AsFd;

    use axum::body::Body;
    use rustix::net::sockopt::{set_tcp_user_timeout, tcp_user_timeout};
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_client_that_stops_reading_is_dropped_after_65_s() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let socket = Arc::new(stream.as_fd().try_clone_to_owned().unwrap());
        let endless = move || async move {
            // The kernel keeps this time, so the test checks it and then cuts it short.
            assert_eq!(tcp_user_timeout(&socket), Ok(65_000));
            set_tcp_user_timeout(&socket, 1).unwrap();
            Body::from_stream(futures::stream::repeat_with(|| io::Result::Ok(vec![0; 1 << 16])))
        };
        let routes = Router::new().fallback(endless);
        let ended =
            serve_connection(stream, None, None, routes, Default::default(), Default::default())
                .await;
        let error = ended.unwrap_err();
        let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
        assert_eq!(cause.map(io::Error::kind), Some(io::ErrorKind::TimedOut), "{error:#}");
    }
}
