//! The text of `IN (SELECT column FROM namespace.table WHERE …)`.
//!
//! The parser never sees a subquery, since each of its parts would take kilobytes there. One token
//! holds its text instead, which is read once the schema of its table is known.

use foldhash::HashSet;
use iceberg::spec::Schema;
use lakepin_segment::filter::FilterError;
use lakepin_segment::filter::bound::{excerpt, resolve_path};
use sqlparser::ast::{Expr, Value};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use crate::is_keyword;

/// In one filter, with those that lie within others.
const MAX_SUBQUERIES: usize = 16;
const START: &str = "select";
pub(crate) const FORM: &str =
    "write column IN (SELECT column FROM namespace.table WHERE …), or list the values";

/// Replaces the `tokens` of each subquery of `sql` by a placeholder that has its text for a name.
pub(crate) fn fold(tokens: &mut Vec<TokenWithSpan>, sql: &str) -> Result<(), FilterError> {
    let is_select = |token: &TokenWithSpan| is_keyword(token, &[Keyword::SELECT]);
    let opens = |it: &[TokenWithSpan]| {
        it[1] == Token::LParen && is_keyword(&it[0], &[Keyword::IN]) && is_select(&it[2])
    };
    let mut start = 0;
    while let Some(found) = tokens[start..].windows(3).position(opens) {
        if start == 0 && tokens.iter().filter(|it| is_select(it)).count() > MAX_SUBQUERIES {
            return Err(FilterError(format!("a filter has at most {MAX_SUBQUERIES} subqueries")));
        }
        start += found + 2;
        let Some(length) = outside_parentheses(&tokens[start..], |it| *it == Token::RParen) else {
            let place = tokens[start].span.start;
            return Err(FilterError(format!("the subquery{place} lacks its closing parenthesis")));
        };
        let [from, to] = [start, start + length].map(|at| offset_of(tokens[at].span.start, sql));
        tokens[start].token = Token::Placeholder(sql[from..to].to_owned());
        tokens.drain(start + 1..start + length);
    }
    // Each level of nested subqueries would otherwise hold room for all below it.
    tokens.shrink_to_fit();
    Ok(())
}

/// The text of the subquery that `token` stands for. No filter can spell such a placeholder.
pub(crate) fn text_of(token: &Token) -> Option<&str> {
    if let Token::Placeholder(name) = token { as_subquery(name) } else { None }
}

/// The same for the parsed `list` after `IN`.
pub(crate) fn text_in(list: &[Expr]) -> Option<&str> {
    let [Expr::Value(value)] = list else { return None };
    if let Value::Placeholder(name) = &value.value { as_subquery(name) } else { None }
}

fn as_subquery(name: &str) -> Option<&str> {
    name.get(..START.len())?.eq_ignore_ascii_case(START).then_some(name)
}

/// The first of `tokens` that is `wanted`, and is in no parentheses that open among them.
fn outside_parentheses(
    tokens: &[TokenWithSpan],
    wanted: impl Fn(&TokenWithSpan) -> bool,
) -> Option<usize> {
    let mut depth = 0;
    tokens.iter().position(|token| {
        let is_found = depth == 0 && wanted(token);
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        is_found
    })
}

fn offset_of(place: Location, sql: &str) -> usize {
    let line: usize = sql.split_inclusive('\n').take(place.line as usize - 1).map(str::len).sum();
    let column = sql[line..].char_indices().nth(place.column as usize - 1);
    column.map_or(sql.len(), |(offset, _)| line + offset)
}

/// The parts of a subquery.
pub(crate) struct Select {
    pub selected: Vec<TokenWithSpan>,
    /// The parts of the table's name.
    path: Vec<String>,
    alias: Option<String>,
    pub condition: Option<Vec<TokenWithSpan>>,
}

impl Select {
    /// Reads the `tokens` of the subquery `sql`.
    pub fn new(tokens: &[TokenWithSpan], sql: &str) -> Result<Self, FilterError> {
        let refused = |cause: &str| {
            FilterError(format!("the subquery `{}` {cause}; {FORM}", excerpt(sql.trim_end())))
        };
        let tokens = after(Keyword::DISTINCT, after(Keyword::SELECT, tokens));
        let from = outside_parentheses(tokens, |it| is_keyword(it, &[Keyword::FROM]));
        let (selected, rest) = tokens.split_at(from.ok_or_else(|| refused("names no table"))?);
        let is_list = outside_parentheses(selected, |it| *it == Token::Comma).is_some();
        if is_list || selected.first().is_none_or(|first| *first == Token::Mul) {
            return Err(refused("must select one column"));
        }
        let end = outside_parentheses(rest, |it| is_keyword(it, &[Keyword::WHERE]));
        let (mut source, condition) = (&rest[1..end.unwrap_or(rest.len())], end.map(|it| it + 1));
        let mut path = Vec::new();
        while let [name, more @ ..] = source
            && let Token::Word(name) = &name.token
        {
            path.push(name.value.clone());
            source = more;
            let [TokenWithSpan { token: Token::Period, .. }, more @ ..] = source else { break };
            source = more;
        }
        let alias = match after(Keyword::AS, source) {
            _ if !path.join(".").contains('.') => return Err(refused("needs a namespace.table")),
            [] => None,
            [TokenWithSpan { token: Token::Word(alias), .. }] => Some(alias.value.clone()),
            [TokenWithSpan { token: Token::Minus, .. }, ..] => {
                return Err(refused("needs double quotes around a name with a hyphen"));
            }
            _ => return Err(refused("can have only WHERE after its table")),
        };
        let condition = condition.map(|start| rest[start..].to_vec());
        let starts_clause = |it: &[TokenWithSpan]| {
            use Keyword::{BY, EXCEPT, INTERSECT, LIMIT, UNION};
            is_keyword(&it[1], &[BY, EXCEPT, INTERSECT, UNION]) && it[0] != Token::Period
                || is_keyword(&it[0], &[LIMIT]) && matches!(it[1].token, Token::Number(..))
        };
        if condition.iter().flat_map(|tokens| tokens.windows(2)).any(starts_clause) {
            return Err(refused("must end with its WHERE condition"));
        }
        Ok(Self { selected: selected.to_vec(), path, alias, condition })
    }

    /// `namespace.table`.
    pub fn table(&self) -> String {
        self.path.join(".")
    }

    /// `tokens` without the table's name or alias before a column of its `schema`.
    pub fn unqualified(&self, mut tokens: &[TokenWithSpan], schema: &Schema) -> Vec<TokenWithSpan> {
        let names = self.alias.as_ref().map_or(&self.path[..], std::slice::from_ref);
        let word = |token: &TokenWithSpan| match &token.token {
            Token::Word(word) => Some(word.value.clone()),
            _ => None,
        };
        // A lambda's parameter hides a table or a column of its name.
        let parameters = tokens.windows(2).filter_map(|pair| match pair {
            [lambda, name] if is_keyword(lambda, &[Keyword::LAMBDA]) => word(name),
            [name, arrow] if *arrow == Token::Arrow => word(name),
            _ => None,
        });
        let parameters: HashSet<_> = parameters.map(|name| name.to_ascii_lowercase()).collect();
        let is_parameter = |it: &TokenWithSpan| {
            word(it).is_some_and(|it| parameters.contains(&it.to_ascii_lowercase()))
        };
        let qualifies = |tokens: &[TokenWithSpan], names: &[String]| {
            let is_named = |(name, pair): (&String, &[TokenWithSpan])| {
                pair[1] == Token::Period
                    && word(&pair[0]).is_some_and(|it| it.eq_ignore_ascii_case(name))
            };
            tokens.len() > 2 * names.len()
                && !(is_parameter(&tokens[0]) || is_parameter(&tokens[2 * names.len()]))
                && names.iter().zip(tokens.chunks(2)).all(is_named)
                && word(&tokens[2 * names.len()])
                    .is_some_and(|it| resolve_path(&[it], schema).is_ok())
        };
        let mut kept: Vec<TokenWithSpan> = Vec::new();
        while !tokens.is_empty() {
            let starts_name = kept.last().is_none_or(|last| *last != Token::Period);
            let mut spellings = (0..names.len()).map(|skipped| &names[skipped..]);
            let found = spellings.find(|names| starts_name && qualifies(tokens, names));
            tokens = &tokens[found.map_or(0, |names| 2 * names.len())..];
            kept.push(tokens[0].clone());
            tokens = &tokens[1..];
        }
        kept
    }
}

/// `tokens` without a `keyword` at their start.
fn after(keyword: Keyword, tokens: &[TokenWithSpan]) -> &[TokenWithSpan] {
    &tokens[usize::from(tokens.first().is_some_and(|first| is_keyword(first, &[keyword])))..]
}
