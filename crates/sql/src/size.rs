//! How large a filter is, told before any token is made of it.

use crate::FilterError;

const MAX_BYTES: usize = 8 << 20;
/// Spaces, commas and other marks outside strings. They bound the tokens.
const MAX_MARKS: usize = 1_000_000;
/// The parser keeps two tokens and a few copies of each value of a list.
const BYTES_A_MARK: usize = 500;
const BYTES_A_BYTE: usize = 8;

/// The memory that it takes to parse `sql`, which is none if it is refused for its size.
pub fn parsing_bytes(sql: &str) -> usize {
    checked_marks(sql).map_or(0, |marks| BYTES_A_MARK * marks + BYTES_A_BYTE * sql.len())
}

pub(crate) fn checked_marks(sql: &str) -> Result<usize, FilterError> {
    let marks = (sql.len() <= MAX_BYTES).then(|| marks(sql));
    marks.filter(|marks| *marks <= MAX_MARKS).ok_or_else(|| {
        FilterError(format!(
            "the filter is too long: the limits are {} MiB, and {MAX_MARKS} spaces and \
             punctuation marks outside strings; split it over several queries",
            MAX_BYTES >> 20
        ))
    })
}

/// Only the tokenizer knows where strings lie after a comment, or after a string of a rare kind.
/// From there on every mark counts.
fn marks(sql: &str) -> usize {
    let (mut marks, mut quote, mut last) = (0, None, ' ');
    for (at, next) in sql.char_indices() {
        let follows_word = last.is_alphanumeric() || last == '_';
        match (quote, last, next) {
            (Some(open), ..) => quote = Some(open).filter(|open| *open != next),
            (None, '-', '-') | (None, '/', '*') | (None, _, '$' | '`' | '&') => {
                return marks + all_marks(&sql[at..]);
            }
            (None, _, '\'' | '"') if follows_word && may_be_prefix(&sql[..at]) => {
                return marks + all_marks(&sql[at..]);
            }
            (None, _, '\'' | '"') => {
                // A mark before it has counted for this token already.
                marks += usize::from(follows_word || matches!(last, '\'' | '"') && last != next);
                quote = Some(next);
            }
            _ => marks += usize::from(is_mark(last, next) || matches!(last, '\'' | '"')),
        }
        last = next;
    }
    marks
}

/// Whether the word that ends `text` could make the next string one of a rare kind, as `E` does.
fn may_be_prefix(text: &str) -> bool {
    let letters = text.bytes().rev().take_while(u8::is_ascii_alphabetic).take(4).count();
    letters < 4 && !text.ends_with(['x', 'X'])
}

fn all_marks(text: &str) -> usize {
    let lasts = [' '].into_iter().chain(text.chars());
    lasts.zip(text.chars()).filter(|&(last, next)| is_mark(last, next)).count()
}

/// `1L2L` is two numbers with nothing between them.
fn is_mark(last: char, next: char) -> bool {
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
            assert!(tokens.len() <= 3 * marks(&sql) + 3, "{sql}");
        }
        assert_eq!(marks(r#""a b" IN ('c, d','it''s')"#), 5);
        assert_eq!(marks("DATE'2027-01-06' 'a/b/c'"), 2);
    }
}
