//! Where the files of a table may lie.
//!
//! A table's writers choose every location in its metadata, its manifests and its properties, and
//! we would follow them with our own credentials. So the limits come only from the catalog and the
//! operator.

use std::sync::Arc;

use uuid::Uuid;

use super::homes::{Home, Neighbourhood, Readers, folder_of};
use super::location::Location;
use super::place::Place;
use crate::{Error, Result, TableName};

/// The name of the folder, beside a table's, that holds indexes by default.
const INDEXES: &str = "_lakepin";

/// What the operator lets every table use, beside its own folder.
#[derive(Debug, Default)]
pub struct Allowed {
    folders: Vec<Location>,
    index_location: Option<Location>,
    /// Whether an index may lie only where the operator's settings say.
    is_strict: bool,
}

impl Allowed {
    /// The word `none` names no folder, and leaves an index no other place than the usual ones.
    pub fn new(folders: &[String], index_location: Option<&str>) -> Result<Self> {
        let parse = |folder: &str| {
            if !folder.contains(":/") && !folder.starts_with('/') {
                let remedy = "write s3://bucket/folder or an absolute path";
                return Err(Error::Config(format!(
                    "the location {folder:?} is relative: {remedy}"
                )));
            }
            Location::parse(folder).map_err(|cause| Error::Config(cause.to_string()))
        };
        let is_strict = folders.iter().any(|folder| folder.trim() == "none");
        let named = folders.iter().map(|folder| folder.trim()).filter(|folder| *folder != "none");
        let folders = named.map(parse).collect::<Result<_>>()?;
        Ok(Self { folders, index_location: index_location.map(parse).transpose()?, is_strict })
    }
}

/// What a file is wanted for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// For its rows, which queries may then show.
    Rows,
    /// For anything else, such as a manifest or a part of an index.
    Other,
}

/// The folders that may be read and written for one table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Scope {
    pub folders: Folders,
    /// None if all tables have the same readers.
    pub neighbourhood: Option<Neighbourhood>,
}

/// Each is without links.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Folders {
    /// The one whose `metadata/` holds the file that the catalog names.
    own: Option<Location>,
    /// Those that the catalog vends credentials for.
    vended: Vec<Location>,
    allowed: Vec<Location>,
    /// Tables may lie under these too, so they give no rows.
    indexes: Vec<Location>,
    /// The table's UUID, if its index may be any folder in its own bucket that is named so. An
    /// `--index-location` then needs to be given only once.
    index_name: Option<String>,
}

/// Where a table's files may lie, as of one moment. Equal ones judge alike.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Confines(pub(super) Arc<Scope>);

impl Confines {
    /// Why the table's readers may not see the rows of this file, in words that name no other table.
    pub fn objection_to(&self, location: &str) -> Option<String> {
        let objection = match Location::parse(location) {
            Ok(parsed) => self.0.objection(&parsed.without_links(), Purpose::Rows)?,
            Err(error) => return Some(error.to_string()),
        };
        Some(match objection {
            Objection::Outside => format!("{location} {OUTSIDE}. {REMEDY}"),
            Objection::Rival(_) | Objection::Nested => {
                "the snapshot has files that may be another table's: `lakepin doctor` names them"
                    .into()
            }
        })
    }
}

enum Objection<'a> {
    Outside,
    Rival(&'a TableName),
    Nested,
}

const OUTSIDE: &str = "lies outside the locations that this table may use";
const REMEDY: &str =
    "If it belongs there, name its folder in --allow-location for every lakepin process";

impl Folders {
    /// Those of the table whose `metadata_file` the catalog names, and for which it has `vended`
    /// credentials.
    pub fn new<'a>(
        metadata_file: &str,
        uuid: Option<Uuid>,
        vended: impl Iterator<Item = &'a str>,
        allowed: &Allowed,
    ) -> Self {
        let parse = |folder: &str| Some(Location::parse(folder).ok()?.without_links());
        let table = folder_of(metadata_file);
        let beside = indexes_beside(table).and_then(|folder| parse(&folder));
        Self {
            own: parse(table),
            index_name: uuid.filter(|_| !allowed.is_strict).map(|uuid| uuid.to_string()),
            vended: vended.filter(|prefix| prefix.contains("://")).filter_map(parse).collect(),
            allowed: allowed.folders.iter().map(Location::without_links).collect(),
            indexes: allowed
                .index_location
                .iter()
                .map(Location::without_links)
                .chain(beside)
                .collect(),
        }
    }

    fn for_rows(&self) -> impl Iterator<Item = &Location> {
        self.own.iter().chain(&self.vended).chain(&self.allowed)
    }

    fn may_be_of_index(&self, file: &Location) -> bool {
        let is_in_own_bucket = self.own.as_ref().is_some_and(|own| own.bucket == file.bucket);
        let is_named = |name: &String| file.parts().any(|part| part.contains(name));
        self.indexes.iter().any(|folder| file.is_within(folder))
            || (is_in_own_bucket && self.index_name.as_ref().is_some_and(is_named))
    }

    /// The scope of `table`, without the files in `homes` that its readers may not see.
    pub fn among(self, table: (&TableName, Uuid), homes: &[Home], readers: &Readers) -> Scope {
        let reach: Vec<_> = self.for_rows().map(Place::of).collect();
        let folder = self.own.as_ref().map_or_else(Place::nowhere, Place::of);
        let neighbourhood = Some(Neighbourhood::new(table, folder, &reach, homes, readers));
        Scope { folders: self, neighbourhood }
    }
}

impl Scope {
    /// Refuses a `location`, spelled as `spelled`, that the table may not use for this `purpose`.
    pub fn check(&self, location: &Location, spelled: &str, purpose: Purpose) -> Result<()> {
        let real = location.without_links();
        let Some(objection) = self.objection(&real, purpose) else { return Ok(()) };
        let link = real.local().filter(|_| real != *location);
        let link = link.map(|real| format!(", which leads to {},", real.display()));
        let objection = match objection {
            Objection::Outside => OUTSIDE.into(),
            Objection::Rival(table) => format!(
                "lies in the folder of {table}, which the access policy closes to readers of this table"
            ),
            Objection::Nested => "lies in the folder of another table".into(),
        };
        Err(Error::Unreadable(format!(
            "{spelled}{} {objection}. {REMEDY}",
            link.unwrap_or_default()
        )))
    }

    fn objection(&self, file: &Location, purpose: Purpose) -> Option<Objection<'_>> {
        let holds = |folder: &Location| file.is_within(folder);
        if purpose == Purpose::Other && self.folders.may_be_of_index(file) {
            return None;
        }
        if !self.folders.for_rows().any(holds) {
            return Some(Objection::Outside);
        }
        let (neighbourhood, place) = (self.neighbourhood.as_ref()?, Place::of(file));
        let allowed: Vec<_> =
            self.folders.allowed.iter().filter(|it| holds(it)).map(Place::of).collect();
        match neighbourhood.rival_for(&place, &allowed) {
            Some(table) => Some(Objection::Rival(table)),
            None => {
                (allowed.is_empty() && neighbourhood.is_nested(&place)).then_some(Objection::Nested)
            }
        }
    }
}

/// The default folder for the index of the table at `table`, unless that fills a whole bucket. It
/// never holds `//`, since such a folder cannot be listed.
pub fn indexes_beside(table: &str) -> Option<String> {
    let start = table.find("://").map_or(0, |at| at + "://".len());
    let (root, path) = table[start..].split_once('/')?;
    let mut parts: Vec<_> = path.split('/').filter(|part| !part.is_empty()).collect();
    *parts.last_mut()? = INDEXES;
    Some(format!("{}{root}/{}", &table[..start], parts.join("/")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether `table`, which lies at `folder`, may show `file` beside the table at `other`. The
    /// readers of a namespace may read all its tables.
    fn may_show(
        (table, folder): (&str, &str),
        other: &Home,
        allowed: &Allowed,
        file: &str,
    ) -> bool {
        let readers: Readers = Arc::new(|a, b| a.namespace == b.namespace);
        let folders =
            Folders::new(&format!("{folder}/metadata/1.json"), None, [].into_iter(), allowed);
        let table = (&table.parse().unwrap(), Uuid::nil());
        let scope = folders.among(table, std::slice::from_ref(other), &readers);
        scope.check(&Location::parse(file).unwrap(), file, Purpose::Rows).is_ok()
    }

    fn home(table: &str, folder: &str) -> Home {
        let mut home = Home::new(table.parse().unwrap());
        home.add_location(folder);
        home
    }

    /// Whether each of two tables may read `file`.
    fn may_read(tables: [(&str, &str); 2], is_copy: bool, file: &str) -> [bool; 2] {
        let url = |key: &str| format!("s3://lake/{key}").trim_end_matches('/').to_owned();
        [0, 1].map(|it| {
            let ((ours, folder), (theirs, their_folder)) = (tables[it], tables[1 - it]);
            let mut other = home(theirs, &url(their_folder));
            other.uuid = is_copy.then(Uuid::nil);
            may_show((ours, &url(folder)), &other, &Allowed::default(), &url(file))
        })
    }

    #[test]
    fn a_write_path_is_its_tables_unless_it_lies_around_anothers_standard_folders() {
        for (path, ours, file, is_ours) in [
            ("objects/pay", "objects", "objects/pay/f", false),
            ("objects/pay", "objects/pay", "objects/pay/a=1/f", false),
            ("objects/pay", "objects/pay/a=1", "objects/pay/a=1/f", false),
            ("x/data", "x", "x/data/f", false),
            ("x/data/pay", "x", "x/data/pay/f", false),
            ("objects", "objects/t", "objects/t/data/f", true),
        ] {
            let [path, ours, file] = [path, ours, file].map(|key| format!("s3://lake/{key}"));
            let mut other = home("hr.pay", "s3://lake/hr/pay");
            other.add_write_path(&path);
            let found = may_show(("arms.t", &ours), &other, &Allowed::default(), &file);
            assert_eq!(found, is_ours, "{path} {ours}");
        }
    }

    #[test]
    fn a_folder_that_is_named_after_a_table_is_its_own_wherever_it_lies_now() {
        for other in [home("hr.pay", "s3://lake/moved"), Home::new("hr.*".parse().unwrap())] {
            for ours in ["s3://lake/hr.db/pay", "s3://lake/hr.db/pay/data"] {
                let file = "s3://lake/hr.db/pay/data/f";
                assert!(!may_show(("arms.t", ours), &other, &Allowed::default(), file));
            }
        }
    }

    #[test]
    fn no_spelling_of_an_azure_account_hides_a_neighbour() {
        let other = home("hr.pay", "abfss://lake@a.dfs.core.windows.net/p");
        for ours in ["abfss://lake/p", "wasbs://lake@b.blob.core.windows.net/p"] {
            let file = format!("{ours}/data/f");
            assert!(!may_show(("arms.t", ours), &other, &Allowed::default(), &file));
        }
    }

    #[test]
    fn a_folder_around_another_table_opens_none_of_its_files() {
        let (ours, other) = (("arms.t", "s3://lake/arms/t"), home("hr.pay", "s3://lake/p"));
        let allowing = |folder: &str| Allowed::new(&[folder.into()], None).unwrap();
        let for_indexes = Allowed::new(&[], Some("s3://lake")).unwrap();
        for (allowed, file, is_shown) in [
            (allowing("s3://lake"), "s3://lake/imports/f", true),
            (allowing("s3://lake"), "s3://lake/p/data/f", false),
            (allowing("s3://lake/p"), "s3://lake/p/data/f", true),
            (for_indexes, "s3://lake/imports/f", false),
        ] {
            assert_eq!(may_show(ours, &other, &allowed, file), is_shown, "{allowed:?} {file}");
        }
    }

    #[test]
    fn no_choice_of_folder_opens_the_files_of_a_table_with_other_readers() {
        for (theirs, ours, file, expected) in [
            ("hr/pay", "hr", "hr/pay/data/a=1/f", [true, false]),
            ("hr/pay", "hr", "hr/data/f", [false, true]),
            ("hr/pay", "hr/pay/data", "hr/pay/data/f", [true, false]),
            ("data/pay", "", "data/pay/data/f", [true, false]),
            ("hr/data", "hr", "hr/data/data/f", [true, false]),
            ("hr/pay", "hr", "hr/pay/imported/f", [false, false]),
            ("hr/pay", "hr/pay", "hr/pay/data/f", [false, false]),
            ("hr/pay", "hr/pay2", "hr/pay/imported/f", [true, false]),
            ("hr/pay", "old", "old/dropped/data/f", [false, false]),
        ] {
            let found = may_read([("hr.pay", theirs), ("arms.t", ours)], false, file);
            assert_eq!(found, expected, "{ours} {file}");
        }
    }

    #[test]
    fn a_folder_is_shared_among_equal_readers_and_kept_from_a_copy_with_others() {
        for folder in ["hr/pay", "wh/hr.db/pay", "hr/pay-0123456789abcdef0123456789abcdef"] {
            let with = |other, is_copy| {
                may_read(
                    [("hr.pay", folder), (other, folder)],
                    is_copy,
                    &format!("{folder}/data/f"),
                )
            };
            assert_eq!([with("hr.old", false), with("hr.copy", true)], [[true; 2]; 2]);
            assert_eq!(with("arms.pay", true), [true, false]);
        }
    }

    #[test]
    fn indexes_lie_beside_the_table() {
        for (table, beside) in [
            ("s3://lake/db/t", Some("s3://lake/db/_lakepin")),
            ("s3://lake//db//t/", Some("s3://lake/db/_lakepin")),
            ("s3://lake/t", Some("s3://lake/_lakepin")),
            ("s3://lake", None),
            ("s3://lake/", None),
            ("file:///data/t", Some("file:///data/_lakepin")),
            ("file:/data/t", Some("file:/data/_lakepin")),
            ("/data/t", Some("/data/_lakepin")),
        ] {
            assert_eq!(indexes_beside(table).as_deref(), beside, "{table}");
        }
    }
}
