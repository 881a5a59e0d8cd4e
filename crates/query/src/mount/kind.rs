//! The kinds of part that have owners.

use std::sync::Arc;

use lakepin_serving::placement::Placement;
use parking_lot::Mutex;
use strum::{EnumCount, VariantArray};

/// A list of a version's parts. Each list is spread over the nodes on its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumCount, VariantArray)]
pub enum PartKind {
    /// The root's segments.
    Segment,
    /// The segments as they will be after the merges that the root announces, if it announces any.
    AfterMerges,
    /// The runs of the root's directory.
    Run,
    /// The runs as they will be with those that the root announces, if it announces any.
    ComingRun,
    /// The copies of the stripes of its directories of cells.
    Stripe,
    /// The same for the levels that it announces.
    ComingStripe,
}

/// The placements of a table's served version, from which later ones learn the former owners.
#[derive(Default)]
pub(super) struct LatestPlacements(pub Mutex<[Option<Arc<Placement>>; PartKind::COUNT]>);

impl PartKind {
    /// The kinds that queries ask about.
    pub fn served() -> impl Iterator<Item = Self> + Clone {
        Self::VARIANTS.iter().copied().filter(|kind| kind.placed_like() == *kind)
    }

    /// The served kind whose parts these mostly are.
    pub(super) fn placed_like(self) -> Self {
        match self {
            Self::AfterMerges => Self::Segment,
            Self::ComingRun => Self::Run,
            Self::ComingStripe => Self::Stripe,
            served => served,
        }
    }
}
