//! The ways in which a catalog can let a commit of properties and tags cost a table its rows or its files.
//!
//! lakepin makes such a commit only if the operator accepts its risk by a setting of the process.
//! Nothing that is stored can accept one, since a clone of the catalog would inherit that.

use std::fmt;

use lakepin_storage::settings::flag;

use crate::metadata::property_is;
use crate::{Properties, TableMetadata};

/// What a commit could bring about.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Risk {
    /// The catalog may apply it although it is outdated.
    LateCommit,
    /// The catalog's server deletes a metadata file for it, which a clone shares with its original.
    Clone,
}

impl Risk {
    fn setting(self) -> &'static str {
        match self {
            Self::LateCommit => "risk-late-commits",
            Self::Clone => "risk-clones",
        }
    }

    /// Whether these catalog properties accept it.
    pub(crate) fn is_accepted_by(self, settings: &Properties) -> bool {
        flag(settings, self.setting()) == Some(true)
    }

    /// Why lakepin does not commit.
    pub fn cause(self) -> &'static str {
        match self {
            Self::LateCommit => {
                "the catalog is Glue or a Hive without HIVE-26882, where a late commit could undo \
                 a writer's"
            }
            Self::Clone => {
                "the table has write.metadata.delete-after-commit.enabled, so the server deletes a \
                 file for each commit, which the original needs if this catalog is a clone"
            }
        }
    }

    /// How to accept it.
    pub fn remedy(self) -> String {
        let condition = match self {
            Self::LateCommit => "to accept that risk",
            Self::Clone => "if it is no clone",
        };
        format!("{condition}, give every process --catalog-property {}=true", self.setting())
    }

    pub(crate) fn concerns(self, table: &TableMetadata) -> bool {
        self == Self::LateCommit || deletes_metadata_files(table)
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.remedy())
    }
}

pub(crate) fn deletes_metadata_files(table: &TableMetadata) -> bool {
    property_is(&table.outline, "write.metadata.delete-after-commit.enabled", "true")
}
