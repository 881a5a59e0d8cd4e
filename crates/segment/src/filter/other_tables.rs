//! What a join needs of conditions and groups: to tell their fields apart by table, and to give the groups of
//! a key the values that another table has for it.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use itertools::{Itertools, izip};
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
    /// Each once.
    values: IndexSet<Option<Key>, RandomState>,
    /// By tuple, the numbers of its values.
    by_key: HashMap<Box<[u8]>, Numbers>,
    bytes: usize,
}

/// A list has any number of values, and all else has one.
enum Numbers {
    One([u32; 1]),
    Any(Vec<u32>),
}

impl Numbers {
    fn as_slice(&self) -> &[u32] {
        match self {
            Self::One(number) => number,
            Self::Any(numbers) => numbers,
        }
    }

    fn push(&mut self, number: u32) {
        match self {
            Self::Any(numbers) if numbers.is_empty() => *self = Self::One([number]),
            Self::Any(numbers) => numbers.push(number),
            Self::One([first]) => *self = Self::Any(vec![*first, number]),
        }
    }
}

impl JoinedValues {
    /// Takes in groups whose first parts are the `key_parts` of a key. A further part is a value for it.
    pub fn add(&mut self, groups: &Totals, key_parts: usize) {
        const BYTES_A_GROUP: usize = 256;
        let mut tuple = Vec::new();
        self.values.insert(None);
        for (parts, _) in groups.in_any_order() {
            write_tuple(parts[..key_parts].iter().copied(), &mut tuple);
            let value = parts.get(key_parts).copied();
            let text_bytes = value.into_iter().flatten().map(Key::text_len).sum::<usize>();
            self.bytes += BYTES_A_GROUP + tuple.len() + text_bytes;
            let numbers = self.by_key.entry(tuple[..].into()).or_insert(Numbers::Any(Vec::new()));
            if let Some(value) = value {
                numbers.push(self.values.insert_full(value.clone()).0 as u32);
            }
        }
    }

    /// The numbers of the values of a key's `tuple`. A key that the table lacks has null, which is number 0.
    fn numbers_of(&self, tuple: &[u8]) -> &[u32] {
        self.by_key.get(tuple).map_or(&[0], Numbers::as_slice)
    }

    fn value(&self, number: u32) -> &Option<Key> {
        self.values.get_index(number as usize).unwrap_or(&None)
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
        let own_values = own.values().collect_vec();
        let value_of = |origin: &Origin<'_>, number: u32| match origin {
            Origin::Own(place) => own_values[*place][number as usize].clone(),
            Origin::Joined(_, values) => values.value(number).clone(),
        };
        // The own groups are many, so nothing is allocated for each.
        let (mut groups, mut bytes) = (IndexMap::<Vec<u32>, Vec<Total>, RandomState>::default(), 0);
        let (mut tuple, mut choices, mut key, mut added) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        'own: for (parts, totals) in own.numbered() {
            let rows = if let Some(Total::Sum(Some(rows))) = totals.last() { *rows } else { 0 };
            added.clear();
            added.extend(izip!(&measured, &self.whole.measures).map(|(origin, measure)| {
                if let Origin::Own(place) = origin {
                    return totals[*place].clone();
                }
                let number = origin.numbers(parts, &own_values, &mut tuple).last();
                measure.of_equal_rows(number.and_then(|it| value_of(origin, *it)), rows)
            }));
            choices.clear();
            choices.extend(by.iter().map(|origin| origin.numbers(parts, &own_values, &mut tuple)));
            let combinations = choices.iter().map(|it| it.len()).fold(1, usize::saturating_mul);
            for mut combination in 0..combinations {
                go_on(ITEM_STEPS)?;
                if groups.len() > most_groups || !covers(bytes) {
                    break 'own;
                }
                key.clear();
                for numbers in &choices {
                    key.push(numbers[combination % numbers.len()]);
                    combination /= numbers.len();
                }
                let group = groups.get_index_of(&key).unwrap_or_else(|| {
                    let values = izip!(&by, &key).filter_map(|(origin, it)| value_of(origin, *it));
                    let (text_bytes, zeros) =
                        (values.map(|it| it.text_len()).sum::<usize>(), self.whole.zeros());
                    bytes += 2 * (Totals::bytes_of(key.len() + zeros.len() + 1) + text_bytes);
                    bytes += zeros.iter().map(Total::varying_bytes).sum::<usize>();
                    groups.insert_full(key.clone(), zeros).0
                });
                for (sum, more) in groups[group].iter_mut().zip(&added) {
                    bytes -= sum.varying_bytes();
                    *sum += more.clone();
                    bytes += sum.varying_bytes();
                }
            }
        }
        let with_values = |(key, totals): (Vec<u32>, _)| {
            (izip!(&by, key).map(|(origin, number)| value_of(origin, number)).collect(), totals)
        };
        Ok(Totals::of_groups(by.len(), groups.into_iter().map(with_values)))
    }
}

impl<'a> Origin<'a> {
    /// The numbers of its values in the own group whose `parts` are numbers of the `own_values`.
    fn numbers(
        &self,
        parts: &'a [u32],
        own_values: &[&[Option<Key>]],
        tuple: &mut Vec<u8>,
    ) -> &'a [u32] {
        match self {
            Self::Own(place) => &parts[*place..=*place],
            Self::Joined(key, values) => {
                write_tuple(key.iter().map(|at| &own_values[*at][parts[*at] as usize]), tuple);
                values.numbers_of(tuple)
            }
        }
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
