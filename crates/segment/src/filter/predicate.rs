//! A filter that is bound to a schema.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

use super::FilterError;
use super::elements::{LAYERS, TestedList};
use super::expression::{Expression, KeyTest, ValueTest};
use super::key::KeyRef;
use super::key_list::NamedList;
use super::named_rows::NamedRows;
use super::pattern::Pattern;
use super::ranges::KeyRanges;
use crate::nested::nested;

/// The most tests that a filter may keep once those on one column are merged.
const MAX_TESTS: usize = 20_000;

/// Says which rows a filter lets through, by field id and key.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Predicate(pub Condition);

impl Predicate {
    /// Refuses a `condition` that makes too many tests.
    pub fn within_limit(condition: Condition) -> Result<Self, FilterError> {
        let predicate = Self(condition);
        let tests = predicate.0.tests();
        if tests > MAX_TESTS {
            return Err(FilterError(format!(
                "the filter makes {tests} separate tests and the limit is {MAX_TESTS}; \
                 gather the values of each column in IN lists, or split the query"
            )));
        }
        Ok(predicate)
    }

    /// The rows that pass a `filter`, if there is one, and meet a `further` condition.
    pub fn both(filter: Option<Self>, further: Condition) -> Self {
        Self(Condition::joined(Join::All, filter.map(|it| it.0).into_iter().chain([further])))
    }

    /// The conditions that a row must all meet.
    pub fn conjuncts(&self) -> &[Condition] {
        match &self.0 {
            Condition::Joined(Join::All, operands) => operands,
            condition => std::slice::from_ref(condition),
        }
    }

    /// The only segments in which a row may pass, if it names some.
    pub fn segments(&self) -> Option<&[ObjectId]> {
        self.conjuncts().iter().find_map(|it| match it {
            Condition::Constant(false) => Some(&[][..]),
            Condition::InSegments(rows) => Some(rows.segments()),
            _ => None,
        })
    }

    /// The results of its subqueries, each of which needs its keys before it can be evaluated.
    pub fn lists(&self) -> Vec<&NamedList> {
        let mut lists = Vec::new();
        self.0.add_lists(&mut lists);
        lists
    }

    /// Whether it tests a column's keys one by one, which takes time in proportion to their number.
    pub fn scans_keys(&self) -> bool {
        self.0.scans_keys()
    }
}

/// Holds or does not hold for each row: there is no third value.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// The same for every row.
    Constant(bool),
    /// The field is null.
    Null(i32),
    /// A key is within the ranges.
    Within(Within),
    /// The opposite.
    Not(#[serde(deserialize_with = "nested")] Box<Condition>),
    /// All or any of the operands hold.
    Joined(Join, #[serde(deserialize_with = "nested")] Vec<Condition>),
    /// A key is within the ranges, and passes the test too.
    Scanned(Within, KeyTest),
    /// The row's [tuple](super::FilterColumns::select_tuples) of these fields is in the list.
    Tuples(Arc<[i32]>, NamedList),
    /// The row is one of these.
    InSegments(NamedRows),
    /// The field's value is in the list.
    Listed(i32, NamedList),
    /// Some elements of a list meet a condition.
    Elements(#[serde(deserialize_with = "nested")] Box<ElementTest>),
}

/// Holds only for lists that are not null.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ElementTest {
    /// What is tested.
    pub list: TestedList,
    /// Which of its elements must pass.
    pub quantifier: Quantifier,
    /// That of one element, in which the list's columns are scalars.
    pub condition: Condition,
}

/// Which elements of a list must pass.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Quantifier {
    /// The one at this index, which the list must have. 1 is the first and -1 the last.
    At(i64),
    /// Any, whose number meets this condition. It is written as one on the list's length.
    Count(Condition),
}

/// How conditions are joined.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Join {
    /// Each must hold.
    All,
    /// One must hold.
    Any,
}

impl Join {
    /// The value of an operand that makes the others irrelevant.
    pub fn decisive(self) -> bool {
        self == Self::Any
    }
}

/// The field's value, or an element of its list, is among `keys`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Within {
    pub field: i32,
    list: bool,
    pub keys: KeyRanges,
    /// Names `keys` in caches, so that a long list is hashed once and not for each segment.
    digest: ObjectId,
}

impl Hash for Within {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.field, self.digest).hash(state);
    }
}

impl Condition {
    /// The value of `field`, or an element if it is a `list`, is among `keys`.
    pub fn within(field: i32, list: bool, keys: KeyRanges) -> Self {
        if keys.is_empty() {
            return Self::Constant(false);
        }
        Self::Within(Within { field, list, digest: ObjectId::derived(&keys), keys })
    }

    /// The elements of `list` that the `quantifier` asks for meet `condition`.
    pub fn of_elements(list: TestedList, quantifier: Quantifier, condition: Self) -> Self {
        Self::Elements(Box::new(ElementTest { list, quantifier, condition }))
    }

    /// Itself if `wanted`, otherwise its opposite.
    pub fn is(self, wanted: bool) -> Self {
        match self {
            condition if wanted => condition,
            Self::Constant(value) => Self::Constant(!value),
            Self::Not(condition) => *condition,
            condition => Self::Not(Box::new(condition)),
        }
    }

    /// Joins `operands`, and merges those on one column: two comparisons become one window, and a
    /// chain of equalities one list.
    pub fn joined(join: Join, operands: impl IntoIterator<Item = Self>) -> Self {
        let mut keys_of: BTreeMap<(i32, bool), Vec<KeyRanges>> = BTreeMap::new();
        let mut of_element = BTreeMap::<(i32, i64), (TestedList, Vec<Self>)>::new();
        let mut others = Vec::new();
        let flattened = operands.into_iter().flat_map(|operand| match operand {
            Self::Joined(inner, operands) if inner == join => operands,
            operand => vec![operand],
        });
        for operand in flattened {
            match operand {
                // Different elements of a list may meet different operands.
                Self::Within(Within { field, list, keys, .. }) if !list || join == Join::Any => {
                    keys_of.entry((field, list)).or_default().push(keys);
                }
                Self::Elements(test) if let Quantifier::At(index) = test.quantifier => {
                    let ElementTest { list, condition, .. } = *test;
                    let merged = of_element.entry((list.shape, index));
                    let (tested, conditions) = merged.or_insert_with(|| (list.clone(), Vec::new()));
                    tested.columns.extend(list.columns);
                    conditions.push(condition);
                }
                operand => others.push(operand),
            }
        }
        others.extend(of_element.into_iter().map(|((_, index), (list, conditions))| {
            Self::of_elements(list, Quantifier::At(index), Self::joined(join, conditions))
        }));
        others.extend(keys_of.into_iter().map(|((field, list), sets)| match join {
            Join::All => Self::within(field, list, KeyRanges::intersection(sets)),
            Join::Any => Self::within(field, list, KeyRanges::union(sets)),
        }));
        if others.contains(&Self::Constant(join.decisive())) {
            return Self::Constant(join.decisive());
        }
        others.retain(|operand| !matches!(operand, Self::Constant(_)));
        match others.len() {
            0 | 1 => others.pop().unwrap_or(Self::Constant(!join.decisive())),
            _ => Self::Joined(join, others),
        }
    }

    /// Whether it holds where its one column has `key`.
    pub(super) fn holds_for(&self, key: KeyRef<'_>) -> lakepin_blocks::Result<bool> {
        Ok(match self {
            Self::Constant(value) => *value,
            Self::Null(_) | Self::Elements(_) | Self::Tuples(..) | Self::InSegments(_) => false,
            Self::Within(within) => within.keys.at(key).0,
            Self::Scanned(within, test) => within.keys.at(key).0 && test.passes(key)?,
            Self::Listed(_, list) => list.keys()?.seeker().first_from(key) == Some(key),
            Self::Not(condition) => !condition.holds_for(key)?,
            Self::Joined(join, operands) => {
                let outcomes = lakepin_blocks::all(operands.iter().map(|it| it.holds_for(key)))?;
                outcomes.contains(&join.decisive()) == join.decisive()
            }
        })
    }

    /// The same condition of an element of `list`, for one at a `position` that has no layer.
    pub(super) fn at_late(&self, list: &TestedList, position: u32) -> Self {
        let late = |of: &Expression| list.columns[&of.field].at_late(position, of);
        let column = |field| late(&Expression::column(field));
        match self {
            Self::Constant(_) | Self::Elements(_) | Self::Tuples(..) | Self::InSegments(_) => {
                self.clone()
            }
            Self::Null(field) => column(*field).is_null(),
            Self::Within(within) => column(within.field).within(within.keys.clone()),
            Self::Scanned(within, KeyTest { expression, test }) => {
                let keys = column(within.field).preimage(&within.keys).unwrap_or_default();
                late(expression).scanned(keys, test.clone())
            }
            Self::Listed(field, list) => column(*field).listed(list.clone()),
            Self::Not(condition) => condition.at_late(list, position).is(false),
            Self::Joined(join, operands) => {
                Self::Joined(*join, operands.iter().map(|it| it.at_late(list, position)).collect())
            }
        }
    }

    fn add_lists<'a>(&'a self, lists: &mut Vec<&'a NamedList>) {
        match self {
            Self::Constant(_) | Self::Null(_) | Self::Within(_) | Self::InSegments(_) => {}
            Self::Scanned(_, test) => lists.extend(test.list()),
            Self::Elements(test) => test.conditions().for_each(|it| it.add_lists(lists)),
            Self::Listed(_, list) | Self::Tuples(_, list) => lists.push(list),
            Self::Not(condition) => condition.add_lists(lists),
            Self::Joined(_, operands) => operands.iter().for_each(|it| it.add_lists(lists)),
        }
    }

    fn scans_keys(&self) -> bool {
        match self {
            Self::Elements(test) => match test.quantifier {
                Quantifier::At(index @ 1..) => index > LAYERS.into() || test.condition.scans_keys(),
                _ => true,
            },
            Self::Constant(_) | Self::Null(_) | Self::Within(_) | Self::InSegments(_) => false,
            Self::Scanned(..) | Self::Listed(..) | Self::Tuples(..) => true,
            Self::Not(condition) => condition.scans_keys(),
            Self::Joined(_, operands) => operands.iter().any(Self::scans_keys),
        }
    }

    fn tests(&self) -> usize {
        match self {
            Self::Constant(_) | Self::InSegments(_) => 0,
            Self::Tuples(fields, _) => fields.len(),
            Self::Null(_) | Self::Within(_) | Self::Scanned(..) | Self::Listed(..) => 1,
            Self::Elements(test) => test.conditions().map(Self::tests).sum::<usize>().max(1),
            Self::Not(condition) => condition.tests(),
            Self::Joined(_, operands) => operands.iter().map(Self::tests).sum(),
        }
    }
}

impl ElementTest {
    fn conditions(&self) -> impl Iterator<Item = &Condition> {
        let of_count = if let Quantifier::Count(it) = &self.quantifier { Some(it) } else { None };
        [&self.condition].into_iter().chain(of_count)
    }
}

impl Expression {
    /// Its value is null.
    pub fn is_null(&self) -> Condition {
        match self.is_of_map() {
            true => self.column_within(self.domain()).is(false),
            false => Condition::Null(self.field),
        }
    }

    /// Its value is among `values`.
    pub fn within(&self, values: KeyRanges) -> Condition {
        if self.functions.is_empty() {
            return self.column_within(values);
        }
        match self.preimage(&values) {
            Some(keys) => self.column_within(keys),
            None => self.scanned(self.domain(), ValueTest::Within(values)),
        }
    }

    /// Its value is in `list`.
    pub fn listed(&self, list: NamedList) -> Condition {
        match self.functions.is_empty() {
            _ if list.name.pages == 0 => Condition::Constant(false),
            true => Condition::Listed(self.field, list),
            false => self.scanned(self.domain(), ValueTest::Listed(list)),
        }
    }

    /// Its value matches `pattern`, which only values among `possible` do.
    pub fn matches(&self, possible: &KeyRanges, pattern: Pattern) -> Condition {
        let keys = self.preimage(possible).unwrap_or_else(|| self.domain());
        self.scanned(keys, ValueTest::Matches(pattern))
    }

    fn column_within(&self, keys: KeyRanges) -> Condition {
        Condition::within(self.field, self.is_of_map(), keys)
    }

    fn scanned(&self, keys: KeyRanges, test: ValueTest) -> Condition {
        match self.column_within(keys) {
            Condition::Within(within) => {
                Condition::Scanned(within, KeyTest { expression: self.clone(), test })
            }
            never => never,
        }
    }
}
