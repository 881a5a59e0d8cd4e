//! The limits of a request and its answer. Past one, a query is refused.

/// Hits in one answer, and rows in a vector ranking.
pub const HITS: usize = 10_000;
/// A query's deadline.
pub const DEADLINE_MS: u64 = 60_000;
/// Facets in one request.
pub const FACETS: usize = 64;
/// Distinct values in one facet.
pub const FACET_VALUES: usize = 100_000;
/// The selected fields of all hits, in memory.
pub const ROW_BYTES: usize = 256 << 20;

/// Refuses rows that take more than [`ROW_BYTES`].
pub(crate) fn check_row_bytes(bytes: usize) -> Result<(), crate::api::QueryError> {
    if bytes <= ROW_BYTES {
        return Ok(());
    }
    let cause = format!(
        "the hits take more than {} MiB: lower `limit`, or `select` fewer columns",
        ROW_BYTES >> 20
    );
    Err(crate::api::ErrorCode::TooLarge.because(cause))
}
