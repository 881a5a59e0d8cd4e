//! Columns that have taken a dropped one's place, but that a data file holds with another type.
//!
//! A name mapping gives such a column the dropped one's values in imported files. Nobody asked for it
//! to be indexed, so it must not stop the others. Versions go without it while they have that file.

use itertools::Itertools;
use lakepin_lake::Table;
use lakepin_version::{ColumnsDigest, Definition};

use crate::error::Misfit;
use crate::plan::contents::Contents;
use crate::{Error, Result};

/// The columns that tries have failed on.
#[derive(Clone, Default)]
pub struct LeftOut {
    misfits: Vec<Misfit>,
    /// How the table was read then. Another schema or mapping may fit.
    columns: Option<ColumnsDigest>,
}

impl LeftOut {
    /// The `definition` without them, for a try on `table`.
    pub fn applied_to(&mut self, table: &Table, definition: &Definition) -> Definition {
        let columns = ColumnsDigest::current(table);
        if self.columns != columns {
            *self = Self { misfits: Vec::new(), columns };
        }
        definition.without_heirs(self.misfits.iter().map(|it| it.field).collect())
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.misfits.is_empty()
    }

    /// Leaves out the column that `error` is about, unless it is declared. Tells whether that is news.
    pub fn learn_from(&mut self, error: &Error, definition: &Definition) -> bool {
        let Error::Mistyped(misfit) = error else { return false };
        let is_news = !definition.columns.fields().contains(&misfit.field)
            && self.misfits.iter().all(|known| known.field != misfit.field);
        if is_news {
            tracing::warn!(%error, "trying without a column that cannot be read");
            self.misfits.push(misfit.clone());
        }
        is_news
    }

    /// Whether a version with these `contents` lacks one of the files, and so may take its column.
    pub async fn may_fit(&self, contents: &Contents) -> Result<bool> {
        let files = self.misfits.iter().map(|it| it.file.clone()).unique().collect_vec();
        let count = files.len();
        Ok(count > 0 && Box::pin(contents.files().find(files)).await?.len() < count)
    }
}
