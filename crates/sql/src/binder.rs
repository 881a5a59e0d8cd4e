//! What binding needs to know. The other modules each give it the methods for one part of the grammar.

use std::cell::{Cell, RefCell};

use iceberg::spec::Schema;
use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{Condition, Join, TestedList};

use crate::context::Context;
use crate::long_lists::LongLists;

pub(crate) type Bound = Result<Condition, FilterError>;

pub(crate) struct Binder<'a> {
    pub schema: &'a Schema,
    pub indexed: &'a [i32],
    pub context: &'a Context,
    /// How many patterns it has compiled.
    pub patterns: Cell<usize>,
    pub lists: &'a LongLists,
    pub purpose: Purpose,
    /// The one whose condition is being bound.
    pub lambda: RefCell<Option<Lambda>>,
}

/// The condition of a `list_filter`.
pub(crate) struct Lambda {
    pub parameter: String,
    /// The list whose elements that stands for.
    pub field: i32,
    /// The same, with the columns that have been named so far.
    pub list: TestedList,
}

/// What a filter is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Matching,
    /// It names one row, so a key that would be cast to another is refused.
    Picking,
}

impl<'a> Binder<'a> {
    pub fn new(
        schema: &'a Schema,
        indexed: &'a [i32],
        context: &'a Context,
        lists: &'a LongLists,
        purpose: Purpose,
    ) -> Self {
        Self {
            schema,
            indexed,
            context,
            patterns: Cell::new(0),
            lists,
            purpose,
            lambda: None.into(),
        }
    }

    pub fn is_in_lambda(&self) -> bool {
        self.lambda.borrow().is_some()
    }
}

/// De Morgan's laws: a conjunction is false when any operand is.
pub(crate) fn join_for(conjunction: bool, outcome: bool) -> Join {
    if conjunction == outcome { Join::All } else { Join::Any }
}
