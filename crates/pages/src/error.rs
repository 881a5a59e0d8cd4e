//! Why a data file could not be read.

use std::fmt::Display;
use std::sync::Arc;

use arrow::error::ArrowError;

/// Why a data file could not be read. Each kind asks the caller for something different.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The file is gone. A newer snapshot may not need it.
    #[error("data file {file} no longer exists")]
    NotFound {
        /// The file's location.
        file: Arc<str>,
    },
    /// The store failed or denied the read. It is worth a retry.
    #[error("cannot read data file {file}: {cause}")]
    Unavailable {
        /// The file's location.
        file: Arc<str>,
        /// What the store said.
        cause: String,
    },
    /// The store has moved the file to an archive, so no retry helps.
    #[error("data file {file} is archived, and cannot be read until it is restored")]
    Archived {
        /// The file's location.
        file: Arc<str>,
    },
    /// The bytes are not the Parquet that the table describes, or differ from what was indexed.
    #[error("data file {file} is unreadable: {cause}")]
    Corrupt {
        /// The file's location.
        file: Arc<str>,
        /// What was wrong.
        cause: String,
    },
    /// The file may well be sound, but is written in a way that this crate does not read.
    #[error("lakepin cannot read data file {file}: {cause}")]
    Unsupported {
        /// The file's location.
        file: Arc<str>,
        /// That way, and what the user can do.
        cause: String,
    },
    /// A column holds values that the table's type for it cannot stand for. Others can be read.
    #[error("data file {file} does not fit the table's schema: {cause}")]
    Mistyped {
        /// The file's location.
        file: Arc<str>,
        /// The projected field, if it is known.
        field: Option<i32>,
        /// What does not fit.
        cause: String,
    },
    /// The caller asked for a field or a row that does not exist.
    #[error("{0}")]
    Invalid(String),
}

/// The result of reading a data file.
pub type Result<T> = std::result::Result<T, Error>;

/// An error from code that does not know which file it is working on.
#[derive(Debug, Clone)]
pub(crate) enum Fault {
    Malformed(String),
    Unsupported(String),
    Mistyped(String, Option<i32>),
    Read(Error),
}

pub(crate) type Parsed<T> = std::result::Result<T, Fault>;

impl Fault {
    pub fn malformed(cause: impl Display) -> Self {
        Self::Malformed(cause.to_string())
    }

    pub fn mistyped(cause: impl Display) -> Self {
        Self::Mistyped(cause.to_string(), None)
    }

    /// Names the projected field whose values do not fit.
    pub fn in_field(self, field: i32) -> Self {
        match self {
            Self::Mistyped(cause, _) => Self::Mistyped(cause, Some(field)),
            other => other,
        }
    }

    pub fn truncated() -> Self {
        Self::malformed("a page ends too early")
    }

    pub fn in_file(self, file: &Arc<str>) -> Error {
        match self {
            Self::Malformed(cause) => Error::Corrupt { file: file.clone(), cause },
            Self::Unsupported(cause) => Error::Unsupported { file: file.clone(), cause },
            Self::Mistyped(cause, field) => Error::Mistyped { file: file.clone(), field, cause },
            Self::Read(error) => error,
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Read(error)
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Self {
        Self::malformed(error)
    }
}

/// Returns [`Fault::Malformed`] with the formatted cause unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($cause:tt)+) => {
        if !$condition {
            return Err($crate::error::Fault::Malformed(format!($($cause)+)));
        }
    };
}
pub(crate) use ensure;
