//! Opening a connection: TCP, TLS if configured, an HTTP upgrade, then proof of the cluster key.
//!
//! Each side proves the key with a tag over both sides' nonces, the callee's address and the callee's
//! TLS certificate. A party in the middle would have to show another certificate, so peers need no
//! certificate authority, and certificates need not name their addresses.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, header};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{self, DigitallySignedStruct, SignatureScheme};

use crate::NodeId;
use crate::key::{Key, TAG_BYTES};

const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(500);
pub(super) const PATH: &str = "/internal/peer";
pub(super) const PROTOCOL: &str = "lakepin-peer/1";

pub(super) type Stream = TokioIo<Upgraded>;
type Nonce = [u8; 16];

/// What a node needs to open and accept connections.
#[derive(Clone)]
pub(crate) struct Credentials {
    key: Key,
    tls: Option<(CertificateDer<'static>, TlsConnector)>,
}

impl Credentials {
    pub fn new(key: Key, certificate: Option<CertificateDer<'static>>) -> Self {
        Self { key, tls: certificate.map(|certificate| (certificate, connector())) }
    }

    pub(super) async fn connect(&self, callee: NodeId) -> io::Result<Stream> {
        // TCP would retry ever more rarely, and so be slow to find that a cut has healed.
        let tcp = loop {
            if let Ok(connected) = timeout(CONNECT_AGAIN_AFTER, TcpStream::connect(callee.0)).await
            {
                break connected?;
            }
        };
        tcp.set_nodelay(true)?;
        let (mut stream, certificate) = match &self.tls {
            None => (upgrade(tcp, callee).await?, Vec::new()),
            Some((_, connector)) => {
                let tls = connector.connect(callee.0.ip().into(), tcp).await?;
                let chain = tls.get_ref().1.peer_certificates().unwrap_or_default();
                let leaf = chain.first().ok_or(io::Error::other("it showed no certificate"))?;
                let certificate = leaf.to_vec();
                (upgrade(tls, callee).await?, certificate)
            }
        };
        let nonces = exchange_nonces(&mut stream).await?;
        let [ours, theirs] = self.proofs(callee, &certificate, nonces);
        write(&mut stream, ours.as_bytes()).await?;
        expect_proof(&mut stream, theirs).await?;
        Ok(stream)
    }

    pub(super) async fn accept(&self, me: NodeId, mut stream: Stream) -> io::Result<Stream> {
        let [our_nonce, their_nonce] = exchange_nonces(&mut stream).await?;
        let certificate = self.tls.as_ref().map_or(&[][..], |(certificate, _)| certificate);
        let [theirs, ours] = self.proofs(me, certificate, [their_nonce, our_nonce]);
        expect_proof(&mut stream, theirs).await?;
        write(&mut stream, ours.as_bytes()).await?;
        Ok(stream)
    }

    /// The caller's proof and the callee's, from the caller's nonce and the callee's.
    fn proofs(&self, callee: NodeId, certificate: &[u8], nonces: [Nonce; 2]) -> [blake3::Hash; 2] {
        let address = callee.to_string();
        [b"caller", b"callee"].map(|role| {
            self.key.tag(&[role, nonces.as_flattened(), address.as_bytes(), certificate])
        })
    }
}

async fn upgrade<S>(stream: S, callee: NodeId) -> io::Result<Stream>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let request = Request::get(PATH)
        .header(header::HOST, callee.to_string())
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, PROTOCOL)
        .body(Body::empty())
        .map_err(io::Error::other)?;
    let upgraded = async {
        let (mut sender, driver) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let upgraded = async move { hyper::upgrade::on(sender.send_request(request).await?).await };
        tokio::try_join!(upgraded, driver.with_upgrades())
    };
    upgraded.await.map(|(upgraded, ())| TokioIo::new(upgraded)).map_err(io::Error::other)
}

/// Returns this side's nonce and the other's.
async fn exchange_nonces(stream: &mut Stream) -> io::Result<[Nonce; 2]> {
    let (ours, mut theirs) = (rand::random::<Nonce>(), Nonce::default());
    write(stream, &ours).await?;
    stream.read_exact(&mut theirs).await?;
    Ok([ours, theirs])
}

async fn expect_proof(stream: &mut Stream, expected: blake3::Hash) -> io::Result<()> {
    let mut proof = [0; TAG_BYTES];
    if stream.read_exact(&mut proof).await.is_ok() && expected == proof {
        return Ok(());
    }
    Err(io::Error::other("the nodes differ in their cluster key, or a proxy stands between them"))
}

async fn write(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// The cryptography of TLS between nodes, for the HTTPS server to share.
#[allow(deprecated, reason = "the HTTP clients use ring already, and it builds without CMake")]
pub fn crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn connector() -> TlsConnector {
    let provider = crypto_provider();
    let verifier = AnyOwnedCertificate(provider.signature_verification_algorithms);
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    // Nodes on one host share a server name, and a resumed session shows no fresh certificate.
    config.resumption = rustls::client::Resumption::disabled();
    Arc::new(config).into()
}

/// Checks only that the server holds its certificate's key. The proofs vouch for the certificate.
#[derive(Debug)]
struct AnyOwnedCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyOwnedCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
