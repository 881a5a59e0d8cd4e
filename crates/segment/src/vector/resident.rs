//! The first layer of all of a part's rows in one piece of memory, where a scan finds a cell by
//! arithmetic alone.

use std::ops::Deref;
use std::sync::{Arc, PoisonError, RwLock, Weak};

use lakepin_blocks::{ObjectId, Reads, Result, all};

use super::codes::coarse_bytes;
use super::{VectorPart, shelf};

/// The first layer of a part's first so many cells.
pub struct FirstLayer {
    bytes: Vec<u8>,
    cells: u32,
}

/// Where a part finds its whole first layer, for as long as somebody holds that.
#[derive(Debug, Default)]
pub(super) struct Resident(RwLock<Weak<FirstLayer>>);

impl Resident {
    pub fn get(&self) -> Option<Arc<FirstLayer>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).upgrade()
    }
}

impl FirstLayer {
    /// Room for that of `part`.
    pub fn new(part: &VectorPart) -> Self {
        Self { bytes: Vec::with_capacity(part.first_layer_bytes() as usize), cells: 0 }
    }

    /// Adds the cells that end within the first `end` bytes of `object`, or after an error none.
    pub fn extend(
        &mut self,
        reads: &Reads,
        object: ObjectId,
        part: &VectorPart,
        end: u64,
    ) -> Result<()> {
        let cells = self.cells..part.cells() as u32;
        let due = cells.take_while(|&cell| part.whole_cell(cell).range().end <= end);
        for layer in all(due.map(|cell| part.coarse_block(reads, object, cell)))? {
            self.bytes.extend_from_slice(&layer);
            self.cells += 1;
        }
        Ok(())
    }

    /// Has the scans of `part` use it until the result is dropped, if it has all cells.
    pub fn share_with(self, part: &VectorPart) -> Option<Arc<Self>> {
        let whole = (self.cells as usize == part.cells()).then(|| Arc::new(self))?;
        *part.resident.0.write().unwrap_or_else(PoisonError::into_inner) = Arc::downgrade(&whole);
        Some(whole)
    }

    #[inline]
    pub(super) fn of_cell(&self, part: &VectorPart, cell: u32) -> Layer<'_> {
        let (places, stride) = (part.places(cell), coarse_bytes(part.width));
        Layer::Resident(&self.bytes[places.start as usize * stride..places.end as usize * stride])
    }
}

impl VectorPart {
    /// The memory that its [`FirstLayer`] takes.
    pub fn first_layer_bytes(&self) -> u64 {
        u64::from(self.rankable_rows()) * coarse_bytes(self.width) as u64
    }
}

/// The first layer of one cell's rows.
pub(super) enum Layer<'a> {
    Resident(&'a [u8]),
    Shelved(shelf::Shelved),
}

impl Deref for Layer<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Resident(bytes) => bytes,
            Self::Shelved(shelved) => shelved,
        }
    }
}
