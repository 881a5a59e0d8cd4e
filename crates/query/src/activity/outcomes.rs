//! Counts the queries by how they ended.

use strum::VariantArray;

use crate::api::{ErrorCode, QueryError};

/// A counter that first appears with an incident would show no increase for it.
pub fn start_outcome_counts() {
    for outcome in ErrorCode::VARIANTS.iter().map(<&str>::from).chain(["ok"]) {
        metrics::counter!("lakepin_queries_total", "outcome" => outcome).increment(0);
    }
}

pub fn count_outcome<T>(outcome: &Result<T, QueryError>) {
    let code: &str = outcome.as_ref().map_or_else(|error| error.code.into(), |_| "ok");
    metrics::counter!("lakepin_queries_total", "outcome" => code).increment(1);
}
