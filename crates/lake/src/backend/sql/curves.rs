//! The ECDSA signatures on certificates that libpq can check and `ring` cannot.

use std::sync::OnceLock;

use p521::ecdsa::signature::hazmat::PrehashVerifier;
use ring::digest::{Algorithm, SHA256, SHA384, SHA512, digest};
use tokio_rustls::rustls::crypto::WebPkiSupportedAlgorithms;
use tokio_rustls::rustls::pki_types::alg_id::{
    ECDSA_P256, ECDSA_P384, ECDSA_P521, ECDSA_SHA256, ECDSA_SHA384, ECDSA_SHA512,
};
use tokio_rustls::rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm,
};

/// Adds those to the algorithms `of_ring`, which are the same in every call.
pub fn with_other_curves(of_ring: WebPkiSupportedAlgorithms) -> WebPkiSupportedAlgorithms {
    static ALL: OnceLock<Vec<&dyn SignatureVerificationAlgorithm>> = OnceLock::new();
    let others = OTHERS.iter().map(|it| it as &dyn SignatureVerificationAlgorithm);
    let all = ALL.get_or_init(|| of_ring.all.iter().copied().chain(others).collect());
    WebPkiSupportedAlgorithms { all, ..of_ring }
}

static OTHERS: [Ecdsa; 5] = [
    Ecdsa { curve: Curve::P256, id: ECDSA_SHA512, hash: &SHA512 },
    Ecdsa { curve: Curve::P384, id: ECDSA_SHA512, hash: &SHA512 },
    Ecdsa { curve: Curve::P521, id: ECDSA_SHA256, hash: &SHA256 },
    Ecdsa { curve: Curve::P521, id: ECDSA_SHA384, hash: &SHA384 },
    Ecdsa { curve: Curve::P521, id: ECDSA_SHA512, hash: &SHA512 },
];

#[derive(Debug)]
enum Curve {
    P256,
    P384,
    P521,
}

#[derive(Debug)]
struct Ecdsa {
    curve: Curve,
    id: AlgorithmIdentifier,
    hash: &'static Algorithm,
}

impl Curve {
    fn verify(&self, key: &[u8], hash: &[u8], signature: &[u8]) -> Result<(), p521::ecdsa::Error> {
        match self {
            Self::P256 => p256::ecdsa::VerifyingKey::from_sec1_bytes(key)?
                .verify_prehash(hash, &p256::ecdsa::Signature::from_der(signature)?),
            Self::P384 => p384::ecdsa::VerifyingKey::from_sec1_bytes(key)?
                .verify_prehash(hash, &p384::ecdsa::Signature::from_der(signature)?),
            Self::P521 => p521::ecdsa::VerifyingKey::from_sec1_bytes(key)?
                .verify_prehash(hash, &p521::ecdsa::Signature::from_der(signature)?),
        }
    }
}

impl SignatureVerificationAlgorithm for Ecdsa {
    fn verify_signature(
        &self,
        key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let hash = digest(self.hash, message);
        self.curve.verify(key, hash.as_ref(), signature).map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        match self.curve {
            Curve::P256 => ECDSA_P256,
            Curve::P384 => ECDSA_P384,
            Curve::P521 => ECDSA_P521,
        }
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.id
    }
}
