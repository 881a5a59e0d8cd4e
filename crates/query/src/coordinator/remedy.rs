//! Tells a query that has run out of time where that went, and what would help if it is slow by its nature.

use crate::activity::QueryRecord;
use crate::api::{ErrorCode, QueryError, SearchRequest};

const WITHIN_A_DISTANCE: &str = "Finding every row within `max_distance` can take a full scan: raise \
    `deadline_ms`, narrow the filter, lower the distance, or leave it out and ask for the best hits";
const CLIPS_BY_EXAMPLE: &str = "Clips take longer for each row of their example: shorten \
    the example, lower `limit`, narrow the filter to few rows, or raise `deadline_ms`";

/// The `error` of one query. Its stage's own error does not come in time from another lane's thread.
pub fn with_slowest_stage(error: QueryError, record: &QueryRecord) -> QueryError {
    match record.slowest_stage() {
        Some((took, stage)) if error.code == ErrorCode::DeadlineExceeded => {
            let (cause, ms) = (error.message, took.as_millis());
            error.code.because(format!("{cause}. Its slowest stage was `{stage}`, at {ms} ms"))
        }
        _ => error,
    }
}

/// The `error` of a `request`, with any remedy.
pub fn with_remedy(error: QueryError, request: &SearchRequest) -> QueryError {
    let remedy = match request {
        _ if error.code != ErrorCode::DeadlineExceeded => return error,
        _ if request.has_max_distance() => WITHIN_A_DISTANCE,
        _ if request.has_clips_by_example() => CLIPS_BY_EXAMPLE,
        _ => return error,
    };
    error.code.because(format!("{}. {remedy}", error.message))
}
