//! Every row that may lie within a distance. Nothing here is a guess: a cell is passed over only if
//! its radius rules it out, and a row only if the worst error of its code does.

use lakepin_blocks::{Reads, Result};

use super::{Approximate, Candidate, CellId, Metric, Request, Round, Segments};

impl Request {
    /// Asks for all rows that may score `ceiling` or less, with certain bounds.
    pub fn within(query: Approximate, metric: Metric, ceiling: f64) -> Self {
        Self { query, from_examples: None, metric, limit: usize::MAX, ceiling, exhaustive: true }
    }
}

impl Segments<'_> {
    /// All cells that hold a match, cut into passes.
    pub fn all_passes(&self, reads: &Reads, request: &Request) -> Result<Vec<Vec<CellId>>> {
        Ok(self.begin(reads, request, &Round::ScanAll)?.1)
    }

    /// What a [`Request::within`] finds in the `cells` of one pass.
    pub fn rows_within(
        &self,
        reads: &Reads,
        request: &Request,
        cells: &[CellId],
    ) -> Result<Vec<Candidate>> {
        Ok(self.scan(reads, request, &Round::ScanAll, cells)?.candidates)
    }
}
