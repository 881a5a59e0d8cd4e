//! DuckDB's expressions, for a parser that may take only so many steps.
//!
//! The parser tries one reading after another, and for some short texts that takes for ever.

use std::any::TypeId;
use std::cell::Cell;

use lakepin_segment::filter::bound::go_on;
use sqlparser::ast::Expr;
use sqlparser::dialect::{Dialect, DuckDbDialect};
use sqlparser::parser::{Parser, ParserError};

/// A filter that lakepin can bind takes less than one.
const STEPS_PER_TOKEN: usize = 4;

#[derive(Debug)]
pub(crate) struct Bounded {
    steps_left: Cell<usize>,
}

impl Bounded {
    pub fn for_tokens(tokens: usize) -> Self {
        Self { steps_left: Cell::new(STEPS_PER_TOKEN * (tokens + 1)) }
    }

    pub fn has_run_out(&self) -> bool {
        self.steps_left.get() == 0
    }
}

macro_rules! as_in_duckdb {
    ($($setting:ident),*) => {
        $(fn $setting(&self) -> bool {
            DuckDbDialect.$setting()
        })*
    };
}

impl Dialect for Bounded {
    fn dialect(&self) -> TypeId {
        DuckDbDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_part(letter)
    }

    /// Every operand starts here. The parser tries no other reading after this one kind of error.
    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.steps_left.update(|steps| steps.saturating_sub(1));
        (self.has_run_out() || go_on().is_err()).then_some(Err(ParserError::RecursionLimitExceeded))
    }

    as_in_duckdb!(
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_comparison_in_between_low_bound,
        supports_dictionary_syntax,
        supports_lambda_functions,
        supports_notnull_operator,
        supports_tilde_like_match_operator,
        supports_trailing_commas
    );
}
