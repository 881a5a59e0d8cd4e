//! What a subquery selects, and the distinct values that this has in some rows.

use lakepin_blocks::{ObjectId, Reads, Result, all, go_on};
use serde::{Deserialize, Serialize};

use super::bin::{ParsedBin, holds_any};
use super::expression::Expression;
use super::key::{Key, KeyRef};
use super::key_list::KeyUnion;
use super::number::Exact;
use super::part::{Bin, FilterPart};
use crate::{RowBits, RowSet};

/// An expression whose values become keys of what they are compared with.
#[derive(Debug, Clone, Hash, Serialize, Deserialize)]
pub struct Selected {
    /// What is selected.
    pub expression: Expression,
    /// How its values become keys.
    pub conversion: Conversion,
}

/// How a key of one type becomes the equal key of another.
#[derive(Debug, Clone, Copy, Hash, Serialize, Deserialize)]
pub enum Conversion {
    /// Both have the same keys.
    None,
    /// Between the scales of integers and decimals.
    Scale {
        /// The selected value's scale.
        from: u32,
        /// The compared value's scale.
        to: u32,
    },
    /// Between types of times, whose infinities differ.
    Infinity {
        /// The selected value's infinity.
        from: i128,
        /// The compared value's infinity.
        to: i128,
    },
}

impl Selected {
    /// The values of a column as they are.
    pub fn column(field: i32) -> Self {
        Self { expression: Expression::column(field), conversion: Conversion::None }
    }

    /// The field id of its column.
    pub fn field(&self) -> i32 {
        self.expression.field
    }

    /// For a row whose column has `key`. There is none if no key of the other type equals the value.
    fn value(&self, key: KeyRef<'_>) -> Option<Key> {
        match (self.conversion, self.expression.value(key)) {
            (Conversion::Scale { from, to }, Key::Number(digits)) => {
                Exact { digits, scale: from }.equal_digits(to).next().map(Key::Number)
            }
            (Conversion::Infinity { from, to }, Key::Number(time))
                if time.saturating_abs() == from =>
            {
                Some(Key::Number(time.signum() * to))
            }
            (_, value) => Some(value),
        }
    }
}

impl FilterPart {
    /// Adds the values that are `selected` of the rows `among` to `values`, for as long as those
    /// `may_grow`. Tells whether any of the rows has null instead. Takes one wave.
    pub fn select(
        &self,
        reads: &Reads,
        object: ObjectId,
        (selected, among): (&Selected, &RowSet),
        values: &mut KeyUnion,
        may_grow: &mut dyn FnMut(&KeyUnion) -> bool,
    ) -> Result<bool> {
        let nulls = self.nulls_of(reads, object, &selected.expression, among);
        let (domain, bits) = (selected.expression.domain(), RowBits::of(among, self.rows));
        let values_in = |bin: &Bin| {
            if bin.alone {
                let is_held = self.set(reads, object, bin.block)?.and_len(among) > 0;
                return Ok(Vec::from_iter(
                    selected.value(bin.span.start.as_ref()).filter(|_| is_held),
                ));
            }
            let (payload, mut found) = (self.inlined.bytes(reads, object, bin.block)?, Vec::new());
            if holds_any(&payload, self.rows, &bits)? {
                for (key, posting) in ParsedBin::parse(&payload, self.rows)?.iter() {
                    if posting.meets(&bits)? && domain.at(key).0 {
                        found.extend(selected.value(key));
                    }
                }
                found.sort_unstable();
            }
            Result::Ok(found)
        };
        let stretches = self.stretches(domain.as_set());
        all(stretches.into_iter().flat_map(|stretch| &self.bins[stretch.bins]).map(|bin| {
            go_on(bin.block.len as usize)?;
            let found = if may_grow(values) { values_in(bin)? } else { Vec::new() };
            found.iter().try_for_each(|value| values.push(value.as_ref()))
        }))?;
        Ok(!nulls?.is_empty())
    }
}
