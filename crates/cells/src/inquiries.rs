//! A stripe's answers to what a search asks.

use lakepin_blocks::{Reads, Result};
use lakepin_nearest::{CellListing, OfMarks, StripeReport};

use crate::matching::CellSearch;
use crate::meter::WorkMeter;
use crate::scan::ShardScan;
use crate::stripe::Stripe;

impl Stripe<'_> {
    /// Answers the inquiry of a `search`. Takes one wave at most.
    pub fn answer(&self, reads: &Reads, search: &CellSearch) -> Result<StripeReport> {
        let CellSearch { request, inquiry, .. } = search;
        self.check(request)?;
        let (matches, mut report) = (self.matches(reads, search)?, StripeReport::default());
        let spreads = matches!(inquiry.marks, Some(OfMarks::Bearings { .. } | OfMarks::Spread));
        if inquiry.cells > 0 || spreads {
            let mut meter = ();
            let scan = ShardScan::new(self, search, &matches, &mut meter);
            if spreads {
                report.spread = scan.spread();
            }
            report.listing = (inquiry.cells > 0).then(|| scan.list());
        }
        match &inquiry.marks {
            Some(OfMarks::Bearings { background }) => {
                report.bearings =
                    self.bearings(&request.rotated(), background.as_deref(), &matches);
                report.inward = report.bearings.as_ref().and_then(|bearings| {
                    let reading = self.first_reading(bearings, &inquiry.rule);
                    self.inward(search, &matches, &reading, inquiry.rule.first_cells)
                });
            }
            Some(OfMarks::Inward(reading)) => {
                report.inward = self.inward(search, &matches, reading, usize::MAX);
            }
            Some(OfMarks::Probes(probes)) => {
                report.probed = self.probe(request, &matches, probes)?
            }
            Some(OfMarks::Spread) | None => {}
        }
        Ok(report)
    }

    /// Lists the best cells that may match. Takes one wave at most.
    pub fn list(&self, reads: &Reads, search: &CellSearch) -> Result<CellListing> {
        self.list_metered(reads, search, &mut ())
    }

    /// The same, of which a `meter` hears.
    pub fn list_metered(
        &self,
        reads: &Reads,
        search: &CellSearch,
        meter: &mut dyn WorkMeter,
    ) -> Result<CellListing> {
        let matches = self.matches(reads, search)?;
        self.check(&search.request)?;
        Ok(ShardScan::new(self, search, &matches, meter).list())
    }
}
