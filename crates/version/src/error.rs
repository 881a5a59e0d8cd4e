//! Why a version cannot be read, published or removed.

use lakepin_blocks::ObjectId;
use lakepin_lake::TableName;

/// Why an operation on an index failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The catalog or the store failed.
    #[error(transparent)]
    Lake(#[from] lakepin_lake::Error),
    /// Stored bytes are corrupt, or of a later format.
    #[error(transparent)]
    Blocks(#[from] lakepin_blocks::Error),
    /// The request does not fit the table.
    #[error("{0}")]
    Invalid(String),
    /// The table has no index, or no longer.
    #[error("table {0} has no index")]
    NotIndexed(TableName),
    /// The snapshot is unknown, gone or older than the index.
    #[error("{0}")]
    NoSuchSnapshot(String),
    /// The table already has another index.
    #[error("table {0} already has another index: alter or drop it")]
    AlreadyIndexed(TableName),
    /// The planner of an earlier release or of another catalog tends the index.
    #[error(
        "indexers of an earlier release, or at another catalog address, have worked on the index of \
         {0} in the last 45 s. Upgrade or stop them first. If this catalog is a clone of theirs, \
         `index drop` and `index create` give it an index of its own"
    )]
    InUse(TableName),
    /// What was to be published rests on a state that has passed. Load the table and plan again.
    #[error("the version is outdated: {0}")]
    Outdated(&'static str),
    /// These objects of the version are gone or about to be. Build them again under new names.
    #[error("{} files of the version were cleaned up or lost before it was published", .0.len())]
    Collected(Vec<ObjectId>),
}

/// The result of an operation on an index.
pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// Whether an object is missing or corrupt, as opposed to out of reach for now.
    pub fn is_loss(&self) -> bool {
        use lakepin_blocks::Error::Corrupt;
        matches!(self, Self::Lake(lakepin_lake::Error::Missing(_)) | Self::Blocks(Corrupt(_)))
    }
}

/// None if the object is lost.
pub(crate) fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_loss() => Ok(None),
        read => read.map(Some),
    }
}
