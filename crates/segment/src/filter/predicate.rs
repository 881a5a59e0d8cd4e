//! A filter that is bound to a schema.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

use super::FilterError;
use super::expression::{Expression, KeyTest, ValueTest};
use super::key_list::NamedList;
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
    /// The field's value is in the list.
    Listed(i32, NamedList),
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
                operand => others.push(operand),
            }
        }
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

    fn add_lists<'a>(&'a self, lists: &mut Vec<&'a NamedList>) {
        match self {
            Self::Constant(_) | Self::Null(_) | Self::Within(_) => {}
            Self::Scanned(_, test) => lists.extend(test.list()),
            Self::Listed(_, list) => lists.push(list),
            Self::Not(condition) => condition.add_lists(lists),
            Self::Joined(_, operands) => operands.iter().for_each(|it| it.add_lists(lists)),
        }
    }

    fn scans_keys(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Null(_) | Self::Within(_) => false,
            Self::Scanned(..) | Self::Listed(..) => true,
            Self::Not(condition) => condition.scans_keys(),
            Self::Joined(_, operands) => operands.iter().any(Self::scans_keys),
        }
    }

    fn tests(&self) -> usize {
        match self {
            Self::Constant(_) => 0,
            Self::Null(_) | Self::Within(_) | Self::Scanned(..) | Self::Listed(..) => 1,
            Self::Not(condition) => condition.tests(),
            Self::Joined(_, operands) => operands.iter().map(Self::tests).sum(),
        }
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
