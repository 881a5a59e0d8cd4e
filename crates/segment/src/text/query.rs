//! The syntax of text queries.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Analyzer;

/// The most tokens that one query may hold.
pub const MAX_QUERY_TOKENS: usize = 128;
/// The longest query, in bytes.
pub const MAX_QUERY_BYTES: usize = 16 << 10;

const QUOTES: [char; 4] = ['"', '“', '”', '„'];

/// Why a text query was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// A phrase has no closing quote.
    #[error("the text query opens a quote and never closes it; close it or remove it")]
    UnclosedQuote,
    /// Nothing is left to search for.
    #[error("the text query has no word: it needs at least one letter or digit")]
    NoToken,
    /// An `OR` lacks a side.
    #[error("OR in the text query needs a word on each side; to find the word itself, write or")]
    EmptySide,
    /// The query has more than [`MAX_QUERY_TOKENS`] tokens.
    #[error("the text query has {0} words, and the limit is {MAX_QUERY_TOKENS}")]
    TooManyTokens(usize),
    /// The query is longer than [`MAX_QUERY_BYTES`].
    #[error("the text query has {0} bytes, and the limit is {MAX_QUERY_BYTES}")]
    TooLong(usize),
}

/// A parsed text query. A row matches if it meets every clause of some side of the `OR`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextQuery {
    pub(super) sides: Vec<Vec<Clause>>,
    scored_terms: Vec<String>,
}

/// A word or a phrase. It holds for a row that has all of its terms.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Clause {
    pub terms: Vec<String>,
    /// Whether the terms must also be adjacent and in order.
    pub phrase: bool,
    /// Whether the rows for which it holds are the ones left out.
    pub excluded: bool,
}

impl TextQuery {
    /// Parses `query` for a column that `analyzer` indexed.
    ///
    /// ```
    /// use lakepin_segment::text::{Analyzer, TextQuery};
    ///
    /// let query = TextQuery::parse(r#""Cup slipped" -glass OR dropped"#, Analyzer::default());
    /// assert_eq!(query.unwrap().scored_terms(), ["cup", "dropped", "slipped"]);
    /// ```
    pub fn parse(query: &str, analyzer: Analyzer) -> Result<Self, TextError> {
        if query.len() > MAX_QUERY_BYTES {
            return Err(TextError::TooLong(query.len()));
        }
        let sides = parse_sides(query, analyzer)?;
        match sides.iter().flatten().map(|clause| clause.terms.len()).sum() {
            0 => return Err(TextError::NoToken),
            tokens if tokens > MAX_QUERY_TOKENS => return Err(TextError::TooManyTokens(tokens)),
            _ if sides.iter().any(Vec::is_empty) => return Err(TextError::EmptySide),
            _ => {}
        }
        let required = sides.iter().flat_map(|side| required_terms(side));
        let scored_terms = required.sorted().dedup().cloned().collect();
        Ok(Self { sides, scored_terms })
    }

    /// The distinct terms that are not excluded, sorted. Scores are summed in this order.
    pub fn scored_terms(&self) -> &[String] {
        &self.scored_terms
    }
}

/// The terms that every row matched by `side` holds.
pub(super) fn required_terms(side: &[Clause]) -> impl Iterator<Item = &String> {
    side.iter().filter(|clause| !clause.excluded).flat_map(|clause| &clause.terms)
}

fn parse_sides(query: &str, analyzer: Analyzer) -> Result<Vec<Vec<Clause>>, TextError> {
    let (mut sides, mut side) = (Vec::new(), Vec::new());
    let (mut rest, mut after_space) = (query.trim_start(), true);
    while !rest.is_empty() {
        let excluded = after_space && rest.starts_with('-');
        let item = &rest[usize::from(excluded)..];
        let quoted = item.strip_prefix(QUOTES);
        let (text, after) = match quoted {
            Some(quoted) => quoted.split_once(QUOTES).ok_or(TextError::UnclosedQuote)?,
            None => {
                let end = item.find(|c: char| c.is_whitespace() || QUOTES.contains(&c));
                item.split_at(end.unwrap_or(item.len()))
            }
        };
        rest = after.trim_start();
        after_space = rest.len() < after.len();
        if text == "OR" && quoted.is_none() && !excluded {
            sides.push(std::mem::take(&mut side));
            continue;
        }
        let terms = analyzer.tokens(text).into_iter().map(|token| token.term).collect_vec();
        if !terms.is_empty() {
            side.push(Clause { phrase: quoted.is_some() && terms.len() > 1, excluded, terms });
        }
    }
    sides.push(side);
    Ok(sides)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(query: &str) -> Result<String, TextError> {
        let spell = |clause: &Clause| {
            let terms = clause.terms.join(if clause.phrase { "_" } else { "&" });
            format!("{}{terms}", if clause.excluded { "-" } else { "" })
        };
        let query = TextQuery::parse(query, Analyzer::default())?;
        Ok(query.sides.iter().map(|side| side.iter().map(spell).join(" ")).join(" | "))
    }

    #[test]
    fn clauses_and_sides() {
        for (query, expected) in [
            ("  Cup\tslipped ", "cup slipped"),
            ("a b OR c -d", "a b | c -d"),
            ("a or b \"OR\" -OR", "a or b or -or"),
            ("pick-up -robot's", "pick&up -robot&s"),
            ("\"a, b\" -\"c d\" \"e\"", "a_b -c_d e"),
            ("“a b” -„c d“", "a_b -c_d"),
            ("x\"a b\"-like", "x a_b like"),
            ("a - b & \"\"", "a b"),
            ("-a", "-a"),
        ] {
            assert_eq!(parse(query).as_deref(), Ok(expected), "{query}");
        }
    }

    #[test]
    fn refusals() {
        for (query, expected) in [
            ("", TextError::NoToken),
            ("- \"?\" OR", TextError::NoToken),
            ("a \"b c", TextError::UnclosedQuote),
            ("a OR", TextError::EmptySide),
            ("a OR ! OR b", TextError::EmptySide),
            (&"a-b ".repeat(65), TextError::TooManyTokens(130)),
            (&"a".repeat(20_000), TextError::TooLong(20_000)),
        ] {
            assert_eq!(parse(query), Err(expected), "{query}");
        }
    }
}
