//! The levels of a page of vectors, as runs of alike rows.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::format::{LevelRun, MAX_PAGE_VALUES};

/// Says where the values of each row of a page lie. The column has at most one list around it.
#[derive(Serialize, Deserialize)]
pub struct RowLocator {
    /// The values before the first row, which belong to the page before.
    lead: u32,
    /// Shapes, each with the number of consecutive rows that have it.
    shapes: Vec<(RowShape, u32)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct RowShape {
    values: u32,
    /// The definition level of all of the row's entries. `None` if some elements are null.
    definition: Option<u8>,
}

impl RowLocator {
    pub fn new(runs: &[LevelRun], max_definition: u8) -> Self {
        let mut rows = Self { lead: 0, shapes: Vec::new() };
        let mut open: Option<RowShape> = None;
        for run in runs {
            let is_value = run.definition == max_definition;
            let values = u32::from(is_value);
            if run.repetition == 0 {
                let single = RowShape { values, definition: Some(run.definition) };
                open.replace(single).into_iter().for_each(|shape| rows.push(shape, 1));
                rows.push(single, run.count - 1);
            } else if let Some(shape) = &mut open {
                shape.values += values * run.count;
                shape.definition =
                    shape.definition.filter(|&first| is_value && first == run.definition);
            } else {
                rows.lead += values * run.count;
            }
        }
        open.into_iter().for_each(|shape| rows.push(shape, 1));
        rows
    }

    fn push(&mut self, shape: RowShape, count: u32) {
        match self.shapes.last_mut() {
            _ if count == 0 => {}
            Some((last, rows)) if *last == shape => *rows += count,
            _ => self.shapes.push((shape, count)),
        }
    }

    /// The levels of `row`, and which of the page's values are its own.
    pub fn row(&self, mut row: u32) -> Option<(Vec<LevelRun>, Range<usize>)> {
        let mut start = self.lead as usize;
        for &(RowShape { values, definition }, count) in &self.shapes {
            start = start.checked_add(values as usize * row.min(count) as usize)?;
            if row >= count {
                row -= count;
                continue;
            }
            let definition = definition?;
            let mut runs = vec![LevelRun { repetition: 0, definition, count: 1 }];
            runs.extend((values > 1).then(|| LevelRun {
                repetition: 1,
                definition,
                count: values - 1,
            }));
            let end = start.checked_add(values as usize).filter(|&end| end <= MAX_PAGE_VALUES)?;
            return Some((runs, start..end));
        }
        None
    }
}
