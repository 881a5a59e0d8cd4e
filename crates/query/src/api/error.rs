//! Why a query has no answer.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How the message begins that tells a missing ref from one that cannot be searched.
pub const NO_SUCH_REF: &str = "the table has no tag or branch";

/// What the client should do about an error.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// The request is wrong.
    BadRequest,
    /// The bearer token is missing or wrong.
    Unauthorized,
    /// No such indexed table, snapshot or tag.
    NotFound,
    /// The request or its answer is past a limit.
    TooLarge,
    /// A rollback abandoned the snapshot.
    SnapshotAbandoned,
    /// The lake no longer keeps the snapshot.
    SnapshotExpired,
    /// The node has more work than it can finish. Retry.
    Overloaded,
    /// No index version is new enough. Retry.
    IndexBehind,
    /// The node cannot show that its snapshot is fresh. Retry.
    CatalogUnavailable,
    /// A needed file cannot be read. Retry.
    StoreUnavailable,
    /// No node that could do a part of the query answered. Retry.
    NodeUnavailable,
    /// The query ran out of time. Retry.
    DeadlineExceeded,
    /// A bug in lakepin. The log of the node that met it says where.
    Internal,
    /// The access policy does not allow the token's subject this.
    Forbidden,
    /// The identity provider's keys cannot be fetched, so the token cannot be checked. Retry.
    IdentityUnavailable,
    /// An operator cancelled the query.
    Cancelled,
    /// A data file holds values that their column's type cannot stand for, or that lakepin cannot read.
    TypeMismatch,
    /// A data file is damaged, or is not the one that was indexed.
    CorruptFile,
    /// The store has archived a data file, which cannot be read until it is restored.
    ArchivedFile,
    /// The encoder of a prompt or picture is down, busy or too slow. Retry.
    EncoderUnavailable,
    /// That encoder refuses the node, or its vectors do not fit the column.
    EncoderMisconfigured,
}

impl ErrorCode {
    /// An error of this kind.
    pub fn because(self, cause: impl Display) -> QueryError {
        QueryError { code: self, message: cause.to_string() }
    }
}

/// A failed query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct QueryError {
    /// The kind of failure.
    pub code: ErrorCode,
    /// Its cause.
    pub message: String,
}

impl QueryError {
    /// The HTTP status that goes with it.
    pub fn status(&self) -> u16 {
        match self.code {
            ErrorCode::BadRequest => 400,
            ErrorCode::Unauthorized => 401,
            ErrorCode::Forbidden => 403,
            ErrorCode::NotFound => 404,
            ErrorCode::SnapshotAbandoned | ErrorCode::Cancelled => 409,
            ErrorCode::SnapshotExpired => 410,
            ErrorCode::TooLarge => 413,
            ErrorCode::TypeMismatch | ErrorCode::CorruptFile | ErrorCode::ArchivedFile => 422,
            ErrorCode::EncoderMisconfigured => 424,
            ErrorCode::Overloaded => 429,
            ErrorCode::IndexBehind
            | ErrorCode::CatalogUnavailable
            | ErrorCode::IdentityUnavailable
            | ErrorCode::EncoderUnavailable
            | ErrorCode::StoreUnavailable
            | ErrorCode::NodeUnavailable => 503,
            ErrorCode::DeadlineExceeded => 504,
            ErrorCode::Internal => 500,
        }
    }
}

/// Turns a panic of `work` into an error, so that a bug fails one query and the client hears why.
pub fn without_panic<T, E: From<QueryError>>(
    work: impl Future<Output = Result<T, E>>,
) -> impl Future<Output = Result<T, E>> {
    let bug =
        |_| Err(ErrorCode::Internal.because("a bug ended this query: see the nodes' logs").into());
    // An `async fn` would hold `work` twice, as its argument and as what it awaits.
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| outcome.unwrap_or_else(bug))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_is_an_error_that_is_not_worth_a_retry() {
        let outcome: Result<(), QueryError> = without_panic(async { panic!("a bug") }).await;
        assert_eq!(outcome.unwrap_err().status(), 500);
    }
}
