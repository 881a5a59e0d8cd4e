//! TLS to PostgreSQL where that of `sqlx` will not do.
//!
//! It refuses certificates of X.509 version 1, which PostgreSQL's manual makes, always trusts the
//! system's authorities, and takes a leaf for one. It takes neither a verifier nor a stream of ours,
//! so it talks in the clear to a socket that serves only this process, and we do the TLS.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use sqlx::postgres::{PgConnectOptions, PgSslMode};
use sqlx::{ConnectOptions, PgPool};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink, split};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::verifier::Verifier;
use super::{PING_LIMIT, STATEMENT_LIMIT};

/// The protocol's `SSLRequest`.
const ASK_FOR_TLS: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];

/// Held while a pool's options are changed, so that no change undoes another.
static CHANGING_OPTIONS: Mutex<()> = Mutex::new(());

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// The server, and how to reach it.
struct Upstream {
    address: (String, u16),
    name: ServerName<'static>,
    tls: TlsConnector,
    may_be_plain: bool,
}

/// Sends the further connections of `pool` through a relay, which ends with it.
pub fn start(pool: &PgPool) -> io::Result<()> {
    let _changing = CHANGING_OPTIONS.lock();
    let options = pool.connect_options();
    if options.get_socket().is_some() {
        return Ok(());
    }
    // The NUL makes it a name in Linux's abstract namespace, which leaves no file behind.
    let folder = format!("\0lakepin-{}", uuid::Uuid::new_v4());
    let listener = UnixListener::bind(format!("{folder}/.s.PGSQL.{}", options.get_port()))?;
    let (mut closed, direct) = (pool.close_event(), options.clone());
    tokio::spawn(async move { closed.do_until(accept(listener, direct)).await });
    pool.set_connect_options((*options).clone().socket(folder).ssl_mode(PgSslMode::Disable));
    Ok(())
}

/// Makes the next connection of `pool` read its certificates, which may have been renewed.
pub fn forget_certificates(pool: &PgPool) {
    let _changing = CHANGING_OPTIONS.lock();
    let options = pool.connect_options();
    // `sqlx` keeps what it has read until one of its options for TLS is set.
    pool.set_connect_options((*options).clone().ssl_mode(options.get_ssl_mode()));
}

/// Gives `sslrootcert` the meaning that it has in libpq. There `system` names no file, the home folder
/// holds a default, and `require` checks the server against a file that exists.
pub fn with_libpqs_authorities(options: PgConnectOptions) -> PgConnectOptions {
    let (given, mode) = (settings_of(&options).remove("sslrootcert"), options.get_ssl_mode());
    let usual = std::env::home_dir().map(|home| home.join(".postgresql/root.crt"));
    let (options, has_authorities) = match given.as_deref() {
        _ if matches!(mode, PgSslMode::Disable) => return options,
        // Anyone can get their certificate for some name.
        Some("file: system") => {
            return options.ssl_root_cert_from_pem(Vec::new()).ssl_mode(PgSslMode::VerifyFull);
        }
        Some(shown) => {
            (options, shown.strip_prefix("file: ").is_none_or(|file| Path::new(file).exists()))
        }
        None => match usual.filter(|file| file.exists()) {
            Some(file) => (options.ssl_root_cert(file), true),
            None => (options, false),
        },
    };
    match mode {
        PgSslMode::Require if has_authorities => options.ssl_mode(PgSslMode::VerifyCa),
        _ => options,
    }
}

/// Only their URL shows some of the `options`. It would not escape an odd login or host.
fn settings_of(options: &PgConnectOptions) -> HashMap<String, String> {
    let url = options.clone().username("any").host("any").to_url_lossy();
    url.query_pairs().into_owned().collect()
}

async fn accept(listener: UnixListener, options: Arc<PgConnectOptions>) {
    // Any process may connect to such a name, and would log in with our certificate.
    let is_ours = |client: &UnixStream| {
        client.peer_cred().is_ok_and(|peer| peer.pid() == Some(std::process::id().cast_signed()))
    };
    loop {
        match listener.accept().await {
            Ok((client, _)) if is_ours(&client) => _ = tokio::spawn(relay(client, options.clone())),
            Ok(_) => {}
            Err(_) => sleep(PING_LIMIT).await,
        }
    }
}

/// It ends as soon as either side does, since the other may be silent for ever.
async fn relay(mut client: UnixStream, options: Arc<PgConnectOptions>) -> io::Result<u64> {
    let (mut from_client, mut to_client) = client.split();
    let connecting =
        async { spawn_blocking(move || Upstream::of(&options)).await??.connect().await };
    let (mut from_server, mut to_server) = match timeout(STATEMENT_LIMIT, connecting).await? {
        Ok(server) => split(server),
        Err(cause) => {
            to_client.write_all(&error_response(&cause)).await?;
            return copy(&mut from_client, &mut sink()).await;
        }
    };
    let replies = async {
        // In TLS 1.3, a refusal of our certificate comes in place of the first byte. After that, a
        // message of ours could land within one of the server's.
        match from_server.read_u8().await {
            Ok(first) => copy(&mut [first].as_slice().chain(from_server), &mut to_client).await,
            Err(cause) => to_client.write_all(&error_response(&cause)).await.and(Err(cause)),
        }
    };
    tokio::select! {
        ended = copy(&mut from_client, &mut to_server) => ended,
        ended = replies => ended,
    }
}

impl Upstream {
    /// Reads the certificates as they are now.
    fn of(options: &PgConnectOptions) -> io::Result<Self> {
        let given = settings_of(options);
        let pem = |key: &str| given.get(key).map(|value| read_pem(value)).transpose();
        let (mode, host) = (options.get_ssl_mode(), options.get_host().trim_matches(['[', ']']));
        #[allow(deprecated, reason = "`sqlx` uses ring too")]
        let provider = Arc::new(ring::default_provider());
        let authorities = match mode {
            // That is the sign of `with_libpqs_authorities`. An empty file is shown by its name.
            _ if given.get("sslrootcert").is_some_and(String::is_empty) => None,
            PgSslMode::VerifyCa | PgSslMode::VerifyFull => pem("sslrootcert")?,
            _ => None,
        };
        let authorities = authorities.map(|pem| certificates_in(&pem)).transpose()?;
        let config = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier::new(
                mode,
                authorities,
                &provider,
            )?));
        let config = match (pem("sslcert")?, pem("sslkey")?) {
            (Some(chain), Some(key)) => {
                let key = PrivateKeyDer::from_pem_slice(&key).map_err(io::Error::other)?;
                let key = provider.key_provider.load_private_key(key).map_err(io::Error::other)?;
                // The usual way would parse our own certificate, and refuse version 1 too.
                let own = SingleCertAndKey::from(CertifiedKey::new(certificates_in(&chain)?, key));
                config.with_client_cert_resolver(Arc::new(own))
            }
            (None, None) => config.with_no_client_auth(),
            _ => return Err(io::Error::other("`sslcert` and `sslkey` must be given together")),
        };
        let address = given.get("hostaddr").map_or(host, |address| address);
        Ok(Self {
            address: (address.to_owned(), options.get_port()),
            name: host.to_owned().try_into().map_err(io::Error::other)?,
            tls: Arc::new(config).into(),
            may_be_plain: matches!(mode, PgSslMode::Prefer),
        })
    }

    async fn connect(&self) -> io::Result<Box<dyn Duplex>> {
        let mut stream = TcpStream::connect(self.address.clone()).await?;
        stream.set_nodelay(true)?;
        stream.write_all(&ASK_FOR_TLS).await?;
        match stream.read_u8().await? {
            b'S' => Ok(Box::new(self.tls.connect(self.name.clone(), stream).await?)),
            b'N' if self.may_be_plain => Ok(Box::new(stream)),
            _ => Err(io::Error::other("the server does not offer TLS")),
        }
    }
}

/// The protocol's `ErrorResponse`, by which `sqlx` learns why there is no connection.
fn error_response(cause: &io::Error) -> Vec<u8> {
    // The pool waits for a server that is starting, as it does for one that refuses it.
    let code = if cause.kind() == ErrorKind::ConnectionRefused { "57P03" } else { "08001" };
    let cause = cause.to_string().replace('\0', "");
    let fields = format!("SFATAL\0VFATAL\0C{code}\0Mcannot connect: {cause}\0\0");
    [b"E", &(fields.len() as u32 + 4).to_be_bytes()[..], fields.as_bytes()].concat()
}

/// `sqlx` shows a file's name after `file: `, and anything else is the text itself.
fn read_pem(shown: &str) -> io::Result<Vec<u8>> {
    shown.strip_prefix("file: ").map_or_else(|| Ok(shown.into()), std::fs::read)
}

fn certificates_in(pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().map_err(io::Error::other)
}
