//! A signed JWT: whose key signed it, and whether its claims make it one for us.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey};
use p521::ecdsa::signature::Verifier;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// How far our clock and the provider's may differ.
const LEEWAY_S: f64 = 30.0;

/// A token whose signature has not been checked.
pub struct Token<'a> {
    header: TokenHeader,
    claims: Value,
    signed: &'a str,
    signature: &'a str,
}

#[derive(Deserialize)]
struct TokenHeader {
    alg: String,
    kid: Option<String>,
    /// Extensions that a reader must understand. We know none.
    crit: Option<Value>,
}

/// A provider's public key.
pub struct ProviderKey {
    id: Option<String>,
    kind: PublicKeyKind,
}

enum PublicKeyKind {
    Common(DecodingKey),
    /// The curve of ES512, which `jsonwebtoken` lacks.
    P521(Box<p521::ecdsa::VerifyingKey>),
}

fn decoded(part: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(part).ok()
}

fn json<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&decoded(part)?).ok()
}

impl ProviderKey {
    /// None for a key of an unknown kind, for encryption, or that would be a secret if it were one.
    pub fn of(jwk: Value) -> Option<Self> {
        if jwk["use"].as_str().is_some_and(|used| used != "sig") {
            return None;
        }
        let id = jwk["kid"].as_str().map(str::to_owned);
        let kind = if jwk["crv"] == "P-521" {
            // Some providers leave out a coordinate's leading zeros.
            let coordinate = |name| {
                let bytes = decoded(jwk[name].as_str()?)?;
                Some([vec![0; 66usize.checked_sub(bytes.len())?], bytes].concat())
            };
            let point = [vec![4], coordinate("x")?, coordinate("y")?].concat();
            PublicKeyKind::P521(Box::new(p521::ecdsa::VerifyingKey::from_sec1_bytes(&point).ok()?))
        } else {
            let key = DecodingKey::from_jwk(&serde_json::from_value::<Jwk>(jwk).ok()?).ok();
            PublicKeyKind::Common(key.filter(|key| key.family() != AlgorithmFamily::Hmac)?)
        };
        Some(Self { id, kind })
    }
}

impl<'a> Token<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (signed, signature) = text.rsplit_once('.').filter(|(_, it)| !it.is_empty())?;
        let (header, claims) = signed.split_once('.')?;
        let header = json(header).filter(|header: &TokenHeader| header.crit.is_none())?;
        Some(Self { header, claims: json(claims)?, signed, signature })
    }

    /// Whether `key` may be the one that signed it.
    pub fn names(&self, key: &ProviderKey) -> bool {
        self.header.kid.is_none() || key.id == self.header.kid
    }

    /// Whether it names `key` by its id.
    pub fn names_only(&self, key: &ProviderKey) -> bool {
        self.header.kid.is_some() && self.names(key)
    }

    /// Its claims, if `key` has signed them.
    pub fn verified_by(&self, key: &ProviderKey) -> Option<Value> {
        let (message, algorithm) = (self.signed.as_bytes(), &self.header.alg);
        let is_signed = match &key.kind {
            PublicKeyKind::Common(key) => {
                let algorithm = algorithm.parse().ok();
                let algorithm = algorithm.filter(|it: &Algorithm| it.family() == key.family())?;
                jsonwebtoken::crypto::verify(self.signature, message, key, algorithm).ok()?
            }
            PublicKeyKind::P521(key) => {
                let signature =
                    p521::ecdsa::Signature::from_slice(&decoded(self.signature)?).ok()?;
                algorithm == "ES512" && key.verify(message, &signature).is_ok()
            }
        };
        is_signed.then(|| self.claims.clone())
    }
}

/// Says why `claims` are not those of a token from `issuer`, for one of the `audiences`, at `now_s`.
pub fn check(claims: &Value, issuer: &str, audiences: &[String], now_s: f64) -> Result<(), String> {
    let lacking = |name| format!("the token lacks the claim {name}");
    let named = claims["iss"].as_str().ok_or_else(|| lacking("iss"))?;
    if named != issuer && other_name(issuer).as_deref() != Some(named) {
        return Err(format!("the token was not issued by {issuer}"));
    }
    if now_s > claims["exp"].as_f64().ok_or_else(|| lacking("exp"))? + LEEWAY_S {
        return Err("the token has expired".into());
    }
    let start = &claims["nbf"];
    if !start.is_null() && start.as_f64().is_none_or(|start_s| now_s + LEEWAY_S < start_s) {
        return Err("the token is not valid yet".into());
    }
    let meant_for = match (&claims["aud"], &claims["client_id"]) {
        (Value::Null, Value::Null) => return Err(lacking("aud")),
        // Cognito's access tokens name only the client that they were issued to.
        (Value::Null, client) => std::slice::from_ref(client),
        (Value::Array(all), _) => all,
        (one, _) => std::slice::from_ref(one),
    };
    let is_for_us = audiences.iter().any(|ours| meant_for.iter().any(|it| it == ours));
    is_for_us
        .then_some(())
        .ok_or_else(|| format!("the token is not for {}", audiences.join(" or ")))
}

/// What else an issuer calls itself in its tokens. Entra does so in access tokens of version 1.
fn other_name(issuer: &str) -> Option<String> {
    if issuer == "https://accounts.google.com" {
        return Some("accounts.google.com".into());
    }
    let tenant =
        issuer.strip_prefix("https://login.microsoftonline.com/")?.strip_suffix("/v2.0")?;
    Some(format!("https://sts.windows.net/{tenant}/"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_tokens_of_common_providers_pass_and_their_neighbours_do_not() {
        let issuer = "https://login.microsoftonline.com/ours/v2.0";
        for (change, passes) in [
            (json!({}), true),
            (json!({"iss": "https://sts.windows.net/ours/"}), true),
            (json!({"iss": "https://sts.windows.net/theirs/"}), false),
            (json!({"aud": null, "client_id": "search"}), true),
            (json!({"aud": null, "client_id": "other"}), false),
            (json!({"aud": "other", "client_id": "search"}), false),
            (json!({"aud": []}), false),
            (json!({"exp": 1000.5}), true),
            (json!({"exp": 969.5}), false),
            (json!({"nbf": "later"}), false),
        ] {
            let mut claims = json!({"iss": issuer, "aud": "search", "exp": 2000});
            claims.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
            assert_eq!(
                check(&claims, issuer, &["search".into()], 1000.0).is_ok(),
                passes,
                "{change}"
            );
        }
    }
}
