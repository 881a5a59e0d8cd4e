//! Rows of one leaf column, and the reading of them from pages.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Leaf, Values};
use crate::error::{Parsed, ensure};

/// Consecutive entries with the same Dremel levels. A vector is two runs whatever its length, and a
/// page of a flat column without nulls is one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelRun {
    /// The depth of the list that each entry continues. An entry with 0 starts a row.
    pub repetition: u8,
    /// How many optional or repeated ancestors are there. The leaf's maximum means a value.
    pub definition: u8,
    pub count: u32,
}

/// Whole rows of one leaf column.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Cells {
    pub runs: Vec<LevelRun>,
    /// The values that are not null, in the form that [`Values`] hands out.
    pub values: Vec<u8>,
}

impl Cells {
    /// No rows, and room for so many bytes of values.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { runs: Vec::new(), values: Vec::with_capacity(bytes) }
    }

    pub fn append(&mut self, other: &Self) {
        self.runs.extend_from_slice(&other.runs);
        self.values.extend_from_slice(&other.values);
    }
}

impl lakepin_blocks::Weight for Cells {
    fn weight(&self) -> usize {
        self.runs.weight() + self.values.weight()
    }
}

/// A place within one page. Cheap to clone.
#[derive(Clone)]
pub struct PageCursor {
    runs: Arc<Vec<LevelRun>>,
    next_run: usize,
    /// The entries of the next run that are behind.
    used: u32,
    values: Values,
}

impl PageCursor {
    pub fn new(runs: Vec<LevelRun>, values: Values) -> Self {
        Self { runs: Arc::new(runs), next_run: 0, used: 0, values }
    }

    /// See [`Values::copied_bytes`].
    pub fn copied_bytes(&self) -> u64 {
        self.values.copied_bytes()
    }

    /// Moves on until `rows` rows have started and the next one is about to, or the page ends.
    /// Returns the number of rows that started.
    fn read(&mut self, leaf: &Leaf, rows: u32, mut out: Option<&mut Cells>) -> Parsed<u32> {
        let (mut started, mut values) = (0, 0);
        while let Some(&run) = self.runs.get(self.next_run) {
            let mut count = run.count - self.used;
            if run.repetition == 0 {
                count = count.min(rows - started);
                started += count;
            }
            if run.definition == leaf.max_definition {
                values += count as usize;
            }
            if let Some(out) = out.as_deref_mut().filter(|_| count > 0) {
                out.runs.push(LevelRun { count, ..run });
            }
            self.used += count;
            if self.used < run.count {
                break;
            }
            (self.next_run, self.used) = (self.next_run + 1, 0);
        }
        self.values.read(leaf.width(), values, out.map(|out| &mut out.values))?;
        Ok(started)
    }

    fn is_at_end(&self) -> bool {
        self.next_run == self.runs.len()
    }
}

/// Reads whole rows from consecutive pages, also where a row spans several.
pub struct RowReader {
    leaf: Leaf,
    page: Option<PageCursor>,
    /// The rows that are behind, counted from the first that starts in the first page.
    position: u32,
}

impl RowReader {
    pub fn new(leaf: Leaf) -> Self {
        Self { leaf, page: None, position: 0 }
    }

    /// Counts the first row of the first page as this one.
    pub fn starting_at(self, position: u32) -> Self {
        Self { position, ..self }
    }

    /// Appends `rows` to `out`. They must follow those of earlier calls.
    pub fn read(
        &mut self,
        rows: std::ops::Range<u32>,
        out: &mut Cells,
        mut next_page: impl FnMut() -> Parsed<Option<PageCursor>>,
    ) -> Parsed<()> {
        self.advance(rows.start - self.position, None, &mut next_page)?;
        self.advance(rows.end - rows.start, Some(out), &mut next_page)?;
        self.position = rows.end;
        Ok(())
    }

    fn advance(
        &mut self,
        mut rows: u32,
        mut out: Option<&mut Cells>,
        next_page: &mut impl FnMut() -> Parsed<Option<PageCursor>>,
    ) -> Parsed<()> {
        loop {
            if let Some(page) = &mut self.page {
                rows -= page.read(&self.leaf, rows, out.as_deref_mut())?;
                // Only the next page can tell whether a list goes on.
                if rows == 0 && (!page.is_at_end() || self.leaf.max_repetition == 0) {
                    return Ok(());
                }
            }
            self.page = next_page()?;
            if self.page.is_none() {
                ensure!(rows == 0, "a column has fewer rows than its row group");
                return Ok(());
            }
        }
    }
}
