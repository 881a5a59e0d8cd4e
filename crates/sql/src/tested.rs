//! What a filter can test of a row: an expression of a column, of a list's element, or of a count of elements.

use lakepin_segment::filter::bound::{
    Condition, Function, KeyRanges, Pattern, Quantifier, TestedList,
};
use lakepin_segment::filter::{Expression, NamedList};

/// A value of each row.
#[derive(Clone)]
pub(crate) struct Tested {
    expression: Expression,
    source: Source,
}

/// What the column of an expression stands for.
#[derive(Clone)]
enum Source {
    Column,
    /// The element at an index.
    Element(TestedList, i64),
    /// How many elements meet the condition. The column is the list's length.
    Count(TestedList, Box<Condition>),
}

impl Tested {
    pub fn column(field: i32) -> Self {
        Self { expression: Expression::column(field), source: Source::Column }
    }

    /// The element at `index`, in the `column` of the elements of `list`.
    pub fn element(list: TestedList, column: i32, index: i64) -> Self {
        Self { source: Source::Element(list, index), ..Self::column(column) }
    }

    /// How many elements of `list` meet `condition`.
    pub fn count(list: TestedList, condition: Condition) -> Self {
        let expression = Expression::column(list.shape);
        Self { expression, source: Source::Count(list, condition.into()) }
    }

    pub fn field(&self) -> i32 {
        self.expression.field
    }

    pub fn apply(&mut self, functions: impl IntoIterator<Item = Function>) {
        self.expression.functions.extend(functions);
    }

    pub fn is_computed_time(&self) -> bool {
        self.expression.is_computed_time()
    }

    /// Absent if it is of a list's elements, which can only be tested.
    pub fn into_expression(self) -> Option<Expression> {
        matches!(self.source, Source::Column).then_some(self.expression)
    }

    pub fn is_null(&self) -> Condition {
        let is_null = self.expression.is_null();
        match self.source {
            Source::Element(..) => self.of_row(is_null.is(false)).is(false),
            Source::Column | Source::Count(..) => is_null,
        }
    }

    pub fn within(&self, values: KeyRanges) -> Condition {
        self.of_row(self.expression.within(values))
    }

    pub fn listed(&self, list: NamedList) -> Condition {
        self.of_row(self.expression.listed(list))
    }

    pub fn matches(&self, possible: &KeyRanges, pattern: Pattern) -> Condition {
        self.of_row(self.expression.matches(possible, pattern))
    }

    /// That of a row, for a `condition` of the expression that no null meets.
    fn of_row(&self, condition: Condition) -> Condition {
        match self.source.clone() {
            Source::Column => condition,
            Source::Element(list, index) => {
                Condition::of_elements(list, Quantifier::At(index), condition)
            }
            Source::Count(list, each) => {
                Condition::of_elements(list, Quantifier::Count(condition), *each)
            }
        }
    }
}
