//! The folders from which an index reads its table. Only a command widens them, since a table's writers
//! choose every location that the table names.

use lakepin_lake::{Table, TableFolders};
use serde::{Deserialize, Serialize};

/// What an operator has accepted for one index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// Rises with each change. At 0 the folders are unknown.
    pub revision: u64,
    #[serde(flatten)]
    folders: TableFolders,
}

impl Accepted {
    /// Where `table` lies now.
    pub(crate) fn present(table: &Table) -> Self {
        Self { revision: 1, folders: table.storage.present_folders() }
    }

    /// All that a table's own record can say, since its writers could make up any.
    pub(crate) fn unknown() -> Self {
        Self::default()
    }

    /// The next decision.
    pub(crate) fn changed_to(&self, folders: TableFolders) -> Self {
        Self { revision: self.revision + 1, folders }
    }

    /// If they are unknown, only a folder that a catalog would choose for the name of `table` is sure to be its own.
    pub fn folders(&self, table: &Table) -> TableFolders {
        match self.revision {
            0 => table.storage.namesake_folders(),
            _ => self.folders.clone(),
        }
    }
}
