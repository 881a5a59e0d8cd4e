//! Reads SQL's conditions, values and aggregates as DuckDB does, and binds them to a table's schema.
//!
//! Binding settles all of SQL's types and three-valued logic. What it leaves, a [`Predicate`], is ranges
//! of keys joined by plain set algebra, which a segment answers without knowing any SQL.

mod address;
mod aggregate;
mod bind;
mod binder;
mod column;
mod comparison;
mod context;
mod dialect;
mod digits;
mod elements;
mod exact_key;
mod function;
mod interval;
mod like;
mod lists;
mod literal;
mod long_lists;
mod operand;
mod reach;
mod select;
mod size;
mod subquery;
mod syntax;
mod temporal;
mod tested;
mod value;

use iceberg::spec::{Schema, Type};
use lakepin_segment::filter::bound::{Condition, excerpt, go_on};
use lakepin_segment::filter::{Expression, FilterError, Pick, Predicate, resolve_column};
use sqlparser::ast::Expr;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Span, Token, TokenWithSpan};

pub use aggregate::aggregate;
use binder::{Binder, Purpose};
pub use context::{BoundSubquery, Context, Now, Subquery, SubqueryResult};
use long_lists::LongLists;
pub use reach::{check_has_distances, reach};
pub use size::parsing_bytes;
pub use subquery::tables_of_subqueries;

/// How deep conditions may nest. A chain of `AND` or of `OR` is one level.
const MAX_DEPTH: usize = 200;

/// A chain of operators is a tree as deep as the chain is long, and is dropped by recursion.
/// Cloning it would take far more.
const STACK_BYTES_PER_TOKEN: usize = 256;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;

const LIKELY_NAMES: [Keyword; 5] =
    [Keyword::EXISTS, Keyword::INTERVAL, Keyword::STRUCT, Keyword::TRIM, Keyword::USER];
/// With `SELECT`, all that can start a subquery, whose parts would take kilobytes each.
const STATEMENTS: [Keyword; 9] = {
    use Keyword::{DELETE, FROM, INSERT, MERGE, TABLE, UPDATE, VALUE, VALUES, WITH};
    [DELETE, FROM, INSERT, MERGE, TABLE, UPDATE, VALUE, VALUES, WITH]
};
const CURLY_QUOTES: [char; 6] = ['‘', '’', '“', '”', '„', '‚'];

/// The condition under which `sql` is true.
fn condition(
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
    context: &Context,
    purpose: Purpose,
) -> Result<Condition, FilterError> {
    let (tokens, lists) = tokenize(sql)?;
    let binder = Binder::new(schema, indexed, context, &lists, purpose);
    context.settled(|| parsed(tokens, |expr| binder.when(expr, true, 0)))
}

/// Binds the `WHERE` expression `sql`, which may use the `indexed` fields of `schema`.
pub fn predicate(sql: &str, schema: &Schema, indexed: &[i32]) -> Result<Predicate, FilterError> {
    predicate_at(sql, schema, indexed, &Context::at(std::time::SystemTime::now().into()))
}

/// Like [`predicate`], with the time and the subqueries' results of a `context`.
pub fn predicate_at(
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
    context: &Context,
) -> Result<Predicate, FilterError> {
    Predicate::within_limit(condition(sql, schema, indexed, context, Purpose::Matching)?)
}

/// Binds a filter that names one row, or else `_file = '…' AND _position = 17`.
pub fn pick(
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
    context: &Context,
) -> Result<Pick, FilterError> {
    let condition = condition(sql, schema, indexed, context, Purpose::Picking);
    match condition.and_then(Predicate::within_limit) {
        Ok(filter) => Ok(Pick::Filter(filter)),
        Err(refusal) => address::address(sql, schema).map(Pick::Row).ok_or(refusal),
    }
}

/// Binds the name of one of the `indexed` fields of `schema`, or a function of one such as
/// `date_trunc('day', captured_at)`. Also gives the type of its values.
pub fn expression(
    sql: &str,
    schema: &Schema,
    indexed: &[i32],
    context: &Context,
) -> Result<(Expression, Type), FilterError> {
    let lists = LongLists::default();
    let binder = Binder::new(schema, indexed, context, &lists, Purpose::Matching);
    match resolve_column(sql, schema) {
        Ok(field) => binder.column_of(field)?.counted(),
        Err(unknown) if !sql.contains(['(', '[', ':', '%', '/', '+', '-']) => Err(unknown),
        Err(_) => parsed(tokenize(sql)?.0, |expr| match binder.operand(expr)? {
            operand::Operand::Column(column) => column.counted(),
            operand::Operand::Literal(_) => Err(unsupported(expr, "name a filter column")),
        }),
    }
}

/// Fails unless `sql` is one whole expression, which keeps its meaning as a part of another.
pub fn check_syntax(sql: &str) -> Result<(), FilterError> {
    parsed(tokenize(sql)?.0, |_| Ok(()))
}

/// What `bind` makes of the one expression in `tokens`.
fn parsed<T>(
    mut tokens: Vec<TokenWithSpan>,
    bind: impl FnOnce(&Expr) -> Result<T, FilterError>,
) -> Result<T, FilterError> {
    free_column_names(&mut tokens);
    // The end that the parser supplies has no position for its errors.
    let end = tokens.last().map(|last| Span::new(last.span.end, last.span.end));
    tokens.extend(end.map(|span| TokenWithSpan::new(Token::EOF, span)));
    let stack_bytes =
        tokens.len() * STACK_BYTES_PER_TOKEN + tokens.len().min(MAX_DEPTH) * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let dialect = dialect::Bounded::for_tokens(tokens.len());
        let parser = Parser::new(&dialect).with_recursion_limit(4 * MAX_DEPTH);
        let mut parser = parser.with_tokens_with_locations(tokens);
        let expr = parser.parse_expr();
        go_on()?;
        if dialect.has_run_out() {
            return Err(FilterError(
                "the filter is not valid SQL: it has too many readings".into(),
            ));
        }
        let expr = expr.map_err(syntax_error)?;
        let TokenWithSpan { token, span } = parser.peek_token_ref();
        if *token != Token::EOF {
            return Err(FilterError(format!(
                "the filter should end before `{}`{}; it is one expression, \
                 whose conditions are joined by AND or OR",
                excerpt(token),
                span.start
            )));
        }
        bind(&expr)
    })
}

/// The tokens of `sql`, without spaces, comments, long lists and subqueries.
fn tokenize(sql: &str) -> Result<(Vec<TokenWithSpan>, LongLists), FilterError> {
    size::checked_separators(sql)?;
    let (mut tokens, lists) =
        LongLists::tokenize(sql).map_err(|error| syntax_error(error.into()))?;
    select::fold(&mut tokens, sql)?;
    if tokens.is_empty() {
        return Err(FilterError("the filter is empty; leave it out to match every row".into()));
    }
    for (index, TokenWithSpan { token, span }) in tokens.iter().enumerate() {
        if let Some(remedy) = common_mistake(token, &tokens[index + 1..], index == 0) {
            return Err(FilterError(format!("the filter has {token}{}; {remedy}", span.start)));
        }
    }
    Ok((tokens, lists))
}

/// The remedy for a `token` of which the parser would say nothing useful.
fn common_mistake(token: &Token, rest: &[TokenWithSpan], first: bool) -> Option<&'static str> {
    let no_values =
        matches!(rest, [open, close, ..] if *open == Token::LParen && *close == Token::RParen);
    Some(match token {
        Token::Char(symbol) if CURLY_QUOTES.contains(symbol) => {
            "that is a curly quote: write strings as 'v7' and names as \"a.b\""
        }
        Token::Overlap | Token::ExclamationMark => "write AND, OR and NOT as words",
        Token::Word(word) if word.keyword == Keyword::WHERE && first => "leave that word out",
        Token::LParen if rest.first().is_some_and(|next| is_keyword(next, &[Keyword::SELECT])) => {
            select::FORM
        }
        Token::Word(word) if word.keyword == Keyword::IN && no_values => {
            "its list is empty: write FALSE for a test that no row passes"
        }
        _ => return None,
    })
}

/// Lets columns be called `user` or `interval` without quotes. The parser would take such words for
/// the start of something that filters lack.
fn free_column_names(tokens: &mut [TokenWithSpan]) {
    for index in 0..tokens.len() {
        let has_argument = tokens.get(index + 1).is_some_and(|next| {
            matches!(next.token, Token::LParen | Token::Number(..) | Token::SingleQuotedString(_))
        });
        let is_type = tokens[..index].last().is_some_and(|before| match &before.token {
            Token::Word(word) => word.keyword == Keyword::AS,
            symbol => *symbol == Token::DoubleColon,
        });
        let is_first = tokens[..index].last().is_some_and(|before| before.token == Token::LParen);
        let is_name = is_keyword(&tokens[index], &LIKELY_NAMES) && !(has_argument || is_type)
            || is_keyword(&tokens[index], &STATEMENTS) && is_first;
        if is_name && let Token::Word(word) = &mut tokens[index].token {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

fn is_keyword(token: &TokenWithSpan, among: &[Keyword]) -> bool {
    matches!(&token.token, Token::Word(word) if among.contains(&word.keyword))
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
