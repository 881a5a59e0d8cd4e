//! What a join needs of conditions and groups: to tell their fields apart by table, and to give the groups of
//! the searched table the values that another has for their keys.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use itertools::{Itertools, izip};
use lakepin_blocks::{ITEM_STEPS, Result, Weight, go_on};

use super::expression::Expression;
use super::key::Key;
use super::key_list::{KeyList, KeyUnion};
use super::lookup::entry;
use super::predicate::{Condition, Predicate, Quantifier};
use super::totals::{Grouping, Lookup, Measure, Total, Totals};
use super::tuples::{write_part, write_tuple};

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

/// What a key takes in a table that has room to grow, beside its own bytes.
const BYTES_A_KEY: usize = 256;

/// What some expressions of another table are for each of its keys, while that is gathered.
pub trait ByKey: Default {
    /// The same once it is whole.
    type Whole: Weight;

    /// Takes in groups whose first parts are the `key_parts` of a key. A further part is a value for it, of the
    /// expression at this `place`. Places ascend. It stops once it is told that it may not hold so many bytes.
    fn add(
        &mut self,
        groups: &Totals,
        key_parts_and_place: (usize, u32),
        covers: impl FnMut(usize) -> bool,
    );

    /// It has been given so many `expressions`.
    fn finish(self, expressions: usize) -> Result<Self::Whole>;
}

/// Numbers, which become one list for the [`Lookup`]s of all expressions. So each key is held once.
#[derive(Default)]
pub struct NumbersByKey {
    /// By tuple, how many places have been written, and their parts.
    by_key: HashMap<Box<[u8]>, (u32, Vec<u8>)>,
    bytes: usize,
}

impl ByKey for NumbersByKey {
    type Whole = KeyList;

    fn add(
        &mut self,
        groups: &Totals,
        (key_parts, place): (usize, u32),
        mut covers: impl FnMut(usize) -> bool,
    ) {
        let mut tuple = Vec::new();
        for (parts, _) in groups.in_any_order() {
            if !covers(self.bytes) {
                return;
            }
            let Some(&&Some(Key::Number(number))) = parts.get(key_parts) else { continue };
            write_tuple(parts[..key_parts].iter().copied(), &mut tuple);
            let (written, numbers) = self.by_key.entry(tuple[..].into()).or_insert_with(|| {
                self.bytes += BYTES_A_KEY + 2 * tuple.len();
                Default::default()
            });
            self.bytes -= numbers.capacity();
            for next in *written..=place {
                write_part((next == place).then_some(Key::Number(number)), numbers);
            }
            (*written, self.bytes) = (place + 1, self.bytes + numbers.capacity());
        }
    }

    fn finish(self, _: usize) -> Result<KeyList> {
        let entry =
            |(tuple, (_, numbers)): (Box<[u8]>, (_, Vec<u8>))| [&tuple[..], &numbers].concat();
        KeyUnion::of_bytes(self.by_key.into_iter().map(entry))
    }
}

/// Values of any kind, by which the keys fall into classes.
#[derive(Default)]
pub struct ValuesByKey {
    /// Each once.
    values: IndexSet<Option<Key>, RandomState>,
    /// By tuple, the places of the expressions with the numbers of their values. A list has any number of those.
    by_key: HashMap<Box<[u8]>, Vec<(u32, u32)>>,
    bytes: usize,
}

/// The same once it is whole. The keys that have the same values are a *class*.
pub struct JoinedValues {
    values: IndexSet<Option<Key>, RandomState>,
    expressions: usize,
    /// For each class and then each expression, where the `numbers` of its values start.
    starts: Vec<usize>,
    numbers: Vec<u32>,
    /// The list of a [`Lookup`], which gives each key its class.
    pub classes: KeyList,
    bytes: usize,
}

impl ByKey for ValuesByKey {
    type Whole = JoinedValues;

    fn add(
        &mut self,
        groups: &Totals,
        (key_parts, place): (usize, u32),
        mut covers: impl FnMut(usize) -> bool,
    ) {
        const BYTES_A_VALUE: usize = 32;
        let mut tuple = Vec::new();
        self.values.insert(None);
        for (parts, _) in groups.in_any_order() {
            if !covers(self.bytes) {
                return;
            }
            write_tuple(parts[..key_parts].iter().copied(), &mut tuple);
            let numbers = self.by_key.entry(tuple[..].into()).or_insert_with(|| {
                self.bytes += BYTES_A_KEY + 3 * tuple.len();
                Vec::new()
            });
            if let Some(&value) = parts.get(key_parts) {
                let (number, is_new) = self.values.insert_full(value.clone());
                self.bytes += BYTES_A_VALUE + if is_new { bytes_of(value) } else { 0 };
                numbers.push((place, number as u32));
            }
        }
    }

    fn finish(self, expressions: usize) -> Result<JoinedValues> {
        let mut classes = IndexSet::<_, RandomState>::default();
        let mut entries = Vec::with_capacity(self.by_key.len());
        // Equal tables get equal lists, and so share what is kept under those.
        for (tuple, mut numbers) in self.by_key.into_iter().sorted_unstable() {
            go_on(ITEM_STEPS)?;
            numbers.sort_unstable();
            entries.push(entry(&tuple, classes.insert_full(numbers).0 as i128));
        }
        let (mut starts, mut numbers) = (vec![0], Vec::new());
        for (class, place) in classes.iter().cartesian_product(0..expressions as u32) {
            numbers.extend(class.iter().filter(|it| it.0 == place).map(|it| it.1));
            starts.push(numbers.len());
        }
        let (values, classes) = (self.values, KeyUnion::of_bytes(entries.into_iter())?);
        let bytes = values.iter().map(bytes_of).sum::<usize>() + classes.bytes();
        let bytes = bytes + starts.weight() + numbers.weight();
        Ok(JoinedValues { values, expressions, starts, numbers, classes, bytes })
    }
}

/// What a value takes in a set that has room to grow.
fn bytes_of(value: &Option<Key>) -> usize {
    3 * size_of::<Key>() + value.as_ref().map_or(0, Key::text_len)
}

impl JoinedValues {
    /// The numbers of the values that the expression at a `place` has in a `class`. A key that the table lacks is in
    /// none, and has null, which is number 0.
    fn numbers_of(&self, class: &Option<Key>, place: usize) -> &[u32] {
        let Some(Key::Number(class)) = class else { return &[0] };
        let at = *class as usize * self.expressions + place;
        &self.numbers[self.starts[at]..self.starts[at + 1]]
    }

    fn value(&self, number: u32) -> &Option<Key> {
        self.values.get_index(number as usize).unwrap_or(&None)
    }
}

impl Weight for JoinedValues {
    fn weight(&self) -> usize {
        self.bytes
    }
}

/// A grouping that has expressions of other tables. The searched table is grouped by their classes in their stead.
/// Their numbers are measured in its rows, since each might be a class of its own.
pub struct JoinedGrouping<'a> {
    whole: &'a Grouping,
    /// That of the searched table. It has yet to get one of its `lookups` for each of the `tables`.
    pub own: Grouping,
    /// The other tables, each with those of its expressions that make classes.
    pub tables: Vec<(usize, Vec<&'a Expression>)>,
}

/// Where a part or a total of a whole group comes from.
enum Origin<'a> {
    Own(usize),
    /// The part of an own group that is the class, and the place of the expression among the `values`.
    Joined {
        part: usize,
        place: usize,
        values: &'a JoinedValues,
    },
}

impl<'a> JoinedGrouping<'a> {
    /// `table_of` tells which other table has a field. `numbers` has a lookup for each of the [`Self::numbers_in`] the `whole`.
    pub fn new(
        whole: &'a Grouping,
        table_of: impl Fn(i32) -> Option<usize>,
        numbers: &HashMap<&Expression, Lookup>,
    ) -> Self {
        let is_own = |it: &Expression| table_of(it.field).is_none();
        let mut own = Grouping::default();
        own.by.extend(whole.by.iter().filter(|it| is_own(it)).cloned());
        own.measures.extend(whole.measures.iter().filter_map(|measure| match measure {
            Measure::Numbers(fold, of) if !is_own(of) => {
                Some(Measure::LookedUp(*fold, numbers[of].clone()))
            }
            _ => measure.of_classes().is_none_or(is_own).then(|| measure.clone()),
        }));
        own.measures.push(Measure::Count(Predicate(Condition::Constant(true))));
        let of_classes =
            whole.by.iter().chain(whole.measures.iter().filter_map(Measure::of_classes));
        let joined = of_classes.unique().filter_map(|it| Some((table_of(it.field)?, it)));
        let tables = joined.into_group_map().into_iter().sorted_by_key(|it| it.0).collect();
        Self { whole, own, tables }
    }

    /// The expressions whose numbers a `whole` grouping measures, each once.
    pub fn numbers_in(whole: &Grouping) -> Vec<&Expression> {
        let of_numbers = whole.measures.iter().filter(|it| matches!(it, Measure::Numbers(..)));
        of_numbers.filter_map(Measure::expression).unique().collect()
    }

    /// The whole's groups, from the `own` ones and the `values` of each of the `tables`.
    /// It stops soon after it has more than `most_groups`, or is told that it may not hold so many bytes.
    pub fn totals(
        &self,
        own: &Totals,
        values: &[&JoinedValues],
        (most_groups, covers): (usize, &mut dyn FnMut(usize) -> bool),
    ) -> Result<Totals> {
        let joined = |expression: &Expression| {
            izip!(self.own.by.len().., &self.tables, values).find_map(|(part, table, values)| {
                let place = table.1.iter().position(|it| *it == expression)?;
                Some(Origin::Joined { part, place, values })
            })
        };
        let origins = |expressions: &mut dyn Iterator<Item = Option<&Expression>>| {
            let mut places = 0..;
            let mut own = || Origin::Own(places.next().unwrap_or_default());
            expressions.map(|it| it.and_then(joined).unwrap_or_else(&mut own)).collect_vec()
        };
        let by = origins(&mut self.whole.by.iter().map(Some));
        let measured = origins(&mut self.whole.measures.iter().map(Measure::of_classes));
        let own_values = own.values().collect_vec();
        let value_of = |origin: &Origin<'_>, number: u32| match origin {
            Origin::Own(place) => own_values[*place][number as usize].clone(),
            Origin::Joined { values, .. } => values.value(number).clone(),
        };
        // The own groups may be many, so nothing is allocated for each.
        let (mut groups, mut bytes) = (IndexMap::<Vec<u32>, Vec<Total>, RandomState>::default(), 0);
        let (mut choices, mut key, mut added) = (Vec::new(), Vec::new(), Vec::new());
        'own: for (parts, totals) in own.numbered() {
            let rows = if let Some(Total::Sum(Some(rows))) = totals.last() { *rows } else { 0 };
            added.clear();
            added.extend(izip!(&measured, &self.whole.measures).map(|(origin, measure)| {
                if let Origin::Own(place) = origin {
                    return totals[*place].clone();
                }
                let (number, mut total) =
                    (origin.numbers(parts, &own_values).last(), measure.zero());
                if let Some(value) = number.and_then(|it| value_of(origin, *it)) {
                    total.add_equal_rows(value, rows);
                }
                total
            }));
            choices.clear();
            choices.extend(by.iter().map(|origin| origin.numbers(parts, &own_values)));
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
    fn numbers(&self, parts: &'a [u32], own_values: &[&[Option<Key>]]) -> &'a [u32] {
        match *self {
            Self::Own(place) => &parts[place..=place],
            Self::Joined { part, place, values } => {
                values.numbers_of(&own_values[part][parts[part] as usize], place)
            }
        }
    }
}

impl Measure {
    /// The values that it reads, if those of another table are found by their classes.
    fn of_classes(&self) -> Option<&Expression> {
        self.expression().filter(|_| !matches!(self, Self::Numbers(..)))
    }
}
