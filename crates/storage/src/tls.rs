//! Whom the clients of a store or a catalog trust.

use std::io;
use std::sync::Arc;

use rustls_native_certs::{load_certs_from_paths, load_native_certs};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

/// The system's authorities, and those in the file that `AWS_CA_BUNDLE` names.
pub fn client_config() -> io::Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_native_certs().certs);
    if let Some(file) = std::env::var_os("AWS_CA_BUNDLE").filter(|file| !file.is_empty()) {
        let (added, _) =
            roots.add_parsable_certificates(load_certs_from_paths(Some(file.as_ref()), None).certs);
        if added == 0 {
            let cause =
                format!("AWS_CA_BUNDLE names no file of PEM certificates: {}", file.display());
            return Err(io::Error::other(cause));
        }
    }
    #[allow(deprecated, reason = "the other HTTP clients use ring already")]
    let builder = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}
