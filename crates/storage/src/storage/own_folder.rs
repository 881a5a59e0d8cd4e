//! How much of the folder that a table lies in is that table's.
//!
//! A writer can move a table anywhere with one commit, and can rewrite whatever the table records of
//! its past. Only the table's name is the catalog's word.

use std::collections::BTreeSet;

use super::accepted::{TableFolders, spelling};
use super::location::Location;
use super::place::CanonicalPath;
use crate::TableName;

/// The folder within its own in which Iceberg puts a table's data files.
pub(super) const DATA: &str = "data";

/// The folder whose `metadata/` holds the file that the catalog names.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct OwnFolder {
    /// It is without links.
    pub folder: Location,
    /// Whether a catalog would choose it for the table's name.
    pub is_namesake: bool,
    spelled: String,
    has_last_slash: bool,
    rows: RowFolders,
}

/// Where in that folder the table's rows may lie.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum RowFolders {
    /// It is not the table's location, and holds only its metadata.
    Nowhere,
    /// It could be any folder, with anything else in it.
    InData,
    Anywhere,
}

impl OwnFolder {
    /// That of the `table` whose metadata lies in `metadata_file` and gives `location`.
    pub fn new(table: &TableName, metadata_file: &str, location: &str) -> Option<Self> {
        let folder = Location::parse(folder_of(metadata_file)).ok()?.without_links();
        let rows = if CanonicalPath::parse(location) != Some(CanonicalPath::of(&folder)) {
            RowFolders::Nowhere
        } else if goes_with_the_name(&folder, table) {
            RowFolders::Anywhere
        } else {
            RowFolders::InData
        };
        let is_namesake = is_named_after(&CanonicalPath::of(&folder), table);
        Some(Self {
            spelled: spelling(folder_of(metadata_file), &folder),
            has_last_slash: folder.bucket.is_some()
                && [folder_of(metadata_file), location].iter().any(|it| it.ends_with('/')),
            is_namesake,
            folder,
            rows,
        })
    }

    /// The parts of it that are the table's.
    pub fn parts(&self) -> TableFolders {
        let whole = BTreeSet::from([self.spelled.clone()]);
        match self.rows {
            RowFolders::Nowhere => TableFolders { metadata: whole, ..TableFolders::default() },
            RowFolders::InData => {
                // Some writers keep the last slash of a location, and add another.
                let slashes = ["/"].into_iter().chain(self.has_last_slash.then_some("//"));
                let all = slashes.map(|slash| format!("{}{slash}{DATA}", self.spelled)).collect();
                TableFolders { all, metadata: whole }
            }
            RowFolders::Anywhere => TableFolders { all: whole, ..TableFolders::default() },
        }
    }

    /// Whether the rows of `file` count as the table's.
    pub fn gives_rows_of(&self, file: &Location) -> bool {
        let mut below = file.parts().skip(self.folder.parts().count());
        file.is_within(&self.folder)
            && match self.rows {
                RowFolders::Nowhere => false,
                RowFolders::InData => below.find(|part| !part.is_empty()) == Some(DATA),
                RowFolders::Anywhere => true,
            }
    }
}

/// The folder whose `metadata/` holds `metadata_file`.
pub fn folder_of(metadata_file: &str) -> &str {
    let holder = metadata_file.rsplit_once('/').map_or(".", |(folder, _)| folder);
    holder.strip_suffix("/metadata").unwrap_or(holder)
}

/// The name that stands for all tables of a namespace.
pub const ANY_TABLE: &str = "*";

/// Whether `folder` is one that a catalog would choose for `table`.
pub(super) fn is_named_after(folder: &CanonicalPath, table: &TableName) -> bool {
    let has_name = |own| table.name == ANY_TABLE || is_spelling_of(own, &table.name);
    folder.parts().next_back().is_some_and(has_name) && lies_in(folder, &table.namespace)
}

/// Whether `folder` bears the name of `table`, or lies in its namespace as it does after a rename.
fn goes_with_the_name(folder: &Location, table: &TableName) -> bool {
    folder.parts().last().is_some_and(|own| is_spelling_of(own, &table.name))
        || lies_in(&CanonicalPath::of(folder), &table.namespace)
}

/// Some catalogs add a random suffix to a table's name, and some ignore its case.
fn is_spelling_of(folder: &str, name: &str) -> bool {
    let is_suffix = |rest: &str| {
        rest.strip_prefix(['-', '_']).is_some_and(|id| uuid::Uuid::try_parse(id).is_ok())
    };
    folder.split_at_checked(name.len()).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case(name) && (rest.is_empty() || is_suffix(rest))
    })
}

/// Whether `folder` lies directly in one that a catalog would choose for `namespace`.
fn lies_in(folder: &CanonicalPath, namespace: &[String]) -> bool {
    let outwards = folder.parts().rev().skip(1);
    let is_parent =
        |parent: &str| parent.strip_suffix(".db").unwrap_or(parent) == namespace.join(".");
    outwards.clone().next().is_some_and(is_parent)
        || outwards.take(namespace.len()).eq(namespace.iter().rev())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_folder_that_goes_with_the_tables_name_gives_rows_outside_its_data() {
        let id = "0123456789abcdef0123456789abcdef";
        for (folder, location, gives) in [
            ("/wh/hr.db/pay", "/wh/hr.db/pay/", [true, true]),
            ("/wh/hr/renamed", "/wh/hr/renamed", [true, true]),
            ("/elsewhere/Pay", "/elsewhere/Pay", [true, true]),
            (&format!("/pay-{id}"), &format!("/pay-{id}"), [true, true]),
            ("/payroll", "/payroll", [true, false]),
            ("/wh/hr", "/wh/hr", [true, false]),
            ("/odd/", "/odd/", [true, false]),
            ("", "", [true, false]),
            ("", "/wh/hr/pay", [false, false]),
            ("/wh/hr/other", "/wh/hr/pay", [false, false]),
        ] {
            let url = |key: &str| format!("s3://pay{key}");
            let metadata_file = url(&format!("{folder}/metadata/1.json"));
            let own = OwnFolder::new(&"hr.pay".parse().unwrap(), &metadata_file, &url(location));
            let found = ["data/a=1/f", "imports/data/f"].map(|file| {
                let file = Location::parse(&url(&format!("{folder}/{file}"))).unwrap();
                own.as_ref().unwrap().gives_rows_of(&file)
            });
            assert_eq!(found, gives, "{folder} {location}");
            let accepted = ["data/a=1/f", "imports/data/f"].map(|file| {
                let parts = own.as_ref().unwrap().parts();
                parts.all.iter().any(|it| crate::is_within(&url(&format!("{folder}/{file}")), it))
            });
            assert_eq!(accepted, gives, "{folder} {location}");
        }
    }
}
