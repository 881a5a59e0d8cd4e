//! What can go wrong, sorted by what the caller should do about it.

use std::fmt::Display;

use crate::name::{NotAName, TableName};

/// What a failure of the store says if it has no such bucket.
pub(crate) const BUCKET_IS_MISSING: &str = "the store does not know the bucket";

/// Why a call to the catalog or the store failed. No message holds a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A setting or an argument is wrong.
    #[error("{0}")]
    Config(String),
    /// The catalog has no such table.
    #[error("the catalog has no table {0}")]
    NoSuchTable(TableName),
    /// The catalog already has this table.
    #[error("table {0} already exists")]
    TableExists(TableName),
    /// The commit did not land, because the table has changed. Load it and decide again.
    #[error("the commit conflicts with another: {0}")]
    Conflict(String),
    /// The commit may have landed, or may still. Load the table to find out.
    #[error("the outcome of the commit is unknown: {0}")]
    CommitUnknown(String),
    /// The catalog failed, refused or did not answer.
    #[error("catalog: {0}")]
    Catalog(String),
    /// The catalog or the store does not allow us this, and a retry changes nothing.
    #[error("not allowed: {0}")]
    Denied(String),
    /// The catalog hides some of this table's rows or values from us, so none may be read. It exists.
    #[error("{0}")]
    Restricted(String),
    /// The store failed, refused or did not answer.
    #[error("store: {0}")]
    Store(String),
    /// The store has no file at this location.
    #[error("{0} does not exist")]
    Missing(String),
    /// The table is corrupt, or uses something that cannot be read correctly.
    #[error("{0}")]
    Unreadable(String),
}

/// The result of a call to the catalog or the store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// Whether the same call may succeed later with nothing changed by a user.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Conflict(_) | Self::CommitUnknown(_) | Self::Catalog(_) | Self::Store(_)
        )
    }

    /// Whether the store will not show what lies at a location, because it denies us that or has no
    /// such bucket. That says nothing of the file, and may last for good.
    pub fn is_out_of_reach(&self) -> bool {
        match self {
            Self::Denied(_) => true,
            Self::Store(cause) => cause.contains(BUCKET_IS_MISSING),
            _ => false,
        }
    }

    /// Sorts the store's `error` about `location`.
    pub fn of_store(location: &str, error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Missing(location.to_owned()),
            // A failure to get credentials is an error of ours, which the client has passed on.
            object_store::Error::Generic { source, .. } if source.is::<Self>() => {
                *source.downcast().expect("the guard has checked the type")
            }
            error => Self::Store(format!("{location}: {}", with_causes(&error))),
        }
    }

    /// Like [`Error::of_store`], for a caller that has another way if it is not allowed.
    pub fn of_store_or_denied(location: &str, error: object_store::Error) -> Self {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        match error {
            PermissionDenied { .. } | Unauthenticated { .. } => {
                Self::Denied(format!("{location}: {}", with_causes(&error)))
            }
            error => Self::of_store(location, error),
        }
    }

    /// Says that the file at `location` is corrupt, or not understood.
    pub fn unreadable(location: &str, cause: impl Display) -> Self {
        Self::Unreadable(format!("cannot read {location}: {cause}"))
    }
}

impl From<lakepin_pages::Error> for Error {
    fn from(error: lakepin_pages::Error) -> Self {
        match error {
            lakepin_pages::Error::NotFound { file } => Self::Missing(file.to_string()),
            lakepin_pages::Error::Unavailable { .. } | lakepin_pages::Error::Archived { .. } => {
                Self::Store(error.to_string())
            }
            _ => Self::Unreadable(error.to_string()),
        }
    }
}

impl From<NotAName> for Error {
    fn from(error: NotAName) -> Self {
        Self::Config(error.to_string())
    }
}

/// An error's message, followed by those of its causes that it does not already hold.
pub fn with_causes(error: &dyn std::error::Error) -> String {
    let mut message = error.to_string();
    for cause in std::iter::successors(error.source(), |cause| cause.source()) {
        let cause = cause.to_string();
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}
