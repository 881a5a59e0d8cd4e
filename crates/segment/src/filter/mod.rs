//! SQL filters, and the index of one column that answers them.
//!
//! [`Predicate::parse`] binds a `WHERE` expression to a schema. That settles all of SQL's types and
//! three-valued logic, and leaves ranges of [`Key`]s joined by plain set algebra. A [`FilterPart`]
//! lists a column's keys in order, each with its rows, and finds the rows of any ranges in one wave.

mod alike;
mod bin;
mod build;
mod by_code;
mod by_row;
mod calendar;
mod columns;
mod evaluate;
mod expression;
mod facets;
mod float_sum;
mod grouping;
mod inversion;
mod iso;
mod key;
mod key_list;
mod key_set;
mod keyed;
mod measuring;
mod nesting;
mod number;
mod numbered;
mod numbers;
mod outline;
mod part;
mod pattern;
mod pick;
mod predicate;
mod ranges;
mod real_reach;
mod selected;
mod slices;
mod sql;
#[cfg(test)]
mod tests;
mod totals;
mod values;
mod write;

pub use build::FilterBuilder;
pub use columns::{check_indexable, check_single_valued, leaves, resolve_column, resolve_indexed};
pub use expression::Expression;
pub use facets::Count;
pub use grouping::{FilterColumns, Room};
pub use key::Key;
pub use key_list::{KeyList, KeyPage, KeyUnion, ListName, NamedList};
pub use key_set::KeySet;
pub use keyed::ValueReach;
pub use nesting::{column_path, column_type, is_shape, shapes_of, type_name};
pub use outline::{Extent, Test};
pub use part::FilterPart;
pub use pick::Pick;
pub use predicate::Predicate;
pub use selected::Selected;
pub use sql::{
    BoundSubquery, Context, Now, Subquery, SubqueryResult, check_syntax, parsing_bytes,
    tables_of_subqueries,
};
pub use totals::{Aggregate, Figure, Grouping, Total, Totals};
pub use values::KeyColumn;

/// Why a filter or a column's name is refused. The message names the part and the remedy.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FilterError(pub String);

impl FilterError {
    fn stopped(cause: lakepin_blocks::Error) -> Self {
        Self(cause.to_string())
    }
}

/// Counts one part of a filter as work. It fails once nobody waits for the filter any longer.
fn go_on() -> Result<(), FilterError> {
    lakepin_blocks::go_on(lakepin_blocks::ITEM_STEPS).map_err(FilterError::stopped)
}

/// The start of what a user wrote, short enough for a message.
fn excerpt(text: impl std::fmt::Display) -> String {
    const MAX_CHARS: usize = 120;
    let text = text.to_string();
    match text.char_indices().nth(MAX_CHARS) {
        Some((cut, _)) => format!("{}…", &text[..cut]),
        None => text,
    }
}
