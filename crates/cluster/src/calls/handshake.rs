//! Opening a connection: TCP, a preface, then TLS 1.3 in which both sides show one certificate.
//!
//! Every node derives that certificate and its private key from the cluster key, and trusts no other.
//! So traffic is encrypted and both ends are authenticated without any further setting. The preface
//! tells a peer from an HTTP client on the same port. It also keeps the certificate from strangers, who
//! could test guesses of a weak key against it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::NodeId;
use crate::key::{ClusterKey, TAG_BYTES};

/// The first byte that a peer sends. Neither HTTP nor TLS can start with it.
pub const PEER_BYTE: u8 = 0xFF;
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(500);
const READ_BYTES: usize = 16 << 10;
const NAME: &str = "lakepin-peer";
/// What precedes the seed of an Ed25519 key in PKCS #8 (RFC 8410, section 7).
const ED25519_PKCS8_START: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(super) type PeerStream = TlsStream<BufReader<TcpStream>>;

/// What a node needs to open and accept connections.
#[derive(Clone)]
pub(crate) struct Credentials {
    preface: blake3::Hash,
    connector: TlsConnector,
    /// By the preface of each key that is accepted.
    acceptors: Vec<(blake3::Hash, TlsAcceptor)>,
}

impl Credentials {
    pub fn new(key: ClusterKey) -> Self {
        let configure = |key: ClusterKey| {
            let seed = key.for_peers("certificate");
            configure(seed.as_bytes()).expect("any 32 bytes are an Ed25519 key")
        };
        let acceptor =
            |key: ClusterKey| (key.for_peers("preface"), Arc::new(configure(key).1).into());
        Self {
            preface: key.for_peers("preface"),
            connector: Arc::new(configure(key).0).into(),
            acceptors: key.accepted().map(acceptor).collect(),
        }
    }

    pub(super) async fn connect(&self, callee: NodeId) -> io::Result<PeerStream> {
        // TCP would retry ever more rarely, and so be slow to find that a cut has healed.
        let mut tcp = loop {
            if let Ok(connected) = timeout(CONNECT_AGAIN_AFTER, TcpStream::connect(callee.0)).await
            {
                break connected?;
            }
        };
        tcp.set_nodelay(true)?;
        tcp.write_all(&[&[PEER_BYTE], self.preface.as_slice()].concat()).await?;
        let name = ServerName::try_from(NAME).map_err(io::Error::other)?;
        self.connector.connect(name, buffered(tcp)).await.map(PeerStream::from).map_err(|cause| {
            io::Error::other(format!(
                "it is stopping, or has another cluster key or release, or a proxy stands between \
                 the nodes ({cause})"
            ))
        })
    }

    pub(super) async fn accept(&self, mut tcp: TcpStream) -> io::Result<PeerStream> {
        let mut preface = [0; 1 + TAG_BYTES];
        tcp.read_exact(&mut preface).await?;
        let Some((_, acceptor)) = self.acceptors.iter().find(|(it, _)| *it == preface[1..]) else {
            return Err(io::Error::other("it has another cluster key or release"));
        };
        acceptor.accept(buffered(tcp)).await.map(PeerStream::from)
    }
}

/// rustls reads 4 KiB at a time, which would be a system call for each.
fn buffered(tcp: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(READ_BYTES, tcp)
}

fn configure(seed: &[u8]) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let key = PrivatePkcs8KeyDer::from([ED25519_PKCS8_START, seed].concat());
    let pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    let certificate = rcgen::CertificateParams::new([NAME.to_owned()])?.self_signed(&pair)?;
    let (chain, mut roots) = (vec![certificate.der().clone()], RootCertStore::empty());
    roots.add(certificate.into())?;
    // All peers run this code, so they need only the cheapest exchange of keys.
    #[allow(deprecated, reason = "see `crypto_provider`")]
    let kx_groups = vec![ring::kx_group::X25519];
    let provider = Arc::new(CryptoProvider { kx_groups, ..(*crypto_provider()).clone() });
    let callers =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(callers.build()?)
        .with_single_cert(chain.clone(), key.clone_key().into())?;
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key.into())?;
    Ok((client, server))
}

/// The cryptography of TLS between nodes, for the HTTPS server to share.
#[allow(deprecated, reason = "the HTTP clients use ring already, and it builds without CMake")]
pub fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_copied_preface_lets_neither_side_pose_as_a_peer() {
        let member = Credentials::new(ClusterKey::new(Some("one")));
        let mut stranger = Credentials::new(ClusterKey::new(Some("two")));
        (stranger.preface, stranger.acceptors[0].0) = (member.preface, member.preface);
        for (caller, callee, is_accepted) in
            [(&member, &member, true), (&stranger, &member, false), (&member, &stranger, false)]
        {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let accept = async { callee.accept(listener.accept().await.unwrap().0).await };
            let (connected, accepted) =
                tokio::join!(caller.connect(NodeId(listener.local_addr().unwrap())), accept);
            assert_eq!([connected.is_ok(), accepted.is_ok()], [is_accepted; 2]);
        }
    }
}
