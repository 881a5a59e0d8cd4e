//! What a subquery selects, and the distinct values that this has in some rows.

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on};
use serde::{Deserialize, Serialize};

use super::bin::{ParsedBin, holds_any};
use super::expression::Expression;
use super::key::{Key, KeyRef};
use super::key_list::KeyUnion;
use super::key_set::KeySet;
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

    /// The same for the column's own values, of which only some `keys` are sought. It reads no other bins.
    pub fn select_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        (keys, among): (KeySet, &RowSet),
        values: &mut KeyUnion,
        may_grow: &mut dyn FnMut(&KeyUnion) -> bool,
    ) -> Result<bool> {
        let (nulls, bits) = (self.null_rows(reads, object), RowBits::of(among, self.rows));
        let mut add_bin = |bin: &Bin| {
            go_on(bin.block.len as usize)?;
            if !may_grow(values) {
                return Ok(());
            } else if bin.alone {
                let is_held = self.set(reads, object, bin.block)?.and_len(among) > 0;
                return if is_held { values.push(bin.span.start.as_ref()) } else { Ok(()) };
            }
            let payload = self.inlined.bytes(reads, object, bin.block)?;
            let ParsedBin { keys: held, postings } = ParsedBin::parse(&payload, self.rows)?;
            for index in keys.pick(&held, &(0..held.len()).collect_vec()) {
                if postings[index].meets(&bits)? {
                    values.push(held.get(index))?;
                }
            }
            Ok(())
        };
        all(self.stretches(keys).into_iter().flat_map(|it| &self.bins[it.bins]).map(&mut add_bin))?;
        Ok(nulls?.and_len(among) > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::super::ranges::KeyRanges;
    use super::super::tests::{Columns, named};
    use super::*;

    #[test]
    fn the_sought_keys_of_some_rows_are_those_of_a_scan() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..60 {
            let rows = rng.u32(1..9000);
            let table = Columns::random(&mut rng, rows);
            let [among, of_keys] = [(); 2].map(|()| {
                let share = rng.choice([0.001, 0.3, 1.0]).unwrap();
                (0..rows).filter(|_| rng.f32() < share).collect::<RowSet>()
            });
            let keys = of_keys.iter().filter_map(|row| table.key(0, row)).sorted().collect_vec();
            let mut list = KeyUnion::default();
            keys.iter().for_each(|key| list.push(key.as_ref()).unwrap());
            let list = named(list.finish().unwrap());
            let ends = keys.iter().step_by(keys.len() / 5 + 1).cloned().tuples();
            let ranges = KeyRanges::new(ends.map(|(start, end)| (start, Some(end))));
            let is_sought: [&dyn Fn(&Key) -> bool; 2] =
                [&|key| keys.binary_search(key).is_ok(), &|key| ranges.at(key.as_ref()).0];
            for (set, is_sought) in [list.as_set().unwrap(), ranges.as_set()].iter().zip(is_sought)
            {
                let (found, has_null) = table.search(|it| {
                    let (part, mut found) = ((it.part_of)(0).unwrap(), KeyUnion::default());
                    let sought = (*set, &among);
                    let has_null =
                        part.select_of(it.reads, it.object, sought, &mut found, &mut |_| true)?;
                    Ok((found.finish()?, has_null))
                });
                let held = among.iter().map(|row| table.key(0, row)).sorted().dedup().collect_vec();
                let expected = held.iter().flatten().filter(|key| is_sought(key));
                assert!(found.iter().eq(expected.map(Key::as_ref)));
                assert_eq!(has_null, held.contains(&None));
            }
        }
    }
}
