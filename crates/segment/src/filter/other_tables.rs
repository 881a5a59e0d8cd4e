//! What a join needs of conditions and groups: to tell their fields apart by table, and to give the groups of
//! a key the values that another table has for it.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ITEM_STEPS, Result, go_on};

use super::expression::Expression;
use super::key::{Key, float_of_rank};
use super::predicate::{Condition, Predicate, Quantifier};
use super::totals::{Grouping, Measure, Total, Totals};
use super::tuples::write_tuple;

impl Condition {
    /// Shows `visit` each of its fields, to read or to replace.
    pub fn visit_fields(&mut self, visit: &mut dyn FnMut(&mut i32)) {
        match self {
            Self::Constant(_) | Self::InSegments(_) => {}
            Self::Null(field) | Self::Listed(field, _) => visit(field),
            Self::Within(within) => visit(&mut within.field),
            Self::Scanned(within, test) => {
                visit(&mut within.field);
                visit(&mut test.expression.field);
            }
            Self::Tuples(fields, _) => std::sync::Arc::make_mut(fields).iter_mut().for_each(visit),
            Self::Not(condition) => condition.visit_fields(visit),
            Self::Joined(_, operands) => operands.iter_mut().for_each(|it| it.visit_fields(visit)),
            Self::Elements(test) => {
                visit(&mut test.list.shape);
                for (mut id, mut column) in std::mem::take(&mut test.list.columns) {
                    visit(&mut id);
                    visit(&mut column.field);
                    test.list.columns.insert(id, column);
                }
                test.condition.visit_fields(visit);
                if let Quantifier::Count(wanted) = &mut test.quantifier {
                    wanted.visit_fields(visit);
                }
            }
        }
    }
}

impl Grouping {
    /// The conditions whose rows it counts, to be replaced.
    pub fn predicates_mut(&mut self) -> impl Iterator<Item = &mut Predicate> {
        self.measures.iter_mut().filter_map(|measure| match measure {
            Measure::Count(predicate) => Some(predicate),
            _ => None,
        })
    }

    /// The values by which it groups, and then those that it measures.
    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        self.by.iter().chain(self.measures.iter().filter_map(Measure::expression))
    }
}

/// What one expression of another table is for each of its keys.
#[derive(Default)]
pub struct JoinedValues {
    /// By tuple. A list has any number of values, and all else has one.
    by_key: HashMap<Box<[u8]>, Vec<Option<Key>>>,
    bytes: usize,
}

impl JoinedValues {
    /// Takes in groups whose first parts are the `key_parts` of a key. A further part is a value for it.
    pub fn add(&mut self, groups: &Totals, key_parts: usize) {
        const BYTES_A_GROUP: usize = 256;
        let mut tuple = Vec::new();
        for (parts, _) in groups.in_any_order() {
            write_tuple(parts[..key_parts].iter().copied(), &mut tuple);
            let value = parts.get(key_parts).copied();
            let text_bytes = value.into_iter().flatten().map(Key::text_len).sum::<usize>();
            self.bytes += BYTES_A_GROUP + tuple.len() + text_bytes;
            self.by_key.entry(tuple[..].into()).or_default().extend(value.cloned());
        }
    }

    /// Its memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// A grouping that has expressions of other tables. The searched table is grouped by the keys in their stead.
pub struct JoinedGrouping<'a> {
    whole: &'a Grouping,
    /// That of the searched table.
    pub own: Grouping,
    /// For each of the whole's [`Grouping::expressions`] that is another table's, the parts of an own group
    /// that are its key.
    keys: HashMap<&'a Expression, Vec<usize>>,
}

/// Where a part or a total of a whole group comes from.
enum Origin<'a> {
    Own(usize),
    Joined(&'a [usize], &'a JoinedValues),
}

impl<'a> JoinedGrouping<'a> {
    /// `key_of` gives the searched table's columns by which a field of another table is found.
    pub fn new<'k>(whole: &'a Grouping, key_of: impl Fn(i32) -> Option<&'k [i32]>) -> Self {
        let (mut own, mut keys) = (Grouping::default(), HashMap::default());
        own.by.extend(whole.by.iter().filter(|it| key_of(it.field).is_none()).cloned());
        for expression in whole.expressions() {
            let Some(key) = key_of(expression.field) else { continue };
            let place_of = |field: &i32| {
                let column = Expression::column(*field);
                own.by.iter().position(|it| *it == column).unwrap_or_else(|| {
                    own.by.push(column);
                    own.by.len() - 1
                })
            };
            keys.insert(expression, key.iter().map(place_of).collect());
        }
        let is_own = |it: &&Measure| it.expression().is_none_or(|it| !keys.contains_key(it));
        own.measures.extend(whole.measures.iter().filter(is_own).cloned());
        own.measures.push(Measure::Count(Predicate(Condition::Constant(true))));
        Self { whole, own, keys }
    }

    /// The expressions of other tables.
    pub fn joined(&self) -> impl Iterator<Item = &'a Expression> {
        self.keys.keys().copied()
    }

    /// The whole's groups, from the `own` ones and the `values` of each [joined](Self::joined) expression.
    /// It stops soon after it has more than `most_groups`, or is told that it may not hold so many bytes.
    pub fn totals(
        &self,
        own: &Totals,
        values: &HashMap<&Expression, &JoinedValues>,
        (most_groups, covers): (usize, &mut dyn FnMut(usize) -> bool),
    ) -> Result<Totals> {
        let origins = |expressions: &mut dyn Iterator<Item = Option<&Expression>>| {
            let mut places = 0..;
            let origin = |it: Option<&Expression>| match it
                .and_then(|it| self.keys.get(it).zip(values.get(it)))
            {
                Some((key, values)) => Origin::Joined(key, values),
                None => Origin::Own(places.next().unwrap_or_default()),
            };
            expressions.map(origin).collect_vec()
        };
        let by = origins(&mut self.whole.by.iter().map(Some));
        let measured = origins(&mut self.whole.measures.iter().map(Measure::expression));
        let (mut groups, mut bytes, mut tuple) = (HashMap::default(), 0, Vec::new());
        for (parts, totals) in own.in_any_order() {
            let mut values_of = |origin: &'_ Origin<'_>| -> Vec<Option<Key>> {
                match origin {
                    Origin::Own(place) => vec![parts[*place].clone()],
                    Origin::Joined(key, values) => {
                        write_tuple(key.iter().map(|place| parts[*place]), &mut tuple);
                        values.by_key.get(&tuple[..]).cloned().unwrap_or_else(|| vec![None])
                    }
                }
            };
            let rows = if let Some(Total::Sum(Some(rows))) = totals.last() { *rows } else { 0 };
            let of_measure = |(origin, measure): (&Origin, &Measure)| match origin {
                Origin::Own(place) => totals[*place].clone(),
                joined => measure.of_equal_rows(values_of(joined).pop().flatten(), rows),
            };
            let added = measured.iter().zip(&self.whole.measures).map(of_measure).collect_vec();
            for key in by.iter().map(values_of).multi_cartesian_product() {
                go_on(ITEM_STEPS)?;
                if groups.len() > most_groups || !covers(bytes) {
                    return Ok(Totals::of_groups(by.len(), groups));
                }
                let sums: &mut Vec<Total> = groups.entry(key).or_insert_with_key(|key: &Vec<_>| {
                    let text_bytes = key.iter().flatten().map(Key::text_len).sum::<usize>();
                    let zeros = self.whole.zeros();
                    bytes += 2 * (Totals::bytes_of(key.len() + zeros.len() + 1) + text_bytes);
                    bytes += zeros.iter().map(Total::varying_bytes).sum::<usize>();
                    zeros
                });
                for (sum, more) in sums.iter_mut().zip(&added) {
                    bytes -= sum.varying_bytes();
                    *sum += more.clone();
                    bytes += sum.varying_bytes();
                }
            }
        }
        Ok(Totals::of_groups(by.len(), groups))
    }
}

impl Measure {
    /// Its total of so many `rows`, all of which have this `value`.
    fn of_equal_rows(&self, value: Option<Key>, rows: i128) -> Total {
        let mut total = self.zero();
        match (&mut total, value) {
            (Total::Sum(sum), Some(Key::Number(number))) => *sum = number.checked_mul(rows),
            (Total::SumOfFloats(sum), Some(Key::Number(rank))) => {
                sum.add_times(float_of_rank(rank), rows);
            }
            (Total::Least(extreme) | Total::Greatest(extreme), value) => *extreme = value,
            (Total::Distinct(values), Some(value)) => values.add(value),
            _ => {}
        }
        total
    }
}
