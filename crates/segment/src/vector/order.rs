//! Where a segment's rows lie among the cells of one vector column.
//!
//! A row's *place* is its index in the order of the cells. In the segment's first vector column
//! that is its number. Further columns store the permutation.

use std::ops::Range;
use std::sync::Arc;

use lakepin_blocks::{Block, Error, ObjectId, ObjectWriter, Reads, Result, Weight};

use crate::{RowBits, RowSet};

/// Rows that are fewer than one in this many are sooner sorted than gathered in a bitmap.
const SORTED_FROM_ONE_IN: usize = 1024;

/// Writes each row's number, by place.
pub(super) fn write(numbers: impl Iterator<Item = u32>, out: &mut ObjectWriter) -> Block {
    out.block(&numbers.flat_map(u32::to_le_bytes).collect::<Vec<u8>>())
}

struct Permutation {
    number_at: Vec<u32>,
    place_of: Vec<u32>,
}

impl Permutation {
    fn decode(bytes: &[u8], at_least: u32) -> Result<Self> {
        let number_at: Vec<u32> =
            bytes.as_chunks().0.iter().map(|&n| u32::from_le_bytes(n)).collect();
        let mut place_of = vec![u32::MAX; number_at.len().max(at_least as usize)];
        for (place, &number) in (0..).zip(&number_at) {
            if let Some(slot) = place_of.get_mut(number as usize) {
                *slot = place;
            }
        }
        if place_of.contains(&u32::MAX) {
            return Err(Error::corrupt("a vector column's order leaves out a row"));
        }
        Ok(Self { number_at, place_of })
    }
}

impl Weight for Permutation {
    fn weight(&self) -> usize {
        self.number_at.weight() + self.place_of.weight()
    }
}

pub(super) struct RowOrder(Option<Arc<Permutation>>);

impl RowOrder {
    pub fn read(
        reads: &Reads,
        object: ObjectId,
        block: Option<Block>,
        places: u32,
    ) -> Result<Self> {
        let read = |block| reads.decoded(object, block, |bytes| Permutation::decode(bytes, places));
        Ok(Self(block.map(read).transpose()?))
    }

    pub fn number_at(&self, place: u32) -> u32 {
        self.0.as_ref().map_or(place, |order| order.number_at[place as usize])
    }

    pub fn place_of(&self, number: u32) -> Option<u32> {
        self.0.as_ref().map_or(Some(number), |order| order.place_of.get(number as usize).copied())
    }

    pub fn places_of(&self, rows: &RowSet) -> RowSet {
        match &self.0 {
            Some(order) if rows.len() as usize != order.place_of.len() => {
                map(rows, &order.place_of)
            }
            _ => rows.clone(),
        }
    }

    pub fn numbers_at(&self, places: &RowSet) -> RowSet {
        self.0.as_ref().map_or_else(|| places.clone(), |order| map(places, &order.number_at))
    }

    /// Shows `visit` ranges of numbers that hold the rows at those of `places` that lie in `range`.
    pub fn cover(&self, places: &RowSet, range: Range<u32>, visit: impl Fn(Range<u32>)) {
        if self.0.is_none() {
            return visit(range);
        }
        let numbers = places.iter_range(range).map(|place| self.number_at(place));
        numbers.for_each(|number| visit(number..number + 1));
    }
}

fn map(rows: &RowSet, to: &[u32]) -> RowSet {
    let targets = rows.iter().filter_map(|row| to.get(row as usize).copied());
    if rows.len() as usize * SORTED_FROM_ONE_IN < to.len() {
        return targets.collect();
    }
    let mut mapped = RowBits::new(to.len() as u32);
    targets.for_each(|row| mapped.insert(row));
    mapped.finish()
}
