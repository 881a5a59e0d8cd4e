//! The folders that an operator has accepted for a table's index.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::location::Location;
use crate::{Error, Result};

/// Where an index may read its table's files. A local folder is named without links, so a link that
/// later takes its place leads outside.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TableFolders {
    /// These may hold any of its files.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub all: BTreeSet<String>,
    /// These may hold its manifests, but no rows.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub metadata: BTreeSet<String>,
}

impl TableFolders {
    /// Accepts a `folder` for all files, unless one around it has been.
    pub fn add(&mut self, folder: &str) -> Result<()> {
        let place = parse_folder(folder)?.without_links();
        if !places(&self.all).any(|known| place.is_within(&known)) {
            self.retain(|known| !known.is_within(&place));
            self.all.insert(spelling(folder, &place));
        }
        Ok(())
    }

    /// Removes `folder` and those within it. Says whether there was any.
    pub fn remove(&mut self, folder: &str) -> Result<bool> {
        let (place, before) = (parse_folder(folder)?, self.clone());
        let real = place.without_links();
        self.retain(|known| !known.is_within(&place) && !known.is_within(&real));
        Ok(*self != before)
    }

    fn retain(&mut self, stays: impl Fn(&Location) -> bool) {
        for folders in [&mut self.all, &mut self.metadata] {
            folders.retain(|folder| Location::parse(folder).is_ok_and(|it| stays(&it)));
        }
    }
}

/// A folder that the operator has named.
pub(super) fn parse_folder(folder: &str) -> Result<Location> {
    if !folder.contains(":/") && !folder.starts_with('/') {
        let remedy = "write s3://bucket/folder or an absolute path";
        return Err(Error::Config(format!("the location {folder:?} is relative: {remedy}")));
    }
    Location::parse(folder).map_err(|cause| Error::Config(cause.to_string()))
}

pub(super) fn places(folders: &BTreeSet<String>) -> impl Iterator<Item = Location> {
    folders.iter().filter_map(|folder| Location::parse(folder).ok())
}

/// How to name `place`, to which `folder` leads.
pub(super) fn spelling(folder: &str, place: &Location) -> String {
    match place.local() {
        Some(path) => path.to_string_lossy().into_owned(),
        None => folder.strip_suffix('/').unwrap_or(folder).to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_stands_for_those_within_it() {
        let mut folders = TableFolders::default();
        folders.metadata.insert("s3://lake/t/metadata".into());
        for folder in ["s3://lake/t/data", "s3://lake/t2", "s3://lake/t/", "s3a://lake/t/more"] {
            folders.add(folder).unwrap();
        }
        assert_eq!(Vec::from_iter(&folders.all), ["s3://lake/t", "s3://lake/t2"]);
        assert!(folders.metadata.is_empty() && folders.add("relative").is_err());
        assert!(!folders.remove("s3://lake/t/data").unwrap());
        assert!(folders.remove("s3://lake").unwrap() && folders.all.is_empty());
    }
}
