//! Membership, calls between nodes and caches.
