//! The ways in which a commit of properties and tags can cost a table its rows or its files.
//!
//! lakepin makes such a commit only if the operator accepts its risk by a setting of the process.
//! Nothing that is stored can accept one, since a clone of the catalog would inherit that.

use std::fmt;

use iceberg::spec::{Snapshot, TableMetadata};
use lakepin_storage::settings::flag;

use crate::Properties;
use crate::metadata::property_is;

/// What a commit could bring about.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Risk {
    /// The catalog may apply it although it is outdated.
    LateCommit,
    /// It makes a writer apply its transaction again, which Iceberg 1.4.0 to 1.4.2 do wrongly.
    OldTrino,
    /// The catalog's server deletes a metadata file for it, which a clone shares with its original.
    Clone,
}

impl Risk {
    const ALL: [Self; 3] = [Self::LateCommit, Self::OldTrino, Self::Clone];

    fn setting(self) -> &'static str {
        match self {
            Self::LateCommit => "risk-late-commits",
            Self::OldTrino => "risk-old-trino",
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
            Self::OldTrino => {
                "a Trino or another Java program that may use Iceberg 1.4.0 to 1.4.2 has written to \
                 the table, and those can lose a statement's rows when they meet another commit"
            }
            Self::Clone => {
                "the table has write.metadata.delete-after-commit.enabled, so the server deletes a \
                 file for each commit, which the original needs if this catalog is a clone"
            }
        }
    }

    /// How to get commits.
    pub fn remedy(self) -> String {
        let condition = match self {
            Self::LateCommit => "to accept that risk",
            Self::OldTrino => {
                "set the table's commit.manifest-merge.enabled to false. Or, if no such program \
                 writes to it"
            }
            Self::Clone => "if it is no clone",
        };
        format!("{condition}, give every process --catalog-property {}=true", self.setting())
    }

    fn concerns(self, table: &TableMetadata) -> bool {
        match self {
            Self::LateCommit => true,
            Self::OldTrino => merges_manifests(table) && shows_old_trino(table),
            Self::Clone => deletes_metadata_files(table),
        }
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause(), self.remedy())
    }
}

/// The risks that commits to one catalog can run, and that the operator has not accepted.
#[derive(Clone, Default)]
pub(crate) struct Risks(Vec<Risk>);

impl Risks {
    /// `of_catalog` is the one that comes with the kind of catalog.
    pub fn new(of_catalog: Option<Risk>, settings: &Properties) -> Self {
        let is_possible = |risk| risk == Risk::OldTrino || Some(risk) == of_catalog;
        let is_open = |risk: &Risk| is_possible(*risk) && !risk.is_accepted_by(settings);
        Self(Risk::ALL.into_iter().filter(is_open).collect())
    }

    /// One that a commit to `table` would run.
    pub fn of(&self, table: &TableMetadata) -> Option<Risk> {
        self.0.iter().copied().find(|risk| risk.concerns(table))
    }

    /// Whether it would run one if an old Trino were among the writers of `table`.
    pub fn fear_old_trino(&self, table: &TableMetadata) -> bool {
        self.0.contains(&Risk::OldTrino) && merges_manifests(table)
    }
}

fn merges_manifests(table: &TableMetadata) -> bool {
    !property_is(table, "commit.manifest-merge.enabled", "false")
}

/// Whether `table` has a snapshot of a writer that runs [that risk](Risk::OldTrino).
pub fn shows_old_trino(table: &TableMetadata) -> bool {
    table.snapshots().any(|snapshot| is_of_old_trino(snapshot))
}

pub(crate) fn deletes_metadata_files(table: &TableMetadata) -> bool {
    property_is(table, "write.metadata.delete-after-commit.enabled", "true")
}

/// Trino makes every write in a transaction. Iceberg began to name its version only after the fix.
fn is_of_old_trino(snapshot: &Snapshot) -> bool {
    let summary = &snapshot.summary().additional_properties;
    summary.contains_key("trino_query_id") && !summary.contains_key("iceberg-version")
}
