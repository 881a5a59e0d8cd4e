//! What binding needs to know. The other modules each give it the methods for one part of the grammar.

use std::cell::Cell;

use iceberg::spec::Schema;
use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{Condition, Join};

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
        Self { schema, indexed, context, patterns: Cell::new(0), lists, purpose }
    }
}

/// De Morgan's laws: a conjunction is false when any operand is.
pub(crate) fn join_for(conjunction: bool, outcome: bool) -> Join {
    if conjunction == outcome { Join::All } else { Join::Any }
}
