//! Where the hits are expected among the cells that all stripes have listed, before any row is seen.
//!
//! A stripe cannot tell. The query's scene mostly lies in one or two, so the others expect far worse hits than there
//! are, and the luckiest expects a shorter head than is needed.

use crate::odds::Odds;
use crate::{CellListing, Prospect};

/// What the first scan goes by. Both are keys, as segments measure them, and infinite if too few cells were listed.
#[derive(Debug, Clone, Copy)]
pub struct Forecast {
    /// The cells up to this are expected to hold nearly all hits.
    pub head_end: f64,
    /// The last hit is likely to lie within this.
    pub likely_cut: f64,
}

impl Forecast {
    /// That of a search for `limit` hits, unless there are no `listings`.
    pub fn of(listings: &[CellListing], limit: usize) -> Option<Self> {
        let first = listings.first()?;
        let cells: usize = listings.iter().map(|it| it.cells.len()).sum();
        let mean = |of: fn(&Prospect) -> f64| {
            let parts = listings.iter().map(|it| of(&it.prospect) * it.cells.len() as f64);
            parts.sum::<f64>() / cells.max(1) as f64
        };
        let rows = mean(|it| it.rows.into()) as f32;
        let odds = Odds::new(limit as f32, rows, first.prospect.most_hits);
        let keys = |some| <[CellListing]>::iter(some).flat_map(|it| &it.cells).map(|it| it.key);
        let deviation = mean(|it| it.deviation.into()) as f32;
        let tally = (cells > 0).then(|| odds.tally([listings, &[], &[]].map(keys), deviation));
        let Some(tally) = tally.flatten() else {
            return Some(Self { head_end: f64::INFINITY, likely_cut: f64::INFINITY });
        };
        Some(Self {
            head_end: first.scaled(tally.end(mean(|it| it.head_loss.into()) as f32)),
            likely_cut: first.scaled(tally.cut) + first.unit * mean(|it| it.bar_lead),
        })
    }
}
