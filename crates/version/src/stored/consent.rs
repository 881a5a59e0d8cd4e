//! The operator's consent to commits. Any commit can set off a defect of Iceberg's Java library before 1.10,
//! and no table shows which engines will write or expire it. So lakepin makes none unless it is told to.

use lakepin_lake::{Risk, Snapshot, Table, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::metadata::judged::Judged;
use crate::metadata::since::Since;

/// The first release whose expiry is safe beside tags (apache/iceberg#13568).
const SAFE_ICEBERG: (u32, u32) = (1, 10);

/// What the operator has said about commits to an index's table.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Consent {
    /// Nothing, since an earlier release has created the index. That may have committed all the same.
    #[default]
    Unasked,
    /// lakepin makes none.
    Off,
    /// Every Java engine that writes or expires the table uses Iceberg 1.10 or later.
    On(Statement),
    /// A snapshot has contradicted that. It may have expired since.
    Suspended,
}

/// The table for which a consent was given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statement {
    since: Since,
    /// Its state then. The operator has answered for all that came before.
    #[serde(default)]
    pub(crate) state: Option<Judged>,
    /// Whether it deleted its old metadata files. The operator has then also said that no copy shares them.
    deletes_metadata: bool,
}

/// Why lakepin makes no commits to a table.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Withheld {
    /// Nobody has consented.
    NoConsent,
    /// An engine with an earlier Iceberg has written to it since the consent.
    OldEngine,
    /// It deletes its old metadata files, and the consent does not cover that.
    DeletesMetadata,
    /// Its name or its catalog's address is not bound.
    Unbound,
    /// The catalog has a risk that this process does not accept.
    Risk(Risk),
    /// The catalog refused the commit that would have stamped it.
    Denied,
    /// It has no stamp: an `on` was cut short, or a restore has undone one, or an `off`.
    Unstamped,
    /// Another index has taken its stamp.
    Displaced,
}

impl Consent {
    /// The operator's choice for `table` as it is now.
    pub(crate) fn of(commits: bool, table: &Table) -> Self {
        let (since, deletes_metadata) =
            (Since::of(&table.metadata), table.deletes_metadata_files());
        let state = Some(Judged::of(table));
        if commits { Self::On(Statement { since, state, deletes_metadata }) } else { Self::Off }
    }

    /// Why it does not hold for `table`, if it does not.
    pub(crate) fn objection(self, table: &Table) -> Option<Withheld> {
        let statement = match self {
            Self::Unasked | Self::Off => return Some(Withheld::NoConsent),
            Self::Suspended => return Some(Withheld::OldEngine),
            Self::On(statement) => statement,
        };
        if statement.is_contradicted_by(&table.metadata) {
            return Some(Withheld::OldEngine);
        }
        let is_uncovered = table.deletes_metadata_files() && !statement.deletes_metadata;
        is_uncovered.then_some(Withheld::DeletesMetadata)
    }

    /// Another name or address may be a copy's, which shares its metadata files with the original.
    pub(crate) fn pass_on(&mut self) {
        if let Self::On(statement) = self {
            statement.deletes_metadata = false;
        }
    }
}

impl Statement {
    /// Whether this state of its `table` has a later snapshot of an old engine.
    pub(crate) fn is_contradicted_by(&self, table: &TableMetadata) -> bool {
        let is_later = self.since.followers(table);
        table.notable_snapshots().any(is_of_old_engine)
            && table.snapshots().any(|it| is_of_old_engine(it) && is_later(it))
    }
}

impl Withheld {
    /// What follows "lakepin makes no commits to the table, since".
    pub fn cause(self) -> &'static str {
        match self {
            Self::NoConsent => "nobody has consented to them",
            Self::OldEngine => {
                "a Trino or another engine with Iceberg before 1.10 has written to it after the consent"
            }
            Self::DeletesMetadata => {
                "it has write.metadata.delete-after-commit.enabled, which the consent does not cover"
            }
            Self::Unbound => "its index is bound to another name or catalog address",
            Self::Risk(risk) => risk.cause(),
            Self::Denied => "the catalog has refused them",
            Self::Unstamped => {
                "it has lost lakepin's properties and guard, as it does when commits are turned off or \
                 its index is dropped, or the command that was to set them was cut short"
            }
            Self::Displaced => "the indexers of another address have put their index's stamp on it",
        }
    }

    /// How to get commits to the `table` of this name.
    pub fn remedy(self, table: &str) -> String {
        let on = format!("run `lakepin index commits {table} on`");
        match self {
            Self::NoConsent | Self::OldEngine | Self::Unstamped => format!(
                "if every Java engine that writes or expires it uses Iceberg 1.10 or later, {on}"
            ),
            Self::DeletesMetadata => format!("if no copy or clone shares its metadata files, {on}"),
            Self::Unbound => {
                format!("unless it is a copy or a clone, run `lakepin index bind {table}`")
            }
            Self::Risk(risk) => format!("{}, and {on}", risk.remedy()),
            Self::Denied => format!(
                "allow them, and {on}. On a Hive without HIVE-26882, a late commit could undo a \
                 writer's, so commands need --catalog-property risk-late-commits=true"
            ),
            Self::Displaced => format!(
                "drop one of the two indexes, or if those work in another catalog, run `lakepin \
                 index bind {table} --index ID`"
            ),
        }
    }

    /// Both in one sentence.
    pub fn explain(self, table: &Table) -> String {
        let (name, cause) = (table.name.to_string(), self.cause());
        format!("lakepin makes no commits to {name}, since {cause}: {}", self.remedy(&name))
    }
}

/// Whether Iceberg's Java library has made it, and is not known to be 1.10 or later. Early releases name no
/// version, and show only if their engine is Trino.
pub fn is_of_old_engine(snapshot: &Snapshot) -> bool {
    let summary = snapshot.summary();
    summary.java_release.map_or(summary.is_by_trino, |it| it < SAFE_ICEBERG)
}
