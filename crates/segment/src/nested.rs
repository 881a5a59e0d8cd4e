//! Reads conditions that hold other conditions.

use serde::Deserialize;

/// Bounds the depth of a condition from a peer, since running out of stack ends the process.
pub(crate) fn nested<'de, T: Deserialize<'de>, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    /// More than a filter or a text query within its own limit can give.
    const MAX_DEPTH: usize = 1024;
    thread_local!(static DEPTH: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(serde::de::Error::custom("a condition is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(from);
    DEPTH.set(depth);
    inner
}
