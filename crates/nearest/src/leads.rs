//! Cells that may hold a hit whatever their centroids say.

use lakepin_segment::vector::CellId;

/// Unscanned cells, each after the best key that some row of it may have. Best first.
#[derive(Default)]
pub(crate) struct Leads(Vec<(f64, CellId)>);

impl Leads {
    pub fn extend(&mut self, cells: impl IntoIterator<Item = (f64, CellId)>) {
        self.0.extend(cells);
        self.0.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    }

    /// How many may hold a row that beats the key `cut`.
    pub fn due(&self, cut: f64) -> usize {
        self.0.partition_point(|(key, _)| *key <= cut)
    }

    /// Hands out the best `count`, or as many as there are.
    pub fn take(&mut self, count: usize) -> Vec<CellId> {
        self.0.drain(..count.min(self.0.len())).map(|(_, cell)| cell).collect()
    }

    pub fn all(&self) -> &[(f64, CellId)] {
        &self.0
    }

    pub fn retain(&mut self, keep: impl Fn(&CellId) -> bool) {
        self.0.retain(|(_, cell)| keep(cell));
    }
}
