//! Why a data file could not be read.

use std::fmt::Display;
use std::sync::Arc;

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
    /// The bytes are not the Parquet that the table describes, or differ from what was indexed.
    #[error("data file {file} is unreadable: {cause}")]
    Corrupt {
        /// The file's location.
        file: Arc<str>,
        /// What was wrong.
        cause: String,
    },
    /// The caller asked for a field or a row that does not exist.
    #[error("{0}")]
    Invalid(String),
}

/// The result of reading a data file.
pub type Result<T> = std::result::Result<T, Error>;

/// What is wrong with some bytes, before it is known which file they came from.
#[derive(Debug)]
pub(crate) struct Malformed(String);

pub(crate) type Parsed<T> = std::result::Result<T, Malformed>;

impl Malformed {
    pub fn new(cause: impl Display) -> Self {
        Self(cause.to_string())
    }

    pub fn in_file(self, file: &Arc<str>) -> Error {
        Error::Corrupt { file: file.clone(), cause: self.0 }
    }
}

impl<E: std::error::Error> From<E> for Malformed {
    fn from(error: E) -> Self {
        Self::new(error)
    }
}

/// Returns [`Malformed`] with the formatted cause unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($cause:tt)+) => {
        if !$condition {
            return Err($crate::error::Malformed::new(format_args!($($cause)+)));
        }
    };
}
pub(crate) use ensure;
