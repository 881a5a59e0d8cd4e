//! Keeps the values of long lists out of the parser's tree, where each would take over 300 bytes.

use sqlparser::ast::{Expr, Value};
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// Shorter runs stay in the tree, so that an error can quote them.
const SHORTEST_RUN: usize = 100;
/// Starts the name of a placeholder. No filter can spell it.
const MARK: &str = "…";

/// Runs of plain numbers and strings, each of which a placeholder stands for.
#[derive(Default)]
pub(super) struct LongLists(Vec<Vec<Value>>);

impl LongLists {
    /// Replaces each long run of values between commas by a placeholder.
    pub fn take_from(tokens: &mut Vec<TokenWithSpan>) -> Self {
        let (mut lists, mut kept, mut next) = (Self::default(), 0, 0);
        while next < tokens.len() {
            let values =
                tokens[next..].windows(3).step_by(2).take_while(|it| is_listed(it)).count();
            let end = next + (2 * values).max(1);
            let keep = if values < SHORTEST_RUN { end - next } else { 2 };
            if values >= SHORTEST_RUN {
                lists.0.push(tokens[next..end].iter_mut().filter_map(take_value).collect());
                tokens[next + 1].token = Token::Placeholder(format!("{MARK}{}", lists.0.len() - 1));
            }
            (0..keep).for_each(|offset| tokens.swap(kept + offset, next + offset));
            (kept, next) = (kept + keep, end);
        }
        tokens.truncate(kept);
        tokens.shrink_to_fit();
        lists
    }

    /// The values that `item` stands for, if it is a placeholder.
    pub fn behind(&self, item: &Expr) -> Option<impl Iterator<Item = Expr>> {
        let Expr::Value(value) = item else { return None };
        let Value::Placeholder(name) = &value.value else { return None };
        let values = self.0.get(name.strip_prefix(MARK)?.parse::<usize>().ok()?)?;
        Some(values.iter().cloned().map(Expr::value))
    }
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

    use super::super::{Now, condition};

    #[test]
    fn a_long_list_means_what_it_does_with_each_value_in_parentheses() {
        let id = NestedField::optional(1, "id", PrimitiveType::Long.into());
        let schema = Schema::builder().with_fields([id.into()]).build().unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..50 {
            let value = |_| match random.u16(..400) {
                0 => format!("-{}", random.u16(..)),
                1 => format!("'{}'", random.u16(..)),
                2 => format!("({})", random.u16(..)),
                _ => random.u16(..).to_string(),
            };
            let values = (0..700).map(value).collect_vec();
            let bound = |open, close| {
                let list =
                    |part: &[String]| part.iter().map(|it| format!("{open}{it}{close}")).join(",");
                let sql =
                    format!("id IN ({}) AND id NOT IN ({})", list(&values), list(&values[400..]));
                format!(
                    "{:?}",
                    condition(&sql, &schema, &[1], &Now::new(Default::default())).unwrap()
                )
            };
            assert_eq!(bound("", ""), bound("(", ")"));
        }
    }
}
