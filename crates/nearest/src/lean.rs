//! How much better than their keys the wide cells of a ranking may be.
//!
//! A key hopes for a row that *leans* a little towards the query. Where rows spread along few axes, or differ in
//! their lengths, the best of them lean much further. A wide cell then gains far more than the gaps of ordinary
//! cells suggest. So gains are measured in a cell's *allowance*: how far its key lies below its plain key, which
//! grows with its radius.

use itertools::Itertools;
use lakepin_segment::vector::Ranked;

use crate::Rule;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lean {
    /// The median allowance. The gaps of the scanned cells stand for all that have no more.
    usual: f64,
    /// So many allowances below its key lies the best row of a cell that leans far.
    far: f64,
}

impl Lean {
    /// From some scanned cells, each with its best score.
    pub fn fit(cells: &[(Ranked, f64)], rule: &Rule) -> Self {
        let usual = quantile(cells.iter().map(|(cell, _)| allowance(cell)), 0.5);
        let gains = cells.iter().map(|(cell, best)| (cell.0 - best) / allowance(cell).max(usual));
        Self { usual, far: quantile(gains, rule.far_lean).max(0.0) }
    }

    /// The key of an ordinary cell that is as likely to hold a hit as this `cell`.
    pub fn key(self, cell: &Ranked) -> f64 {
        cell.0 - (self.far * (allowance(cell) - self.usual)).max(0.0)
    }
}

fn allowance(&(key, _, plain): &Ranked) -> f64 {
    f64::from(plain) - key
}

/// What this `share` of the finite `values` lie below, or else zero.
fn quantile(values: impl Iterator<Item = f64>, share: f64) -> f64 {
    let mut values = values.filter(|it| it.is_finite()).collect_vec();
    let rank = (share * values.len() as f64) as usize;
    if rank < values.len() { *values.select_nth_unstable_by(rank, f64::total_cmp).1 } else { 0.0 }
}
