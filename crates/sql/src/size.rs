//! How large a filter is, told before any token is made of it.

use crate::FilterError;

const MAX_BYTES: usize = 8 << 20;
/// Spaces, commas and other punctuation outside strings. They bound the tokens.
const MAX_SEPARATORS: usize = 1_000_000;
/// The parser keeps two tokens and a few copies of each value of a list.
const BYTES_A_SEPARATOR: usize = 500;
const BYTES_A_BYTE: usize = 8;

/// The memory that it takes to parse `sql`, which is none if it is refused for its size.
pub fn parsing_bytes(sql: &str) -> usize {
    checked_separators(sql)
        .map_or(0, |separators| BYTES_A_SEPARATOR * separators + BYTES_A_BYTE * sql.len())
}

pub(crate) fn checked_separators(sql: &str) -> Result<usize, FilterError> {
    let separators = (sql.len() <= MAX_BYTES).then(|| separators(sql));
    separators.filter(|separators| *separators <= MAX_SEPARATORS).ok_or_else(|| {
        FilterError(format!(
            "the filter is too long: the limits are {} MiB, and {MAX_SEPARATORS} spaces and \
             punctuation marks outside strings; split it over several queries",
            MAX_BYTES >> 20
        ))
    })
}

/// Only the tokenizer knows where strings lie after a comment, or after a string of a rare kind.
/// From there on every separator counts.
fn separators(sql: &str) -> usize {
    let (mut separators, mut quote, mut last) = (0, None, ' ');
    for (at, next) in sql.char_indices() {
        let follows_word = last.is_alphanumeric() || last == '_';
        match (quote, last, next) {
            (Some(open), ..) => quote = Some(open).filter(|open| *open != next),
            (None, '-', '-') | (None, '/', '*') | (None, _, '$' | '`' | '&') => {
                return separators + all_separators(&sql[at..]);
            }
            (None, _, '\'' | '"') if follows_word && may_be_prefix(&sql[..at]) => {
                return separators + all_separators(&sql[at..]);
            }
            (None, _, '\'' | '"') => {
                // A separator before it has counted for this token already.
                separators +=
                    usize::from(follows_word || matches!(last, '\'' | '"') && last != next);
                quote = Some(next);
            }
            _ => separators += usize::from(is_separator(last, next) || matches!(last, '\'' | '"')),
        }
        last = next;
    }
    separators
}

/// Whether the word that ends `text` could make the next string one of a rare kind, as `E` does.
fn may_be_prefix(text: &str) -> bool {
    let letters = text.bytes().rev().take_while(u8::is_ascii_alphabetic).take(4).count();
    letters < 4 && !text.ends_with(['x', 'X'])
}

fn all_separators(text: &str) -> usize {
    let lasts = [' '].into_iter().chain(text.chars());
    lasts.zip(text.chars()).filter(|&(last, next)| is_separator(last, next)).count()
}

/// `1L2L` is two numbers with nothing between them.
fn is_separator(last: char, next: char) -> bool {
    !next.is_alphanumeric() || (last == 'L' && next.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use sqlparser::dialect::DuckDbDialect;
    use sqlparser::tokenizer::Tokenizer;

    use super::*;

    #[test]
    fn no_text_hides_its_tokens() {
        let parts = [
            "'", "\"", "--", "\n", "/*", "*/", "$$", "\\", "e", "x", "u&", "1", " ", "`", "date",
            "L",
        ];
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut text =
                || String::from_iter((0..rng.usize(..6)).map(|_| parts[rng.usize(..parts.len())]));
            let sql = text() + &text().repeat(50) + &text();
            let tokens = Tokenizer::new(&DuckDbDialect, &sql).tokenize().unwrap_or_default();
            assert!(tokens.len() <= 3 * separators(&sql) + 3, "{sql}");
        }
        assert_eq!(separators(r#""a b" IN ('c, d','it''s')"#), 5);
        assert_eq!(separators("DATE'2027-01-06' 'a/b/c'"), 2);
    }
}
