//! The few folders in which a version's data files lie.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Beyond this many, the deepest folders are counted with their parents.
const MOST_FOLDERS: usize = 32;

/// Lets every node see at once that a version has files where its table may have none. The owners of
/// a segment judge each of its files too.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders {
    /// The most slashes in a folder's name, once there were too many folders.
    depth: Option<usize>,
    by_name: BTreeMap<String, FolderTally>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct FolderTally {
    files: u64,
    /// A location that is judged as one of those files is.
    example: Option<String>,
}

impl Folders {
    /// Locations that stand for the files. If one is refused, so is some file.
    pub fn examples(&self) -> impl Iterator<Item = &str> {
        self.by_name.values().filter_map(|folder| folder.example.as_deref())
    }

    /// The folders that also stand for their subfolders, of which the examples tell nothing.
    pub fn summarized(&self) -> impl Iterator<Item = &str> {
        let names = self.by_name.keys().map(String::as_str);
        names.filter(|name| self.depth == Some(name.matches('/').count()))
    }

    /// Counts a new file.
    pub fn add(&mut self, location: &str) {
        let folder = self.by_name.entry(folder_of(location, self.depth).into()).or_default();
        folder.files += 1;
        folder.example.get_or_insert_with(|| location.into());
        self.shorten();
    }

    /// Counts all the files of `others`.
    pub fn add_all(&mut self, others: Self) {
        self.regroup(self.depth.into_iter().chain(others.depth).min(), others.by_name);
        self.shorten();
    }

    fn shorten(&mut self) {
        while self.by_name.len() > MOST_FOLDERS {
            let deepest = self.by_name.keys().map(|name| name.matches('/').count()).max();
            self.regroup(deepest.map(|depth| depth - 1), BTreeMap::new());
        }
    }

    /// Counts its folders and `more` with their parents at a `depth`.
    fn regroup(&mut self, depth: Option<usize>, more: BTreeMap<String, FolderTally>) {
        self.depth = depth;
        for (name, inner) in std::mem::take(&mut self.by_name).into_iter().chain(more) {
            let outer = self.by_name.entry(folder_of(&name, depth).into()).or_default();
            outer.files += inner.files;
            outer.example = outer.example.take().or(inner.example);
        }
    }

    /// Counts those files no longer that an earlier copy of it had `before` some removals, and lacks `after`.
    pub fn lose_as(&mut self, before: &Self, after: &Self) {
        self.by_name.retain(|name, own| {
            let (before, after) =
                (&before.by_name[name], after.by_name.get(name).cloned().unwrap_or_default());
            own.files -= before.files - after.files;
            if after.example != before.example {
                own.example = after.example;
            }
            own.files > 0
        });
    }

    /// Counts a file no longer.
    pub fn remove(&mut self, location: &str) {
        let name = folder_of(location, self.depth);
        let Some(folder) = self.by_name.get_mut(name) else { return };
        folder.files -= 1;
        if folder.files == 0 {
            self.by_name.remove(name);
        } else if folder.example.as_deref() == Some(location) {
            let has_subfolders = self.depth == Some(name.matches('/').count());
            folder.example = (!has_subfolders).then(|| format!("{name}*"));
        }
    }
}

/// The start of `location` up to its last slash, or to that at the `depth`.
fn folder_of(location: &str, depth: Option<usize>) -> &str {
    let last = location.match_indices('/').take(depth.unwrap_or(usize::MAX)).last();
    &location[..last.map_or(0, |(at, _)| at + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_foreign_folder_shows_among_many_partitions_for_as_long_as_it_has_a_file() {
        let mut folders = Folders::default();
        let shows =
            |folders: &Folders| folders.examples().any(|it| it.starts_with("s3://b/other/"));
        (0..1000).for_each(|day| folders.add(&format!("s3://b/own/data/day={day}/0.parquet")));
        let foreign = ["s3://b/other/1.parquet", "s3://b/other/2.parquet"];
        foreign.iter().for_each(|file| folders.add(file));
        for file in foreign {
            assert!(shows(&folders) && folders.examples().count() == 2);
            folders.remove(file);
        }
        assert!(!shows(&folders));
    }
}
