//! The policy of vector search: what is read for a query, and when that is enough. It does no I/O.
//!
//! One [`Search`] decides for the whole table. In each [`SearchStep`], segments and the stripes of the directory of cells
//! rank or scan what it names. What they return never depends on who holds what, so neither do the hits.
//!
//! A search ends when all that it has not read is expected to hold a small share of the hits. The [`Rule`] has
//! those shares. `stopping` estimates them for cells, a stripe's [`Goal`] for groups, and `trail` for the
//! directory's marks. `named` and `inward` guard the cells that such an estimate overlooks, and `refuting` tests it.
//! Where there are several ways to go on, `cost` tells which takes the least time. No cost ends a search.

mod calls;
mod cost;
mod depth;
mod forecast;
mod glance;
mod goal;
mod inward;
mod leads;
mod marks;
mod named;
mod odds;
mod order;
mod probes;
mod ranking;
mod refuting;
mod rule;
mod scans;
mod search;
mod stopping;
#[cfg(test)]
mod tests;
mod trail;

pub use calls::{
    CellListing, Inquiry, InwardCell, InwardReading, InwardReport, ListedCell, OfMarks, Prospect,
    SearchStep, StripeReport,
};
pub use cost::{Coverage, SearchedSize};
pub use forecast::Forecast;
pub use goal::{CandidateCell, Goal, Outlook};
pub use marks::{Census, MOST_AXES, PROBED_POWER, ResidualSigns, TIERS, Tier, TierReach};
pub use named::floor_margin;
pub use probes::{Bearings, Direction, KeySample, MarkProbe, Probed, Seed, Sighting};
pub use rule::Rule;
pub use search::{Search, SearchWork};
pub use stopping::chance_below;
