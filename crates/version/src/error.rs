//! Why a version cannot be read, published or removed.

use std::fmt;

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
    #[error("{0}")]
    NotIndexed(Unindexed),
    /// The snapshot is unknown, gone or older than the index.
    #[error("{0}")]
    NoSuchSnapshot(String),
    /// The table already has another index.
    #[error("table {0} already has another index: alter or drop it")]
    AlreadyIndexed(TableName),
    /// A drop would leave these kept snapshots without an index.
    #[error(
        "no later index could search the kept snapshots {0}: use `index alter`, release them, or give \
         --force"
    )]
    WouldStrand(String),
    /// The planner of an earlier release tends the index.
    #[error(
        "indexers of an earlier release have worked on the index of {0} in the last 45 s: upgrade or \
         stop them first"
    )]
    InUse(TableName),
    /// The operator has yet to say what becomes of the guard that an earlier release has set.
    #[error(
        "{0} has a tag of lakepin's that an expiry by Iceberg before 1.10 can turn into a loss of rows: \
         run `lakepin index commits {0} off`, or `on` if all its Java engines use 1.10 or later"
    )]
    Undecided(TableName),
    /// What was to be published rests on a state that has passed. Load the table and plan again.
    #[error("the version is outdated: {0}")]
    Outdated(&'static str),
    /// These objects of the version are gone or about to be. Build them again under new names.
    #[error("{} files of the version were cleaned up or lost before it was published", .0.len())]
    Collected(Vec<ObjectId>),
}

/// A table that has no index.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unindexed {
    /// The table.
    pub table: TableName,
    /// The table that has the index which this one names, if any.
    pub original: Option<TableName>,
}

impl From<TableName> for Unindexed {
    fn from(table: TableName) -> Self {
        Self { table, original: None }
    }
}

/// Names no other table, since a node shows it to any client that may search this one.
impl fmt::Display for Unindexed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = &self.table;
        // A table that has lost its stamp and its registry looks like one that never had an index.
        write!(
            f,
            "table {table} has no index: declare one with `lakepin index create`. If it should have one \
             that it had before, run `lakepin index bind {table}`"
        )
    }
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

/// A replica's original may have its index outside the locations that the replica may use. A read that
/// the store refuses says nothing of what lies there.
pub(crate) fn unless_closed<T: Default>(read: Result<T>) -> Result<T> {
    match read {
        Err(Error::Lake(lakepin_lake::Error::Denied(_))) => read,
        Err(Error::Lake(error)) if !error.is_transient() => Ok(T::default()),
        read => read,
    }
}

/// A conditional write of the file at `location` has failed, and reading it again has not helped.
pub(crate) fn contended(location: &str) -> lakepin_lake::Error {
    lakepin_lake::Error::Store(format!("{location}: a write met another operation"))
}
