//! Keeps our commits from making a REST server delete a file that another table points at.
//!
//! With `write.metadata.delete-after-commit.enabled`, the server deletes the metadata file that each
//! commit pushes off the table's log. A registered copy or a cloned catalog shares that log with its
//! original, and nothing in it need show that it is one. But an original that nobody writes to points
//! at the file of the last snapshot or at a later one, so no commit of ours may push those off.

use iceberg::spec::TableMetadata;

use super::metadata_file::property_is;
use crate::{Error, Result};

const DELETES: &str = "write.metadata.delete-after-commit.enabled";
const LENGTH: &str = "write.metadata.previous-versions-max";
const DEFAULT_LENGTH: usize = 100;

/// Whether a server deletes the files that commits push off this table's log.
pub(super) fn deletes_files(table: &TableMetadata) -> bool {
    property_is(table, DELETES, "true")
}

/// Fails if the log has no room for a commit. Indexers leave half of the room to commands.
pub(super) fn check_room(table: &TableMetadata, is_command: bool) -> Result<()> {
    let length = table.properties().get(LENGTH).and_then(|length| length.trim().parse().ok());
    let length = length.map_or(DEFAULT_LENGTH, |length: i64| length.max(1) as usize);
    let room = if is_command { length } else { length.div_ceil(2) };
    let written_at_ms = table.snapshots().map(|snapshot| snapshot.timestamp_ms()).max();
    let log = table.metadata_log().iter();
    let used = log.filter(|entry| Some(entry.timestamp_ms) >= written_at_ms).count();
    if !deletes_files(table) || used < room {
        return Ok(());
    }
    Err(Error::Denied(format!(
        "after {used} commits with no new snapshot, more could make the catalog delete a metadata \
         file that a copy shares with its original: raise {LENGTH}, or turn off {DELETES}"
    )))
}
