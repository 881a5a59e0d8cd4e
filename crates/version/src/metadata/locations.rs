//! Where a table and the folders of its indexes lie.

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Table, home_of_file, is_within};

/// The location of `table`, and the earlier ones that its metadata log shows, or also its snapshots.
pub(crate) fn homes_of(table: &Table, by_snapshots: bool) -> Vec<String> {
    let metadata = &table.metadata;
    let logged = metadata.metadata_log().iter().map(|entry| entry.metadata_file.as_str());
    let lists = metadata.notable_snapshots().map(|it| it.manifest_list()).filter(|_| by_snapshots);
    let earlier = logged.chain(lists).filter_map(home_of_file);
    [metadata.location()].into_iter().chain(earlier).dedup().unique().map(str::to_owned).collect()
}

/// The folder that holds the indexes of several tables, the one in `folder` among them.
pub(crate) fn parent_of(folder: &str) -> &str {
    folder.rsplitn(3, '/').last().unwrap_or_default()
}

/// Whether two locations differ at most in their spelling.
pub(crate) fn is_same_place(a: &str, b: &str) -> bool {
    is_within(a, b) && is_within(b, a)
}

/// Whether `location` is the folder of an index of a table with the UUID of `table`. It is not if only
/// the properties were copied from another table.
pub(crate) fn is_folder_of(table: &Table, location: &str) -> bool {
    location.rsplit_once('/').is_some_and(|(parent, id)| {
        parent.ends_with(&table.metadata.uuid().to_string()) && id.parse::<ObjectId>().is_ok()
    })
}
