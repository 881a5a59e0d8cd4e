//! Why indexing stops, sorted by what the planner does about it.

use std::sync::Arc;

use lakepin_blocks::Error as BlocksError;
use lakepin_lake::Error as LakeError;
use lakepin_pages::Error as PagesError;
use lakepin_segment::BuildError;
use lakepin_version::Error as VersionError;

/// Why indexing cannot go on.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The table cannot be indexed correctly as it is.
    #[error("{0}")]
    Refused(String),
    /// The same, because of one column.
    #[error("{}", .0.message)]
    Mistyped(Misfit),
    /// The store or the catalog failed. It may pass by itself.
    #[error("{0}")]
    Unavailable(String),
    /// A file is gone. A later snapshot may not need it.
    #[error("{0}")]
    Missing(String),
    /// The same, and the snapshot that was being indexed has expired, so no indexer is at fault.
    #[error("an expiry has removed files of a snapshot before it was indexed: {0}")]
    Expired(String),
    /// This machine's temporary folder failed, so another indexer may do better.
    #[error("{0}")]
    Scratch(String),
    /// The table or its index changed under the plan, which must be made again.
    #[error("{0}")]
    Outdated(String),
    /// A check of the indexer's own work failed, so the work is not published.
    #[error("internal error: {0}")]
    Bug(String),
}

/// A column of a data file whose values the table's type cannot stand for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Misfit {
    pub(crate) file: Arc<str>,
    pub(crate) field: i32,
    message: String,
}

impl Error {
    /// Whether no other try or indexer would do better, so that it belongs in the index's state.
    pub(crate) fn is_lasting(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Mistyped(_) | Self::Bug(_))
    }

    /// Names the data file that a refusal is about.
    pub(crate) fn in_file(self, location: &str) -> Self {
        match self {
            Self::Refused(cause) => Self::Refused(format!("data file {location}: {cause}")),
            error => error,
        }
    }
}

/// The result of indexing.
pub type Result<T> = std::result::Result<T, Error>;

impl From<LakeError> for Error {
    fn from(error: LakeError) -> Self {
        match error {
            LakeError::Unreadable(_) | LakeError::Restricted(_) | LakeError::Config(_) => {
                Self::Refused(error.to_string())
            }
            LakeError::Missing(_) => Self::Missing(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<PagesError> for Error {
    fn from(error: PagesError) -> Self {
        match error {
            PagesError::Mistyped { ref file, field: Some(field), .. } => {
                Self::Mistyped(Misfit { file: file.clone(), field, message: error.to_string() })
            }
            PagesError::Corrupt { .. }
            | PagesError::Unsupported { .. }
            | PagesError::Mistyped { .. }
            | PagesError::Invalid(_) => Self::Refused(error.to_string()),
            PagesError::NotFound { .. } => Self::Missing(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<BlocksError> for Error {
    fn from(error: BlocksError) -> Self {
        match error {
            BlocksError::Format { .. } => Self::Refused(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<VersionError> for Error {
    fn from(error: VersionError) -> Self {
        match error {
            VersionError::Lake(error) => error.into(),
            VersionError::Blocks(error) => error.into(),
            VersionError::Invalid(message) => Self::Refused(message),
            _ => Self::Outdated(error.to_string()),
        }
    }
}

impl From<BuildError> for Error {
    fn from(error: BuildError) -> Self {
        match error {
            BuildError::Values(cause) => Self::Refused(cause),
            BuildError::Scratch(cause) => Self::Scratch(cause),
        }
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Bug(error.to_string())
    }
}
