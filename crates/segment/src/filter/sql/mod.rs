//! Reads a SQL `WHERE` expression as DuckDB does.

mod bind;
mod comparison;
mod literal;
mod number;
mod operand;
mod temporal;

use iceberg::spec::Schema;
use sqlparser::dialect::DuckDbDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::predicate::Condition;
use super::{FilterError, excerpt};
use bind::Binder;

const MAX_BYTES: usize = 8 << 20;
/// Spaces, commas and other marks outside strings. They bound the tokens before any is made.
const MAX_MARKS: usize = 1_000_000;
/// How deep conditions may nest. A chain of `AND` or of `OR` is one level.
const MAX_DEPTH: usize = 200;

/// A chain of operators is a tree as deep as the chain is long, and is dropped by recursion.
const STACK_BYTES_PER_TOKEN: usize = 256;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;

const CURLY_QUOTES: [char; 6] = ['‘', '’', '“', '”', '„', '‚'];

/// The condition under which `sql` is true.
pub(super) fn condition(
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
) -> Result<Condition, FilterError> {
    let tokens = tokenize(sql)?;
    let stack_bytes =
        tokens.len() * STACK_BYTES_PER_TOKEN + tokens.len().min(MAX_DEPTH) * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let parser = Parser::new(&DuckDbDialect).with_recursion_limit(4 * MAX_DEPTH);
        let mut parser = parser.with_tokens_with_locations(tokens);
        let expr = parser.parse_expr().map_err(syntax_error)?;
        let TokenWithSpan { token, span } = parser.peek_token_ref();
        if *token != Token::EOF {
            return Err(FilterError(format!(
                "the filter should end before `{}`{}; it is one expression, \
                 whose conditions are joined by AND or OR",
                excerpt(token),
                span.start
            )));
        }
        Binder { schema, indexed }.when(&expr, true, 0)
    })
}

/// The tokens of `sql`, without spaces and comments.
fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>, FilterError> {
    let outside_strings = sql.split('\'').step_by(2).flat_map(str::chars);
    if sql.len() > MAX_BYTES || outside_strings.filter(|c| !c.is_alphanumeric()).count() > MAX_MARKS
    {
        return Err(FilterError(format!(
            "the filter is too long: the limits are {} MiB, and {MAX_MARKS} spaces and \
             punctuation marks outside strings; split it over several queries",
            MAX_BYTES >> 20
        )));
    }
    let tokens = Tokenizer::new(&DuckDbDialect, sql).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| syntax_error(error.into()))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    for TokenWithSpan { token, span } in &tokens {
        if matches!(token, Token::Char(mark) if CURLY_QUOTES.contains(mark)) {
            return Err(FilterError(format!(
                "the filter has the curly quote {token}{}; write strings as 'v7' \
                 and names as \"a.b\", with straight quotes",
                span.start
            )));
        }
    }
    match tokens.first().map(|first| &first.token) {
        None => Err(FilterError("the filter is empty; leave it out to match every row".into())),
        Some(Token::Word(word)) if word.keyword == Keyword::WHERE => {
            Err(FilterError("write the filter without the word WHERE".into()))
        }
        Some(_) => Ok(tokens),
    }
}

fn syntax_error(error: ParserError) -> FilterError {
    match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(cause) | ParserError::ParserError(cause) => {
            FilterError(format!("the filter is not valid SQL: {}", excerpt(cause)))
        }
    }
}

fn too_deep() -> FilterError {
    FilterError(format!("the filter nests more than {MAX_DEPTH} levels deep; flatten it"))
}

fn unsupported(part: impl std::fmt::Display, remedy: &str) -> FilterError {
    FilterError(format!("`{}` is not supported in a filter; {remedy}", excerpt(part)))
}
