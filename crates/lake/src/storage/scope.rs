//! Where the files of a table may lie.
//!
//! A table's writers choose every location in its metadata, its manifests and its properties, and
//! we would follow them with our own credentials. So the limits come only from the catalog and the
//! operator.

use super::location::Location;
use crate::{Error, Result};

/// The name of the folder, beside a table's, that holds indexes by default.
const INDEXES: &str = "_lakepin";

/// What the operator lets every table use, beside its own folder.
#[derive(Debug, Default)]
pub struct Allowed {
    folders: Vec<Location>,
    /// Whether the rest of a table's own bucket is closed to it.
    is_strict: bool,
}

impl Allowed {
    /// With no `folders`, a table may use the whole bucket that holds its metadata. The word `none`
    /// names no folder, and so leaves it only its own.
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
        let named = folders.iter().map(|folder| folder.trim()).filter(|folder| *folder != "none");
        let parsed = named.chain(index_location).map(parse).collect::<Result<_>>()?;
        Ok(Self { folders: parsed, is_strict: !folders.is_empty() })
    }
}

/// The folders that may be read and written for one table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Scope(Vec<Location>);

impl Scope {
    /// The scope of the table whose `metadata_file` the catalog names, and for which it has `vended`
    /// credentials.
    pub fn new<'a>(
        metadata_file: &str,
        vended: impl Iterator<Item = &'a str>,
        allowed: &Allowed,
    ) -> Self {
        let holder = metadata_file.rsplit_once('/').map_or(".", |(folder, _)| folder);
        let table = holder.strip_suffix("/metadata").unwrap_or(holder);
        let mut folders = allowed.folders.clone();
        if let Ok(table) = Location::parse(table) {
            let bucket = Location { stem: None, path: Default::default(), ..table.clone() };
            folders.push(if allowed.is_strict { table } else { bucket });
        }
        folders.extend(indexes_beside(table).and_then(|folder| Location::parse(&folder).ok()));
        let vended = vended.filter(|prefix| prefix.contains("://"));
        folders.extend(vended.filter_map(|prefix| Location::parse(prefix).ok()));
        Self(folders)
    }

    /// Refuses a `location`, spelled as `spelled`, that lies outside.
    pub fn check(&self, location: &Location, spelled: &str) -> Result<()> {
        if self.0.iter().any(|folder| location.is_within(folder)) {
            return Ok(());
        }
        Err(Error::Unreadable(format!(
            "{spelled} lies outside the locations that this table may use. If it belongs there, \
             name its folder in --allow-location for every lakepin process"
        )))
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
