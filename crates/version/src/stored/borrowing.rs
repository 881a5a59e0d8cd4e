//! The address under which indexers plan for a table that only borrows its index.
//!
//! It is never bound. So they change the index no more than a clone's indexers would, and its own table
//! finds it as it was.

const PREFIX: &str = "borrowing at ";

/// That of the catalog with this `fingerprint`.
pub(crate) fn borrowing_address(fingerprint: &str) -> String {
    format!("{PREFIX}{fingerprint}")
}

pub(crate) fn is_borrowing(address: &str) -> bool {
    address.starts_with(PREFIX)
}
