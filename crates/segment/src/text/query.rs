//! A text query, bound to the columns that it searches.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Analyzer;
use super::TextColumn;
use super::analyzer::MAX_WORD_BYTES;
use super::syntax::{self, Typed};
use crate::nested::nested;

/// The most tokens that one query may hold.
pub const MAX_QUERY_TOKENS: usize = 128;
/// The longest query, in bytes.
pub const MAX_QUERY_BYTES: usize = 16 << 10;

/// Why a text query was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// The query does not follow the grammar.
    #[error("at character {position} (`{near}`): {cause}")]
    Syntax {
        /// Where the trouble starts, counting characters from one.
        position: usize,
        /// The query from there on, shortened.
        near: String,
        /// What is wrong.
        cause: &'static str,
    },
    /// Nothing is left to search for.
    #[error("the text query has no word: it needs at least one letter or digit")]
    NoToken,
    /// The query has more than [`MAX_QUERY_TOKENS`] tokens.
    #[error("the text query has {0} words, and the limit is {MAX_QUERY_TOKENS}")]
    TooManyTokens(usize),
    /// The query is longer than [`MAX_QUERY_BYTES`].
    #[error("the text query has {0} bytes, and the limit is {MAX_QUERY_BYTES}")]
    TooLong(usize),
}

/// A parsed text query.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextQuery {
    condition: TextCondition,
    columns: Vec<ScoredColumn>,
}

/// A column that a query searches.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScoredColumn {
    /// Its field id.
    pub field: i32,
    /// The distinct terms that are not excluded, sorted. Scores are summed in this order.
    pub terms: Vec<Term>,
}

/// What a row must hold. Every `NOT` has been pushed down to the words.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(bound(deserialize = "L: Deserialize<'de>"))]
pub enum TextCondition<L = Vec<Phrase>> {
    /// The row holds a word or a phrase. It has a [`Phrase`] for each column, and one is enough.
    Has(L),
    /// The row has a text, and does not hold this.
    Lacks(L),
    /// All of these hold.
    All(#[serde(deserialize_with = "nested")] Vec<Self>),
    /// One of these holds.
    Any(#[serde(deserialize_with = "nested")] Vec<Self>),
}

/// One or more terms that follow each other in one column.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Phrase {
    /// The column's field id.
    pub field: i32,
    /// The terms, in order.
    pub terms: Vec<Term>,
}

/// One token of a query.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Term {
    /// One indexed term.
    Word(String),
    /// Stands for all indexed terms that begin with `start`.
    Prefix {
        /// What they begin with.
        start: String,
        /// The term of `start` as a whole word, where stemming makes that begin otherwise.
        stem: Option<String>,
    },
}

impl TextQuery {
    /// Parses `query` for a search of `columns`.
    ///
    /// ```
    /// use lakepin_segment::TextColumn;
    /// use lakepin_segment::text::{Analyzer, Term, TextQuery};
    ///
    /// let notes = TextColumn { field: 3, analyzer: Analyzer::default() };
    /// let query = TextQuery::parse("Cup NOT (glass OR mug)", &[notes]).unwrap();
    /// assert_eq!(query.columns()[0].terms, [Term::Word("cup".into())]);
    /// ```
    pub fn parse(query: &str, columns: &[TextColumn]) -> Result<Self, TextError> {
        Self::parse_in_index(query, columns, &[])
    }

    /// The same in an index whose text columns have these `names`. A word cannot start with `name:`.
    pub fn parse_in_index(
        query: &str,
        columns: &[TextColumn],
        names: &[&str],
    ) -> Result<Self, TextError> {
        if query.len() > MAX_QUERY_BYTES {
            return Err(TextError::TooLong(query.len()));
        }
        let mut tokens = 0;
        let condition = syntax::parse(query, names, |typed| {
            let mut phrases = Vec::new();
            for &TextColumn { field, analyzer } in columns {
                let terms = terms_of(typed, analyzer)?;
                phrases.extend((!terms.is_empty()).then_some(Phrase { field, terms }));
            }
            tokens += phrases.iter().map(|phrase| phrase.terms.len()).max().unwrap_or(0);
            Ok((!phrases.is_empty()).then_some(phrases))
        })?;
        Self::new(condition, tokens, columns)
    }

    /// Matches the rows that hold any token of `text`, in which no character has a special meaning.
    /// Without a token it matches none.
    pub fn any_word(text: &str, columns: &[TextColumn]) -> Result<Self, TextError> {
        if text.len() > MAX_QUERY_BYTES {
            return Err(TextError::TooLong(text.len()));
        }
        let (mut sides, mut tokens) = (Vec::new(), 0);
        for &TextColumn { field, analyzer } in columns.iter().unique() {
            let words = analyzer.split(text);
            let terms = words.iter().map(|word| Term::Word(analyzer.term(word).into()));
            let terms = terms.unique().collect_vec();
            tokens = tokens.max(terms.len());
            let has = |term| TextCondition::Has(vec![Phrase { field, terms: vec![term] }]);
            sides.extend(terms.into_iter().map(has));
        }
        let condition = if sides.len() == 1 { sides.remove(0) } else { TextCondition::Any(sides) };
        Self::new(condition, tokens, columns)
    }

    fn new(
        condition: TextCondition,
        tokens: usize,
        columns: &[TextColumn],
    ) -> Result<Self, TextError> {
        if tokens > MAX_QUERY_TOKENS {
            return Err(TextError::TooManyTokens(tokens));
        }
        let wanted = condition.phrases(false);
        let scored = |&TextColumn { field, .. }: &TextColumn| {
            let phrases = wanted.iter().filter(|phrase| phrase.field == field);
            let terms = phrases.flat_map(|phrase| &phrase.terms).sorted().dedup().cloned();
            ScoredColumn { field, terms: terms.collect() }
        };
        let columns = columns.iter().map(scored).sorted_by_key(|column| column.field).dedup();
        Ok(Self { columns: columns.collect(), condition })
    }

    /// What a row must hold.
    pub fn condition(&self) -> &TextCondition {
        &self.condition
    }

    /// The searched columns, in the order in which their scores are summed.
    pub fn columns(&self) -> &[ScoredColumn] {
        &self.columns
    }

    /// Whether it asks for a few whole words in one column. Phrases compare positions in every row
    /// that holds their words, and a prefix may stand for any number of words.
    pub fn is_cheap(&self) -> bool {
        self.has_few_words() && !self.has_phrase()
    }

    /// The same, but that they may form phrases.
    pub fn has_few_words(&self) -> bool {
        const FEW_WORDS: usize = 6;
        let phrases = self.condition.phrases(true);
        let mut terms = phrases.iter().flat_map(|phrase| &phrase.terms);
        self.columns.len() == 1
            && terms.clone().count() <= FEW_WORDS
            && terms.all(|term| matches!(term, Term::Word(_)))
    }

    /// Whether the order of a row's words can matter.
    pub fn has_phrase(&self) -> bool {
        self.condition.phrases(true).iter().any(|phrase| phrase.terms.len() > 1)
    }
}

fn terms_of(typed: Typed, analyzer: Analyzer) -> Result<Vec<Term>, &'static str> {
    let mut words = analyzer.split(typed.text);
    let start = words.pop_if(|_| typed.is_prefix);
    let mut terms = words.iter().map(|word| Term::Word(analyzer.term(word).into())).collect_vec();
    if let Some(start) = start {
        if start.len() > MAX_WORD_BYTES {
            return Err("a prefix may have at most 64 bytes");
        }
        let stem =
            Some(analyzer.term(&start).into_owned()).filter(|stem| !stem.starts_with(&start));
        terms.push(Term::Prefix { start, stem });
    }
    Ok(terms)
}

impl<L> TextCondition<L> {
    pub(super) fn negated(self) -> Self {
        match self {
            Self::Has(leaf) => Self::Lacks(leaf),
            Self::Lacks(leaf) => Self::Has(leaf),
            Self::All(parts) => Self::Any(parts.into_iter().map(Self::negated).collect()),
            Self::Any(sides) => Self::All(sides.into_iter().map(Self::negated).collect()),
        }
    }
}

impl TextCondition {
    /// Its phrases, with or without those that a row must lack.
    pub(super) fn phrases(&self, with_excluded: bool) -> Vec<&Phrase> {
        match self {
            Self::Lacks(_) if !with_excluded => Vec::new(),
            Self::Has(phrases) | Self::Lacks(phrases) => phrases.iter().collect(),
            Self::All(parts) | Self::Any(parts) => {
                parts.iter().flat_map(|part| part.phrases(with_excluded)).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spell(condition: &TextCondition) -> String {
        let term = |term: &Term| match term {
            Term::Word(word) => word.clone(),
            Term::Prefix { start, .. } => format!("{start}*"),
        };
        match condition {
            TextCondition::Has(phrases) => phrases[0].terms.iter().map(term).join("_"),
            TextCondition::Lacks(phrases) => {
                format!("-{}", spell(&TextCondition::Has(phrases.clone())))
            }
            TextCondition::All(parts) => format!("({})", parts.iter().map(spell).join(" ")),
            TextCondition::Any(sides) => format!("({})", sides.iter().map(spell).join("|")),
        }
    }

    fn parse(query: &str) -> Result<String, TextError> {
        let column = TextColumn { field: 1, analyzer: Analyzer::default() };
        Ok(spell(&TextQuery::parse(query, &[column])?.condition))
    }

    #[test]
    fn queries_mean_what_they_say() {
        for (query, expected) in [
            ("  Cup\tslipped ", "(cup slipped)"),
            ("cup AND slipped", "(cup slipped)"),
            ("a b OR c -d", "((a b)|(c -d))"),
            ("(slipped OR dropped) towel", "((slipped|dropped) towel)"),
            ("（抓取 OR 放）towel", "((抓_取|放) towel)"),
            ("cup NOT glass", "(cup -glass)"),
            ("cup AND NOT glass OR NOT NOT mug", "((cup -glass)|mug)"),
            ("a -(b OR -c d)", "(a (-b (c|-d)))"),
            ("a or b \"OR\" -OR and", "(a or b or -or and)"),
            ("UR5e-2 -robot's", "(ur5e_2 -robot_s)"),
            ("-20 degrees --force", "(20 degrees force)"),
            ("slip* -UR5e-2* \"a b\"* \"c d*\" \"*e* 2*3\"", "(slip* -ur5e_2* a_b* c_d* e_2_3)"),
            ("\"a, b\" -\"c d\" \"e\"", "(a_b -c_d e)"),
            ("“a b” -„c d“", "(a_b -c_d)"),
            ("x\"a b\"-like", "(x a_b like)"),
            ("a - b & \"\"", "(a b)"),
            ("-a", "-a"),
            ("where? +cup [a] {b to c} /usr/bin/ x / y /", "(where cup a b to c usr_bin x y)"),
            ("C:\\logs\\ a::<T> >5 \"a?b [c TO d] /e/\"", "(c_logs a_t 5 a_b_c_to_d_e)"),
            ("12:30 error:E42 stop! a != b", "(12_30 error_e42 stop a b)"),
            ("~5 (~6) ~/bin a~b ^C x^y a|b R&D", "(5 6 bin a_b c x_y a_b r_d)"),
            ("\"a~1 || !b^2\" \"c\"!", "(a_1_b_2 c)"),
            ("\"un cafe\u{301}*\" \"आपको नमस्*\" \"அன்பு வணக்*\"", "(un_cafe* आपको_नमस्* அன்பு_வணக்*)"),
            ("\"葛\u{E0100}*\" \"a ⚠\u{FE0F}*\" \"a b*\u{200E}\"", "(葛* a a_b*)"),
            ("a \u{200E}-b -\u{200E}c \u{200E}OR\u{200E} d*\u{200E}", "((a -b -c)|d*)"),
        ] {
            assert_eq!(parse(query).as_deref(), Ok(expected), "{query}");
        }
    }

    #[test]
    fn a_refusal_names_the_position() {
        for (query, expected) in [
            ("é \"b c", 3),
            ("a OR", 3),
            ("a OR ! OR b", 8),
            ("AND a", 1),
            ("a NOT", 3),
            ("a (b (c)", 3),
            ("a) b", 2),
            ("a ()", 4),
            ("a *", 3),
            ("a *ed", 3),
            ("sl*p", 1),
            ("a || b", 3),
            ("a&&b", 1),
            ("a sl?p", 3),
            ("?up", 1),
            ("sl?*", 1),
            ("a [b TO c]", 3),
            ("{ \"a b\" TO c]", 1),
            ("year:[1 TO 2]", 1),
            ("year:>=2020", 1),
            ("a /sl.p/", 3),
            ("/(a|b) c/", 1),
            ("a\\*", 1),
            ("a \\(b\\)", 3),
            ("b OR +a", 6),
            ("a !b", 3),
            ("a !(b c)", 3),
            ("a !\"b c\"", 3),
            ("a b~", 3),
            ("(a b~0.8)", 4),
            ("\"a b\"~2", 6),
            ("a^2 b", 1),
            ("(a b)^1.5", 6),
            (&format!("b {}*", "a".repeat(65)), 3),
            (&format!("{}a", "(".repeat(5_000)), 34),
        ] {
            let refusal = parse(query);
            let named =
                matches!(refusal, Err(TextError::Syntax { position, .. }) if position == expected);
            assert!(named, "{query}: {refusal:?}");
        }
    }

    #[test]
    fn typed_text_has_no_grammar() {
        let column = TextColumn { field: 1, analyzer: Analyzer::default() };
        for (text, expected) in [
            ("the 12\" pan", "(the|12|pan)"),
            ("NOT (a* -b OR A", "(not|a|b|or)"),
            (&"Cup ".repeat(200), "cup"),
            ("?!", "()"),
        ] {
            assert_eq!(spell(&TextQuery::any_word(text, &[column]).unwrap().condition), expected);
        }
    }

    #[test]
    fn limits() {
        for (query, expected) in [
            ("", TextError::NoToken),
            ("- \"?\" OR", TextError::NoToken),
            (&"a-b ".repeat(65), TextError::TooManyTokens(130)),
            (&"a".repeat(20_000), TextError::TooLong(20_000)),
        ] {
            assert_eq!(parse(query), Err(expected), "{query}");
        }
    }
}
