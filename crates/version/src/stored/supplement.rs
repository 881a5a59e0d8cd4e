//! The filter and text columns that a segment or a level has gained since it was built.

use lakepin_segment::Columns;
use serde::{Deserialize, Serialize};

/// The index of the columns that one alter added or changed. It overrides whatever was built for
/// those columns before.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Supplement<T> {
    /// Those of its columns that the version still needs it for.
    pub columns: Columns,
    /// Its objects.
    pub stored: T,
}

/// Drops the `supplements` that have none of `columns`.
pub(crate) fn keep_only<T>(supplements: &mut Vec<Supplement<T>>, columns: &Columns) {
    supplements.retain_mut(|supplement| {
        supplement.columns = supplement.columns.shared_with(columns);
        !supplement.columns.is_empty()
    });
}
