//! Tells which values of a list the rows of a small group have, so that it is not split by all others.

use itertools::Itertools;
use lakepin_blocks::{Result, go_on, heap};

use super::by_value::Sets;
use crate::RowSet;

/// Each row with the rank of each of its values, ascending.
pub(super) struct Inversion(Vec<(u32, u32)>);

impl Inversion {
    pub const BYTES_AN_ENTRY: usize = size_of::<(u32, u32)>();

    /// How many entries that of the rows `among` these `sets` has.
    pub fn entries(sets: &Sets, among: &RowSet) -> Result<usize> {
        let of = |set: &RowSet| go_on(set.len() as usize).map(|()| among.and_len(set) as usize);
        sets.values.iter().map(|(_, set)| of(set)).sum()
    }

    /// That one, which has so many `entries`.
    pub fn new(sets: &Sets, among: &RowSet, entries: usize) -> Result<Self> {
        heap::make_room(Self::BYTES_AN_ENTRY * entries)?;
        let mut entries = Vec::with_capacity(entries);
        for (rank, (_, set)) in (0..).zip(&sets.values) {
            go_on(set.len() as usize)?;
            entries.extend(among.and(set).iter().map(|row| (row, rank)));
        }
        entries.sort_unstable();
        Ok(Self(entries))
    }

    /// The ranks of the values that any of `rows` has, ascending.
    pub fn ranks_of(&self, rows: &RowSet) -> Result<Vec<u32>> {
        let of_row = |row: u32| {
            let later = &self.0[self.0.partition_point(|it| it.0 < row)..];
            later.iter().take_while(move |it| it.0 == row).map(|it| it.1)
        };
        go_on(rows.len() as usize)?;
        Ok(rows.iter().flat_map(of_row).unique().sorted_unstable().collect())
    }
}
