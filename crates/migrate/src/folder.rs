//! An index's folder is `<parent>/<table's first name>-<table's UUID>/<index's id>`.

use lakepin_blocks::ObjectId;
use lakepin_lake::{Table, TableName};

pub(crate) fn id_of(folder: &str) -> Option<ObjectId> {
    folder.rsplit('/').next()?.parse().ok()
}

/// Whether it was made for a table with the UUID of `table`.
pub(crate) fn is_for(folder: &str, table: &Table) -> bool {
    let uuid = table.metadata.uuid().to_string();
    folder.rsplit('/').nth(1).is_some_and(|name| name.ends_with(&uuid))
}

/// Whether it was made for a table of this `name`, in any namespace.
pub(crate) fn is_named_for(folder: &str, name: &TableName) -> bool {
    let plain = name.name.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' });
    let first_name = folder.rsplit('/').nth(1).and_then(|it| it.split('-').next());
    first_name.is_some_and(|first| first.chars().eq(plain.take(100)))
}

pub(crate) fn marker_beside(folder: &str, table: &Table) -> String {
    let parent = folder.rsplitn(3, '/').last().unwrap_or_default();
    format!("{parent}/{}.json", table.metadata.uuid())
}
