//! Where the files of a table may lie.
//!
//! A table's writers choose every location in its metadata, its manifests and its properties, and
//! we would follow them with our own credentials. So the limits come only from the operator, who
//! accepts the folders of each index. A table without one reaches where the catalog shows it.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use uuid::Uuid;

use super::accepted::{TableFolders, parse_folder, places, spelling};
use super::homes::{Neighbourhood, Neighbours};
use super::location::Location;
use super::own_folder::{OwnFolder, folder_of};
use super::place::CanonicalPath;
use super::readers::Readers;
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
        let is_strict = folders.iter().any(|folder| folder.trim() == "none");
        let named = folders.iter().map(|folder| folder.trim()).filter(|folder| *folder != "none");
        let folders = named.map(parse_folder).collect::<Result<_>>()?;
        Ok(Self {
            folders,
            index_location: index_location.map(parse_folder).transpose()?,
            is_strict,
        })
    }
}

/// What is known of all tables.
#[derive(Default)]
pub(super) struct Surroundings {
    /// None if all tables have the same readers.
    pub readers: Option<Readers>,
    pub neighbours: Mutex<Arc<Neighbours>>,
}

impl Surroundings {
    /// The scope of a table, and until when it is assured.
    pub fn scope(&self, folders: Folders, name: &TableName) -> (AllowedFolders, Option<Instant>) {
        let Some(readers) = &self.readers else {
            return (AllowedFolders { folders, neighbourhood: None }, None);
        };
        let neighbours = self.neighbours.lock().clone();
        (folders.among(name, &neighbours, readers), neighbours.valid_until)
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
#[derive(Debug, PartialEq, Eq)]
pub(super) struct AllowedFolders {
    pub folders: Folders,
    /// None if all tables have the same readers.
    pub neighbourhood: Option<Neighbourhood>,
}

/// Each is without links.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Folders {
    own: Option<OwnFolder>,
    /// Those that the catalog vends credentials for, each with its name.
    vended: Vec<(Location, String)>,
    /// Those of its index, which take the place of both.
    accepted: Option<Accepted>,
    allowed: Vec<Location>,
    /// Tables may lie under these too, so they give no rows.
    indexes: Vec<Location>,
    /// The table's UUID, which the name of its index's folder holds.
    index_name: Option<String>,
    /// If not, a folder of that name need not lie in a `_lakepin`, so that an `--index-location` in
    /// the table's bucket needs to be given only once.
    is_strict: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Accepted {
    named: TableFolders,
    all: Vec<Location>,
    metadata: Vec<Location>,
}

/// Where a table's files may lie, as of one moment. Equal ones judge alike.
#[derive(Debug, Clone)]
pub struct Confines {
    scope: Arc<AllowedFolders>,
    /// None if no policy could change a verdict.
    policy_edition: Option<u64>,
}

impl PartialEq for Confines {
    fn eq(&self, other: &Self) -> bool {
        let are_alike = |ours: &AllowedFolders, theirs: &AllowedFolders| {
            let [near, their_near] = [ours, theirs].map(|it| it.neighbourhood.as_ref());
            ours.folders == theirs.folders
                && near.map(Neighbourhood::near) == their_near.map(Neighbourhood::near)
        };
        self.policy_edition == other.policy_edition
            && (Arc::ptr_eq(&self.scope, &other.scope) || are_alike(&self.scope, &other.scope))
    }
}

impl Confines {
    pub(super) fn new(scope: Arc<AllowedFolders>) -> Self {
        let crowded = scope.neighbourhood.as_ref().filter(|it| !it.near().is_empty());
        Self { policy_edition: crowded.map(Neighbourhood::edition), scope }
    }

    /// Why the table's readers may not see the rows of this file, in words that name no other table.
    pub fn objection_to(&self, location: &str) -> Option<String> {
        let objection = match Location::parse(location) {
            Ok(parsed) => self.scope.objection(&parsed.without_links(), Purpose::Rows)?,
            Err(error) => return Some(error.to_string()),
        };
        Some(match objection {
            Objection::Outside => format!("{location} {OUTSIDE}. {REMEDY}"),
            Objection::Rival(_) | Objection::Nested => FOREIGN.into(),
        })
    }

    /// Whether every file in `folder`, whose name ends with a slash, or further down is sure to pass.
    pub fn allow_all_in(&self, folder: &str) -> bool {
        // Under a policy, another table may lie in any subfolder.
        self.scope.neighbourhood.is_none() && self.objection_to(&format!("{folder}*")).is_none()
    }

    /// The `complaint` of another process about a table, in words that name no other table.
    pub fn for_readers(complaint: String) -> String {
        if complaint.contains(CLOSED) { FOREIGN.into() } else { complaint }
    }
}

enum Objection {
    Outside,
    Rival(TableName),
    Nested,
}

const FOREIGN: &str =
    "the snapshot has files that may be another table's: `lakepin doctor` names them";
const CLOSED: &str = "which the access policy closes to readers of this table";
const OUTSIDE: &str = "lies outside the locations that this table may use";
const REMEDY: &str = "If it belongs there, as after a move or a replace of the table, accept its folder \
     with `lakepin index folders TABLE --add FOLDER`, or for all tables with --allow-location";

impl Folders {
    /// Those of the table whose `metadata_file` the catalog names, and for which it has `vended`
    /// credentials. That file gives its `uuid` and its `location`.
    pub fn new<'a>(
        (table, uuid): (&TableName, Option<Uuid>),
        metadata_file: &str,
        location: &str,
        vended: impl Iterator<Item = &'a str>,
        allowed: &Allowed,
    ) -> Self {
        let parse = |folder: &str| Some(Location::parse(folder).ok()?.without_links());
        let named = |folder| parse(folder).map(|place| (place.clone(), spelling(folder, &place)));
        let beside = indexes_beside(folder_of(metadata_file)).and_then(|folder| parse(&folder));
        Self {
            own: OwnFolder::new(table, metadata_file, location),
            index_name: uuid.map(|uuid| uuid.to_string()),
            is_strict: allowed.is_strict,
            vended: vended.filter(|prefix| prefix.contains("://")).filter_map(named).collect(),
            accepted: None,
            allowed: allowed.folders.iter().map(Location::without_links).collect(),
            indexes: allowed
                .index_location
                .iter()
                .map(Location::without_links)
                .chain(beside)
                .collect(),
        }
    }

    fn own(&self) -> Option<&Location> {
        self.own.as_ref().map(|own| &own.folder)
    }

    /// The same with other `accepted` folders.
    pub fn accepting(&self, accepted: Option<TableFolders>) -> Self {
        let accepted = accepted.map(|named| {
            let [all, metadata] = [&named.all, &named.metadata].map(|it| places(it).collect());
            Accepted { named, all, metadata }
        });
        Self { accepted, ..self.clone() }
    }

    pub fn accepted(&self) -> Option<TableFolders> {
        self.accepted.as_ref().map(|it| it.named.clone())
    }

    pub fn has_accepted(&self, folders: &Option<TableFolders>) -> bool {
        self.accepted.as_ref().map(|it| &it.named) == folders.as_ref()
    }

    /// Those that it would reach if none were accepted, but for those of every table.
    pub fn present(&self) -> TableFolders {
        let mut folders = self.own.as_ref().map(OwnFolder::parts).unwrap_or_default();
        self.vended.iter().for_each(|(_, name)| _ = folders.add(name));
        folders
    }

    pub fn namesake(&self) -> TableFolders {
        self.own.as_ref().filter(|it| it.is_namesake).map(OwnFolder::parts).unwrap_or_default()
    }

    /// The parts of its own folder that are neither accepted nor allowed.
    pub fn unaccepted(&self) -> Vec<String> {
        let (Some(own), Some(_)) = (&self.own, &self.accepted) else { return Vec::new() };
        let TableFolders { all, metadata } = own.parts();
        let lacks = |folder: &String, purpose| {
            Location::parse(folder).is_ok_and(|place| !self.reach(&place, purpose))
        };
        let metadata = metadata.into_iter().filter(|it| lacks(it, Purpose::Other));
        metadata.chain(all.into_iter().filter(|it| lacks(it, Purpose::Rows))).collect()
    }

    fn all(&self) -> impl Iterator<Item = &Location> {
        let accepted = self.accepted.iter().flat_map(|it| it.all.iter().chain(&it.metadata));
        let vended = self.vended.iter().map(|(place, _)| place);
        self.own().into_iter().chain(vended).chain(accepted).chain(&self.allowed)
    }

    fn reach(&self, file: &Location, purpose: Purpose) -> bool {
        let is_own = |own: &OwnFolder| match purpose {
            Purpose::Rows => own.gives_rows_of(file),
            Purpose::Other => file.is_within(&own.folder),
        };
        let is_own = self.own.as_ref().is_some_and(is_own);
        let holds = |folder: &Location| file.is_within(folder);
        let is_given = match &self.accepted {
            None => is_own || self.vended.iter().any(|(place, _)| holds(place)),
            Some(Accepted { all, .. }) if purpose == Purpose::Rows => all.iter().any(holds),
            // The catalog's own files must be read to learn that the table has moved.
            Some(Accepted { all, metadata, .. }) => {
                all.iter().chain(metadata).any(holds) || (is_own && is_metadata_file(file))
            }
        };
        is_given || self.allowed.iter().any(holds)
    }

    /// An index stays where it was created, so it is known by its name and not by where the table is.
    fn may_be_of_index(&self, file: &Location) -> bool {
        let is_in_bucket_of = |folder: &Location| folder.bucket == file.bucket;
        let is_named = |name: &String| {
            let mut pairs = file.parts().zip(file.parts().skip(1));
            let is_usual = pairs.any(|(parent, part)| parent == INDEXES && part.contains(name));
            (is_usual && self.all().any(is_in_bucket_of))
                || (!self.is_strict
                    && self.own().is_some_and(is_in_bucket_of)
                    && file.parts().any(|part| part.contains(name)))
        };
        self.indexes.iter().any(|folder| file.is_within(folder))
            || self.index_name.as_ref().is_some_and(is_named)
    }

    /// That of the table's own.
    pub fn place(&self) -> CanonicalPath {
        self.own().map_or_else(CanonicalPath::nowhere, CanonicalPath::of)
    }

    /// The scope of `table`, without the files of those `neighbours` that its readers may not see at the time.
    pub fn among(
        self,
        table: &TableName,
        neighbours: &Neighbours,
        readers: &Readers,
    ) -> AllowedFolders {
        let reach: Vec<_> = self.all().map(CanonicalPath::of).collect();
        let neighbourhood =
            Some(Neighbourhood::new(table, self.place(), &reach, neighbours, readers));
        AllowedFolders { folders: self, neighbourhood }
    }
}

impl AllowedFolders {
    /// Refuses a `location`, spelled as `spelled`, that the table may not use for this `purpose`.
    pub fn check(&self, location: &Location, spelled: &str, purpose: Purpose) -> Result<()> {
        let real = location.without_links();
        let Some(objection) = self.objection(&real, purpose) else { return Ok(()) };
        let link = real.local().filter(|_| real != *location);
        let link = link.map(|real| format!(", which leads to {},", real.display()));
        let objection = match objection {
            Objection::Outside => format!("{OUTSIDE}. {REMEDY}"),
            Objection::Rival(table) => format!(
                "lies in the folder of {table}, {CLOSED}. \
                 If they may see its rows, as those of a copy, let them search it. To open \
                 the folder to every table, name it in --allow-location"
            ),
            Objection::Nested => format!("lies in the folder of another table. {REMEDY}"),
        };
        Err(Error::Unreadable(format!("{spelled}{} {objection}", link.unwrap_or_default())))
    }

    fn objection(&self, file: &Location, purpose: Purpose) -> Option<Objection> {
        let holds = |folder: &Location| file.is_within(folder);
        if purpose == Purpose::Other && self.folders.may_be_of_index(file) {
            return None;
        }
        let outside = (!self.folders.reach(file, purpose)).then_some(Objection::Outside);
        let Some(neighbourhood) = &self.neighbourhood else { return outside };
        let allowed: Vec<_> =
            self.folders.allowed.iter().filter(|it| holds(it)).map(CanonicalPath::of).collect();
        let place = CanonicalPath::of(file);
        let is_nested = allowed.is_empty() && neighbourhood.is_nested(&place);
        let rival = neighbourhood.rival_for(&place, &allowed).map(Objection::Rival);
        rival.or(outside).or(is_nested.then_some(Objection::Nested))
    }
}

fn is_metadata_file(file: &Location) -> bool {
    let name = file.parts().last().unwrap_or_default();
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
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
    use crate::storage::Home;

    /// Whether `table`, which lies at `folder`, may show `file` beside the table at `other`. The
    /// readers of a namespace may read all its tables.
    fn may_show(
        (table, folder): (&str, &str),
        other: &Home,
        allowed: &Allowed,
        file: &str,
    ) -> bool {
        let readers: Readers = Arc::new(|a: &TableName, b: &TableName| a.namespace == b.namespace);
        let (table, metadata_file) = (&table.parse().unwrap(), format!("{folder}/metadata/1.json"));
        let folders = Folders::new((table, None), &metadata_file, folder, [].into_iter(), allowed);
        let neighbours = Neighbours { homes: vec![other.clone()], ..Neighbours::default() };
        let scope = folders.among(table, &neighbours, &readers);
        scope.check(&Location::parse(file).unwrap(), file, Purpose::Rows).is_ok()
    }

    fn home(table: &str, folder: &str) -> Home {
        let mut home = Home::new(table.parse().unwrap());
        home.add_location(folder);
        home
    }

    /// Whether each of two tables may read `file`.
    fn may_read(tables: [(&str, &str); 2], file: &str) -> [bool; 2] {
        let url = |key: &str| format!("s3://lake/{key}").trim_end_matches('/').to_owned();
        [0, 1].map(|it| {
            let ((ours, folder), (theirs, their_folder)) = (tables[it], tables[1 - it]);
            let other = home(theirs, &url(their_folder));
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
    fn no_alias_of_a_bucket_hides_a_neighbour() {
        for (ours, theirs, is_shown) in [
            ("lake-ab12-s3alias/p", "lake/p", false),
            ("lake/p", "lake-ab12-s3alias/p", false),
            ("a-s3alias/p", "b.mrap/p", false),
            ("lake-ab12-s3alias/q", "lake/p", true),
            ("pond/p", "lake/p", true),
        ] {
            let (other, ours) = (home("hr.pay", &format!("s3://{theirs}")), format!("s3://{ours}"));
            let file = format!("{ours}/data/f");
            assert_eq!(may_show(("arms.t", &ours), &other, &Allowed::default(), &file), is_shown);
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
            let found = may_read([("hr.pay", theirs), ("arms.t", ours)], file);
            assert_eq!(found, expected, "{ours} {file}");
        }
    }

    #[test]
    fn a_folder_is_shared_among_equal_readers_and_among_no_others() {
        for folder in ["hr/pay", "wh/hr.db/pay", "hr/pay-0123456789abcdef0123456789abcdef"] {
            let file = format!("{folder}/data/f");
            let with = |other| may_read([("hr.pay", folder), (other, folder)], &file);
            assert_eq!([with("hr.old"), with("arms.pay")], [[true; 2], [false; 2]]);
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
