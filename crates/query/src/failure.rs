//! Why a step of a query failed, as nodes tell each other.

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

use crate::api::{ErrorCode, QueryError};
use crate::limits::{ROW_BYTES, SUBQUERY_BYTES, SUBQUERY_KEYS};
use crate::protocol::VersionName;

/// A failed step.
#[derive(Debug, Clone, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The client hears of it as it is.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// A file of the table is gone, so only a newer snapshot can answer.
    #[error("{0}")]
    Vanished(String),
    /// A file of the index is gone, so only another version can answer. A snapshot that the lake
    /// still keeps will get one.
    #[error("{0}")]
    IndexLost(String),
    /// The node did not take the call: it is down, starting, or of another release.
    #[error("{0}")]
    Unanswered(String),
    /// The node declined a call, since it lacks the items at these offsets in it. With none named,
    /// it has been away and has yet to mount their version.
    #[error("no node that could take the call has a copy of what it needs")]
    Cold(Vec<u32>),
    /// The node declined a call, since it lacks those items and its disk has no room for them.
    #[error("no node that could take the call has room for a copy of what it needs")]
    NoRoom(Vec<u32>),
    /// The node would have to read the store, and the caller wants to hear of that first, so that it can
    /// ask in a way that takes fewer waves.
    #[error("the node has no copy of what the call needs")]
    NotWarm,
    /// The node declined a call, since it cannot read the store while other nodes can.
    #[error("the node cannot read the table's store")]
    NoStore,
    /// A data file is damaged, so only a newer snapshot or another node's copy can answer.
    #[error("{0}. Restore the file, or rewrite it if another engine can read it")]
    Corrupt(String),
    /// A light query has turned out to be costly, and has to start again in the heavy lane.
    #[error("the query is too costly for the light lane")]
    Outgrown,
    /// This version of a joined table's head has lost a file, so the query must start again on a later one.
    #[error("{1}")]
    JoinLost(Box<VersionName>, QueryError),
    /// The node refused a call, which would have waited too long for a core.
    #[error("the nodes that hold what the query needs are full")]
    Busy,
}

pub type Result<T> = std::result::Result<T, Failure>;

impl Failure {
    /// Whether it was refused for lack of room or of cores.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Busy)
            || matches!(self, Self::Query(error) if error.code == ErrorCode::Overloaded)
    }

    /// Whether its time ran out.
    pub fn is_late(&self) -> bool {
        matches!(self, Self::Query(error) if error.code == ErrorCode::DeadlineExceeded)
    }

    /// Whether nodes or the store were too busy or too slow, which more work would only make worse.
    pub fn is_strain(&self) -> bool {
        self.is_overload() || self.is_late()
    }

    /// Whether a file is gone or damaged, so that only another version can answer.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Vanished(_) | Self::IndexLost(_) | Self::Corrupt(_))
    }

    /// Whether it was refused as past a limit.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Self::Query(error) if error.code == ErrorCode::TooLarge)
    }

    /// Whether a snapshot or a name was not found, or has expired.
    pub fn is_absence(&self) -> bool {
        matches!(self, Self::Query(error) if matches!(error.status(), 404 | 410))
    }

    /// Whether a read of the catalog that fails so shows that the table must no longer be served.
    pub fn ends_table(&self) -> bool {
        matches!(self, Self::Query(error) if matches!(error.status(), 403 | 404))
    }

    /// Whether the cause lies with some data, and not with the request.
    pub fn is_skippable(&self) -> bool {
        match self {
            Self::Query(error) => !matches!(error.status(), 400 | 413),
            failure => !matches!(failure, Self::Outgrown | Self::JoinLost(..) | Self::Busy),
        }
    }

    /// What the client hears. If it `named` one snapshot, a retry cannot bring a lost file back.
    pub fn for_client(self, named: bool) -> QueryError {
        match self {
            Self::Query(error) | Self::JoinLost(_, error) => error,
            Self::Unanswered(_) | Self::Cold(_) | Self::NoRoom(_) | Self::NotWarm => {
                ErrorCode::NodeUnavailable.because(self)
            }
            Self::Outgrown | Self::Busy => ErrorCode::Overloaded.because(self),
            Self::NoStore => ErrorCode::StoreUnavailable.because(self),
            Self::Corrupt(_) => ErrorCode::CorruptFile.because(self),
            Self::Vanished(cause) if named => ErrorCode::SnapshotExpired.because(cause),
            Self::Vanished(cause) | Self::IndexLost(cause) => {
                ErrorCode::StoreUnavailable.because(cause)
            }
        }
    }
}

impl From<lakepin_blocks::Error> for Failure {
    fn from(error: lakepin_blocks::Error) -> Self {
        match error {
            lakepin_blocks::Error::Late => ErrorCode::DeadlineExceeded.because(error).into(),
            lakepin_blocks::Error::NoRoom { bytes, is_final } => {
                let needs = format!("a search of the index needs {} MiB", bytes.div_ceil(1 << 20));
                let remedy = "narrow the filter, or use columns with shorter values";
                let (code, cause) = match is_final {
                    true => (
                        ErrorCode::TooLarge,
                        format!("{needs}, which is more than a query may hold: {remedy}"),
                    ),
                    false => (
                        ErrorCode::Overloaded,
                        format!("{needs}, for which there is no room: retry, or {remedy}"),
                    ),
                };
                code.because(cause).into()
            }
            _ => ErrorCode::StoreUnavailable.because(error).into(),
        }
    }
}

impl From<lakepin_pages::Error> for Failure {
    fn from(error: lakepin_pages::Error) -> Self {
        match error {
            lakepin_pages::Error::NotFound { .. } => Self::Vanished(error.to_string()),
            lakepin_pages::Error::Corrupt { .. } => Self::Corrupt(error.to_string()),
            lakepin_pages::Error::Archived { .. } => ErrorCode::ArchivedFile.because(error).into(),
            lakepin_pages::Error::Unsupported { .. } => {
                ErrorCode::TypeMismatch.because(error).into()
            }
            lakepin_pages::Error::Mistyped { .. } => ErrorCode::TypeMismatch
                .because(format!("{error}. Rewrite the file, or leave the column out of `select`"))
                .into(),
            lakepin_pages::Error::Invalid(_) => ErrorCode::BadRequest.because(error).into(),
            _ => ErrorCode::StoreUnavailable.because(error).into(),
        }
    }
}

impl From<lakepin_lake::Error> for Failure {
    fn from(error: lakepin_lake::Error) -> Self {
        match error {
            lakepin_lake::Error::Missing(_) => Self::Vanished(error.to_string()),
            lakepin_lake::Error::NoSuchTable(_) => ErrorCode::NotFound.because(error).into(),
            lakepin_lake::Error::Restricted(_) => ErrorCode::Forbidden.because(error).into(),
            lakepin_lake::Error::Unreadable(cause) => ErrorCode::StoreUnavailable
                .because(lakepin_lake::Confines::for_readers(cause))
                .into(),
            lakepin_lake::Error::Catalog(_) => ErrorCode::CatalogUnavailable.because(error).into(),
            _ => ErrorCode::StoreUnavailable.because(error).into(),
        }
    }
}

impl From<lakepin_version::Error> for Failure {
    fn from(error: lakepin_version::Error) -> Self {
        match error {
            lakepin_version::Error::Lake(error) => error.into(),
            lakepin_version::Error::NotIndexed(_) => ErrorCode::NotFound.because(error).into(),
            _ => ErrorCode::StoreUnavailable.because(error).into(),
        }
    }
}

impl From<ArrowError> for Failure {
    fn from(error: ArrowError) -> Self {
        let code = match error {
            ArrowError::OffsetOverflowError(_) | ArrowError::MemoryError(_) => ErrorCode::TooLarge,
            _ => ErrorCode::Internal,
        };
        code.because(format!("cannot assemble the rows: {error}")).into()
    }
}

/// Lets the segments answer in place of a directory that cannot be read, but not of one that is only late or busy.
pub fn bypass_directory(failure: Failure) -> Result<()> {
    note_directory_failure(&failure);
    if failure.is_strain() || matches!(failure, Failure::Outgrown) { Err(failure) } else { Ok(()) }
}

/// Counts a failure to read a directory.
fn note_directory_failure(failure: &Failure) {
    if matches!(failure, Failure::Outgrown) {
        return;
    }
    tracing::debug!(%failure, "a query cannot read a directory");
    metrics::counter!("lakepin_directory_failures_total").increment(1);
}

/// Refuses the result of a subquery that has these `keys`, if they are too many.
pub fn check_subquery_keys(
    keys: &lakepin_segment::filter::KeyList,
) -> std::result::Result<(), QueryError> {
    if keys.count() <= SUBQUERY_KEYS && keys.bytes() <= SUBQUERY_BYTES {
        return Ok(());
    }
    let cause = format!(
        "it selects more than {SUBQUERY_KEYS} distinct values, or more than {} MiB of them: \
         narrow its WHERE condition, or select a coarser key",
        SUBQUERY_BYTES >> 20
    );
    Err(ErrorCode::TooLarge.because(cause))
}

/// Refuses rows that take more than `most_bytes`, their share of [`ROW_BYTES`].
pub fn check_row_bytes(bytes: usize, most_bytes: usize) -> std::result::Result<(), QueryError> {
    if bytes <= most_bytes {
        return Ok(());
    }
    let cause = format!(
        "the hits take more than {} MiB: lower `limit`, or `select` fewer columns",
        ROW_BYTES >> 20
    );
    Err(ErrorCode::TooLarge.because(cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clients_error_names_the_cause() {
        for (failure, code) in [
            (Failure::Unanswered("refused".into()), ErrorCode::NodeUnavailable),
            (ArrowError::OffsetOverflowError(1 << 31).into(), ErrorCode::TooLarge),
            (ArrowError::IpcError("cut short".into()).into(), ErrorCode::Internal),
        ] {
            assert_eq!(failure.for_client(false).code, code);
        }
    }
}
