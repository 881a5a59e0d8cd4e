//! Whom the shell trusts when it is given `--tls-cert`.

use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

/// A server passes if it holds the key of a certificate in `file`, or if one of those or of the
/// system's authorities vouches for it. Either way, the certificate's dates and name must fit.
pub fn trusting(file: &Path) -> anyhow::Result<ClientConfig> {
    let given: Vec<_> =
        CertificateDer::pem_slice_iter(&super::read_input(file)?).collect::<Result<_, _>>()?;
    ensure!(!given.is_empty(), "it holds no PEM certificate");
    let (mut roots, provider) = (RootCertStore::empty(), lakepin_cluster::crypto_provider());
    roots.add_parsable_certificates(
        [rustls_native_certs::load_native_certs().certs, given.clone()].concat(),
    );
    let usual =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let verifier = Arc::new(GivenOrUsual { given, usual });
    Ok(config.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

/// The usual rules refuse a node's own certificate as a root, unless it is self-signed and no authority's.
#[derive(Debug)]
struct GivenOrUsual {
    given: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for GivenOrUsual {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.given.contains(own) {
            return lakepin_lake::verify_pinned_certificate(own, name, now);
        }
        self.usual.verify_server_cert(own, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
