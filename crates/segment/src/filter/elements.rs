//! Tests of single elements of a list.
//!
//! A list column's own part tells which rows hold a value, but not where. So an index has a second column
//! for its *elements*. Each of the first [`LAYERS`] positions has a *layer* there, which is the part of a
//! scalar column, and the column's own part holds all later elements as a map from their positions.
//! All are over the segment's rows, so the fields of one struct line up whenever they were indexed.

use std::collections::BTreeMap;

use lakepin_blocks::Result;
use serde::{Deserialize, Serialize};

use super::expression::{Expression, Function};
use crate::RowSet;

/// How many positions have a layer. It bounds what one long list adds to a header, and is part of the format.
pub(super) const LAYERS: u32 = 128;

/// A list whose elements are tested.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TestedList {
    /// The column of its length.
    pub shape: i32,
    /// The columns of its elements that are tested, by their ids.
    pub columns: BTreeMap<i32, ElementColumn>,
}

/// The elements of a list of scalars, or one field of the structs in a list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ElementColumn {
    /// The filter column that has the same values without their positions.
    pub field: i32,
    /// Whether their keys are numbers.
    pub is_number: bool,
}

impl ElementColumn {
    /// `expression`, which is of an element, as one of the map that holds a late `position`.
    pub(super) fn at_late(self, position: u32, expression: &Expression) -> Expression {
        let entry =
            Function::Entry { prefix: late_prefix(position).into(), is_number: self.is_number };
        let functions = [&[entry], &expression.functions[..]].concat();
        Expression { functions, ..Expression::column(expression.field) }
    }
}

/// What the keys of the elements at a position without a layer start with.
pub(super) fn late_prefix(position: u32) -> [u8; 4] {
    position.to_be_bytes()
}

/// How many of some sets hold each row: the rows that have each bit of that number, lowest first.
#[derive(Default)]
pub(super) struct Multiplicities(Vec<RowSet>);

impl Multiplicities {
    pub fn add(&mut self, mut carry: RowSet) {
        for bit in &mut self.0 {
            let both = bit.and(&carry);
            (*bit, carry) = (bit.or(&carry).and_not(&both), both);
        }
        self.0.extend((!carry.is_empty()).then_some(carry));
    }

    /// The rows of `among` whose number `passes`.
    pub fn rows_where(
        &self,
        among: RowSet,
        passes: impl Fn(u32) -> Result<bool>,
    ) -> Result<RowSet> {
        let (mut found, mut unsplit) = (RowSet::empty(), vec![(among, 0, 0)]);
        while let Some((rows, bit, number)) = unsplit.pop() {
            match self.0.get(bit) {
                _ if rows.is_empty() => {}
                Some(set) => unsplit.extend([
                    (rows.and_not(set), bit + 1, number),
                    (rows.and(set), bit + 1, number | 1 << bit),
                ]),
                None if passes(number)? => found = found.or(&rows),
                None => {}
            }
        }
        Ok(found)
    }
}
