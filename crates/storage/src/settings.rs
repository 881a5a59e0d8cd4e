//! Storage settings come in layers: the operator's, the catalog's and a few of the table's own.

use std::collections::BTreeMap;

/// Settings by their Iceberg names, such as `s3.endpoint`.
pub type Properties = BTreeMap<String, String>;

/// The starts of the names of each service's settings.
const SERVICES: [&[&str]; 3] = [&["s3.", "client."], &["gcs."], &["adls."]];
/// Parts of the names of the settings that say who we are, and replace any earlier identity.
const IDENTITIES: [&str; 11] = [
    "access-key-id",
    "secret-access-key",
    "profile-name",
    "anonymous",
    "oauth2.token",
    "no-auth",
    "account-key",
    "account.key",
    "sas-token",
    "adls.token",
    "client-secret",
];
/// Parts of the names of the settings that belong to an identity, and leave with it.
const COMPANIONS: [&str; 4] = ["session-token", "role", "adls.client-id", "adls.tenant-id"];

fn has_any(key: &str, parts: &[&str]) -> bool {
    parts.iter().any(|part| key.contains(part))
}

fn is_of(key: &str, service: &[&str]) -> bool {
    service.iter().any(|start| key.starts_with(start))
}

/// Whether a property says how to reach a store.
pub(crate) fn is_setting(key: &str) -> bool {
    SERVICES.iter().any(|service| is_of(key, service))
}

/// Whether a property is a secret that a catalog may vend, or says when one expires.
pub fn is_credential(key: &str) -> bool {
    has_any(key, &["access-key", "-token", ".token", "account-key", "account.key"])
}

/// The keys in a `grant` that change only when someone rotates them. Those with a token are temporary,
/// and differ in every reply.
pub fn lasting_keys(grant: &Properties) -> Properties {
    let mut keys = grant.clone();
    keys.retain(|key, _| is_credential(key));
    if keys.keys().any(|key| key.contains("token")) { Properties::default() } else { keys }
}

/// Whether a property asks for server-side encryption.
pub fn is_encryption(key: &str) -> bool {
    key.starts_with("s3.sse") || key == "s3.server-side-encryption"
}

/// Whether a table's own property is followed. Its writers may give us keys and ask for encryption,
/// but never choose a server, a role or a profile.
pub(crate) fn is_for_tables(key: &str) -> bool {
    is_of(key, SERVICES[0]) && (is_credential(key) || is_encryption(key) || key == "s3.anonymous")
}

/// Whether a table's own property concerns a store, and is ignored.
pub fn is_ignored_in_tables(key: &str) -> bool {
    has_any(key, &["endpoint", "region", "role", "profile", "proxy", "host", "connection-string"])
        && is_setting(key)
}

/// Puts `layer` on top of `settings`. Each service's credentials come whole from one of the two,
/// and so do the settings for encryption.
pub fn overlay(settings: &mut Properties, mut layer: Properties) {
    for service in SERVICES {
        let is_identity = |key: &str| is_of(key, service) && has_any(key, &IDENTITIES);
        if layer.iter().any(|(key, value)| is_identity(key) && !value.eq_ignore_ascii_case("false"))
        {
            let is_companion = |key: &str| is_of(key, service) && has_any(key, &COMPANIONS);
            settings.retain(|key, _| !is_identity(key) && !is_companion(key));
        } else {
            layer.retain(|key, _| !(is_of(key, service) && key.contains("session-token")));
        }
    }
    if layer.keys().any(|key| is_encryption(key)) {
        settings.retain(|key, _| !is_encryption(key));
    }
    settings.extend(layer);
}

/// The value of the first of `names` that is set.
pub fn first<'a>(settings: &'a Properties, names: &[&str]) -> Option<&'a str> {
    names.iter().find_map(|name| Some(settings.get(*name)?.as_str()))
}

/// The value of a setting that is `true` or `false`, in any case.
pub fn flag(settings: &Properties, name: &str) -> Option<bool> {
    settings.get(name).map(|value| value.eq_ignore_ascii_case("true"))
}
