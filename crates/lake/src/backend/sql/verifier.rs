//! Checks a PostgreSQL server's certificate as `sslmode` asks, also if it is of X.509 version 1.
//!
//! Later versions are left to `webpki`, unless they are pinned, are authorities or have a critical policy in
//! their chain. Version 1 has no extensions, so all there is to check is its dates, its issuers and its common name.

use std::io;
use std::sync::Arc;

use sqlx::postgres::PgSslMode;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use tokio_rustls::rustls::pki_types::{
    CertificateDer, ServerName, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, UnixTime,
};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use webpki::{RawPublicKeyEntity, anchor_from_trusted_cert};

use super::certificate::Certificate;
use super::curves::with_other_curves;

/// As in `webpki`.
const MOST_INTERMEDIATES: usize = 6;

#[derive(Debug)]
pub struct Verifier {
    /// None if any certificate will do.
    trust: Option<Trust>,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug)]
struct Trust {
    /// The roots of `sslrootcert`. The system's vouch for no certificate of version 1.
    authorities: Vec<CertificateDer<'static>>,
    of_later_versions: Vec<CertificateDer<'static>>,
    /// The certificates that came with the roots. As in libpq, they count only as if the server had sent them.
    intermediates: Vec<CertificateDer<'static>>,
    provider: Arc<CryptoProvider>,
    checks_name: bool,
}

impl Trust {
    /// `webpki` checks nothing of a root, so it gets only those that may vouch for `chain` now, and the
    /// server's `own`.
    fn verifier_of(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        now: UnixTime,
    ) -> Result<Arc<WebPkiServerVerifier>, Error> {
        let issuer_of = |below: &Certificate| {
            chain.iter().filter_map(|der| parse(der).ok()).find(|it| it.subject == below.issuer)
        };
        let path = std::iter::successors(parse(own).ok(), issuer_of).take(chain.len() + 1);
        let path: Vec<_> = path.collect();
        let is_unfit = |der: &[u8]| {
            parse(der).is_ok_and(|root| {
                let below = path.iter().take_while(|it| it.issuer != root.subject).count();
                !may_vouch(&root, below, now)
            })
        };
        let fit = self.of_later_versions.iter().filter(|&der| der == own || !is_unfit(der));
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(fit.cloned());
        WebPkiServerVerifier::builder_with_provider(roots.into(), self.provider.clone())
            .build()
            .map_err(|_| CertificateError::UnknownIssuer.into())
    }
}

impl Verifier {
    pub fn new(
        mode: PgSslMode,
        authorities: Option<Vec<CertificateDer<'static>>>,
        provider: &Arc<CryptoProvider>,
    ) -> io::Result<Self> {
        let algorithms = with_other_curves(provider.signature_verification_algorithms);
        let checks_name = match mode {
            PgSslMode::VerifyFull => true,
            PgSslMode::VerifyCa => false,
            PgSslMode::Disable | PgSslMode::Allow | PgSslMode::Prefer | PgSslMode::Require => {
                return Ok(Self { trust: None, algorithms });
            }
        };
        let trusted =
            authorities.clone().unwrap_or_else(|| rustls_native_certs::load_native_certs().certs);
        if trusted.is_empty() {
            return Err(io::Error::other("no authority is trusted: `sslrootcert` must hold one"));
        }
        let is_intermediate =
            |der: &CertificateDer| parse(der).is_ok_and(|it| it.subject != it.issuer);
        let (intermediates, roots): (Vec<_>, Vec<_>) =
            trusted.into_iter().partition(is_intermediate);
        let authorities = authorities.map(|_| roots.clone()).unwrap_or_default();
        let provider = CryptoProvider::clone(provider);
        let provider =
            CryptoProvider { signature_verification_algorithms: algorithms, ..provider }.into();
        let trust =
            Trust { authorities, of_later_versions: roots, intermediates, provider, checks_name };
        Ok(Self { trust: Some(trust), algorithms })
    }

    /// Whether one of the `authorities` has signed the `certificate`, itself or through some of `chain`.
    /// Each of them must be allowed to do so for any name.
    fn is_issued_by_one_of(
        &self,
        authorities: &[CertificateDer],
        (certificate, chain): (&Certificate, &[CertificateDer]),
        now: UnixTime,
    ) -> bool {
        let mut below = certificate.clone();
        for between in 0..=MOST_INTERMEDIATES {
            let has_issued = |der: &&CertificateDer| {
                let Ok(authority) = parse(der) else { return false };
                authority.subject == below.issuer
                    && may_vouch(&authority, between, now)
                    && anchor_from_trusted_cert(der).is_ok_and(|it| it.name_constraints.is_none())
                    && has_signed(&authority, below.signed, below.signature, self.algorithms.all)
            };
            if authorities.iter().any(|der| has_issued(&der)) {
                return true;
            }
            // One that names itself as its issuer passes for a root without saying that it may sign.
            let mut issuers = chain.iter().filter(has_issued).filter_map(|der| parse(der).ok());
            let Some(issuer) = issuers.find(|it| it.subject != it.issuer) else { break };
            below = issuer;
        }
        false
    }

    fn check_version_1(
        &self,
        trust: &Trust,
        (certificate, chain): (&Certificate, &[CertificateDer]),
        host: &ServerName,
        now: UnixTime,
    ) -> Result<(), Error> {
        let cause = if !certificate.validity.contains(&now.as_secs()) {
            "it has expired, or is not valid yet"
        } else if !self.is_issued_by_one_of(&trust.authorities, (certificate, chain), now) {
            "no authority in `sslrootcert` vouches for it"
        } else if trust.checks_name && !is_named(certificate, &host.to_str()) {
            "its common name is not the host's"
        } else {
            return Ok(());
        };
        Err(Error::General(format!("the server's X.509 version 1 certificate is refused: {cause}")))
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        der: &CertificateDer,
        chain: &[CertificateDer],
        host: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        use CertificateError::{NotValidForName, NotValidForNameContext};
        let Some(trust) = &self.trust else { return Ok(ServerCertVerified::assertion()) };
        let certificate = parse(der)?;
        // `webpki` ignores the uses of keys.
        let may_sign =
            |der: &&CertificateDer| parse(der).is_ok_and(|it| it.has_signing_key() == Ok(true));
        let chain: Vec<_> =
            chain.iter().chain(&trust.intermediates).filter(may_sign).cloned().collect();
        let chain = &chain[..];
        if certificate.is_version_1 {
            self.check_version_1(trust, (&certificate, chain), host, now)?;
            return Ok(ServerCertVerified::assertion());
        }
        let is_pinned =
            certificate.subject == certificate.issuer && trust.authorities.contains(der);
        let has_policy =
            |der: &CertificateDer| parse(der).is_ok_and(|it| it.has_ignored_demands() == Ok(true));
        let has_only_policies = (has_policy(der) || chain.iter().any(has_policy))
            && certificate.has_unknown_demands() == Ok(false);
        // `webpki` takes no critical policy, nor an authority for a server, which `openssl req -x509` makes by default.
        let is_vouched_for = (certificate.is_authority() == Ok(true) || has_only_policies)
            && self.is_issued_by_one_of(&trust.authorities, (&certificate, chain), now);
        let outcome = match is_pinned || is_vouched_for {
            true => verify_pinned_certificate(der, host, now),
            false => {
                trust.verifier_of(der, chain, now)?.verify_server_cert(der, chain, host, ocsp, now)
            }
        };
        // The name is checked last.
        match outcome {
            Err(Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }))
                if !trust.checks_name =>
            {
                Ok(ServerCertVerified::assertion())
            }
            outcome => outcome,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        der: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let known = self.algorithms.mapping.iter().find(|(scheme, _)| *scheme == signed.scheme);
        let algorithms = known.map_or(&[][..], |(_, algorithms)| algorithms);
        match has_signed(&parse(der)?, message, signed.signature(), algorithms) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        der: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse(der)?.key.into();
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// Checks the dates, the purpose and then the name of a server's certificate that is trusted as it stands.
pub fn verify_pinned_certificate(
    der: &CertificateDer,
    host: &ServerName,
    now: UnixTime,
) -> Result<ServerCertVerified, Error> {
    let certificate = parse(der)?;
    let validity = &certificate.validity;
    if now.as_secs() < *validity.start() {
        return Err(CertificateError::NotValidYet.into());
    }
    if now.as_secs() > *validity.end() {
        return Err(CertificateError::Expired.into());
    }
    if certificate.is_for_servers() != Ok(true) {
        return Err(CertificateError::InvalidPurpose.into());
    }
    if certificate.lists_names() == Ok(false) && is_named(&certificate, &host.to_str()) {
        return Ok(ServerCertVerified::assertion());
    }
    verify_server_name(&der.try_into()?, host).map(|()| ServerCertVerified::assertion())
}

/// Whether an `authority` may vouch for a server now, with so many others `between` them.
fn may_vouch(authority: &Certificate, between: usize, now: UnixTime) -> bool {
    authority.is_authority() == Ok(true)
        && authority.has_unknown_demands() == Ok(false)
        && authority.has_signing_key() == Ok(true)
        && authority.allows_below(between) == Ok(true)
        && authority.is_for_servers() == Ok(true)
        && authority.validity.contains(&now.as_secs())
}

fn parse(der: &[u8]) -> Result<Certificate<'_>, Error> {
    Certificate::parse(der).map_err(|_| CertificateError::BadEncoding.into())
}

fn has_signed(
    signer: &Certificate,
    message: &[u8],
    signature: &[u8],
    algorithms: &[&dyn SignatureVerificationAlgorithm],
) -> bool {
    let key = SubjectPublicKeyInfoDer::from(signer.key);
    RawPublicKeyEntity::try_from(&key).is_ok_and(|key| {
        algorithms.iter().any(|it| key.verify_signature(*it, message, signature).is_ok())
    })
}

/// As in libpq, the first common name counts, and `*` stands for the first label.
fn is_named(certificate: &Certificate, host: &str) -> bool {
    certificate.common_name().is_some_and(|name| {
        match name.strip_prefix("*.").zip(host.split_once('.')) {
            Some((domain, (_, hosts_domain))) => domain.eq_ignore_ascii_case(hosts_domain),
            None => name.eq_ignore_ascii_case(host),
        }
    })
}
