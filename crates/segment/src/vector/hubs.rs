//! What earlier far queries have shown of where their best rows lie.
//!
//! Text prompts among images all lie in much the same direction. A row that happens to lean that way
//! is among the best for most of them, and nothing in its cell's header tells. Only a scan finds such
//! a *hub*, so a few searches look widely, and all start with the cells that were found.

use lakepin_blocks::ObjectId;

const KEPT_CELLS: usize = 32;
/// The first far searches explore, and then one in so many, for the rows that came since.
const FIRST_EXPLORING: u64 = 64;
const ONE_EXPLORING_IN: u64 = 8;

/// A segment, and a cell of its vector part.
pub type Hub = (ObjectId, u32);

/// The hubs of one column. A search is right with any, and with none.
#[derive(Debug, Clone, Default)]
pub struct Hubs {
    /// Those that held a best row most recently come first.
    pub(super) cells: Vec<Hub>,
    far_searches: u64,
}

impl Hubs {
    /// Before any search.
    pub const NONE: &Self = &Self { cells: Vec::new(), far_searches: 0 };

    /// Takes in the hubs that one search [found](super::Found::hubs).
    pub fn learn(&mut self, found: &[Hub]) {
        self.cells.retain(|hub| !found.contains(hub));
        self.cells.splice(..0, found.iter().copied());
        self.cells.truncate(KEPT_CELLS);
        self.far_searches += 1;
    }

    pub(super) fn is_time_to_explore(&self) -> bool {
        self.far_searches < FIRST_EXPLORING || self.far_searches.is_multiple_of(ONE_EXPLORING_IN)
    }
}
