//! Namespaces that we may not list.

use std::collections::HashSet;

use parking_lot::Mutex;

/// Warns once of each, since an index in one is never found.
#[derive(Default)]
pub(super) struct ClosedNamespaces(Mutex<HashSet<String>>);

impl ClosedNamespaces {
    pub fn report(&self, namespace: &str, cause: &str) {
        if self.0.lock().insert(namespace.to_owned()) {
            tracing::warn!(
                namespace,
                cause,
                "cannot list a namespace, so its tables are not served"
            );
        }
    }
}
