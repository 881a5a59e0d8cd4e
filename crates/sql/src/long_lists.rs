//! Keeps the values of long lists out of the parser's tokens and tree, where each would take 500 bytes.

use lakepin_blocks::{Error, go_on};
use sqlparser::ast::{Expr, Value};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, TokenizerError, Whitespace};

/// A filter is tokenized in pieces of about this size.
const PIECE_BYTES: usize = 16 << 10;
/// Shorter runs stay in the tree, so that an error can quote them.
const SHORTEST_RUN: usize = 100;
/// Starts the name of a placeholder. No filter can spell it.
const PLACEHOLDER: &str = "…";

/// Runs of plain numbers and strings, each of which a placeholder stands for.
#[derive(Default)]
pub(crate) struct LongLists(Vec<Vec<Value>>);

impl LongLists {
    /// The tokens of `sql`, without spaces and comments, and the lists that they leave out.
    pub fn tokenize(mut sql: &str) -> Result<(Vec<TokenWithSpan>, Self), TokenizerError> {
        let (mut tokens, mut lists) = (Vec::<TokenWithSpan>::new(), Self::default());
        let mut start = Location::new(1, 1);
        while !sql.is_empty() {
            let (piece, rest) = first_piece(sql);
            let stopped =
                |error: Error| TokenizerError { message: error.to_string(), location: start };
            go_on(sql.len() - rest.len()).map_err(stopped)?;
            let shifted = |at: Location| match at.line {
                1 => Location::new(start.line, start.column + at.column - 1),
                line => Location::new(start.line + line - 1, at.column),
            };
            let mut piece = piece
                .map_err(|error| TokenizerError { location: shifted(error.location), ..error })?;
            if let Some(comment) = piece.iter().find(|it| hides_a_line(&it.token)) {
                let message =
                    "a comment must end with a line feed, not a lone carriage return".into();
                return Err(TokenizerError { message, location: shifted(comment.span.start) });
            }
            piece.retain(|token| !matches!(token.token, Token::Whitespace(_)));
            for TokenWithSpan { span, .. } in &mut piece {
                (span.start, span.end) = (shifted(span.start), shifted(span.end));
            }
            (start, sql) = (piece.last().map_or(start, |token| token.span.end), rest);
            lists.take_from(&mut piece);
            tokens.append(&mut piece);
        }
        Ok((tokens, lists))
    }

    /// Replaces each long run of values between commas by a placeholder.
    fn take_from(&mut self, tokens: &mut Vec<TokenWithSpan>) {
        let (mut kept, mut next) = (0, 0);
        while next < tokens.len() {
            let values =
                tokens[next..].windows(3).step_by(2).take_while(|it| is_listed(it)).count();
            let end = next + (2 * values).max(1);
            let keep = if values < SHORTEST_RUN { end - next } else { 2 };
            if values >= SHORTEST_RUN {
                self.0.push(tokens[next..end].iter_mut().filter_map(take_value).collect());
                tokens[next + 1].token =
                    Token::Placeholder(format!("{PLACEHOLDER}{}", self.0.len() - 1));
            }
            (0..keep).for_each(|offset| tokens.swap(kept + offset, next + offset));
            (kept, next) = (kept + keep, end);
        }
        tokens.truncate(kept);
    }

    /// The values that `item` stands for, if it is a placeholder.
    pub fn behind(&self, item: &Expr) -> Option<impl Iterator<Item = Expr>> {
        let Expr::Value(value) = item else { return None };
        let Value::Placeholder(name) = &value.value else { return None };
        let values = self.0.get(name.strip_prefix(PLACEHOLDER)?.parse::<usize>().ok()?)?;
        Some(values.iter().cloned().map(Expr::value))
    }
}

/// The tokens up to a comma that stands outside strings and comments, or else all, and the rest of `sql`.
fn first_piece(sql: &str) -> (Result<Vec<TokenWithSpan>, TokenizerError>, &str) {
    let mut least_bytes = PIECE_BYTES;
    loop {
        let comma = sql.bytes().skip(least_bytes).position(|byte| byte == b',');
        let (piece, rest) = sql.split_at(comma.map_or(sql.len(), |at| least_bytes + at + 1));
        let tokens = Tokenizer::new(&DuckDbDialect, piece).tokenize_with_location();
        let last = tokens.as_ref().ok().and_then(|tokens| tokens.last());
        if rest.is_empty() || last.is_some_and(|token| *token == Token::Comma) {
            return (tokens, rest);
        }
        least_bytes = 2 * piece.len();
    }
}

/// DuckDB ends a comment at a carriage return, where the tokenizer reads on.
fn hides_a_line(token: &Token) -> bool {
    matches!(token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
        if comment.trim_end().contains('\r'))
}

/// Whether three tokens are a comma and a whole item after it.
fn is_listed(tokens: &[TokenWithSpan]) -> bool {
    tokens[0] == Token::Comma
        && matches!(tokens[1].token, Token::Number(..) | Token::SingleQuotedString(_))
        && matches!(tokens[2].token, Token::Comma | Token::RParen)
}

fn take_value(token: &mut TokenWithSpan) -> Option<Value> {
    match &mut token.token {
        Token::Number(digits, is_long) => Some(Value::Number(std::mem::take(digits), *is_long)),
        Token::SingleQuotedString(text) => Some(Value::SingleQuotedString(std::mem::take(text))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use iceberg::spec::{NestedField, PrimitiveType, Schema};
    use itertools::Itertools;

    use super::*;
    use crate::{Context, Purpose, condition};

    #[test]
    fn pieces_give_the_tokens_places_and_errors_of_the_whole() {
        let parts =
            ["x", "'é, b'", "\"c,\"", "-- d, e\nf", "/* g, */ h", "\n-1", "$$i,$$", "'j'',k'"];
        let mut random = fastrand::Rng::with_seed(1);
        for end in ["", " 'open, to the end"].repeat(5) {
            let sql = (0..10_000).map(|_| parts[random.usize(..parts.len())]).join(",") + end;
            let mut whole = Tokenizer::new(&DuckDbDialect, &sql).tokenize_with_location();
            let is_kept = |token: &TokenWithSpan| !matches!(token.token, Token::Whitespace(_));
            whole.iter_mut().for_each(|tokens| tokens.retain(is_kept));
            assert!(LongLists::tokenize(&sql).map(|(tokens, _)| tokens) == whole);
        }
    }

    #[test]
    fn a_long_list_means_what_it_does_with_each_value_in_parentheses() {
        let id = NestedField::optional(1, "id", PrimitiveType::Long.into());
        let schema = Schema::builder().with_fields([id.into()]).build().unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..10 {
            let value = |_| match random.u16(..400) {
                0 => format!("-{}", random.u16(..)),
                1 => format!("'{}'", random.u16(..)),
                2 => format!("({})", random.u16(..)),
                _ => random.u16(..).to_string(),
            };
            let values = (0..7000).map(value).collect_vec();
            let bound = |open, close| {
                let list =
                    |part: &[String]| part.iter().map(|it| format!("{open}{it}{close}")).join(",");
                let sql =
                    format!("id IN ({}) AND id NOT IN ({})", list(&values), list(&values[400..]));
                format!(
                    "{:?}",
                    condition(
                        &sql,
                        &schema,
                        &[1],
                        &Context::at(Default::default()),
                        Purpose::Matching
                    )
                    .unwrap()
                )
            };
            assert_eq!(bound("", ""), bound("(", ")"));
        }
    }
}
