//! Filters, and the index of one column that answers them.
//!
//! A [`Predicate`] is ranges of [`Key`]s joined by plain set algebra. A [`FilterPart`] lists a column's
//! keys in order, each with its rows, and finds the rows of any ranges in one wave.

mod alike;
mod bin;
mod build;
mod by_code;
mod by_row;
mod by_value;
mod calendar;
mod columns;
mod distinct;
mod elements;
mod evaluate;
mod expression;
mod facets;
#[cfg(test)]
mod few_rows_tests;
mod float_sum;
mod grouping;
mod inversion;
mod iso;
mod join;
mod key;
mod key_list;
mod key_set;
mod keyed;
mod layers;
mod lookup;
mod measuring;
mod named_rows;
mod nesting;
mod number;
mod numbered;
mod numbers;
mod other_tables;
mod outline;
mod part;
mod pattern;
mod pick;
mod predicate;
mod ranges;
mod real_reach;
mod refusal;
mod sample;
mod selected;
mod slices;
#[cfg(test)]
mod tests;
mod totals;
mod tuples;
mod values;
mod write;

pub use build::{FilterBuilder, keys_of};
pub use columns::{check_indexable, check_single_valued, leaves, resolve_column, resolve_indexed};
pub use expression::Expression;
pub use facets::Count;
pub use grouping::{FilterColumns, Room};
pub(crate) use join::StoredFilter;
pub use key::Key;
pub use key_list::{KeyList, KeyPage, KeyUnion, ListName, NamedList};
pub use key_set::KeySet;
pub use keyed::ValueReach;
pub use nesting::{
    column_path, column_type, elements_of, is_elements, is_shape, shapes_of, type_name,
};
pub use other_tables::{ByKey, JoinedGrouping, JoinedValues, NumbersByKey, ValuesByKey};
pub use outline::{Extent, Test};
pub use part::FilterPart;
pub use pick::Pick;
pub use predicate::Predicate;
pub use refusal::FilterError;
pub use sample::{HashedRow, SampleKey};
pub use selected::Selected;
pub use totals::{Aggregate, Figure, Grouping, Lookup, Total, Totals};
pub use tuples::write_tuple;
pub use values::KeyColumn;

/// The parts of which the SQL binder makes predicates, expressions and groupings.
pub mod bound {
    pub use super::calendar::{
        CalendarStep, Day, INFINITE_DATE, INFINITE_MICROS, INFINITE_NANOS, INFINITY, Interval,
        NANOS_PER_DAY, NANOS_PER_MICRO, NANOS_PER_SECOND, TimeUnit,
    };
    pub use super::columns::{check_indexed, name_of, resolve_path, type_of};
    pub use super::elements::{ElementColumn, TestedList};
    pub use super::expression::{Function, lower};
    pub use super::key::{float_of_rank, float_rank};
    pub use super::named_rows::NamedRows;
    pub use super::nesting::{fields_in, up_to_list};
    pub use super::number::{Exact, MAX_DIGITS, digits_cast_to, rounded_digits};
    pub use super::pattern::{Pattern, PatternPiece};
    pub use super::predicate::{Condition, Join, Quantifier};
    pub use super::ranges::{KeyRange, KeyRanges};
    pub use super::refusal::{excerpt, go_on};
    pub use super::selected::Conversion;
    pub use super::totals::{AggregateForm, Fold, Measure};
}
